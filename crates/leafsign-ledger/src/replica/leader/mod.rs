//! The leader's policy. It exists only while this replica leads, and nothing else depends on it, so
//! builds may differ here.
//!
//! The leader decides on a speculative state: the applied state, plus every entry of its log, plus
//! the entry that it is building. Replies never come from that state (D3).
//!
//! Each component has private state, and adds its decisions to the [`EntryBuilder`]. This file paces
//! the rounds, `signing` decides the requests to sign, and `routing` connects the components.

mod admin;
mod approvals;
mod bound_ids;
mod builder_loads;
mod ceiling_manager;
mod certification;
mod checkpoints;
mod command_state;
mod controls;
mod entry;
mod full_ledger;
mod growth_budget;
mod hash_supply;
mod leaf_checks;
mod leases;
mod logins;
mod lost_records;
mod lost_trees;
mod maintenance;
mod operations;
#[cfg(test)]
mod operations_tests;
mod prebuilding;
mod refusal_budget;
mod refusals;
mod repeated_seeds;
mod replica_commands;
mod revocations;
mod revoked_tokens;
mod routing;
mod rule_index;
mod sealing;
mod sector_placement;
mod seed_rotation;
mod sessions;
mod signing;
mod store_commands;
#[cfg(test)]
mod tests;
mod tokens;
mod trees;
mod unread_stores;
mod uploads;

use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::fast::FixedState;
use leafsign_flow::DurationHistogram;
use leafsign_protocol::operator::RevokedCertificates;
use leafsign_protocol::{Ballot, is_mutant};

pub use self::admin::check_key_request;
use self::bound_ids::BoundIds;
use self::ceiling_manager::CeilingManager;
use self::certification::Certification;
use self::checkpoints::CheckpointSchedule;
use self::entry::EntryBuilder;
use self::hash_supply::HashSupply;
use self::leases::Leases;
use self::lost_trees::LostTrees;
use self::maintenance::KeySweep;
use self::refusals::RecentRefusals;
use self::repeated_seeds::KeyIdentifiers;
pub use self::revocations::REVOKED_CERTIFICATE;
use self::revocations::Revocations;
pub use self::routing::ClusterView;
use self::sealing::Sealing;
use self::seed_rotation::SeedRotation;
use self::sessions::SessionMonitor;
use self::store_commands::StoreCommands;
pub use self::store_commands::{REMOVED_STORES_LOST, UNFINISHED_UPGRADE};
pub use self::trees::BuilderCapacity;
use self::trees::TreeWork;
use self::uploads::Uploads;
use super::io::{Action, Now};
use super::messages::{MAX_ENTRY_BYTES, Request};
use super::proposal_queue::ProposalQueue;
use super::stores::Stores;
use crate::consensus::Raft;
use crate::state::{Decision, LedgerState, Lookup, Origin, SignBatch};
use crate::timing::{BATCH_INTERVAL, IDLE_ENTRY_INTERVAL};
use crate::work::{AppliedSummary, ApplyTask, Task};
use crate::{ReplicaConfig, ReplicaError};

/// The applier looks rounds up while this thread starts and decides others. If they are full, these
/// are about 50 ms of work, so that a pause of either thread does not leave the other idle.
const MAX_ROUND_COUNT: usize = 16;
/// A new leader's components visit this many keys in one step, which takes a few milliseconds.
const MAX_VISITED_KEY_COUNT: usize = 2048;
/// Over 140 ms at 100 MB a second.
const MAX_UNAPPLIED_BYTES: usize = 16 << 20;

/// The parts of the replica that the leader uses.
pub struct Context<'a> {
    pub config: &'a ReplicaConfig,
    pub raft: &'a mut Raft,
    pub summary: &'a AppliedSummary,
    pub stores: &'a mut Stores,
    pub proposal_queue: &'a mut ProposalQueue,
    /// Those that this replica's transport refuses.
    pub revoked_certificates: &'a std::sync::Arc<RevokedCertificates>,
    pub actions: &'a mut Vec<Action>,
}

