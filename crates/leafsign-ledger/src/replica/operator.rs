//! Requests from operators' commands, and from peers that copy a checkpoint.

use std::time::Duration;

use leafsign_protocol::operator::{
    MigrationOptions, MoveOptions, OperatorCertificate, OperatorError, OperatorFrame, OperatorId,
    OperatorReply, OperatorReplyFrame, OperatorRequest,
};
use leafsign_protocol::signer::Readiness;
use leafsign_protocol::{Address, Appended, Epoch, Priority, RELEASE, decode, encode};

use super::leader::{REMOVED_STORES_LOST, REVOKED_CERTIFICATE, UNFINISHED_UPGRADE};
use super::marks::MarkLookupResult;
use super::messages::{PeerMessage, Request};
use super::recovery::{MigrationRequest, Recovery};
use super::requests::Proposer;
use super::{Action, Replica};
use crate::reservations::StoreLayout;
use crate::timing::{NODE_TIMEOUT, OPERATOR_TIMEOUT};
use crate::work::{Caller, Read, StatusRecipient};

/// An operator's request that is answered once its epoch serves.
#[derive(Clone, Debug)]
pub struct AwaitedEpoch {
    caller: Caller,
    epoch: Epoch,
    reply: OperatorReply,
    deadline: Duration,
}

