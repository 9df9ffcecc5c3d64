# Release 0.6.0: the state of each bug

Model-made tests of release 0.5.0 (65f8e447) found these bugs, by reading its code and then running its unchanged programs. The release is not finished; this page is the state so far.

*Tried* means that a model-made test which did not write the fix has tried to break it on real processes. Each open bug is in the [known issues](../docs/reference/known-issues.md), with its test if it has one.

## The listed bugs

| bug | state | tried | cost of the fix |
|---|---|---|---|
| REUSE-1, [unsafe steps of a change](bug-unsafe-intermediate-layouts.md) | Fixed | Yes; about 280 interrupted commands | Some changes are refused with a remedy. A shift of the stores takes three moves. |
| REUSE-2, [a resumed recovery](bug-resumed-recovery.md) | Fixed. Two cases remain as limits. | Yes; it found the second limit. | One more exchange of statuses per cold start, and a second attempt if it creates objects |
| REUSE-3, [a repeated generation](bug-generation-accepted-twice.md) | Fixed, also [on other stores](bug-receipt-lacks-evidence.md) | Yes; it found two reuses in the fix, which are fixed and tried again. | `--abandon-generation`; store records of version 4 after it |
| REUSE-4, [imports](bug-import-checks.md) | Fixed, also for [a key that only a receipt lists](bug-receipt-lacks-evidence.md) | Yes; it found a gap after an upgrade, and one in the receipts. Both are fixed and tried again. | A decision of version 6; receipts must be saved again. |
| REUSE-5, [a restore hides a rollback](bug-restore-hides-rollback.md), [a generation a seal](bug-generation-forgets-seal.md), and [64 restarts a gap](bug-restarts-remove-gap.md) | Fixed from cluster version 6. **Open:** a restore by release 0.5.0 erases the gaps. | Yes; it found one reuse beside an emptied store, one missed suspect key and one needless one. All are fixed and tried again. 72 restarts and 68 restores hid no rollback, and about 150 random steps gave no false seal. | Three decisions. The store record grew by 7 bytes per restart and 50 per restore. The leader polls the stores that a generation could not read. |
| LOSS-1, [overwritten records](bug-unreadable-overwrite.md) | Fixed. **Open:** the last records of a retained segment are not taken back. | Yes | A repair of a part of an unreadable block copies its segment. |
| LOSS-2, [false full copies](bug-false-full-copy.md) | Fixed | Yes | The status is `degraded` during a repair. |
| LOSS-3, [the runbook for partial copies](bug-partial-copy-runbook.md) | Fixed, also for [unfinished segments](bug-completion-discards-records.md) and [slow repairs](bug-slow-repairs.md). **Open:** [a segment of another history](bug-repair-mixes-histories.md) is repaired only if no other record of its span is lost. | Yes; it found a regression, which is fixed. | A new command, `cluster repair-archive` |
| LOSS-4, [the unproven tail](bug-unproven-tail.md) | Fixed from cluster version 6 | Yes; no answered binding lost in 15 rounds, against 6 in 3 rounds on 0.5.0 | See below. The log's manifest has version 2. |
| LOSS-5, [the manual's commands](bug-manual-overwrites-secret.md) | Fixed | Yes; it found a gap in the import's steps, which is fixed and tried again. | `jq` |
| LOSS-6, [interrupted generations](bug-interrupted-generation.md) and [`sign-batch`](bug-batch-spends-leaves-on-later-lines.md) | Fixed | Yes; it found that the first group still lost leaves, which is fixed and tried again. | At a round trip of 100 ms, 10 lines took 0.60 s against 0.36, 2,000 lines 1.0 against 0.56, and 20,000 lines 1.7 against 1.8 (a busy machine, with the slower start for slow links). **Replays near a key's end take 50 times as long.** |
| LOSS-7, [intact backups](bug-intact-backups.md) | Fixed, also for [a missing part of the index](bug-missing-index-part.md) and [two writers](bug-concurrent-backups.md) | Yes; it found three faults in the last fix, which are fixed. | One listing per run |
| LOSS-8, [`audit tail`](bug-audit-tail-cursor.md) | Fixed for files, pipes and Unix sockets, and for [`audit export`](bug-export-and-search-miss-records.md) | Yes | It exits if its file is renamed. |
| LOSS-9, [unchecked leaf hashes](bug-backup-lacks-leaf-hashes.md) and [old damaged records](bug-lost-neighbours.md) | Fixed. **Open,** without a loss: a second acceptance, and another history's entry hashes, which a test judged a true limit by reading. | Yes, but not with a wrongly built tree | New objects in a backup, which release 0.5.0 refuses. 5 bytes per record from before 0.4.0, and one peer message, which has no model. |
| ACCESS-1, [`verify`](bug-verify-accepts-quoted-certificate.md) | Fixed | Yes | A certificate with other text must be saved by itself. |
| ACCESS-2, [approvals](bug-approval-outlives-its-premises.md) | Fixed from cluster version 6 | Yes | The upgrade voids open approvals of changes, and ends the votes on the others. |
| ACCESS-3, [ended credentials](bug-ended-credential-signs.md) | Fixed | Yes; it found one regression, which is fixed. | The bootstrap's token ends with the operator's certificate. |
| ACCESS-4, [old secrets](bug-old-secrets-keep-power.md) | Fixed for clients. **Open** for a retired key-encryption key: a fix reused leaves, and is reverted. **Open** for a signer's certificate: four designs were traced, and none built. The other cases give no more than the manual says. | Yes | Clients need the new `ca.pem`. |
| WRONG-1, [a resumed signer](bug-resumed-signer-repeats-call.md) | Fixed | Yes; it found a regression and a gap, which are fixed and tried again. | Some calls get a retryable 503 after a signer loses all its links: 4 of about 2,770 in one run of faults. |
| WRONG-2, [statuses](bug-status-is-not-the-outcome.md) | Fixed, except for 1 in 8,192 times from a caller's own clock, which the manual forbids | Yes | Refusals beyond a budget become 503. So do a caller's own times on a restored ledger. 8 bytes per cached login for two minutes; its speed was not measured. |
| WRONG-3, [clients](bug-clients-sign-other-bytes.md) and [changing files](bug-batch-files-change.md) | Fixed | Yes | One `stat` per block. Some certificate subjects are refused. |
| WRONG-4, [the status](bug-status-hides-expiry.md) and [false warnings](bug-false-warnings.md) | Fixed. **Open:** some messages of a recovery. | Yes | |
| WRONG-5, [the approvers' page](bug-page-shows-false-result.md) | Fixed, with tests in Chromium | Yes; it found [four more cases](bug-page-late-replies.md), which are fixed and tried again. | |
| WRONG-6, [the audit log](bug-logins-lack-claims-and-lock-admins-out.md) and [the unseal](bug-unseal-not-audited.md) | Fixed | Yes | |
| LIMIT-1, [trees built in advance](bug-prebuilt-trees-stop-signing.md) and [their fetches](bug-leaf-hash-fetches.md) | Fixed | Yes | After a restore, the signers compute those leaves again. `status --wait` takes longer. |
| LIMIT-2, [partial copies](bug-partial-copy-falls-behind.md), [a step of the load](bug-load-step-needs-disk.md) and [a lagging follower](bug-lagging-follower.md) | Fixed. **Open:** a partial copy with a slow source, a backup or an older source; and its second round trip. | Yes, at a low load, and [on separate machines](where-the-time-goes.md) | An idle old replica fills `max_filter_len`. Up to 40 MB on a partial copy, and 32 MiB on a lagging follower. |
| LIMIT-3, [the store record](bug-long-record.md) and [many lost keys](bug-many-key-losses.md) | Fixed for PostgreSQL. **Open** with buckets for a jump of the load. | Yes | One more row per store; a larger reserve with slow writes |
| LIMIT-4, [bulk transfers](bug-bulk-starvation.md) and [tree results](bug-tree-results-flood-link.md) | Fixed. **Open:** replicas that copy everything before they vote. | Yes | During a transfer, the log's simulated p99 rises by up to 73 ms on a narrow link, and by up to 1.6 s between stalling hosts. |
| LIMIT-5, [one team](bug-team-fills-full-ledger.md) and [the index's rebuild](bug-index-rebuild.md) | Fixed | Yes, except the spare space for trees | A budget of bytes for approval requests |
| LIMIT-6, [a large state](bug-large-state.md) and [unused keys](bug-unused-keys.md) | Partly fixed, and not run under a cap on memory. **Open:** the growth over an hour, overload over HTTP/1.1, and the 3 s after a restart of all replicas. | The counters' checksum and the resumed copy | |
| OUTAGE-1, [half of the stores](bug-half-of-the-stores.md) and others | Fixed, except for a retry at cluster version 4 | Yes | |
| OUTAGE-2, [one bad block](bug-bad-block.md) | Fixed, also [across a chunk's end](bug-moved-chunk-ends.md) | Yes, but that last case only by its listed script | Chunks can differ from 8 MiB. |
| OUTAGE-3, [interrupted changes](bug-interrupted-change-blocks-repair.md) | Fixed, also for [`key create`](bug-unrecorded-key.md), and for [a restore meanwhile](bug-commands-after-interrupted-apply.md) | Yes | A generation on the new stores of an unfinished change needs `--move-ledgers`. |
| OUTAGE-4, locked-out admins | Fixed, also for [10,000 rotations](bug-small-access-limits.md) | Yes; it found a revoked token that came back, which is fixed. | A limit of logins per person |
| OUTAGE-5, [long jobs](bug-login-ends-during-job.md), [SPSDK](bug-spsdk-providers.md) and [the long filter](bug-panic-ends-audit-search.md) | Fixed | Yes; it found that a fast clock evaded a revocation, which is fixed and tried again. | A job's secret has 192 random bits instead of 256, and its login one more round trip. |
| OUTAGE-6, [HTTP/2](bug-valid-http2.md) | Fixed | Yes | One or two allocations per request; the rate was not measured. |
| OTHER-1, [outside programs](bug-outside-programs.md) | Fixed, or named in the error and the manual: over 100,000 SCRAM iterations, a JIT compiler under systemd, and Brainpool | Yes | The crate `rsa`, and the project's own TLS connector for PostgreSQL |
| OTHER-2, [retired keys and held leaves](bug-small-access-limits.md) | Fixed | By its scripts | |
| OTHER-3, [the manual](bug-manual-contradictions.md) and [offline checks](bug-offline-check-bounds.md) | Fixed, except for four messages of a recovery | The offline checks | |
| OUTAGE-7, [failed seeds](bug-simulator-busy-loop.md) | Four seeds are diagnosed, two only from their logs. The failed runs of the independent check are open. Of 2,800 fresh seeds, [six failed](bug-simulator-busy-loop.md#fresh-seeds-on-4cf2efbb). | | |
| CHECK-1, CHECK-2, [the checks](bug-weak-checks.md) | CI runs a mixed scenario on the release build. **Open:** one test demands 1 s of a debug build, and most of the missing tests and models. | Reviewed | |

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

| part | found | fixed |
|---|---|---|
| The operator's tools | 8 | [A hidden generation](bug-backup-hides-generation.md), which reused leaves; [mixed histories](bug-repair-mixes-histories.md); [an ignored backup](bug-runbook-ignores-later-backup.md); [misplaced heads](bug-restore-misplaces-heads.md); four of [the operator's files](bug-operator-files.md) |
| The core | 7 | [Raised ceilings](bug-refused-requests-raise-ceiling.md); four of [partial copies](bug-partial-copy-is-not-ready.md); [evicted logins](bug-evicted-login-fails-in-election.md); [an ignored leader](bug-ignored-leader-builds-no-trees.md) |
| The clients | 13 | Deleting one's own rule; [a lost token](bug-rotation-loses-token.md); five [commands](bug-command-outcomes.md); [certificates](bug-certificate-approvals.md); [batches](bug-batch-pipeline.md); [earlier clients](bug-previous-clients.md), whose wrong answers became refusals |

Later work found more, which are fixed: a signer that [detected no overload](failover-tail.md#found-on-the-way) or [exited slowly](bug-slow-signer-exit.md), [slow repairs](bug-slow-repairs.md), [a stalled restore](bug-restore-stalls-after-generation.md), [a late return](bug-late-return-after-small-trees.md), and [a seal after an unanswered write](bug-intermittent-tests.md). The run with the late return was not repeated.
The fresh seed 930000335 (`--member-changes`) made no progress; by its log, it is the limit of two replicas that diverge. Its trace has changed since.

Three further model-made tests ran on bec342e2, and found 12 bugs. None reused a leaf, in 996,000 recorded attempts with 464 faults, and in about 1,300 random steps of the runbooks.

| part | found | state |
|---|---|---|
| The core | A restore after an unfinished `cluster apply`; [a take-over beside a busy copy](bug-take-over-starves.md) | Fixed and tried |
| The operator's tools | The same restore; [stores in other regions](bug-restore-misplaces-heads.md) | Fixed and tried. The tries found three more cases, of which an offline copy of 0.5.0 is **open**. |
| The clients | Four on the page, and one each in `audit export`, `audit search --file`, `sign-batch`, `sign --wait` and tokens of one hour | Fixed and tried. The search for a chain only says what to pass. |

The tries of those fixes found 18 problems, of which two reused leaves. Both came from the reverted fix for a retired key.

## Tests that became weaker

Independent reviews compared each changed test with its earlier form. [Most are as strict again](bug-weak-checks.md). These are not:

- `restore_outlasts_its_timeout_while_the_copies_advance` passes if one of five clusters unseals, since its emulated link can stall.
- `copies_have_no_effect_across_the_upgrade_from_the_previous_release` starts no new call during the rise of the version, [which must expire it](bug-intermittent-tests.md). Two reviews accepted that.
- `pipeline_fills_a_window_at_each_address` assumes an unlimited link, since a batch now starts slowly.

Not every regression test was seen to fail. For WRONG-2, OUTAGE-1 to OUTAGE-5, LIMIT-5 and most follow-up fixes, the evidence is the script that showed the bug.
