# Bug: the repair from a backup gave a replica another history

## Problem

The runbook for records that no replica has wrote a whole segment of a restored backup over the replica's, with `dd`. A model-made test of the operator's tools used a backup from before a restore to an earlier point.
The segment then also held the records that the restore had dropped. That replica stayed damaged, and some retries returned the dropped history's leaves. The same `dd` could write a backup's placeholder over an intact record.

## Options

| option | why not |
|---|---|
| Tell the operator to choose a restore point that the ledger continues | Nothing checks the choice, and placeholders still overwrite records. |
| Refuse every backup of a dropped history | It can be the only one that has the record. |
| **A command that copies only missing records, and checks their history** | It reads both archives once. |

## Fix

`cluster repair-archive` passes the source's differing records to the same repair that takes a peer's, which replaces no intact record.
If [the source is of this history](bug-partial-copy-runbook.md), it takes all of them. Otherwise it takes only those before an equal record whose checksum or content identifies the history.

Misplaced records from before release 0.4.0 are valid, so the command leaves them, and their runbook still uses `dd`. A replica whose segment someone has overwritten with another history's still does not repair itself in every case.

## Tests

`takes_only_the_shared_records_of_another_history`, `replaces_placeholders_and_takes_no_damage_or_placeholder_of_the_source`, and `repairs_a_lost_record_from_a_backup_of_a_dropped_history`, which runs the manual's command.
