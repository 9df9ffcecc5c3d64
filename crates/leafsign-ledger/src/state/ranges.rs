//! Collections of disjoint leaf ranges.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The end of each range, by its start. No two ranges overlap or touch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RangeSet(BTreeMap<u64, u64>);

/// Ranges in the order of their use: a lease, or a key's returned leaves.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RangeQueue {
    /// None is empty. A lease is refilled before its last range ends, so two are inline: spending a
    /// leaf then reads no heap memory, and copying a key after a snapshot allocates none per lease.
    ranges: SmallVec<[Range<u64>; 2]>,
    leaf_count: u64,
}

impl RangeSet {
    pub fn contains(&self, leaf: u64) -> bool {
        self.0.range(..=leaf).next_back().is_some_and(|(_, end)| leaf < *end)
    }

    /// Returns the ranges in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().map(|(start, end)| *start..*end)
    }

    pub fn insert(&mut self, mut range: Range<u64>) {
        while let Some((&start, &end)) = self.0.range(..=range.end).next_back()
            && end >= range.start
        {
            self.0.remove(&start);
            range = range.start.min(start)..range.end.max(end);
        }
        self.0.insert(range.start, range.end);
    }
}

impl RangeQueue {
    pub fn get_leaf_count(&self) -> u64 {
        self.leaf_count
    }

    pub fn iter(&self) -> impl Iterator<Item = &Range<u64>> {
        self.ranges.iter()
    }

    pub fn push_range(&mut self, range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        self.leaf_count += range.end - range.start;
        match self.ranges.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => self.ranges.push(range),
        }
    }

    /// Removes and returns the first leaves, at most `max_len`, if any.
    pub fn pop_front(&mut self, max_len: u64) -> Option<Range<u64>> {
        let first = self.ranges.first_mut()?;
        let taken = first.start..first.end.min(first.start + max_len);
        first.start = taken.end;
        if first.start == first.end {
            self.ranges.remove(0);
        }
        self.leaf_count -= taken.end - taken.start;
        Some(taken)
    }

    /// Keeps the first `kept_count` leaves and appends the others to `target`.
    pub fn move_tail(&mut self, kept_count: u64, target: &mut Self) {
        for range in std::mem::take(self).ranges {
            let middle = range.end.min(range.start.saturating_add(kept_count - self.leaf_count));
            self.push_range(range.start..middle);
            target.push_range(middle..range.end);
        }
    }

    /// Removes `range` and returns true, if one of the queue's ranges holds all of it.
    pub fn take_range(&mut self, range: &Range<u64>) -> bool {
        let holds_range = |own: &Range<u64>| own.start <= range.start && range.end <= own.end;
        if self.ranges.first().is_some_and(|first| first.start == range.start && holds_range(first))
        {
            return self.pop_front(range.end - range.start).is_some();
        }
        self.iter().any(holds_range) && self.remove_range(range) > 0
    }

    /// Removes the leaves in `removed` and returns their count.
    pub fn remove_range(&mut self, removed: &Range<u64>) -> u64 {
        let source = std::mem::take(self);
        for range in source.iter() {
            self.push_range(range.start..range.end.min(removed.start));
            self.push_range(range.start.max(removed.end)..range.end);
        }
        source.leaf_count - self.leaf_count
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::{decode, encode};

    use super::*;

    #[test]
    fn encodes_as_sequence_of_ranges_and_leaf_count() {
        let mut queue = RangeQueue::default();
        [0..2, 2..3, 7..9, 9..10, 4..5].into_iter().for_each(|range| queue.push_range(range));
        let expected = [0..3u64, 7..10, 4..5];
        for (index, leaf_count) in [7u64, 4, 1, 0].into_iter().enumerate() {
            assert_eq!(encode(&queue), encode(&(&expected[index..], leaf_count)));
            queue = decode(&encode(&queue)).unwrap();
            assert_eq!(queue.pop_front(100).as_ref(), expected.get(index));
        }
    }
}
