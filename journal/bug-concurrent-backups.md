# Two backups in one bucket damaged each other, and a lost index list went unreported

## Two writers

**Finder.** A model-made reading of the backup code of release 0.5.0.

**Symptom.** A directory is locked, but a bucket is not. In a test of all 70 interleavings of two runs, both reported the same restore point number, and that number then restored the shorter archive.
By reading, a run could also remove the objects that the other one had uploaded but not yet committed.

| option | result |
|---|---|
| A lock object with a lease | Rejected. After a crash the next backup waits for the lease, a slow upload can lose it, and it needs conditional writes and overwrites, which a backup's bucket need not allow. |
| Remove only old objects | Rejected. It needs the bucket's clock, and leaves the equal numbers. |
| Write the manifest, list the manifests, and withdraw on a conflict | Kept. It needs only a consistent listing. |

Of two overlapping runs, at least one sees the other's manifest. Only a run that has seen none removes objects. If both withdraw, both retry.
A single backup reads every object first, which can take hours beside a continuous one. So it opens the backup again after that pass, and its retries keep the result.

A model-made test of the first version found three faults:

- The pass took the other writer's expired objects for damage, and each retry uploaded them again. Each longer copy also reset the count of attempts, so the run never ended. Only damage that a restore point still needs is now kept, and a conflict is no progress.
- Two runs that get the same checkpoint write the same manifest, so a withdrawal removed a restore point that the other had reported. A manifest now stays if a later one continues it.
- Without `s3:DeleteObject`, `access-unfinished` stayed for good. It is now overwritten instead.

**Cost.** One short listing per run. A single backup fails after three conflicts in a row. The copy of the index is not serialized; two writers can remove each other's parts, which `verify-backup` reports and a later run replaces.

**Test.** `every_committed_restore_point_survives_any_interleaving_of_two_writers`

## A lost `access-list`

**Finder.** A model-made test of the fix for [a missing part of the index](bug-missing-index-part.md).

**Cause.** `verify-backup` took a missing or damaged list for a backup without a copy of the index. Parts without a list are also the normal state during the first upload, which can take many runs.

**Fix.** The writer creates `access-unfinished` before the first part, and removes it after the first list. Parts with neither object are reported. An empty first list would need no second object, but release 0.5.0 would read it as an index.

**Test.** `reports_a_lost_list_but_no_unfinished_first_copy`
