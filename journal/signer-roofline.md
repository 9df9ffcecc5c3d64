# The signer against its roofline, with built trees

**Problem.** On a Zen 5, a signer with built trees took about 160 µs per signature, of which hashing needs 67. The aims were three times the rate of 0.4.0 per core, twice its rate with one connection per request, and half its CPU time at 200/s.
**All three are missed** on the two machines that were available, where hashing is more than twice as slow. Building trees in advance is the only gain; no change to the request path gained anything measurable.

## Method

`signer-run` on an idle 32-core Zen 3 VM without AVX-512, in three alternating runs of 6 s, with one key and real requests. Up to three clusters ran at once, on different cores.
A temporary patch made the ledger build the trees before the loads, since `--prebuilt-leaves` did not exist yet. The measured build also had the two attempts below, which were then dropped; its row for new connections is without the first.
The host took CPU time from the third run of 0.4.0. A leaf took 167 to 253 µs in the short samples before each load, mostly about 175.

| µs of CPU time per signature | 0.4.0, without building | 0.4.0, with one leaf built per signature | now, with built trees |
|---|---|---|---|
| Saturated | 232, 228, 335 | 410, 397, 506 | 243, 242, 236 |
| Batches of 100 | 243, 232, 334 | 411, 402, 584 | 246, 234, 214 |
| One request per connection | 657, 657, 660 | 841, 873, 856 | 564, 594, 667 |
| 200/s | 548, 517, 633 | 727, 693, 886 | 572, 605, 568 |
| The three replicas at 200/s | 3,877, 3,758, 4,636 | | 3,986, 4,168, 4,154 |
| An idle replica, percent of a core | 2.87, 2.87, 3.61 | | 3.29, 3.17, 3.23 |

The second column adds a leaf's time to the first. By it, a saturated core serves 1.7 times as much as in 0.4.0, at 72% of the roofline, and 1.4 times with new connections.
A signer without any overhead would reach 2.3 times on this machine. The idle replica takes about 12% more than in 0.4.0's undisturbed runs; the cause is unknown.

## Where the time goes

Profiles with call graphs, on a busy Intel Xeon with AVX-512, where a leaf takes 153 µs:

| share | saturated, 193 µs | one request per connection | 200/s, 433 µs |
|---|---|---|---|
| Signing and verifying | 83% | 39% | over 40% |
| The TLS handshake | | 34%: X25519 11%, ECDSA 6%, ML-KEM 4% | |
| HTTP/2, TLS records, sockets and the handler | 12% | 19% | |
| The core, the links and logins | 5% | 8% | |

At 200/s no function outside the hash kernels exceeds 2.4%, and a thread is scheduled twice per signature: for the request, and for the ledger's answer.
A redesign of the threads or of the HTTP path could therefore gain at most a sixth at saturation here, and none was made. On a Zen 5 that share is larger, and was not profiled.

## Attempts that were dropped

| attempt | result |
|---|---|
| While handshakes queue up, the pool's threads answer the hellos (`LazyConfigAcceptor`, then `into_stream` in a closure). Only the runtime's half of the cores can run them otherwise. | 2,700, 3,034 and 2,991/s against 2,956, 2,794 and 2,577: inside the noise. The signer used 1.67 to 1.72 cores either way, so the generator may have been the limit. |
| The replica's loop, log writer and applier wait on the standard library's channels. Crossbeam's yield the core several times before they block. | On the busy host, an idle replica was scheduled 510 to 620 times a second instead of 960 to 1,010. Its CPU time did not change, nor did that at 200/s. |

An idle replica's wake-ups follow the heartbeat of 20 ms, which the failover time needs, and the links' delayed acknowledgements. Neither was changed.

## The hash kernel on Intel

A loop of independent instructions on an Emerald Rapids vCPU at 2.5 GHz, fastest of 300 samples:

| instructions | ns | cycles |
|---|---|---|
| One 512-bit operation, in SHA-256's mix of rotations, additions and logic | 0.200 | 0.5 |
| One 256-bit operation | 0.140 | 0.35 |
| `sha256rnds2` | 1.197 | 3 |
| Four of those with 20 512-bit operations on registers 16 to 31 | 4.86 | 12 |

A step of 16 lanes has 1,497 operations, so the floor is 163 µs per leaf at that clock. The library took 151 to 208 µs on the same machine, whose clock varies. **So the kernel is at its roofline,** and neither alternative was built:

