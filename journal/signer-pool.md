# The signer's pool: divided or simple

This replaces the credit and the allowance for bursts of [signer-admission.md](signer-admission.md).

**Problem.** The scheduler was hand-made: five sources of work, credit per signature, an allowance for bursts and two batch sizes. One simple pool would be preferable if it were as good.
And a lone saturated signer stalled at tree boundaries again: the longest gap between two replies was 312 to 1,310 ms in six runs of 5 s.

**Method.** `cargo bench -p leafsign --bench signer -- --seconds 7`, on two cores of an otherwise idle 32-vCPU Zen 3 VM without AVX-512. Four benchmarks ran at once on different cores,
whose sibling threads the host may share, so a leaf took 170 to 215 µs. CPU times count one built leaf per signature.

## The stall

Credit let a saturated signer build 1.125 leaves per signature. A busy signer got a tree's slices when it was 5 s away, which is 24,000 leaves, and 8,192 signatures of a backlog earned nothing.
That builds at most 27,000 of the 32,768 leaves in time. The pool cannot know how far ahead the trees are, so no ratio is right.
The leader knows, and now marks each slice as urgent or not. The core withholds the others during a backlog, and the pool builds whatever it gets, on half of the cores.

## The two pools

Both are one `FairQueue` of signatures, closures and jobs; commit 4dada1c has the switch.

- **Divided:** the runtime's threads, one per two cores, sign between their polls. The pool's threads build, and sign only a backlog.
- **Simple:** the runtime only serves sockets. One thread per core takes whatever is next.

| Three runs | Divided | Simple |
|---|---|---|
| Saturated: signatures/s | 4,645, 4,641, 4,139 | 4,593, 3,896, 3,945 |
| µs of CPU time per signature | 400, 426, 449 | 435, 513, 474 |
| Context switches per signature | under 0.05 | 1.1 |
| Longest gap, ms | 5, 6, 5 | 8, 9, 447 |
| A third of that load: µs | 536, 574, 560 | 529, 697, 627 |
| Its p50, ms | 5.9 to 6.2 | 7.8 to 8.4 |
| A new connection per request: µs without building | 783, 825, 817 | 834, 834, 835 |
| A quiet team beside 1,024 open requests: p50, ms | 14.6 to 15.7 | 11.0 to 11.9 |
| Its p99 | 94 to 167 | 95 to 163 |

The last two rows are from `isolation-run`, before connections were polled in a fair queue.

**Chosen: divided.** The simple pool costs two wake-ups per request, and three threads compete for two cores. Building is one flow among the teams there, so it can still stall.
Its only gain is the quiet team's median. The divided pool kept its simplification: no credit, no allowance, one queue and one batch size.

**Long closures** take at most half of the cores. Beside four batches of 16 MB, the quiet team's p99 fell from 38, 47 and 90 ms to 28, 29 and 37, and the peak RSS from 140 to 100 MiB; that run capped all closures.
Beside uploads it gained nothing, so the short turns of a long message still use every core.

## A flaw of the benchmark

After saturation a signer builds at full speed for several seconds, so the next load was charged for 3.4 leaves per signature, each corrected by an estimate of a leaf's cost.
Each open-loop load now starts once building has stopped. The table above predates that.

## One runtime thread per core

With one thread on a two-core signer, a request waited for a batch of signatures, or for a handshake, in front of it. Commits a533fa9f and a5809a69 gave the runtime one thread per core. **They are reverted.**
[The first measurements](building-speed.md#results) showed a lower steady p99, and about a tenth more CPU time at 2,000 requests a second.

Three divisions were tried on a machine at a load of 60 to 80, where only the CPU time per signature was repeatable. Saturated, it was 300 µs if every thread signs, 306 if half of them do, 306 if all do while the pool has no work, and 304 before.
The third was chosen. If every thread signs, a builder gets a third of the cores, and the stall above would return (computed). If only half do, the signer had four times the wake-ups.

The change was then measured alone, alternately with and without it, on an idle AMD EPYC VM with 32 cores. The host withheld the cores from the second half of the third run with it, and from the fourth run of each, so those are left out.

| | half of the cores | one thread per core |
|---|---|---|
| Saturated, with trees in advance, signatures/s | 8,269; 8,513; 8,278 | 7,005; 6,702; 7,169 |
| The same while it builds | 5,914; 5,127; 5,915 | 5,643; 5,605 |
| Steady p99 of central in ms, with trees in advance | 93.4, 94.2, 94.2 | 92.7, 89.7 |
| West and europe after a failover | 174, 189, 179; 189, 187, 192 | 196, 221; 207, 205 |
| Steady p99 of central, without trees in advance | 102, 97, 100 | 115, 110 |
| West and europe after a failover | 270, 235, 365; 188, 314, 190 | 563, 314; 210, 201 |

It gains 1 to 4 ms of the steady p99, and costs 17% of the highest rate and most other latencies.
