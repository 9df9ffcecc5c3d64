//! Whether a cold start may proceed, and which leaves it skips (H6, S7, S8). Pure functions.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::operator::{
    KeyLoss, OldStores, OperatorId, RecoveryPlan, RestoreRequest, StoresAssertion,
};
use leafsign_protocol::{Appended, Epoch, Slot, TokenHash, encode, is_mutant};

use super::divergence::{
    compute_skip_start_ms, create_lineage, create_missing_seal, list_divergences,
};
use super::kept_history::KeptHistory;
use super::missing_keys::{
    create_freeze, format_missing_keys, list_missing_keys, list_seed_sharing_keys,
};
use super::receipt::{TimeSkip, TimeSkipError, create_receipt};
use super::report::{ClusterReport, HeadsAssessment, NodeReport};
use crate::ReplicaConfig;
use crate::consensus::is_majority;
use crate::replica::seal_cause::{Loss, SealCause};
use crate::reservations::{
    Record, RecordedKey, StoreCommandState, StorePlacement, compute_store_ids,
};
use crate::state::limits::MAX_DECISION_BYTES;
use crate::state::{
    ADMIN_TEAM_ID, AdminEvent, CeilingId, Change, Coverage, Decision, EXTENSION_4_VERSION,
    EpochCause, EpochRecord, EpochStart, HEADS_VERSION, KeyIndex, LedgerState, TokenLogin,
};

#[derive(Clone, Debug)]
pub enum Recovery {
    Bootstrap {
        admin_token_hash: TokenHash,
    },
    /// Goes on from intact disks of a release without heads, and skips to the ceilings.
    Upgrade {
        take_over: bool,
        accepted_key_losses: Vec<String>,
    },
    /// Goes on from intact disks whose stores were lost, and skips nothing.
    Refill(OldStores),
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
    #[error(transparent)]
    TimeSkip(#[from] TimeSkipError),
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
         Pass --stores-intact if they were not, and --stores-lost if they were"
    )]
    NeedsStoresAssertion,
    #[error("{} The other stores are {urls}.", SealCause::StoresMoved, urls = .0.join(", "))]
    StoresMovedTo(Vec<String>),
    #[error(
        "the heads in the reservation stores still change, so another copy of this ledger is running. \
         Stop it, or pass --take-over to seal it and go on from these disks"
    )]
    OtherCopyRuns,
    #[error(
        "release 0.1.0 wrote these disks, but a later release has used the reservation stores. Release \
         0.1.0 ignores them, so only `leafsign recover --restored --stores-lost` covers what it signed"
    )]
    StoresUsedSinceUpgrade,
    #[error(
        "every process has restarted since the stores were lost, so nothing shows that the disks are intact. \
         {}",
        SealCause::StoresRolledBack
    )]
    NeedsContinuousUptime,
    #[error(
        "the reservation stores hold the record, but this log has its heads in other stores, so nothing \
         shows that the disks are intact. Correct `reservation_stores` and `head_stores`, or run \
         `leafsign recover --restored`"
    )]
    HeadsElsewhere,
    #[error(
        "these keys could never sign again, because the data lacks them or the skip exhausts them: {0}. \
         Restore later data, or accept that with --accept-key-loss {0}"
    )]
    UnacceptedKeyLoss(String),
    #[error(
        "{0} answers with a higher log, which a restore would destroy. Correct the clocks or the network so \
         that the other replicas follow it, and check `leafsign cluster status`"
    )]
    HigherLog(Slot),
    #[error(
        "a restore destroys the entries that only a missing replica holds. Start or reconnect {0} first. \
         Only if that data is lost permanently, add --abandon-replica {0}"
    )]
    MissingReplicas(String),
    #[error(
        "{0} has marked another fork of a reverted leader's log, and too few heads answer to show which fork is \
         committed. Start the missing replicas, or repair their stores. Only if those are lost permanently, \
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
        "the new epoch's first entry, which lists every key, has {0} bytes; the log takes up to {MAX_DECISION_BYTES}"
    )]
    EntryTooLong(usize),
    #[error(
        "this recovery must retire the stores {0}, which a replica of an earlier release cannot do. Restart \
         every replica on this release, and run the command again"
    )]
    RetirementNeedsUpgrade(String),
    #[error(
        "this recovery must retire the old stores, since a later restore on them would reuse leaves, but it has \
         no access to these:{0} Pass each one's current URL with --old-store URL. Only if it is deleted or \
         empty, pass --abandon-store URL"
    )]
    OldStoresDenyAccess(String),
}

