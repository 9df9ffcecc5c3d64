//! Passes requests and the replica's events to the leader's components.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leafsign_flow::StageMetrics;
use leafsign_protocol::operator::AdminTokenChange;
use leafsign_protocol::signer::{SignerCommand, TreeJob, TreeJobId};
use leafsign_protocol::{ConnectionId, ReplicaChange, SessionId, Slot, SlotSet, TreeId};

use super::store_commands::REMOVED_STORES_LOST;
use super::uploads::Subject;
use super::{
    Context, Leader, MAX_UNAPPLIED_BYTES, admin, maintenance, store_commands, tokens, trees,
};
use crate::replica::messages::Request;
use crate::state::{
    Answer, Decision, HashedTrees, Origin, Seal, SliceId, StateDigest, WrappingKeyId,
};
use crate::work::{AppliedSummary, BuiltNodes, LeafTask, SliceCheck, TreeCursor};
use crate::{KeyEncryptionKey, ReplicaError};

/// What the replica knows of the whole cluster, for the leader's periodic decisions.
pub struct ClusterView {
    /// Whether the disks have no room for new bindings.
    pub is_ledger_full: bool,
    /// Whether they have room for trees that no request needs yet.
    pub has_spare_disk_space: bool,
    /// The highest of any replica.
    pub last_refused_index: Option<u64>,
    /// The highest cluster version that every slot supports, if all answer.
    pub common_version: Option<u32>,
    /// The slots that vote with a head in the store where it belongs.
    pub settled_slots: Vec<Slot>,
    pub ready_slots: SlotSet,
}

impl Leader {
    pub fn run_maintenance(&mut self, context: &Context<'_>, cluster: &ClusterView) {
        let Context { config, summary, .. } = context;
        self.set_ledger_full(cluster.is_ledger_full);
        self.replica_commands.set_ready_slots(cluster.ready_slots);
        if self.is_sealing() {
            return;
        }
        let entry = &mut self.entry;
        store_commands::record_moved_heads(entry, summary, &cluster.settled_slots);
        tokens::revoke_tokens_with_shared_ids(entry);
        self.revocations.run_step(entry, context.revoked_certificates);
        self.trees.plan_tree_jobs(entry.get_now().monotonic, entry.get_state(), summary);
        self.trees.sort_uploads(&mut self.uploads);
        self.trees.plan_prebuilding(entry.get_state(), summary, cluster.has_spare_disk_space);
        self.sessions.expire_sessions(entry, config.timing.get_session_timeout());
        if !entry.is_full() {
            self.key_sweep.check_next_keys(
                entry,
                &mut self.leases,
                config.policy.block_slice_count,
            );
        }
        maintenance::remove_expired_tokens(entry);
        self.revoked_token_sweep.run_step(entry);
        self.key_identifiers.add_next_keys(entry.get_state());
        maintenance::sweep_ended_tokens(entry);
        self.key_identifiers.log_absent_seeds(entry, context.stores);
        let finished_count = self.round_count - self.rounds.len() as u64;
        self.logins.admission.remove_evicted_logins(entry, self.round_count, finished_count);
        self.checkpoints.decide_if_due(entry, context, cluster.last_refused_index);
        if let Some(cluster_version) = cluster.common_version {
            maintenance::raise_version(entry, cluster_version);
        }
    }

    /// Advances the write of the record, and the operator's command on the stores.
    pub fn advance_reservations(&mut self, context: &mut Context<'_>) {
        self.sealing.resume_recorded_seal(self.entry.get_state(), context);
        let summary = context.summary;
        // The epoch and the placement that a write names must be committed.
        let is_committed = summary.mark.is_some_and(|mark| mark.position.ballot() == self.ballot)
            && summary.placement == self.get_state().stores.placement;
        if self.is_sealing() || !is_committed {
            return;
        }
        let (entry, commands) = (&mut self.entry, &mut self.store_commands);
        self.unread_stores.read_stores(entry, context.stores.get_objects());
        commands.fence_former_stores(entry, context);
        commands.advance_records(entry, &mut self.ceilings, &mut self.certification, context);
        if summary.placement == entry.get_state().stores.placement {
            self.replica_commands.advance_change(
                entry,
                context,
                self.ceilings.get_recorded_slots(),
            );
        }
    }

    pub fn rewrap_next_seeds(&mut self, common_key: Option<WrappingKeyId>) {
        if !self.is_sealing() {
            self.seed_rotation.rewrap_next_seeds(&mut self.entry, common_key);
        }
    }

    pub fn record_session_contact(&mut self, session_id: SessionId) {
        self.sessions.record_contact(self.entry.get_now().monotonic, session_id);
    }

    pub fn log_digest(&mut self, digest: StateDigest, state_len: usize) {
        self.checkpoints.set_state_len(state_len);
        if !self.is_sealing() {
            self.entry.decide(Decision::CheckDigest(digest));
        }
    }

