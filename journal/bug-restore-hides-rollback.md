# A later restore hid a rollback of the stores

**Finder.** A model-made test of release 0.5.0 against release 0.4.0, which detected the case.

**Symptom.** Disks and stores went back while a signer was down. `recover --restored --stores-intact` ran twice, and the signer returned. Nothing sealed, and 720 of 720 signatures reused a leaf.

**Cause.** A restore covered every position up to its highest head. The first restore had lifted the heads above the lost mark, so the second took that mark for one of an ordinary lost history. An election after `--nothing-lost` did the same.

## Options

| option | result |
|---|---|
| Keep the highest mark of each epoch | Rejected. After `--nothing-lost`, the same epoch passes the lost mark. Existing data has no such entries, and would seal. |
| Keep the ranges in which nothing was committed | Kept (R6). A missing range only loses evidence, so old data seals nothing. |
| Keep them only in the store records | Rejected. A follower that has not read the records yet would replace the signer's mark. |
| A gap for every election | Rejected. It adds a write of the records to every failover, and elections would push out the gaps that matter. |
| Let only the leader write a restore's gap | The model loses the evidence if a second restore follows at once (`catches_gap_that_no_claim_holds`). |
| Trust the gap in every claim | The model seals falsely: an interrupted claim on one store, two lost heads, and a later restore whose clock is behind (`catches_gap_of_an_unfinished_claim`). |
| Take the gap from the plan's read of the heads | The model seals falsely, since `--take-over` lets the old history commit until the claim. |

## The same mistake elsewhere

- **Release 0.5.0 could seal falsely.** A recreated head that lagged, beside an unreachable one, passed for a majority with every commit. The highest head now sets a bound only if every head has a mark, or a majority has the IDs of the data's voters. The model finds this (`catches_new_head_beside_an_unreachable_one`); it was not reproduced on real processes.
- **One emptied store made a restore cover its whole past,** although the other two heads held every commit. A model-made test of the first version of this fix reused 200 of 200 leaves that way. An empty head now counts like one that does not answer (`seals_after_a_restore_beside_an_emptied_store`).
- **A follower replaced any mark from before a restore,** covered or not. If its reply came before the signer's heartbeat reached the leader, the evidence was gone. Found by reading.
- **A restore covered a mark although its own data had another entry there.** The state now keeps the last position of each restored epoch, and compares the hashes below it.
- **Only the keys that the data shows as used became suspect.** The first version of this fix kept that rule, and a test then left the reused key unsuspected: only dropped entries had used it. All keys are now suspect in that case.
- **A replica of release 0.4.0 could be a witness after a clock gap,** by a queued echo of a counter that a snapshot repeats. Such an echo now counts only after a restart. Found by reading.

## Cost

A store record grows with each restore and each restart of most replicas. At first it kept only 64 gaps, which was [a bug](bug-restarts-remove-gap.md). The first leader after such a restart writes the records. During a joint membership that waits for the next step, since a test of an interrupted move failed when the joint step needed a second write.
A restore on records with gaps starts at cluster version 6, if every replica supports it. During the upgrade from 0.4.0, a clock gap can need `recover --nothing-lost` where a replica of that release was the only witness.

## Tests

`seals_for_a_mark_that_a_restore_or_an_election_has_jumped_over` and `seals_for_a_mark_in_a_term_that_the_stores_have_skipped` were known issues. `refuses_a_restore_with_a_mark_that_the_stores_have_jumped_over` was listed as a limit. The model is `model/commit_gaps.rs`. It has no changes of the replicas or the stores, which only the simulator covers.

Of 2,100 fresh seeds, none sealed without a rollback: 900 without a flag, 700 with `--all-layouts` and 500 with `--member-changes`. One failed otherwise. Its log shows two remaining replicas and a divergence, which is a stated limit.
