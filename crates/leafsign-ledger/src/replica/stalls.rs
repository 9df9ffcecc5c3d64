//! How long work has waited in each stage of a request without any of it finishing.
//!
//! An overloaded stage keeps finishing work, so a backlog is no stall.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use leafsign_protocol::operator::StalledStage;

use crate::timing::{MAINTENANCE_INTERVAL, STALL_RETENTION};

#[derive(Clone, Debug)]
pub struct StallMonitor {
    timeout: Duration,
    sampled_at: Duration,
    /// In the order of `STAGES`.
    durations: [Duration; 3],
    /// Each recent stall's last sample and duration, oldest first.
    recent: VecDeque<(Duration, Duration)>,
}

/// The commit may wait this many timeouts, about as long as a request does. A shorter wait may be one
/// long entry on a slow link, which the next leader would have to send again.
const COMMIT_TIMEOUT_FACTOR: u32 = 3;
/// A stall of a stage also stalls the later ones.
const STAGES: [StalledStage; 3] = [StalledStage::Log, StalledStage::Applier, StalledStage::Commit];

impl StallMonitor {
    /// A worker's wait of `timeout` is a stall.
    pub fn new(now: Duration, timeout: Duration) -> Self {
        Self { timeout, sampled_at: now, durations: Default::default(), recent: VecDeque::new() }
    }

    pub fn record_progress(&mut self, stage: StalledStage) {
        self.durations[stage as usize] = Duration::ZERO;
    }

    /// Call it once per [`MAINTENANCE_INTERVAL`].
    pub fn record_sample(&mut self, now: Duration, has_work: impl Fn(StalledStage) -> bool) {
        // A pause of the whole process says nothing about its stages.
        let elapsed = now.saturating_sub(self.sampled_at).min(2 * MAINTENANCE_INTERVAL);
        let previous_sample = std::mem::replace(&mut self.sampled_at, now);
        for (stage, duration) in STAGES.into_iter().zip(&mut self.durations) {
            *duration = if has_work(stage) { *duration + elapsed } else { Duration::ZERO };
        }
        let duration = self.get_stall_duration();
        if !duration.is_zero() {
            let ongoing = self.recent.pop_back_if(|(sampled_at, _)| *sampled_at == previous_sample);
            self.recent.push_back((now, ongoing.map_or(duration, |it| duration.max(it.1))));
        }
        self.recent.retain(|(sampled_at, _)| now < *sampled_at + STALL_RETENTION);
    }

    /// Returns the first stage that is stalled.
    pub fn find_stalled_stage(&self) -> Option<StalledStage> {
        STAGES.into_iter().find(|stage| self.find_overdue_duration(*stage).is_some())
    }

    /// Returns how long the longest present stall has lasted, or zero.
    pub fn get_stall_duration(&self) -> Duration {
        let stalled = STAGES.into_iter().filter(|it| self.find_overdue_duration(*it).is_some());
        stalled.map(|stage| self.durations[stage as usize]).max().unwrap_or_default()
    }

    /// Returns whether a stall has outlasted a handover, in a stage that the peers' answers wait for.
    /// They commit without this replica's log.
    pub fn is_blocking_peers(&self) -> bool {
        [StalledStage::Applier, StalledStage::Commit]
            .into_iter()
            .any(|stage| self.find_overdue_duration(stage) >= Some(self.timeout))
    }

    /// Returns the durations of the two longest stalls within [`STALL_RETENTION`], or zero.
    pub fn get_longest_stalls(&self) -> [Duration; 2] {
        let mut durations = Vec::from_iter(self.recent.iter().map(|(_, duration)| *duration));
        durations.sort_unstable_by_key(|duration| Reverse(*duration));
        std::array::from_fn(|index| durations.get(index).copied().unwrap_or_default())
    }

    fn find_overdue_duration(&self, stage: StalledStage) -> Option<Duration> {
        let factor = if stage == StalledStage::Commit { COMMIT_TIMEOUT_FACTOR } else { 1 };
        self.durations[stage as usize].checked_sub(factor * self.timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(1);

    fn run_samples(monitor: &mut StallMonitor, duration: Duration, busy: Option<StalledStage>) {
        let end = monitor.sampled_at + duration;
        while monitor.sampled_at < end {
            let now = monitor.sampled_at + MAINTENANCE_INTERVAL;
            monitor.record_sample(now, |stage| Some(stage) == busy);
        }
    }

    #[test]
    fn reports_a_stage_only_while_it_finishes_nothing() {
        for stage in STAGES {
            let mut monitor = StallMonitor::new(Duration::ZERO, TIMEOUT);
            for _ in 0..10 {
                monitor.record_progress(stage);
                run_samples(&mut monitor, TIMEOUT / 2, Some(stage));
                assert_eq!(monitor.find_stalled_stage(), None);
            }
            run_samples(&mut monitor, COMMIT_TIMEOUT_FACTOR * TIMEOUT, Some(stage));
            assert_eq!(monitor.find_stalled_stage(), Some(stage));
            monitor.record_progress(stage);
            assert_eq!(monitor.find_stalled_stage(), None);
        }
    }

    #[test]
    fn ignores_a_pause_of_the_process() {
        let mut monitor = StallMonitor::new(Duration::ZERO, TIMEOUT);
        monitor.record_sample(5 * TIMEOUT, |_| true);
        assert_eq!(monitor.find_stalled_stage(), None);
    }

    #[test]
    fn retains_the_longest_stalls_for_a_limited_time() {
        let mut monitor = StallMonitor::new(Duration::ZERO, TIMEOUT);
        run_samples(&mut monitor, 3 * TIMEOUT, Some(StalledStage::Log));
        assert_eq!(monitor.get_longest_stalls(), [3 * TIMEOUT, Duration::ZERO]);
        run_samples(&mut monitor, 2 * TIMEOUT, Some(StalledStage::Applier));
        assert_eq!(monitor.get_longest_stalls(), [3 * TIMEOUT, 2 * TIMEOUT]);
        run_samples(&mut monitor, STALL_RETENTION, None);
        assert_eq!(monitor.get_longest_stalls(), [Duration::ZERO; 2]);
    }
}
