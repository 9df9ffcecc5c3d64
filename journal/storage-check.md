# A check of compact records, the request index, catch-ups and trees in advance

A model that wrote none of this code made this check. It found no reused leaf, no changed retry, no lost binding and no wrong audit record.
It was short and its archives were small, so [several mechanisms were not reached](#not-tested).

## Method

A Python script, which is not in the repository, drove a release build of 0.5.0 on loopback: three replicas, two signers, and one `h10w4/h10w4` key at 5,000 leaves a second.
Two clients sent new requests, one repeated their current batch concurrently, and two retried random earlier IDs.
The IDs were default ones and eight similar forms, such as upper case, one digit more or less, and another digest. The annotations were absent, shared or unique.

The script read the leaf numbers from each signature's bytes. It checked that a leaf has one signature, that a top leaf certifies one tree, and that a retry has the same bytes.
It did not verify the signatures. The five final runs had 481,100 new signatures and 1,091,780 repeated ones.

## Results

| fault or step | result |
|---|---|
| Kills of the leader and of all signers; damage throughout the first 2 MB of the leader's segment | Every retry had the same bytes |
| Kills of all replicas with stale tail indexes, then damaged index files, then deleted ones | Each time, 8 more clients got 30,000 retries in 2.4 to 3.6 s, beside new requests |
| Three kills of an empty replica during its copy, then a kill of the leader | The cluster became ready |
| All of the above with `max_filter_len = 1`, and after a rolling restart from 0.4.0 under load | The same |
| `audit export` of 237,600 bindings, and 240 searches by ID, digest and leaf | The exported IDs, digests, leaves and annotations equal those sent. Each search found exactly its binding. |
| A backup that 0.4.0 began and 0.5.0 continued | `verify-backup` passed, with the hash chain |
| A context of 400 bindings, damaged on one replica, then on two | Retries, search and export were right, and the copies were repaired |
| That context, damaged on all replicas | Retries had the same bytes. Search and export failed after 20 s, naming the damaged offset. |
| 400 bindings without a shared context, damaged on all replicas | Retries got no reply within the client's 4 s timeout. Search and export failed as above. |

One copy of the disks was restored three times, each after more signatures and a kill of the leader. The table has the cumulative skipped leaves, from one run each.

| restore | 38,640 leaves built | 600,816 leaves built |
|---|---|---|
| Replicas, stores intact | 22,256 | 22,256 |
| All nodes, stores intact | 46,832 | 44,784 |
| All nodes, stores lost | 894,704 | 894,704 |

The second row differs because the runs signed different amounts before that restore.

## Observation

Jobs that share a static token get separate contexts only through the annotation `commit`. Without it, a 51-byte value that 400 bindings shared was stored 400 times; with it, once. That costs only space.

## Not tested

- Partitions, their merges, and kills during a merge. They need 32 GiB of records, and the largest archive had 43 MB.
- Retries that must read the disk. The archives fit in the page cache, and nothing showed that a retry used the read pool. A stall of that pool is not excluded.
- Paged manifests, which need 8 GiB, and the longer checkpoint interval of a large state.
- Whether a killed copy resumed or began again; a source that dies or is restored during the copy.
- Logins, their claims, and a token revoked around a login.

## Only read

Of the code, only `state/contexts.rs` was read. The changed tests were judged from their authors' descriptions and a few lines of code, not from their diffs. Two changes weaken a check:

- `verify-backup` skips the hash chain after any accepted loss, even of blobs only. It prints that it did.
- A fifth of the simulator's seeds now merge partitions instead of runs, so fewer seeds cover run merges.
