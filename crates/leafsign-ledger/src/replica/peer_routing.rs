//! Routes the frames of other replicas, and sends them this replica's status.

use std::time::Duration;

use leafsign_protocol::{Address, Priority, Slot};

use super::messages::{PeerFrame, PeerMessage, PeerStatus, StatusReport};
use super::{Action, Replica};
use crate::consensus::{Message, Regions};
use crate::work::Read;

impl Replica {
    pub(super) fn handle_peer_frame(
        &mut self,
        from: Slot,
        frame: PeerFrame,
        actions: &mut Vec<Action>,
    ) {
        let PeerFrame { sender, wall_time_ms, message } = frame;
        if sender.slot != from || from == self.config.slot {
            return;
        }
        if let PeerMessage::Status(report) = &message {
            self.record_reported_replicas(from, report);
        }
        if !self.get_linked_slots().contains(from) {
            return;
        }
        // A replica whose clock is wrong is ignored, since tokens and calls expire by the entries'
        // times. Data can be old from waiting in a link's queue, so it is also
        // accepted if its sender's last report had a correct time.
        let is_data = matches!(
            message,
            PeerMessage::Forward(_)
                | PeerMessage::CopyReply(_)
                | PeerMessage::LeafHashes { .. }
                | PeerMessage::Consensus(
                    Message::Append { .. } | Message::RelayAppend { .. } | Message::SharedAppend(_)
                )
        );
        let has_correct_clock = is_data
            && self.peers.find_peer(from).is_some_and(|peer| peer.clock_offset_ms.is_none());
        let clock_offset_ms = self.find_clock_offset(wall_time_ms).filter(|_| !has_correct_clock);
        let now = self.now.monotonic;
        if let PeerMessage::Forward(_)
        | PeerMessage::Consensus(Message::Append { .. } | Message::SharedAppend(_)) = message
        {
            self.backlog.record_data_frame(from, self.now.wall_time_ms, wall_time_ms);
        }
        match message {
            PeerMessage::Status(report) if report.status.disk.id == sender => {
                self.backlog.record_report(
                    from,
                    self.now.wall_time_ms,
                    wall_time_ms,
                    report.backlog_ms.0,
                );
                self.record_report(*report, clock_offset_ms)
            }
            _ if clock_offset_ms.is_some() => {}
            PeerMessage::Status(_) => {}
            PeerMessage::Consensus(message) | PeerMessage::ConsensusVote(message) => {
                if self.is_replicating() {
                    self.raft.set_applier_backlog(self.dispatcher.is_backlogged());
                    self.raft.handle_message(now, sender, message);
                }
            }
            PeerMessage::Forward(proposals) => proposals
                .into_iter()
                .for_each(|proposal| self.proposal_queue.push(now, from, proposal)),
            PeerMessage::Checked { mark, refusal_hash } => {
                self.replies.record_peer_check(from, mark, refusal_hash)
            }
            PeerMessage::LedgerFull { counter } => self.refuse_on_full_ledger(counter, actions),
            PeerMessage::DiscardHistory { kept } => self.discard_history(kept, actions),
            PeerMessage::CopyRequest(frame) => {
                self.handle_operator_frame(Address::Replica(from), None, frame, actions)
            }
            PeerMessage::CheckTree(tree_id) => {
                _ = self.start_read(Read::CheckTree(tree_id), actions)
            }
            PeerMessage::PrefixRequest { sequence, request } => {
                self.answer_prefix_request(from, sequence, request, actions)
            }
            PeerMessage::HistoryRequest { sequence, request } => {
                self.answer_history_request(from, sequence, request, actions)
            }
            PeerMessage::FetchLeafHashes(slice) => self.read_leaf_hashes(from, slice, actions),
            PeerMessage::LeafHashes { slice, leaf_hashes } => {
                self.store_leaf_hashes(from, slice, leaf_hashes, actions)
            }
            PeerMessage::CopyReply(frame) => self.handle_copy_reply(frame, actions),
        }
    }

    /// Logs the appends that have waited for the applier, until it has a backlog again.
    pub(super) fn resume_appends(&mut self, actions: &mut Vec<Action>) {
        loop {
            self.raft.set_applier_backlog(self.dispatcher.is_backlogged());
            if !self.raft.resume_append(self.now.monotonic) {
                return;
            }
            self.process_consensus(actions);
            self.dispatch_committed_entries(actions);
        }
    }

