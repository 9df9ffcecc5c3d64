# Release 0.6.0: the state of each bug

Model-made tests of release 0.5.0 (65f8e447) found these bugs, by reading its code and then running its unchanged programs. The release is not finished; this page is the state so far.

*Tried* means that a model-made test which did not write the fix has tried to break it on real processes. Each open bug is in the [known issues](../docs/reference/known-issues.md), which name its test or have none.

## The listed bugs

| bug | state | tried | cost of the fix |
|---|---|---|---|
| REUSE-1, [unsafe steps of a change](bug-unsafe-intermediate-layouts.md) | Fixed | Yes; about 280 interrupted commands | Some changes are refused with a remedy. A shift of the stores takes three moves. |
| REUSE-2, [a resumed recovery](bug-resumed-recovery.md) | Fixed. Two cases remain as limits. | Yes; it found the second limit. | One more exchange of statuses per cold start, and a second attempt if it creates objects |
| REUSE-3, [a repeated generation](bug-generation-accepted-twice.md) | Fixed. A repetition on other stores is open. | Yes; it found two reuses in the fix, which are fixed and tried again. | `--abandon-generation`; store records of version 4 after it |
| REUSE-4, [imports](bug-import-checks.md) | Fixed. **Open:** a key that only a receipt lists. | Yes; it found a gap after an upgrade, which is fixed and tried again. | A decision of version 6 |
| REUSE-5, a restore hides a rollback | **Open.** Not attempted. | | |
| LOSS-1, [overwritten records](bug-unreadable-overwrite.md) | Fixed | Yes | A repair of a part of an unreadable block copies its segment. |
| LOSS-2, [false full copies](bug-false-full-copy.md) | Fixed | Yes | The status is `degraded` during a repair. |
| LOSS-3, [the runbook for partial copies](bug-partial-copy-runbook.md) | Fixed for its two cases. **Open:** records of unfinished segments are discarded, and peers fetch a repaired gap late. | Yes | A new command, `cluster repair-archive` |
| LOSS-4, [the unproven tail](bug-unproven-tail.md) | Fixed from cluster version 6. A key that only an old store lists is part of REUSE-5. | Yes; no answered binding lost in 15 rounds, against 6 in 3 rounds on 0.5.0 | See below. The log's manifest has version 2. |
| LOSS-5, [the manual's commands](bug-manual-overwrites-secret.md) | Fixed | Yes; it found a gap in the import's steps, which is fixed and tried again. | `jq` |
| LOSS-6, [interrupted generations](bug-interrupted-generation.md) and [`sign-batch`](bug-batch-spends-leaves-on-later-lines.md) | Fixed | Yes | 8,000 lines at a round trip of 200 ms took 2.2 to 3.7 s against 2.2 s, and 5.7 s with a quota that was just enough (a busy machine). |
| LOSS-7, [intact backups](bug-intact-backups.md) | Fixed. An unchecked index and a bucket without a lock remain. | Yes | |
| LOSS-8, [`audit tail`](bug-audit-tail-cursor.md) | Fixed for files and pipes | Yes; it found that a socket still loses records. | It exits if its file is renamed. |
| LOSS-9, rarer losses | **Open.** Not attempted. | | |
| ACCESS-1, [`verify`](bug-verify-accepts-quoted-certificate.md) | Fixed | Yes | A certificate with other text must be saved by itself. |
| ACCESS-2, [approvals](bug-approval-outlives-its-premises.md) | Fixed from cluster version 6. Votes from before it are open. | Yes | The upgrade voids open approvals of changes. |
| ACCESS-3, [ended credentials](bug-ended-credential-signs.md) | Fixed, except for the bootstrap's token, and admin rules in old backups | Yes; it found one regression, which is narrowed. | Logins can get 503 just after a rule's deletion. |
| ACCESS-4, old secrets | **Open.** Not attempted. | | |
| WRONG-1, [a resumed signer](bug-resumed-signer-repeats-call.md) | Fixed | Yes; it found a regression and a gap, which are fixed and tried again. | Some calls get a retryable 503 after a signer loses all its links: 4 of about 2,770 in one run of faults. |
| WRONG-2, [statuses](bug-status-is-not-the-outcome.md) | Four of five cases fixed; late copies are open. | Yes | Refusals beyond a budget become 503. |
| WRONG-3, clients | [Changing files](bug-batch-files-change.md) fixed; the others are **open**. | Yes | One `stat` per block |
| WRONG-4, [the status](bug-status-hides-expiry.md) | Fixed, except for a new replica's false seal | Yes | |
| WRONG-5, the approvers' page | **Open.** Not attempted. | | |
| WRONG-6, [the audit log](bug-logins-lack-claims-and-lock-admins-out.md) | The claims are fixed; the unseal is open. | Yes | |
| LIMIT-1, [trees built in advance](bug-prebuilt-trees-stop-signing.md) | The outage is fixed. `status --wait` still ignores the files. | Yes | The signers compute those leaves again. |
| LIMIT-2, LIMIT-4, LIMIT-6 | **Open.** Not attempted. | | |
| LIMIT-3 | [Many lost keys](bug-many-key-losses.md) fixed; the store record is **open**. | Yes | |
| LIMIT-5, [one team](bug-team-fills-full-ledger.md) | Partly fixed. A rule's deletion, approval requests on a ledger with room, and an index's rebuild are open. | Yes, except the spare space for trees | |
| OUTAGE-1, [half of the stores](bug-half-of-the-stores.md) and others | Fixed, except for a retry at cluster version 4 | Yes | |
| OUTAGE-2, [one bad block](bug-bad-block.md) | Fixed, except for a damaged run | Yes | |
| OUTAGE-3, [interrupted changes](bug-interrupted-change-blocks-repair.md) | Fixed, except for `key create` | Yes | |
| OUTAGE-4, locked-out admins | Fixed, except for 10,000 rotations | Only by its scripts | A limit of logins per person |
| OUTAGE-5 | [The long filter](bug-panic-ends-audit-search.md) is fixed; the others are **open**. | Yes | |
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

In the first run of 0.5.0, the machine waited for its host for 264 CPU-seconds, against under 9 in the others. Without it, the fixes add about 2 ms to p50 and 2 to 3 ms to p99. The saved commit of LOSS-4 is the likely cause; no fix was measured by itself, nor was a slow disk, the CPU time or the highest rate.

## New bugs of 0.5.0

Three model-made tests found 28 more. None of their recorded runs under random faults reused a leaf or changed a retry.

| part | found | fixed | open |
|---|---|---|---|
| The operator's tools | 8 | [A hidden generation](bug-backup-hides-generation.md), which reused leaves; [mixed histories](bug-repair-mixes-histories.md); [an ignored backup](bug-runbook-ignores-later-backup.md); [misplaced heads](bug-restore-misplaces-heads.md); two of [the operator's files](bug-operator-files.md) | A missing part of the index; a signer with a full disk |
| The core | 7 | [Raised ceilings](bug-refused-requests-raise-ceiling.md); four of [partial copies](bug-partial-copy-is-not-ready.md) | [An ignored leader](bug-ignored-leader-builds-no-trees.md); [evicted logins](bug-evicted-login-fails-in-election.md) |
| The clients | 13 | Deleting one's own rule | [A lost token](bug-rotation-loses-token.md), [certificates](bug-certificate-approvals.md), [batches](bug-batch-pipeline.md), [earlier clients](bug-previous-clients.md), and five [commands](bug-command-outcomes.md) |

