# A change passed through a layout in which one replica or one store decides

**Found by** a model-made test of `cluster apply` and `cluster move-stores` on release 0.5.0.

**How it showed.**

- A spec gave two of three regions new machines while one old machine was down. The plan removed two replicas before it added one. The command was interrupted, the only voter's region was rolled back, and 25 to 72 of 100 signatures reused a leaf. The loss of that one disk lost 50 of 50 bindings.
- A spec dropped the first of three stores and appended a new one, so each head moved to the next store. After the first transfer one store held two of three heads. Its rollback reused 24 to 52 of 100 leaves.
- The planner refused valid specs, such as the return from three replicas to seven, with the advice to change `head_stores`.

**Cause.** Only the ends of a change were checked. The check of each addition and removal exempted a single replica, and knew no regions. A move checked only its destination.
The planner took the first possible step, and could add only the lowest new slot, which the spec's order had chosen.

## The fix

Rule [C4](../docs/internals/safety/membership.md#c4-no-step-gives-one-failure-domain-most-heads): the leader refuses a step after which a replica, a store or a known region holds most heads, unless it does so now or in the request's target. A moving head counts in both of its stores.
The leader and the planner share that check (`layout_change/`). The planner searches depth first over the orders, in its earlier order of preference, and splits a move into several if it must. The new slots are numbered after the search.

| option | why not |
|---|---|
| Give the first new slots to the replacements of the replicas that are down | A replica can stop after the slots are numbered. |
| Transfer the heads in a safe order within one move | Each replica decides when it transfers, and one of release 0.5.0 goes by slot. |
| Require each step to survive every outage that both ends survive | Then no replica of three can be exchanged: two replicas need both, and four on three stores need one store. |
| Let `move-stores` leave the heads of the remaining stores where they are | `cluster init` would then need a record of that placement, and `move-stores` runs without the authority. It refuses instead, and names the edit of the spec. |

**Mixed releases.** The target is an appended field of the operator's request, and reaches the leader from cluster version 6 on. Without it the leader allows no new majority, so the command of 0.5.0 can no longer shrink a cluster to one replica.
The new command plans only safe steps, so it needs nothing from a leader of 0.5.0. A move that such a leader has logged still finishes, and the status now warns during a move.

**Wrong guesses.**

- Counting a head in the logged store and in the destination is not enough. After three moves in a row, each of which replaces the one before, a head can still be in the first destination (`catches_a_step_that_ignores_a_replaced_move`).
  The first fix counted the store that each replica had last reported, but a replica can stop between its transfer and that report (`refuses_a_third_move_into_the_store_of_a_stopped_replica`). So a move now logs the destinations that it replaces.
- Counting the destination of every unfinished move would refuse the way out of a destination that has failed. No head leaves before the records have moved, so it counts only from then on.

**Cost.** Some changes are now refused, with a remedy: an exchange of two heads among three stores, and an exchange of a machine among two equal stores or regions. Before cluster version 6, a move cannot be replaced once its heads may move. A shift of three heads takes three moves instead of one. Nothing changes on a request's path.

**Tests.** The model `layout_changes` has a counterexample for each part of the rule. In the simulator, `catches_a_replacement_that_passes_through_a_majority_in_one_store` and `catches_a_shift_of_the_heads_in_one_move` fail without the rule, and `--plans` stops plans at random steps.
On real processes: `keeps_two_replicas_if_one_stops_after_the_slots_are_numbered`, `shifts_the_heads_only_in_several_moves`, `leader_refuses_the_unsafe_plan_of_the_previous_release` and `takes_replicas_of_the_previous_release_through_safe_steps`.
