# Slow stores stopped signing

**Found by** model-made tests with delayed stores.

## A restarted replica never used a slow store

With 500 ms per request, running replicas signed, and restarted ones reported "no answer within 5.0s" for ever. So did a replica with a PostgreSQL store 320 ms away.

**Cause.** One timeout covered the connection and all six requests of a new process's probe, and each attempt started over.

**Fix.** Each request has its own timeout. **Cost:** none.

**Test.** `restarted_replica_rejoins_through_a_slow_store`.
