# A signer with a snapshot's clock accepted expired ID tokens

Found by a model-made test of snapshots, on release 0.3.0.

**How it showed.** A signer resumed from a snapshot of 75 s before. An ID token that another signer refused as expired got a login there, which then signed everywhere.

**Cause.** Only the signer compared `exp` with a clock.

**Fix.** The leader, which already receives the claims, checks `exp` and `nbf` against its own clock with the same tolerance. That clock also ends every other token,
and replicas ignore a peer whose clock is wrong. Refusing all requests of a signer with a wrong clock was rejected, since signing does not depend on it.

**Cost.** None.

**Test.** `refuses_an_id_token_that_has_expired_by_the_ledgers_clock`.
