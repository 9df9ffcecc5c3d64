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

## Release 0.5.0: rules into components, assertions, and one meaning per word

A model-made review of 0.4.0 found that the routing files held safety rules, that Raft asserted little, and that five words had several meanings.
The features of 0.5.0 had made the first worse. The counts are of `replica/` and `consensus/` without tests, except the last row.

| | 0.4.0 | before (665e609b) | after (3ec18419) |
|---|---|---|---|
| `Replica`: fields | 40 | 45 | 40 |
| `Replica`: methods, and their files | 187 in 17 | 232 in 24 | 228 in 26 |
| `Replica`: lines in its `impl` blocks | 3,691 | 4,374 | 3,937 |
| Its longest method, in lines | 177 | 168 | 125 |
| Assertions, and functions | 15 in 960 | 26 in 1,222 | 38 in 1,301 |
| Unit tests in those directories | 163 | 205 | 263 |

Three more assertions are in `reservations/head.rs`, where they replace four that checked only some writes, and two are in `state/leaves.rs`.

**The count of methods hardly fell.** Each rule that left needs a method that collects its inputs, and splitting long methods added others.
The gain is that the rules can be tested without a cluster. [Architecture](../docs/internals/architecture.md#the-code-of-a-replica) lists the components.

**Words.** *Record* is `StoreRecord` or `ArchiveRecord`. The other meanings got their own words:

| word | keeps | the other meanings |
|---|---|---|
| placeholder | The archive record for lost ones | stub record (a store record of no set) |
| reservation | The raise of a ceiling | intent (head transfer), allocation (a signer's memory) |
| generation | The recovery without stores | restore point (backup), series (certificates), `install_count`, `truncation_count`, window (filters) |
| claim | A cold start's write | assignment (tree jobs), `TreeAccess`, reported marks; OIDC keeps its own term |

The rename nearly changed a stored format: a node's `revocations.toml` names the field `generation`. It compiled, and only `deny_unknown_fields` on the type
hinted at it. A test now fixes those names. "Restore point" was also taken, by the audit log's unreleased type, which is now `RestoreBoundary`.

**Assertions.** Each new one reads only local memory. Those that a mutant would trigger exempt it, so that the tests' own checks still have to catch the mutant.
A unit test corrupts the state for each kind. Some orders from the textbook do not hold here, and are not asserted:

- A replica may vote twice in a term, since ballots are ordered by term and candidate. Asserted instead: no process leads a ballot that its adopted head already held.
- The vote in memory falls when the head is released, and the commit count when a history is discarded.
- A cold start sets each ceiling to its bound, which only has to reach the frontier.
- That no write lowers a ceiling in a store is left to the simulator's checker. The leader asserts only that it logs no ceiling above the one it wrote.

**Checks.** The simulator prints the same JSON before and after, for the seeds 700000000 to 700000024 in four modes: plain, `--all-layouts`, `--member-changes` and `--partial-copies`.
Its 478 tests pass. In 500 seeds of each mode, from 700000000, no assertion fired. Two seeds failed, and both fail before these changes too:

- Plain seed 700000419: a job of a discarded history read beyond the emptied archive, and the replica exited. Such a job now ends without an output.
  The first guess, the scrub, was wrong: it tolerates such offsets, and the job was one that stores a peer's leaf hashes.
- Seed 700000321 with `--partial-copies`: the only full copy is reverted while both other replicas still copy from it. Those serve, but the reverted replica never catches up.

**Duplicates.** A search for six or more equal lines found 49 pairs in the ledger, nine of them literal. Only one of those was logic, the construction of the leader's context, which is merged.
The others are parameter lists and fields. Reading found three more, also merged: the order checks of a head, the two requests for a restore, and the refusal of an operator's request.

**Left.** `handle_job_output` (125 lines) and `answer_heartbeat` (102) only route, but are long. The conditions of readiness are still methods of `Replica` (`readiness.rs`).
A few short guards stay in the routing files: the clock check of a peer's frame, the conditions for discarding a history, and the check that the stores know a new key.