#[derive(Clone, Debug)]
pub struct Leader {
    /// Whether the disks have no room for new bindings.
    is_ledger_full: bool,
    unlogged_refusals: Vec<Origin>,
    ballot: Ballot,
    entry: EntryBuilder,
    round_started_at: Duration,
    /// `round_started_at` at the latest entry. A round on a full ledger may end without one.
    idle_since: Duration,
    rounds: VecDeque<Round>,
    round_count: u64,
    lookup_durations: DurationHistogram,
    /// Of this leader's entries in `unapplied`.
    unapplied_bytes: usize,
    unapplied: VecDeque<UnappliedEntry>,
    /// Those of `unapplied` and of the batch.
    bound_ids: BoundIds,
    id_hasher: FixedState,
    refusals: RecentRefusals,
    /// The proposals that earlier leaders have logged, and that their origins may forward again.
    inherited_origins: BTreeSet<Origin>,
    /// The applied state's when this state was built from it.
    last_refused_index: Option<u64>,
    leases: Leases,
    trees: TreeWork,
    lost_trees: LostTrees,
    uploads: Uploads,
    logins: logins::Logins,
    revocations: Revocations,
    certification: Certification,
    hash_supply: HashSupply,
    leaf_checks: leaf_checks::LeafChecks,
    ceilings: CeilingManager,
    store_commands: StoreCommands,
    replica_commands: replica_commands::ReplicaCommands,
    sessions: SessionMonitor,
    key_sweep: KeySweep,
    revoked_token_sweep: revoked_tokens::RevokedTokenSweep,
    key_identifiers: KeyIdentifiers,
    checkpoints: CheckpointSchedule,
    sealing: Sealing,
    unread_stores: unread_stores::UnreadStoreReader,
    seed_rotation: SeedRotation,
}

/// A round whose lookup is running.
#[derive(Clone, Debug)]
struct Round {
    name: u64,
    started_at: Duration,
    request_bytes: usize,
    /// [`Request::get_signer_index`] of each batch.
    signer_indexes: Vec<Option<u64>>,
}

#[derive(Clone, Debug)]
struct UnappliedEntry {
    index: u64,
    byte_count: usize,
}

impl Leader {
    /// `applied` is the state of `context.summary`.
    pub fn new(
        now: Now,
        context: &Context<'_>,
        applied: LedgerState,
    ) -> Result<Self, ReplicaError> {
        let id_hasher = FixedState::with_seed(now.entropy);
        let (mut unapplied, mut inherited_origins) = (VecDeque::new(), BTreeSet::new());
        let mut bound_ids = BoundIds::default();
        let last_refused_index = applied.header.last_refused_index;
        let max_version = context.config.max_cluster_version;
        let log = context.raft.get_log();
        let state = applied.speculate(log, log.get_next_index(), max_version, |index, batch| {
            inherited_origins.extend(batch.decisions.iter().filter_map(Decision::get_origin));
            signing::list_bound_ids(&id_hasher, batch).for_each(|id| bound_ids.insert(id));
            bound_ids.record_appended_entry();
            unapplied.push_back(UnappliedEntry { index, byte_count: 0 });
        })?;
        Ok(Self {
            ballot: context.raft.get_vote(),
            round_started_at: Duration::ZERO,
            idle_since: Duration::ZERO,
            rounds: VecDeque::new(),
            round_count: 0,
            lookup_durations: DurationHistogram::default(),
            unapplied_bytes: 0,
            bound_ids,
            unapplied,
            refusals: RecentRefusals::new(id_hasher.clone(), state.last_refusal_index),
            id_hasher,
            inherited_origins,
            last_refused_index,
            leases: Leases::new(context.config.policy),
            trees: TreeWork::default(),
            lost_trees: LostTrees::default(),
            uploads: Uploads::default(),
            logins: logins::Logins::new(context.config),
            revocations: Revocations::default(),
            certification: Certification::new(&state),
            hash_supply: HashSupply::default(),
            leaf_checks: Default::default(),
            ceilings: CeilingManager::new(&state, context.config.policy.reserved_seconds),
            store_commands: StoreCommands::default(),
            replica_commands: Default::default(),
            sessions: SessionMonitor::default(),
            key_sweep: KeySweep::default(),
            revoked_token_sweep: revoked_tokens::RevokedTokenSweep::new(
                crate::state::ADMIN_TEAM_ID,
            ),
            key_identifiers: KeyIdentifiers::default(),
            checkpoints: CheckpointSchedule::new(now.monotonic),
            sealing: Sealing::default(),
            unread_stores: Default::default(),
            seed_rotation: SeedRotation::new(context.config.key_encryption_key.clone()),
            is_ledger_full: false,
            unlogged_refusals: Vec::new(),
            entry: EntryBuilder::new(now, state, log.get_next_index()),
        })
    }

