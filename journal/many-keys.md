# A quiet team beside 100,000 keys, or beside cold retries

The target is that a quiet team's p99 at most doubles. Beside 99,990 keys it was 4.9 times as long (dev build), and beside cold retries 2.6 times.
*Idle* figures are from a 32-vCPU AMD EPYC VM that ran nothing else, and *busy* ones from such a VM at load averages of 80 to 190. All are of release builds.

## Many keys

Profiles at about 77,000 keys (busy; the count is computed from the record's length) showed these costs, all on threads that every request needs:

| work | change |
|---|---|
| For each raise of a ceiling, so every 3 s, the leader copied, sorted and compared the stores' whole record several times per store. | A record keeps its keys in 1,024 chunks, which its copies share. A merge skips the shared ones. |
| It encoded and authenticated that record on the replica's thread. Each follower decoded it there, and once more on a network thread. | The driver's thread `records` does all that. |
| The applier read every key once a second for the rates, and every 5 s for the filters. | It compares the state's chunks with those of the previous sample, and visits only changed and active keys. |
| A new key's identifier was compared with every key's. | The leader keeps them in a set. |

The stored bytes are unchanged. Splitting the record into several objects would also shrink its writes, but the stores' rules rest on one compare-and-swap.

**A wrong guess.** The sample of the rates was blamed on its three 128-bit divisions per key. Skipping those for idle keys left 3.4 of 4.1 ms a second: the cost was one cache miss per key.

| | p99, ms |
|---|---|
| 77,000 keys, before and after the first two changes and that attempt (busy, one run each, with 5 status reads a second) | 76 and 20 |
| No other keys, after all changes (idle, three runs) | 4.8, 4.6, 4.6 |
| 99,990 keys, in the same runs | 7.2, 8.0, 8.1 |

So the target is met, at 1.5 to 1.8 times. The three runs of `retry-run --duration 20 --signature-count 2000 --key-count 99990` ran at once on 3384c5d5, each on 8 cores and on tmpfs, with one store in a directory.
The keys took 109 to 114 s to create. Before, 77,000 took over 7 minutes (busy). The last two changes were not timed alone.

What still grows with the keys:

- **Each read or change through the admin API** logs [a checksum of all counters](bug-altered-counters.md). That takes about 40 ns per key on the leader's thread and on every applier (busy), so 4 ms at the limit. The measured runs have no such call. Checking only the keys of the reply needs a new decision.
- The leader's sweep of idle leases takes about 0.15 µs per key and second, in 20 parts.
- The record has about 45 bytes per key, and each write and each follower's read transfers it whole. A store's request times out after 2 s. No run had 100,000 keys with a distant store.

## Cold retries: missed

`retry-run --duration 6` on 3384c5d5 (idle, on the disk, three runs):

| the other team | the quiet team's p50, ms | p99, ms |
|---|---|---|
| Nothing | 3.6, 5.1, 4.5 | 5.4, 7.0, 6.1 |
| 28,000, 23,000 and 33,000 retries a second | 9.5, 10.5, 9.7 | 17.9, 19.5, 20.0 |
| 200,000 new requests, as fast as one signer takes them | 8.9, 10.9, 9.8 | 38, 78, 109 |

That is 2.8 to 3.3 times. On the busy machine the log's syncs and the heads' writes slowed down beside the retries, so the guess was that they waited behind the read pool's 128 reads.
With one thread for the retries, and so 16 reads, the ratio was 3.5, 3.7 and 2.3, against 3.3, 2.8 and 3.0 (idle, alternating). The retries' rate fell from 22,000-40,000 to 18,000-24,000 a second. One run on tmpfs was no better. So the disk is not the cause, and the change was dropped.

The cause is not found. In a run on tmpfs (busy), the ledger's answer took 5.2 ms instead of 2.2: the lookup 1.0 ms more, the wait for the applier 0.75, and the head's write 0.4. The leader's applier used 7% of a core.
New requests cost the quiet team as much in the median, so look next at the rounds that both teams share, and not at the index.
