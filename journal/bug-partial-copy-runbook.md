# Bug: the runbook for partial copies discarded confirmed bindings

## Problem

If the only full copy was lost or rolled back, the partial copies had no source. The runbook moved their disks aside, and restored a snapshot or a backup. That lost every binding since then, although two intact disks held it.

A model-made test of the restore tools met this in plain use: the replica of `cluster restore --in-background` lost its disk. It also showed that the manual was wrong. A restored backup catches up from the partial copies, and is then their source. Only the command's refusal to run beside a serving ledger prevented that.

That does not help if the backup or the snapshot ends before the records that the partial copies have. Some records are then on no disk.

## Options

| option | why not |
|---|---|
| A partial copy without a source stores placeholders by itself | A full copy that is only stopped looks the same. |
| A rolled-back replica serves its old records, and a log entry accepts the rest | The partial copies may be unable to apply that entry, since a lookup can wait for the missing records. |
| The operator copies segments, and deletes `archive-remote` | Nothing checks the history, and the placeholders of the whole gap would be in memory. |
| **An offline command on one partial copy** | That replica stops, and indexes the old records at its start. |

## Fix

- `cluster restore` runs while no full copy is ready. The status and the runbook name that remedy first.
- `cluster repair-archive` copies the unfetched segments from other data directories. It writes placeholders for the rest only if the operator states their exact length. The existing runbook for lost records follows.

The first version filled only the missing segments, and left the halves of the records at a gap's ends as damage. In the simulator, a partial copy that fetched those halves then had not finished after 20 s. The placeholders now cover them too.
On real processes, 2 of 5 completed copies then never served. They had kept the checksums of fetched records that were now placeholders, and took those spans for misplaced. The command now removes these checksums.
A second partial copy that kept running mixed the blocks that its lookups had fetched into the gap's placeholders, and `accept-lost-records` was then refused. The runbook restarts it, which discards those blocks. Their few bindings are lost, although a disk had them: `known_issue_completed_copy_keeps_the_records_of_an_unfinished_segment`.

Two histories have valid records at one offset, so checksums do not show that a source fits. The partial copy's history must have the mark of the source's checkpoint.
That hash can be among the missing records. The source then fits if it has the same origin and the same latest restore, since only a restore forks the committed entries. A rollback of both the disks and the stores that nothing has detected defeats this test, and has already reused leaves.
That refused the very backup from which the ledger had been restored, and lost its bindings. The state does not keep the restored mark, so the operator can now pass `--assume-same-history`. It does not override a hash that differs.

## Tests

- `restored_backup_supplies_the_partial_copies_that_have_lost_their_source` and `stopped_partial_copy_is_completed_from_another_directory` run the manual's commands.
- `completes_a_partial_copy_from_an_old_snapshot_and_keeps_its_own_bindings` has a gap that no disk holds.
- `completes_no_partial_copy_from_a_history_that_a_restore_has_dropped` checks the refusal.
