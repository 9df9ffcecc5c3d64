//! Routes the events of a rotation of the key-encryption key.

use leafsign_protocol::operator::KeyEncryptionStatus;

use super::maintenance::RotationEnd;
use super::messages::Request;
use super::requests::Proposer;
use super::{Action, Replica};
use crate::state::WrappingKeyId;
use crate::timing::NODE_TIMEOUT;
use crate::work::{LogTask, Task};

impl Replica {
    /// Returns the newest loaded key-encryption key, unless that is the first.
    pub(super) fn find_added_key(&self) -> Option<WrappingKeyId> {
        Some(self.config.key_encryption_key.get_newest_id()).filter(|id| id.number > 1)
    }

    /// Returns [`Self::find_added_key`] if every replica answers and has the same.
    pub(super) fn find_common_key(&self) -> Option<WrappingKeyId> {
        let own_key = self.find_added_key()?;
        let mut peers = self.peers.list_answering(self.now.monotonic);
        let is_common = self.list_missing_replicas().is_empty()
            && peers.all(|peer| peer.get_added_key() == Some(own_key));
        is_common.then_some(own_key)
    }

    pub(super) fn request_erasure_checkpoint(&mut self) {
        if let Some(end) = self.find_rotation_end()
            && self.is_serving()
            && self.eligibility.is_eligible()
            && self.log_erasure.request_checkpoint(self.now.monotonic, end)
        {
            self.propose(Proposer::Replica, Request::Checkpoint, None, NODE_TIMEOUT);
        }
    }

    /// The checkpoint file covers the entries before `next_index`.
    pub(super) fn erase_rotated_entries(&mut self, next_index: u64, actions: &mut Vec<Action>) {
        // The promotion removes the quarantined files first.
        if let Some(end) = self.find_rotation_end()
            && self.eligibility.is_eligible()
            && self.log_erasure.start_erasure(end, next_index)
        {
            actions.push(Action::Run(Task::Log(LogTask::Erase { next_index })));
        }
    }

    pub(super) fn describe_key_encryption(&self) -> KeyEncryptionStatus {
        let (newest, rotation) =
            (self.config.key_encryption_key.get_newest_id(), self.summary.header.key_rotation);
        KeyEncryptionStatus {
            key_count: newest.number,
            fingerprint: newest.fingerprint,
            wrapping_key_number: rotation
                .map_or(Some(1), |it| it.finished_index.map(|_| it.target.number)),
            is_disk_erased: rotation.is_none()
                || self.find_rotation_end().is_some_and(|end| self.log_erasure.is_erased(end)),
            has_quarantined_files: self.log_erasure.has_quarantined_files(),
        }
    }

    fn find_rotation_end(&self) -> Option<RotationEnd> {
        let index = self.summary.header.key_rotation?.finished_index?;
        Some(RotationEnd { install_count: self.summary.install_count, index })
    }
}
