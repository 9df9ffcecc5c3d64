# Bindings against a plain lease with a timeout

## Problem
Every request waits one round trip to a ledger majority, so that the ledger can record which message its leaf signs.
The usual scheme avoids that wait: a whole range counts as spent when it is granted, and the signer signs alone until a timeout.
We wanted the price of the round trip in numbers, and a trace that shows why we pay it.

## Method
The code is removed; check out commit 0879095 to run it. There, `leafsign-testkit/src/model/lease_and_timeout.rs` runs both schemes on the same seeded requests and faults. It is a simulation:
latency is only the round trips (central-west 65 ms, central-europe 80 ms, west-europe 140 ms; one replica per region, the leader in central,
followers count acknowledgements). It has no hashing, queueing or fsync, and the binding scheme's latency is therefore the floor, not a measurement.

The lease scheme gets every advantage: it knows each signer's mean rate per key, and it asks for the next lease when half of one is left.
Workload: 60 signers, 12,000 requests/s for 300 s (3.6 million), 0.1% of them retried on another signer. With 1,000 keys, key `n` gets a share in proportion to `1/n`.

    cargo test --release -p leafsign-testkit --test model lease_and_timeout -- --ignored --nocapture

## Results
Latencies are central / west / europe, in ms. Percentages are of the 3.6 million requests.

| scheme | keys | kills | lease / timeout | p50 | p99 | requests that waited | wasted by kills | wasted by timeouts | retries with another leaf |
|---|---|---|---|---|---|---|---|---|---|
| bindings | every row below | | | 65 / 65 / 80 | 65 / 65 / 80 | all | 0 | 0 | 0 |
| lease | 1 | 10 | 2 s / 10 s | 0 | 0 | 0.03% | 3,531 (0.1%) | 0 | all |
| lease | 1 | 1,000 | 2 s / 10 s | 0 | 0 | 0.4% | 395,336 (11%) | 0 | all |
| lease | 1 | 1,000 | 0.25 s / 10 s | 0 | 0 | 0.5% | 49,836 (1.4%) | 0 | all |
| lease | 1,000 | 10 | 2 s / 10 s | 0 | 65 / 65 / 80 | 15% | 6,719 (0.2%) | 460,088 (13%) | all |
| lease | 1,000 | 1,000 | 2 s / 10 s | 0 | 65 / 65 / 80 | 20% | 581,607 (16%) | 263,434 (7%) | all |
| lease | 1,000 | 1,000 | 30 s / 120 s | 0 | 65 / 65 / 80 | 16% | 4,671,404 (130%) | 0 | all |

- **The gain is the whole round trip at the median, and nothing at p99 once traffic is spread over many keys.** A signer sees a cold key so rarely that its lease is gone by then.
  We had expected longer leases to close that gap. Under churn they do not: 15 times the lease moves the waiting share from 20% to 16%, and wastes more leaves than it signs.
- On one hot key a short lease is good: no wait at p99, and 1.4% waste under heavy churn. If the only concern were speed on one key, that would be the design.
- The waste by timeouts is the price of prefetching for cold keys. Without prefetching, each of their requests would wait instead.
- A retry on another signer always gets another leaf, because no node knows the first answer. That breaks P3 without any fault in the ledger.

## The trace that reuses a leaf
Six signers, one key, 1,200 requests/s, leases of 2 s, a timeout of 10 s (`only_lease_and_timeout_reuses_leaves_after_memory_snapshot`):

1. At 5.000 s, signer 0's memory is saved. It holds a lease whose next leaf is 6209.
2. At 5.003 s, it signs request 6004 with leaf 6209, and goes on.
3. At 17.000 s, it is reverted to the snapshot. Its clock is part of that snapshot, so by its own time the lease has not expired.
4. At 17.002 s, it signs request 20402 with leaf 6209.

588 leaves are reused before the restored leases run out, and no message that could stop it is ever sent. A shorter timeout does not help, since the
signer measures it with the reverted clock. Under the binding scheme a signer's memory holds no lease, so this simulation has nothing to revert. What a copy does hold, its
session and its requests in flight, is checked by the clones of the leases model ([model.md](model.md)).

## Decision
Bindings. They cost 65 to 80 ms at the median, and nothing at the p99 of the workload that we serve. The lease scheme exists only in the test kit.
