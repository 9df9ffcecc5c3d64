# A restore dropped or exhausted keys without need

Found by model-made tests of the restore tools, on release 0.3.0.

| symptom | cause | fix |
|---|---|---|
| A skip by time dropped a key unnamed, although its receipt listed it | Only the records named missing keys | The receipt's keys count too, by their IDs, unless an earlier restore of this history gave them up |
| After an interrupted skip by time, a true `--stopped-at` was refused | The receipt's time counted as activity | It does not if most records still have that restore as pending, and no head has an entry of it. Otherwise the error names the receipt. |
| A key was confirmed before the records had it, so a restore dropped it unnamed | A resubmitted creation was answered from the applied state | The replica declines it until it has read the key in most records |

Tests: `tests/simulator/time_skips.rs`, and `resubmitted_key_creation_waits_for_the_records`.

## A restore between a move's retirement and its fill

It needed the skip by time, with every store intact. After a failed move back, the two sets of retired records even named each other.
The retired ceilings are current only if the destination never came into use, and a destination that was never filled looked like one that was used and then emptied.

A move now first writes a *placeholder* to each new store. So a destination that refuses writes is refused before anything is retired, and an unfilled store differs from an emptied one.
A restore on the destination then finishes the fill, with `--stores-intact`. Each of its stores must hold a placeholder, an earlier record or the fill, and most heads must exist.
The ceilings come from a filled store, or else from a majority of the old records that is retired in favour of this set.

Marking the old records before the first ceiling rises was rejected. It makes the ceilings depend on the old stores after the fill, and a restore on the destination would have to mark them too.

The cost is one more write to each new store. A move that 0.3.0 began has no placeholders, so it is covered only if the destination had earlier records.
A restore finds the old stores through the placeholders and the heads' URLs, so it misses those without a head if the destination is a subset of them.

Tests: `tests/simulator/interrupted_moves.rs`. The model `records` now requires a possible restore at every point of a move, and has a mutant for each rule.

## A false seal after a restore without most heads

Found by reading. If only a lagging head was left, the restore covered the answers up to that head's time, and a signer that returned with a later one sealed the ledger.
Without the marks of a majority, the restore now covers every answer until its own time: the records bound those leaves. Test: `restore_without_most_heads_covers_a_signer_that_returns`.

## Open: false assertions

No fix exists where the evidence is gone. For each assertion, these two histories leave the same bytes on every disk and store, and in every node that answers:

| assertion | true in | false in |
|---|---|---|
| `--nothing-lost` | Every node stops at time T. | It runs on after T; every disk and store then returns to T. |
| `--stopped-at T` | The ledger stops at T, and its disks and stores are lost. | It runs until later, and they are lost. |
| the receipt | Restore 1 is the last, and everything is lost. | Restore 2 follows, its receipt is mislaid, and everything is lost. |
| `--diverged-at T` | A clone is taken at T, and elects a leader. | It is taken earlier; its last mark has the same position and time, and a hash that nobody can check. |

A command that accepts the true assertion must accept the false one. Refusing both leaves no recovery. So only surviving evidence can narrow these cases, and these kinds now count:

- `--stopped-at` is refused if a head was written later. A restore covers only the answers up to that time, so a signer that returns with a later one seals the ledger.
- `--diverged-at` is refused if it is after the log's end or the other history's last answer. Before, a future time shortened the skip to nothing.
- The command refuses to ignore a later `receipt-*.json` beside the operator's file or the given receipt.
- A record of an epoch after the receipt's stands for the missing receipt: the skip extends its ceilings from that epoch's start.
- A stale `--receipt` no longer replaces the later line of a lost key in the new receipt.

The `known_issue_*` tests in `time_skips.rs` show what remains.

A majority of replicas that still run 0.2.0 cannot be fixed either. They commit and answer without a store write, and need no message from an upgraded node, so no new code runs between a snapshot and the reuse.
`known_issue_partly_upgraded_cluster_signs_only_after_a_store_write` shows such a signature.

A later model-made test interrupted two skips by time, the second before its receipt, and a true `--stopped-at` was refused again. The second claim had replaced the first in the record,
which now lists every claim since a leader wrote it (`accepts_a_stop_time_after_two_interrupted_restores`).

## Advice beside replaced stores

A model-made test of the operator's tools emptied two stores, replaced all three, and restored an earlier backup. The status advised the skip by time, which exhausted a key, although the configured stores were intact.
The diagnosis had counted the missing heads in the stores that the backup names. Proof from the later stores now takes precedence (`ignores_emptied_stores_that_a_later_history_has_left`).
The same test found that a refusal omitted a move's destination if the move had kept the first store (`refuses_every_recovery_on_retired_or_silent_stores`).
