# Where the time goes

**Problem.** The main job has two parts: release day on six signers, and a campaign of 40 million signatures on eighteen. Neither has run at its full size with a record of what each machine did meanwhile.

## Questions for separate machines

On 32 cores, the campaign's signers got 12 cores and reached 38,800 signatures a second; the job needs 36, and about 20 more for the commands that verify. One machine also [adds 40 to 110 ms](release-day.md#one-machine-cannot-show-it) to release day's median. So only more machines can answer these:

1. How long do 40 million signatures take on 18 two-core signers, beside release day and through the loss of a region, and what do the machines wait for?
   The smallest cluster has, per region, a replica, a store, six signers, one machine for release day's load, and two for the campaign's commands.
2. Which phase of a request makes release day miss the bare round trip, and what happens under the whole fault schedule, with 3 and 6 replicas, with MinIO, and with 1% and 5% loss?
   The smallest cluster has, per region, two replicas, a store, two signers and one machine for the load.

All machines are AMD EPYC VMs with AVX-512. Round trips are 65, 80 and 140 ms, and a link between regions carries 1 Gbit/s. The network is a tunnel, with a round trip of 1 to 5 ms inside a region.
Signers are pinned to 2 of 4 cores, so that the tunnel has its own. `scripts/sample_machine.py` recorded each machine's CPU states, threads, network, disk and metrics every second.
Release day's load uses static tokens, since the signers cannot reach the generator's issuer. "Steal" is time in which the host ran something else.

## The campaign, first run

665e609b, 33 machines, one run. One `sign-batch` per region signs a third of the messages with one default key, whose trees were built in advance. Packets are large, and none is lost.
Release day's 12,000 requests a second run beside it. From second 103 to 143, the servers and the store of the leader's region, central, are cut off.

**It took 288 s. The limit is about 200 s.** Signing and verifying take one leaf's hashing, about 158 µs: twice the 79 µs that a command's verification took on these CPUs, which is 88% of its 90 µs per line.
40 million signatures and release day's share need that on 36 cores, less the 480 core-seconds of the outage.

| phase | europe | west | central | all commands |
|---|---|---|---|---|
| Half of the lines are written | 131 s | 133 s | 159 s | 139 s |
| 90% | 221 s | 246 s | 263 s | 243 s |
| The last | 243 s | 273 s | 288 s | 288 s; the tail is 45 s |

| machines, from second 10 to 100 | computing | sending | disk | waiting |
|---|---|---|---|---|
| Signers, share of their 2 cores | 86% to 97%: 191 µs per signature, with 665 single requests a second each | 18 MB/s; the kernel and the tunnel take 0.3 further cores | none | 3% to 4%; in europe 14%, for its command |
| Commands, of 8 cores | 5.1 to 5.3, nearly all verification | 84 to 94 MB/s received; 0.6 cores | none: the output goes to a pipe | 1.4 to 1.9 idle. Europe's lost 0.8 to steal, and its threads queued for cores. |
| Leader, of 8 cores | 1.5; its two serial threads are 44% and 47% busy. One more core checks leaf hashes at a low priority. | 24 MB/s; 1.6 cores | 45% busy | 3.3 idle |

The signers were busy, so they set the rate: 163,000 lines a second, and 99,000 without central. Without a region the limit is about 140,000, so the target of 133,000 leaves 5% for everything but hashing.