    pub fn get_ballot(&self) -> Ballot {
        self.ballot
    }

    pub fn get_state(&self) -> &LedgerState {
        self.entry.get_state()
    }

    pub fn get_lookup_durations(&self) -> DurationHistogram {
        self.lookup_durations.clone()
    }

    /// Lets a test corrupt the speculative state, as a memory fault would.
    #[cfg(feature = "simulation")]
    pub fn get_state_mut(&mut self) -> &mut LedgerState {
        self.entry.get_state_mut()
    }

    /// Call it at the start of each step.
    pub fn set_time(&mut self, now: Now) {
        self.entry.set_time(now);
    }

    /// Returns false if a decision was refused, so that this state must be built again (D2).
    pub fn handle_applied(&mut self, summary: &AppliedSummary) -> bool {
        let applied_count = summary.get_applied_count();
        while let Some(entry) = self.unapplied.pop_front_if(|entry| entry.index < applied_count) {
            self.bound_ids.record_applied_entry();
            self.unapplied_bytes -= entry.byte_count;
        }
        self.uploads.handle_applied(self.entry.get_now().monotonic, applied_count);
        summary.header.last_refused_index == self.last_refused_index
    }

    /// Starts the rounds that are due, and returns when to call again.
    pub fn poll(&mut self, context: &mut Context<'_>) -> Option<Duration> {
        let now = self.entry.get_now().monotonic;
        context.proposal_queue.remove_expired(now);
        while self.rounds.len() < MAX_ROUND_COUNT && self.unapplied_bytes < MAX_UNAPPLIED_BYTES {
            let is_full = context.proposal_queue.get_byte_count() >= MAX_ENTRY_BYTES
                && self.revocations.has_finished_first_scan();
            let is_sealing = self.is_sealing();
            // A change must not be logged before the requests that were authorized without it.
            if !self.rounds.is_empty() && (is_sealing || !context.proposal_queue.is_next_signing())
            {
                break;
            }
            if is_sealing {
                if self.sealing.advance(&mut self.entry, context) {
                    self.append_entry(context);
                }
                break;
            }
            let has_work = context.proposal_queue.get_byte_count() > 0
                || self.entry.is_open()
                || self.uploads.can_send();
            let interval = match has_work {
                true if self.is_ledger_full => super::maintenance::FULL_BATCH_INTERVAL,
                true => BATCH_INTERVAL,
                false => IDLE_ENTRY_INTERVAL,
            };
            let due_at = if has_work { self.round_started_at } else { self.idle_since } + interval;
            if now < due_at && (!is_full || self.is_ledger_full) {
                return Some(due_at);
            }
            self.round_started_at = now;
            self.start_round(context);
        }
        None
    }

