//! Routes the events of the leaf hashes outside the archive.

use bytes::Bytes;
use leafsign_protocol::{Priority, Slot, TreeId};

use super::messages::PeerMessage;
use super::{Action, Replica};
use crate::state::SliceId;
use crate::work::{ApplyTask, LeafOutput, LeafTask, Read, Task};

impl Replica {
    /// Starts the review and the check that are due.
    pub(super) fn poll_leaf_hashes(&mut self, actions: &mut Vec<Action>) {
        if !self.is_replicating() || !self.summary.header.has_version_5() {
            return;
        }
        let archive_len = self.summary.archive_len;
        let review = self.leaf_reviews.start_review(self.now.monotonic, archive_len);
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
            LeafOutput::Reviewed { missing, next_cursor } => {
                let now = self.now.monotonic;
                let peers = self.peers.list_repair_sources(now);
                for (peer, slice) in
                    self.leaf_reviews.finish_review(now, (missing, next_cursor), &peers)
                {
                    let message = PeerMessage::FetchLeafHashes(slice);
                    self.send_to_peer(peer, Priority::Log, message, actions);
                }
            }
            LeafOutput::ReviewedTree { missing } => {
                for peer in self.peers.list_repair_sources(self.now.monotonic) {
                    for slice in &missing {
                        let message = PeerMessage::FetchLeafHashes(*slice);
                        self.send_to_peer(peer, Priority::Log, message, actions);
                    }
                }
            }
            LeafOutput::Read { peer, slice, leaf_hashes } => {
                let message = PeerMessage::LeafHashes { slice, leaf_hashes };
                return self.send_to_peer(peer, Priority::Bulk, message, actions);
            }
        }
        self.poll_leaf_hashes(actions);
    }

    /// Asks every peer for the missing hashes of a tree for which a signer waits. A pass can take half an
    /// hour to reach that tree.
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
        slice: SliceId,
        leaf_hashes: Bytes,
        actions: &mut Vec<Action>,
    ) {
        self.leaf_reviews.record_reply(slice);
        if !leaf_hashes.is_empty() {
            self.start_read(
                Read::LeafHashes(LeafTask::Store { slice, leaf_hashes }.into()),
                actions,
            );
        }
        self.poll_leaf_hashes(actions);
    }
}