#[derive(Clone, Debug)]
pub struct Plan {
    /// The epoch's first entry, and its version.
    pub decisions: Vec<Decision>,
    pub version: u32,
    pub description: RecoveryPlan,
    /// See [`Claim`](super::claims::Claim).
    pub record: Record,
    pub creates_records: bool,
    pub needs_all_stores: bool,
}

impl Recovery {
    pub fn is_restore(&self) -> bool {
        matches!(self, Self::Restore { .. })
    }

    /// Returns the request as the operator would send it `elapsed` later.
    pub fn advance_time(&self, elapsed: Duration) -> Self {
        let mut recovery = self.clone();
        if let Self::Restore { request, .. } = &mut recovery {
            let time_ms = &mut request.operator_wall_time_ms;
            *time_ms = time_ms.saturating_add(elapsed.as_millis() as u64);
        }
        recovery
    }

    /// Returns whether it goes ahead although another copy of the ledger writes to the stores.
    pub fn takes_over(&self) -> bool {
        match self {
            Self::Upgrade { take_over, .. } => *take_over,
            Self::Restore { request, .. } => request.take_over,
            Self::Bootstrap { .. } => true,
            Self::Refill(_) => false,
        }
    }

    /// Returns whether it must claim the heads that a move has left in the previous stores.
    pub fn needs_previous_stores(&self) -> bool {
        matches!(self, Self::Restore { request, .. } if request.stores != StoresAssertion::Lost)
    }

    pub fn find_old_stores(&self) -> Option<&OldStores> {
        match self {
            Self::Refill(old_stores) => Some(old_stores),
            Self::Restore { request, .. } => Some(&request.old_stores.0),
            Self::Bootstrap { .. } | Self::Upgrade { .. } => None,
        }
    }

    /// Returns whether a failed store blocks it. With `trusts_stores` it skips to the ceilings, and
    /// every majority of the records holds those, and the last accepted mark of release 0.2.0.
    fn needs_all_stores(&self, trusts_stores: bool) -> bool {
        !(trusts_stores || self.is_restore())
    }

    /// Returns `None` for a dry run, which accepts any loss.
    fn find_accepted_losses(&self) -> Option<&[String]> {
        match self {
            Self::Upgrade { accepted_key_losses, .. } => Some(accepted_key_losses),
            Self::Restore { is_dry_run: true, .. } => None,
            Self::Restore { request, .. } => Some(&request.accepted_key_losses.0),
            Self::Bootstrap { .. } | Self::Refill(_) => Some(&[]),
        }
    }
}

