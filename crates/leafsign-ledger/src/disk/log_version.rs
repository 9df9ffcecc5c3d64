//! Whether a history needs the migration.

use leafsign_protocol::decode;

use crate::consensus::Log;
use crate::state::{Header, MIN_CLUSTER_VERSION};

/// Returns the cluster version at the end of `log`, or that of `header` once it needs no migration.
///
/// `header` is the state after `applied_count` entries. It can precede the raise of the version, since
/// a replica applies the end of its log only once a leader has committed it.
pub fn find_log_version(header: &Header, log: &Log, applied_count: u64) -> u32 {
    if header.cluster_version >= MIN_CLUSTER_VERSION {
        return header.cluster_version;
    }
    // A catch-up can replace the log before the state.
    let first_index = applied_count.clamp(log.get_first_index(), log.get_next_index());
    let mut payloads = log.iter_from(first_index).map(|entry| entry.get_payload());
    // A batch starts with its version, and no later batch has a lower one.
    let last_batch = payloads.rfind(|payload| !payload.is_empty());
    last_batch.and_then(|payload| decode(payload).ok()).unwrap_or(header.cluster_version)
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
        find_log_version(&header, &log, 0) >= MIN_CLUSTER_VERSION
    }

    #[test]
    fn decides_by_the_last_batch_of_the_log() {
        assert!(can_lead(4, &[]) && can_lead(5, &[None]));
        assert!(can_lead(3, &[Some(3), Some(4), None]) && can_lead(0, &[Some(5)]));
        assert!(!can_lead(3, &[]) && !can_lead(2, &[Some(2), Some(3), None]) && !can_lead(0, &[]));
    }
}
