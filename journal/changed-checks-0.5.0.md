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

## Models, recovery plans, unit tests and the independent check

This review is model-made, and independent of the changes. It read the differences from 0.4.0, and ran no test.

| tests | verdict |
|---|---|
| Models `timeline`, `lineage`, `retirement` and `switch`, and the receipts and clocks of `restore` | Gone with their state. Judged by their lists of mutants. |
| The rest of `restore` | `cold_start` keeps nine mutants and one limit. Three of the mutants cite rule S10, which `docs/internals/safety.md` no longer has. |
| Models `kept_history` and `records` | Moved or renamed, with the same bounds and mutants. |
| Plans: receipts, stop times, the refill of most stores, repeated ballots and marks after a seal | Gone with their state. |
| Plans: restores in any order, and stores that are empty or went back | As strict: they assert each generation's exact leaves. The sequence has three generations, where it had seven restores. |
| Plans: the dry run with a missing key, void bindings, and a second upgrade of 0.1.0 | Cluster tests cover them, in `recovery_key_losses.rs` and `upgrade/`. |
| `never_certifies_a_tree_again_that_release_0_1_0_certified_ahead`, and the restore of 0.1.0 by time | Gone: the keys of such a backup never sign. |
| `upgrade_gives_replicas_with_different_known_commits_the_same_state` | No direct replacement was found. |
| Consensus | Stricter: H10 always applies. The removed test of its suspension went with that mode. |
| Reservations and state | The tests of the lineage, the timeline and recorded seals went with their state. Those of formats are as strict. `migration/void/tests.rs` replaces the two expected failures of damaged records. |
| The signer's core | Same assertions. Three set-ups advance 35 ms instead of 5 ms after a clock gap. |
| The client's three tests with signers of 0.3.0 | That state is gone, but **weaker**: no test checks that a change uses the `Leafsign-Operation` authorization scheme, which still protects it from a gateway that drops the header. `lost_reply_creates_no_second_token` covers the lost reply. |
| The independent check | Stricter: it adds `P1-sector`, and drops the exemptions for void bindings, cold starts and the skip by time. The permanent loss of two stores is left to `key-losses`. |
| `leader_whose_entries_do_not_commit_hands_over` | As strict if nothing commits. Otherwise **looser**: the 7 s start again once, at the first applied entry, so the total limit is 14 s. The fault lasts 15 s, so its end cannot make the test pass. |
| `grow_archive` | Same assertions. Each request still has 2 KiB of annotations, which now differ between requests. |

Not compared: the bodies of the removed models and of the lineage's, the timeline's and the recorded seals' unit tests.
