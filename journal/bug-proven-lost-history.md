# The ledger had proof of a lost history, and reused its leaves

Found by model-made tests of the restore tools, on release 0.3.0.

## How it showed

Disks and stores went back together, the operator denied that, and a signer later showed a mark of the lost history.

| symptom | cause |
|---|---|
| The runbook's skip by time ended at leaf 1060; the lost history had signed up to 1097 | The skip started at the log's end, since `--nothing-lost` starts no epoch |
| A restart of the sealed replicas lost the seal, the freeze and the suspect mark | The seal was the last entry, so nothing showed its commit |
| A restore then trusted the stores | A seal counted as proof only if its mark was below the log's end |
| After two restores the ledger did not seal | The second restore's covered position replaced the first's |
| A key that a clone had used too was not frozen | The time of the clone's last answer stood for the time of the branch |

The search for the same mistake found one more case: if the signer returned while no leader ran, no seal was logged, and the restore neither froze a key nor skipped from the branch.

## The fix

- From cluster version 4 the state has a timeline: the gaps between its batches, and for each cold start its time and the range of marks that it covers. A range has a lower end, so a later restore covers no history that had branched off before its kept entry.
- A branch is *located* only if the lost mark continues a ballot that a gap interrupts. Any other history is known to share only the first entry of its epoch, so the freeze and the skip start there. `--diverged-at` lets the operator shorten that skip.
- A restore looks for this proof itself, in the seal, in the entries that it drops, and in the nodes' marks. It then refuses to trust the stores, and logs the missing seal before its epoch.
- The leader appends one entry after its seal is applied.

Rejected:

- **Always skipping from the epoch's start.** It exhausts default keys after 12 hours, also where the log shows the branch.
- **Taking the gap that contains the mark's time, whatever its ballot.** A clone that ran beside the ledger can give its last answer during an outage of the ledger.
- **Counting every mark from before the last entry's time as proof.** Simulator seed 7149 then refused intact stores, after a signer resumed with an old clock. A time now counts only for a mark beyond the heads.
- **Older marks in each signer, at growing intervals.** They prove a shared prefix, but overstate its age by the ratio of the intervals, and a clone's new signer has none.

The model `restore::timeline` checks the coverage and the branch. Writing it showed that a rollback can repeat a ballot, so that a later outage in that ballot passed for the branch.
The gap must now contain the mark's time, and without that time the branch is the epoch's first gap.

## Order is not ancestry

A model-made test of that fix reused leaves in five more ways. One was the repeated ballot above.

| symptom | cause | fix |
|---|---|---|
| A restore of the lost history's backup trusted the stores, and erased the suspect mark | Heads of a higher term counted as continuing the kept entry | The lineage |
| A second restore of one backup covered the lost mark | It covered every position up to the heads, and the first one's coverage was in the log that it discarded | The lineage |
| A replica proved the lost history, and no key was frozen | A signer's higher mark hid the replica's, and a seal for a commit mark froze nothing | A commit mark counts as an answer, and a restore adds the keys that a seal lacks |
| With a backup of cluster version 3, an answer after `--stopped-at` sealed nothing | That version covered every answer up to the restore | It covers them up to the stop time, and a restore on upgraded replicas raises the version first |

The *lineage* is in the records, which outlive every log. Each leader adds the positions between its predecessor's last entry and its own ballot, and the mark of one of its batches.
Each restore adds the positions after the claimed heads. With intact heads no committed entry is in such a range, and the simulator checks that at each write.
The model `restore::lineage` shows that a restore then trusts only stores whose history contains the kept entries.

Rejected: taking a head with a higher ballot and a lower index as proof, which misses a longer history.

## A repeated ballot

Restarted replicas elected a leader in the next term, so two histories from one snapshot could reach one position in one ballot. A restore that kept neither then covered the lost mark.
A candidate now takes its term from the clock, as the epoch's age in milliseconds, unless it is in a majority with continuous uptime. The range of that election holds every mark of the lost history, and no failover evicts it.
In `restore::lineage`, the repeated ballot's counterexample disappears with that rule. A wrong clock only loses this evidence, since any higher term is valid in Raft.

Rejected: the time of each ballot in the lineage, compared with the time of the mark. A signer with an old clock would seal an intact ledger.

The expected failure was wrong: its lost history had no entry, so no seal was due. `seals_on_a_lost_mark_whose_position_the_stores_repeated` now has entries in both, and requires that the mutant `RepeatsTerm` misses the seal.

