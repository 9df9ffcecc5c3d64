//! Which cluster versions the replicas support, and whether this replica's history can run.

use leafsign_protocol::operator::{OperatorReply, PartialCheckpoint};

use super::Replica;
use super::recovery::CatchUp;
use super::version_view::VersionView;

impl Replica {
    /// Ends the archive of a checkpoint for release 0.4.0 before the records that it would take for damage.
    ///
    /// That release checks the state's version only after it has copied the archive. It then exits with
    /// that error, and installs nothing. `sequence` is that of its request.
    pub(super) fn hide_unreadable_records(&self, sequence: u64, reply: &mut OperatorReply) {
        if let OperatorReply::Checkpoint(checkpoint)
        | OperatorReply::PartialCheckpoint(PartialCheckpoint { checkpoint, .. }) = reply
            && self.summary.header.has_version_5()
            && sequence & CatchUp::COMPACT_RECORDS_BIT == 0
        {
            let readable_len = self.summary.header.version_4_archive_len;
            checkpoint.archive_len = checkpoint.archive_len.min(readable_len);
        }
    }

    pub(super) fn create_version_view(&self) -> VersionView<'_> {
        VersionView {
            header: &self.summary.header,
            log: self.raft.get_log(),
            applied_count: self.summary.get_applied_count(),
            commit_count: self.raft.get_commit_count(),
        }
    }

    pub(super) fn needs_migration(&self) -> bool {
        self.create_version_view().needs_migration()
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
