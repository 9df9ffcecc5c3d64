# A record that no replica had stopped catch-ups and restores

Model-made tests found these cases on real processes: the first two in release 0.3.0, and the others after [its first fix](bug-replica-discards-only-copy.md).

| how it showed | cause |
|---|---|
| A restore from a disk with one flipped bit never ended, and no empty replica caught up. | A copy accepted only valid records. |
| After a restart with such a record among the latest 8 MiB, a replica bound nothing. | Only its memory had known that record's request ID. |
| A replica that a restore had abandoned returned, and truncated the only intact copy of the record. | Discarding a history deleted its archive at once. |
| A lost record of leaf hashes stopped its key. | Those hashes were only read. |
| A lost summary or certificate stopped its key, and any lost record stopped all later backups. | Those records were only read, and a backup refused placeholders. |
| `audit export` over a lost record reported a timeout. | The replica declined the search without a cause. |
| The first batch that retried lost bindings took 33 s. | A record counted as lost only after one more request, of which each second had one. |
| In the simulator, seed 2127 at commit 449d324, four replicas repeated their copy for ever. | Their archives ended inside a placeholder of the only source, which replaced several records. |
| In about 1 of 34,000 simulator seeds, nothing signed, and no status named a remedy. | The only copy had lost a record and its index, so it made no placeholder. |
| In a model-made scenario, a key stopped at a lower tree without a certificate, roots and leaf hashes. | Nothing skipped that tree. |
| In the simulator, with frequent damage, a correct signer went out of service. | Leaf hashes from the seed contradicted a faulty builder's root, so it disputed a correct leaf. |
| The same in seed 100052646, at 55a9fe2. | A replica that had lost the summary too sent such hashes, and blamed the signer after its repair. A verdict now blames a signer only if the seed gives the subtree's certified root (`keeps_a_signer_in_service_if_a_faulty_tree_is_damaged_after_it_has_read_the_summary`). So a signer's own fault in a faulty subtree is only logged; its self-verification still withholds the signature. |
| With the same faults, catch-ups never ended. | More than 64 placeholders evicted a damaged record from the scrub's list; a placeholder crossed the end of the copied checkpoint; or the scrub skipped the records of a damaged run. |
| After all replicas restarted with 12 lost recent bindings, nothing signed for 23 s. | Only the indexing found the next damaged record, and each took two scrub steps of 1 s. |
| A review restored a test's 10 s deadline, and a key without a certificate signed after 11.4 s. | Only a waiting request caused checks of the tree, so the skip needed a second one, which was bound in that tree too. |

The simulator hid the first case: its operator erased such disks.

## Fix

Once every peer has failed to supply a record, the replica overlays it in memory with a *placeholder* of the same length, and changes no file. Indexing and copies then pass it.
A placeholder holds the hash of its binding's request, from the index, so every replica that copies it still refuses that retry. Each checkpoint saves the hashes of the records that have no run yet.
Placeholders end where the index knows a record's start, so no chunk's end moves. A replica keeps asking for the real records.

A discarded history's segments are renamed, and stay until the promotion. Before a copy is installed, they and any quarantine replace its placeholders, if a later record shows the same history.
A copy whose chunks are invalid asks for verified records, and gets the rest of the placeholder. That has no request, since only a placeholder's first record can be a binding.
It gets only the part before its checkpoint's end. Placeholders that a scan passes have their own list, and the scrub reads a damaged run's first records without it.

A new placeholder makes the scrub look for the next damaged record, and start its next step without a pause (`signs_soon_after_a_restart_with_many_records_that_no_replica_has`).

A backup stores placeholders, lists them in its manifest, says so, and asks for their records in every run.

