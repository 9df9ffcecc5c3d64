# Figures of release 0.1.0

The manual had these until the ledger and the links were rewritten. They are the baseline for later comparisons.

## The ledger

The target is 500,000 bindings/s, and 10 times etcd's batched put-if-absent. etcd 3.4.23 runs on the same cores, without TLS.
`scripts/ledger-throughput compare`, alternating runs of 10 s:

| Per second | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Ledger | 593,000 | 610,000 | 603,000 |
| etcd, transactions of 128 | 53,000 | 61,300 | 58,700 |
| etcd, transactions of 1,000 | 61,800 | 70,700 | 77,500 |
| Ratio to the faster of the two: **missed** | 9.6x | 8.6x | 7.8x |

Entries are applied on one thread. They are at most 64 KiB long, so that a slow link shows progress; the version without that bound was about 6% faster.

**As it fills.** The target is 70% of that rate in 3 GB of RSS at 2x10^8 bindings, and 8 GB at 10^9. One run of `scripts/ledger-throughput fill`
was stopped at 1.5x10^8, since the one disk could not hold three replicas of 2x10^8. **The target's size is therefore measured only for [storage alone](request-index.md#at-size).**

| Bindings, millions | 15 | 41 | 66 | 90 | 115 | 153 |
|---|---|---|---|---|---|---|
| Bindings/s | 617,000 | 529,000 | 481,000 | 477,000 | 499,000 | 505,000 |
| Largest RSS, MiB | 387 | 641 | 812 | 978 | 1,144 | 1,391 |
| Disk per replica, GiB | 2.3 | 5.5 | 8.5 | 11.4 | 14.5 | 19.1 |

The slowest step had 74% of an empty ledger's rate in that version (ef28429). RSS grew by 6.9 bytes per binding, which extrapolates to 1.8 GB at 2x10^8 and 7.3 GB at 10^9.

**Many signers.** One run each of `scripts/ledger-throughput run --signers COUNT --steps 12000 --duration 10 --warm-up 3 --keys 4 --params h15w2/h15w8`:

| Signers | p50, p99 in ms | Log entries/s | Leader's CPU seconds, key creation included | A follower's | Leader's RSS, MiB |
|---|---|---|---|---|---|
| 60 | 3.7, 6.1 | 969 | 41 | 12 | 73 |
| 600 | 4.5, 8.9 | 967 | 48 | 16 | 92 |

**Maintenance under load.** In one run of `scripts/ledger-throughput stalls` at 120,000/s, p99 was 26 ms overall and 10 to 45 ms in single seconds.
The exception, 93 ms, was the second in which a backup of 368 MB ended. While a follower refilled an empty disk, no second's p99 exceeded 28 ms.

## Three regions

