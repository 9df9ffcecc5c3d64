# Figures of release 0.5.0 on one machine

[Performance](../docs/reference/performance.md) has the commands and the verdicts. This entry has each run, against 0.4.0 (780e8d3) and the baseline (b27ba6c). [Where the time goes](where-the-time-goes.md) has the separate machines.

The releases took turns, three times each, on two otherwise idle 32-vCPU AMD EPYC VMs (Zen 3, no AVX-512), with release builds and thin LTO. The first VM ran b4ac89a7 and the second f41f832f, whose product code is the same.
This release's tools loaded both releases. Only the baseline's and 0.4.0's own generators, and the library's benchmarks, are those of their commits. Triples are the three runs in order.

## The library

Medians of seven rounds, with SHA-NI, on the second VM. The fastest rounds are in parentheses.

| per second | 0.4.0 | 0.5.0 |
|---|---|---|
| Leaves built | 5,885, 6,032, 5,991 (6,055) | 5,904, 5,986, 5,918 (6,062) |
| Signatures | 3,203, 3,752, 3,466 (3,772) | 3,449, 3,602, 3,676 (3,734) |
| Verifications | 9,949, 10,485, 11,141 (11,268) | 9,400, 11,023, 9,535 (11,204) |
| In batches of 32 | 9,755, 11,358, 10,544 (11,509) | 8,672, 10,963, 10,612 (11,442) |

The hash kernels are unchanged. On the first VM, beside three clusters, the baseline built 5,320, 5,424 and 4,871 leaves, signed 3,722, 3,640 and 3,533 times, and verified 10,592, 9,844 and 10,637 times.

## One signer

0.4.0 cannot build in advance, but it lives partly on its lookahead during a short run. So its cost is corrected to one built leaf per signature, at the library's 170 µs. The leaves built per signature are in parentheses.

| µs of CPU time per signature | 0.4.0 | corrected | 0.5.0 | ratio |
|---|---|---|---|---|
| Saturated | 422 (0.78), 313 (0.13), 301 (0.37) | 459, 461, 408 | 250, 263, 271 | 1.8, 1.8, 1.5 |
| Batches of 100 | 440 (0.51), 372 (0.60), 329 (0.58) | 523, 440, 400 | 220, 201 (0.03), 214 (0.04) | 2.4, 2.2, 1.9 |
| One request per connection | 694, 574, 615 | 864, 744, 785 | 681, 688, 597 | 1.3, 1.1, 1.3 |
| 200/s | 695, 586, 619 | 865, 756, 789 | 656, 550, 671 | 1.3, 1.4, 1.2 |
| Saturated, while building | 475 (0.54), 369 (0.73), 374 (0.71) | 553, 415, 423 | 404 (0.67), 391 (0.68), 395 (0.66); corrected 460, 445, 453 | 1.2, 0.9, 0.9 |

The saturated rates were 4,742, 6,382 and 6,574 against 7,979, 7,605 and 7,374 a second. While building, they were 4,201, 5,410 and 5,342 against 4,941, 5,095 and 5,066.
**So all of the gain is CPU time that was spent in advance, and while building, 0.5.0 was 5% slower in two runs of three.** The last two rows ran on a second cluster, partly beside the set-up of the first.

An idle replica took 3.3, 3.2 and 3.2% of a core, against 3.7, 3.4 and 3.6. At 200/s, the three replicas took 3.5, 3.0 and 3.4 ms per signature, against 4.2, 3.6 and 3.7.

**Keys without approvals** show no cost of that feature. Without building, a saturated signer takes 250 to 271 µs, against 238 to 291 in 0.4.0, which has no approvals, and the ledger is faster. The feature was not timed alone.

**The first attempt was disturbed.** It ran three clusters and the library side by side to save time. Its samples of a leaf took 166 to 352 µs, and 70,000 built leaves did not last through the batches.

| µs in the first attempt, uncorrected | 0.4.0 | 0.5.0 |
|---|---|---|
| Saturated | 412, 380, 373 | 279, 262, 315 |
| Batches of 100 | 347, 364, 338 | 300, 280, 284 |
| One request per connection | 659, 672, 641 | 633, 699, 574 |
| 200/s | 672, 563, 545 | 667, 657, 662 |
| Saturated, while building | 407, 443, 403 | 438, 444, 414 |

Its library built 5,850, 5,650 and 5,792 leaves a second in 0.4.0, and 3,616, 5,191 and 5,702 in 0.5.0. The manual uses only the idle figures and the cold paths of that attempt.

