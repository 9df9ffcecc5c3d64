# A record that no replica had stopped catch-ups and restores

Model-made tests found these cases on real processes: the first two in release 0.3.0, and the others after [its first fix](bug-replica-discards-only-copy.md).

| how it showed | cause |
|---|---|
| A restore from a disk with one flipped bit never ended, and no empty replica caught up. | A copy accepted only valid records. |
| After a restart with such a record among the latest 8 MiB, a replica bound nothing. | Only its memory had known that record's request ID. |
| A replica that a restore had abandoned returned, and truncated the only intact copy of the record. | Discarding a history deleted its archive at once. |
| A lost record of leaf hashes stopped its key. | Those hashes were only read. |
| A lost summary or certificate stopped its key, and any lost record stopped all later backups. | Those records were only read, and a backup refused placeholders. |
| `audit export` over a lost record reported a timeout. | The replica declined the search without a cause. |
| The first batch that retried lost bindings took 33 s. | A record counted as lost only after one more request, of which each second had one. |
| In the simulator, seed 2127 at commit 449d324, four replicas repeated their copy for ever. | Their archives ended inside a placeholder of the only source, which replaced several records. |

The simulator hid the first case: its operator erased such disks.

## Fix

Once every peer has failed to supply a record, the replica overlays it in memory with a *placeholder* of the same length, and changes no file. Indexing and copies then pass it.
A placeholder holds the hash of its binding's request, from the index, so every replica that copies it still refuses that retry. Each checkpoint saves the hashes of the records that have no run yet.
Placeholders end where the index knows a record's start, so no chunk's end moves. A replica keeps asking for the real records.

A discarded history's segments are renamed, and stay until the promotion. Before a copy is installed, they and any quarantine replace its placeholders, if a later record shows the same history.
A copy whose chunks are invalid asks for verified records, and gets the rest of the placeholder. That has no request, since only a placeholder's first record can be a binding.

A backup stores placeholders, lists them in its manifest, says so, and asks for their records in every run.

Damaged leaf hashes are computed from the seed, and subtree roots from the stored leaf hashes. A certificate is signed again only over such roots, which gives the same bytes.
Roots from the seed are used only if they match the certificate or the public key.

## Rejected

- **Skip the record.** The copy would treat its retry as new, and spend a second leaf.
- **Overwrite the damaged bytes.** A read can fail only for a while, and a write to part of a bad sector fails.
- **Sign a lost certificate again, over roots from the seed.** If a builder was faulty, the top leaf would sign two roots.

## Cost

Each checkpoint writes one more file, with about 13 bytes per binding of the latest chunk (computed). A placeholder in a run needs one read of that run's table of requests.
Each backup reads its placeholders' ranges again. A lost top summary costs one build of that tree per process.

## What is left

- A key stops at a lower tree without a certificate whose roots and leaf hashes are lost; trees above height 15 store no leaf hashes. Skipping that tree was not tried.
  The simulator counts that as `TreeRecordLost`, and still requires every replica to be ready.
- A search that could match a lost record gets 503, since an answer without it could be wrong.
- Renamed segments repair no placeholder that is the last record of the shared history, and the promotion then removes them.
- If the record's index is lost too, no placeholder is made, as any request could be in it.

## Tests

`storage/tests/archive/placeholders.rs`, the simulator's `damage.rs`, `finds_all_lost_records_in_one_step`, and the tests of `cluster/archive.rs` with `no_replica_has` in their names.
