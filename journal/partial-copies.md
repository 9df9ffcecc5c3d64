# Voting before the history has arrived

[Partial copies](../docs/operating/partial-copies.md) describes the behaviour. This entry has the reasons.

## Problem

At ten years the archive has about 5 TB, so a replaced replica did not vote for 13 hours at 1 Gbit/s (computed), and a restore did not sign for as long.
The target is five minutes, or 33 GB. The request index alone is larger, so no order of copying whole files reaches it.

## Design

`archive/remote/` wraps the archive's `FileSystem`. A file that the manifest `archive-remote` lists is sparse, and a read of bytes that it lacks returns `NotFetched` and queues a request.
The segments, the runs and the partitions read through it unchanged. The source is a peer or a backup, with the same three requests: records, the list of index files, and bytes of those.

1. **Sources send bytes, not results,** and keep no state. The receiver verifies each frame's checksum, and does the lookup itself.
   So the leader's lookup and a follower's check (D1) stay independent, even if one disk has supplied both.
2. **`NotFetched` is neither "unbound" nor damage.** It causes no placeholder, no rebuild of a run and no skip of a tree. The scrub pauses until the copy is full.
3. **A follower's applier waits for the bytes.** It requests those of the entries behind too, so a backlog costs a few round trips in all. A leader defers the request instead.
4. **The index comes from one source,** since runs and partitions depend on a replica's hash key. A file's ID identifies its content. If the source fails or merges a file, the replica adopts a new list, and keeps the files that are still in it.
5. **Every adopted index file is built again** from the fetched records before the replica counts as a full copy, since a copied index repeats its source's errors.
6. **A partial replica is a standby.** It votes, but it is not ready while a full copy is, and it hands the leadership over. So a healthy ledger's latency does not depend on fetches.
7. **A backup keeps one copy of one replica's index,** in objects that no manifest names. A restore uses the runs that end within its generation, if their last record's checksum is in that generation.
8. **Retention needs no pin.** A backup never removes the whole segments of its history, and only a full copy supplies a new generation. So the restored generation stays until a full copy exists.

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

The follower that is built is stricter than the model's: it never applies a binding that it has not checked, so the protocol's `Checked` is unchanged.
The simulator has the first row as the mutant `TreatsUnfetchedAsUnbound`.

## Measurements

`partial-run`, one run each. One replica is remote, at 65 ms and 125 MB/s. The histories are synthetic: their records are sparse, and their indexes hold only a part of the requests, so a real ledger has more index files to list and to fetch.

| history | build and machine | result |
|---|---|---|
| Ten years: 3.8 TB, 10^8 indexed requests of 64 keys | Release, 32 idle cores | An empty replica votes **7.3 s** after its start, under 12,000 bindings/s. The rate holds. p99 is 666 ms in those seconds and the next five, and 145 ms before. |
| Ten years: 3.8 TB, 10^8 indexed requests of 16 keys | Debug, a shared machine | The first key has signed **6.8 s** after the start of `cluster restore --in-background`, from a local directory, and has answered 100 retries from before the history. |
| One year: 383 GB, 3 x 10^6 indexed requests of 4 keys | Debug, a shared machine | The first key has signed 7.5 s after the start of `cluster restore --in-background`, from a local directory. `recover` takes 6 s of that. |
| 0.2 years: 77 GB, 3 x 10^5 indexed requests of 4 keys | The same | That restore takes 6.2 s. With a partial replica and 300 bindings/s, killing either full copy delays a binding by at most 1.2 s. |

Not measured: the loss of a full copy at ten years, and the time until a replica is a full copy. The ageing of ten years takes about three minutes and 10 GB.

## Rejected

- **A voter that only stores the log,** and applies nothing until the copy ends. With one other replica down, no second replica checks a binding (D1) or confirms a checkpoint (D4), so nothing would sign, and the log would grow for 13 hours.
- **All filters first.** They take 10 GB per year of age, so 16 minutes at ten years.
- **Reads that block until the bytes arrive.** It is the smallest change, but the simulator runs every stage on one thread, and a lost source would stop the threads that elect and serve.
- **Unfetched bytes as damage,** for the existing repair to fetch. A repair that times out writes a placeholder.
- **A source that pins its index files for the reader.** It needs leases and disk space on the source. Adopting a new list handles merges and failures alike.
- **Copying everything after the last full run first.** That is up to one full run of records, and the same reads on demand serve it.
- **A restore in the background by default.** It finds a damaged object only after the ledger has signed again, when an earlier generation is no longer an option.

## Remaining

- A replica that lags, or that has quarantined files, still copies all that it lacks before it votes.
- A change of the index's source discards the index files that the replica has rebuilt so far.
- While a source rewrites its partitions, each rewritten file makes the replica fetch the list and that file again.