    pub fn handle_lookups(
        &mut self,
        context: &mut Context<'_>,
        round: u64,
        batches: Vec<SignBatch>,
        lookups: &[Lookup],
    ) {
        let Some(round) = self.rounds.pop_front_if(|first| first.name == round) else {
            return;
        };
        let now = self.entry.get_now().monotonic;
        self.lookup_durations.record_duration(now.saturating_sub(round.started_at));
        self.entry.open_batch();
        let mut lookups = lookups;
        for (batch, signer_index) in batches.into_iter().zip(round.signer_indexes) {
            let own_lookups =
                lookups.split_off(..batch.items.len()).expect("each item has a lookup");
            self.decide_sign_batch(context.summary, batch, own_lookups, signer_index);
        }
        self.finish_round(context, round.request_bytes);
    }

    /// Decides every input but the requests to sign, which are authorized after those, and looked up.
    fn start_round(&mut self, context: &mut Context<'_>) {
        self.entry.open_batch();
        // A restored state can hold tokens of revoked certificates, which must end before any request.
        if !self.revocations.has_finished_first_scan() {
            self.revocations.run_step(&mut self.entry, context.revoked_certificates);
            if !self.revocations.has_finished_first_scan() {
                return self.append_entry(context);
            }
        }
        let (mut sign_inputs, mut byte_count) = (Vec::new(), 0);
        while byte_count < MAX_ENTRY_BYTES
            && !self.entry.is_full()
            && (self.rounds.is_empty() || context.proposal_queue.is_next_signing())
            && let Some((origin, proposal, proposal_bytes)) =
                context.proposal_queue.pop(self.round_started_at)
        {
            // No input crosses a restore, or comes from a history that this one lacks (H6).
            let is_foreign = proposal.mark.is_some_and(|mark| {
                context.raft.get_log().contains(&mark) == Some(false)
                    || (self.entry.get_state().header.supersedes(mark.epoch())
                        && !is_mutant!(RecreatesLostKey))
            });
            if is_foreign || self.inherited_origins.remove(&origin) {
                continue;
            }
            byte_count += proposal_bytes;
            match proposal.request {
                request
                    if revocations::is_sender_revoked(
                        self.get_state(),
                        context.revoked_certificates,
                        &request,
                    ) =>
                {
                    revocations::refuse_sender(&mut self.entry, origin)
                }
                request if request.get_sign_requests().is_some() => {
                    sign_inputs.push((origin, request))
                }
                request => self.decide_request(context, origin, request),
            }
        }
        let authorize_input = |(origin, request): &(Origin, Request)| {
            let batch = self.authorize_batch(*origin, request.get_signer_command()?)?;
            Some((batch, request.get_signer_index()))
        };
        let (batches, signer_indexes): (Vec<_>, _) =
            sign_inputs.iter().filter_map(authorize_input).unzip();
        if batches.is_empty() {
            return self.finish_round(context, byte_count);
        }
        // A later leader of this replica ignores the result.
        self.round_count += 1;
        let round = self.id_hasher.hash_one((self.ballot, self.round_count));
        self.rounds.push_back(Round {
            name: round,
            started_at: self.round_started_at,
            request_bytes: byte_count,
            signer_indexes,
        });
        context.actions.push(Action::Run(Task::Apply(ApplyTask::LookUp { round, batches })));
    }

    fn finish_round(&mut self, context: &mut Context<'_>, request_bytes: usize) {
        self.send_uploads(context, request_bytes);
        let is_idle_entry_due =
            self.entry.get_now().monotonic >= self.idle_since + IDLE_ENTRY_INTERVAL;
        if !is_idle_entry_due && self.entry.discard_empty_batch() {
            return;
        }
        self.append_entry(context);
    }

    fn append_entry(&mut self, context: &mut Context<'_>) {
        self.idle_since = self.round_started_at;
        let payload = self.entry.take_payload();
        let index = context.raft.propose(self.entry.get_now().monotonic, &payload);
        self.entry.set_next_index(index + 1);
        self.unapplied_bytes += payload.len();
        self.unapplied.push_back(UnappliedEntry { index, byte_count: payload.len() });
        self.bound_ids.record_appended_entry();
        self.uploads.handle_appended(index);
    }
}
