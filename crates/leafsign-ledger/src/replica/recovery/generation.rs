//! Which generation a recovery may start or continue (G2, G3, G5).
//!
//! The operator asserts that a new number is unused. These checks refuse one that is known to be used.

use leafsign_protocol::operator::{RestoreRequest, StoresAssertion};
use leafsign_protocol::{Epoch, MAX_GENERATION, is_mutant};

use super::plan::{PlanInput, RecoveryError};
use super::report::{ClusterReport, StoresReport};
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

impl ShownGeneration {
    fn new(source_name: &'static str, has_started: bool, epoch: Epoch) -> Self {
        Self { generation: epoch.get_generation(), has_started, source_name }
    }
}

/// Checks that the generation of `request` is unused and needed, and that enough stores can take its record.
pub fn verify_new_generation(
    input: PlanInput<'_>,
    request: &RestoreRequest,
) -> Result<LeafLimits, RecoveryError> {
    let (ClusterReport { nodes, stores }, requested) = (input.report, request.generation.0);
    if !(1..=MAX_GENERATION).contains(&requested) {
        return Err(RecoveryError::InvalidGeneration(requested));
    }
    let ShownGeneration { generation: shown, has_started, source_name } =
        find_own_generation(input).max(find_other_generation(input));
    let min_generation = shown + u8::from(has_started);
    if requested < min_generation && !(is_mutant!(RepeatsGeneration) && requested == shown) {
        return Err(RecoveryError::UsedGeneration {
            requested,
            shown,
            source_name,
            min_generation,
        });
    }
    // A repetition fences the earlier run only on that run's stores.
    let claimed_epoch = nodes.observed.highest_epoch;
    if claimed_epoch.get_generation() == requested
        && stores.find_highest_epoch() < Some(claimed_epoch)
        && !is_mutant!(RepeatsGeneration)
    {
        return Err(RecoveryError::ClaimInOtherStores(requested));
    }
    // Stores that went back to this state look the same, so the operator can still insist.
    if requested > shown
        && !request.take_over
        && has_claim_quorum(stores, |owner| owner.get_generation() == shown)
    {
        return Err(RecoveryError::UnfinishedGeneration(shown));
    }
    let usable_count = stores.records.len() + stores.moved_records.len() + stores.empty_ids.len();
    if !stores.is_majority(usable_count) || !is_majority(stores.heads.len(), nodes.slots.len()) {
        return Err(SealCause::StoresUnavailable.into());
    }
    Ok(LeafLimits::from_new_generation(input))
}

/// Checks that a restore may go on in `generation`, and returns the highest one that is then abandoned.
pub fn verify_continued_generation(
    input: PlanInput<'_>,
    request: &RestoreRequest,
    generation: u8,
) -> Result<u8, RecoveryError> {
    let (own, other) = (find_own_generation(input), find_other_generation(input));
    let is_asserted = request.take_over && request.stores == StoresAssertion::Intact;
    let named = if is_asserted { request.generation.0 } else { 0 };
    if named > MAX_GENERATION || (1..=generation).contains(&named) {
        return Err(RecoveryError::InvalidAbandonment { named, generation });
    }
    let abandoned = find_abandoned_generation(input).max(named);
    let ShownGeneration { generation: shown, source_name, .. } = own.max(other);
    let is_replaced = other.generation > generation.max(abandoned);
    if (own.generation <= generation && !is_replaced) || is_mutant!(RestoresOnEarlierGeneration) {
        return Ok(abandoned);
    }
    if own.generation > generation || !input.report.stores.has_quorum() {
        return Err(RecoveryError::LaterGeneration { shown, source_name });
    }
    // Whoever started that generation took these stores for lost or rolled back.
    match is_asserted {
        true => Ok(shown.max(abandoned)),
        false => Err(RecoveryError::ReplacedGeneration { generation, shown, source_name }),
    }
}

