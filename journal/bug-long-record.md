# Bug: with 10,000 keys, packet loss stopped all signing

A model-made test of the limits found this in release 0.5.0, on three emulated regions with a PostgreSQL store in each.
With 10,000 unused keys and 5% packet loss, each busy key signed until its reserve was used, and then nearly every request timed out. The status called the healthy stores unavailable.

## Cause

Each raise of one ceiling wrote the whole store record, about 50 bytes per key, to every store, and each follower read it whole. At 5% loss, that transfer needs longer than its fixed timeout of 1 to 2 s.
A timeout discarded every connection to the store. Each new connection, even a head's, then read the whole record within 4 s to identify the server.

## Options

| option | verdict |
|---|---|
| Time out only without progress, and let the reserve follow the write | Needed for every backend, but not enough. At 100,000 keys and 1% loss, a write takes about 20 s (computed), which the reserve from before the loss does not cover. |
| The replica beside a store writes the record there | It would help buckets too. But it makes a peer's word count toward the quorum of S1, and it leaves the claims of a restore and the stores without a live replica on the slow path. |
| Several objects | The stores' rules rest on one compare-and-swap. |
| **A patch in SQL** | It changes no rule and no stored record, and it serves claims, seals and readers alike. Buckets cannot use it. |

A patch was first judged useless for readers. A second row with the recent patches solves that. The row need not be trusted or even present, since the server also returns the digest of the record.

## Fix

- A transfer of the record times out once it has not advanced by 8 KiB for 5 s. `TCP_NOTSENT_LOWAT` keeps the kernel from hiding an upload's progress. Other buffers can still hide it, so each stall doubles that time.
- A transfer that has advanced discards only its own connection. Heads and short records keep their timeouts.
- A check of a server reads the record's header of 640 bytes, which has its own HMAC. So heads now work beside a record whose keys are damaged.
- PostgreSQL applies a patch under the version condition of a whole write, and only if the result has the SHA-256 digest of the new bytes. The periodic check of a cached record compares digests.
- The reserve lasts for four writes. With buckets, a write counts as at least 1 s per 125 kB, so that the reserve is there before the loss begins.
- A step of a cold start waits for a running transfer. A move first raises the reserves.
- A replica is not preferred as the leader during its first read of a long record.

## Measurements

Release builds on one 32-core VM at load averages of 25 to 85, with round trips of 65, 80 and 140 ms and 2,100 requests a second on two keys. One run each.

| case | release 0.5.0 | fixed |
|---|---|---|
| 10,000 keys, 5% loss, PostgreSQL | 49,089 of 94,561 failed | 0 of 94,741 |
| 10,000 keys, 5% loss, MinIO | not run | 0 of 94,964 |
| 99,990 keys, 1% loss, PostgreSQL | not run | 0 of 63,185 |
| The same, with the leader's crash and restart | not run | 0 of 125,823 |
| The same, with a move to three new stores | not run | 0 of 147,399 |

With 99,990 keys and 1% loss, a restore from old disks succeeded at its first attempt, in 58 s. Its writes to the distant stores took 22 and 31 s, so they were whole transfers.

The first move failed no request either, but some waited for 19 s: no ceiling rises until the new stores have the whole record. With larger reserves before the move, no second had a p99 above 0.7 s during it. That move took 58 s, and the first 30 s.

## Cost

A restore skips a larger reserve if the writes are slow, or if buckets hold many keys. Its maximum is unchanged. A PostgreSQL store with a record of 16 KiB or more has one more row, of about 256 KiB.
With buckets, a key whose load jumps still waits for one whole transfer: `known_issue_signs_a_jump_of_the_load_during_a_slow_write_of_the_record`.

## Tests

The stores' `long_records` and `writes_a_long_record_over_a_slow_link`, and the simulator's `slow_records`.
