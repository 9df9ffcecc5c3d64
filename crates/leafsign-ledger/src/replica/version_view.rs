//! Which formats a replica may write, by the cluster versions of its applied state and its log.

use leafsign_protocol::decode;

use crate::consensus::{Entry, Log};
use crate::disk::find_log_version;
use crate::state::{Header, MIN_CLUSTER_VERSION};

pub struct VersionView<'a> {
    /// Of the state after `applied_count` entries.
    pub header: &'a Header,
    pub log: &'a Log,
    pub applied_count: u64,
    pub commit_count: u64,
}

impl VersionView<'_> {
    /// Returns whether the log ends below [`MIN_CLUSTER_VERSION`]. Such a replica votes, follows and
    /// copies, but never campaigns.
    pub fn needs_migration(&self) -> bool {
        self.find_log_version() < MIN_CLUSTER_VERSION
    }

    /// The applied state can have version 4 only because a lost record blocks the entries before the raise.
    pub fn is_version_5_committed(&self) -> bool {
        let entries = self.log.iter_from(self.applied_count);
        let mut committed =
            entries.take_while(|entry| entry.mark.position.index < self.commit_count);
        // A batch starts with its version.
        let has_version_5 =
            |entry: &Entry| decode::<u32>(entry.get_payload()).is_ok_and(|it| it >= 5);
        self.header.has_version_5() || committed.any(has_version_5)
    }

    /// Returns whether a record that is lost with its index gets a placeholder, which release 0.4.0
    /// cannot decode. A migration needs one to replay the log, and no earlier release opens its disks (M1).
    /// `answering_version` is the highest cluster version that every answering replica supports.
    pub fn allows_unknown_placeholders(&self, answering_version: u32) -> bool {
        let is_migrating =
            !self.header.has_version_4() && self.find_log_version() != MIN_CLUSTER_VERSION;
        self.is_version_5_committed() || (is_migrating && answering_version >= 5)
    }

    fn find_log_version(&self) -> u32 {
        find_log_version(self.header, self.log, self.applied_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::Batch;

    #[test]
    fn allows_placeholders_only_where_release_0_4_0_cannot_read_them() {
        // The applied version, that of the log's only entry, the commit count and the answering version.
        for (case @ (cluster_version, version, commit_count, answering_version), expected) in [
            ((5, 5, 0, 5), true),
            ((4, 5, 1, 4), true),
            ((4, 5, 0, 5), false),
            ((4, 4, 1, 5), false),
            ((3, 3, 1, 5), true),
            ((3, 3, 1, 4), false),
            ((3, 4, 1, 5), false),
        ] {
            let mut log = Log::new(None, Default::default());
            let payload = Batch { version, ..Batch::default() }.encode();
            log.append(Entry::new(None, Default::default(), 0, None, &payload));
            let header = &Header { cluster_version, ..Header::default() };
            let view = VersionView { header, log: &log, applied_count: 0, commit_count };
            assert_eq!(view.allows_unknown_placeholders(answering_version), expected, "{case:?}");
        }
    }
}
