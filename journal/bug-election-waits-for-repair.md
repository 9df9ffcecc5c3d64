# An election and a repair waited for each other

**Found by** simulator seed 80016844 at commit aa5c36d. The replica with the highest log had lost a record and its index, the second lagged but had that record, and the third had lost its data.
No leader was elected, and no seal was reported.

**Cause.** Before a restarted replica campaigns, its applier looks up each reported mark that is older than the log. That lookup was queued behind an entry that waited for the repair.
The lagging peer supplies a record only once it has caught up, which needs a leader.

**Fix.** The applier looks up a mark below its applied count at once, since no later entry changes the result. **Cost:** none.

**Test.** `elects_a_replica_whose_applier_waits_for_a_lagging_peer_s_record`.

## The mark's own record is damaged

**Found by** a model-made test of that fix on real processes. One bit flipped in a record of 4,096 entry hashes, which no other running replica had. A returning node's mark was among them,
so no leader was elected, that node never caught up, and a backup that ended there failed.

**Cause.** The lookup needed the whole record's checksum, and waited for a repair.

**Fix.** If the record is damaged, the lookup compares the mark with the 8 bytes at its position in the file. Damage produces a match with a probability of 2^-64, so a match proves the mark. **Cost:** none.

**No fix if those bytes are lost too.** A node of this history and one of a lost history then look the same. Treating the mark as unknown, like those that release 0.1.0 dropped, was rejected:
the leader would raise the signer's mark, or have the replica discard its data, which erases the only evidence of a reuse (R1).

Reading that code showed one more case. While the mark in a peer's seal was being looked up, the peer counted as having yielded to this history, so the leader could have it discard its own. The leader now waits for the result.

**Tests.** The simulator's `entry_hashes.rs`, and `history_that_met_a_third_one_never_counts_as_yielded`.
