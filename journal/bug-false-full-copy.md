# Bug: a replica that lacked records counted as a full copy

## Problem

A model-made test of the storage damaged one replica, replaced a second one's disk, and stopped the third during that copy. The new disk stored placeholders. After the third replica had returned:

- The status said `ready` and `3 of 3`, so the operator could replace the only disk that had the records.
- `accept-lost-records` succeeded, and the retries got second leaves, although a running replica had their bindings.

Each feature had its own idea of who has a record. The repairs followed the latest 64 failed reads. The count of full copies ignored placeholders. The acceptance looked only at the leader.
The count also included a replica for some seconds after its own row showed it as down.

## Options

| option | why not |
|---|---|
| A full copy has no placeholder | After one real loss, `cluster status --wait` and `cluster apply` would never finish. |
| A silent replica may have the range, so the others are no full copies | After one real loss, a dead machine could never be removed. |
| A range is lost once each peer has refused it | A temporary read error, or a peer that lags, refuses too. |
| Intersect the replicas' statuses in the command | A replica lists only the damage that it has read. |
| **Each replica reports what it lacks, and reads again for an acceptance** | Up to 256 ranges in each status report |

## Fix

`ArchiveReport` lists a replica's placeholders, failed reads and unfetched segments, without the accepted losses. A hash stands for the ranges after the first 256.
A replica reports nothing until its scrub has examined the present state, so it is no full copy between the end of a copy and that step.

- The scrub asks for the start of every lost range. It prefers a peer that reports the record, and goes on without a pause while repairs succeed.
  At first it chose the offset with the fewest requests. After `repair-archive` had filled a gap of 95 MB on one replica, the others then kept asking for the starts of placeholders, which lie inside records. Every second step now asks for the start of a range.
- A replica is a full copy if every answering replica lacks what it lacks. The status, `cluster apply` and the leader's guard of a removal use that.
- The status counts only replicas that answer the command, and is `degraded` while a voter is no full copy.
- A replica passes an acceptance on only if no report has the range. The command also makes each replica read the range, in its renamed segments too. An unreadable block, a silent replica or an earlier release needs `--without-replicas`.

## Cost

- The status is `degraded` for about a second when a replica finds and repairs a damaged record.
- A replica of release 0.5.0 sends no report. It counts as a full copy as before, and the others do not wait for its records.
- If the disk that is replaced is silent or cannot read the record, the last copy can still go with it. Nothing tells that from a dead disk.
- A replica that has copied a [block without its hash](bug-lost-block.md) cannot take the records that only its source can prove. It then does not count as a full copy.

## Tests

The model `record_copies` has a mutant for each of the three mistakes, and one for a read error that counts as a loss. `tests/simulator/damage/copies.rs` loses 150 separate records beside a stopped replica.
