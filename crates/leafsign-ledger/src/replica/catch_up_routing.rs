//! Replaces the applied state: by a catch-up, or by discarding it.

use std::time::Duration;

use leafsign_protocol::operator::{CatchUpStatus, OperatorReplyFrame};
use leafsign_protocol::{Mark, Priority, Slot};

use super::eligibility::QuorumEligibility;
use super::evidence::check_origin;
use super::messages::PeerMessage;
use super::recovery::{CatchUp, CatchUpEvent};
use super::{Action, Phase, Replica};
use crate::disk::Metadata;
use crate::timing::STEP_TIMEOUT;
use crate::work::{ApplyTask, LogTask, Task};

impl Replica {
    pub(super) fn start_catch_up(&mut self, leader: Slot, actions: &mut Vec<Action>) {
        // The leader asks again, so a replica that is still applying can wait.
        if matches!(self.phase, Phase::Following | Phase::Recovering(_))
            && !self.dispatcher.has_unapplied_entries()
        {
            self.decline_all(actions);
            let (now, entropy) = (self.now.monotonic, self.draw_random());
            let (mark, archive_len) = (self.summary.mark, self.summary.archive_len);
            // The source's records without anchors can be misplaced, so a difference shows no divergence.
            let confirmed_len =
                self.checkpoints.get_confirmed_archive_len().max(self.get_unanchored_len());
            let mut catch_up = CatchUp::new(now, entropy, leader, mark, confirmed_len, archive_len);
            self.summary.copy.take().into_iter().for_each(|copy| catch_up.resume_copy(copy));
            if !self.summary.needs_whole_copy {
                catch_up.allow_partial_copy(
                    self.config.max_catch_up_len,
                    self.config.storage.archive_segment_len,
                );
            }
            self.phase.enter(Phase::CatchingUp(Box::new(catch_up)));
            self.poll_catch_up(actions);
        }
    }

    /// Returns whether the committed entries wait, so that a leader can ask for the catch-up that a
    /// restart has interrupted. To apply one would remove the copied records.
    pub(super) fn awaits_resumption(&self) -> bool {
        self.summary.copy.is_some()
            && matches!(self.phase, Phase::Following)
            && self.now.monotonic < self.started_at + STEP_TIMEOUT
    }

    /// Call it before the applier gets an entry or a lookup.
    pub(super) fn remove_suspended_copy(&mut self, actions: &mut Vec<Action>) {
        if self.summary.copy.take().is_some() {
            actions.push(Action::Run(Task::Apply(ApplyTask::RemoveSuspendedCopy)));
        }
    }

    pub(super) fn describe_catch_up(&self) -> Option<CatchUpStatus> {
        match &self.phase {
            Phase::CatchingUp(catch_up) => Some(catch_up.get_status()),
            _ => self.describe_history_copy(),
        }
    }

    /// Prepares a catch-up past an entry whose check needs a record that no peer supplies.
    pub(super) fn drop_blocked_entries(&mut self, actions: &mut Vec<Action>) {
        let now = self.now.monotonic;
        if matches!(self.phase, Phase::Following)
            && self.scrub.is_applier_blocked()
            && self.stalls.is_blocking_peers()
            && now >= self.next_entry_drop_at
            && !self.scrub.list_lost_offsets(&self.peers.list_repair_sources(now)).is_empty()
            // Without its index, the replica would be blocked again by the next binding.
            && self.scrub.get_unindexed_offset().is_none()
            && self.find_later_checkpoint_source().is_some()
        {
            // A catch-up pauses Raft, so one that fails must leave time for elections and commits.
            self.next_entry_drop_at = now + STEP_TIMEOUT;
            self.phase.enter(Phase::Replacing);
            actions.push(Action::Run(Task::Apply(ApplyTask::DropBlockedEntries)));
        }
    }

    /// The log keeps those entries, so they are dispatched again unless a checkpoint covers them.
    pub(super) fn handle_entries_dropped(&mut self, actions: &mut Vec<Action>) {
        self.dispatcher.restart_at(self.summary.get_applied_count());
        self.phase.enter(Phase::Following);
        if let Some(source) = self.find_later_checkpoint_source() {
            self.start_catch_up(source, actions);
        }
    }

