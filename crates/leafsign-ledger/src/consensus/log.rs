//! The end of the log, in memory. A follower that needs older entries copies a checkpoint.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use leafsign_protocol::{Ballot, LogPosition, Mark, Slot, is_mutant};

use super::entry::Entry;
use super::members::Members;

/// Memory that an entry takes beside its bytes.
const ENTRY_OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Debug)]
pub struct Log {
    /// The applied entry before the first of `entries`.
    base: Option<Mark>,
    base_members: Arc<Members>,
    entries: VecDeque<Entry>,
    /// The indexes of the `entries` that have a membership.
    membership_indexes: VecDeque<u64>,
    /// The position, the slot and the nonce of each of the `entries` that logs an incarnation.
    incarnations: VecDeque<(LogPosition, Slot, u64)>,
    /// By slot, the last such entry that was compacted.
    compacted_incarnations: BTreeMap<Slot, LogPosition>,
    /// The first `base`. The incarnations up to it are unknown.
    first_base: Option<LogPosition>,
    byte_count: usize,
}

impl Log {
    pub fn new(base: Option<Mark>, base_members: Members) -> Self {
        Self {
            base,
            base_members: base_members.into(),
            entries: VecDeque::new(),
            membership_indexes: VecDeque::new(),
            incarnations: VecDeque::new(),
            compacted_incarnations: BTreeMap::new(),
            first_base: base.map(|mark| mark.position),
            byte_count: 0,
        }
    }

    pub fn get_first_index(&self) -> u64 {
        self.base.map_or(0, |mark| mark.position.index + 1)
    }

    pub fn get_next_index(&self) -> u64 {
        self.get_first_index() + self.entries.len() as u64
    }

    pub fn get_last(&self) -> Option<Mark> {
        self.entries.back().map(|entry| entry.mark).or(self.base)
    }

    pub fn get_last_ballot(&self) -> Ballot {
        self.get_last().map(|mark| mark.position.ballot()).unwrap_or_default()
    }

    /// Returns the mark of entry `index - 1`, which must be in the log or be its base.
    pub fn get_mark_before(&self, index: u64) -> Option<Mark> {
        let count = index.checked_sub(self.get_first_index()).expect("the entry is not compacted");
        count.checked_sub(1).map(|offset| self.entries[offset as usize].mark).or(self.base)
    }

    /// Returns whether the log holds `mark`, or `None` if that entry is compacted.
    pub fn contains(&self, mark: &Mark) -> Option<bool> {
        let count = mark.position.index.saturating_add(1);
        (count >= self.get_first_index())
            .then(|| count <= self.get_next_index() && self.get_mark_before(count) == Some(*mark))
    }

    /// Returns whether `mark` has this log's last ballot, and the log has another entry at its index.
    pub fn is_on_other_fork(&self, mark: &Mark) -> bool {
        mark.position.ballot() == self.get_last_ballot()
            && mark.position.index < self.get_next_index()
            && self.contains(mark) == Some(false)
    }

    /// Returns whether this log holds every entry up to `mark` that can have been committed: it
    /// contains `mark`, or ends in a higher ballot (H4).
    pub fn covers_mark(&self, mark: Option<Mark>) -> bool {
        let Some(mark) = mark else { return true };
        let ballot = mark.position.ballot();
        // The base is committed, so an entry of its ballot before it is an ancestor or is dead.
        let precedes_base = || self.base.is_some_and(|base| ballot <= base.position.ballot());
        ballot < self.get_last_ballot() || self.contains(&mark).unwrap_or_else(precedes_base)
    }

    /// Returns whether a candidate with this log counts a vote whose head has `mark`, and whose
    /// sender requires a log that reaches `floor` (H4).
    pub fn counts_vote(&self, mark: Option<Mark>, floor: Option<LogPosition>) -> bool {
        (self.covers_mark(mark) || is_mutant!(IgnoresVoteMark))
            && floor <= self.get_last().map(|last| last.position)
    }

