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