Damaged leaf hashes are computed from the seed, and withheld if they contradict their committed root. Subtree roots are computed from the stored leaf hashes. A certificate is never signed again; its tree is skipped. Two versions tried, and model-made tests made **a top leaf sign a second root** with each, by one misplaced write among records of release 0.3.0.
The first signed the stored roots, which were misplaced. The second also compared them with the seed's, but there the first certificate had been signed over misplaced roots.
That alone stopped the key, so the leader now checks that the roots are the tree's own before it certifies them (`certifies_no_misplaced_summary`).
`signs_no_misplaced_summary_in_place_of_a_damaged_certificate` and `skips_a_tree_instead_of_signing_its_lost_certificate_again` test this. Another such test found a tree skipped while its roots were computed, since a job that could not start its own computation reported a loss. It now reports nothing (`check_has_no_result_while_its_roots_are_being_computed`).
Roots from the seed are used only if they match the certificate or the public key.

A lost record without a placeholder makes the replica save the index that it has in memory. If the next scrub step still makes none, the status has `unindexed_archive_offset`.
`cluster status` then advises, before any seal, to move that directory aside and to restore a backup. The simulated operator does so once per replica, and only if
an index file was damaged and no replica that has applied as much has the record. The recovery's timeout starts again then.

A replica that cannot read a lower tree, and awaits no repair, makes all replicas read it. Once each has reported that tree, and lost trees of its key for 5 s, the leader decides `SkipTree`.
The replica repeats its check for 10 s by itself, and the leader defers new requests while every replica reports their tree (`binds_no_request_in_a_tree_that_every_replica_reports_as_lost`).
`SkipTree` skips only unspent leaves, and withdraws them from the pacing, so a skip by time still covers every later lease and certificate. The exemption `TreeRecordLost` is gone;
a recovery may instead take longer by the time that `max_rate` needs for the skipped trees.

A replica needs the replaced binding to check a `Rebind`, so the loss of that record stalled a late follower for ever.
Once its applier is stalled, a record is lost, and a peer reports a later checkpoint, it now drops the waiting entries and catches up (`applies_the_rebind_of_a_lost_binding`).
A majority has confirmed what it copies. Its log keeps those entries, so they wait again after a failed copy. Attempts start at least 6 s apart, since each pauses its Raft.

In three simulated regions, 200 lost bindings stopped signing for over 10 s after a restart: each one that stopped the indexing needed a round trip per peer before the next was found.
Once one such record is lost, all later damaged ones now get placeholders at once, and each scrub step asks the peers for 8 of them (`signs_soon_after_a_restart_with_many_lost_records_in_three_regions`).

## Rejected

- **Skip the record.** The copy would treat its retry as new, and spend a second leaf.
- **Overwrite the damaged bytes.** A read can fail only for a while, and a write to part of a bad sector fails.
- **Sign a lost certificate again, over roots from the seed.** If a builder was faulty, the top leaf would sign two roots.
- **Skip a lost tree as a faulty one.** The retries of its signed requests would get new leaves.
- **Sign with keys that are newer than a record without an index.** Commit 64fca14 built this, and it was reverted. No binding of a key precedes the key's first record, so a lookup that failed at an earlier record scanned up to 64 MiB from there.
  Such keys signed in the simulator and on real processes, unless the replicas had to replay an older key's binding. But backups and catch-ups still stopped at the lost record, so no backup could hold the new bindings.
  The restore that ends the outage would then lose confirmed bindings, which is worse than the outage. Another attempt must first let a backup pass that record.

## Cost

Each checkpoint writes one more file, with about 13 bytes per binding of the latest chunk (computed). A placeholder in a run needs one read of that run's table of requests.
Each lost older record delays a catch-up by one round trip per peer: 700 took 57 s in three simulated regions.
A signer that has a lost tree in memory also waits for its skip, about 5 s.
Each backup reads its placeholders' ranges again. A lost top summary costs one build of that tree per process.

## A placeholder whose records a peer has in part

Found by simulator seed 101006953, at ef4e1d3: two replicas logged a repair of one offset without end.
One placeholder stood for several records, and no replica had the last. A repair replaced only whole placeholders, so it never wrote the others.
It now writes the records before the peer's placeholder, and shortens its own (`repairs_the_first_records_of_a_placeholder_whose_last_record_the_peer_lacks`).

