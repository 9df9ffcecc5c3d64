# What the simulator accepts

A seed passes despite everything on this page. An exemption should cover only the event that it names; the last table has those that still last to the end of a run.

## Exemptions in the summary

| `exemption.` | accepts | only if |
|---|---|---|
| `RetryChanged.LostInRestore`, `RevocationLostInRestore` | A second signature for a request, or one with a revoked token | The two entries are on different branches, with a restore since their fork. |
| `UnreportedStoreRollback`, `RetryChanged.UnreportedStoreRollback` | A reused leaf, a lost binding, lease, revocation, update or refusal, or counters without them | One side of that conflict is on a branch that a rollback of the stores lost, and the other side's history lacks that branch. Both sides are in one generation. The rollback of one store with a minority of the heads never counts. A duplicated request that creates an object of an emptied store again is a rollback of that store. **No other exemption accepts a reused leaf.** |
| `RetryChanged.AcceptedLoss` | A second signature for a request, and one more spent leaf per 64 accepted bytes | An `AcceptLostRecords` is between the two bindings, and one of its ranges overlaps the bytes that an applier archived in one task with the first. |
| `HeadInFailedStore` | A slot without a vote until its new ID is promoted | A fault hit that slot's requests to the store of its head, or to either store of its transfer, within the last 5 s. |
| `KeyFrozen` | A recovery after which the main key is frozen | A committed entry froze it: a seal with a cause, or a client's request. Every signer must sign with a new key instead. |
| `KeyExhausted` | The same for an exhausted key | The committed entries have bound or skipped every leaf of the generation's sector. Each skip within a sector has an upper bound. Only a key whose history has accepted no sectors may lose all its leaves in a generation. |

`limit.UnreportedStoreRollback` counts the forks and the cold starts that lose such a branch.

## What the operator may do

After the faults, every replica must be ready and every signer must sign within 45 s, plus the time that `max_rate` needs for the main key's lost trees. `recovery.*` counts the most that the operator was allowed to do about the last seal:

| remedy | allowed if |
|---|---|
| `recover --nothing-lost` | No process has survived; or the status reports the wait for a confirmation, and a head is lost, is not promoted, or has a mark that no log passes, after its replica's disk was lost or damaged. |
| `recover --restored` | A rolled-back disk has not been ready since; no log has the last commit; no majority has an intact disk and its head; a branch or a seal is not restored yet; a restore is unfinished; a later generation has committed; a replica was copied, and no log passes most marks; or a store was rolled back, or more than one or the only one was damaged. |

During the faults the operator answers any seal. If the stores stay intact, three of four answers are random. So they are in half of the seeds with the faults of generations, where the stores are also emptied and rolled back. One in six restores ends after its claims.
The number of a generation is always true: the operator repeats it only on the same stores, and only if it has logged nothing or no store was damaged. The operator also rescues a run as follows:

| action | when | counter |
|---|---|---|
| Puts a random backup on one replica | A restore is allowed, a majority of the present replicas runs, and no running replica has the first backup's entries. | |
| Abandons every missing replica | In each restore | |
| Accepts the loss of keys | A refusal names them. | `accepted_key_losses` |
| Starts a generation | Most stores were emptied or rolled back. Or a restore's refusal advises it, or asks for `--stores-intact` after one store's rollback; and stores were damaged as above, or a generation was asked for before. | `cold_start.generation` |
| Empties every store | The ledger commits although most records are lost, and the refill's refusal advises a generation. | `abandoned_stores` |
| Empties the stores of a second cluster | Its generation is refused. | |
| Restarts all replicas with other `reservation_stores` | Before a restore, they do not name the set with the current record. | |
| Upgrades an added replica | The cluster version has risen above its build before its addition. | |
| Declares the stores lost | No membership has a quorum of records, and a store was damaged or a generation was asked for. | |
| Upgrades the remaining replicas | A command is refused while one of them runs the previous release. | |
| Refills a store | The leader reports it as empty. | `refills` |
| Repeats a move | It is unfinished. | |
| Empties a move's destination | The faults have ended, and the move is refused because another history has used it. | `emptied_destinations` |
| Erases a replica's disk, once; the 45 s start again | At cluster version 4, it reports a record that is lost with its index, an index file was damaged, and no replica that has applied as much has the record. | `removed_unindexed_archives` |
| Stops every node and starts a generation, once; the 45 s start again | The 45 s have passed without a recovery. The leader serves, its status shows a later generation, and a replica's log or head has an entry of a later one. A mere claim does not count. | `replaced_generations` |
| Accepts lost records | The leader reports them, and an index file was damaged. | `loss_acceptances` |
| Restarts a replica | It has exited, or its disk still fails when the faults end. One that exits for its version gets the current build. | `replica_stopped_by_*` |

