//! A queue in which no client's backlog delays another client by more than one item per turn.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

/// One first-in, first-out queue per key; the keys take turns.
#[derive(Clone, Debug)]
pub(super) struct FairQueue<K, T> {
    /// No queue is empty.
    queues: BTreeMap<K, VecDeque<T>>,
    last_key: Option<K>,
    len: usize,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), last_key: None, len: 0 }
    }
}

impl<K: Copy + Ord, T> FairQueue<K, T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get_key_count(&self) -> usize {
        self.queues.len()
    }

    /// Returns the items of `key`, if it has any.
    pub fn get_queue(&self, key: K) -> Option<&VecDeque<T>> {
        self.queues.get(&key)
    }

    pub fn push(&mut self, key: K, item: T) {
        self.queues.entry(key).or_default().push_back(item);
        self.len += 1;
    }

    pub fn peek(&self) -> Option<&T> {
        self.find_next_queue()?.1.front()
    }

    pub fn pop(&mut self) -> Option<T> {
        let key = *self.find_next_queue()?.0;
        self.last_key = Some(key);
        let queue = self.queues.get_mut(&key)?;
        let item = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&key);
        }
        self.len -= 1;
        item
    }

    pub fn remove_items(&mut self, is_removed: impl Fn(&T) -> bool) -> Vec<T> {
        self.remove_from_long_queues(0, is_removed)
    }

    /// Like [`Self::remove_items`], but leaves every queue of up to `max_len` items whole.
    pub fn remove_from_long_queues(
        &mut self,
        max_len: usize,
        is_removed: impl Fn(&T) -> bool,
    ) -> Vec<T> {
        let mut removed = Vec::new();
        self.queues.retain(|_, queue| {
            if queue.len() > max_len && queue.iter().any(&is_removed) {
                for item in std::mem::take(queue) {
                    if is_removed(&item) { removed.push(item) } else { queue.push_back(item) }
                }
            }
            !queue.is_empty()
        });
        self.len -= removed.len();
        removed
    }

    fn find_next_queue(&self) -> Option<(&K, &VecDeque<T>)> {
        let start = self.last_key.map_or(Bound::Unbounded, Bound::Excluded);
        self.queues.range((start, Bound::Unbounded)).next().or(self.queues.first_key_value())
    }
}
