# Fresh simulator seeds after the generations

## The seeds from 300000000

These 100,000 ran on commit 40b0a547, except the 5,000 from 300060000, which ran on b0945751. None reported a reused leaf or a wrong answer.

**One run never ended.** A restore asked a replica for records beyond the end of its archive, and `scan_records` looped on empty reads. Release 0.4.0 has the same loop.
The scan now fails there (`finds_no_placeholder_after_the_end_of_the_archive`). A debugger found the loop; each seed now has a timeout, which reports it as `Termination`.

**25 seeds failed the check of progress,** against 10 of 100,000 for [release 0.4.0](release-0.4.0.md#simulator). They had nine causes.
All 25 pass on 40b0a547 with these changes applied, and each test of a product fix fails without it.

| seeds | cause | change | test |
|---|---|---|---|
| 300028948, 300053376, 300057921, 300064130, 300069586, 300092553 | A restart truncates the archive to its confirmed checkpoint, and removed the run that crosses it. The tail index was of a later checkpoint, and started after that run. So a damaged record there had no index, and stopped its keys. | The run's first part, up to four segments, becomes the tail index before the removal. | `keeps_the_request_of_a_lost_binding_after_a_restart_from_the_previous_checkpoint` |
| 300019498, 300079777 | Such a later tail index made a placeholder end beyond the archive, where it never parsed. | The index is cut at the flushed length. | `ends_the_placeholder_of_the_last_blob_at_the_checkpoint` |
| 300063323 | A misplaced record started a few bytes into a damaged one, too early for a placeholder. | The search for the next record starts after the shortest placeholder. | `passes_a_misplaced_record_that_leaves_no_room_for_a_placeholder` |
| 300074195 | The leader's placeholder also covered the intact records between two unreadable blocks. It could not certify their tree, and its peers, which read them, reported no loss. | That search fills unreadable sectors with zeros. | `keeps_an_intact_blob_between_two_unreadable_sectors` |
| 300019163, 300035099, 300047591, 300074039, 300078731, 300088451, 300098171 | The only disk of a restore had a misplaced record without an anchor. Its span lacked its checksum, so the replica neither served nor indexed it, and no placeholder fits an unknown record. | See [below](#a-span-that-no-peer-has). | `restores_from_the_only_disk_although_a_binding_of_it_is_misplaced` |
| 300051752, 300055010 | Every replica had lost a faulty builder's leaf hashes, but not its root. The seed does not give that root, so each request spent a leaf without a signature. | The tree is skipped if such a subtree has an unspent leaf. | `skips_a_faulty_tree_whose_leaf_hashes_no_replica_has` |
| 300004823 | After a restore of older data, the replaced replicas' last reports were a majority for the digest of their own, longer prefix. That anchor was logged, and needed an acceptance. | A report counts only from the same epoch, or with a mark that the log contains. | `logs_no_anchor_from_the_reports_of_a_replaced_history` |
| 300059862 | A move began before the previous one had filled its last store, and retired one record. Neither set then allowed a restore, although every store was intact. | The unfilled store inherits while most are filled, and only a minority is retired. | `restores_on_a_set_with_a_placeholder_and_one_retired_record` |
| 300014847, 300035018, 300041646, 300052476 | The operator dropped a later generation, and went on with the earlier one. One replica's log or head had an entry of the later one. | See [below](#a-replica-of-a-later-generation). | `replica_with_a_head_of_a_later_generation_does_not_follow_the_replaced_one` |

The first row looked like a gap in the simulated operator, who accepts a loss only after damage to an index. That condition was right: the product had deleted the index itself.

### A span that no peer has

| option | why not |
|---|---|
| Always serve unverified spans | A replica that copies one makes a majority of wrong copies, although a peer has the right one. |
| A placeholder for the span | It loses up to 1 MiB of intact records, and the prefix can then never pass its verification. |
| **Discard the checksum, once every peer has failed to supply the span** | |

The replica is then where it would be after the loss of `archive-checksums`: the [verification](archive-verification.md) finds the record, and nothing is answered from the prefix until then.
It needs a majority that answers, and either cluster version 5 or every replica on this release, since release 0.4.0 would use its copy unverified.

### A replica of a later generation

The refusal to follow is right, so here the simulator's expectation was wrong. A head got such an entry in three ways: a move took a store that still had it, a restored disk named the later generation's store, or the second cluster wrote to the old head before it had read its own.

The replica could replace that head, as it does after an interrupted claim. But a later generation that still runs would then lose a vote to the cluster that it has replaced.
The status now names the generation instead of promising a rejoin, and the simulated operator [starts the next one](simulator-exemptions.md#what-the-operator-may-do).

## Misplaced records after a faulty builder

The fault `MisplaceRecords` was off after a faulty builder. With it on, 6,000 seeds from 390000000 ran with an unanchored prefix and 40% faulty tree jobs each, on f5658c4a with the span's fix. Seven failed.

| seeds | cause | change | test |
|---|---|---|---|
| 390001913, 390002430, 390003763, 390003956 | A `Rebind` of cluster version 4 waited for a lost record, and no peer had a later checkpoint. | The replaced leaf only selects a counter, so the entry applies if the key has only faulty or only void leaves. | `replays_the_rebind_of_a_lost_binding_at_version_4` |
| 390000769 | The index listed a misplaced copy of a logged binding, and the bytes were repaired since. The replay waited for a repair, but only the verification after it corrects an index. | Before the prefix ends, the check of a `Bind` passes a valid record that its index or checksum contradicts. | `replays_a_binding_that_the_index_lists_at_the_offset_of_another` |
| 390003562 | A placeholder outlived the block hashes that had caused it, so only one peer could read a tree. | New hashes remove the prefix's overlays. | `loses_only_the_damaged_blob_once_its_block_is_accepted` |
| 390005774 | A catch-up compared the source's misplaced record with the receiver's intact one, and the receiver quarantined its disk. | A copy starts after the receiver's records without anchors. | `keeps_its_disk_if_the_source_of_a_catch_up_has_a_misplaced_binding` |

A key with both faulty and void leaves still waits at such a `Rebind`, and copies a peer's checkpoint if one exists. The simulator creates no void leaf, so no test reaches that catch-up any more.

## The seeds from 400000000

All 100,000 ran on commit b46ae378, which has the fixes above. **Five failed:** two product bugs, which are fixed, and three expectations of the checker, which are unchanged. None reused a leaf or timed out.
That commit lacks later features, such as trees in advance and the partitioned index, which have had only the fixed seeds.

| seed | cause | change | test |
|---|---|---|---|
| 400010782 | A generation's coordinator led without a head, and a follower's store was emptied before the first commit. The leader heard a majority, so it never resigned, and nothing sealed. | Such a leader counts only followers with heads. | `seals_if_a_claimed_head_is_lost_before_the_first_commit_of_a_leader_without_one` |
| 400013759 | A span lacked its checksum, and every peer's copy ended inside it, at a lost block. Each copy counted as a repair, so the span never counted as lost, and the applier waited. | A repair checks its first span again. | `keeps_reporting_a_span_after_a_copy_that_ends_before_its_misplaced_record` |
| 400025639 | **A retry got a new leaf,** after `cluster accept-archive`. Its binding had been overwritten on two replicas, whose indexes lacked it, and its block was then lost on all three. No leaf was reused. | None: that is [the command's stated effect](../docs/internals/storage.md#records-from-before-release-040). The checker excuses only `accept-lost-records`, so it still fails such a seed. | |
| 400076824 | The check of S1 failed, although every store held the ceiling. An interrupted recovery with a fast clock had claimed a higher epoch of the same generation, in stores that were emptied since. The checker takes that claim for the latest set. | None; the checker is wrong. | |
| 400092500 | A replica lost its disk 1.1 s after an isolation of it and a peer had ended. That peer had not reached its store again, so the status named H10's wait. The checker allows this for 5 s after a store's failure, but does not count the isolation of a replica as one. | None. The run ends at the report, so that the wait ends by itself is inferred. | |

The first two pass on b46ae378 with their fixes.

The operator's new rescue, `replaced_generations`, ran in 178 of these seeds, where four of the earlier 100,000 had needed it. It acted at once, so it can have hidden a failure to recover by other means in those runs.
It now waits for the timeout. In 10,000 seeds it then ran once instead of 17 times, and all passed.
With the rescue delayed until the timeout, the first 10,000 seeds all passed again, and it ran in 1 of them instead of 17. That stricter rule is not in the simulator yet.

## Two failures of fixed tests

**A follower wrote a new generation's mark to its head in the old stores,** as in seed 300052476. It got the first entries before the placement was applied. That also made `generation_needs_no_write_access_to_the_old_stores` fail at times.
A replica now writes a generation's vote or mark only once it has applied that generation, or once its head or a record shows that the generation uses this store (`generation_writes_no_head_in_the_old_stores`).

**Seed 35 failed after other changes had shifted it,** for two reasons.

- One peer could read an uncertified tree that the leader had lost, probably by its [proofs](bug-lost-block.md), and could not supply it. The skip needed every replica's report; one replica's reports now suffice after 20 s (`finds_a_loss_sooner_if_every_replica_reports_it`).
  Dropping the proofs of blobs would also have made the replicas agree, but loses admin actions and certificates.
- A disputed leaf whose stored hashes were lost got no verdict, and started no check of its tree (`skips_a_faulty_tree_whose_disputed_leaf_no_replica_can_judge`).

## The seeds from 500000000

20,000 ran on commit 89c55d63, which has compact records, the partitioned index and trees in advance. None failed.

## The seeds from 600000000

These ran after joint store changes, partial copies, leaf hashes outside the archive, and approvals. **Of 6,000 on commit fcdef7e4, six failed the check of progress:** two by product bugs, and four by the simulated operator. None failed a check of safety.

| commit | first seed | flags | seeds | failures |
|---|---|---|---|---|
| fcdef7e4 | 600000000 | none | 1,500 | 0 |
| fcdef7e4 | 610000000 | `--all-layouts` | 1,500 | 1 |
| fcdef7e4 | 620000000 | `--member-changes` | 1,500 | 4 |
| fcdef7e4 | 630000000 | `--partial-copies --approvals` | 1,500 | 1 |
| e6785264 | 640000000 | `--member-changes` | 500 | 1 |
| 4c53bedb | 650000000 | `--member-changes` | 800 | 1 |
| 4c53bedb | 660000000 | none | 800 | 0 |

| seeds | cause | change | test |
|---|---|---|---|
| 630000412 | **Product.** During a move, an interrupted generation had created a second head for each slot, without a mark. A restore's plan saw only the head with the mark, and its claim saw both. So every attempt answered "another cold start has claimed the stores", and nothing advised the generation. | The plan takes the highest vote of both heads, and refuses with the generation's number. | `restore_names_a_generation_that_has_claimed_only_heads_in_the_destination` |
| 620001290 | **Product.** A later generation's records listed other replicas than the disks did. Too few of those had answered yet, which ended the cold start's phase and dropped the records. Two replicas alternated between both sets every 170 ms, and none reported a seal. | The records outlast that phase, until the next read or a commit. | `reports_a_seal_if_the_records_of_a_later_generation_list_removed_replicas` |
| 610000834 | **Operator.** Only enrolled stores held the joint membership, so it chose neither set. The refusal named the right store. | It configures the previous set. | The seed only |
| 620000454 | **Operator.** Two of four replicas were left, and it waited for three before it put a backup in place. The seal advised that backup. | It needs a majority of the present replicas. | The seed only |
| 620000478, 620001398, 640000119, 650000598 | **Operator.** It removed replicas down to two in a run with altered memory, which is meant to keep three. Two replicas that disagree both stop, as [the limits](../docs/internals/safety/limits.md) state. | It no longer counts a leaving replica. **That is incomplete:** the last seed failed after this change, probably by a stale status. | None |

The first four pass on fcdef7e4 with the changes applied, and their logs are identical up to the changed step. Each of the two tests fails without its fix. No check was changed.
On later commits their schedules differ, so a pass there shows nothing.

The first fix at first also used the highest vote in the check after a claim. A model-made review found that a claimed head without a mark could then stand in for an unfenced one with the mark.
Commit 4c53bedb restores that check. No test failed between the two commits, so none covers this case.

By reading, the second fix has a cost. A replica reads the configured stores again only while a majority of its known replicas answers. If the records list replicas that never answer, and the stores are then emptied, it needs a restart.

No simulator test has an operator empty one disk of two replicas that disagree. That rescue would end the last row's failures, and check the manual's remedy.

## The seeds from 800000000

These ran on commit f41f832f, the release's frozen code, in blocks of 1,000 with one flag each. **Of 54,000, nine failed:** two by one product bug, which is open, five by two stated limits, and two by errors of the simulator.
None reused a leaf or gave a wrong answer. One failed an assertion, and eight the check of progress. No check was changed.

| flags | seeds | failures |
|---|---|---|
| none | 17,000 | 0 |
| `--all-layouts` | 21,000 | 1 |
| `--member-changes` | 6,000 | 5 |
| `--approvals` | 5,000 | 0 |
| `--partial-copies` | 5,000 | 3 |

| seeds | cause | change | test |
|---|---|---|---|
| 800023115 (`--member-changes`), 800027758 (`--all-layouts`) | **Product.** A generation had not filled one store, and another was then emptied. A refill checked its majority against the leader's last reads, which still showed that record. It enrolled both stores, and logged a joint membership that the previous set can never accept. No store showed as empty any more, so the operator saw no reason for a generation. | None; it is a [known issue](bug-refill-hides-lost-records.md). The enrolment should repeat the check on its own reads, before it writes. | `known_issue_refuses_a_refill_right_after_the_loss_of_most_records` |
| 800018344, 800038925 (`--partial-copies`) | **Limit.** Both full copies were erased or rolled back while the third replica was a partial copy. In the first seed a restore kept that copy, and all three replicas ended as partial copies. In the second, the restore waited for that copy's entries. | None. The simulated operator does not know [the remedy](../docs/operating/partial-copies.md#if-no-full-copy-is-left), so such seeds still fail. | `rollback_of_the_only_full_copy_needs_a_restore` |
| 800043908, 800053480, 800053864 (`--member-changes`) | **Limit.** The operator removed replicas down to two in a run with altered memory, as in seed 650000598. [Two replicas that disagree](../docs/internals/safety/limits.md) both stop. The last removal started within 350 ms of another one's end, or of a change of leader. Why the operator's minimum of three did not prevent it is still unknown. | None | None |
| 800008824 (`--partial-copies`) | **Simulator.** A partial copy panicked with "entries must be applied in order". The simulated memory snapshot omitted the applier's entries that waited for a fetch, which a real snapshot holds. The resumed replica never dispatched them again. By reading, 665e609b's simulator omits them too. | The snapshot holds the blocked tasks. The code of a release build is unchanged. | `resumes_a_memory_snapshot_with_entries_that_await_a_fetch` |
| 800003812 (`--member-changes`) | **Simulator.** With ledger-6 and ledger-7 left, ledger-7 reported a seal during a partition. Its process had run since the start, with a configuration of the first four replicas and itself, in which ledger-6 counts as removed. So it was a majority of the replicas that a generation would have. | None. An added replica should start with the present configuration. | None |

Without the snapshot's fix, its test fails with the same assertion. Seed 800008824 passes with the fix, but its schedule differs from the first resumed snapshot with blocked tasks on, so that shows little.

With the check disabled for one replay of 800003812, the seal ended after 1.2 s by an ordinary election, and the seed passed. By reading, a real replica reports such a seal too, if its file already omits replicas whose removal is not logged.

The run went on to 67,000 seeds, of the 100,000 that were planned: 21,000 without a flag, 26,000 with `--all-layouts`, 7,000 each with `--member-changes` and `--approvals`, and 6,000 with `--partial-copies`.
Three more failed, and are not diagnosed. 800059189 (`--all-layouts`) and 800063472 (`--member-changes`) did not recover without an operator. In 800060351, the simulator stopped a replica that was in a busy loop.
