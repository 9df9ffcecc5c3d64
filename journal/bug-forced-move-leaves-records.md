# A forced move left valid records behind

Model-made tests of the restore tools and of memory snapshots found it on release 0.3.0. After `move-stores --stores-lost`, a restore with the old configuration skipped nothing and reused leaves.
The move retired no record, even where the stores answered. The restore read the old ceilings, and found current heads through the redirects.
A replica that resumed from a snapshot could also repeat an answered move, which had no precondition.

## Fix

- A forced move logs the stores that it leaves. Before the fill, each one that answers gets a retired record of the new generation. Every leader tries the others again every 5 s.
- A restore reads the record beside each head too, and refuses if any record has a later generation than those that it would trust.
- The log counts the answered moves and refills. The replica that receives a command adds its count, and the leader refuses any other.

Retiring only the stores that answer was rejected, since the others can return. The generation as the precondition was rejected, since a refill or a refusal does not change it.

A model-made test of this fix found two more cases:

- A refill or a restore on other stores retired nothing, with the same result. Every cold start now logs the stores that it leaves, and its first leader raises no ceiling before it has tried them.
- `--stores-lost` was ignored once a plain move to the same stores had stalled in its retirement, and signing stopped. It now forces that move.

A later model-made test restored a backup from before a move on third stores. The retirement overwrote the only records that named the move's destination, which stayed valid.
The leader now logs a record's successors before it replaces that record, and retires those too (`restore_from_before_a_move_retires_its_destination`).

## Names that were forgotten

Model-made tests of sequences of moves and restores then reused leaves in four more ways:

- A second restore discarded the log, which alone named a lost move's unreachable destination.
- So did one restore after a refill, if the backup's stores had been emptied.
- A store that both sets of a move share has no successor, so the retirement overwrote the destination's names.
- A skip by time on stores of a lower generation took the records of a higher one for retired.

Also, a plain move never retired a store that was down. Only the log kept the names, and a restore discards logs. Now the records keep them too:

- `known_urls` in each record lists its set and the unretired stores. Every write merges the names of the record that it replaces. Only a leader that has retired a store drops its name, and a placeholder drops none.
- The leader logs every unknown name in its own records, and in those that it retires. It reads its own only from cluster version 4 on, and between moves, since a restore can finish a move from the old records.
- A record from before the latest skip by time is retired whatever its generation, under a higher one.

A new generation for every skip by time was rejected: its claim would treat intact records as empty. A list that only grows was rejected: every restore would wait for each store that was ever switched off.

A plain move now ends with placeholders in the old stores. They lead a replica on an old disk to its current head,
so `waits_for_the_absent_replica_after_the_rollback_of_a_retired_store` cuts them off to reach the stale head. Its assertions and its mutant are unchanged.

## Changed credentials

A model-made test of the retirement changed `credentials_file` as the manual says, deleted the old file, took a backup and restored it on other stores. The old stores were healthy but never retired, and a restore on them reused leaves.
The log kept the first URLs. A replica substituted its configured URL, but only while its configuration named that store.

The leader now logs its configured URL once that has returned a valid record, and the next write copies it to the records. So a mistyped URL replaces no working one.
It does so between moves, from cluster version 4 on. Logging it in `move-stores` was rejected, since the manual requires only a rolling restart.
Each change costs up to three log entries and writes of the record. A replica whose configuration does not name the store follows the logged URL, and needs its files.
`tests/simulator/store_credentials.rs` has a restore and a refill.

That left URLs that are outdated in a backup, before cluster version 4, or during a move. The cause was that a recovery took a store that denies access for lost.

- A cold start with `--stores-lost` now reads every store that its leader would retire, also those that only a record names. It is refused, before any claim, while one denies access.
- `--old-store` replaces a URL in the epoch's first entry. `--abandon-store` is for a deleted store, whose credentials are usually gone too.
- An unreachable store cannot be told from a lost one, and can return with other credentials. The status and a metric list it, and `cluster retire-store` logs a URL once that has returned the record.

Only known messages for an absent server, bucket or database count as a loss, so an unknown error refuses. `tests/stores/denials.rs` checks them on PostgreSQL and MinIO.
An option for every unreachable store was rejected, since `--stores-lost` asserts just that. A forced move has no such check: it commits through the old stores of most heads, with their configured URLs.
The `retirement` model has the URLs of the log, the backup and each record, and a mutant for each rule. The cold start waits for one failed request to each unreachable store, up to 5 s.

A model-made test of that fix reused 369 leaves. After a refill on other stores, it restored a backup from before the change of credentials. The log and the records kept one URL per store, so the backup's revoked URL replaced the working one.
Neither is always the later, so both now keep every URL of a store until it is retired. Each denied URL costs one request per 5 s until then. The model has the property `CURRENT_URLS_SURVIVE`, and the test is `restore_of_an_older_backup_keeps_the_recorded_urls_of_unretired_stores`.

