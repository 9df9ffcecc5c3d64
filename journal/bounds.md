# Bounds at ten times the size

The goal: with 10,000 keys, 3,000 teams of 1,000 grants and 600 sessions, nothing grows without bound, and a flood at most doubles a quiet team's p99.
`isolation-run` measures that; [quiet-teams.md](quiet-teams.md) replaces the figures beside floods, and explains the stall. Figures are from a 32-vCPU AMD EPYC VM.

## What failed at 0879095
| flood or size | cause | change |
|---|---|---|
| Batches with 2 KB of annotations to an exhausted key: ENOSPC in 18 s | Refused requests were logged whole, and only the archive's growth triggered a checkpoint. | A refusal takes under 60 bytes, and 64 MiB of log trigger a checkpoint. |
| The same flood delays others | Nothing but the cores limited a client's requests in flight, and refusals need none. | A client whose latest answer was a refusal has 120 KiB in flight. |
| Logins at a team's limit | Each counted the team's 10,000 logins and scanned all rules, on the leader's loop. | A counter, and an index by each rule's rarest claim |
| Lists and logins | They bypassed the signer's fair queue. | A fair queue and a window that counts a page as 8 calls |
| `team list` | One reply had 3 million grants. | Pages of 1 MiB. A caller without `limit` gets everything or an error, never a silent part. |
| Any read | Its snapshot cloned a pointer per key. | Keys are shared in chunks of 64. |
| New IDs on an exhausted key | Its filters were freed, so each ID read two pages per run on the applier. | They stay, or return, above 256 lookups in 5 s. |

Reading the code found three more, which no run had hit:

- Every lower tree stayed in the state and in each checkpoint: one per 32 signatures with `h5` lower trees. Old trees now move to the archive in blocks.
- An index merge could need 10 GB while `min_free_bytes` keeps 512 MiB. It now waits for room.
- An admin request counted as 56 bytes of an entry whatever its size, so some tens of large ones could exceed the log's record limit.

The changes were not timed one by one.

## At ten times the size
Six runs of `isolation-run` on a VM without AVX-512 that ran nothing else: three of 4f1dd84 with `--duration 5`, and three of 9784c27 with `--duration 6`.
A temporary patch made the last three also report each row without its first second. In the sixth, the host delayed the vCPUs by 37 s in total; in the others, by under 1 s.

| the quiet team's p99, ms | runs 1 to 3 | runs 4 to 6 | runs 4 to 6, after the first second |
|---|---|---|---|
| small ledger | 7.4, 5.4, 5.6 | 6.3, 5.3, 5.8 | 4.3, 4.6, 5.2 |
| large ledger | 7.4, 9.3, 8.3 | 6.9, 8.0, 8.9 | 8.2, 9.2, 6.7 |
| with 200 connections that read a key's status | 50, 38, 34 | 47, 30, 47 | 8.3, 7.4, 11 |
| with one team's key lists | 14, 13, 21 | 11, 12, 15 | 9.4, 8.1, 9.6 |
| with 200 teams' key lists | 9.1, 10, 13 | 10, 11, 12 | 8.3, 9.6, 9.9 |
| with team lists | 17, 14, 14 | 16, 15, 18 | 16, 15, 19 |
| with logins | 16, 14, 18 | 16, 16, 51 | 13, 12, 51 |
| with audit searches | 13, 19, 10 | 17, 15, 35 | 8.5, 9.6, 36 |
| with refused batches | 31, 27, 31 | 23, 26, 32 | 17, 18, 24 |

**Size alone meets the goal,** at 1.0 to 1.7 times the small ledger's p99. **Beside floods it is missed:** only the key lists of 200 teams stayed within twice the large ledger's p99 in every run.
No request of the quiet team failed, and there was no election. A replica took at most 456 MiB, the signer 61 MiB and the log 34 MiB. `team suspend --all` took 1.3 to 1.7 s.

I first blamed the status row on the admin window, which lets one client have 32 cheap calls in flight. But that row's p99 is a single stall of 83 to 105 ms in its first second,
when the flood opens its connections; afterward it is as fast as the large ledger. Later floods of 200 connections stall for only 24 to 62 ms, and the difference is unexplained.
A signer with two threads has one for all handshakes, requests and ledger frames. On a busy machine its profile was flat beside status calls, and led by copying and allocation beside refusals.
Team lists and refusals, which stay slow after the first second, were not traced further.

In an earlier profile of the leader, no per-key work showed. Its loop takes 15% of a core, and the links of 600 idle sessions 0.4 cores per replica.

## Rejected
- A rate limit for lookups on exhausted keys: callers would get 429 instead of `key_exhausted`, and retry.
- Encoding pages on the hashing pool, which I built first. The network thread still decoded each 1 MiB reply, and a quiet team's median was 70 to 91 ms beside
  `team list` on a busy machine. One thread now does both.
- New request variants for pages: a 0.2.0 replica would drop the frame. It ignores an appended field, and returns the whole list.

## Retries and searches
On a busy machine 250,000 bindings a second ended in a retry storm that never drained. The applier then spent most of its time reading and unpacking index pages.
For new requests its profile is flat, and the largest item is the audit chain's SHA-256, which is a format. So only the retry changed: a direct-mapped cache of
2 million offsets (16 MiB) replaces the index for recent requests. A search now asks the disk for up to 64 windows at once.

`cargo bench -p leafsign-ledger --bench storage -- --binding-count 100000000 --row-count 2`, three alternating runs on the idle VM:

| measurement | d58cedb | bd57b0a |
|---|---|---|
| a warm retry | 16 to 18 µs | 2.4 to 3.5 µs if recent; 6.4 to 6.6 µs if old and repeated |
| cold first page of a team: median; maximum | 68 to 80 ms; 95 ms | 12 to 18 ms; 31 ms |
| cold first page of a key: median; maximum | 36 to 46 ms; 54 ms | 7 to 10 ms; 14 ms |
| lookups and appends a second, second half | 1.44 to 1.54 million | 1.44 to 1.55 million |
| CPU per binding, all threads | 1.7 to 2.1 µs | 1.7 µs |

The appending thread takes 0.5 to 0.7 µs of that CPU. I expected to shorten the rest, and did not: at 250,000 a second the index threads take about a quarter of a core, off the request's path.

## What is left
- A flood of retries of cold, old requests still reads the disk on the applier, though [a batch at once](quiet-teams.md#changes).
- Keys, teams and revoked tokens are never removed. Only an admin can add them.
- Entry hashes take 8 bytes of the archive per entry, also while the ledger is full: up to 0.7 GB a day under a flood.
