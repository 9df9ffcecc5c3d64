# An election and a repair waited for each other

**Found by** simulator seed 80016844 at commit aa5c36d. The replica with the highest log had lost a record and its index, the second lagged but had that record, and the third had lost its data.
No leader was elected, and no seal was reported.

**Cause.** Before a restarted replica campaigns, its applier looks up each reported mark that is older than the log. That lookup was queued behind an entry that waited for the repair.
The lagging peer supplies a record only once it has caught up, which needs a leader.

**Fix.** The applier looks up a mark below its applied count at once, since no later entry changes the result. **Cost:** none.

**Test.** `elects_a_replica_whose_applier_waits_for_a_lagging_peer_s_record`.
