# The completion of a partial copy discarded records

**Finder.** A model-made test of `cluster repair-archive`, before its first release.

**Symptoms.**

- The records that a partial copy had fetched for single requests, or as a part of a segment, counted as missing. With the only full copy lost, their bindings were lost.
- The command took each segment from the first source, damaged or not, and printed `0 bytes missing`.
- After a repair had filled a gap on one replica, the leader fetched nothing for 100 s.

**Causes.** The completion chose whole segments by their length, and each opening of the archive deleted the unfinished ones.
The scrub asked for newly found damage first, and for older damage only if that left the step's first request. A pass over a gap finds another placeholder in every step.

## Fix

The unfinished segments stay on the disk. The completion merges records instead of segments: at each offset it takes the first directory that has a valid one, and searches for the next if none has. An anchored record is valid only at its own offset, so it needs no list of the fetched ranges.

The scrub keeps the step's request for older damage until the new damage has been asked for.

## Cost

The command reads its sources twice, once for the count of missing bytes. Each kept record can split a gap, so the operator may have to accept more ranges.

## Tests

`completed_copy_keeps_the_records_of_an_unfinished_segment` was a known issue. The others are `completion_takes_each_record_from_a_source_that_has_it_intact` and `asks_for_the_start_of_a_lost_range_although_each_step_finds_another_placeholder`.
