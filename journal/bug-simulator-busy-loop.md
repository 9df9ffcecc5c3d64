# Four simulator seeds of release 0.5.0 had no diagnosis

**Finder.** The simulator's fresh seeds, before and after the release. The diagnoses are model-made, from replays on that release's simulator.

| seed | cause |
|---|---|
| 800060351 | An error of the simulator, described below |
| 800059189 (`--all-layouts`) | Three of six stores were emptied, the last one just before a refill. The refill logged its joint step, which no quorum of the old set could accept. That is the refill that hides the loss of most records. |
| 800063472 and 1799584302 (`--member-changes`) | Only two voters were left, and one had altered memory. Both then stop until an operator empties a disk, which is [a limit](../docs/internals/safety/limits.md#availability-and-capacity) that the simulated operator cannot end. I read that from the faults and the final statuses, and did not run the remedy. |

## The busy loop

A replica resumed from a memory snapshot while it checked the index of its old archive records. A trace of the calls showed that check finish, and start again, without end.

The simulator rebuilds a resumed replica's archive from the disk. The hashes of those records are only in memory until their verification ends, so the resumed archive lacked them, while the replica's own state still had the task that needs them.
A real snapshot keeps both. The simulator's image now has the hashes.

My first three tests did not show the loop. With any delay of the jobs it spreads over simulated time, and without one the verification ends within one step. The test now stalls the applier, so that each snapshot advances it by one task.

**Test.** `memory_snapshot_resumes_in_each_step_of_the_verification` fails with the busy loop without the fix. The seed itself no longer has the same trace.

## Fresh seeds on 4cf2efbb

Of 2,800 seeds, 400 for each of seven options, six failed. Each also fails on bec342e2, and none reused a leaf. Only the first was traced to the code; the others were read from their logs.

| seed | option | result |
|---|---|---|
| 1003400340 | `--archive-faults` | **A bug.** A record crosses the end of a segment. Its first part is unreadable on two replicas, which retain that segment, and its second part is overwritten on the third. [It is never taken back](bug-unreadable-overwrite.md#the-end-of-a-retained-segment). |
| 1003100193, 1003100210 | none | A clone has started a generation. The restore is refused with its remedy, `--stores-intact --take-over`, which the simulated operator does not follow. Whether the remedy works was not tried. |
| 1003300139 | `--member-changes` | Two replicas remain, and one has altered memory. That looks like the limit of two replicas that diverge. |
| 1003500261 | `--partial-copies` | The only full copy is erased 0.3 s after a generation, while the others are partial copies. That looks like their stated limit. |
| 1003500057 | `--partial-copies` | **Not explained.** The last full copy is erased, and all three replicas then stay partial copies. Each is ready, but no signer obtains a subtree of one key for 50 s. |
