//! A queue that is fair between keys, and that serves first what can still start in time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// A key is presumed to queue up to this many times its present backlog while a group waits. So a few
/// small items of other keys count for little, and a partly served group counts as a whole one.
const RENEWAL_FACTOR: usize = 8;

/// One queue per key. The keys take turns in proportion to the cost of their items (self-clocked
/// fair queueing), so no key's backlog delays another key by more than one item per turn.
///
/// Items are pushed in groups, such as the requests of one call. Within a key, groups leave in
/// order of arrival, and a group that has started is finished first. A group that has not started
/// by its `start_by` time is *late*: it leaves only when its key has no timely group, newest first.
/// A first-in, first-out backlog would instead serve each caller just as it times out.
#[derive(Clone, Debug)]
pub struct FairQueue<K, T> {
    /// No queue is empty.
    queues: BTreeMap<K, KeyQueue<T>>,
    /// Each key of `queues`, by the virtual time of its next turn.
    turns: BTreeSet<(u64, K)>,
    virtual_time: u64,
    next_group_id: u64,
    len: usize,
    /// The cost of the queued items, and of all items popped so far.
    queued_cost: usize,
    popped_cost: u64,
}

#[derive(Clone, Debug)]
struct KeyQueue<T> {
    timely: VecDeque<Entry<T>>,
    late: Vec<Entry<T>>,
    started_group_id: Option<u64>,
    cost: usize,
}

#[derive(Clone, Debug)]
struct Entry<T> {
    item: T,
    cost: usize,
    group_id: u64,
    start_by: Duration,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        let (queues, turns) = Default::default();
        Self {
            queues,
            turns,
            virtual_time: 0,
            next_group_id: 0,
            len: 0,
            queued_cost: 0,
            popped_cost: 0,
        }
    }
}

impl<K: Copy + Ord, T> FairQueue<K, T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Returns the sum of the costs of the queued items.
    pub fn get_queued_cost(&self) -> usize {
        self.queued_cost
    }

    /// Returns the sum of the costs of all items that [`Self::pop_item`] has returned.
    pub fn get_popped_cost(&self) -> u64 {
        self.popped_cost
    }

    /// Returns an upper bound for the cost that leaves, of all keys, until `key` has no item left.
    pub fn get_backlog_cost(&self, key: K) -> usize {
        let key_cost = self.queues.get(&key).map_or(0, |queue| queue.cost);
        self.queued_cost.min(key_cost * self.queues.len())
    }

    /// Estimates the cost that leaves, of all keys, until a new group of `key` with `group_cost` has left.
    pub fn estimate_completion_cost(&self, key: K, group_cost: usize) -> usize {
        let own_cost = self.queues.get(&key).map_or(0, |queue| queue.cost) + group_cost;
        let others = self.queues.iter().filter(|(other_key, _)| **other_key != key);
        own_cost + others.map(|(_, queue)| own_cost.min(RENEWAL_FACTOR * queue.cost)).sum::<usize>()
    }

    /// Returns all items, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        let entries = self.queues.values().flat_map(|queue| queue.late.iter().chain(&queue.timely));
        entries.map(|entry| &entry.item)
    }

    /// Adds `items` as one group. `cost`, per item, must be positive.
    pub fn push_group(
        &mut self,
        key: K,
        start_by: Duration,
        cost: usize,
        items: impl IntoIterator<Item = T>,
    ) {
        let mut items = items.into_iter().peekable();
        if items.peek().is_none() {
            return;
        }
        let queue = self.queues.entry(key).or_insert_with(|| {
            self.turns.insert((self.virtual_time + cost as u64, key));
            KeyQueue { timely: VecDeque::new(), late: Vec::new(), started_group_id: None, cost: 0 }
        });
        let (group_id, earlier_len) = (self.next_group_id, queue.timely.len());
        queue.timely.extend(items.map(|item| Entry { item, cost, group_id, start_by }));
        let item_count = queue.timely.len() - earlier_len;
        self.len += item_count;
        queue.cost += item_count * cost;
        self.queued_cost += item_count * cost;
        self.next_group_id += 1;
    }

    /// Returns whether [`Self::pop_item`] would return an item.
    pub fn has_item(&self, is_eligible: impl Fn(K) -> bool) -> bool {
        self.queues.keys().any(|key| is_eligible(*key))
    }

    /// Removes the next item of a key that `is_eligible`. The other keys keep their turns.
    pub fn pop_item(&mut self, now: Duration, is_eligible: impl Fn(K) -> bool) -> Option<T> {
        let (turn_time, key) = *self.turns.iter().find(|(_, key)| is_eligible(*key))?;
        self.turns.remove(&(turn_time, key));
        self.virtual_time = self.virtual_time.max(turn_time);
        let queue = self.queues.get_mut(&key).expect("every key in turns has a queue");
        let entry = queue.pop_entry(now).expect("no queue is empty");
        queue.cost -= entry.cost;
        self.queued_cost -= entry.cost;
        self.popped_cost += entry.cost as u64;
        if queue.is_empty() {
            self.queues.remove(&key);
        } else {
            self.turns.insert((self.virtual_time + entry.cost as u64, key));
        }
        self.len -= 1;
        Some(entry.item)
    }

    /// Removes and returns the items that `is_removed` accepts. It visits every item.
    pub fn remove_items(&mut self, is_removed: impl Fn(&T) -> bool) -> Vec<T> {
        self.remove_from_queues(0, is_removed)
    }

    /// Like [`Self::remove_items`], but spares each key whose queued cost is below the average.
    pub fn remove_excess_items(&mut self, is_removed: impl Fn(&T) -> bool) -> Vec<T> {
        self.remove_from_queues(self.queued_cost / self.queues.len().max(1), is_removed)
    }

    fn remove_from_queues(&mut self, min_cost: usize, is_removed: impl Fn(&T) -> bool) -> Vec<T> {
        let mut removed = Vec::new();
        self.queues.retain(|_, queue| {
            if queue.cost < min_cost {
                return true;
            }
            let mut timely = Vec::from(std::mem::take(&mut queue.timely));
            for entries in [&mut queue.late, &mut timely] {
                for entry in entries.extract_if(.., |entry| is_removed(&entry.item)) {
                    queue.cost -= entry.cost;
                    self.queued_cost -= entry.cost;
                    removed.push(entry.item);
                }
            }
            queue.timely = timely.into();
            !queue.is_empty()
        });
        self.turns.retain(|(_, key)| self.queues.contains_key(key));
        self.len -= removed.len();
        removed
    }
}

