# The baseline, and what has changed since

[The latest comparison](release-0.5.0.md#a-whole-cluster-at-12000s) is that of release 0.5.0.

The baseline is b27ba6c (tag `baseline`). It is compared with ef28429, on an otherwise idle 32-vCPU AMD EPYC VM (CPU family 25, no AVX-512),
in three alternating runs on 2027-01-07. `scripts/dev-load` and the signer benchmark are newer than the baseline, so they were copied to it
(the benchmark as of 0a74494); its product code was not changed.

| | baseline | ef28429 |
|---|---|---|
| **`scripts/dev-load --rate 12000 --duration 60`** | | |
| failed requests and violations, in 720,000 requests per run | 0 | 0 |
| resent attempts | 0, 0, 0 | 0, 153, 0 |
| p50, ms | 8.1, 9.0, 7.8 | 11.8, 11.2, 11.5 |
| p99, ms | 18.5, 27.7, 18.5 | 22.0, 25.0, 22.6 |
| p99.9, ms | 24, 97, 25 | 30, 322, 129 |
| maximum, ms | 43, 183, 74 | 49, 539, 259 |
| the signers' CPU seconds | 675, 732, 692 | 487, 473, 471 |
| the replicas' CPU seconds | 147, 141, 143 | 115, 113, 114 |
| peak RSS of a signer, MiB | 76, 78, 74 | 55, 57, 55 |
| peak RSS of a replica, MiB | 56, 55, 54 | 76, 69, 72 |
| **A saturated signer on two cores** (`--bench signer -- --cores 0,2 --seconds 15`) | | |
| signatures/s per core | 1,920, 1,876, 1,806 | 2,383, 2,203, 2,292 |
| times purecrypto in the same run | 1.64, 1.60, 1.54 | 2.04, 1.90, 1.97 |
| **The ledger alone** (`scripts/ledger-throughput run --duration 10`) | | |
| bindings/s | 600,000, 654,000, 651,000 | 649,000, 637,000, 644,000 |

By medians, a saturated signer is 22% faster, and at 12,000/s the signers use 32% less CPU and the replicas 20% less. The ledger's peak rate is unchanged.
These commits were measured only together; [signer-throughput.md](signer-throughput.md) has the gain of stored leaf hashes alone.

**Latency on loopback got worse:** by 3.4 ms at the median and 4 ms at p99, and two of three runs had a longer tail. No gap between signatures exceeded 32 ms,
so some requests waited while others were served. The cause was not isolated. Candidates are the signer's limit of 250 submissions per second,
which is newer than the baseline, and waits for trees when the hottest key changes.

The other figures in docs/reference/performance.md are from f022598, on the same kind of machine (family 25, model 1); its Zen 5 signer rates are from cbdf191.

## After the last fix
The baseline against cbdf191, which paces tree jobs, on a nearly idle 32-vCPU Zen 5 VM. Three alternating runs of
`scripts/dev-load --rate 12000 --duration 25`; none had a failed request, a resent attempt or a violation.

| | baseline | cbdf191 |
|---|---|---|
| p50, ms | 4.2, 4.1, 4.9 | 5.4, 5.2, 5.2 |
| p99, ms | 9.6, 9.2, 10.0 | 10.0, 10.0, 10.0 |
| p99.9, ms | 13.0, 12.2, 12.7 | 13.7, 12.8, 12.7 |
| the signers' CPU seconds | 199, 177, 178 | 123, 116, 115 |
| the replicas' CPU seconds | 77, 72, 68 | 67, 67, 65 |

The signers use 35% less CPU, and the median is 1 ms worse. The long tail is absent, but the machine differs too, so pacing is not shown to be the reason.
One run of `scripts/ledger-throughput run --duration 10` gave 689,000 bindings/s; 447,000 requests first waited for a tree while the paced build rate rose.

## The final code
The baseline against 3681a50, on an otherwise idle 32-vCPU AMD EPYC VM (family 25, model 1, no AVX-512), on 2027-01-08. Three alternating runs of
`scripts/dev-load --rate 12000 --duration 25`, with the script copied to the baseline; none had a failed request, a resent attempt or a violation.
The runs are shorter than the first comparison's, and the saturated signer was not measured again.

| | baseline | 3681a50 |
|---|---|---|
| p50, ms | 8.2, 10.3, 9.2 | 10.8, 11.2, 12.4 |
| p99, ms | 18.9, 27.0, 19.7 | 49.5, 25.4, 24.6 |
| p99.9, ms | 24, 43, 25 | 128, 154, 43 |
| maximum, ms | 35, 149, 35 | 218, 285, 180 |
| the signers' CPU seconds | 290, 325, 287 | 198, 202, 204 |
| the replicas' CPU seconds | 58, 58, 63 | 45, 45, 46 |
| peak RSS of a signer, MiB | 58, 59, 57 | 43, 42, 43 |
| peak RSS of a replica, MiB | 45, 45, 44 | 74, 75, 77 |

By medians, the signers use 30% less CPU and the replicas 22% less. **Latency is still worse than the baseline's:** by 2.0 ms at p50 and 5.7 ms at p99,
and p99.9 is 128 ms against 25 ms. So pacing tree jobs did not remove the long tail on this kind of machine, and its cause is still not isolated.
The host delayed the vCPUs by 36 s in total in the baseline's second run, by 12 s in the third run of 3681a50, and by under 5 s in the others,
so that does not explain the two longest tails. Those totals include a run of the ledger alone, whose results are in [ledger-throughput.md](ledger-throughput.md#after-the-changes-to-replication-and-apply).

[loopback-latency.md](loopback-latency.md) isolates both causes, and has the figures after their fixes.

## With the tail fixed
The baseline against 1064e86, by the same method and on the same kind of machine. No run had a failed request, a resent attempt or a violation.
[loopback-latency.md](loopback-latency.md) has the two causes and each fix's own gain.

| | baseline | 1064e86 |
|---|---|---|
| p50, ms | 9.3, 8.5, 7.5 | 8.0, 7.2, 7.0 |
| p99, ms | 21.6, 19.1, 18.2 | 15.4, 14.3, 14.0 |
| p99.9, ms | 28.0, 24.5, 23.7 | 19.2, 18.3, 17.9 |
| maximum, ms | 46, 40, 44 | 27, 26, 29 |
| the signers' CPU seconds | 311, 293, 300 | 217, 197, 202 |
| the replicas' CPU seconds | 61, 60, 59 | 51, 48, 48 |
| peak RSS of a signer, MiB | 56, 57, 55 | 39, 39, 39 |
| peak RSS of a replica, MiB | 44, 44, 47 | 72, 72, 75 |

The same comparison for 8581cab, after the fix for signers with two threads. The host delayed the second pair by 46 and 28 s of vCPU time.

| | baseline | 8581cab |
|---|---|---|
| p50, ms | 7.5, 11.9, 8.8 | 7.4, 9.9, 8.0 |
| p99, ms | 18.2, 30.8, 21.0 | 14.2, 24.7, 15.7 |
| p99.9, ms | 23.6, 42.4, 29.0 | 17.7, 35.8, 20.4 |
| the signers' CPU seconds | 291, 317, 307 | 195, 224, 210 |

A saturated signer on two cores, against 085846a, signed 2,251, 2,207 and 2,430 per second and core, against 2,384, 1,865 and 2,038.

## With heads
The baseline, release 0.2.0 (0879095) and cb44fbc, on a 32-vCPU AMD EPYC VM without AVX-512 that ran nothing else, on 2027-01-08. Three alternating rounds of
cb44fbc's `scripts/dev-load --rate 12000 --duration 15`; no run had a failed request, a resent attempt or a violation. The host delayed the vCPUs by 34, 46 and 16 s
in the three rounds, so the tails are noisy. Each commit ran its own load generator.

| | baseline | 0.2.0 | cb44fbc |
|---|---|---|---|
| p50, ms | 10.0, 10.0, 9.1 | 10.0, 11.3, 9.5 | 12.2, 12.5, 12.0 |
| p99, ms | 26.6, 25.4, 23.0 | 36.8, 59.0, 20.3 | 30.7, 29.6, 24.8 |
| p99.9, ms | 37, 32, 30 | 51, 85, 26 | 39, 46, 33 |
| maximum, ms | 59, 51, 41 | 87, 105, 36 | 54, 67, 43 |
| the signers' CPU seconds | 170, 173, 180 | 102, 117, 101 | 104, 118, 104 |
| the replicas' CPU seconds | 31, 34, 32 | 25, 26, 26 | 30, 32, 31 |
| the replicas' CPU µs per request | 172, 190, 177 | 139, 144, 145 | 166, 178, 173 |
| peak RSS of a signer, MiB | 49, 50, 50 | 35, 37, 34 | 40, 40, 40 |
| peak RSS of a replica, MiB | 42, 41, 42 | 102, 101, 101 | 116, 120, 116 |

By medians, the signers use 40% less CPU than the baseline's, and the replicas about the same. **p50 is 2.2 ms worse than both, and the replicas use a fifth more CPU than in 0.2.0.**
Each commit now also writes heads, here to a directory on the log's disk, but that was not measured apart from the other changes. p99 is 4 ms above the baseline's, and inside 0.2.0's range.

The library's hashing code is that of 0.2.0. `cargo bench -p leafsign-lms --bench rates -- peer` ran for both at once on separate cores; these are W8 with SHA-NI, as the median (fastest) of seven rounds.
The last two rows ran beside a cluster on other cores, and their slowest rounds were up to 45% slower.

| per second | 0.2.0 | with heads |
|---|---|---|
| leaves built (9784c27) | 6,006 (6,014) | 5,971 (6,014) |
| signatures, tree and verification included (cb44fbc) | 3,702 (3,747) | 3,552 (3,661) |
| verifications, one at a time (cb44fbc) | 10,769 (11,136) | 10,392 (11,082) |

[ledger-throughput.md](ledger-throughput.md#with-heads) compares the ledger alone. The saturated signer was not compared with the baseline again.

## What went wrong in the first measurement
- The idle machine was expected to be Zen 5, like the one used for development. It has no AVX-512, so it cannot confirm the AVX-512 figures, but it is the only
  measurement in which the peer has no AVX-512 either.
- The fill was ended by a 330 s timeout at 1.5x10^8 bindings, with 57 of 76 GiB of disk used; 2x10^8 would have needed about 75 GiB.
- The interface benchmark was ended by a 110 s timeout before its last rows (`verify`, status, `key create`). [interfaces.md](interfaces.md) has earlier runs on a busy machine.
  Three single-core library benchmarks ran beside it, on other cores.
