//! One replica of the ledger, as a step function: [`Replica::handle_input`] takes the time and one
//! input, and returns actions. It has no lock, no thread and no I/O, and a clone of it is a memory
//! snapshot.
//!
//! A request's path: [`signer_routing`] receives the submission, [`requests`] forwards it, the [`leader`]
//! decides it, the heads of a majority commit it, the applier checks and records the decision, and
//! [`requests`] answers.
//!
//! The components own their state and return events. The `*routing` modules pass events between
//! them, and contain no safety rule.

mod awaited_epoch;
mod backlog;
mod catch_up_routing;
mod claim_pause;
mod completions;
mod confirmations;
mod copies;
mod copy_routing;
mod dispatcher;
mod eligibility;
mod entry_times;
mod evidence;
#[cfg(test)]
pub(crate) mod fixtures;
#[cfg(test)]
mod fuzz_tests;
mod head_conditions;
mod health_routing;
mod history_copy;
mod history_routing;
mod incarnation_routing;
mod io;
mod jitter;
mod job_queues;
mod job_routing;
mod key_builds;
mod known_replicas;
mod leader;
mod leaf_routing;
mod local_revocations;
mod maintenance;
mod maintenance_routing;
mod marks;
mod membership_routing;
mod messages;
mod operator;
mod outage_routing;
mod peer_routing;
mod peer_status;
mod peers;
mod phase;
mod placement;
mod prefix_routing;
mod proposal_queue;
mod query_queue;
mod query_routing;
mod readiness;
mod recovery;
mod recovery_routing;
mod request_routing;
mod requests;
mod revocation_routing;
mod rotation_routing;
mod seal_advice;
mod seal_cause;
mod signer_evidence;
mod signer_marks;
mod signer_routing;
mod signers;
mod single_rollback;
mod stalls;
mod status;
mod store_routing;
mod stores;
#[cfg(test)]
mod tests;
mod timers;
mod version_view;
mod versions;
mod witnesses;

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::operator::StalledStage;
use leafsign_protocol::{Address, Ballot, Priority, ReplicaId, Slot, encode};

use self::awaited_epoch::AwaitedEpoch;
use self::backlog::Backlog;
use self::claim_pause::ClaimPause;
use self::confirmations::Confirmations;
use self::dispatcher::ApplyDispatcher;
use self::eligibility::QuorumEligibility;
use self::entry_times::EntryTimes;
use self::history_copy::HistoryCopy;
pub use self::io::{Action, Input, Now};
use self::job_queues::JobQueues;
use self::key_builds::KeyBuilds;
use self::known_replicas::KnownReplicas;
use self::leader::Leader;
use self::local_revocations::LocalRevocations;
use self::maintenance::{
    Checkpoints, DiskMonitor, Exports, LeafReviews, LogErasure, PrefixVerification, Scrub,
};
use self::marks::Marks;
use self::messages::{PeerFrame, PeerMessage};
use self::peers::Peers;
use self::phase::Phase;
use self::placement::LeaderPlacement;
use self::proposal_queue::ProposalQueue;
use self::recovery::{CampaignGate, ClockGap, OutageMonitor};
use self::requests::{ProposalTracker, ReplyQueue, SavedCommit};
use self::signers::Signers;
use self::stalls::StallMonitor;
pub use self::status::MAX_LOST_RANGE_COUNT;
use self::stores::Stores;
pub use self::stores::UNREAD_STORE_ERROR;
use self::timers::{Timer, Timers};
use crate::consensus::{Log, Output, Raft, Regions};
use crate::disk::{HistoryEpochs, Metadata};
use crate::timing::{
    DISK_SPACE_INTERVAL, DRAIN_NOTICE, DRAIN_TIMEOUT, MAINTENANCE_INTERVAL, STATUS_INTERVAL,
};
use crate::work::{AppliedSummary, ApplyTask, Job, LogTask, Read, Task};
use crate::{ReplicaConfig, ReplicaError};

