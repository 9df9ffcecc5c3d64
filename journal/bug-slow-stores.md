# Slow stores stopped signing

**Found by** model-made tests with delayed stores.

## A restarted replica never used a slow store

With 500 ms per request, running replicas signed, and restarted ones reported "no answer within 5.0s" for ever. So did a replica with a PostgreSQL store 320 ms away.

**Cause.** One timeout covered the connection and all six requests of a new process's probe, and each attempt started over.

**Fix.** Each request has its own timeout. **Cost:** none.

**Test.** `restarted_replica_rejoins_through_a_slow_store`.

## One failover took 10 to 15 elections

With one store at 0.7 s per write, the loss of the leader stopped signing for 6 to 11 s.

**Cause.** A vote leaves only after a write of the head, but the election timer started before that write, and ignored the other voters' writes.

**Fix.** A replica does not campaign while its vote is unwritten. The timer then starts, and adds three writes at the latency of the fastest majority, so one slow store among five replicas delays nobody.
**Cost:** with slow stores, a failed campaign is repeated that much later.

**Test.** `failover_with_slow_stores_adds_only_their_latency`.