**Why the last were last.** Central's command lost 35 s of work in the outage: it got a sixth of the rate of west's command from the same signers. [That is fixed](bulk-signing.md#two-commands-on-one-signer).
West's command shared its signers with central's clients meanwhile, and then lost up to 0.5 of 4 cores per signer to steal. In the last 15 s, twelve signers were nearly idle, since each command keeps to its region.

All 40,000,002 leaves were distinct, each command verified its signatures, and no leaf was skipped. None of release day's 4.0 million requests failed.
The median second's p99 of those was 117, 112 and 148 ms in central, west and europe before the outage, against 122, 112 and 120 ms in an earlier run without the campaign. Afterwards it was 166, 175 and 150 ms.

**Building in advance is slow across regions.** The log carries at most 128 KiB of trees per commit, so that idle building adds no latency. That gave 16,000 to 30,000 leaves a second, where 36 cores could build 200,000.
A campaign therefore needs about 40 minutes' notice. For this run the delays were removed while the trees were built, and the limit of 2 MiB of claimed slices then allowed 100,000 a second.
Without trees in advance, the commands got about 85,000 lines a second.

## Release day, first run

e80f0087, 18 machines, three replicas with PostgreSQL, and a new ledger. Packets have 1,500 bytes, and 0.1% are lost between regions. The load is a step from idle to 12,000 requests a second for 10 s.
This is the second of three runs, for central's clients. The histograms' buckets round the slowest 1% up.

**The typical request took 88 ms, and the slowest 1% 117 ms. The limit is 65 ms,** one round trip to the nearest other region.

| phase, in ms | mean | slowest 1% | it waits for |
|---|---|---|---|
| Client to signer and back | 2 | | The region's network |
| In the signer's next batch | 2.6 | 8 | A timer of 4 ms |
| Signer to leader and back | 2.4 | | The region's network |
| Proposal and lookup | 0.7 | 3 | The leader's threads |
| The leader's log | 1.7 | 5 | `fsync` |
| The leader's head | 6.9 | 30 with the log | 3.0 for the running write, and 4.0 for its own |
| To the follower and back | 65 | | The distance |
| The follower's head | 4.7 | 40 with the leader's | 1.2 for the running write, and 3.5 for its own |
| Applying | 0.6 | | The applier |
| Signing and verifying | 1.0 | 3.5 | Hashing, 0.7 |

| machines | computing | sending | disk | idle |
|---|---|---|---|---|
| Signers, of 4 cores | 0.45 | 0.5 cores with the tunnel | none | 2.9 |
| Leader, of 6 | 0.8, and 0.55 at a low priority | 1.4 with the tunnel | 64% busy | 3.1 |
| Stores, of 3 | 0.2 | 0.3 with the tunnel | 12% busy | 2.2; steal 0.3 |

So the machines mostly wait: 13 of the 23 ms above the limit are the log and the two heads, one after the other. The slowest 1% met a slow write of a head, or a client machine that had lost its cores to steal.

## Two fault schedules that measured the load machines

The first schedule, on a ledger of ten years, failed 408,000 of 3.6 million requests. The second, with six replicas, failed 7,008. Neither violated a promise. The samples show three causes, none in the service:

- **The generator ran out of ports.** It opens 200 connections a second to each signer, and each stays in `TIME_WAIT` for 60 s. After 40 s that fills the even half of these machines' 16,384 ports, and `connect` searches them all.
  Its threads' CPU time grew from 0.8 to 1.8 cores, and it fell up to 17 s behind, while the signers answered in 90 to 170 ms. `net.ipv4.tcp_max_tw_buckets=4000` on the load machines removed the growth.
  The [1,587 failures of an earlier run](release-day.md#separate-machines) also began at second 38.
- **One load machine lost 3.8 of its 6 cores to steal,** and was behind from the first second. All 7,008 failures were its requests.
- **The script deleted the aged disk's 57,000 files before it restarted that replica,** which took minutes. The leader's region was cut off meanwhile, so no majority ran for 40 s.

## Questions for the release

The two clusters are needed once more, since the first runs were of earlier code, and no fault schedule has given a valid figure. Does the distant command now get its share in an outage? What are release day's figures with the shorter failover and batch interval?
The campaign needs only one machine for its command per region. Release day gets two load machines per region, so that steal does not overload one.

## The campaign, second run

The code shortly before f41f832f, with the same signing path except for 3eddf04c. It had 30 machines and the same faults, in one run. **These machines had no AVX-512,** so the two runs do not compare.
A script stopped the run after 370 s, with 38.6 million lines written. West and europe had finished at 346 s. Central had 1.4 million lines left, which is 39 s at its rate.

| | figure |
|---|---|
| The limit, from 175 µs per leaf, which [this kind of CPU](signer-roofline.md) takes | about 220 s |
| Half and 90% of all lines | 186 and 330 s |
| Lines per second: all regions; without central | 120,000; 76,000 |
| Signers | 94% to 96% busy, at 247 to 281 µs per signature |
| Commands | 6.1 to 6.6 of 8 cores computing, and 0.8 idle; central's lost 0.5 to steal |
| Central's and west's command during the outage | 13,000 and 26,000 lines a second, against 6,000 and 37,000 before the fix |
| The median second's p99 of release day: alone; before the outage; after it | 101, 94, 107 ms; 120, 115, 131 ms; 137, 125, 148 ms |

All leaves were distinct, none was skipped, and none of release day's 4.4 million requests failed. Central was last because its machines were the slowest, and because of the outage.

**What stands in the way.** The signers are saturated, and at least 60% of their time is hashing (83% with AVX-512). The commands need another half of that hashing to verify. Only more or faster cores raise the rate much.
The tail could shrink if a command that has not finished used other regions' idle signers, but its own 8 cores would then limit it.

## Release day on the release

f41f832f, 21 machines with AVX-512, and replicas of 6 cores. Six clusters ran on the same machines, and took the load in turn: three rounds of 9 s each. No request failed, and no promise was violated.
The old ledger is synthetic: 4.5 x 10^10 bindings of 8 keys, of which 2 x 10^8 are indexed, with `max_filter_len` scaled alike, 9,992 further small keys and 3,000 teams. Its index was in the page cache.

| ms in each round | p50: central | west | europe | p99: central | west | europe |
|---|---|---|---|---|---|---|
| 780e8d3 | 101, 92, 89 | 95, 94, 90 | 108, 108, 105 | 142, 115, 104 | 124, 177, 110 | 133, 142, 374 |
| The release | 98, 97, 97 | 92, 96, 94 | 108, 105, 111 | 156, 143, 157 | 117, 135, 125 | 131, 148, 141 |
| At ten years | 90, 95, 93 | 92, 95, 91 | 102, 102, 104 | 112, 187, 114 | 117, 146, 114 | 123, 133, 128 |
| Six replicas | 98, 104, 98 | 99, 133, 96 | 114, 106, 116 | 139, 123, 137 | 152, 181, 128 | 158, 126, 176 |
| 780e8d3 with MinIO | 144, 142, 122 | 144, 139, 122 | 172, 150, 137 | 198, 198, 140 | 195, 171, 144 | 242, 188, 172 |
| The release with MinIO | 136, 140, 129 | 129, 142, 129 | 158, 152, 137 | 197, 177, 155 | 178, 192, 157 | 198, 194, 164 |

**The release is no faster than 780e8d3 here, and its p99 in central was worse in all three rounds.** The shorter batch interval saved 2 ms in the signer (2.6 to 0.6 ms), but the leader's machine lost more than that.
It had 1.7 idle cores of 6, against 2.5 with 780e8d3, and its threads waited twice as long for a core. The difference is the thread that checks leaf hashes, which took 0.8 cores.

Wrong guess: that thread's `nice` value keeps wake-ups away from its core, and `SCHED_IDLE` would not. Three alternating runs gave medians of 98, 95 and 101 ms with it, and 94, 99 and 91 without.
Not tried: pausing the checks under load, and a leader with more cores.

| the third round in central, ms | mean | slowest 1% |
|---|---|---|
| In the signer's next batch | 0.6 | 4.5 |
| Signer to leader and back, with the queues at both ends | 6.8 | |
| Proposal and lookup | 1.2 | 8 |
| The leader's log | 4.3 | 20 |
| The leader's head | 7.0 | 30 with the log |
| The distance, and the follower's head | 70.5 | 110 with the two rows above |
| Applying | 1.6 | |
| Signing and verifying | 1.8 | 12 |

Later runs on the same machines had more steal, and medians of 91 to 134 ms at 0.1% loss. So these single runs cannot show a difference of 20 ms. None failed a request. The ranges cover the six load machines.

| | p50 | p99 |
|---|---|---|
| 1% loss, two runs | 101 to 140 | 122 to 311 |
| 1% loss with MinIO, two runs | 144 to 204 | 173 to 253 |
| 5% loss | 105 to 110 | 181 to 312 |
| 5% loss with MinIO | 147 to 204 | 233 to 682 |
| One new key without trees in advance, at 0.1% | 101 to 136 | 119 to 208 |

## Faults on the release

The leader's region was cut off for 7 s, three times per release, in turn. No request failed.

| the slowest request, ms | west | europe |
|---|---|---|
| 780e8d3 | 523, 447, 3,168 | 389, 1,003, 4,135 |
| The release | 471, 444, 539 | 412, 440, 745 |

The lost region's own clients waited up to 4.7 s with both. Their plain clients time out twice at 500 ms before they leave the region, so their p99 is 1.4 s throughout an outage.

The whole schedule ran once per row. Its steps followed the clock, and did not wait until all replicas voted. Every signature was looked up in the ledger, and no promise was violated.

| | failed requests of 3.6 million | p99 in west and europe | slowest when the leader loses power | when its region is cut off, in west and europe |
|---|---|---|---|---|
| Six replicas | 0 | 209 to 214 ms, and 971 on one load machine | 414 ms | 467, 401 ms |
| Three replicas with MinIO | 0 | 365 to 392 ms | 1,589 ms | 3,215, 843 ms |
| Three replicas at ten years | **348,851** | 21 s | 758 ms | **no signature for 41 s** |

With six replicas, that load machine lost 3.3 of 5 cores to steal for ten seconds, and had a request of 10.7 s then. Otherwise the slowest request in west and europe took 717 ms, during the rolling restart.

**The last row is a bug of the service.** No request failed in its first 198 s. The replica that had lost its disk 58 s earlier was a partial copy, and [could not keep up](partial-copies.md) with 12,000 requests a second across 80 ms.
So the cut left no majority. It fell behind in the same way in a second run with default settings. The rolling restart then failed further requests, for the same reason, and latency had not recovered at the end.
No run on one machine had shown it, since a fetch on loopback costs nothing.

**What stands in the way.** A steady request waits for the distance, and for an `fsync` and two writes of heads in turn. [Writing the heads in parallel](request-steps.md) would gain about 2 ms, and give up a safety rule.
The rest of the gap is these hosts: a round trip of 2 to 5 ms inside a region, and steal. A failover's floor is [379 ms](failover-tail.md#where-the-time-goes) with this network and timeout.

## Questions for release 0.6.0

Building in advance, partial copies and the store record have changed. One machine has too few cores for 36 that build beside three replicas, and a fetch on loopback hid the last failure. So two clusters are needed again:

1. How fast do 36 cores build trees across regions, beside 0.5.0, and what does that add to other keys' p99? How long do 40 million signatures take from their announcement, through a region's outage?
   The smallest cluster has, per region, a replica, a store, six signers, one machine for release day's load, and one for the campaign's command.
2. Does the fault schedule fail no request on a ledger of ten years with 10,000 keys, with three and with six replicas?
   The smallest cluster has, per region, two replicas, two stores, two signers and two machines for the load.

The networks, the pinning and the static tokens are those above. The first cluster's 30 machines were AMD EPYC Zen 4, and the second's 24 were Zen 5, all with AVX-512. Steal was high on both, and moved between machines within minutes.

## Building in advance on 0.6.0

c8149e23 and 0.5.0 took turns on the same machines, each time with a new ledger. Two other keys got 600 requests a second. After 10 s of that, a default key announced 40 million leaves, and the next 23 s were measured. No request failed.

| in each round | leaves per second | p99 in central, ms: before, while building | west | europe |
|---|---|---|---|---|
| c8149e23 | 187,000 | 122, 120 | 124, 121 | 137, 142 |
| 0.5.0 | 53,000 | 102, 110 | 94, 102 | 122, 114 |
| c8149e23 | 192,000 | 109, 114 | 104, 108 | 160, 176 |
| 0.5.0 | 53,000 | 104, 117 | 101, 124 | 123, 121 |
| c8149e23 | 189,000 | 115, 121 | 115, 116 | 124, 142 |
| 0.5.0 | 51,000 | 91, 101 | 100, 116 | 139, 140 |

**Building is 3.5 to 3.7 times as fast, and adds at most 18 ms to other keys' p99.** That meets the target of 160,000 and 20 ms. 0.5.0 was faster here than the 16,000 to 30,000 of the first run, so only this ratio counts.

The idle latency became worse, though. In central and west, the median before the announcement was 86 to 92 ms, against 80 to 83 with 0.5.0. The nearest follower's write of its head took 4.5 to 4.8 ms, against 3.0 to 3.1. The cause was not traced.

## The campaign from its announcement

The signing starts when the key's status shows 40 million built leaves. Release day's load starts with it, on 8 keys whose 5.9 million leaves were built before the announcement, in 31 and 35 s on the 36 cores.
Central's servers and store were cut off for 40 s, from second 169 of the signing in the first run, and from second 100 in the second. Both runs used the same machines.

**It took 531 s on c8149e23, and 570 s on 006df890. The target is 540 s, so one run of two missed it. The limit is about 405 s.**
A leaf took 171 µs of a signer's CPU time, so building needs 190 s on 36 cores. Signing and verifying hash as much again, which takes 216 s with release day's share and the outage.

| phase, in seconds from its start | half | 90% | the last | second run: half | 90% | the last |
|---|---|---|---|---|---|---|
| Building | 99 | 176 | 195 | 106 | 188 | 208 |
| Signing: europe | 154 | 269 | 294 | 160 | 275 | 303 |
| west | 165 | 307 | 336 | 178 | 311 | 343 |
| central | 161 | 306 | 333 | 194 | 329 | 362 |
| all commands | 160 | 293 | 336; the tail is 43 | 177 | 303 | 362; the tail is 59 |

| machines, first run | computing | sending | disk | waiting |
|---|---|---|---|---|
| Building: signers, of 2 cores | 1.9 to 2.0; 6,800 core-seconds in all | under 1 MB/s | none | Only for steal |
| Leader, of 8 | 0.4 | 16 MB/s; 0.4 cores | 6% busy | 7.1 idle |
| Signing, until the outage: signers, of 2 | 1.35 to 1.9, and 1.74 on average; 223 µs per signature | 10 to 18 MB/s; 0.4 further cores | none | Steal took 0.1 to 1.8 of each machine's 4 cores. |
| Commands, of 8 | 4.4 to 5.8 | 70 MB/s received; 0.5 cores | none | 1.3 to 2.9 idle. West's threads queued for cores. |
| Leader, of 8 | 1.7, and 1.0 that checks leaf hashes | 21 MB/s; 0.8 cores | 27% busy | 3.4 idle; steal 0.9 |

| | first run | second run |
|---|---|---|
| Leaves built per second | 206,000 | 193,000 |
| Lines per second: all regions; without central | 128,000; 88,000 | 123,000; 83,000 |
| A signer's mean steal, in cores: building; signing | 0.20; 0.51 | 0.32; 0.57 |
| The median second's p99 of release day in central, west and europe: before the outage | 173, 154, 180 ms | 202, 154, 174 ms |
| during it | 1,458, 219, 236 ms | 1,688, 241, 247 ms |
| after it | 156, 155, 161 ms | 187, 133, 174 ms |
| Failed requests of release day | 0 of 4.1 million | 0 of 4.6 million |

In both runs, all 40,000,002 leaves were distinct, each command verified its signatures, the key had spent exactly that many, and it had skipped none. Release day's histories showed no violation.
Looking them up in the ledger too was stopped after 240 s, since that reads the campaign's records as well.

**Why the last were last.** Central's and west's commands shared west's signers in the outage, at 15,000 and 27,000 lines a second. West's command also needed a quarter more CPU time per line than the others.
The second run was slower because its hosts took more steal; the two commits were not compared otherwise.

**What stands in the way.** Building is within 3% to 9% of its limit. Signing takes 1.6 times its limit: a signature costs 223 µs instead of 171, the signers got 87% of their cores, and in the tail each command keeps to its region.
The 288 s of the first run above had 163,000 lines a second, on machines with less steal.

The announcement also stays in force. So in the second run, the signers of a region that had finished began to build the next 40 million leaves, beside 670 requests a second each.

## Faults on 0.6.0

The ledger is the synthetic one of ten years above, with 10,000 keys and 3,000 teams. Each replica was aged on its own machine, with equal checkpoints before and afterwards. Its old segments were on a tmpfs, and its index in the page cache.
Replicas have 6 cores, packets 1,500 bytes, and 0.1% are lost. The load is a step to 12,000 requests a second on the 8 old keys, for 300 s.
Five million leaves were built in advance. With the small keys, that took the signers 450 to 470 CPU seconds, and the leader's checks about 500 more, which ended before the load.

Each step waited until all replicas voted. The frozen signer was one in central; the signers' loads differed by under 5%. The empty disk was in europe, and the cut region was central. Each column is one run.

| | 3 replicas, 006df890 | 6 replicas, 4a43432d | 3 with MinIO, d5209117 |
|---|---|---|---|
| **Failed requests** of 3.6 million | **0** | **0** | **0** |
| Violations, with every signature looked up in the ledger | 0 | 0 | 0 |
| p50 and p99 before the first fault, ms: central | 88, 154 | 89, 126 | 146, 231 |
| west | 84, 145 | 93, 153 | 163, 236 |
| europe | 101, 138 | 139, 177 | 145, 220 |
| The slowest request in west and europe after the leader lost power, ms | 502 | 455 | 890 |
| The empty replica voted after | 7.9 s | 1.8 s | 7.0 s |
| West and europe from the cut's third second, ms: p50 | 429 | 206 | 438 |
| p99 | 540 | 519 | 1,700 |
| Their slowest request in the cut: its first 3 s; later | 3,363; 3,396 | 503; 3,148 | 6,279; 9,683 |
| The rolling restart in all regions, ms: p99; slowest | 3,398; 9,044 | 221; 870 | 2,499; 6,013 |
| The longest time without a signature | 2.7 s | 0.5 s | 2.1 s |

**No request failed, where 0.5.0 failed 348,851. The targets of 180 ms for p99 and of 450 or 700 ms for the slowest request are missed in every run.**

| seconds 5 to 28 of the first column, in central, ms | mean | slowest 1% |
|---|---|---|
| In the signer's next batch | 0.7 | 4 |
| Signer to leader and back, with the queues at both ends | 5.4 | |
| Proposal and lookup | 0.8 | 3.5 |
| The leader's log | 1.7 | 6 |
| The leader's head | 3.6 | 20 with the log |
| The distance, and the follower's head | 68.2 | 90 with the two rows above |
| Applying | 0.5 | |
| Signing and verifying | 1.2 | 8 |

| machines in those seconds | computing | sending | disk | idle |
|---|---|---|---|---|
| Signers, of 4 cores | 0.5 to 0.6 | 8 MB/s; 0.6 cores | none | 1.6 to 2.9; steal up to 1.2 |
| Leader, of 6 | 1.4 | 6 MB/s; 1.0 cores | 62% busy | 3.3 |
| Stores, of 2 | 0.2 | 0.1 to 0.2 cores | 7% to 10% busy | 1.6 |

**With three replicas, the cut waits for the partial copy, and not for a machine.** The quorum is then west and europe's partial copy, which asks west about each new request before it has checked the entry.
West's leader committed after 153 ms, but had that check only after 297 ms. So west's clients waited two round trips of 140 ms, with a median of 316 ms, and europe's three, with 445 ms.
That is just below the clients' timeout of 500 ms, so each further delay becomes a retry. MinIO's writes of 16 to 20 ms, and steal on a signer, pushed many requests over it.
The partial copy kept up, but its applier took 0.71 of a core, against 0.14 for a full copy. It fetched 12 MB/s. Even without a further fault, europe's median rose from 100 to 160 ms, since its signers then used another region's replica.

The pauses of 2.7 and 2.1 s came when the rolling restart stopped the partial copy's source. The copy then had to adopt the other replica's index first.

**With six replicas, the cut waited for a starved machine.** The partial copy's source was in its own region, and its checks added 6 ms. But all four remaining replicas are needed, and one in west lost 1.8 and later 3.5 of its 6 cores to steal.
Its log's `fsync` then took 140 ms at p99. The leadership also moved to europe in the middle of the cut. Europe's median of 139 ms before the first fault coincided with a steal of 3.2 cores on one of its replicas.

Those runs also showed three smaller faults:

- A signer that got SIGTERM went on building trees in advance for 14 s, at 17,000 leaves a second, before it exited. The other 17 exited within 1 s.
- 2.5 s after a replica's start, the status advised repairing a healthy store, which had not yet answered that replica.
- Nodes warned that UDP is blocked, twice in the first run and six times in the second, although only 0.1% of the packets were lost. In the first run, each fallback to TCP lasted about a second, after a peer's restart.

One attempt to age the ledger failed: the script waited for two further checkpoints, which an idle replica with 3,000 teams did not write within 100 s.

## A fourth schedule: the leader returned after two minutes

17416764 ran with three replicas and PostgreSQL on the same machines. **None of 4.3 million requests failed, and no promise was violated. But the leader voted again only 129 s after its restart from the power loss.** In the other runs it had caught up within about 10 s.
The cluster had no redundancy meanwhile, and a median of 169 ms.

| seconds of the load | the restarted replica | its machine |
|---|---|---|
| 60 to 125 | It replayed the log from entry 16,000, at about 200 entries a second. Those entries were older than the load, mostly from the creation of the small keys. | The disk was 78% to 88% busy. The applier took 0.4 to 0.5 cores, and 4 cores were idle. |
| 125 to 137 | It replayed the load's entries, at 2,700 a second. | |
| 137 to 189 | It copied 170 MB of the archive from the leader, most of it within 6 s. For 40 s it then did not answer for its metrics within 0.5 s. | The disk was 75% busy, and 5 cores were idle. |

So its last checkpoint was about five minutes old, although the interval is 10 s. Its checkpoint thread was busy in each of the 30 seconds before the power loss. In the other runs, such a long checkpoint had ended 150 s before the load.
At the end, the data directory had 269,942 files of leaf hashes, about 27 for each small key (`h5w2/h5w2`). The likely cause is that a checkpoint syncs each new file, and a replay writes each again. That was not confirmed, and neither was why this run's checkpoint took longer.
Steal does not explain it: the machine lost 0.1 to 0.5 of its 6 cores.

The rest of this run does not compare with the table above. The script let the three waiting faults start together at second 192: the frozen signer, the old disk and the empty one. The empty replica voted after 6.8 s, and the cut followed at second 237.
The partial copy had to adopt west's index 3 s into the cut, and signing paused for 1.4 s. West and europe then had a median of 446 ms and a p99 of 3,373 ms, and their slowest request took 12.1 s. Before the first fault, p50 was 101 ms and p99 159 ms.

**What stands in the way.** With three replicas, a partial copy in the quorum adds a round trip to its source, and a pause when that source changes. No run cut a region off while all replicas were full copies, so these runs do not show whether that case meets 180 ms.
After the leader's power loss, a quorum of three replicas spans the same two regions. With PostgreSQL, their median was then 164 and 170 ms, and their p99 316 and 336 ms.
