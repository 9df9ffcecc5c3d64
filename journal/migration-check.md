# An independent check of the migration and of the replaced fault tests

**Problem.** The [migration](migration.md)'s tests run on four committed fixtures, and no old binary runs in them. The migration and the generations also replaced many fault tests, each by the author of the change.
A model that wrote none of that code made the runs and the review below. No person has reviewed them.

## Runs with the real releases

Each run created a cluster of three replicas and two signers with a build of the old release, on loopback with directory stores. Four clients signed throughout, with a one-level and a two-level key.
A temporary script followed [Upgrading](../docs/operating/upgrading.md). It compared the leaves and certificates in the signatures' bytes, and retried every confirmed request. It did not verify the signatures.

| faults | releases | result |
|---|---|---|
| SIGKILL of all nodes under load; of each `migrate` after 5 to 150 ms; of the first start; and five times of `recover` with all replicas, after its first write to a store | 0.1.0 to 0.4.0 (no `migrate` for 0.4.0) | Repeating the step finished it. |
| The old binary on a migrated disk | 0.1.0 to 0.3.0 | It exits, and changes no byte. |
| One replica returns with an old disk after the migration | 0.1.0 to 0.4.0 | It catches up; below 0.4.0, only after `migrate`. |
| The old binary on all old disks and the stores in use, with `--nothing-lost` and `--restored` | 0.2.0 to 0.4.0 | It signs nothing, and the upgraded cluster then resumes. |
| A mistaken rolling restart of a replica and a signer | 0.1.0 to 0.3.0 | The replica refuses, and the old release starts again on its disk. |
| One replica keeps running the old release | 0.1.0 to 0.3.0 | `recover` needs `--abandon-replica`. The replica catches up after `migrate`. |
| One disk is an old copy, one lags, and the only complete log is absent | 0.1.0 to 0.3.0 | Refused despite `--abandon-replica`; complete once that replica runs. |
| A replaced store named by `--former-store`; then the old binary and disks on it and on one store that went back | 0.2.0, 0.3.0 | It signs nothing. |
| Two replicas already run 0.4.0; a stop by SIGTERM | 0.3.0 | Nothing is skipped. |
| `dev --nothing-lost` after SIGKILL, itself killed three times; then the old `dev`, and the new one again | 0.1.0 to 0.4.0 | The old one exits or its replicas do, and the new one resumes. |

These 17 runs confirmed 27,216 signatures. No leaf repeated, and every retry returned the same bytes. Earlier attempts of six runs ended on mistakes of the script, such as a `recover` before the last replica listened.

Two observations remain:

- A start that refuses old data has opened the log, which writes its tail and its watermark again. In one of four mistaken restarts the directory's hashes differed afterwards; that run did not record the file. The old release continued on it, and lost nothing.
- If `recover` is killed after it has logged the migration, its repetition printed `No leaf is skipped`, although the first attempt had skipped some. The state keeps no count per recovery, so the sentence now speaks only of its own run, and names `key status`.

Not run: PostgreSQL and buckets, five replicas, power loss, an unfinished move, and old backups.

## The simulator's checker

Every change since 0.4.0 was read. **No exemption accepts a leaf that two generations use:** signatures, certificates and skips all pass `find_unexplained_conflict`, which compares the generations first, and the check of leases has no exemption.

| new or wider | verdict |
|---|---|
| `RetryChanged.AcceptedLoss` | Too wide: any acceptance excused the changed retry of any earlier binding. It now needs a range that overlaps the bytes archived with that binding. In its test those are 91 of 32,242 bytes, and the test fails if the checker takes none of them. |
| One more spent leaf per 64 accepted bytes | Kept. It is bounded, and the check of each retry is separate. |
| A fork after a rollback counts every committed branch that it lacks as lost | Kept. It is wider than before, but needs an untolerated rollback, and holds within one generation. |
| Refusals of updates are unchecked while two clusters run | Kept. Neither cluster can know the other's answer, and no leaf depends on it. |
| A key from cluster version 4 has no check of its sector's bounds | Kept. Its leases are still compared across generations. |
| The reservation check takes each store's highest ceiling | Kept. `check_record` still fails a write that lowers one. |

## Replaced tests

| tests | finding |
|---|---|
| A new leaf "differs from all" earlier ones, instead of "is above" | The reason holds, but one signature per key left the other returned leaves unchecked. The check now signs until a leaf is above all earlier ones. |
| The refused login by a rule without an owner | No test reached that refusal any more. Added `refuses_a_login_that_only_a_rule_without_an_owner_matches`. |
| `old_stores::resumed_snapshot_*` | Six ignored whether the snapshot signed, so they could pass with no leaves to compare. All do sign, and now assert it. |
| `divergence`: the suspect keys | Two assertions had gone from equality to a prefix. They are exact again. |
| `divergence`: 0.4.0's seals and refusals that became `shows_limit_*` | A real loss of detection. After an unnoticed rollback of all stores, a restore can now hide a lost history that 0.4.0 would have reported. The faults are kept, except the variants with 70 restarts and a refill. [The manual states it](../docs/internals/safety/limits.md#two-stores-or-the-only-one-go-back-unnoticed). |
| A lost key that only a receipt or an old store lists | A real loss too: a generation no longer names it. No leaf repeats, and `key_that_one_generation_lacked_signs_in_the_next` shows its rescue. |
| The real-process tests of key losses, moves and rollbacks | They keep their faults, and pass every signature through the leaf checker. Two emptied stores cost leaves by design. |
| A replaced store; voided bindings of 0.2.0 | They assert the refusal and the voided leaves. The first has a control that reuses a leaf. |

For `old_stores.rs`, `generations.rs` and the last row, only the new tests were read, beside the list of those that they replace.
Not reviewed: the removed models, `plan_tests.rs` and the other unit tests of the recovery, the simulator's `limits.rs`, `kept_entries.rs`, `rollbacks.rs` and `losses_during_moves.rs`,
the removed tests of a running 0.2.0 or 0.3.0, `previous_release.rs`, the ports of `repeated_random.rs` and `revocations.rs`, the real-process tests of evidence and stale stores, and the independent check's scenarios.
