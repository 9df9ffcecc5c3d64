# Tail latency and failover across regions

All runs: separate machines, round trips of 65, 80 and 140 ms, 3 or 5 replicas, 9 or 15 two-core signers. None of these
problems appeared on loopback behind a delaying proxy, because a proxy hides TCP's windows. Each row is one run before
and one after, so small differences mean nothing.

| symptom | cause | change | effect |
|---|---|---|---|
| p99 outside the leader's region had one extra round trip | The hosts default to BBR, which drops to 4 packets in flight for 200 ms every 10 s. A stream of 1,000 small frames a second stalls. | Links select Reno. | At 12,000/s, p99 in europe 197 to 125 ms, west 117 to 106 ms |
| After a leader's power loss, leadership changed four times | The Raft library's quorum-loss suppression measures its lease from a heartbeat's send time. At 140 ms a healthy leader exceeded it and fell silent. | The leader stops its heartbeats itself, only when it is stalled and hears no quorum. | One election; gap 1.4 to 1.7 s |
| A 1 s election became a 60 s collapse at 35% CPU | Clients hedge after 500 ms. On another signer the hedge is a replay whose subtree is not cached: 30 times the work. That caused more timeouts. Every timeout also marked its signer failed, so all load went to the first to answer a probe. | Replays yield to fresh work and are dropped when cancelled (journal/signer*.md). A client avoids only silent signers. | No failed request |
| Two avoidable round trips per failover | A pre-vote, and a first append that conflicts because the follower is a few entries behind | Heartbeats stand in for the first pre-vote. The first append starts at the follower's reported end of log. | Not measured alone; with the row above, the slowest request after a leader's loss took 0.9 to 1.3 s with 5 replicas |
| Requests waited 600 ms more after an election | The library silently refuses writes until a quorum has answered the new leader, so forwarded proposals waited for their origin's timeout, which then forwarded all of them again. | The leader keeps refused proposals. The timeout forwards only the last one. | Region loss still had a gap of 2.6 to 3.3 s |
| Region loss: gap of 2.6 to 4.6 s, with repeated elections | The west-europe link is idle until then. Its receive window stayed at 88 kB, or 630 kB/s, about the offered load. | A 4 MiB receive buffer from the start, where `rmem_max` allows. A 2 MB burst on an idle link took 1.43 s before and 0.70 s after. | Gap 0.5 to 1.1 s |

Wrong guess: the last problem looked like the append timeout, since 0.6 s + 1.5 s matched the gap. `ss -ti` showed the window.

Forwarded proposals are batched per millisecond, and appends that only announce a commit are dropped when followers
count for themselves. Both were meant to cut packets (a replica handled 12,000 to 17,000 segments a second each way at
12,000 requests/s); their gain was not measured alone.

## Other faults on separate machines
5 replicas, 15 signers, 4,500 requests/s for 160 s, histories checked together: no violation, no failed request, no leaf skipped.

| fault | p99 ms | p99.9 ms | max ms | longest gap ms |
|---|---|---|---|---|
| none | 111 | 118 | 124 | 97 |
| a follower's disk at 20 operations/s | 151 | 269 | 416 | 20 |
| the leader's disk at 20 operations/s | 386 | 523 | 570 | 410 |
| the leader's clock 60 s ahead, then back | 579 | 775 | 831 | 672 |
| a signer's clock 60 s ahead, then back | 103 | 108 | 589 | 11 |
| a replica's disk full | 165 | 532 | 642 | 460 |
| a replica's machine destroyed and replaced | 106 | 208 | 545 | 67 |

## 120,000/s on 60 signers: a collapse
3 replicas, 1,000 keys, load starting at once from idle. Each line is one run.

