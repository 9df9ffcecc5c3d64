//! Starts a new epoch at an operator's command (H6). A crash never needs one.
//!
//! The replica with the highest log coordinates. It reads the stores and checks the conditions of
//! the recovery, claims the heads and then the records, reads them again, and checks once more. The
//! epoch's first entry makes the claimed heads the voters, so plain Raft commits it or loses it whole.
//!
//! A memory snapshot can resume an attempt at any step, so every write passes its [`WriteGuard`].

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::operator::{OperatorError, OperatorReply};
use leafsign_protocol::{Epoch, LogPosition, ReplicaId, ReplicaSet, Slot, is_mutant};

use super::claims::{Claim, ClaimProgress, ClaimedStores};
use super::coordinator::VerifiedCoordinator;
use super::diagnosis::find_loss;
use super::fencing::{Fencing, check_named_stores, find_named_loss};
use super::kept_history::{KeptHistory, count_stored_commits};
use super::new_epoch::NewEpoch;
use super::plan::{Plan, PlanInput, Recovery, RecoveryError, choose_epoch};
use super::planner::plan_recovery;
use super::report::{ClusterReport, NodeReport, StoresReport};
use crate::consensus::{Log, is_majority};
use crate::migration::fence::FenceReport;
use crate::replica::io::Now;
use crate::replica::marks::Marks;
use crate::replica::peers::Peers;
use crate::replica::seal_cause::{Loss, SealCause};
use crate::reservations::{CommitGap, Head, Objects, StorePlacement, StoreRecord, WriteGuard};
use crate::state::LedgerState;
use crate::timing::{
    HEAD_IDLE_TIMEOUT, HEAD_READ_INTERVAL, NODE_TIMEOUT, OPERATOR_TIMEOUT, STEP_TIMEOUT,
};
use crate::work::{Caller, Snapshot};
use crate::{ReplicaConfig, ReplicaError};

/// Exists while no group commits.
#[derive(Clone, Debug)]
pub struct ColdStart {
    lost_since: Duration,
    /// See [`Self::set_replicas`].
    config: Arc<ReplicaConfig>,
    stores: ClaimedStores,
    stored_mark: Option<StoredMark>,
    /// Of the latest complete read.
    stores_report: StoresReport,
    /// Earlier observations of the stores may be from before a memory snapshot.
    first_sequence: Option<u64>,
    /// The latest snapshot of the applied state.
    snapshot: Option<Arc<Snapshot>>,
    attempt: Option<Attempt>,
}

/// The highest mark in the stores.
#[derive(Clone, Copy, Debug)]
struct StoredMark {
    position: Option<LogPosition>,
    /// When a read first showed it.
    read_at: Duration,
    /// Whether the same stores had shown a lower one. Otherwise one of them only answered late.
    is_rewritten: bool,
    /// The objects that the latest read showed.
    object_count: usize,
}

/// The parts of the replica that a cold start uses.
pub struct ColdStartContext<'a> {
    pub now: Now,
    pub log: &'a Log,
    pub marks: &'a mut Marks,
    pub objects: &'a mut Objects,
    pub nodes: NodeReport,
    /// The heads with which the answering peers can vote.
    pub peer_heads: Vec<Head>,
    pub peers: &'a Peers,
}

#[derive(Debug)]
pub enum ColdStartEvent {
    Answer(Caller, Result<OperatorReply, OperatorError>),
    /// Append the epoch's first entry, and send the reply once it serves.
    Start(Caller, OperatorReply, Box<NewEpoch>),
    Failed(ReplicaError),
}

#[derive(Clone, Debug)]
struct Attempt {
    recovery: Recovery,
    caller: Caller,
    started_at: Now,
    /// The highest epoch that the stores had shown before the request, if they had been read.
    known_epoch: Option<Epoch>,
    /// Of this replica's first status report after the request.
    first_counter: u64,
    /// `None` during a step, when [`Objects`] has it.
    write_guard: Option<WriteGuard>,
    /// The epoch whose history has logged the replicas of the attempt.
    replicas_epoch: Epoch,
    kept: Option<Arc<KeptHistory>>,
    /// For data below cluster version 4, what the named stores held once they were fenced.
    fenced: Option<FenceReport>,
    step: Step,
    deadline: Duration,
}

