# A quiet team beside a flood

**Problem.** At ten times the target size, a quiet team's p99 was to stay within twice its own. It was 3 to 10 times that, and the first flood of a run caused an unexplained stall of up to 105 ms.
This replaces the figures beside floods in [bounds.md](bounds.md) and [signer-admission.md](signer-admission.md).

**Method.** `isolation-run` now has the floods of both earlier benchmarks, and five new ones. It pins the signer to two cores, gives each node an `RLIMIT_DATA`, and sends with a plain HTTP client.
The quiet team's schedule no longer uses the runtime's timer, which had added up to 1 ms to every figure. A temporary patch logged 14 timestamps per quiet request, in the client, the signer and the replicas.
*Busy* figures are from a 32-vCPU AMD EPYC VM at load averages of 50 to 140, with the data on tmpfs; they show where a request waits, and prove no target.

## Where it waited
Mean milliseconds of the slowest 3% at 8ed0477 (busy; rows of 3 s):

| beside | request read | batch timer | to the replica | ledger | reply read | CPU window | signing | response |
|---|---|---|---|---|---|---|---|---|
| nothing | 1.5 | 0 | 0.8 | 4.4 | 1.3 | 0 | 0.6 | 0.6 |
| logins | 11 | 0 | 4.3 | 3.7 | 11 | 0 | 1.1 | 4.3 |
| uploads | 30 | 0 | 12 | 2.4 | 46 | 0 | 3.5 | 38 |
| 1,024 sign requests | 28 | 3.7 | 21 | 2.9 | 26 | 8.8 | 13 | 35 |
| unread batches | 92 | 3.0 | 30 | 280 | 89 | 27 | 21 | 13 |

A request needs the signer's one network thread five times. Each time it waited for one poll of every ready connection, and a poll could move megabytes. The fair queues were all behind that thread.

## Changes
| cause | change | effect |
|---|---|---|
| The runtime's queue is first-in, first-out | Connections are polled in their client's turn, and the sockets are checked every 200 µs. A poll moves at most 128 KiB, and starts at most 16 requests. | Beside uploads, the reads of request and reply fell from 30 and 46 ms to 5 and 3 (busy). |
| Linux waits for RCU when it doubles a descriptor table, at 64, 128 and 256 | A node grows the table at startup. | Slowest request beside the first flood: 82 to 94 ms, now 11 to 15 (idle VM) |
| A team's token could send 32 changes of 1 MiB ahead of all signatures, before its 403 | The signer first checks the token of a body above 16 KiB. | Median 366 ms before; 17 after, beside 12 alone (busy) |
| An unpaged list was one frame of 30 MB | The signer fetches it in pages, within its memory budget. | Eight at once: peaks of 560 and 586 MiB for signer and replica, now 158 and 312 |
| A retry of an old request makes three dependent disk reads on the applier | The reads of a batch overlap. | 500 cold retries: median 575 ms, now 53 (`--bench storage`, 10^7 bindings, 20 samples, busy) |
| A flood's whole window left at once, and light clients waited for the batch timer and the CPU window | Batches are paced, and light clients pass. | Not separated |

By reading, and not measured alone:

- Forged ID tokens were verified on the network thread.
- A cancelled search freed its share of the window while its page was still coming.
- A link read up to 2 MiB in one poll.
- Once any certificate was revoked, the leader visited every admin token at each check.

## Wrong guesses
- **Charging a poll its measured time.** The cost is known only afterward, so the first version charged the previous poll's. A new connection's handshake then cost nothing, and a quiet request could wait for hundreds. Polls are bounded, so each now costs 1.
- **One time slice per pass.** The runtime also signs, for about 2 ms at a time, which would have left the connections a tenth of a saturated thread. After a batch they now get up to 16 slices.
- **Counting a socket's bytes since its last `Pending`.** The TLS layer turns `Pending` into a short write, and is called again in the same poll. The count is now per poll.
- **The first flood's stall** was blamed on the admin window, and then on handshakes. It outlived the poll queue, came only with the first 200 connections of a process, and stopped links and connections alike.

