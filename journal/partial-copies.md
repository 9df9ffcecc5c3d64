# Voting before the history has arrived

**This is a design and a model. The ledger does not implement it.** An empty replica still copies the whole archive before it votes, and a restore before it signs.
[Resuming that copy](catch-up-resumption.md) and the count of full copies are built.

## Problem

At ten years the archive has about 5 TB, so a replaced replica does not vote for 13 hours at 1 Gbit/s (computed). One more failure in that time stops a ledger of three.
The target is five minutes, or 33 GB. The request index alone is larger, so no order of copying whole files reaches it.

## Design

A *partial* replica installs the checkpoint, and copies only the archive from the start of its last run. It reads everything below that offset, the *history*, from a peer on demand.

1. **Peers serve bytes, not results.** A request names a mark, a file and a range, and only a replica that has those bytes answers. The receiver verifies each frame's checksum, and does the lookup itself.
   So the leader's lookup and a follower's check (D1) stay independent, even if one disk has supplied both.
2. **The index comes from one source.** Runs and partitions depend on a replica's hash key, so the partial replica adopts the source's list of runs and its key. After a change of the source it drops the index files that it has fetched, and keeps the records.
3. **A read has a third result, `NotFetched`,** beside a value and `DamagedRecord`. It queues a fetch. It never adds a suspect, so it causes no placeholder, no rebuild of a run and no skip of a tree. The scrub passes unfetched ranges.
4. **The leader defers a request** whose lookup is `NotFetched`, as it does for an unverified prefix, and the signer answers 503 at its timeout. A key that is newer than the history needs no fetch.
5. **A follower applies a binding that it could not check** once its fetch has timed out, as it passes a placeholder with unknown requests. It does not report that entry as checked, so it releases no signature alone.
6. **Fetches go by need:** the trees of the keys that have leases; each used key's slice of the request partitions (3 bytes per binding); the table page and the record of a match; then all index files and segments, newest first.
   A hot key with 700 million bindings needs 2.1 GB, or 19 s. Until then each of its requests reads one remote page.
7. **The file `catch-up` gains the fetched ranges,** synced like its offset today. A restart keeps them.
8. **A partial replica is no copy.** It reports that in its status, `list_full_copies` leaves it out, `cluster status --wait` waits for it, and it is the source of no catch-up and no backup. A leader that is partial hands over to a full copy that can lead.
9. **Once it has everything,** it rebuilds each fetched run from the records in the background, since a copied index repeats its source's errors.

A restore is the same, with the backup as the source. For that, a backup must also store the full runs, by their hash. Retention keeps the restored generation until the ledger reports a majority of full copies.

## Model

`model/partial_copies.rs` has three replicas, an old and a new request, three replacements of disks, stops, timeouts, and one replica whose memory alters its lookups. It leaves out Raft, trees and the order of the fetches.
No invariant fails, and a partial leader can sign. Each of these changes violates one:

| change | result |
|---|---|
| A timeout counts as "unbound" | A second leaf for the old request |
| A follower reports an unchecked binding as checked | The same, with an altered leader |
| A peer sends its lookup's result | The same: the altered leader is the follower's source, or the altered follower is the leader's |
| A timeout counts as damage | A placeholder, while a stopped disk has the record |
| The guard of a replacement counts voters | Two replacements leave one copy |

The third was the first design. It needs only one small message, but one replica's memory then decides both lookups.

## Order of the work

| step | files |
|---|---|
| `NotFetched` and the fetched ranges, with `Archive::open` at a start offset | `archive/segments.rs`, `scrub.rs`, `placeholders.rs` |
| Runs and partitions that read through a cache of fetched frames | `archive/index/run_file.rs`, `run.rs`, `catalog.rs` |
| `Part::IndexFile`, and the list of a source's index files with open handles | `replica/maintenance/exports.rs` |
| The fetch queue as a component, and the catch-up's early install | `replica/recovery/` |
| The unchecked entry in `PeerMessage::Checked`, and the flag in `PeerStatus` | `replica/requests/reply_queue.rs`, `replica/copies.rs` |
| Simulator faults: a partial leader, a source that stops or is replaced, a restart in each step | |
| Runs in backups, and the lazy restore | `backup/` |

## Rejected

- **A voter that only stores the log,** and applies nothing until the copy ends. With one other replica down, no second replica checks a binding (D1) or confirms a checkpoint (D4), so nothing would sign, and the log would grow for 13 hours.
- **All filters first.** They take 10 GB per year of age, so 16 minutes at ten years.
