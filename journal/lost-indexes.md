# Passing a record that is lost with its index

## Problem

A [placeholder](bug-record-lost-everywhere.md) needs the hash of its binding's request, which only an index has. Without one, release 0.4.0 made no placeholder.
Every lookup, catch-up and backup then stopped at that record, and the only remedy was a restore, which loses confirmed bindings.

Commit 64fca14 let newer keys sign by a second index of the archive's suffix. It was reverted, because no backup could hold their bindings.

## Design

A third kind of placeholder says that its requests are *unknown*. It reaches from the damage to the next valid record, in pieces of at most 1 MiB. Indexing, copies and backups pass it like any other, so no second index is needed.
No binding of a key precedes that key's first record, so only older keys can have one there.

| step | with an unknown placeholder that can hide a binding of the key |
|---|---|
| The leader's lookup, and a reply | Fails, unless it finds a usable binding elsewhere. |
| The check of a logged `Bind` | Passes the placeholder. |
| The check of a logged `Replace` | Requires that the named leaf is faulty or void. |
| Any check, after `AcceptLostRecords` | Ignores the accepted range, even on a replica that has its records. |

## Argument

**No leaf is reused (P1).** Whether a leaf is free depends on the leases in the state, and never on the archive.

**No request gets a second leaf (P3) before an acceptance,** if the leader is correct. Its lookup either has read the range, or fails. A usable binding elsewhere is the latest one, since only an unusable binding is ever replaced.

**Replicas with different damage agree.** A correct `Bind` has no binding in the range, so a check passes with and without those records. A correct `Replace` names the leaf of the hidden binding, so both count the same leaf as skipped.
After an acceptance, a `Bind` can have a binding in the range. That is why every check ignores the range, and not only the placeholder. `state/tests/lost_records.rs` applies the same entries with three kinds of damage, and compares the states.

**What D1 loses.** A replica cannot check a verdict against a record that it lacks. So a leader with altered memory can give a second leaf to a request whose binding no other replica has.
That needs both faults. A replica that has the record refuses the verdict, and the digests then differ (D4).

## Rejected

- **Make the check of a `Bind` wait for an acceptance.** After a restart, the log since the checkpoint has bindings of old keys. Every replica would wait at the first, and the acceptance can only follow it.
- **Accept the loss without an operator.** A retry would get another signature, although a backup or an absent replica may have the record.
- **Accept a length or an offset instead of ranges.** A late copy of the command could then accept a later loss.
- **Rebuild only the damaged run.** Without an index, the placeholder can cover a chunk's last record and move that end, and the next run would no longer fit. So the index starts again at the placeholder, and again after its repair.
- **Keep `Rebind`, and infer the replaced leaf.** The state must know whether that leaf was faulty or void. `Replace` names it, and a replica that has the record checks it.

## Marks whose hash is lost

A replica looks an old mark up in a record of entry hashes. If that was lost, the lookup waited for ever, and so did an election or a backup that needed it.
Once the record has a placeholder, the answer is now "unknown", as for the hashes that release 0.1.0 dropped, and the replica logs a warning.
The node or backup with that mark then copies the whole ledger. Such a mark can no longer reveal a rollback of the stores (R1), but the only other remedy was to empty that node, which lost the same evidence.

## Cost

A lookup reads the list of unknown placeholders, which is normally empty. After an acceptance, a new request needs a second lookup, so that a repaired record still answers its retry.
Each unknown placeholder, and each repair of one, indexes the archive again from its run.
