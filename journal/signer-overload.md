# The signer under overload

[signer-admission.md](signer-admission.md) replaces the rule for refusal, and `cargo bench -p leafsign --bench overload` replaces `overload-run`.

**Problem.** ef22d01 had grown one rule per failed run, and still collapsed: on a busy machine a pause of 0.9 s became lasting failure, with clients that retry without a budget.

## Reproducing the collapse
`fault-run` with 12 signer threads and a silent region did not collapse (p99 602 ms, no failure), since its client has a budget and hedges. So `crates/leafsign-signer/tests/core/overload.rs` runs
three real signer cores against a queueing ledger and queueing cores, in simulated time. After 500 ms its clients cancel, hedge, or *discard*: they give up, and the signer does not learn it in time.
ef22d01 survives the first two and never recovers from the third. Its first-in, first-out queue signs each request just after its caller has left. A busy signer sees cancellations late, which presumably was the reported case.

Milliseconds from the end of a 900 ms pause until every new call is within 1.5 round trips. No work-conserving service drains the backlog in less than `pause * load / (1 - load)`: 900 at 50% load, 2,003 at 69%.

| bottleneck, client | ef22d01 at 50% | now | ef22d01 at 69% | now |
|---|---|---|---|---|
| cores, cancel | 930 | 1,058 | 2,128 | 2,342 |
| cores, hedge | 822 | 823 | 1,881 | 1,905 |
| cores, discard | never | 1,268 | never | 3,362 |
| ledger, cancel | 2,146 | 1,856 | 4,804 | 3,688 |
| ledger, hedge | 1,353 | 1,166 | 3,010 | 2,460 |
| ledger, discard | 2,146 | 1,824 | 4,804 | 5,312 |

**So "2 s after any pause, at 70%" is missed**, and cannot be met for clients that never give up: a signer cannot tell their retries from new requests before the ledger has answered.
After 2 s at 69% the bound is 4.5 s, and the model took 4.4 to 8.7 s. With three attempts per call it took 0.7 to 2.5 s.

At three times the cores' capacity, with three attempts per call:

| client | ef22d01: goodput, leaves bound per answer | now |
|---|---|---|
| cancel | 91%, 1.84 | 100%, 1.02 |
| hedge | 90%, 1.72 | 100%, 1.02 |
| discard | 48%, 1.97 | 100%, 1.02 |

With the ledger as the bottleneck, both versions keep 99%. The model charges nothing for a refused request; the real processes below do.

## What each rule gives
| rule | without it | with it |
|---|---|---|
| Late requests yield in the CPU stage (cores, discard, 69%) | 5,401 ms to recover | 2,907 ms |
| They yield there only 250 ms after their deadline (hedge, pause of 400 ms) | slowest call 794 ms | 581 ms. ef22d01, which never reorders, had 484 ms: **a cost** at high load. |
| The window closes after 500 ms without an answer (ledger, cancel, 69%) | 4,699 ms | 3,616 ms; with the cores as the bottleneck it costs 190 ms |
| Refusal at the deadline after 1 s of overload (ledger, discard, 50%) | 3,329 ms | 1,825 ms |
| The capacity estimate uses the window's average | not separated from noise | By reading: one fast batch let a starved signer bind four times too much. |

- **Fairness among the refused.** The first version refused every overdue request. A cluster test in which one team floods then failed once in about 35 runs, presumably on a light team's request that had waited for a tree. Teams below the average are now spared.
- **Rejected on paper: one window over ledger and cores.** It needs first-in, first-out completions, so a light team would wait 250 ms behind a flood instead of 10 ms.
- **Rejected on paper: sending the 450 ms deadline to the ledger.** The leader would drop a submission after it had crossed the slow link, and with 60 smallest windows on such a link nothing would ever be bound. A submission carries its 5 s.
- **Not fixed: a fixed delay above 250 ms that appears later**, as from slow disks on a majority, still limits a signer to about 36 requests per (delay - 250 ms).

