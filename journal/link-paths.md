# Paths and congestion of links

This replaces the rules for paths, for another flow's queue and for short queues in [links.md](links.md), and the window in [transfer.md](transfer.md).
[link-trials.md](link-trials.md) replaces its retries of UDP.

## Problem

Release 0.2.0 stopped signing under faults that left a healthy majority.

| fault | cause |
|---|---|
| The MTU drops to 1,400 without ICMP | A lost segment could not be split, so it moved to TCP, which dropped it too. Nothing acknowledged TCP's data, and small packets kept the link alive. |
| UDP is policed, or loses 40% | One acknowledgement in 400 ms counted as a working path. |
| A CUBIC flow fills a queue of 250 ms | The log cut its window in every delayed round. It recognized only a constant foreign delay, and CUBIC's changes. |
| The same on a queue of 5 ms | Bulk's target of 10 ms was never reached, and it tolerated 10% loss. |
| One round trip under 5 ms | Nothing was measured on TCP afterwards. |

## Options for a stalled path

- **`TCP_USER_TIMEOUT`.** Not kept. It also ends a link whose UDP works while its idle TCP connection loses packets, and it sees nothing behind a proxy.
- **Ping and pong as a cumulative acknowledgement.** Not built. It needs no new format, but on a path of 100 kB/s a ping waits 2 s behind the socket's buffer, which looks like a stall.
- **Packets tunnelled through TCP**, with one acknowledgement format. Not built. Loss detection would need state for each path anyway, and version 3's records would remain beside it.
- **Byte offsets and acknowledged streams** (chosen, wire version 4). A segment can be split, and is kept until the peer has it, so it can move either way.
  An acknowledgement also says how long its sender has received nothing, which no queue in the reverse direction distorts.
  An MTU drop now needs no new connection, so it no longer matters whether a router clamps the MSS.

A policer passes probes, so only data can show that it has gone. A copy of the traffic on the idle path would show it for free, but needs a second cursor in every sender; it was not built.
A retry instead delays the log for about a second, after 5, 20, 80 and then every 320 s. Heartbeats stay on TCP for the first 5 s of each retry.

## What failed

All figures in this table are from `session/tests`, in simulated time, unless they name the emulated network. The harness got a CUBIC model for this: its stream had been free of loss and of limits.

| symptom | cause | change | effect |
|---|---|---|---|
| An overloaded path of 40 kB/s carried 51% of its bandwidth | A new controller after each change of path opened its window to 32 MB/s times a round trip that held a queue: 15 MB | One controller for both paths; the open window counts at most 200 ms | 38%, for the next reason |
| The same; and 62% on 1 MB/s with a queue of 5 ms | Overflow looked like a policer, so the data went to TCP, which met the same bottleneck | Losses count against UDP only if most samples show no queue. The round's minimum was too strict a test | over 70% |
| Beside CUBIC, a frame waited up to 9.8 s, by the phase in which the log started; 4.4 s on the emulated network. The first test had one phase, and passed | Several cuts took the window to its minimum before the verdict, whose conditions against false positives never held | A delay leaves 70% of the rate, like a loss in CUBIC. The channel's own queue still drains geometrically | at most 2.4 s in 54 cases |
| That floor cost the 40 kB/s path a third of its rate | The draining queue became the base round trip; and one noisy round gave a false verdict, after which the window doubled unproven | The base stays while a queue drains; two slow rounds; no unproven growth | over 70%; at most 1.5 s in the 54 cases |
| Bulk alone fell to 4.1 of 12 MB/s | Its own bursts made a queue of 1.25 ms, so random loss counted as overflow | 2.5 ms; no burst after waiting for the window | over 10 MB/s |
| Bulk halved on the emulated network at a load average of 170 | A random loss in a filling queue counted as overflow | Single losses count only after many have shown a short queue. A threshold for every round left TCP only 17% | see below |
| With CUBIC's own constants, a late TCP flow got 11% of a short queue's path in 40 s | CUBIC converges that slowly | The plateau is at 75% of what the path held | over 25% |
| Bursts of 10 losses raised p99 from 372 to 460 ms (emulated, one run) | Perhaps noise; but two losses of a segment reduced the packet length | Not while longer packets arrive | see below |
| On a busy machine, a link stayed on UDP that lost 40%, and p99 was 10 s | Jitter above 2.5 ms looked like a bottleneck's queue | The threshold is twice the delay of rounds without load or loss | 1.6 s |

