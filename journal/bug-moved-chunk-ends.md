# Bug: lost records discarded the later runs

**Found by** a model-made review of [the rebuild of runs](bug-index-rebuild.md), which left a test that was expected to fail.

**How it showed.** Records were lost on every replica together with their run, and the damage crossed the end of a chunk. The replica logged `discarding the later indexes`, and built all later runs again. A repair of the placeholder did the same.

**Cause.** A chunk ends with the first record that takes it to 8 MiB. A placeholder is one long record, so it moved that end, and with it every later one. The rebuilt runs then did not meet the next run.

**Options.** The placeholder could be cut where the lost chunk had ended. But nobody knows that offset, and only a search over the whole run finds one that fits. The repair would still move the runs that were built after the placeholder.

**Fix.**

- A build between existing runs knows the offset and the number of the next chunk. Each chunk leaves 8 MiB for every later one before that bound, and the last takes all that is left. Without a moved end, that gives the same chunks as before. The rebuild of a damaged or adopted run uses its own end in the same way.
- A placeholder with unknown requests ends where the next run starts. That run then names the requests of its own damaged records, even while it is detached.
- Long damage has several placeholders, and a run can start at the cut between two. After the repair it starts inside a record, so it is built again with the gap. A run on real processes showed this case after the first two changes.

**Cost.** A run can have chunks that are shorter or longer than 8 MiB. A partial copy of release 0.5.0 that adopts such a run rebuilds it with another end, as it already did after its source had repaired a placeholder.

**Tests.** `keeps_the_later_runs_if_lost_records_cross_the_end_of_a_chunk`, `keeps_the_later_run_if_lost_records_cross_its_start`, `keeps_the_runs_after_one_that_starts_inside_a_repaired_record` and `keeps_the_runs_that_were_built_after_a_placeholder_when_it_is_repaired`.
