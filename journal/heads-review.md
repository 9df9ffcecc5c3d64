# Review of the heads' implementation

A model-made review, by a model that wrote none of the reviewed code. It then wrote the fixes below, which nobody else has reviewed.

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
| A retired set of stores counts as reserving a leaf, and any emptied store turns that check off. | Open. A later restore's bound is still checked. |
| Any rolled-back store excuses every fork until the run ends. | Open; see 4. |
| The simulator's previous release is this build at cluster version 2, so every voter has a head. | Open. Only real processes test a mixed cluster. |
| No random fault copies a store, rolls back a single one, or varies `head_stores`. No seed commits a seal. | Open. Scripted scenarios do each. |
| The test that an operator hears at once of a lost epoch was deleted. | Open. |

With the fixes and the tighter oracle, seeds 0 to 1,599 show no violation.
