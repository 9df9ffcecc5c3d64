# The deployment's files went wrong during and after a change of the replicas

**Found by** a model-made test of the operator's tools on release 0.5.0.

| how it showed | cause | fix |
|---|---|---|
| After a growth or an exchange, a restore onto new machines put four of six heads, or three of three, into another region's store. The loss of one region then stopped signing. | The new addresses took the free slots in order, but those slots no longer followed the order of the regions. | A new address takes a free slot of its region. If several regions are renamed too, the command asks for the slots. |
| The same happened with stated slots and a copy of `authority/` from before the change. | That copy lacks the heads' stores, so their order in the spec decided. A restore moves each head to the store that the files name. | `cluster init` asks for `head_stores` if the spec has a slot that the authority never had. |
| `cluster apply` revoked a signer that `cluster init` had added while it waited, and gave a removed one a new certificate. | It writes the spec that it read at its start. | `cluster init` and `cluster replace` refuse the directory while it runs. It can be stopped at any step. |
| After a refused or killed command, `cluster init` revoked every certificate, and printed its ordinary advice. Signing stopped for 16 s while the files were copied. | The earlier command had saved the new series, so the later one saw no change. | Each command reports the series while a node of the spec has a certificate of an earlier one. |

Letting a restore keep the heads where the store records have them would fix the second case without a question. It was not built, since the claim of a head and its transfer are one step of the restore.

**Cost.** None, except the two refusals.

**Tests.** `new_address_takes_a_slot_of_its_region`, `old_authority_needs_the_stores_of_the_heads_and_reports_its_new_series` and `refuses_other_commands_while_a_run_waits`.
