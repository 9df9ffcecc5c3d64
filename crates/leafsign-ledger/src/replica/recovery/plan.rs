//! What every cold start's plan has in common (H6). Each operation has its own file of pure functions.

use std::collections::BTreeMap;

use leafsign_protocol::operator::{
    FormerStoreUrls, OperatorId, RecoveryPlan, RestoreRequest, StoresAssertion,
};
use leafsign_protocol::{Epoch, MAX_GENERATION, Slot, TokenHash, encode};

use super::kept_history::KeptHistory;
use super::report::ClusterReport;
use crate::ReplicaConfig;
use crate::replica::seal_cause::{STORES_LOST, SealCause};
use crate::reservations::{RecordFormat, StoreMembership, StorePlacement, StoreRecord};
use crate::state::limits::MAX_DECISION_BYTES;
use crate::state::{CallClock, CeilingId, Decision, EpochCause, EpochStart};

/// The first cluster version with sectors. A restore raises the version beyond it only for a decision that needs that.
pub const SECTORS_VERSION: u32 = 5;

#[derive(Clone, Debug)]
pub enum Recovery {
    Bootstrap {
        admin_token_hash: TokenHash,
    },
    /// Goes on from intact disks below cluster version 4.
    Migration(MigrationRequest),
    Restore {
        request: RestoreRequest,
        is_dry_run: bool,
        /// The operator's, which a new admin token must not outlive.
        certificate: Box<OperatorId>,
    },
}

/// Why a cold start is refused.
#[derive(Clone, Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error(transparent)]
    Sealed(#[from] SealCause),
    #[error(
        "{slot} has the highest log, but the cluster's replicas are {slots}. Stop it, and start one of those \
         with its data"
    )]
    FormerReplica { slot: Slot, slots: leafsign_protocol::SlotSet },
    #[error("{0} already holds data; bootstrap needs empty replicas")]
    ReplicaHasData(Slot),
    #[error(
        "a reservation store holds the record of cluster {0}; a new cluster needs stores of its own"
    )]
    StoreHasRecord(Epoch),
    #[error(
        "every reservation store must answer, and be empty or hold this cluster's record; \
         `leafsign cluster status` shows each."
    )]
    NeedsAllStores,
    #[error(
        "the reservation stores are not ahead of these disks, so they may have been restored too. \
         Pass --stores-intact if they were not, and --stores-lost --generation N if they were"
    )]
    NeedsStoresAssertion,
    #[error("{} The other stores are {urls}.", SealCause::StoresMoved, urls = .0.join(", "))]
    StoresMovedTo(Vec<String>),
    #[error(
        "the record has moved to other stores, or a change between these and {} was interrupted. If the stores \
         have changed, put the present ones in `reservation_stores`. Otherwise a restore needs most records of \
         both sets.{}",
        urls.join(", "),
        if *are_stores_empty { format!(" Only if those are lost permanently, run {STORES_LOST}.") } else { String::new() }
    )]
    UnfinishedChange { urls: Vec<String>, are_stores_empty: bool },
    #[error(
        "the heads in the reservation stores still change, so another copy of this ledger is running. \
         Stop it, or pass --take-over to seal it and go on from these disks"
    )]
    OtherCopyRuns,
    #[error(
        "release 0.1.0 wrote this data, and it signs without the reservation stores, so they do not bound what it \
         has signed. To open the data without signing again, run {STORES_LOST}"
    )]
    DataIgnoresStores,
    #[error(
        "a replica that answers runs an earlier release, which cannot follow this recovery. Restart every replica on \
         this release, and run the command again"
    )]
    EarlierRelease,
    #[error(
        "--generation {requested} is refused: {source_name} shows generation {shown}, and a number that is used \
         twice reuses leaves. If that generation's stores are intact, as after an interrupted run, configure them, \
         and pass --stores-intact in place of --stores-lost and --generation. Only if they are not, pass a number \
         above every one that was ever used, and at least {min_generation}"
    )]
    UsedGeneration { requested: u8, shown: u8, source_name: &'static str, min_generation: u8 },
    #[error(
        "these stores hold generation {0}, which has used no leaf yet, and a higher number would halve each \
         key's leaves again. To finish it, pass --stores-intact in place of --stores-lost and --generation. Only \
         if the stores were rolled back since, add --take-over"
    )]
    UnfinishedGeneration(u8),
    #[error(
        "a replica has seen the claim of generation {0}, but none of these stores answers with it, and a number that \
         is used twice reuses leaves. Repeat the number only on the stores of the interrupted run, once all of them \
         answer. On other stores, or after the loss of one, pass a number above {0}"
    )]
    ClaimInOtherStores(u8),
    #[error(
        "{source_name} shows generation {shown}, which may have replaced this ledger. If it runs, stop this cluster. \
         If its stores are intact, put them in `reservation_stores`. If it has stopped permanently, and the stores of \
         generation {generation} were never emptied or rolled back, add --stores-intact --take-over to go on in \
         generation {generation}; whatever generation {shown} has recorded is then lost"
    )]
    ReplacedGeneration { generation: u8, shown: u8, source_name: &'static str },
    #[error(
        "a replica has seen a mark of generation {shown}, which can hide another node's proof that the stores of \
         generation {generation} were rolled back. Stop every node, and move `signer.state` out of the data \
         directory of each signer that has served generation {shown}. Start every node, and repeat this command with \
         --stores-intact --take-over --abandon-generation {shown}, which records that number as used"
    )]
    LaterMark { generation: u8, shown: u8 },
    #[error(
        "the data has abandoned generation {0}, whose stores these are. Put the data's own stores in \
         `reservation_stores`, or restore a backup of generation {0}, or run {STORES_LOST}"
    )]
    AbandonedGeneration(u8),
    #[error(
        "--abandon-generation must be above the stores' generation {generation}, and at most {MAX_GENERATION}; it is {named}"
    )]
    InvalidAbandonment { named: u8, generation: u8 },
    #[error("--stores-lost needs --generation N, from 1 to {MAX_GENERATION}; it is {0}")]
    InvalidGeneration(u8),
    #[error(
        "{source_name} shows generation {shown}, but no majority of these stores has its record. Put that \
         generation's stores in `reservation_stores`. If its recovery was interrupted, run that command again. If \
         its stores are lost, run {STORES_LOST}"
    )]
    LaterGeneration { shown: u8, source_name: &'static str },
    #[error(
        "these keys could never sign again, because the data lacks them or they have no leaf left: {0}. \
         Restore later data, or accept that with --accept-key-loss {0}"
    )]
    UnacceptedKeyLoss(String),
    #[error(
        "{0} answers with a higher log, which a restore would destroy. Correct the clocks or the network so \
         that the other replicas follow it, and check `leafsign cluster status`"
    )]
    HigherLog(Slot),
    #[error(
        "this recovery destroys the entries that only a missing replica holds. Start or reconnect {0} first. \
         Only if that data is lost permanently, add --abandon-replica {0}"
    )]
    MissingReplicas(String),
    #[error(
        "{0} has marked another fork of a reverted leader's log, which may be committed, and which another \
         replica's disk may hold. Start any missing replica, and repair its store. Only if that is impossible, \
         add --abandon-replica {0}, which destroys that fork"
    )]
    UndecidedFork(String),
    #[error(
        "not every reservation store answers with the record, so the rollback of another one would not show. \
         Repair that store, or pass --stores-intact if no store was restored or rolled back"
    )]
    NeedsEveryRecord,
    #[error(
        "a move to these stores was interrupted, and they lack the record. Pass --stores-intact if neither \
         they nor the previous stores were restored or rolled back"
    )]
    InterruptedMove,
    #[error(
        "an earlier release could still sign on any store that this data names, so each must be fenced:{0} Repair \
         each one, or pass its current URL with --former-store URL. Only if it is deleted or empty permanently, pass \
         --destroyed-store URL"
    )]
    UnfencedStores(String),
    #[error(
        "this data has no heads, so the restore must void its last bindings, but it cannot tell which those are: {0}. \
         Restore an intact copy"
    )]
    UnknownBindings(String),
    #[error(
        "the new epoch's first entry, which lists every key, has {0} bytes; the log takes up to {MAX_DECISION_BYTES}"
    )]
    EntryTooLong(usize),
}

