# Changing the stores by joint majorities

**Status: modelled, not built.** The ledger still uses the move and the refill of [S9](../docs/safety.md#s9-only-an-operator-fills-a-store-and-a-move-closes-the-old-ones-first).

**Problem.** A refill and a move are two protocols for one problem. A move retires the old records before it fills the new ones, so for a while neither set is complete.
A restore in that interval needs placeholders, set numbers and `recovery/inheritance.rs`, and the simulator still found a state there from which no restore worked.
A store's ID is only a hash of its URL, so an emptied store returns as the same member.

## The protocol

1. **Identity.** An operator's command *enrols* a store by writing a random nonce to it. Its ID hashes its URL's identity and that nonce. An emptied or a copied store is no member.
2. **Membership.** Each record holds one set of IDs, or two during a change, with a revision: the epoch and a counter from a committed entry. A write is accepted once a majority of each set holds it. An acknowledgement counts for one revision only.
3. **Change.** Log and write the old and the new set together. Once that is accepted, log and write the new set alone. Each step needs the previous membership accepted in this epoch. Ceilings rise throughout.
4. **Restore.** Claim records, adopt the highest revision among them, and go on until the claims are a quorum of that membership. Skip to the highest ceilings.

A refill enrols the emptied store again, and changes to the set with its new ID. Heads move as today (H8), after the joint membership is accepted.

## The model

`model/store_changes.rs` has four stores, and takes one compare-and-swap per step. The old history keeps running after a restore.
One raise of one ceiling is enough to show a reuse, so the ceiling is a flag. That keeps the searches small.

| change | faults | states | result |
|---|---|---|---|
| Three stores to one other | one restore | 29,449 | safe |
| The same | two restores | 1,121,732 | safe |
| Three to four | one restore | 83,915 | safe |
| Three to one, and then to two | one restore | 64,915 | safe |
| A refill | one store emptied or overwritten by a copy; one restore | 147,330 | safe |
| One of three replaced | the same | 1,648,181 | safe |

Nine mutants each reuse a leaf: no joint step, a step before the acceptance, acknowledgements that outlast their revision, a write to a claimed record, an ID without its nonce or without its URL,
and a restore that claims only the old set, keeps the first membership that it reads, or takes the adopted one as accepted. The last needs two restores.

**Not modelled:** a store's rollback, delayed writes, the set of replicas in the record, and the heads' transfer beside a change. `model/records` and `model/head_transfer.rs` cover the present protocol's versions of some of these.

## What building it takes

| part | change |
|---|---|
| `Record` | A nonce, and the membership with its revision, in format 3. A store that release 0.4.0 filled keeps its ID, with an empty nonce. `successor_urls`, `retired_urls` and `set_number` are then only decoded. |
| `RecordSet`, `record_write.rs` | Count a majority of each set, for one revision. Every write keeps the later set of replicas, as it does now. |
| `leader/store_commands.rs` | The steps `Retiring` and `Filling` become the joint and the final membership. A refill calls the same code. |
| `recovery/claims.rs`, `report.rs` | Follow the highest revision to further stores. So the membership needs each store's URL, and a restore needs their credentials. `inheritance.rs` goes. |
| Generations | A new generation enrols its stores. Its epoch outranks every earlier revision. |
| The upgrade | Version 5 must wait until a move of release 0.4.0 has finished, or keep the code that finishes one. |

The last row is the main risk. A backup or a record from the middle of an old move must still restore, so part of the old logic has to stay in `migration/`.