    /// Returns whether entries that continue `previous` could be appended or compared.
    pub fn can_continue(&self, previous: Option<Mark>) -> bool {
        previous.map_or(self.base.is_none(), |mark| self.contains(&mark) == Some(true))
    }

    pub fn iter_from(&self, index: u64) -> impl DoubleEndedIterator<Item = &Entry> {
        let offset = index.checked_sub(self.get_first_index()).expect("the entry is not compacted");
        self.entries.range(offset as usize..)
    }

    /// Returns the entries from `index` on that fit in `max_bytes`, and the first in any case.
    pub(super) fn copy_entries(&self, index: u64, max_bytes: usize) -> Vec<Bytes> {
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        for entry in self.iter_from(index) {
            byte_count += entry.bytes.len();
            if byte_count > max_bytes && !entries.is_empty() {
                break;
            }
            entries.push(entry.bytes.clone());
        }
        entries
    }

    /// Returns the latest membership, which is in effect even before it is committed.
    pub fn get_members(&self) -> &Arc<Members> {
        let entry = self.membership_indexes.back().and_then(|index| self.iter_from(*index).next());
        entry.and_then(|entry| entry.members.as_ref()).unwrap_or(&self.base_members)
    }

    pub fn is_membership_committed(&self, commit_count: u64) -> bool {
        self.membership_indexes.back().is_none_or(|index| *index < commit_count)
    }

    /// Returns the entries in memory that log the incarnation `nonce` of `slot`.
    pub(super) fn list_incarnation_indexes(
        &self,
        slot: Slot,
        nonce: u64,
    ) -> impl Iterator<Item = u64> {
        let matching = self.incarnations.iter().filter(move |it| (it.1, it.2) == (slot, nonce));
        matching.map(|(position, ..)| position.index)
    }

    /// Returns false only if `nonce` is the only incarnation of `slot` that is logged after `position`.
    pub(super) fn may_have_other_incarnation(
        &self,
        slot: Slot,
        nonce: u64,
        position: LogPosition,
    ) -> bool {
        self.compacted_incarnations.get(&slot).copied().or(self.first_base) > Some(position)
            || self.incarnations.iter().any(|(logged_position, logged_slot, logged_nonce)| {
                *logged_position > position && *logged_slot == slot && *logged_nonce != nonce
            })
    }

    pub fn append(&mut self, entry: Entry) {
        let index = entry.mark.position.index;
        assert_eq!(index, self.get_next_index(), "entries must be appended in index order");
        self.membership_indexes.extend(entry.members.as_ref().map(|_| index));
        let incarnation = entry.find_incarnation();
        self.incarnations
            .extend(incarnation.map(|(slot, nonce)| (entry.mark.position, slot, nonce)));
        self.byte_count += get_memory_bytes(&entry);
        self.entries.push_back(entry);
    }

    pub(super) fn truncate(&mut self, next_index: u64) {
        let removed = self.entries.drain((next_index - self.get_first_index()) as usize..);
        self.byte_count -= removed.map(|entry| get_memory_bytes(&entry)).sum::<usize>();
        self.membership_indexes.retain(|index| *index < next_index);
        self.incarnations.retain(|(position, ..)| position.index < next_index);
    }

    pub(super) fn compact(&mut self, end_index: u64, retention_bytes: usize) {
        while self.byte_count > retention_bytes
            && let Some(entry) =
                self.entries.pop_front_if(|entry| entry.mark.position.index < end_index)
        {
            self.byte_count -= get_memory_bytes(&entry);
            self.base = Some(entry.mark);
            let logged = self.incarnations.pop_front_if(|it| it.0 == entry.mark.position);
            self.compacted_incarnations.extend(logged.map(|(position, slot, _)| (slot, position)));
            if let Some(members) = entry.members {
                self.membership_indexes.pop_front();
                self.base_members = members;
            }
        }
    }
}

fn get_memory_bytes(entry: &Entry) -> usize {
    entry.bytes.len() + ENTRY_OVERHEAD_BYTES
}