/// Returns the start of `epoch` after the entries in `kept`.
pub fn plan_recovery(
    report: &ClusterReport,
    kept: &KeptHistory,
    recovery: &Recovery,
    epoch: Epoch,
    config: &ReplicaConfig,
) -> Result<Plan, RecoveryError> {
    let state = &kept.state;
    let (header, ClusterReport { nodes, stores }) = (&state.header, report);
    let trusts_stores = check_recovery(report, state, recovery)?;
    if let Recovery::Refill(_) = recovery {
        check_placement(report, state, config)?;
    }
    let restore = match recovery {
        Recovery::Restore { request, .. } => Some(request),
        _ => None,
    };
    let is_time_skip = restore.is_some() && !trusts_stores;
    let diverged_at_ms = restore.and_then(|request| request.diverged_at_ms.0);
    let divergences = list_divergences(report, kept, diverged_at_ms)?;
    let divergence = divergences.first().copied();
    if divergence.is_some() && !is_time_skip {
        return Err(SealCause::StoresRolledBack.into());
    }
    let skip_start_ms = compute_skip_start_ms(nodes, kept, divergence);
    let time_skip = restore
        .filter(|_| is_time_skip)
        .map(|request| TimeSkip::new(report, state, request, skip_start_ms))
        .transpose()?;
    if let Some(request) = restore {
        check_replicas(nodes, request)?;
    }

    let (layout, earlier) = (config.get_store_layout(), state.stores.placement.as_deref());
    let mut store_commands = StoreCommandState::clone(&state.stores.commands);
    earlier.into_iter().for_each(|placement| store_commands.leave_stores(placement));
    store_commands.replace_urls(recovery.find_old_stores().map_or(&[], |it| &it.current_urls));
    // The claim reaches only the heads that the configuration or a readable record names.
    if !matches!(recovery, Recovery::Bootstrap { .. }) {
        store_commands.replace_urls(&layout.record_urls);
    }
    store_commands.enter_stores(&layout);
    let mut left_urls = store_commands.unretired_urls.clone();
    // Before a skip by time, a lost move may have put a head in any store.
    let is_head_left =
        |url: &str| is_time_skip || earlier.is_some_and(|it| it.has_head_outside(&layout, url));
    left_urls.retain(|url| !layout.has_record_store(url) || (!trusts_stores && is_head_left(url)));
    let version = choose_version(nodes, state, recovery, &left_urls, config)?;

    let mut record = collect_ceilings(report, state);
    record.known_urls = store_commands.list_known_urls(&layout);
    let bounds = match recovery {
        Recovery::Refill(_) => Vec::new(),
        _ => compute_bounds(state, &record, restore.is_some(), time_skip.as_ref()),
    };
    let absent_keys = add_state_keys(&mut record, state, &bounds);
    let absent_ceilings: BTreeMap<_, _> =
        absent_keys.iter().map(|key| (key.id, key.ceiling)).collect();
    let missing_keys = restore.map(|request| list_missing_keys(state, request, absent_keys));
    let missing_keys = missing_keys.unwrap_or_default();
    let frozen_keys = match restore.is_some() || version >= EXTENSION_4_VERSION {
        true => list_seed_sharing_keys(state, &missing_keys),
        false => Vec::new(),
    };
    let get_name = |key_index: &KeyIndex| state.get_key(*key_index).identity.name.to_string();
    let description = RecoveryPlan {
        epoch,
        chosen_slot: nodes.slot,
        last_entry_time_ms: header.clock.wall_time_ms,
        record_time_ms: stores.find_written_time_ms(),
        voids_bindings: restore.is_some() && !header.has_heads(),
        losses: list_losses(state, &bounds),
        receipt: restore
            .map(|request| create_receipt(nodes, state, request, epoch, &bounds, &absent_ceilings))
            .transpose()?,
        missing_keys: Appended(format_missing_keys(state, &missing_keys)),
        assumed_branch_time_ms: Appended(
            divergence.filter(|it| !it.branch.is_located).map(|it| it.branch.time_ms),
        ),
        frozen_keys: Appended(frozen_keys.iter().map(get_name).collect()),
    };
    check_key_losses(&description, recovery)?;

    let (cause, action) = describe_cause(recovery, &description, is_time_skip, config);
    let covered_time_ms = match recovery {
        Recovery::Refill(_) => 0,
        _ if trusts_stores => description.record_time_ms.unwrap_or(0),
        _ => restore.map_or(nodes.wall_time_ms, |request| compute_stop_time_ms(report, request)),
    };
    let start = EpochStart {
        epoch,
        cause,
        bounds,
        absent_ceilings,
        covered_until_ms: header
            .covered_until_ms
            .max(covered_time_ms + nodes.timing.get_answer_margin_ms()),
        actor: "operator".into(),
        description: format!("{action} (epoch {epoch})"),
    };
    // Only a higher generation retires the stores that this start leaves.
    let is_outranked = |generation: &u64| {
        let earlier = earlier.filter(|it| !trusts_stores && it.generation >= *generation);
        earlier.is_some_and(|it| {
            compute_store_ids(&it.layout.record_urls) != compute_store_ids(&layout.record_urls)
        })
    };
    let generation = match (stores.generation.filter(|it| !is_outranked(it)), earlier) {
        (Some(generation), _) => generation,
        // The lost history may have moved on, and a move overwrites only lower generations.
        (None, Some(placement)) => epoch.number.max(placement.generation + 1),
        (None, None) => 0,
    };
    let missing_seal = create_missing_seal(report, kept, &divergences);
    let mut lineage = create_lineage(report, kept, divergence, missing_seal.as_ref());
    let mut decisions = Vec::from_iter(missing_seal);
    decisions.push(Decision::StartEpoch(Box::new(start)));
    if let Recovery::Restore { request, certificate, .. } = recovery
        && let Some(token_hash) = request.new_admin_token_hash
    {
        decisions.extend(bind_admin_token(token_hash, OperatorId::clone(certificate)));
    }
    let freezes = frozen_keys.into_iter().map(|key_index| create_freeze(state, key_index));
    let changes = kept.protective_changes.iter().cloned().chain(freezes);
    decisions.extend(changes.map(|change| Decision::Change(Box::new(change))));
    if version >= HEADS_VERSION {
        let placement = StorePlacement { layout: layout.clone(), generation, pending_move: None };
        decisions.push(Decision::RaiseVersion { cluster_version: version });
        decisions.push(Decision::PlaceStores(Box::new(placement)));
        let covered_position = stores.find_covered_position().filter(|_| trusts_stores);
        decisions.extend(restore.map(|_| Decision::SetCoveredPosition(covered_position)));
    }
    if version >= EXTENSION_4_VERSION {
        decisions.push(Decision::SetStoreCommands(Box::new(store_commands)));
        if is_time_skip {
            decisions.push(Decision::CoverSeals(Box::new(lineage.seals.clone())));
        }
        let coverage = restore.map(|request| {
            compute_coverage(
                report,
                kept,
                request,
                is_time_skip.then_some(skip_start_ms),
                divergence.is_some(),
            )
        });
        let timeline = &state.recovery.timeline;
        let mut epochs = timeline.list_unrecorded_epochs(header, state.recovery.covered_position);
        epochs.push(EpochRecord { epoch, started_at_ms: nodes.wall_time_ms, coverage });
        decisions.extend(epochs.into_iter().map(|record| Decision::RecordEpoch(Box::new(record))));
    }
    let decision_bytes = encode(&decisions).len();
    if decision_bytes > MAX_DECISION_BYTES {
        return Err(RecoveryError::EntryTooLong(decision_bytes));
    }
    let is_bootstrap = matches!(recovery, Recovery::Bootstrap { .. });
    // No older data trusts the stores after a skip by time, so only a refill needs the earlier ranges.
    if let Recovery::Refill(_) = recovery {
        lineage.merge(&state.recovery.lineage);
    }
    let record = Record {
        origin: header.origin.unwrap_or(epoch),
        owner: epoch,
        pending_restore: restore.map(|_| epoch),
        lost_epoch: is_time_skip.then_some(epoch).or(header.stores_lost_epoch),
        generation,
        head_urls: layout.head_urls,
        lineage,
        resumed_epoch: (restore.is_none() && !is_bootstrap).then_some(header.epoch),
        ..record
    };
    let (creates_records, needs_all_stores) =
        (!trusts_stores, recovery.needs_all_stores(trusts_stores));
    Ok(Plan { decisions, version, description, record, creates_records, needs_all_stores })
}

