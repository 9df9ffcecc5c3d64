# Measuring the ledger alone

## Problem
Real signers need about 100 cores for 500,000 signatures/s, so they cannot find the ledger's limit on one machine, nor show what 600 signers cost it.

## Options
- **The signer's core with a fake hash.** It checks summaries and verifies every signature, so it would need switches in the production code. Not built.
- **Stand-ins that speak the protocol** (chosen; `ledger-load`). They heartbeat, open sessions, batch and resubmit, and answer tree jobs with constant bytes. The ledger does all its real work:
  TLS, fsync, the index, summaries and certificates. What they leave out is fetching trees and leaf hashes.
- For etcd, its JSON gateway would have been less code but slower than its gRPC API, so `etcd-load` sends gRPC. etcd runs without TLS, which favours it.
  `etcd-load` and `scripts/ledger-throughput compare` are removed; commit 0879095 has them.

## Results
`scripts/ledger-throughput`, at a021767, before the ledger stored leaf hashes. One 32-vCPU machine whose load average was 54 to 126 from other work, so pinning reserved nothing
and the latencies are mostly scheduling delay. [ledger-apply.md](ledger-apply.md) has rates on separate machines.

Three members, alternating runs of 10 s, per second (etcd 3.4.16):

| run | ledger, 30,000 outstanding | etcd, 64 transactions of 128 | etcd, 16 of 1,000 | ratio to the first, the better |
|---|---|---|---|---|
| 1 | 393,000 | 24,800 | 39,200 | 15.8, 10.0 |
| 2 | 397,000 | 30,600 | 43,500 | 12.9, 9.1 |
| 3 | 385,000 | 26,600 | 34,700 | 14.5, 11.1 |

Consensus writes stay bounded as load grows (60 stand-ins, 4 s per step):

| offered per second | batches/s | log entries/s | p50 ms | p99 ms |
|---|---|---|---|---|
| 100 | 102 | 108 | 4.0 | 19 |
| 1,000 | 983 | 561 | 5.8 | 16 |
| 10,000 | 8,097 | 736 | 7.1 | 21 |
| 100,000 | 18,099 | 507 | 23 | 83 |
| 300,000 | 18,286 | 346 | 121 | 534 |
| closed loop: 412,000 | 857 | 260 | 55 | 254 |

60 against 600 stand-ins at 12,000/s, three alternating runs. CPU time is for the whole run: 13 s of load, and creating 4 keys on the leader.

| signers | leader's CPU s | a follower's CPU s | leader's RSS, MB | log entries/s | p99 ms |
|---|---|---|---|---|---|
| 60 | 22, 25, 23 | 6 to 7 | 58, 61, 61 | 650, 573, 617 | 25, 27, 23 |
| 600 | 29, 29, 29 | 8 to 12 | 76, 79, 70 | 595, 521, 747 | 77, 166, 168 |

A signer costs the leader under 0.1% of a core and about 30 KB. The p99 with 600 is unexplained: the one generator process also has 1,800 TLS links then, and the two were not measured apart.

At 60,000/s, in one run, each second's p99 drifted between 6 and 103 ms with the machine's load. That hides any effect of the checkpoints (every 10 s) and of a 45 MB backup (54 ms in its second).
Killing a follower and refilling its empty disk did show: 63 and 122 ms in two seconds, against 26 to 43 ms around them. These need a quiet machine.

## After the changes to replication and apply
Append requests of 64 KiB, a second connection and hash lookups could have changed the peak rate. Three alternating runs of
`scripts/ledger-throughput run --duration 10 --params h15w2/h15w8`, each commit with its own `ledger-load`,
on an otherwise idle 32-vCPU AMD EPYC VM (family 25, model 1, no AVX-512), on 2027-01-08:

| | 70ad4ab | 3681a50 |
|---|---|---|
| bindings/s | 562,000, 580,000, 504,000 | 707,000, 743,000, 716,000 |
| p50, ms | 47, 46, 56 | 38, 35, 38 |
| p99, ms | 119, 120, 96 | 85, 78, 111 |
| p99.9, ms | 1,209, 155, 677 | 1,439, 498, 457 |
| requests resubmitted because a tree was not ready | 184,957, 9,284, 112,148 | 22,278, 168,941, 235 |
| largest RSS at the end, MiB | 279, 265, 259 | 294, 307, 305 |

