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