Of these fixes, only those of the mixed histories, the raised ceilings and the rule's deletion were tried. The try of the ceilings found two regressions, which are fixed and tried again.

## Tests that became weaker

The independent tries also compared each changed test with its earlier form. These are not as strict, and need a replacement:

- `completes_a_partial_copy_from_a_recent_snapshot` lifts the rate limit before it waits. `refuses_a_refill_right_after_the_loss_of_most_records` reads the status 100 ms later.
- `divergence.rs` signs once where it signed for 15 s, and its known issues pass if any one scenario fails.
- The simulated operator adds `--take-over` after any refusal for an unused generation, so random runs cannot catch a false one.
- `keeps_its_disk_if_the_source_of_a_catch_up_has_a_misplaced_binding` names the backup's replica, and one test of `moves.rs` refuses writes only after the placeholders exist.
- The unit tests of `replica_commands.rs` no longer assert the count of slots, and the test of a spare vote filters the readiness by itself.
- The tests of a return to an older build accept either of its two refusals, so those with kept data no longer reach the check of the state's version.
- `restore_outlasts_its_timeout_while_the_copies_advance` also accepts a stall; a unit test has its rule.

`failover_waits_for_no_avoidable_write_of_a_slow_store` keeps its limit of 455 ms and its four seeds, but depends on their phase. Over 40 seeds, 0.5.0 has a mean of 444 ms with 3 above the limit, and this code had 446 ms with 4.

Not every regression test was seen to fail. For WRONG-2, OUTAGE-1 to OUTAGE-4, LIMIT-5 and most follow-up fixes, the evidence is the script that showed the bug.
