//! Notices that no group commits, says why, and routes the operator's recoveries.

use std::cmp::Reverse;
use std::time::Duration;

use leafsign_protocol::operator::{OperatorError, OperatorReply, RecoveryPlan};
use leafsign_protocol::{Epoch, Slot};

use super::marks::MarkLookupResult;
use super::messages::{DiskReport, HeadAccess, PeerStatus};
use super::recovery::{
    ColdStart, ColdStartContext, ColdStartEvent, Diagnosis, GroupView, MigrationRequest, NewEpoch,
    NodeReport, Recovery,
};
use super::seal_cause::{Loss, SealCause};
use super::{Action, Phase, Replica};
use crate::consensus::Members;
use crate::state::Batch;
use crate::timing::STEP_TIMEOUT;
use crate::work::{ApplyTask, Caller, Task};

impl Replica {
    /// Updates whether this replica may campaign (S7), and why no group commits if none does.
    pub(super) fn check_group(&mut self) {
        if self.is_committing() || !self.is_replicating() {
            self.gate.update_from_uptime();
            self.diagnosis = Default::default();
            self.configured_records.clear();
            (self.seal_cause, self.is_sealed) = (None, false);
            return self.set_group_lost(false);
        }
        let Some(nodes) = self.create_node_report() else { return };
        let (now, own) = (self.now.monotonic, self.get_peer_status());
        let statuses = Vec::from_iter([&own].into_iter().chain(self.peers.list_statuses(now)));
        let heads = self.assess_reported_heads(&nodes, &statuses);
        self.gate.update_without_commits(self.peers.list_fresh_statuses(now), &nodes, heads);
        let is_lost = self.is_group_majority(statuses.iter().map(|status| status.disk.id.slot))
            && !statuses.iter().any(|status| status.is_committing);
        let slots = self.known_replicas.get_slots();
        let peer_heads = if is_lost { self.stores.read_peer_heads(now, slots) } else { Vec::new() };
        self.stored_peer_heads.clone_from(&peer_heads);
        let view = GroupView {
            has_heads: self.summary.header.has_heads(),
            needs_migration: self.needs_migration(),
            log: self.raft.get_log(),
            statuses: &statuses,
            delayed_slots: &self.list_delayed_slots(),
            nodes: &nodes,
            heads,
            may_campaign: self.gate.may_campaign(),
            has_empty_stores: matches!(&self.phase, Phase::Recovering(cold_start)
                if cold_start.has_empty_stores()),
            later_stores_loss: self.find_loss_in_later_stores(),
        };
        let unconfirmed = self
            .find_unconfirmed_quorum(&view, &peer_heads)
            .filter(|_| is_lost && !view.needs_migration);
        let diagnosis = is_lost.then(|| match (view.diagnose_group(), unconfirmed) {
            // The highest log coordinates even if only the others have usable heads.
            (_, Some(cause)) if view.may_campaign && own.disk.seal.is_none() => {
                Diagnosis::Sealed(cause)
            }
            (Diagnosis::Sealed(_), _) if self.may_be_single_rollback(&view) => {
                Diagnosis::Sealed(SealCause::HeadsBehind)
            }
            (diagnosis, _) => diagnosis,
        });
        self.confirmations.needs_operator = unconfirmed.is_some();
        self.resign_if_blocked();
        self.diagnosis.record_diagnosis(diagnosis, self.peers.get_next_counter());
        self.set_group_lost(is_lost);
        if let Phase::Recovering(cold_start) = &mut self.phase {
            cold_start.watch_stores(now, self.stores.get_objects());
            if let Some(records) = cold_start.find_records() {
                records.clone_into(&mut self.configured_records);
            }
        }
        let seal_cause = self.find_final_cause();
        if let Some(cause) = seal_cause.filter(|_| seal_cause != self.seal_cause) {
            tracing::warn!("the ledger is sealed: {}", self.describe_seal_cause(cause));
        }
        self.seal_cause = seal_cause;
        self.is_sealed = self.find_seal_cause().is_some();
    }

    /// Returns whether the log is from before the move to the configured stores.
    pub(super) fn has_outdated_placement(&self) -> bool {
        let Phase::Recovering(cold_start) = &self.phase else { return false };
        let history = self.summary.header.origin.zip(self.summary.placement.as_ref());
        history.is_some_and(|(origin, placement)| cold_start.has_later_stores(origin, placement))
    }

