//! Requests from operators' commands, and from peers that copy a checkpoint.

use leafsign_protocol::operator::{
    MigrationOptions, MoveOptions, OperatorCertificate, OperatorError, OperatorFrame, OperatorId,
    OperatorReply, OperatorReplyFrame, OperatorRequest,
};
use leafsign_protocol::signer::Readiness;
use leafsign_protocol::{
    Address, Appended, Epoch, Mark, Priority, RELEASE, ReplicaChange, decode, encode,
};

use super::awaited_epoch::AwaitedEpoch;
use super::leader::{REMOVED_STORES_LOST, REVOKED_CERTIFICATE, UNFINISHED_UPGRADE};
use super::marks::MarkLookupResult;
use super::messages::{PeerMessage, Request};
use super::recovery::{MigrationRequest, Recovery};
use super::requests::Proposer;
use super::{Action, Replica};
use crate::reservations::StoreLayout;
use crate::timing::OPERATOR_TIMEOUT;
use crate::work::{Caller, LeafTask, Read, StatusRecipient};

impl Replica {
    /// `certificate` is `None` for a peer.
    pub(super) fn handle_operator_frame(
        &mut self,
        address: Address,
        certificate: Option<OperatorCertificate>,
        OperatorFrame { sequence, request }: OperatorFrame,
        actions: &mut Vec<Action>,
    ) {
        let caller = Caller { address, sequence };
        let result = match certificate {
            Some(certificate) => self.start_command(caller, certificate, request, actions),
            None => Ok(self.start_copy_read(caller, request, actions)),
        };
        let error = match result {
            Ok(true) => return,
            Ok(false) => self.create_unavailable("is not ready for this request"),
            Err(error) => error,
        };
        self.answer_caller(caller, Err(error), actions);
    }

    /// Returns whether `request` reads a checkpoint or the archive, and has started.
    fn start_copy_read(
        &mut self,
        caller: Caller,
        request: OperatorRequest,
        actions: &mut Vec<Action>,
    ) -> bool {
        match request {
            _ if !self.is_replicating() => false,
            OperatorRequest::GetCheckpoint { base } => {
                self.start_read(Read::Export { caller, base }, actions)
            }
            OperatorRequest::ReadChunk(request) => self.read_chunk(caller, request, actions),
            OperatorRequest::ReadArchive { checkpoint, offset, end } => {
                self.start_read(Read::Archive { caller, checkpoint, range: offset..end }, actions)
            }
            _ => false,
        }
    }

    /// Returns true if `request` is answered or has started, and false if this replica is not ready for it.
    fn start_command(
        &mut self,
        caller: Caller,
        certificate: OperatorCertificate,
        request: OperatorRequest,
        actions: &mut Vec<Action>,
    ) -> Result<bool, OperatorError> {
        self.authorize_command(&certificate, &request)
            .map_err(|cause| OperatorError::Refused(cause.into()))?;
        let OperatorCertificate { id, issue_time_ms, wire_version, .. } = certificate;
        let certificate = OperatorId { id, issue_time_ms };
        let is_dry_run = matches!(request, OperatorRequest::PlanRestore(_));
        match request {
            OperatorRequest::GetCheckpoint { base } => {
                return self.start_backup(caller, base, wire_version);
            }
            OperatorRequest::ReadChunk(_) | OperatorRequest::ReadArchive { .. } => {
                return Ok(self.start_copy_read(caller, request, actions));
            }
            OperatorRequest::ReadHistory(bytes) => {
                return Ok(self.summary.header.has_version_5()
                    && decode(&bytes).is_ok_and(|it| self.read_history(caller, it, actions)));
            }
            OperatorRequest::ReadLeafHashes(bytes) => {
                let (Ok(slice), install_count) = (decode(&bytes), self.summary.install_count)
                else {
                    return Err(OperatorError::Refused("the request names no slice".into()));
                };
                let read =
                    Read::LeafHashes(LeafTask::Export { install_count, caller, slice }.into());
                return Ok(self.is_replicating() && self.start_read(read, actions));
            }
            OperatorRequest::CheckRanges(ranges) => {
                return Ok(self.check_ranges(caller, ranges, actions));
            }
            OperatorRequest::GetStatus => {
                self.describe_status(StatusRecipient::Operator(caller), actions)
            }
            OperatorRequest::AcceptArchive => self.accept_prefix(caller, actions),
            OperatorRequest::Bootstrap { admin_token_hash } => {
                self.request_recovery(caller, Recovery::Bootstrap { admin_token_hash }, actions)
            }
            OperatorRequest::RecoverNothingLost { take_over, accepted_key_losses, migration } => {
                let MigrationOptions { abandoned_replicas, former_stores } = migration.0;
                let accepted_key_losses = accepted_key_losses.0;
                let request = MigrationRequest {
                    take_over,
                    accepted_key_losses,
                    abandoned_replicas,
                    former_stores,
                };
                self.confirm_nothing_lost(caller, request, certificate, actions)
            }
            OperatorRequest::PlanRestore(request) | OperatorRequest::PrepareRestore(request) => {
                let restore =
                    Recovery::Restore { request, is_dry_run, certificate: certificate.into() };
                self.request_recovery(caller, restore, actions)
            }
            OperatorRequest::CommitRestore { epoch } => {
                self.adopt_peer_revocations();
                self.commit_restore(caller, epoch, actions)
            }
            request => {
                if let OperatorRequest::AcceptLostRecords { ranges } = &request {
                    self.check_loss(ranges)?;
                }
                let proposal =
                    self.create_proposal(request, certificate).map_err(OperatorError::Refused)?;
                return Ok(proposal.is_some_and(|proposal| self.propose_for(caller, proposal)));
            }
        }
        Ok(true)
    }