/// Returns the cluster version of the new epoch. Only version 4 can log what a restore covers and the
/// `unretired_urls`, and refuses the lost history's calls (I11). So it waits for no missing replica.
fn choose_version(
    nodes: &NodeReport,
    state: &LedgerState,
    recovery: &Recovery,
    unretired_urls: &[String],
    config: &ReplicaConfig,
) -> Result<u32, RecoveryError> {
    let version =
        state.header.get_entry_version().max(config.max_cluster_version.min(HEADS_VERSION));
    let raised_version = version.max(config.max_cluster_version.min(EXTENSION_4_VERSION));
    let can_raise = raised_version <= version.max(nodes.common_version);
    match unretired_urls {
        [] if can_raise && recovery.is_restore() => Ok(raised_version),
        // A new cluster has no history of release 0.3.0 that H13 must exclude first.
        [] if can_raise && matches!(recovery, Recovery::Bootstrap { .. }) => Ok(raised_version),
        [] => Ok(version),
        _ if can_raise => Ok(raised_version),
        urls => Err(RecoveryError::RetirementNeedsUpgrade(urls.join(", "))),
    }
}

/// Gives the token of [`EpochCause::Restored`] its `certificate`, by decisions that every release applies.
fn bind_admin_token(token_hash: TokenHash, certificate: OperatorId) -> [Decision; 2] {
    let event = AdminEvent::CreateToken {
        token_hash,
        team_id: ADMIN_TEAM_ID,
        expires_at_ms: None,
        role: TokenRole::Admin,
        login: Some(TokenLogin::from_certificate(certificate)),
    };
    let description =
        format!("create token {} of team admin (role admin)", token_hash.to_token_id());
    let change = Change { operation_id: 0, credential_id: None, event, description };
    [Decision::RemoveTokens { token_hashes: vec![token_hash] }, Decision::Change(Box::new(change))]
}

