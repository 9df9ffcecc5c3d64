# The slowest request of a failover

This continues [consensus.md](consensus.md#elections), with heads.

## Problem
When the leader went silent, the slowest request on 60 signers took 471 to 586 ms, against a target of 450. The simulator gave 440, 379 and 324 ms for central, west and europe.

## Where the time goes
Central leads, and west succeeds it. Times are milliseconds after the cut. The measured column is one traced `fault-run` with 12 signers, 4,500 requests/s and PostgreSQL,
in the dev profile on a 32-vCPU VM with a load average of 77.

| step | network and timeout alone | measured |
|---|---|---|
| West's oldest unanswered request arrives | -33 | -34 |
| Europe suspects the leader: 40 + 96 | 136 | 137 |
| West has europe's vote | 206 | 214 |
| West has written its own vote, and has appended the backlog | 206 | 225 |
| Europe has fsynced it, written its head and committed | 276 | 305 |
| Europe has applied it, and answers | 276 | 321 |
| West has europe's check (D1), and answers | 346 | 392 |
| Central's signers have west's answer | 379 | 433 |
| They have fetched leaf hashes from west | 444 | 502 |

Central's oldest request arrived at -88, since a commit was still ahead of it. No step hid a further round trip: the idle link between west and europe opens its window at once.
The measured excess is about ten steps of 3 to 16 ms.

## Changes
| change | case | before | after |
|---|---|---|---|
| A signer resends its batches by [the shortcut](shortcut.md), to the successor and to the voter, which answers | central, simulated | 440 | 379 to 385 |
| Close to its deadline, a signer computes a missing subtree while it fetches it | central's slowest, from the answer to the signing, traced | 25 or more | 0 to 9 |
| The vote follows the entries that the successor has not acknowledged | the time of the election if the successor lacks entries, at S3 Standard's times | 447, in one traced run | that of equal logs, 289 to 335 |
| A former leader waits for the check of its own entries only | leadership's return, west, simulated, the worst of 4 seeds | +113 | +66 |
| Placement adds the queue on the link to a candidate | a queue of 70 ms in front of central, simulated | no rule against a return | leadership stays in west |
| The head's rate limit allows bursts | from a follower's append to its head, median of 3 runs | 2.4 to 4.2 | 2.5 to 3.4, within the noise |

The relay replaces the rule by which a successor with a shorter log voted for the other follower. That rule needed the other's acknowledgement before the suspicion, which a slow store delays.
It needs no change of the models: a relayed entry is a late append, and the `heads` model lets any process hold any log.

The leader's own sum of round trips includes no queue. Its appends may cause that queue, which would follow the leadership and move it again.

## Result
5761685 against d5670be, in three alternating runs of release builds without LTO on a quiet 32-vCPU EPYC VM:
`fault-run --replicas 3 --signers 15 --rate 4500 --keys 8 --stores postgres random leader-power-loss --interval 10`. No promise was violated.

| slowest request, ms | before | after |
|---|---|---|
| central | 541, 541, 549 | 416, 426, 408 |
| west | 406, 403, 412 | 408, 440, 420 |
| europe | 344, 342, 344 | 346, 346, 342 |

The host delayed the vCPUs most in the run with 440. The same runs of `scripts/dev-load --rate 6000 --duration 6` had a p50 of 10.2, 11.5 and 10.5 ms before, and 9.9, 12.2 and 10.0 after.
So the bursts of the head's writes gained nothing measurable on loopback either.

## Not built
- **The first append with the campaign gains nothing.** West would commit at 272 ms instead of 346. But it may answer only after europe has checked its decisions, and europe checks by applying.
  Europe's commit needs west's acknowledgement, which [must follow the election](heads-model.md#two-ways-to-win-time-back), so the check still arrives at 346.
  Gaining those 70 ms needs a check of uncommitted entries, with their request IDs. The earlier estimate of 80 ms had left D1 out.
- **Europe as the successor** gives 373, 301 and 378 ms on paper: the same maximum as the shortcut gives.
- **A shorter timeout.** A relayed heartbeat reaches europe up to 82 ms after its last direct one. Below that, each stall of one link costs an election, so at most 14 ms are left to gain.
- **The successor's own vote on suspicion** saves one write: 3 to 6 ms with PostgreSQL, 46 at S3 Standard's times. A stall of its own link would then depose the leader too.

## What went wrong
- The first version of the computed subtree compared it with the summary as usual. Where a builder had stored one wrong leaf, the correct subtree differed, and the healthy signer left service.
  The simulator showed that in 29 of 3,000 seeds. Such a subtree is now dropped, and the fetch decides.
- After the change of the check, a former leader whose history a restore had shortened waited for the check of an index that no longer existed. A model-made review found it.

## Slow leaders and false elections
Real processes, one run each, with 6 signers, 1,500 requests/s and PostgreSQL, in the dev profile at a load average above 100. Without a fault, the slowest request of these runs took 190 ms.

| fault | slowest in central, west and europe, ms |
|---|---|
| The leader runs for 10 ms in each 100 | 436, 387, 383 |
| Its link to west loses 30% of its packets | 207, **664**, 179 |

The lossy link misses the target. West's replica still hears the leader, so it declines nothing, and it reports a lag only now and then. Its signers first left it after 0.8 s, and came back.
A signer that remembers a lag for longer would add 65 ms after every short stall of its replica; that was not tried.

A steady run of 120 s at 3,000 requests/s and a load average of 75 had no suspicion and no handover.

At S3 Standard's times, a failover failed no request, and paused signing for at most 0.86 s (four faults; it was 3.6 s on separate machines). The slowest request of a live region took 1,090 ms.
Most of that gain is the signer's window, which no longer takes a slow commit for congestion.

## At release day's load

**Problem.** With central cut off at 12,000 requests/s on six two-core signers, the live regions' slowest request took 0.5 to 0.9 s, and 3.1 s in a fifth of the runs and with MinIO. The targets are 450 and 700 ms.

**Method.** `fault-run --pin-signers --stores postgres --keys 8 --prebuilt-seconds 40 failovers` cuts central off every 8 s, and prints the attempts of each region's slowest request.
A temporary patch logged each step of each request in the signers, and each vote, commit and reply in the replicas. The machine was a 32-vCPU Xeon VM with AVX-512.
**It was never idle:** compilers and tests left 0% to 57% of it free, and four of five runs at least partly collapsed, since west's signers got less CPU time than their load needs.
So the traces show the causes, but they are no comparison with 0.5.0. The figures of single changes come from the queueing model in the signer's `tests/core/overload.rs`, which runs the real core.

**The election is not the cause.** With PostgreSQL, west's replica sent its first answers 365 to 385 ms after the cut in ten of twelve cuts, and after 405 and 407 ms on a saturated machine.
Its oldest request is 33 ms old at the cut, so the ledger's part is about 400 ms. With MinIO it answered after 407 to 430 ms (four cuts).

**3.1 s is two timeouts in a row.** The guess had been six timeouts of a new connection to europe. But a plain client allows 900 ms in another region. Its attempts took 500 ms on each of west's signers, and 900 ms in central,
which it draws half of the time. It then pauses for 1 s, and succeeds. So every cause below that holds a request for 500 ms on both signers gives 3.1 s.

| cause | how it showed | change |
|---|---|---|
| The client turned its probes off during a login. | Central's clients reached west 550 to 1,100 ms after the cut, with up to 1,500 requests per signer in 100 ms. Any call with an admin's timeout counted as a large transfer, behind which a probe may be late. A busy client always has a login running. | A change with a short body delays no probe. Those clients then arrived from 150 ms on. |
| The signer's window kept 250 ms of the load. | After one late answer, europe's signers stopped submitting with 520 requests in flight, 200 ms after the cut. The rest waited for the election, and then for a round trip. MinIO's steady answers are often that late. | The window admits four times its limit after the answer to a batch that neither filled it nor met a backlog. |
| The signer took its rate from a light load. | Single signatures share no batch. In the model the estimate was half of the true rate, so the signer held back requests that it could have signed in time. After 75 ms there, they yield to all newer ones of their team. | A second estimate counts only the time in which the cores' window is full, and the higher one applies. |
| Only the bindings of 100 ms were signed oldest first. | Later ones took turns by team, so the largest team waited for the whole drain. | That order lasts while the backlog is timely, for up to 500 ms. Batches and costly replays get an eighth of the cores meanwhile. |
| A request that had fetched its leaf hashes waited for the window again. | The slowest requests of good failovers were mostly retries of earlier calls. They took 5 to 60 ms to their job, and 15 to 45 ms in it. | Such a request passes the window, and the backlog in the threads' queue. |
| The successor reported a lag. | Europe had one more entry of the old leader. West's signers moved to europe from 231 to 450 ms, and submitted everything again. | Entries of a ballot below the replica's vote show no lag. |

The model's signers take over as much load again at the cut, with one burst, from 80 teams of uneven size. The table has its slowest call, in ms, when the oldest one's answer takes 410 and 480 ms. The load is a share of the cores' capacity.

| | 410 ms, 40% | 66% | 72% | 480 ms, 40% | 66% | 72% |
|---|---|---|---|---|---|---|
| Before | 672 | 669 | 766 | 955 | 735 | 952 |
| The longer order alone | 672 | 669 | 786 | 955 | 735 | 952 |
| The second estimate alone | 412 | 414 | 452 | 482 | 484 | 766 |
| Both | 412 | 414 | 412 | 482 | 484 | 482 |
| Both, after an earlier late answer | 663 | 766 | 838 | 816 | 990 | 1,299 |
| That, with the window's headroom | 412 | 413 | 412 | 482 | 482 | 482 |

### A restart of all replicas

Its slowest request [always took 3.0 s](suspicion-timeout.md#a-restart-of-all-replicas). `failovers all-replicas-restart` at 3,000 requests/s showed the same four attempts: 500, 500 and 900 ms, the pause of 1 s, and a success in 112 ms.
In that restart, other regions' third attempts succeeded after 1.7 s. So the figure is the plain client's schedule, once a third attempt has no answer by 1.9 s.
Why that happens with a gap of only 0.9 to 1.2 s is not traced: this run's machine was saturated, and its other two restarts took 4 to 10 s.

### What failed

- **Oldest first for a fixed 500 ms** signed each request just as its caller timed out, once a pause had exceeded the timeout. Behind a proxy that hides cancellations, latency was normal 2,240 ms after a pause of 900 ms, against a limit of 2,000. The order now ends when the oldest request is late.
- **The second estimate starts high,** and admitted too much after such a pause: 4,433 ms at 69% load. A stall of 500 ms now resets it, which gives 3,281 ms. Without that estimate it was 2,533, so this is a cost.
- **Headroom only if the window had room at the last answer** gained nothing with 200 ms to the ledger. The lost region's burst fills the window before the old leader's last answers arrive.
- **Headroom while the window reopens** after a long stall exceeded the limit above, with 2,077 ms.
- **One second of that order** instead of 500 ms helps only at 80% load: 732 against 828 ms.

### Found on the way

After a stall of 500 ms, a signer never detected an overload of its cores again. Its window stayed in the state of reopening, which only a backlog at the ledger ends, and each check of that state forgot the excess so far.
That now lasts for 5 s. `detects_an_overload_of_the_cores_long_after_a_stall_of_the_ledger` fails without the change. It was found by reading, and was not shown on processes.

Linux doubles a process's table of descriptors on demand, which stalled the load generators for 25 to 38 ms in their first second. They now allocate it at their start, as the nodes do.

`failover_waits_for_no_avoidable_write_of_a_slow_store` took the maximum of four seeds, which range from 439 to 461 ms by their phase. It now limits the mean of 40 seeds to 452 ms, and their maximum to 465.
They had a mean of 447. Without the delayed mark of the first entry it is 459, and without the successor's early vote 467.

### Results on processes, and what stands in the way

| slowest request, ms, in four cuts | west | europe |
|---|---|---|
| PostgreSQL, before: two cuts, and then a saturated machine | 688, 3,162; then over 8 s | 422, 676; then over 6 s |
| PostgreSQL, with the client's change, the estimate, the order and the lag | 479, 449, 489, 651 | 440, 408, 403, 410 |
| MinIO, with all but the window's headroom, on a machine that was 5% idle | 3,867, 3,260, 3,703, 934 | 770, 516, 872, 469 |

**These runs show neither target.** In the second row, the slowest requests inside west's signers were mostly retries that waited for their leaf hashes. Those that waited for none took at most 415, 415, 429 and 443 ms. The change for those came later, as did the headroom, whose absence the third row's traces show.
No run has measured the final code. One of those retries took 626 ms: its tree was spent, so its hashes were deleted, and its computation waited for the whole backlog.

A later comparison ran on an otherwise idle AMD EPYC VM with 32 cores, with PostgreSQL, alternately on 0.5.0 and on a trial build. That build had every change above **except the window's headroom**, and also one runtime thread per core and the new placement of tree jobs.
Both versions had the fixed client. Each of three rounds had one cut of `outage --seconds 10` and two of `failovers`, with trees built in advance. No request failed.

| slowest request, ms | nine cuts | median | at most 450 |
|---|---|---|---|
| West, 0.5.0 | 930, 844, 2,015; 9,044, 3,047, 979; 1,589, 3,097, 3,064 | 2,015 | 0 |
| West, the trial build | 3,113, 778, 872; 713, 422, 3,228; 3,097, 782, 881 | 872 | 1 |
| Europe, 0.5.0 | 412, 489, 399; 3,621, 498, 453; 1,507, 676, 463 | 489 | 2 |
| Europe, the trial build | 354, 500, 387; 360, 367, 369; 387, 549, 367 | 369 | 7 |

**West misses the target of 450 ms, and a third of its cuts still took 3.1 s.** These runs were not traced, so it is unknown how much of that the headroom removes.
West's signers have little to spare there: each gets 4,000 requests/s, and a saturated one signed 6,600 to 7,600 a second, or 5,400 while it built trees. West's p99 was still 270 to 432 ms from the second second of the cut on, against europe's 166 to 169.
0.5.0's figures are also worse than those of the problem above. The fixed client sends central's load during the election instead of after it, which may be the cause; the earlier client was not run beside it.

With MinIO, the oldest request has its binding after 440 to 465 ms. Once that exceeds about 490, a plain client times out, and its retry needs another round trip of 220 ms. In the model, an answer after 530 ms gives 737 to 903 ms.
So the target of 700 ms holds only while the three writes of a head take under about 100 ms together.
