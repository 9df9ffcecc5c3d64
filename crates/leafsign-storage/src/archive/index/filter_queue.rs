//! The keys whose filters are built in advance of their lookups, and the rate of those reads.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

/// A shorter read counts as this many bytes, which also bounds the reads per second.
const MIN_COUNTED_LEN: u64 = 64 << 10;
/// The bytes of small keys share their pages, so they count as at most this many times their length.
const MAX_COUNTED_FACTOR: u64 = 16;
/// The reads of this much time may follow each other without a pause.
const BURST_DURATION: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct FilterQueue {
    /// In the order of their builds.
    key_ids: VecDeque<u64>,
    /// The keys of the first review whose builds have not ended, or `None` before that review. Later
    /// reviews add none, since keys that compete for memory can cause builds for ever.
    initial_keys: Option<BTreeSet<u64>>,
    /// Of the reads for `initial_keys`.
    initial_read_count: u64,
    /// The time by which the rate allows the reads so far.
    paced_until: Option<Instant>,
}

impl FilterQueue {
    pub fn is_empty(&self) -> bool {
        self.key_ids.is_empty()
    }

    /// Returns how many keys lack the filters that were due at the first review, or `None` before it.
    pub fn count_initial_keys(&self) -> Option<usize> {
        self.initial_keys.as_ref().map(BTreeSet::len)
    }

    pub fn count_initial_reads(&self) -> u64 {
        self.initial_read_count
    }

    pub fn record_read(&mut self, key_id: u64) {
        self.initial_read_count +=
            u64::from(self.initial_keys.as_ref().is_some_and(|keys| keys.contains(&key_id)));
    }

    /// Makes the next review count as the first.
    pub fn expect_new_filters(&mut self) {
        self.initial_keys = None;
    }

    /// `key_ids` are all that a review has found due.
    pub fn replace_keys(&mut self, key_ids: Vec<u64>) {
        match &mut self.initial_keys {
            Some(keys) if keys.is_empty() => {}
            Some(keys) => *keys = key_ids.iter().copied().filter(|it| keys.contains(it)).collect(),
            None => self.initial_keys = Some(key_ids.iter().copied().collect()),
        }
        self.key_ids = key_ids.into();
    }

    pub fn append_keys(&mut self, key_ids: Vec<u64>) {
        self.key_ids.extend(key_ids);
    }

    /// Returns the key of the next step. It stays queued, so a review can put others before it.
    pub fn find_next_key(&self) -> Option<u64> {
        self.key_ids.front().copied()
    }

    /// Call it once the builds of `key_id` have finished or failed.
    pub fn finish_key(&mut self, key_id: u64) {
        self.key_ids.pop_front_if(|first| *first == key_id);
        self.initial_keys.iter_mut().for_each(|keys| _ = keys.remove(&key_id));
    }

    /// Counts a read of `len` bytes of one key, and returns the time from which `bytes_per_second` allows it.
    pub fn schedule_read(&mut self, now: Instant, len: u64, bytes_per_second: u64) -> Instant {
        let seconds =
            len.max(MIN_COUNTED_LEN.min(MAX_COUNTED_FACTOR * len)) as f64 / bytes_per_second as f64;
        let paced_until =
            self.paced_until.map_or(now, |it| it.max(now)) + Duration::from_secs_f64(seconds);
        self.paced_until = Some(paced_until);
        paced_until.checked_sub(BURST_DURATION).unwrap_or(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_only_the_keys_of_the_first_review() {
        let mut queue = FilterQueue::default();
        assert_eq!(queue.count_initial_keys(), None);
        queue.replace_keys(vec![3, 1, 2]);
        queue.finish_key(3);
        assert_eq!((queue.find_next_key(), queue.count_initial_keys()), (Some(1), Some(2)));
        queue.replace_keys(vec![4, 3, 1]);
        queue.finish_key(1);
        assert_eq!((queue.find_next_key(), queue.count_initial_keys()), (Some(4), Some(0)));
    }

    #[test]
    fn limits_the_bytes_and_the_count_of_reads() {
        for (len, expected_seconds) in [(409, 1), (4096, 10), (4 * MIN_COUNTED_LEN, 40)] {
            let (mut queue, start_time) = (FilterQueue::default(), Instant::now());
            let schedule_read =
                |now, _| queue.schedule_read(now, len, 100 * MIN_COUNTED_LEN).max(now);
            let end_time = (0..1000).fold(start_time, schedule_read);
            assert_eq!((end_time - start_time).as_secs_f64().round() as u64, expected_seconds);
        }
    }
}
