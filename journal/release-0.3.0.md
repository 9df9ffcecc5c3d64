# Figures of release 0.3.0, against 0.2.0

[The last section](#what-the-manual-said) has the method. This entry has each run, on 6e4812f unless stated. Triples are milliseconds in central, west and europe.
Each region also has a store of 2 cores and four load machines of 8. Release 0.2.0 cannot use PostgreSQL, so it has an S3 mock that answers at once.
`bench check --ledger` found no violation in any run of 6e4812f, and no request failed unless stated.

The hosts are shared, and move p99 more than most changes do. Each set of runs had new hosts, so only alternating runs compare builds. Commit 7f0b35d has this entry with all runs of the earlier builds.

## Latency at 12,000/s

The bare round trips are UDP echoes along a request's hops during the same run, added up as distributions. Runs are in order, with 0.1% loss unless stated.

| run | p50 | p99 | p99 of the bare round trips |
|---|---|---|---|
| PostgreSQL | 78, 78, 95 | 89, 89, 105 | 77, 77, 95 |
| 0.2.0 | 76, 77, 92 | 84, 86, 100 | 76, 78, 91 |
| PostgreSQL | 77, 77, 93 | 89, 91, 105 | 78, 78, 91 |
| 0.2.0 | 75, 77, 93 | 84, 88, 104 | 76, 77, 93 |
| PostgreSQL; one load machine in europe missed the start | 77, 78, 93 | 87, 88, 124 | 76, 78, 91 |
| One request per connection | 83, 83, 100 | 96, 94, 118 | 76, 77, 94 |
| 1% loss | 77, 78, 93 | 91, 91, 103 | 75, 77, 91 |
| 5% loss | 80, 81, 97 | 103, 157, 188 | 75, 76, 92 |

So heads on PostgreSQL cost 1 to 6 ms at p99, against 0.2.0 on a store without latency. The 124 ms was not traced. Loss in bursts was not run on these machines.

On noisier hosts, 6b5deb7 had a p99 of 98 to 125 ms over bare round trips of 81 to 104, and 0.2.0 had 149 to 372.
**On a bucket, 0.3.0 is slower than 0.2.0,** because a request waits for about two writes instead of one read. Only builds before 7f0b35d ran beside it:

| store | 0.3.0, two runs | 0.2.0 |
|---|---|---|
| MinIO | 178, 140, 195 and 167, 134, 194 | 111, 105, 177 |
| S3 Standard's service times | 276, 261, 274 and 283, 271, 298 | 190, 146, 186 |

## Faults

The leader's processes are paused, then cut off, and then lose power. The region's fault is a partition, which takes 0.6 s or more to reach all nodes. Central's own slowest request is then in brackets.
The steps run at fixed times, and the frozen signer is not chosen by its load. The short runs have 8 keys and only the two faults of the leader, so their p99 is not the schedule's.

| run | p99 | slowest: the leader goes silent | slowest: central is silent |
|---|---|---|---|
| 300 s, PostgreSQL | 260, 168, 167 | 424, 430, 354 | (840), 614, 594 |
| 44 s, 5 replicas | 309, 186, 265 | 299, 262, 367 | (889), 463, 395 |
| 44 s, MinIO | 395, 283, 276 | 512, 489, 418 | (999), 489, 426 |
| 44 s, 5 replicas¹ | 264, 198, 230 | 303, 272, 369 | (606), 459, 395 |
| 44 s, MinIO¹ | 574, 489, 362 | 717, 631, 569 | (975), 901, 651 |
| 44 s, S3 Standard's times¹ | 626, 523, 386 | 791, 639, 569 | (1,343), 999, 598 |
| 300 s, 6b5deb7² | 251, 178, 186 | 582, 553, 500 | (836), 518, 471 |
| 300 s, 0.2.0, on noisy hosts² | 679, 469, 542 | 2,359, 1,638, 2,277 | (909), 455, 522 |

¹ "The earlier build", from shortly before 6e5af25, with large packets and no loss. ² The leader's fault was a partition too, whose spread adds to the slowest request.

In the 300 s run, the failover itself took 438 ms in west and 379 in europe when central went silent. **Leadership then moved twice more between the two remaining replicas,** 11 and 27 s later, which caused the 614 and 594 ms.
Europe also had 684 ms eight seconds after its replica restarted with an empty disk. Neither was traced. Central's p99 is set by the 40 s in which its clients call west.

## Capacity

[The mix](capacity.md), large packets and no loss; 8 to 12 s after a warm-up. In the first two runs the leader's host stole 0.4 to 0.6 cores, and at the peak the signers' machines were about 97% busy. The rows of the earlier build were checked without the ledger's audit log.

| offered per second | clients | p99 | failed |
|---|---|---|---|
| 120,000 | plain | 188, 177, 213 | 0 |
| 120,000 | plain | 191, 159, 164 | 0 |
| 250,000 | the library's | 9,036, 7,229, 3,459; 194,000 to 228,000/s served | 0 |
| 120,000 | plain | 137, 170, 149 | 0 |
| 120,000, the earlier build | plain | 315, 190, 216 | 0 |
| 160,000, the earlier build | plain | 693, 735, 734 | 0 |
| 240,000, the earlier build | the library's | 508, 395, 362 | 0 |
| 280,000, the earlier build | the library's, in batches of 8 | 618, 392, 390 | 25 |
| 300,000, the earlier build | plain, on saturated load machines | a collapse to at most 74,000/s | 48% |
| 120,000, 6b66ccd | plain | 192, 209, 249 and 184, 175, 283 | 0 |
| 160,000, 6b66ccd | plain | a collapse | 10% |
| 210,000, 6b66ccd | the library's | 168,000 to 193,000/s served | 4% |
| 120,000, 0.2.0, on other hosts | plain | a collapse to 62,000 to 98,000/s | 14% |

600 signers, ten per machine, served 12,000/s at a p99 of 111 to 157 ms in two runs of an earlier build.

## One machine

Three alternating runs on an idle machine with 32 vCPUs. The host delayed the vCPUs by 23 s in the first run of 0.2.0.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| The ledger alone, bindings/s | 639,000, 704,000, 789,000 | 512,000, 660,000, 667,000 |
| Its p99 in ms | 85, 75, 76 | 101, 78, 80 |
| Its leader's RSS in MiB | 380 to 385 | 286 to 298 |
| `dev-load` at 12,000/s, on 9784c27 or earlier: p50; p99 in ms | 12.0 to 12.5; 25 to 31 | 9.5 to 11.3; 20 to 59 |
| Its replicas' cores in all | 2.0 to 2.1 | 1.7 |

The last build, 9c4771f, is **slower on loopback.** These are three alternating runs of `dev-load --rate 12000 --duration 10` on an otherwise idle machine with AVX-512; none failed a request.
The cause was not traced. Signers now build further ahead, which a short run pays for.

| | 9c4771f | 0.2.0 | the baseline, b27ba6c |
|---|---|---|---|
| p50 in ms | 29.3, 16.1, 14.1 | 12.1, 8.9, 7.6 | 11.1, 8.8, 6.7 |
| p99 in ms | 91, 49, 33 | 32, 25, 19 | 25, 21, 18 |
| The signers' CPU seconds | 120 to 124 | 85 to 87 | 144 to 146 |

## What the manual said

### Three regions

60 signers of 2 cores, three replicas of 8 and a PostgreSQL server per region, each on its own machine with AVX-512. Round trips are 65, 80 and 140 ms, with packets of 1,500 bytes.
The network's tunnels use the machines' cores, and busier hosts have added 20 ms or more.
[`leafsign bench`](../docs/internals/load-testing.md#several-load-machines) offers 12,000/s on 32 keys for 9 s, and checks every history against the ledger. No request failed, and no promise was violated.

| With 0.1% loss, unless stated | Runs | p99 in ms: central | west | europe |
|---|---|---|---|---|
| Kept connections | 3 | 87 to 89 | 88 to 91 | 105 to 124 |
| The bare round trips in those runs | 3 | 76 to 78 | 77 to 78 | 91 to 95 |
| One request per connection | 1 | 96 | 94 | 118 |
| 1% loss | 1 | 91 | 91 | 103 |
| 5% loss | 1 | 103 | 157 | 188 |
| MinIO, worst of 8 seconds | 1 | 161 | 173 | 182 |
| S3 Standard's service times, likewise¹ | 1 | 252 | 291 | 299 |

The target, 10 ms above the bare round trips, is **missed** by up to 4 ms, and once by 23.

#### Faults

The [`schedule`](../docs/internals/testing.md#fault-runs) takes 300 s, with real power loss. In one run its p99 was **260**, 168 and 167 ms, against a target of 250.
The other rows are runs of 44 s. A silent region's own clients, who must call another, waited up to 889 ms with PostgreSQL.

| Slowest request in ms; target 450 | The leader goes silent: central, west, europe | While its region is silent: west, europe |
|---|---|---|
| 3 replicas | 424, 430, 354 | **614, 594** |
| 5 replicas | 299, 262, 367 | **463**, 395 |
| MinIO | **512, 489**, 418 | **489**, 426 |
| S3 Standard's times¹ | **791, 639, 569** | **999, 598** |

¹ A mock, with large packets and no loss, on a build shortly before the release.

#### Capacity

These runs use [a mix of 1,000 keys](capacity.md), large packets and no loss.

- Plain HTTP clients: 120,000/s held in three runs, with a p99 of 137 to 213 ms. The target, 40 ms above that of 12,000/s, is **missed**.
- The library's clients, offered 250,000/s in one run, got 194,000 to 228,000/s from saturated signers, with a p99 of 9 s. The target of 250,000/s is **missed**.
- Clients without a retry budget **collapsed** the cluster at 300,000/s.¹

### One machine

32 vCPUs without AVX-512, otherwise idle; three runs.

| Command | Result |
|---|---|
| `scripts/dev-load --rate 12000 --duration 10`, with AVX-512 | p50 14 to 29 ms, p99 33 to 91 ms |
| `isolation-run --binary target/release/leafsign --duration 5` | A quiet team's p99 is 4 ms, and 4 to 5 ms at ten times the size. Beside one flood it is 6 to 20 ms, and **up to 51 ms** while 200 teams list keys ([all rows](quiet-teams.md#result)). |
| `TMPDIR=/dev/shm scripts/time-commands target/release/leafsign`, medians | 10,000 files: `verify` 0.22 s. 1 GiB: `sign` 3.4 to 3.7 s, which is three passes in turn; with `--prehash` 0.74 s. |

`taskset -c 0-7 python3 scripts/cold_paths.py target/release/leafsign` timed seven rounds on a build before the release:

| | Median (slowest) |
|---|---|
| `key create` | 1.9 s (2.2) |
| A new signer's first signature | 0.12 s (0.17) |
| A signature on a key in use; on a cold key | 3.1 ms (3.2); 4.4 ms (5.2) |
| Signing resumes after a majority restarts | 0.42 s (0.56) |
| After every process restarts, with `recover --nothing-lost` | 3.6 s (3.6) |

Its crashes skipped no leaf. A restore skipped 0.008% of a busy default key, 0.39% of a used `h10w8` key and 1.7% of an `h5w8/h5w8` key.