## BBR

On TCP without loss, the log's p99 was 277 ms at a round trip of 80 ms. BBR drops to four packets in flight for 200 ms once it has seen no new least round trip for 10 s. Reno, which ef22d01 forced, has no such pause,
but cannot carry the log at 0.1% loss. Selecting Reno and then BBR again restarts that timer and keeps the window, so each stream does that every 8 s: 114 ms (one run each of 45 s; the rest is slow start).

## Results

All runs are on the emulated network, on 32 shared cores at a load average of 30 to 170, so the counts of failures and the rates mean more than the latencies.

`fault-run --replicas 3 --signers 3 --rate 1500 --stores postgres random KIND --interval 20`, with heads. No request failed. Release 0.2.0 was not run with this command.

| fault | runs | longest time without a signature, ms | p99, ms | slowest request, ms |
|---|---|---|---|---|
| `clamped-mtu` | 1 | 237 | 335 | 734 |
| `mtu-black-hole` | 1 | 285 | 418 | 1,178 |
| `policed-udp-bytes` | 2 | 610 | 987 | 1,537 |
| `policed-udp-packets` | 1 | 129 | 264 | 468 |
| `lossy-udp` | 2 | 908 | 1,587 | 2,146 |
| `shared-bottleneck` | 4 | 542 | 5,583 | 10,035 |
| `steady`, 5% loss; 1% in bursts of 10 | 1; 1 | 160; 270 | 337; 490 | 724; 734 |

The shared bottleneck is still slow, but no longer because of the link, whose window stayed constant. The signer's window for the ledger has a target of 250 ms, so the other flow's
queue shrank it to 20 kB, and up to 629 requests waited in front of it. After an election, placement also returned the leadership to the queued region.

`link-run emulate`, with both releases at the same time:

| path | figure | runs | 0.2.0 | now |
|---|---|---|---|---|
| 2.5 MB/s, 65 ms, a queue of 250 ms, CUBIC; the log needs 0.4 MB/s | the log's p99, ms | 3 | 967 to 7,709 | 605 to 638 |
| The same with a queue of 5 ms, and bulk | CUBIC's and bulk's MB/s | 1 | 0.09, 1.84 | 1.24, 0.64 |
| 12 MB/s; 40 MB/s, at 0.1% loss | bulk's MB/s | 1 | 7.1; 29.4 | 7.1; 30.3 |
| 1% loss | the log's p99, ms | 1 | 160 | 155 |
| 1% in bursts of 10 | the log's p99, ms | 6 | 306 to 413 | 306 to 439 |
| Loopback, 60 MB/s, before segments were sliced and acknowledged less often | cores of each end | 1 | 0.12, 0.11 | 0.16, 0.14 |

## Mechanisms

| | 0.2.0 | now |
|---|---|---|
| Congestion controllers | 3 | 2 |
| Time constants in links and transfers: all; those not derived from another | 32; 30 | 31; 20 |
| Lines of `transfer/`, without tests | 330 | 211 |
| Lines of `session/`, without tests | 1,488 | about 2,500 |

Bulk now has the link's window on TCP too, so a backup's own controller went; `DelayWindow` only bounds its reads, as it does for a catch-up, which had not yielded on TCP at all.
The links' controller was not replaced by `DelayWindow`, and that was not measured: it has no pacing and no response to loss, and it yields to every queue, which is the third fault above.

At 45 MB/s, which is 250,000 requests/s, each end takes 0.3 cores with packets of 1,500 bytes. Half of that is the kernel, though `quinn-udp` already batches the system calls; no function exceeds a tenth. Nothing was changed for it.

## Limits that remain

- A policer behind another flow's queue looks like a bottleneck, so the link stays on UDP.
- A log that its window limits takes more than a TCP flow's share, since it tolerates 10% loss.
- With 30% loss on both paths, the log's window collapsed; [that is fixed](bug-impaired-links.md).
- A link to 0.2.0 has no acknowledgements on TCP and no loss rate. It resets if a segment no longer fits.