#[derive(Clone, Debug)]
enum Step {
    /// From this sequence on.
    Reading(u64),
    /// With the fence that follows.
    Reserving(Claim, Option<Box<Fencing>>),
    /// It precedes the claim, which replaces the objects that name the former stores.
    Fencing(Claim, Box<Fencing>),
    ClaimingHeads(Claim),
    ClaimingRecords(Claim),
    /// An emptied store may have been refilled meanwhile, so all are read again from this sequence on.
    Confirming(Claim, u64),
    /// The operator checks the final plan, and then commits it.
    Prepared(NewEpoch),
}

/// Why an attempt does not proceed now.
enum AttemptError {
    /// An input that is already requested will tell.
    Pending,
    Unavailable(String),
    Refused(RecoveryError),
    Failed(ReplicaError),
}

impl From<RecoveryError> for AttemptError {
    fn from(error: RecoveryError) -> Self {
        Self::Refused(error)
    }
}

impl ColdStart {
    pub fn new(now: Duration, config: ReplicaConfig) -> Self {
        let stores = ClaimedStores::new(&config.get_store_layout());
        Self {
            lost_since: now,
            config: Arc::new(config),
            stores,
            stored_mark: None,
            stores_report: StoresReport::default(),
            first_sequence: None,
            snapshot: None,
            attempt: None,
        }
    }

    /// Watches, and claims, the heads of the replicas in `config`. Call it only between two attempts.
    pub fn set_replicas(&mut self, config: ReplicaConfig) {
        // The higher marks of other heads would look like the writes of a running ledger.
        if config.slots != self.config.slots {
            self.stored_mark = None;
        }
        if config.get_store_layout() != self.config.get_store_layout() {
            (self.stores, self.config) =
                (ClaimedStores::new(&config.get_store_layout()), config.into());
        }
    }

    /// Returns for how long a majority has answered while no group has committed.
    pub fn get_outage_duration(&self, now: Duration) -> Duration {
        now.saturating_sub(self.lost_since)
    }

    pub fn has_attempt(&self) -> bool {
        self.attempt.is_some()
    }

    /// Notes when the stores last showed a running ledger (S7).
    pub fn watch_stores(&mut self, now: Duration, objects: &mut Objects) {
        let sequence = *self.first_sequence.get_or_insert(objects.get_next_sequence());
        if self.stores.read_objects(now, objects, sequence, HEAD_READ_INTERVAL) {
            let report = self.stores.create_report(objects, None, sequence, None);
            let records =
                report.records.iter().filter_map(|record| Some(record.mark?.mark.position));
            let position = records.max().max(report.find_highest_mark());
            let object_count = report.records.len() + report.heads.len();
            self.stored_mark = Some(match self.stored_mark {
                Some(known) if position <= known.position => StoredMark { object_count, ..known },
                known => {
                    let is_rewritten =
                        known.is_some_and(|known| known.object_count >= object_count);
                    StoredMark { position, read_at: now, is_rewritten, object_count }
                }
            });
            self.stores_report = report;
        }
    }

    /// Returns the valid records in the configured stores, once a read of them is complete.
    pub fn find_records(&self) -> Option<&[Arc<StoreRecord>]> {
        self.stored_mark.map(|_| &self.stores_report.records[..])
    }

    /// Returns whether most of the configured stores have no record.
    pub fn has_empty_stores(&self) -> bool {
        self.stores_report.has_empty_majority()
    }

    /// Returns whether most of the configured stores show that they have replaced those of `placement`.
    pub fn has_later_stores(&self, origin: Epoch, placement: &StorePlacement) -> bool {
        let records = self.stores_report.records.iter();
        let later =
            records.filter(|it| it.origin == origin && it.set_number > placement.set_number);
        self.stores_report.is_majority(later.count())
    }

    /// Returns what `log` lacks, if the configured stores have replaced those of its `placement`, and
    /// most of their heads would refuse it.
    pub fn find_loss_in_later_stores(
        &self,
        log: &Log,
        origin: Epoch,
        placement: &StorePlacement,
    ) -> Option<Loss> {
        let stores = &self.stores_report;
        let mut losses = stores.list_heads().filter_map(|head| find_loss(log, head));
        let is_proven = self.has_later_stores(origin, placement)
            && is_majority(losses.clone().count(), self.config.slots.len());
        losses.next().filter(|_| is_proven)
    }

