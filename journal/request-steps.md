# The steps of one request

**Problem.** At 12,000/s the median is about 20 ms above the round trip between regions. The target is a p99 within 10 ms of it.

## Where the time goes

`leafsign_step_duration_seconds` has each step, and `fault-run steady` prints them. These are central's means in ms, with three replicas and PostgreSQL.
The separate machines are those of [release day](release-day.md), with a round trip of 1.6 ms inside a region (one run). The single machine is an idle 32-core AMD EPYC VM (three runs of 8 s).

| step | 18 machines | one machine |
|---|---|---|
| The wait for the signer's next batch | 2.6 | 2.8 |
| Between the signer and the replica, both ways | 2.9 | 2.0 |
| The wait for the leader's round, and the lookup | 0.7 | 0.8 |
| The leader's fsync | 1.7 | 1.4 |
| The wait for its running write of the head, and its own write | 3.0, 4.0 | 0.6, 1.5 |
| The same on the follower | 1.2, 3.5 | 0.5, 1.5 |
| Applying | 0.6 | 0.6 |
| Signing | 1.0 | 3.5 |

A write to PostgreSQL is one round trip and one fsync. No step is an idle timer, except the first.

## Attempts

Each row is three runs of `fault-run --pin-signers --keys 8 --stores postgres --prebuilt-seconds 20 steady --seconds 8` on the single machine, in turn, with temporary switches in one build.
The latency is central's, as the median over seconds 2 to 5 of each run. CPU time is in percent of a core.

| | p50, ms | p99, ms | the leader's CPU | a follower's |
|---|---|---|---|---|
| Before | 83, 83, 83 | 94, 100, 105 | 192 to 202 | 91 to 103 |
| **A batch every 1 ms instead of 4** | 80, 80, 80 | 91, 92, 91 | 221 to 225 | 121 to 124 |
| Followers mark without waiting for the leader's head (no H12) | 82, 82, 82 | 94, 95, 96 | 184 to 199 | 86 to 91 |
| Followers announce no fsync to each other | 83, 83, 83 | 100, 101, 98 | 192 to 196 | 83 to 89 |

**The shorter interval is kept while neither side is busy.** It was [rejected](loopback-latency.md#options) for the cost of the batches at the peak. So it grows to 4 ms between 1,500 and 3,000 requests/s per thread, and is 4 ms while the ledger reports a backlog of 10 ms.
Six signers then send 6,000 batches a second, half of what 60 signers send for the same load. It costs each replica a quarter of a core, and each signer about a tenth.
As committed, it took the p50 of all regions from 89.3, 90.2 and 88.2 ms to 84.3, 82.4 and 84.3, in alternating runs. Their p99, with the first second, was 125, 134 and 153 ms before, and 118, 109 and 139 after.

**Parallel heads** shortened the commit from 72.0 to 69.9 ms. On the separate machines they would save the follower's wait and write, about 5 ms. [H12](bug-reverted-leader.md) stays, since without it a reverted leader can seal the ledger.

**The announcements of fsyncs** are about 8% of a follower's CPU time, which is most of what H12 costs it. They stay: they commit the last entries of a failed leader, which would otherwise be the oldest requests of a failover.

**Pacing the leader's writes,** so that the follower's head is idle when the leader's acknowledgement arrives, was only modelled. With lognormal write times, the mean from an entry to the follower's mark is 2.8 to 3.0 writes.
The best pace saves 0.23 writes at a sigma of 0.1, and 0.07 at 0.5, which is closer to a real store. It was not built.

## What stands in the way

On the separate machines, the leader's fsync and the two heads take 13.5 ms, and the hops inside the region 5. The fsync must precede the head's write, or a power loss could leave a mark on no disk.
[Pipelined writes](head-writes.md) would save up to 4 ms of waiting there. The target needs a store whose write takes under 1 ms, and hosts whose p99 of an fsync is not 5 to 8 ms.
