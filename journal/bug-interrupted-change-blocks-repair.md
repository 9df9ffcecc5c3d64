# An interrupted change blocked the commands that would repair it

**Found by** model-made tests of `cluster apply` and of the manual, on release 0.5.0. The first case was a known issue of that release.

| how it showed | cause | fix |
|---|---|---|
| A machine was lost during a move. The move never finished, and no replica could be removed. | The end of a move replaces the layout by the destination, which would have restored a removed slot. So the leader refused every change meanwhile. | From cluster version 6 on, an addition or a removal edits both layouts, once the records have moved. `cluster apply` stops waiting for a move when a leaving replica is missing. |
| A removal could not finish, since a remaining replica was lost. Every later `cluster apply` waited for it. | No request ended a removal. | Each run first sends a cancellation. The leader accepts it until the joint entry is in its log. |
| A run aborted on an assertion, after another run, or the delayed request of a killed one, had removed its new slot. | Nothing kept two runs apart, and a request named no state of the cluster. | A run locks the output directory. The cancellation raises the count of answered commands, which each request carries. The planner returns an error. |
| After an abandoned addition, `move-stores` was always refused. | The files kept a slot that the log never had, and the command counted it. | It uses the log's slots, and sends them. |
| During an unfinished change, `cluster replace` and `cluster init` refused both specs. | The authority recorded the ledgers of both, and the commands required that count. | A marker in `authority/` lets them accept either. They then leave the layout in the files alone, and revoke only what `--node` names. |
| After the loss of two machines, `cluster replace` for each advised the same command for the other. | `--node` took one name. | It can be repeated, and the refusal lists every moved ledger. |

**Wrong guesses.**

- The revision of the replicas cannot fence a delayed request, because a cancelled removal leaves it unchanged.
- Raising the count with every answer refused the next step whenever it reached a follower that had not applied the previous answer yet. A copy of an accepted step has no effect, so only refusals and cancellations count.
- Writing the files of the given spec during a change would mark a voter of the other spec as removed. Until an addition has logged the addresses, no node could then reach it.

**Cost.** Each run of `cluster apply` adds one entry to the log. A rerun during a removal repeats its notice of one second.

**Tests.** In the simulator: `replaces_a_replica_that_is_lost_during_a_move`, `adds_a_replica_during_a_move_before_it_removes_the_lost_one`, `cancels_a_removal_that_cannot_finish` and `cancellation_ends_a_change_that_waits_for_the_records`.
On real processes: `refuses_other_commands_while_a_run_waits`, `moves_the_stores_after_an_addition_was_given_up`, `replaces_a_machine_and_renews_the_certificates_during_an_unfinished_change` and `replaces_two_lost_machines_with_one_command`.