    /// Starts an attempt, which then needs [`Self::set_snapshot`]. `config` has the replicas of the new
    /// epoch, as the history of `replicas_epoch` has logged them.
    pub fn start_attempt(
        &mut self,
        coordinator: VerifiedCoordinator,
        started_at: Now,
        objects: &Objects,
        caller: Caller,
        recovery: Recovery,
        (config, replicas_epoch): (ReplicaConfig, Epoch),
    ) -> Result<(), OperatorError> {
        // An operator who runs a restore again has given up the prepared one.
        if self.attempt.as_ref().is_some_and(|attempt| !matches!(attempt.step, Step::Prepared(_))) {
            return Err(OperatorError::Unavailable("another cold start is in progress".into()));
        }
        let now = started_at.monotonic;
        let (step, deadline) = (Step::Reading(objects.get_next_sequence()), now + STEP_TIMEOUT);
        let known_epoch =
            self.stored_mark.map(|_| self.stores_report.find_highest_epoch().unwrap_or_default());
        self.set_replicas(config);
        self.stores.needs_previous_stores = recovery.needs_previous_stores();
        self.attempt = Some(Attempt {
            first_counter: coordinator.get_next_counter(),
            write_guard: Some(objects.create_write_guard(recovery.takes_over())),
            recovery,
            caller,
            started_at,
            known_epoch,
            replicas_epoch,
            kept: None,
            fenced: None,
            step,
            deadline,
        });
        self.snapshot = None;
        Ok(())
    }

    pub fn set_snapshot(&mut self, snapshot: Snapshot) {
        self.snapshot = Some(Arc::new(snapshot));
    }

    /// Ends the attempt, if it is the prepared restore of `epoch`.
    pub fn take_prepared(&mut self, epoch: Epoch) -> Option<NewEpoch> {
        let Step::Prepared(new_epoch) = &self.attempt.as_ref()?.step else { return None };
        let new_epoch = Some(new_epoch.clone()).filter(|new| new.vote.term.epoch == epoch)?;
        self.attempt = None;
        Some(new_epoch)
    }

    pub fn advance_attempt(&mut self, mut context: ColdStartContext<'_>) -> Option<ColdStartEvent> {
        let mut attempt = self.attempt.take()?;
        let (caller, slot, slots) = (attempt.caller, self.config.slot, self.config.slots);
        context.nodes.slots = slots;
        context.nodes.participants.retain(|report| slots.contains(report.id.slot));
        let now = context.now.monotonic;
        if context.objects.has_long_transfer(now) && !matches!(attempt.step, Step::Prepared(_)) {
            attempt.deadline = attempt.deadline.max(now + STEP_TIMEOUT);
        }
        let error = match self.advance_guarded_step(&mut attempt, &mut context) {
            Ok(Some(event)) => {
                self.attempt =
                    Some(attempt).filter(|attempt| matches!(attempt.step, Step::Prepared(_)));
                return Some(event);
            }
            Ok(None) | Err(AttemptError::Pending) if context.now.monotonic < attempt.deadline => {
                self.attempt = Some(attempt);
                return None;
            }
            Err(AttemptError::Failed(error)) => return Some(ColdStartEvent::Failed(error)),
            _ if matches!(attempt.step, Step::Prepared(_)) => return None,
            Err(AttemptError::Pending)
                if matches!(attempt.step, Step::ClaimingHeads(_))
                    && attempt.recovery.takes_over() =>
            {
                format!(
                    "{slot} has not claimed every head. If another copy of the ledger keeps writing them, stop that copy."
                )
            }
            Ok(None) | Err(AttemptError::Pending) => {
                format!("{slot} is still waiting for its log, its peers or the stores.")
            }
            Err(AttemptError::Unavailable(cause)) => cause,
            Err(AttemptError::Refused(error)) if error.needs_stores() => error.to_string(),
            Err(AttemptError::Refused(error)) => {
                let error = OperatorError::Refused(error.to_string());
                return Some(ColdStartEvent::Answer(caller, Err(error)));
            }
        };
        let errors: String =
            self.stores.list_errors(context.objects).into_iter().map(describe_store).collect();
        Some(ColdStartEvent::Answer(caller, Err(OperatorError::Unavailable(error + &errors))))
    }

