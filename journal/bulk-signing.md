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
