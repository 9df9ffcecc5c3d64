# Two commands misjudged the cluster after an interrupted `cluster apply`

**Found by** model-made tests of interrupted changes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A rerun asked for the repair of a healthy replica. | The first plan took each replica that was not ready for a broken one. Only the later steps waited. | The command waits if the leader has contact with that replica, its head has no error, and a plan exists once it is ready. | `plan_waits_for_a_replica_that_is_not_ready_unless_it_is_missing` |
| `cluster move-stores` said `no replica answers`. | `operator.toml` listed only removed replicas. Every other command of the operator had the same fault. | If none of them answers during an unfinished change, a command also dials the addresses that the authority has recorded. | `reaches_the_replicas_after_an_unfinished_change_has_replaced_them_all` |

To dial those addresses always would show a replica that was never added as a missing one. To rewrite `operator.toml` at each step would leave a window between the step and the write.

The first case needs a rerun within a second, so its test is one of the rule, without processes.