/// What a cold start decides on.
#[derive(Clone, Copy)]
pub struct PlanInput<'a> {
    pub report: &'a ClusterReport,
    pub kept: &'a KeptHistory,
    /// The one to start, from [`choose_epoch`].
    pub epoch: Epoch,
    pub config: &'a ReplicaConfig,
}

/// What one operation decides. [`Self::into_plan`] adds the rest.
pub struct Draft {
    pub cause: EpochCause,
    /// The command, for the audit record.
    pub action: String,
    /// The cluster version of the new epoch.
    pub version: u32,
    /// See [`EpochStart`].
    pub bounds: Vec<u64>,
    pub absent_ceilings: BTreeMap<CeilingId, u64>,
    /// Precedes the epoch's start in its first entry.
    pub seal: Option<Decision>,
    /// Follow the epoch's start and the raise of the version.
    pub decisions: Vec<Decision>,
    /// Its cluster, owner, format and heads are still to be set.
    pub record: StoreRecord,
    pub membership: StoreMembership,
    pub creates_records: bool,
    pub needs_all_stores: bool,
    pub description: RecoveryPlan,
}

#[derive(Clone, Debug)]
pub struct Plan {
    /// The epoch's first entry, and its version.
    pub decisions: Vec<Decision>,
    pub version: u32,
    pub description: RecoveryPlan,
    /// See [`Claim`](super::claims::Claim).
    pub record: StoreRecord,
    pub membership: StoreMembership,
    pub creates_records: bool,
    pub needs_all_stores: bool,
}

impl Recovery {
    pub fn is_restore(&self) -> bool {
        matches!(self, Self::Restore { .. })
    }

    pub fn starts_generation(&self) -> bool {
        matches!(self, Self::Restore { request, .. } if request.stores == StoresAssertion::Lost)
    }

    /// Returns whether it would start the generation of `epoch`.
    pub fn repeats_generation(&self, epoch: Epoch) -> bool {
        self.starts_generation()
            && matches!(self, Self::Restore { request, .. } if request.generation.0 == epoch.get_generation())
    }

