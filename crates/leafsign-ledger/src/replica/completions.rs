//! Routes what the log writer and the applier have finished.

use std::sync::Arc;

use leafsign_protocol::Priority;

use super::leader::Leader;
use super::maintenance::Checkpoints;
use super::messages::PeerMessage;
use super::requests::SavedCommit;
use super::{Action, Phase, Replica};
use crate::state::{Effects, Lookup};
use crate::work::{AppliedSummary, ApplyTask, Completion, Read, Snapshot, Task};

impl Replica {
    pub(super) fn handle_completion(&mut self, completion: Completion, actions: &mut Vec<Action>) {
        self.record_finished_task(&completion);
        match completion {
            Completion::Synced { last_entry, commit } => {
                if let Some((truncation_count, mark)) = last_entry {
                    self.raft.handle_sync(truncation_count, mark);
                }
                if let Some(commit) = commit {
                    self.saved_commit.record_save(self.raft.get_log(), commit);
                }
            }
            Completion::QuorumEligible => self.eligibility.finish_write(),
            Completion::LogDiscarded => actions.push(Action::Run(Task::Apply(ApplyTask::Discard))),
            Completion::LogErased { has_quarantined_files } => {
                self.log_erasure.finish_erasure(has_quarantined_files)
            }
            Completion::Applied { summary, effects, snapshot } => {
                self.handle_applied(summary, effects, snapshot, actions)
            }
            Completion::LookedUp { round, batches, lookups } => {
                if lookups.contains(&Lookup::Damaged) {
                    self.scrub.record_waiting_request(self.now.monotonic);
                }
                if lookups.contains(&Lookup::Deferred) {
                    self.history_copy.record_demand(self.now.monotonic);
                }
                self.with_leader(actions, |leader, context| {
                    leader.handle_lookups(context, round, batches, &lookups)
                });
                self.send_unlogged_refusals(actions);
            }
            Completion::Snapshot(snapshot) => self.handle_snapshot(&snapshot, actions),
            Completion::MarkChecked { mark, is_contained } => {
                self.marks.record_result(mark, is_contained)
            }
            Completion::CopyAppended { archive_len } => self
                .with_catch_up(actions, |catch_up, now| catch_up.handle_appended(now, archive_len)),
            Completion::Replaced(summary) => self.handle_replaced(summary),
            Completion::Blocked(is_blocked) => {
                self.scrub.set_applier_blocked(self.now.monotonic, is_blocked)
            }
            Completion::AwaitingFetch => self.history_copy.record_demand(self.now.monotonic),
            Completion::FetchedFilesUsed => self.history_copy.handle_resumed(),
            Completion::EntriesDropped => self.handle_entries_dropped(actions),
            Completion::Job { queue_kind, output } => {
                self.jobs.finish_job(queue_kind);
                self.handle_job_output(output, actions);
                self.start_queries(queue_kind, actions);
            }
            Completion::Failed(error) => self.stop(Err(error), actions),
        }
    }

    fn handle_applied(
        &mut self,
        summary: AppliedSummary,
        effects: Effects,
        snapshot: Option<Arc<Snapshot>>,
        actions: &mut Vec<Action>,
    ) {
        let (mark, header) = (summary.mark.expect("an entry was applied"), summary.header);
        let mut last_indexes =
            self.dispatcher.record_applied(self.raft.get_log(), summary.get_applied_count());
        let own_index = last_indexes.remove(&self.config.slot);
        let unchecked_index =
            self.replies.update_unchecked(own_index, self.raft.get_log(), header.refusal_hash);
        if header.epoch != self.summary.header.epoch {
            self.decline_all(actions);
        }
        self.summary = summary;
        if self.is_committing() {
            self.gate.record_commit();
        }
        self.compact_log();
        if let Some((slot, digest)) = effects.logged_digest {
            self.checkpoints.record_peer_digest(slot, digest);
        }
        for (_, counter, mut reply) in effects.replies {
            self.defer_damaged_retries(&mut reply);
            self.complete_proposal(counter, reply, snapshot.as_ref(), unchecked_index, actions);
        }
        for leader_slot in last_indexes.into_keys() {
            let message = PeerMessage::Checked { mark, refusal_hash: header.refusal_hash };
            self.send_to_peer(leader_slot, Priority::Control, message, actions);
        }
        let Phase::Leading(leader) = &mut self.phase else { return };
        if !leader.handle_applied(&self.summary) {
            let ballot = leader.get_ballot();
            return self.prepare_to_lead(ballot, actions);
        }
        self.certify_trees(actions);
        self.hash_certificates(actions);
    }

