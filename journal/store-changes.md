# Changing the stores by joint majorities

**Problem.** In release 0.4.0, a refill and a move were two protocols for one problem. A move retired the old records before it filled the new ones, so for a while neither set was complete, and no ceiling could rise.
A restore in that interval needed placeholders, set numbers and an inheritance of ceilings, and the simulator still found a state there from which no restore worked.
If the destination failed just then, only a generation helped. A store's ID was only a hash of its URL, so an emptied store returned as the same member.

[Safety](../docs/internals/safety/membership.md#changing-the-stores) has the rules that replace both: S9 and S11 to S13.

## Decisions

| question | decision | rejected |
|---|---|---|
| What is a store's ID? | The pair of its URL's hash and its nonce. Heads and redirects keep the hash alone, since a head has its own Raft ID. | One hash of both: a restore must still find the store by its URL. |
| What does an enrolled record hold? | The present membership, in which it is no member. A restore that is configured too early is sent to the stores in use. | An empty record looks like a lost store, and the advice for that is a generation. |
| Two leaders enrol one store | The second keeps a nonce that was written at the present revision. | A new nonce each time lets a deposed leader remove the members that its successor has just logged. |
| A restore finds a joint membership | It ends in the configured set, whichever that is. A joint quorum is symmetric, so that needs no rule of its own. | Always forward needs the new configuration, which nobody has copied yet in the middle of a move. |
| The destination fails during the joint step | Another command replaces it, if this epoch has started the change. Every membership since then includes the old set. | "Nothing can be forced" first seemed to forbid that. It does for an adopted change, as a mutant shows. |
| When do heads move? | After the final membership is accepted, so that a restore in the joint step finds them in the old stores. | After the joint one saves one write. |
| Do the old stores get the final membership? | No. They hold the joint one, and a restore follows that to the new stores. | It would only improve one message, and cannot be guaranteed. |
| When is a refill answered? | Once every store holds the final membership. | When it is logged, as a move is: the next loss of a store would leave the old set without a majority. |

## Release 0.4.0

Its records map to a membership with the nonce 0 and the lowest epoch. A change needs an accepted write in format 3 first, because a record of format 2 with a lower number counts as empty.

Its unfinished moves could map to joint memberships too: a retired record names both sets. That was rejected. Release 0.3.0 wrote no placeholders, a retired minority must not count, and format 2 lacks the old set's URLs.
So `migration/` keeps two parts. `unfinished_move.rs` finishes the retirement and the fill at cluster version 4, and `interrupted_fill.rs` lets a restore inherit the ceilings between them.
Neither creates a record, so a destination that was emptied in that interval needs release 0.4.0. `previous_moves.rs` tests both with its real binary.

## The model

`model/store_changes.rs` has four stores, and takes one compare-and-swap per step. The old history keeps running after a restore.
One raise of one ceiling is enough to show a reuse, so the ceiling is a flag. That keeps the searches small. A restore may adopt a membership from any record, claimed or not, and may reverse a joint one.

| change | faults | states | result |
|---|---|---|---|
| Three stores to one other | one restore | 58,994 | safe |
| Three to four | one restore | 145,791 | safe |
| Three to one, and back to three, also during the joint step | one restore | 198,220 | safe |
| One to three, and back | two restores, the first while one store holds the final membership | 539,316 | safe |
| Three stores to one other | two restores | 5,429,459 | safe |
| Three to one, and then to two | one restore | 202,212 | safe |
| One of three replaced | one store emptied or overwritten by a copy; one restore | 3,038,880 | safe |
| A refill | one store emptied or overwritten by a copy; one restore | 191,391 | safe |

Ten mutants each reuse a leaf: no joint step, a step before the acceptance, acknowledgements that outlast their revision, a write to a claimed record, an ID without its nonce or without its URL,
and a restore that claims only the old set, claims a record of a later membership, takes the adopted one as accepted, or replaces its destination. The last two need two restores.

**Not modelled:** a store's rollback, delayed writes, the set of replicas in the record, and the heads' transfer beside a change. The simulator has all four.

## In the simulator

A new fault starts a move, makes random stores refuse the record within 250 ms, and then restores the replicas' disks, reverts their memory, or starts another move.
The checker requires each signed leaf to be reserved by a quorum of the latest accepted membership, and no record's revision to fall.

It found that a member whose record of format 2 had missed the upgrade and a change was overwritten with a lower ceiling. No majority had accepted the higher one, so no leaf was at risk; the write now merges it.

After that fix, no seed failed:

| seeds | option | joint memberships | restores | restores that adopted a joint membership |
|---|---|---|---|---|
| 10,000 to 10,899 | none | 435 | 320 | 24 |
| 5,000 to 5,999 | `--all-layouts` | 639 | 422 | 67 |
| 500 to 1,299 | `--member-changes` | 314 | 291 | 13 |

Of 4,800 earlier seeds, six more had failed by errors of the simulated operator. Five times it configured a set of which no store held the joint membership yet, and ignored the refusal that named the other.

**Open:** a move ends only once every replica has moved its head, and no replica is removed before that. So a machine that is lost during a move needs `cluster replace`.
