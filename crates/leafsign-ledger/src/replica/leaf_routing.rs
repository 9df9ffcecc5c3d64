//! Routes the events of the leaf hashes outside the archive.

use bytes::Bytes;
use leafsign_protocol::operator::LeafHashStatus;
use leafsign_protocol::{Priority, Slot, TreeId};

use super::maintenance::ArchiveVersion;
use super::messages::PeerMessage;
use super::{Action, Replica};
use crate::state::SliceId;
use crate::work::{ApplyTask, LeafOutput, LeafTask, Read, Task};

impl Replica {
    /// Starts the review, the check and the fetches that are due.
    pub(super) fn poll_leaf_hashes(&mut self, actions: &mut Vec<Action>) {
        if !self.is_replicating() || !self.summary.header.has_version_5() {
            return;
        }
        let (now, archive_len) = (self.now.monotonic, self.summary.archive_len);
        let peers = self.peers.list_repair_sources(now);
        self.leaf_reviews.update_sources(self.get_archive_version(), &peers);
        for (peer, slice) in self.leaf_reviews.fetches.take_requests(now, &peers) {
            self.send_to_peer(peer, Priority::Log, PeerMessage::FetchLeafHashes(slice), actions);
        }
        let review = self.leaf_reviews.start_task(now, archive_len);
        let check = self.get_leader().and_then(|leader| leader.start_leaf_check(archive_len));
        for task in review.into_iter().chain(check) {
            self.jobs.add_job(task.get_queue_kind());
            actions.push(Action::Run(Task::Apply(ApplyTask::Read(Read::LeafHashes(task.into())))));
        }
    }

    pub(super) fn handle_leaf_output(&mut self, output: LeafOutput, actions: &mut Vec<Action>) {
        match output {
            LeafOutput::Checked(checks) => {
                if let Some(leader) = self.get_leader() {
                    leader.finish_leaf_check(checks);
                }
            }
            LeafOutput::Reviewed(review) => {
                self.leaf_reviews.finish_review(self.now.monotonic, review)
            }
            LeafOutput::Verified { missing } => self.leaf_reviews.finish_verification(missing),
            LeafOutput::ReviewedTree { missing } => {
                self.leaf_reviews.fetches.add_urgent_slices(missing)
            }
            LeafOutput::Received { peer, slice, is_stored } => {
                self.leaf_reviews.fetches.finish_request(self.now.monotonic, peer, slice, is_stored)
            }
            LeafOutput::Read { peer, slice, leaf_hashes } => {
                let message = PeerMessage::LeafHashes { slice, leaf_hashes };
                return self.send_to_peer(peer, Priority::Bulk, message, actions);
            }
        }
        self.poll_leaf_hashes(actions);
    }

    pub(super) fn describe_leaf_hashes(&self) -> Option<LeafHashStatus> {
        let has_files = self.summary.header.has_version_5();
        has_files.then(|| self.leaf_reviews.get_status(self.get_archive_version()))
    }

    fn get_archive_version(&self) -> ArchiveVersion {
        ArchiveVersion { install_count: self.summary.install_count, is_partial: self.is_partial() }
    }

    /// Fetches the missing hashes of a tree for which a signer waits, before those of a pass.
    pub(super) fn fetch_awaited_tree(&mut self, tree_id: TreeId, actions: &mut Vec<Action>) {
        if let Some(task) = self.leaf_reviews.request_fetch(self.now.monotonic, tree_id) {
            self.start_read(Read::LeafHashes(task.into()), actions);
        }
    }

    pub(super) fn read_leaf_hashes(
        &mut self,
        peer: Slot,
        slice: SliceId,
        actions: &mut Vec<Action>,
    ) {
        self.start_read(Read::LeafHashes(LeafTask::Read { peer, slice }.into()), actions);
    }

    pub(super) fn store_leaf_hashes(
        &mut self,
        peer: Slot,
        slice: SliceId,
        leaf_hashes: Bytes,
        actions: &mut Vec<Action>,
    ) {
        if leaf_hashes.is_empty() {
            let output = LeafOutput::Received { peer, slice, is_stored: false };
            return self.handle_leaf_output(output, actions);
        }
        self.start_read(
            Read::LeafHashes(LeafTask::Store { peer, slice, leaf_hashes }.into()),
            actions,
        );
    }
}
