# Shortening a failover

This continues [failover-tail.md](failover-tail.md) and [release-day.md](release-day.md).

**Problem.** The slowest request of a failover took 405 to 766 ms on separate machines. The target is 400 ms, and the network and the timeout alone take 379.

**Method.** Simulated figures come from `slowest_request.rs`'s scenario over 12 or 24 seeds, with three replicas, a store delay of 2 ms, and temporary switches in one build. They are the slowest request of west, as the median, p90 and maximum over the seeds.
On *stalling hosts*, each replica froze about every 2 s for 30 s before the failure, for a lognormal time with a sigma of 0.7. A simulated *loss* delays its frame, and those behind it, by a round trip, as TCP does.
Real runs are `fault-run --pin-signers --keys 8 --stores postgres --prebuilt-seconds 20` at 12,000/s, on an idle 32-core AMD EPYC VM.

## The timeout followed every host's stalls

The suspicion timeout was four times the [jitter](bug-impaired-links.md) of any peer, including this process's own stalls. Two stalls of 60 ms on any machine made it 240 ms for the next 30 s.
With stalling hosts, the simulator gave the 500 to 800 ms that the machines had shown.

| timeout of a follower | stalls with a median of 25 ms | terms added in 12 minutes | of 40 ms | terms added |
|---|---|---|---|---|
| 4 times any peer's jitter (before) | 527, 608, 735 | 4 | 643, 817, 903 | 18 |
| 1.5 times the leader's, and the former after one false suspicion | 391, 561, 728 | 15 | 612, 753, 818 | 43 |
| **The same after two in 30 s** | 389, 400, 564 | 17 | 613, 753, 819 | 62 |
| That, from 80 ms instead of 96 | 376, 561, 607 | 38 | | |
| That, from 64 ms | 484, 578, 728 | 64 | | |

| median after 30 s of loss, 8 seeds | 1% | terms added in 4 minutes | 5% | terms added |
|---|---|---|---|---|
| Before | 845 | 2 | 848 | 6 |
| **Chosen** | 410 | 8 | 466 | 16 |
| From 64 ms | 409; one seed 845 | 26 | 493 | 16 |

A false election and the leader's return add two terms. So the gain costs one more false election per two minutes of such stalls, and about one when a lossy period begins.
A shorter base timeout is rejected: its false suspicions select the long timeout, which loses more than it gains.
Hosts that stall for over 96 ms every few seconds gain nothing. The table's rows still counted a process's own stalls; a test then showed 90 ms from those, so the short timeout leaves them out.

**Found on the way.** While west leads and europe succeeds it, a relayed heartbeat reaches central up to 97 ms after the last direct one. So one stalled link could cause an election, depending on the heartbeat's phase.
`lagging_central_replica_gets_no_handover` had passed by that phase, and failed when it moved by 4 ms. The timeout now covers the measured lag of the relays, up to 116 ms.

## Writes of a head in series

| slowest request of west, median, by the store's delay | 2 ms | 20 ms | 46 ms |
|---|---|---|---|
| Before | 393 | 483 | 614 |
| A follower reports the silence after 48 ms, and the successor stores its vote in advance | 389 | 461 | 566 |
| The new leader marks its empty first entry together with the backlog | 389 | 462 | |
| **Both** | 385 | 440 | |

On real processes with PostgreSQL, a write takes 1.5 ms, and both together are within the noise: west applied its first requests 371 to 373 ms after the cut before (3 runs), and 367 to 376 after (9 runs).

**Rejected: a successor in the leader's region.** With six replicas, the reports also showed that the leader's neighbour had survived, and everybody voted for it. That was built, and took central, west and europe from 393, 383 and 329 ms to 400, 328 and 330.
The guess had been 290 for central. But four votes without the leader need europe, and the new leader then waits another round trip for a peer's check (D1). The slowest region gained nothing, and a region that fails in two steps would have cost an election timeout.

## The signer's backlog

In those real runs, the ledger answered west's oldest request after about 410 ms, yet the slowest one took 586 to 827 ms, and once 2,998. A client that opens one connection per request gives up after 500 ms, and its retry takes another 160.
A signer gets 800 bindings at once, and signed them in turns by team. So a large team's oldest requests waited behind the newest ones of all other teams. On separate machines, the wait from the binding to the signature reached 50 to 180 ms in such a second.

The single requests that are bound within 100 ms after a stall are now signed oldest first. Batches, and an overloaded signer, keep the turns.

| slowest request after the leader's power loss, three alternating runs | central | west | europe |
|---|---|---|---|
| Before (3cad6e13) | 745, 496, 750 | 565, 483, 528 | 475, 422, 451 |
| With that order, and [more frequent batches](request-steps.md#attempts) | 487, 754, 664 | 444, 481, 449 | 393, 414, 389 |

The batches alone had given west 692, 668 and 586 ms, on another such VM. Central shows no gain. Its signers have lost their replica, so they fetch leaf hashes from west or compute them; that cause is a guess, and was not traced.

## A restart of all replicas

Each replica waited 320 to 480 ms after it had adopted its head, and another timeout if S7 did not yet let it campaign. The first to time out was often not the central one.
The replica with the highest log now campaigns as soon as S7 allows it and every voter reports a head.

| slowest request of west, simulated, with 100 ms of downtime | 3 replicas | 6 replicas |
|---|---|---|
| Before | 1,064, 1,150, 1,167 | 1,156, 1,191, 1,201 |
| After | 874, 888, 909 | 876, 900, 909 |

At 12,000/s on one machine, with a restart 5 s after the leader's power loss, the longest gap was 1.7, 1.7 and 3.8 s before, and 1.2 to 3.7 s after (9 runs, median 1.8). That shows no gain, and its cause was not traced.
With 11 s between the two faults, and a later build, the gap was 0.87 to 1.20 s (6 runs, on another VM, all with the change). It includes 0.2 s until the processes have started.
A leader was elected after 0.57 to 0.88 s. In each of those runs, the slowest request took 3.0 to 3.1 s, which was not traced either.

## What stands in the way

West's oldest request is 33 ms old at the cut. Europe suspects the leader at 136 ms, and its vote, the backlog and its check then cross 70 ms each. That leaves 21 ms for three writes of a head, two fsyncs and the signing.
Only [a check of uncommitted entries](failover-tail.md#not-built) would remove one of those crossings.