The expected failure required a retirement without valid credentials, which no node can do. `restore_retires_stores_whose_credentials_changed_after_the_backup` requires the refusal, and then the retirement with the supplied URLs.
The simulator's stores now deny revoked credentials, as real ones do, and no longer ignore them. `recovery_on_other_stores_needs_the_current_urls_of_the_old_ones` runs the commands on MinIO.

## Gaps in the check of the old stores

A model-made test of that check reused 100 to 200 leaves in each of the first three cases.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A directory without permissions, or a database with `ALLOW_CONNECTIONS false`, counted as lost | Every error of a directory, and every `FATAL: database`, counted as absence | Only `ENOENT`, `EEXIST`, `ENOTDIR` and a database that does not exist do | `tests/stores/denials.rs` |
| Write grants that were revoked after a dry run passed | The check only read, and the client had cached its probe | Each attempt replaces the client, so it logs in and probes again | `recovery_on_other_stores_detects_write_access_revoked_after_a_dry_run` |
| A restore retired the heads that disproved its `--stopped-at` | Only the configured stores were compared with it | The check reads the old heads too, and refuses a time before any mark in them or the records | `refuses_a_stop_time_before_the_last_write_of_a_head_in_an_old_store` |
| A refill of a serving ledger ignored `--old-store`, with exit status 0 | Only a cold start reads the option | It is refused, and the error names `cluster retire-store` | `refill_of_a_serving_ledger_refuses_old_store_options` |

Rewriting the old record as the test of access was rejected, since a dry run must not change it. Each attempt now costs a probe and one more round trip per old store.
A directory on a failed disk, or one that the replica may not create again, needs `--abandon-store`. Access that is revoked between the check and the retirement shows only in the status.

## Records in the old stores

A model-made review of that check noticed that it used only the times in the old stores. In the simulator, a restore on other stores with a false `--no-earlier-restore` then resumed a key at leaf 1888, although leaves below 2748 were leased.

- The old records now enter the plan like the configured ones: their ceilings, the keys that the backup lacks, and the extension that replaces a missing receipt (`record_in_an_old_store_replaces_a_missing_receipt`, `names_a_lost_key_that_only_an_old_store_lists`).
- A placeholder has the ceilings from before the restore that wrote it. It now has that leader's latest skip, and a skip that neither a receipt nor a record covers is refused (`refuses_a_denial_of_the_restore_that_retired_an_old_store`).
- `lost_epoch` alone is no proof, since an interrupted restore writes it too, perhaps without a saved receipt (`accepts_no_earlier_restore_after_interrupted_restores_on_both_store_sets`). So the retirement writes a field of its own, `committed_time_skip`.

Such a restore now skips at least to the old ceilings, and can ask for `--accept-key-loss`.

A model-made test of the check also found these:

| Case | Fix | Test |
| --- | --- | --- |
| `retire-store` refused an empty store, so its denial stayed in the status | It adds the URL of a listed store. It writes no placeholder, since the record can return with its disk | `current_url_of_an_empty_store_ends_its_denial`, `retire_store_accepts_an_empty_store_only_if_it_is_listed` |
| After a suspect seal, a refill advised a plain restore, which is refused | It gives the seal's advice | `refill_after_a_suspect_seal_advises_the_skip_by_time` |
| No alert used `leafsign_store_unretired` | `LeafsignOldStoreDenied` | `alerts_test.yml` |

The warning of a deleted store that denies access remains: the log does not record `--abandon-store`, and that warning is the only sign of a false one.

## Heads in retired stores

A model-made test noticed that old disks on retired stores elect a leader before they seal. A cold start on other stores claimed no old head, and the retirement wrote only the records.
A leader reads those every 4 s, and commits without them. So replicas that resumed with the old heads' last entry committed until that read, and could bind their leased leaves, which the new epoch had used.

The retirement now writes the leader's ballot to every head of an earlier epoch in that store, which is the claim of H6. Only then does the store count as retired.
A move needs no claim, since most old heads hold its entry. A read of the records at each election was rejected: a resumed snapshot needs no election.
`resumed_snapshot_commits_nothing_on_retired_stores` forks the history with the mutant `KeepsRetiredHeads`. Each retirement takes up to two more round trips.

A model-made test of that fix moved back to the old stores, in another order, before the retirement's retry. A resumed snapshot then reused leaves.
The move removed its destination from the unretired stores, and the new heads had other addresses than the old ones. A cold start did the same, and claims only the heads that its configuration or a readable record names.
So it missed those in reordered stores without records, and those in an unreachable store that both sets share.

Now only the retirement removes a store from the list. For a store in use it claims the heads, and leaves the record. Every cold start but a bootstrap lists all of its stores, since a lost log may have listed any of them.
A claim before the move starts was rejected, since it covers no cold start. The three further `resumed_snapshot_commits_nothing_*` tests fail with the mutant `DropsEnteredStores`.
The first leader of a cold start reads every head address of its stores, and waits for one failed request to an unreachable one, which the status lists until it answers. Cluster version 3 has no such list.

The test of the move also showed that a destination was refused with the error of a read from before the command. The move now waits for its own read.

## Data of release 0.3.0

