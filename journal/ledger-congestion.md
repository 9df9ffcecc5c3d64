# Overload of the ledger

**Problem.** At 120,000/s in three regions, a short stall became a lasting collapse (wan-latency.md). Queues between replicas grew past the clients' 500 ms timeout,
and the clients' copies, the signers' resends and the leader's own resends kept them full.

**Wrong guess.** We blamed the capacity of one TCP connection, and planned smaller log entries and several connections per peer. Stand-in signers then bound 255,000/s over the same links.
The links were fine; what was missing was any bound on the queue. Nothing was done about the 170 bytes per request.

## A window at the signer
The proxy got a bandwidth limit, which reproduced the collapse on one machine: `fault-run --replicas 3 --signers 9 --rate 8000 --keys 4 --params h15w2/h10w4 slow-links --bandwidth 1200000 --seconds 15`. One run each:

| code | signatures/s during the limit | failed | longest gap | elections |
|---|---|---|---|---|
| 70ad4ab | 0, from 4 s after its start | 1,180 | 14.2 s | 5 more |
| a window, and slower tree building | 6,600 to 6,900 | 0 | 0.5 s | none more |
| the same at 500,000 bytes/s | 1,650 to 4,000 | 1,100 | 1.2 s | 1 more |
| all of this page, and the client's retry budget | 7,440 to 7,590 | 0 | | |

The window and the slower building were not measured apart. The window is FAST TCP's: bytes in flight, times the target delay over the measured delay, plus a constant.
Rejected on paper: a target relative to a recent minimum delay, because a standing queue raises that minimum, and a signer that arrives late starves the others; and a fixed window, which is wrong for some round trip.
The absolute target has a cost: a fixed delay above 250 ms that appears later, as from very slow disks on a majority, limits each signer to about 36 requests per (delay - 250 ms).

## One slow replica
| rule | result |
|---|---|
| none; only europe's links at 800,000 bytes/s | 36,900 extra attempts, p99 1,156 ms |
| not ready when 250 ms behind its peers | 1,700 extra attempts, p99 346 ms |
| the same at 120,000/s for 5 minutes, with 12% to 18% steal time on europe's replica | europe's p99 8.3 s, and 1,529 requests failed. The lag stayed below the limit but above the window's target, so its signers throttled and stayed. |
| not ready at 60 ms, with resends 200 ms later | europe's p99 256 ms, none failed. Not kept: it delayed resends after real failures, and flapped the operator's status. |
| **a hint to signers at 60 ms, with no resend** | europe's p99 231 ms, none failed |

Steal time differed between those three runs, so they do not prove the gain.

## Links of 100 kB/s
The independent check (independent-check.md) then collapsed the service in 6 of 6 runs, with batch calls of 33 kB and clients that retry without a budget. It requires 142 signatures/s in every 5 s.

| change | lowest goodput per second, one or two runs each |
|---|---|
| none | about 0 |
| together: a second connection for data; an append's timeout from the previous answer; appends of 64 KiB; a window in bytes, from the first late answer or 750 ms of silence; no batch call behind its team's backlog | 102 to 223 |
| the window as 4 batches | 62 to 122. Batches had four requests, so headers took a third of the link, and calls just missed their 2 s timeout. |
| 2 batches; a large call only if nothing waits | 85 to 166 |
| one large call per team, 2 batches | 202 to 204 |
| the same, 1 batch | 48 to 222 |
| **one large call per team, batches of at least 2 KiB, one pending Witness command** | 195 to 222 |
| the same with 4,000 bytes; with a 16 KiB floor for the window | 197 to 219; 197 |

With the limit starting 5 s after startup, 10 of 18 shortened runs still stopped committing, presumably because each append timeout queued the whole pipeline again. Now the leader sends one request
at a time after a timeout. Of four such runs afterwards, one fell to 112/s, and one stalled for 30 s after the leader was killed, when the new leader's append of 1.17 MB timed out. The next section has the cause.

The independent check of 3681a50 (seed 102) passed with 5 replicas and **missed with 3**: a quiet call took 9.3 s at the onset (limit 8 s), and goodput stayed near 110/s for 13 s (limit 142).
Its log shows an election 0.3 s after the limit began. Unconfirmed reading: the proxy's first read after the switch holds both connections for over 300 ms, and the new leader then gets
every pending proposal again, although most are already in its log. Forwarding only the last proposal to a new leader, as the forward timeout does, would avoid those copies, but costs a round trip in a real failover;
it could apply only while commits are slow.

## The stalls: delay taken for clock skew
That reading was wrong. A log of every proposal and append showed few re-forwarded bytes, and stalls with no election at all.
A harsher scenario made them frequent: the limit starts 5 s after startup, and the leader is frozen for 0.5 s within the limit's first second. It used the check's own traffic and limits.

**A replica drops a frame whose timestamp is off by `max_clock_error_ms`, also when the frame only waited in a queue.** The check sets that to 2 s, so only the first 200 kB of a burst
arrived. The rest still took the link's time, the leader sent it all again, and the same happened. The default of 10 s only moves the threshold.