    fn advance_guarded_step(
        &mut self,
        attempt: &mut Attempt,
        context: &mut ColdStartContext<'_>,
    ) -> Result<Option<ColdStartEvent>, AttemptError> {
        let mut guard = attempt.write_guard.take().expect("no step is running");
        guard.nonce = context.now.derive_nonce(context.now.entropy);
        context.objects.replace_write_guard(Some(guard));
        let result = self.advance_step(attempt, context);
        attempt.write_guard = context.objects.replace_write_guard(None);
        match attempt.write_guard.as_ref().and_then(WriteGuard::find_refused_address) {
            Some(address) => Err(AttemptError::Unavailable(format!(
                "`{}` in {} has changed since the request, so the request must be repeated.",
                address.name, address.url
            ))),
            None => result,
        }
    }

    fn advance_step(
        &mut self,
        attempt: &mut Attempt,
        context: &mut ColdStartContext<'_>,
    ) -> Result<Option<ColdStartEvent>, AttemptError> {
        let now = context.now.monotonic;
        let check_progress = |progress| match progress {
            ClaimProgress::Done => Ok(()),
            ClaimProgress::Pending => Err(AttemptError::Pending),
            ClaimProgress::Overtaken(epoch) => Err(AttemptError::Unavailable(format!(
                "another cold start has claimed the stores for epoch {epoch}."
            ))),
        };
        loop {
            attempt.step = match attempt.step.clone() {
                Step::Reading(sequence) => {
                    let is_dry_run =
                        matches!(attempt.recovery, Recovery::Restore { is_dry_run: true, .. });
                    if !is_dry_run {
                        self.stores.read_objects(now, context.objects, sequence, Duration::MAX);
                        check_current_outage(context, attempt.first_counter)?;
                    }
                    let (report, plan) = self.plan_attempt(attempt, context, sequence, None)?;
                    if is_dry_run {
                        let reply = OperatorReply::RecoveryPlan(Box::new(plan.description));
                        return Ok(Some(ColdStartEvent::Answer(attempt.caller, Ok(reply))));
                    }
                    // A resumed snapshot can continue this attempt after a later one has finished.
                    if let Some(epoch) = report.stores.find_highest_epoch()
                        && attempt.known_epoch.is_some_and(|known| known < epoch)
                    {
                        check_progress(ClaimProgress::Overtaken(epoch))?;
                    }
                    self.check_idle_stores(now, &attempt.recovery, &report.stores)?;
                    let fencing = self.create_fencing(attempt, &report.stores, sequence);
                    let claim = self.create_claim(context, plan, report.stores)?;
                    Step::Reserving(claim, fencing.map(Box::new))
                }
                Step::Reserving(claim, fencing) => {
                    if !self.stores.reserve_objects(now, context.objects, &claim) {
                        return Err(AttemptError::Pending);
                    }
                    match fencing {
                        Some(fencing) => Step::Fencing(claim, fencing),
                        None => Step::ClaimingHeads(claim),
                    }
                }
                Step::Fencing(claim, fencing) => {
                    let report = fencing.fence_stores(now, context.objects, claim.vote);
                    attempt.fenced = Some(report.ok_or(AttemptError::Pending)?);
                    // An earlier release may have run until now.
                    self.plan_attempt(attempt, context, 0, None)?;
                    Step::ClaimingHeads(claim)
                }
                Step::ClaimingHeads(mut claim) => {
                    // A memory snapshot can repeat the operating system's random bytes.
                    let entropy = context.now.entropy ^ context.now.wall_time_ms;
                    check_progress(self.stores.claim_heads(now, context.objects, &claim, entropy))?;
                    let leader = claim.vote.leader;
                    if !self.stores.list_voters(context.objects, &claim).contains(&leader) {
                        let cause = format!("the head of {} has changed or failed.", leader.slot);
                        return Err(AttemptError::Unavailable(cause));
                    }
                    claim.record.gaps.claimed = self.find_claimed_gap(attempt, context, &claim);
                    Step::ClaimingRecords(claim)
                }
                Step::ClaimingRecords(claim) => {
                    check_progress(self.stores.claim_records(now, context.objects, &claim))?;
                    Step::Confirming(claim, context.objects.get_next_sequence())
                }
                Step::Confirming(claim, sequence) => {
                    if now + NODE_TIMEOUT < attempt.deadline
                        && self.awaits_adoption(context, &claim)
                    {
                        self.stores.read_objects(now, context.objects, sequence, Duration::MAX);
                        return Err(AttemptError::Pending);
                    }
                    let (_, plan) = self.plan_attempt(attempt, context, sequence, Some(&claim))?;
                    return Ok(Some(self.finish_attempt(attempt, context, &claim, plan)));
                }
                Step::Prepared(_) => return Ok(None),
            };
            attempt.deadline = now + STEP_TIMEOUT;
        }
    }

