# Figures of release 0.2.0

The manual had these until heads replaced the reads of the stores. [Release 0.3.0](release-0.3.0.md) has the later runs. The commands are that release's.

Unless a section says otherwise, figures are from an otherwise idle virtual machine with 32 vCPUs of an AMD EPYC (Zen 3: SHA-NI, **no AVX-512**),
with all nodes on loopback and one disk. TLS, fsync and the signer's verification of each signature are on. Keys are `h15w8/h15w8` with SHA-256.
Ranges cover all runs. The scripts need
`cargo build --release -p leafsign -p leafsign-testkit`.

## Sizing

- **Signers**, tree building included. Plan for half of each rate, so that the rest can absorb a failure.
  - Clients that keep their connections: about 2,500 signatures/s per saturated core, or 5,000 with AVX-512.
  - One request per connection, as the CLI and curl send: about 900/s per core, so 12,000/s needs 27 cores with that margin.
    `leafsign bench --connection-per-request` offers this load.
- **Replicas:** at 12,000/s, three replicas use 1.5 cores in all. With 8 cores each they bind about 500,000 requests/s.
  Disk and memory grow with every signature; Storage has the bytes.
- **A local cluster** of 3 signers and 3 replicas on 24 cores, offered the load of `scripts/dev-load --rate 12000` for 5 or 10 s, had no failed request in eight runs.
  p50 was 10 to 11 ms and p99 18 to 55 ms; release 0.1.0 had 7 to 9 ms and 14 to 21 ms. The tail is a stall of up to 110 ms while all three signers build
  a new key's trees on the same cores, so give each signer its own. [The journal](local-latency.md) has the runs; seven had sign batches from 8 instead of 4, which add 0.7 ms.

## The library, on one core

Botan is the fastest other LMS library that we measured. These are medians of alternating rounds on one core of a shared Zen 5 machine with AVX-512, for H10 W8.
Its rates swing by up to 2x, so only the ratios carry over.

| Per second | Leaves built | Signatures, tree included | Verifications |
|---|---|---|---|
| leafsign-lms | 8,489 | 4,734 | 14,755 |
| Botan 3.15, development version | 3,691 | 2,157 | 6,377 |
| purecrypto 0.10.10 | 1,979 | 1,536 | 3,722 |
| wolfSSL 5.9.4 | 1,922 | 686 | 3,602 |

The repository's own benchmark compares with purecrypto 0.10.4, which Cargo can build. On Zen 3:
`cargo bench -p leafsign-lms --bench rates -- peer`, three invocations. The library's page has the rates with AVX-512, on Zen 5.

| | Target, times purecrypto | W8, per second | W4, per second |
|---|---|---|---|
| Leaves built | 2 with SHA-NI; 4.5 with AVX-512 | 5,940 to 5,970 (3.4x to 3.5x) | 44,800 to 45,200 (3.0x to 3.1x) |
| Build, sign and verify; purecrypto does not verify | 4 on W8, 3 on W4 | 3,620 to 3,670 (3.1x): **missed** | 22,900 to 24,300 (2.4x to 2.5x): **missed** |
| One verification | 2.5 | 10,700 to 11,100 (3.3x to 3.4x) | 64,200 to 66,500 (2.3x to 2.4x): **missed** |

All three misses are bound by SHA-256 hashing, which has no 16-lane kernel on this CPU. With AVX-512 every target is met while the core's sibling hyperthread is idle,
but not in the worst runs. If the `sha-ni` back end is forced on that CPU, it misses 2x, because purecrypto still uses AVX-512.

## One signer, through HTTPS and the ledger

A signature costs two leaves of hashing: one to build it, and one to sign and verify. A leaf takes 168 µs here, so the roofline is 336 µs.
`cargo bench -p leafsign --bench signer -- --cores 0,2 --seconds 12` pins one signer to two cores. These are six runs, alternating with release 0.1.0;
[the journal](signer-cpu.md) has each. CPU times count one built leaf per signature.