Separate virtual machines (AMD EPYC with AVX-512): 60 signers of 2 cores, replicas of 8 cores, and 3 to 12 load machines of 8 cores, set up with
`cluster init`. Round trips are 65 ms (central to west), 80 ms (central to europe) and 140 ms, so the floor of a request is 65, 65 and 80 ms.
The load has 1,000 keys, 300 teams, a changing hot key and 2% retries, with [these commands](../docs/internals/load-testing.md#several-load-machines).
Each row is one run. The histories of its load machines were checked together, with no violation. Those machines' clocks drifted up to 174 ms apart, and the checker was told so.

The machines' traffic goes through tunnels that use their own cores, with packets of 60,000 bytes. Their speed differs by up to 2x, and some lost 10% to 40% of their time to other tenants.
A request has two round trips inside its region, and one between regions. Bare UDP round trips on the same machines took:

| p50 / p99 in ms | inside a region | central to west | central to europe |
|---|---|---|---|
| during 12,000/s | 2 to 6 / 5 to 14 | 66 / 72 | 81 / 88 |
| during 120,000/s | 3 to 6 / 10 to 22 | 66 / 74 | 81 / 90 |

### Latency

| p50 / p99 in ms, 3 replicas | commit | central | west | europe | Target for p99 |
|---|---|---|---|---|---|
| 12,000/s for 30 s | 3681a50 | 76 / 90 | 77 / 92 | 95 / 110 | 80, 80, 95: **missed** |
| The same with `follower_commit = false` | 3681a50 | 76 / 89 | 143 / 158 | 160 / 176 | |
| 120,000/s for 5 minutes | aba7bf2 | 89 / 206 | 89 / 194 | 107 / 231 | 95, 95, 110: **missed** |
| 120,000/s for 60 s | 3681a50 | 88 / 158 | 89 / 195 | 113 / 276 | |
| 160,000/s for 30 s | aba7bf2 | 97 / 275 | 95 / 259 | 115 / 303 | |

No request failed. Every region pays one round trip between regions. At 12,000/s the three bare round trips leave no room for the target; the rest is an fsync, signing, and up to 6 ms of batching.
At 120,000/s the signers' machines are about two thirds busy, so requests also queue for their cores. Each replica's checkpoint, every 5 s at that rate, stops it for 15 ms and coincides with stalls of its machine's network.

**The peak is about 175,000/s**, short of the aim of 250,000/s. Offered 200,000/s for 30 s, the cluster returned 168,000 to 184,000/s throughout, and 4.6% of the requests timed out, all in europe.
Most signers' machines were 70% to 95% busy, and europe's replica lost 10% of its time to other tenants. With stand-in signers, three replicas in these regions bound 255,000/s; europe's link was then limited by
the default 4 MiB send buffer, at 36 MB/s.

### Faults

12,000/s under the [`schedule`](../docs/internals/testing.md#fault-runs) of faults, with real power loss. No request failed, and no leaf was skipped.
The targets are a p99 of 300 ms and a p99.9 of 1.5 s over the whole run, and a longest gap of 1 s, or 2 s when a region goes silent. All are met.

| p99 / p99.9 / maximum / longest gap, in ms | 5 replicas (2 + 2 + 1), c78fdf1 | 3 replicas, 3681a50 | 3 replicas and 12 signers, 194f7e1 |
|---|---|---|---|
| The leader loses power | 276 / 612 / 707 / 514 | 607 / 916 / 1,121 / 633 | 460 / 755 / 929 / 661 |
| A signer freezes for 30 s | 101 / 129 / 282 / 59 | 129 / 156 / 325 / 57 | 123 / 161 / 283 / 73 |
| A sixth of the signers restart from old disks | 104 / 128 / 300 / 44 | 119 / 144 / 379 / 47 | 106 / 129 / 218 / 51 |
| A follower restarts with an empty disk | 111 / 153 / 560 / 76 | 222 / 389 / 703 / 231 | 177 / 353 / 662 / 289 |
| The leader's region is silent for 40 s | 609 / 912 / 1,417 / 905 | 585 / 1,008 / 1,356 / 825 | 519 / 1,051 / 1,573 / 751 |
| Rolling restart | 156 / 285 / 553 / 330 | 230 / 313 / 446 / 249 | 223 / 418 / 517 / 393 |
| **Whole run** | 224 / 712 / 1,417 / 905 | 280 / 838 / 1,356 / 825 | 246 / 745 / 1,573 / 751 |

The runs took 336 to 348 s, because the next fault waits for the empty replica: it copied about 2.5 GB and voted again after 67 to 92 s.
The frozen signer was a fixed one, since clients spread their load evenly. This is the run with 12 signers:

![Latency per second during the fault schedule](fault-schedule.svg)

### Packets of 1,500 bytes

The runs above have large packets, and so a large initial TCP window. This one has 1,500 bytes, Linux's default initial window, 3 replicas and 6 signers of 2 cores, 4 keys and 3,000/s (commit dd8b070).
No promise was violated, and no leaf was skipped.

| fault | failed requests | p99 / p99.9 / maximum / longest gap, in ms |
|---|---|---|
| None | 0 | 109 / 116 / 125 / 108 |
| The leader loses power | 0 | 909 / 1,213 / 1,472 / **1,079** |
| Europe's replica has 20 disk operations a second | 0 | 413 / 657 / 746 / 275 |
| Links between regions carry 250 kB/s, half of the load, for 40 s; the leader loses power after 20 s | 37% | The longest gap was 2,871. The backlog was gone 9 s after the limit. |
| A follower restarts with an empty disk | 0 | 181 / 508 / 640 / 507 |
| The leader's region is silent for 25 s | 0 | 1,222 / 1,665 / 2,116 / 1,246 |

**The first failover over a new connection misses the target of 1 s**, because the backlog waits for TCP's slow start. In two more runs with three such failovers each, the longest gap was 1,086 ms by default,
and 665 ms with [a larger initial window](../docs/operating/deployment.md#links-between-nodes).

### Scaling

3 replicas, commit aba7bf2, runs of 30 s with one change of the hot key, at 2,667 requests/s per signer. No request failed. The signers' figures are the range of a sample of 6 to 10.

| Signers | Signatures/s | p99 in ms | A signer's machine busy (its process) | The leader's machine busy (its process) | Load machines busy |
|---|---|---|---|---|---|
| 6 | 16,000 | 1,636 | 84% to 90% (49% to 53%) | 23% (15%) | 9% to 16% |
| 15 | 40,000 | 358 | 72% to 84% (43% to 49%) | 33% (19%) | 19% to 44% |
| 30 | 80,000 | 221 | 70% to 87% (44% to 52%) | 43% (23%) | 35% to 50% |
| 60 | 160,000 | 280 | 41% to 95% (23% to 53%) | 50% (28%) | 59% to 66% |

![Signatures per second against the number of signers](scaling.svg)

At every size the signers' cores are the bottleneck, with over a third of their use outside the process. Six signers are at their limit: at 12,000/s their p99 was 121 ms.

**To carry 12,000/s through the loss of a region**, run 4 two-core signers and 1 replica in each of three regions, as in the last column of the fault table.
One region then takes 8,000/s, or 2,000/s per signer; with 3 signers it would take the 2,667/s above, which leaves nothing to work off a backlog.

### Overload

`fault-run --replicas 3 --signers 9 --rate 8000 --keys 4 --params h15w2/h10w4 slow-links --bandwidth 1200000 --seconds 15`, on one Zen 5 machine, limits the links between replicas to less than the load needs.
In one run the cluster returned 7,440 to 7,590 signatures/s during the limit, and no request failed. [Architecture](../docs/internals/architecture.md#overload) has the mechanisms.
