# Valid records in the wrong place hid bindings

Release 0.5.0 replaced the search for duplicates and the combination of copies with [one verification of the old records](archive-verification.md), which closed this entry's open cases.
The anchors, the span checksums and the checks of trees remain.

Model-made tests of release 0.3.0's storage found two cases on real processes.

| how it showed | cause |
|---|---|
| After one misdirected 4 KiB write, audit searches omitted records, and every repair failed with "differs from an intact one". | A record's checksum did not cover its offset, so records of equal length were valid in each other's place. |
| With the index files of another history, a retry got a new leaf. | A run was validated by the checksum of its last record, and both histories ended that chunk with the same tree. |

Reading the code showed that the first cause also hid bindings from retries: an index that was built after the write, at a restart or in a rebuild, did not list them.
A catch-up or a backup copied the block too.

## Fix

From cluster version 4, every record is *anchored*: its checksum is masked with its offset, and it ends with 4 bytes of the hash of the entry that appended it.
The mask makes every reader reject a misplaced record, the receiver of a copy included. The entry's hash is chained, so a run's last record now identifies its history.

Older records cannot change, since the state names their offsets and backups hold their bytes. For them, a search compares each record with the term that led to it,
and a repair replaces the valid records that the index contradicts, or that lie between damage and a record that equals the peer's.

That left an aligned block of older records, and a whole segment of another history: every record in them is valid.
So each replica keeps a checksum per MiB of what it appended, in a file that no rebuild of an index touches. The indexing, the scrub, a scanning search and the source of a copy compare it.
A repair takes a peer's bytes that have that checksum. If both copies agree against it, the checksum is dropped.

## Stale files after a return to 0.3.0

A model-made test of this fix upgraded a replica, returned it to 0.3.0, and replaced its history by a restore. That release left `archive-checksums`.
Each start of the next upgrade panicked, as a span ended inside a record and a length was read there. A unit test then showed that the stale `archive-tail`
gives a placeholder another record's request, which hides a lost binding.

Record boundaries now come only from the records, and spans are validated when the file is read. If no span ends at the checkpoint's length, and the last one before it
lacks its checksum, the file is ignored and `archive-tail` is removed. The latter also happens if a span crosses that length.
If a stale span ends exactly there, the segments could be the foreign files, so a peer's copy decides.

A model's review suspected that case, and a unit test confirmed it: the stale tail index stayed, and the lookup of a lost binding found none, which allows a second one.
The file is now `archive-index-tail`, since release 0.3.0 removes every `archive-index-*` file but its runs when it starts.
A placeholder also uses it only if no intact record of its range contradicts it, which costs one read of that range.
That closed a second path: a placeholder disabled its span's checksum, so the indexing passed a misplaced block beside it. Lookups now fail instead.
The tests are `files_that_release_0_3_keeps_hide_no_lost_last_binding`, `tail_index_of_another_history_of_equal_length_hides_no_lost_binding`
and `placeholder_hides_no_overwritten_binding_of_its_span`.

## Another misplaced record on each replica

A model-made test of these fixes wrote a ledger's first record, which has no anchor, over another binding on each replica. None was repaired in 45 s.
The damage was reported where the misplaced record ends, at which no peer has a record. A copy from an earlier offset had the peer's misplaced record, and was refused whole.

The cluster version never decreases, so a record without an anchor that follows an anchored one is misplaced. A repair now starts at the local one, and ignores a copy from the peer's on.
The test is `repairs_anchored_records_that_each_replica_has_overwritten_in_one_span`.

Among records of release 0.3.0, only the span's checksum tells which of two valid ones was appended, and no replica sent a span that lacks it.
A peer now gets such records as a `Chunk`, which a catch-up and release 0.3.0 ignore. The scrub tries each combination of the first 8 differing ranges, and writes one that has the checksum.
It also tries 256 prefixes and suffixes of the differing records, for adjacent blocks. A wrong combination has the checksum with a probability below 2 in 10^7 (computed).
It never combines three copies: `known_issue_repairs_a_span_in_which_each_pair_of_replicas_lacks_a_record`.
The tests are `repairs_a_span_in_which_each_replica_has_another_misplaced_record` and `answers_retries_after_each_replica_has_overwritten_another_unanchored_binding`.

A span always fits into a peer's reply of 4 MiB: its records start within 1 MiB, and a blob has at most 2 MiB in every release.
The file's validation allowed 17 MiB, and now has that bound, which the compiler compares with the reply's. The test is `one_copy_repairs_the_longest_span`.

