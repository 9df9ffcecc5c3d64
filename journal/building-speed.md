# Building trees faster, and away from the peak

**Problem.** Three costs of tree building remained in release 0.5.0. A model-made study measured each with temporary switches.

- A campaign of 40 million leaves needed 40 minutes' notice, where its 36 cores need about 3.
- While a region was cut off, the nearest region's signers went on building, which raised its p99 from about 180 ms to between 202 and 443.
- The leader's checks of leaf hashes took one core at 12,000 requests a second.

## The rate in advance

No single change helped in that study, since each of three limits was near the others.

| limit | change |
|---|---|
| The log carried 128 KiB of trees per commit. | 1 MiB. The window starts at its minimum, and grows only while it is used. |
| A signer built on half of its cores. | An idle signer builds on all. One late signature ends that for 100 ms. |
| A signer held one slice at a time, and all together 2 MiB. | It holds half a second of work. The leader stops assigning while 2 MiB wait for the log. |

The window shrank after every slow write of a head, which is the likely reason why separate machines got half of the one machine's rate. It now follows the lowest delay of the last round trip, since only a queue delays every commit.
A larger minimum would also have hidden that noise, but it stays queued on a slow link. [The results' flow control](bug-tree-results-flood-link.md) came first.

On one busy 32-vCPU Xeon VM, six signers used all 12 cores for 59,000 leaves a second, which added 12 to 13 ms to the p99 of 300 requests a second. With W4 leaves the log carried 335,000 a second, for 8 to 10 ms (one run each).
A first run with nine signers added 46 to 54 ms, while compilers kept the replicas and the emulated network from their cores. [Separate machines](where-the-time-goes.md) have the comparison with 0.5.0.

**Cost.** A link between replicas that drops to 100 kB/s during such a build needs up to 10 s for the window, against 1.3 s (computed).

## Loaded signers

A heartbeat now reports the process's CPU time without the slices. Above 50%, and 15 points above the least used builder, a signer gets only urgent slices.

- A fixed threshold alone would stop all building ahead once every signer is above it, and so lose the reserve that drains a failover's backlog.
- The runtime's busy time was the first plan. It omits the signatures that the pool's threads compute.
- The rate of signatures does not tell a fast machine from a slow one.

A new leader also ends the jobs of the old one, which the signers used to finish for nobody during the failover's backlog.

An announcement of N leaves made the signers build again one tree and 8 s before its end. It now gets one tree more, and 8 s at the rate that spends N in a minute, or at the key's `max_rate` if that is lower.
The key's recorded peak would be exact, but a first campaign has none. Its `max_rate` alone can be far above any use.

## The checks

| option | verdict |
|---|---|
| Pause them above 3,000 bindings a second | Under a lasting load they never run, and the unchecked hashes grow on every replica and in every backup. |
| Remember in the leader's memory what it has checked early | Each new leader would repeat up to a day of hashing. |
| **Check and release the trees that were built in advance while the ledger is idle** | Chosen. It needs no new format, and each leaf is still checked once. |

That moves the CPU time, and saves none. A peak on trees without notice, or on trees that were built minutes earlier, is checked as before. A replica now [fetches released hashes](bug-leaf-hash-fetches.md) too, while their leaves are unspent.

## Results

`fault-run --stores postgres --keys 8 --pin-signers --prebuilt-seconds 26 outage --seconds 10` ran on otherwise idle AMD EPYC VMs with 32 cores, alternately with 0.5.0. *Unannounced* is the same for 8 s without trees in advance.
Both releases ran under one `fault-run`, which starts the load once the nodes are idle. So the new build's checks had finished; a peak right after the building would still pay for them.
In advance, the signers used 100 to 139 CPU seconds against 66 to 81, and the replicas 195 to 257 against 127 to 149; both include the keys' creation. A * marks a run whose vCPUs waited for the host for over 100 s.

### Each change by itself

Temporary switches on cf5a2ff2, in two rounds. The host disturbed the third, which gave no usable figure and timed out.

| | p50 in central, ms | its p99 | west's p99 in the outage | replicas' cores | signers' cores |
|---|---|---|---|---|---|
| 0.5.0 | 79.6, 79.9 | 97.0, 94.6 | 328, 272 | 4.06, 4.09 | 5.60, 5.74 |
| The changes above | 79.9, 79.5* | 95.4, 95.4* | 198, 442* | 3.34, 3.28* | 4.83, 4.73* |
| And [a runtime thread per core](signer-pool.md#one-runtime-thread-per-core) | 78.1, 80.3* | 87.3, 92.7* | 185, 214* | 3.40, 3.45* | 5.22, 5.55* |
| The changes above, without the saved commit of LOSS-4 | 78.7, 78.6* | 91.4, 94.3* | 251, 266* | 3.25, 3.11* | 4.78, 5.01* |

So the saved commit costs about 1 ms at the median, and 0.1 to 0.2 cores. It is not hidden. Signing during that `fsync` would hide it, but needs a second message per batch in the safety core; that was not built.

### All together

Three rounds on a5809a69, and after the semicolon three on dd446950. That adds [the window's headroom](failover-tail.md#at-release-days-load), and ends a signer's idle state at once after a step of the load.
The outage's figures start 1 s after the cut. In the fourth round the host starved both releases: 0.5.0 failed 50,308 requests in one of its scenarios, and the new build 63,184 in another. No other run failed a request.

| p99 in ms | 0.5.0 | new |
|---|---|---|
| Steady, central | 99, 95, 100; 96*, 126*, 96 | 95, 113, 91; 20,086*, 92, 93 |
| Outage, west | 335, 2,349, 640; 502*, 1,478*, 268 | 432, 270, 376; 28,005*, 221, 169 |
| Outage, europe | 199, 1,730, 329; 197*, 768*, 181 | 169, 169, 166; 28,901*, 300, 164 |
| Unannounced: steady, central | 114, 105, 230; 102*, 181*, 102 | 137, 113, 122; 461*, 117, 127 |
| Outage, west | 1,586, 1,308, 1,449; 666*, 1,355*, 562 | 1,431, 1,515, 2,519; 10,154*, 270, 277 |
| Outage, europe | 502, 396, 462; 184*, 699*, 212 | 392, 284, 1,570; 2,313*, 232, 233 |

| | 0.5.0 | new |
|---|---|---|
| The replicas' cores | 4.48, 4.57, 4.48; 4.19*, 4.16*, 4.00 | 4.01, 3.76, 3.83; 1.40*, 3.49, 3.26 |
| The slowest request of three cuts in each of the last two rounds, ms: west | 3,490*, 688*, 3,113*; 3,080, 987, 905 | 795, 782, 1,212; 416, 508, 737 |
| Europe | 3,162*, 449*, 367*; 471, 461, 469 | 354, 352, 360; 354, 414, 360 |
| One saturated signer in the last three rounds, signatures/s | 7,815*, 8,664*, 8,006 | 6,875*, 7,668, 7,820 |
| The same while it builds | 5,492*, 5,876*, 6,011 | 5,320*, 5,770, 5,391 |

**Two things became worse.** A saturated signer was 2% to 12% slower in those rounds, and within 3% while it built in the first three. The steady p99 without trees in advance was higher in three of the four undisturbed rounds.
The runtime's second thread is the likely cause of both, since three threads then share two cores. [A later comparison](signer-pool.md#one-runtime-thread-per-core) confirmed that, so it is reverted.

## What stands in the way

- **The steady p99** should be about 87 ms. The commit alone has a p99 of 80 to 85 ms, from an `fsync` and two heads in turn, and signing adds 5 to 6, against 10 to 20 before.
- **West in the outage** has too few cores. The signers use 0.85 to 1.0 of their two cores at 2,000 requests a second, and west's get twice that load, with the retries. Europe, which keeps its load, mostly meets 180 ms.
- **The replicas' CPU time** is 82% to 90% of that of 0.5.0, where 71% would equal 0.4.0. The batch interval of 1 ms [costs each replica a quarter of a core](request-steps.md#attempts), and saves 3 ms. It stays.
