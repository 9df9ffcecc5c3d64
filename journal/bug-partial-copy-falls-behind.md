# A partial copy fell behind under load

**Found by** the fault schedule on separate machines, in which 348,851 requests failed. A model-made test of the limits then reproduced it on emulated regions.

## How it showed

A replica restarted with an empty disk on an old ledger, at 12,000 requests a second. It lagged by thousands of entries, so the loss of one more replica stopped all signing. On a link of 200 Mbit/s, 0 to 109 bindings a second remained.

## Cause

[The diagnosis](partial-copies.md#diagnosis) held. Each new request fetched a page of 4 KiB, which is 49 MB/s. Every waiting entry demanded its pages in one queue, and each reply made the applier decode and probe the whole backlog again.

## Options

| option | verdict |
|---|---|
| Fetch the busy keys' pages first, and build their filters | It only shortens the lag. At ten years one key's pages take 2.1 GB, or 17 s at 1 Gbit/s, and a follower's backlog overflows in 5 s. 64 busy keys take 18 minutes (computed). |
| The source sends its lookup's result, or bits of its filter | One replica's memory would decide both lookups. The model has that as a violation of D1. |
| A checksum for each block of a page | A new format of the partitions, and a rewrite of all of them. |
| **An excerpt of the page, with the checksums of the rest** | Chosen. It needs no new file format, and its cost does not depend on the ledger's age. |

## Fix

**Excerpts.** A lookup reads one block of 64 entries of its page. The source sends that block, the header of the next, and the CRC-32 of the bytes before and after them, without verifying anything.
CRC-32 is linear, so the receiver combines these to the checksum of the whole frame. It compares that with the stored checksum, which is masked with the file's name and the position. It also checks that the excerpt brackets its sort key.
So an altered byte, a wrong page or a wrong block is rejected, as a wrong page was before. The model's source already sends verified bytes, so the model is unchanged.

The other changes:

- The replies go on the log's channel, since the next entries wait for them.
- Only the first 16,384 waiting requests demand their bytes, in the order of the log. Their batches stay decoded, and a finished entry is not probed again.
- The decoded entries are bounded by their bytes, and not to 64 entries, which were less than one round trip. So a fetch starts when its entry is appended.
- The queue of short ranges holds one window, so a dependent read waits for at most that. A run's filter gets half of the demanded bytes, and a lookup demands the filters of all its runs at once.
- A new partial copy takes its index from a peer that does not lead.
- The background fetches the busy keys' pages first, and their filters are built as they arrive. That ends the source's reads sooner. Excerpts have their own job queue on the source, so they do not starve those fetches, and at most 16 of their reads are in flight, so they do not delay its log.

Choosing another source for the index exposed an older mistake. The background's window took its target delay from the source of the records, so it collapsed to about 4 MB/s for a more distant source of the index. Each reply now uses its own source's round trip.

## Measurements

Release builds on a busy shared machine, three emulated regions, 12,000 bindings a second from stand-in signers. One run each. No change was measured alone.

| case | result |
|---|---|
| 5 x 10^8 indexed requests, 200 Mbit/s. The index's source is killed after 30 s. | A lag of about 100 entries. Signing paused for about 2 s, and then held its rate, with a median of 220 to 300 ms. |
| 2 x 10^8 indexed requests, 1 Gbit/s and 0.1% loss. The leader's region is cut off after 15 s. | The rate held. p99 was 646 ms in the first second, and then 360 to 430 ms, across a round trip of 140 ms. The applier used 39% of a core. |
| The same, with sources that read 3,000 uncached pages a second. The cut comes after 45 s. | The lag grew to 5,400 entries in 25 s, and had fallen to 1,400 at the cut. Signing paused for about 2 s. The host was overloaded, and the pages arrived at only about 10 MB/s. |

The excerpts took about 4 MB/s of the link.

## Cost

A new request and a new reply of wire version 7. A partial copy keeps up to 131,072 excerpts, about 40 MB, and every replica up to 4 MiB of decoded entries.

## Remaining

- The source reads its disk once per request until the key's pages have arrived.
- A backup, a partial peer and a peer of release 0.5.0 supply whole pages.
- Replicas have different hash keys, so a change of the source fetches the fences and the runs' filters again. The replicas of an aged test ledger share their index, so the runs above do not show that time.

## Tests

`looks_up_new_requests_without_fetching_a_page_for_each`, `fetches_the_pages_of_the_busy_keys_before_the_records`, `fetches_the_index_from_a_distant_follower_with_a_full_window`, `finds_each_old_request_through_excerpts`, `finds_no_old_request_absent_in_an_altered_excerpt`, `rejects_an_excerpt_with_any_flipped_bit_or_of_another_length` and `finds_the_entry_or_rejects_the_excerpt_of_another_sort_key_or_page`. The simulator's partial copies use excerpts under its random faults.