## Not built
- A second runtime at a low priority for heavy connections, rejected on paper: on a release day every connection is heavy, and each request would cross threads.
- Batches of 2 signatures on the network thread, instead of 8. I left them out because each batch costs a write per connection, and packets limit the cluster's peak rate. That cost is unmeasured.
  Three alternating runs afterward (busy) favor them on loopback:

| beside | batch | quiet p50, ms | quiet p99, ms | flood's calls a second |
|---|---|---|---|---|
| 1,024 sign requests | 8 | 9.3 to 13 | 17 to 32 | 3,840 to 3,960 |
| | 2 | 5.5 to 6.1 | 11 to 24 | 3,880 to 4,140 |
| 4 batches of 16 MB | 8 | 10 to 12 | 17 to 24 | 3.0 to 4.4 |
| | 2 | 4.8 to 6.0 | 13 to 17 | 2.4 to 3.8 |

## Result
`isolation-run --duration 5` at 7b2f818, three runs on a 32-vCPU AMD EPYC VM that ran nothing else. Each row includes the opening of the flood's connections.
The ratio is the highest of the three, against the same run's large ledger.

| the quiet team's p99, ms | runs | ratio |
|---|---|---|
| small ledger | 4.1, 3.9, 3.8 | |
| large ledger | 4.1, 4.4, 5.3 | 1.4 of the small one |
| key status | 6.0, 6.7, 6.4 | 1.5 |
| team lists | 7.0, 6.6, 6.5 | 1.7 |
| audit searches | 6.9, 6.1, 7.3 | 1.7 |
| refused changes of 1 MB | 7.5, 6.8, 8.3 | 1.8 |
| logins | 6.7, 7.2, 9.9 | 1.9 |
| refused batches | 8.5, 6.9, 6.2 | 2.1 |
| 2,000 streams | 5.8, 9.8, 7.7 | 2.2 |
| unpaged lists | 9.0, 8.0, 9.0 | 2.2 |
| forged logins | 9.9, 7.4, 9.1 | 2.4 |
| one team's key lists | 11, 8.7, 7.6 | 2.7 |
| uploads | 12, 13, 5.8 | 3.0 |
| cancelled searches | 16, 17, 17 | 3.9 |
| 1,024 sign requests | 13, 19, 19 | 4.2 |
| batches of 16 MB | 18, 18, 14 | 4.3 |
| unread batches | 20, 18, 15 | 4.8 |
| 200 teams' key lists | 29, 48, 51 | 11 |

**Size alone meets the goal. Of 16 floods, 5 meet it in every run, 6 in some, and 5 in none.** No quiet request failed, and there was no election.
Under a limit of 2 GiB, about half of which the allocator reserves at once, a replica's resident memory reached 528 MiB and the signer's 340 MiB. No upload finishes within a row.

- Beside signatures and batches, a request waits for a batch of about 2 ms at three points.
- Beside cancelled searches it waits to read its request and its reply, while the thread receives pages of 3 MiB.
- **The key lists of 200 teams got worse, and were not traced.** Just before c3e812c, on the idle VM, their p99 was 8.5 and 10 ms (57 in a run that the host delayed), at 520 pages a second instead of 750.
  My guess: 200 flows then have replies to write, and a newly ready flow waits for a whole round. Serving such a flow first, as FQ-CoDel does, would end that.

With a million expired tokens (`--expired-token-count`, busy, one run) the quiet team's p50 and p99 were 3.4 and 22 ms, against 4.0 and 35 without them; the leader took 1,272 MiB.
An earlier run without a raised scheduling priority had 109 and 233 ms. A profile at 200,000 tokens shows work per token only on the checkpoint's thread.
100 concurrent searches of 3 million cold records took 1.2 s together (`archive-run`, busy).