## Overload

| | 0.4.0 | 0.5.0 |
|---|---|---|
| HTTP/2, goodput at 3 times | 49%, 54%, 42% | 96%, 89%, 73% |
| At 5 times | 39%, 41%, 28% | 90%, 93%, 62% |
| p99 in the third second after 3 times, ms | 1,204, 1,647, 397 | 91, 88, 397 |
| After 5 times | 827, 477, 1,376 | 96, 126, 438 |
| p99 in the fourth second after 3 times | 836, 1,327, 136 | 45, 51, 135 |
| After 5 times | 120, 113, 528 | 54, 42, 146 |
| HTTP/1.1, goodput at 3 times | not run | 81%, 90%, 87% |
| p99 in its third second | | 244 with 364 failed calls, 85, 115 |

Each release's load is a multiple of its own capacity. In the third run of 0.5.0, a leaf took 202 µs before the capacity was measured, and 255 and 232 µs before the overloads; the host delayed the vCPUs by 14 s, against at most 2 s in the other runs.
The generator was at most 13 ms late. Batches, new connections and HTTP/1.1 at 5 times were not run; [plain-clients.md](plain-clients.md) has single runs of earlier builds.

## The ledger

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Thousands of bindings a second | 150, 159, 127 | 649, 697, 702 |
| p99 with 30,000 outstanding, ms | 297, 250, 281 | 77, 69, 74 |
| The leader's applier, µs per binding | 6.5, 6.1, 7.8 | 1.3, 1.3, 1.3 |
| Its replica thread | 4.2, 3.9, 4.4 | 1.3, 1.3, 1.3 |
| All its threads | 17.3, 16.3, 19.1 | 7.7, 7.4, 7.5 |
| Bytes that a signer sends: the request; logins; trees | 261; 11; 32 to 48 | 43; 11; 39 to 43 |
| Bytes of disk: records; index | 587 to 609; 33 | 89 to 91; 27 |
| With chosen IDs, thousands a second | | 686, 676, 687 |
| With one file per login, thousands of logins a second | | 21.5, 25.3, 21.5 |

In the last row the stand-ins bound 125,000 to 215,000 requests a second, but 83% to 90% of those had no new login in time. So only the logins count.

## A whole cluster at 12,000/s

`scripts/dev-load --rate 12000 --duration 10`. No request failed, and no promise was violated. The baseline cannot serve this release's generator, and has no logins. So each commit first ran its own generator with minimal requests, which for 0.5.0 needs `--request-style minimal --static-tokens --new-connection-share 0`.

| | p50, ms | p99, ms | the signers' CPU seconds | the replicas' | a replica's peak RSS, MiB |
|---|---|---|---|---|---|
| Minimal requests: the baseline | 8.1, 10.3, 11.6 | 20, 186, 35 | 125, 144, 143 | 21, 21, 22 | 43 |
| 0.4.0 | 16.8, 13.0, 14.5 | 51, 38, 49 | 121, 112, 108 | 20, 21, 20 | 154 |
| 0.5.0 | 19.0, 14.8, 13.4 | 83, 56, 29 | 115, 113, 113 | 31, 33, 34 | 170 |
| Real requests: 0.4.0 | 22.3, 21.8, 16.8 | 62, 51, 44 | 124, 124, 126 | 23, 24, 25 | 186 |
| 0.5.0 | 17.1, 28.1, 14.1 | 45, 133, 39 | 127, 134, 123 | 35, 33, 35 | 185 |
| 0.5.0, one file per login | 798, 51, 64 | 6,529, 229, 265 | 156, 162, 166 | 50, 48, 50 | 742 |

**This load got no faster.** By medians, p50 is 4.5 ms worse than the baseline's, which writes no heads, and the same as 0.4.0's. The signers use 21% less CPU time than the baseline's.
**The replicas use half as much again as both.** The likely causes are [the more frequent batches](request-steps.md) and the checks of leaf hashes; neither was isolated.
The host delayed the vCPUs by 129, 77 and 3 s in the runs of 0.5.0, which include the ledger's, and by 45, 39 and 24 s in the others. So the latencies are noisy. In the first run with one file per login, 112,303 attempts were resent.

## Cold paths and lost leaves

Each figure is the median of a run's three rounds, in ms. The baseline has no stores, and cannot run the script.

