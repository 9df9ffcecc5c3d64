# The rebuild of a run filled the disk, or discarded the later runs

**Found by** a model-made test of the archive (the full disk), and by a review of the partitions' design (the later runs).

## How it showed

- With one flipped bit in the footer of a run of 32 MB, and 24 MiB free, a replica exited with `No space left on device` at every start.
- If a record of that run was damaged too, the start deleted all later runs and built them again, which takes days on an old ledger. A peer would have repaired the record within seconds.

## Cause

A rebuild kept the damaged file, its four parts and their merge at once, and did not look at the free space. And the index had to cover a prefix of the archive, so a start removed everything after a gap that it could not fill.

## Fix

**Space.** A rebuild first verifies the run's records, since a damaged run can be all that knows a damaged record's request. At a start it then removes the file. At run time lookups hold the file open, so it empties the file instead, and only if space is short.
It skips a merge that has no room, and installs the parts as runs. The ordinary merges join them later. A partial copy postpones the rebuild of an adopted run that has no room.

The first attempt skipped each merge above half of the free space. That made things worse: short runs have more overhead per record, so each skipped merge caused the next, until the disk was full. Merges of single chunks now always run, and the others need 1.25 times their input.

**Later runs.** A start keeps the runs after a gap with a damaged record as *detached* files, and keeps the partitions. Every lookup fails as damaged meanwhile, as before. After the repair the index is loaded again, which fills the gap and attaches them.

The same mistake was in the placeholders with unknown requests. Inserting or replacing one removed all runs from its offset on, so a second lost record then had no index. It now removes only its own run, and the filling of the gap checks that the later ones still fit.

An empty stand-in for the missing run was rejected. Lookups skip a run whose footer lacks their key, so any reader that forgot the stand-in would report a bound request as new.

## Cost

A start that rebuilds a run reads its records once more.

## Remaining

- While the parts of a full run are unmerged, the partitions do not cover the later runs, so lookups are slow until the disk has room.
- A placeholder that crosses the end of a chunk moved that end, and the later runs were built again. [A later fix](bug-moved-chunk-ends.md) keeps them.

## Tests

`rebuilds_a_run_that_is_longer_than_the_free_space`, `keeps_a_damaged_run_on_a_full_disk_while_one_of_its_records_is_damaged`, `keeps_the_runs_and_partitions_after_a_damaged_run_with_a_damaged_record`, `placeholder_with_unknown_requests_keeps_the_later_runs` and `truncation_removes_the_runs_after_a_gap_that_awaits_a_repair`.
