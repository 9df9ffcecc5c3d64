# Compact records, packed requests and the applier

## Problem

The published rates used short request IDs and no annotations. With what the CLI sends from CI, a binding's record had 573 bytes: 315 were its login's claims, and 71 an ID that repeats the digest.
A request took about 300 bytes on a signer's link, and its reply 280. The applier spent most of its time on building, copying and encoding maps of attributes, and 21% on the audit chain.
The targets were 120 bytes per signature, 80 bytes per request on a link, and 1,000,000 bindings a second.

## Records

| option | verdict |
|---|---|
| Compress blocks | The bytes must be equal on every build, and repairs need a checksum per record. |
| One context per login, written at the login | Its bindings could be in any later segment, and a static token has no login. |
| The credential in the context too | It saves 8 bytes, but the index and the placeholders could no longer decode a binding alone. |
| A context per set of annotations without `file` | Any other annotation that changes per request would repeat the claims each time. |
| **A context per token and `commit`, and each binding's annotations as a difference from it** | Chosen. |

The storage treats a context as an ordinary blob, so the scrub, repairs, placeholders and backups needed no change. Only audit records read it.
The open contexts are in the replicated state, since a replica can start from a checkpoint at any entry and must append the same bytes.

A context first lasted for its segment. A quiet ledger takes months to fill one, and all that time a static token's bindings would refer to a context that every replica has lost. So a context also ends with its hour.

**A mistake that reached the main branch:** release 0.4.0 copies the archive before it checks the checkpoint's version. It took compact records for damage, and never exited with its version error.
The source now ends that release's copy at the last record of version 4. The first attempt told the release by the peer's status, and failed, probably on a status of the process before the restart.
The opposite error would give a new replica a short archive, so each request now shows it, by a bit of its sequence number.

## Links

Each request of a list is stored as its difference from an earlier one of the same token. There is no state between frames, so a reset loses nothing.
The cost is that a list of one request saves only its default ID and half of its commit.

## Roofline

The audit chain is serial: ten blocks of SHA-256 per binding, which took 0.5 µs on the machine below. So no ledger with this chain exceeds 2,000,000 bindings a second there.
At 1,000,000 a second, packed requests and leaf hashes also fill about 0.8 Gbit/s per follower.

## Result

`scripts/ledger-throughput costs` on an idle machine with 32 AMD EPYC vCPUs, three alternating runs of 26ed7a4d and 0a98bb06. Other changes, such as the single probe of the request index, are between them too.

| | before | after |
|---|---|---|
| Bindings per second | 137,000, 164,000, 161,000 | 378,000, 376,000, 352,000 |
| The leader's applier, µs per binding | 5.7 to 7.3 | 2.5 to 2.8 |
| Its replica thread | 3.7 to 4.5 | 2.4 to 2.6 |
| Its audit thread | | 0.5 |
| A binding's record, bytes | 573 | 82 |
| Contexts, and the logins' audit records | 1 | 8 |
| Index files | 33 to 35 | 27 to 28 |
| All bytes that the archive and its index grow by | 631 to 659 | 160 to 173 |
| Bytes that signers send; receive | 302 to 314; 278 to 282 | 95 to 106; 48 to 49 |
| Bytes that the leader sends, to two followers and a third of the signers | 551 to 596 | 197 to 218 |

A signature takes 117 bytes without its tree. The rest of the 160 to 173 is leaf hashes and roots, with those built ahead; they also cross the signers' and the followers' links.
Without them, a request has about 50 to 60 bytes on each link (calculated). These lists had 500 requests. After the change, 5% to 10% of the logins were refused or late, so jobs signed slightly more than 100 files.

The changes' separate gains in rate were not measured, since the shared machine was overloaded. One run there, after the records and the audit thread and before the packed links, had 143 bytes of records, and 2.7 to 3.3 µs on the applier against 3.7 to 3.9.

## What is left

**The rate misses its target by a factor of 2.7.** The leader's applier and its replica thread are both saturated, so splitting only the applier by key would gain nothing.
A profile of that intermediate build, on the overloaded machine, suggests cache misses on memory that another thread has allocated:

| thread | share | cause |
|---|---|---|
| Applier | 35% | Copies, probably of each expanded audit record into a new buffer. The audit thread could expand the claims itself. |
| Applier | about 25% | Lookups of request IDs, and their checks for placeholders |
| Replica | about 45% | Allocating, comparing and freeing IDs and annotations |

A default ID is still a heap string of 71 bytes in memory, and an attribution's data is allocated per binding. The next step is an ID type with a default variant, and lists that stay packed between threads.
