# Leaf hashes outside the archive

## Problem

The ledger stores each leaf's hash, so that no signer builds a leaf twice. In the archive those hashes took 33 bytes per signature for ever, and 1 MB per tree that was built in advance in every catch-up and backup.
The seed gives them again, with one exception. A faulty signer can have committed a wrong hash, which is then in the authentication paths of its correct neighbors' valid signatures. Their retries need it.

## Options

Only the last was built.

| option | why not |
|---|---|
| Punch holes into the segments | The checksums, the repairs, the catch-ups and the backups all compare a segment's bytes. |
| Check a slice before its first leaf signs | It puts a second build of every leaf on the path of a campaign. |
| Keep the XOR of each subtree's hashes, and correct one wrong leaf from it | One faulty SIMD lane makes several leaves of a subtree wrong. |
| Each replica checks for itself | Three to six times the CPU, and a wrong hash must still reach the backups. |
| Put the files into catch-ups and backups | It keeps the 1 MB per tree, for hashes that are nearly always recomputable. |
| **Local files; the leader checks each slice, and logs its release or its hashes** | |

## Design

- `StoreSlice` appends only the roots. The hashes go to a file per tree, with a checksum per subtree that covers the slice's archive offset. A key's first tree stays in the archive, like all trees from before cluster version 5.
- The leader computes a slice again once the ceiling passes its first leaf, so normally before it signs, and never for an unused key. It uses one thread of the lowest priority. Keys take turns, and a tree with a disputed leaf goes first.
- If every root matches, the log *releases* the slice. Otherwise the slice goes into the archive, where repairs and backups cover it.
- A subtree in which every hash is wrong has given no valid signature, so it is released too. Without this rule the benchmarks' stand-in signers, which submit arbitrary hashes, would archive every slice.
- A replica deletes a tree's file when all its slices are released and it has no unspent leaf.
- A replica that lacks an unchecked slice fetches it from a peer, and checks it against the committed roots. Until then it [computed what a signer asked for](bug-prebuilt-trees-stop-signing.md).
- For a released slice without a file, the replica answers with no hashes, and **the signer** computes the subtree. The first plan let the replica do that. A flood of old retries costs 2 ms each at W8, and would have filled the two threads on which every team's leaves are read. Signers already take turns by team at such work.

## What it costs

Each leaf is built twice, the second time on the leader. At the customer's mean rate that is 1% of a core (computed from 67 µs per leaf). A campaign of 40 million leaves needs 45 minutes of it, and the files of its spent trees wait that long.

A backup has no unchecked hashes. So a restore loses the retries of up to 31 requests per faulty subtree that had signed, but was neither disputed nor checked, at the time of the backup. They get 503, never other bytes.
Closing that window needs one of the second and fifth options above.

## Tests

`tests/simulator/damage/leaf_hashes.rs` has the deletion, the faulty trees through a restore and through the replacement of every disk, and the loss of all files. The mutant `ReleasesFaultyLeafHashes` gives a retry a new leaf, which the checker reports.
The random faults damage these files like any other.