/// Checks the conditions of `recovery`, and returns whether it relies on the stores' ceilings.
fn check_recovery(
    report: &ClusterReport,
    state: &LedgerState,
    recovery: &Recovery,
) -> Result<bool, RecoveryError> {
    let (header, ClusterReport { nodes, stores }) = (&state.header, report);
    let has_marks = stores.find_written_time_ms().is_some();
    let trusts_stores = match recovery {
        Recovery::Bootstrap { .. } => return check_bootstrap(report).map(|()| false),
        _ if header.origin.is_none() => return Err(SealCause::NoHistory.into()),
        Recovery::Upgrade { .. } if header.is_provisional() && has_marks => {
            return Err(RecoveryError::StoresUsedSinceUpgrade);
        }
        // Release 0.1.0 signs without the stores, and may have run at any time.
        _ if header.is_provisional() => false,
        Recovery::Upgrade { .. } => true,
        Recovery::Refill(_) => false,
        Recovery::Restore { request, .. } => request.stores != StoresAssertion::Lost,
    };
    check_stores(report, state, trusts_stores, recovery.needs_all_stores(trusts_stores))?;
    // A move with `--stores-lost` goes on without a majority of retired records (S9).
    if let Some(latest) = stores.latest_record.as_ref().filter(|_| trusts_stores)
        && stores.generation.is_some_and(|generation| generation < latest.generation)
        && !leafsign_protocol::is_mutant!(IgnoresLaterGeneration)
        && !leafsign_protocol::is_mutant!(SkipsRetirement)
    {
        let urls = latest.successor_urls.clone();
        return Err(urls.map_or(SealCause::StoresMoved.into(), RecoveryError::StoresMovedTo));
    }
    let loss = stores.loss.or(nodes.loss);
    let eligible_count = nodes.count_eligible_disks();
    match recovery {
        Recovery::Restore { request, .. } => {
            let is_proven = stores.loss.is_some() || nodes.has_continuous_uptime;
            if trusts_stores && request.stores == StoresAssertion::Unstated {
                if stores.inherited_record.is_some() {
                    return Err(RecoveryError::InterruptedMove);
                }
                if !is_proven {
                    return Err(RecoveryError::NeedsStoresAssertion);
                }
                if stores.records.len() < stores.store_count {
                    return Err(RecoveryError::NeedsEveryRecord);
                }
            }
        }
        _ if let Some(loss) = loss => {
            let cause = header.seal.map(|seal| SealCause::from_seal(seal, header.has_heads()));
            return Err(cause.unwrap_or(SealCause::RolledBack(loss)).into());
        }
        _ if !is_majority(eligible_count, nodes.replica_count) => {
            let (eligible_count, replica_count) = (eligible_count as u8, nodes.replica_count);
            return Err(SealCause::TooFewDisks { eligible_count, replica_count }.into());
        }
        Recovery::Refill(_) if !header.has_heads() => {
            return Err(SealCause::StoresRolledBack.into());
        }
        Recovery::Refill(_) if !nodes.has_continuous_uptime => {
            return Err(RecoveryError::NeedsContinuousUptime);
        }
        _ => {}
    }
    Ok(trusts_stores)
}

/// Every replica discards its history after a restore, so each must have shown its log or be given up.
fn check_replicas(nodes: &NodeReport, request: &RestoreRequest) -> Result<(), RecoveryError> {
    if let Some(slot) = nodes.higher_replica {
        return Err(RecoveryError::HigherLog(slot));
    }
    let is_missing = |slot: &Slot| nodes.participants.iter().all(|report| report.id.slot != *slot);
    let slots = (0..nodes.replica_count).map(Slot).filter(is_missing);
    let check_abandoned = |slots: &[Slot]| {
        let names = Vec::from_iter(slots.iter().map(Slot::to_string));
        match names.iter().all(|name| request.abandoned_replicas.0.contains(name)) {
            true => Ok(()),
            false => Err(names.join(",")),
        }
    };
    check_abandoned(&Vec::from_iter(slots)).map_err(RecoveryError::MissingReplicas)?;
    check_abandoned(&nodes.forked_replicas).map_err(RecoveryError::UndecidedFork)
}

