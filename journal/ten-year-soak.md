# An hour at ten years, and the ageing against a real fill

`soak-run` had finished only one round, and `age-ledger` was never compared with a real history. *Idle* and *busy* are as in [many-keys.md](many-keys.md).

**Synthetic** in all aged ledgers here: the 3.8 TB of old records are zeros in sparse files; the indexes hold 2 x 10^8 random requests of the 4.5 x 10^10; the state has no old trees; and the replicas share their index files and their hash key.
The first 8,000 bindings are real, and so is everything after the ageing.

## The hour

The faults take turns, one per round of 60 s: none, kill the leader, pause a follower, kill a signer, pause the leader, and empty a replica's disk. Each lasts 5 s.
The emptied replica is always the same, and stays a partial copy, since the fetched history is not sparse. So from round 7 on, each fault of a full copy makes the partial one check every binding.

```sh
soak-run --binary leafsign --years 10 --setup-options "--keys 64 --params h15w4/h15w4" --bench-options "--new-connection-share 0.02"
```

That is 12,000 requests a second on six signers. Those options make it need 6 cores of a busy machine; the ledger's work is that of the defaults. It ran 665e609b's nodes on tmpfs, so no lookup read a disk.

**The first attempt failed** in rounds 12 and 13, with 273,000 requests, and was stopped after round 14. Linux divides the CPU by session, and the run's one session got less than it needed.
The generator was 23 to 62 s behind its own schedule, also in the round without a fault, and never sent 97% of those requests. The other 7,200 timed out. In the second attempt each node had its own session.

**The second attempt passed:** 43,208,731 requests, none failed, and no violation. At the end, 10,000 retries of the first requests had the same bytes.

| rounds | load average | p50, ms | p99, ms | the replicas' CPU, µs per signature | the signers' | a replica's largest RSS, MB | a signer's |
|---|---|---|---|---|---|---|---|
| 1 to 12 | 100 | 32 | 250 | 202 | 249 | 729 | 215 |
| 13 to 24 | 112 | 40 | 202 | 201 | 244 | 766 | 242 |
| 25 to 36 | 112 | 33 | 453 | 207 | 252 | 782 | 260 |
| 37 to 48 | 71 | 15 | 118 | 256 | 268 | 821 | 285 |
| 49 to 60 | 94 | 25 | 192 | 237 | 262 | 848 | 289 |

The first five figures are medians of the rounds.

- **The latency has no trend, but it measures the machine.** The whole hour's p99 was 2.4 s, and so was the generator's own delay. Rounds 51 and 52, at a load of 54, had a p99 of 18 and 21 ms. The CPU time per signature was higher in the rounds with a low load, probably since batches were smaller and the leaf checks ran.
- **The memory is not flat: it grows by 2.5 MB a minute on a replica, and 1.5 on a signer.** That fits the filters of the new requests (2.3 bytes each, 100 MB in all) and the signer's cache of trees (103 MB with the subtrees). Both have a limit, but the hour reaches neither, so it does not exclude a small leak.
- An empty replica voted after 1.3 to 8.5 s, and a killed leader after 3.2 to 7.7 s. Both include the polling of the status.
- **Signing stopped for 1.3 s in round 47, and for 1.6 s in round 50,** when the leader failed. Through round 51, the other 15 faults of a leader stopped it for at most 0.7 s. In round 50 the leader was the source of the partial copy's index, which is replaced only after 1.5 s of failures; that is probably the cause.
- The files of leaf hashes grew to 1.4 GB per replica. The thread that checks them has the lowest priority: in the first 33 minutes it ran for 295 s on one replica, and waited for 1,851. A leader without idle cores keeps 33 bytes per signature until it has some.

## The other targets

| target | result | method |
|---|---|---|
| 8 GB of memory | Met: a peak RSS of 5.95 GB, with 5.12 GB of filters. A merge of partitions would add up to 1 GB. | `aged-run --years 0.9 --keys 6 --max-indexed-count 4050000000 --only-aged --duration 45 --window 2000`, busy, one run. Each key has nine tenths of a ten-year key's requests, and five of the six filters fill the budget. |
| Any audit lookup in 100 ms | Met for a digest, a request ID and a leaf: the slowest took 22, 29 and 7 ms. | Three rounds of one `soak-run --years 10` on the disk, after an eviction; 8 cores of the idle VM, beside three other runs |
| An old retry adds under 15 ms | Met: medians of 4.7, 4.8 and 3.7 ms, against 4.5, 4.9 and 3.6 for new requests | The same rounds, 21 requests each. Their records are within 1 MB, so only the first retries are cold. |
| 120 bytes per signature | Missed by 4%: about 125 with real signers, and 116 with stand-ins and static tokens. Partitions add 3 later. | The hour; the real fill below |

The earlier 148 bytes included 33 of leaf hashes, which are deleted later. The 9 bytes between stand-ins and real signers were not broken down.

An audit lookup used to read nothing from a synthetic run, whose tables were empty. Those now have a table of digests with two levels of fences, so a search by digest makes a real one's two reads in each of the 111 full runs. With empty tables the slowest was 7.6 ms, on another VM.

## Against a real fill

`aged-run --years 0.011 --static-tokens --only-aged --duration 5 --max-indexed-count 50000000 --copy-indexes`, with and without `--real`, on 3384c5d5 (idle, on the disk, one run each). Both have 49.5 million bindings.

| | real | synthetic |
|---|---|---|
| Bytes of records per binding | 90.3 | 85 |
| p99 at 12,000/s, ms | 11.7 | 7.6 |
| Bindings a second over 64 keys | 442,000 | 538,000 |
| On one key, and again | 518,000 and 547,000 | 581,000 and 604,000 |
| The applier's µs per binding, over 64 keys | 1.93 | 1.47 |
| Read from the disk over 64 keys, MB/s | 17 | 0 |
| RSS, MB | 510 | 488 |

**The synthetic history is optimistic, by 10% to 22% of the rate.** The likely cause is its empty tables of requests: a filter's false positive reads nothing, and a merge has nothing to copy.
The comparison covers four days of age. A real fill gets its first partition only at 32 GiB per replica, so the partitions are compared with nothing.