    fn find_loss_in_later_stores(&self) -> Option<Loss> {
        let Phase::Recovering(cold_start) = &self.phase else { return None };
        let (origin, placement) =
            self.summary.header.origin.zip(self.summary.placement.as_ref())?;
        cold_start.find_loss_in_later_stores(self.raft.get_log(), origin, placement)
    }

    /// Returns the diagnosed seal once every peer has confirmed it, and nothing else can end it.
    fn find_final_cause(&self) -> Option<SealCause> {
        let (cause, first_counter) = self.diagnosis.find_seal()?;
        let mut peers = self.peers.list_answering(self.now.monotonic);
        let may_change = peers.any(|peer| {
            peer.is_delayed
                || !peer.has_echoed(first_counter)
                || peer.get_status().head.0.is_some_and(|head| head.is_electable)
        });
        // A replica or a store that is absent for less time ends the wait without an operator.
        let is_early = matches!(cause, SealCause::Unconfirmed { .. })
            && !self.has_waited_for(Duration::from_millis(self.config.timing.max_pause_ms));
        (self.has_waited_for_election()
            && !is_early
            && !may_change
            && self.choose_coordinator() == self.config.slot)
            .then_some(cause)
    }

    /// Makes this replica a witness (S7) once a group has committed after its start and its latest clock
    /// gap. Frames from before the gap can commit entries too. They cannot confirm the new incarnation,
    /// nor show a witness of this history that has answered the new challenge.
    pub(super) fn update_uptime(&mut self) {
        let is_witness = |status: &PeerStatus| {
            status.disk.has_continuous_uptime
                && status
                    .applied
                    .is_some_and(|mark| self.raft.get_log().contains(&mark) == Some(true))
        };
        if !self.gate.has_continuous_uptime()
            && self.is_committing()
            && self.summary.members.is_promoted(self.raft.get_id())
            && (self.raft.is_confirmed()
                || self.peers.list_fresh_statuses(self.now.monotonic).any(is_witness))
        {
            self.gate.start_uptime();
        }
    }

    /// Returns whether this replica is in a majority with continuous uptime, which knows every term
    /// that has had a leader.
    pub(super) fn has_surviving_majority(&self) -> bool {
        let peers = self.peers.list_fresh_statuses(self.now.monotonic);
        let survivors = peers.filter(|status| status.disk.has_continuous_uptime);
        let slots = survivors.map(|status| status.disk.id.slot).chain([self.config.slot]);
        self.gate.has_continuous_uptime() && self.get_voter_slots().has_majority(slots)
    }

    /// Returns why the ledger is sealed, as the replica with the highest log sees it.
    pub(super) fn find_seal_cause(&self) -> Option<SealCause> {
        let coordinator = self.diagnosis.get_latest().map(|_| self.choose_coordinator());
        let mut statuses = self.peers.list_statuses(self.now.monotonic);
        let status = statuses.find(|status| Some(status.disk.id.slot) == coordinator);
        self.seal_cause.or(status.and_then(|status| status.seal_cause))
    }

