# The models of the generations

A recovery without the stores starts a generation, which signs only in its own sector of each key. The first draft had a model of the sectors and of the upgrade.
It only argued the seal, an interrupted recovery, and keys that are created or imported later. `crates/leafsign-testkit/src/model/generations/` now has all of them, and they corrected the draft in seven places.

## Results

Each model is searched exhaustively. The counts are distinct states, from one run; the larger bounds are the ignored tests.

| model | default bounds | states | larger bounds | states | mutants | limits |
|---|---|---|---|---|---|---|
| `sectors` | 3 generations, 4 trees, 2 recoveries, 1 restore, 1 backup; created or imported; a copy of all stores | 38,907 | 2 restores, 2 backups | 1,150,799 | 10 | 3 |
| `claims` | 3 stores, 2 cold starts, 2 raises; repeated numbers, or 2 lost stores | 64,341 | 3 cold starts | 1,694,685 | 5 | 1 |
| `upgrade` | 3 stores, 2 restores by either release; a minority write or a move | 243,803 | 3 restores, 2 minority writes and a move | 15,615,040 | 10 | 1 |
| `seals` | 3 entries, 1 backup, 1 rollback, 2 cold starts | 37,331 | 4 entries, 2 backups, 3 cold starts | 7,655,679 | 10 | 2 |

Every mutant has a `catches_*` test with a counterexample, and every limit a `shows_limit_*` test. In the first three models no head stops a history, so the old cluster signs for ever.

## What the draft had wrong

| draft | failure | rule | mutant |
|---|---|---|---|
| A restore adopts the stores' generation. | One store of generation 1 and one that went back to generation 0 pass for a majority, with a stale ceiling. | Restores and raises count only records of their own generation. | `RestoreCountsEarlierGeneration`, `RaiseCountsEarlierGeneration` |
| A restore takes `recovery_start` from the highest revision, which the records do not have. | Merged like a ceiling, a start that one store holds replaces an accepted one. The minimum fails too. | The record has the start with the epoch that wrote it, and the highest epoch wins, also over a start that the data has logged but not enabled. | `RestoreTakesHighestStart`, `RestoreTakesLowestStart`, `RestorePrefersLoggedStart` |
| A move writes the state's keys. | An old backup brings back a key whose start the move dropped, and it gets another one. | The state keeps the starts of absent keys. | `MoveDropsStartOfAbsentKey` |
| A recovery merges the records that it replaces. | It takes a start that no majority accepted, and that generation 0 then passes. | A later generation uses only starts that its data has enabled, or that its own records hold. A key without one never signs. | `RecoveryTakesRecordedStart`, `ChoosesStartInLaterGeneration` |
| A restore refuses ceilings below those of its data. | An earlier restore skipped to a ceiling that only one store held, or rounded it up. Intact stores are then refused, which costs a generation. | Only a ceiling that a raise has logged counts, and only within one generation. | `ComparesSkippedCeiling`, `ComparesCeilingsAcrossGenerations` |
| A recovery ends the seal's flag. | A second cold start from a backup before the seal signs without the suspect mark. | The record keeps the seal with its generation. It refuses restores of that generation, and marks the keys of all data up to it. | `RecoveryClearsSeal`, `SealRefusesLaterGeneration` |
| An existing key gives up the last eighth above its ceiling. | Two upgrades of one key, as on copied stores, choose different sectors. | Up to three quarters of its capacity, the key gets the sectors of a new key. | limit: `shows_limit_of_stores_from_before_the_upgrade` |

## Repeating an interrupted recovery

The operator often cannot tell whether a recovery has finished. Running it again with the same number is safe on the same stores, since it skips to the ceilings that its claims replace.

It is not safe once a store was lost too. The first run claimed stores A and B, and signed. B is emptied and A is unreachable, so the second run finds B and C empty, and starts the sector again.

A variant that claims every store survives this loss (23,793 states). It was rejected, because a recovery must work while a region is gone, and it still fails after two losses.
So that case belongs to the limit that a number is used twice: after any loss of a store, or on other stores, the operator takes the next number.

## A mistake in the model

The first `seals` model accepted a restore of the lost history's own backup on stores that had gone back, and then missed its seal.
The product refuses that, because the heads lack a committed entry (S7). The model now has that rule.

## What the simulator added

The simulator runs the product under the same faults: a second cluster beside the old one, clones on copied stores, interrupted recoveries, later keys, and backups of any age.
Its checker fails a run in which two generations lease one leaf, whatever else is exempt. Review, scripts and seeds found four bugs that the models could not have:

| bug | cause | test |
|---|---|---|
| A restore resumed below leased leaves. | A repeated recovery read the stores, the first run then signed, and the second one's claim replaced its records as if they were empty. The model's claim always kept the ceiling; `ClaimLowersCeiling` now shows why. | `late_claim_of_a_repeated_recovery_lowers_no_ceiling` |
| A restore with intact stores needed a generation. | The code that finishes an interrupted move's fill was deleted with the forced moves. It is back, and takes no record of another generation for a placeholder. | `restores_with_intact_stores_between_retirement_and_fill` |
| The same, in a move to one of the old stores. | That store gets no placeholder. If it held every head, nothing named the other retired records. A retired record now names its own set. | `restores_during_a_move_to_one_of_the_old_stores` |
| The old cluster advised a further generation. | A signer's mark of a later generation is above every head, which looked like a rollback of the stores. | `mark_of_a_later_generation_stops_the_old_cluster_without_advising_another` |

Three seeds reported a reuse within generation 0, each after several rollbacks of everything. That is the stated limit, but the checker had recorded only the branch of the last commit as lost.
A snapshot can be on a branch that an earlier rollback has lost, so it now records every branch that the new history lacks (`exempts_a_rollback_to_a_branch_that_an_earlier_one_lost`).

Without the lineage, a restore no longer detects an earlier unnoticed rollback once the stores' history has passed the lost positions. Those sequences are the `shows_limit_*` tests of `divergence.rs`, and their reuse stays within one generation.

## What is only argued

- The composition of the four models with `heads` and `records`. The simulator runs the composed code.
- `sectors` treats a set of stores as one record, and `seals` has one node with one mark.
- `upgrade` has one later generation, and checks that all enabled starts are equal instead of the sectors after it.

## What was removed

The models of the skip by time, the timeline, the lineage, the retirement of old stores and the switch to heads went with those mechanisms.
`cold_start` keeps the rules of the earlier `restore` model that do not depend on time: S7, the rounding to a lower tree, the ceilings of absent keys, and S10.
