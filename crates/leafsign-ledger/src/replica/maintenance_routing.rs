//! Routes the events of the checkpoints, their exports, the scrub and the disk monitor.

use std::collections::BTreeSet;

use leafsign_protocol::operator::{
    Checkpoint, ChunkRequest, OperatorFrame, OperatorReply, OperatorRequest,
};
use leafsign_protocol::{Mark, Priority, Refusal};

use super::maintenance::{CheckpointEvent, Chunk, ExportEvent, ScrubEvent, is_ledger_full};
use super::messages::{PeerMessage, Request};
use super::requests::Proposer;
use super::{Action, Replica};
use crate::ReplicaError;
use crate::state::{Reply, StateDigest};
use crate::storage::ScrubCursor;
use crate::timing::OPERATOR_TIMEOUT;
use crate::work::{ApplyTask, Caller, Job, LogTask, Read, ScrubOrigin, ScrubPlan, Task};

/// Checkpoints and their exports.
impl Replica {
    pub(super) fn handle_encoded(
        &mut self,
        checkpoint: Checkpoint,
        digest: StateDigest,
        actions: &mut Vec<Action>,
    ) {
        if let Some(leader) = self.get_leader() {
            leader.log_digest(digest, checkpoint.state.len());
        }
        self.checkpoints.record_encoded(checkpoint, digest);
        self.compare_digests(actions);
    }

    pub(super) fn compare_digests(&mut self, actions: &mut Vec<Action>) {
        for status in self.peers.list_statuses(self.now.monotonic) {
            if let Some(digest) = status.digest {
                self.checkpoints.record_peer_digest(status.disk.id.slot, digest);
            }
        }
        match self.checkpoints.compare_digests(self.get_voter_slots().len()) {
            Some(CheckpointEvent::Confirmed(checkpoint)) => {
                let job = Job::save_checkpoint(self.summary.install_count, checkpoint);
                actions.push(Action::Run(Task::Job(job)));
            }
            Some(CheckpointEvent::Outvoted(position)) => {
                let cause = format!(
                    "its state at {position} differs from that of a majority of the replicas"
                );
                self.stop(Err(ReplicaError::Inconsistent(cause)), actions);
            }
            None => {}
        }
    }

    pub(super) fn handle_saved(&mut self, mark: Mark, actions: &mut Vec<Action>) {
        self.checkpoints.record_saved(mark);
        if self.is_replicating() {
            let next_index = mark.position.index + 1;
            actions.push(Action::Run(Task::Log(LogTask::Purge { next_index })));
            self.erase_rotated_entries(next_index, actions);
        }
        if self.eligibility.is_eligible() {
            actions.push(Action::Run(Task::Log(LogTask::RepairFiles)));
        }
        self.poll_exports(actions);
    }

    /// A backup must hold every entry that is applied now, so it waits for the next checkpoint.
    pub(super) fn request_backup(&mut self, caller: Caller, base: Option<Mark>) -> bool {
        let applied_count = self.summary.get_applied_count();
        let is_queued =
            self.exports.enqueue_request(self.now.monotonic, caller, base, applied_count);
        if is_queued {
            self.propose(Proposer::Replica, Request::Checkpoint, None, OPERATOR_TIMEOUT);
        }
        is_queued
    }

    pub(super) fn poll_exports(&mut self, actions: &mut Vec<Action>) {
        let saved_count = self.checkpoints.get_saved_count();
        while let Some(event) = self.exports.poll(self.now.monotonic, saved_count) {
            let (caller, cause) = match event {
                ExportEvent::Ready { caller, base } => {
                    if self.is_replicating()
                        && self.start_read(Read::Export { caller, base }, actions)
                    {
                        continue;
                    }
                    (caller, "is not ready for this request")
                }
                ExportEvent::TimedOut(caller) => {
                    (caller, "has no recent checkpoint that a majority has confirmed")
                }
            };
            self.answer_caller(caller, Err(self.create_unavailable(cause)), actions);
        }
    }

    /// Returns whether the request is answered, or its read has started.
    pub(super) fn read_chunk(
        &mut self,
        caller: Caller,
        request: ChunkRequest,
        actions: &mut Vec<Action>,
    ) -> bool {
        match self.exports.find_chunk(self.now.monotonic, request) {
            Some(Chunk::State(bytes)) => {
                self.answer_caller(caller, Ok(OperatorReply::Chunk(bytes)), actions);
                true
            }
            Some(Chunk::Archive(range)) => {
                self.start_job(Job::read_chunk(self.summary.install_count, caller, range), actions)
            }
            Some(Chunk::BlockHashes(range)) => {
                let job = Job::read_block_hashes(self.summary.install_count, caller, range);
                self.start_job(job, actions)
            }
            None => false,
        }
    }
}

/// The scrub and the disk space.
impl Replica {
    pub(super) fn poll_scrub(&mut self, actions: &mut Vec<Action>) {
        if self.create_archive_report().missing.is_none() {
            self.scrub.suspect_damage(self.now.monotonic);
        }
        let event = self.scrub.poll(self.now.monotonic, self.summary.archive_len);
        self.route_scrub_event(event, actions);
        self.request_tree_checks(actions);
    }

    /// Makes the signer submit each retry again whose damaged record a peer may still supply.
    pub(super) fn defer_damaged_retries(&mut self, reply: &mut Reply) {
        let Reply::Signed { items, .. } = reply else { return };
        let now = self.now.monotonic;
        for item in items {
            let Err(Refusal::RecordDamaged { offset }) = item.result else { continue };
            self.scrub.record_waiting_request(now);
            let is_lost = self.scrub.is_record_lost(offset, &self.peers.list_repair_sources(now))
                && (!self.repairs_blocks(offset) || self.scrub.is_record_overlaid(offset));
            if !is_lost && !self.is_lost_on_all_replicas(offset) {
                item.result = Err(Refusal::TreeNotReady);
            }
        }
    }

