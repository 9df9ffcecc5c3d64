# Bug: an incomplete backup hides a used generation

Found by a model-made test of the operator's tools, on the processes of release 0.5.0. Status: fixed.

## Steps

1. Create a key, and take a backup. Lose the disks, the stores and the output directory.
2. Restore the backup, start generation 1, sign 20 requests, and add a restore point to the same backup.
3. Lose the site again, with its receipt. Delete the last `archive-*` object, as an incomplete copy lacks it.
4. Read the sources of "Choose the number": `verify-backup`, `cluster restore` and the status. There is no incident log, and no recent signature.

`verify-backup` exits with 0, and prints `the ledger was in recovery generation 0`. Its warning names the skipped restore point, but not its generation.
`recover` accepts `--generation 1` again, and 20 of 20 leaves are reused. That happened in 3 of 3 runs, and in 0 of 2 with a complete backup.

The stated limit is a number whose every trace is lost. Here the restored backup has an intact manifest of that generation.

## Cause

`verify_backup.rs` and `restore.rs` in `crates/leafsign/src/commands/cluster/` printed the generation of the selected restore point. Only `--json` listed the others.
By reading, selecting an earlier restore point with `--generation` hides it in the same way.

## Fix

Both commands warn of the latest generation of any manifest or checkpoint, also if they then fail. A warning alone can be missed, so `cluster restore` appends that epoch to the replica's metadata.
The replica reports it as a restore that it has heard of, which needs no new message. So the status shows it, and any coordinator refuses the number. A restore in the earlier generation must [abandon it](bug-generation-accepted-twice.md).
The note ends when the disk becomes eligible. A restore has then put a number at least as high into the state. If the replica instead catches up with a running ledger, only the warning remains.

Both commands read each checkpoint that has no intact manifest. Release 0.5.0 ignores the appended field.

Tests: `shows_the_generation_of_a_skipped_restore_point`, `backup_shows_a_generation_whose_restore_points_it_cannot_restore`