impl<T> KeyQueue<T> {
    fn is_empty(&self) -> bool {
        self.timely.is_empty() && self.late.is_empty()
    }

    fn pop_entry(&mut self, now: Duration) -> Option<Entry<T>> {
        let is_late = |entry: &mut Entry<T>| {
            now > entry.start_by && Some(entry.group_id) != self.started_group_id
        };
        while let Some(entry) = self.timely.pop_front_if(is_late) {
            self.late.push(entry);
        }
        if self.timely.is_empty() {
            let group_id = self.late.last()?.group_id;
            let start_index = self.late.partition_point(|entry| entry.group_id < group_id);
            self.timely.extend(self.late.drain(start_index..));
        }
        self.timely.pop_front().inspect(|entry| self.started_group_id = Some(entry.group_id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(10);
    const PAST: Duration = Duration::from_secs(9);

    fn pop_items(queue: &mut FairQueue<u8, char>, count: usize) -> String {
        std::iter::from_fn(|| queue.pop_item(NOW, |_| true)).take(count).collect()
    }

    #[test]
    fn keys_take_turns_in_proportion_to_cost() {
        let mut queue = FairQueue::default();
        queue.push_group(1, NOW, 1, "abcdefg".chars());
        queue.push_group(2, NOW, 3, "XYZ".chars());
        assert_eq!(pop_items(&mut queue, 99), "abcXdefYgZ");
        assert!(queue.is_empty());
    }

    #[test]
    fn stream_of_new_keys_starves_no_backlog() {
        let mut queue = FairQueue::default();
        queue.push_group(9, NOW, 1, "abc".chars());
        let mut order = String::new();
        for key in 0..6 {
            queue.push_group(key, NOW, 1, ['X']);
            order += &pop_items(&mut queue, 1);
        }
        assert!(order.contains("a") && order.contains("b"), "{order}");
    }

    #[test]
    fn late_groups_follow_timely_ones_newest_first() {
        let mut queue = FairQueue::default();
        for (start_by, items) in [(PAST, "ab"), (PAST, "cd"), (NOW, "ef"), (NOW, "g")] {
            queue.push_group(1, start_by, 1, items.chars());
        }
        assert_eq!(pop_items(&mut queue, 99), "efgcdab");
    }

    #[test]
    fn finishes_started_group_before_newer_one() {
        let mut queue = FairQueue::default();
        queue.push_group(1, PAST, 1, "abc".chars());
        assert_eq!(pop_items(&mut queue, 1), "a");
        queue.push_group(1, NOW, 1, ['d']);
        assert_eq!(pop_items(&mut queue, 99), "bcd");
    }

    #[test]
    fn late_groups_keep_turn_of_their_key() {
        let mut queue = FairQueue::default();
        queue.push_group(1, NOW, 1, "abc".chars());
        queue.push_group(2, PAST, 1, "XY".chars());
        assert_eq!(pop_items(&mut queue, 99), "aXbYc");
    }

    #[test]
    fn skips_ineligible_keys_and_removed_items() {
        let mut queue = FairQueue::default();
        queue.push_group(1, PAST, 1, "ab".chars());
        queue.push_group(2, NOW, 1, "XY".chars());
        queue.push_group(3, NOW, 1, []);
        assert_eq!(queue.pop_item(NOW, |key| key == 2), Some('X'));
        assert_eq!(queue.remove_items(|item| "aY".contains(*item)), ['a', 'Y']);
        assert_eq!((queue.len(), pop_items(&mut queue, 99)), (1, "b".into()));
        assert_eq!((queue.get_queued_cost(), queue.get_popped_cost()), (0, 2));
    }
}
