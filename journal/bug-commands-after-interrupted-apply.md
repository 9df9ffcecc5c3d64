# The commands and the runbooks misjudged the cluster after an interrupted `cluster apply`

**Found by** model-made tests of interrupted changes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A rerun asked for the repair of a healthy replica. | The first plan took each replica that was not ready for a broken one. Only the later steps waited. | The command waits if the leader has contact with that replica, its head has no error, and a plan exists once it is ready. | `plan_waits_for_a_replica_that_is_not_ready_unless_it_is_missing` |
| `cluster move-stores` said `no replica answers`. After a loss of the disks, `recover` found no majority, or only the former stores. `cluster init` exited with 0, but wrote neither the new ledgers nor the stores of a generation. | Only the end of `cluster apply` wrote the layout, and `cluster init` kept the one from before the change. The log had the addresses, but a restore has lost it. | `cluster apply` saves the layout after each step, and as soon as an addition is logged. It rewrites the operators' files, and `cluster init` writes that layout for the nodes. Other stores in the spec are taken, unless they are those from before the change, or those to which it has not moved yet. | `members::interrupted` |
| Stores that were replaced in their positions got the heads of other regions, so a region's loss stopped signing. | The authority had no positions, and gave new stores to the ledgers in the spec's order. | It saves the order of the stores, and reads that of release 0.5.0 from a ledger's file. A new one takes the heads of the one in its position, unless a ledger is new or another store has changed its position. | `gives_a_new_store_the_heads_of_the_one_in_its_position` |

**Options for the layout.** The ledgers of both specs in every file would give a generation a voter that never started. To write an addition before its request has the same fault if the request is lost, since the files define the replicas of a cluster that has never changed. So a kill between the addition's entry and the next poll, 0.1 s later, still needs a spec with the slots.

A spec with the unused stores can mean a restore before the move, or a generation on them. `cluster init` cannot tell, and a restore on empty stores would advise a generation. So it keeps the present stores, and its warning names `--move-ledgers` for the other case.

The first case needs a rerun within a second, so its test is one of the rule, without processes.
