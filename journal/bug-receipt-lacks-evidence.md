# The operator's files did not refuse a lost seed, or a number on other stores

**Finder.** Model-made reviews of the fixes for repeated imports and repeated generations.

**Symptoms.** Both follow the loss of the stores.

- A generation named a lost key from the receipt, and then accepted an import of its seed with another height. The two imports' sectors overlap.
- An interrupted `recover --stores-lost` was accepted again with its number on other stores. The first stores kept a claim, from which a restore could start the same generation. This was found by reading.

**Cause.** A receipt had only the keys' names, and only a finished run wrote one.

## Fix

A receipt has each key's IDs in the store records, also those of the keys that its restore has lost. A model-made test found that the first version omitted those. The command sends those of all receipts with the request, and the restore records the unknown ones as lost keys. The existing check of imports then refuses their seeds.

The plan carries the IDs of up to 10,000 keys. With 100,000 it already fills most of one frame, so the command then reads them from a checkpoint. A first version always did that, but a partial copy serves no checkpoint.

The coordinator refuses a number whose claim a replica has seen, unless the configured stores show it. That alone would rarely help: other stores need a restart, and a replica keeps its vote only in its head. So the command also notes the stores in a claim file, before its first claim.

**What remains.** Without those files, on restarted replicas and other stores, the second run has the inputs of the first. That is the limit of a number that is used twice.

## Cost

A later restore of older data asks to accept the loss of those keys again.

## Tests

`refuses_the_seed_of_a_key_that_only_a_receipt_lists` was a known issue. The number has `interrupted_recovery_is_not_repeated_with_its_number_on_other_stores` and `claim_that_a_node_has_seen_lets_only_its_own_stores_repeat_the_number`.
