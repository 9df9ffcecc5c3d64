# A replica that returned with an old disk and an old head voted at once

**Found by** model-made tests of snapshots and stores on release 0.3.0, which listed it as a limit. Release 0.2.0 tolerated it.

**How it showed.** One replica lags while the other two sign. One of those stops, and the other returns to a snapshot together with the store of its head.
It then elected the lagging log, and 100 of 100 leaves signed a second message. Two stores were intact, and nothing was sealed.
A retired store that was rolled back did the same, and so did a late write that recreated a head in an emptied store.

**Cause.** A replica trusted the head that it read at its start. It cannot tell a restart from a rollback of its disk and its store, so it forgot acknowledgements that a commit relied on.

**Fix.** H9 to H11 of [Safety](../docs/internals/safety/rollbacks.md#reservation-stores). Raft itself logs each incarnation, so the applied state is unchanged.
A log knows the incarnations since its first checkpoint, and counts a vote from before that as unconfirmed. Until cluster version 4, a replica that is ready is confirmed, so the upgrade costs no pause.
A process that finds its own last head again, as after stale reads, keeps its incarnation. S7 took one rolled-back head beside a lagging one for the loss of most stores; it now excuses one store if the other lagging heads are confirmed.

A model-made test of the first fix, on real processes, found these gaps:

| how it showed | cause | fix |
|---|---|---|
| Two disks went back to before the upgrade, with one store, and 99 of 100 leaves were reused | H10 applied only from an applied version 4, which the rollback took back | It applies unless an earlier release is heard |
| A follower restarted beside an absent one before the leader resigned, and nothing committed again (`signs_after_a_restart_beside_an_absent_head_with_a_higher_vote`) | The absent head held a higher vote, which forbids the proxy write | The leader or candidate campaigns above that vote |
| `--nothing-lost` never ended the wait of a replica with an empty disk | Below version 4 it did not report its confirmation | It always does |
| One rolled-back region beside a restarted, lagging replica needed the skip by time | Two rolled-back regions look the same | The status says so, and `--nothing-lost` asserts that it was one |

A reading of the limits found a fourth, and the simulator reproduced it. A region returned to a snapshot with release 0.3.0, beside a replica that had not applied version 4, and the two committed a second history.
Version 4 now waits for H13: `release_0_3_forms_no_quorum_with_a_replica_that_missed_version_4` forks with the mutant `OmitsReleaseExclusion`.
Waiting for a later mark in every head is not enough, since the lagging replica's own log passes its mark. The upgrade now needs every store, and the return to 0.3.0 ends one write before the version rises.

| rejected | why |
|---|---|
| Gate only the votes, or only the acknowledgements | The model forks. |
| Count a read of the absent replica's head | That replica can acknowledge afterwards; the model forks. |
| Count a proxy write as confirmed | Its store may be the one that is rolled back; the model forks. |
| Confirm by the stored head, not by the process's own write | It then repeats an older acknowledgement as a confirmed one; the model forks. |
| Confirm any head that a cold start has claimed | A rollback can return to the claim. The coordinator names the nonces instead. |

**Cost.** One entry for each restart. A restart beside a stopped replica needs a read and about three writes of that replica's head.
Signing now waits after a restart or a clock gap if that head is unreachable or lost, is in the restarted replica's store, or has a mark that no running disk holds. The status then names the replica and its store.
A mere step of the wall clock waits too, since a resumed memory snapshot shows its process nothing else (`waits_for_an_absent_region_after_a_clock_step_and_then_needs_no_operator`).
`recover --nothing-lost` is then often coordinated by a replica without a head, so it now reports success once the others serve (`nothing_lost_reports_its_success_with_an_empty_store`).

**Tests.** The `incarnations` model, with a counterexample for each weaker rule; its largest search has 2.8 million states. `returning_replica.rs` in the simulator,
`keeps_commits_while_one_store_is_rolled_back` and `consensus/tests/incarnation.rs` fail with the mutant `TrustsAdoptedHead`, which is the old behaviour.
The simulator's random schedule rolls one store back, or recreates its heads after emptying it, with any disks and no exemption; that mutant forks under it.
Moves, joint membership, the operator's confirmation and the upgrade are not in the model.

**Open.** A memory snapshot that resumes with its store within `max_pause_ms` is still confirmed, since no running node can tell it from a short pause: `known_issue_memory_and_store_of_a_region_go_back_without_a_clock_gap`.
While another store has a head that no later release has written, no release can stop a return to 0.3.0. Let that head's replica and the rolled-back one both run 0.3.0, and let the third region be down.
Every byte that they can read is as in a history in which the third region failed at the snapshot, and there 0.3.0 elects a leader: `known_issue_waits_for_the_absent_replica_after_a_rollback_to_release_0_3`.
The same holds at version 4 for a head that a move left in a failed store (`known_issue_release_0_3_forms_no_quorum_with_a_head_in_a_replaced_store`). That store can stay unreachable until
the rollback, so no later release ever writes to it. Delaying version 4 until it is retired would only turn this case into the previous one.
A late write still recreates a head, which now counts as the rollback of that one store.
