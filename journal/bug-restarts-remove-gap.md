# 64 restarts removed the evidence of a rollback

**Finder.** A model-made review of the limits, after [the gaps](bug-restore-hides-rollback.md) were added. No release had the bug in this form, since release 0.5.0 has no gaps.

**Symptom.** In the simulator, disks and stores went back, and the operator passed `--nothing-lost`. After 64 restarts of the replicas and one restore, the signer with the lost mark returned, and nothing sealed.

**Cause.** A set of gaps kept only its latest 64. The bound was called safe because a missing gap never seals falsely. That is only one of the two errors.

## Options

After a restore has dropped the entries, a mark is harmless exactly if it lies between two gaps. A signer can hold a mark of any age, so an exact answer needs every boundary.

| option | result |
|---|---|
| Remove the earliest gap | The model misses the rollback (`catches_removed_gap`). |
| Join the earliest gaps | The model seals falsely (`catches_joined_gaps`). |
| Treat a mark below the earliest kept gap as unknown | Rejected. If that stops only its signer, the others go on reusing leaves. If it stops the ledger, it is a false seal. |
| Refuse a restore from before the earliest kept gap | Rejected. A crash loop and then a restore, which is an ordinary sequence, would cost a generation. |
| Keep every gap, in a short encoding | Kept. |

## Fix and cost

No gap is removed. A position is stored as its difference from the previous one, with an index into a table of epochs and leaders. 10,000 restarts, a day and 100,000 entries apart, take at most 12 bytes each instead of up to 90.

That is a quarter of a key in the store record. A single replica that restarts and leads every 3 s adds about 350 kB a day (computed), and a bucket takes each write of the record whole.
A restore logs the gaps of its generation in one entry of at most 32 MiB. Beyond about a million gaps it is therefore refused, and a new generation is needed (computed). It never goes on without them.

## Tests

`keeps_a_gap_through_any_count_of_restarts` was a known issue. `seals_for_a_mark_that_was_jumped_over_before_many_restarts` runs the whole case in the simulator.
The model's `shows_limit_of_a_gap_that_no_record_holds` and `shows_limit_of_a_gap_that_an_old_release_drops` show the two ways in which a gap can still be missing.
