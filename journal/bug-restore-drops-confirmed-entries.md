# A restore dropped confirmed entries that a disk held

Found by model-made tests of the restore tools and of VM snapshots, on release 0.3.0.

| symptom | cause | fix |
|---|---|---|
| A revocation that all three disks held was undone | Only a later entry or a node's mark showed a commit | The restore applies the commit rule to the heads. From the remaining entries it repeats revocations, freezes, named suspensions, deleted login rules and suspect marks. |
| Two replicas went back, and the advised restore erased the third, which had everything | A missing replica was only listed, and one with another clock counted as missing | A missing replica must be named with `--abandon-replica`. One that answers the coordinator or the command with a higher log cannot be. The status advises reconnecting it, and compares clocks with the operator's. |
| After an interrupted refill the status advised a restore | Every claimed head counted as a restore's | The diagnosis reads the records, and advises the refill unless one rules it out |

Keeping whatever most heads are at or beyond was rejected. A mark beyond the log may be of another history with the same ballot, after a memory revert.
The kept binding would then be uncommitted, and its retry would sign with a leaf that the other history has used.

So one case is open: a binding in a snapshot's last entries is dropped if the heads have moved on and no node's mark names it. Its retry gets a new leaf, and none is reused.
No restore can do better, since these two histories leave the same log and heads that differ only in a hash:

1. The snapshot is taken after the entry is committed and answered. The ledger runs on.
2. The snapshot is taken after every disk has the entry, and before any head does. All replicas return to an earlier memory snapshot, and bind that leaf to another request in the same ballot. The ledger runs on.

A head has a fixed size, so it cannot prove every earlier entry. Logging each commit before its reply would not do either: the disk that survives can hold the entry without that record.
The model `restore::kept_history` has both results, as `shows_limit_of_overtaken_log` and `catches_mark_beyond_log`.

Likewise, a backup and the stores are the same whether or not a token was created and revoked after it. So the restored ledger accepts that secret as new, if an admin submits it.
Keeping every revocation in the record was rejected: each raise of a ceiling rewrites the record, and revocations never expire.

A restore also trusts the ceilings only if every store answers with the record, or with `--stores-intact`. A majority of one stale and one rolled-back store lacks a ceiling.

## Cost

A restore without every replica, or without every record, needs one more option.

## Tests

`tests/simulator/kept_entries.rs`, with `known_issue_restore_keeps_the_last_binding_of_a_snapshot` and `known_issue_restore_refuses_a_secret_that_the_lost_history_revoked` for the open cases.

A later model-made test abandoned a replica with a higher log behind one broken link: it heard a majority, but not the coordinator. The command now compares the highest log
with what each possible coordinator hears, and with the actual one's log before it commits (`finds_a_higher_log_behind_one_broken_link`).
