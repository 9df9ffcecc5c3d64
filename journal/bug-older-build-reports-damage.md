# An older build reported healthy archives as damaged

**Found by** a model-made test of the upgrade from 0.3.0, on real processes.

**How it showed.** At cluster version 4, a replica of 0.3.0 that needed a catch-up never exited, and logged "the source's archive has a damaged record" 134 times in 20 s. A backup by 0.3.0 failed with the same false damage.

**Cause.** That release decodes a checkpoint's version only after it has copied the archive, and anchored records fail its checksum.

**Fix.** The state records where the unanchored records end. A peer with a wire version below 5 gets a checkpoint whose archive ends there, and whose state is only the version. It then exits with its own version error.
A shorter archive would make it discard its data as diverged. A backup with such a wire version is refused with the cause.
The peer's status cannot replace the wire version: a new process can ask before its first status arrives.

**Cost.** One integer in the checkpoint. The older replica first copies the records from before version 4, beyond its own checkpoint. A continuous backup of 0.3.0 retries every refusal, so it prints the cause, and does not exit.

**Tests.** `replica_of_0_3_that_needs_a_catch_up_exits_with_the_version_error` and `backup_by_0_3_fails_with_the_cluster_version`.