**What remains.** If memory, clocks and stores go back together, no replica has an input that differs, so both histories have the same positions. After a restore that keeps neither, only the hash tells a lost mark from a covered one.
Take two runs from one snapshot. In the first, history A answers a node at index i and is reverted; B then runs to index n > i. In the second, nothing is reverted, and A runs to n.
After a restore of a backup from before i, the disks, the clocks, the node's mark and all positions are equal in both runs. Only the hash at n differs, and the entries that it covers are lost, so nobody can recompute it. The first run needs a seal, and the second is an ordinary restore.
The node may hold any of the n marks, so the stores would need a value for each entry, for ever. Entropy in the ballot does not help, since a snapshot can repeat it (I10). Nor do a Merkle tree's peaks in the marks: their consistency proof needs the lost nodes between i and n.
A restart on release 0.3.0 raises the term by one and records no range, so it leaves the same heads and records as a failover.

## A missing range

A bounded record evicts old ranges, and release 0.3.0 removes the lineage when it writes a record. A restore covered every position outside the remaining ranges, so 64 restarts after a rollback hid its lost mark.

The terms themselves show that a range is missing: a restart raises the term by more than 32, and a cold start changes the epoch. A restore now covers no position before such a step if the lineage lacks its range, but has a later one.
Each leader also writes the ranges of the earlier elections in its log, whose leaders may have failed before their write.
Every cold start writes one too: without it, simulator seed 1562 sealed after two restores of data from release 0.2.0.

Rejected: covering only the ballots whose end a range records. If all replicas stop during a failover, the signers' marks would seal the restored ledger, with intact stores.

`seals_after_restarts_have_evicted_the_range_of_the_rollback` fails without the fix. The cost: a node that was offline since before such a step seals a ledger that is restored from still older data, even if no store went back.
More than 32 failovers without a range count as such a step.
Model-made tests met this false seal after a restore with 0.3.0, and after two refills. The rule stays, since the bug that it fixes reuses leaves.

Four of 14,000 simulator seeds at 8fc039b (93003207, 93005882, 93011318, 93012065) met it in the second restore after a restart whose leader wrote no record: the first restore's range ended the exemption.
A restore that trusts the stores now records from where it found them to have passed (`later_restore_passes_what_an_earlier_one_has_passed`), and those seeds pass.

## An unrecorded restart

A leader moves the heads before it writes a record, so the part after the last range was exempt from that rule. A restore covered a lost mark if no leader had written a record since the rollback. The previous fix had left that open.

The write that moves a head's mark across a restart now keeps the replaced position in the head, and a cold start turns those *jumps* into ranges. A head has the latest jump, and the first one that no record holds.
Release 0.3.0 removes them; the rule of the missing range then applies up to the heads. Such a range withholds coverage but proves no rollback, since a new leader can commit older entries that no head held.
The simulator's stores can now refuse writes of the record alone (`seals_after_a_restart_that_no_record_holds`).

The jumps also end a false seal that seed 100017796 found at 55a9fe2. A restore of version 2's data, or without one head, does not record from where the stores had passed, so a second restore
covered no mark from before an unrecorded restart (`second_restore_covers_a_mark_from_before_an_unrecorded_restart`).

Rejected: no signing before the election is recorded. The leader's first entry has already replaced the heads' marks by then.

The search for the same mistake found that a restore with one emptied store covered every mark by its time, even in a recorded range. With trusted stores, a time now covers only positions beyond the heads and the ranges (`seals_after_a_restore_with_an_emptied_store`).

A head grows by one position and one term per jump. Three cases remain:

- If the heads are lost too, the stores are the same with and without the rollback.
- A restore that stays at cluster version 3 can log only one covered position.
- Three unrecorded restarts drop the middle jump, so a mark from just before it causes a false seal.

## Ranges after a refill

A refill started with an empty lineage, so the second one lost the range of the first. The leader now logs the ranges of each accepted write, and a refill writes the state's (`restore_covers_a_mark_from_before_two_refills`).
That costs one decision per election, and up to 10 kB of state. It needs cluster version 4.

The state cannot supply the other missing ranges, since the restore discards it. After 64 restarts, or a restore with 0.3.0, nothing holds the position at which the earlier ballot ended.
A history that passed the mark, and one that was rolled back to just before it, then leave the same positions in the stores. Covering the mark would reuse leaves in the second, so both seal. Only a record that grows without bound could keep every restart.

## Coverage by time