    fn authorize_command(
        &self,
        certificate: &OperatorCertificate,
        request: &OperatorRequest,
    ) -> Result<(), &'static str> {
        certificate.rights.find_refusal(request, self.needs_migration()).map_or(Ok(()), Err)?;
        match self.is_revoked(&certificate.id) || self.is_revoked_by_peer(certificate) {
            true => Err(REVOKED_CERTIFICATE),
            false => Ok(()),
        }
    }

    fn start_backup(
        &mut self,
        caller: Caller,
        base: Option<Mark>,
        wire_version: Option<u32>,
    ) -> Result<bool, OperatorError> {
        // The release that has wire version N reads the state and the archive up to cluster version N - 1.
        if wire_version.is_some_and(|version| version <= self.summary.header.cluster_version) {
            return Err(OperatorError::Refused(format!(
                "the ledger has cluster version {}, which this command cannot back up; upgrade it to release {RELEASE}",
                self.summary.header.cluster_version
            )));
        }
        if self.is_partial() {
            return Err(self.create_unavailable("is not a full copy of the history yet"));
        }
        // A replica that is not ready may lag, or hold a history that a restore has replaced.
        Ok(self.get_readiness() == Readiness::Ready && self.request_backup(caller, base))
    }

    /// Returns the proposal for a command that changes the log, `None` if this replica is not ready for
    /// it, or why it is refused.
    fn create_proposal(
        &mut self,
        request: OperatorRequest,
        certificate: OperatorId,
    ) -> Result<Option<Request>, String> {
        let is_ready = self.get_readiness() == Readiness::Ready;
        Ok(match request {
            OperatorRequest::RecordBackup { checkpoint, wall_time_ms } => {
                let result = self.marks.classify(self.raft.get_log(), &checkpoint);
                let request =
                    Request::RecordBackup { index: checkpoint.position.index, wall_time_ms };
                (result == MarkLookupResult::Contained).then_some(request)
            }
            OperatorRequest::RefillStores { .. }
            | OperatorRequest::MoveStores { .. }
            | OperatorRequest::DeclareStoreDestroyed { .. } => {
                Some(self.create_store_request(request, certificate)?)
            }
            OperatorRequest::ChangeAdminTokens { operation_id, change } => {
                is_ready.then_some(Request::ChangeAdminTokens { operation_id, change, certificate })
            }
            OperatorRequest::AcceptLostRecords { ranges } => (is_ready
                && self.summary.header.has_version_5())
            .then_some(Request::AcceptLostRecords { ranges, certificate }),
            OperatorRequest::ChangeReplicas(..)
                if self.is_committing() && self.summary.header.cluster_version == 4 =>
            {
                let cause = "the replicas can change only from cluster version 5 on; finish the upgrade first";
                return Err(cause.into());
            }
            OperatorRequest::ChangeReplicas(change, Appended(target))
                if self.summary.header.has_version_6() =>
            {
                let answered_count = self.summary.store_commands.answered_count;
                is_ready.then_some(Request::ChangeReplicasToward {
                    change,
                    target,
                    answered_count,
                    certificate,
                })
            }
            // An earlier leader cannot decode it.
            OperatorRequest::ChangeReplicas(ReplicaChange::Cancel, _) => None,
            OperatorRequest::ChangeReplicas(change, _) => {
                is_ready.then_some(Request::ChangeReplicas { change, certificate })
            }
            OperatorRequest::GetReceipt
            | OperatorRequest::PlanRestoreWithReceipt
            | OperatorRequest::PrepareRestoreWithReceipt
            | OperatorRequest::RetireStore => {
                return Err(format!(
                    "this command is of an earlier release; run that of release {RELEASE}"
                ));
            }
            // The process answers `GetLinks` and `ReloadKeyEncryptionKey` before they reach the replica.
            _ => None,
        })
    }

    pub(super) fn answer_caller(
        &self,
        caller: Caller,
        result: Result<OperatorReply, OperatorError>,
        actions: &mut Vec<Action>,
    ) {
        let priority = match result {
            Ok(
                OperatorReply::Checkpoint(_)
                | OperatorReply::PartialCheckpoint(_)
                | OperatorReply::Archive(_)
                | OperatorReply::Chunk(_),
            ) => Priority::Bulk,
            _ => Priority::Log,
        };
        let mut frame = OperatorReplyFrame { sequence: caller.sequence, result };
        match caller.address {
            Address::Replica(slot) => {
                if let Ok(reply) = &mut frame.result {
                    self.hide_unreadable_records(caller.sequence, reply);
                }
                self.send_to_peer(slot, priority, PeerMessage::CopyReply(frame), actions)
            }
            to => actions.push(Action::Send { to, priority, frame: encode(&frame) }),
        }
    }

    pub(super) fn create_unavailable(&self, cause: &str) -> OperatorError {
        OperatorError::Unavailable(format!("{} {cause}", self.config.slot))
    }

    pub(super) fn answer_when_serving(
        &mut self,
        caller: Caller,
        epoch: Epoch,
        reply: OperatorReply,
    ) {
        self.awaited_epoch = Some(AwaitedEpoch {
            caller,
            epoch,
            reply,
            started_at: self.now.monotonic,
            unsealing_operator: None,
        });
    }

    pub(super) fn answer_awaited_epoch(&mut self, actions: &mut Vec<Action>) {
        let Some(awaited @ &AwaitedEpoch { caller, epoch, .. }) = self.awaited_epoch.as_ref()
        else {
            return;
        };
        let saved_epoch = self.get_saved_commit().map(|mark| mark.epoch()).unwrap_or_default();
        let (now, applied_epoch) = (self.now.monotonic, self.summary.header.epoch.min(saved_epoch));
        let is_served_by_peers = self.is_committing()
            && self
                .peers
                .list_statuses(now)
                .any(|status| status.is_ready && status.vote.term.epoch == epoch)
            && (self.is_standby() || !(self.raft.has_head() && self.raft.is_voter()));
        if let Some(result) =
            awaited.find_answer(now, applied_epoch, self.get_readiness(), is_served_by_peers)
        {
            if result.is_ok() && self.record_unseal() {
                return;
            }
            self.awaited_epoch = None;
            self.answer_caller(caller, result, actions);
        }
    }

    /// Returns the proposal for a command on the stores, or why it is refused.
    fn create_store_request(
        &self,
        request: OperatorRequest,
        certificate: OperatorId,
    ) -> Result<Request, String> {
        let destination = match request {
            OperatorRequest::RefillStores { are_stores_lost: true }
            | OperatorRequest::MoveStores {
                options: Appended(MoveOptions { are_stores_lost: true, .. }),
                ..
            } => return Err(REMOVED_STORES_LOST.into()),
            _ if let Some(cause) = self.find_seal_cause() => {
                return Err(format!("the ledger is sealed: {cause}"));
            }
            OperatorRequest::DeclareStoreDestroyed { url } => {
                return match self.find_common_version() >= Some(5)
                    || self.summary.header.has_version_5()
                {
                    true => Ok(Request::DeclareStoreDestroyed { url, certificate }),
                    false => Err("every replica must answer, and run this release".into()),
                };
            }
            _ if self.is_committing() && self.summary.header.cluster_version == 4 => {
                return Err(UNFINISHED_UPGRADE.into());
            }
            OperatorRequest::MoveStores { urls, options: Appended(options) } => {
                let slots = options.slots.0.unwrap_or(self.known_replicas.get_slots());
                StoreLayout::check_stores(&urls, &options.head_stores, slots)?;
                let layout = StoreLayout::new(&urls, &options.head_stores, slots);
                // A leader of release 0.5.0 relies on this check.
                if !self.summary.header.has_version_6() {
                    layout.check_head_placement()?;
                }
                Some(layout)
            }
            _ => None,
        };
        let answered_count = self.summary.store_commands.answered_count;
        Ok(Request::ChangeStores {
            destination,
            are_stores_lost: false,
            answered_count,
            certificate,
        })
    }

    /// Needs a leader, but not that this replica is ready, so that an operator can repair the stores.
    /// A request depends on the applied state, which an empty or unmigrated replica lacks.
    fn propose_for(&mut self, caller: Caller, request: Request) -> bool {
        let can_propose = self.is_committing() && self.summary.header.has_version_4();
        if can_propose {
            self.propose(Proposer::Operator(caller), request, None, OPERATOR_TIMEOUT);
        }
        can_propose
    }
}
