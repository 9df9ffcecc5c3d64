//! A recovery without the stores, which starts a generation (G2).
//!
//! The operator asserts that its number is new. These checks refuse a number that is known to be used.

use leafsign_protocol::{Epoch, MAX_GENERATION, is_mutant};

use super::plan::{PlanInput, RecoveryError};
use super::report::ClusterReport;
use super::restore::LeafLimits;
use crate::consensus::is_majority;
use crate::replica::seal_cause::SealCause;
use crate::reservations::StoreRecord;

/// The highest generation of some evidence.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct ShownGeneration {
    pub generation: u8,
    /// False if only a recovery's claim shows it, so that it has used no leaf.
    pub has_started: bool,
    pub source_name: &'static str,
}

/// Checks that `generation` is unused, and that enough stores can take its record.
pub fn verify_new_generation(
    input: PlanInput<'_>,
    generation: u8,
) -> Result<LeafLimits, RecoveryError> {
    let ClusterReport { nodes, stores } = input.report;
    if !(1..=MAX_GENERATION).contains(&generation) {
        return Err(RecoveryError::InvalidGeneration(generation));
    }
    let ShownGeneration { generation: shown, has_started, source_name } =
        find_highest_generation(input);
    let min_generation = shown + u8::from(has_started);
    if generation < min_generation && !(is_mutant!(RepeatsGeneration) && generation == shown) {
        let requested = generation;
        return Err(RecoveryError::UsedGeneration {
            requested,
            shown,
            source_name,
            min_generation,
        });
    }
    let usable_count = stores.records.len() + stores.moved_records.len() + stores.empty_ids.len();
    if !stores.is_majority(usable_count) || !is_majority(stores.heads.len(), nodes.slots.len()) {
        return Err(SealCause::StoresUnavailable.into());
    }
    Ok(LeafLimits::from_new_generation(input))
}

/// Returns the latest generation that the data, a connected node or a configured store shows.
pub fn find_highest_generation(input: PlanInput<'_>) -> ShownGeneration {
    let ClusterReport { nodes, stores } = input.report;
    let describe_epoch = |source_name, has_started| {
        move |epoch: Epoch| ShownGeneration {
            generation: epoch.get_generation(),
            has_started,
            source_name,
        }
    };
    // A copy of a claim, or the claim of another set, may belong to a recovery that went on there.
    let is_own_claim = |record: &StoreRecord| {
        record.pending_restore.is_some()
            && record.set_number == record.owner.number
            && stores.records.iter().any(|valid| std::ptr::eq(&**valid, record))
    };
    let records = stores.own_records.iter();
    let records = records.map(|it| describe_epoch("a store's record", !is_own_claim(it))(it.owner));
    let marks = stores.list_heads().filter_map(|head| Some(head.mark?.epoch()));
    let votes = stores.list_heads().map(|head| head.vote.term.epoch);
    let positions = nodes.participants.iter().filter_map(|it| it.last).chain(nodes.highest_commit);
    let node_epochs = positions.map(|it| it.term.epoch).chain(nodes.observed.last_restore);
    records
        .chain(marks.map(describe_epoch("a head", true)))
        .chain(votes.map(describe_epoch("a head", false)))
        .chain(node_epochs.map(describe_epoch("a node", true)))
        .chain([describe_epoch("a node", false)(nodes.observed.highest_epoch)])
        .fold(describe_epoch("the data", true)(input.kept.state.header.epoch), Ord::max)
}
