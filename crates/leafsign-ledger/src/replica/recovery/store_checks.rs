//! Whether a restore can rely on the stores' ceilings (H6, S7, G3, R1).

use leafsign_protocol::is_mutant;
use leafsign_protocol::operator::{RestoreRequest, StoresAssertion};

use super::generation::{check_no_hidden_marks, verify_continued_generation};
use super::lost_history::find_lost_mark;
use super::migration::lacks_accepted_mark;
use super::plan::{PlanInput, RecoveryError};
use super::report::{ClusterReport, HeadsAssessment, StoresReport};
use super::restore::LeafLimits;
use crate::consensus::is_majority;
use crate::replica::seal_cause::SealCause;
use crate::reservations::{
    RecordFormat, StoreMembership, StoreRecord, has_majority, list_member_urls,
};
use crate::state::{Key, SectorState};

/// Checks that a quorum of the records is of the latest generation, and covers every known history.
pub fn verify_stores(
    input: PlanInput<'_>,
    request: &RestoreRequest,
) -> Result<LeafLimits, RecoveryError> {
    let ClusterReport { nodes, stores } = input.report;
    if input.kept.state.header.is_provisional() {
        return Err(RecoveryError::DataIgnoresStores);
    }
    check_current_set(input.report)?;
    let has_majority = stores.has_quorum();
    // The generation of a minority is that of an interrupted recovery, or of stores that are lost.
    let generation = match has_majority {
        true => stores.get_generation(),
        false => input.kept.state.get_generation(),
    };
    let abandoned_generation = verify_continued_generation(input, request, generation)?;
    if !has_majority {
        let is_empty = stores.has_empty_majority();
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
    check_no_hidden_marks(input)?;
    if request.stores == StoresAssertion::Unstated {
        if stores.inherited_record.is_some() {
            return Err(RecoveryError::InterruptedMove);
        }
        if stores.loss.is_none() && !nodes.has_continuous_uptime {
            return Err(RecoveryError::NeedsStoresAssertion);
        }
        if !stores.has_every_record() {
            return Err(RecoveryError::NeedsEveryRecord);
        }
    }
    Ok(LeafLimits::from_verified_stores(input, abandoned_generation))
}

/// Checks that most stores and heads answer, and that no change has left these stores.
fn check_current_set(ClusterReport { nodes, stores }: &ClusterReport) -> Result<(), RecoveryError> {
    // A move of release 0.4.0 that has retired only a minority has not begun to use its destination.
    let retired = stores.moved_records.iter().filter(|_| !stores.has_quorum());
    let retired = retired.max_by_key(|record| (record.successor_urls.is_some(), record.set_number));
    if let Some(record) =
        stores.later_record.as_ref().filter(|_| !is_mutant!(IgnoresLaterGeneration)).or(retired)
    {
        let urls = record.find_successor_urls();
        return Err(urls.map_or(SealCause::StoresMoved.into(), RecoveryError::StoresMovedTo));
    }
    let has_answers = match &stores.membership {
        Some(membership) => has_majority(&membership.stores, |member| stores.has_answered(member)),
        None => stores.has_empty_majority(),
    };
    if let Some(StoreMembership { previous_stores, stores: members, .. }) = &stores.membership
        && has_majority(members, |member| stores.find_record(member).is_some())
        && !stores.has_quorum()
    {
        let are_stores_empty = has_majority(previous_stores, |member| stores.has_answered(member));
        return Err(RecoveryError::UnfinishedChange {
            urls: list_member_urls(previous_stores),
            are_stores_empty,
        });
    }
    match has_answers && is_majority(stores.heads.len(), nodes.slots.len()) {
        true => Ok(()),
        false => Err(SealCause::StoresUnavailable.into()),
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
    // A change neither moves a head nor ends before most of its destination has the ceilings.
    let is_unfilled =
        |set| has_majority(set, |it| stores.find_record(it).is_some_and(|it| !it.is_member()));
    let unfilled = stores.membership.as_ref().filter(|it| it.list_sets().any(is_unfilled));
    let lacks_heads = (unfilled.is_some() || stores.inherited_record.is_some())
        && !is_majority(heads.len(), nodes.slots.len());
    are_heads_behind
        || lacks_heads
        || unfilled.is_some_and(|membership| !membership.is_joint())
        || lacks_time_skip
        || find_lost_mark(input).is_some_and(|mark| mark.epoch().get_generation() == generation)
        || (header.epoch.get_generation() == generation && lacks_accepted_write(input, stores))
}

/// Returns whether the records lack a ceiling or sectors that a majority of them has held.
fn lacks_accepted_write(input: PlanInput<'_>, stores: &StoresReport) -> bool {
    let (state, mut merged) = (&input.kept.state, StoreRecord::default());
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
