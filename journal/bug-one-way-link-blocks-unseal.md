# One replica with a one-way link kept a healthy majority from being unsealed

**Found by** a model-made test of network faults on release 0.5.0.

**How it showed.** A firewall dropped the connections to one of three replicas, but not those from it. The cluster signed. After a restart of every node the status stayed `unavailable`, and `recover --nothing-lost` timed out. With both directions cut, it succeeded.

**Cause.** A seal is final only once every answering peer has echoed a later report, since an older status can miss a commit. A peer that receives nothing never does.

**Fix.** In an outage, a peer whose echo has not changed for `max_pause_ms` counts as missing: in the diagnosis, in the wait for the echoes, and in the choice of the coordinator.
Its marks remain evidence of a loss, and its higher log still refuses a restore. Dropping it from the answering peers everywhere would have been shorter, but the leader would then have ignored its marks.

**Cost.** None. Beside such a replica, the seal comes `max_pause_ms` after the restart, as it does beside a stopped one.

**Tests.** `unseals_a_majority_beside_a_replica_that_receives_nothing` and `refuses_to_recover_without_the_higher_log_of_a_replica_that_receives_nothing`.
