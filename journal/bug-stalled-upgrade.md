# Faults stalled the upgrade from 0.2.0

Found by model-made tests of the operator's tools, on release 0.3.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| With one of three replicas upgraded, a crash of all sealed the ledger, and the advised `recover --nothing-lost` timed out. | A cold start of 0.2.0 needs a promise from every replica that reports, and the upgraded one gives none. | It stops reporting while a majority of 0.2.0 holds every commit that it knows. To them, that is a partition. | `partly_upgraded_cluster_resumes_after_a_crash` |
| A store died before the last replica had a head, and `move-stores` answered "finish the upgrade". | A move needs cluster version 3, which needed every head. | The leader gives that slot a voter ID that no process has, so no snapshot of 0.2.0 counts, and then switches. | `moves_a_store_that_fails_during_the_upgrade` |
| With five replicas, 0.2.0 refused the new `config.toml`. | `cluster init` added `head_stores`. | A rerun adds it as `head-stores.toml`. A new `config.toml`, or one that has the field, keeps it, since 0.3.0 reads no other file. | `one_of_five_replicas_returns_to_0_2_before_the_version_rises` |
| Found by a model-made test of these fixes: the store of an upgraded replica died, and the status and `move-stores` advised finishing the upgrade. That sealed the ledger. | A replica that leaves 0.2.0 gets a new ID, and the one remaining voter cannot promote it. | While the majority needs every voter, the status warns against a restart, and advises returning that replica to 0.2.0 and upgrading it last. | `advice_finishes_the_upgrade_after_the_store_of_an_upgraded_replica_fails` |
| Only a restore then resumed signing. | `recover --nothing-lost` needed every head. If the dead store's head completed a majority, the replicas waited for it indefinitely. | It skips to the ceilings, so it claims a majority, as a restore does. After `max_pause_ms`, a majority with heads no longer waits for a failed store. | The two `nothing_lost_finishes_the_upgrade_*` tests |
| `move-stores` and the status advised copying only `config.toml`. | The advice predated `head-stores.toml`. | Both name the whole directory. | `moves_a_head_between_the_same_stores` |

Each test failed before its fix.

**Cost.** The cold start of 0.2.0 skips each key's reserve, as it always does. If a store fails for 1.5 s once all replicas are upgraded, the version rises without its heads.
`recover --nothing-lost` cannot check its assertion against the head in a failed store.
A replica that returns to 0.3.0 ignores `head-stores.toml`, and the status warns of its configuration.

**Open.** If all replicas stop after the second one has left 0.2.0, and before its head is a voter, neither release has a majority: `known_issue_resumes_after_a_crash_while_neither_release_has_a_majority`.
`recover --nothing-lost` ends that. Release 0.2.0 commits without a store write, so to every node this crash can equal a rollback of two disks by under a second, which loses bindings. This release asks instead of guessing.