No random fault loses a disk or a store while a command with a true assertion runs. When the faults end, copies and clones stop, and all clocks are corrected.

## Checks that a fault relaxes

None of these accepts a reused leaf or a changed retry.

| after | the checker accepts | until |
|---|---|---|
| A disk lost data, or memory was altered | That disk counts as a holder in the sampled check of P2. | Later entries; the process's end |
| A damaged file | The same, and any exit of that replica | The disk is replaced. |
| A failing disk | Any exit of that replica | The process's end |
| A restore | A confirmed update that it dropped is missing, or its copy is refused. | That update only |
| A rollback of a store | A second entry at the position of an earlier one, and an old value or second copy of a head that the store had | Entries and IDs from before it only |
| The same | A leaf that only an earlier set of its generation's stores reserves | The run's end |
| The start of a second cluster | An update that one cluster refuses or answers, and the other applies | The updates that are sent or answered while both run |
| A copy or a revert of a replica | Two entries at one position of that slot's ballots, and a seal | The run's end |
| A restart beside a partition, a restart of a majority, or damaged stores | A reported seal; the remedy is still checked. | The run's end |
| A failing store beside a replica that has restarted, or whose head took a proxy write (seed 91005125 at bc695b6), and that has not served since, while the status names H10's wait | A reported seal; the remedy is still checked. | The run's end |
| A rollback, a copy or a restore | A logged seal. It may freeze keys only after a rollback of a store of its generation, or in a cold start, of any. | The run's end |
| Altered memory | Refused decisions, the leaves that they skip, and an exit by the counters' assertion or for divergence | The run's end |
| A damaged archive segment | `skipped_by_faulty_tree`, in a history with a `SkipTree`, and with none of a tree that was certified at cluster version 5 | The run's end |
| A wrong tree job | Withheld signatures, and `skipped_by_faulty_tree` | The run's end |

## Changes since 0.3.0

A model-made review of 0.3.0 found the first three too broad. `limits.rs` and `exemption_tests.rs` show that each now rejects an unrelated event.

| check | before |
|---|---|
| `UnreportedStoreRollback` | It accepted any later violation of five properties, and ended the run there. |
| `HeadInFailedStore` | Any cut link, noise or store fault enabled it for every slot, to the run's end. It was not counted. |
| `KeyFrozen`, `KeyExhausted` | Either answer counted as a recovery, without a cause and without a signature. |
| The cost of a cold start | After one `--stores-lost`, no skip had an upper bound. |
| Positions, lineages and transfers | One rollback of a store turned these checks off, and one copy of any replica the first. |

One correction accepts more than commit f01302f did. Seeds 71000278 and 71003157 erased the leader's disk just after both followers had restarted, so its head named an entry that no disk had.
The ledger waited for `--nothing-lost`, as [the manual](../docs/operating/recovery.md#a-replica-restarted-while-another-is-down) states, and the checker expected no operator.
The ledger cannot tell this from a commit that a follower has lost together with its store. `stalls.rs` requires that wait.

Two more failures were the simulator's own. Its operator refused to refill the records of version 2 until a restored replica was ready, which needs that refill; it now waits only until the replica has applied a new entry.
And a snapshot ran the queued tasks of a replica with altered memory, so that the counters' assertion ended the run instead of the process; such a replica now has no memory image while an entry waits to be applied.
After a forced move had left two sets of stores with a current record, the operator could configure the earlier one, whose restore is refused. It now takes the later generation.
It also refused the `--stores-lost` that [an unfilled forced move](../docs/internals/safety/limits.md) needs. And a signer counted as a survivor by a session that it had only requested after a clock gap, which S7 forbids.
Only a replay of its seed has checked each of these three corrections.
In seed 94009616, a restore told the operator to restart every replica on this release, and it left out one that had resumed on 0.3.0 from a memory snapshot. `forced_moves.rs` has that case.

Two more corrections accept more than commit 13666da did. In seeds 81516187 and 90014684, every disk and store went back, and lost a refusal or a confirmed update.
`UnreportedStoreRollback` now covers those two, if the lost branch has them. `limits.rs` shows both, and that a later refusal is still final.
In seed 81516105, one of three slots lost its head and another's store failed before the switch to heads, so one voter was left.
The status then offers `--nothing-lost`, since [that store may never return](bug-stalled-upgrade.md), but the checker counted its slot as a voter. `stalls.rs` requires that signing resumes without an operator or a skipped leaf if it does return.

In seed 100017536, at 55a9fe2, a leader with altered memory quarantined its files, which had the only copy of its mark, and a follower had restarted. The ledger waited for `--nothing-lost`, as the manual states.
The checker counted no quarantine as a lost disk while a failure of that disk was injected. It now counts one after a divergence (`waits_for_the_operator_if_a_quarantine_loses_the_leader_s_mark`).
