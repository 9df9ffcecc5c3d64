# Admission at every entrance of a signer

**Problem.** Release 0.2.0 controlled only sign requests, and only after parsing them. Nothing limited handshakes, so three times the capacity in new connections gave a goodput of 0% to 1%.
A refusal cost so much that kept connections fell to 62% to 79%. A message of 30 MiB counted as one signature, and lists bypassed every queue.
[backlog.md](backlog.md) replaces its allowance for bursts and its window of pages. This replaces the rule for refusal in [signer-overload.md](signer-overload.md), and the scheduler of [signer-cpu.md](signer-cpu.md).

**Method.** `cargo bench -p leafsign --bench overload`, `isolation` and `signer`, with one signer on two cores of an otherwise idle 32-vCPU AMD EPYC VM with AVX-512, on loopback.
Two or three benchmarks shared that VM, on different cores, and the capacity varied by a fifth between runs. Phases of 6 to 15 s span only one or two trees, so a goodput can exceed 100%.
0.2.0 alternated with the first version (c7f0c1a), but not with the last (35c0c40). Clients cancel after 500 ms and have no retry budget: 3 attempts at three times the capacity, 40 around a pause. Profiles are from a busy VM of the same kind.

## One rule
`leafsign_flow::Stage` now owns the rule: after 1 s of missed deadlines it drops overdue items, and refuses a key's arrivals while that key has 50 ms of backlog. The listener and the ledger stage both use it.
A rule on the queue's length alone was rejected on paper: a client with four batches of 1,000 has a long queue and misses no deadline.

## New connections
| version | goodput at 3x |
|---|---|
| 0.2.0 | 0%, 1%, 1% |
| A stage of accepted sockets; every excess socket is accepted and closed | 52%, 55%, 53% |
| Also: refused sockets stay unregistered, and the pool's threads close them | 39% |
| Closing inline again; at most three refusals per handshake, and a short kernel queue during overload | 101%, 103%, 93% of 2,228 to 2,778/s |

A refusal took 24 µs: 12 to close, 5 to accept, 7 to register with the runtime. With retries there are eight for each served request, so accepting them all cannot reach 75%.
The wrong guess was that the pool had time to spare. Its closing thread presumably displaced the only thread that can run handshakes.
The kernel drops a SYN for almost nothing, but knows no fairness, so it gets only what exceeds four times the capacity.

## Kept connections
A refused HTTP/2 request is never routed: its stream waits in a list, and its connection is served once per 25 ms, so one system call carries many refusals.
The rest, about 10 µs, is mostly `h2`'s own decoding and cache misses.

| refusal is sent | goodput at 3x | calls that failed after pauses of 2 s |
|---|---|---|
| 0.2.0: after parsing, mostly at the deadline | 64%, 62%, 79% | not measured |
| After 250 ms, with 1.25 leaves of credit per signature | 90%, 79%, 74% | not measured |
| After 25 ms, with 1.125 | 75%, 87%, 100% | 604 to 7,416 |
| **After 250 ms, with 1.125** | 91%, 98%, 88% | 1 to 15 |

One pair of runs (91% against 80%) had suggested that holding refusals costs too much cache. The repeats did not confirm it, and without the delay clients use up their attempts.

## Pauses
At 69% of the capacity, a backlog needs 2.2 times the pause to drain. But half of that capacity builds trees, which are seconds ahead, so the first 4,096 signatures per core of a backlog now defer building.
Deferring without a bound was rejected on paper: a saturated signer would stall at every tree.

Seconds until the p99 of 500 ms is at most twice the earlier one; the replicas are paused, then the signer. Each pair is one run.

| pause | kept connections | new connections |
|---|---|---|
| 0.9 s, before deferring | 4.1, 2.2 | 2.9, 1.3 |
| 0.9 s | 0.8, 1.3 | 1.7, 0.9 |
| 2 s | 6.2, over 7; 4.2, over 7 | over 7, 3.7; 4.3, 3.8 |

