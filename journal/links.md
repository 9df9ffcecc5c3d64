# Links between nodes

[link-paths.md](link-paths.md) replaces the rules for paths, for longer paths and for short queues, and some of the limits.

## Problem

The log needs 2 to 3 MB/s per link, over round trips of 65 to 140 ms. ef22d01 forced Reno, which carries that only below 0.01% loss. No test saw it, because the fault
runner's TCP proxy ended each connection on loopback.

So the runner first got a packet-level network. One namespace per node would have changed every fixture. Instead there is one namespace, and each link is a pair of addresses
routed to a TUN device; the forwarder returns a packet from the other address of the pair. The two differ by +1 and -1 in their 16-bit words, so no checksum changes. It reproduced
the collapse at once (ef22d01, 3 replicas, 9 signers, 12,000/s for 20 s, one run each): p99 128 ms without loss; at 0.1%, p50 8.5 s and 19% of the requests failed.

## Options

- **Reno**: as released.
- **Three BBR connections** (commit 2fa083d): each control or log frame goes on all three, and the first copy wins. A fourth carries bulk.
- **Erasure-coded UDP** (d752fee and later): chosen.

One link on the emulated network, 140 ms, 3 MB/s for 20 s from idle. The log frames' round trip in ms, p50 / p99, worst of three simultaneous runs, at a load average of 30 to 60:

| path | Reno | three BBR | UDP |
|---|---|---|---|
| no loss | 142 / 615 | 143 / 610 | 142 / 145 |
| 0.1% | 8,790 / 23,675; 70% never answered | 142 / 611 | 142 / 148 |
| 1% | 8,585 / 23,446 (one run of 15 s) | 238 / 797 | 142 / 152 |
| 5% | | 304 / 1,075 | 145 / 299 |
| 1% in bursts of 10 | | 232 / 936 | 158 / 394 |
| 1.2 MB queued at the start: the maximum | 994 (no loss) | 973 | 185 |
| beside bulk on 12 MB/s | | 658 / 1,374; bulk 2.4 MB/s | 148 / 182; bulk 7.0 MB/s |
| bytes sent per second | 3.2 MB | 9.6 MB | 4.1 MB |
| cores, sender and receiver, no loss | 0.08, 0.07 | 0.12, 0.10 | 0.10, 0.09 |

TCP's p99 without loss is its slow start, which a failover meets on the idle link between two followers. BBR also cannot be chosen by an ordinary process unless the host lists it in
`tcp_allowed_congestion_control`, so that design would have needed a `sysctl` on many systems.

On nine separate virtual machines, with 1,500-byte packets, 3 replicas, one 8-core signer per region and 12,000/s for 15 s without retries. The p99 in ms of central, west and europe, for each run.
The first two columns have the ledger of ef22d01. No request failed, and no promise was violated.

| loss | three BBR | UDP | UDP, with the ledger of f8b230e and S3 stores |
|---|---|---|---|
| none | 102, 117, 157; 95, 94, 116 | 90, 88, 114; 96, 90, 114; 88, 85, 120 | 123, 123, 170; 93, 113, 116; 107, 104, 142 |
| 1% | 4,612, 4,747, 4,936; 5,411, 5,669, 6,292; 3,885, 4,102, 4,211 | 140, 105, 113; 93, 97, 275; 88, 91, 109 | 93, 97, 114; 146, 108, 171; 113, 109, 143 |
| 5% | 9,585, 9,544, 9,552 | 169, 171, 215; 108, 178, 262; 145, 169, 215 | 135, 177, 212; 152, 206, 224 |

The machines' own noise is larger than the effect of 1% loss; the causes of the single slow runs (140, 275) were not found. One bare link between two of them had a p99 of 151 ms at 1%, against
816 with three BBR connections. BBR's first two runs at 1% had a p99 of only 190 to 360 ms in most regions, and then it stayed collapsed, even in the first run after the loss had ended (2.3 s, not in the table).

On the emulated network, the whole cluster (9 signers, 12,000/s for 15 s) failed no request at 1% in bursts of 10, or at 5%. Those latencies say nothing: the machine was so short of CPU that
the same run without loss collapsed twice, and once more with UDP blocked.

With packets of 60,000 bytes and 80 ms, a link carried 25 MB/s with a p99 of 84 to 98 ms (Reno: 167 to 283), and 55 MB/s with 163 to 177 ms (Reno fell behind). On loopback, where it uses TCP, 60 MB/s cost
0.10 cores at each end (before: 0.08 to 0.13), and bulk reached 1,750 MB/s.

