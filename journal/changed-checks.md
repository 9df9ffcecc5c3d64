# Review of the checks that changed with the fixes

A model made this review, and wrote none of the changes. It covers the tests, checkers, exemptions, timeouts and workloads that were changed or deleted
between release 0.3.0 (00a21e5) and commit 74ac50d, including the known issues that became regular tests. New tests were not reviewed. Most verdicts rest on reading.

## Loosened, and restored

| check | what it could hide | now |
|---|---|---|
| Simulator: `--nothing-lost` during the wait for a confirmation | A wait that never ends after any copied, emptied, damaged or altered replica. 2,460 seeds never needed that. | Only a lost or unpromoted head allows it. |
| Simulator: the cause of a seal | One cut link excused that wait for the rest of the run. | Only a fault of a store or a lossy network does, until one store timeout after its end. |
| Simulator: `TreeRecordLost` | A summary that the product itself corrupts on every replica. | It needs a randomly damaged file. |
| Simulator: schedule | Rollbacks of one store took an eighth of the seeds with copies. | 460 seeds instead of 400. |
| `unhealthy_leaders.rs` | A failure in the first seconds: the faults began after 4 s, not 1 s. | 1 s. |
| `never_answers_wrongly_and_heals_completely` | The test itself cut off the bytes beyond the archive's end. | A start of the archive must do so. |
| `liveness.py`: restarts | Without a seal, an election could take 45 s instead of 3 s. | The limit runs from the restart, or else from the confirmation. |
| `settles_revocation_after_lost_reply` (deleted) | A revocation whose retry has no identity. | `confirms_a_revocation_whose_first_reply_is_lost`. |
| `refill_works_between_a_move_and_its_rolling_restart` | A signature with empty stores. | It expects 503 again. |
| `move_does_not_finish_before_the_old_stores_are_retired` | Nothing showed that its search of the records can match. | It must match after the move. |
| `store_certificate_metric_follows_a_renewal` | It began with a certificate near its expiry. | The original case **fails**, and is a known issue again. |
| Simulator: `AlteredCountersBeforeVersion4` | It is narrower than the exemption of 0.3.0, but no test showed the wrong answer that it excuses. | That case **fails**, and is a known issue. |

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