    fn hash_certificates(&mut self, actions: &mut Vec<Action>) {
        let Phase::Leading(leader) = &mut self.phase else { return };
        let cursor = self.summary.header.has_version_5().then(|| leader.start_hashing()).flatten();
        if let Some(cursor) = cursor
            && !self.start_read(Read::HashCertificates(cursor), actions)
            && let Some(leader) = self.get_leader()
        {
            leader.supply_hashes(Vec::new(), Some(cursor));
        }
    }

    /// Keeps the entries after the checkpoint file, with which a catch-up from it continues. Also
    /// keeps those that an answering peer lacks, or each of its catch-ups could end too late.
    fn compact_log(&mut self) {
        let (saved_count, retention_bytes) =
            (self.checkpoints.get_saved_count(), self.config.log_retention_len as usize);
        let statuses = self.peers.list_statuses(self.now.monotonic);
        let peer_counts =
            statuses.map(|status| status.applied.map_or(0, |mark| mark.position.index + 1));
        self.raft.compact_log(peer_counts.fold(saved_count, u64::min), retention_bytes);
        let peer_bytes = self.checkpoints.get_peer_retention_bytes();
        self.raft.compact_log(saved_count, retention_bytes + peer_bytes);
    }

    pub(super) fn certify_trees(&mut self, actions: &mut Vec<Action>) {
        while let Phase::Leading(leader) = &mut self.phase {
            let tree_ids = leader.list_trees_to_certify(&self.summary);
            if tree_ids.is_empty() {
                return;
            }
            if !self.start_read(Read::Certify(tree_ids.clone()), actions) {
                let failures = tree_ids.into_iter().map(|tree_id| (tree_id, None)).collect();
                return self
                    .get_leader()
                    .expect("the phase is unchanged")
                    .store_certificates(failures);
            }
        }
    }

    fn handle_snapshot(&mut self, snapshot: &Snapshot, actions: &mut Vec<Action>) {
        if snapshot.state.history.get_mark() != self.summary.mark {
            return;
        }
        let now = self.now;
        let (phase, context) = self.split_phase(actions);
        let result = match phase {
            Phase::Preparing(_) => Leader::new(now, &context, snapshot.state.clone())
                .map(|leader| phase.enter(Phase::Leading(Box::new(leader)))),
            Phase::Recovering(cold_start) => {
                cold_start.set_snapshot(snapshot.clone());
                Ok(())
            }
            _ => Ok(()),
        };
        match result {
            Ok(()) => self.place_leadership(),
            Err(error) => self.stop(Err(error), actions),
        }
    }

    fn handle_replaced(&mut self, summary: AppliedSummary) {
        if summary.install_count != self.summary.install_count {
            self.raft.install_checkpoint(
                self.now.monotonic,
                summary.mark,
                (*summary.members).clone(),
            );
            self.dispatcher.restart_at(summary.get_applied_count());
            (self.marks, self.replies) = Default::default();
            self.saved_commit = SavedCommit::new(summary.mark);
            self.checkpoints = Checkpoints::new(
                self.config.slot,
                summary.get_applied_count(),
                summary.archive_len,
            );
            self.exports.close_exports();
            self.history_copy.replace_copy(summary.partial_copy);
            self.prefix = None;
        }
        self.summary = summary;
        self.phase.enter(Phase::Following);
    }
}
