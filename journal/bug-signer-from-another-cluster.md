# A signer's mark from another cluster sealed the ledger

Found by a model-made test of the operator's tasks, on release 0.3.0.

A machine that had been a signer of a younger cluster joined another one with its `data_dir`. Within 0.2 s the ledger sealed itself and marked its busy keys as suspect.
`signer.state` named no cluster, and epochs are wall times, so the mark looked like one of a lost history.

The file now ends with the public key of the certificate authority, which release 0.3.0 ignores. A signer ignores a file with another key, and warns.
The cluster's origin was rejected as the name, because the signer would have to learn it from a replica before it shows its mark.

A file that release 0.3.0 wrote last names no authority, and is still believed: it may be the only proof of a rollback, and nothing tells the two cases apart.
It holds a mark, that mark's time, and the latest restore. These two histories give it an unknown epoch, a leader's ID that was drawn with that epoch, and no restore:

1. The signer served a cluster that was bootstrapped at time T.
2. It served a copy of this cluster, whose empty stores `refill-stores --stores-lost` filled at time T. The ledger that it now reaches lacks that epoch.

In the second, leaves are being reused. The time of the signer's certificate was rejected as evidence, since a renewal would then erase the proof.

Tests: `saved_state_is_refused_only_if_it_names_another_authority`.
