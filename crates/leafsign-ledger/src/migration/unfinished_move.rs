//! Finishes the writes of a move that release 0.4.0 has started. Cluster version 5 waits for them.
//!
//! That release writes stub records to the destination, *retires* a majority of the old records, and
//! then *fills* a majority of the stub records. No ceiling rises in between.

use crate::reservations::{MoveStep, StoreMove, StorePlacement};

/// Returns whether the records of `placement` are being retired or filled.
pub fn is_between_sets(placement: &StorePlacement) -> bool {
    placement
        .pending_move
        .as_ref()
        .is_some_and(|it| matches!(it.step, MoveStep::Retiring | MoveStep::Filling))
}

/// Returns what the old records must name as their successor.
pub fn find_successor_urls(placement: &StorePlacement) -> Option<Vec<String>> {
    let pending_move =
        placement.pending_move.as_ref().filter(|it| it.step == MoveStep::Retiring)?;
    Some(pending_move.destination.record_urls.clone())
}

/// Returns the step that follows the acceptance of this one's write.
pub fn find_next_step(placement: &StorePlacement) -> Option<StorePlacement> {
    let mut next = is_between_sets(placement).then(|| placement.clone())?;
    let StoreMove { destination, step } = next.pending_move.as_mut()?;
    if *step == MoveStep::Retiring {
        next.layout.record_urls.clone_from(&destination.record_urls);
        (next.set_number, *step) = (placement.set_number + 1, MoveStep::Filling);
    } else {
        *step = MoveStep::MovingHeads;
    }
    Some(next)
}
