# Capacity: the limits of 60 signers

## The problem

With a realistic mix, release 0.2.0 served about 80,000/s on 60 two-core signers, and collapsed at 120,000/s. No thread was busy, and requests
queued in the signers. The load generators fell behind too, so the figures said little.

The mix: 1,000 keys of seven parameter sets, with Zipf exponent 1.6, so three `h15w8/h15w8` keys take two thirds of the requests; 20% HTTP/1.1;
10% messages of 1 to 8 KiB; a status read per 200 requests; 2% retries; plain clients that choose signers at random and have no retry budget.
It is `bench setup --params mixed --keys 1000`, and `bench --client mixed --skew 1.6 --hot-key-period 1h --warm-up 10`.

All runs here are on separate virtual machines (AMD EPYC with AVX-512), with large packets and no loss. Their hosts took up to four of a replica's eight
cores away, and five runs of one binary gave p99 values from 167 to 976 ms in central. So latencies cannot rank small changes; CPU shares can.
[Release 0.3.0](release-0.3.0.md) has the final runs.

## The generator

| cause | change |
|---|---|
| Each new connection built a whole library client: it parsed the CA, and ranked 60 endpoints in cubic time. | A plain client with one TLS configuration, and no session resumption |
| All calls shared one policy lock, under which each scanned 60 endpoints. | One runtime and one set of clients per thread |
| The load started as a step. No key has seconds of trees for a rate that it has never seen, so a step measures the cold start (by argument). | `--warm-up` |

Twelve machines now offer 220,000/s, or 12,000 connections a second with 2 ms of their own delay at p99, which the report states.
With only these changes, the 0.2.0 ledger delivered 120,000/s at a p99 of 312 to 338 ms, and collapsed at 140,000/s.

## The bottlenecks, in order

`leafsign_stage_*` shows each stage's queue, window and delay. At 120,000/s the commit took 75 to 93 ms, but signers waited 113 to 235 ms:
up to 1,900 proposals stood in front of the leader's first stage.

| bottleneck | change | gain |
|---|---|---|
| A status read counted as a change, which must wait until all running lookups end. With 600 reads a second, the leader ran one round of 64 KB at a time, so its threads took turns and none was busy. | A barrier joins any round. | The leader's queue fell from 200-1,900 proposals to 0-270. |
| The leader read the binding of a replay three times, and each follower twice, from disk. Once clients timed out, their retries saturated the applier, which made more time out. | Only the replica that replies reads it when it applies the entry. | Reads per retry: 7 to 3 in the cluster. Not timed by itself. |
| The leader compared all 1,000 ceilings with the stores' at every poll. | Gone with heads | 10% to 30% of its loop |
| A signer on a slow host got as many requests and as many trees as the others. | A signer with a backlog builds only what the others have left for a second. | One such signer put west's p99 at 598 ms. The gain is within the noise: 178 to 290 ms in four runs without the change, and 180 to 272 with it. |
| With heads, three lookups at a time left up to 2,500 proposals waiting. | Up to 16 run, and count toward the unapplied window. | Under 200 wait. p99 did not measurably change. |
| Signers' CPU | none | |

The first two together, with the stores' reads patched out to stand in for heads, took p99 at 120,000/s from 312 to 164 ms in central and from 338 to 181 in europe.

At the peak the signers' machines are 98% busy. The signer's process takes 108% of a core for 3,300/s, or 330 µs per signature with its tree.
The other 88% is the virtual network, whose tunnel runs on the same two cores. The leader's applier is next, at 80% to 90%.

## Wrong guesses

- **Windows that shrink on noise.** No window limited anything before the ledger's delay had already passed 250 ms.
- **The supply of trees, leases and ceilings.** The hottest key kept 70,000 to 330,000 built leaves, and a reserve above that. Only at the peak did one second hold requests.
  Slices in flight then reach 15.8 MB of their limit of 16 MiB, so that limit comes next after the applier.
- **A violation.** One check found `remaining` overstated by one leaf on four keys. The load machines' clocks differed by 80 ms, against a tolerance of 10.
  The same histories passed with 90 ms, and later runs set the clocks first.

## Tried without gain

| option | result at 120,000/s, one run each |
|---|---|
| Batches every 10 ms instead of 4 | The signer's network thread fell from 43% to 41% of a core. The leader's threads did not change. |
| Hashing threads at niceness 10 | No change in p99 or CPU |
| mimalloc | The leader's loop fell from 64% to 52% of a core, and its applier and the signers did not change. The loop is not the limit. |

## What remains

Past the peak, plain clients still turn overload into a collapse: at 190,000/s goodput fell to 53,000 to 100,000/s. Each HTTP/1.1 attempt that times out
closes its connection, so signers accepted up to 1,200 connections a second, and each bound request that times out returns as a replay.
The generators were saturated in those runs as well. With heads and PostgreSQL, 160,000/s collapses in the same way.

A signer's window takes any delay of the ledger above 250 ms for congestion, even one that its own requests did not cause. Slow stores therefore shrink it.

600 signers, ten per machine, served 12,000/s at about the latency of 60.
