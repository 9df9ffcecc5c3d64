# Bug: repairs did not end on a slow link, and fetched a long gap slowly

**Found by** model-made tries of two earlier fixes: [the repair's timeout](bug-large-state.md), and [the runbook for partial copies](bug-partial-copy-runbook.md).

## How it showed

- At 250 kB/s, a replica repaired none of 2,048 damaged blocks in 150 s, although both links to it were full.
- Replicas fetched a long range of placeholders at under 1 MB/s. The status advised accepting the loss meanwhile.
- By reading, the verification of an old archive could fetch no hashes below 175 kB/s.

## Cause

The first guess was that a reply older than `max_clock_error_ms` is dropped. That was wrong: these replies were exempt already.

**The slow link.** After 6 s the scrub sent its next request, and dropped the reply to the earlier one. A late reply lengthened the timeout, but by then several replies of 4 MiB were queued, and each was late in turn. The verification had a fixed timeout.

**The gap** had four causes:

1. A repair took one placeholder of 1 MiB from a reply of 4 MiB.
2. The rest of that placeholder started where the index knew no record, so only the next step of the scrub found it, a second later.
3. Each rebuild of the index listed more placeholders. Each counted as new damage, came first, and was requested from every peer. A peer without the records sent 4 MiB of its own placeholders.
4. The status left a range out of its warning if a peer had it, but not out of its advice.

## Options

Shorter replies would fit a slow link. But a span's checksum needs 1 MiB in one reply, a blob up to 2 MiB, and a peer of release 0.5.0 needs a range that ends with a record.

## Fix

- The scrub and the verification remember each unanswered request, and use its reply whenever it arrives. Without any reply, the timeout doubles after every second request, which bounds the queue.
- A repair replaces all adjacent placeholders that its reply covers. The rest is listed at once, and is requested from the same peer. Only damage outside the known ranges comes before that.
- While a peer reports some of the records, the status says that the leader fetches them.

The first version dropped a late reply whose offset was no longer listed as damaged. It repaired nothing either: each step lists 16 more offsets of long damage, and only 64 are kept.

## Measurements

Three replicas on emulated regions, on one busy machine. Release builds, and one run each.

| case | before | after |
|---|---|---|
| 8 MiB of damage, 250 kB/s, no delay | Nothing in 150 s | Half after 60 s; the run was ended at 100 s |
| The same, with round trips of 80 and 140 ms | Not run | 101 s |
| Two replicas lack 80 MiB with its index, 1 Gbit/s, round trips of 65 and 80 ms | 72% after 94 s | 12 s, from the start of the replica that has them |

The link could carry 8 MiB in 34 s. The rest is replies for overlapping ranges, which were requested before the first arrived. Without a delay, the link also sent about three times the bytes of a reply; that was not examined.

A gap is still fetched with one request at a time, so its rate is at most 4 MiB per round trip.

## Tests

`repairs_with_the_first_reply_however_late_it_is`, `fetches_hashes_whose_replies_all_arrive_after_the_timeout`, `fetches_a_long_lost_range_from_its_supplier_without_other_requests`, `repairs_a_record_across_the_cut_between_two_placeholders` and `advises_no_acceptance_while_another_replica_has_some_of_the_records`.
