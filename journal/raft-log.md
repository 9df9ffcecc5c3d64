# The Raft log's files

## Problem

Appends run on the Raft task and must not wait for the disk, even when a segment fills. After a crash, a torn unsynced tail must be dropped, but damage to an
acknowledged entry must not be mistaken for one: the replica would then count toward a cold start with a log that lacks committed entries.
The log must also run on a simulated disk. That excluded fjall and the raft-log crate, which open their own files and start threads.

## Telling a torn tail from damage

| option | verdict |
|---|---|
| Drop everything from the first bad record | A flipped bit silently loses acknowledged entries. |
| Call it damage if any valid record follows | Unsynced writes can reach the disk in any order, so a plain power loss would be reported as damage. |
| Each header carries the synced index | Kept. It needs no extra write, but cannot cover the last synced records or a lost last segment. |
| Sync a second file after each sync | Complete, but doubles the syncs per commit. |
| Write that file after each sync, and sync it only when a segment is new | Kept, as the watermark. It costs one 32-byte write per sync. |

What remains: power is lost before the kernel writes the watermark, *and* the last synced records are damaged too. That reads as a torn tail.

Header checksums are salted, because recovery searches damaged segments for headers and clients choose some payload bytes.
The salt is also in the segment names, so a reset is one atomic replacement of the manifest.

## What the crash test found

The test mixes appends, truncations, purges, resets and out-of-order sync jobs with failed syncs, a full disk and crashes at any step, also during recovery.

- A purge dropped segments from memory at once and saved the manifest later. A sync in between skipped the dropped segments, yet declared all earlier entries
  durable, so a power loss left a log that was reported as corrupt. A purge now drops only synced segments. It failed on the eleventh random case.
- The first guess at that failure was wrong, but named a real hazard: a process killed between a rename and the directory sync leaves a document that the next process
  reads and a power loss takes back. Reading a document now syncs the directory.

Recovery also rewrites the records after the synced index: after a failed fsync, Linux keeps such pages readable and marks them clean.

Nine mutants, each without one sync or check of the log, the documents or the index, were run against the tests. Two survived at first
(no directory sync on reading a document; no truncation of the index file). With a test added for each, all nine fail.

## Measurements

One 32 KiB record per millisecond, each synced, on ext4 in a shared VM with a load average near 55; three runs, in ms. The last two rows alternated, beside
an archive that took 500,000 bindings/s with a checkpoint every 256 MiB.

| | append p99 | append and sync: p50 | p99 | maximum |
|---|---|---|---|---|
| log alone | 0.12 to 0.18 | 0.56, 1.24, 0.58 | 4.6, 42.5, 2.5 | 14, 141, 11 |
| archive synced only at checkpoints | 0.16 to 0.20 | 1.02, 0.88, 0.73 | 6.9, 6.8, 7.3 | 64, 87, 112 |
| archive synced every 2 MiB by a thread | 0.15 to 0.19 | 0.94, 0.73, 1.10 | 6.3, 6.4, 8.0 | 35, 59, 23 |

Background syncs lowered the maximum in each pair and left the p99 unchanged. Other users of the disk caused outliers of the same size, as the first row shows.

```sh
cargo bench -p leafsign-ledger --bench storage -- --binding-count 8000000 --rate 500000 --log-record-len 32768
```

## Reusing the files of purged segments

On 60 signers at 12,000/s, an entry waited 3.0 ms for its sync (p99 8), a quarter of all that the service adds to the bare round trips. A sync after an append also commits the file system's journal.
A script timed 700 writes with `fdatasync` per row, beside an archive of the same rate, on two VMs with ext4 on a loop device. Cells are the mean and the p99 in ms, of the worse VM.

| | 8 kB per sync | 90 kB per sync |
|---|---|---|
| append | 2.15; 4.1 | 2.53; 6.3 |
| pad with 256 KiB of zeros | 0.90; 4.4 | 1.62; 4.9 |
| pad with 4 MiB of zeros | 0.95; 2.3 | 1.14; 18.1 |
| overwrite an old file (chosen) | 0.86; 1.4 | 0.84; 2.1 |

Without the loop device, 8 kB took 0.75 ms to append and 0.47 to overwrite. Padding doubles the bytes written and keeps the tail. In the cluster the wait fell to 1.3 ms (p99 5.5), on other hosts.

The format is unchanged: an old record has a lower index or another salt, so a scan ends at it as at a torn write. The first two segments after a start are still appended to.