    pub fn assign_tree_jobs(
        &mut self,
        key_encryption_key: &KeyEncryptionKey,
        held_jobs: &[TreeJobId],
        capacity: trees::BuilderCapacity,
    ) -> Result<Vec<TreeJob>, ReplicaError> {
        let (now, state) = (self.entry.get_now().monotonic, self.entry.get_state());
        self.trees.assign_tree_jobs(now, state, key_encryption_key, held_jobs, capacity)
    }

    pub fn expects_result(&self, connection: ConnectionId, job_id: &TreeJobId) -> bool {
        self.trees.expects_result(connection, job_id)
    }

    pub fn accept_nodes(
        &mut self,
        connection: ConnectionId,
        job_id: TreeJobId,
        nodes: Bytes,
    ) -> Option<BuiltNodes> {
        self.trees.accept_nodes(self.entry.get_now().monotonic, connection, job_id, nodes)
    }

    pub fn collect_slice(&mut self, job_id: TreeJobId, upload: Bytes) {
        self.trees.collect_slice(&mut self.uploads, job_id, upload);
    }

    pub fn list_trees_to_certify(&mut self, summary: &AppliedSummary) -> Vec<TreeId> {
        self.certification.list_trees_to_certify(self.entry.get_state(), summary)
    }

    pub fn store_certificates(&mut self, certificates: Vec<(TreeId, Option<Bytes>)>) {
        self.certification.store_certificates(&mut self.entry, certificates);
    }

    /// Returns where the next job that hashes old certificates starts. [`Self::supply_hashes`] must follow.
    pub fn start_hashing(&mut self) -> Option<TreeCursor> {
        self.hash_supply.start_job(&self.entry)
    }

    pub fn supply_hashes(
        &mut self,
        hashed_trees: Vec<HashedTrees>,
        next_cursor: Option<TreeCursor>,
    ) {
        let hashed_trees = if self.is_sealing() { Vec::new() } else { hashed_trees };
        self.hash_supply.finish_job(&mut self.entry, hashed_trees, next_cursor);
    }

    /// Returns the next check of built slices, if one is due. [`Self::finish_leaf_check`] must follow.
    pub fn start_leaf_check(&mut self, archive_len: u64) -> Option<LeafTask> {
        self.leaf_checks.start_job(&self.entry, archive_len, self.trees.is_prebuilding())
    }

    pub fn finish_leaf_check(&mut self, checks: Vec<(SliceId, SliceCheck)>) {
        let checks = if self.is_sealing() { Vec::new() } else { checks };
        self.leaf_checks.finish_job(&mut self.entry, &mut self.uploads, checks);
    }

    /// Stops deciding.
    pub fn suspect_rollback(&mut self, seal: Seal) {
        self.sealing.suspect_rollback(self.entry.get_state(), seal);
    }

    pub fn record_foreign_store(&mut self, seal: Seal) {
        self.sealing.record_foreign_store(self.entry.get_state(), seal);
    }

    /// `queued_count` proposals wait for a decision, and `delay` is the backlog in front of a commit.
    pub fn list_stage_metrics(&self, queued_count: usize, delay: Duration) -> Vec<StageMetrics> {
        vec![
            StageMetrics {
                name: "commit_bytes",
                queued_count,
                in_flight: self.unapplied_bytes,
                limit: MAX_UNAPPLIED_BYTES,
                delay,
            },
            self.uploads.get_metrics(),
            self.trees.get_metrics(),
            self.certification.get_metrics(),
        ]
    }

    pub(super) fn is_sealing(&self) -> bool {
        self.sealing.is_active(self.get_state())
    }

