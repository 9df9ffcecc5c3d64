//! Routes the operator's recoveries.

use leafsign_protocol::Epoch;
use leafsign_protocol::operator::{OperatorError, OperatorId, OperatorReply, RecoveryPlan};

use super::messages::{PeerStatus, Request};
use super::recovery::{
    ColdStartContext, ColdStartEvent, CoordinatorCheck, MigrationRequest, NewEpoch, Recovery,
    awaits_claimed_replicas,
};
use super::requests::Proposer;
use super::seal_cause::SealCause;
use super::{Action, Phase, Replica};
use crate::timing::STEP_TIMEOUT;
use crate::work::{ApplyTask, Caller, Task};

impl Replica {
    /// Handles `recover --nothing-lost`: with heads it only lets the replicas elect a leader.
    pub(super) fn confirm_nothing_lost(
        &mut self,
        caller: Caller,
        migration: MigrationRequest,
        certificate: OperatorId,
        actions: &mut Vec<Action>,
    ) {
        let result = self.create_coordinator_check().verify_recovery();
        let result = result.and_then(|_| self.signers.check_no_missing_mark());
        let error = match result.map(|()| self.outage.get_own_seal_cause()) {
            Err(error) => error,
            Ok(Some(cause)) if cause.is_confirmable() => {
                return self.confirm_history(caller, cause, certificate);
            }
            Ok(Some(SealCause::UpgradePending)) => {
                return self.request_recovery(caller, Recovery::Migration(migration), actions);
            }
            Ok(Some(cause)) => OperatorError::Refused(self.describe_seal_cause(cause)),
            Ok(None) => self.create_unavailable("is waiting for an election, a replica or a store"),
        };
        self.answer_caller(caller, Err(error), actions);
    }

    fn confirm_history(&mut self, caller: Caller, cause: SealCause, certificate: OperatorId) {
        if cause == SealCause::HeadsBehind {
            self.confirmations.accepted_commit_count =
                self.create_node_report().map(|nodes| nodes.commit_count);
        }
        // The heads are better evidence than the assertion, wherever they suffice.
        if self.confirmations.needs_operator {
            self.confirm_running_replicas(&[]);
        }
        self.gate.confirm_history();
        let epoch = self.raft.get_log().get_last_ballot().term.epoch;
        let plan = RecoveryPlan {
            epoch,
            chosen_slot: self.config.slot,
            last_entry_time_ms: self.summary.header.clock.wall_time_ms,
            record_time_ms: self.get_peer_status().find_owned_head().map(|head| head.marked_at_ms),
            ..RecoveryPlan::default()
        };
        self.answer_when_serving(caller, epoch, OperatorReply::RecoveryPlan(Box::new(plan)));
        if let Some(awaited) = &mut self.awaited_epoch {
            awaited.unsealing_operator = Some(certificate);
        }
    }

    /// Proposes the audit record of an unseal, which has no entry of its own. Call it once the ledger serves.
    /// Returns whether the operator's reply must still wait for that record.
    pub(super) fn record_unseal(&mut self) -> bool {
        let certificate = self.awaited_epoch.as_mut().and_then(|it| it.unsealing_operator.take());
        if let Some(certificate) = certificate.filter(|_| self.summary.header.has_version_6()) {
            self.propose(Proposer::Replica, Request::RecordUnseal(certificate), None, STEP_TIMEOUT);
        }
        self.proposals.has_request(|request| matches!(request, Request::RecordUnseal(_)))
    }

    pub(super) fn request_recovery(
        &mut self,
        caller: Caller,
        recovery: Recovery,
        actions: &mut Vec<Action>,
    ) {
        let check = self.create_coordinator_check();
        let (coordinator, slots) = match &recovery {
            Recovery::Bootstrap { .. } => (check.verify_bootstrap(), self.config.slots),
            _ if recovery.starts_generation() => {
                (check.verify_recovery(), self.known_replicas.get_generation_slots())
            }
            _ => (check.verify_recovery(), self.known_replicas.get_slots()),
        };
        let coordinator =
            coordinator.and_then(|it| self.check_no_starting_epoch(&recovery).map(|()| it));
        let (config, replicas_epoch) =
            (self.create_cold_start_config(slots), self.get_replicas().epoch);
        let result = coordinator.and_then(|coordinator| match &mut self.phase {
            Phase::Recovering(cold_start) => {
                let objects = self.stores.get_objects();
                cold_start.start_attempt(
                    coordinator,
                    self.now,
                    objects,
                    caller,
                    recovery,
                    (config, replicas_epoch),
                )
            }
            _ => unreachable!("a coordinator is recovering"),
        });
        match result {
            Ok(()) => actions.push(Action::Run(Task::Apply(ApplyTask::TakeSnapshot))),
            Err(error) => self.answer_caller(caller, Err(error), actions),
        }
    }