#[derive(Clone, Debug)]
pub struct Replica {
    config: Arc<ReplicaConfig>,
    now: Now,
    started_at: Duration,
    /// Counts the random values that were derived from `now.entropy`.
    draw_count: u64,
    phase: Phase,
    timers: Timers,
    raft: Raft,
    /// The applied state, as of the applier's last completion.
    summary: AppliedSummary,
    dispatcher: ApplyDispatcher,
    /// The earliest time at which a blocked applier drops its entries again.
    next_entry_drop_at: Duration,
    stalls: StallMonitor,
    entry_times: EntryTimes,
    /// When this process last learned of a commit, or that nothing waits for one.
    committed_at: Option<Duration>,
    gate: CampaignGate,
    confirmations: Confirmations,
    claim_pause: ClaimPause,
    outage: OutageMonitor,
    eligibility: QuorumEligibility,
    marks: Marks,
    stores: Stores,
    known_replicas: KnownReplicas,
    peers: Peers,
    signers: Signers,
    proposals: ProposalTracker,
    proposal_queue: ProposalQueue,
    backlog: Backlog,
    replies: ReplyQueue,
    saved_commit: SavedCommit,
    checkpoints: Checkpoints,
    log_erasure: LogErasure,
    exports: Exports,
    history_copy: HistoryCopy,
    scrub: Scrub,
    leaf_reviews: LeafReviews,
    /// `None` until the applied state has a prefix that needs a verification.
    prefix: Option<PrefixVerification>,
    disk_monitor: DiskMonitor,
    jobs: JobQueues,
    key_builds: KeyBuilds,
    awaited_epoch: Option<AwaitedEpoch>,
    revocations: LocalRevocations,
    leader_placement: LeaderPlacement,
    draining_since: Option<Duration>,
}

impl Replica {
    /// `log` holds the entries after `summary`, and its files have saved `commit_count`. The replica
    /// neither votes nor answers until it has read its head (I8).
    pub fn new(
        config: ReplicaConfig,
        now: Now,
        metadata: Metadata,
        summary: AppliedSummary,
        (log, commit_count): (Log, u64),
    ) -> Self {
        assert_eq!(
            log.get_first_index(),
            summary.get_applied_count(),
            "the log does not follow the state"
        );
        let id = create_id(config.slot, now.entropy);
        let saved_commit = log.get_mark_before(commit_count.max(log.get_first_index()));
        let mut raft = Raft::new(config.get_consensus_config(), id, log, now.monotonic);
        raft.raise_commit_count(commit_count);
        raft.add_regions(&Regions::from_names(&config.regions));
        let mut replica = Self {
            now,
            started_at: now.monotonic,
            draw_count: 0,
            phase: Phase::Following,
            timers: Timers::default(),
            saved_commit: SavedCommit::new(saved_commit),
            raft,
            dispatcher: ApplyDispatcher::new(summary.get_applied_count()),
            next_entry_drop_at: now.monotonic,
            stalls: StallMonitor::new(now.monotonic, config.timing.get_commit_timeout()),
            entry_times: EntryTimes::default(),
            scrub: Scrub::new(now.monotonic, now.entropy, summary.archive_len),
            history_copy: HistoryCopy::new(
                now.monotonic,
                now.entropy,
                summary.partial_copy,
                config.max_history_rate,
            ),
            leaf_reviews: LeafReviews::default(),
            prefix: None,
            disk_monitor: DiskMonitor::new(config.min_free_bytes),
            jobs: JobQueues::default(),
            checkpoints: Checkpoints::new(
                config.slot,
                summary.get_applied_count(),
                summary.archive_len,
            ),
            summary,
            committed_at: None,
            gate: CampaignGate::default(),
            confirmations: Confirmations::default(),
            claim_pause: ClaimPause::default(),
            outage: OutageMonitor::default(),
            eligibility: QuorumEligibility::new(metadata),
            marks: Marks::default(),
            stores: Stores::new(&config),
            known_replicas: KnownReplicas::new(config.slots),
            peers: Peers::new(now, config.timing.max_clock_error_ms),
            signers: Signers::default(),
            proposals: ProposalTracker::new(config.slot, now.entropy),
            proposal_queue: ProposalQueue::default(),
            backlog: Backlog::default(),
            replies: ReplyQueue::default(),
            log_erasure: LogErasure::default(),
            exports: Exports::default(),
            key_builds: KeyBuilds::default(),
            awaited_epoch: None,
            revocations: LocalRevocations::default(),
            leader_placement: LeaderPlacement::default(),
            draining_since: None,
            config: Arc::new(config),
        };
        replica.update_replicas();
        replica
    }

