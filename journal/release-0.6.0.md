# Release 0.6.0: the state of each bug

Model-made tests of release 0.5.0 (65f8e447) found these bugs, by reading its code and then running its unchanged programs. The release is not finished; this page is the state so far.

*Tried* means that a model-made test which did not write the fix has tried to break it on real processes. Each open bug is in the [known issues](../docs/reference/known-issues.md), which name its test or have none.

## The listed bugs

| bug | state | tried | cost of the fix |
|---|---|---|---|
| REUSE-1, [unsafe steps of a change](bug-unsafe-intermediate-layouts.md) | Fixed | Yes; about 280 interrupted commands | Some changes are refused with a remedy. A shift of the stores takes three moves. |
| REUSE-2, [a resumed recovery](bug-resumed-recovery.md) | Fixed. Two cases remain as limits. | Yes; it found the second limit. | One more exchange of statuses per cold start, and a second attempt if it creates objects |
| REUSE-3, [a repeated generation](bug-generation-accepted-twice.md) | Fixed, also [on other stores](bug-receipt-lacks-evidence.md) | Yes; it found two reuses in the fix, which are fixed and tried again. | `--abandon-generation`; store records of version 4 after it |
| REUSE-4, [imports](bug-import-checks.md) | Fixed, also for [a key that only a receipt lists](bug-receipt-lacks-evidence.md) | Yes; it found a gap after an upgrade, and one in the receipts. Both are fixed and tried again. | A decision of version 6; receipts must be saved again. |
| REUSE-5, [a restore hides a rollback](bug-restore-hides-rollback.md), and [a generation a seal](bug-generation-forgets-seal.md) | Fixed from cluster version 6. **Open:** only the last 64 gaps are kept. The second rule has no model. | Yes; it found one reuse beside an emptied store, one missed suspect key and one needless one. All are fixed and tried again. About 125 random steps gave no false seal. | Three decisions, and trailing bytes in the store record. The leader polls the stores that a generation could not read. |
| LOSS-1, [overwritten records](bug-unreadable-overwrite.md) | Fixed | Yes | A repair of a part of an unreadable block copies its segment. |
| LOSS-2, [false full copies](bug-false-full-copy.md) | Fixed | Yes | The status is `degraded` during a repair. |
| LOSS-3, [the runbook for partial copies](bug-partial-copy-runbook.md) | Fixed, also for [unfinished segments](bug-completion-discards-records.md). **Open:** peers fetch a repaired gap at 1 MB/s. | Yes, except the unfinished segments | A new command, `cluster repair-archive` |
| LOSS-4, [the unproven tail](bug-unproven-tail.md) | Fixed from cluster version 6 | Yes; no answered binding lost in 15 rounds, against 6 in 3 rounds on 0.5.0 | See below. The log's manifest has version 2. |
| LOSS-5, [the manual's commands](bug-manual-overwrites-secret.md) | Fixed | Yes; it found a gap in the import's steps, which is fixed and tried again. | `jq` |
| LOSS-6, [interrupted generations](bug-interrupted-generation.md) and [`sign-batch`](bug-batch-spends-leaves-on-later-lines.md) | Fixed | Yes | 8,000 lines at a round trip of 200 ms took 2.2 to 3.7 s against 2.2 s, and 5.7 s with a quota that was just enough (a busy machine). |
| LOSS-7, [intact backups](bug-intact-backups.md) | Fixed, also for [a missing part of the index](bug-missing-index-part.md). A bucket without a lock remains, and a missing list of those parts. | Yes | |
| LOSS-8, [`audit tail`](bug-audit-tail-cursor.md) | Fixed for files, pipes and Unix sockets | Yes | It exits if its file is renamed. |
| LOSS-9, rarer losses | [Unchecked leaf hashes](bug-backup-lacks-leaf-hashes.md) fixed. **Open,** and not attempted: old damaged records, and old data. | Its backups, but not with a wrongly built tree | New objects in a backup, which release 0.5.0 refuses |
| ACCESS-1, [`verify`](bug-verify-accepts-quoted-certificate.md) | Fixed | Yes | A certificate with other text must be saved by itself. |
| ACCESS-2, [approvals](bug-approval-outlives-its-premises.md) | Fixed from cluster version 6. One case of earlier votes is open. | Yes | The upgrade voids open approvals of changes. |
| ACCESS-3, [ended credentials](bug-ended-credential-signs.md) | Fixed | Yes; it found one regression, which is narrowed. | Logins can get 503 just after a rule's deletion. The bootstrap's token ends with the operator's certificate. |
| ACCESS-4, [old secrets](bug-old-secrets-keep-power.md) | Fixed for clients. The other cases give no more than the manual says; two stay in the known issues. | Yes, with that argument | Clients need the new `ca.pem`. |
| WRONG-1, [a resumed signer](bug-resumed-signer-repeats-call.md) | Fixed | Yes; it found a regression and a gap, which are fixed and tried again. | Some calls get a retryable 503 after a signer loses all its links: 4 of about 2,770 in one run of faults. |
| WRONG-2, [statuses](bug-status-is-not-the-outcome.md) | Fixed, except for some late copies | Yes | Refusals beyond a budget become 503, and so does a call whose own time is 30 s ahead. |
| WRONG-3, [clients](bug-clients-sign-other-bytes.md) and [changing files](bug-batch-files-change.md) | Fixed | Yes | One `stat` per block. Some certificate subjects are refused. |
| WRONG-4, [the status](bug-status-hides-expiry.md) | Fixed | Yes, except [a new replica's false seal](bug-new-replica-false-seal.md) | |
| WRONG-5, [the approvers' page](bug-page-shows-false-result.md) | Fixed, with tests in Chromium | **No** | |
| WRONG-6, [the audit log](bug-logins-lack-claims-and-lock-admins-out.md) and [the unseal](bug-unseal-not-audited.md) | Fixed | Yes | |
| LIMIT-1, [trees built in advance](bug-prebuilt-trees-stop-signing.md) and [their fetches](bug-leaf-hash-fetches.md) | Fixed | Yes | After a restore, the signers compute those leaves again. `status --wait` takes longer. |
| LIMIT-2, [partial copies](bug-partial-copy-falls-behind.md), [a step of the load](bug-load-step-needs-disk.md) and [a lagging follower](bug-lagging-follower.md) | Fixed. **Open:** a partial copy with a slow source, a backup or an older source; and its second round trip. | Yes, at a low load, and [on separate machines](where-the-time-goes.md) | An idle old replica fills `max_filter_len`. Up to 40 MB on a partial copy, and 32 MiB on a lagging follower. |
| LIMIT-3, [the store record](bug-long-record.md) and [many lost keys](bug-many-key-losses.md) | Fixed for PostgreSQL. **Open** with buckets for a jump of the load. | Yes | One more row per store; a larger reserve with slow writes |
| LIMIT-4, [bulk transfers](bug-bulk-starvation.md) and [tree results](bug-tree-results-flood-link.md) | Fixed. **Open:** replicas that copy everything before they vote. | The results and the leaf hashes; not the share of a link | During a transfer, the log's simulated p99 rises by up to 73 ms on a narrow link, and by up to 1.6 s between stalling hosts. |
| LIMIT-5, [one team](bug-team-fills-full-ledger.md) and [the index's rebuild](bug-index-rebuild.md) | Fixed | Yes, except the rebuild and the spare space for trees | A budget of bytes for approval requests |
| LIMIT-6, [a large state](bug-large-state.md) and [unused keys](bug-unused-keys.md) | Partly fixed, and not run under a cap on memory. **Open:** the growth over an hour, overload over HTTP/1.1, and the 3 s after a restart of all replicas. | The counters' checksum and the resumed copy | |
| OUTAGE-1, [half of the stores](bug-half-of-the-stores.md) and others | Fixed, except for a retry at cluster version 4 | Yes | |
| OUTAGE-2, [one bad block](bug-bad-block.md) | Fixed, except for lost records across a chunk's end | Yes | |
| OUTAGE-3, [interrupted changes](bug-interrupted-change-blocks-repair.md) | Fixed, also for [`key create`](bug-unrecorded-key.md) | Yes | |
| OUTAGE-4, locked-out admins | Fixed, except for 10,000 rotations | Only by its scripts | A limit of logins per person |
| OUTAGE-5 | [The long filter](bug-panic-ends-audit-search.md) and a shared approval are fixed; the others are **open**. | Yes | |
| OUTAGE-6, OTHER-1 to OTHER-3 | **Open.** Not attempted. | | |
| OUTAGE-7, [failed seeds](bug-simulator-busy-loop.md) | Four seeds are diagnosed, two only from their logs. The failed runs of the independent check are open. | | |
| CHECK-1, CHECK-2 | Tests have a timeout, and long simulator runs have overflow checks. The rest is open. | | |

On 3cfcf70b, 33 of the 34 scripts of REUSE-1 to REUSE-4, LOSS-1, LOSS-2, LOSS-4, ACCESS-2 and OUTAGE-4 hold, and so do the three of WRONG-1. The other one lacks the options of REUSE-3's fix, and holds with them.
The script of LOSS-3's rollback follows the earlier runbook, and holds with the present one. That of LOSS-7's first backup failed once; by its tester's reading it counts merged pieces as lost.

## What the fixes cost together

`fault-run --stores postgres --prebuilt-seconds 30 steady --seconds 25`, which sends 12,000 requests a second to six signers in three emulated regions. It ran on one otherwise idle AMD EPYC machine with 32 cores, alternately on 0.5.0 and on 3cfcf70b. No request failed.

| | 0.5.0, three runs | 3cfcf70b, three runs |
|---|---|---|
| p50 in ms, all regions | 135.6, 87.5, 86.7 | 89.2, 89.1, 89.0 |
| p99 in ms, all regions | 213.5, 112.9, 112.0 | 115.2, 114.9, 115.3 |
| p99 in ms, central | 201.0, 100.0, 99.1 | 100.3, 102.4, 101.4 |

In the first run of 0.5.0, the machine waited for its host for 264 CPU-seconds, against under 9 in the others. Without it, the fixes add about 2 ms to p50 and 2 to 3 ms to p99. That was before [the work on speed](building-speed.md#results), which also measured the saved commit of LOSS-4 by itself. A slow disk and the highest rate were not measured.

## New bugs of 0.5.0

Three model-made tests found 28 more. None of their recorded runs under random faults reused a leaf or changed a retry.

| part | found | fixed | open |
|---|---|---|---|
| The operator's tools | 8 | [A hidden generation](bug-backup-hides-generation.md), which reused leaves; [mixed histories](bug-repair-mixes-histories.md); [an ignored backup](bug-runbook-ignores-later-backup.md); [misplaced heads](bug-restore-misplaces-heads.md); three of [the operator's files](bug-operator-files.md) | A signer with a full disk |
| The core | 7 | [Raised ceilings](bug-refused-requests-raise-ceiling.md); four of [partial copies](bug-partial-copy-is-not-ready.md); [evicted logins](bug-evicted-login-fails-in-election.md) | [An ignored leader](bug-ignored-leader-builds-no-trees.md) |
| The clients | 13 | Deleting one's own rule; [a lost token](bug-rotation-loses-token.md); four [commands](bug-command-outcomes.md) | [Certificates](bug-certificate-approvals.md), [batches](bug-batch-pipeline.md), [earlier clients](bug-previous-clients.md), and one command |

Of these fixes, only those of the mixed histories, the raised ceilings, the rule's deletion, the index, the token, the evicted logins and `audit verify` were tried. The try of the ceilings found two regressions, which are fixed and tried again.

Later work found six more. Fixed: a signer [detected no overload](failover-tail.md#found-on-the-way) after a stall. Open, and without a test: [repairs](bug-large-state.md) at 250 kB/s, a restore that stalls beside an unreachable store after a generation, two false warnings, and a replica that [voted only after 129 s](where-the-time-goes.md#a-fourth-schedule-the-leader-returned-after-two-minutes).
One signer needed 14 s to exit after SIGTERM, which was not examined. The fresh seed 930000335 (`--member-changes`) made no progress; by its log, it is the limit of two replicas that diverge.

## Tests that became weaker

The independent tries also compared each changed test with its earlier form. These are not as strict, and need a replacement:

- `completes_a_partial_copy_from_a_recent_snapshot` lifts the rate limit before it waits. `refuses_a_refill_right_after_the_loss_of_most_records` reads the status 100 ms later.
- `divergence.rs` signs once where it signed for 15 s, and its known issues pass if any one scenario fails.
- The simulated operator adds `--take-over` after any refusal for an unused generation, so random runs cannot catch a false one.
- `keeps_its_disk_if_the_source_of_a_catch_up_has_a_misplaced_binding` names the backup's replica, and one test of `moves.rs` refuses writes only after the placeholders exist.
- The unit tests of `replica_commands.rs` no longer assert the count of slots, and the test of a spare vote filters the readiness by itself.
- The tests of a return to an older build accept either of its two refusals, so those with kept data no longer reach the check of the state's version.
- `restore_outlasts_its_timeout_while_the_copies_advance` also accepts a stall; a unit test has its rule.
- `roles.rs` accepts two or three revoked tokens.
- With `--prebuilt-seconds`, a fault run now waits until the nodes are idle, without a timeout. So its faults no longer overlap the building and the checks in advance.
- The simulator's checker accepts `SuspectKeys` after any earlier rollback, so it can miss a needless freeze. Its operator ignores `UnsupportedVersion` from `select_slices`.
- `finishes_through_crashes_merges_and_changes_of_the_source` has fewer fetches, and no longer runs without excerpts. The archive's random crashes now always allow filters in advance.
- `completed_copy_keeps_the_records_of_an_unfinished_segment` restarts the replica before the completion.

Not every regression test was seen to fail. For WRONG-2, OUTAGE-1 to OUTAGE-4, LIMIT-5 and most follow-up fixes, the evidence is the script that showed the bug.
