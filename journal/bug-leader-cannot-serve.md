# A leader that could not serve kept leading

**Found by** model-made tests of disks, snapshots, stores and networks. Signing stopped for as long as each fault lasted, often with the status `ready`:

- The leader's disk hung, or a lookup waited for the rebuild of an index.
- A clone of the leader booted beside it with an old clock.
- No signer reached the leader, which alone assigns tree jobs.
- One store was empty, and the leader could not reach a second one.

A follower whose `fsync` hung also stayed `ready`, so a rolling restart went on and stopped signing.

**Cause.** A replica was healthy unless a peer was ahead of it, and no peer gets ahead of a leader that appends nothing.
The clone's status reports replaced the leader's, and the followers dropped appends for the clone's clock.

**Fix.** Each replica measures how long its log writer, its applier and, as the leader, its commits have had work without finishing any.
After 1.6 s, or 4.8 s for the commit, that is a *stall*: the replica is not ready, and says why. An overloaded stage keeps finishing work, so it never stalls.

A leader hands over if it stalls, lacks a majority of usable stores or hears no signer, but only to a peer without that fault.
The first fix required a ready peer. A model-made test found that none stays ready if the fault stops the commits: beside a restarted follower, or one whose link is cut. A peer now reports whether it could lead, and must hold the commits.
For a stall, its own must be twice as long as the peer's second longest in the last minute. The longest was rejected: three unrelated rebuilds then paused signing for 8 s. So a fault of all replicas causes at most one handover per replica, and one that follows the leadership backs off.
A frame with a correct time is always accepted, and a report with a wrong time does not replace a recent correct one.

A deadline after which the leader resigns was rejected: with slow stores or disks everywhere, it would hold elections for ever.
So was 1.6 s for the commit: one long entry on a slow link then caused handovers, and crossed the link again.

**Cost.** A stalled leader pauses signing for about 2 s (5 s if only its commits stall), and for up to 60 s if every peer has just had two long stalls. An idle replica notices a hung disk only at the next entry, within 4 s.
The status names a replica's wrong clock 1.5 s later.

**Tests.** The simulator's `unhealthy_leaders`, and its random faults `StallWorkers` and `DiskWithOldClock`; `names_a_stalled_replica`.
`stalled_leader_hands_over_beside_a_restarted_follower` and `leader_that_cannot_acknowledge_hands_over_to_its_only_linked_follower` fail with the first fix.
