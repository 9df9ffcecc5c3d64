# A replica returned late after very many small trees were built

**Found by** a model-made run of the fault schedule on separate machines, in one run of four. Release 0.5.0 was not tried.

**How it showed.** The leader lost power 4.5 minutes after 10,000 small keys were created, and voted again only 129 s after its restart. No request failed.
Its last checkpoint was five minutes old, and its directory had 269,942 files of leaf hashes. [The run](where-the-time-goes.md#a-fourth-schedule-the-leader-returned-after-two-minutes) has the samples.

**Cause.** A checkpoint called `fdatasync` for each new file, one after another. So it took minutes, and a restart replayed all entries since the previous one. The end of the catch-up then synced the replayed files again, on the applier.

**Options.** These are the times to sync 10,000 new files of 1 KB, in two runs of a script on ext4. The machine had 32 cores and a load of about 80.

| option | seconds | |
|---|---|---|
| One `fdatasync` after another | 5.5, 7.4 | That is 150 to 200 s for 270,000 files, which fits the run. |
| The same on 32 threads | 1.5, 1.8 | It still needs one write per file, on a disk that may limit their rate. |
| **One `syncfs`** | 2.8, 0.4 | It also writes what other programs have left on that file system. |

One file for many trees would also save the files' creation, but needs a new format and a compaction.

**Fix.** Above 1,024 new files, a checkpoint calls `syncfs`. Before Linux 5.8, that call reports no failed write. The files have checksums, and a replica fetches a damaged one again.

**Not verified.** The run was not repeated.

**Tests.** `syncs_thousands_of_new_files_without_a_call_for_each` would also pass without any sync. So `calls_syncfs_for_thousands_of_files_and_returns_its_error` checks the system call, and `keeps_thousands_of_synced_files_after_a_power_loss` checks on the in-memory file system that every new file is synced.