| Load | CPU µs per signature | 0.1.0 | Target |
|---|---|---|---|
| Saturated, at 4,760 to 5,190/s | 376 to 400 | 390 to 437 | 88% of the roofline: 84% to 89%, **met in one run** |
| The same: longest pause between replies | 18 to 21 ms | 1,450 to 1,750 ms | no stall at a tree boundary: met |
| A third of that rate | 518 to 640 | 553 to 699 | 1.4 times the saturated cost: 1.38 to 1.62, **missed** |
| 200/s | 687 to 876 | 638 to 788 | |
| 1,000/s, one request per connection | 1,021 to 1,229 | 1,154 to 1,388 | 1,000: **missed** |

At partial load the excess is thread wake-ups, system calls and cold caches. A new connection uses the X25519MLKEM768 key exchange.

## The ledger

Three replicas are pinned to 8 cores each. Stand-in signers speak the real protocol but do not hash; 60 of them keep 30,000 requests outstanding.
`scripts/ledger-throughput run --duration 6 --warm-up 3 --params h15w2/h15w8` bound 491,000 and 573,000 requests/s, alternating with 330,000 to 473,000 for release 0.1.0.
That VM's host was contended, so only the ratio carries over: on a quiet one, 0.1.0 bound 600,000/s. Storage has the figures at 10^8 bindings.

With 64 clients polling `GET /v1/keys` over 1,000 keys, a local cluster at 12,000/s had a p99 of 31 ms, and 36 ms with 300 clients, in one run each.

## Cold paths

`taskset -c 0-7 python3 scripts/cold_paths.py target/release/leafsign` runs a whole cluster on 8 cores, with a directory store, and times each row 7 times or more.
These two runs were on a **busy** machine, with a load average of about 70 and about 300, so they bound the times from above.

| | Target | Median (slowest) at load 70 | at load 300 |
|---|---|---|---|
| `key create` | 3 s | 2.0 s (6.5 s) | 9.5 s (14.8 s) |
| From starting a signer with an empty disk to its first signature | 1 s | 0.08 s (0.18 s) | 0.26 s (0.55 s) |
| A signature on a key in use | | 5.8 ms (7.9 ms) | 4.3 ms (23 ms) |
| The first signature on a key | 15 ms more | 5.5 ms (33 ms) | 9.0 ms (24 ms) |
| A retry on a signer that has never used the key | 15 ms more | 3.8 ms (44 ms) | 8.0 ms (24 ms) |
| A signature of a 1,024-leaf key, which may wait for a store write | | 8.8 ms (85 ms) | 8.2 ms (36 ms) |
| From restarting two killed replicas and a signer to a signature, with no operator | 5 s | 2.8 s (3.0 s) | 3.0 s (3.1 s) |

### Leaves lost

The same script counts the unspent leaves that are skipped, as a share of the capacity. The table has the worst of its cold starts and restores.
With intact stores, the backup's age does not enter into it.

| key | Target | Cold start | Restore |
|---|---|---|---|
| default, directly after 6,000 signatures per second | 0.5% | 0.0047% | 0.0064% |
| default, idle | 0.02% | 0.0015% | 0.0015% |
| `h10w8`, unused | 0 | 0 | 0 |
| `h10w8`, in use | 0.5% | 0.39% | 0.39% |
| `h5w8/h5w8`, in use | 0.5% | 0.39% | **1.3%** |

The last figure misses its target. If the lost history reached a lower tree that the backup has not certified, the restore skips to that tree's end, which is up to 1/32 of a key with a top height of 5.

### Store latency

`cargo bench -p leafsign --bench stores` offers 2,000 requests per second to a cluster on loopback, with a proxy that delays each request to a store.
A reply waits for a read of its nearest store, and for a majority. These three runs were at a load average of 150 to 400, whose noise hides
any difference in p99 below about 100 ms. No request failed.

| stores | p50, ms | p99, ms |
|---|---|---|
| a directory | 20 to 37 | 97 to 213 |
| MinIO | 24 to 58 | 136 to 208 |
| MinIO + 1 ms | 35 to 43 | 104 to 163 |
| MinIO + 20 ms | 53 to 63 | 140 to 198 |
| MinIO + 100 ms | 150 to 186 | 263 to 348 |
| three: + 1, 1 and 100 ms | 50 to 92 | 159 to 362 |
| three: + 1, 20 and 100 ms | 67 to 97 | 182 to 233 |

