//! Routes the outputs of the jobs.

use bytes::Bytes;
use leafsign_protocol::signer::{ReplicaFrame, ReplicaMessage};
use leafsign_protocol::{Address, ConnectionId, Priority, encode};

use super::messages::{MAX_ENTRY_BYTES, Request};
use super::requests::Proposer;
use super::{Action, Replica};
use crate::timing::{NODE_TIMEOUT, OPERATOR_TIMEOUT};
use crate::work::{JobOutput, Read};

impl Replica {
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
                self.fetch_awaited_tree(tree_id, actions);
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
            JobOutput::Certified { certificates, unreadable_tree_id } => {
                if let Some(tree_id) = unreadable_tree_id {
                    self.scrub.record_unreadable_tree(self.now.monotonic, tree_id);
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
                missing,
            } => {
                self.scrub.record_missing_ranges(install_count, missing);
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
