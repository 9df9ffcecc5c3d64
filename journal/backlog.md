# Backlog instead of delay

**Problem.** A signer's window took any ledger delay above 250 ms for congestion of its own making. A fixed delay `D` limited it to 36 requests per `D - 250 ms`:
17,780 refusals with S3 Standard's times, a p99 of 5.6 s beside a CUBIC flow, and 503 at 25 requests a second on a stalling machine.
The leader's window had the same rule. So had the estimate of the signer's cores: one late signature capped a signer at 32 requests in flight per thread.
Separately, a pause of 2 s at 69% of the capacity took over 7 s to drain.

Unless a section says otherwise, figures are single runs on a shared 32-vCPU VM at load averages of 60 to 120. "Before" is 7f0b35d.

## The signal
Only links and threads have a rate that signers can exceed. An fsync or a head's write covers everything that waited for it. So each replica measures:

- how much longer a peer's log frames take than its control frames, from the wall time that both carry. Distance, another flow's queue, a busy receiver and the clocks' offset cancel;
- for how long 64 KiB have waited for the leader's decision or for the applier.

Status reports and heartbeat replies carry the sum along a request's path. The signer's target is 1.5 times the delay without that backlog, from 250 ms to 2.5 s.
Too high a report only gives the earlier behaviour. The leader's window became a limit of 16 MiB.

| `fault-run --replicas 3 --signers 3 --rate 1500 random shared-bottleneck` | before | after |
|---|---|---|
| p99 and slowest request beside CUBIC, ms | 2,970; 5,763 | 694; 1,139 |
| Attempts with 503 | 5,140 | 0 |

In `tests/core/congestion.rs`, a delay that rises from 65 to 300, 450, 800 or 1,200 ms at 1,100 requests/s now causes no refusal. With the fixed target, 300 ms caused 241.

| option | outcome |
|---|---|
| The minimum delay of the last seconds as the base | Rejected on paper: a standing queue raises it, and 60 signers cannot drain that queue by probing one at a time. |
| Subtracting the latest report | The queue of an overloaded ledger reached 655 ms, since a batch's backlog has drained by the time of its answer. Each batch now keeps the longest report of its flight. |
| Judging an answer only by the new target | The report follows the first late answer. At the onset of the independent check's slow links, a quiet call took 7.6 and 7.1 s (3 and 5 replicas; before 4.9; limit 8). |
| Judging it by the earlier target | 5.2 and 5.9 s, but a step to 1,200 ms refused 812 requests. **Chosen:** such an answer sets the limit, under the new target. |
| One window over the ledger and the cores, with first-in, first-out accounting | 35% of the leaves were never answered (limit 10%). Cancelled requests counted as served, so timeouts opened the window. |

## What it costs
- **A slow ledger that is also overloaded** (600 ms, twice its capacity, one signer, simulated) delivers about 70% of its capacity, and the fixed target 15%. Six other formulas gave 64% to 90%; the best needed a threshold and an average.
- **A router's queue that the log itself fills looks like another flow's**, until the link's own congestion control moves it into the sender. It delays heartbeats, so the onset of a slow UDP link has several elections.
  With `slow-links --bandwidth 300000` at 3,000/s, the longest gap was 0.7 s in three runs before, and 1.7 to 6.6 s in five runs of the first versions.
  The table has the signatures of the first 7 s at 200,000 bytes/s and 2,000/s, with the variants side by side. The spread hides any ranking, so none was adopted, and [the suspicion timeout now follows the delays](bug-impaired-links.md).

| rule | runs | mean | range |
|---|---|---|---|
| Fixed target | 10 | 6,660 | 3,476 to 9,331 |
| Chosen | 4 | 5,800 | 4,527 to 8,797 |
| The lowest base during the batch's flight | 4 | 6,350 | 4,909 to 8,731 |
| The same, over 500 ms more | 4 | 3,970 | 601 to 5,542 |
| No sample from a resent batch | 6 | 4,980 | 3,396 to 5,998 |
| The fixed target for a resent batch | 6 | 3,940 | 2,426 to 5,417 |
| A target that grows by half per round trip | 6 | 6,220 | 5,236 to 7,541 |

