//! The latest entry of this log that each slot has reported. A report can overtake its entry.

use std::collections::BTreeMap;

use leafsign_protocol::{Ballot, Mark, ReplicaId, Slot};

use super::{Confirmation, Log};

/// Acknowledgements per slot that may wait for their entries.
const MAX_EARLY_COUNT: usize = 256;

#[derive(Clone, Debug, Default)]
pub(super) struct Acknowledgements {
    /// The latest acknowledgement of each slot whose hash matches this log.
    pub matched: BTreeMap<Slot, Acknowledgement>,
    /// Acknowledgements that overtook their entries, oldest first.
    early: BTreeMap<Slot, Vec<Acknowledgement>>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Acknowledgement {
    pub from: ReplicaId,
    pub mark: Mark,
    pub confirmation: Confirmation,
}

impl Acknowledgements {
    /// Returns how many entries of this log `id` has acknowledged.
    pub fn find_acknowledged_count(&self, id: ReplicaId) -> Option<u64> {
        let Acknowledgement { from, mark, .. } = self.matched.get(&id.slot)?;
        (*from == id).then_some(mark.position.index + 1)
    }

    /// Returns how many entries of this log each slot has acknowledged.
    pub fn list_counts(&self) -> impl Iterator<Item = u64> {
        self.matched.values().map(|it| it.mark.position.index + 1)
    }

    /// It counts after the next [`Self::match_entries`].
    pub fn record_acknowledgement(&mut self, acknowledgement: Acknowledgement) {
        let early = self.early.entry(acknowledgement.from.slot).or_default();
        early.truncate(MAX_EARLY_COUNT - 1);
        early.push(acknowledgement);
    }

    /// Compares the acknowledgements that wait with `log`, whose owner follows `vote`.
    pub fn match_entries(&mut self, log: &Log, vote: Ballot) {
        // An acknowledgement of a lower ballot waits for an entry that will never come.
        let is_comparable = |mark: &Mark| {
            mark.position.index < log.get_next_index() || mark.position.ballot() < vote
        };
        // One of a higher ballot may wait forever too, so it must not block those that follow it.
        for early in self.early.values_mut() {
            for acknowledgement in early.extract_if(.., |it| is_comparable(&it.mark)) {
                if log.contains(&acknowledgement.mark) == Some(true) {
                    self.matched.insert(acknowledgement.from.slot, acknowledgement);
                }
            }
        }
    }
}
