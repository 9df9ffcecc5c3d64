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
3. **A follower's applier waits for the bytes.** It requests those of the entries behind too, so a backlog costs a few round trips in all, [if the link carries its pages](#a-partial-copy-falls-behind-under-load). A leader defers the request instead.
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

Not measured: the time until a replica is a full copy. The ageing of ten years takes about three minutes and 10 GB.

## A partial copy falls behind under load

The first row above times the first vote, and the two full copies sustain its rate. It does not show that the partial copy keeps up. On separate machines it did not, until [the fix](bug-partial-copy-falls-behind.md).

The ledger had three replicas, a synthetic history of ten years with 2 x 10^8 indexed requests, 8 hot keys, and 12,000 requests/s. One replica, 80 ms from its source, restarted with an empty disk. One run each:

| settings | the partial copy | then |
|---|---|---|
| `max_filter_len` of 24 MB, `max_history_rate` of 20 MB/s | Applied about 10,000 of 43,000 entries in 58 s, and the leader stopped counting it as voting | The leader's region was cut off for 40 s. The other two elected a leader and committed nothing. 349,000 requests failed, and no safety check did. |
| The defaults | Applied about 21,600 entries while the leader applied 42,300, and did not count as voting for 66 s | |

### Diagnosis

It rests on the code, on the partial copy's per-second samples of the first run, and on two storage tests. The source's samples are empty, and no profile or packet capture was taken.

1. **Each new request fetches a page of 4 KiB.** This is the root cause. `build_key_filter` reads all of a key's pages in every partition, and fails with `NotFetched` at the first missing one. So a partial copy has no key filter, whatever `max_filter_len` is: its filters had 7 MB, and 19 MB before the restart.
   12,000 requests/s then need up to 49 MB/s, and the replica received about 25 MB/s. In its first stall it received 290 MB in 11 s, including the log; 4,096 entries of 16 requests need 270 MB (computed).
   `known_issue_looks_up_new_requests_without_fetching_a_page_for_each` fetches 2,176 bytes per request. With the partitions fetched beforehand, and the old segments still remote, it fetches none.
2. **The oldest entry waits behind the whole backlog.** `Applier::demand_lookups` demands the pages of every waiting entry, and `Demands::ranges` is one FIFO queue. So the oldest entry's next dependent read goes last.
   In a temporary storage test with 16 KiB per round, one lookup of an old request took 3 rounds alone, and 11 with 200 new requests behind it. This fits the stalls of 11 to 20 s, each followed by a burst of about 4,100 entries.
3. **Each resumption repeats the backlog's lookups.** `ApplyTask::Resume` decodes and probes every blocked entry again, after any stored reply. The applier's thread used 55% to 95% of a core while it applied nothing.
4. **A backlogged follower drops appends.** Above `MAX_UNAPPLIED_COUNT`, 4,096 entries, it acknowledges no more, so a quorum that needs it commits nothing. That limit is the size of the bursts.
   Between the stalls the replica applied about 50 entries/s, and received 20 to 50 MB/s while its fetch thread was almost idle. The likely cause is that each dropped append restarts the leader's stream, which sends its window of up to 16 MiB again. Appends have a higher priority than the fetched chunks, so they would delay the pages that end the backlog. The source also reported dropped UDP packets and moved the link to TCP. Neither effect was isolated.
5. **The loss of the source discards the fetched pages,** since another replica's index has another hash key. The cut-off region held the source, so the replica started again when the quorum needed it.

The two settings were the first suspects, and are not the cause. Demanded bytes have their own window, which `max_history_rate` does not limit.
The page fetches end once the partitions have arrived. At 3 bytes per binding, that is 0.6 GB here, and about 100 GB for the 3 x 10^10 bindings of a real ten years (computed). The background's window shrinks while demands and appends queue on the same link.

Six replicas do not avoid the outage. The loss of another region leaves four, which is the quorum, and the partial copy is one of them.

### Remedies to try

None was implemented or measured at the time. The first three change no message or file format.

1. Serve the demands in the order of the log, or demand for only one window of entries ahead. Resume only the oldest blocked task, and keep the decoded batches. This should remove the bursts and the repeated work, but not the 4 KiB per request.
2. Keep the leader from sending its window again to a backlogged follower, for example by restarting a stream at the window's minimum.
3. Fetch the hot keys' pages of the partitions first, in large ranges, and build their filters as the pages arrive. Prefer an index source outside the leader's region.
4. Fetch less per request. A checksum for each block of a page would allow reads of a few hundred bytes. The source's key filters would take 0.5 to 1.5 bytes per binding, but they come from its memory, so the two lookups would no longer be independent (see the model's third change).
5. Give all replicas one hash key, so that a change of the source can keep the files that both have.

`partial-run` should then compare the partial copy's applied index with the leader's, and stop a full copy under load, on a link of under 49 MB/s.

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