/// A missing head passes any log, so a refill beside intact records must look for the heads where
/// the log has them. During a move, the records lead to those that have not moved yet. An operator
/// who configures its destination asserts that the unreachable ones are lost, as with any other stores.
fn check_placement(
    ClusterReport { stores, .. }: &ClusterReport,
    state: &LedgerState,
    config: &ReplicaConfig,
) -> Result<(), RecoveryError> {
    let Some(placement) = &state.stores.placement else { return Ok(()) };
    // An interrupted refill has passed this check before it wrote its records.
    let mut records = stores.records.iter().filter(|record| record.resumed_epoch.is_none());
    let mut layouts = [&placement.layout, placement.get_final_layout()].into_iter();
    let has_other_layout = stores.is_majority(records.clone().count())
        && !layouts.any(|layout| layout.is_equivalent(&config.get_store_layout()));
    match has_other_layout || records.any(|record| record.generation > placement.generation) {
        true => Err(RecoveryError::HeadsElsewhere),
        false => Ok(()),
    }
}

/// Missing state never triggers initialization: only this explicit request does.
fn check_bootstrap(ClusterReport { nodes, stores }: &ClusterReport) -> Result<(), RecoveryError> {
    if let Some(report) =
        nodes.participants.iter().find(|report| report.last.is_some() || report.is_quarantined)
    {
        return Err(RecoveryError::ReplicaHasData(report.id.slot));
    }
    // An interrupted bootstrap leaves records without keys, and heads without marks.
    let records = stores.records.iter().chain(&stores.moved_records);
    let used_records = records.filter(|record| record.mark.is_some() || !record.keys.is_empty());
    let used_heads = stores.list_heads().filter(|head| head.mark.is_some());
    match used_records.map(|record| record.origin).chain(used_heads.map(|head| head.origin)).next()
    {
        Some(origin) => Err(RecoveryError::StoreHasRecord(origin)),
        None if stores.records.len() + stores.empty_count < stores.store_count
            || stores.heads.len() < nodes.replica_count.into() =>
        {
            Err(RecoveryError::NeedsAllStores)
        }
        None => Ok(()),
    }
}

/// Checks that enough stores answer and, if they are trusted, that they cover every known history.
fn check_stores(
    ClusterReport { nodes, stores }: &ClusterReport,
    state: &LedgerState,
    trusts_stores: bool,
    needs_all_stores: bool,
) -> Result<(), RecoveryError> {
    let (header, usable_count) = (&state.header, stores.records.len() + stores.empty_count);
    let has_valid_majority = stores.is_majority(stores.records.len());
    // A move that retired only a minority has not begun to use its destination.
    let is_move_relevant = !has_valid_majority || (needs_all_stores && !trusts_stores);
    let moved_record = stores
        .moved_records
        .iter()
        .max_by_key(|record| (record.successor_urls.is_some(), record.generation));
    if let Some(record) = moved_record.filter(|_| is_move_relevant) {
        return Err(record
            .successor_urls
            .clone()
            .map_or(SealCause::StoresMoved.into(), RecoveryError::StoresMovedTo));
    }
    if !stores.is_majority(usable_count) || !is_majority(stores.heads.len(), nodes.replica_count) {
        return Err(SealCause::StoresUnavailable.into());
    }
    let record_count = if trusts_stores { stores.records.len() } else { usable_count };
    if trusts_stores && !has_valid_majority {
        let is_empty = stores.is_majority(stores.empty_count);
        return Err(
            if is_empty { SealCause::StoresEmpty } else { SealCause::StoresUnavailable }.into()
        );
    }
    let lacks_record = !trusts_stores && record_count < stores.store_count;
    if needs_all_stores && (lacks_record || stores.heads.len() < nodes.replica_count.into()) {
        return Err(RecoveryError::NeedsAllStores);
    }
    let lost_epoch = stores.records.iter().filter_map(|record| record.lost_epoch).max();
    let are_stores_behind = match stores.records.iter().all(|record| record.is_format_1) {
        true => {
            let position =
                stores.records.iter().filter_map(|record| Some(record.mark?.mark.position)).max();
            let written_time_ms = stores.find_written_time_ms().unwrap_or(0);
            let covered_until_ms =
                header.covered_until_ms.max(written_time_ms + nodes.timing.get_answer_margin_ms());
            // Stores need not hold a mark from before their loss.
            let is_behind_log = header.accepted.position > position.unwrap_or_default()
                && lost_epoch <= Some(header.accepted.position.term.epoch);
            header.has_heads()
                || is_behind_log
                || nodes.lost_marks.iter().any(|lost| lost.wall_time_ms > covered_until_ms)
        }
        false => {
            // Intact heads let no history commit past an entry that another one has committed.
            let last_position = state.history.get_mark().map(|mark| mark.position);
            let is_overtaken = matches!(nodes.loss, Some(Loss::MissingEntry(position))
                if header.has_heads() && Some(position) <= last_position);
            let heads = Vec::from_iter(stores.list_heads().copied());
            is_overtaken || nodes.assess_heads(&heads) == HeadsAssessment::Behind
        }
    };
    // No head leaves the previous stores before the fill, so a destination without them went back.
    let lacks_heads = stores.inherited_record.is_some()
        && !is_majority(stores.list_heads().count(), nodes.replica_count);
    match trusts_stores && (are_stores_behind || lacks_heads || lost_epoch > Some(header.epoch)) {
        true => Err(SealCause::StoresRolledBack.into()),
        false => Ok(()),
    }
}

