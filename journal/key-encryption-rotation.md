# A key-encryption key that a KMS holds, and that can change

**Problem.** The key was a plain file on every replica, and nothing could change it. A leaked copy opened every later disk and backup.

## Where the key comes from

| option | result |
|---|---|
| A client library per KMS | Rejected: one dependency and one way of logging in per vendor. |
| The KMS unwraps each seed | Rejected: its outage would stop signing. |
| A command that prints the secret | Kept. It runs at the start and during a rotation. |

Two traps. A replica replaces its own process after damage, which would have run the command during an outage; the old process now passes the keys on a socket.
And a command that *generates* a data key works until the first restart, which then loses every seed; an empty replica runs the command twice and compares.

## What a rotation changes

| option | result |
|---|---|
| A permanent data key, wrapped by the changing key | Rejected. In an existing cluster the data key would be the old file, so the retired key would still open everything. |
| Each replica encrypts its own files | Rejected: backups and catch-ups copy the checkpoint's bytes, and digests compare them. |
| The log carries the new key under the old one | Rejected: the old key and one disk would give the new key. |
| The secret is a list of keys, and the log wraps each seed again | Kept. |

The list answers three needs at once. Old backups and old disks open with the current secret. An empty replica has the keys for the stores' objects before it has any state, because they derive from the first line.
And the stores' formats stay as they are. The cost is that a current secret opens old backups, and that a retired one can still forge a store's objects.

## Who starts it

The first draft had the operator's request start the rotation. A restore of an older backup would then have put seeds under the retired key back on every disk, with only a warning.
So the leader rotates whenever every replica reports the same later key. Crashes, failovers and restores then need no rule of their own, and the command only reloads and waits.
Any replica can open a state at any step, so no interleaving needed a model; the simulator cuts the leader's power at 16 points of a rotation.

The state has no key, so it cannot check the leader's seeds, and a wrong one would destroy a signing key. The wrapping is deterministic, so each applier computes it again, and makes a differing decision fail its check.
Stopping the replica was rejected, since every replica would stop at that entry forever.

## Erasing

A checkpoint alone left the old seeds on the disk: the entry that created a key stays in the log's first segment, in spare files, and behind the write position of a recycled file.
So each replica copies the entries after its checkpoint to a new file and deletes all others. No file records that, so each process of a rotated ledger does it once, for the price of one checkpoint.

**Tests.** `key_encryption.rs` searches every file of every replica for the old wrapped seeds, before and after. `key_rotation.rs` does so in the simulator, and fails with an ordinary purge in place of the erasure, or if a new key keeps the first key's wrapping.
