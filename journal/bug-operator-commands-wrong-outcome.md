# Operator commands reported the wrong outcome, or could not be repeated

Found by model-made tests of the restore tools and of storage, on release 0.3.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| `recover --restored` failed after 20 s while the peers copied the backup. It took effect, and its new admin token was never shown. | The replica had a fixed timeout, and only a success printed the token. | The replica answers once the epoch serves or is sealed, so `--timeout` decides. An unknown outcome prints the token too, on standard error. | `restore_waits_for_the_copies_until_its_timeout`, `restore_that_times_out_prints_its_admin_token` |
| After Ctrl-C, `cluster restore` refused its own files. | It refused any file. | It writes `unfinished-restore` first, and replaces the files beside that one unless a replica has added any. | `replaces_only_the_files_of_an_interrupted_restore` |
| A long backup was not recorded. | The replica answers "unavailable" while it looks up an entry that has left its memory. | The command retries for 10 s. | `records_a_backup_whose_checkpoint_has_left_the_log_in_memory` |
| An empty replica refused `move-stores` with "finish the upgrade". | It judged the request by its empty state. | It leaves moves and refills to the other replicas. | `empty_replica_gives_no_final_answer_to_a_move` |
| With a backup from before the stores were replaced, the status asked to repair the old ones. | The diagnosis used only the heads that the log names. | If those fail, and most configured stores have a later generation and heads beyond the log, it advises the restore. | `status_names_the_restore_of_data_from_before_a_store_replacement` |

The manual's repair of a segment was refused if `LEAFSIGN_OPERATOR_CONFIG` was set. The manual and the error now say to unset it.

**Cost.** If a restore or a bootstrap never serves, the command reports that after `--timeout`, not after 20 s.

## A move of heads reported success early

`move_continues_after_a_crash_of_every_replica_in_each_step` failed once on a loaded machine: its first `move-stores`, which changed only `head_stores`, had returned before any head moved.
The command accepted a head in any store of the spec. By reading, statuses from before the move's first entry satisfied that. It now requires each head in its own store (`status_from_before_a_move_of_heads_does_not_end_the_wait`).