    /// Returns the gap of the plan, by the heads that hold `claim`. With `--take-over`, the earlier history
    /// has committed entries since the plan read them (R6).
    fn find_claimed_gap(
        &self,
        attempt: &Attempt,
        context: &ColdStartContext<'_>,
        claim: &Claim,
    ) -> Option<CommitGap> {
        let kept = claim.record.gaps.claimed.and(attempt.kept.as_ref())?;
        let origin = Some(claim.record.origin);
        let stores = self.stores.create_report(context.objects, origin, 0, Some(claim));
        let position =
            stores.find_covered_position(self.config.slots.len(), &kept.state.members)?;
        Some(CommitGap::from_restore(position, claim.get_epoch()))
    }

    /// Returns whether a slot is unclaimed, and a peer has not adopted its claimed head yet. H10 then
    /// needs that peer confirmed, and the epoch confirms only incarnations from before its first entry.
    fn awaits_adoption(&self, context: &ColdStartContext<'_>, claim: &Claim) -> bool {
        let voters = self.stores.list_voters(context.objects, claim);
        let is_awaited = |id: &ReplicaId| {
            claim.has_head(*id)
                && id.slot != self.config.slot
                && context.nodes.participants.iter().any(|report| report.id.slot == id.slot)
                && context.peer_heads.iter().all(|head| (head.id, head.vote) != (*id, claim.vote))
        };
        !voters.iter().all(|id| claim.has_head(*id)) && voters.iter().any(is_awaited)
    }

    fn plan_attempt(
        &self,
        attempt: &mut Attempt,
        context: &mut ColdStartContext<'_>,
        sequence: u64,
        claim: Option<&Claim>,
    ) -> Result<(ClusterReport, Plan), AttemptError> {
        let is_read = self.stores.read_objects(
            context.now.monotonic,
            context.objects,
            sequence,
            Duration::MAX,
        );
        let origin = self.replay_kept_entries(attempt, context, &[])?.state.header.origin;
        if !is_read {
            return Err(AttemptError::Pending);
        }
        let mut stores = self.stores.create_report(context.objects, origin, sequence, claim);
        let replicas_epoch = self.check_replicas(attempt, &context.nodes, &stores)?;
        let heads = Vec::from_iter(stores.list_heads().copied());
        let kept = self.replay_kept_entries(attempt, context, &heads)?;
        stores.loss = find_stored_loss(&stores, &kept.state, context.log);
        if let Some(fencing) = self.create_fencing(attempt, &stores, sequence) {
            let read_stores = || fencing.read_stores(context.now.monotonic, context.objects);
            stores.named =
                attempt.fenced.clone().or_else(read_stores).ok_or(AttemptError::Pending)?;
            check_named_stores(&stores)?;
            let loss = find_named_loss(&stores, &kept.state, context.log, context.marks);
            stores.loss = stores.loss.or(loss.ok_or(AttemptError::Pending)?);
        }
        let report = ClusterReport { nodes: context.nodes.clone(), stores };
        let (recovery, Now { wall_time_ms, entropy, .. }) = (&attempt.recovery, attempt.started_at);
        let epoch = claim.map_or_else(
            || choose_epoch(&report, recovery, wall_time_ms, entropy as u32),
            Claim::get_epoch,
        );
        let input = PlanInput { report: &report, kept: &kept, epoch, config: &self.config };
        let mut plan = plan_recovery(input, recovery)?;
        if plan.record.format == crate::reservations::RecordFormat::V3 {
            plan.record.replicas_epoch = replicas_epoch.unwrap_or(epoch);
        }
        Ok((report, plan))
    }

