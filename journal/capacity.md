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
| mimalloc, adopted [later](#where-120000s-waited) | The leader's loop fell from 64% to 52% of a core, and its applier and the signers did not change. The loop is not the limit. |

## Where 120,000/s waited

The stage metrics could not explain a p99 of 175 to 283 ms, so a temporary patch timed each step on the 60 signers. Cells are p50 and p99 in ms, one run each.
The last column is from other hosts, and the stolen time varied between runs by up to one core, so only large differences count.

| step | 12,000/s | 120,000/s | with the changes below |
|---|---|---|---|
| The leader's queue | 0.5; 1.8 | 0.8; 10.7 | 0.6; 3.6 |
| The lookup | 0.2; 1.2 | 0.9; 21.3 | 1.3; 7.1 |
| A follower's sync | 3.0; 7.7 | 7.9; 28.5 | 1.2; 5.8 |
| Its sync and its head | 7.4; 13.8 | 21.4; 59.4 | 10.9; 21.9 |
| Applying, on that follower | 0.5; 2.0 | 21.8; 59.7 | 1.9; 7.6 |
| Applying, on the leader | 0.5; 1.9 | 5.7; 23.2 | 4.0; 14.1 |
| Signing | 0.3; 1.1 | 2.5; 11.9 | 1.8; 8.5 |
| A request in central, inside its signer | 81; 93 | 128; 188 | 100; 134 |

So the ledger caused most of it, though no thread was saturated. A request passes the leader's loop five times and an applier up to four times, and both were about 70% busy with long tasks.

| change | gain |
|---|---|
| Lookups and tree reads overtake waiting entries. | The lookup's p99 fell from 21 to 13 ms. Its p50 rose to 4, behind tasks of 256 KiB. |
| Tasks of 32 KiB, and a poll every 0.25 ms instead of every 512 inputs | A task's p99 fell from 10 to 5 ms, and the loop's from 7 to 4. |
| A key's leases are copied with one allocation. Each status read takes a snapshot, after which the applier copies every key that it changes. | Those copies fell from 4-6% of the applier to 1%, without their allocations. |
| [Reused log files](raft-log.md#reusing-the-files-of-purged-segments) | About 1.7 ms per commit |
| mimalloc, measured by preloading version 2. Most memory is freed on another thread than the one that allocated it. | The leader's loop fell from 88% to 66% of the time, and its applier from 67% to 61%. |
| A round starts while the previous lookup runs. | The queue's p99 fell from 6.0 to 3.6 ms. |

This is the fourth trial of mimalloc, and the first with a gain: the earlier ones had large batches, or another bottleneck. With its default huge pages, an idle replica took 130 to 216 MB and a signer 45 to 93.
Without them they take 90 to 97 and 24 to 32 MB, against 76 to 87 and 19 to 31 with glibc.

**A mistake:** at first a lookup overtook any number of entries. At saturation the leader then decided for the followers' signers faster than it applied, and p99 rose from 90 to 200 ms.
It now overtakes at most eight tasks.

## Slow signers, again

With the ledger faster, p50 at 120,000/s was 104 to 129 ms, but p99 was 190 to 315. The signers' machines were between 42% and 93% busy, and the busiest delayed signatures by up to 180 ms.
Plain clients give a slow host its full share, and it still built trees, because it counted as busy only with 64 signatures outstanding. Now any signature that takes over 10 ms has that effect.

On 18 signers at 39,000/s with 8 keys, in three alternating pairs of 9 s, p99 was 133, 141 and 125 ms with the change, and 157, 161 and 163 without.

## What remains

- **Both targets are still missed** in [the release's runs](release-0.3.0.md#capacity). The peak is set by the signers' cores, which also run the tunnel.
- **The head** is the longest step of a commit: a write takes 4 to 6 ms on these machines, and first waits for the previous one.
- Far past the peak, plain clients still lose most of the goodput: at 300,000/s it was 55,000 to 74,000/s. Each HTTP/1.1 attempt that times out closes its connection, and each bound request that times out returns as a replay.
  The generators were saturated as well, so that run says little about the signers.

600 signers, ten per machine, served 12,000/s at about the latency of 60.