## Real processes
`overload-run --seconds 12 --pauses-ms 900`: two one-core signers, ef22d01 and the new code at the same time on different cores. **The machine's load average was 80 to 315**, and the measured capacity
ranged from 1,694 to 8,535/s, so these runs prove no target. They need repeating on a quiet machine.

| | ef22d01 | now |
|---|---|---|
| Until latency is normal, at 69%; no call failed | 0 to 4.6 s in six runs | 0 to 1.0 s in six runs |
| Signatures/s at three times the capacity, one attempt per call | 550, 861, 7,350 | 4,209, 3,618, 7,676 (52%, 214% and 185% of the capacity measured before) |
| The same with three attempts | 0, 0, 1,158 | 710, 754, 1,180 (16% to 27%) |

**90% is missed with three attempts.** A signer then gets about 35,000 attempts a second per core, and a profile shows half of its CPU time in HTTP/2, allocation and refusals. A refusal would have to cost about 3 µs.
A wrong lead: the first generator used a general HTTP client, and showed a goodput of 0% to 10% for both versions. Its own sockets held 10 MB of unread replies.

## Slow links
With the new signer and the old replica, the independent check's two overload scenarios passed. With the new replica they failed in both of two runs, with goodput 0 for 10 s.
The check's proxy carries only TCP, so a link is one stream, and heartbeats wait behind appends: five replicas had 50 terms in 48 s, and each new leader got every pending proposal again.
Each run below is one scenario, at load averages of 35 to 150. All include that a batch which needs another copy returns to the queue if it exceeds the window.

| variant | runs within the limits |
|---|---|
| Election timeouts that grow while leaders change quickly | 6 of 6 |
| The same on later code, where a leader resigns as fast as followers suspect (747eb93) | 1 of 6 |
| That, resigning after the election timeout | 2 of 4 |
| That, resigning after the squared factor, and campaigning sooner | 0 of 4 |
| 747eb93, with the signer's window closing after 250 ms without an answer | 0 of 4 |

The misses are mostly the onset of the limit and the leader's kill. Timeouts only treat the symptom; heartbeats need their own connection when a link falls back to TCP. [They have one now](links.md#control-frames-on-tcp), and the growing timeouts are gone.

## Leaving a silent replica
A signer used to wait 300 to 400 ms. It now suspects a replica 30 ms after a heartbeat's reply is due, by the estimator of RFC 6298, with no more heartbeats than before.
A suspected replica stays ready and its answers still count, so a false suspicion costs one copy of the batches in flight. Key creation is exempt, since each replica would build the trees.

## Counts
Mechanisms are a model's count of the rules that decide when to send, hold, resend or refuse. Time constants are `const ...: Duration`. Lines exclude tests.

| part | mechanisms | time constants | lines |
|---|---|---|---|
| Signer: admission, submissions, signing, replicas, session | 23, now 13 | 22, now 9 | 1,983, now 1,559 |
| Client: retries, health, selection | 14, now 11 | 20, now 13 | 1,016, now 1,139 |
| `leafsign-flow`, which replicas share | | 0 | 427 |

The signer keeps: admission shares, the fair queue with deadlines, the window, its stall rule, the bounds on a batch's size, batch pacing, backpressure from the cores, refusal at the deadline, expiry,
copies when no responsive replica has one, copies through the window, a flow for costly replays, and the lag hint. Gone are the congestion state, the second window controller, the loss rule and one stall rule of the first, resend timers for submissions and for sessions,
detection by overtaking, the separate refusals for batch calls and saturated cores, and three rules for replays. The client lost the budget's wait queue, the load of refusals and the timeout's own silence rule, and grew by its separation into policy and driver.

## Earlier rules, up to ef22d01

