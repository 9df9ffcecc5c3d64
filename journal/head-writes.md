# Duplicated and pipelined writes of a head

## Problem
A head has one write in flight. An acknowledgement therefore waits for the rest of the current write and then for its own: 81 ms at the median and 202 ms at p99 at S3 Standard's service times.
On separate machines with PostgreSQL it is the largest step of a commit, 4.4 ms at the median.

The `head_writes` [model](heads-model.md#two-ways-to-win-time-back) accepts any number of copies of a write. It accepts pipelining only if the store compares the predecessor's bytes or their hash.

## Method
`time_head_writes` (commit e09a38e) has an update arrive every millisecond, and times it until a write that began after it is confirmed. It learns each content's version in advance,
which is the best case for pipelining; for PostgreSQL, `generate_version` lost its nonce during the runs. A pipelined write that overtakes its predecessor is sent again at once.
All servers were on loopback, on a 32-vCPU EPYC VM with a load average of 55. The mock's times are sleeps, which that load hardly changes.

## Results
The mock with S3 Standard's times, one run of 20 s each:

| policy | median, ms | p99, ms | writes/s |
|---|---|---|---|
| One write at a time | 81 | 202 | 18 |
| **Two copies of each** | 62 | 118 | 49 |
| Three copies | 56 | 103 | 81 |
| Two in flight, 25 ms apart | 70 | 152 | 31 |
| Three in flight, 20 ms apart | 68 | 166 | 45 |
| Four in flight, 10 ms apart | 128 | 248 | 72 |

MinIO, three alternating runs of 5 s, and PostgreSQL, three of 4 s:

| store, policy | median, ms | p99, ms | writes/s |
|---|---|---|---|
| MinIO, one at a time | 32 to 37 | 85 to 98 | 42 to 48 |
| MinIO, two copies | 30 to 38 | 77 to 106 | 81 to 99 |
| MinIO, two in flight, 1 or 5 ms apart | 114 to 145 | 188 to 422 | 271 to 455 |
| PostgreSQL, one at a time | 2.6 to 5.9 | 17 to 109 | 367 to 916 |
| PostgreSQL, two in flight | 1.4 to 5.9 | 26 to 33 | 535 to 1,446 |
| PostgreSQL, two in flight, 1 ms apart | 3.6 to 6.6 | 24 to 44 | 319 to 405 |

In whole clusters on the mock (`fault-run --replicas 3 --signers 12 --rate 4500 --stores s3-standard`, dev profile, one run each), two copies lowered the steady p50 from 222 to 214 ms and p99 from 313 to 302 ms.
From a follower's append to its head, p99 fell from 185 and 213 ms to 145 and 144 ms. The request gains less than one write does, since a quorum already takes the faster follower, and the second run met a busier machine.

## Decision
**Two copies are the setting `duplicate_head_writes`, which is off.** They cost 2.7 times the billed writes, and only a store whose concurrent requests have independent delays gains.
The mock assumes that; S3 itself was not tested, and may answer concurrent conditional writes with 409. A creation is never duplicated, since its late copy could restore a deleted head.

**Pipelining is not kept.**

- On a bucket, requests overtake each other, and each such conflict costs a whole write. It gains less than copies at about the same request count, and needs a gap that is tuned to the store.
  It also needs an ETag that the writer can predict, which Azure and encrypted buckets do not give.
- On MinIO it is four times slower. Each write reads the head first, and repeats until its predecessor is visible.
- In PostgreSQL, the commits of one row are serial, so only the network's share of a write can overlap. The runs show no gain above their noise.

A copy that is sent only after the median delay was not tried: it would finish after two medians, close to the first copy's p99.
