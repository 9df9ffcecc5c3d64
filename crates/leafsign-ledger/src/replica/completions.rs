//! Handles what the log writer, the applier and the jobs have finished.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_protocol::signer::ReplicaFrame;
use leafsign_protocol::signer::ReplicaMessage;
use leafsign_protocol::{Address, ConnectionId, Priority, encode};

use super::leader::{self, Leader};
use super::maintenance::Checkpoints;
use super::messages::{MAX_ENTRY_BYTES, PeerMessage, Request};
use super::requests::Proposer;
use super::{Action, Phase, Replica};
use crate::state::{Effects, Lookup};
use crate::timing::{NODE_TIMEOUT, OPERATOR_TIMEOUT};
use crate::work::{AppliedSummary, ApplyTask, Completion, JobOutput, Read, Snapshot, Task};

/// Bytes of entries beyond `log_retention_len` that are kept for a peer that answers.
const MAX_PEER_RETENTION_BYTES: usize = 16 << 20;

impl Replica {
    pub(super) fn handle_completion(&mut self, completion: Completion, actions: &mut Vec<Action>) {
        self.record_finished_task(&completion);
        match completion {
            Completion::Synced { truncation_count, mark } => {
                self.raft.handle_sync(truncation_count, mark)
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
        let applied = self.raft.get_log().iter_from(self.summary.get_applied_count());
        // The last entry of each leader's slot.
        let mut last_indexes = BTreeMap::new();
        for entry in applied.take_while(|entry| entry.mark.position.index <= mark.position.index) {
            last_indexes.insert(entry.mark.position.leader.slot, entry.mark.position.index);
            self.unapplied_bytes -= entry.bytes.len();
        }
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
        self.raft.compact_log(saved_count, retention_bytes + MAX_PEER_RETENTION_BYTES);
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
        let Self { config, raft, summary, stores, proposal_queue, revocations, .. } = self;
        let revoked_certificates = revocations.get_revoked();
        let result = match &mut self.phase {
            Phase::Preparing(_) => {
                let context = leader::Context {
                    config,
                    raft,
                    summary,
                    stores,
                    proposal_queue,
                    revoked_certificates,
                    actions,
                };
                Leader::new(self.now, &context, snapshot.state.clone())
                    .map(|leader| self.phase.enter(Phase::Leading(Box::new(leader))))
            }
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
            self.dispatched_count = summary.get_applied_count();
            (self.marks, self.replies) = Default::default();
            self.checkpoints =
                Checkpoints::new(self.config.slot, self.dispatched_count, summary.archive_len);
            self.exports.close_exports();
            self.history_copy.replace_copy(summary.partial_copy);
            self.prefix = None;
        }
        self.summary = summary;
        self.phase.enter(Phase::Following);
    }

    pub(super) fn handle_job_output(&mut self, output: JobOutput, actions: &mut Vec<Action>) {
        let current_install_count = self.summary.install_count;
        match output {
            JobOutput::None => {}
            JobOutput::Frame { to, frame } => send_job_frame(to, frame, actions),
            JobOutput::TreeData { to, message } => {
                let frame = ReplicaFrame { wall_time_ms: self.now.wall_time_ms, message: *message };
                send_job_frame(to, encode(&frame), actions);
            }
            JobOutput::LeafChecked { to, tree_id, subtree_index, faulty_leaves } => {
                let is_ledger_correct = faulty_leaves.is_none();
                if let Some(leaves) = faulty_leaves.filter(|leaves| !leaves.is_empty()) {
                    self.propose(
                        Proposer::Replica,
                        Request::SkipLeaves { tree_id, leaves },
                        None,
                        OPERATOR_TIMEOUT,
                    );
                }
                self.send_to_signer(
                    to,
                    ReplicaMessage::SubtreeVerdict { tree_id, subtree_index, is_ledger_correct },
                    actions,
                );
            }
            JobOutput::TreeReadFailed(tree_id) => {
                self.scrub.suspect_damage(self.now.monotonic);
                self.scrub.record_unreadable_tree(self.now.monotonic, tree_id);
                self.leaf_reviews.request_fetch();
            }
            JobOutput::TreeLost(tree_id) => {
                let request = Request::ReportLostTree(tree_id);
                self.propose(Proposer::Replica, request, None, NODE_TIMEOUT);
            }
            JobOutput::SliceCreated { job_id, upload } => {
                if let Some(leader) = self.get_leader() {
                    leader.collect_slice(job_id, upload);
                }
            }
            JobOutput::Certified(certificates) => {
                if let Some((tree_id, _)) = certificates.iter().find(|(_, it)| it.is_none()) {
                    self.scrub.record_unreadable_tree(self.now.monotonic, *tree_id);
                }
                // A tree that failed would fail again at once.
                let is_complete = certificates.iter().all(|(_, certificate)| certificate.is_some());
                if let Some(leader) = self.get_leader() {
                    leader.store_certificates(certificates);
                }
                if is_complete {
                    self.certify_trees(actions);
                }
            }
            JobOutput::CertificatesHashed { hashed_trees, next_cursor } => {
                if let Some(leader) = self.get_leader() {
                    leader.supply_hashes(hashed_trees, next_cursor);
                }
            }
            JobOutput::Leaves(output) => self.handle_leaf_output(output, actions),
            JobOutput::FreeSpace { free_bytes } => {
                let (now, is_serving) = (self.now.monotonic, self.is_serving());
                self.disk_monitor.record_sample(
                    now,
                    free_bytes,
                    self.summary.archive_len,
                    is_serving,
                )
            }
            JobOutput::KeyAdvanced { operation_id, key } => {
                self.continue_key_build(operation_id, key, actions)
            }
            JobOutput::KeyGenerated { operation_id, key } => self.propose_key(operation_id, key),
            JobOutput::Encoded { install_count, checkpoint, digest }
                if install_count == current_install_count =>
            {
                self.handle_encoded(checkpoint, digest, actions)
            }
            JobOutput::Saved { install_count, mark } if install_count == current_install_count => {
                self.handle_saved(mark, actions)
            }
            JobOutput::Exported { install_count, caller, checkpoint }
                if install_count == current_install_count =>
            {
                let reply = self.exports.open_export(self.now.monotonic, checkpoint);
                self.answer_caller(caller, Ok(reply), actions)
            }
            JobOutput::Answer { install_count, caller, result }
                if install_count == current_install_count =>
            {
                self.answer_caller(caller, result, actions)
            }
            JobOutput::Encoded { .. } | JobOutput::Saved { .. } => {}
            JobOutput::Exported { caller, .. } | JobOutput::Answer { caller, .. } => self
                .answer_caller(
                    caller,
                    Err(self.create_unavailable("has replaced its state")),
                    actions,
                ),
            JobOutput::Scrubbed {
                install_count,
                cursor,
                damaged_offsets,
                has_new_placeholder,
                unindexed_offset,
            } => {
                self.scrub.record_placeholders(has_new_placeholder, unindexed_offset);
                if unindexed_offset.is_some() {
                    self.start_read(Read::SaveTailIndex, actions);
                }
                self.handle_scrubbed(install_count, cursor, damaged_offsets, actions)
            }
            JobOutput::ReadFailed { waiter } => {
                self.history_copy.record_demand(self.now.monotonic);
                self.scrub.suspect_damage(self.now.monotonic);
                waiter.into_iter().for_each(|waiter| self.decline_submission(waiter, actions));
            }
            JobOutput::PrefixStep { install_count, result, installed } => {
                self.handle_prefix_step(install_count, *result, installed, actions)
            }
            JobOutput::Exchanged(result) => self.handle_exchanged(result, actions),
            JobOutput::BackupRead { sequence, bytes } => {
                self.history_copy.handle_reply(self.now.monotonic, sequence, bytes)
            }
            JobOutput::Metrics(metrics) => actions.push(Action::Metrics(metrics)),
        }
    }
}

/// A long frame, such as a page or a tall tree's summary of 1 MiB, yields to the link's bindings.
fn send_job_frame(to: ConnectionId, frame: Bytes, actions: &mut Vec<Action>) {
    let priority = if frame.len() > MAX_ENTRY_BYTES { Priority::Bulk } else { Priority::Log };
    actions.push(Action::Send { to: Address::Signer(to), priority, frame });
}
