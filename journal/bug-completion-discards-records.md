# The completion of a partial copy discarded records

**Finder.** A model-made test of `cluster repair-archive`, before its first release.

**Symptoms.**

- The records that a partial copy had fetched for single requests, or as a part of a segment, counted as missing. With the only full copy lost, their bindings were lost.
- The command took each segment from the first source, damaged or not, and printed `0 bytes missing`.
- It refused the very backup that the ledger had been restored from, if the hash of that entry was among the missing records.
- After a repair had filled a gap on one replica, the leader fetched nothing for 100 s.

**Causes.** The completion chose whole segments by their length, and each opening of the archive deleted the unfinished ones.
The scrub asked for newly found damage first, and for older damage only if that left the step's first request. A pass over a gap finds another placeholder in every step.

## Fix

The unfinished segments stay on the disk. The completion merges records instead of segments: at each offset it takes the first directory that has a valid one, and searches for the next if none has. An anchored record is valid only at its own offset, so it needs no list of the fetched ranges.

From cluster version 6, the state has the last position that each restore has kept. A source up to that position is of this history, without its hash.

The scrub keeps the step's request for older damage until the new damage has been asked for. In one run on a loaded machine, the leader then began within 12 s, and took 87 s for 95 MB. That rate is not fixed: each repair replaces one placeholder of 1 MiB, and starts the indexing again.

## Cost

The command reads its sources twice, once for the count of missing bytes. Each kept record can split a gap, so the operator may have to accept more ranges.

## Tests

`completed_copy_keeps_the_records_of_an_unfinished_segment` was a known issue. The others are `completes_a_partial_copy_from_a_snapshot_that_a_restore_has_kept`, `completion_takes_each_record_from_a_source_that_has_it_intact` and `asks_for_the_start_of_a_lost_range_although_each_step_finds_another_placeholder`.
