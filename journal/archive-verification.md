# Verifying an old archive once

## Problem

A record from before cluster version 4 has no anchor, so it is valid at any offset. A misdirected write can replace a binding with another valid record.
An index that is built afterwards lacks that binding, and its retry gets a second leaf. That breaks P3, but reuses no leaf.

Release 0.4.0 had heuristics for this: a checksum per MiB, a search for duplicate leaves, and combinations of two differing copies ([the bug's entry](bug-misplaced-records.md)).
Six expected failures showed their limits:

| case | result |
|---|---|
| A run that 0.3.0 built from overwritten records, before the first scrub | A lookup missed the binding. |
| A catch-up from such a replica | The same |
| A blob that exactly fills overwritten bindings | The same |
| Three copies, of which each pair lacks a record | No repair |
| Two copies that differ in over 8 blocks | No repair |
| A peer's misplaced record in the place of a placeholder | The repair wrote it. |

All have one cause: no replica knew which bytes are right. A checksum that is computed after the write describes the wrong ones.

## Design

The state's `audit_head` is a hash chain of every binding and admin action, and the replicas compare it at each checkpoint. It locates no damage, which is why 0.4.0 rejected it.
But it identifies a correct copy, and a correct copy's block hashes then locate everything.

The *prefix* is the part of the archive without anchors. It needs a verification only if a key was created in it.
A cluster that started on 0.4.0 or later has one unanchored record, its bootstrap, and verifies nothing.

1. **Hash.** Each replica hashes the blocks of its prefix.
2. **Check.** It recomputes the chain over its whole archive, and checks the prefix's trees, certificates and blocks of trees against the keys.
   These reads are compared with the hashes of step 1, so the verdict belongs to those hashes, whatever happens to the files meanwhile.
3. **Install.** If the copy passes, every later read of the prefix is compared with the hashes. A block without its hash reads like a bad sector, so the scrub, the placeholders and the searches needed no new case.
4. **Check the index.** The replica computes each run's entries from the verified blocks, and compares their sum with the run's. It rebuilds from the first run that differs. Only now does it answer lookups.
5. **Agree.** From cluster version 5, the replicas report the digest of their hashes. One that a majority has, and that has passed, is logged.
   Otherwise every replica takes each block from the most copies, checks that combination in memory, and logs it. If it fails, the verified copies' blocks take precedence.
   This needs every replica, since only the vote decides the hashes of entries, which no check covers.
6. **Repair.** A replica with other blocks fetches the logged hashes, and its scrub takes matching blocks from any peer, however damaged that peer is elsewhere.

No byte of a correct archive changes, and no block is replaced with a combination's before that is logged.
If nothing passes, the operator logs an acceptance of the combination, which goes to the audit log. Repairs then keep each block that they replace in a file.

### What a lookup may answer before step 4

"Unbound" can be wrong, and so can a binding, which may be another history's. So the replica answers neither for a key from the prefix, and defers the request.
A follower still checks the leader's decisions with its index: a miss there can only agree with a leader that has verified its own, or make the follower diverge, which D4 handles.

A replica that defers is not ready while a ready peer does not, so signers and the leadership move away.
Steps 1 to 4 need no peer and no new format. So in a rolling upgrade each replica verifies while the others serve, and `cluster status --wait` covers it.
After a migration or a restore, every replica defers until the first has finished. Newer keys are served meanwhile.

| option | why not |
|---|---|
| Answer from the old index, as 0.4.0 did | It is wrong in the first three cases above. |
| Verify before the replica starts | It would not vote for that time, and a copy that fails could not reach its peers. |
| Count the index's distinct leaves against the state | The state does not separate replaced bindings from other skips, and another history's records have the right count. |

### Where the hashes are

| option | state | cost |
|---|---|---|
| One root per MiB in the state | 32 MB per TB, in every checkpoint | Each read hashes 1 MiB, and two copies that are damaged in one MiB cannot be combined. |
| The hashes as blobs in the archive | A directory of the blobs | 2 GB per TB pass through the log, and the comparison of copies still needs its own messages. |
| **One digest in the state, and the hashes in a local file** | 33 bytes | A new replica fetches the hashes from a peer, or computes them from its copy. |

A hash has 8 bytes, twice an anchored record's checksum. Blocks have 4 KiB up to a prefix of 16 GiB, and then grow to keep the hashes within 32 MiB, up to 1 MiB at 4 TiB.
The file is written only once the digest is logged, because 0.4.0 would leave it in place when it replaces a history. A replica that restarts before that verifies again.

## Checks

- `replica/maintenance/prefix/tests.rs` runs the real component on modelled disks, with lost messages and restarts: all 3,654 combinations of three replicas with three values in each of three blocks, and 700 random clusters of 1 to 7.
  No replica answers from a copy that fails, nothing is overwritten without an anchor, and an intact majority in each block, or one distinct copy that passes, needs no operator.
- `tests/archive/prefix.rs` of `leafsign-storage` has the six cases above, and a property test with writes of any alignment before the index's build, before the installation and after it.

## Costs and limits

- The verification reads the prefix three times, and the rest of the archive once. A new replica reads the prefix once or twice.
- A read of the prefix hashes whole blocks, and the same damage on every replica loses a block's records instead of one. [Other damage is combined](archive-check.md).
- If most replicas have the same wrong block of entry hashes, it is anchored. That can seal the ledger for a node that returns with a mark from that block, as in 0.4.0.
- A replica that copies a placeholder in the prefix cannot check its index there, so it needs one acceptance.
- The span checksums stay, for a whole segment of another history, whose records have valid anchors.
