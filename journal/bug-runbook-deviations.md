# The status and the runbooks misled the operator

Found by a model-made test that followed the runbooks literally, on real processes.

| symptom | cause | fix | test |
|---|---|---|---|
| "signing needs a majority of the reservation stores", with two of three working | Any store's fault explained an unavailable ledger | Only a failed majority of the stores or the heads does | `status_reports_no_lost_store_majority_for_one_failed_store` |
| The advice for a revoked certificate was to repair the network | It ignored the links' errors | It names the revoked end | `running_cluster_takes_the_files_of_a_restored_authority` |
| After a restore of data from before a move, the correct configuration was called outdated | It was compared with the old log | No warning if most configured stores have a later generation | `status_names_the_restore_of_data_from_before_a_store_replacement` |
| `--dry-run` needed `--abandon-replica` | It sent the request that precedes a real restore | It plans without the missing replicas, and names them | `restore_without_a_replica_needs_its_name` |

"Restore from a backup" also omitted the current `ca.pem`. [Two other deviations](bug-recovery-does-not-end.md) were in the refill. The fixes have no cost.
