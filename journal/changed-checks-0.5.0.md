# Changed checks of release 0.5.0

## Calls, marks, the signer's start, the stores and the single version

This review is model-made, and independent of the changes. It compared the changed or removed tests of these areas with those of 0.4.0.

| tests | verdict |
|---|---|
| `signer_refuses_a_revoked_replica_before_it_reaches_another` | Stricter: the revoked replica now calls itself ready, and must get no frame except heartbeats. |
| Three tests of the signer's clock gap, and `follower_waits_for_the_repair_of_a_retried_binding` | Same assertions. Their set-up waits for the second replica, which a signer now needs. |
| Both `accepts_new_calls_*` tests | Stricter: they run on the whole state, and also deliver copies. |
| `refused_requests_do_not_grow_a_full_ledger`, `shows_limit_of_an_attempt_that_arrives_after_its_retry_was_refused` | The same assertion, and exact counts of leaves in both histories. |
| The bucket's request count, the denials, the refused URLs, the resolver and the placement of heads | As strict. Each follows a documented change of behaviour. |
| Two tests of interrupted moves | Same crash points. Their layout is now refused, so two stores refuse only writes of the record. |
| `elects_a_leader_once_confirmed_although_the_highest_log_cannot_reach_the_stores` | It required wrong advice. Its timing is unchanged. |
| `reports_no_lost_heads_after_a_store_outage` | Narrower: a unit test of the cause replaces a whole seed, which no longer replays. |
| `sends_no_more_files_after_two_consecutive_timeouts` | As strict: it fails on a build that makes a second pass after the timeouts. |
| `confirms_no_copy_of_a_failed_change` | **Weakened** to "any error". It requires one error code again, now `unavailable`. |
| Tests that moved from version 3 to 4 or 5, `changes_paths_under_load`, and the stores' formats | Same assertions. |
| Tests that need a running replica below version 4, or a signer of 0.3.0 | That state is gone. Five were read in full, and the others judged by their names. |

Not compared: the scripted Raft tests, the simulator's removed exemptions, and the tests that moved to the migration, the archive or the generations.

### Faults on real processes

| fault | result |
|---|---|
| Copies of answered freezes after a failover, clocks 90 s ahead and corrected, two restores and a generation | No effect, and each new call was decided. |
| The same across each step of the upgrade from 0.4.0, after clocks 10 minutes ahead, and a restore of version 4 | No effect. The signer and the CLI of 0.4.0 kept working. |
| A rollback of the replicas and the store, with one signer as the only witness | Sealed with a tagged mark, also after the signer's restart, and with an untagged one if the data is from before the upgrade. |
| The same with an untagged mark at version 5 | **Bug, fixed:** `recover --nothing-lost` succeeded ([marks](authenticated-marks.md)). |
| A signer starts with one replica down, and another's clock 14 s behind its own | **Bug, fixed:** it never served, although that of 0.4.0 does ([revocations](bug-revoked-certificate-works.md)). |
| PostgreSQL servers exchange addresses before a refill, a move and a restore | No row of a wrong server changed, and each command succeeded once the names followed. |

Two more bugs were found by reading, and reproduced on the state alone. Both need two restores with the same tag ([calls](call-clock.md)): one is fixed, and one is open.
The full ledger's unlogged refusal was read, and ran only in the simulator. A signer that reaches just one replica does not start, unlike that of 0.4.0; that is the price of the rule for revocations.
