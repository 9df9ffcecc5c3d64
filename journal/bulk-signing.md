# Signing a stream of millions of messages

**Problem.** A campaign needs 40 million signatures. `sign` takes files, holds every job in memory, and writes one file per signature. Python's stream kept 16 batches of 250 in flight, all at the first endpoint of a client file without regions.
At 200 ms per batch, that is at most 20,000 a second, from one signer. A JSON reply took 4.4 KB per signature, of which half was the same certificate.

## Spreading the batches

| option | verdict |
|---|---|
| A larger fixed window | It must suit one slow signer and sixty fast ones. 4,000 requests already wait 2.7 s at a signer that makes 1,500 a second, beyond the time after which it sheds them. |
| The least loaded endpoint of any region | By calculation, TCP carries about 500 signatures a second over 65 ms with 0.1% loss. An equal share of the batches there would hold up the ordered output. |
| **A window per endpoint: what it finished in the last second** | Chosen. Every batch then takes about a second on any signer. The uploads of `sign` already had this rule, so both use `UploadWindow`. |

A window counts only running batches, so a slow one stops no other endpoint until 64,000 results wait behind it. The read-ahead starts at 4,000 and grows with the results taken, since a caller who stops early pays for it in leaves.
Batches share the time of their last signature. Otherwise one that keeps losing the competition for a rate limit would time out while the others advance.

## Resuming

The request IDs make a rerun safe, but it would take as long as the first run. So the output file is continued.

| how to recognize the output | verdict |
|---|---|
| Count its lines | Another input, key or prehash gives wrong signatures with exit status 0. |
| A state file, or a digest per line | A second file can get lost, and neither shows a damaged signature. |
| **Verify every line against its input line** | Chosen. It runs on all cores, and needs no other state. |

Only a line that starts like one of ours, and ends early or in zeros, is removed. The command stops at the first failed line, so the output never has a gap, and resuming needs no list of holes.

## The binary reply

Only the reply is binary, chosen by `Accept`. A signer of 0.4.0 ignores that header, and the client reads either form, so it works during the upgrade. Requests are small, and stay JSON.
A default key's signature takes 1,627 bytes instead of about 4,430.

## A window that fits the signer's queue

By reading: a second of a two-core signer's work is 7,000 to 9,000 requests, and a team could hold 4,096 there. The rest would be refused and sent again a second later, a third of them twice,
while the ordered output waits and reaches its 64,000. The first timings had signers of eight threads, whose share is four times as large. This was changed before it was measured, so its own gain is unknown.

| option | verdict |
|---|---|
| Lower an endpoint's window after a refusal, and raise it slowly | The pipeline learns of a refusal a second late, and each probe costs another stall. |
| A period of the shortest latency and 150 ms | After the leader moves, the shortest latency is stale, and the window falls to its minimum. |
| **Half a second, at most 10,000 requests, and twice the queue for small signers** | Chosen. It fits up to 16,000 signatures a second on two cores. |

With 64,000 results pending and half a second per batch, one command cannot exceed about 128,000 a second. Beyond that, the first endpoints of the client file get all the work.

## Beside other teams

`signer-run --cases step:RATE,campaign:RATE` on a 32-vCPU Zen 3 VM without AVX-512, one run per row, with built trees. The step has a tenth of its requests on new connections, and its CPU time counts in the signers'.
The first and third rows had `h15w2/h15w8` keys and discarded the output. The roofline is the time of a leaf just before the load, which varied from 173 to 256 µs with the host's other tenants.

| two-core signers | other teams | all signatures per second | share of the roofline | other teams' p99 in ms: alone, beside the command | the command: µs per line, peak memory |
|---|---|---|---|---|---|
| 1 | 2,000/s | 6,374 | 79% | 20, 49 | 141, 32 MiB |
| 1 | 2,000/s | 8,934 | 77% | 12, 38 | 128, 29 MiB |
| 6 | 12,000/s | 34,179 | 71% | 31, 61 | 152, 256 MiB |
| 6 | 12,000/s | 38,790 | 83% | 26, 52 | 146, 119 MiB |
| 8 | 200/s | 50,976 | 71%, while they built 0.14 leaves per signature | not measured, 28 | 161, 279 MiB |

Most of the command's time is presumably verification, which runs on all cores; it was not profiled. In the last row its 8 cores, the signers' 16 and the replicas nearly filled the machine.

## Two commands on one signer

In the [first run at full size](where-the-time-goes.md), a region's signers were cut off for 40 s. Its command failed over to the next region, and got 6,000 signatures a second there, while that region's own command got 37,000.
The near command kept each signer's queue at half a second. The distant one's batches then took longer than the window's period, so its window shrank to the minimum.

A model of one signer that makes 10,000 signatures a second, with commands that are 2 and 80 ms away:

| window per endpoint | near, distant | most requests in flight |
|---|---|---|
| What finished in the last 500 ms | 9,100, 900 | 5,500 |
| The same, plus 500 | 5,050, 4,950 | 11,000: the commands' bursts alternate, and each measures the signer's whole rate. That exceeds a team's share of the queue. |
| **`DelayWindow` with a target of 400 ms, plus 500** | 7,150, 2,900 | 5,750 |

The last is the window that the signers and the ledger already use, so `UploadWindow` lost its second mode.
