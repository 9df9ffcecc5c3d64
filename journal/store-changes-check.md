# Joint changes of the stores, tested on real processes

This model-labelled check was written after [the change](store-changes.md), by a model that did not write it. It ran the debug binary of fcdef7e4 and release 0.4.0 on loopback, with mock buckets, on a busy machine.
It found no reused leaf, changed retry or lost binding, and one case in which a move cannot be revoked.

## Method

Temporary scripts drove the independent check's workload, and its checker judged each history. One key is kept at its ceiling, where a restore's skip has the least slack.
A mock store refused the record after a given number of writes, or once it named the destination. That stalls a move at eight points:

- the joint membership is in the old stores only, in the new ones only, or in one set and one store of the other;
- the final membership is only logged, or in one new store;
- no head has moved, or one is released.

| scenario | cases | distinct signatures |
|---|---|---|
| A restore at each point, first with the old or first with the new configuration | 20 | 21,354 |
| The same by `--take-over` beside the running cluster, while the stall ends | 8 | 9,803 |
| The same with one old store rolled back | 4 | 4,869 |
| Three restores on random sets whose stores refuse the claim or a later write, and then a clean one | 10 | 15,085 |
| A revoked or replaced destination; a refill that stalls, meets a paused leader, or precedes one store's rollback. A restore follows each. | 8 | 13,092 |
| A store is emptied and refilled 0 to 3 s after the start of a take-over | 7 | 4,899 |
| All replicas crash at five of the points, with and without an emptied new store | 10 | 8,615 |
| Release 0.4.0 is upgraded in its retirement, its fill or its move of the heads, and then restored | 3 | 11,084 |
| It is upgraded with a store down, whose record stays in format 2 through a move | 1 | 4,722 |
| Its destination was used, and then one or two stores are emptied or one is rolled back | 3 | 3,570 |
| Its three replicas grow to six with appended stores, and lose each region before and after a restore | 1 | 3,683 |
| `upgrade-members`, `upgrade-members-faults` and the four `moves-*` scenarios, seed 1 | 6 | 109,132 |
| `moves-a`, `moves-b` and `moves-stalled` with `--postgres`, seed 2 | 3 | 39,874 |

In at least one of the first 20 cases the stall refused the command itself, so four of them repeat the two points at which old stores lag.
A restore on the old stores was refused whenever a new store held the final membership. With appended stores, each head was in its own region's store.

One more run retried 481 requests through a signer of each release, after the [leaf hashes](leaf-hashes.md) of their trees were deleted, after each replica was emptied in turn, and after a restore.
All 2,886 retries had the same bytes. About a third were in trees whose files were deleted; release 0.4.0 had built the others in advance, into the archive.

## The find

An acknowledgement of the joint membership counts for as long as its leader leads. So the destination can acknowledge it, and fail while the old stores still refuse it.
A revocation needs the old stores. As soon as they are repaired, the leader logs the final membership, although its status has shown the destination as unavailable for seconds.
The revocation is then refused, and keys sign only their reserves. If the destination is destroyed, that costs a generation. No leaf is at risk.
`known_issue_move_leaves_the_old_stores_for_a_destination_that_has_failed` shows it. A change of the leader before the repair avoids it, and often happens by itself.

## The changed checks, by reading

| check | verdict |
|---|---|
| A cold start needs a cause, now also among voters that are only logged | Rightly looser: a replica counts by its own log. It also excuses a set that only a minority has logged, which is slightly more than necessary. |
| `is_reserved`, and both sets of a joint change of the replicas | Stricter |
| A record loses no ceiling | Stricter for the revision. Looser in one case: any write with another nonce may drop the ceilings, even over a current member. It could require a higher revision there. |
| The simulated operator's upgrade, choice of a set, and redirected generation | Right. The choice covers both sets, and a replica that redirects has written nothing. |
| The rewritten tests of interrupted moves | `migration/interrupted_fill.rs` stays, but both `inherits_nothing_*` tests are gone, and no simulated cluster moves below cluster version 5. The review found no test in which that code must refuse; the runs above with a used destination did refuse. |
| `move_continues_after_a_crash_of_every_replica_in_each_step` | Weaker than its name: two crashes are in the joint step, and none in the final one. |
| `keep_one_copy` | Right for safety, since the checker accepts no loss after `--nothing-lost`. It does not show that a head changed before the resumption, so it would pass if split clones always sealed. |
| The retry in `post_message` | Right: only the documented unknown outcome is retried, with the same request ID and a timeout. It can hide a wrong refusal only if that is transient and was resent. |

With `--postgres`, `moves-a` and `moves-b` first failed, because a move succeeded while two stores were to refuse writes. The proxy refused a write by renaming its statement,
and statements have had no names since aef3e0be. So it refused nothing, and applied the faults of writes to reads too. It now names an unknown statement.

## Not reached

Reverted memory, data of releases before 0.4.0 beside a joint membership, faulty builders of trees, and a refill that finishes between a restore's read and its claim: each take-over was faster than the refill.