Later records behind the peer's placeholder stayed lost too, since a reply that started with a placeholder was dropped. Such a reply now splits the local placeholder where the peer's records resume,
and the scrub asks for the rest next (`repairs_the_later_records_of_a_placeholder`).

## What is left

This list is that of release 0.4.0. Release 0.5.0 [computes lost certificates and offsets](lost-certificates.md), and [passes a record that is lost with its index](lost-indexes.md). Those entries replace what this one says about both, and about `Rebind`.

- Requests that are bound in a lost tree get no signature, including those bound before every replica reports it (`answers_a_retry_whose_certificate_no_replica_has`).
  Take two histories: in one the certificate signed the seed's root, and in the other a leader of 0.3.0 signed misplaced roots, which the scrub then repaired. Only the certificate shows that root; the state has just its offset.
  After its loss, signing the seed's root makes the second history's top leaf sign twice, and a new leaf gives the first history's request a second binding. Only a refusal is safe in both.
- A replica whose state has diverged may supply no record to a peer, which then reports it as lost. With the third disk empty, 1 of 2,000 seeds with about 29 damaged archive files each did not recover from that.
- Of 1,500 more such seeds, 3 did not recover, for two causes. Two had lost a lower tree before cluster version 4, which `SkipTree` needs (`known_issue_signs_past_a_lost_tree_before_version_4`).
  In the third, two followers had to apply a `Rebind` whose replaced binding no replica had any more (`replays_the_rebind_of_a_lost_binding`).
  Without a majority past that entry, no checkpoint after it is confirmed. Only the lost record tells a correct verdict from one that gives a signed request a second leaf.
- The skip needs every replica and cluster version 4. The version stays at 3 only until every replica runs this release, and one that runs 0.3.0 can neither decode `SkipTree` nor report a tree.
  Its `SkipLeaves` must start below the frontier, and passes no uncertified tree. Only `StartEpoch` and `StoreCertificate` do, and a certificate over the seed's root could be the top leaf's second one.
  That state machine would accept invalid bytes as the certificate. This was not built: 0.3.0 would take such a tree for certified, and the skip would lack that replica's report.
  Finishing the upgrade ends the outage (`skips_a_tree_that_was_lost_before_version_4_after_the_upgrade`).
  The simulator does not exempt it: seed 100014050, at 55a9fe2, loses a certificate at cluster version 2 and fails. It passes if the replicas are then upgraded.
- Only one record has the offsets of up to 1,024 archived trees, so their retries fail after its loss (`answers_a_retry_whose_tree_offsets_no_replica_has`).
  A certificate's record names no key, so finding it needs a scan of the archive with a verification per candidate. That is not built.
- A restore of data without heads scans the archive from `accepted.archive_len` for the leaves to void (S6), while it applies the entry. In simulator seed 110006794, at 7a34260, that offset is inside a placeholder, and all three replicas exit.
  A damaged record fails the scan too (`known_issue_restore_without_heads_passes_a_damaged_record`). A whole placeholder is skipped, so its leaf is void only on a replica with the record (`known_issue_restore_without_heads_voids_the_binding_of_a_placeholder`).
  No fix was attempted. A placeholder names no leaf, and waiting for a repair never ends if no replica has the record. Voiding a superset needs a new decision, since existing logs must replay to the same state.
- A search that could match a lost record gets 503, since an answer without it could be wrong.
- Renamed segments repair no placeholder that is the last record of the shared history, and the promotion then removes them.
- If the record's index is lost too, no placeholder is made, as any request could be in it. Even keys that are newer than the record wait for the restore
  (`signs_with_a_new_key_after_the_loss_of_a_record_and_its_index`); see [Rejected](#rejected).

## Tests

`storage/tests/archive/placeholders.rs`, the simulator's `damage.rs`, `finds_all_lost_records_in_one_step`, `tree_skip_keeps_bindings_and_uses_up_pacing`, `names_the_remedy_for_a_record_that_is_lost_with_its_index`, and the tests of `cluster/archive.rs` with `no_replica_has` in their names.