## The rate of the cores
It is now the signatures that were computed, per time in which the threads had work. That is at least the rate of arrivals, however late each signature is.
Jobs whose callers had gone used to count too, which raised the estimate just when clients timed out. That is presumably part of [the cluster's collapse](capacity.md#what-remains); it was not isolated there.
With this and the ledger's other changes, 60 signers held 160,000/s from plain clients at a p99 of 720 ms. At 300,000/s their goodput was 55,000 to 74,000/s, with saturated generators and the leader's applier at 96%, so **goodput past the cluster's peak is not shown**.
A first version sampled only during a backlog, and rose otherwise. After a pause it bound three times too much: the simulated recovery took 4.6 s instead of 2.8.

## Pauses
A backlog needs `pause * load / (peak - load)` to drain, and until then a signer cannot tell retries from new calls. At 69%, 2 s are possible only if the peak is well above the capacity, so building must stop.
Traces of `leafsign_stage_*` during `--bench overload` showed these causes:

| cause | change |
|---|---|
| Building stopped only within an allowance, which saturation emptied and which refilled at an eighth of the load. Trees were one tree ahead, which a saturated signer needs anyway. | Idle cores build 8 s more. The leader marks a slice as urgent once it is about one tree ahead, and a signer with a backlog builds only those. |
| A job became urgent after 2 s even while the cores were idle. | Only the time for which it is deferred counts. |
| A backlog above half of `queue_capacity` was parsed and refused at once, so clients used up 40 attempts. | It takes the unread, delayed refusal. |
| With new connections the backlog is in the listener, so building went on. | Waiting handshakes count as a backlog. |
| Before overload was declared, the kernel's accept queue grew to a client's timeout. Every handshake went to a client that was about to leave: no signature for 0.6 to 1.2 s. | The listener empties that queue, and shortens it once its own is full. |

That urgency first caused a stall of its own. When a new key's rate jumped, the urgent jobs of its later trees overtook the job of its next tree for 2 s, and the independent check's `overload-3` failed in its first phase, in one of three runs.
The leader now sends a held job again once it is urgent. After that, the longest quiet call at the onset of the slow links took 4.8 and 4.9 s.

A wrong guess was that those sockets were already closed. The connection's first poll had checked that all along, and an earlier check changed nothing.

`--bench overload --seconds 14 --pauses-ms 2000`, three runs on an otherwise idle 32-vCPU EPYC VM, with both kinds of connection at the same time on different cores.
The first column is from [signer-admission.md](signer-admission.md), and was not run alternately. Each column also has the changes of [the pool](signer-pool.md) up to its time, and the last those of the polls.

| | before | the first row's change | all changes |
|---|---|---|---|
| Kept connections: seconds to normal latency after the replicas' pause | 6.2, 4.2 | 1.7, 1.4, 3.2 | **3.6**, 1.1, 1.5 |
| After the signer's pause | over 7 | over 7, 4.9, 4.1 | 1.6, 1.4, 1.3 |
| Failed calls | 1 to 15 | 0 to 79 | 0 |
| Goodput at three times the capacity | 91%, 98%, 88% | 66%, 93%, 91% | **72%, 89%, 86%** |
| New connections: seconds after the replicas' pause | over 7, 4.3 | over 7 | **4.7, 4.7, 5.8** |
| After the signer's pause | 3.7, 3.8 | over 7 | **3.3, 4.3, 5.4** |
| Goodput at three times the capacity | 93% to 103% | 91%, 99%, 90% | 93%, 80%, 92% |

- Handshakes have no reserve to spend, so their bound is 4.5 s. With kept connections the peak is 1.8 times the capacity, so a pause above about 3 s cannot drain in 2 s.
- The run of 3.6 s built in its second second; its trees were presumably not yet ahead.
- **90% is missed with kept connections**, and the cause is not isolated. By calculation, 30,000 refusals a second at 10 µs take 15% of two cores. A job now also takes a whole thread,
  so the signing rate alternates by a factor of 2.5, and a queue of 250 ms can then outlast a timeout. Issuing slices in proportion to signatures was not tried again.

## Quiet teams
A client with few requests may borrow the next batch token, and skips the cores' window, since the pool is fair too. One batch per token bounds a flood at 15 MB/s, which replaced the limit for refused clients.
Lists had a queue and a window in the HTTP layer and another in the core, and keep the core's. [quiet-teams.md](quiet-teams.md) has the figures; these changes were not measured apart.

## Counts
Over `leafsign-flow`, the replica's backlog, and the signer's stages, pool, engine, budgets and listener, without tests. Mechanisms are a model's count:
the 16 of [signer-admission.md](signer-admission.md#counts), and four that it left out.

| | before | after |
|---|---|---|
| Mechanisms | 20 | 17 |
| Windows that adapt to delay, on a request's path | 5 | 3 |
| Constants of type `Duration` | 14 | 14 |
| Lines | 3,654 | 3,835 |

Gone are the leader's window, the window of pages, the limit for refused clients, the rule for a distant ledger, credit for building, its allowance, and the priority of handshakes over building.
New are the backlog's report, the deferral of slices, the light client's pass, and the fair queue of polls. **Halving them is missed again.**
