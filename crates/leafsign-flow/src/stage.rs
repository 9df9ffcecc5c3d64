//! A fair queue in front of a window.

use std::ops::Range;
use std::time::Duration;

use crate::{DelayWindow, FairQueue};

/// A backlog that drains within this time, as after a burst or an election, causes no refusal.
const BURST_TOLERANCE: Duration = Duration::from_secs(1);
/// The time constant of the service rate, and the time without excess that ends an overload.
const AVERAGING_PERIOD: Duration = BURST_TOLERANCE.checked_div(4).unwrap();
/// The wait in an overloaded queue: long enough to keep the window full.
const OVERLOAD_WAIT: Duration = BURST_TOLERANCE.checked_div(20).unwrap();

/// One resource of a pipeline. `window` keeps the resource busy and its own queue short, so the
/// backlog waits in `queue`, where it is fair, ordered by deadline, and cheap to drop.
///
/// The owner acquires a permit from `window` for the work that it starts with popped items.
///
/// A stage is *overloaded* once items have missed their deadlines for a second. It then drops such
/// items, and refuses a key's new ones while that key has a backlog, which costs far less.
#[derive(Clone, Debug)]
pub struct Stage<K, T> {
    pub queue: FairQueue<K, T>,
    pub window: DelayWindow,
    /// From the first to the latest sign of more demand than capacity.
    excess_period: Option<Range<Duration>>,
    /// The cost that leaves `queue` per second, as of `sampled_at` and `sampled_cost`.
    service_rate: f64,
    sampled_at: Duration,
    sampled_cost: u64,
}

impl<K: Copy + Ord, T> Stage<K, T> {
    pub fn new(window: DelayWindow) -> Self {
        Self {
            queue: FairQueue::default(),
            window,
            excess_period: None,
            service_rate: 0.0,
            sampled_at: Duration::ZERO,
            sampled_cost: 0,
        }
    }

    /// Queues a group whose items each take `cost` of the window, and whose caller presumably gives
    /// up at `deadline`. The group becomes late once it could not finish by then.
    pub fn push_group(
        &mut self,
        key: K,
        deadline: Duration,
        cost: usize,
        items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
    ) {
        let items = items.into_iter();
        // The group enters at the window's rate. Its last item then takes the target delay, and
        // half as much again is allowed for the window's overshoot.
        let window_count = (cost * items.len()) as f64 / self.window.get_limit() as f64;
        let duration = self.window.get_target_delay().mul_f64(window_count + 1.5);
        self.queue.push_group(key, deadline.saturating_sub(duration), cost, items);
    }

    /// Removes the next item, unless the window is full.
    pub fn pop_item(&mut self, now: Duration) -> Option<T> {
        (self.window.get_available() > 0).then(|| self.queue.pop_item(now, |_| true))?
    }

    pub fn is_overloaded(&self, now: Duration) -> bool {
        self.excess_period.as_ref().is_some_and(|period| {
            period.end >= period.start + BURST_TOLERANCE && now <= period.end + AVERAGING_PERIOD
        })
    }

    /// Returns whether the owner may queue a new item of `key`. Otherwise it must refuse the item.
    pub fn admit_item(&mut self, now: Duration, key: K) -> bool {
        let max_cost = self.service_rate * OVERLOAD_WAIT.as_secs_f64();
        if self.is_overloaded(now) && self.queue.get_backlog_cost(key) as f64 > max_cost {
            self.record_excess(now);
            return false;
        }
        true
    }

