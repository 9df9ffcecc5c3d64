# Bug: the repair from a backup gave a replica another history

## Problem

The runbook for records that no replica has wrote a whole segment of a restored backup over the replica's, with `dd`. A model-made test of the operator's tools used a backup from before a restore to an earlier point.
The segment then also held the records that the restore had dropped. That replica stayed damaged, and some retries returned the dropped history's leaves. The same `dd` could write a backup's placeholder over an intact record.

## Steps

1. With three replicas, sign 20 requests, and take a backup. Sign 50 or 600 more, and add a second restore point.
2. Restore the first restore point, and keep that backup, as the manual says. Retry 20 of the lost requests, and sign 60 new ones.
3. Damage one of the first 20 bindings on every replica.
4. Follow "Repairing from a backup" on ledger-0. The old backup meets its condition, since it is from after that record.
5. Restart the leaders until ledger-0 leads, and retry all 100 requests.

| result | runs |
|---|---|
| ledger-0 stays damaged at an offset where both peers are intact | 15 of 15 |
| New requests get 503, or time out | 14 of 15 |
| With 600 lost requests: 20 retries return the lost history's leaves, and 60 fail | 1 of 5 |
| The same, after the other two disks were replaced in turn | 3 of 3 |
| Any of these, if `spare` is restored from the first restore point | 0 of 3 |

Five of the 15 runs had 1 to 6 MB of further records before or after the restore. With 6 MB between the damaged record and the restore, the peers did repair that record.
The status counted three full copies, and called the range on ledger-0 lost. No leaf signed two messages.

The foreign records must fit in one span, which ends at a recent checkpoint or after 1 MiB. With a lost history of 6 MB, or with checkpoints every 200 ms, an earlier span failed its checksum, and the repair succeeded (1 and 7 runs).

## Cause

The runbook copies a whole segment, with the records of the lost history. In `crates/leafsign-storage/src/archive/`:

1. The foreign bytes end inside a record, so the replica reports that offset. No peer has a record that starts there.
2. The offset gets an overlay, which disables the checksum of its span (`has_other_records` in `checksums.rs`).
3. The foreign records of that span then count as intact. The replica ignores its tail index (`list_record_starts` in `placeholders.rs`), and indexes them.
4. A peer refuses the replica's whole copy of the damaged record's span, since a later record in it differs (`repair` in `scrub.rs`).

## Options

| option | why not |
|---|---|
| Tell the operator to choose a restore point that the ledger continues | Nothing checks the choice, and placeholders still overwrite records. |
| Refuse every backup of a dropped history | It can be the only one that has the record. |
| **A command that copies only missing records, and checks their history** | It reads both archives once. |

## Fix

`cluster repair-archive` passes the source's differing records to the same repair that takes a peer's, which replaces no intact record.
If [the source is of this history](bug-partial-copy-runbook.md), it takes all of them. Otherwise it takes only those before an equal record whose checksum or content identifies the history.

Misplaced records from before release 0.4.0 are valid, so the command leaves them, and their runbook still uses `dd`.

## A segment that was already overwritten

The command did not help a replica on which someone had run the old `dd`. Its own checksum of the span is the only proof of the right bytes, and no single copy has them: the peers lack the lost record, and the replica lacks those after the fork.

Before a damaged span gets a placeholder, its valid records are now compared with the index. If one contradicts it, the span gets none, so no foreign record is indexed, and the replica requests the span from its start. It writes the peer's records, and keeps its own bytes where the peer has a placeholder, if the result has the span's checksum (`archive/foreign_spans.rs`).
If a whole copy does not give that checksum, the span counts as ordinary damage again. That happens if the copied segment lacks the lost record too, and the foreign records then stay, which is a known issue. The span also counts as ordinary damage after ten steps of the scrub in which no peer has supplied it. The first version waited for ever, and a model-made test that overwrote every replica's segment got 503 for all requests. Requesting every damaged span from its start was rejected, since each ordinary lost record would then be reported at a second offset.

## Other shortcomings of the command

A model-made test of the command found these.

| case | cause | fix |
|---|---|---|
| It refused the very backup of a restore below cluster version 6. | Such a state has no kept position, and the hash of the backup's mark was among the missing records. | The state has the audit head at each restore since release 0.5.0. A source with that head is of this history. |
| It refused a snapshot from before the first checkpoint. | Only the checkpoint identified a source. | The log is still whole then, and is read without a write. |
| Beside that snapshot, the status counted one full copy, and said that none was ready. | While nothing commits, the replicas count any whole disk. | The count is 0 with that advice. |
| A rerun printed `0 bytes missing`. | Segments that the interrupted run had saved counted as fetched. | The manifest records the gaps before their segment is saved. |

## Tests

`takes_only_the_shared_records_of_another_history`, `replaces_placeholders_and_takes_no_damage_or_placeholder_of_the_source`, and `repairs_a_lost_record_from_a_backup_of_a_dropped_history`, which runs the manual's command.

`repairs_a_record_from_a_backup_that_ends_in_a_lost_history` and `repeated_completion_counts_the_placeholders_of_an_interrupted_one` were known issues. The others are `repairs_the_foreign_records_and_keeps_the_one_that_its_peer_has_lost`, `completes_a_partial_copy_from_the_backup_of_a_restore_at_version_5` and `repairs_a_record_from_a_snapshot_without_a_checkpoint`.