**So 2 s is met after a pause of 0.9 s, and missed after one of 2 s.** That backlog outlasts the allowance, and then drains at the ordinary rate, less the cost of its refusals.

## A quiet team beside a heavy one
The quiet team's p99 in ms, over three runs of 400 to 500 requests:

| the other team | 0.2.0 | now |
|---|---|---|
| Nothing | 5.3 to 5.6 | 4.6 to 6.3 |
| 128 uploads of 30 MiB | 319 to 674 | 16 to 18 |
| 4 batches of 16 MB | 58 to 71 | 45 to 50 |
| 1,024 open sign requests | 78 to 85 | 22 to 30 |
| 200 clients list 1,000 keys | 96 to 139 | 9 to 11 |
| 600 batches whose replies it never reads | not measured | 9 to 47; 245 while batches were parsed before their refusal |

**Only the lists stay near twice the quiet figure.** They are served at 320 to 430 pages/s instead of 730 to 870. After uploads and batches, the resident memory is 241 to 266 MiB instead of 980 to 995.

- A long message is now hashed in chunks of 512 KiB, each in its team's turn, and four threads do all file I/O. That also ended the allocator's arenas of hundreds of threads.
- One upload of 256 MiB gave a p99 of 23 ms, presumably from closing its file on the network thread. That moved to those threads; the gain is unmeasured.
- One network thread made polls worse at first (p99 145 ms to 1 s). Encoding on the pool and a window of pages, together, gave 13 ms.
- By reading: beside a flood of signatures, a request waits for a batch of 1.4 ms at four points, and up to 4 ms for the ledger's batch timer. That is a fixed 20 ms, which only loopback makes look large.

## Threads
The runtime had one thread per core, and tree threads on top. It now has half of the cores, and the pool the others, with one queue for all work that a request waits for.
The guess was that one network thread would save 115 to 320 µs at partial load. **It saved nothing measurable here.** What it gave is a longest pause of 4 ms instead of 16 to 33 ms, and no rule about spare cores.

| | 0.2.0 | first version | last version |
|---|---|---|---|
| Saturated, signatures/s | 4,851 to 5,175 | 4,619 to 5,020 | 4,654 to 4,914, while it builds 1.11 leaves for each |
| Share of the roofline | 88% to 89% | 82% to 90% | 87% to 94% |
| CPU per signature at a third of that, relative | 1.25, 1.31, 1.44 | 1.26, 1.31, 1.28 | 1.29, 1.24, 1.35 |
| µs per new HTTP/2 connection at 600/s, without building | 805 to 978 | 800 to 854 | 810 to 1,008 |
| The same with HTTP/1.1 | | | 793 to 986; 765 with one other benchmark on the VM |

The last column ran beside a generator of 35,000 requests/s. **The target of 750 µs is missed.**

With a new HTTP/2 connection per request, the time outside hashing is 39% kernel, 23% cryptography and 10% allocator and copies; no function has more than 9% of it.

## Counts
Over `leafsign-flow` and the signer's files for connections, bodies, budgets, stages and threads, without tests. Mechanisms are a model's count.

| | 0.2.0 | now |
|---|---|---|
| Entrances with a fair queue | 1 of 6 | 6 of 6: handshakes, logins, uploads, batches, lists, signatures |
| Mechanisms | 15 | 16 |
| Independent time constants | 15 | 13, and 5 derived from them |
| Lines | 2,958 | 4,069 |

Both have: shares of budgets, the fair queue, the window, its stall rule, backpressure from the cores, refusal during overload, expiry, the sweep for callers that left, displacement of connections,
closing the largest connections, and credit for building. Gone are the spare-core rule, the second sweep rate, threads per long message, and unqueued threads for batches.
New are refusal at arrival, batched HTTP/2 refusals, the bound on accepting, the priority of handshakes over building, and the allowance for bursts. **The aim of halving the counts is missed.**
