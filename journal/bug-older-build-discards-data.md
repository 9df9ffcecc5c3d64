# An older build discarded every replica's data

Found by a model-made test of the operator's tools, on release 0.3.0.

**How it showed.** The cluster version rose from 2 to 3. Before the next checkpoint, 0.2.0 was started on the replicas again. Each logged a
decoding error, renamed its files to `damaged-*`, and started empty. The status then advised a bootstrap or a restore, which changed 173 of 290 retries in one run.

**Cause.** The leader fixed an entry's version when it opened the entry. The entry that raised the version therefore had the old one, and held
decisions of the new one. The older build passed its version check, failed to decode the rest, and took that for a damaged disk.

**Fix.**

- An entry gets its version when it is encoded, after its last decision. The older build then refuses it by its first byte, and exits.
- An entry that matches its hash and cannot be decoded is no longer damage. Every replica has the same bytes, so discarding them repairs nothing.
  The replica exits, and keeps its files. This protects a return to this build from a later one.

A new version of the `metadata` file was rejected: it must be written between the leader's decision and each follower's append, and a replica could
not return to the older build if that entry was then replaced.

**Cost.** None.

**Tests.** `return_to_0_2_just_after_the_version_rises_keeps_the_data` and its twin for 0.3.0 run the released binaries;
only the first fails without the fix, since the entry that starts version 4 held no new decision in that run.
`release_0_3_can_return_until_the_version_rises` covers the time before. The simulator checks the version of every entry that raises it.