    /// Like [`Self::admit_item`], for a group of `cost` in all that may wait `extra_wait` longer.
    ///
    /// The groups of different keys advance together, so too many of them would all finish late, even if
    /// no key had a backlog. A group that cannot finish within `timeout` is excess from its arrival.
    pub fn admit_group(
        &mut self,
        now: Duration,
        key: K,
        cost: usize,
        extra_wait: Duration,
        timeout: Duration,
    ) -> bool {
        let exceeds =
            |cost: usize, wait: Duration| cost as f64 > self.service_rate * wait.as_secs_f64();
        // Otherwise a group that is too large for the rate would leave the stage idle.
        if !exceeds(self.queue.get_queued_cost(), OVERLOAD_WAIT) {
            return true;
        }
        let is_overloaded = self.is_overloaded(now);
        let max_wait = if is_overloaded { OVERLOAD_WAIT + extra_wait } else { timeout };
        let is_excess = exceeds(self.queue.estimate_completion_cost(key, cost), max_wait);
        if is_excess {
            self.record_excess(now);
        }
        !(is_excess && is_overloaded)
    }

    /// While overloaded, removes and returns the items that `is_overdue` accepts, except those of
    /// keys with less than the average backlog. The owner calls it about ten times a second.
    pub fn shed_items(&mut self, now: Duration, is_overdue: impl Fn(&T) -> bool) -> Vec<T> {
        let period = AVERAGING_PERIOD.as_secs_f64();
        let elapsed = now.saturating_sub(self.sampled_at).as_secs_f64();
        let served_cost = (self.queue.get_popped_cost() - self.sampled_cost) as f64;
        self.service_rate = (self.service_rate * period + served_cost) / (period + elapsed);
        (self.sampled_at, self.sampled_cost) = (now, self.queue.get_popped_cost());

        if !self.queue.iter().any(&is_overdue) {
            return Vec::new();
        }
        self.record_excess(now);
        if self.is_overloaded(now) {
            self.queue.remove_excess_items(is_overdue)
        } else {
            Vec::new()
        }
    }

    /// Records that demand exceeds capacity at `now`.
    pub fn record_excess(&mut self, now: Duration) {
        self.record_lasting_excess(now, Duration::ZERO);
    }

    /// Records that it has done so for `duration`, in a queue in front of this stage.
    pub fn record_lasting_excess(&mut self, now: Duration, duration: Duration) {
        let period =
            self.excess_period.take().filter(|period| now <= period.end + AVERAGING_PERIOD);
        let start = now.saturating_sub(duration);
        self.excess_period = Some(period.map_or(start, |period| period.start.min(start))..now);
    }

