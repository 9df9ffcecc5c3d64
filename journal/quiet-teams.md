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
| Linux waits for RCU when it doubles a descriptor table, at 64, 128 and 256 | A node grows the table at startup. | DESCRIPTOR_EFFECT |
| A team's token could send 32 changes of 1 MiB ahead of all signatures, before its 403 | The signer first checks the token of a body above 16 KiB. | Median 366 ms before; 17 after, beside 12 alone (busy) |
| An unpaged list was one frame of 30 MB | The signer fetches it in pages, within its memory budget. | Eight at once: peaks of 560 and 586 MiB for signer and replica, now 158 and 312 |
| A retry of an old request makes three dependent disk reads on the applier | The reads of a batch overlap. | 500 cold retries: median 575 ms, now 53 (`--bench storage`, 10^7 bindings, 20 samples, busy) |
| A flood's whole window left at once, and light clients waited for the batch timer and the CPU window | Batches are paced, and light clients pass. | Not separated |

By reading, and not measured alone:

- Forged ID tokens were verified on the network thread.
- A cancelled search freed its place in the window while its page was still coming.
- A link read up to 2 MiB in one poll.
- Once any certificate was revoked, the leader visited every admin token at each check.

## Wrong guesses
- **Charging a poll its measured time.** The cost is known only afterward, so the first version charged the previous poll's. A new connection's handshake then cost nothing, and a quiet request could wait for hundreds. Polls are bounded, so each now costs 1.
- **One time slice per pass.** The runtime also signs, for about 2 ms at a time, which would have left the connections a tenth of a saturated thread. After a batch they now get up to 16 slices.
- **Counting a socket's bytes since its last `Pending`.** The TLS layer turns `Pending` into a short write, and is called again in the same poll. The count is now per poll.
- **The first flood's stall** was blamed on the admin window, and then on handshakes. It outlived the poll queue, came only with the first 200 connections of a process, and stopped links and connections alike.

## Rejected on paper
- A second runtime at a low priority for heavy connections: on a release day every connection is heavy, and each request would cross threads.
- Shorter signature batches on the network thread. They would shorten the waits that remain beside a flood of signatures, but each batch costs a write per connection, and packets limit the peak rate.
  Between regions those waits are a tenth of a request's time.

## Result
RESULT