## Records of trees

A model-made test of these fixes misplaced a tree's records of release 0.3.0 on one replica, after the first scrub.
With leaf hashes, that replica judged a correct subtree faulty, so 32 retries got new leaves: no read of them compared the span's checksum.
With roots, and a write that ended inside a record, the leader certified a wrong root: a span with a damaged record was never a mismatch.

Trees no longer depend on spans. Each hash includes its tree and node number, so a record without an anchor is used only if roots and leaf hashes agree,
or if one of its hashes is the seed's. A summary must also match its certificate. Any other record counts as damaged, and a peer's copy replaces it.
Each read of such leaf hashes costs one more hash per leaf (computed). A tree above height 15 with a slice whose every root was built wrongly now counts as lost.
The tests are `misplaced_leaf_hashes_change_no_retry` and `certifies_no_misplaced_summary_beside_a_damaged_record`.

A model-made test of that fix found three more cases on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| Leaf hashes of release 0.3.0 overwrote anchored ones, and 32 retries got new leaves. | `read_blob_run` accepted a record that was 4 bytes short. | The blob and its record must have the expected lengths. | `repairs_an_unanchored_blob_in_a_run_of_anchored_ones` |
| A binding at a blob's offset stopped the replica. | The read returned `InvalidArgument`. | It reports the record as misplaced. | `repairs_a_binding_at_the_offset_of_a_blob` |
| A first tree above height 15 stopped its key, or was skipped, once every replica had lost its roots. | It has one record, of which only slice 0 was computed. | All its subtrees are computed, which costs a build of the tree on one thread. | `computes_every_slice_of_a_tree_that_has_one_record` |

Stored hashes that contradict a certified root are now damage, and no proof of a faulty subtree, if the seed gives that root.
The test is `reports_no_faulty_leaves_in_a_subtree_whose_seed_gives_the_certified_root`.

## Rejected

- **Verify the audit log's hash chain at the upgrade.** It locates nothing, and a mismatch in the only backup would make that useless.
- **Checksums of blocks in the index.** A rebuild would lose them, and a copy could not check them.
- **Let a peer's records always win.** The peer's block may be the misplaced one.

## Cost

4 bytes per record. Release 0.3.0 cannot back up a ledger of cluster version 4. A read of leaf hashes also reads their slice's first record.
Each checkpoint writes one more file, with about 14 bytes per MiB of the archive (computed). Indexing, the scrub and the source of a copy read each record twice.

## Records without a usable checksum

The checksums of release 0.3.0's records are computed at their first indexing or scrub, within a week of the upgrade, and so are those of a lost file.
Records that were misplaced before then passed, and an index that was built from them missed bindings.
A model's review found the same beside a run's placeholder, which disables its span's checksum.

There, the indexing, the scrub, a scanning search and the source of a copy now look up each binding's leaf. A binding that its run does not list is misplaced.
Without such a run it is a duplicate, since a leaf is bound once. Both records are reported, and a peer's copy decides. If that refutes an index, the archive is indexed again from that run on.
It costs a scan of such records and of their part of the leaf table. Lookups wait for the new index, and fail while every replica has the same duplicate after its last run.
The tests are `rebuilt_index_hides_no_binding_that_was_overwritten_before_the_upgrade`, the three after it, and `first_scrub_replaces_a_run_that_release_0_3_built_from_overwritten_records`.

Three cases are left, each with a `known_issue_` test:

- A run that 0.3.0 built from overwritten records hides them until the scrub. Only a read of the whole archive before the first signature would prevent that.
- A blob, or another archive's binding, that exactly fills overwritten bindings is no duplicate.
- A catch-up or a restore trusts what 0.3.0 sent. A refusal would make the only backup useless.

### A failed attempt: compare with a peer first

In a prototype, a span of such records got its first checksum only after a peer's copy had matched it. Until then, a lookup that found no binding failed, and asked for that copy as a repair does.
The three tests then passed, since their lookups failed. Unit tests with two archives, in which a blob had overwritten one binding, showed that it is unsafe:

| local copy | peer's copy | result |
|---|---|---|
| intact | none, as in a restore | The lookup of a new request failed. |
| intact | overwritten at the requested offset | **The peer's blob replaced the intact binding.** |
| intact | overwritten later | Neither copy was accepted, so lookups of new requests kept failing. They did with the copies swapped too. |
| overwritten | the same, as after a catch-up from 0.3.0 | The span got its checksum, and the binding stayed hidden. |

