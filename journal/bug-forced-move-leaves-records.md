# A forced move left valid records behind

Model-made tests of the restore tools and of memory snapshots found it on release 0.3.0. After `move-stores --stores-lost`, a restore with the old configuration skipped nothing and reused leaves.
The move retired no record, even where the stores answered. The restore read the old ceilings, and found current heads through the redirects.
A replica that resumed from a snapshot could also repeat an answered move, which had no precondition.

## Fix

- A forced move logs the stores that it leaves. Before the fill, each one that answers gets a retired record of the new generation. Every leader tries the others again every 5 s.
- A restore reads the record beside each head too, and refuses if any record has a later generation than those that it would trust.
- The log counts the answered moves and refills. The replica that receives a command adds its count, and the leader refuses any other.

Retiring only the stores that answer was rejected, since the others can return. The generation as the precondition was rejected, since a refill or a refusal does not change it.

A model-made test of this fix found two more cases:

- A refill or a restore on other stores retired nothing, with the same result. Every cold start now logs the stores that it leaves, and its first leader raises no ceiling before it has tried them. Data from before cluster version 4 cannot log them.
- `--stores-lost` was ignored once a plain move to the same stores had stalled in its retirement, and signing stopped. It now forces that move.

A later model-made test restored a backup from before a move on third stores. The retirement overwrote the only records that named the move's destination, which stayed valid.
The leader now logs a record's successors before it replaces that record, and retires those too (`restore_from_before_a_move_retires_its_destination`). If every such record is lost, nothing names the destination.

## Cost

A forced move needs cluster version 4, and waits for one failed request to each lost store. The leader polls a store that never returns for ever.

## Tests

`tests/simulator/forced_moves.rs` runs each rule with and without its mutant, and the random schedule has the fault `ForceMove`. The records model has no forced move.