    /// Makes every replica read the trees that this one could not, once no repair is pending here.
    fn request_tree_checks(&mut self, actions: &mut Vec<Action>) {
        for tree_id in self.scrub.poll_tree_checks(self.now.monotonic) {
            let sources = self.peers.list_repair_sources(self.now.monotonic);
            let has_loss = self.scrub.has_only_lost_records(&sources)
                || (!self.scrub.has_damage() && self.leaf_reviews.has_lost_slice());
            if !self.list_missing_replicas().is_empty() || !has_loss {
                return;
            }
            self.start_read(Read::CheckTree(tree_id), actions);
            for slot in sources {
                self.send_to_peer(slot, Priority::Log, PeerMessage::CheckTree(tree_id), actions);
            }
        }
    }

    pub(super) fn handle_scrubbed(
        &mut self,
        install_count: u64,
        cursor: ScrubCursor,
        mut damaged_offsets: BTreeSet<u64>,
        actions: &mut Vec<Action>,
    ) {
        // An unfinished copy is either installed or removed first.
        damaged_offsets.retain(|offset| {
            install_count == self.summary.install_count && *offset < self.summary.archive_len
        });
        if self.scrub.is_applier_blocked() {
            actions.push(Action::Run(Task::Apply(ApplyTask::Resume)));
        }
        let (now, sources) =
            (self.now.monotonic, self.peers.list_repair_sources(self.now.monotonic));
        let (accepted_losses, reports) =
            (&self.summary.accepted_losses, self.list_archive_reports());
        let unaccepted = damaged_offsets
            .iter()
            .copied()
            .filter(|it| !accepted_losses.covers_range(&(*it..it + 1)));
        self.scrub.find_suppliers(unaccepted, &reports[0].1, &reports[1..]);
        let event =
            self.scrub.handle_scrubbed(now, cursor, damaged_offsets, (install_count, &sources));
        self.route_scrub_event(event, actions);
    }

    pub(super) fn allows_unknown_placeholders(&self) -> bool {
        self.create_version_view().allows_unknown_placeholders(self.get_answering_version())
    }

    /// Returns the offset below which the scrub discards the checksum of a span that no peer supplies.
    /// Release 0.4.0 would use the copy of such a span without a verification.
    fn get_unverified_prefix_len(&self) -> u64 {
        let peer_slots = self.peers.list_answering(self.now.monotonic).map(|peer| peer.get_slot());
        let verifies_prefix = self.create_version_view().is_version_5_committed()
            || self.find_common_version() >= Some(5);
        match verifies_prefix && self.is_group_majority(peer_slots.chain([self.config.slot])) {
            true => self.get_unanchored_len(),
            false => 0,
        }
    }

    /// Returns the length of the applied records that the prefix's verification covers, or will cover.
    pub(super) fn get_unanchored_len(&self) -> u64 {
        match &self.summary.prefix {
            Some(prefix) => prefix.layout.get_prefix_len(),
            None if self.summary.header.has_anchors() => 0,
            None => self.summary.archive_len,
        }
    }

    pub(super) fn is_ledger_full(&self) -> bool {
        let peers = self.peers.list_statuses(self.now.monotonic).map(|status| status.is_disk_full);
        is_ledger_full(peers.chain([self.disk_monitor.is_full()]), self.get_voter_slots().len())
    }

    pub(super) fn route_scrub_event(
        &mut self,
        event: Option<ScrubEvent>,
        actions: &mut Vec<Action>,
    ) {
        let Some(event) = event else { return };
        let accepted_losses = self.summary.accepted_losses.clone();
        let job = match event {
            ScrubEvent::Verify { cursor, byte_count } => {
                let sources = self.peers.list_repair_sources(self.now.monotonic);
                let lost_offsets = self.scrub.start_overlays(&sources);
                let unindexed_offset = self
                    .scrub
                    .get_unindexed_offset()
                    .filter(|_| self.allows_unknown_placeholders());
                let plan = ScrubPlan {
                    byte_count,
                    lost_offsets,
                    unindexed_offset,
                    prefix_len: self.get_unverified_prefix_len(),
                    resumption_offsets: self.list_resumption_offsets(),
                };
                let install_count = self.summary.install_count;
                Job::scrub_archive(ScrubOrigin { install_count, cursor, accepted_losses }, plan)
            }
            ScrubEvent::Repair { install_count, cursor, offset, records, kind } => {
                let origin = ScrubOrigin { install_count, cursor, accepted_losses };
                Job::repair_archive(origin, offset, records, kind)
            }
            ScrubEvent::Request { peer, sequence, offset } if self.repairs_blocks(offset) => {
                let request = self.choose_block_request(offset);
                let message = PeerMessage::PrefixRequest { sequence, request };
                return self.send_to_peer(peer, Priority::Log, message, actions);
            }
            ScrubEvent::Request { peer, sequence, offset } => {
                // The peer answers only if its history has this replica's mark.
                let Some(checkpoint) = self.summary.mark else { return };
                let end = self.summary.archive_len;
                let request = OperatorRequest::ReadArchive { checkpoint, offset, end };
                let frame = OperatorFrame { sequence, request };
                let message = PeerMessage::CopyRequest(frame);
                return self.send_to_peer(peer, Priority::Log, message, actions);
            }
        };
        assert!(self.start_job(job, actions), "one scrub job runs at a time");
    }
}