    /// Checks that the attempt has the latest replicas in the records, and that most of them answer (C3).
    /// Returns the epoch that has logged them, unless the attempt replaces the records' replicas.
    fn check_replicas(
        &self,
        attempt: &Attempt,
        nodes: &NodeReport,
        stores: &StoresReport,
    ) -> Result<Option<Epoch>, AttemptError> {
        let ReplicaConfig { slot, slots, .. } = *self.config;
        let recorded = stores.records.iter().filter_map(|record| record.find_replicas());
        let candidates = recorded.chain([ReplicaSet::new(attempt.replicas_epoch, slots)]);
        let latest = candidates.max_by_key(ReplicaSet::get_rank);
        let latest = latest.filter(|_| attempt.recovery.needs_previous_stores());
        if let Some(latest) = latest.as_ref().filter(|latest| latest.slots != slots) {
            let cause = format!("the records show that the replicas are {}.", latest.slots);
            return Err(AttemptError::Unavailable(cause));
        }
        if !slots.contains(slot) {
            return Err(RecoveryError::FormerReplica { slot, slots }.into());
        }
        if !is_majority(nodes.participants.len(), slots.len()) {
            return Err(AttemptError::Unavailable(format!("a majority of {slots} must answer.")));
        }
        Ok(latest.map(|latest| latest.epoch))
    }

    fn create_fencing(
        &self,
        attempt: &Attempt,
        stores: &StoresReport,
        sequence: u64,
    ) -> Option<Fencing> {
        let state = &attempt.kept.as_ref()?.state;
        Fencing::new(&attempt.recovery, state, stores, &self.config, sequence)
    }

    /// A restore keeps only entries that are known to be committed, since the lost history may have
    /// given the leaves of the others to other requests. Any other cold start keeps the whole log.
    fn replay_kept_entries(
        &self,
        attempt: &mut Attempt,
        context: &ColdStartContext<'_>,
        heads: &[Head],
    ) -> Result<Arc<KeptHistory>, AttemptError> {
        let snapshot = self.snapshot.as_ref().ok_or(AttemptError::Pending)?;
        let (log, applied) = (context.log, &snapshot.state);
        let last =
            attempt.kept.as_ref().map_or(applied.history.get_mark(), |kept| kept.get_last_mark());
        if applied.history.get_next_index() < log.get_first_index() || !log.can_continue(last) {
            return Err(AttemptError::Unavailable("the log has changed.".into()));
        }
        let known_count = last.map_or(0, |mark| mark.position.index + 1);
        let mut kept_count = context.nodes.commit_count.max(known_count);
        if !attempt.recovery.is_restore() || is_mutant!(KeepsUncommittedEntries) {
            kept_count = log.get_next_index();
        } else if applied.header.has_heads() {
            kept_count = kept_count.max(count_stored_commits(applied, log, heads));
        }
        if let Some(kept) = attempt.kept.as_ref().filter(|_| kept_count == known_count) {
            return Ok(kept.clone());
        }
        let max_version = self.config.max_cluster_version;
        let kept = KeptHistory::new(applied.clone(), log, kept_count, max_version);
        let mut kept = kept.map_err(AttemptError::Failed)?;
        if attempt.recovery.is_restore() {
            let scan = snapshot.binding_scan.as_ref();
            let scan = scan.map_err(|error| RecoveryError::UnknownBindings(error.to_string()))?;
            let leaves = scan.list_voided_leaves(applied, &kept.state, log, max_version);
            kept.voided_leaves = leaves.map_err(AttemptError::Failed)?;
        }
        Ok(attempt.kept.insert(Arc::new(kept)).clone())
    }

    /// Refuses while another copy of the ledger may be running (S7).
    fn check_idle_stores(
        &self,
        now: Duration,
        recovery: &Recovery,
        stores: &StoresReport,
    ) -> Result<(), AttemptError> {
        let changed_at = self.stored_mark.map_or(now, |mark| mark.read_at);
        if recovery.takes_over()
            || stores.find_written_time_ms().is_none()
            || now >= changed_at + HEAD_IDLE_TIMEOUT
        {
            return Ok(());
        }
        // This cluster's own last write comes soon after the group was lost.
        let is_rewritten = self.stored_mark.is_some_and(|mark| mark.is_rewritten);
        Err(match is_rewritten && changed_at > self.lost_since + STEP_TIMEOUT / 2 {
            true => RecoveryError::OtherCopyRuns.into(),
            false => AttemptError::Unavailable(
                "checking that no other copy of this ledger writes to the stores.".into(),
            ),
        })
    }

