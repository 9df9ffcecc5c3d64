# Follower commit counting

## Problem
With plain Raft, a signer outside the leader's region waits for two WAN round trips: its batch goes to the leader, the
leader waits for a majority, and the commit comes back.

## Design
A signer talks to its nearest replica, which forwards to the leader and answers when it applies the entry itself. So the
only thing to change is how soon a follower learns of a commit. Replicas announce each fsync of an entry of the current
leader, and a follower that counts a quorum commits locally through an empty append to its own Raft instance. While its
log holds an unapplied membership entry it does not count. Reads already go through the log, so a follower that is ahead
of the leader breaks nothing. The model and the simulator cover it with elections and membership changes, and both catch
a mutant that counts entries of an earlier term.

## Measurement
Separate machines; 5 replicas (2 + 2 + 1), 15 two-core signers, 1,000 requests/s per region; round trips 65, 80 and
140 ms, and about 4 ms inside a region. Alternating runs of 8 s; p50 / p99 in ms.

| `follower_commit` | central (leader) | west | europe |
|---|---|---|---|
| false | 80/93, 76/89, 80/91 | 141/155, 141/151, 144/154 | 156/170, 156/171, 158/171 |
| true | 80/93, 77/88, 79/91 | 80/92, 80/95, 79/88 | 99/115, 97/116, 95/112 |

It saves 60 ms outside the leader's region and costs one small frame per fsync and follower. It is the default;
`follower_commit = false` keeps the other design.

With 3 replicas, 60 signers and 12,000 requests/s (3681a50, one run of 30 s each): 76/89, 143/158 and 160/176 ms without it; 76/90, 77/92 and 95/110 ms with it.

## Not built
Sending batches straight to the leader while the home replica answers would save half a round trip inside the region:
2 ms on these machines, and about 0.1 ms on a usual network.