| attempt | result |
|---|---|
| 120,000/s | Collapse within 2 s, to about 30,000/s. No CPU was busy. Leadership moved back and forth, because queueing inflated the round trips that choose the leader. |
| 32 MiB send buffers and no slow start after idle | 60,000/s still collapsed after 12 s. |
| Tree jobs paced to 1.5 times the demand plus 80,000 leaves/s; round trips as the minimum of 60 s (cbdf191) | 60,000/s held for 10 s; 78,000/s and 120,000/s collapsed. Idle signers could build 46 MB/s of leaf hashes, more than the link carries. The gain of each change alone is unknown. |
| Guess: the second disk's fsync was slow, so the data moved back to the first | 60,000/s improved, and 90,000/s collapsed. The west replica's machine had 20% steal time and an fsync 5 times slower than the others. |
| That replica moved to a healthy machine | 90,000/s and 120,000/s held for 12 s each. A longer run at 120,000/s collapsed after about 10 s. Its histories were cut short, and were not checked. |

`ss -ti` during one collapse: a burst of losses cut the leader's congestion window from 137 to 35 segments, its send queue grew to 9 MB, and
throughput fell from 15 to 6 MB/s. Hedges after 500 ms then multiply the offered bytes, and nothing sheds them early enough: a replica accepts 32 MiB of
pending proposals, which is seconds of queue on such a link.

ledger-congestion.md has the cure.

## The receive buffer was set too late
With faster elections (failover.md), the leader's power loss still had a gap of 1,057 ms on separate machines with 3 replicas, three round trips more than on loopback.
The 4 MiB buffer was set after the handshake, so the window began at 65,536 bytes and grew with the traffic. Set before `listen` and `connect`, it begins at 4,190,976 (`ss -ti`, Linux 7.3).
The next run, which also had two small changes to elections and the client, had a gap of 661 ms. With packets of 1,500 bytes the congestion window would need round trips too; that is not measured.

## Runs that did not count
- A schedule whose check for "all replicas vote" ran before the empty replica was killed cut the leader's region off with only two voters. Signing stopped for those 40 s, as it must. The rolling restart
  then sealed the ledger, since a signer restarted at the same time and could not vouch. No promise was violated. A catch-up that fails starts again from zero.
- In one 5-replica run only central's load generator started.
- The 5-replica schedule showed 18 violations of the counter checks with `--clock-error-ms 100`. The load machines' clocks were then measured: 45 and 174 ms apart. With 200 there is none.
- `bench check --ledger` on the 3-replica schedule's 4 million requests gave no result within its 150 s, beside a load of 120,000/s.
- The first 45 s of a freshly restored 5-replica cluster had a p99 of 325 ms in europe (98 and 104 ms elsewhere). The cause is unknown; the next run's first 30 s had 103 ms over all regions.

An empty replica in the same region as its source now takes 63 to 78 s for 2.4 GB, where the single 4 MiB read took 35 s for 3 GB; from another region 67 to 92 s, where it took 150 s.

## Packets of 1,500 bytes
All earlier runs had packets of 60,000 bytes, so TCP's initial window of 10 packets was 600 kB. With 1,500 bytes it is 14 kB, and the link between two followers has never carried data.
Three replicas and six signers at 3,000/s; each run lost the leader's power three times. The figure is the longest call in any region, per failover.

| version | connections between the followers | ms |
|---|---|---|
| dd8b070 | used by an earlier failover | 791, 746, 811 |
| 085846a | new, then used, used | 1,458, 803, 758 |
| dd8b070 | new each time | 1,294, 1,589, 1,204 |
| dd8b070, `initcwnd 400 initrwnd 400` | new each time | 774, 750, 766 |

So the cost is TCP's, and not new. Sending padding on each new connection would open the window without any setting, but would fill a slow link after every reconnection; it was not built.

With the links between regions at 250 kB/s, half of the load, the ledger kept committing through real TCP and through the leader's power loss. Central's clients received 100 to 1,000 signatures a second before that loss, and
about 150 to 350 after it. The dips, and the 5 s that the rate took to rise after the limit ended, are unexplained; tree slices and Reno's linear growth are the guesses.