    pub(super) fn decide_request(
        &mut self,
        context: &mut Context<'_>,
        origin: Origin,
        request: Request,
    ) {
        let entry = &mut self.entry;
        let (signer_index, operator) = (request.get_signer_index(), request.get_operator_id());
        match request {
            Request::Signer { command, .. } => match Arc::unwrap_or_clone(command) {
                SignerCommand::OpenSession { session_id, name, min_lease_len } => {
                    entry.decide(Decision::OpenSession { origin, session_id, name, min_lease_len })
                }
                SignerCommand::CloseSession { session_id } => {
                    entry.decide(Decision::CloseSession { session_id });
                    entry.answer(origin, Answer::SessionClosed);
                }
                SignerCommand::Admin { operation_id, token_hash, request } => {
                    if let Some(token_hash) = request.find_created_token() {
                        self.revocations.record_token_creation(token_hash);
                    }
                    let needs_record = admin::may_change_controls(entry.get_state(), &request);
                    let answer = admin::decide_admin_request(
                        entry,
                        &mut self.logins,
                        &mut self.refusals,
                        signer_index,
                        operation_id,
                        &token_hash,
                        request,
                    );
                    match answer {
                        Answer::Admin { result: Ok(()), .. } if needs_record => {
                            self.ceilings.answer_after_record_write(origin, answer)
                        }
                        _ => entry.answer(origin, answer),
                    }
                }
                SignerCommand::Sign { .. } => {
                    unreachable!("requests to sign are looked up first")
                }
            },
            Request::Barrier => entry.answer(origin, Answer::Barrier),
            Request::Checkpoint => {
                self.checkpoints.request_checkpoint();
                entry.answer(origin, Answer::Operator(Ok(())));
            }
            Request::RevokeCertificates(revoked) => {
                super::revocations::decide_certificate_revocation(entry, origin, &revoked)
            }
            Request::CreateKey(creation) => self.uploads.add_key(origin, creation),
            Request::SkipLeaves { tree_id, leaves } => {
                self.leaf_checks.record_faulty_tree(entry, tree_id);
                trees::skip_leaves(entry, tree_id, leaves);
                entry.answer(origin, Answer::Operator(Ok(())));
            }
            Request::ReportLostTree(tree_id) => {
                let slots = context.raft.get_log().get_members().get_slots();
                self.lost_trees.record_report(entry, tree_id, origin.slot, slots);
                entry.answer(origin, Answer::Operator(Ok(())));
            }
            Request::AnchorPrefix(anchoring) => {
                let is_logged = entry.get_state().prefix_anchor == Some(anchoring.get_anchor());
                let can_anchor = entry.get_state().can_anchor_prefix(&anchoring);
                if can_anchor {
                    entry.decide(Decision::AnchorPrefix(anchoring));
                }
                let cause =
                    "the archive's verification has advanced; check `leafsign cluster status`";
                let result = (is_logged || can_anchor).then_some(()).ok_or(cause.into());
                entry.answer(origin, Answer::Operator(result));
            }
            Request::AcceptLostRecords { ranges, .. } => {
                super::lost_records::decide_acceptance(entry, context.summary, origin, ranges)
            }
            Request::ChangeReplicas { change, .. } => {
                self.replica_commands.request_change(entry, origin, change, None)
            }
            Request::RecordBackup { index, wall_time_ms } => {
                entry.decide(Decision::RecordBackup { index, wall_time_ms });
                entry.answer(origin, Answer::Operator(Ok(())));
            }
            Request::RecordUnseal(certificate) => {
                let description = format!(
                    "recover --nothing-lost, with the certificate of serial number {}",
                    certificate.id.serial_number
                );
                entry.decide(Decision::RecordUnseal { description });
                entry.answer(origin, Answer::Operator(Ok(())));
            }
            Request::ChangeAdminTokens { operation_id, change, .. } => match change {
                AdminTokenChange::RevokeAll => {
                    self.revocations.revoke_all_tokens(entry, origin, operation_id)
                }
                _ => {
                    tokens::decide_admin_token_change(entry, origin, operation_id, change, operator)
                }
            },
            Request::ChangeStores { answered_count, .. }
            | Request::ChangeReplicasToward { answered_count, .. }
                if answered_count != entry.get_state().stores.commands.answered_count
                    && !leafsign_protocol::is_mutant!(RepeatsStoreCommand) =>
            {
                store_commands::refuse_outdated_command(entry, origin)
            }
            Request::ChangeReplicasToward { change, target, .. } => {
                if change == ReplicaChange::Cancel {
                    self.store_commands.cancel_unlogged_move(entry);
                }
                self.replica_commands.request_change(entry, origin, change, target)
            }
            Request::ChangeStores { are_stores_lost: true, .. } | Request::RetireStore { .. } => {
                store_commands::refuse_command(entry, origin, REMOVED_STORES_LOST)
            }
            Request::ChangeStores { destination, .. } => {
                self.store_commands.request_change(entry, context, origin, destination)
            }
            Request::DeclareStoreDestroyed { url, .. } => {
                self.store_commands.declare_store_destroyed(entry, origin, &url)
            }
        }
    }

    pub(super) fn send_uploads(&mut self, context: &Context<'_>, request_bytes: usize) {
        self.uploads.send_fragments(
            &mut self.entry,
            request_bytes,
            |entry, subject| match subject {
                Subject::Key(origin, creation) => {
                    let creation =
                        match self.seed_rotation.wrap_new_seed(entry.get_state(), &creation) {
                            Ok(creation) => creation,
                            // This replica stops at the rotation's entry, and the next leader gets a retry.
                            Err(error) => return tracing::error!(%error, "cannot wrap a new seed"),
                        };
                    let answer = admin::decide_key_creation(
                        entry,
                        &mut self.refusals,
                        &mut self.key_identifiers,
                        context.stores,
                        &creation,
                    );
                    self.ceilings.answer_key_creation(origin, answer);
                }
                Subject::FaultySlice(slice) => {
                    if entry.get_state().leaf_hashes.is_unchecked(slice) {
                        entry.decide(Decision::ArchiveLeafHashes(slice));
                    }
                }
                Subject::Slice { key_index, tree_index, slice_index } => {
                    entry.decide(Decision::StoreSlice { key_index, tree_index, slice_index });
                    self.certification.add_key(key_index);
                    self.ceilings.check_reserve(entry.get_state(), context.summary, key_index);
                }
            },
        );
    }
}
