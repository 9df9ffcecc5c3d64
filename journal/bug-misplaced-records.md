# Valid records in the wrong place hid bindings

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
If a stale span ends exactly there, the segments could be the foreign files, so a peer's copy decides, and `archive-tail` stays until the next checkpoint.

## Records of trees

A model-made test of these fixes misplaced a tree's records of release 0.3.0 on one replica, after the first scrub.
With leaf hashes, that replica judged a correct subtree faulty, so 32 retries got new leaves: no read of them compared the span's checksum.
With roots, and a write that ended inside a record, the leader certified a wrong root: a span with a damaged record was never a mismatch.

Trees no longer depend on spans. Each hash includes its tree and node number, so a record without an anchor is used only if roots and leaf hashes agree,
or if one of its hashes is the seed's. A summary must also match its certificate. Any other record counts as damaged, and a peer's copy replaces it.
Each read of such leaf hashes costs one more hash per leaf (computed). A tree above height 15 with a slice whose every root was built wrongly now counts as lost.
The tests are `misplaced_leaf_hashes_change_no_retry` and `certifies_no_misplaced_summary_beside_a_damaged_record`.

## Rejected

- **Verify the audit log's hash chain at the upgrade.** It locates nothing, and a mismatch in the only backup would make that useless.
- **Checksums of blocks in the index.** A rebuild would lose them, and a copy could not check them.
- **Let a peer's records always win.** The peer's block may be the misplaced one.

## Cost

4 bytes per record. Release 0.3.0 cannot back up a ledger of cluster version 4. A read of leaf hashes also reads their slice's first record.
Each checkpoint writes one more file, with about 14 bytes per MiB of the archive (computed). Indexing, the scrub and the source of a copy read each record twice.

## What is left

The checksums of release 0.3.0's records are computed at their first indexing or scrub, within a week of the upgrade, and so are those of a lost file.
Valid records that were misplaced before then pass. An index that is built from them misses bindings, until the replica's peers refuse its decisions and it is replaced.

## Tests

`storage/tests/archive/misplacement.rs`, and `scrub_repairs_a_record_that_another_has_overwritten` on real processes.
