# Less work on the ledger's serial threads

## Problem

After [the pipeline](ledger-pipeline.md), three replicas bound about 540,000 requests a second, against a target of 1,000,000. The leader's applier and replica thread took 1.7 to 1.8 µs per binding each.

**The rate rose by 29%, and the target is still missed.**

## Roofline

| limit, on the AMD EPYC below | µs per binding | bindings/s |
|---|---|---|
| The audit chain | 0.72 | 1,400,000 |
| The leader's threads on 8 cores, without its check of built slices | 6.9 | 1,160,000 |
| The replica thread, before; after | 2.0; 1.6 | 500,000; 620,000 |

The check of built slices takes one more vCPU, at the lowest priority. Its threads are named `tree`, because the pool inherits the name of the thread that first uses it.

## Result

`scripts/ledger-throughput costs` on an idle VM with 32 AMD EPYC vCPUs, three alternating runs, built without LTO. The second column has [the logins' replies](login-tickets.md#one-file-per-login) and the first six changes of the next table.

| | 665e609b | after |
|---|---|---|
| Thousands of bindings per second | 420, 512, 459 | 582, 634, 590 |
| The leader's applier, µs per binding | 1.9 to 2.4 | 1.4 to 1.6 |
| Its replica thread | 1.9 to 2.3 | 1.5 to 1.7 |
| A follower's applier | 1.6 to 2.1 | 1.2 to 1.4 |
| Logins per second that the load had to leave out | 153 to 259 | 0 |

## Each change

No change was timed alone on an idle machine. These are the shares of the changed functions in the leader's profile, before and after, on an Intel Xeon with a load average near 100.
Each is one run of 500 to 4,500 samples. The thread's total fell too, so an equal share is a gain.

| change | thread | before | after |
|---|---|---|---|
| The decoder hashes each ID, and a request that the recent filter or an earlier probe excludes skips the general probe. | Applier | 35% | 19% |
| Only a missing filter starts the speculative reads, and no longer a false match. | Applier | 7.5% | below 1% |
| A binding's attribution reuses one buffer. | Applier | 3.7% | below 1% |
| Bound IDs expire with their entry, instead of one removal each. | Replica | 6.9% | 3.1% |
| Tokens are in hash tries, and claims are matched as bytes. | Replica | 25% | 19% |
| `triomphe::Arc` changes a key without an atomic write. **No gain is shown.** | Replica; applier | 2.7%; 4.9% | 2.2%; 6.1% |
| An entry copies its requests' received bytes, instead of packing them. With LTO. | Replica | 10.5% | 3.4% |

With the last one, the replica thread took 1.45 instead of 1.88 µs, beside an applier of 1.28 and 1.44 µs.
Replies copy those bytes too, but not in this benchmark. Its stand-ins send the heartbeat of wire version 5, and the conversion of their replies discards the bytes.

## Wrong guesses

- **Huge pages.** The allocator's `no_thp` seemed to switch them off for the index's tables too. It does not: a replica had 50 MB of them.
- **A build without LTO as a stand-in for the release.** `lto = "off"` also ends inlining between a crate's own code units. The profile then shows calls of `Zip::new` and `VecDeque::iter`.
- **The published command.** `costs --params` failed, since the script passes that option itself. It now takes `PARAMS`.

## What stands in the way

| thread | share | work |
|---|---|---|
| Replica | 21% | Logins, one per 100 requests |
| | about 20% | Choosing and spending leaves |
| | 13% | Authorization |
| | 6% | Packing replies |
| Applier | 55% | Checking, encoding and indexing each binding |
| | 18%; 10%; 6% | Probes; logins; the write to the page cache |

Both profiles are flat. Encoding an entry on another thread was not built: its index is fixed when it is decided, and Raft can append its own entries meanwhile.
Each entry with a login also computes a checksum over all keys, which is not measured with many keys. The idle replica's CPU time was not changed.
