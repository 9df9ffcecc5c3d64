# The history checker's audit search

## Problem
`bench check --ledger` gave no result within 150 s on 4 million requests, beside a load of 120,000/s (wan-latency.md).

Nothing was superlinear. Without `--ledger`, 0.5 million requests took 0.9 s and 2 million 3.4 s. In `perf`, no function had over 11% of the samples, and
purecrypto, which already runs on all cores, was not among the first 25. The cost was in the search:

- It read the whole audit log, however short the history: one quarter of the log cost almost as much as all of it.
- It read one page at a time. With a round trip of 100 ms, that gave 57,000 records/s.
- It ended only at the end of the log. By calculation, it never ends beside a load above that rate. Only the unit test reproduces this.

## Options
| option | outcome |
|---|---|
| Stop at the first page's `head.record_count` | Ends, but still reads all earlier traffic. Kept as the fallback. |
| Filter by the histories' time alone | Not built. A wrong ledger clock would give false violations. |
| `until_ms` as the end | Not built. The ledger filters by it, but still scans to the end of the log. |
| Prefetch one page | Not built. The next cursor comes with the page, so this hides only the matching. |
| Look each request up | Not built. Each search scans the archive. |
| Four streams over parts of the time range, a stop once every returned leaf has a binding, and the fallback if one has none (chosen) | Below. |

The stop counts leaves and not request IDs, since a request can have a voided binding before its real one. The verdict still comes from the comparison of
request, digest and leaf in `finish`, so a wrong selection of records can add a violation but never hide one.

## Measurements
`dev` with 3 replicas and 3 signers, four runs of `bench --rate 20000 --batch 50 --duration 25` on `h15w2/h10w2` keys, 1.87 million audit records.
`bench check --partial --ledger` with old (085846a) and new binaries alternating, on 12 vCPUs with a load average of 12 to 30. The cluster was idle. The delay is a TCP proxy before one signer.

| histories | round trip | old, s | new, s |
|---|---|---|---|
| the third, 0.5 million requests | loopback | 3.6, 3.6, 3.6 | 1.0, 1.2, 1.2 |
| all, 2 million | loopback | 5.6, 6.6, 5.8 | 3.8, 3.6, 3.6 |
| the third | 100 ms | 33.2, 32.9, 33.2 | 4.2, 4.6, 4.4 |
| all | 100 ms | 35.8, 36.0, 37.9 | 15.0, 15.0, 15.9 |

The rows with all histories show the streams alone: 2.4 times at 100 ms. The time range gives another 3.4 times for a quarter of the log.
Four streams give less than four times; the client's HTTP/2 connection window is the suspect, and was not tested.

## Left
- The replica still scans the archive before the time range, since a cursor must be a record boundary. No record of it crosses the network.
- The fallback has one stream, so a check with a missing binding is as slow as before, though it ends.
- Reading histories and `finish` use one core: 2.2 s for 2 million requests. `--audit-export` took 4.5 s before and 5.4 s after, in one run each.

## Costs

The generator needs about 155 µs of CPU per `h15w8/h15w8` request, verification included.

A history takes about 37 bytes per request: its times, attempts, leaf and a 64-bit fingerprint of the signature. It keeps every certificate, and the whole
signature of one request in 1,000 (`--keep-every`); the others are verified only during the run, by `leafsign-lms`. The checker partitions its input through `TMPDIR`.
Without `--ledger`, it checks 36 million requests (1.4 GB) in 54 s and 116 MB of memory, plus a bitmap of the returned leaves. A long check prints its progress to stderr every 5 s.

`--ledger` reads the audit records of the histories' time range, four pages at a time, and without a gap, until every returned leaf has a binding. If one is missing, or the ledger's clock is
over 2 s behind or 60 s ahead, it reads the whole log as it was when the search began.
