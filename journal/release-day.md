# Release day on six signers

**Problem.** Six two-core signers must carry a step from idle to 12,000 requests/s, with a p99 within 10 ms of the bare round trips.
When a region fails, the clients of the others should see a p99 of 200 ms, and no request should take more than 400 ms.

## One machine cannot show it

`fault-run --pin-signers --keys 8 --stores postgres --prebuilt-seconds 12 steady --seconds 10` ran on a 32-core AMD EPYC VM, once per row. Its vCPUs waited for the host for 15% to 30% of their CPU time.
The bare round trips are 65 ms in central and west, and 80 ms in europe.

| | p50 in central, west and europe, ms | p99 |
|---|---|---|
| 780e8d3 | 137, 138, 154 | 228, 225, 262 |
| 7a240ed4 | 127, 127, 143 | 183, 184, 198 |
| The same without trees in advance, on a quieter host | 105, 105, 121 | 147, 138, 174 |
| Six replicas | 173, 183, 205 | 322, 370, 370 |
| MinIO | 223, 226, 246 | 345, 352, 357 |

The median is 40 to 110 ms above the round trip, and follows the host's load. All replicas and stores sync one virtual disk, and the emulated network's threads wait for cores too.
With a silent region, p99 was 2.0 s (780e8d3: 2.7 s). After a restart of all replicas, signing resumed in 1.9 s, but p99 was 6.7 s (780e8d3: 4.9 s).

**The question for separate machines:** how much of that excess, and of the slow recovery, is the service's, and how much comes from sharing one machine?
The smallest cluster that answers it has, per region, two replicas' machines, one for the stores, two signers and one for the load.

## Separate machines

Eighteen AMD EPYC VMs with AVX-512: replicas of 4 cores, PostgreSQL 15 with TLS on 2, signers pinned to 2 of 3, and one `leafsign bench` of 6 cores per region.
Packets have 1,500 bytes, and 0.1% are lost between regions. The load is a step from idle to 12,000/s on 8 keys, with the CLI's IDs and annotations, and a tenth on new connections.
It uses static tokens, since the signers cannot reach the generator's issuer. 7a240ed4 was built without LTO, and had built the run's leaves in advance. **Each column is one run.**

The network is a tunnel, with a round trip of 1 to 3 ms inside a region. The hosts took up to 42% of a machine's CPU time, and every slow second that was traced coincided with one machine's stall or with a late generator.
So the table gives ranges over the seconds of a phase, for central, west and europe.

| ms | 780e8d3, 3 replicas | 7a240ed4, 3 replicas | 7a240ed4, 6 replicas |
|---|---|---|---|
| p99 of the first second | 126, 145, 155 | 116, 202, 129 | 105, 117, 137 |
| p99 of the next three seconds | 131-181, 119-130, 150-185 | 112-124, 114-120, 122-134 | 103-116, 116-130, 136-158 |
| p50 in those | 97-102, 89-91, 111-118 | 89-94, 90-93, 99-110 | 91-94, 93-101, 108-123 |
| The leader's region is cut off: slowest request in west and europe | 522, 399 | 692, 458 | 483, 419 |
| p50 in west and europe while it is | 156-169 | 164-174 | 162-192 |
| The leader alone is cut off: slowest request | 512, 720, 417 | 766, 466, 405 | 708, see below, 761 |
| Every replica is killed and started: longest gap between signatures | 1,098 to 1,220 | 1,061 to 1,144 | 982 to 1,183 |
| Failed requests | 0 | 0 | **1,587** |

The checker found no violation in the three runs' 2.8 million signatures. It did not compare them with the ledger.

**The answer:** most of the excess came from sharing one machine. A signer used 45% to 70% of one core, the leader 87%, and a lost region caused no overload.
After the restart of all replicas, the first entry was confirmed 0.8 s after the last one had started, and the median was normal two seconds later.

The failed requests were all west's. Its generator fell up to 7 s behind its schedule from second 38, before the second fault, and never caught up; central's fell 1 s behind.
Europe's latency stayed normal meanwhile, so the ledger was not the cause. Nothing recorded the CPU time of west's machines in that run, so a slow signer is not excluded.

## What keeps the targets out of reach

**The median is 19 to 25 ms above the bare round trip.** By calculation, about 13 ms of that are five round trips inside a region: the client's, the signer's, and one and a half writes each of the leader's and a follower's head.
The two heads are written in turn since [H12](bug-reverted-leader.md), which is also why a bucket costs more than it did in 0.3.0.

| idea | why it was not built |
|---|---|
| A follower writes a tentative mark at once, and the commit waits for the leader's head | It saves one and a half writes: about 1 ms with PostgreSQL in a data centre, and 35 ms with MinIO. But if a reverted leader then fails with its store, the followers cannot tell which fork was committed. |
| Drop H12 with six replicas | A commit has the leader and three followers. If the leader's mark is on no disk, and the other two have marked the second fork, no log passes four heads. |

**A failover takes 440 to 460 ms at the median of the first requests in west,** the successor's region, and about 380 in europe. The network and the timeout alone take [379 and 316](failover-tail.md#where-the-time-goes).
The slowest requests, above 500 ms, include a client's second attempt. Reaching 400 ms needs the check of uncommitted entries that [failover-tail.md](failover-tail.md#not-built) describes, which would save 70 ms.
