# Segments, and indexes on disk

## Problem

0.1.0 kept one file, 7 bytes of memory per binding for ever, and no index for audit searches. At 10^10 bindings that is 70 GB and half an hour per
search. A damaged record made a replica discard its disk, so one flipped bit and one replaced disk could seal the ledger.

Figures are from a 32-vCPU Zen 5 VM, with 1,000 evenly used keys. "Busy" runs had a load average of 20 to 70, and varied by 2x.

## Segments

Segments end at fixed offsets, not at record boundaries. So an offset names its file, the migration copies bytes without parsing them, and a lost
file is only a long run of damaged records. They have no checksum of their own: every byte is already under a record's, and the zone table gives a record boundary
near any offset. A repair is then the existing `ReadArchive` request.

The applier cannot undo half an entry, and cloning the state for a rollback would copy every touched key. So it first reads the records that the
entry's retries need, and waits for the repair if one is damaged. That doubles the lookups of retries, and adds none for new requests.

## The index

Considered and not built: one index per segment (a new request would probe 300 filters at 10^8); one growing filter per key (a 2-byte entry cannot grow without
losing bits); blocked Bloom filters (about 2x10^-4 false positives per run at 20 bits); binary fuse filters (no streaming construction).
Built: tiered runs, with a static filter per key and run that a merge writes as it goes.

| step | million lookups and appends a second, at 20 to 30 million bindings | other effects |
|---|---|---|
| 0.1.0, busy | 1.36 | |
| 32 MiB chunks; every run's filter probed, busy | 0.48 | Probes took two thirds of the appending thread. A search took 42 ms, all of it the scan of the open chunk. |
| 8 MiB chunks, and one Bloom filter of the latest 256, busy | 0.76, after 2.26 and 1.38 in the first two thirds | Search 12 ms. The rate fell when the Bloom filter restarted before its runs were merged. |
| A second Bloom generation, quiet | 1.05 to 1.98, against 1.55 to 2.48 | A stall of 54 to 83 ms at the first restart, when its untouched memory is first written. |
| Huge pages, populated at open; reused memtables; one view per run; pages packed by column, quiet | 1.83 to 2.06, against 1.78 to 2.80 | That stall is gone. Packing fell from 10% to about 6% of all CPU time. |

The last step's changes were not timed one by one. Wrong guesses:

- Six filter probes with overlapping cache misses were expected to cost 200 ns. They cost over a microsecond on the busy machine.
- A new huge page per memtable went with stalls of 40 to 60 ms, probably for compaction, hence the reuse.
- Key IDs were assumed to be small. They are random, so the request table stores the key's index in the run.
- Record checksums were assumed to make every wrong read fail. Random damage tests found two wrong "not found" answers, both from valid frames in the
  wrong place: in a run, now masked by name and position, and in a segment, now compared with the indexed hash.

## What is left

[A later entry](bounds.md#retries-and-searches) replaces the figures for retries and first pages, and the rule for exhausted keys.

The appending thread is slower than in 0.1.0 beyond 25 million bindings, and the process takes about three times the CPU time: each binding is sorted once
and merged up to six times, in five tables. A new request probes one filter per run older than 4 GiB, so the rate falls with the age of the key
(docs/internals/storage.md). Merging beyond 32 GiB would stop that, but a merge holds its filters twice and its files twice.

Leaf hashes of finished trees stay in the archive: removing them would leave holes in a stream whose offsets the state names.

## The resulting indexes

The records form *chunks* of 8 MiB. The latest are indexed in memory. Background threads write a run for each full chunk, and merge four
runs into one, up to 32 GiB of records. So there are at most three runs of each of six sizes, and one more per 32 GiB.

| table | finds |
|---|---|
| request ID, digest, leaf | each binding |
| key, team, credential | the ranges of 4 KiB that hold its bindings |
| time | the ranges of 64 KiB whose bindings and events include that time |

A run has a filter of each key's requests, so a new request ID needs the disk only 35 times in a million, per run. A match reads the record and
compares the whole ID, so answers are exact. A key's filters are loaded when it is first used, and freed once it is exhausted; its lookups
then read two pages of each run. Two Bloom filters, 32 MiB in all, cover the small runs of the latest 2 to 4 GiB.

A search uses the most selective table. A page ends at its limit, at 3 MiB, or after 32 MiB or 512 scattered reads of the archive. A replica
runs two searches at a time. Teams take turns, and a search whose caller has timed out is dropped.

Applying needs a damaged record only for a retry of its request, or for any request if the record is in the last chunk at startup.
A run is rebuilt if its last record does not match the archive; earlier ones are not compared. The checksums of its frames are masked with the file's name and their position.

`cargo bench -p leafsign-ledger --bench storage -- --binding-count 100000000 --row-count 4`, on the machine of docs/internals/storage.md.
Storage alone, with 10^8 bindings of 1,000 keys and 8-byte request IDs, over three runs on the idle VM:

| measurement | result | 0.1.0 |
|---|---|---|
| lookup and append on one thread, first and last quarter | 2.6 to 2.7 and 1.3 to 1.7 million/s | 2.6 to 3.1 and 1.6 to 2.5 million/s |
| a batch of 2,000: worst p99, maximum | 5.0 ms, 26 ms | 2.3 ms, 9 ms |
| CPU time per binding, all threads | 1.7 to 1.9 µs | 0.6 to 0.8 µs |
| filters; RSS after the fill | 229 MB; 434 to 448 MB | RSS 808 to 857 MB |
| the same with every key exhausted | 0; 84 to 178 MB | unchanged |
| records; indexes | 7.6 GB; 2.8 GB | 7.6 GB; 0.6 GB |
| opening | cold, 15 ms; 0.9 s with all filters loaded | warm, 1.9 s |
| a retry: warm; cold; cold on an exhausted key | 15 to 19 µs; 0.3 ms; 1.4 ms | warm, 4 µs |
| cold search by digest, request ID, leaf, credential or time | at most 5 ms | a scan |
| cold first page of a key; of a team | median 36 to 43 ms; median 71 to 88 ms, maximum 109 ms | a scan |

## Growth

Figures are single runs, unless stated, on a 32-vCPU AMD EPYC (Zen 5) VM with ext4. *Cold* means evicted from the VM's page cache.
[`archive-run`](../docs/internals/load-testing.md#measuring-one-part), with 10^8 bindings of one key and 36-byte request IDs:

| measurement | result |
|---|---|
| cold search by digest, request ID, leaf or time | median 11 to 13 ms, maximum 19 ms |
| a killed replica, cold, until it votes | 0.16 s |
| a first backup; `verify-backup` | 43 s; 32 s |

`cargo bench -p leafsign-ledger --bench request_filter -- --binding-count N`, for one key that spans all runs:

| bindings of keys in use | 10^8 | 10^9 | 10^10 |
|---|---|---|---|
| memory | 0.2 GB | 2.3 GB | 23 GB |
| new requests probed per second on one thread | 14 million | 3.2 million | 0.17 million |
| disk (computed) | 13 GB | 134 GB | 1.3 TB |
| an empty replica (extrapolated from 10^8) | 71 s | 12 min | 2 h |
| loading all filters while serving (extrapolated) | 1 s | 9 s | 90 s |
