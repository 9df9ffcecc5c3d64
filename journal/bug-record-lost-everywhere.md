# A record that no replica had stopped catch-ups and restores

Model-made tests found these cases on real processes: the first two in release 0.3.0, and the others after [its first fix](bug-replica-discards-only-copy.md).

| how it showed | cause |
|---|---|
| A restore from a disk with one flipped bit never ended, and no empty replica caught up. | A copy accepted only valid records. |
| After a restart with such a record among the latest 8 MiB, a replica bound nothing. | Only its memory had known that record's request ID. |
| A replica that a restore had abandoned returned, and truncated the only intact copy of the record. | Discarding a history deleted its archive at once. |
| A lost record of leaf hashes stopped its key. | Those hashes were only read. |

The simulator hid the first case: its operator erased such disks.

## Fix

Once every peer has failed to supply a record, the replica overlays it in memory with a *placeholder* of the same length, and changes no file. Indexing and copies then pass it.
A placeholder holds the hash of its binding's request, from the index, so every replica that copies it still refuses that retry. Each checkpoint saves the hashes of the records that have no run yet.
Placeholders end where the index knows a record's start, so no chunk's end moves. A replica keeps asking for the real records.

A discarded history's segments are renamed, and stay until the promotion. Before a copy is installed, they and any quarantine replace its placeholders, if a later record shows the same history.
Damaged leaf hashes are computed again.

## Rejected

- **Skip the record.** The copy would treat its retry as new, and spend a second leaf.
- **Overwrite the damaged bytes.** A read can fail only for a while, and a write to part of a bad sector fails.
- **Sign a lost certificate again.** If its summary is lost too and a builder was faulty, the top leaf would sign two roots.

## Cost

Each checkpoint writes one more file, with about 13 bytes per binding of the latest chunk (computed). A placeholder in a run needs one read of that run's table of requests.

## What is left

- A key cannot sign with a tree whose summary or certificate is lost. The simulator counts that as `TreeRecordLost`, and still requires every replica to be ready.
- A search that could match a lost record gets 503, and no backup passes one.
- Renamed segments repair no placeholder that is the last record of the shared history, and the promotion then removes them.
- If the record's index is lost too, no placeholder is made, as any request could be in it.

## Tests

`storage/tests/archive/placeholders.rs`, and the simulator's `damage.rs`.
