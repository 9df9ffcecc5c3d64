# Latency on one machine

**Problem.** `scripts/dev-load --rate 12000 --duration 25` had a p99.9 of 128 ms against the baseline's 25 ms, and a median 2 ms higher ([baseline.md](baseline.md)).
All runs below are that command on an otherwise idle 32-vCPU AMD EPYC VM (family 25, no AVX-512), on 2027-01-08. Each table is from another VM.

## Where requests waited

Temporary instrumentation recorded each request's stages, every fsync, apply and checkpoint, the waits for the core's lock, and the pool's jobs. Four runs of 085846a:

| stage | p50, ms | maximum of each run, ms |
|---|---|---|
| The whole request | 10.8 to 11.7 | 267, 101, 271, 110 |
| Waiting for the next batch to the ledger | 1.6 to 1.8 | 11, 11, 10, 10 |
| The ledger's answer | 3.1 to 3.4 | 44, 37, 39, 19 |
| Waiting for a tree or leaf hashes, new requests | 0.0 | 2, 9, 7, 2 |
| **From the hand-off to the pool until the signature is finished** | 3.6 to 3.8 | **256, 83, 236, 96** |
| An urgent slice on a foreground thread (5.4 ms of CPU time; 227 to 977 per run) | 10 to 13 | 96, 51, 82, 59 |
| A log fsync | 0.6 | 11, 12, 15, 11 |
| A checkpoint | 6 to 7 | 10, 12, 11, 9 |

**The tail.** Slow requests came in a few bursts per run, mostly on two signers at once, while foreground threads built slices. Urgent slices were guaranteed half of the
pool's threads: 12 cores for each of three signers on the same 24 cores. When two built at once, the idle cores could not supply that, so the slices stayed overdue. An overdue slice goes
before any signature, and counts only when it is finished, so all 24 foreground threads took slices until the queue was empty. The trees were not needed for seconds:
a busy key's trees are ordered 6 s ahead and are urgent from 10 s, so all of them are urgent.

**The median.** A ledger reply holds about 16 requests, and one thread took at least 16, so it signed them in turn while 23 threads were idle.

**Wrong guesses.** No request got `TreeNotReady`. Fetches of leaf hashes and checkpoints were not involved either. The limit of 250 batches a second costs median latency, but is not
the tail: with a 1 ms interval alone, p50 was 7.5 to 8.9 ms and p99.9 was 271, 244, 111 and 239 ms.

## Options

The new share is twice the CPU time that the signer spends on signing, at least one core and at most half of the threads. At most that many foreground threads, plus one, build at once.
A saturated signer keeps its half, and so does any signer of one or two threads. All rows have the new share and the instrumentation; three alternating rounds.

| | p50, ms | p99, ms | p99.9, ms | maximum, ms | the signers' CPU seconds | the replicas' |
|---|---|---|---|---|---|---|
| The new share alone | 11.2, 9.9, 9.8 | 20.5, 18.8, 18.6 | 25, 23, 23 | 31, 32, 36 | 205, 190, 191 | 45, 45, 45 |
| **Sign batches from 4 (chosen)** | 7.4, 7.0, 7.0 | 14.5, 13.8, 14.1 | 18, 17, 18 | 29, 24, 25 | 205, 197, 204 | 49, 49, 49 |
| A batch to the ledger every 1 ms | 7.5, 7.6, 7.6 | 15.9, 16.0, 15.9 | 20, 20, 20 | 29, 28, 29 | 199, 207, 201 | 54, 54, 54 |
| Both, and only 4 background threads | 6.4, 6.8, 6.7 | 14.3, 14.5, 14.3 | 21, 20, 18 | 39, 49, 28 | 207, 224, 221 | 51, 54, 52 |

| | p50, ms | p99, ms | p99.9, ms | maximum, ms | the signers' CPU seconds | the replicas' |
|---|---|---|---|---|---|---|
| The new share alone (batches from 16) | 13.9, 11.3, 9.9 | 41.0, 21.2, 19.1 | 57, 26, 25 | 77, 36, 38 | 224, 209, 187 | 45, 46, 45 |
| Batches from 8 | 12.8, 9.5, 9.0 | 35.7, 17.9, 16.4 | 57, 22, 20 | 86, 32, 31 | 230, 215, 205 | 46, 49, 51 |
| **Batches from 4** | 9.4, 8.1, 7.3 | 21.1, 15.3, 14.2 | 29, 19, 18 | 43, 24, 26 | 227, 218, 203 | 52, 52, 51 |
| Batches from 2 | 7.5, 7.2, 6.8 | 14.9, 14.6, 14.2 | 18, 19, 32 | 25, 26, 53 | 221, 225, 213 | 52, 55, 52 |
| Batches from 4, and 1 ms | 6.8, 6.6, 6.4 | 14.4, 13.4, 17.5 | 19, 17, 68 | 27, 25, 100 | 226, 220, 214 | 61, 61, 59 |

The host delayed the vCPUs by 101 s in total during the first runs of the first three rows. The maxima of 53 and 100 ms coincide with fsyncs of 41 and 74 ms on all three replicas.

Batches from 2 gain under 1 ms more, and leave more lanes empty with AVX-512. The 1 ms interval also gains about 1 ms, but triples the batches, whose cost dominated
the ledger with 60 signers ([signer-overload.md](signer-overload.md#batches-to-the-ledger)). Both were rejected. They are the constants `MIN_BATCH_LEN` and `batch_interval`.

## Result

085846a against itself with the two changes, without instrumentation; three alternating runs. None had a failed request, a resent attempt or a violation. The baseline was not run again.

| | 085846a | with both changes |
|---|---|---|
| p50, ms | 10.9, 10.2, 11.4 | 7.3, 7.2, 8.0 |
| p99, ms | 43.0, 23.4, 53.2 | 14.5, 14.2, 15.7 |
| p99.9, ms | 180, 127, 181 | 19.2, 18.8, 19.6 |
| maximum, ms | 239, 196, 230 | 30, 26, 32 |
| the signers' CPU seconds | 193, 193, 206 | 203, 202, 210 |
| the replicas' CPU seconds | 45, 45, 44 | 49, 49, 49 |
| A saturated signer on 2 cores, signatures/s per core: median (range) of 6 rounds of 10 s | 2,249 (1,823 to 2,363) | 2,257 (2,177 to 2,421) |
| The same on 6 cores | 1,804 (1,676 to 1,927) | 1,738 (1,624 to 1,926) |

The smaller batches cost the signers 5% more CPU at this load. The replicas use 9% more: they received more batches, since a signer with none in flight sends at once.

## Not changed
- The slices of an urgent job that makes no progress for 100 ms run again on foreground threads, after waiting signatures but with no limit on the threads. With 4 background threads
  that happened in every run and coincided with the slowest requests. It did not happen with the default threads and the new share.
- Signers of two threads keep their share, so this does not explain or improve the tails across regions.

## Signers with two threads
The fix above left the share at half of the threads for a signer with two, and the independent check (seed 201) then failed before any fault: on a machine with a load average of 40, two signers answered up to 2 s late.
A process that gets less than its share of one core is always behind, so both of its foreground threads took slices first. Now requests that no thread has served for 20 ms go first for 20 ms.

Eight clusters of the check's overload scenario started together on 8 vCPUs, twice for each version. The limits of its first phase were missed by 12 of 16 clusters before the change, with quiet calls of up to 5 s,
and by 1 of 16 after it (2.3 s, unexplained).
