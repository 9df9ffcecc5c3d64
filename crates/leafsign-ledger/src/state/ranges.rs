//! Queues of disjoint leaf ranges: a lease, or a key's returned leaves.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RangeQueue {
    ranges: VecDeque<Range<u64>>,
    leaf_count: u64,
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
        match self.ranges.back_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => self.ranges.push_back(range),
        }
    }

    /// Removes and returns the first leaves, at most `max_len`, if any.
    pub fn pop_front(&mut self, max_len: u64) -> Option<Range<u64>> {
        let first = self.ranges.front_mut()?;
        let taken = first.start..first.end.min(first.start + max_len);
        first.start = taken.end;
        self.ranges.pop_front_if(|first| first.is_empty());
        self.leaf_count -= taken.end - taken.start;
        Some(taken)
    }

    /// Keeps the first `kept_count` leaves and appends the others to `target`.
    pub fn move_tail(&mut self, kept_count: u64, target: &mut Self) {
        let mut source = std::mem::take(self);
        while self.leaf_count < kept_count
            && let Some(range) = source.pop_front(kept_count - self.leaf_count)
        {
            self.push_range(range);
        }
        source.ranges.into_iter().for_each(|range| target.push_range(range));
    }

    /// Removes the leaves in `removed` and returns their count.
    pub fn remove_range(&mut self, removed: &Range<u64>) -> u64 {
        let source = std::mem::take(self);
        for range in source.ranges {
            self.push_range(range.start..range.end.min(removed.start));
            self.push_range(range.start.max(removed.end)..range.end);
        }
        source.leaf_count - self.leaf_count
    }
}
