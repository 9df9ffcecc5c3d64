# A request index whose cost does not grow with age

## Problem

Release 0.4.0 stops merging runs at 32 GiB. A new request probes one filter per such run, all those filters must be in memory, and an old retry reads the disk on the applier.
On a synthetic history of half a year (1.3 TB, 8 keys), its applier took 16 to 18 µs per binding instead of 7, and the rate fell from 77,000-113,000/s to 21,000-38,000/s (one run, busy machine).
Ten years have 4.5 x 10^10 bindings, and 104 GB of filters. In 8 GB they get 1.4 bits each, so most keys must do with a read.

## Options

The figures in this table are computed, and only the last option was built.

| option | why not |
|---|---|
| Merge runs without a limit | One merge rewrites terabytes, and the filters still do not fit. |
| Move the runs' request tables into partitions | Placeholders, the prefix's check and a search without a key need them. A copy takes 9 bytes per binding. |
| Partitions by key, then by hash | Runs are sorted by hash, so each group of keys needs a pass over every run: 64 to 2,000 passes over 400 GB for a conversion. |
| Add runs of 2 GiB to the partitions | Each would rewrite 135 GB for 25 million bindings. |
| **Partitions by hash, sorted by key inside, with a fingerprint and a run's number** | 3 bytes per binding. A conversion reads each run once, and a damaged partition needs only its own range. |

## Design

[The manual](../docs/internals/request-index.md) describes the result. These decisions keep it safe:

- A partition names each run by a hash of its footer, which now covers the table of requests. It covers only runs with that hash, and lookups search all others.
  So there is no manifest, and a missing, half-split, outdated or foreign partition costs only time.
- A key's filter is built from its pages when the key is hot, and covers a length of the archive, not a set of files. It outlasts the partitions' merges.
- The result of a probe is cached as "no binding below this offset". The leader's entry then searches only the newer records.
- A deferred retry gets the verdict `Replay`, as after a failed lookup, so no replica takes it for unbound. The check of a logged binding (D1) is never deferred.

A signer's batch mixes teams and has one reply, so a slow retry must leave its batch. Deferring every old retry would cost a lone one a second round trip, hence the short wait with a share per team.

`tests/archive/partitions.rs` of `leafsign-storage` counts one read per new request at two ages, and loses power at each step of a split. Every fifth simulator seed has tiny partitions.

## Results

