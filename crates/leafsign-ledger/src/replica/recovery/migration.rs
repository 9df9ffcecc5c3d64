//! Whether intact disks below cluster version 4 can go on, and what their migration skips (M2, M4).

use leafsign_protocol::operator::{KeyLoss, RecoveryPlan};
use leafsign_protocol::{Appended, ReplicaId};

use super::lost_history::find_lost_mark;
use super::missing_keys::{create_freeze, list_seed_sharing_keys};
use super::plan::{Draft, MigrationRequest, Plan, PlanInput, RecoveryError, SECTORS_VERSION};
use super::report::{ClusterReport, HeadsAssessment};
use super::restore::{check_key_losses, check_replicas, check_restorable};
use crate::consensus::is_majority;
use crate::replica::seal_cause::SealCause;
use crate::reservations::{StoreMembership, StoreRecord, compute_store_ids};
use crate::state::{CeilingId, Decision, EpochCause, Key};

/// Returns the epoch that continues the whole log, at a cluster version that this release runs.
pub fn plan_migration(
    input: PlanInput<'_>,
    request: &MigrationRequest,
) -> Result<Plan, RecoveryError> {
    let (state, stores) = (&input.kept.state, &input.report.stores);
    check_restorable(input)?;
    check_replicas(input, &request.abandoned_replicas)?;
    let membership = choose_membership(input)?;
    check_log(input)?;

    let mut record =
        StoreRecord { resumed_epoch: Some(state.header.epoch), ..StoreRecord::default() };
    record.merge_keys(state.list_absent_keys());
    for stored in stores.list_own_records() {
        record.merge_keys(stored.keys.iter().cloned());
    }
    let bounds = compute_bounds(input, &record);
    let create_recorded_key = |(index, key): (usize, &Key)| {
        key.identity.to_recorded_key(bounds.get(index).copied().unwrap_or(key.leaves.ceiling))
    };
    record.merge_keys(state.keys.iter().map(|key| &**key).enumerate().map(create_recorded_key));

    let frozen_keys = list_seed_sharing_keys(state, &[]);
    let freezes = frozen_keys.iter().map(|key_index| create_freeze(state, *key_index));
    let is_configured = |url: &String| input.config.get_store_layout().has_record_store(url);
    let mut draft = Draft {
        decisions: freezes.map(|change| Decision::Change(Box::new(change))).collect(),
        needs_all_stores: !request.former_stores.destroyed_urls.iter().any(is_configured),
        record,
        membership,
        ..Draft::new(input, EpochCause::NothingLost, "recover --nothing-lost", SECTORS_VERSION)
    };
    let names = frozen_keys.iter().map(|key_index| &state.get_key(*key_index).identity.name);
    draft.description = RecoveryPlan {
        losses: list_losses(input, &bounds),
        frozen_keys: Appended(names.map(ToString::to_string).collect()),
        ..draft.description
    };
    draft.bounds = bounds;
    check_key_losses(&draft.description, &request.accepted_key_losses)?;
    draft.into_plan(input)
}

/// Checks that the configured stores are this history's, and returns the membership for their records.
fn choose_membership(input: PlanInput<'_>) -> Result<StoreMembership, RecoveryError> {
    let (state, stores) = (&input.kept.state, &input.report.stores);
    let urls = &input.config.reservation_stores;
    let (store_ids, has_records) = (compute_store_ids(urls), stores.has_quorum());
    if (has_records && stores.moved_records.is_empty()) || state.header.is_provisional() {
        return Ok(stores.get_membership(urls));
    }
    // No earlier release finishes its move now. The fence stops both sets, so either can go on.
    let is_in_move = match state.stores.placement.as_deref() {
        Some(placement) => {
            let layouts = [&placement.layout, placement.get_final_layout()];
            placement.pending_move.is_some()
                && layouts.iter().any(|it| compute_store_ids(&it.record_urls) == store_ids)
        }
        None => state.stores.destination_ids == store_ids,
    };
    if is_in_move {
        // It exceeds the number of every record, so the claim replaces them all.
        return Ok(StoreMembership::from_set_number(input.epoch.number, urls));
    }
    Err(match stores.moved_records.first().map(|record| record.find_successor_urls()) {
        Some(Some(urls)) => RecoveryError::StoresMovedTo(urls),
        Some(None) => SealCause::StoresMoved.into(),
        None if stores.has_empty_majority() => SealCause::StoresEmpty.into(),
        None => SealCause::StoresUnavailable.into(),
    })
}