    /// Makes the repetition of an interrupted command wait, while its generation can start by itself.
    fn check_no_starting_epoch(&self, recovery: &Recovery) -> Result<(), OperatorError> {
        let epoch = self.raft.get_log().get_last_ballot().term.epoch;
        let generation = epoch.get_generation();
        let is_starting =
            generation > self.summary.header.epoch.get_generation() && self.outage.is_electable();
        match is_starting && recovery.repeats_generation(epoch) {
            true => Err(OperatorError::Unavailable(format!(
                "generation {generation} is starting, and serves once the other replicas have copied the data"
            ))),
            false => Ok(()),
        }
    }

    pub(super) fn commit_restore(
        &mut self,
        caller: Caller,
        epoch: Epoch,
        actions: &mut Vec<Action>,
    ) {
        if let Phase::Recovering(cold_start) = &mut self.phase
            && let Some(new_epoch) = cold_start.take_prepared(epoch)
        {
            self.start_epoch(new_epoch);
        }
        if self.raft.get_log().get_last_ballot().term.epoch == epoch {
            return self.answer_when_serving(caller, epoch, OperatorReply::Done);
        }
        let advice = "the prepared restore has expired; run the command again";
        self.answer_caller(caller, Err(OperatorError::Refused(advice.into())), actions);
    }

    pub(super) fn advance_cold_start(&mut self, actions: &mut Vec<Action>) {
        if !matches!(&self.phase, Phase::Recovering(cold_start) if cold_start.has_attempt()) {
            return;
        }
        let Some(nodes) = self.create_node_report() else { return };
        let statuses = self.peers.list_statuses(self.now.monotonic);
        let peer_heads = statuses.filter_map(PeerStatus::find_owned_head).collect();
        let Self { phase: Phase::Recovering(cold_start), raft, marks, stores, peers, now, .. } =
            self
        else {
            return;
        };
        let (log, objects) = (raft.get_log(), stores.get_objects());
        match cold_start.advance_attempt(ColdStartContext {
            now: *now,
            log,
            marks,
            objects,
            nodes,
            peer_heads,
            peers,
        }) {
            Some(ColdStartEvent::Answer(caller, result)) => {
                self.answer_caller(caller, result, actions)
            }
            Some(ColdStartEvent::Start(caller, reply, new_epoch)) => {
                let epoch = new_epoch.vote.term.epoch;
                match self.start_epoch(*new_epoch) {
                    Some(()) => self.answer_when_serving(caller, epoch, reply),
                    None => {
                        let error = self.create_unavailable("was interrupted in its cold start");
                        self.answer_caller(caller, Err(error), actions)
                    }
                }
            }
            Some(ColdStartEvent::Failed(error)) => self.stop(Err(error), actions),
            None => {}
        }
    }

    /// Returns `None` if the log or the head has changed since the epoch was planned.
    fn start_epoch(&mut self, new_epoch: NewEpoch) -> Option<()> {
        let start = new_epoch.verify_start(&self.raft, self.now.wall_time_ms)?;
        let NewEpoch { vote, head_address, answering_slots, .. } = new_epoch;
        let head = match head_address {
            Some(address) => Some(self.stores.adopt_claim(vote, address)?),
            None => None,
        };
        tracing::warn!(epoch = %vote.term.epoch, "starting a new epoch");
        self.gate.confirm_history();
        let (now, payload) = (self.now.monotonic, start.batch.encode());
        if let Some(head) = head {
            self.raft.start_epoch(now, head, start.kept_count, start.members, &payload);
        } else {
            self.stores.invalidate_cached_head();
            self.raft.start_epoch_without_head(
                now,
                vote,
                start.kept_count,
                start.members,
                &payload,
            );
            let nonce = self.create_nonce();
            self.raft.end_incarnation(nonce);
            self.raft.postpone_resignation(now + STEP_TIMEOUT);
        }
        self.confirm_running_replicas(&answering_slots);
        Some(())
    }

    pub(super) fn wait_for_claimed_replicas(&mut self) {
        let (now, applied_epoch) = (self.now.monotonic, self.summary.header.epoch);
        if awaits_claimed_replicas(&self.raft, applied_epoch, self.peers.list_statuses(now)) {
            self.raft.postpone_resignation(now + STEP_TIMEOUT);
        }
    }

    fn create_coordinator_check(&self) -> CoordinatorCheck<'_> {
        let participants = self.list_participants();
        let has_majority = self.is_group_majority(participants.list_reports().map(|it| it.id.slot));
        CoordinatorCheck {
            config: &self.config,
            participants,
            has_majority,
            is_committing: self.is_committing(),
            outage_duration: self.phase.get_outage_duration(self.now.monotonic),
            missing_replicas: self.describe_missing_replicas(),
            next_counter: self.peers.get_next_counter(),
        }
    }
}
