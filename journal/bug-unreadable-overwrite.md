# Bug: a replica wrote over records that it could not read

## Problem

Model-made tests of the storage, on real processes, found two ways in which release 0.5.0 destroyed intact records:

- The first block of the last segment failed to read for 3 s. The next append wrote a header and zeros over that block. With the error on every replica, its bindings were gone.
- A segment had the valid header of another one, as after a misdirected write. The next append or repair truncated the whole file.

Both had one cause. `open_or_create_segment` took any failure to open a segment for its loss.

## Options

| option | why not |
|---|---|
| Retry the read before the write | A longer error has the same effect. |
| Pad a repair with zeros to whole blocks | That is the same bug in another place. |
| Keep a repair beside an unreadable block in memory | A restart loses it, although the replica has counted as a copy. |
| Skip such a repair | If the peers have only some of the block's records, the replica never gets those. |
| **Rename the file, and repair a copy** | It writes 32 MiB, and keeps the old file for a while. |

## Fix

- Only a missing segment is created. An unreadable header stays as it is, since no read or append needs it.
- `Segments::repair_at` writes over an unreadable block only if it has verified bytes for all of it. Otherwise the file becomes a *retained* segment, and a copy takes its name.
- The scrub repairs placeholders from the retained segments, and removes each once the archive has all its records.

The first attempt rewrote every foreign header, and left the decision to the records' checksums. `never_answers_wrongly_and_heals_completely` refuted that. If the whole file is another segment, its records from before release 0.4.0 are valid at any offset, and the header is the only evidence.
So the header is rewritten only if block hashes cover the file, or an anchored record near its end is valid at this offset. Otherwise reads fail as before, and a write retains the file.

## The other writes

| write | result |
|---|---|
| The removal of quarantined segments after a catch-up | The same mistake: a segment that was unreadable during the catch-up was deleted, although the copy had placeholders there. It is now retained. One damaged record in such a segment also no longer prevents the use of its neighbours. |
| Leaf hashes, and the Raft log | They stopped the replica instead. See [One bad block](bug-bad-block.md). |
| Indexes, checksums, the log's watermark | They are rewritten after a read error, and can be computed again. |
| A backup's pieces, pages and manifests | Each name has the hash of its content, so a write replaces only equal bytes. An unreadable manifest stops the removal of objects. |
| A block or a backup's piece that differs from an accepted prefix | The ledger's accepted bytes replace it. The copy that is kept for the operator is skipped if the old bytes are unreadable. This is unchanged. |

## Tests

`MemoryFileSystem::set_block_unreadable` fails partial writes as a file system does, and outlasts a power loss. `tests/archive/unreadable.rs` uses it, and stops the replacement of a segment at each step.
The simulator's `--archive-faults` makes blocks unreadable on up to all replicas, misdirects blocks, and stops a source during a copy. Every replica must have every record afterwards.

## The end of a retained segment

This is open. The simulator's seed 1003400340 with `--archive-faults` found it, and `known_issue_takes_the_last_records_from_a_retained_segment` shows it.

`repair_from_renamed` takes a lost range from a retained file only if that file also has a later record of the archive, which proves that both are of one history. At a segment's end there is none, and the bytes of the next segment read as zeros. The file is kept, so nothing is overwritten.

Reading those bytes from the archive's own next segment would make the proof compare the archive with itself. A fix needs another proof, such as the checksums of the spans. None was built.