    /// Applies `input` at `now`, and appends the driver's work to `actions`.
    pub fn handle_input(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        if matches!(self.phase, Phase::Stopped) {
            return;
        }
        let action_count = actions.len();
        self.peers.detect_stall(now.monotonic, self.get_deadline());
        self.check_clocks(now, actions);
        let commit_count = self.raft.get_commit_count();
        match input {
            Input::Poll => self.poll(actions),
            Input::Peer(slot, frame) => self.handle_peer_frame(slot, *frame, actions),
            Input::Signer(connection, certificate, message) => {
                self.handle_signer_message(connection, *certificate, *message, actions)
            }
            Input::Operator(connection, certificate, frame) => self.handle_operator_frame(
                Address::Operator(connection),
                Some(*certificate),
                *frame,
                actions,
            ),
            Input::Revocations(revoked) => {
                self.revocations = LocalRevocations::new(revoked, now.monotonic)
            }
            Input::LinkReset(slot) => {
                self.proposals.handle_link_reset(slot);
                self.history_copy.handle_link_reset(now.monotonic, slot);
                self.leaf_reviews.fetches.repeat_requests(|peer| peer == slot);
            }
            Input::Store(response) => {
                self.stores.get_objects().handle_response(now.monotonic, response)
            }
            Input::Completion(completion) => self.handle_completion(*completion, actions),
            Input::GetMetrics => {
                self.describe_status(crate::work::StatusRecipient::Metrics, actions)
            }
            Input::ShutDown => _ = self.draining_since.get_or_insert(now.monotonic),
        }
        self.process_consensus(actions);
        self.record_started_tasks(&actions[action_count..]);
        let has_committed = self.raft.get_commit_count() > commit_count
            && self.raft.get_leader(now.monotonic).is_some();
        if has_committed {
            self.stalls.record_progress(StalledStage::Commit);
        }
        if has_committed || self.raft.is_idle(now.monotonic) {
            self.committed_at = Some(now.monotonic);
        }
        if self.is_committing() {
            let fresh_statuses = self.peers.list_fresh_statuses(now.monotonic);
            self.gate.update_uptime(&self.raft, &self.summary.members, fresh_statuses);
        }
        self.record_entry_times();
    }

    pub fn list_stage_metrics(&self) -> Vec<leafsign_flow::StageMetrics> {
        let mut stages = vec![self.proposals.get_metrics()];
        if let Phase::Leading(leader) = &self.phase {
            stages.extend(
                leader
                    .list_stage_metrics(self.proposal_queue.get_count(), self.get_backlog_delay()),
            );
        }
        stages
    }

    /// Returns when [`Input::Poll`] is due, as of the last one.
    pub fn get_deadline(&self) -> Duration {
        self.timers.get_deadline()
    }

    /// Lets a test corrupt the leader's speculative state, as a memory fault would.
    #[cfg(feature = "simulation")]
    pub fn get_speculative_state_mut(&mut self) -> Option<&mut crate::state::LedgerState> {
        Some(self.get_leader()?.get_state_mut())
    }

    /// Lets a simulator see the log, the vote and the commit.
    #[cfg(feature = "simulation")]
    pub fn get_raft(&self) -> &Raft {
        &self.raft
    }

