# Bug: the runbooks prefer an old disk to a later backup

Found by a model-made test of the operator's tools, on the processes of release 0.5.0. Status: fixed.

## Steps

1. Take a snapshot of one replica's disk. Sign 50 requests, freeze the key, and take a backup.
2. Lose all disks, and put the snapshot back.
3. Follow step 1 of "Restore from a backup", which starts that disk instead. The status leads to "Disks were rolled back".

All 50 retries got a second leaf, and the key was no longer frozen, in 2 of 2 runs. With the backup restored onto one empty replica first, nothing was lost in 2 of 2.

## Cause

"Disks were rolled back" mentioned a later backup only in its last step, as one to leave behind. Neither the status nor the plan of `recover` mentioned one.

## Fix

Both runbooks compare the plan's time with that of `verify-backup`, and restore the backup onto one replica if it is later. The plan gives that advice whenever entries are lost.
The ledger cannot compare the times itself, since an old disk has no record of later backups.

Test: `advises_a_later_backup_before_a_restore_from_old_disks`