    fn create_claim(
        &self,
        context: &ColdStartContext<'_>,
        plan: Plan,
        StoresReport { inherited_record, .. }: StoresReport,
    ) -> Result<Claim, AttemptError> {
        let (slot, entropy) = (self.config.slot, context.now.entropy);
        let vote = self.stores.create_vote(context.objects, slot, plan.description.epoch, entropy);
        let Plan { record, membership, creates_records, needs_all_stores, .. } = plan;
        let claim = Claim {
            vote,
            record,
            membership,
            inherited_record,
            creates_records,
            needs_all_stores,
            entropy,
        };
        let NodeReport { participants, slots, .. } = &context.nodes;
        let voting = participants
            .iter()
            .filter(|it| self.stores.find_claimable_head(context.objects, it.id.slot).is_some());
        let has_majority = is_majority(voting.count(), slots.len());
        if !claim.has_head(claim.vote.leader) && (needs_all_stores || !has_majority) {
            return Err(create_own_head_error(slot));
        }
        Ok(claim)
    }

    fn finish_attempt(
        &self,
        attempt: &mut Attempt,
        context: &ColdStartContext<'_>,
        claim: &Claim,
        plan: Plan,
    ) -> ColdStartEvent {
        let new_epoch = NewEpoch {
            vote: claim.vote,
            head_address: claim
                .has_head(claim.vote.leader)
                .then(|| self.config.get_store_layout().get_head_address(self.config.slot)),
            voters: self.stores.list_voters(context.objects, claim),
            answering_slots: context.nodes.participants.iter().map(|it| it.id.slot).collect(),
            previous: attempt.kept.as_ref().and_then(|kept| kept.get_last_mark()),
            version: plan.version,
            decisions: plan.decisions,
        };
        let reply = OperatorReply::RecoveryPlan(Box::new(plan.description));
        match attempt.recovery {
            Recovery::Restore { .. } => {
                attempt.step = Step::Prepared(new_epoch);
                attempt.deadline = context.now.monotonic + OPERATOR_TIMEOUT;
                ColdStartEvent::Answer(attempt.caller, Ok(reply))
            }
            Recovery::Migration(_) => {
                ColdStartEvent::Start(attempt.caller, reply, new_epoch.into())
            }
            _ => ColdStartEvent::Start(attempt.caller, OperatorReply::Done, new_epoch.into()),
        }
    }
}

impl RecoveryError {
    /// Returns whether it can end without the operator, once a store answers.
    fn needs_stores(&self) -> bool {
        matches!(
            self,
            Self::Sealed(SealCause::StoresUnavailable)
                | Self::NeedsAllStores
                | Self::UnfinishedChange { are_stores_empty: false, .. }
        )
    }
}

/// Checks that the statuses which show the outage were sent after this replica's report `first_counter`.
/// The command can have resumed from the same snapshot as this replica, with its old statuses (H13).
fn check_current_outage(
    ColdStartContext { now, peers, nodes, .. }: &ColdStartContext<'_>,
    first_counter: u64,
) -> Result<(), AttemptError> {
    if is_mutant!(ClaimsOnOldStatuses) {
        return Ok(());
    }
    if peers.list_statuses(now.monotonic).any(|status| status.is_committing) {
        return Err(AttemptError::Unavailable("the ledger commits entries again.".into()));
    }
    let is_current = |slot| {
        slot == nodes.slot || peers.find_peer(slot).is_some_and(|it| it.has_echoed(first_counter))
    };
    let current_count = nodes.participants.iter().filter(|it| is_current(it.id.slot)).count();
    // `check_replicas` refuses too few participants.
    let is_complete =
        current_count == nodes.participants.len() || is_majority(current_count, nodes.slots.len());
    is_complete.then_some(()).ok_or(AttemptError::Pending)
}

fn describe_store((url, error): (String, String)) -> String {
    format!(" {url}: {error}.")
}

fn create_own_head_error(slot: Slot) -> AttemptError {
    AttemptError::Unavailable(format!(
        "{slot} has the highest log, but cannot claim its head, and too few other replicas can vote. \
         Repair that store, or start the others."
    ))
}

/// Returns a mark or an epoch in the stores that the log lacks.
fn find_stored_loss(stores: &StoresReport, state: &LedgerState, log: &Log) -> Option<Loss> {
    let mut epochs = stores.records.iter().map(|record| record.get_required_epoch());
    let later_epoch = epochs.find(|epoch| *epoch > state.header.epoch);
    stores.list_heads().find_map(|head| find_loss(log, head)).or(later_epoch.map(Loss::LaterEpoch))
}