## Interfaces

`cargo bench -p leafsign --bench interfaces`: one call at a time, against two signers of four threads. Cells are the median (slowest) in ms.
The rows of `sign` include starting the process and verifying the signatures; the others exclude the client's verification.

| Interface | Message | W4 | W8 |
|---|---|---|---|
| SHA-256 alone | 1 MiB | 0.66 (0.86) | 0.66 (0.77) |
| | 1 GiB | 681 (692) | 679 (679) |
| Library: compute a subtree, sign, verify | 32 B | 0.72 (0.79) | 5.5 (8.3) |
| | 1 MiB | 2.1 (3.0) | 6.9 (12.0) |
| | 1 GiB | 1,360 (1,366) | 1,367 (1,368) |
| One request, open HTTP/2 connection | 32 B | 1.6 (4.9) | 1.8 (2.9) |
| | 4 KiB | 1.6 (2.2) | 1.9 (2.3) |
| | 1 MiB | 9.9 (12.1) | 10.0 (15.1) |
| | 1 GiB | 2,711 (2,817) | 2,644 (2,728) |
| One request, new HTTP/1.1 connection (curl) | 32 B | 11.4 (14.1) | 10.1 (14.8) |
| | 1 MiB | 18.8 (23.5) | 16.4 (22.7) |
| | 1 GiB | 2,624 (3,422) | 2,539 (2,695) |
| `sign-batch` of 1,000 | 32 B | 63 (109) | 92 (97) |
| | 4 KiB | 69 (80) | 108 (116) |
| `sign`, 1 file | 32 B | 10.4 (13.7) | 11.5 (14.1) |
| | 1 MiB | 17.4 (19.4) | 18.3 (20.3) |
| | 1 GiB | 3,374 (3,811) | 3,207 (3,493) |
| `sign --prehash`, 1 file | 1 GiB | 817 (832) | 786 (821) |
| `sign`, 100 files | 1 MiB | 194 (208) | 209 (211) |
| `sign`, 10,000 files | 32 B | 726 (757) | 818 (834) |

A large message is bound by hashing and upload: the signer hashes it before the ledger assigns a leaf and again afterward, and the client once more to verify.
`--prehash` needs one pass and no upload.

These are wall times of the CLI on a busy 32-vCPU AMD EPYC VM, as the median (slowest) of three runs. The same benchmark has rows for them.

| Command | Input | Seconds |
|---|---|---|
| `verify` | 10,000 files of 4 KiB, W8 | 0.14 (0.15); on one thread 0.92 (0.94) |
| `audit export` | 1,000,000 records, on loopback | 1.75 (1.94) |
| `audit verify` | 1,000,000 records | 0.56 (0.77) |

## Links

One link alone, with a round trip of 140 ms and packets of 1,500 bytes: a log frame of 3,000 bytes every millisecond, each answered by a control frame, for 20 s from idle.
Each row is the worst of three runs of `link-run emulate` on a busy 32-vCPU Zen 5 machine. Each end used about 0.1 cores.

| path | round trip in ms: p50 | p99 | maximum |
|---|---|---|---|
| No loss | 142 | 145 | 157 |
| 0.1% loss | 142 | 148 | 170 |
| 1% loss | 142 | 152 | 308 |
| 5% loss | 145 | 299 | 317 |
| 1% loss in bursts of 10 | 158 | 394 | 468 |
| 0.1% loss; 1.2 MB are queued at the start, as after a failover | 142 | 170 | 185 |
| 0.1% loss and 12 MB/s; bulk frames take 7.0 MB/s | 148 | 182 | 200 |
| 0.1% loss; UDP is blocked, and the host's TCP uses BBR | 145 | 616 | 646 |

## Three regions

