# A check of partial copies and the applier's fast paths

A model that wrote none of this code made this check, so its review is model-labelled. It found no reused leaf, no changed retry and no deadlock.
It found two faults in what the operator is told. Both are fixed.

## Method

A Python script, which is not in the repository, drove three replicas and three signers through the relay, the workload and the checker of the [independent check](independent-check.md).
It added about 250 new requests a second, retries of random earlier IDs, duplicates and conflicts within a batch, and IDs on both sides of the inline length.

The builds were debug builds of 34ccad45 and 6c18c7d1 with smaller constants: segments of 32 or 128 KiB, full runs of 16 chunks, and partitions of 2,048 or 8,192 bindings.
So real records had runs, merges and partitions within seconds. `max_catch_up_len` was 0, and `max_history_rate` was often 1.

## Results

| faults | attempts | distinct signatures | result |
|---|---|---|---|
| Empty disks, two partial copies at once, kills, pauses and cut links of the source, restarts during the copy, backups | 122,800 | 40,833 | Passed |
| Flipped bits in the source's records and index files, and in fetched files | 141,911 | 54,303 | Passed; the copy got the intact peer's segments |
| Five restores in the background, each followed by a kill of each replica | 121,679 | 43,532 | Passed, except for 401 replies to a token that the script had revoked without recording it |
| Two restores in the background of an earlier generation than the index's | 90,817 | 42,070 | Passed |
| Four clients send the same IDs at once; no filters; kills, pauses and isolation of the leader; damaged runs and partitions | 245,481 | 73,494 | Passed |
| The same with two such clients, beside partial copies and old disks of those | 268,864 | 93,944 | Passed |
| The scenarios `three-a`, `restores` and `members`, with partial copies at 200 kB/s | 192,000 | 48,275 | Passed |

A further run passed with old disks of a partial copy, a lagging full copy, and restarts of all replicas.
A restore in the background from a damaged backup signed again. With damaged records, the status named them and the audit export failed, as the manual says.

As a control, a build cached every speculative read as "absent". The checker then reported 42 changed retries, so these runs do reach the speculative reads, which the simulator does not.

## A partial voter 65 ms from its source

`partial-run --years 0.1 --max-indexed-count 150000000 --rate 3000 --keys 16 --duration 6`, with `max_history_rate = 1`, so that every page was fetched on demand.
It is one run of a debug build on a machine at a load of over 100, with a synthetic history.

| state | bindings/s | p50 ms | p99 ms |
|---|---|---|---|
| Three full copies | 2,864 | 108 | 279 |
| Two full copies and a partial one | 2,969 | 56 | 247 |
| Either full copy is killed | 3,023 and 3,027 | 112 and 110 | 984 and 883 |
| It stays down, so each binding needs the partial copy | 3,000 and 2,961 | 108 and 102 | 172 and 135 |

## Finds

1. **Without a usable full copy, the status gave advice that never helps.** With both full copies emptied, all three replicas became partial, and the status said that they fetch the history in the background.
   With both on earlier snapshots, it blamed the partial copy's disk, and `recover` timed out. The status now names the cause, and [the manual](../docs/operating/partial-copies.md#if-no-full-copy-is-left) has the steps.
2. **`verify-backup` passed an index that was damaged before its upload.** A part's hash covers the bytes as the replica sent them. The restored replica rejected the file, and fetched it again from the same objects.
   `verify-backup` now checks the frames too. The upload still does not: the source would have to read a run of several GB within one request's timeout.

## Changed checks

The commits of partial copies and of the applier remove no assertion from the storage tests or the model. `every_clone_has_the_head_of_its_own_records` now varies the count of records, as its threshold is a count.

## Not reached

- Segments, runs and partitions of their real size with real records, and more than about 1,500 real requests a second.
- Power losses, five replicas with partial copies under faults, and a backup in a bucket.
- The pages of the checksums. Only the rebuild of single runs and partitions was exercised.
- Token hashes with equal prefixes. By reading, the prefix only selects a base for packing, and each cache compares the whole hash.