A model-made test of the restore tools reused 200 of 200 leaves without a seal. After a denied rollback, it took a backup within seconds, and restored that with the skip by time.
The lost mark's time was within the clocks' margin of the skip's start, so it counted as covered, although its history had branched off 50 s earlier.
Unless a restore starts at a proven branch, its times now cover only positions after its last kept entry (`seals_after_a_skip_by_time_that_started_just_after_the_lost_history`).
A clone's mark at a later position and time looks like that of a descendant whose stores were lost, so it still counts as covered.

## A seal that no disk holds

The same test lost every disk after a seal, while the node with the mark was down. Only the log held the seal, so a plain restore trusted the stores, and reused 200 of 200 leaves.

- The leader now adds the seal, its branch and its suspect keys to the lineage. It logs the seal once a majority of the records holds that, or after 2.5 election timeouts; its process then keeps trying.
- A leader that finds such a seal in a record logs it.
- A restore takes it as proof, unless a skip by time in its data has read it. A restore also records the proof that it finds itself.

Nothing clears a recorded seal, since a second restore of the same backup would then unfreeze the suspect keys. Each seal adds about 90 bytes to the record, and each suspect key about 18.
Release 0.3.0 ignores the field. No model has seals; `restore::timeline` checks the branch that is recorded.

`distrusts_the_stores_after_a_seal_although_every_disk_is_gone`, `next_leader_logs_a_seal_that_only_the_records_hold`, `second_restore_freezes_the_keys_of_a_seal_that_the_first_one_logged`
and `seals_while_the_records_refuse_writes_and_records_the_seal_afterwards` each fail without their part of the fix.

If no record, disk or node keeps the proof, a restore has the same inputs as after a history without a rollback, so it cannot refuse.
If only the records refuse writes, the heads could carry the seal; that was not attempted (`known_issue_keeps_a_seal_that_the_records_refused`).

## A seal that a skip by time did not read

A model-made test of the recorded seals found that any skip by time hid the seals of all earlier epochs:

- The sealed stores were unreachable during a restore on new stores. When they returned, the leader retired them, and 100 of 100 later signatures reused a leaf.
- The lost history had skipped by time before the rollback. A restore of its backup left a key with reused leaves active.

A skip by time now logs the seals that it has read (`Decision::CoverSeals`), and every other seal is pending. The state grows by their size.
The leader checks every record that it has read, before it retires a store. It copies a pending seal to the current records, and seals the ledger.
The tests are `seals_when_an_old_store_returns_with_a_seal` and `freezes_the_keys_of_a_seal_although_the_backup_has_an_earlier_time_skip`.

Until a sealed store returns, the restored ledger has the same inputs as after the permanent loss of stores without a seal, so it signs (`known_issue_freezes_the_keys_of_a_seal_in_unreachable_stores`).
A log of cluster version 3 cannot hold the decision, so its skips still compare epochs; otherwise its leader would seal after every recovery.
A stricter rule for restores alone was not attempted (`known_issue_freezes_the_keys_of_a_seal_after_a_time_skip_of_version_3`).

## A false seal after a refill and two restores

The same test lost every head, refilled the stores, and restored an older backup twice. A signer with a mark from before the refill then sealed the ledger, although no store had gone back.
No leaf was reused. A cold start extended the lineage from a report of the claimed records, before it had claimed any, so every jump counted as unrecorded.
A new head's jump has no previous position, so its range hid every earlier position from later restores.
The cold start now extends the lineage that it has read, from which a restore also computes its own coverage (`second_restore_covers_a_mark_from_before_a_refill`, which fails without the fix).

A model-made test with mixed releases met another false seal: a leader of 0.3.0 had removed the lineage, and no head had the jump of an earlier restart.
The stores then have the same positions as after a rollback, so that stays open (`known_issue_restore_covers_a_mark_from_before_a_restart_that_release_0_3_removed`).

## Cost

A seal for a missing mark always needs the skip by time. If the lost history had an election, every key used in the epoch becomes suspect, and without `--diverged-at` the skip covers the epoch.
The same holds for a branch from before cluster version 4. If the lineage is the proof, every key becomes suspect.
An election costs up to one more write of the record, which grows by about 90 bytes per election, up to 10 kB. After a restart of most replicas, terms no longer count elections, and take up to 5 more bytes in each mark.

## Tests

`tests/simulator/divergence.rs`. They check their results outside the run, where the simulator's exemption for a denied rollback cannot hide them.

## Two seals of one epoch

A model-made test of the recorded seals reverted one snapshot twice, and both lost histories had a restore. A backup from between the two seals then restored its key as suspect, but not frozen.
The records keep one seal per epoch, and both have that epoch's start as their branch. The skip by time is still required. No fix was attempted (`known_issue_distinguishes_two_seals_of_one_epoch_with_one_branch_time`).
