# Links between nodes

## Problem

A partition or a power loss sends no reset. When the network heals, an old TCP connection waits for
its next retransmission, whose interval has doubled all along. That wait adds to every failover.

## Options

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

## Measurements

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