| code, each row with those above it | runs | a quiet call took a whole phase of 10 s | other missed limits | longest quiet call at the onset |
|---|---|---|---|---|
| 085846a | 5 | 4 | 0 | over 10 s |
| A probe replaces the append timeout; entries and requests of 64 KiB; the leader drops logged proposals | 8 | 5 | 1 | over 10 s |
| A signer resends through its window; batches of 60 KiB | 18 | 5 | 8 | over 10 s |
| A small window after a failed pipeline; searches without entries; a probe for lost proposals; the signer's window opens gradually | 10 | 0 | 5 | 9.9 s |
| The send window follows the delay; old lost submissions return to the signer | 10 | 0 | 0 | 6.5 s |
| The signer's window starts when others' entries commit; light teams are spared; no second copy of a slice | 10 | 0 | 2 | 6.9 s |

The last row's two misses are a goodput of 4/s in the first 5 s, against 35/s. The frozen leader's signers gave up their batches in flight, and so discarded the answers. **That is not fixed.**
The row before it passed this scenario, but missed the onset's limits in 1 of 10 runs of the check's full schedule, with a backlog of 530 kB, and had one quiet call of 3.2 s in steady congestion.
Nine of those ten also missed the limits before any congestion, presumably because they all started at once on 16 vCPUs. The machine's load average was 25 to 70.

Sparing light teams cut the quiet team's 503s from 42% of its attempts to none, and its longest call in steady congestion from 1.3-3.2 s to 0.6-1.1 s.

Each change alone, in the simulator (`tests/simulator/slow_links.rs`; the worst of 4 seeds): time until the next signature, and bytes between replicas.

| change turned off | scenario | with it | without it |
|---|---|---|---|
| A probe instead of a timeout | one append that takes 3 s | 4.0 s, 155 kB | no commit until the limit ended |
| The bound on an entry's length | 340 kB, tolerance 1 s | 6.4 s, 1,242 kB | no commit until the limit ended |
| The send window | the same | 6.4 s, 1,242 kB | 11.3 s, 2,220 kB |
| Resending through the signer's window | the same | 6.4 s, 1,242 kB | 8.5 s, 1,660 kB |
| | one append that takes 3 s | 4.0 s, 155 kB | **3.3 s, 129 kB** |
| Searches without entries | a follower restarts | 4.0 s, 360 kB | 7.1 s, 670 kB |
| The probe for lost proposals | one forward that takes 3 s | 6.3 s, 208 kB | 6.1 s, 375 kB |
| | 340 kB forwarded, tolerance 1 s | 5.3 s, 1,015 kB | **4.1 s, 689 kB** |
| Returning old submissions | the same | 5.3 s, 1,015 kB | 6.2 s, 893 kB |
| Dropping logged proposals | an election | 2.3 s, 293 kB | 2.7 s, 337 kB |
| Draining the link before a new pipeline | a link stalls for 6 s | 133 kB | 323 kB |

The bold cells are costs. The probe for lost proposals adds a round trip whenever one really is lost.

The entry of 1.17 MB was the creation of a key. When a new leader's first probe failed, the library searched the follower's log by bisection, and sent entries from the middle of the log with each step.

Rejected on paper:
- **Accepting a late frame if the sender's heartbeats show a correct clock.** It would remove the cause. But a replica that resumes from a memory snapshot keeps its ID, so its appends would
  pass until the next heartbeat. The timestamp check stays, and so does its limit: an entry that needs longer than the tolerance for a link never arrives.
- **A send window with a fixed target of 500 ms.** A follower whose fsync takes that long would fall behind for good. A quarter of the tolerance is 2.5 s by default.
- **A window that always follows the recent rate.** It would bound the first burst too, but cost round trips after each failover and for each burst of tree slices.
- **`TCP_NOTSENT_LOWAT` and backpressure.** The proxy's own buffer holds over 1 s at this speed.

The first probes were heartbeats, and kept a leader that cannot receive from being replaced: 1,196 ms against the failover test's 1,100. A probe behind data no longer counts as contact.

### What a review then found
A model-made review, by a model that wrote none of this, found no safety defect, and these regressions against 085846a in the simulator:

| case | 085846a | first version | now |
|---|---|---|---|
| A follower's disk hangs: the leader's disk after 300 s | 818 kB | 25,497 kB, since the library purges nothing during a request | A request fails after twice the tolerance. |
| fsync takes 0.5 s, tolerance 2 s: the follower's lag after 20 s | 1 entry | 2,160 and growing, since the window counted the fsync | A probe that needs no fsync confirms delivery. |
| Healthy links of 140 ms, tolerance 500 ms: share of 503s | 0% | 4.5% | 0%; the target is at least 250 ms. |
| The home follower's links drop frames for 3 s, at 140 ms and 15,000/s on one signer: longest call, 503s of 1,500 | 3.2 s, 305 | 4.2 s, 388 | **Unchanged**, presumably the cost of restarting the signer's window. |

`tests/simulator/slow_disks.rs` fails without each of the first two fixes. So rejecting a fixed target had only moved the slow disk's problem to a larger fsync time.
The review also confirmed that the simulator's check of replies is as strict as before, although it now skips a reply without results.

With these fixes, the harsher scenario missed the first 5 s's goodput in 1 of 10 runs (28/s), and its longest quiet call was 7.6 s. Without the freeze, 10 of 10 runs with 5 replicas met all limits.