## Why this form

- **Not plain duplicates.** On an ordered channel, each residual loss stalls everything for a round trip. Two copies at 1% leave 10^-4 of 2,500 packets a second, which stalls 3.5% of the time at 140 ms: more
  than p99 allows. Blocks with 2 + k/8 recovery shards leave under 10^-4 of 125 *blocks* a second, for a third more bytes instead of twice as many. This is arithmetic; duplicates were not built.
- **Not QUIC.** quinn has one congestion window per connection, and its streams have no redundancy. Its datagrams would have needed all of this ordering, retransmission and coding on top, and a TCP fallback
  beside it. It was not built. Only `quinn-udp` is used, for segmentation offload and source addresses.
- **TCP stays.** It gives the handshake, tells at once that a process has died, and is the fallback for firewalls that were set up for ef22d01. Segments have the same numbers on both paths, so each sender changes
  path by itself, with no negotiation.
- **GCM-SIV.** A node that resumes from a memory snapshot repeats packet numbers with other contents.

## What failed in the congestion control

All but the last two were found by `session/tests`, which runs two sessions in simulated time.

| symptom | cause | change | effect |
|---|---|---|---|
| A path that grew from 65 to 140 ms delayed frames by 4 s | The new delay looked like a queue, and each round halved the window | If the rate falls and the round trip does not, it is the new base | 156 ms |
| Bulk added 41 ms to the log's p99 on a 20 ms path | The highest rate sample of a round overestimates, so the queue never emptied and the base crept up | The round's average rate | 28 ms |
| After the log started beside bulk, its p99 was 60 ms too high | Redundancy stopped for ten rounds after any congestion | It stops only while the window is also half full | 28 ms |
| A 1 MB/s path with a 5 ms queue carried 59% of its bandwidth | Reopening doubled a window that was in use; and the round after a cut was counted as congestion again | Only an unused window reopens; the loss count restarts at a cut | 68%, then over 70% |
| On separate machines, bulk at 30 to 45 MB/s raised the log's p99 to 448 and 560 ms (1% loss) | Their tunnels drop bursts without queueing first, and bulk probed that limit every 2 s | After making the log lose packets, bulk keeps to 60% for 30 s | 260 ms at 24 MB/s (0.1% loss, one run); still not good |
| A backup took 4.5 MB/s of a 50 MB/s path | Its own delay window ([transfer.md](transfer.md)) took the link's pacing and retransmissions for a queue | On UDP it keeps a second's chunks in flight, and leaves the yielding to the link | 30 MB/s |

Limits that remain:

- A burst of more packets than a block has recovery shards costs a round trip. Interleaving would hide it, but add its length to every recovery.
- The windows ignore loss up to 10%, so on a bottleneck without a queue they take more than their share from TCP.
- With the socket buffers of older kernels (`rmem_max` 212,992), the log's figures are the same, but beside bulk on 50 MB/s its p99 was 220 instead of 194 ms, and bulk 29 instead of 37 MB/s (one run).

## Control frames on TCP

The independent check's overload scenarios passed on ef22d01 and [often failed](signer-overload.md#slow-links) on these links. Their proxy carries only TCP, at 100 kB/s for all connections of a
direction together. A link was then one stream, and a priority counts only until a frame is in the socket. The socket holds up to 128 KiB unsent and the proxy's buffer at least 64 KiB more:
2 s of that path, against a suspicion timeout of 96 ms. In the failing run below, 19 terms passed in the 50 s of the limit, of which the leader's kill explains one.

- **Election timeouts that grow while leaders change quickly** (747eb93). They grow only after the elections that they should prevent. Deleted.
- **Bound the bytes ahead of a control frame.** Not built. `TCP_NOTSENT_LOWAT` does not bound a proxy's or a router's buffer, so the stream would need its own acknowledgements and window. That window must be under 10 kB at
  100 kB/s and 400 kB at 3 MB/s and 140 ms, and it is still large when the bandwidth drops.
- **Count any received byte as a sign of life.** Not built. Votes and acknowledgements would still wait, and one TLS record takes 160 ms.
- **A second connection between replicas**, as in ef22d01. Chosen. It is one more path for the control channel's numbered segments, so a link remains one session with one reset. Both handshakes run at once, and the client
  sends the pairing token after the server's first keepalive, which adds no round trip. It costs a handshake, and five keepalives a second while idle.

