# Work per signature

**Problem.** Every leaf is computed once, when its tree is built. A signer that has only the summary must compute it again to get the authentication
path, which can cost as much as signing and verifying together. Which of three options is cheapest, and at what price in memory and traffic?

All figures are from one invocation of `cargo bench -p leafsign-lms --bench rates -- work`: H15, SHA-256, AVX-512, medians of 7 alternating runs, in µs of one
core. On a heavily loaded machine a second invocation was up to 1.8 times slower, with the same ranking of the options. **Hot** means that all 32 leaves of a subtree sign in one
batch; **cold**, that one does. Each figure includes the complete self-verification.

## The options

| Option | W8 hot | with the first build (82) | W8 cold | W4 hot | with the first build (11) | W4 cold | Price |
|---|---|---|---|---|---|---|---|
| Recompute, no checkpoints | 168 | 250 | 2,650 | 26 | 37 | 373 | |
| Recompute, with checkpoints | 136 | 218 | 2,626 | 23 | 34 | 396 | 275 KiB per live subtree |
| Shipped leaf hashes | 86 | 168 | 109 | 15 | 27 | 24 | 32 bytes per leaf, to store and to send |
| Builder keeps the leaf hashes | 87 | 169 | 107 | 15 | 27 | 22 | 2 MiB per tree; only the builder gains |
| Builder keeps checkpoints too (64 apart for W8, 8 for W4) | 57 | 139 | 71 | 12 | 23 | 17 | 137 MiB of secrets per tree; only the builder gains |

## Checkpoint spacing

| W8 spacing | KiB per subtree | Recomputed, hot (fastest run) | Kept, hot | Recomputed, cold |
|---|---|---|---|---|
| 2 | 4,354 | 180 (147) | 49 | 3,436 |
| 4 | 2,178 | 143 (135) | 51 | 2,935 |
| 8 | 1,090 | 134 (131) | 49 | 2,753 |
| 16 | 546 | 145 (131) | 50 | 2,671 |
| **32** | 274 | 136 (130) | 51 | 2,626 |
| 64 | 138 | 138 (133) | 57 | 2,620 |
| none | 2 | 168 (160) | 87 | 2,650 |

For W4, recomputed and hot: 23.1, **22.9**, 23.5 and 26.1 at spacings 2, **4**, 8 and none.

The first guess for W8 was 16. The curve is flat from 8 to 64, because each checkpoint ends a kernel call and writes to memory, which
cancels the steps that it saves. So `Checkpoints::recommend_for` takes 32, with half the memory.

## The summary's level

| Leaves per subtree | H15 summary (calculated) | Recomputing one subtree, W8 / W4 |
|---|---|---|
| 1 (leaf hashes) | 1 MiB | none |
| **32** | 32 KiB | 2.6 ms / 0.37 ms |
| 128 | 8 KiB | 10.5 ms / 1.5 ms |
| 1,024 | 1 KiB | 84 ms / 12 ms |

The cost per hot signature does not depend on the level; the delay of a cold one does. 32 leaves fill the widest kernel exactly, so a smaller subtree
would leave lanes idle. 128 leaves would use most of the 15 ms allowed for a cold signature, and more than all of it on SHA-NI.
Rebuilding the upper nodes from an H15 summary takes 47 µs. An H25 tree has subtrees of 1,024 leaves to keep its summary at 1 MiB, and pays the 84 ms.

## Conclusions

- Recomputing with checkpoints needs nothing but the summary, so it must exist for failover and for old retries. Checkpoints save 19% of a hot W8 signature and cost a cold one nothing.
- Leaf hashes are the larger gain: 23% less CPU in total for a hot W8 key, and a cold signature 24 times faster. They are public, and `TreeSummary::matches` checks them,
  so they may come from any cache or peer. At 12,000 signatures per second they are 384 KB/s.
- Keeping checkpoints from the first build saves another 17%, but a signer with 512 MB could hold only three such trees, and a key's traffic would have to follow its builder.
- Batching matters little: a W8 signature alone costs 107 µs, against 87 µs in a batch of 32. A signer should never wait to fill a batch.

The library supports all three options. The service stores leaf hashes in the ledger; see signer-throughput.md.