    fn poll(&mut self, actions: &mut Vec<Action>) {
        let now = self.now.monotonic;
        self.observe_head();
        if self.is_replicating() {
            self.raft.handle_timeout(now);
            self.process_consensus(actions);
            self.measure_backlog();
            self.dispatch_committed_entries(actions);
            self.resume_appends(actions);
        }
        if self.timers.restart_if_due(Timer::Maintenance, now, MAINTENANCE_INTERVAL) {
            self.run_maintenance(actions);
            self.process_consensus(actions);
        }
        if self.timers.restart_if_due(Timer::DiskSpace, now, DISK_SPACE_INTERVAL) {
            self.start_job(Job::measure_free_space(), actions);
        }
        self.poll_history_copy(actions);
        self.advance_cold_start(actions);
        self.process_consensus(actions);
        self.check_records(actions);
        self.release_replies(actions);
        self.forward_proposals(actions);
        let forward_deadline = self.proposals.get_deadline();
        let entry_deadline =
            self.with_leader(actions, |leader, context| leader.poll(context)).flatten();
        self.timers.set(Timer::Batch, forward_deadline.into_iter().chain(entry_deadline).min());
        if self.timers.restart_if_due(Timer::Status, now, STATUS_INTERVAL) {
            self.broadcast_status(actions);
        }
        self.timers.set(Timer::Consensus, self.is_replicating().then(|| self.raft.get_deadline()));
        self.advance_stores(actions);
        let checks = self.marks.take_requests().into_iter();
        actions.extend(checks.map(|mark| Action::Run(Task::Apply(ApplyTask::CheckMark(mark)))));
    }

    fn run_maintenance(&mut self, actions: &mut Vec<Action>) {
        let now = self.now.monotonic;
        self.update_replicas();
        self.proposal_queue.remove_expired(now);
        self.signers.remove_timed_out(now);
        self.measure_stalls();
        self.save_commit(actions);
        self.raft.set_vote_latency(self.estimate_vote_latency());
        self.raft.set_candidate_silent(!self.is_reporting(self.raft.get_vote().leader.slot));
        self.raft.set_jitter(now, self.peers.get_jitter(now, self.raft.get_vote().leader.slot));
        self.poll_exports(actions);
        self.decline_expired_requests(now, actions);
        self.record_promotion(actions);
        self.compare_digests(actions);
        self.drop_blocked_entries(actions);
        self.poll_catch_up(actions);
        self.poll_scrub(actions);
        self.poll_prefix(actions);
        self.poll_leaf_hashes(actions);
        self.replace_fenced_head();
        self.log_incarnations();
        self.check_group();
        self.wait_for_claimed_replicas();
        self.answer_awaited_epoch(actions);
        self.propose_revocations();
        self.request_erasure_checkpoint();
        if matches!(self.phase, Phase::Leading(_)) {
            self.check_evidence(actions);
            let cluster = self.create_cluster_view();
            self.with_leader(actions, |leader, context| leader.run_maintenance(context, &cluster));
            let common_key = self.find_common_key();
            self.with_leader(actions, |leader, _| leader.rewrap_next_seeds(common_key));
            self.certify_trees(actions);
        }
        self.place_leadership();
        if let Some(since) = self.draining_since.filter(|since| now >= *since + DRAIN_NOTICE) {
            // A former leader's acknowledgement may be the nearest one for its successor's first entry.
            let has_work =
                self.raft.get_leader(now).is_none_or(|leader| leader == self.raft.get_id())
                    || self.proposals.has_pending()
                    || !self.replies.is_empty();
            if !(has_work && self.is_committing()) || now >= since + DRAIN_TIMEOUT {
                self.decline_all(actions);
                self.stop(Ok(()), actions);
            }
        }
    }

