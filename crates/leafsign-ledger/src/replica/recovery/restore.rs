//! Which leaves a restore skips, on intact stores or in a new generation (H6, G2, G3).

use std::collections::BTreeSet;
use std::sync::Arc;

use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::operator::{KeyLoss, OperatorId, RecoveryPlan, RestoreRequest};
use leafsign_protocol::{Appended, LogPosition, Slot, TokenHash, is_mutant};

use super::lost_history::{
    collect_commit_gaps, create_missing_seal, find_lost_mark, find_unread_stores,
};
use super::missing_keys::{
    create_freeze, format_missing_keys, list_receipt_keys, list_seed_sharing_keys,
    record_absent_seeds,
};
use super::plan::{Draft, Plan, PlanInput, RecoveryError, SECTORS_VERSION};
use super::restrictions::list_restrictions;
use crate::replica::seal_cause::SealCause;
use crate::reservations::{
    CommitGap, CommitGaps, MembershipRevision, RecordedGaps, RecordedKey, StoreCommandState,
    StoreMembership, StoreRecord, compute_store_ids,
};
use crate::state::{
    ADMIN_TEAM_ID, AdminEvent, CeilingId, Change, Decision, EpochCause, Key, KeyIndex, Restore,
    SectorState, TokenLogin,
};

/// The first cluster version whose state keeps the evidence of a rollback across restores.
const EVIDENCE_VERSION: u32 = 6;

/// A plan must fit into one frame. With more keys, the command reads their IDs from a checkpoint.
const MAX_PLANNED_RECEIPT_KEY_COUNT: usize = 10_000;

/// Shows that no other history uses a leaf of the epoch's generation at or above these ceilings.
/// Only the checks of the stores, and those of a new generation, construct it.
pub struct LeafLimits {
    /// The highest ceiling that is known for each key, the sectors that the restore may adopt, and the
    /// abandoned generation.
    record: StoreRecord,
    membership: StoreMembership,
    starts_generation: bool,
    /// See [`RecoveryState::covered_position`](crate::state::RecoveryState::covered_position).
    covered_position: Option<LogPosition>,
}

/// What a restore does to one key.
struct KeySkip<'a> {
    key: &'a Key,
    sectors: SectorState,
    /// Every unspent leaf below it is skipped.
    bound: u64,
}

impl KeySkip<'_> {
    fn count_remaining(&self, generation: u8) -> u64 {
        self.sectors.get_sector(self.key.identity.params, generation).end.saturating_sub(self.bound)
    }

    fn is_held(&self, generation: u8) -> bool {
        (1..=self.key.policy.held_leaves).contains(&self.count_remaining(generation))
    }
}

impl LeafLimits {
    pub(super) fn from_verified_stores(input: PlanInput<'_>, abandoned_generation: u8) -> Self {
        let (stores, generation) = (&input.report.stores, input.epoch.get_generation());
        let mut record = collect_keys(input, &stores.records);
        record.abandoned_generation = abandoned_generation;
        let membership = stores.membership.clone().expect("a quorum of the records is valid");
        // Sectors that an earlier generation wrote may never have been accepted.
        for key in record.keys.iter_mut() {
            key.sectors.take_if(|recorded| recorded.epoch.get_generation() < generation);
        }
        Self {
            record,
            membership,
            starts_generation: false,
            covered_position: stores
                .find_covered_position(input.report.nodes.slots.len(), &input.kept.state.members),
        }
    }

    /// The stores' ceilings still count, since an earlier release can have passed a key's first sector.
    pub(super) fn from_new_generation(input: PlanInput<'_>) -> Self {
        let mut record = collect_keys(input, &input.report.stores.own_records);
        // It enrols every store. The number exceeds those of all earlier epochs, also in format 2.
        let (epoch, urls) = (input.epoch, &input.config.reservation_stores);
        let nonce = (epoch.number ^ u64::from(epoch.nonce).reverse_bits()).max(1);
        let membership = StoreMembership::new(
            MembershipRevision { epoch, set_number: epoch.number },
            urls,
            nonce,
        );
        record.keys.iter_mut().for_each(|key| key.sectors = None);
        Self { record, membership, starts_generation: true, covered_position: None }
    }

    /// Returns a later generation that the restore abandons, unless the data has done so.
    fn find_abandoned_generation(&self, input: PlanInput<'_>) -> Option<u8> {
        let known = input.kept.state.header.abandoned_generation.max(input.epoch.get_generation());
        Some(self.record.abandoned_generation).filter(|generation| *generation > known)
    }