**Problem.** A signer must use idle cores for trees without delaying requests, stay fair when one team floods it, and recover from an election. Two cluster runs showed that the
first version did not: on a starved machine goodput fell to a fifth of the offered load with almost no 503, and on nine real signers at 35% CPU a 1 to 2 s election caused a
collapse of 60 s. Figures below are from a shared 32-vCPU VM at load averages of 60 to 220, so only large differences mean anything.

### Hedged replays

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

### When to shed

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

### Trees in idle time

Tree slices and prefetches run on `SCHED_IDLE` threads. Such a thread can stay preempted for seconds on a busy machine, which has three consequences.

- It must hold no lock that a request needs. The first version shared a `parking_lot` mutex with it, which can be handed to a waiter that then does not run. This was found by reading, not measured. The queues are now lock-free.
- Trees would starve under overload, so urgent slices are guaranteed half of the pool's time, and a job that has waited 2 s becomes urgent. With 4 s of notice a saturated two-core signer could not finish a tree in time, by calculation; the leader now gives 10 s. The half later became an upper bound ([loopback-latency.md](loopback-latency.md)).
- A slice stuck in the middle is run again at normal priority after 100 ms.

Idle priority against normal priority, and prefetching against none, were each run three times at 1,500 requests per second. The p99 of one setting ranged from 12 ms to 4.8 s
with the machine's other load, so **their own gains are unmeasured**. Prefetching did move 75% to 95% of the subtree computations off the request path.

### Batches to the ledger

The first version sent a batch every millisecond under load (660 to 770 a second at 2,000 to 3,000 requests). With 60 signers the ledger's cost per packet dominated, so the rate is
now 250 a second with a burst of 16, which adds up to 4 ms under load and nothing at low load. A signer with no batch in flight always sends at once.

## The resulting rules

docs/internals/architecture.md explains the two stages.

| part | rule |
|---|---|
| Deadline | 450 ms after arrival, plus 5 ms per further request of a batch call: just before a client tries another signer. |
| Fair queue | Teams take turns. Within a team, calls that can still meet their deadline go first, in order; the others follow, newest first. A request whose caller has gone is removed. |
| Window | Each completion gives the estimate `in_flight_at_send * target_delay / delay + min_limit`. A late completion sets the limit to it, and a timely one only raises it. Without a completion for twice the target, the limit is `min_limit`. |
| Backpressure | A signer binds no more requests ahead than its cores sign in 250 ms. A team within its equal share of that is exempt. |
| Refusal | Once requests have missed their deadline in the ledger stage's queue for 1 s while the ledger answered, they get 503 at their deadline, unless their team has fewer requests than the average. Any request gets 503 after 5 s in a stage. |

| stage | unit | target delay | lowest limit | code in `leafsign-signer` |
|---|---|---|---|---|
| Ledger | bytes of requests | 250 ms, or 1.5 times the fastest answer if that is more | 4 KiB | `core/submissions.rs` |
| CPU | signatures; a subtree counts as 32 | 10 ms | 32 per thread | `core/signing.rs` |

A replica answers every submission unless its link resets, and each submission carries the time after which the ledger may
drop it. The signer sends another copy only if no responsive replica has one, and uses the first answer from any of them.

| the home replica | the signer |
|---|---|
| Sends nothing for 30 ms after a heartbeat's reply is due, which is 30 to 130 ms after it went silent | Suspects it, and sends its unanswered submissions to the next nearest replica. The next reply to a heartbeat ends the suspicion. |
| Is not ready, declines a submission, or its link resets | The same. |
| Reports that it lags behind its peers | Sends only new submissions to the next nearest replica. |

The ledger uses the same window three times, so a backlog waits where its deadline applies.

| window over | target delay | what waits instead |
|---|---|---|
| The leader's unapplied entries | 250 ms | Requests, in the leader's queue |
| Appends to one follower | 3 election timeouts | Entries, in the log |
| Tree data beyond an entry's bytes of requests | the shortest commit plus 10 ms | Slices and new keys, which travel in fragments |