| | 0.4.0 | 0.5.0 | the slowest round of 0.5.0 |
|---|---|---|---|
| `key create` | 1,917, 2,026, 2,147 | 2,098, 2,002, 1,943 | 2,239 |
| A key's first signature | 4.8, 4.9, 4.8 | 5.5, 5.1, 4.9 | 6.1 |
| Its second | 3.7, 3.1, 3.3 | 3.7, 3.7, 3.3 | 4.1 |
| A retry on a signer that never saw the key | 4.8, 4.9, 4.4 | 5.0, 5.3, 4.8 | 6.4 |
| A signature of a key of 1,024 leaves | 5.3, 4.9, 4.8 | 4.5, 4.5, 6.9 | 29 |
| A new signer's first signature | 153, 120, 117 | 122, 119, 120 | 180 |
| Signing after a majority restarts | 485, 444, 435 | 344, 301, 369 | 742 |
| After all replicas restart | 595, 604, 602 | 349, 371, 381 | 492 |
| After every node restarts, with `recover` | 3,489, 3,388, 3,558 | 3,399, 3,407, 3,388 | 3,416 |

No crash skipped a leaf. A restore skipped at most 0.0048% of the busy default key (0.0080% in 0.4.0), 0.39% of the used `h10w8` key, and 2.05% of the `h5w8/h5w8` key, as in 0.4.0. [An old retry at ten years](ten-year-soak.md#the-other-targets) was measured on 3384c5d5.

## Two faults at once

Seconds until the first signature. 0.4.0 has no layout of six replicas.

| fault | the three runs |
|---|---|
| A store is down, and each of two replicas restarts | 0.02 to 0.14 |
| A region goes down | 0.09, 0.07, 0.07 |
| A region is down, and each other replica restarts | 0.16 to 0.48 |
| A region is down, and a replica pauses for 11 s | 0.42, 0.36, 0.59 |
| A store is emptied, and all replicas restart | 0.44, 0.55, 0.61 |

The script's first version stopped a store by renaming its directory. A replica created the directory again between two commands, so the store came back empty. It now changes a symbolic link.

## Ten years

Only 0.5.0 ran, since 0.4.0 needs 26 TB and 104 GB of filters at that age. The full segments were on a tmpfs, and each replica had its own copy of the indexes on the disk.

| | 3 x 10^8 indexed requests, with a scaled `max_filter_len` | 7.5 x 10^8, nearly all of one key |
|---|---|---|
| p99 at 12,000/s before the ageing, ms | 10.0, 9.4, 9.6 | 7.4, 7.4, 9.6 |
| After it | 19.4, 22.7, 30.3 | 28.3, 36.2, 36.7 |
| Thousands a second over 64 keys | 115, 128, 104 | 70, 68, 73 |
| On one key | 479, 452, 369 | 38, 112, 19 |
| On that key again | 447, 386, 403 | 416, 438, 348 |
| A replica's mean RSS at the end, MB | 649, 648, 617 | 1,676, 1,623, 1,602 |

The first column models 64 keys of that age, and the second one busy key. Until its last row, each replica of the second read 190 to 340 MB/s, presumably since that key's filter was still loading. The busy key reaches 50% to 64% of a new ledger's rate.

`partial-run` ran on an Intel Xeon at load averages of 47 to 158. An empty replica voted after 14.3, 13.8 and 12.3 s. With either full copy down, the ledger kept 12,000 bindings a second, at a p99 of 321 to 444 ms and after a pause of up to 2.4 s.
Those rows last 3 s each, and on separate machines such a replica [fell behind](where-the-time-goes.md#faults-on-the-release). After a restore, the first key signed at 7.3, 7.2 and 8.9 s.

## A quiet team

| the quiet team's p99, ms | 0.4.0 | 0.5.0 |
|---|---|---|
| Alone | 5.1, 4.9, 7.1 | 5.6, 4.6, 5.3 |
| Beside cold retries | 221, 234, 355 | 17.7, 16.8, 20.3 |
| Thousands of those retries a second | 13, 14, 10 | 40, 31, 25 |
| Beside an unpaced burst of new requests | 32, 37, 32 | 76, 100, 50 |
| Thousands of those a second | 23, 21, 20 | 40, 40, 40 |

**The burst costs the quiet team more than in 0.4.0,** at twice the rate. 40,000 a second is the most that the run can show, since its 200,000 requests then end early. [many-keys.md](many-keys.md) has the runs beside 99,990 keys, on 3384c5d5.
