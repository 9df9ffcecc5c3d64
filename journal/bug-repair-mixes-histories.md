# Bug: a repair from the backup before a restore mixes two histories

Found by a model-made test of the operator's tools, on the processes of release 0.5.0. Status: open.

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

## Proposed fix

- If a span fails its checksum, request it from its start before any overlay. Never prefer its records to the index.
- Let a peer use the part of a copy that precedes the first difference, if an anchored record confirms it.
- Replace `dd` with a command that copies only the damaged range, and checks the history. Until then, the runbook must select a restore point that the ledger continues.

Test: `known_issue_repairs_a_record_from_a_backup_that_ends_in_a_lost_history`
