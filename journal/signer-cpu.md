# The signer's CPU time

[signer-admission.md](signer-admission.md) replaces the division of threads and the credit described here.

**Problem.** A saturated signer stalled at every tree boundary, its cost per signature rose at partial load and with one request per connection, and
clients that read no replies exhausted its memory. This replaces the scheduler of [signer-overload.md](signer-overload.md) and [loopback-latency.md](loopback-latency.md).

**Method.** `cargo bench -p leafsign --bench signer` on two cores of an idle Zen 3 machine without AVX-512, alternating with ef22d01. Profiles are from a heavily shared Zen 5 machine
without performance counters, where only shares mean anything. The benchmark's own leaf time varied from 166 to 267 µs between phases, so its printed share of the roofline is noisy (84% to 102%);
the docs use the usual 168 µs.

## HTTP

Share of a saturated signer's samples in the SHA-256 kernel, on Zen 5, one profile each:

| Version | Share |
|---|---|
| Released design | 76% |
| Signing on the runtime's threads; `h2` without hyper, all streams in one task | 76% |
| Also corked writes, and no router or retained head for a plain `sign` | 82% |
| Also mimalloc | 83% |

The wrong guess was that task spawns and hand-offs were the cost. It is cache misses, spread over everything that 512 open requests hold, and one system call per reply, since `h2` flushes after each DATA frame.
Corking took the operating system's share from 6.2% to 2.6%. On Zen 3 the router alone cost 444 and 439 µs against 449 and 420, and mimalloc 428 to 446 against 420 to 449: both within the noise. mimalloc was left out.

One network thread for two cores saves about 100 µs per new connection and 30 µs at partial load, because tokio wakes an idle thread whenever two tasks are ready. It lowers the peak by 12% to 26%, so it was rejected.
Preferring AES-128 with SHA-256 gave 1,219, 1,056 and 1,073 µs per new connection, against 1,143, 1,164 and 1,109; SHA-384 was 5% of a profile. Clients that offer only AES-256 still get it.
The 4 ms per connection that had been reported for ef22d01 did not reproduce with this client: it cost 1.2 ms.

## Who builds when

| Rule | Saturated: longest pause | 3,000/s on two cores: p99 | `scripts/dev-load --rate 12000`: p99 |
|---|---|---|---|
| Idle priority and a guaranteed share (ef22d01) | 1,450 to 2,570 ms | 47 to 68 ms | 16 to 18 ms |
| Normal priority, always all threads | | 427 and 2,505 ms | |
| Half of the threads, and all while saturated | 19 to 26 ms | 147 to 194 ms | |
| **Half, and 1.25 leaves of credit per signature while signing takes more** | 18 to 21 ms | 95 to 159 ms | 29 to 37 ms |
| The same with a batch interval of 2 ms | | 49 to 72 ms | 29 to 39 ms |
| An eighth of the threads without credit; 2 ms; the rewritten ledger | 19 to 21 ms | | 51 to 70 ms |
| The same with one thread without credit | | | 34 to 134 ms |

The chosen rule removes the stalls, and has a worse tail than idle priority where cores are nearly full. The guess that bursts of building cause the tail of `dev-load` was not confirmed: fewer builders did not shorten it.

## The batch interval

2 ms instead of 4 ms lowered the median of `dev-load` by 0.5 to 1.2 ms, for up to 10% more signer CPU. With it, `latency_returns_to_normal_after_pause` needed 6.8 s to recover behind a simulated ledger, so it stays at 4 ms.

## The runs in the docs

CPU µs per signature. Runs 4 to 6 have the rewritten ledger and a batch interval of 2 ms. Run 1 ended early, probably because `taskset` raced with an exiting thread of the benchmark; it has not recurred since the threads pin themselves.

| Load | This version | ef22d01 |
|---|---|---|
| Saturated | 397, 389, 376, 400, 385, 395 | 404, 396, 390, 435, 437, 416 |
| A third | 555, 598, 518, 615, 588, 640 | 553, 558, 558, 699, 594, 606 |
| 200/s | none, 803, 687, 836, 759, 876 | 731, 777, 729, 638, 766, 788 |
| New connections | none, 1,021, 1,027, 1,229, 1,043, 1,182 | 1,174, 1,221, 1,154, 1,388, 1,209, 1,195 |

## Memory of connections

A batch reserves its reply before it is signed, in its team's budget, so a team that does not read gets 503 and spends no more leaves. Everything else is small but numerous (4,096 streams on each of 4,096 connections),
and even a refusal needs memory. Refusing therefore cannot bound it, so the connection that holds the most is closed. The HTTP/2 receive window is a promise of memory too; hyper cannot change it after the handshake, which is the main reason for using `h2` directly.