    /// Returns whether it goes ahead although another copy of the ledger writes to the stores.
    pub fn takes_over(&self) -> bool {
        match self {
            Self::Migration(request) => request.take_over,
            Self::Restore { request, .. } => request.take_over,
            Self::Bootstrap { .. } => true,
        }
    }

    /// Returns whether it must claim the heads that a move has left in the previous stores.
    pub fn needs_previous_stores(&self) -> bool {
        matches!(self, Self::Restore { request, .. } if request.stores != StoresAssertion::Lost)
    }
}

/// Returns an epoch above every known one. Only the operator's number or the records give a restore its
/// generation; its plan is refused if anything else shows a later one.
///
/// `wall_time_ms` is that of the request, so that a resumed snapshot stays below every later cold start.
pub fn choose_epoch(
    report: &ClusterReport,
    recovery: &Recovery,
    wall_time_ms: u64,
    nonce: u32,
) -> Epoch {
    let known_epochs = [
        report.stores.find_highest_epoch().unwrap_or_default(),
        report.nodes.observed.highest_epoch,
    ];
    let generation = match recovery {
        Recovery::Restore { request, .. } if request.stores == StoresAssertion::Lost => {
            request.generation.0.min(MAX_GENERATION)
        }
        Recovery::Restore { .. } => report.stores.get_generation(),
        _ => known_epochs[0].max(known_epochs[1]).get_generation(),
    };
    let time_ms = known_epochs.iter().map(Epoch::get_time_ms).fold(wall_time_ms, u64::max);
    let earlier_epochs = known_epochs.into_iter().filter(|it| it.get_generation() <= generation);
    let previous = earlier_epochs.max().unwrap_or_default();
    let highest = previous.max(Epoch::from_generation(generation, time_ms));
    let epoch = Epoch { number: highest.number + 1, nonce };
    CallClock::assign_next_tag(epoch, previous)
}

impl Draft {
    /// Returns a start that skips nothing, and needs every store.
    pub fn new(input: PlanInput<'_>, cause: EpochCause, action: &str, version: u32) -> Self {
        let PlanInput { report: ClusterReport { nodes, stores }, kept, epoch, config } = input;
        Self {
            cause,
            action: action.into(),
            version,
            bounds: Vec::new(),
            absent_ceilings: BTreeMap::clone(&kept.state.absent_ceilings),
            seal: None,
            decisions: Vec::new(),
            record: StoreRecord::default(),
            membership: stores.get_membership(&config.reservation_stores),
            creates_records: true,
            needs_all_stores: true,
            description: RecoveryPlan {
                epoch,
                chosen_slot: nodes.slot,
                last_entry_time_ms: kept.state.header.clock.wall_time_ms,
                record_time_ms: stores.find_written_time_ms(),
                ..RecoveryPlan::default()
            },
        }
    }

    pub fn into_plan(self, input: PlanInput<'_>) -> Result<Plan, RecoveryError> {
        let PlanInput { report: ClusterReport { nodes, .. }, kept, epoch, config } = input;
        let Self { version, description, membership, creates_records, needs_all_stores, .. } = self;
        let (header, layout) = (&kept.state.header, config.get_store_layout());
        let stopped_at_ms = description.record_time_ms.filter(|_| !creates_records);
        let covered_until_ms =
            stopped_at_ms.unwrap_or(nodes.wall_time_ms) + nodes.timing.get_answer_margin_ms();
        let start = EpochStart {
            epoch,
            cause: self.cause,
            bounds: self.bounds,
            absent_ceilings: self.absent_ceilings,
            covered_until_ms: header.covered_until_ms.max(covered_until_ms),
            actor: "operator".into(),
            description: format!("{} (epoch {epoch})", self.action),
        };
        let record = StoreRecord {
            origin: header.origin.unwrap_or(epoch),
            owner: epoch,
            lost_epoch: header.stores_lost_epoch,
            format: RecordFormat::from_cluster_version(version),
            head_urls: layout.head_urls.clone(),
            ..self.record
        };
        let placement = StorePlacement::from_membership(layout, &membership);
        let mut decisions = Vec::from_iter(self.seal);
        decisions.extend([
            Decision::StartEpoch(Box::new(start)),
            Decision::RaiseVersion { cluster_version: version },
            Decision::from_placement(placement, version),
        ]);
        decisions.extend(self.decisions);
        let decision_bytes = encode(&decisions).len();
        if decision_bytes > MAX_DECISION_BYTES {
            return Err(RecoveryError::EntryTooLong(decision_bytes));
        }
        Ok(Plan {
            decisions,
            version,
            description,
            record,
            membership,
            creates_records,
            needs_all_stores,
        })
    }
}

/// The options of `recover --nothing-lost` that only a migration reads. They mean what they do in a restore.
#[derive(Clone, Debug, Default)]
pub struct MigrationRequest {
    pub take_over: bool,
    pub accepted_key_losses: Vec<String>,
    pub abandoned_replicas: Vec<String>,
    pub former_stores: FormerStoreUrls,
}
