# A new replica reported a seal during a partition

**Finder.** Seed 800003812 of the simulator, with `--member-changes`. It was first taken for the simulator's error.

**Symptom.** During `cluster apply`, a new replica that was cut off with most replicas of its file reported that the ledger was sealed, and advised a restore.

**Cause.** A majority of the configured replicas may start a generation, so it counts as a group without a leader. The diagnosis then found too few disks.

**Fix.** If the replicas that answer are a majority only of the file, that is an outage, unless a node shows a loss or the stores are empty. They can still start a generation. To count only the logged replicas would have prevented that, after a restore of data from before a change.

**Test.** `reports_no_seal_on_a_new_replica_that_is_cut_off` was a known issue.