    /// Forgets the excess so far, because the server is stalled: its backlog is then no overload.
    pub fn reset_overload(&mut self) {
        self.excess_period = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_stage() -> Stage<(), char> {
        Stage::new(DelayWindow::new(Duration::from_millis(100), 1..=4))
    }

    #[test]
    fn group_that_cannot_finish_in_time_yields() {
        let mut stage = create_stage();
        let deadline = Duration::from_millis(300);
        stage.push_group((), deadline, 1, ['a'; 4]);
        stage.push_group((), deadline, 1, ['b']);
        assert_eq!(stage.clone().pop_item(Duration::from_millis(50)), Some('a'));
        assert_eq!(stage.pop_item(Duration::from_millis(51)), Some('b'));
    }

    /// Serves one item per millisecond, and offers `rate` per millisecond of key 0 during `times_ms`
    /// and one per 10 ms of key 1. Returns the served, refused and shed items of each key.
    fn offer_load(
        stage: &mut Stage<usize, (usize, Duration)>,
        rate: usize,
        times_ms: Range<u64>,
    ) -> [[usize; 3]; 2] {
        let mut counts = [[0; 3]; 2];
        for time_ms in times_ms {
            let now = Duration::from_millis(time_ms);
            let deadline = now + Duration::from_millis(400);
            for key in std::iter::repeat_n(0, rate).chain((time_ms % 10 == 0).then_some(1)) {
                if stage.admit_item(now, key) {
                    stage.push_group(key, deadline, 1, [(key, deadline)]);
                } else {
                    counts[key][1] += 1;
                }
            }
            if let Some((key, _)) = stage.pop_item(now) {
                counts[key][0] += 1;
            }
            if time_ms % 100 == 0 {
                let shed_items = stage.shed_items(now, |&(_, deadline)| now >= deadline);
                shed_items.iter().for_each(|&(key, _)| counts[key][2] += 1);
            }
        }
        counts
    }

    #[test]
    fn refuses_only_the_heavy_key_and_only_during_lasting_overload() {
        let mut stage = Stage::new(DelayWindow::new(Duration::from_millis(10), 1..=4));
        assert_eq!(offer_load(&mut stage, 3, 0..1400), [[1260, 0, 0], [140, 0, 0]]);
        offer_load(&mut stage, 3, 1400..3000);
        let [[served_count, refused_count, shed_count], light_counts] =
            offer_load(&mut stage, 3, 3000..4000);
        assert_eq!((served_count, shed_count, light_counts), (900, 0, [100, 0, 0]));
        assert!(refused_count.abs_diff(2100) < 5, "{refused_count} refusals");
        assert!(stage.queue.len() < 60, "{} items are queued", stage.queue.len());

        offer_load(&mut stage, 0, 4000..4300);
        assert_eq!(offer_load(&mut stage, 500, 4300..4301)[0], [1, 0, 0], "a new burst is queued");
    }

    /// Serves 10 items per millisecond, and offers a group of 100 from each of 300 keys in turn, at three
    /// times that rate. No key has a backlog, and without admission no group would finish in time.
    #[test]
    fn admits_only_the_groups_that_can_finish_in_time() {
        let (extra_wait, timeout) = (Duration::from_millis(500), Duration::from_millis(950));
        let mut stage = Stage::new(DelayWindow::new(Duration::from_millis(10), 1000..=1000));
        let (mut group_count, mut finished_count) = (0, 0);
        for time_ms in 0..6000 {
            let now = Duration::from_millis(time_ms);
            while group_count * 100 < 30 * time_ms {
                group_count += 1;
                let (key, deadline) = (group_count % 300, now + timeout);
                if stage.admit_group(now, key, 100, extra_wait, timeout) {
                    stage.push_group(key, deadline, 1, (0..100).map(|index| (index, deadline)));
                }
            }
            for (index, deadline) in std::iter::from_fn(|| stage.pop_item(now)).take(10) {
                finished_count += u32::from(time_ms >= 3000 && index == 99 && now <= deadline);
            }
            if time_ms % 100 == 0 {
                stage.shed_items(now, |&(_, deadline)| now >= deadline);
            }
        }
        assert!(finished_count >= 285, "{finished_count} of 300 possible groups finished in time");
    }

    #[test]
    fn overloaded_stage_admits_a_long_backlog_that_meets_its_deadlines() {
        let mut stage = Stage::new(DelayWindow::new(Duration::from_millis(10), 1..=4));
        offer_load(&mut stage, 3, 0..3000);
        let (now, extra_wait) = (Duration::from_secs(3), Duration::from_secs(1));
        stage.push_group(2, Duration::MAX, 1, [(2, Duration::MAX); 300]);
        let mut admit_group =
            |key, cost| stage.admit_group(now, key, cost, extra_wait, Duration::MAX);
        assert_eq!(
            [admit_group(2, 100), admit_group(2, 500), admit_group(3, 100)],
            [true, false, true]
        );
    }

    #[test]
    fn excess_in_an_earlier_queue_counts_from_its_start() {
        let (mut stage, now) = (create_stage(), Duration::from_secs(5));
        stage.record_lasting_excess(now, Duration::from_millis(900));
        assert!(!stage.is_overloaded(now));
        let later = now + Duration::from_millis(100);
        stage.record_excess(later);
        assert!(stage.is_overloaded(later));
    }

    #[test]
    fn pops_nothing_while_window_is_full() {
        let mut stage = create_stage();
        stage.push_group((), Duration::MAX, 1, ['a']);
        let permit = stage.window.acquire(Duration::ZERO, 4);
        assert_eq!(stage.pop_item(Duration::ZERO), None);
        stage.window.cancel(permit);
        assert_eq!(stage.pop_item(Duration::ZERO), Some('a'));
    }
}