    /// After a gap in either clock, this process may have resumed from a snapshot. Its head stops it
    /// in that case, but it no longer shows that the stores were left alone (S7).
    fn check_clocks(&mut self, now: Now, actions: &mut Vec<Action>) {
        let earlier = std::mem::replace(&mut self.now, now);
        if let Some(leader) = self.get_leader() {
            leader.set_time(now);
        }
        if let Some(gap) = ClockGap::detect(earlier, now, self.config.timing.max_pause_ms) {
            tracing::warn!(?gap, "the clocks show a gap, so the replica reads its head again");
            self.gate = CampaignGate::from_clock_gap(gap);
            self.peers.renew_challenge(now);
            self.outage.discard_diagnosis();
            (self.timers, self.committed_at) = (Timers::default(), None);
            self.stores.invalidate_cached_head();
            self.stores.get_objects().discard_pending_samples();
            self.raft.release_head(now.monotonic);
            let nonce = self.create_nonce();
            self.raft.end_incarnation(nonce);
            self.decline_all(actions);
            self.process_consensus(actions);
        }
    }

    /// Carries out Raft's outputs, and makes the phase follow its role.
    fn process_consensus(&mut self, actions: &mut Vec<Action>) {
        let mut last_task_index = None;
        for output in self.raft.take_outputs() {
            let task = match output {
                Output::Append { entry, truncation_count } => {
                    LogTask::Append { entry, truncation_count, commit: None }
                }
                Output::Replace { next_index, entries, truncation_count } => {
                    LogTask::Replace { next_index, entries, truncation_count }
                }
                Output::Reset { next_index } => LogTask::Reset { next_index },
                Output::Send { to, priority, message } => {
                    self.send_to_peer(to, priority, PeerMessage::Consensus(message), actions);
                    continue;
                }
                Output::CatchUp { leader } => {
                    self.start_catch_up(leader, actions);
                    continue;
                }
                // Its signers submit to another replica, instead of waiting for its links.
                Output::CutOff => {
                    self.committed_at = None;
                    self.decline_expired_proposals(Duration::MAX, actions);
                    continue;
                }
            };
            last_task_index = Some(actions.len());
            actions.push(Action::Run(Task::Log(task)));
        }
        // The commit can be that of the last entry, so no earlier task carries it.
        if let Some(Action::Run(Task::Log(LogTask::Append { commit, .. }))) =
            last_task_index.map(|index| &mut actions[index])
        {
            *commit = self.take_unsaved_commit();
        }
        let ballot =
            (self.raft.is_leader() && self.get_seal().is_none()).then(|| self.raft.get_vote());
        let phase_ballot = match &self.phase {
            Phase::Following | Phase::Recovering(_) => None,
            Phase::Preparing(ballot) => Some(*ballot),
            Phase::Leading(leader) => Some(leader.get_ballot()),
            _ => return,
        };
        match ballot {
            _ if ballot == phase_ballot => {}
            Some(ballot) => self.prepare_to_lead(ballot, actions),
            None => {
                // Its seal is applied. Only a later entry shows a restarted replica that commit.
                if self.raft.is_leader() {
                    self.raft.propose(self.now.monotonic, &[]);
                }
                (self.phase, self.proposal_queue) = (Phase::Following, ProposalQueue::default())
            }
        }
    }

    fn prepare_to_lead(&mut self, ballot: Ballot, actions: &mut Vec<Action>) {
        tracing::info!(term = %ballot.term, "this replica leads");
        self.phase = Phase::Preparing(ballot);
        if self.proposal_queue.get_count() > 0 || self.proposals.has_pending() {
            self.raft.expect_backlog();
        }
        self.leader_placement = LeaderPlacement::default();
        self.remove_suspended_copy(actions);
        actions.push(Action::Run(Task::Apply(ApplyTask::TakeSnapshot)));
    }

