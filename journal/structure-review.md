# Review of the structure

A model-made review of release 0.3.0, by a model that had written none of the code. It read the ledger's `replica/` and parts of the simulator,
and searched the other crates with scripts. No change alters a format, a metric or a decision: `leafsign-simulator --seed-count 100` prints the same JSON
before and after the components and the renames (d16264d and 8ae28bf). Throughput was not measured again.

| | 0.2.0 | before the review | after |
|---|---|---|---|
| import cycles (`scripts/check_import_cycles.py`) | 16 | 2 | 0 |
| `Leader`: fields | 24 | 27 | 25 |
| `Leader`: methods, and their files | 69 in 11 | 89 in 14 | 31 in 3 |
| `Replica`: fields | 28 | 35 | 31 |
| `Replica`: methods, and their files | 125 in 18 | 123 in 12 | 122 in 13 |

The counts are of the `impl` blocks outside tests. The components cost about 550 lines, mostly signatures and imports.

## Findings that were fixed

- **Cycles.** `Timing` was defined in `config`, which put six modules of the ledger into one cycle. Nine modules of the simulator formed another, since
  each file held both a type that `World` stores and code that extends `World`. The types now have their own files.
- **Every policy was a method of `Leader`,** only because it needed the speculative state and the open entry. `EntryBuilder` now owns both. Leases, reservations,
  trees, uploads, certificates, store commands, sessions, checkpoints and sealing have private state. Changes to teams, tokens and logins are functions.
- **`Replica` kept rules in loose fields.** Five files assigned the three flags of rule S7, which are now `CampaignGate`. `QuorumEligibility`, `JobQueues`
  and `LeaderPlacement` are new, and `Peers` and `Signers` update themselves.
- **Files with several jobs:** the replica's `routing.rs`, `peers.rs` and `signers.rs`, and the command `cluster status`.
- **Names.** `Summary`, `Inputs`, `Lane`, `Obstacle`, `Evidence` and `MAX_BATCH_LEN` were vague or had two meanings.
- **Removed:** the comparisons [with etcd](ledger-throughput.md) and [with plain leases](lease-and-timeout.md), two unused functions and two dependencies of the test kit.

## Findings that remain

- **`Replica` has as many methods as before, and they call each other.** Most of them route events or assemble a status from several components.
  `recovery_routing.rs` still holds policy: the choice of the coordinator and the comparison of marks. It stayed because safety fixes were changing it at the time.
- **The new components have few tests of their own.** The leader's tests and the simulator cover them.
- **Time constants did not shrink.** Outside the test kit and test files, 155 module-level constants are a `Duration`, against 141 in 0.2.0.
  26 derive from another, against 2. The review derived three; deriving one from an unrelated value would add a false dependency.
- **Two congestion controllers.** Stages and transfers use `DelayWindow`. Links keep [their own](link-paths.md), which paces packets and reacts to loss.
- **Two token buckets.** The ledger's is replicated state with a fixed encoding, so it cannot be that of `leafsign-flow`.
- **Cluster launchers.** Rust tests and benchmarks use `ClusterBuilder`. The Python check has its own to stay independent, the generator of 0.1.0's fixtures
  drives that release, and `scripts/ledger-throughput` starts pinned replicas itself.
- **`TreeLeafIndex` and `KeyLeafIndex` are aliases,** not newtypes. Their widths already keep them apart, and newtypes would break the client's public fields.
  The LMS library, the archive and the types of the OpenAPI document keep plain integers.
- **Duplicates.** Three runs of six or more identical lines are new since 0.2.0: two parameter lists, and the call of `spawn_blocking` in the two kinds of directory object.
