# A restore dropped or exhausted keys without need

Found by model-made tests of the restore tools, on release 0.3.0.

| symptom | cause | fix |
|---|---|---|
| A skip by time dropped a key unnamed, although its receipt listed it | Only the records named missing keys | The receipt's keys count too, by their IDs, unless an earlier restore of this history gave them up |
| After an interrupted skip by time, a true `--stopped-at` was refused | The receipt's time counted as activity | It does not if most records still have that restore as pending, and no head has an entry of it. Otherwise the error names the receipt. |
| A key was confirmed before the records had it, so a restore dropped it unnamed | A resubmitted creation was answered from the applied state | The replica declines it until it has read the key in most records |

Tests: `tests/simulator/time_skips.rs`, and `resubmitted_key_creation_waits_for_the_records`.

## Open: a restore between a move's retirement and its fill

It still needs the skip by time. The retired ceilings are current only if the destination never came into use, and a destination that was never filled looks like one that was used and then emptied.
Ceilings rise before the first head moves, so the heads do not tell the two apart either. Trusting the retired records would therefore let two emptied stores and a wrong `--stores-intact` reuse leaves, which is refused today.
A fix must claim both sets of stores, and should mark the old records before the first ceiling rises in the new ones. It was designed only this far, and not built.
`known_issue_restores_with_intact_stores_between_retirement_and_fill` shows the case.

## Open: false assertions

If every disk, store and running node went back, they are byte for byte what they would be had the ledger stopped at that moment.
A command that accepts a true `--nothing-lost`, `--stopped-at` or receipt there must accept the false one, so only surviving evidence can narrow these cases. Two more kinds now count:

- `--stopped-at` is refused if a head was written later.
- A restore covers only the answers up to its `--stopped-at`, so a signer that returns with a later one seals the ledger. Before, it was ignored.

The `known_issue_*` tests in `time_skips.rs` show what remains.
