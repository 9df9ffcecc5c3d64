# Bug: one damaged old record lost its neighbours

**Found by** model-made reviews of the verification of old archives. A model-made test showed the first case on release 0.5.0 (LOSS-9).

## How it showed

A block of the [unanchored prefix](archive-verification.md) that lacks its hash on every replica reads like a bad sector. [An earlier fix](bug-lost-block.md) kept the bindings that a verified run lists. That left five cases:

| case | effect |
|---|---|
| A blob in that block | One flipped bit in a binding lost 5 to 6 KB, and three team creations of the audit log. |
| After `cluster accept-archive` | The runs proved nothing, so the block's bindings were lost too. |
| A replica that copied the block | It had never had the block with its hash, so it lost every record. It also needs an acceptance, which caused the second case on all replicas. |
| A repeated block of entry hashes on most replicas | It passed the verification, and the only intact copy was overwritten with it. |
| A run of another history that ends beyond the archive | A restart saved a tail index from it. If the differing record was damaged afterwards, its placeholder named another request, and its retry looked new. |

## Cause

The evidence for a record was borrowed from the index, which lists no blob, is local, and is not exact after an acceptance. The last two cases were checks that nobody had written.

## Options

| option | why not |
|---|---|
| A parity block per group of blocks, which repairs the damaged record too | It fails for two damaged blocks in a group, and long damage has two edges. |
| Hashes of the blobs only | An acceptance, or the loss of a run, would still lose bindings. It gives no record boundaries, and no search finds a blob in a block that cannot be read. |
| A hash of 8 bytes per record | The earlier fix rejected it for its size. The record's own checksum is as strong as an anchored record's. |
| Trust any peer's ordinary reply for a copied block | The peer may not have verified its prefix yet, or may have other hashes. |
| **A list of offsets and checksums per segment, and a request for proven records** | |

## Fix

- **Lists.** Once the index is verified, the scrub lists one segment per step. It reads through the block hashes, and the file names their digest. Each pass of the scrub rewrites a list that is missing, damaged or incomplete.
- **Placeholders** end at the next listed record that is intact, also if the index is lost.
- **Peers.** From cluster version 6, every second round of requests for such a block asks for the records that the peer can prove. The request names the digest, and the peer checks it. The receiver writes the records, and adds them to its list. The other rounds still ask for blocks, since only those can be combined.
- **Entry hashes.** The verification fails unless each offset that the state names has a block of entry hashes, and all begin differently. In a prefix that was accepted with a repeated block, a mismatch gives no verdict; the lookup used to fail for ever.
- **The tail index** from a cut run is compared with the records before it is saved, and not only when it is used.

The simulator's test found a further fault. Between the last peer's failure and the next step of the scrub, the retry of an intact neighbour got 503 with the advice to repair it from a backup. It now waits for that step.

On real processes with the data of release 0.3.0, one flipped bit lost 5,052 bytes and three team creations under release 0.5.0. It now loses the 87 bytes of its record (one run each).

## Cost

A list takes about 5 bytes per record of the prefix. The scrub reads the prefix once more, at one segment of 32 MiB a second. A cluster that started on release 0.4.0 or later has no prefix. There is one new message between replicas.

## What remains

- A block that was damaged before its segment was listed has only the earlier proofs. Nothing can supply better ones afterwards.
- Another history's block of entry hashes on most replicas is still anchored. No chain covers those hashes, and the entries are gone. A true mark beside a foreign block looks like a foreign mark beside a true block, which is the evidence of a rollback. Ignoring every mismatch in the prefix would end that detection, so it was rejected. `known_issue_denies_no_own_mark_with_the_entry_hashes_of_another_history` shows the case.

**An accepted loss needs a second acceptance.** A model-made test on real processes lost one binding of the prefix, accepted that loss, and restored a backup that `verify-backup` called intact. The old keys and the audit log got 503 until `cluster accept-archive`. A replaced disk fails its verification too.
`accept-lost-records` leaves the anchor as it is, so no later copy has the hash of the placeholder's block. `work/prefix/check.rs` fails on any placeholder, and the check of the index stops at that block. Skipping accepted placeholders is no fix, since the audit chain cannot be computed without the lost binding, and nothing would then prove the other records.
A fix needs a proof that a new copy can check. For example, the acceptance could log a second digest, of the block hashes with the placeholders, from replicas that have proven the adjacent records. That changes the log and the state, and needs equal placeholders on all replicas. It is not designed further.
`known_issue_verifies_a_restored_prefix_with_an_accepted_loss` and `known_issue_verifies_a_prefix_with_an_accepted_loss_on_a_replaced_disk` show both cases.

## Tests

`tests/archive/prefix/neighbours.rs` and `saves_no_tail_index_from_a_cut_run_that_a_record_contradicts` in `leafsign-storage`, and `gives_no_verdict_on_a_mark_in_a_repeated_block_that_was_accepted` in `leafsign-ledger`.
The simulator has `answers_the_retries_beside_a_lost_binding_after_every_disk_was_replaced` and `one_intact_copy_of_the_entry_hashes_outvotes_two_with_a_repeated_block`.
