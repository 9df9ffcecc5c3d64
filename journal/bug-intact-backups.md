# An intact backup could not be restored, or was never finished

Model-made tests of the restore tools and of the outside services found the first three cases in release 0.5.0. They found the last two by reading.

## One unreadable object of a bucket

**How it showed.** MinIO answered each read of one damaged object with an error. `cluster backup` then added no restore point. If the object was any manifest, every restore failed too.

**Cause.** The backup handles an unreadable object, but recognised only the `EIO` of a directory.

**The fix.** An object is unreadable if its read fails twice, with all retries, and the bucket serves another object after each failure. Treating every failed read as damage would take an outage for it.

**Test.** `one_unreadable_object_of_a_bucket_blocks_no_other_restore_point`

## A restore point that expired during its verification

**How it showed.** `verify-backup` and `cluster restore` called a continuous backup corrupt if they took over 10 minutes.

**Cause.** They read the pieces of the last segment last. The writer had merged those by then, and had removed them with their restore point.

**The fix.** They read those pieces first, which takes up to 32 MiB of memory. A lock would not work on read-only media or in a bucket.

**Test.** `restores_a_restore_point_that_expires_while_it_is_read`

## A copy that started again from zero

**How it showed.** With a restart of one replica every 9 s, a first backup of 49 s had no restore point after 110 s.

**Cause.** Each attempt continued after the latest manifest, and removed all other pieces.

**The fix.** The process keeps the pieces of a failed attempt, with the mark of its checkpoint. The next attempt continues if its own checkpoint contains that mark. Without that check, pieces from before a restore would enter the new history's restore point.
A single backup now counts only the attempts that copy nothing. A new process still starts after the latest manifest.

**Tests.** `continues_after_the_records_of_a_failed_attempt`, `starts_again_if_another_writer_has_changed_the_backup`

## A run without `--keep-days`

**Cause.** Each run applied its own option. So one manual backup removed the restore points that the continuous one had kept for longer than 30 days.

**The fix.** Each manifest records the count of days, and a run without the option takes it. For a backup of release 0.5.0, it infers the count from the restore points that the default would have removed.

**Test.** `keeps_the_retention_of_earlier_runs_unless_a_run_names_another`

## An `authority/` from before a rotation

**Cause.** After the loss of the whole output directory, `cluster init` has nothing to compare the offline copy with. The runbook then copied its outdated key files over the replicas' only current ones.

**The fix.** The runbook takes the longer file from a replica, and no longer copies a key file onto one. No test runs those steps.
