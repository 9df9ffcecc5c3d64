# A missing part of a backup's index was not reported

**Finder.** A model-made test of the backups' fixes.

**Symptom.** `cluster verify-backup` succeeded although an `access-*` object was missing, and a running continuous backup never wrote it again. `cluster restore --in-background` then copied everything first.

**Cause.** The verification ignored missing parts, since a live backup removes those of a replaced index. The backup listed the store only at its start.

**Fix.** The verification reads the list again, and reports a missing part that the list still names. Each run of the backup reads one byte of one object, in turn, and uploads a missing one. An incomplete copy can be replaced by any replica's index.

Listing the store in each run was rejected: an old backup has over 100,000 objects.

**Cost.** One request per run. With 10,000 parts and the default interval, a missing one can take 28 hours to be noticed.

**Tests.** `reports_a_missing_part_of_the_index_copy_and_writes_it_again` was a known issue. `running_backup_notices_each_missing_object_of_its_index` covers the running backup.
