# A node's old secrets kept their power

**Found by** a model-made review of the documents of release 0.5.0, and then shown on real processes.

## Clients accepted a revoked certificate

A mock with a revoked signer's certificate got the admin token from `leafsign key list`. The clients' `ca.pem` had no revocation list, and the client read none.

That file now has the list once anything is revoked, and the client obeys it by the nodes' rules. An ordinary check of the list is not enough: it misses a new series, and a holder's earlier certificates that a restored authority does not know. All authorities have one name, so a list applies by its key identifier.

**Cost.** Each client needs the new file. A program that takes every PEM block for a certificate needs the certificate alone.

**Test.** `client_refuses_a_signer_that_its_own_ca_file_revokes`

## A retired key-encryption key rewrites the stores

This is open. Replicas with only the retired key restore a backup from before the rotation, on the present stores. That undoes the rotation without a warning, since every object's tag derives from the secret's first line.

**Test.** `known_issue_refuses_a_restore_with_only_a_retired_key`

**An attempt that was undone.** From cluster version 6 on, a replica tagged its writes with the key of the latest rotation, and read with every key. An outdated secret then took those objects for another cluster's, and that restore was refused. A model-made test of the change found three new faults, on real processes:

| case | result | cause |
|---|---|---|
| With an outdated secret and one intact store, an operator repeats a generation's number. | 20 of 20 leaves were reused. Release 0.5.0 refuses. | A store with unreadable objects counts as unreachable, so its evidence was ignored. |
| The disks, the secret and two of three stores go back to before a rotation. | 40 of 40 leaves were reused, against none with release 0.5.0. | The same |
| Release 0.5.0 restores its own backup after the upgrade of a rotated ledger. | It could not read the stores. | It knows only the first key's tags. |

So every secret of a cluster must be able to read every object. Another attempt should keep the first key's tag, and add the number of the latest rotation to the record, for a restore to check.

Neither would stop a program that is written to forge an object or a mark, since replicas would still accept the first key. These ways to refuse it were traced through the code, and not built:

| option | what stands in the way |
|---|---|
| Refuse tags below the key in the replica's state | A restore is where a forged object does harm, and the state of an older backup names the older key. A store that was down during the rotation, a redirect in a former store, and a store that went back all have old tags. They would count as foreign, which is never overwritten, so the store could not be refilled. |
| Refuse tags below the secret's last line | A key is appended before its rotation, and a ledger that release 0.5.0 has rotated has only tags of the first key. A restore in either state would find no store, and cost a generation. It needs a logged step that has tagged every object again, and a way for a restore to know of that step without the log. |
| Refuse the marks of earlier keys | A signer that was away during the rotation can hold the only proof of a rollback. A restore of an older backup rotates again by itself, so that proof would no longer seal the ledger. That trades a false seal for a reused leaf. |

## A signer's certificate logs in as anyone

This is open. These designs were traced through the code, and not built:

| option | what stands in the way |
|---|---|
| The signer sends the ID token and the issuer's keys | The leader would check the token against keys that the same signer has chosen. |
| Trust the keys that several signers report | A pool shares one certificate, and the leader cannot tell a copy of one signer from two. |
| The login rule pins the issuer's keys | Issuers replace their keys without notice, and every login would then fail until an admin acts. |
| The leader fetches the keys | It is the only sound one. Each replica needs a route and a trust store for the issuers, which it has not needed so far, so the upgrade could stop all logins. Signers of release 0.5.0 send no ID token, so the ledger must go on accepting bare claims until an operator ends that. The checks also need workers: at about 100 µs each, 12,000 logins a second exceed the leader's thread. |

A signer also receives its clients' tokens and the seeds of its leases, so even then its certificate would let it sign.

## The other cases are unchanged

| secret | what its holder can do | why that is no more than the manual says |
|---|---|---|
| A revoked token | Read public keys from a sealed ledger that lacks the revocation | [The API](../docs/reference/api.md#public-keys-of-a-sealed-ledger) states it, and those keys are public. |
| A revoked operator's certificate | Keep the team tokens and rules that it has made | [Teams](../docs/using/teams.md#admin-tokens) states it, with the search that finds them. |
| A revoked login's secret | Be registered again, an hour after its expiry | That needs a valid ID token or a token that may create others, which can get a new secret just as well. |
