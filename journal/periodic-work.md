# Periodic work that grew with the history or the keys

## Problem

These figures were measured on release 0.4.0, on synthetic histories. **The changes below were tested, but their gains are computed, not measured.**

| work | cost |
|---|---|
| An idle checkpoint, with 100,000 keys and 70,000 logins | 59 MB every 10 s, or 510 GB a day |
| An idle continuous backup's run, at three years | 10 s of CPU, and 1.8 GB of memory |
| `/metrics` with 100,000 keys | 1.3 million lines |
| `archive-checksums` at ten years | 344 MB in each checkpoint |

## Changes

| work | rule | computed result |
|---|---|---|
| Timed checkpoints | One interval per 64 KiB by which the state exceeds the log since the last one, up to an hour | 1.4 GB a day for that state |
| A continuous backup | The same while the audit head is unchanged, up to 5 minutes | 17 GB a day for that state, on each replica too |
| Manifests | Shared pages of 256 segments | About 20 KB at 5 TB, instead of 4 MB |
| A run's listing | From the end of the oldest generation's pages | The objects of `--keep-days`, and of at most one more page |
| The scrub | At most 8 MiB a second | A pass of 5 TB and its index takes about 9 days |
| `/metrics` | 1,000 keys | 15,000 series |
| Checksums | Pages of 32 segments, which are read on demand and written only after a change | At most 30 KB in a checkpoint and in a start |
| `archive-index-tail` and `archive-checksums` | Compared with the file first | An idle checkpoint writes neither |

The rule for checkpoints counts bytes, and does not ask whether anything has changed. Every entry changes the state's clock, and a checkpoint also compares the replicas' memory (D4), so none is needless.
A small state keeps its 10 s. A large idle one finds altered memory up to an hour later; the checks of each decision are unchanged.

Every generation needs the first page, so its loss must not cost them all. The names of the pieces hold their ranges and hashes, so a reader rebuilds it, and the page's hash decides between pieces of one range.

## What still grows

- Each raise of a ceiling merges and encodes the stores' whole record on the leader's replica thread. Beside 99,990 keys a quiet team's p99 was 39 ms instead of 8 (one run, dev build, busy machine); that this record was the cause is a guess. [It is now done elsewhere](many-keys.md).
- A start lists the data directory several times, and each run of a backup in a directory lists that twice.
- A backup's run copies its list of pieces in memory (5 MB at 5 TB), and decodes the state once.
- `/metrics` and the status visit every key.

## What failed

The scrub could skip the parsing of a span that has its checksum. With that change the simulator's seed 26 made no progress after a restore. It passed on a later commit without the change. The cause was not diagnosed, so the change was dropped.
