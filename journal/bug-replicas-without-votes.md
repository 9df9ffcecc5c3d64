# Signers and the status miscounted the replicas during a change

**Found by** a model-made test of interrupted runs of `cluster apply`, on release 0.5.0.

**How it showed.**

- A new replica was logged but could not join, and one of the three voters stopped. The ledger committed, but each signer that restarted answered 503, so signing ended.
- In the same state the status listed `memory_revert` as survived, which holds only for an even count of voters.
- After a restore of disks from before two additions, the status had three rows for five voters, said `ready`, and listed a replica's loss as survived. That loss then stopped signing.

**Cause.** A starting signer waits for a majority of the logged replicas, so that it learns of every revoked certificate. That set includes a replica without a vote. The status counted its rows, and had a row only for each replica with an address. A restore takes its replicas from the store records, which hold no addresses.

**Fix.** A replica's heartbeat reply names its log's voters while one replica has no vote. A majority of those is enough for the signer if each of them names the same voters: any later change of the voters would be in the log of one of them.
Accepting half of an even count needs no new field, but is wrong during a removal: two of four replicas need not meet a majority of the three that remain.

The status has a row for every reported replica, assesses the faults by the voters, and names `cluster apply` as the remedy.

**Cost.** One appended field in a heartbeat's reply. A signer or a replica of 0.5.0 keeps the old rule.

**Tests.** `restarted_signer_serves_with_two_of_three_voters_beside_a_new_replica`, `counts_no_replica_without_a_vote_toward_the_survived_faults` and `status_lists_the_voters_whose_addresses_a_restore_has_lost`.
