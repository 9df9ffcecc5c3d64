# A restore stalled while a store was down after a generation

**Finder.** Two model-made tests of the restore tools, with three, five and six replicas. Release 0.5.0 has it too.

**Symptom.** Generation 1 ran on new stores, and the old ones still answered. A backup of generation 0 was restored while one new store was down. `recover` failed after 18 s, and the ledger stayed sealed after that store had returned.

**Cause.** An empty follower copies the coordinator's checkpoint, which is the backup's, and so names the old stores. A replica ignores such a placement once its log, or a peer's status, has a later epoch. The follower's log did not have the epoch's first entry yet, and a peer's status counts only while nothing commits. But the installation of the checkpoint counts as a commit.

So the follower adopted its head in the old stores, and 13 ms later its claimed head again. Each adoption begins an unconfirmed incarnation (H9). With one head unreachable, the rest were no quorum (H10).

**Options.** Ignoring the installation as a commit leaves a race with the leader's next status. The epoch of the replica's vote is no evidence, since a failed cold start can have claimed its head.

**Fix.** A placement also counts as replaced once the replica has heard a leader of a later epoch. Only a started epoch has a leader, and every catch-up begins with its message. There is no cost.

**Test.** `restores_a_backup_of_an_earlier_generation_while_a_store_is_down`, with the backup on one replica and on all.