/// Returns a record with the highest ceiling that the stores, or an earlier restore, give each key.
fn collect_ceilings(report: &ClusterReport, state: &LedgerState) -> Record {
    let mut record = Record::default();
    record.merge_keys(state.list_absent_keys());
    let records = report.stores.records.iter().chain(&report.stores.old_records);
    for stored in records.filter(|_| !is_mutant!(IgnoresStoredCeilings)) {
        record.merge_keys(stored.keys.iter().cloned());
    }
    record
}

/// Returns for each key the leaf below which every unspent one is skipped.
fn compute_bounds(
    state: &LedgerState,
    record: &Record,
    is_restore: bool,
    time_skip: Option<&TimeSkip<'_>>,
) -> Vec<u64> {
    let bounds = state.list_keys().map(|(_, key)| {
        let stored_ceiling =
            record.find_ceiling(CeilingId::from_public_key(&key.identity.public_key));
        // Release 0.1.0 certified the trees up to a burst above its frontier (S10).
        let is_certified_ahead =
            state.header.is_provisional() && key.identity.params.lower().is_some();
        let margin = if is_certified_ahead { key.leaves.pacing.burst } else { 0 };
        let time_bound =
            time_skip.map(|time_skip| time_skip.compute_bound(key).saturating_add(margin));
        let bound = [stored_ceiling, time_bound, Some(key.leaves.ceiling)].into_iter().flatten();
        let bound = bound.fold(key.leaves.frontier, u64::max).min(key.leaves.capacity);
        if is_restore { key.round_restore_bound(bound) } else { bound }
    });
    bounds.collect()
}

/// Returns the histories whose leaves a restore skips. It has `skip_start_ms` if it skips by time.
fn compute_coverage(
    report @ ClusterReport { nodes, stores }: &ClusterReport,
    kept: &KeptHistory,
    request: &RestoreRequest,
    skip_start_ms: Option<u64>,
    has_divergence: bool,
) -> Coverage {
    let has_ceilings = skip_start_ms.is_none() || stores.records.len() == stores.store_count;
    let lineage = stores.complete_lineage();
    let highest_position =
        stores.find_highest_mark().max(lineage.find_proven_end()).filter(|_| has_ceilings);
    let written_time_ms = stores.find_written_time_ms().unwrap_or(0);
    let marked_count = stores.list_heads().filter(|head| head.mark.is_some()).count();
    let times_ms = match skip_start_ms {
        Some(start_ms) => Some((start_ms, compute_stop_time_ms(report, request))),
        None if stores.find_covered_position().is_some() => None,
        // Without the marks of a majority, the heads do not show when the lost history stopped.
        None if !is_majority(marked_count, nodes.replica_count)
            && kept.state.header.has_heads() =>
        {
            Some((kept.state.header.clock.wall_time_ms, nodes.wall_time_ms))
        }
        None => Some((kept.state.header.clock.wall_time_ms, written_time_ms)),
    };
    let margin_ms = nodes.timing.get_answer_margin_ms();
    let last_position = kept.get_last_mark().map(|mark| mark.position);
    let ends = last_position.zip(highest_position);
    let positions = ends.map(|(last, highest)| lineage.list_passed_ranges(last, highest));
    // Up to `highest_position`, the lineage shows which histories the ceilings cover, whatever their times.
    let ancestor = last_position.max(highest_position.filter(|_| skip_start_ms.is_none()));
    Coverage {
        positions: positions.unwrap_or_default(),
        answer_times_ms: times_ms
            .map(|(start_ms, end_ms)| (start_ms.saturating_sub(margin_ms), end_ms + margin_ms)),
        ancestor: ancestor.filter(|_| kept.state.header.has_heads() && !has_divergence),
    }
}

