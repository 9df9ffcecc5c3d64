# Replaying release 0.1.0's log over an overwritten binding

## Problem

Release 0.1.0 logged requests and no leaves, so the migration's replay looks each request up in the archive.
If a misdirected write had replaced a binding, the replay bound its retry again. Each later request then got another leaf than its client has a signature of.
[A check of the archive](archive-check.md) found that, and assumed that it needed a damaged majority and `cluster accept-archive`.

By reading, one damaged disk is enough. If it has the highest log, the others copy its state and its last records.
Their intact prefix and those records have the state's audit hash, so the verification passes without an acceptance.

## Options

| option | verdict |
|---|---|
| Void the replayed bindings at an acceptance | It misses the case above. It also misses the leaves that the release spent and the replay did not: lease sizes depend on the spent counts, so the release's frontier can be the higher one. |
| Compare the replay with the records that the release appended | Incomplete alone. Those records were never synced, and a follower can have logged entries that only another replica has applied. An intact disk would be refused after every power loss. |
| Refuse an archive without the checkpoint's audit hash | Safe, but it loses the repair of copies that all have other damage. |
| **Check the hash, and follow the release's records if it fails** | Chosen. |

The hash covers every binding, so with it each lookup is right. Without it, a request gets a leaf only if the release's next record is its binding, and the replay must reproduce all of those records.
If they end too early, the disk is quarantined, and copies a peer. If most disks are in that state, nothing shows which leaves were used, and the ledger stays sealed.

Opening the archive discards the release's records. After a crash, the replay would find its own there and confirm itself. So they are first saved as `released-tail`.
The tests cut the power at each step, for both outcomes. Three of the four tests in `migration/tests/overwritten_bindings.rs` fail without the check of the hash; the fourth has an intact archive.

## The other releases

Releases 0.2.0 to 0.4.0 log each leaf. A wrong lookup can make the replay refuse a verdict, which skips that leaf (D2), or accept one that the release refused, which binds the leaf to the logged message.
Neither moves another request's leaf. This is from reading `check_binding`; `intact_replica_repairs_a_majority_that_replays_past_a_later_binding` covers the misplaced copy.
