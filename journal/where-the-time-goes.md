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