A vote of three copies was not built. It would decide the second and third rows only while every replica runs. In the last row, it would replace the only intact copy.
Either design also reads the whole archive before the first new binding after the upgrade. A comparison in the background avoids that outage, but fixes none of the three tests.
It could shorten the exposure, if a replica then refused the requests that either differing copy binds. That is not built.

## A misplaced write that ends inside a record

A model-made test of these fixes wrote 4,096 bytes of release 0.3.0's bindings over later ones, and a catch-up copied 45 of them. A span with a damaged record was never a mismatch.
If such a span has records without anchors, copies and scanning searches now stop before it, until it is repaired or has a placeholder.
A peer's scrub still gets its records as a `Chunk`, and uses them where its own record is damaged (`copies_and_scans_pass_no_misplaced_record_beside_a_damaged_one`).

## A repair overwrote the last intact copy

A model-made test of these fixes let a replica misread a certificate once, while both peers had one of release 0.3.0 there. The offset stayed marked as misplaced, so a peer's record replaced it.
A record without an anchor now never replaces a valid anchored one, and a copy for a repair compares its spans' checksums without the cache
(`repair_replaces_no_intact_record_that_was_misread_once`).

A later model-made test flipped a bit on the leader, and misplaced the next 40 bindings on its only running peer. The peer's `Chunk` overwrote all of them, since they followed damage.
Unless the span then has its checksum, unanchored records of a `Chunk` now replace only a placeholder, or bytes in which no valid record starts.
The combinations now include damaged records, and copies that start inside a span (`unverified_copy_overwrites_no_intact_record_after_a_damaged_one`).

## A filtered search omitted bindings

A model-made test of these fixes misplaced bindings of release 0.3.0, and searches by key or team omitted them. Only the first record of each 4 KiB window was compared with the index.
A search now verifies the span of each window that has a record without an anchor, and trusts no earlier search's result (`filtered_search_omits_no_overwritten_binding`).
That costs a read of about 1 MiB per such span and page, and a second read of each window. Such a search also fails while its span has a damaged record without a placeholder.

## Tests

`storage/tests/archive/misplacement.rs`, and `scrub_repairs_a_record_that_another_has_overwritten` on real processes.

## Another blob in place of entry hashes

A model-made test of these fixes wrote a record without an anchor over the leader's entry hashes. A returning signer's mark then counted as missing, so the ledger sealed and froze its keys.
The lookup now requires the blob's kind, and any other is damage, which a peer repairs (`another_blob_in_place_of_the_hashes_is_damage`).

Another block of hashes from release 0.3.0 still passed. A mark is now missing from such a block only if its span has its checksum, and no other block starts with the same hashes.
That costs one read per block for each missing mark from before cluster version 4 (`repairs_a_block_of_entry_hashes_that_another_has_overwritten`).

## Another blob in place of trees or a certificate

A model-made test of these fixes wrote leaf hashes over the offsets of archived trees. The decoding error counted as corruption, so the replica copied all its data again.
The read now requires the kind, the last tree's index and, without an anchor, the span's checksum, which costs a read of about 1 MiB. Anything else is damage, which a peer repairs
(`repairs_a_block_of_trees_that_another_blob_has_overwritten`). If the tree's records are then unreadable, the block is compared with a peer's too.

A review of the other blob reads found that a certificate without an anchor was not verified if its roots had one
(`reports_an_unanchored_blob_in_place_of_the_certificate_of_anchored_roots`).

## Open cases of repairs

A review of the code found these.

- Copies of a span that differ in over 8 blocks are not merged (`known_issue_repairs_a_span_whose_copies_differ_in_over_8_blocks`).
- `Scrub::handle_reply` discards a copy that starts with a placeholder, even if the local placeholder is longer (`known_issue_repairs_the_later_records_of_a_placeholder`).
- `merge_copy` replaces a placeholder with unverified records of the same length (`known_issue_misplaced_record_of_a_peer_replaces_no_placeholder`).
  In that test, the lookup of the lost binding still fails. After a restart, so did those of an intact binding and of a new request.

## A probe that read up to 16 MiB

A model-made benchmark against 0.3.0 restarted every replica at 6,000 requests/s. Requests then took up to 20 s, and up to 1,230 failed. A profile showed the threads that serve leaf hashes saturated with reads.
The check of leaf hashes without anchors read the offset that such a record would have. In an archive with anchors no record starts there, so random bytes gave the length, and the offset displaced a real suspect.
It now reads only the expected length, and reports nothing (`search_for_unanchored_blobs_fails_no_read_in_an_anchored_run`).