Separate virtual machines (AMD EPYC with AVX-512): 60 signers of 2 cores, replicas of 8 cores, and in each region a MinIO store of 4 cores and a load machine of 8.
Round trips are 65 ms (central to west), 80 ms (central to europe) and 140 ms, and packets have 1,500 bytes. The machines' traffic goes through tunnels that use
their own cores, so a round trip inside a region takes 2 to 5 ms, and 6 to 12 ms at p99. Their speed differs by up to 2x.

The load is 12,000 requests/s from 300 teams, with a changing hot key and 2% retries, by `leafsign bench`.
It uses 64 `h15w4/h15w8` keys of a ledger with 1,000 keys; release 0.1.0 had 32 keys, and no stores. No run violated a promise.

### Latency and packet loss

Runs of 12 s with 3 replicas. Those without loss alternated, three of each; every other row is one run.

| loss between regions | release | p50 in ms: central, west, europe | p99 in ms | failed |
|---|---|---|---|---|
| none | 0.2.0 | 89 to 97, 86 to 91, 96 to 103 | 112 to 122, 107 to 120, 120 to 145 | 0 |
| none | 0.1.0 | 80 to 86, 80 to 89, 92 to 101 | 91 to 148, 92 to 136, 107 to 151 | 0 |
| 0.1% | 0.2.0 | 102, 100, 106 | 129, 123, 131 | 0 |
| 0.1% | 0.1.0 | 9,300, 10,400, 18,100 | about 20,000 | 8% |
| 1% | 0.2.0 | 109, 100, 111 | 141, 126, 195 | 0 |
| 5% | 0.2.0 | 97, 100, 101 | 139, 209, 201 | 0 |
| none; 1,500/s, one request per connection | 0.2.0 | 104, 100, 122 | 128, 120, 163 | 0 |
| 0.1%; 48,000/s | 0.2.0 | 112, 107, 111 | 150, 144, 160 | 0 |

- **A p99 within 6 ms of the bare round trips is missed.** In central, their p99 values add up to about 95 ms. Once warm, 0.1.0 is 12 to 25 ms faster without loss.
  A reply now also waits for a read of the nearest store, about 5 ms, and uploads of trees may add 10 ms to a commit. The rest has not been traced.
- **1% loss should add at most 20 ms to p99.** Against the slowest run without loss, it added 19 and 6 ms in central and west, and **50 ms in europe**.
- **12,000/s with one request per connection is missed.** The load generators fell behind, and 88% of the requests failed; the signers' part in that is unknown.
- 120,000/s and the peak have not been measured for this release.
- MinIO blocks reads of the record while a write of it arrives. Beyond about 1,200 keys the record exceeds TCP's initial window, and each write then holds replies
  back for a round trip between regions: a record of 65 kB raised p99 by about 45 ms.

### Faults

12,000/s with 0.1% loss, and real power loss. With 3 replicas, one run of 300 s had the whole `schedule` at fixed times.
With 5 replicas (2 + 2 + 1) and 16 keys, one run of 75 s had only its two faults of the leader. No request failed.

| ms: central, west, europe | 3 replicas | 5 replicas | Target |
|---|---|---|---|
| p99 of the whole schedule | **287**, 179, 230 | | 250 |
| Slowest request when the leader goes silent and loses power | **585**, 446, 407 | **626, 614, 520** | 450 |
| Slowest request when central, the leader's region, goes silent | 798, **464, 528** | 1,065, **528, 577** | 450 in west and europe |
| Slowest request when 10 signers restart from old disks | 417, 497, 544 | | |

Without its own replica, a request of central crosses 65 and 140 ms, and takes about 225 ms. That lasts for a fifth of the schedule, and sets its p99.
A failover needs 96 ms to detect the silence, then 210 ms for a vote and a commit between west and europe; a request that takes over 500 ms is also sent again.

### Overload

`overload-run`, on one busy machine, returned to normal latency within 1.0 s of a pause; 0.1.0 took up to 4.6 s. In simulated time it takes 0.8 to 1.9 s at half of the capacity,
and **1.9 to 5.3 s at 69%**, against a target of 2 s. At three times the capacity, simulated goodput stays at 99%. Real signers whose clients make three attempts with no retry budget
keep only **16% to 27%**, against a target of 90%, because refusing requests costs HTTP work. Architecture has the mechanisms.
