# A node's old secrets kept their power

**Found by** a model-made review of the documents of release 0.5.0, and then shown on real processes.

## Clients accepted a revoked certificate

A mock with a revoked signer's certificate got the admin token from `leafsign key list`. The clients' `ca.pem` had no revocation list, and the client read none.

That file now has the list once anything is revoked, and the client obeys it by the nodes' rules. An ordinary check of the list is not enough: it misses a new series, and a holder's earlier certificates that a restored authority does not know. All authorities have one name, so a list applies by its key identifier.

**Cost.** Each client needs the new file. A program that takes every PEM block for a certificate needs the certificate alone.

**Test.** `client_refuses_a_signer_that_its_own_ca_file_revokes`

## A retired key-encryption key rewrote the stores

Replicas with only the retired key restored a backup from before the rotation, on the present stores. That undid the rotation without a warning, since every object's tag derived from the secret's first line.

From cluster version 6 on, a replica tags its writes with the key of the latest rotation. Each head gets that tag at its next write. An outdated secret then reads those objects as another cluster's, and no replica overwrites such an object.

**Cost.** A restore on the present stores needs the latest secret, even for an older backup. The reader of an object checks one more tag per rotation, over at most 640 bytes of a record.

**Test.** `restore_with_only_a_retired_key_writes_nothing_to_the_stores`

**What remains.** Replicas still accept the tags of earlier keys, so a program written for that purpose can forge an object or a mark. These ways to refuse them were traced through the code, and not built:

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
