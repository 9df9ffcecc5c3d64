# A head moves with its ID

This replaces the move of the heads in [heads.md](heads.md). [simulator.md](simulator.md#long-runs-with-heads) has the long runs.

## Problem
A moved head used to get a new Raft ID, so its slot had no vote until a quorum of the others had promoted it. If a second slot lost its vote in that time, no quorum was left,
although every head was intact somewhere. The ledger then asked for a refill. That caused most of the 20 failures in 100,000 simulator seeds.

A restore had the matching defect. It claimed the heads at the configured addresses, which during a move were not yet the voters'. The old ledger went on committing
until it read the record, and overstated the remaining leaves for up to 4 s (P4). The check for a running copy looked at the wrong heads too. Other `head_stores` had the same effect without any move.

## Options
| option | verdict |
|---|---|
| State the limit, and let the check excuse it | The earlier choice. It also excused any defect that stranded a vote. |
| Vote with the old head until the new one is promoted | Not built. The joint membership needs both IDs at once if a second replica is down. |
| Write both heads under one ID | Not built. A replica with an old disk writes only the old one, so the old head must be closed anyway. |
| Close the old head, then copy it | Not built. If the new store is emptied later, the copy is made again, with an old mark. The mutant `AcceptsHeadWithoutReservation` shows it. |
| **Reserve, release, accept** | Kept. The copy needs a reservation that is never written twice. |
| For P4 alone: read the record before each status reply during a move | Not built. The old ledger would still sign, and other `head_stores` would stay open. |

## Decisions
- **The redirects stay in the stores.** A replica with an old disk or an old configuration follows them, and keeps its vote. The price is that a retired store can no longer be rolled back harmlessly.
- **The replicas move their heads, and the log follows.** A slot starts once the lower slots are logged as moved, and a majority of the others is ready. That order matters only for latency.
- **The record names the store of each head.** A cold start claims the head there, and then transfers it to the configured address. A replica with an empty disk starts its search there.
  This replaced the flag `are_heads_moving`, and the three exceptions that read it.
- **A restore that trusts the stores needs the old ones** while they hold most heads. Otherwise a partition could leave the old ledger running. `--stores-lost` goes on without them.
- **A head whose store has failed is replaced by a new ID,** as before, since that is how a dead store is removed.

The [model](heads-model.md) `head_transfer` was written after the code. It found no hole, and shows that each reservation needs a new nonce, also after a snapshot;
a reverted kernel can repeat its random numbers, so the nonce now also depends on the object that the reservation replaces. A unit test interleaves two processes with late writes and emptied stores, and the simulator checks each write.

## What went wrong
Seeds with a move about every half second found these within 38,000 runs, and a model-made review found the last.

| defect | fix |
|---|---|
| Two replicas gave up their heads after a repeated error, each counting on the other's vote. | The failure must last until every peer's status shows it. |
| The store worked again, and the transfer overwrote a new head whose promotion the leader had already logged. | The replica keeps the new head while the others can promote it. |
| A cold start took its leader's ID from an old store, which then failed, and created a head with that ID. One ID was in two stores. | A created head always has a new ID. |
| The last step used the object's latest version, and not that of the reservation that had been judged. No caller could reach it. | It compares the revision. |
