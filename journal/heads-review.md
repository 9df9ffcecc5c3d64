# Review of the heads' implementation

A model-made review, by a model that wrote none of the reviewed code. It then wrote the fixes below, which [a second review](#the-second-review) has read.

## Problem
[The models](heads-model.md) check the rules, and the simulator checks the code under the faults that its authors thought of. Both gave every replica the same configuration,
never copied a store, and never asserted a refill falsely. The review looked for a reused leaf, a lost binding or key, or an impossible recovery while most stores are intact.

## What was examined
By reading: `consensus`, `reservations`, the replica's recovery, store, request and leader modules, `state`, the driver, the log's replacement, `backup/restore.rs` and `recover`;
of the other changes since 0.2.0, the archived trees, the cache of offsets and the signers' shortcut. Not read: the store backends, the transport and the signer.

## Defects
Each of 1 to 6 failed on the first seed of a scenario in `tests/simulator/reviews.rs`. 7 ran with the binary of 0.2.0.

| | trace | effect | state |
|---|---|---|---|
| 1 | The stores are copied, and then moved to the copies, so each head keeps its ID. A replica with an empty disk and its old configuration votes from the frozen original. | Committed entries are lost, with all stores intact. Real processes reused 62 leaves. | Fixed: a head names its store, and a copy counts as missing. |
| 2 | Disks go back during a move, or `head_stores` changes. `refill-stores --stores-lost` finds valid records and no heads, which any log passes. | The old log resumes without a skip, with all stores intact. | Fixed: refused unless the log's placement matches. |
| 3 | Two followers list the stores in another order than the leader. The switch to heads logs the leader's placement, and both lose their heads at once. | The upgrade seals the ledger. | Fixed: the switch logs where each replica reports its head. |
| 4 | One region's store and disk go back while a second replica is down and the third lags. | Committed entries are lost, with two stores intact. | A limit. No log campaigns any more that lacks the mark of a connected node, and `cluster init` warns if one store holds most heads. |
| 5 | A leader resumes from a snapshot, and refills a store with its old ceilings. A restore reads that store and one that missed a raise. | The restore resumed at leaf 64, with 68 leased. | Fixed: a refill merges the other stores' ceilings. |
| 6 | Every replica has the same backup, and the store of slot 0 is down. Slot 0 coordinates, and cannot claim its head. | No restore. | Fixed: a working store breaks the tie. Otherwise the error says to stop that replica. |
| 7 | All replicas restart while one runs this release and two run 0.2.0. Neither release's recovery has a majority. | Sealed for the 45 s observed, with the advice to restore. | A limit. The status now says to finish the upgrade, after which `recover --nothing-lost` resumes. |

## Found by argument only
None was reproduced. 6b66ccd fixed them.

- A new leader counted a store's last observation however old it was. If another leader had refilled that store since, a raise could rest on one store.
- The record takes its keys from the speculative state. After a creation that never committed, a restore asked for `--accept-key-loss` with the name of a live key, which also accepted that key's exhaustion.
- Release 0.1.0 certified trees up to `burst` leaves above its frontier, which a skip by time did not always reach.

## The replaced checks
The oracle is stronger for P1. Release 0.2.0 exempted a reuse between two histories without a stored mark, and judged a repeated signature only at its first appearance (9d01530). Both are gone:
every signature is compared with the first one of its leaf. Two limits for altered memory are gone too. The only limit left is a rolled-back store.

| weakness | state |
|---|---|
| One emptied store excused a restore, a seal and suspect keys for the rest of a run. | Tightened: that needs a second damaged store, the only one, or a rollback. |
| No check required a record's mark to continue, although it guards the upgrade. | Restored. |
| The careless operator never asserted a refill falsely. | Added; 118 times in 1,200 seeds. |
| The independent check of the upgrade no longer killed all replicas of a mixed cluster. | Running that step found 7. Restored, as was a step with one stale and one silent store. |
| A retired set of stores counts as reserving a leaf, and any emptied store turns that check off. | [Tightened](simulator.md#changes-to-the-checks). |
| Any rolled-back store excuses every fork until the run ends. | [Tightened](simulator.md#changes-to-the-checks). |
| The simulator's previous release is this build at cluster version 2, so every voter has a head. | Open. Only real processes test a mixed cluster. |
| No random fault copies a store, rolls back a single one, or varies `head_stores`. No seed commits a seal. | Random faults now vary `head_stores`. Scripted scenarios do the rest. |
| The test that an operator hears at once of a lost epoch was deleted. | Open. |

With the fixes and the tighter oracle, seeds 0 to 1,599 show no violation.

## The second review
Model-made, by a model that wrote none of the reviewed code. It read the ledger's last 25 commits before 7f0b35d except the renames and refactorings, the checks that changed since 0.2.0,
and the changes up to b3f336f to consensus, moves, the reply queue, the oracle and the links' cryptography. It ran only the two scenarios below, and the simulator's scenarios about seals and survivors.

### Defects
| | trace | effect | state |
|---|---|---|---|
| 8 | Two regions go back with their stores. The third replica survives without its store, and only one of the two hears it. That one sees the loss, but still reports a survivor (a030cc5), so the other campaigns, and gets its vote. | A committed fork in 4 of 4 seeds, although a connected node had the lost mark. No signature from it was observed. | Fixed: a replica that sees a loss relays no survivor. |
| 9 | A leader is cut off, and the others restore an older backup. It discards its history, but keeps the index of its last unchecked entry, for which every reply waits (ef840d8). | It is ready, and answers nothing until the new log reaches that index. | Fixed: the reply queue is reset with the state. |
| 10 | A head now keeps its ID in a move. A retired store is rolled back, and a replica starts with an old disk or configuration. By argument only. | The live ID votes with an old mark. | A limit: retired stores must not be restored either. |

Defect 9 did not show with instant jobs, since the peers' checks then arrive before the leader has applied the entry. It needs `max_job_delay_ms`.

No sequence was found that reuses a leaf, changes a retry or overstates the remaining leaves while the stores are intact. That covers the transfer of a head, entries relayed with a vote,
duplicated writes of a head, reused log segments, and lookups that overtake entries.

### The changed checks
| check | verdict |
|---|---|
| The simulator's `has_lost_vote` | **Looser, inside T14.** After any move or emptied store, one replica that called itself detached excused a seal of a healthy majority. Replaced: the simulator now tracks each slot's lost head itself. |
| The exemption for voided bindings (367c63b) | It remains only in the scenario `upgrade`, whose restores all use 0.2.0's data (S6). |
| The frozen signer | As strict. A freeze is repeated only if the status showed no lease; one must still hold the full lease, and others must spend its leaves. |
| Signer churn | As strict. A wait for a tree job now guarantees what the last assertion checked. |
| The step "one region" | Looser: an operator may refill. A rolled-back store is outside T14, and P1 to P5 are still checked. It refills after 5 s, even if the status does not advise that. |
| The repair of a retried binding | **Looser, inside P3.** It no longer requires that a follower waits, although a follower that is the signer's home answers the retry. |
| Frames under loss and a firewall | **Looser.** It repeated until a run had no reset, which misses a defect that resets most links. The earlier test is back. |
| An exhausted key's filters | Looser: one replica must load a filter, not all. No promise covers that. |
| A backup of 0.1.0, a stale store, the margin of 9.5 s | They follow limits that the manual states. |
| The signer's overload model | Its clients now wait 250 ms longer after a refusal of admission. The limits are unchanged. |
| Skips after a crash, `--nothing-lost` after a rollback, the links' random conditions | Stricter. |

### The links' cipher suite
It removes a stated limit: with GCM, a resumed snapshot revealed the XOR of records that can hold seeds. The AEAD is AWS-LC's, behind the provider interface of rustls;
the project owns only the record adapter and a private suite number. The hybrid post-quantum exchange is still the only group, and release 0.2.0 negotiates AES-256-GCM in both directions (by reading).
The chained checksum detects an accidental splice of two histories, not a deliberate one.