The manual has the figures at ten years, from one run of each command on 0a2c5bcc. The earlier ones, from one run of 4 s, precede [the ledger's pipeline and its read-ahead](ledger-pipeline.md). Against the targets:

| target | result |
|---|---|
| A hot key at half a million bindings a second | Missed: 310,000/s, which is 64% of the same run's new ledger; earlier 213,000/s. A key with 4.7 million indexed requests reached 329,000/s, so the filter's size is probably not the cause. |
| 100,000/s over 64 keys | Missed with the scaled budget: 57,000/s, earlier 48,000/s. With the default budget, which the thinned keys fit in, 125,000/s, earlier 103,000/s. |
| p99 within 5 ms of a new ledger's | Met in one run each: 9.8 against 9.4 ms with the scaled budget, and 11.5 against 10.1 ms with the default. Earlier it was missed, with 77 and 17 ms, on another VM. |
| 8 GB of memory | Not measured at full size. The largest RSS was 1.7 GB, with one full key. |
| 120 bytes per signature | Not shown: 148 bytes in one round of 24 s, which include temporary files of leaf hashes. |
| Any audit lookup in 100 ms | At most 7.6 ms for three lookups of one binding. The synthetic runs' tables are empty, so this is a lower bound. |
| A quiet team's p99 at most doubles beside old retries | Missed at 32,000 retries a second: 2.6 times. New requests at that rate cost it more, 4.5 times, so the index is probably not the cause. Met at 12,500 a second (5.3 and 8.1 ms; dev build, busy machine). |

The applier's CPU time does not explain the miss over 64 keys: 4.7 µs per binding would allow 210,000/s. Each of the three replicas read 111 MB/s from the disk that also took their logs' syncs.
On the hot key it takes 2.5 µs instead of 1.6, with hardly a read, which limits the rate to 400,000/s.
That the disk was the limit is a guess; no run had a disk per replica. The changes were not timed one by one.

The ageing takes 115 to 148 s, which is why runs with a timeout of 100 s gave no figure. Deleting the synthetic history took another 290 s, which had not been expected.
So the run with the scaled budget hit its timeout during the deletion, after its last row, and `soak-run` hit its timeout in the second of seven rounds.

The first `retry-run` gave a quiet p99 of 23 and 126 ms without and with retries on release 0.4.0, and of 24 and 83 ms on this one (one run each, busy machine, dev build against a release build).
It retried mostly the latest chunk, which a replica assumes to be in the page cache, so it hardly reached the read pool. Six runs of the corrected program then hit a timeout of 70 s, which looked like a stall of the read pool.
It was the set-up, which waited for two checkpoints of each replica in turn, so for a minute. The next section has the figures.

## The figures that the manual had

These stood on the index's page until the final measurements of 0.5.0.

Three replicas and the load shared one 32-vCPU AMD EPYC VM and its one virtual disk. The history is synthetic: 3.8 TB, as after 4.5 x 10^10 bindings of 64 keys.
The indexes held only a part of those requests, and were evicted from the page cache ten times a second. Stand-ins for signers sent the CLI's requests, with 100 per login; the keys had a Zipf distribution.
Each figure is one run of 6 s, with a release build. The new ledger has two runs over 64 keys, and four on one key.

| load | new ledger | after ten years | command |
|---|---|---|---|
| 12,000/s over 64 keys, p99; most keys without a filter | 9.4 and 10.1 ms | 9.8 ms | 1 |
| The same; all filters fit in `max_filter_len` | | 11.5 ms | 2 |
| Saturated over 64 keys; most keys without a filter | 451,000 and 458,000/s | 57,000/s | 1 |
| The same; all filters fit, and are built on demand | | 125,000/s | 2 |
| Saturated on one key with 7 x 10^8 bindings | 452,000 to 494,000/s | 245,000/s, and 310,000/s when repeated | 2 |
| The largest RSS of a replica, sampled every 2 s | | 1.7 GB | 2 |

```sh
aged-run --binary leafsign --years 10 --duration 6 --max-indexed-count 300000000 --max-filter-len 36000000 --copy-indexes  # 1
aged-run --binary leafsign --years 10 --duration 6 --max-indexed-count 750000000 --full-key-count 1  # 2
```

Command 1 scales `max_filter_len` down like the indexes, so it represents 64 keys of that age. In command 2 only one key has all its requests. Memory with 64 such keys is not measured.
Each command needs about 15 GB in `TMPDIR`. It prints its last row after 4 minutes, and then takes about 5 more to delete its sparse files.

One round of 24 s of `soak-run --binary leafsign --years 10 --round-seconds 24`, on that VM while its host was short of CPU, had six real signers at 12,000/s and 2 x 10^8 indexed requests:

| figure | value |
|---|---|
| Failed requests; p50; p99 | 0; 19 ms; 62 ms |
| The slowest of three audit lookups of one old binding (by digest, request ID and leaf), with the archive evicted from the page cache | 7.6 ms |
| The largest RSS of a replica; of a signer | 510 MB; 104 MB |
| A replica's growth per signature, with the files of leaf hashes that it deletes later | 148 bytes |

The synthetic runs' tables are empty, so an audit lookup in a real history of that age takes longer.

A quiet team signs 200 requests a second on its own signer, while another team loads a second one. Three replicas, both signers and the load shared 8 of those vCPUs, beside another benchmark on the same disk. Each figure is one run of 6 s.

| the other team's load | the quiet team's p99 |
|---|---|
| None | 10.6 ms |
| 32,000 retries a second, with the archive evicted from the page cache | 27.6 ms |
| 32,000 new requests a second | 47.2 ms |
| None, beside 30,000 unused keys (a second run, on tmpfs) | 6.6 ms, against 7.0 ms without them |

```sh
retry-run --binary leafsign --duration 6
retry-run --binary leafsign --duration 6 --signature-count 2000 --key-count 30000
```

## Coarse filters

At ten years the budget has about 1 bit per binding, so 5 of 64 keys got a filter of 12 bits. With Zipf traffic the others leave 40% of the requests with a read.
The first 4 bits save 85% of a key's reads, so the budget now grants 4 bits at a time. Calculated, that leaves 30%; arbitrary sizes would leave 27%.
The cost is more builds. A filter is freed before its replacement is built, so a key whose size changes reads the disk meanwhile.

Also, one false match of a run's filter sent its whole batch through the general lookup, which was 5% to 7% of the leader's applier. An empty read now counts as absent.

One run of each, at the same time on one busy machine and disk, at one year with 10^8 indexed requests and 1.6 bits of budget for each. The second also copies [packed requests](serial-threads.md).

| | before | after |
|---|---|---|
| Saturated over 64 keys, bindings/s | 62,000 | 84,000 |
| Its page reads per binding and replica | 0.38 | 0.27 |
| One key, first and second row, bindings/s | 187,000; 182,000 | 207,000; 229,000 |
| MB/s read in those rows | 3; 3 | 19; 7 |
| MB/s read at 12,000/s, while the filters are first built | 49 | 73 |

Three replicas on one disk need three times those reads, so that row probably measures the disk. `--segment-directory` on a tmpfs now saves the ageing most of its writes and deletions.

## What is left

[An hour at ten years](ten-year-soak.md) has the later measurements.

- A full run keeps its filters on disk, so the index grows from about 26 to 29 bytes per binding.
- A start rebuilds a missing run, or one with a damaged footer, by itself. If one of its records is damaged too, it still discards all later runs, which at that age takes days.