    pub(super) fn broadcast_status(&mut self, actions: &mut Vec<Action>) {
        let (status, health) = (self.get_peer_status(), self.create_health_report());
        let leader_delay =
            if self.raft.is_leader() { self.get_backlog_delay() } else { Duration::ZERO };
        let replicas = self.summary.find_replicas().map(std::sync::Arc::new);
        let backlogs_ms = (self.get_linked_slots().without_slot(self.config.slot).iter())
            .map(|slot| (slot, self.backlog.create_report(slot, leader_delay)));
        for (slot, mut report) in
            self.peers.create_reports(self.now.monotonic, backlogs_ms, &status)
        {
            report.incarnation.0 = Some(self.create_incarnation_report(slot));
            report.health.0 = Some(health);
            report.saved_commit.0 = self.saved_commit.get_own_mark();
            report.regions.0 = Regions::from_names(&self.config.regions);
            report.replicas.0.clone_from(&replicas);
            report.lacks_spare_space.0 = !self.disk_monitor.has_spare_space();
            report.archive.0 = Some(self.create_archive_report());
            report.details.0.last_mark = self.find_last_viable_entry();
            report.details.0.added_key = self.find_added_key();
            report.revocations.0 = self.list_reported_revocations();
            report.details.0.is_prefix_unverified = self.is_prefix_unverified();
            report.details.0.is_partial = self.is_partial();
            report.details.0.is_standby = self.is_standby();
            report.details.0.prefix_report = self.prefix.as_ref().and_then(|it| it.get_report());
            let message = PeerMessage::Status(Box::new(report));
            self.send_to_peer(slot, Priority::Control, message, actions);
        }
    }

    pub(super) fn measure_backlog(&mut self) {
        let unapplied = self.dispatcher.list_unapplied(self.raft.get_log());
        let byte_counts = std::iter::once(self.proposal_queue.get_byte_count())
            .chain(unapplied.map(|entry| entry.bytes.len()));
        self.backlog.record_queue(self.now.monotonic, byte_counts);
    }

    /// Returns how long a submission to this replica waits behind others.
    pub(super) fn get_backlog_delay(&self) -> Duration {
        let now = self.now.monotonic;
        if !self.raft.is_leader() {
            return self.backlog.get_follower_delay(now, self.raft.get_vote().leader.slot);
        }
        let follower_count = self.get_voter_slots().len() / 2;
        let ready_slots = self.peers.list_ready_slots(now).into_iter();
        let links = Vec::from_iter(ready_slots.map(|slot| self.raft.get_append_link(slot)));
        self.backlog.get_leader_delay(now, &links, follower_count)
    }

    /// Returns how far `wall_time_ms` is ahead of this replica's clock, if that exceeds the tolerance.
    pub(super) fn find_clock_offset(&self, wall_time_ms: u64) -> Option<i64> {
        let is_skewed = self.config.timing.is_clock_skewed(self.now.wall_time_ms, wall_time_ms);
        is_skewed.then(|| wall_time_ms.wrapping_sub(self.now.wall_time_ms) as i64)
    }

    fn record_report(&mut self, report: StatusReport, clock_offset_ms: Option<i64>) {
        let PeerStatus { applied, refusal_hash, .. } = report.status;
        let (slot, own_id) = (report.status.disk.id.slot, self.raft.get_id());
        if let Some((nonce, position)) = report.incarnation.0.and_then(|it| it.confirmed_receiver) {
            self.raft.confirm_incarnation(nonce, position);
        }
        if let Some(own) = report.incarnation.0 {
            self.raft.record_peer_incarnation(slot, own.incarnation.nonce);
        }
        if let Some(mark) = report.saved_commit.0.filter(|_| self.get_voter_slots().contains(slot))
        {
            self.saved_commit.record_peer_save(
                self.raft.get_log(),
                self.raft.get_commit_count(),
                mark,
            );
        }
        self.raft.add_regions(&report.regions.0);
        self.raft.record_peer_entry(report.status.find_head().and_then(|head| head.mark));
        let outcome = self.peers.record_report(self.now.monotonic, own_id, report, clock_offset_ms);
        self.peers.remove_abandoned_histories(&self.summary.header);
        if outcome.has_unsent_echo {
            self.gate.end_uptime();
        }
        if outcome.is_new
            && let Some(mark) = applied
        {
            self.replies.record_peer_check(slot, mark, refusal_hash);
        }
    }
}
