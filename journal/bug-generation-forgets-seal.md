# A generation forgot a seal in stores that it could not reach

**Finder.** A model-made review of the limits of release 0.5.0. Release 0.4.0 had noticed the returning stores.

**Symptom.** Two histories reused leaves, and the ledger sealed itself. A generation then started from an older backup while the sealed stores were down. The key was not suspect, and signed on after the stores had returned.

**Cause.** A generation reads only its configured stores, and only once.

## Options

| option | result |
|---|---|
| Refuse the generation until the old stores answer | Rejected. Lost stores are its purpose. |
| Suspect every key whenever an old store is unreachable | Rejected. Every loss of the stores would end all keys' trust. |
| Add them to the former stores of the upgrade | Rejected. The leader fences those, and the old generation may still run. |
| Log them, and let the leader read them (R7) | Kept. |

The first version read only the record's lost mark. A model-made test started the generation from a backup of the lost history, before anything had sealed. The leader now also compares the record's gaps with the restored positions (`suspects_the_keys_once_stores_return_that_have_jumped_over_the_data`).

Each store has the count of keys at the end of its own generation. With one count for all, the same test made a key of generation 1 suspect for a seal of generation 0.

A missing record does not end the reads, since it can return with its disk. A record that names further stores adds those, because the old history can have moved after the backup.

## Cost

The keys sign until the old store answers. The leader tries each unread store every few seconds until `cluster declare-destroyed`. Its log names them, and `cluster status` does not.
Cluster version 6 gets two decisions.

## Tests

`suspects_the_keys_once_the_sealed_stores_return` was a known issue, and also runs with the mutant `IgnoresUnreadStores`. `reads_the_sealed_stores_after_a_restore_and_suspects_no_later_key` adds a restore and a restart.
The model is `model/unread_stores.rs`. It has one move, two later generations, restores from a backup of any age, and stores that fail or lose their record for a while. It found no violation, and each of its six mutants has a counterexample. It has no gaps, and no seal that is written after the leader's read.
