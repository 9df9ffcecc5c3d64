# Bug: an incomplete backup hides a used generation

Found by a model-made test of the operator's tools, on the processes of release 0.5.0. Status: open.

## Steps

1. Create a key, and take a backup. Lose the disks, the stores and the output directory.
2. Restore the backup, start generation 1, sign 20 requests, and add a restore point to the same backup.
3. Lose the site again, with its receipt. Delete the last `archive-*` object, as an incomplete copy lacks it.
4. Read the sources of "Choose the number": `verify-backup`, `cluster restore` and the status. There is no incident log, and no recent signature.

`verify-backup` exits with 0, and prints `the ledger was in recovery generation 0`. Its warning names the skipped restore point, but not its generation.
`recover` accepts `--generation 1` again, and 20 of 20 leaves are reused. That happened in 3 of 3 runs, and in 0 of 2 with a complete backup.

The stated limit is a number whose every trace is lost. Here the restored backup has an intact manifest of that generation.

## Cause

`verify_backup.rs` and `restore.rs` in `crates/leafsign/src/commands/cluster/` print the generation of the selected restore point. Only `--json` lists the others.
By reading, selecting an earlier restore point with `--generation` hides it in the same way.

## Proposed fix

Print the highest generation of any manifest or checkpoint, also if the verification fails. Let `cluster restore` save it in the data directory, so that `recover` refuses that number.

Test: `known_issue_shows_the_generation_of_a_skipped_restore_point`