Cluster version 3 cannot log the stores, so a refill of such data, or a restore without one replica, retired nothing. A cold start that leaves stores now raises the version to 4 without waiting for a missing replica,
and is refused while a replica of an earlier release answers. Like any raise, it freezes the keys that share a seed. Listing the stores in the new records was rejected, since a leader of 0.3.0 removes that field.

The expected failure ran builds that support only version 3, which stand for 0.3.0 itself. Its replacement upgrades the replicas while the ledger is down, and also requires the later restore's refusal
(`cold_start_of_older_data_retires_the_stores_that_it_leaves`; on the real binary, `refill_of_data_of_release_0_3_retires_the_stores_that_it_leaves`).

## What no node can fix

Take a backup on the stores A. In one history the ledger then moves to B, and in another it does not. In both, A and every disk are then lost, and the operator restores the backup on C.
Every node reads the same bytes in both, and none contains B's URLs, so none can write to B. Data of 0.2.0 does not even name A.

Now every disk is lost again, and the operator restores on B. The backup and B are the same whether or not the restore on C happened. If it did not, this is the manual's ordinary restore after a move, which must succeed.
Only the operator knows the difference, and asserts with `--stores-intact` that B is current.

A model-made test of the upgrade from 0.2.0 found another such case. Store 2 fails, and snapshots are taken of store 0 and of most replicas. In one history the ledger is upgraded, replaces store 2, and signs. In the other, it stops at once.
In both, store 1 then fails, store 2 returns, and the snapshots are restored. Only 0.2.0 runs, and it reads the same bytes in both, since nothing could write to store 2. It resumes in the second history, and so reuses leaves in the first.
It also does if store 1 answers, since it takes the new format for a failure. Only never signing without store 2 would prevent both. The retirement covers a store that returns before the rollback.

A clone on copied stores shares no node or store with the original. The original's backup, receipts and stores are the same whether or not it ran, so `--stores-lost` skips equally in both histories.
Each skip by time in the clone adds a burst, so only the exhaustion of every key would cover it (`known_issue_skip_by_time_covers_a_clone_on_copied_stores`).

## Cost

A forced move needs cluster version 4, and waits for one failed request to each lost store. After a cold start on other stores, a missing replica of 0.3.0 returns only once it is upgraded. The leader polls a store that never returns, or was emptied before its retirement, for ever. Each later move and cold start waits for one failed request to it. Each change of the list takes one more write of the record.

## Tests

`tests/simulator/forced_moves.rs` runs each rule with and without its mutant, and the random schedule has the fault `ForceMove`. It also has each of the sequences above, which the `retirement` model searches exhaustively.

## A destination that the log does not name

A model-made test of the heads' claims reused 5 leaves. A skip by time from an early backup had lost the names of the old stores, a move entered them in another order, and a snapshot resumed on their heads.
Like a cold start, a move now lists every store that it enters (`resumed_snapshot_commits_nothing_after_a_move_to_stores_that_a_restore_forgot`).
The same test found that the status called a store in use "old" if it denied access (`calls_no_store_in_use_old`). The metric and its alert did too, and now use the same list.

## Heads that the retirement missed

A model-made review found these by reading. In the simulator, each of the first four forked the committed history.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| An old store without a record | The claim followed only a retired record | It follows any outcome of the record | `resumed_snapshot_commits_nothing_on_old_stores_without_records` |
| A damaged record or head | One failed object ended the attempt | It ends once every object is done or has failed | `resumed_snapshot_commits_nothing_beside_a_damaged_record`, `retires_an_old_store_with_a_damaged_head` |
| A released head, and another in an unreachable store | A redirect counted as no head | The retirement finishes the transfer, and claims the head | `resumed_snapshot_commits_nothing_with_a_released_head` |
| A refill of reordered stores at cluster version 3 | Only a left store raised the version | With `--stores-lost`, a head that changes its store does too | `resumed_snapshot_commits_nothing_after_a_refill_of_reordered_stores_of_version_3` |
| A false `--no-earlier-restore` passed | A placeholder proved a skip only if that epoch owned it | `committed_time_skip`, appended to the record | `refuses_a_denial_of_a_restore_whose_old_stores_a_later_epoch_retired` |
| A zeroed file in an old directory store refused `--stores-lost` | Its error counted as a denial | It counts as a loss, since no client can read that file | `distinguishes_a_denial_from_a_zeroed_file` |
| A model-made test of that fix zeroed `probe`, and the store stayed unretired without a warning | That error counted as a loss too | It is a denial, and names the file, which can be deleted | `zeroed_probe_does_not_make_an_intact_record_count_as_lost` |

A claim inside the release was rejected, since a snapshot may have read that already.
Each retry now reads every head address of an unretired store, not only its record. A store stays listed while it has a damaged file, or a reservation whose source fails.
A skip by time beside a running replica of 0.3.0 stayed at version 3, and so missed the heads of a lost move. It is now refused until that replica is upgraded (`restore_beside_release_0_3_claims_the_heads_of_a_lost_move`).
