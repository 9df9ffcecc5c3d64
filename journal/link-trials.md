# Returning to UDP, and the packets of a link

This replaces the penalties and retries of datagrams in [link-paths.md](link-paths.md), and the fixed count of recovery shards in [links.md](links.md).
Runs of processes are development builds on 32 shared cores at load averages of 60 to 100, so their counts mean more than their latencies.

## Returning to UDP

The independent check's `links` failed with three of four seeds: 5 to 11 s after heavy loss or blocked UDP, links still used TCP. There were three causes.

- A failed path had a penalty of 5, 20, 80 or 320 s, and the control channel stayed on TCP for 5 s more.
- The interval between probes grew to 2 s, and never shrank again.
- The check's relay delays UDP but not TCP. So a link that had fallen back saw a near peer, and stopped probing for good. The earlier guess had been a late return.

| option | result |
|---|---|
| Shorter penalties | Not built. Each retry against a policer delays the log by a second. |
| Ending a penalty once probes pass | Not built. Probes pass a policer. |
| A trial: for 1 s, datagrams carry copies of what TCP delivers, and must lose under 20% | Chosen. Under a lasting policer, the longest extra delay after the first fallback fell from a limit of 1,500 ms to under 10 (simulated). |
| That trial with copies alone | Under `policed-udp-bytes`, p99 was 0.7 to 3.7 s in four faults. The fault slows the signers down, so the copies presumably passed; a simulated test shows the mechanism. |
| Probes that add twice the rate at which datagrams failed | 1.1 to 2.2 s, and no link between replicas returned during a fault. All were back within 1.3 s of its end. |

The old policy had 1.1 and 1.7 s in the two faults that found its links on UDP. It spent the other two on TCP, at 0.4 s: a fault that recurs now costs its onset each time.

A relapse doubles the trial, for policers with large buckets. Probes are spaced by a sixteenth of the time since the failure, up to 10 s. Only a datagram's round trip ends them.

## Packets

A host pays per packet. `session/tests/packets.rs` models a signer's link of 80 ms with 0.1% loss: a batch at most every 4 ms, and ten heartbeats a second. Packets per second, both directions together:

| requests/s | before | acknowledgements wait up to 15 ms | and shards follow the loss | at 1% loss |
|---|---|---|---|---|
| 0 | 70 | 69 | 49 | 56 |
| 200 | 737 | 688 | 503 | 628 |
| 4,000 | 1,444 | 1,427 | 1,188 | 1,410 |

An idle link's 50 packets are 20 heartbeats and replies, their 20 shards, and 10 acknowledgements. A link with heartbeats sends no probe. The p99 of the extra delay is unchanged: 0.5 ms, 4.5 ms at 1% loss, and about 65 ms at 5%.

`strace` of `link-run`'s sender, which also sends 50 control frames a second; per second, one run each:

| round trip | log frames | packets sent; received | sends; receives; waits |
|---|---|---|---|
| 1 ms (TCP, unchanged) | 200 of 110 bytes | 359; 356 | 251; 242; 650 |
| 1 ms (TCP, unchanged) | 250 of 1,760 bytes | 610; 470 | 253; 199; 533 |
| 80 ms, before | 200 of 110 bytes | 549; 387 | 369; 569; 821 |
| 80 ms, now | | 399; 300 | 348; 254; 810 |
| 80 ms, before | 250 of 1,760 bytes | 837; 402 | 426; 549; 764 |
| 80 ms, now | | 682; 360 | 408; 277; 836 |

Within a region, a frame costs one write and one read, and the link adds no packet of its own; the rest are TCP's acknowledgements. That is about 0.3 packets per request at 4,000/s, so the link is a small part of a saturated signer's packets.
The receives halved because a short batch no longer needs a call that finds the socket empty.

**What failed.** Shards by the average loss alone raised the log's p99 from 0 to about 130 ms at 0.1% loss in bursts of three (3 MB/s, 140 ms, eight seeds, simulated). A block that fails now restores all shards for a minute, and that p99 is 0 again.

**Bulk beside the log.** With the new timing, a test's p99 of 30 ms failed. It had passed by its seed: seven of ten seeds had 39 to 63 ms on a path of 140 ms. A longer memory of the base round trip changed nothing, and broke another test.
The cause was bulk's growing step after a deep cut. It no longer grows while a queue stands: 20 to 30 ms in all ten.

## Silently dropped store connections

`fault-run --signers 3 --rate 600 --stores postgres dropped-store-connections --count 4` makes every connection to all three stores silent at once. Signing paused for 1.09 to 1.14 s, the slowest request took 1.6 s, and none failed.

## Mechanisms

| | before | now |
|---|---|---|
| Time constants in links and transfers: all; those not derived from another | 31; 20 | 26; 12 |
| Congestion controllers in `leafsign-transport` | 1 | 1 |

A transfer's `DelayWindow` stays. It bounds the reads that wait at the source, which the link cannot see, and is the signer's type.
Deriving the base round trip's period from the round trip made the log wait 2.9 s beside a CUBIC flow, so it remains a constant.
