# Figures of release 0.3.0, against 0.2.0

[Performance](../docs/performance.md) has the method and the current figures. This entry has every run of the three regions, on builds of the release's last hours.
Cells are milliseconds in central, west and europe. Each region also has a store of 4 cores and four load machines of 8. Release 0.2.0 cannot use PostgreSQL, so it has an S3 mock that answers at once.
`bench check --ledger` found no violation in any run, and no request failed outside the table of capacity.

The hosts are shared. They took up to four of a replica's eight cores away, which moves p99 more than most changes do.

## Latency at 12,000/s, with 0.1% loss

The bare round trips are UDP echoes along a request's hops during the same run, added up as distributions. The ledger also has 1,000 idle keys.

| build, store | p99 | p99 of the bare round trips | 0.2.0, in the next run |
|---|---|---|---|
| 6b5deb7, PostgreSQL | 98, 98, 112 | 83, 83, 98 | 194, 372, 368 |
| | 108, 114, 104 | 104, 98, 92 | 165, 370, 356 |
| | 103, 100, 125 | 82, 81, 103 | 149, 303, 194 |
| The same, one request per connection | 149, 137, 142 | 92, 90, 101 | 165, 381, 280 |
| Earlier builds, PostgreSQL | 119, 113, 128 | 88, 84, 100 | 140, 161, 384 |
| | 104, 103, 117 | 84, 83, 97 | |
| The same, one request per connection | 113, 116, 127 | | |
| The same, while hosts took cores away | 118, 171, 127 | 104, 107, 104 | |
| | 116, 152, 135 | 96, 97, 109 | |
| | 128, 120, 162 | 91, 95, 116 | |
| MinIO | 178, 140, 195 | | 111, 105, 177, on MinIO |
| | 167, 134, 194 | | |
| S3 Standard's service times | 276, 261, 274 | | 190, 146, 186, with those times |
| | 283, 271, 298 | | |

**On a bucket, 0.3.0 is slower than 0.2.0:** by 30 to 65 ms with MinIO in central and west, and by about 100 ms with S3 Standard's times. A request now waits for about two writes instead of one read.
In the bucket runs, europe's replica was on a slow host. The tail of 0.2.0 on the instant mock has not been traced; it did not appear in its two bucket runs.

| loss | build | p99 | bare |
|---|---|---|---|
| 1% | 6b5deb7 | 94, 101, 120 | 78, 83, 98 |
| | | 92, 99, 114 | 77, 82, 97 |
| | | 93, 98, 112 | 78, 81, 96 |
| | earlier | 91, 96, 110 | 78, 85, 94 |
| 5% | 6b5deb7 | 121, 165, 174 and 121, 163, 188 | |
| | earlier | 111, 163, 180 | |

The runs at 1% had quieter hosts than those at 0.1%, and no idle 0.2.0 beside them. Loss in bursts was not run on these machines.

## Faults

The slowest request when central goes silent is in brackets for central itself, whose clients must time out and call another region.

| run | p99 | slowest: the leader goes silent | slowest: central goes silent |
|---|---|---|---|
| 300 s, PostgreSQL, 6b5deb7 | 251, 178, 186 | 582, 553, 500 | (836), 518, 471 |
| 300 s, PostgreSQL, the first build with [the shortcut](shortcut.md) | 249, 177, 185 | 586, 481, 528 | (946), 479, 522 |
| 300 s, PostgreSQL, before it | 283, 188, 183 | 516, 428, 506 | (893), 467, 524 |
| 300 s, 0.2.0 | 679, 469, 542 | 2,359, 1,638, 2,277 | (909), 455, 522 |
| 66 s, PostgreSQL, 5 replicas | 332, 215, 265 | 471, 414, 582 | (942), 473, 428 |
| 66 s, MinIO | 410, 299, 308 | 709, 594, 651 | (995), 545, 602 |
| 66 s, S3 Standard's times | 1,083, 876, 907 | 1,106, 983, 3,047 | (3,637), 2,687, 2,933 |

The short runs have 16 keys and only the two faults of the leader, so their p99 is not the schedule's. The hosts were noisy in the run of 0.2.0, and a fault of the scripts left europe's replica down for its last 40 s.

Central's p99 is set by the 40 s without its region, when its clients call west and take 223 ms at the median.

With S3 Standard's times, signers answered 17,780 attempts with 503. A signer's window takes any delay of the ledger above 250 ms for congestion, and shrinks, even when the stores cause it.

## Capacity

[The mix](capacity.md), large packets and no loss; 10 s after a warm-up.

| offered per second | build | p99 | failed |
|---|---|---|---|
| 12,000 | 3 lookups at a time | 121, 112, 132 | 0 |
| 12,000, on 600 signers, without the mix | | 111, 112, 157 and 112, 117, 134 | 0 |
| 120,000 | 0.2.0 | a collapse to 62,000 to 98,000/s | 14% |
| 120,000 | 3 lookups at a time | a collapse, on a slow leader | 11% |
| | | 424, 368, 756 and 178, 158, 202 | 0 |
| 120,000 | 16 lookups at a time | 192, 209, 249 and 184, 175, 283 | 0 |
| 160,000 | 16 | a collapse | 10% |
| 210,000, by the library's clients | 16 | 168,000 to 193,000/s served | 4% |

## One machine

Three alternating runs on an idle machine with 32 vCPUs.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| The ledger alone, bindings/s | 546,000, 577,000, 548,000 | 513,000, 678,000, 611,000 |
| `dev-load` at 12,000/s: p50; p99 in ms | 12.0 to 12.5; 25 to 31 | 9.5 to 11.3; 20 to 59 |
| Its replicas' cores in all | 2.0 to 2.1 | 1.7 |