    fn compute_skip<'a>(&self, input: PlanInput<'_>, key: &'a Key) -> KeySkip<'a> {
        let (generation, params) = (input.epoch.get_generation(), key.identity.params);
        let stored = self.record.find_key(CeilingId::from_public_key(&key.identity.public_key));
        let recorded = stored.and_then(|stored| stored.sectors).map(|recorded| recorded.sectors);
        let sectors = match recorded.filter(|_| !is_mutant!(RestoreChoosesSectorsAgain)) {
            _ if key.sectors.is_accepted() => key.sectors,
            Some(sectors) if generation == 0 => SectorState::Placed(sectors),
            // A later generation writes only accepted sectors. Its own data has given this key up.
            Some(sectors) if input.kept.state.get_generation() == 0 => {
                SectorState::Accepted(sectors)
            }
            _ => SectorState::Unplaced,
        };
        let omits_sector = match self.starts_generation {
            true => is_mutant!(RecoversWithoutSkip),
            false => is_mutant!(RestoreOmitsSectorStart),
        };
        // The ceiling of an import with another lower height does not bound this key's top leaves (G4).
        let has_other_import = matches!((sectors, recorded),
            (SectorState::Accepted(own), Some(recorded)) if own.has_other_lower_height(&recorded));
        let start = match sectors.get_sector(params, generation) {
            _ if omits_sector => 0,
            sector if has_other_import => sector.end,
            sector => sector.start,
        };
        let ceiling = stored.map_or(0, |stored| stored.ceiling).max(key.leaves.ceiling);
        KeySkip {
            key,
            sectors,
            bound: key.round_restore_bound(start.max(ceiling).max(key.leaves.frontier)),
        }
    }
}

/// Returns a record with the keys of `records`, and with those that earlier restores have given up.
fn collect_keys(input: PlanInput<'_>, records: &[Arc<StoreRecord>]) -> StoreRecord {
    let mut record = StoreRecord::default();
    record.merge_keys(input.kept.state.list_absent_keys());
    // An earlier release can have signed on a former store.
    let records = records.iter().chain(&input.report.stores.named.records);
    for stored in records.filter(|_| !is_mutant!(IgnoresStoredCeilings)) {
        record.merge_keys(stored.keys.iter().cloned());
    }
    record
}

/// Checks what every restore needs: data, and replicas that all run this release.
pub fn check_restorable(input: PlanInput<'_>) -> Result<(), RecoveryError> {
    if input.kept.state.header.origin.is_none() {
        return Err(SealCause::NoHistory.into());
    }
    match input.report.nodes.common_version >= SECTORS_VERSION {
        true => Ok(()),
        false => Err(RecoveryError::EarlierRelease),
    }
}

