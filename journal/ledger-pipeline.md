# The ledger's two serial threads, and an idle replica

## Problem

With [compact records](compact-records.md), three replicas of 8 cores bound 376,000 real requests a second, against a target of 1,000,000. The leader's applier and its replica thread were both saturated.
An idle replica took 3.2% of a core, against 1%, and three replicas took 4 ms per signature at 200/s, against half of that. On an old ledger the applier waited for each batch's page reads in turn.

**The rate rose by 42%, and all these targets are still missed.** Only the bytes per request meet theirs.

## Roofline

| limit, on the machine below | per binding | bindings/s |
|---|---|---|
| The audit chain: ten dependent blocks of SHA-256 | 0.5 µs | 2,000,000 |
| All threads of the leader on 8 cores, before | 8.6 µs | 930,000 |
| The same, after | 7.6 µs | 1,050,000 |
| The slower serial thread, after | 1.8 µs | 550,000 |

So the target needs each serial thread below 1 µs, and leaves no room for the cost of further handoffs.

## Result

`scripts/ledger-throughput costs --params h15w2/h15w2` on an idle VM with 32 AMD EPYC vCPUs: three alternating runs, all with the present `ledger-load`. Other changes of the same days are in the last column too.

| | 0.4.0 | 9ef68096 | after |
|---|---|---|---|
| Thousands of bindings per second | 173, 181, 186 | 378, 378, 337 | 538, 552, 527 |
| p99 with 30,000 outstanding, ms | 220 to 549 | 128 to 150 | 97 to 102 |
| The leader's applier, µs per binding | 5.1 to 5.7 | 2.6 to 2.9 | 1.7 to 1.8 |
| Its replica thread | 3.6 to 3.9 | 2.3 to 2.6 | 1.7 to 1.8 |
| Its audit thread; decoder; slices | | 0.5 | 0.6; 0.3; 0.1 |
| All its threads | 14.5 to 16.0 | 8.4 to 9.3 | 7.3 to 7.6 |
| Bytes that a signer sends: the request; logins; trees | 261; 11; 35 to 42 | 43; 11; 42 to 48 | 43; 11; 38 to 41 |

The earlier figure of 95 to 106 bytes was the sum of the last row, and no encoding has changed. A tree costs 32 bytes per leaf, and a short run also builds ahead.
With static tokens and 80,000 outstanding requests, one disturbed run bound 695,000/s, at 1.4 µs on the applier and 1.1 on the replica thread.

## Each change

The first column of gains is from successive builds on a busy Intel Xeon, one run each. The second is from switching one change off on the machine above, one run each, while the host took CPU time; the applier then had 1.95 µs with all of them.

| change | applier, replica thread: from 3.8 and 3.4 µs to | the applier without it |
|---|---|---|
| Request IDs of up to 71 bytes are inline. A frame of over 2 KiB was encoded twice. | | |
| The audit thread expands its records, and a batch resolves each job's context once. | | |
| A prepared batch of new requests is checked without the lookup's five locks. | 2.5 and 2.9, with the two above | 2.25 |
| Packing and matching computed a SHA-256 of the token's hash per request. | | |
| A thread decodes each entry while it is being committed. | 2.3 and 2.6, with the one above | 2.59 |
| A job computes the roots of a built slice. | 2.2 and 2.2 | |
| **Dropped:** a tight loop that loads a batch into the cache before its first use | | 1.92: no gain |

The changes without a figure of their own were not timed alone. Nor was the comparison of token hashes by words, where `memcmp` had 6% of the replica thread.

The check without locks is still D1's: it needs a cached probe that covers all closed chunks, and no match in the open one. So it sees a duplicate within its own entry. Any other request takes the general lookup.

### Wrong guess

A profile had put 45% of the replica thread into allocating and freeing IDs and annotations. Removing those allocations, with the first three changes, saved it only 15%.
Both profiles are now flat:

| thread | share | work |
|---|---|---|
| Applier | 29% | Hashing and probing each request, twice on the leader |
| | 43% | Checking, encoding and indexing the binding |
| | 11%; 9% | Logins; the write to the page cache |
| Replica | 22% | Logins, one per 100 requests: mostly insertions into persistent trees |
| | 32% | Choosing leaves, packing and hashing the entry |
| | 14% | Authorization |

Splitting the applier by key was not built. The archive's offsets, the contexts and the audit chain are ordered across keys, and the replica thread would still limit the rate.

## Idle, and 200/s

While its steps take under a quarter of the time, the thread that has an input now runs the step itself (`driver/event_loop.rs`). Under load the replica's own thread runs them all, so the applier loses no time.

`signer-run --keys 1 --params h10w2/h15w2 --seconds 4 --cases idle,kept:200` on the same VM, with a directory store, alternating:

| | 9ef68096 | after | after, with one network thread |
|---|---|---|---|
| An idle replica, percent of a core | 4.7, 4.3, 4.2 | 4.6, 3.9, 2.9 | 3.6 |
| Its wake-ups per second | 682 to 698 | 426 to 441 | 329 |
| Three replicas at 200/s, ms per signature | 5.5, 5.7, 5.0 | 4.5, 4.0, 5.3 | 3.9 |
| Their wake-ups per signature | 144 to 151 | 85 to 86 | 67 |

One earlier pair, on another VM and with the default parameters, had 3.4% against 2.5%, and 4.9 against 4.7 ms.
So two fifths of the wake-ups are gone, but the CPU times overlap. One network thread was not adopted, since the leader's two take 1.5 µs per binding at saturation.

The guess that wake-ups were the cost was wrong. At idle, system calls are a fifth of the profile and the replica's steps another fifth; the rest is spread over TLS, the sessions and the runtime, probably on cold caches.
At 200/s each signature is a commit of its own, with six fsyncs. Only fewer messages would reach the targets, and those are the heartbeats and acknowledgements that the failover time and the latency need.

## Reads on an old ledger

The applier starts the page reads of an entry when it is appended, and those of a lookup when it is queued (`work/lookahead.rs`). A finished read is cached as "no binding below the runs' end", so the later probe covers only newer records.
This costs a second probe, so it ends after 64 batches without a read. One of the eight reading threads prefers old retries, which a saturated disk would otherwise starve.

**Its own gain is not shown.** With all these changes, [the rates at ten years](request-partitions.md#results) are 19% to 45% higher, and p99 at 12,000/s is 9.8 instead of 77 ms; those are single runs on different VMs.
The only comparison ran both variants at once, on a machine with a load average above 100, with one year of history and 20 million indexed requests:

| | without | with |
|---|---|---|
| p99 at 12,000/s over 64 keys, before and after the ageing | 117 and 477 ms | 90 and 148 ms |
| Saturated over 64 keys | 42,000/s | 37,000/s |

That shows only that the path works with threads: no leaf was bound twice, and `spent` matched the bindings.
