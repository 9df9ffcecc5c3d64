# Computing a lost certificate again

## Problem

In release 0.4.0, a certificate that no replica had made its tree useless. The ledger skipped the unspent leaves, and the retries of the signed requests failed for good.
So did the retries in up to 1,024 archived trees after the loss of the one record with their offsets.

[Two earlier fixes](bug-record-lost-everywhere.md) signed the certificate again, and each made a top leaf sign a second root.
That entry called a refusal the only safe answer, since two histories leave the same records: one certified the seed's root, and the other a faulty builder's.
The argument assumed that the state has only the certificate's offset.

## Argument

Let `C` be the bytes of the one `StoreCertificate` of a tree in this history, and `h = SHA-256(C)`.

1. Each replica computes `h` from the logged bytes while it applies the entry. The checkpoint's digest covers it (D4), so no leader's memory decides it.
2. `recompute_certificate` is the only other function that signs with a top leaf. It returns its result `C'` only if `SHA-256(C') = h`, and otherwise zeroizes it.
3. By collision resistance, `C' = C`. So nothing leaves the vault that the log has not held, whichever roots the caller has passed: stored, misplaced, or from the seed.
4. An altered `h` releases nothing, since no computed signature has that hash. The same holds for the `h` of another tree or key.

A supplied hash of an old certificate comes from the leader alone, and no follower can check it without a record that may be lost.
But the leader only hashes stored bytes, and signs nothing for it. So step 3 holds for whichever stored certificate it has read. Verifying that certificate first matters only to liveness.

A mismatch does mean that a second signature has existed in the replica's memory. That memory also holds the top seed, so it reveals nothing more.
It happens only if the certificate itself, or its offset, is unreadable.

The mutant `ReleasesAnyRecomputedCertificate` removes the comparison. The simulator then reports a reused top leaf (`releases_no_certificate_for_the_correct_root_of_a_faulty_tree`).

## Where the hashes are

| option | state per key | result |
|---|---|---|
| A hash of every tree in the state | 32 bytes per tree: 1 MiB for 32,768 trees | Grows with the key's age. |
| Only in the tree's block | Constant | The block is the only copy of the offsets and of the hashes. |
| One digest per block in the state | 32 bytes per block | Grows, and a check needs every certificate of the block. |
| The hash of the signed root, not of the certificate | The same as any other | A check could precede the signing. But the log has no root, so the leader would have to assert it. |
| **In the tree's block and in the next one** | The hashes of the trees in the state, and of one block | Chosen. |

With the default of 128 trees of height 15 per block, a key's state has at most about 384 hashes, or 14 KB (computed). A block grows by about 9 KB.
`keeps_every_hash_in_a_state_of_constant_size` checks the size over 18 blocks. The list of the blocks themselves still has one offset per block, as before.

The raise to cluster version 5 lists each key's certified trees as one range without hashes. The leader works through those ranges in jobs of 64 certificates, and logs the hashes.
A tree with a damaged record stays in the list, and is tried again after 10 s. The hashes of archived trees go to a blob, whose offset the state keeps; their number is fixed at the raise.
Rewriting the old blocks was rejected: a faulty leader could then replace correct offsets, and applying must not read a record that may be lost.

## Lost offsets

The first attempt needs no record of the tree: the next block or the state has the hash, and the seed gives the roots. It costs one build of the tree.

That fails for a faulty tree, and if two consecutive blocks are lost. Then the replica scans the archive, 64 MiB per read of the tree, from the previous block's first slice and then from the key's creation.
The certificate's first four bytes leave one candidate per key. A slice is recognized by any one hash that the seed gives for its first two subtrees, so a few faulty leaves do not hide it.
The result counts only if a certificate verifies for those roots, or has the hash.

The result stays in memory, and is not logged. A logged block would let a leader replace offsets that no follower can check, to save one scan per process.

## What is left

- A faulty tree whose certificate, roots and leaf hashes are all lost cannot be computed, since nothing has its wrong hashes.
- A certificate that is lost before it has a hash keeps the old argument (`shows_limit_skips_a_tree_whose_certificate_is_lost_before_it_has_a_hash`).
- The scan advances only while requests need the tree. For a quiet key in a large archive, that can be many retries.
