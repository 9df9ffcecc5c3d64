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

The comparison with release 0.5.0 is pending.
