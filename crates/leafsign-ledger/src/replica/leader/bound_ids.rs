//! The requests that the leader has bound in entries that are not applied yet, and that no lookup finds.

use std::collections::HashMap;

use foldhash::fast::FixedState;

/// A set of hashes of requests. A collision only makes a signer submit its request again.
///
/// An entry's hashes expire with it, and leave with their whole table, which saves a probe for each.
#[derive(Clone, Debug, Default)]
pub(super) struct BoundIds {
    /// By hash, the count of the entries before its own.
    current: HashMap<u64, u64, FixedState>,
    previous: HashMap<u64, u64, FixedState>,
    /// No value of `previous` is higher.
    previous_end: u64,
    appended_count: u64,
    applied_count: u64,
}

impl BoundIds {
    #[inline]
    pub fn contains(&self, id: u64) -> bool {
        let entry_number = self.current.get(&id).or_else(|| self.previous.get(&id));
        entry_number.is_some_and(|number| *number >= self.applied_count)
    }

    /// Adds a request of the entry that is appended next.
    #[inline]
    pub fn insert(&mut self, id: u64) {
        self.current.insert(id, self.appended_count);
    }

    pub fn record_appended_entry(&mut self) {
        self.appended_count += 1;
    }

    /// Removes the requests of the oldest appended entry.
    pub fn record_applied_entry(&mut self) {
        self.applied_count += 1;
        if self.previous_end < self.applied_count {
            self.previous.clear();
            std::mem::swap(&mut self.current, &mut self.previous);
            self.previous_end = self.appended_count;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn contains_exactly_the_requests_of_unapplied_entries(
            operations in prop::collection::vec(0..12u64, 0..200),
        ) {
            let (mut ids, mut entries) = (BoundIds::default(), VecDeque::from([Vec::new()]));
            for operation in operations {
                match operation {
                    8 | 9 => (ids.record_appended_entry(), entries.push_back(Vec::new())),
                    10.. if entries.len() > 1 => (ids.record_applied_entry(), _ = entries.pop_front()),
                    id => (ids.insert(id), entries.back_mut().unwrap().push(id)),
                };
                for id in 0..12 {
                    prop_assert_eq!(ids.contains(id), entries.iter().any(|it| it.contains(&id)));
                }
            }
        }
    }
}