    /// Handles `recover --nothing-lost`: with heads it only lets the replicas elect a leader.
    pub(super) fn confirm_nothing_lost(
        &mut self,
        caller: Caller,
        migration: MigrationRequest,
        actions: &mut Vec<Action>,
    ) {
        let result = self.check_coordinator(false).and_then(|()| self.check_signer_marks());
        let error = match (result, self.seal_cause) {
            (Err(error), _) => error,
            (
                Ok(()),
                Some(
                    cause @ (SealCause::NoSurvivor
                    | SealCause::Unconfirmed { .. }
                    | SealCause::HeadsBehind),
                ),
            ) => {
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
                    record_time_ms: self
                        .get_peer_status()
                        .find_owned_head()
                        .map(|head| head.marked_at_ms),
                    ..RecoveryPlan::default()
                };
                return self.answer_when_serving(
                    caller,
                    epoch,
                    OperatorReply::RecoveryPlan(Box::new(plan)),
                );
            }
            (Ok(()), Some(SealCause::UpgradePending)) => {
                return self.request_recovery(caller, Recovery::Migration(migration), actions);
            }
            (Ok(()), Some(cause)) => OperatorError::Refused(self.describe_seal_cause(cause)),
            (Ok(()), None) => {
                self.create_unavailable("is waiting for an election, a replica or a store")
            }
        };
        self.answer_caller(caller, Err(error), actions);
    }

    /// A missing unauthenticated mark seals nothing, since it may be invented. It may also be the only
    /// evidence of a rollback, so the operator must stop its signer before asserting the opposite.
    fn check_signer_marks(&self) -> Result<(), OperatorError> {
        let mut signers = self.signers.list_connected();
        let Some(signer) = signers.find(|signer| signer.instance.has_missing_mark) else {
            return Ok(());
        };
        Err(OperatorError::Refused(format!(
            "the ledger lacks the unauthenticated mark of {}, so it may have been rolled back: see \
             \"A signer has a missing mark\" in docs/operating/recovery.md",
            signer.name.escape_debug()
        )))
    }

    pub(super) fn request_recovery(
        &mut self,
        caller: Caller,
        recovery: Recovery,
        actions: &mut Vec<Action>,
    ) {
        let is_bootstrap = matches!(recovery, Recovery::Bootstrap { .. });
        let slots = match &recovery {
            Recovery::Bootstrap { .. } => self.config.slots,
            _ if recovery.starts_generation() => self.known_replicas.get_generation_slots(),
            _ => self.known_replicas.get_slots(),
        };
        let (config, replicas_epoch) =
            (self.create_cold_start_config(slots), self.get_replicas().epoch);
        let result = self.check_coordinator(is_bootstrap).and_then(|()| match &mut self.phase {
            Phase::Recovering(cold_start) => {
                let objects = self.stores.get_objects();
                cold_start.start_attempt(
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
        let Self { phase: Phase::Recovering(cold_start), raft, marks, stores, now, .. } = self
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
        let NewEpoch { vote, head_address, voters, answering_slots, previous, version, decisions } =
            new_epoch;
        let kept_count = previous.map_or(0, |mark| mark.position.index + 1);
        let is_planned = self.raft.get_log().can_continue(previous)
            && self.raft.get_commit_count() <= kept_count
            && self.raft.get_vote() <= vote
            && voters.contains(&vote.leader);
        is_planned.then_some(())?;
        let head = match head_address {
            Some(address) => Some(self.stores.adopt_claim(vote, address)?),
            None => None,
        };
        tracing::warn!(epoch = %vote.term.epoch, "starting a new epoch");
        let batch =
            Batch { version, wall_time_ms: self.now.wall_time_ms, elapsed_us: 0, decisions };
        let members = Members::new(voters.into_iter().collect());
        self.gate.confirm_history();
        let (now, payload) = (self.now.monotonic, batch.encode());
        if let Some(head) = head {
            self.raft.start_epoch(now, head, kept_count, members, &payload);
        } else {
            self.stores.invalidate_cached_head();
            self.raft.start_epoch_without_head(now, vote, kept_count, members, &payload);
            let nonce = self.create_nonce();
            self.raft.end_incarnation(nonce);
            self.raft.postpone_resignation(now + STEP_TIMEOUT);
        }
        self.confirm_running_replicas(&answering_slots);
        Some(())
    }

    /// A leader without a head cannot be elected again, so it waits for a majority with claimed heads.
    /// Those replicas answer no heartbeat while they copy its checkpoint.
    pub(super) fn wait_for_claimed_replicas(&mut self) {
        let (now, vote) = (self.now.monotonic, self.raft.get_vote());
        let heads = self.peers.list_statuses(now).filter_map(PeerStatus::find_owned_head);
        let is_claimed = |id| heads.clone().any(|head| (head.id, head.vote) == (id, vote));
        if self.raft.is_leader_without_head()
            && self.summary.header.epoch < vote.term.epoch
            && self.raft.get_log().get_members().has_quorum(is_claimed)
        {
            self.raft.postpone_resignation(now + STEP_TIMEOUT);
        }
    }

    /// Checks that no group commits, and that this replica should handle the recovery.
    fn check_coordinator(&self, is_bootstrap: bool) -> Result<(), OperatorError> {
        let (participants, missing_replicas) =
            (self.list_participants(), self.describe_missing_replicas());
        let has_data = |report: &&DiskReport| report.last.is_some() || report.is_quarantined;
        if let Some(report) = participants.iter().find(has_data).filter(|_| is_bootstrap) {
            let slot = report.id.slot;
            return Err(OperatorError::Refused(format!(
                "{slot} already holds data; bootstrap needs empty replicas"
            )));
        }
        if is_bootstrap {
            self.config
                .get_store_layout()
                .check_head_placement()
                .map_err(OperatorError::Refused)?;
        }
        if self.is_committing() {
            return Err(OperatorError::Refused(
                "the ledger is not sealed, so there is nothing to recover".into(),
            ));
        }
        let cause = if is_bootstrap && participants.len() < self.config.slots.len() {
            format!("bootstrap needs every replica.{missing_replicas}")
        } else if !self.is_group_majority(participants.iter().map(|report| report.id.slot)) {
            format!(
                "a majority of the replicas must answer, and run this release.{missing_replicas}"
            )
        } else if !matches!(self.phase, Phase::Recovering(_))
            || !(is_bootstrap || self.has_waited_for_election())
        {
            "the replicas may still elect a leader by themselves".into()
        } else if self.choose_coordinator() != self.config.slot {
            return Err(OperatorError::Redirect(self.choose_coordinator()));
        } else {
            return Ok(());
        };
        Err(OperatorError::Unavailable(cause))
    }

    /// Replicas and signers that have just started get this long to show what they know.
    fn has_waited_for_election(&self) -> bool {
        self.has_waited_for(self.config.timing.get_commit_timeout())
    }

    /// Returns whether a majority has answered for `duration`, and no group has committed.
    pub(super) fn has_waited_for(&self, duration: Duration) -> bool {
        matches!(&self.phase, Phase::Recovering(cold_start)
            if self.now.monotonic >= cold_start.get_lost_since() + duration)
    }

    /// Returns the participant with the highest log. In a tie, one that can use the store of its
    /// head wins, and then the lowest slot.
    fn choose_coordinator(&self) -> Slot {
        let participants = self.list_participants().into_iter();
        let can_claim = |slot| {
            let mut statuses = self.peers.list_statuses(self.now.monotonic);
            let head = statuses
                .find(|status| status.disk.id.slot == slot)
                .and_then(|status| status.head.0);
            let access = head.map_or_else(|| self.stores.get_head_access(), |head| head.access);
            !matches!(access, HeadAccess::Unavailable)
        };
        let best = participants
            .max_by_key(|report| (report.last, can_claim(report.id.slot), Reverse(report.id.slot)));
        best.expect("this replica takes part").id.slot
    }

    fn list_participants(&self) -> Vec<DiskReport> {
        let statuses = self.peers.list_statuses(self.now.monotonic);
        let peers =
            statuses.filter(|status| status.head.0.is_some()).map(|status| status.disk.clone());
        peers.chain([self.get_disk_report()]).collect()
    }

    /// Returns the replicas that have been silent for less than `max_pause_ms`.
    fn list_delayed_slots(&self) -> Vec<Slot> {
        let (now, max_pause) =
            (self.now.monotonic, Duration::from_millis(self.config.timing.max_pause_ms));
        let (mut slots, skewed_slots) =
            (self.list_missing_replicas(), self.peers.list_ignored_slots(now, false));
        slots.retain(|slot| {
            self.peers.get_idle_duration(now, *slot) < max_pause && !skewed_slots.contains(slot)
        });
        slots
    }

    /// Compares the marks of all nodes with the log. Returns `None` while one is being looked up.
    fn create_node_report(&mut self) -> Option<NodeReport> {
        let (now, header, participants) =
            (self.now.monotonic, self.summary.header, self.list_participants());
        let known = self
            .peers
            .list_known()
            .map(|peer| peer.get_status())
            .map(|status: &PeerStatus| status.disk.clone());
        let mut reports: Vec<_> = known.chain([self.get_disk_report()]).collect();
        reports.retain(|report| report.origin.is_none_or(|origin| Some(origin) == header.origin));
        let answered = self.list_answered_marks(&reports).into_iter();
        let mut marks = Vec::from_iter(answered.map(|answered| answered.mark));
        for report in &reports {
            let Some(kept) = report.kept else { continue };
            if !self.is_history_replaced(&header, report)? {
                marks.push(kept);
            }
        }
        marks.retain(|mark| Some(mark.epoch()) >= header.origin);
        // An epoch in the log's tail has judged the earlier histories already.
        let log_epoch = self.raft.get_log().get_last_ballot().term.epoch;
        let is_superseded =
            |epoch| header.supersedes(epoch) || (log_epoch > header.epoch && epoch < log_epoch);
        let (mut loss, mut lost_marks) = (self.get_seal().map(Loss::from), Vec::new());
        let mut commit_count = self.raft.get_commit_count();
        for mark in marks.iter().copied() {
            match self.marks.classify(self.raft.get_log(), &mark) {
                MarkLookupResult::Pending => return None,
                MarkLookupResult::Unknown => {}
                MarkLookupResult::Contained => {
                    commit_count = commit_count.max(mark.position.index + 1)
                }
                MarkLookupResult::Missing => {
                    lost_marks.push(mark);
                    loss = loss
                        .or((!is_superseded(mark.epoch()))
                            .then_some(Loss::MissingEntry(mark.position)));
                }
            }
        }
        let observed = self.merge_observed_marks();
        let later_restore = observed.last_restore.filter(|epoch| *epoch > log_epoch);
        let highest_commit = marks.iter().map(|mark| mark.position).max();
        let has_comparable_heads =
            header.has_heads() && highest_commit.is_some_and(|it| it.term.epoch == log_epoch);
        let last = self.raft.get_log().get_last().map(|mark| mark.position);
        // Other voters have committed the entries that the log lacks, if the replicas have changed since.
        let slots = self.known_replicas.get_slots();
        let has_comparable_heads = has_comparable_heads
            && (highest_commit <= last || self.get_voter_slots().iter().eq(slots.iter()));
        let mut heard_peers = self.peers.list_known().filter(|peer| peer.has_recent_contact(now));
        let higher_peer = heard_peers.find(|peer| peer.get_status().disk.last > last);
        Some(NodeReport {
            higher_replica: higher_peer.map(|peer| peer.get_slot()),
            forked_replicas: self.list_forked_replicas(),
            slots,
            timing: self.config.timing,
            slot: self.config.slot,
            wall_time_ms: self.now.wall_time_ms,
            observed,
            has_continuous_uptime: self.gate.has_continuous_uptime()
                || self
                    .peers
                    .list_fresh_statuses(now)
                    .any(|status| status.disk.has_continuous_uptime)
                || self.signers.has_witness(self.peers.get_challenge()),
            participants,
            loss: loss.or(later_restore.map(Loss::LaterEpoch)),
            commit_count,
            highest_commit,
            voters: has_comparable_heads.then(|| self.raft.get_log().get_members().clone()),
            lost_marks,
            common_version: self.get_answering_version(),
        })
    }

    /// Returns the voters whose heads have marked another fork that may be committed. A revert can have
    /// removed that fork from every disk that answers, and a restore then destroys none of its entries.
    fn list_forked_replicas(&self) -> Vec<Slot> {
        let (now, log) = (self.now.monotonic, self.raft.get_log());
        let has_mark_limit = self.summary.header.has_version_4();
        let mut slots = self.raft.list_forked_voters(self.list_current_heads(), has_mark_limit);
        if !self.peers.list_answering(now).any(|peer| peer.may_hold_other_fork(log)) {
            let missing_slots = self.list_missing_replicas();
            slots.retain(|slot| missing_slots.contains(slot));
        }
        Vec::from_iter(slots)
    }

    fn set_group_lost(&mut self, is_lost: bool) {
        match &self.phase {
            Phase::Following if is_lost => {
                let config = self.create_cold_start_config(self.known_replicas.get_slots());
                let cold_start = ColdStart::new(self.now.monotonic, config);
                self.enter_phase(Phase::Recovering(Box::new(cold_start)));
            }
            Phase::Recovering(cold_start) if !is_lost && !cold_start.has_attempt() => {
                self.enter_phase(Phase::Following)
            }
            _ => {}
        }
    }
}
