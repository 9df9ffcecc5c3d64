# Building trees in advance

**Problem.** Building a leaf is half of a signature's hashing, and signers built only one tree and 8 s of traffic ahead. So they built at the peak, and were idle for the rest of the week.

## How much

| source of a key's target | verdict |
|---|---|
| One setting for all keys | 10,000 keys of which few are busy would build for nothing. |
| The replicas' own rate estimates | They end with a restart, and differ between replicas. |
| **The busiest of the last 35 days, in the replicated state** | Chosen. A binding compares one number, and the peaks change once a second. They are empty below cluster version 5, whose checkpoints lack them. |

Today counts too, so a morning's burst prepares the afternoon. `--prebuilt-leaves` replaces the target instead of raising it, so 0 switches a key off.

The budget counts slices, since the state holds an offset for each. Trees of a key whose demand has ended are not charged: two rollovers of a busy key would otherwise use the budget up for good.
They are bounded anyway, since a default target never exceeds what the key has spent.

## When

The flag for a backlog was not enough: a signer at 60% load has none, and would build on half of its cores beside release day. So a heartbeat says whether the signer is idle, below 500 signatures a second per thread.
It gets such jobs only while it holds none, and for half of its queue. A full queue would keep the urgent slices of a key that turns hot waiting for up to 2 s.

## Planning

The ordinary plan lists and sorts every unbuilt tree of its lookahead 20 times a second, which 10,000 trees would not survive. The new plan visits 256 keys and lists 64 trees per step, from a cursor per key.
The ordinary plan now also takes only 256 keys without traffic per step. A deferred request no longer walks the built trees to find their end.

One run of a debug build on a loaded machine, with 10,000 built trees of `h10w1`:

| | before | after |
|---|---|---|
| CPU time of the three idle replicas in 15 s | 0.52, 0.39, 0.39 s | 0.47, 0.37, 0.37 s |
| Checkpoint | 2 KB | 136 KB |

Two signers built them in 86 s, and `key status` then took 15 ms. Catch-ups and restores were not timed with them.

## The gain

`signer-run` with `--prebuilt-leaves 80000`, on an idle AMD EPYC without AVX-512, on loopback. Three alternating runs of 780e8d3 and 5fc15647; no request failed. The prebuilt leaves took a further 175 µs each in advance.

| | 780e8d3 | 5fc15647 |
|---|---|---|
| One saturated signer of two cores, 5 s: µs per signature | 323, 347, 334 | 233, 238, 243 |
| Leaves built per signature meanwhile | 0.50, 0.52, 0.52 | 0, 0.06, 0 |
| A step to 12,000/s on six signers and four keys, 6 s: µs per signature | 721, 715, 739 | 654, 631, 658 |
| Leaves built per signature meanwhile | 1.56, 1.83, 1.40 | 1.07, 1.11, 1.07 |
| p99 in ms | 33, 33, 38 | 34, 34, 34 |

The saturated gain of 1.4 times is low, since 780e8d3 also lives on its built trees in so short a run.
The step was a poor experiment: 80,000 leaves are about what the ordinary lookahead wants at that rate, so the signers built anyway. With 300,000 on one key, in one run on another and busier machine, they built none, and took 356 µs per signature.