pub fn plan_restore(
    input: PlanInput<'_>,
    mut limits: LeafLimits,
    request: &RestoreRequest,
    certificate: &OperatorId,
    is_dry_run: bool,
) -> Result<Plan, RecoveryError> {
    check_replicas(input, &request.abandoned_replicas.0)?;
    let (state, epoch) = (&input.kept.state, input.epoch);
    let skips = Vec::from_iter(state.keys.iter().map(|key| limits.compute_skip(input, key)));
    let kept_keys = Vec::from_iter(skips.iter().map(|skip| {
        // A later plan of this epoch can adopt other sectors, so its claim writes only accepted ones.
        let sectors = if skip.sectors.is_accepted() { skip.sectors } else { SectorState::Unplaced };
        sectors.to_recorded_key(skip.key, skip.bound, epoch)
    }));
    let kept_ids = BTreeSet::from_iter(kept_keys.iter().map(|key| key.id));
    let is_known = |id| kept_ids.contains(&id) || limits.record.find_key(id).is_some();
    let receipt_keys = list_receipt_keys(&request.receipt_keys.0, is_known);
    limits.record.merge_keys(receipt_keys.values().cloned());
    let absent_keys =
        Vec::from_iter(limits.record.keys.iter().filter(|it| !kept_ids.contains(&it.id)));
    let is_missing = |key: &&RecordedKey| !state.absent_ceilings.contains_key(&key.id);
    let mut missing_keys = Vec::from_iter(absent_keys.iter().copied().filter(is_missing).cloned());
    let frozen_keys = list_seed_sharing_keys(state, &missing_keys);
    // The command names those of its receipts, and asks for their acceptance.
    missing_keys.retain(|key| !receipt_keys.contains_key(&key.id));
    let mut changes = list_restrictions(state, &limits.record, &input.kept.dropped_changes);
    let dropped =
        input.kept.describe_dropped_entries(&changes, |id| limits.record.find_key(id).is_some());
    changes.extend(frozen_keys.iter().map(|key_index| create_freeze(state, *key_index)));
    if request.new_admin_token_hash.is_some() {
        super::admin_rules::add_rule_deletions(state, &mut changes);
    }

    let (lost_mark, voids_bindings) = (find_lost_mark(input), !state.header.has_heads());
    let cause = EpochCause::Restored(Restore {
        new_admin_token_hash: request.new_admin_token_hash,
        voided_leaves: input.kept.voided_leaves.clone(),
        sectors: skips.iter().map(|skip| skip.sectors).collect(),
        absent_sectors: absent_keys.iter().filter_map(|key| Some((key.id, key.sectors?))).collect(),
        lost_mark,
        controls: (limits.record.keys.iter())
            .filter_map(|key| Some((key.id, *key.controls.as_deref()?)))
            .collect(),
        absent_retired_names: (absent_keys.iter())
            .filter(|key| key.controls.as_ref().is_some_and(|controls| controls.is_retired))
            .map(|key| key.name.clone())
            .collect(),
    });
    let abandoned_generation = limits.find_abandoned_generation(input);
    let action = match (limits.starts_generation, abandoned_generation) {
        (true, _) => {
            format!("recover --restored --stores-lost --generation {}", epoch.get_generation())
        }
        (false, Some(generation)) => {
            format!("recover --restored, which abandons generation {generation}")
        }
        (false, None) => "recover --restored".into(),
    };
    let min_version = abandoned_generation.map_or(SECTORS_VERSION, |generation| {
        Decision::AbandonGeneration(generation).get_min_version()
    });
    if input.report.nodes.common_version < min_version {
        return Err(RecoveryError::EarlierRelease);
    }
    let gaps = RecordedGaps {
        confirmed: collect_commit_gaps(input).select_generation(epoch.get_generation()),
        claimed: limits.covered_position.map(|position| CommitGap::from_restore(position, epoch)),
    };
    let mut logged_gaps = CommitGaps::default();
    logged_gaps.add_gaps(gaps.list_gaps(Some(epoch)));
    let unread_stores = find_unread_stores(input);
    // A state below that version would drop it.
    let has_evidence = !gaps.confirmed.is_empty()
        || unread_stores.as_ref().is_some_and(|stores| !stores.get_stores().is_empty())
        || !receipt_keys.is_empty();
    let evidence = unread_stores.map(|stores| Decision::SetUnreadStores(stores.into()));
    let evidence = evidence.into_iter().chain([Decision::SetCommitGaps(logged_gaps)]);
    let evidence_version = match has_evidence {
        true => EVIDENCE_VERSION.min(input.report.nodes.common_version),
        false => 0,
    };
    let version = state.header.cluster_version.max(min_version).max(evidence_version);
    let mut draft = Draft {
        bounds: skips.iter().map(|skip| skip.bound).collect(),
        absent_ceilings: absent_keys.iter().map(|key| (key.id, key.ceiling)).collect(),
        seal: create_missing_seal(input),
        decisions: list_later_decisions(input, &limits, request, certificate, changes),
        creates_records: limits.starts_generation,
        needs_all_stores: false,
        membership: limits.membership,
        ..Draft::new(input, cause, &action, version)
    };
    draft.decisions.extend(record_absent_seeds(&absent_keys, version));
    draft.decisions.extend(evidence.filter(|it| it.get_min_version() <= version));
    let planned_keys = match skips.len() + absent_keys.len() <= MAX_PLANNED_RECEIPT_KEY_COUNT {
        true => state.list_receipt_keys(absent_keys.iter().copied().cloned()),
        false => Vec::new(),
    };
    draft.record = StoreRecord { pending_restore: Some(epoch), lost_mark, gaps, ..limits.record };
    draft.record.merge_keys(kept_keys);

    let list_names = |key_indexes: &[KeyIndex]| {
        Appended(
            key_indexes.iter().map(|it| state.get_key(*it).identity.name.to_string()).collect(),
        )
    };
    let lacks_sectors =
        |skip: &&KeySkip<'_>| epoch.get_generation() > 0 && !skip.sectors.is_accepted();
    draft.description = RecoveryPlan {
        is_restore: Appended(true),
        origin: Appended(state.header.origin),
        receipt_keys: Appended(planned_keys),
        store_ids: Appended(compute_store_ids(&input.config.reservation_stores)),
        held_keys: Appended(
            (skips.iter().filter(|skip| skip.is_held(epoch.get_generation())))
                .map(|skip| skip.key.identity.name.to_string())
                .collect(),
        ),
        voids_bindings,
        dropped: Appended(dropped),
        losses: list_losses(&skips, epoch.get_generation()),
        missing_keys: Appended(format_missing_keys(state, &missing_keys)),
        frozen_keys: list_names(&frozen_keys),
        suspect_keys: match &draft.seal {
            Some(Decision::Seal { suspect_keys, .. }) => list_names(suspect_keys),
            _ => Appended::default(),
        },
        keys_without_sectors: Appended(
            skips.iter().filter(lacks_sectors).map(|it| it.key.identity.name.to_string()).collect(),
        ),
        ..draft.description
    };
    if !is_dry_run {
        check_key_losses(&draft.description, &request.accepted_key_losses.0)?;
    }
    draft.into_plan(input)
}

