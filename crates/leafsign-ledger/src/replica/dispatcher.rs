//! Gives the committed entries to the applier, and counts the work that it has not finished.
//!
//! The counts keep their order: applied entries, then dispatched ones, then committed ones.

use std::collections::BTreeMap;
use std::ops::Range;

use leafsign_protocol::Slot;

use super::messages::MAX_ENTRY_BYTES;
use crate::consensus::{Entry, Log};

/// Bytes of entries in one task of the applier, so that the leader's lookups run between tasks.
const MAX_APPLY_BYTES: usize = MAX_ENTRY_BYTES / 2;
/// A follower defers appends while more entries, or more bytes, wait for its applier.
pub const MAX_UNAPPLIED_COUNT: u64 = 4096;
pub const MAX_UNAPPLIED_BYTES: usize = 64 << 20;

#[derive(Clone, Debug)]
pub struct ApplyDispatcher {
    /// The indexes of the entries that the applier has got, and has not applied yet.
    unapplied: Range<u64>,
    unapplied_bytes: usize,
    /// The lookups and the snapshots that the applier has not finished.
    pending_lookup_count: usize,
}

impl ApplyDispatcher {
    pub fn new(applied_count: u64) -> Self {
        Self {
            unapplied: applied_count..applied_count,
            unapplied_bytes: 0,
            pending_lookup_count: 0,
        }
    }

    /// Call it when the applier has replaced its state, or has dropped its entries.
    pub fn restart_at(&mut self, applied_count: u64) {
        (self.unapplied, self.unapplied_bytes) = (applied_count..applied_count, 0);
    }

    pub fn has_undispatched_entries(&self, commit_count: u64) -> bool {
        let count = self.unapplied.end;
        assert!(
            count <= commit_count,
            "{count} entries are dispatched, but {commit_count} committed"
        );
        count < commit_count
    }

    pub fn has_unapplied_entries(&self) -> bool {
        !self.unapplied.is_empty()
    }

    /// Returns whether the applier has an entry, a lookup or a snapshot to finish.
    pub fn is_busy(&self) -> bool {
        self.has_unapplied_entries() || self.pending_lookup_count > 0
    }

    pub fn is_backlogged(&self) -> bool {
        self.unapplied.end - self.unapplied.start > MAX_UNAPPLIED_COUNT
            || self.unapplied_bytes > MAX_UNAPPLIED_BYTES
    }

    pub fn list_unapplied<'a>(&self, log: &'a Log) -> impl Iterator<Item = &'a Entry> + use<'a> {
        list_entries(log, self.unapplied.clone())
    }

    /// Returns the entries of the applier's next task, if one of the first `commit_count` is left.
    pub fn take_entries(&mut self, log: &Log, commit_count: u64) -> Option<Vec<Entry>> {
        self.has_undispatched_entries(commit_count).then_some(())?;
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        for entry in list_entries(log, self.unapplied.end..commit_count) {
            byte_count += entry.bytes.len();
            entries.push(entry.clone());
            if byte_count >= MAX_APPLY_BYTES {
                break;
            }
        }
        self.unapplied.end += entries.len() as u64;
        self.unapplied_bytes += byte_count;
        Some(entries)
    }

    /// Returns the index of the last newly applied entry of each leader's slot.
    pub fn record_applied(&mut self, log: &Log, applied_count: u64) -> BTreeMap<Slot, u64> {
        let Range { start, end } = self.unapplied;
        assert!(
            (start..=end).contains(&applied_count),
            "applied count {applied_count} is not between the earlier {start} and the dispatched {end}"
        );
        let mut last_indexes = BTreeMap::new();
        for entry in list_entries(log, start..applied_count) {
            last_indexes.insert(entry.mark.position.leader.slot, entry.mark.position.index);
            self.unapplied_bytes -= entry.bytes.len();
        }
        self.unapplied.start = applied_count;
        last_indexes
    }

    pub fn add_lookups(&mut self, count: usize) {
        self.pending_lookup_count += count;
    }

    pub fn finish_lookup(&mut self) {
        self.pending_lookup_count -= 1;
    }
}

fn list_entries(log: &Log, indexes: Range<u64>) -> impl Iterator<Item = &Entry> {
    log.iter_from(indexes.start).take((indexes.end - indexes.start) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixtures::*;

    /// It has dispatched the entries 1 and 2 of five.
    fn create_dispatcher() -> (ApplyDispatcher, Log) {
        let (mut dispatcher, log) = (ApplyDispatcher::new(1), create_log(5));
        let marks = dispatcher.take_entries(&log, 3).unwrap().into_iter().map(|entry| entry.mark);
        assert_eq!(Vec::from_iter(marks), [1, 2].map(create_logged_mark));
        (dispatcher, log)
    }

    #[test]
    fn dispatches_each_committed_entry_once_unless_the_applier_drops_it() {
        let (mut dispatcher, log) = create_dispatcher();
        assert!(dispatcher.take_entries(&log, 3).is_none());
        assert_eq!(dispatcher.record_applied(&log, 2), [(Slot(0), 1)].into());
        assert!(dispatcher.is_busy());
        dispatcher.restart_at(2);
        assert_eq!(dispatcher.take_entries(&log, 3).unwrap().len(), 1);
        dispatcher.record_applied(&log, 3);
        assert_eq!((dispatcher.is_busy(), dispatcher.unapplied_bytes), (false, 0));
    }

    #[test]
    #[should_panic(expected = "3 entries are dispatched, but 2 committed")]
    fn panics_on_a_commit_count_that_falls() {
        let (mut dispatcher, log) = create_dispatcher();
        dispatcher.take_entries(&log, 2);
    }

    #[test]
    #[should_panic(expected = "applied count 4 is not between")]
    fn panics_on_an_applied_entry_that_was_not_dispatched() {
        let (mut dispatcher, log) = create_dispatcher();
        dispatcher.record_applied(&log, 4);
    }
}
