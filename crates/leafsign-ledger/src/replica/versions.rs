//! Which cluster versions the replicas support, and whether this replica's history can run.

use leafsign_protocol::decode;

use super::Replica;
use crate::consensus::Log;
use crate::state::{Header, MIN_CLUSTER_VERSION};

impl Replica {
    /// Returns whether this replica's log ends below [`MIN_CLUSTER_VERSION`]. Such a replica votes,
    /// follows and copies, but never campaigns.
    pub(super) fn needs_migration(&self) -> bool {
        let (header, applied_count) = (&self.summary.header, self.summary.get_applied_count());
        !reaches_min_version(header, self.raft.get_log(), applied_count)
    }

    /// Returns the highest cluster version that every slot supports, if all answer.
    pub(super) fn find_common_version(&self) -> Option<u32> {
        let peer_count = self.peers.list_statuses(self.now.monotonic).count();
        (peer_count + 1 == usize::from(self.config.replica_count))
            .then(|| self.get_answering_version())
    }

    /// Returns the highest cluster version that every answering replica supports.
    pub(super) fn get_answering_version(&self) -> u32 {
        let statuses = self.peers.list_statuses(self.now.monotonic);
        let versions = statuses.map(|status| status.version.max_cluster_version);
        versions.fold(self.config.max_cluster_version, u32::min)
    }
}

/// `header` is the state after `applied_count` entries. It can precede the raise of the version, since
/// a replica applies the end of its log only once a leader has committed it.
fn reaches_min_version(header: &Header, log: &Log, applied_count: u64) -> bool {
    if header.cluster_version >= MIN_CLUSTER_VERSION {
        return true;
    }
    // A catch-up can replace the log before the state.
    let first_index = applied_count.clamp(log.get_first_index(), log.get_next_index());
    let mut payloads = log.iter_from(first_index).map(|entry| entry.get_payload());
    // A batch starts with its version, and no later batch has a lower one.
    let last_batch = payloads.rfind(|payload| !payload.is_empty());
    last_batch.and_then(|payload| decode(payload).ok()) >= Some(MIN_CLUSTER_VERSION)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::Entry;
    use crate::state::Batch;

    /// `None` in `batch_versions` is an entry without a batch.
    fn can_lead(applied_version: u32, batch_versions: &[Option<u32>]) -> bool {
        let mut log = Log::new(None, Default::default());
        for version in batch_versions {
            let batch = version.map(|version| Batch { version, ..Batch::default() }.encode());
            let payload = batch.unwrap_or_default();
            log.append(Entry::new(log.get_last(), Default::default(), 0, None, &payload));
        }
        let header = Header { cluster_version: applied_version, ..Header::default() };
        reaches_min_version(&header, &log, 0)
    }

    #[test]
    fn decides_by_the_last_batch_of_the_log() {
        assert!(can_lead(4, &[]) && can_lead(5, &[None]));
        assert!(can_lead(3, &[Some(3), Some(4), None]) && can_lead(0, &[Some(5)]));
        assert!(!can_lead(3, &[]) && !can_lead(2, &[Some(2), Some(3), None]) && !can_lead(0, &[]));
    }
}
