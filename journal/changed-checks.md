# Review of the checks that changed with the fixes

A model made this review, and wrote none of the changes. It covers the tests, checkers, exemptions, timeouts and workloads that were changed or deleted
between release 0.3.0 (00a21e5) and commit 74ac50d, including the known issues that became regular tests. New tests were not reviewed. Most verdicts rest on reading.
[A second review](#the-changes-after-74ac50d) covers the later changes, and [the checks that earlier releases loosened](#checks-that-earlier-releases-loosened).

## Loosened, and restored

| check | what it could hide | now |
|---|---|---|
| Simulator: `--nothing-lost` during the wait for a confirmation | A wait that never ends after any copied, emptied, damaged or altered replica. 2,460 seeds never needed that. | Only a lost or unpromoted head allows it. |
| Simulator: the cause of a seal | One cut link excused that wait for the rest of the run. | Only a fault of a store or a lossy network does, until one store timeout after its end. |
| Simulator: `TreeRecordLost` | A summary that the product itself corrupts on every replica. | It needs a randomly damaged file. It is [removed](bug-record-lost-everywhere.md#fix). |
| Simulator: schedule | Rollbacks of one store took an eighth of the seeds with copies. | 460 seeds instead of 400. |
| `unhealthy_leaders.rs` | A failure in the first seconds: the faults began after 4 s, not 1 s. | 1 s. |
| `never_answers_wrongly_and_heals_completely` | The test itself cut off the bytes beyond the archive's end. | A start of the archive must do so. |
| `liveness.py`: restarts | Without a seal, an election could take 45 s instead of 3 s. | The limit runs from the restart, or else from the confirmation. |
| `settles_revocation_after_lost_reply` (deleted) | A revocation whose retry has no identity. | `confirms_a_revocation_whose_first_reply_is_lost`. |
| `refill_works_between_a_move_and_its_rolling_restart` | A signature with empty stores. | It expects 503 again. |
| `move_does_not_finish_before_the_old_stores_are_retired` | Nothing showed that its search of the records can match. | It must match after the move. |
| `store_certificate_metric_follows_a_renewal` | It began with a certificate near its expiry. | The original case **fails**, and is a known issue again. |
| Simulator: `AlteredCountersBeforeVersion4` | It is narrower than the exemption of 0.3.0, but no test showed the wrong answer that it excuses. | That case failed. It is [fixed](bug-altered-counters.md#before-cluster-version-4), and the exemption is removed. |

## Changed by a stated cost or a new mechanism

| check | why |
|---|---|
| `elects_a_leader_once_confirmed_*` | H10. It requires the wait, its advice, and then the same latency. |
| `confirm_restarted_replicas` in the independent check | H10. It requires the advice and the resumption, but not the wait, which depends on timing. The simulator's `returning_replica.rs` requires the wait, and its absence. |
| `stale_store_of_three_hides_no_rollback`, `stalled_moves.py` | A restore needs another option. Both first require the refusal without it. |
| The simulated operator abandons missing replicas | Every restore of 0.3.0 did. No exemption depends on it, but only `kept_entries.rs` and `stalled_moves.py` test the refusal. |
| `checker/changes.rs` (d198494) | A refusal is true once a restore has dropped the update. As before, it is not compared with updates that are applied after that restore. |
| `checker/stores.rs`, `history.rs`, the operator's choice of stores | Forced moves, placeholders and second seals are new states. |
| `waits_after_a_repair_*`, `*_waits_for_the_repair_of_a_retried_binding` | No timeout discards data, and the request waits instead of the applier. The answers and repairs are checked as before. |
| `lost_reply_creates_no_second_token` | An isolated client now sends no attempt. The last assertion moved to a mock, with a timeout of 3 s that must expire. |
| `settles_team_creation_*`, `starts_a_call_by_the_ledgers_clock_*`, the signer's session ID | The ledger settles a retry by its identity, and supplies the time. The latter is tested in both directions. |
| `lift_mark_limit`, the liveness model, a wait of 40 ms for one commit | H12. Assertions are unchanged, and the model lost an exemption. |
| `accepts_any_majority_only_while_*` | The replica now decides whether H10 applies; `returning_replica.rs` tests that. |
| `stall_fill`, `counts_no_old_head_*` | The original moves are refused at once. Both reach the same state afterwards. |
| `replica_on_a_disk_from_before_a_move_*` | It keeps the new configuration, as the original report did. |
| The warning about `sslmode`, `/v1/time` without a token, the count of a bucket's requests | The behaviour changed on purpose. |
| The return to an older release accepts `SIGABRT` | That is the older binary's exit. Its error and the data are still required. |

## As strict, or stricter

The backup's scrub test, the slow upload, the history checker's audit search, the upgrade tests, the records model, MinIO's power loss, `tolerates_one_region_*`, `divergence.rs`,
the wait for a leader in `finishes_a_catch_up_*`, the mutant `KeepsUncommittedEntries`, the status's higher log, the simulator's workload, versions and repeated random bytes, and the other former known issues.
The simulator's operator no longer erases a damaged last copy. So at commit 449d324, seed 2127 showed a catch-up that never ends: after a restore, its copy [started inside a placeholder](bug-record-lost-everywhere.md).

## The changes after 74ac50d

Another model made this review, up to commit adafe44, and wrote none of the changes. Each restored check passes; the other verdicts rest on reading unless they name a run.

| loosened check | what it could hide | now |
|---|---|---|
| `restore_finishes_with_any_two_stores_of_three` | Its slow link needs the 140 s. But nothing limited the plain case, and the store failed only after the replica's start. | The original, with 10 s, is `restore_finishes_if_the_coordinator_starts_without_its_store`. |
| `restart_of_the_leader_beside_a_slow_store_*` | Repeated elections: it no longer counted terms, whose numbers can now jump. | At most two distinct terms in the heads. |
| Mutant `RecreatesLostKey` | Version 4 refuses the call earlier, so the scenario no longer needed the older guards. | The scenario and the mutant also run at version 3. |
| Step "one disk is empty" | It accepts the wait of H10, which a lost mark can cause, and so also a needless one. | It repeats the fault after the others have passed the mark, without an operator. |
| Step "the destination is a copy" | Any failure counted as the refusal of copied records. The copied heads are tested as before. | It requires the refusal's cause. |
| `seals_on_a_lost_mark_*` | A trace confirms that the expected failure was wrong: it lost no entry. Its replacements omitted its fault, a revert with a clock gap. | `seals_on_a_lost_mark_after_a_revert_with_a_clock_gap`. |
| Simulator: the restart of 0.3.0's processes | A head that excludes 0.3.0 too early in an upgrade. | It needs a revert past the upgrade, or an entry of version 4. |
| Simulator: no image of altered memory | Every revert to altered memory. | Only while an entry waits to be applied. |

| changed check | why it stays |
|---|---|
| Step "all replicas crash" during a move | H10: a released head cannot vote. The step requires the wait and its advice then, and allows none before the release. |
| `restore_without_store` | It needs `--stores-intact`, and first requires the refusal without it. It no longer stops the coordinator. |
| `record_write.rs`, the records model, `stall_fill`, `move_continues_after_a_crash_*` | A fill now ends at a majority, and creates no lost record. `FillsLostRecord` replaces two mutants of the deleted mechanism, from the same prefix and with the same property. The deep searches were not repeated here. |
| Simulator: the wait for a lost mark (ce32d71, abb9fde) | H4 and H10. It needs a mark that the highest log lacks, a lost or damaged disk of that slot, and the reported wait. |
| Simulator: the operator's other corrections, and the calls' times | They follow the manual and the client; [the list](simulator-exemptions.md) has each. The upgrade before a recovery trusts the refusal's advice. |
| Simulator: the operator erases a disk again | It is the advised remedy for a known issue. The simulator itself reads that no replica has the record, and allows it once per replica. |
| Simulator: `SkipTree` replaces `TreeRecordLost` | The key must now sign again. Random seeds accept the skip after any damaged segment, so only `skips_no_tree_that_an_absent_replica_has` shows that it is needed. |
| The frozen signer | It skips the wait only for a freeze that it discards. One freeze must still hold 50,000 leaves, and others must spend some. |
| `known_issue_partly_upgraded_cluster_signs_only_after_a_store_write` | The same assertion must hold for 1,000 requests instead of 50. |
| `cold_start_of_older_data_*`, `waits_for_the_absent_replica_after_a_rollback_*` | The first needs the new build, and tests the refusal beside an old one. In the second H13 keeps version 3, and the mutant is still caught. |
| `catches_replies_matched_by_sequence_number` | It first obtains a lease, so that the numbers still collide. |

The simulator's other exemptions, the other former known issues, `upgrade.py` and the alert's test are as strict, or stricter. Only the unreleased version's golden log changed.

## The changes after adafe44

A third model reviewed 3b0569c, 7798aa8, 13abc52 and 5ca4729 to a976697 by reading, and wrote none of them. No assertion, timeout or exemption was loosened.

| changed check | verdict |
|---|---|
| `waits_for_the_absent_replica_after_the_rollback_of_a_retired_store` | It also isolates the other retired stores, which now lead to the current head. It still requires the wait, and caught its mutant in a run. The original fault, with those stores reachable, is no longer part of it. |
| `moves_a_store_that_fails_during_the_upgrade`, `moves_a_head_between_the_same_stores` | Stricter: the same steps, and also a replay or the advice. |
| `restore_on_stores` in `forced_moves.rs` | The same store is unreachable in each restore, and must still be unretired before its return. One first restore now also lacks an unused store. |
| Simulator: a sixth set of stores | Random seeds draw from the same five. |
| The fixtures of `formats.rs` and `diagnosis_tests.rs` | They only fill new fields. |

## The changes after 13666da

A fourth model reviewed these up to 8fc039b, as well as b94aa15 and 6ebe1f4, and wrote none of them. The verdicts rest on reading unless they name a run.

| loosened check | what it could hide | now |
|---|---|---|
| Simulator: a proxy write excuses H10's wait (385aa30) | Any peer's write to a head counted, also a claim in a retired store. | Claims do not count. Seed 91005125 still passes at bc695b6. |
| Simulator: a failed store excuses a blocked upgrade (5a78344) | A seal although a majority could vote, as when one slot's own store fails. | The remaining voters must be a minority. |
| `signs_after_the_loss_of_any_two_kinds_*` (3e98e01) | It omitted both pairs with a lost certificate. | They are back, with 10 s and the exact count of skipped leaves. The request that reveals the loss may fail, and only the tested key is damaged, since a certificate is never signed again. |

| changed check | verdict |
|---|---|
| `known_issue_keeps_the_range_of_every_restart` (d42d448) | Its assertion would still fail: an evicted range proves no rollback. Its two replacements require what the README's issue named, that the lost mark is not covered and seals. |
| `known_issue_restore_retires_stores_whose_credentials_*` (8f77ef2) | The same fault now requires a refusal, and the retirement once the URLs are given. An unreachable store with that fault is still a known issue. |
| Simulated stores deny revoked credentials | They were silent. `stores/denials.rs` shows that real servers deny, and scenarios with isolated stores keep the silence. |
| `checker/changes.rs` (5a78344) | It exempts a refusal or an update only across a branch that a rollback of the stores lost. `limits.rs` shows that a later conflict is caught. |
| Simulator: restores on old stores in the schedule | It changes the seeds with copies, and takes about 2% of their weight. The fixed seeds must now reach it. |
| `continues_only_while_a_signer_renews_the_build` | The old timeout applies once the caller has left. A silent signer gets 30 s more on purpose; that bound and the withheld key are tested. |
| `consensus/tests/forks.rs` (9e97f64) | Unchanged with H12. Without it, and with five or more voters, any refusal passes, so it would not show a needless one. |
| The flood test (b94aa15) | Three times the requests and a larger queue, with the same assertions. Only the overload can now cause the refusal. |
| `is_move_finished` (6ebe1f4) | It ignores a URL's credentials, and still requires the same stores in the same order, and no pending destination. |
| The tests that call `chown` (0c88c50) | `scripts/test` selects them as root, and they passed. The case of another group's output failed for other users, and now needs root too. |

The retirement model, `refuses_every_recovery_on_retired_or_silent_stores` and `resumed_snapshot_commits_nothing_on_retired_stores` are stricter. Only the unreleased version's golden log changed.

## The changes from 3ea28d1 to dad1a90

Another model reviewed these, 7d489d4 and 7ca0470 by reading, and wrote none of them. It found none weaker.

| changed check | verdict |
|---|---|
| The metrics that alerts use | Only `leafsign_store_unretired` is exempt, and `recovery_moves.rs` requires it. |
| `reports_no_altered_counter_before_version_4` | Stricter: three scenarios, and no exemption. |
| The prefixes of `archive-index-tail` | Each test damages the same file as before. |
| `rejects_invalid_arguments` | As strict: a binding at a blob's offset must now be reported as damage. |

## The changes after dad1a90

Another model reviewed these up to 4865170, and wrote none of them. The verdicts rest on reading unless they name a run.

| loosened check | what it could hide | now |
|---|---|---|
| Simulator: a divergence on a failing disk counts as a lost disk (41a8271) | A needless wait for the operator, if the disk's failure prevented the quarantine. | It does not count if the disk's metadata is intact and shows no damage. |

| changed check | verdict |
|---|---|
| `repairs_three_replicas` | It merges an unverified copy if no verified one exists, as the scrub does, and requires the same bytes. A run showed that its anchored case now needs that step too. |
| `create_token_before_the_scan` | Stricter: the old token's ID was beyond the first step, so the scan had not passed it. |
| Simulator: `finish_upgrade` | It also restarts an old process that resumed from a snapshot, as the restore's refusal advises. |
| Simulator: `refuses_record_writes`, and seals in records | Stricter: a degradation that had no effect is now a fault, with the same random draws. A recorded seal needs a cause. |
| `find_seal_after_absence` | It reads the seal before its added skip by time, and now requires that the witness is absent during the restore. |
| The proxies of `intermediaries.py` | One more user is valid. A wrong password is still refused. |
| `restore_beside_release_0_3_claims_the_heads_of_a_lost_move` | It requires a refusal beside 0.3.0, and its old result after the upgrade. It now runs on every scripted seed, and permits no stated limit. |
| `create_node_report` in `plan_tests.rs` | Its nodes support cluster version 4, which a skip by time now needs. No assertion changed. |
| The former `known_issue_` tests | Each requires at least its old result, with two exceptions that remain known issues: an unrecorded restart without heads, and a later operator of 0.3.0 before version 4. |
| `known_issue_keeps_a_seal_that_the_records_refused` | It would also have failed as expected without any seal. It now requires one. |

Eight new `known_issue_` scenarios passed in a run without their triggers: the four `restore_covers_a_mark_*`, the two in `forced_moves.rs`, the clone on copied stores, and the change refused before version 4.
Only the unreleased version's golden log changed.

## Checks that earlier releases loosened

| check | verdict |
|---|---|
| `moves-stalled`, `moves-take-over` | Restored: a restore must succeed at once. Both passed with seed 1. |
| Step "one region" | Stricter for safety than its first form: the reverted majority must not sign. It accepts `--nothing-lost` only if the status advises it, as [the manual](../docs/operating/recovery.md#a-replica-restarted-while-another-is-down) states. It passed with seed 1. |
| `COMMIT_LAG_S` | It stays at 0.25 s. A follower can answer before the leader logs that commit. The heads do not close this gap for a copy under load: their marks have moved beyond its log, and prove nothing (H6). Three histories with 37 restores also passed with 0 s, but no rule guarantees that. It exempts no reused leaf, and no backup. |
| Voided bindings (2 s, and "The exemption, narrowed"), and the skip after a crash during an upgrade | Only release 0.2.0 has these exemptions now. |
| The three steps that changed with heads | They stay: a replica votes only with its store. |
| The other six replacements for reservation stores | Each follows the manual. The skip after a crash has been forbidden again since heads, and the control must still find reuse. |
| The flood test | Restored: both teams share a connection. |
| The client's balancing and silence | Restored: they also send small calls, whose imbalance is bounded by one run. The exact counts for long calls remain. |
| The metric of a store's certificate | It exists only with TLS, and `store_certificates.rs` requires it there. |
| The metric of an unretired store | It exists only with such a store, and `recovery_moves.rs` requires it there, with the alert's labels. |
| An exhausted key's filter | One loaded filter is the precondition. Every replica must have none afterwards. |
| The overload model's 250 ms | It equals the signer's `REFUSAL_DELAY`, for which the HTTP layer holds that refusal. |
