# Review of the code's design

A model-made review, by a model that did not write the code. It read the production code of every crate except the hash
back ends, and the test kit's cluster, fault runner and stand-ins. The back ends, the models, the simulator and the tests
were only searched: for repeated lines, unused items and names.

## One request

The path is linear: [the architecture](../docs/internals/architecture.md#one-request) now lists its functions in order. Three things
made a reader go back and forth:

- The table named only `core` for three steps, and omitted `engine.rs` and `jobs`, where the signature is made.
- The follower's forwarding was in `replica/leader.rs`, while the table and the module's comment pointed to `proposals.rs`.
- Half of `leader.rs` was session expiry and mark checks. They are now `replica/maintenance.rs`.

No source file had more than 500 lines.

## Logic that was written more than once

| logic | copies | now |
|---|---|---|
| The cursor loop over audit pages | 4 | `Client::list_audit_pages` |
| The majority rule of a cold start | 4 | `recovery::is_majority` |
| Pairing an error code with its HTTP status | 3 | `Problem::new` |
| A table with a header row | 4 | `format_table_with_header` |
| A wrapper around a command group's subcommands | 4 | clap's nested subcommands; the completion script is byte-identical |
| Loading a signer's configuration, and its certificate | 2 each | `SignerConfig::load`, `Credentials::load_for_role` |
| Reading the kernel's randomness | 2 | `leafsign_transport::fill_random` |
| Editing a test node's configuration | 2 | `Node::edit_config` |
| The versions of eight dependencies | 2 to 5 | the workspace manifest |

A search for runs of six equal or same-shaped lines found 57 pairs. Six were the command wrappers. The others are field
lists, imports, trait signatures, test set-up, and the vector operations of two instruction sets; none repeats a decision.

Kept on purpose:

- The history checker parses signatures itself, so that it shares no defect with `leafsign-lms`.
- The client has its own TOML errors and TLS set-up, so that it does not depend on the nodes' transport.
- Files are replaced atomically in five places. They differ in durability, file mode, symbolic links and the simulated disk.
- The signer's HTTPS port and the replica's port have separate accept loops: only the first drains and ranks connections.

## Code that a library could replace

Nothing was replaced.

| code | why it stays |
|---|---|
| Raft log, request ID index | See [raft-log.md](raft-log.md) and [request-index.md](request-index.md). |
| Token buckets and range queues of the state machine | They are replicated state: integer arithmetic on the ledger's clock, in a versioned format. |
| The DER of a public key | It is one fixed structure, and decoding is a comparison with the encoding. |
| The framing of links | A codec would cover the length prefix, but not keepalives or the detection of silence within a frame. |
| The watch channel in `raft/runtime.rs` | Tokio's wakes its receivers in an order that a simulation cannot seed. |

## Dead code, names and comments

- No dependency is unused. `Client::get_openapi_document` had no caller, and no signer read `HeartbeatReply::leader`;
  both are removed.
- The storage's and the test cluster's computed accessors have verbs. Plain field getters and builder methods keep Rust's
  convention, as does the public API of `leafsign-lms`.
- `bystanders`, `obstacle`, `sponsor` and `victim` became `non_participants`, `seal_cause`, `confirmer` and `target`.
  A key *order* is a request, a *duty* a command, and a *forgiven* mark a superseded one.
- `report_invalid` and `report_unavailable` reported nothing, and are named for the values that they create.
- Twelve comments held only a rule's number, and one stated an outdated batch interval.
- The test kit did not forbid unsafe code.

`leafsign-lms` and `leafsign-protocol` each have a `MessageDigest`, and *checkpoint* names both a saved ledger state and a
saved chain value. Each is the usual term in its field, so both stay.

## Faults found by running the tests

- A backup test expected advice that the error message lacked. The message now gives it.
- The test of a frozen signer failed once in four runs. `Process::pause` returned before SIGSTOP had stopped every thread,
  which is the probable cause; it now waits.

# Model-made review of the changes after 70ad4ab

A model that wrote none of them read the elections, the hashed state, deferred reads, transfers, token secrets, the signer's
window and the client's retries, and openraft's handling of votes, transfers and commits. It found no way to spend a leaf twice.

## Defects, all fixed

| defect | evidence |
|---|---|
| The wire version stayed 1, though 0.1.0 cannot decode `ReadChunk` or `PartialCheckpoint`. | A new `cluster backup` of an old cluster hung until it was interrupted after 20 s. Catch-up sends the same request. With version 2 the handshake fails. |
| `recover --replace-admin-tokens` did not list the replaced tokens as revoked, so an admin could register one again as a `secret`. | `refuses_the_secret_of_an_existing_revoked_or_replaced_token` fails without the fix. Tokens that 0.1.0 replaced, and revocations that a restore lost, are not in that list. |
| A `secret` of 64 zeros was accepted. One in upper case gave a token other than the text that the caller sent. | `accepts_only_a_secret_in_lower_case_that_is_no_placeholder`. No check can show that a secret is random. |

The second fix changes what a restore entry does to the state. Replicas would differ if one had checkpointed that entry under
0.1.0 and another applied it again, hence the first step of the upgrade in the changelog.

## Changed tests

| change | verdict |
|---|---|
| `congestion.rs` replaced a test of shedding | Looser: with `must_shed` always false, all four tests passed. A fifth now fails. |
| b593bf7 ended standing queues before every final check | Looser than needed. Only the test of a lagging replica fails without it, rightly, since such a replica is not ready. That test now ends its own queue. |
| 55848f7, the frozen signer | Stricter, by reading: it keeps every assertion and adds one. It was not run again. |
| b51ce9a, the counts after a restore | Stricter. `P4-spent-lost` now counts requests instead of signatures, as `spent` does. Seed 21 passed `restores`, and the checker rejected all three edited histories. |

## Data of 70ad4ab

A `dev` cluster of that commit signed 210 files with three keys, under a team's token, and was backed up. The new binary opened its
directories with the same teams, tokens and audit records, extended the backup, and restored the original into empty directories.
All 210 retries gave the same bytes both times, and a revoked token stayed refused. The old client worked with the new signers.

## Checked without a finding

- A vote response leaves after the log's sync and the vote's. A ballot acknowledges only an earlier leader's entry, which
  `try_commit_quorum_accepted` ignores, and followers count only `Flushed` messages. The local transfer only ends the lease.
- Every iteration and encoding of a `HashedMap` is sorted. Only admins and signers choose its keys.
- Chunks are addressed by mark, and a replaced history clears the exports. A damaged length buffers 16 MiB at most.
- `duplicates` reported eight pairs, none of them logic. The request path in the architecture page names existing functions.

## Left as it is

- Deferred reads and waiting chunk reads had no limit of their own. They have since been limited to 16,384 and 4,096; further ones are dropped.
- A congested signer resends nothing, so a batch that a live replica loses holds its part of the window for 5 s.
