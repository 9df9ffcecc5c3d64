//! Which cluster versions the replicas support, and whether this replica's history can run.

use super::Replica;
use crate::disk::find_log_version;
use crate::state::MIN_CLUSTER_VERSION;

impl Replica {
    /// Returns whether this replica's log ends below [`MIN_CLUSTER_VERSION`]. Such a replica votes,
    /// follows and copies, but never campaigns.
    pub(super) fn needs_migration(&self) -> bool {
        let (header, applied_count) = (&self.summary.header, self.summary.get_applied_count());
        find_log_version(header, self.raft.get_log(), applied_count) < MIN_CLUSTER_VERSION
    }

    /// Returns the highest cluster version that every slot supports, if all answer.
    pub(super) fn find_common_version(&self) -> Option<u32> {
        self.list_missing_replicas().is_empty().then(|| self.get_answering_version())
    }

    /// Returns the highest cluster version that every answering replica supports.
    pub(super) fn get_answering_version(&self) -> u32 {
        let statuses = self.peers.list_statuses(self.now.monotonic);
        let versions = statuses.map(|status| status.version.max_cluster_version);
        versions.fold(self.config.max_cluster_version, u32::min)
    }
}
