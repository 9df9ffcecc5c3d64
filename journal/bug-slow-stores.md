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

## The leader's restart took 7 to 10 terms

With another replica's store at 0.9 s per request, a kill and a restart of the leader stopped signing for 8 to 11 s.

**Cause.** The restarted replica is unconfirmed, so the election needs the slow vote (H10), but the timer counted it in the fastest majority.
Voters also granted pre-votes while their own votes were being written, and a proxy write raced the slow replica's own.

**Fix.** The timer counts only confirmed voters, or else the slowest. A voter or the successor grants no pre-vote during that time, and a proxy write waits for two writes of a replica that answers.
The simulated pause is 3.3 s. **Cost:** with slow stores, the failure of a candidate is noticed later.

**Test.** `restart_of_the_leader_beside_a_slow_store_adds_only_its_latency`.

## A shorter log's campaigns blocked the highest log

**Found by** a random simulator seed with frequent faults, before any release had the cause. After all three replicas had restarted, and one write of a head had taken 5 s, no leader was elected for 45 s.

**Cause.** A voter granted no pre-vote while the other votes might still be written, here for 16 s. A shorter log got a majority each time, but H10 needed the vote of the highest log, whose own pre-votes were refused.

**Fix.** A voter still grants a pre-vote to a log that is ahead of its candidate's. `grants_a_pre_vote_during_a_vote_only_to_a_log_ahead_of_the_candidate_s` fails without that.

**Cost.** Each higher log can interrupt a slow election once.

## Voters waited for a dead candidate

A model-made test of these fixes killed the leader and its successor, of five replicas, after one store had been slow. Signing paused for 3.9 s, against 0.4 s in release 0.3.0:
the survivors had voted for the successor, and waited three of that store's slowest writes for it. They now wait only while the candidate reports.
`past_store_latency_does_not_delay_the_election_without_a_successor` fails without that.

## A pause counted as a store's latency

**Found by** simulator seed 80005963 at commit aa5c36d, before any release had the cause. After pauses of several seconds, three split votes followed each other 16 s apart.

**Cause.** A write that was in flight during a pause had that pause in its duration. The election timer then added three writes of 5 s.

**Fix.** An operation that spans a clock gap is no sample. **Cost:** none. A pause below `max_pause_ms` still counts.

**Test.** `pause_during_a_head_write_does_not_delay_the_next_campaign`.