/// Checks that the log holds every entry that an earlier release can have answered.
fn check_log(input: PlanInput<'_>) -> Result<(), RecoveryError> {
    let (ClusterReport { nodes, stores }, state) = (input.report, &input.kept.state);
    let header = &state.header;
    if header.is_provisional() && stores.find_written_time_ms().is_some() {
        return Err(RecoveryError::DataIgnoresStores);
    }
    if find_lost_mark(input).is_some() {
        return Err(SealCause::StoresRolledBack.into());
    }
    if let Some(loss) = header.seal.map(Into::into).or(stores.loss).or(nodes.loss) {
        return Err(SealCause::RolledBack(loss).into());
    }
    if header.has_heads() {
        // A quorum of these heads holds each commit, and the log passes them all.
        let heads = &stores.named.heads;
        let has_mark = |id: ReplicaId| heads.iter().any(|it| it.id == id && it.mark.is_some());
        if !state.members.has_quorum(has_mark) {
            return Err(SealCause::StoresEmpty.into());
        }
        return match nodes.assess_heads(heads) {
            HeadsAssessment::Behind => Err(SealCause::StoresRolledBack.into()),
            _ => Ok(()),
        };
    }
    // Without heads, only the disks hold the commits.
    let (eligible_count, replica_count) = (nodes.count_eligible_disks(), nodes.slots.len() as u8);
    if !is_majority(eligible_count, replica_count) {
        let eligible_count = eligible_count as u8;
        return Err(SealCause::TooFewDisks { eligible_count, replica_count }.into());
    }
    match lacks_accepted_mark(input) {
        true => Err(SealCause::StoresRolledBack.into()),
        false => Ok(()),
    }
}

/// Returns whether the records lack a mark that data without heads has seen accepted.
pub fn lacks_accepted_mark(input: PlanInput<'_>) -> bool {
    let (header, records) = (&input.kept.state.header, input.report.stores.list_own_records());
    let recorded_position = records.filter_map(|it| Some(it.mark?.mark.position)).max();
    // Stores need not hold a mark from before their loss.
    let accepted = header.accepted.position;
    header.stores_lost_epoch <= Some(accepted.term.epoch)
        && accepted > recorded_position.unwrap_or_default()
}

/// Returns for each key the leaf below which every unspent one is skipped.
///
/// With heads the stores prove that no entry is lost, so nothing is. Release 0.2.0 committed without a
/// write to the stores, so a snapshot of it can have used the reserve. Release 0.1.0 has no ceilings.
fn compute_bounds(input: PlanInput<'_>, record: &StoreRecord) -> Vec<u64> {
    let state = &input.kept.state;
    let keys = state.keys.iter().filter(|_| !state.header.has_heads());
    let bounds = keys.map(|key| {
        let stored = record.find_ceiling(CeilingId::from_public_key(&key.identity.public_key));
        let ceiling = stored.unwrap_or(0).max(key.leaves.ceiling);
        ceiling.max(key.leaves.frontier).min(key.leaves.capacity)
    });
    bounds.collect()
}

fn list_losses(input: PlanInput<'_>, bounds: &[u64]) -> Vec<KeyLoss> {
    let losses = input.kept.state.keys.iter().zip(bounds).map(|(key, bound)| KeyLoss {
        name: key.identity.name.to_string(),
        capacity: key.leaves.capacity,
        skipped: key.leaves.count_unspent_below(*bound),
        remaining_after: key.leaves.capacity - bound,
    });
    let mut losses = Vec::from_iter(losses);
    losses.sort_by(|first, second| first.name.cmp(&second.name));
    losses
}
