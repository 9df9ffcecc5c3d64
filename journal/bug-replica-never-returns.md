# A replica never came back

Model-made tests of release 0.3.0 found these cases on real processes.

| how it showed | cause | fix |
|---|---|---|
| A damaged replica on a disk that was 70% full exited with ENOSPC at every start. | The quarantine stayed whole until the copy had finished. | When space is short, the copy removes quarantined indexes, and each quarantined segment whose bytes it has received. If the copy is dropped, those segments move back. |
| One block of the log, a small file or the archive's end that read with EIO stopped every start. | Only a wrong checksum counted as damage. | An unreadable file quarantines the directory, and an unreadable watermark is removed. A start reads the archive's last block. |
| An empty replica stayed empty beside three healthy peers. | Its nearest source hung. The catch-up gave up at its first timeout, and the next one chose the same source. | A catch-up tries every ready peer before it gives up. |
| A replica on a disk from before a move could not vote once the retired stores were offline. | It looked for its head only where its own state named it. | While it commits nothing and a peer has applied a later move, it starts from the configured stores, as an empty replica does. |
| Refused requests, even without a valid token, grew a full ledger by up to 225 MiB a day. | The archive keeps 8 bytes of each entry's hash. | A full ledger appends at most 10 entries a second, which is 7 MB a day. |
| A replica on a disk of an earlier bootstrap waited for ever, and the status blamed a store. | Nothing compared its cluster with its peers'. | It exits, and names both clusters. It keeps the data, which may be the only copy. |

A read can fail for a short time, and on every replica. So a quarantine is no longer final: until a peer has supplied a history, each start tries the quarantined files again.

Reading the code showed two more places where one failed read destroyed data:

- A write to a segment whose header was unreadable created the file again, empty. It now rewrites only the first block.
- A backup removed the generation of an unreadable manifest or checkpoint. It now keeps it, and deletes nothing while a manifest is unreadable.

## Cost

A request to a full ledger takes up to 100 ms longer. Its growth is bounded, not stopped: without those hashes, no mark of that time could reveal a rollback.
A refusal without an entry would stop it, and was rejected on paper. The entry proves that the refusing leader is current, and its index makes the refusal final across an election ([I11](bug-late-copy-undoes-change.md)).
Without it, a delayed copy could spend a leaf after its caller got 403, which is worse than the growth. Retries would still need entries. At 7 MB a day, the default `min_free_bytes` lasts 77 days of a constant flood, during which the ledger signs nothing new.

One bad sector in the log or in the archive's last block costs a whole copy. A backup with an unreadable manifest grows, with a warning, until an operator deletes that file.

## Tests

`disk/tests.rs`, the tests of `recovery/catch_up.rs`, `keeps_a_generation_through_a_transient_read_error`, the two `unreadable` tests of `storage/tests/archive/damage.rs`,
the simulator's `replica_on_a_disk_from_before_a_move_votes_without_the_retired_stores`,
and on real processes `replica_refuses_the_data_of_another_bootstrap` and `full_disks_refuse_new_requests_and_still_answer_retries`.
