# One protocol version in the running ledger

## Problem
Release 0.4.0 could run beside 0.2.0 and 0.3.0, at cluster versions 2, 3 and 4. Each older version had rules of its own: reads of the record before
every reply (S3), a head format that excludes 0.3.0 and a vote that it cannot decode (H13), the suspension of H10, a local checksum of the counters, and a
second session format in the transport. Thirteen expected failures existed only in those modes, and several of them reused leaves. A quarter of the
simulator's seeds started there.

## Decision
A replica leads only if its log *ends* at version 4 or later, and answers only once its *applied* state has reached it. Below that it still votes, follows,
replays and copies, so that a replica with old data can catch up, and a migration can read it.

The two conditions differ on purpose. A replica applies the end of its log only after a leader has committed it. If every replica is killed just after
the raise to version 4, each has a checkpoint of version 3, and a gate on the applied state would let none of them campaign.

## The state's encoding
A replica at version 4 compares the digest of its checkpoint with that of 0.4.0, so the bytes must stay the same while the state gains fields.

| option | outcome |
|---|---|
| A third struct after `Extension` and `Extension4` | It groups fields by release, and has no room for a field per key or per tree. Not built. |
| Fields that serde skips below a version, which a thread-local names | The least code, but every encoder would depend on hidden state, also those of archive records. Not built. |
| Frozen layouts with conversions, in `state/layouts.rs` (chosen) | 378 lines. A new field fails to compile until the conversion gives it an initial value. The golden logs of versions 2 to 4 passed unchanged. |

The layouts copy the keys for each encoding, which only a cluster at version 4 pays. That cost was not measured.

## What stayed
- The second TLS cipher suite. No supported peer selects it, but without it a handshake with 0.2.0 would fail before it reports the wire version.
- The `Leafsign-Operation` authorization scheme. It was made for signers of 0.3.0, but also keeps a gateway that drops the header from applying a change twice.
- The indexes of deleted wire variants, as variants with an uninhabited type.
- The branches in `state/` that replay old entries, and those of the recovery that judge old data.

## What went wrong
- The Raft unit tests had run with H10 switched off, and their scripted acknowledgements named no incarnation. Once H10 always applied, those counted in no
  quorum, so the test that an earlier ballot commits nothing passed for the wrong reason. Only its mutant showed that.
- A new assertion that no proxy write goes to the replica's own head failed in the random schedules. They do that, and it is safe, so the assertion was dropped.
- Three simulator scenarios could not move from version 3 to 5. Two needed a state that no longer exists: a misplaced record that reads as valid, and restarts
  beside a failing store without a wait. The third now gets 503 instead of 409, and asserts only that the failed change is not confirmed.

## Checks with the real binaries
One machine, loopback, debug builds, three replicas and two signers, under `leafsign bench --rate 300`, and then `bench check --ledger`. Each ran on two builds.

| scenario | result |
|---|---|
| Two replicas go from 0.4.0 to this build and back, and then all nodes are upgraded, within 75 s of load | 22,421 and 22,423 requests, none failed; longest gaps 92 and 50 ms; no violation |
| A disk of 0.3.0 returns to a cluster at version 4 | It catches up after `leafsign migrate`, and the version rises to 5. |
| All replicas are killed as 0.4.0 raises the version to 4, and start on this build | They elect a leader without an operator. |
| 0.4.0 restores data of 0.3.0 without one replica, whose head keeps format 128. The other two are upgraded, and then it returns. | Signing resumes after the restarts, and the head gets format 129. |

The deletion removed 1,604 lines of the product and added 819, with their unit tests, besides the layouts.
