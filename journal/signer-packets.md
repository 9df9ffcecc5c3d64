# Packets, system calls and wake-ups per request

**Problem.** At the cluster's peak a two-core signer sent 6.3 TCP segments per signature and received 4.6, counting those of its virtual network's tunnel, which took 30% of the machine.
One request per connection cost 0.79 to 1.01 ms against a floor of 0.645, for no known cause.

**Method.** `strace`, `perf` and `--bench signer`, on an otherwise idle 32-vCPU Zen 3 VM without AVX-512, where a W8 leaf takes about 170 µs. Runs differ by 50 µs, so small changes were
compared on two signers that ran at the same time.

## Kept connections

Both causes were in the client.

| Cause | Change |
|---|---|
| hyper opens a stream and flushes its head before it queues the body. Every request was two packets. | `cork.rs` flushes once the runtime's other tasks have added nothing. |
| A client spread consecutive calls over 20 signers, so no two requests or replies shared a packet. | Up to 8 small calls within 4 ms go to one signer, as with Kafka's sticky partitioner. |
| rustls reads 4 KiB per system call, which is about one signature. | A buffer below TLS |

The cork alone took a signer at 1,600/s from 383, 456 and 438 µs to 353, 348 and 313, without building.
The first version of the runs was always 8 long. It left signers without any of 40 calls, so a silent region was noticed later. A run now adds at most half to a signer's calls in flight.
`leafsign bench` starts the calls of one millisecond on one thread, so its requests share packets more than those of a client with evenly spread calls; the replies gain in both.
Other clients gain nothing. A link to the ledger is 0.3 packets per request, and was left alone.

## One request per connection

A trace showed the gap. A bare TLS server reads three times and writes twice. With HTTP/2 the signer read up to eight times and wrote five times, and most reads were a wake-up of about 30 µs.

| Share of the signer's time | |
|---|---|
| Signing and verifying | 25% to 31% |
| X25519, ML-KEM, ECDSA and the key schedule | 22% |
| The kernel: writes 11%, sleeping 6%, reads 5%, closing 3%, accepting 2% | 27% |
| The allocator and copies | 7% to 9% |
| `h2`, rustls, tokio and the signer's own code | the rest; no function above 0.5% |

| Change | Gain per connection |
|---|---|
| The client's cork: preface, settings, head and body in one packet | 3 to 20 µs, in three pairs |
| The signer sends its settings, their acknowledgement and the window update with the first reply | 4, 25, 25 and 36 µs, in four pairs |
| The client sends the handshake's last flight with the request | One read; not timed alone |
| **Rejected:** a thread that was woken within 0.5 ms of parking sleeps for the rest of a millisecond | 30 to 80 µs, and half of the wake-ups, but 2.5 ms more at the median, and no gain on kept connections |

The last was interrupt moderation in tokio's `on_thread_park`. The guess that wake-ups are the whole gap was wrong: half of them are 6% of the cost.
`TCP_DEFER_ACCEPT` would save one more, but no maintained crate sets it without `unsafe`. Some proxies send no request before they have the server's settings, so those wait for a request for only 5 ms.

## Together

On the cluster, with the cork and the runs, a signer at 4,100/s received 2.2 segments per signature instead of 4.6, and sent 5.1 instead of 6.3. The tunnel's process and the kernel's workers then took 13% of the machine.
[Capacity](capacity.md) has the peak.

Commit 107d9f5, which also has [the new pool](signer-pool.md) and mimalloc, ran beside 7f0b35d on other cores. In the third run the host took CPU time away, and a leaf took up to 245 µs.

| Three runs of 7 s | 7f0b35d | 107d9f5 |
|---|---|---|
| Saturated: share of the roofline | 84%, 76%, 71% | 90%, 85%, 89% |
| Longest gap, ms | 272, 213, 746 | 4, 5, 9 |
| A third of that load: relative CPU time | 1.21, 1.21, 1.17 | 1.23, 1.21, 1.17 |
| Its p50, ms | 4.8, 4.9, 6.6 | 6.2, 6.5, 6.2 |
| A new HTTP/2 connection: µs without building | 794, 924, 940 | 747, 811, 831 |
| A new HTTP/1.1 connection | 705, 756, 866 | 679, 745, 1,505 |

**The target of 750 µs is missed with HTTP/2 in two runs of three.** Part of the gain is the library's, so curl gains less. The cause of the higher median at a third of the load is not isolated.
