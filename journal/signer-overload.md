# The signer under overload

**Problem.** A signer must use idle cores for trees without delaying requests, stay fair when one team floods it, and recover from an election. Two cluster runs showed that the
first version did not: on a starved machine goodput fell to a fifth of the offered load with almost no 503, and on nine real signers at 35% CPU a 1 to 2 s election caused a
collapse of 60 s. Figures below are from a shared 32-vCPU VM at load averages of 60 to 220, so only large differences mean anything.

## Hedged replays

After 500 ms a client sends its request to a second signer. There it is a replay in a subtree that nobody cached, which cost 30 signatures. That saturated the signers, and caused
more copies. Such replays now have their own queue: they yield to new requests, wait 60 ms for their cancellation once they exceed 80 a second per thread, and never count as congestion.

Four one-core signers at 2,400 requests per second, with two of three replicas stopped for 1.5 s; three alternating pairs, with only that queue switched:

| | p99, ms | Responses with 503 | Subtrees computed on demand |
|---|---|---|---|
| Replays served as they come | 2,652, 4,024, 2,325 | 12,540, 24,836, 5,211 | 920, 1,247, 973 |
| Replays yield | 1,546, 1,578, 2,408 | 0, 0, 1,627 | 614, 630, 713 |

Stored leaf hashes (signer-throughput.md) then made a replay as cheap as a new signature, and at first took it out of that queue. Putting it back, for up to 500 ms while other
requests wait, gave a p99 of 3,181, 2,096 and 1,529 ms against 1,711, 2,818 and 1,554: no gain that this machine's noise lets through. It stays because a copy is usually cancelled.
One earlier run without it had a p99 of 5.8 s and 41,156 responses with 503.

## When to shed

| Rule | Outcome |
|---|---|
| Only a bound on the queue | 16,384 requests per team are seconds of work, so clients time out long before the first 503. |
| Refuse when a team's oldest request has queued for 250 ms | By reading: it cannot see the backlog inside the thread pool, whose window assumed that every thread has a core, and it fires on the burst after an election. |
| Refuse when the ledger's last answer was 750 ms late | Refused 51 requests in a run far below capacity, during one stall. |
| **Chosen** | The window shrinks while its requests take over 60 ms. Shedding starts once a backlog has lasted 1.5 s, or the ledger has been late for 750 ms on end. Requests whose caller has gone leave the queues. |

Offered 12,000 requests per second, a two-core signer with recomputation returned 4,245 and 4,486 a second before and after the window became adaptive, and 3,894 when it was
configured for 32 threads on those two cores. That was its capacity on that machine. The last refinements of the rule were not measured one by one.

Admission uses a dynamic threshold: no client may hold more than remains free. It needs no count of clients, and always leaves room for a newcomer. Requests are bound at once and
queue per team afterwards. Queueing before the ledger would need an estimate of the round trip, and would add a slow start to every burst.

## Trees in idle time

Tree slices and prefetches run on `SCHED_IDLE` threads. Such a thread can stay preempted for seconds on a busy machine, which has three consequences.

- It must hold no lock that a request needs. The first version shared a `parking_lot` mutex with it, which can be handed to a waiter that then does not run. This was found by reading, not measured. The queues are now lock-free.
- Trees would starve under overload, so urgent slices are guaranteed half of the pool's time, and a job that has waited 2 s becomes urgent. With 4 s of notice a saturated two-core signer could not finish a tree in time, by calculation; the leader now gives 10 s. The half later became an upper bound ([loopback-latency.md](loopback-latency.md)).
- A slice stuck in the middle is run again at normal priority after 100 ms.

Idle priority against normal priority, and prefetching against none, were each run three times at 1,500 requests per second. The p99 of one setting ranged from 12 ms to 4.8 s
with the machine's other load, so **their own gains are unmeasured**. Prefetching did move 75% to 95% of the subtree computations off the request path.

## Batches to the ledger

The first version sent a batch every millisecond under load (660 to 770 a second at 2,000 to 3,000 requests). With 60 signers the ledger's cost per packet dominated, so the rate is
now 250 a second with a burst of 16, which adds up to 4 ms under load and nothing at low load. A signer with no batch in flight always sends at once.
