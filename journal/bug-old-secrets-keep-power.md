# A node's old secrets kept their power

**Found by** a model-made review of the documents of release 0.5.0, and then shown on real processes.

## Clients accepted a revoked certificate

A mock with a revoked signer's certificate got the admin token from `leafsign key list`. The clients' `ca.pem` had no revocation list, and the client read none.

That file now has the list once anything is revoked, and the client obeys it by the nodes' rules. An ordinary check of the list is not enough: it misses a new series, and a holder's earlier certificates that a restored authority does not know. All authorities have one name, so a list applies by its key identifier.

**Cost.** Each client needs the new file. A program that takes every PEM block for a certificate needs the certificate alone.

**Test.** `client_refuses_a_signer_that_its_own_ca_file_revokes`

## The other cases are unchanged

| secret | what its holder can do | why that is no more than the manual says |
|---|---|---|
| A signer's valid certificate | Log in as anyone whom a rule admits | [Safety](../docs/internals/safety/limits.md#security) states it. A signer also receives seeds and its clients' tokens, so a check of ID tokens on the replicas would not stop it from signing. Such a check would need each replica to reach the issuers. It stays a known issue. |
| A retired key-encryption key | Forge the stores' objects, given write access to the stores | [The table of a retired key](../docs/operating/key-encryption.md#what-a-retired-key-still-opens) states it. Write access alone already allows a rollback, by replaying old objects. The reproduction also needs a backup from before the rotation, whose seeds that key opens anyway. |
| A revoked token | Read public keys from a sealed ledger that lacks the revocation | [The API](../docs/reference/api.md#public-keys-of-a-sealed-ledger) states it, and those keys are public. |
| A revoked operator's certificate | Keep the team tokens and rules that it has made | [Teams](../docs/using/teams.md#admin-tokens) states it, with the search that finds them. |
| A revoked login's secret | Be registered again, an hour after its expiry | That needs a valid ID token or a token that may create others, which can get a new secret just as well. |
