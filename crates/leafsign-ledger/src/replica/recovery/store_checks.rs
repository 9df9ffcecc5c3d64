//! Whether a restore can rely on the stores' ceilings (H6, S7, G3, R1).

use leafsign_protocol::is_mutant;
use leafsign_protocol::operator::StoresAssertion;

use super::generation::{ShownGeneration, find_highest_generation};
use super::lost_history::find_lost_mark;
use super::migration::lacks_accepted_mark;
use super::plan::{PlanInput, RecoveryError};
use super::report::{ClusterReport, HeadsAssessment, StoresReport};
use super::restore::LeafLimits;
use crate::consensus::is_majority;
use crate::replica::seal_cause::SealCause;
use crate::reservations::{Record, RecordFormat};
use crate::state::{Key, SectorState};

/// Checks that a majority of the records is of the latest generation, and covers every known history.
pub fn verify_stores(
    input: PlanInput<'_>,
    assertion: StoresAssertion,
) -> Result<LeafLimits, RecoveryError> {
    let ClusterReport { nodes, stores } = input.report;
    if input.kept.state.header.is_provisional() {
        return Err(RecoveryError::DataIgnoresStores);
    }
    check_current_set(input.report)?;
    let ShownGeneration { generation: shown, source_name, .. } = find_highest_generation(input);
    let has_majority = stores.is_majority(stores.records.len());
    // The generation of a minority is that of an interrupted recovery, or of stores that are lost.
    let generation = match has_majority {
        true => stores.get_generation(),
        false => input.kept.state.get_generation(),
    };
    if shown > generation && !is_mutant!(RestoresOnEarlierGeneration) {
        return Err(RecoveryError::LaterGeneration { shown, source_name });
    }
    if !has_majority {
        let is_empty = stores.is_majority(stores.empty_count);
        let cause = if is_empty { SealCause::StoresEmpty } else { SealCause::StoresUnavailable };
        return Err(cause.into());
    }
    // Another cold start can have replaced the records between the choice of the epoch and its claim.
    if input.epoch.get_generation() != generation {
        return Err(SealCause::StoresUnavailable.into());
    }
    if has_stores_rollback(input) {
        return Err(SealCause::StoresRolledBack.into());
    }
    if assertion == StoresAssertion::Unstated {
        if stores.inherited_record.is_some() {
            return Err(RecoveryError::InterruptedMove);
        }
        if stores.loss.is_none() && !nodes.has_continuous_uptime {
            return Err(RecoveryError::NeedsStoresAssertion);
        }
        if stores.records.len() < stores.store_count {
            return Err(RecoveryError::NeedsEveryRecord);
        }
    }
    Ok(LeafLimits::from_verified_stores(input))
}

/// Checks that most stores and heads answer, and that no move has left these stores.
fn check_current_set(ClusterReport { nodes, stores }: &ClusterReport) -> Result<(), RecoveryError> {
    let describe_move = |record: &Record| {
        let urls = record.successor_urls.clone();
        urls.map_or(SealCause::StoresMoved.into(), RecoveryError::StoresMovedTo)
    };
    // A move that has retired only a minority has not begun to use its destination.
    let moved_record = (stores.moved_records.iter())
        .max_by_key(|record| (record.successor_urls.is_some(), record.set_number));
    if let Some(record) = moved_record.filter(|_| !stores.is_majority(stores.records.len())) {
        return Err(describe_move(record));
    }
    if !stores.is_majority(stores.records.len() + stores.empty_count)
        || !is_majority(stores.heads.len(), nodes.slots.len())
    {
        return Err(SealCause::StoresUnavailable.into());
    }
    match &stores.latest_record {
        Some(latest)
            if stores.set_number.is_some_and(|set_number| set_number < latest.set_number)
                && !is_mutant!(IgnoresLaterGeneration)
                && !is_mutant!(SkipsRetirement) =>
        {
            Err(describe_move(latest))
        }
        _ => Ok(()),
    }
}

/// Returns whether the stores lack something that their generation has committed. Other generations
/// prove nothing, since they have other leaves.
fn has_stores_rollback(input: PlanInput<'_>) -> bool {
    let (ClusterReport { nodes, stores }, header) = (input.report, &input.kept.state.header);
    let generation = stores.get_generation();
    let heads = Vec::from_iter(stores.list_heads().copied());
    let are_heads_behind = match stores.records.iter().all(|it| it.format == RecordFormat::V1) {
        true => header.has_heads() || lacks_accepted_mark(input),
        false => {
            nodes.highest_commit.is_some_and(|it| it.term.epoch.get_generation() == generation)
                && nodes.assess_heads(&heads) == HeadsAssessment::Behind
        }
    };
    let lacks_time_skip =
        generation == 0 && stores.records.iter().any(|it| it.lost_epoch > Some(header.epoch));
    // No head leaves the previous stores before the fill, so a destination without them went back.
    let lacks_heads =
        stores.inherited_record.is_some() && !is_majority(heads.len(), nodes.slots.len());
    are_heads_behind
        || lacks_heads
        || lacks_time_skip
        || find_lost_mark(input).is_some_and(|mark| mark.epoch().get_generation() == generation)
        || (header.epoch.get_generation() == generation && lacks_accepted_write(input, stores))
}

/// Returns whether the records lack a ceiling or sectors that a majority of them has held.
fn lacks_accepted_write(input: PlanInput<'_>, stores: &StoresReport) -> bool {
    let (state, mut merged) = (&input.kept.state, Record::default());
    stores.records.iter().for_each(|record| _ = merged.merge_keys(record.keys.iter().cloned()));
    // A skip can set a ceiling that no majority holds until the epoch's first leader has written it.
    let has_skips =
        stores.records.iter().all(|it| it.owner == state.header.epoch && !it.is_only_claimed());
    let is_behind = |key: &Key| {
        let expected = key.to_recorded_key(state.header.epoch);
        let stored = merged.find_key(expected.id);
        let is_held = has_skips || key.leaves.ceiling > key.leaves.frontier;
        let later_sectors =
            stored.and_then(|it| it.sectors).filter(|it| it.epoch > state.header.epoch);
        (is_held && stored.map_or(0, |it| it.ceiling) < expected.ceiling)
            || matches!((key.sectors, later_sectors),
                (SectorState::Accepted(sectors), Some(later)) 
                    if later.sectors != sectors && !sectors.has_other_lower_height(&later.sectors))
    };
    state.list_keys().any(|(_, key)| is_behind(key)) && !is_mutant!(IgnoresLowCeilings)
}