- 256-bit vectors use a third port, but do 72% of the work per cycle.
- SHA-NI overlaps fully with vector code that leaves registers 0 to 15 alone, so the penalty that [the kernel's entry](hash-kernel.md) feared is avoidable. But its message schedule and transposition need the vector ports: about 69 operations per block instead of 94.
  By calculation the best mix gains 14%, and one vector beside 16 SHA-NI streams 4%, in hand-written assembly.

## A second look at the request path

Flat profiles on that machine, without link-time optimization:

| share | saturated, 241 µs | one request per connection, 604 µs | 200/s, 673 µs |
|---|---|---|---|
| Hashing | 76% | 35% | 34% |
| TLS | 2% | 28% | 5% |
| The operating system | 3% | 11% | 12% |
| Allocation and copies | 5% | 8% | 10% |
| The largest function outside hashing | `memmove`, 2.1% | X25519, 6.7% | `malloc`, 2.3% |

- **Three times the rate is beyond the roofline** on Intel and Zen 3. Against a signer that builds a leaf per signature, one without any overhead gains 2.3 times. Only chain checkpoints could hash less, and [they cost 137 MiB of secrets per tree](work-per-signature.md).
- **A new connection** keeps 74% of its time in hashing, TLS and the operating system. The signer already sends no session ticket, and its first flight is one write of 1,894 bytes, of which ML-KEM takes 1,088.
- **At 200/s** a lone signature hashes for about 230 µs, against 183 in a batch. Half of 0.4.0's time would leave about 150 µs for two wake-ups with cold caches.

## Against 0.4.0 on Intel

780e8d3 and 6723d3ec took turns on that machine, at load averages of 100 to 250. The signer often lost one of its cores, so rates are left out.

```sh
signer-run OLD NEW --params h15w8/h15w8 --keys 1 --seconds 6 --prebuilt-leaves 130000 --cases kept:200,new-connections,batch,saturated
signer-run OLD NEW --params h15w8/h15w8 --keys 1 --seconds 10 --prebuilt-leaves 0 --cases kept:200
signer-run OLD NEW --params h15w8/h15w8 --keys 1 --seconds 20 --cases step:2000,saturated
```

| µs per signature | 0.4.0, without building | its leaf | now, without building | its leaf |
|---|---|---|---|---|
| Saturated | 258, 272, 266 | 175, 182, 165 | 264, 252, 231 | 166, 211, 169 |
| Batches of 100 | 222, 253, 229 | 168, 194, 181 | 191, 221, 204 | 182, 181, 189 |
| One request per connection | 493, 559, 526 | 182, 195, 167 | 489, 534, 517 | 165, 192, 175 |
| 200/s, second command | 523, 588, 539 | 184, 206, 183 | 589, 551, 589 | 206, 187, 185 |

The first command's 200/s is left out, since the idle signer was building eight leaves per signature. One of 0.4.0's batch runs failed 86 requests; no other run failed any.

| third command | 0.4.0 | now |
|---|---|---|
| Saturated, with building: µs | 403, 419, 419 | 372, 419, 411 |
| Leaves built per signature meanwhile | 0.87, 0.72, 0.86 | 0.89, 0.83, 0.87 |
| A step to 2,000/s: p99 in ms | 14, 48, 19 | 22, 34, 16 |

Building, signing and verifying take about 350 µs of those 400, so 1.7 times while building is also beyond the roofline.

## Each target, its bottleneck and its attempts

780e8d3 and 665e609b took turns on the Intel host, twice each, with thin link-time optimization. The request path has not changed since, except under overload. A leaf took 181 to 211 µs, and 0.4.0's figures include one.

```sh
signer-run BINARY --keys 1 --seconds 7 --prebuilt-leaves 90000 --cases kept:200,new-connections,batch,saturated
```

| µs per signature | 0.4.0 | now | gain; target | bottleneck |
|---|---|---|---|---|
| Saturated, built trees | 416, 493 | 260, 275 | 1.6, 1.8; 3 | Hashing is 76%. Without any other cost the gain would be 2.1 to 2.4. |
| Saturated, building | 416, 493 | 452, 456 | 0.9, 1.1; 1.7 | Hashing is 86%, so at most 1.3. |
| Batches of 100 | 438, 488 | 234, 256 | 78%, 77% of the roofline; 80% | Hashing is 88% of the time, and takes 13% to 14% longer than building a leaf. |
| 200/s | 829, 824 | 661, 678 | 1.3, 1.2; 2 | Hashing is 37%, the kernel 14%, and no other function 2.5%. The target leaves 170 µs for two wake-ups with cold caches, which take 420. |
| One request per connection | 763, 822 | 599, 573 | 1.3, 1.4; 2 | Hashing is 34%, TLS's cryptography 25% and the kernel 12%. Those alone are 420 µs, and the target is 400. |

| attempt | saturated | building | batches | 200/s | new connections |
|---|---|---|---|---|---|
| Trees in advance | All of the gain | None by design | The same | The same | The same |
| The binary reply of `sign-batch` | | | JSON fell from 4.7% to 0.5% of the profile | | |
| Fat link-time optimization with one codegen unit, beside thin, twice | Without building: 271, 270 against 264, 269 | With 0.5 to 0.6 leaves each: 371, 374 against 388, 375 | | **620, 580 against 665, 636** | **532, 554 against 566, 596** |
| Two runtime threads on two cores (Zen 3, one run) | 271 against 274 to 282 | | | | 693 against 697, but **2,774/s against 2,327** |
| Huge pages, by mimalloc's variables (Zen 3, one run; whether it got any was not checked) | | | | 644 against 617 | 690 against 697 |
| Skipping the pool's search of its flows | Hashing 73.6% against 73.2% | | | | |
| [Keeping the build's checkpoints](work-per-signature.md) | | 17% in the library, for 137 MiB of secrets per tree | | | |

Fat link-time optimization also saved the replicas 10% to 22% at 200/s and with new connections, and shrank the binary from 49 to 36 MB. Its build took 20 minutes with six jobs on the busy host, so it is a documented option and not the default.

The second runtime thread helps because only the runtime runs handshakes: with one, the signer uses 1.6 of its cores. It was not adopted, since tree building would then compete with it for the second core, and that was not measured.
