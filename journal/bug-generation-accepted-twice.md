# A generation's number was accepted although the seal named it

**Finder.** A model-made test of release 0.5.0 noticed that the status of a sealed ledger forgot the later generation. A model-made study of that find then showed the reuse.

**Symptom.** Generation 1 signed on other stores. One replica of generation 0 started once on a disk of generation 1, which sealed its ledger, and returned to its own disk. Without the receipt, `--stores-lost --generation 1` was accepted again, and 200 of 200 signatures reused a leaf.
A plain restore was accepted too. It let the replaced ledger sign again, and erased the seal.

**Cause.** The search for the highest generation read the data's epoch, the nodes and the stores, but not the seal.

## Options

| option | result |
|---|---|
| Count the seal | Not enough. The plain restore uses the same search, so one stray disk would then always cost a generation. |
| End the seal when that replica leaves | Rejected. A successor that runs and one that has stopped leave the same disk. |
| Keep the number in `lost_mark`, which release 0.5.0 already stores and merges | Rejected. It merges by the maximum, so a later generation would hide a real lost mark of this one. |
| Count the seal, and let the operator abandon that generation | Kept (G5). |

The restore needs `--stores-intact --take-over`. `--take-over` alone is often passed for another reason, and whoever started the other generation believed these stores lost.

The restore clears the seal, so the number goes to the state and to the store records. The records carry it to a restore of an older backup, and the state carries it past the loss of the stores.

A claim can seal a ledger too, and must not use up the number. So a seal does not count as a started generation while a quorum of the records holds only that very claim.

Marks of the abandoned generation outrank every mark of this one, and the nodes pass on only their highest mark. To ignore them at the leader would have hidden real lost marks behind them. So each replica drops them on arrival.

## Cost

Cluster version 6 gets one decision and one byte of state. A store record gets one more byte, only after a generation was abandoned, which release 0.5.0 ignores.
`cluster status` does not show an abandoned number. The audit log and the refusal of `recover` do.

## Tests

`refuses_the_number_that_only_the_seal_shows` fails with the mutant `IgnoresGenerationOfSeal`. The other tests of `unfinished_generations.rs` cover the way out, and `ledger_abandons_the_generation_that_sealed_it_and_keeps_its_number` runs it on real processes.
The abandonment has no model of its own. It is a restore on the old stores beside a later generation, which `model/generations/sectors.rs` has for a ledger that knows nothing of that generation.

## The first version of the fix hid rollbacks

A model-made review found this before the release. A replica keeps one mark for all its signers, the highest. A mark of the abandoned generation replaced another signer's proof that the stores were rolled back, unless the replica's own data had the abandonment. `recover --restored` was then accepted, and 100 of 100 leaves were reused.

A restore is now refused while any replica reports a mark of a later generation, as in release 0.5.0. Keeping one mark for each generation would need no step of the operator, but would change the peers' status message.

Tests: `mark_of_an_abandoned_generation_hides_no_rollback_from_a_restore_of_older_data`, `mark_of_an_abandoned_generation_hides_no_rollback_that_only_the_peers_have_seen`

The same review found that release 0.5.0 dropped the abandoned number from the store records, when it restored an older backup on them. Such a record now has a version that it refuses.
Moving a signer's mark aside can remove the last evidence of the generation, and the restore then recorded no number. `--abandon-generation N` names it (`abandons_a_named_generation_that_nothing_shows`).
