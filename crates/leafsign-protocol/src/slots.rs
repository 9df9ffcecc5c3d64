//! Which slots have a replica, and where those replicas listen.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Slot};

/// The most replicas that a cluster has at one time.
pub const MAX_REPLICA_COUNT: usize = 7;
/// The element of a configuration's `ledgers` for a slot whose replica is removed.
pub const REMOVED_ADDRESS: &str = "removed";

/// A set of slots. Each absent slot below [`Self::get_end`] is *removed*, and is never used again.
#[derive(Clone, Copy, Default, Eq, PartialEq, Serialize, Deserialize)]
#[serde(from = "SlotList", into = "SlotList")]
pub struct SlotSet {
    bits: [u64; 4],
    end: u16,
}

#[derive(Serialize, Deserialize)]
struct SlotList {
    slots: Vec<Slot>,
    end: u16,
}

/// A cluster's replicas, as one history has committed them.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct ReplicaSet {
    /// Of that history. It is the default if only a configuration file names `slots`.
    pub epoch: Epoch,
    pub slots: SlotSet,
    /// `host:port` of those whose address is logged. A node's own configuration overrides them.
    pub addresses: BTreeMap<Slot, String>,
}

impl SlotSet {
    /// Returns the slots below `count`.
    pub fn from_count(count: u8) -> Self {
        (0..count).map(Slot).collect()
    }

    /// Returns the indexes at which `flags` is true. The other indexes are removed.
    pub fn from_flags(flags: impl Iterator<Item = bool>) -> Self {
        let mut set = Self::default();
        for (slot, is_present) in (0..=u8::MAX).map(Slot).zip(flags) {
            set = if is_present { set.with_slot(slot) } else { set.without_slot(slot) };
        }
        set
    }

    /// Reads a configuration's `ledgers`.
    pub fn from_addresses(addresses: &[String]) -> Self {
        Self::from_flags(addresses.iter().map(|address| address != REMOVED_ADDRESS))
    }

    pub fn contains(&self, slot: Slot) -> bool {
        self.bits[usize::from(slot.0 / 64)] >> (slot.0 % 64) & 1 != 0
    }

    pub fn is_removed(&self, slot: Slot) -> bool {
        u16::from(slot.0) < self.end && !self.contains(slot)
    }

    pub fn len(&self) -> usize {
        self.bits.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the index of the lowest slot that was never used.
    pub fn get_end(&self) -> usize {
        self.end.into()
    }

    /// Returns the count of additions and removals that lead from no slot to this set.
    pub fn get_revision(&self) -> usize {
        2 * self.get_end() - self.len()
    }

    /// Returns the slots in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = Slot> + Clone + use<> {
        let set = *self;
        (0..self.end).map(|index| Slot(index as u8)).filter(move |slot| set.contains(*slot))
    }

    /// Returns whether the distinct `slots` include more than half of this set.
    pub fn has_majority(&self, slots: impl IntoIterator<Item = Slot>) -> bool {
        2 * slots.into_iter().filter(|slot| self.contains(*slot)).count() > self.len()
    }

    /// Returns whether this set has the slots of `other` except one, and no further slot.
    pub fn lacks_one_of(&self, other: Self) -> bool {
        self.len() + 1 == other.len() && self.iter().all(|slot| other.contains(slot))
    }

    #[must_use]
    pub fn with_slot(mut self, slot: Slot) -> Self {
        self.bits[usize::from(slot.0 / 64)] |= 1 << (slot.0 % 64);
        self.end = self.end.max(u16::from(slot.0) + 1);
        self
    }

    #[must_use]
    pub fn without_slot(self, slot: Slot) -> Self {
        let mut set = self.with_slot(slot);
        set.bits[usize::from(slot.0 / 64)] &= !(1 << (slot.0 % 64));
        set
    }

    /// Adds the slots of `other` that this set has never had.
    #[must_use]
    pub fn with_additions(self, other: Self) -> Self {
        let added = other.iter().filter(|slot| u16::from(slot.0) >= self.end);
        Self { end: self.end.max(other.end), ..added.fold(self, Self::with_slot) }
    }

    /// Returns the set with the additions and the removals of both.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        let removed = self.iter().filter(|slot| other.is_removed(*slot));
        removed.fold(self.with_additions(other), Self::without_slot)
    }
}

impl FromIterator<Slot> for SlotSet {
    fn from_iter<T: IntoIterator<Item = Slot>>(slots: T) -> Self {
        slots.into_iter().fold(Self::default(), Self::with_slot)
    }
}

impl From<SlotList> for SlotSet {
    fn from(SlotList { slots, end }: SlotList) -> Self {
        let set = Self::from_iter(slots);
        Self { end: end.clamp(set.end, u16::from(u8::MAX) + 1), ..set }
    }
}

impl From<SlotSet> for SlotList {
    fn from(set: SlotSet) -> Self {
        Self { slots: set.iter().collect(), end: set.end }
    }
}

impl fmt::Display for SlotSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.iter().map(|slot| slot.to_string())).join(", "))
    }
}

impl fmt::Debug for SlotSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} of {}", Vec::from_iter(self.iter().map(|slot| slot.0)), self.end)
    }
}

impl ReplicaSet {
    pub fn new(epoch: Epoch, slots: SlotSet) -> Self {
        Self { epoch, slots, addresses: BTreeMap::new() }
    }

    /// Returns a value that rises with each change of the replicas, and with each cold start.
    pub fn get_rank(&self) -> (Epoch, usize) {
        (self.epoch, self.slots.get_revision())
    }

    /// Returns whether a log or a record names these replicas.
    pub fn is_logged(&self) -> bool {
        self.epoch != Epoch::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    fn parse_slots(pattern: &str) -> SlotSet {
        SlotSet::from_flags(pattern.chars().map(|flag| flag == 'x'))
    }

    #[test]
    fn revision_rises_with_each_addition_and_removal() {
        let revisions =
            ["xxx", "xxxx", "xxx-", "x-x-", "x-x-x"].map(|it| parse_slots(it).get_revision());
        assert_eq!(revisions, [3, 4, 5, 6, 7]);
    }

    #[test]
    fn never_restores_a_removed_slot() {
        let (earlier, later) = (parse_slots("xxx"), parse_slots("x--xx-"));
        assert_eq!([earlier.merge(later), later.merge(earlier)], [later; 2]);
        assert_eq!(earlier.with_additions(later), parse_slots("xxxxx-"));
        assert_eq!(later.with_additions(earlier), later);
    }

    #[test]
    fn counts_only_its_own_slots_toward_a_majority() {
        let set = parse_slots("x-xxx");
        assert!(!set.has_majority([0, 1, 2, 5].map(Slot)));
        assert!(set.has_majority([0, 2, 4].map(Slot)));
    }

    #[test]
    fn encoding_keeps_the_removed_slots() {
        for set in [parse_slots("-x--"), SlotSet::default().with_slot(Slot(u8::MAX))] {
            assert_eq!(decode::<SlotSet>(&encode(&set)).unwrap(), set);
        }
    }
}