/// Returns the wall time up to which a skip by time covers the lost histories.
fn compute_stop_time_ms(
    ClusterReport { nodes, stores }: &ClusterReport,
    request: &RestoreRequest,
) -> u64 {
    let stop_time_ms = request.stopped_at_ms.unwrap_or(u64::MAX).min(nodes.wall_time_ms);
    stop_time_ms.max(stores.find_written_time_ms().unwrap_or(0))
}

/// Adds the keys of `state` to `record`, and returns the keys that only `record` has.
fn add_state_keys(record: &mut Record, state: &LedgerState, bounds: &[u64]) -> Vec<RecordedKey> {
    let mut own = Record::default();
    own.merge_keys(state.list_keys().map(|(key_index, key)| {
        let ceiling = bounds.get(key_index.0 as usize).copied().unwrap_or(key.leaves.ceiling);
        key.identity.to_recorded_key(ceiling)
    }));
    let absent_keys =
        record.keys.iter().filter(|key| own.find_ceiling(key.id).is_none()).cloned().collect();
    record.merge_keys(own.keys);
    absent_keys
}

fn list_losses(state: &LedgerState, bounds: &[u64]) -> Vec<KeyLoss> {
    let describe_loss = |((_, key), bound): ((_, &crate::state::Key), &u64)| KeyLoss {
        name: key.identity.name.to_string(),
        capacity: key.leaves.capacity,
        skipped: key.leaves.count_unspent_below(*bound),
        remaining_after: key.leaves.capacity - bound,
    };
    let mut losses: Vec<_> = state.list_keys().zip(bounds).map(describe_loss).collect();
    losses.sort_by(|first, second| first.name.cmp(&second.name));
    losses
}

fn check_key_losses(description: &RecoveryPlan, recovery: &Recovery) -> Result<(), RecoveryError> {
    let Some(accepted) = recovery.find_accepted_losses() else { return Ok(()) };
    let names = Vec::from_iter(description.list_key_losses().map(String::as_str));
    match names.iter().all(|name| accepted.iter().any(|other| other == name)) {
        true => Ok(()),
        false => Err(RecoveryError::UnacceptedKeyLoss(names.join(","))),
    }
}

/// Returns the cause for the log, and the command for the audit record.
fn describe_cause(
    recovery: &Recovery,
    description: &RecoveryPlan,
    are_stores_lost: bool,
    config: &ReplicaConfig,
) -> (EpochCause, &'static str) {
    match recovery {
        Recovery::Bootstrap { admin_token_hash } => {
            let key_fingerprint = config.key_encryption_key.get_fingerprint();
            (
                EpochCause::Bootstrap { admin_token_hash: *admin_token_hash, key_fingerprint },
                "bootstrap",
            )
        }
        Recovery::Upgrade { .. } => (EpochCause::NothingLost, "recover --nothing-lost"),
        Recovery::Refill(_) => (EpochCause::NothingLost, "cluster refill-stores --stores-lost"),
        Recovery::Restore { request, .. } => {
            let cause = EpochCause::Restored {
                receipt: description.receipt.clone().expect("a restore has a receipt"),
                new_admin_token_hash: request.new_admin_token_hash,
                voids_bindings: description.voids_bindings,
                are_stores_lost,
            };
            (
                cause,
                if are_stores_lost {
                    "recover --restored --stores-lost"
                } else {
                    "recover --restored"
                },
            )
        }
    }
}