/// Checks that the replicas have kept every mark of the restore's generation, since one may prove a
/// rollback of its stores (G5).
pub fn check_no_hidden_marks(input: PlanInput<'_>) -> Result<(), RecoveryError> {
    let generation = input.epoch.get_generation();
    match input.report.nodes.highest_mark_epoch.map_or(0, |epoch| epoch.get_generation()) {
        _ if is_mutant!(IgnoresHiddenMarks) => Ok(()),
        _ if input.kept.state.header.has_abandoned(input.epoch) => {
            Err(RecoveryError::AbandonedGeneration(generation))
        }
        shown if shown > generation && !is_mutant!(RestoresOnEarlierGeneration) => {
            Err(RecoveryError::LaterMark { generation, shown })
        }
        _ => Ok(()),
    }
}

/// Returns the highest generation that an earlier restore has abandoned, by the data or a store's record.
pub fn find_abandoned_generation(PlanInput { report, kept, .. }: PlanInput<'_>) -> u8 {
    let recorded = report.stores.own_records.iter().map(|record| record.abandoned_generation);
    recorded.fold(kept.state.header.abandoned_generation, u8::max)
}

/// Returns the latest generation of the data, the logs and the stores, which no restore can lower.
fn find_own_generation(input: PlanInput<'_>) -> ShownGeneration {
    let ClusterReport { nodes, stores } = input.report;
    let records = (stores.own_records.iter())
        .map(|it| ShownGeneration::new("a store's record", !is_own_claim(stores, it), it.owner));
    let marks = stores.list_heads().filter_map(|head| Some(head.mark?.epoch()));
    let votes = stores.list_heads().map(|head| head.vote.term.epoch);
    let logs = nodes.participants.iter().filter_map(|it| Some(it.last?.term.epoch));
    records
        .chain(marks.map(|epoch| ShownGeneration::new("a head", true, epoch)))
        .chain(votes.map(|epoch| ShownGeneration::new("a head", false, epoch)))
        .chain(logs.map(|epoch| ShownGeneration::new("a node", true, epoch)))
        .fold(ShownGeneration::new("the data", true, input.kept.state.header.epoch), Ord::max)
}

/// Returns the latest generation of which a node has only heard, or that a seal or a restore has noted.
fn find_other_generation(input: PlanInput<'_>) -> ShownGeneration {
    let ClusterReport { nodes, stores } = input.report;
    let commits = nodes.highest_commit.map(|it| it.term.epoch).into_iter();
    let commits = commits.chain(nodes.observed.last_restore);
    let seals = nodes.participants.iter().filter_map(|it| it.seal).chain(input.kept.get_seal());
    let seals = seals.filter(|_| !is_mutant!(IgnoresGenerationOfSeal)).map(|seal| {
        let epoch = seal.get_epoch();
        // A claim seals too. No leaf is leased before a leader has written a quorum of the records.
        let has_started = !has_claim_quorum(stores, |owner| owner == epoch);
        ShownGeneration::new("the ledger's seal", has_started, epoch)
    });
    let generation = find_abandoned_generation(input);
    commits
        .map(|epoch| ShownGeneration::new("a node", true, epoch))
        .chain([ShownGeneration::new("a node", false, nodes.observed.highest_epoch)])
        .chain(seals)
        .fold(
            ShownGeneration { generation, has_started: true, source_name: "an earlier restore" },
            Ord::max,
        )
}

/// Returns whether `record` is still as the recovery that started its generation has claimed it. A copy of
/// a claim, or the claim of another set, may belong to a recovery that went on there.
fn is_own_claim(stores: &StoresReport, record: &StoreRecord) -> bool {
    record.pending_restore.is_some()
        && record.set_number == record.owner.number
        && stores.records.iter().any(|valid| std::ptr::eq(&**valid, record))
}

/// Returns whether a quorum of the records holds only such a claim, of an owner that `is_counted`.
fn has_claim_quorum(stores: &StoresReport, is_counted: impl Fn(Epoch) -> bool) -> bool {
    let is_claim = |record: &StoreRecord| is_own_claim(stores, record) && is_counted(record.owner);
    stores.membership.as_ref().is_some_and(|membership| {
        membership.has_quorum(|member| stores.find_record(member).is_some_and(|it| is_claim(it)))
    })
}
