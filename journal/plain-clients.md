# Overload from every kind of plain client

**Problem.** [The filter](shedding.md) served only single requests on HTTP/2 with a wide window. The aim is a goodput of 90% at three to five times the capacity, a 503 within 450 ms, and normal latency 2 s after the load falls to 70%.
The first round missed the 90% for every kind. [The second](#second-round) reaches it for HTTP/1.1 pools that do not queue, and comes close for HTTP/2 at three times the capacity.

**Method.** `signer-run --cases KIND,overload:FACTOR`: one signer on two cores with built trees, 300 teams, and three attempts per call. Goodput starts after the first second, and is relative to a closed loop of the same kind.
All figures are single runs. *Intel* is a Xeon with AVX-512 that other work shared, in runs of 6 s; runs in which the signer lost its cores are left out.
*Zen 3* is a 32-vCPU VM with two clusters at once. A leaf took 173 to 305 µs there from one minute to the next, and the generator presumably slows the signer's cores through their sibling threads. So differences of ten points mean little.

## Batches

Under fair queueing the batches of 40 teams advance together, so all finish late although no team has a backlog.

| option | outcome |
|---|---|
| No admission | Intel, 3 times: **13%**, and a p99 of 897 ms in the fifth second afterwards |
| The rule for single requests, at the head | Rejected on paper. It admits every team without a backlog, and refuses a stream, whose backlog meets its deadlines. |
| Refuse after parsing, when the count is known | By calculation, 12% of the CPU time at five times the capacity |
| **Refuse a batch that cannot finish in time, by a count of `"message"` in its body** | Intel, 3 times: **95%**, and 61 ms in the third second. Zen 3: 72% at 3 times; 78% and 80% at 5 times. |

Each other team counts with eight times its backlog, up to the batch's own. The exact sum for the present queue is half of the truth, since finished batches are replaced.

## HTTP/2

| change | its own gain |
|---|---|
| `h2` holds only a quarter of the client's window, and a 503's body waits for the rest. A connection with less than 1 MiB is not paused. | Default windows now use the filter: 65% and 53% at 3 times on Zen 3. There is no clean run from before. |
| A connection remembers the encoded path and token of its refusals for 10 ms | Zen 3, 5 times: 64% against 60%, side by side. On Intel the Huffman decoder fell from 2.6% of the profile to 1.4%. |
| A stale socket counts as overload from the start of its backlog | Intel, 5 times: the signer bound only 30 ms of work from about 1.3 s, instead of 2.7 s. Timeouts were 2% of the failed attempts in 8 s on Zen 3, against 7% in 6 s. |
| Also refuse while a connection has 128 KiB of unsent replies | Default windows: 65% with it and without. Dropped. |

**The bottleneck.** At five times the capacity on Intel, hashing is 54% to 56% of the signer's time, against 73% to 76% when it is only saturated. That is a goodput of 74%; 90% needs 67%.
The difference is 100,000 refusals and about 350 logins a second, and no function has more than 2% of it. By the generator's rule, jobs log in whether or not their requests are refused.
At three times, with default windows, it was 69% to 72% against 78% to 80%, in the seconds in which the signer had both cores.
Refusals run only on the network thread. Once they fill it, the other core signs alone, which is 50%. The last run on Zen 3 gave 53%, presumably for that reason.
That is below the 61% to 73% of [the earlier runs](shedding.md#against-040), with which it did not alternate. On Intel, hashing had 55% to 56% before these changes and 52% to 57% after them, so they show no gain there in the steady state.

## HTTP/1.1

A request that times out takes its connection with it, and a pool opens a connection for each request that finds none idle. So overload becomes a flood of handshakes, at about 350 µs each, which delay the requests further.

| version | Zen 3, 1.5 times | 3 times | first second afterwards with no failed call |
|---|---|---|---|
| A cancellation in the queue of the cores counts as overload, and connections get more time from 256 waiting | 61% | 53% | none of five |
| Also 400 handshakes a second while the open connections have a backlog | 72% | 67% | the fourth, the third |
| Also more time from 64 waiting, with a corrected generator | 67% | 68% | the fourth, the third |

**Most failed attempts get no 503:** 85% and 93% in the last row. They fail to connect, or time out. For the last change no gain is shown, except that the first 503s appear.

**The roofline.** A refusal on its own connection needs two system calls and TLS, an estimated 10 µs. At 3 times there are about ten per signature, which alone limits goodput to 70%, and at 5 times to 40%.
Held for 250 ms, they would need 12,000 connections. So 90% and a 503 for every attempt exclude each other. A tighter bound on connections would raise goodput, but it locks other teams' `curl` out at a mild overload, so it was not built.

A pool like Go's or hyper's also queues its attempts for the next idle connection, first-in, first-out. It then sends each just before its timeout. `http1-queued` gave 64% at 3 times, and had not recovered after 5 s; the generator itself was 2.7 s behind.

Wrong guesses:
- That the requests time out in the core. With 600 to 1,250 connections replaced per second, it saw almost no cancellation. About 220 open connections were outside it, which fits the queue of polls, where a busy team gets one turn per round. That was inferred, not traced.
- That the first generator was sound. Its pool opened a spare connection per client, and lost both when that failed.

## New connections

Unchanged: 83% at 3 times on Intel, 74% and 77% on Zen 3. No call failed from the third second afterwards. The signer accepts and closes three connections for each handshake.

## Second round

**Method.** `signer-run --keys 1 --seconds 7 --prebuilt-leaves 100000`, without link-time optimization, on the Intel host at load averages of 40 to 150. The signer's two threads were pinned to a core each; otherwise they got one core together.
The speed of those cores varied by 20% between the closed loop and the overload, so goodput can exceed 100%. The steadier figure is the *hashing ratio*: the share of the signer's samples in the hash kernels during the overload, divided by that in the closed loop.
It equals the goodput if both cores stay busy. Each change was switched off alone, in one binary. Every figure is a single run.

### HTTP/2

| at five times the capacity | hashing ratio | goodput |
|---|---|---|
| All changes, in four runs | 82%, 82%, 79%, 82% | 78%, 83%, 75%, 80% |
| Without **trusting the filter's admission** | 69% | 64% |
| Without **skipping the pool's search** when no flow is eligible | 77% | 71% |
| Dropped: a binding horizon of 60 ms instead of 30 | 78% | 73% |
| Dropped: four times as many polls per batch of signatures during overload. Without it: | 82% | 89% |
| Dropped: no search for a batch while the cores are full. Without it: | 78% | 72% |

The first two runs of the first row still had the last two dropped changes. Only the second row is clearly outside the noise.
**That was the largest part.** The filter admitted up to four requests of a team at its limit, and the connection then asked again and refused most of them.
Their bodies had not been read yet, so each took the path with a future, a timer and JSON. A cache of token hashes per thread cut the filter's own functions from 1.9% to 1.3% of the profile, at 60,000 and 84,000 refusals a second.

At three times the capacity the hashing ratio was 88% and 88%, and goodput 75% and 82%. On an idle Zen 3, with two clusters side by side, goodput was 91% at three times.
At five times it was 52% before, beside 61% after; two variants with a dropped change gave 69% and 83%. So that machine varies by 20 points when generators run, and the earlier 53% against 61% to 73% shows no regression.

**The bottleneck at five times.** Hashing has 60% of the samples, and 90% needs 66%. Each signature brings 16 refusals, which take about 8 points: 2 µs each, of which reading and decrypting are half.
The logins of refused jobs take about 7 points, a third of that in verifying their ES256 signatures. With free refusals the ratio would be about 91%.

### HTTP/1.1

The profile showed the network thread full, with a fifth of its time in handshakes: the pool grew until the polls made its requests time out, and each timeout cost a connection.
A refusal on its own connection takes about 50 µs with cold caches, not the 10 µs estimated above. Accepting and closing a socket takes 11 µs.

| at three times the capacity | hashing ratio | goodput |
|---|---|---|
| Before | 74% | 55%; 58% on Zen 3 |
| The delay of a first request's 503 counts from its connection's arrival, and a host's new sockets are closed once 1,024 connections wait for a refusal | 77% | 68% |
| Connections that wait for a poll count too, and the limit is 256 | 95% | no valid capacity; **no 503 at all** |
| Also a caller that leaves its sign job counts as overload, with a limit of 512 | 85% | 90%, 80% |
| A limit of 256, pauses of 160 ms in a flood, and no task for a refused body | 92% | 87%; 65% on Zen 3 |
| **Also queued handshakes count, and a flood throttles them** | 95%, 93%, 94% | **95%, 90%, 103%** |

Before the last row, one pass could admit 512 sockets at once. That presumably explains Zen 3, where the generator also lacked cores. The last row has not run there.
At 1.5 times the capacity, goodput was 90% and 111%. After three times, the first second with no failed call was the fourth, the fourth and the third; the excess calls themselves retry for 1.9 s.

**The price.** Only 4% to 5% of the failed attempts at three times get a 503, and 8% to 14% at 1.5 times. The kernel ignores most attempts to connect, from every host.
A 503 for all 42,000 excess attempts a second would take two cores. At 1.5 times, half or more of the failed attempts still time out.

**A pool that queues is still missed:** 75% and 70%, with calls failing for all of the 5 s afterwards. The signer uses 1.3 to 1.4 cores, since the pool sends each request just before its timeout.
Only failing its attempts to connect shortens that queue. Pausing only while the cores are overloaded, and otherwise closing every socket, gave 61% and no recovery, with the generator 3.5 s behind. It was dropped.

One request per connection is unchanged at three times: 97% beside 98%.