/// Every replica discards its history after a restore, so each must have shown its log or be given up.
pub fn check_replicas(
    input: PlanInput<'_>,
    abandoned_names: &[String],
) -> Result<(), RecoveryError> {
    let nodes = &input.report.nodes;
    if let Some(slot) = nodes.higher_replica {
        return Err(RecoveryError::HigherLog(slot));
    }
    let is_missing = |slot: &Slot| nodes.participants.iter().all(|report| report.id.slot != *slot);
    let slots = nodes.slots.iter().filter(is_missing);
    let check_abandoned = |slots: &[Slot]| {
        let names = Vec::from_iter(slots.iter().map(Slot::to_string));
        match names.iter().all(|name| abandoned_names.contains(name)) {
            true => Ok(()),
            false => Err(names.join(",")),
        }
    };
    check_abandoned(&Vec::from_iter(slots)).map_err(RecoveryError::MissingReplicas)?;
    check_abandoned(&nodes.forked_replicas).map_err(RecoveryError::UndecidedFork)
}

/// Returns the decisions that follow the start of the epoch.
fn list_later_decisions(
    input: PlanInput<'_>,
    limits: &LeafLimits,
    request: &RestoreRequest,
    certificate: &OperatorId,
    changes: Vec<Change>,
) -> Vec<Decision> {
    let state = &input.kept.state;
    let commands =
        StoreCommandState { unretired_urls: list_former_stores(input), ..*state.stores.commands };
    let mut decisions = vec![
        Decision::SetCoveredPosition(limits.covered_position),
        Decision::SetStoreCommands(Box::new(commands)),
    ];
    decisions.extend(limits.find_abandoned_generation(input).map(Decision::AbandonGeneration));
    if let Some(token_hash) = request.new_admin_token_hash {
        decisions.extend(bind_admin_token(token_hash, certificate.clone()));
    }
    decisions.extend(changes.into_iter().map(|change| Decision::Change(Box::new(change))));
    decisions
}

/// Returns the stores that an earlier release has left unfenced. They can harm only generation 0.
fn list_former_stores(PlanInput { report, kept, epoch, config }: PlanInput<'_>) -> Vec<String> {
    if epoch.get_generation() > 0 {
        return Vec::new();
    }
    let (layout, records) = (config.get_store_layout(), report.stores.records.iter());
    let recorded_urls = records.flat_map(|record| record.list_former_urls());
    let mut urls = BTreeSet::from_iter(recorded_urls.filter(|url| !layout.has_record_store(url)));
    urls.extend(&kept.state.stores.commands.unretired_urls);
    urls.into_iter().cloned().collect()
}

/// Gives the token of [`Restore::new_admin_token_hash`] its `certificate`.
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

fn list_losses(skips: &[KeySkip<'_>], generation: u8) -> Vec<KeyLoss> {
    let describe_loss = |skip: &KeySkip<'_>| KeyLoss {
        name: skip.key.identity.name.to_string(),
        capacity: skip.key.leaves.capacity,
        skipped: skip.key.leaves.count_unspent_below(skip.bound),
        remaining_after: skip.count_remaining(generation),
    };
    let mut losses = Vec::from_iter(skips.iter().map(describe_loss));
    losses.sort_by(|first, second| first.name.cmp(&second.name));
    losses
}

pub fn check_key_losses(
    description: &RecoveryPlan,
    accepted: &[String],
) -> Result<(), RecoveryError> {
    let names = Vec::from_iter(description.list_key_losses().map(String::as_str));
    let accepted = BTreeSet::from_iter(accepted.iter().map(String::as_str));
    match names.iter().all(|name| accepted.contains(name)) {
        true => Ok(()),
        false => Err(RecoveryError::UnacceptedKeyLoss(names.join(","))),
    }
}
