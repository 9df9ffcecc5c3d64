# A restore dropped confirmed entries that intact disks held

## How it showed

Model-made tests of the restore tools, of changes of the replicas and of access control each found it on release 0.5.0.

- Every node was killed within a second of a reply, and the stores were lost. The new generation then lacked a key whose creation had returned 201, signed with a key whose required approvals were confirmed, and gave a retry a second leaf. The plan named none of that.
- A snapshot of all disks ended with a team's deletion, a required claim or an approved revocation. After the restore, the team signed again.
- A generation lost a key that the ledger had at an earlier restore, and did not name it. Release 0.4.0 had named it from the receipt.

No leaf was reused. The manual called the first case a limit.

## Cause

A restore keeps only entries whose commit something shows: a later entry, a running node, a signer's saved mark, or the heads. An idle leader logs its commit count only with its next entry, up to 4 s later, and a signer saves its mark once a second.
So for that long, only memory and the heads showed a commit that a client had seen.

The restore repeated some restrictions of the dropped entries, but that `match` ended in a wildcard. It swallowed every event that cluster version 5 had added.

## Options

| option | verdict |
|---|---|
| Keep an entry that every log holds | Reuses a leaf. The disks can be copied, two of them can go back, and another request can get that leaf. The copies are the same as if the entry had committed. |
| Let the operator assert that the disks are intact | One more assertion that can reuse a leaf |
| Reply once the leader's next entry has logged the commit | A follower commits before the leader does, so that costs a round trip between regions. |
| Write the commit before the reply, and sync it later | Free, but leaves a window for a power loss. |
| Sync the commit in a file of its own | No new format, but it never shares an `fsync` with an entry. |
| Sync the commit in the log | Chosen |

## The fix (H14)

A *commit record* of 36 bytes follows the last entry in the log's segment. Each append carries the latest commit to the log writer, so under load one `fsync` covers both. A waiting reply asks for a sync of its own, and an idle replica saves its commit within 50 ms.
A truncation first copies the count to the manifest, since the record can follow a removed entry.

Release 0.5.0 would take a commit record for damage, and would quarantine its disk. So the records start with cluster version 6, and the manifest then has a version that 0.5.0 refuses.

The plan now counts the dropped bindings, lists the dropped changes, and needs `--accept-key-loss` for a dropped key. The restore repeats every restriction, with events that need no approval.
It freezes a key or suspends a team where the original is irreversible, or would need an approval. A receipt lists the keys' names again.

## Wrong guesses

The first version waited only for the replying replica's own disk. Two existing simulator tests refuted it:

- With an `fsync` of 1 s on the leader, its region's requests exceeded the test's 450 ms. Before, the other replicas had committed without that disk. Now each status reports the saved commit, and any voter's disk counts.
- With an `fsync` of 300 ms on every replica, a request took 1.075 s, and the signer held requests back. An entry commits just after the next `fsync` has begun, so its reply waited for two more. The log writer of a slow disk now waits briefly for that commit.

The simulator's check of changes took a repeated lower quota for a second application of the call. It now tracks the two apart.

A model-made test of this fix found that `cluster receipt` reported a write onto the restore's receipt, but kept its outdated keys. A second file of the same restore counted only by chance. The command now replaces the file, and a generation reads every receipt of the latest restore (`replaces_only_a_receipt_of_the_same_restore`).

## Cost

At a low load, a reply waits for one more `fsync`, and each replica syncs once more per entry. Under load, it waits for the rest of the running `fsync`, and for the next.

## Tests

- The model `kept_history` has saved commits and replies, and three new mutants.
- The simulator checks a sample of all replies against the synced disks. `catches_a_reply_before_a_disk_shows_its_commit` shows that this can fail.
- `generation_on_intact_disks_keeps_each_answered_binding_and_key`, `keeps_the_last_answered_binding_of_a_snapshot`, `repeats_the_protective_change_in_the_last_entry`, `generation_names_a_key_that_only_a_receipt_lists`, and the unit tests in `restrictions_tests.rs`
- `keeps_synced_records_through_crashes` now mixes commit records and erasures into its crashes.
