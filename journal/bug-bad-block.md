# Bug: one bad block stopped a replica at every start

Model-made tests of the storage found these on real processes, most of them with btrfs, which reports a flipped bit as a read error.

| block | what happened | fix | test |
|---|---|---|---|
| In the archive, where a checksum's span starts | The repair wrote a part of the block. The file system must read the rest, so the write failed, and the replica exited. | The repair [retains the file, and writes to a copy](bug-unreadable-overwrite.md). | `repairs_each_block_that_stays_unreadable` |
| In a file of leaf hashes | The same, when the replica stored a fetched slice. | The file is renamed, and reads try it after the new one. | `writes_a_slice_beside_an_unreadable_block_and_keeps_its_other_slices` |
| In the log, before the checkpoint | The start read each file whole, and quarantined the directory. With one such block on each replica, no history was left. | The start reads by blocks, and needs only those that hold the entries after the checkpoint, or show their end. | `skips_an_unreadable_block_only_if_it_has_no_needed_record` |
| Another file's header, misdirected | All documents share one magic, so its version looked like a later release's, and the replica exited. | Only `metadata` and `checkpoint` decide the release. A segment's header must also match in every other field. | `takes_a_document_of_another_kind_as_manifest_for_damage`, `append_keeps_the_records_behind_a_misdirected_header` |
| A record that both sources of a partial copy lack | The copy needed the run's whole table of requests for the placeholder, and fetched 256 KiB of it per attempt. | It takes the placeholder that its peers have created, unless that hides a valid record. | `takes_the_placeholder_of_a_lost_record_without_fetching_its_run` |

## Options that were rejected

- **Treating an unreadable log block as corrupt bytes.** After a power loss the watermark can be old. A temporary error in the last synced entries would then pass as a torn tail.
- **Deleting the file of leaf hashes.** Its other slices may be the only copy of a faulty builder's hashes.
- **Fetching the whole table of requests at once.** That of a full run has gigabytes, and the lookups would wait behind it.

## A related bug

The leader built trees in advance by its own free space alone, which filled smaller disks of its followers. Each replica now reports whether it has spare space, and building needs that on all that answer (`builds_no_tree_in_advance_while_a_follower_lacks_spare_space`).