    /// Returns a peer that has taken a checkpoint after the applied state. It may be unconfirmed.
    fn find_later_checkpoint_source(&self) -> Option<Slot> {
        let mut statuses = self.peers.list_statuses(self.now.monotonic);
        let status = statuses.find(|it| it.digest.map(|digest| digest.mark) > self.summary.mark)?;
        Some(status.disk.id.slot)
    }

    pub(super) fn poll_catch_up(&mut self, actions: &mut Vec<Action>) {
        let leader = self.peers.find_leader(self.now.monotonic).filter(|_| !self.is_committing());
        if let Some(Err(error)) = leader.map(|it| check_origin(self.summary.header.origin, it)) {
            return self.stop(Err(error), actions);
        }
        let ready_peers = self.peers.list_ready_slots(self.now.monotonic);
        self.with_catch_up(actions, |catch_up, now| catch_up.poll(now, &ready_peers));
    }

    pub(super) fn handle_copy_reply(
        &mut self,
        frame: OperatorReplyFrame,
        actions: &mut Vec<Action>,
    ) {
        if let Some(prefix) = self.prefix.as_mut().filter(|prefix| prefix.awaits_reply(&frame)) {
            prefix.handle_reply(self.now.monotonic, frame);
            return self.poll_prefix(actions);
        }
        if self.history_copy.awaits_reply(frame.sequence) {
            return self.handle_history_reply(frame);
        }
        if !self.scrub.awaits_reply(&frame) {
            return self.with_catch_up(actions, |catch_up, now| catch_up.handle_reply(now, frame));
        }
        let sources = self.peers.list_repair_sources(self.now.monotonic);
        let event = self.scrub.handle_reply(self.now.monotonic, frame, &sources);
        self.route_scrub_event(event, actions);
    }

    /// Calls `access` if a catch-up is running, and routes its events.
    pub(super) fn with_catch_up(
        &mut self,
        actions: &mut Vec<Action>,
        access: impl FnOnce(&mut CatchUp, Duration),
    ) {
        let Phase::CatchingUp(catch_up) = &mut self.phase else { return };
        access(catch_up, self.now.monotonic);
        for event in catch_up.take_events() {
            let task = match event {
                CatchUpEvent::Request { source, frame } => {
                    let message = PeerMessage::CopyRequest(frame);
                    self.send_to_peer(source, Priority::Log, message, actions);
                    continue;
                }
                CatchUpEvent::Append { offset, records, mark } => {
                    ApplyTask::AppendCopy { offset, records, mark }
                }
                CatchUpEvent::Install(checkpoint) => ApplyTask::Install(checkpoint),
                CatchUpEvent::InstallPartial { checkpoint, last_segment } => {
                    ApplyTask::InstallPartial { checkpoint, last_segment }
                }
                CatchUpEvent::Suspend => ApplyTask::SuspendCopy,
                CatchUpEvent::Abandon => ApplyTask::RemoveCopy,
            };
            if !matches!(task, ApplyTask::AppendCopy { .. }) {
                self.phase.enter(Phase::Replacing);
            }
            actions.push(Action::Run(Task::Apply(task)));
        }
    }

    /// Discards the history that ends at `kept`, because a restore or another branch has replaced it.
    pub(super) fn discard_history(&mut self, kept: Mark, actions: &mut Vec<Action>) {
        // The leader keeps asking such a replica to catch up, which no source can let it do.
        let is_idle = match &self.phase {
            Phase::CatchingUp(catch_up) => !catch_up.is_appending(),
            phase => matches!(phase, Phase::Following | Phase::Recovering(_)),
        };
        if !is_idle
            || self.raft.get_commit_mark() != Some(kept)
            || self.dispatcher.has_unapplied_entries()
        {
            return;
        }
        tracing::warn!("another history has replaced this replica's; discarding it");
        self.decline_all(actions);
        self.eligibility = QuorumEligibility::new(Metadata::default());
        self.gate.end_uptime();
        self.committed_at = None;
        self.phase.enter(Phase::Replacing);
        actions.push(Action::Run(Task::Log(LogTask::Discard)));
    }
}