The median rate is 27% higher, and the ranges do not overlap. The changes were measured only together, and etcd was not run again.
70ad4ab is slower here than ef28429 was on another VM of this kind (644,000, in [baseline.md](baseline.md)); those two were not run alternately.

## Wrong guess
The first stall benchmark timed its backup from the script's start. On a busy machine, creating the keys took 27 s, because top trees are built at low priority, and the backup found almost no data.
It now waits for the load's twentieth second.

## After the bound on an entry's length
Entries of at most 64 KiB ([ledger-congestion.md](ledger-congestion.md)) raise the entry rate at saturation from about 600 to 1,600 a second. Alternating runs on an idle Zen 3 machine, in thousands of bindings per second:

| | 085846a | with the bound and the other changes for slow links |
|---|---|---|
| first comparison (dd8b070) | 581, 654, 649 | 609, 609, 621 |
| second comparison (1064e86) | 535, 642, 688 | 593, 610, 603 |
| times etcd 3.4.23 in the second | 7.1, 9.2, 8.5 | 9.6, 8.6, 7.8 |

The median is 6% lower in both, inside the old range. The ratio of 10 is missed by both versions: this etcd did 62,000 to 81,000/s, against at most 63,000/s for 3.4.16 in the earlier runs.
The 707,000 to 743,000/s above did not repeat on this machine. A bound that grows with the applied rate would probably recover the 6%; it was not built.

## With heads
Six alternating pairs of `scripts/ledger-throughput run --duration 8 --warm-up 3 --params h15w2/h15w8`, each commit with its own `ledger-load` and a directory store,
on 32-vCPU AMD EPYC VMs without AVX-512 that ran nothing else, on 2027-01-08. The first three are of 4f1dd84, and the last three of 9784c27 on another VM, in the opposite order.

| | 0.2.0 (0879095) | with heads |
|---|---|---|
| thousands of bindings/s | 513, 678, 611, 653, 635, 596 | 546, 577, 548, 548, 561, 576 |
| p50, ms | 54, 43, 47, 44, 45, 48 | 53, 50, 52, 53, 52, 50 |
| p99, ms | 108, 69, 80, 77, 85, 90 | 82, 85, 83, 82, 85, 80 |
| largest RSS at the end, MiB; the first three | 285, 282, 289 | 314, 322, 310 |

These runs all exceed 500,000/s, but **the median is 11% lower,** and 0.2.0 was faster in five pairs. The first three pairs alone had looked like noise.

Three more pairs, of 7 s on a third VM, ran under `top` or `perf`. The host delayed the vCPUs by 6 to 31 s per run in the first two.

| requests outstanding | 0.2.0, thousands/s | 9784c27 |
|---|---|---|
| 30,000 | 498, 523 | 436, 489 |
| 60,000, then 120,000, in one run | 546, 565 | 625, 620 |

No worker thread of the leader was saturated in either build: the applier took 67% to 77% of a core, and the replica's loop 53% to 68%. The generator's main thread took 90% to 98%, so it may limit both.
In a closed loop the rate is the outstanding requests divided by the latency, and the gap was absent with more of them. So the cause is probably the longer commit, but that rests on one pair.

Both profiles are flat, with no function above 4%. The largest differences among the first 19 functions are `memmove` on the applier (3.2%, was 1.7%), `get_key_mut` (1.3%) and `insert_record` (1.2%).
None explains 11%, so nothing was changed.

## After the changes for 120,000/s
[Those changes](capacity.md#where-120000s-waited) closed the gap. Three alternating runs on an idle VM, in thousands of bindings/s: 564, 632 and 570 for 0.2.0; 685, 679 and 677 with them but without mimalloc; 726, 745 and 760 with it.
Lookups could then still overtake any number of entries, so p99 was 118 to 245 ms. [The release's runs](release-0.3.0.md#one-machine) have the limit.