Every run, with seed 1, up to four at once on 32 shared cores. The last two columns are for the 10 s after all links become slow, whose limits are 8 s and 35/s.

| code | replicas | load average at the start | result | new terms in the 50 s | longest quiet call, s | lowest goodput per second |
|---|---|---|---|---|---|---|
| One stream, growing timeouts | 3 | 100 | passed | 6 | 3.8 | 49 |
| | 5 | 447; 100 | passed; **failed** | 3; 19 | 7.9; 8.9 | 54; 23 |
| Two streams, fixed timeouts | 3 | 145; 100 | both passed | 1; 1 | 4.9; 5.1 | 121; 128 |
| | 5 | 145; 100 | both passed | 1; 1 | 3.6; 4.0 | 181; 143 |
| The same, with relayed heartbeats (79bd34f) | 3 | 141; 141 | both passed | 1; 1 | 4.1; 5.8 | 137; 125 |
| | 5 | 141; 141 | both passed | 1; 1 | 3.4; 4.8 | 139; 137 |

Two streams with growing timeouts were not run in these scenarios. They were compared with fixed timeouts under CPU starvation instead: four fault tests of each build, all at once. On 6 shared cores all passed.
On 3, one failed with growing timeouts and two with fixed ones, and one of each did not finish in 140 s. One run cannot separate the two.

A signer's link still has one stream, since a late heartbeat there costs only a copy of its batches. A separate connection does not help where one first-in, first-out
queue holds both connections' packets.

## Reconnection after a silent failure

A partition or a power loss sends no reset. When the network heals, an old TCP connection waits for
its next retransmission, whose interval has doubled all along. That wait adds to every failover.

1. **Plain TCP.** Kept as the comparison below.
2. **Close after 1 s of silence, then redial.** The first version. It failed under CPU starvation:
   on an overloaded machine, signers closed working links to replicas that were merely slow. Each
   close lost the replies in flight, which caused resends and more load. The wrong guess was that a
   needless reconnection is harmless because the protocol tolerates loss.
3. **Dial a second connection after 0.6 s of silence, and switch only if the first is still silent
   once the second works.** Chosen. A slow peer answers on the old connection first. Mistakes
   became cheap, so the threshold could drop to three keepalives.

The first form of option 3 switched at the end of the TLS handshake, on the guess that a handshake
takes more messages than a keepalive. It does not: the ClientHello is already queued when a stalled
peer wakes, and one reply ends the client's side. `keeps_the_connection_to_a_peer_that_stalls` lost
that race once. A connection now counts only after the server's first keepalive, a round trip later.

Attempts overlap every 350 ms, because TCP waits 1 s before it resends a SYN. A refused connection
is retried after 40 ms, and a TLS rejection after 500 ms.

Two network namespaces joined by a veth pair, no added delay; a wrong static neighbour entry drops
packets silently. One process sends a timestamp every 5 ms over a link and over a plain TCP
connection. Milliseconds from healing to the first fresh frame, three runs, on 32 shared cores at a
load average of about 60:

| partition | link | plain TCP |
|---|---|---|
| 0.5 s | 53, 2, 12 | not recorded, 9, 8 |
| 2 s | 1,455, 12, 4 | 1,455, 300, 452 |
| 4 s | 17, 224, 26 | 3,313, 3,388, 124 |
| 7.5 s | 210, 249, 260 | 6,412, 6,551, 28 |

The 1,455 ms is the same for both, so it is probably a stall of the machine; that was not confirmed.
A restarted server got its first frame 15 to 29 ms after it opened its port (5 runs, loopback).
Between regions a new connection adds three round trips; that was not measured here. All these
figures are from before the wait for the first keepalive.

## Limits

| limit | value |
|---|---|
| frame from a replica; from a signer or operator | 64 MiB; 4 MiB |
| one read of a catch-up or backup; all reads in flight of a catch-up; of a backup | 64 KiB; 16 MiB; 32 MiB |
| send queue of each priority to a signer; to others | 16 MiB; 64 MiB. A further frame resets the link. |
| handshake | 3 s; past 1,024 at once, the oldest is dropped |
| signers connected to one replica | 4,096 |
| silence before a replacement is dialled; before the link resets | 0.6 s; 10 s |
