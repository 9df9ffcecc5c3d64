# Signer throughput

**Problem.** A two-core signer, through HTTPS and the ledger, should reach 2.5 times purecrypto's bare W8 rate on the same cores. The first version reached about 2.

**Method.** `cargo bench -p leafsign --bench signer` saturates one pinned signer with 512 open HTTP/2 requests, verifies every signature, and alternates with the peer.
All runs below shared a 32-vCPU Zen 5 VM with other work, at load averages of 60 to 130. Wall-clock rates were therefore useless (0.6x to 3.8x for similar binaries),
and the tables give signatures per second of the signer's **CPU time**. That still varies with the load on the sibling hyperthread, and with the leaves built per
signature in the measured period (0.8 to 1.3). The target is defined on wall time, and needs a quiet machine.

## The roofline

The first profile at saturation had 79% of cycles in the SHA-256 kernel, 8% in the operating system, 2.6% in malloc, 1.8% in h2, 1.2% in tokio, 0.4% in axum, 0.5% in TLS
and 0.8% in the signer's own code. Removing all overhead would only just have reached 2.5x. So the work had to shrink: of 22,100 compressions per signature, 8,700 computed
each leaf a second time. Replacing the router or the allocator could gain 3% at most, and was not tried.

## Options

Three alternating rounds; signatures per CPU second, and the ratio to the peer in the same round.

| Signer | Round 1 | Round 2 | Round 3 | Against the first row |
|---|---|---|---|---|
| Recomputes subtrees, with checkpoints | 3,671 (2.38x) | 2,264 (1.99x) | 2,011 (1.61x) | |
| The same without checkpoints | 3,079 | 2,462 | 1,676 | -16%, +9%, -17% |
| The same, one signature per kernel call | 2,187 | 2,207 | 1,855 | -40%, -3%, -8% |
| Keeps the leaf hashes that it built | 4,232 (2.74x) | 2,841 (2.49x) | 2,471 (1.97x) | +15%, +25%, +23% |
| Also keeps checkpoints, 64 apart | 4,754 (3.08x) | 3,381 (2.97x) | 2,693 (2.15x) | +30%, +49%, +34% |

The fourth row was the switch `reuse_built_leaves` of commit 0a74494. The last one needs 137 MiB of secrets per tree. Both help only a signer that built the tree,
which in a fleet of 60 is almost never the one that signs.

**A trap.** The plan was to pass leaf hashes from the builder to other signers through a cache on the replicas. That breaks a promise. If the builder gets one leaf wrong,
the other 31 leaves of its subtree still give valid signatures from the cached hashes. Once the cache has lost them, a retry recomputes the subtree, finds the summary wrong,
and the ledger gives all 32 requests new leaves: their retries differ from signatures that were returned. Recomputation was safe only because it exposed the fault before any
signature depended on it.

**Chosen: the ledger stores the leaf hashes** (commit aa053cb), for trees of height 15 or less. They can then never be lost, and a wrong leaf is skipped alone. The simulator's
mutant `SkipsNeighborsOfFaultyLeaf` is the trap, and is caught.

| | Recomputed | Stored leaf hashes |
|---|---|---|
| W8, per CPU second | 2,105 (1.93x), 1,787 (1.57x), 2,003 (1.69x) | 3,184 (2.91x), 3,041 (2.67x), 3,586 (3.03x) |
| Leaves built per signature in those runs | 1.29, 0.84, 0.97 | 1.01, 0.23, 0.83 |
| W4, per CPU second (the second binary also had a kernel that was up to 9% faster) | 6,476, 5,993 | 10,508, 12,503 |
| First signature on a cold key, above a warm one (medians of 10) | +4.3 ms | +1.6 ms |
| Retry on another signer, above a warm signature | +4.0 ms | +1.2 ms |

Only the first W8 run of the new version built a whole leaf per signature; the other two flatter it, and the first run of the old version is burdened.
The library's own figure for the saving is 23% (work-per-signature.md). At W4, HTTP and TLS cost as much as hashing, and the signer is near the peer's bare rate (0.9x, 1.3x).

**Its price.** 33 bytes of log and archive per built leaf, so 2.2 MB for a new default key, and a 1 MiB log entry when it is created. Results of tree jobs now share the log with requests,
so the leader keeps at most 4 MiB of them outstanding (16 MiB if urgent). Their effect on the p99 across regions was not measured here. A signer whose nearest replica is remote
pays a round trip for a cold subtree instead of 3 ms of hashing.

## Other figures

These predate stored leaf hashes.

- A new signer is ready 0.12 to 0.16 s after its start, if an older session can acknowledge it or none is open.
- 1,000 keys of height 15 (W2, to make them cheap to create) on two cores at 3,000 requests per second: 229 MiB peak RSS, of which 142 MB were caches.
- A 1 GiB message over loopback took 5 to 7 s, with 31 MiB of peak RSS.