    fn dispatch_committed_entries(&mut self, actions: &mut Vec<Action>) {
        let commit_count = self.raft.get_commit_count();
        if !self.dispatcher.has_undispatched_entries(commit_count) || self.awaits_resumption() {
            return;
        }
        self.remove_suspended_copy(actions);
        while let Some(entries) = self.dispatcher.take_entries(self.raft.get_log(), commit_count) {
            actions.push(Action::Run(Task::Apply(ApplyTask::Apply(entries))));
        }
    }

    /// Records on the disk that it has caught up, so that it counts if the heads are ever lost.
    fn record_promotion(&mut self, actions: &mut Vec<Action>) {
        let is_logged = self.raft.get_log().get_next_index() >= self.summary.get_applied_count();
        let is_promoted = self.is_replicating()
            && is_logged
            && self.is_committing()
            && self.raft.is_intact()
            && self.summary.members.is_promoted(self.raft.get_id());
        if is_promoted && self.eligibility.request_write() {
            let header = &self.summary.header;
            let epochs = HistoryEpochs { origin: header.origin, last_restore: header.last_restore };
            actions.push(Action::Run(Task::Log(LogTask::SetQuorumEligible(epochs))));
        }
    }

    /// Stops all output permanently.
    fn stop(&mut self, result: Result<(), ReplicaError>, actions: &mut Vec<Action>) {
        if !matches!(std::mem::replace(&mut self.phase, Phase::Stopped), Phase::Stopped) {
            actions.push(Action::Exit(result));
        }
    }

    fn is_replicating(&self) -> bool {
        self.phase.is_replicating()
    }

    fn get_leader(&mut self) -> Option<&mut Leader> {
        match &mut self.phase {
            Phase::Leading(leader) => Some(leader),
            _ => None,
        }
    }

    fn with_leader<T>(
        &mut self,
        actions: &mut Vec<Action>,
        access: impl FnOnce(&mut Leader, &mut leader::Context<'_>) -> T,
    ) -> Option<T> {
        let (Phase::Leading(leader), mut context) = self.split_phase(actions) else { return None };
        context.raft.is_leader().then(|| access(leader, &mut context))
    }

    /// Borrows the phase, and separately the parts of the replica that a leader uses.
    fn split_phase<'a>(
        &'a mut self,
        actions: &'a mut Vec<Action>,
    ) -> (&'a mut Phase, leader::Context<'a>) {
        let Self { phase, config, raft, summary, stores, proposal_queue, revocations, .. } = self;
        let revoked_certificates = revocations.get_revoked();
        (
            phase,
            leader::Context {
                config,
                raft,
                summary,
                stores,
                proposal_queue,
                revoked_certificates,
                actions,
            },
        )
    }

    /// Returns false, and starts nothing, if the read's queue is full.
    fn start_read(&mut self, read: Read, actions: &mut Vec<Action>) -> bool {
        let is_admitted = self.jobs.admit_job(read.get_queue_kind());
        if is_admitted {
            actions.push(Action::Run(Task::Apply(ApplyTask::Read(read))));
        }
        is_admitted
    }

    /// Returns false, and starts nothing, if the job's queue is full.
    fn start_job(&mut self, job: Job, actions: &mut Vec<Action>) -> bool {
        let is_admitted = self.jobs.admit_job(job.queue_kind);
        if is_admitted {
            actions.push(Action::Run(Task::Job(job)));
        }
        is_admitted
    }

    fn send_to_peer(
        &self,
        to: Slot,
        priority: Priority,
        message: PeerMessage,
        actions: &mut Vec<Action>,
    ) {
        if !matches!(self.phase, Phase::Stopped) {
            let frame = encode(&PeerFrame {
                sender: self.raft.get_id(),
                wall_time_ms: self.now.wall_time_ms,
                message,
            });
            actions.push(Action::Send { to: Address::Replica(to), priority, frame });
        }
    }

    fn draw_random(&mut self) -> u64 {
        self.draw_count += 1;
        self.now.entropy ^ self.draw_count.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}

fn create_id(slot: Slot, entropy: u64) -> ReplicaId {
    ReplicaId { slot, nonce: entropy }
}
