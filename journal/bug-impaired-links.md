# Very lossy or slow links stopped signing

**Found by** model-made tests on an emulated network. Release 0.3.0 listed it as a limit.

**How it showed.** Three regions sign 3,000 requests a second. For 30 s, the links between them lose 30% of their UDP and TCP packets, or carry 300,000 bytes/s with a queue of 1 s.

| fault | | runs | elections | longest gap, s | failed requests of 150,000 |
|---|---|---|---|---|---|
| Loss | before | 3 | 14 to 20 | 1.1 to 2.3 | 14,186 to 28,571 |
| | after | 4 | 2 or 3 | 0.3 to 1.0 | 0 |
| Slow links | before | 3 | 9 or 10 | 1.8 to 3.2 | 19,083 to 24,418 |
| | after | 3 | 0 | 1.1 to 1.7 | 16,663 to 17,886 |

The slow links carry less than this load needs, so the excess still gets 503. The machine was shared, at load averages of 30 to 130.

The failures follow the ratio of the load to the bandwidth (one later run each):

| bytes/s | requests/s | failed requests |
|---|---|---|
| 200,000 | 3,000 | 20.1% |
| 300,000 | 3,000 | 10.7% |
| 450,000 | 3,000 | 1.1% |
| 300,000 | 2,000 | 0 |

| cause | fix | test |
|---|---|---|
| Loss above 10% counted as congestion. Each reduction of the window met the same loss, until almost nothing was sent. | After a reduction without a queue, the channel measures the loss that remains, and tolerates it for a minute. The control channel ignores loss. | `log_keeps_up_with_heavy_loss_on_both_paths`, `bulk_progresses_with_heavy_loss_on_both_paths` |
| Two timely pings moved the link to TCP, which lost as much, and stalled. | After a late ping it takes 16, unless UDP delivers nothing. | the first of those |
| Each lost retransmission or probe cost another round trip. | Under heavy loss a retransmission has two duplicates. A probe is repeated after 40 ms. | the same |
| Any delay of 96 ms deposed the leader, and the next leader's backlog caused the next delay. | The suspicion timeout is four times the second longest delay of a peer's status reports in the last 30 s, within 96 to 1,280 ms. | `repeated_delays_cause_no_repeated_elections` |

The last test also freezes the leader repeatedly, as a lack of CPU time does. The election storm that was seen under QEMU was not run again.

**What failed.** Duplicates at a full queue lowered a path's throughput from over 70% to 49% of its bandwidth, so they need losses without a queue.

**Cost.** For 30 s after two delays of any peer, a real failure is noticed later: the slowest simulated request then took 1.7 s instead of 0.4 s. Delays below 24 ms change nothing.
The first two delays can still cause an election each. At 30% loss, a link sends about 2.7 times its payload.

## A follower that the leader did not hear stayed ready

**Found by** seed 255 of the simulator's random lasting faults. The follower still heard every commit, so its signers kept it as their home, and none of their requests reached the leader.

**Fix.** A follower is not ready for signers unless the leader has echoed one of its status reports of the last 1.5 s. **Cost:** its signers also leave it if that round trip exceeds 1.5 s.

**Test.** `signer_leaves_a_home_whose_frames_do_not_reach_the_leader`.