impl Replica {
    /// `certificate` is `None` for a peer.
    pub(super) fn handle_operator_frame(
        &mut self,
        address: Address,
        certificate: Option<OperatorCertificate>,
        frame: OperatorFrame,
        actions: &mut Vec<Action>,
    ) {
        let (caller, is_peer) =
            (Caller { address, sequence: frame.sequence }, matches!(address, Address::Replica(_)));
        if let Some(certificate) = &certificate
            && let Some(cause) =
                certificate.rights.find_refusal(&frame.request, self.needs_migration())
        {
            return self.answer_caller(caller, Err(OperatorError::Refused(cause.into())), actions);
        }
        if certificate
            .as_ref()
            .is_some_and(|it| self.is_revoked(&it.id) || self.is_revoked_by_peer(it))
        {
            let error = OperatorError::Refused(REVOKED_CERTIFICATE.into());
            return self.answer_caller(caller, Err(error), actions);
        }
        let OperatorCertificate { id, issue_time_ms, wire_version, .. } =
            certificate.unwrap_or_default();
        let certificate = OperatorId { id, issue_time_ms };
        let is_started = match frame.request {
            // A command of wire version 5 cannot read the state or the archive of cluster version 5.
            OperatorRequest::GetCheckpoint { .. }
                if self.summary.header.has_version_5() && wire_version == Some(5) =>
            {
                let error = OperatorError::Refused(format!(
                    "the ledger has cluster version {}, which this command cannot back up; upgrade it to release {RELEASE}",
                    self.summary.header.cluster_version
                ));
                return self.answer_caller(caller, Err(error), actions);
            }
            OperatorRequest::GetCheckpoint { base } if is_peer => {
                self.is_replicating() && self.start_read(Read::Export { caller, base }, actions)
            }
            OperatorRequest::GetCheckpoint { .. } if self.is_partial() => {
                let error = self.create_unavailable("is not a full copy of the history yet");
                return self.answer_caller(caller, Err(error), actions);
            }
            // A replica that is not ready may lag, or hold a history that a restore has replaced.
            OperatorRequest::GetCheckpoint { base } => {
                self.get_readiness() == Readiness::Ready && self.request_backup(caller, base)
            }
            OperatorRequest::ReadChunk(request) => {
                self.is_replicating() && self.read_chunk(caller, request, actions)
            }
            OperatorRequest::ReadArchive { checkpoint, offset, end } => {
                self.is_replicating()
                    && self.start_read(
                        Read::Archive { caller, checkpoint, range: offset..end },
                        actions,
                    )
            }
            _ if is_peer => false,
            OperatorRequest::ReadHistory(bytes) => {
                self.summary.header.has_version_5()
                    && decode(&bytes).is_ok_and(|it| self.read_history(caller, it, actions))
            }
            OperatorRequest::GetStatus => {
                return self.describe_status(StatusRecipient::Operator(caller), actions);
            }
            OperatorRequest::GetLinks | OperatorRequest::ReloadKeyEncryptionKey => false,
            OperatorRequest::AcceptArchive => return self.accept_prefix(caller, actions),
            OperatorRequest::GetReceipt
            | OperatorRequest::PlanRestoreWithReceipt
            | OperatorRequest::PrepareRestoreWithReceipt
            | OperatorRequest::RetireStore => {
                let cause =
                    format!("this command is of an earlier release; run that of release {RELEASE}");
                return self.answer_caller(caller, Err(OperatorError::Refused(cause)), actions);
            }
            OperatorRequest::RecordBackup { checkpoint, wall_time_ms } => {
                let request =
                    Request::RecordBackup { index: checkpoint.position.index, wall_time_ms };
                self.marks.classify(self.raft.get_log(), &checkpoint) == MarkLookupResult::Contained
                    && self.propose_for(caller, request)
            }
            request @ (OperatorRequest::RefillStores { .. }
            | OperatorRequest::MoveStores { .. }
            | OperatorRequest::DeclareStoreDestroyed { .. }) => {
                match self.create_store_request(request, certificate) {
                    Ok(request) => self.propose_for(caller, request),
                    Err(cause) => {
                        let error = OperatorError::Refused(cause);
                        return self.answer_caller(caller, Err(error), actions);
                    }
                }
            }
            OperatorRequest::ChangeAdminTokens { operation_id, change } => {
                let request = Request::ChangeAdminTokens { operation_id, change, certificate };
                self.get_readiness() == Readiness::Ready && self.propose_for(caller, request)
            }
            OperatorRequest::AcceptLostRecords { ranges } => {
                self.summary.header.has_version_5()
                    && self.get_readiness() == Readiness::Ready
                    && self.propose_for(caller, Request::AcceptLostRecords { ranges, certificate })
            }
            OperatorRequest::ChangeReplicas(_)
                if self.is_committing() && self.summary.header.cluster_version == 4 =>
            {
                let cause = "the replicas can change only from cluster version 5 on; finish the upgrade first";
                return self.answer_caller(
                    caller,
                    Err(OperatorError::Refused(cause.into())),
                    actions,
                );
            }
            OperatorRequest::ChangeReplicas(change) => {
                self.get_readiness() == Readiness::Ready
                    && self.propose_for(caller, Request::ChangeReplicas { change, certificate })
            }
            OperatorRequest::Bootstrap { admin_token_hash } => {
                return self.request_recovery(
                    caller,
                    Recovery::Bootstrap { admin_token_hash },
                    actions,
                );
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
                return self.confirm_nothing_lost(caller, request, actions);
            }
            OperatorRequest::PlanRestore(request) => {
                return self.request_recovery(
                    caller,
                    Recovery::Restore {
                        request,
                        is_dry_run: true,
                        certificate: certificate.into(),
                    },
                    actions,
                );
            }
            OperatorRequest::PrepareRestore(request) => {
                return self.request_recovery(
                    caller,
                    Recovery::Restore {
                        request,
                        is_dry_run: false,
                        certificate: certificate.into(),
                    },
                    actions,
                );
            }
            OperatorRequest::CommitRestore { epoch } => {
                self.adopt_peer_revocations();
                return self.commit_restore(caller, epoch, actions);
            }
        };
        if !is_started {
            self.answer_caller(
                caller,
                Err(self.create_unavailable("is not ready for this request")),
                actions,
            );
        }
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
            deadline: self.now.monotonic + OPERATOR_TIMEOUT,
        });
    }

    pub(super) fn answer_awaited_epoch(&mut self, actions: &mut Vec<Action>) {
        let Some(&AwaitedEpoch { epoch, deadline, ref reply, .. }) = self.awaited_epoch.as_ref()
        else {
            return;
        };
        let applied_epoch = self.summary.header.epoch;
        // A coordinator that cannot use its own head is not ready, although the ledger serves.
        let is_served_by_peers = self.is_committing()
            && (self.peers.list_statuses(self.now.monotonic))
                .any(|status| status.is_ready && status.vote.term.epoch == epoch)
            && !(self.raft.has_head() && self.raft.is_voter());
        let refusal = match self.get_readiness() {
            _ if applied_epoch > epoch => Some(format!(
                "a later cold start, of epoch {applied_epoch}, came before epoch {epoch} served; check `leafsign cluster status`"
            )),
            Readiness::Ready if applied_epoch == epoch => None,
            Readiness::NotReady if applied_epoch == epoch && is_served_by_peers => None,
            Readiness::Sealed(cause)
                if self.now.monotonic + OPERATOR_TIMEOUT > deadline + 2 * NODE_TIMEOUT =>
            {
                Some(format!("the ledger is sealed again before epoch {epoch} served: {cause}"))
            }
            // After a restore, the peers may copy the whole archive. The caller has its own timeout.
            _ if matches!(reply, OperatorReply::Done) => return,
            _ if self.now.monotonic > deadline => Some(format!(
                "epoch {epoch} did not serve within {OPERATOR_TIMEOUT:?}; check `leafsign cluster status`"
            )),
            _ => return,
        };
        let AwaitedEpoch { caller, reply, .. } =
            self.awaited_epoch.take().expect("an epoch is awaited");
        self.answer_caller(
            caller,
            refusal.map_or(Ok(reply), |cause| Err(OperatorError::Refused(cause))),
            actions,
        );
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
                layout.check_head_placement()?;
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
