# A catch-up starved beside TCP transfers, and between busy hosts

**Found by** a model-made test on emulated regions, on release 0.5.0 (LIMIT-4).

**How it showed.** Beside three CUBIC transfers on links of 200 Mbit/s, a catch-up ran at 20 to 120 kB/s, while the archive grew by 500 kB/s. The replica did not vote as long as the transfers lasted.

**Cause.** The bulk channel cut its window for any delay of 10 ms, whoever caused it. A TCP flow takes what it gives up, and a busy host's delay does not depend on the rate at all.

**Options.** These were rejected on paper.

| option | why not |
|---|---|
| The log's test for another flow's queue, and then CUBIC's curve | At 0.1% random loss, CUBIC gets under 1 MB/s between regions, and so would a busy host's catch-up. Two catch-ups would also keep each other in that mode. |
| A least rate | Any rate that outruns the archive would fill a slower link, and delay its heartbeats. |
| A share of the bandwidth | Nothing measures the bandwidth of a link that is never idle. |

**Fix.** `session/share_floor.rs` measures the channel's share instead. On a shared queue, a window that grows by 40% lengthens the round trip by 40% of that share. If the channel is alone, or beside a log with its fixed rate, it lengthens by the whole 40%. On a busy host it does not lengthen.
So a floor under the window rises in steps until the share is 40%, or the queue overflows. Random loss below 1% has no effect on it. The floor applies only after a delay has lasted for 2.5 s, and never while the link's own log has a backlog.

**What failed.** All figures below are from the harness of `session/tests`, in simulated time.

| variant | symptom | change |
|---|---|---|
| Each step's effect was read from the delivered rate | With stalls of up to 60 ms, bulk stayed below 0.1 MB/s | The least and the mean round trip |
| A step at once, and no response to loss | The log's p99 rose from 100 to 340 to 400 ms on 5 MB/s, since the overflow outran its recovery shards | 8% per round near the limit; an overflow lowers the floor |
| Every failed step halved the floor, and paused the probes | TCP's own growth failed steps, and one run had 0.7 of 25 MB/s | Only a share above 70% does that |
| The floor always applied | When another link's log started with 8 of 12 MB/s, the probes pushed it into its own congestion control. It then yielded like TCP, and its p99 was up to 1.2 s | The floor needs a delay that lasts. Links drain their own queues sooner. |

**Result and cost.** Ranges of three seeds, over 25 to 30 s after the start. The log has 1.2 MB/s, or 0.4 on the slowest TCP row, and its delay is that beyond the path's own.

| path | bulk before, MB/s | after | each TCP flow after | the log's p99 before, ms | after |
|---|---|---|---|---|---|
| 25 MB/s, 80 ms, a queue of 100 ms, 3 flows | 0.4 to 1.0 | 6.6 to 13.7 | 2.8 to 5.3 | 100 | 100 |
| The same at 140 ms | 0.04 to 0.16 | 9.1 to 11.4 | 3.9 to 4.9 | 100 | 100 |
| The same at 80 ms, 1 flow | 2.2 to 2.7 | 9.5 to 10.1 | 11.9 to 12.6 | 99 | 99 |
| 5 MB/s, 80 ms, 3 flows | 0.07 to 0.21 | 1.0 to 1.4 | 0.5 to 0.6 | 100 | 106 to 173 |
| 2.5 MB/s, 140 ms, a queue of 250 ms, 0.1% loss, 3 flows | 0.05 to 0.16 | 0.5 to 0.8 | 0.3 to 0.4 | 95 to 464 | 250 to 590 |
| 25 MB/s, 80 ms, 0.1% loss, both hosts stall for up to 60 ms | 0.04 | 7.6 to 13.9 | | 55 | 133 to 335 |
| The same with stalls of up to 100 ms | 0.02 | 2.1 to 5.8 | | 90 | 266 to 1,649 |
| 40 kB/s, alone | 0.021 | 0.022 | | 58 to 75 (two seeds) | 140 to 371 |

Alone on 250 kB/s to 12 MB/s, beside another link's bulk, and beside another link's log of 6 to 8 of 12 MB/s, every figure is unchanged.

So the log's tail pays where bulk used to get nothing: on a narrow shared link, and where busy hosts send in bursts that fill the link. The share is not one flow's: beside ten flows, bulk had 9.0 to 10.5 of 25 MB/s.
A transfer that starts beside the flows needs about 10 s to reach its share. On the TCP fallback, the version before the last had 0.6 to 1.9 of 10 MB/s beside three flows, against 0.6 to 0.8 before.

With `link-run emulate` at 10 MB/s and 80 ms beside one real CUBIC flow, that version raised bulk from 0.20 to 2.12 MB/s. The log's round trip had a p99 of 305 and 310 ms (one run each, 25 s).

On the emulated regions, the replica of the finding was ready after 12 s, and after 24 s beside 40 flows with 0.1% loss. One run of the build before the fix took 21 s, so that test alone proves little.

**Tests.** `bulk_shares_a_long_queue_with_tcp_flows` and `bulk_progresses_between_busy_hosts` fail without the fix. `bulk_yields_to_the_log_of_another_link_and_builds_no_queue_with_its_bulk` failed with the last variant above.
