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

- A refill or a restore on other stores retired nothing, with the same result. Every cold start now logs the stores that it leaves, and its first leader raises no ceiling before it has tried them.
- `--stores-lost` was ignored once a plain move to the same stores had stalled in its retirement, and signing stopped. It now forces that move.

A later model-made test restored a backup from before a move on third stores. The retirement overwrote the only records that named the move's destination, which stayed valid.
The leader now logs a record's successors before it replaces that record, and retires those too (`restore_from_before_a_move_retires_its_destination`).

## Data of release 0.3.0

Cluster version 3 cannot log the stores, so a refill of such data, or a restore without one replica, retired nothing. A cold start that leaves stores now raises the version to 4 without waiting for a missing replica,
and is refused while a replica of an earlier release answers. Like any raise, it freezes the keys that share a seed. Listing the stores in the new records was rejected, since a leader of 0.3.0 removes that field.

The expected failure ran builds that support only version 3, which stand for 0.3.0 itself. Its replacement upgrades the replicas while the ledger is down, and also requires the later restore's refusal
(`cold_start_of_older_data_retires_the_stores_that_it_leaves`; on the real binary, `refill_of_data_of_release_0_3_retires_the_stores_that_it_leaves`).

## What no node can fix

Take a backup on the stores A. In one history the ledger then moves to B, and in another it does not. In both, A and every disk are then lost, and the operator restores the backup on C.
Every node reads the same bytes in both, and none contains B's URLs, so none can write to B. Data of 0.2.0 does not even name A.

Now every disk is lost again, and the operator restores on B. The backup and B are the same whether or not the restore on C happened. If it did not, this is the manual's ordinary restore after a move, which must succeed.
Only the operator knows the difference, and asserts with `--stores-intact` that B is current.

## Cost

A forced move needs cluster version 4, and waits for one failed request to each lost store. After a cold start on other stores, a missing replica of 0.3.0 returns only once it is upgraded. The leader polls a store that never returns for ever.

## Tests

`tests/simulator/forced_moves.rs` runs each rule with and without its mutant, and the random schedule has the fault `ForceMove`. The records model has no forced move.
