//! The CPU time that urgent slices are guaranteed, when idle cores do not supply it.
//!
//! A slice on a foreground thread delays requests, so the guarantee follows the signer's own use of
//! leaves. A fixed fraction of the threads would be unattainable where other processes use the same
//! cores, and every foreground thread would then build until the tree is finished.

use std::time::Duration;

/// Building a leaf costs at most as much as signing and verifying with it, so trees are built at
/// least this many times as fast as the signer spends them.
const SHARE_PER_SIGNING_CORE: f64 = 2.0;
/// Cores guaranteed without any signing, since other signers may wait for this one's slices.
const MIN_SHARE: f64 = 1.0;
/// The largest share, as a fraction of the threads.
const MAX_SHARE_PER_THREAD: f64 = 0.5;
/// Time constant of the average signing load.
const LOAD_AVERAGING_TIME: Duration = Duration::from_millis(100);
/// How far urgent slices may be ahead of their share, or behind it. They start ahead.
const SLACK: Duration = Duration::from_millis(30);
/// Requests that no thread has served for this long go first for as long. A process that gets less
/// CPU time than the share would otherwise serve none until the tree is finished.
const REQUEST_TURN: Duration = Duration::from_millis(20);

/// Decides when a foreground thread runs an urgent slice. All times count from one origin.
pub(super) struct UrgentShare {
    thread_count: usize,
    /// Average cores used for signing, as of `signed_at`.
    signing_load: f64,
    signed_at: Duration,
    /// The time at which the urgent slices run so far amount to their share.
    due_at: Duration,
    /// Urgent slices now on foreground threads.
    running_count: usize,
    /// When a thread last took work that a request waits for.
    served_at: Duration,
    request_turn_end: Duration,
}

impl UrgentShare {
    pub fn new(thread_count: usize) -> Self {
        Self {
            thread_count,
            signing_load: 0.0,
            signed_at: Duration::ZERO,
            due_at: Duration::ZERO,
            running_count: 0,
            served_at: Duration::ZERO,
            request_turn_end: Duration::ZERO,
        }
    }

    /// Whether waiting requests go before a slice that is due.
    pub fn is_request_turn(&self, now: Duration) -> bool {
        now < self.request_turn_end || now >= self.served_at + REQUEST_TURN
    }

    /// Records that a thread takes work that a request waits for.
    pub fn record_service(&mut self, now: Duration) {
        if now >= self.served_at + REQUEST_TURN {
            self.request_turn_end = now + REQUEST_TURN;
        }
        self.served_at = now;
    }

    pub fn record_signing(&mut self, now: Duration, cpu_time: Duration) {
        self.signing_load =
            self.get_signing_load(now) + cpu_time.div_duration_f64(LOAD_AVERAGING_TIME);
        self.signed_at = now;
    }

    /// Counts the CPU time of a finished urgent slice, on whichever thread it ran.
    pub fn record_building(&mut self, now: Duration, cpu_time: Duration) {
        let earned = cpu_time.div_f64(self.get_share(now));
        self.due_at =
            (self.due_at + earned).clamp(now.saturating_sub(SLACK), now + SLACK.max(earned));
    }

    /// Leaves new urgent slices to the background threads at first.
    pub fn restart(&mut self, now: Duration) {
        self.due_at = now + SLACK;
    }

    /// Returns when the next slice is due on a foreground thread; `None` until a running one ends.
    ///
    /// A slice counts only once it is finished, so without this limit every thread would start one.
    pub fn get_due_time(&self, now: Duration) -> Option<Duration> {
        (self.running_count as f64 <= self.get_share(now)).then_some(self.due_at)
    }

    pub fn start_slice(&mut self) {
        self.running_count += 1;
    }

    pub fn finish_slice(&mut self) {
        self.running_count -= 1;
    }

    /// Returns the guaranteed cores.
    fn get_share(&self, now: Duration) -> f64 {
        (SHARE_PER_SIGNING_CORE * self.get_signing_load(now))
            .max(MIN_SHARE)
            .min(MAX_SHARE_PER_THREAD * self.thread_count as f64)
    }

    fn get_signing_load(&self, now: Duration) -> f64 {
        let age = now.saturating_sub(self.signed_at);
        self.signing_load * (-age.div_duration_f64(LOAD_AVERAGING_TIME)).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(1);
    const SLICE_STEP_COUNT: u32 = 5;
    const STEP_COUNT: u32 = 10_000;

    /// Returns the average and the largest number of foreground threads that build, while slices
    /// are always queued, signing uses `signing_cores`, and background threads get `idle_cores`.
    fn simulate_pool(thread_count: usize, signing_cores: f64, idle_cores: f64) -> (f64, usize) {
        let mut share = UrgentShare::new(thread_count);
        share.restart(Duration::ZERO);
        let (mut end_steps, mut total_count, mut max_count) = (Vec::new(), 0, 0);
        for step in 0..STEP_COUNT {
            let now = STEP * step;
            share.record_signing(now, STEP.mul_f64(signing_cores));
            share.record_building(now, STEP.mul_f64(idle_cores));
            for _ in end_steps.extract_if(.., |end_step| *end_step == step) {
                share.finish_slice();
                share.record_building(now, STEP * SLICE_STEP_COUNT);
            }
            while end_steps.len() < thread_count
                && share.get_due_time(now).is_some_and(|due_at| now >= due_at)
            {
                share.start_slice();
                end_steps.push(step + SLICE_STEP_COUNT);
            }
            total_count += end_steps.len();
            max_count = max_count.max(end_steps.len());
        }
        (total_count as f64 / f64::from(STEP_COUNT), max_count)
    }

    /// Three signers of 24 threads on the same 24 cores, at 4,000 requests/s each.
    #[test]
    fn builds_nothing_in_the_foreground_while_idle_cores_outpace_signing() {
        assert_eq!(simulate_pool(24, 1.0, 5.0), (0.0, 0));
    }

    #[test]
    fn leaves_most_threads_to_requests_when_other_processes_take_the_idle_cores() {
        let (average_count, max_count) = simulate_pool(24, 1.0, 0.0);
        assert!((1.9..2.1).contains(&average_count), "average_count is {average_count}");
        assert_eq!(max_count, 3);
    }

    #[test]
    fn builds_on_one_core_without_any_signing() {
        let (average_count, _) = simulate_pool(24, 0.0, 0.0);
        assert!((0.95..1.05).contains(&average_count), "average_count is {average_count}");
    }

    #[test]
    fn builds_on_half_of_a_saturated_pool() {
        for thread_count in [1, 2, 3, 24] {
            let half_count = thread_count as f64 / 2.0;
            let ratio = simulate_pool(thread_count, half_count, 0.0).0 / half_count;
            assert!((0.95..1.05).contains(&ratio), "ratio is {ratio} with {thread_count} threads");
        }
    }

    #[test]
    fn gives_requests_half_of_the_time_while_the_share_is_unattainable() {
        let mut share = UrgentShare::new(2);
        let (mut longest_wait_ms, mut served_ms, mut served_count) = (0, 0, 0);
        // Requests always wait, a slice is always due, and each step takes 1 ms.
        for time_ms in 0..4000 {
            let now = Duration::from_millis(time_ms);
            if share.is_request_turn(now) {
                share.record_service(now);
                (served_ms, served_count) = (time_ms, served_count + 1);
            }
            longest_wait_ms = longest_wait_ms.max(time_ms - served_ms);
        }
        assert!(longest_wait_ms <= 20, "requests waited {longest_wait_ms} ms");
        assert!((1900..2100).contains(&served_count), "requests had {served_count} of 4000 ms");
    }
}
