//! Runs a range of seeds on several threads, with a timeout for each.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use super::report::{Property, Report, SimulationSummary, Violation};

/// A seed takes about 0.25 s on an idle core, so only an endless loop reaches this.
pub const DEFAULT_SEED_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug)]
pub struct SeedRunner {
    /// The most seeds that run at once. It must not be 0.
    pub thread_count: usize,
    /// In real time. The thread of a seed that exceeds it runs on until the process exits.
    pub seed_timeout: Duration,
}

impl Default for SeedRunner {
    fn default() -> Self {
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self { thread_count, seed_timeout: DEFAULT_SEED_TIMEOUT }
    }
}

impl SeedRunner {
    /// Calls `run_seed` for each of `seeds` on a new thread, and `report_violation` when one fails.
    pub fn run_seeds(
        &self,
        mut seeds: Range<u64>,
        run_seed: fn(u64) -> Report,
        mut report_violation: impl FnMut(u64, &Violation),
    ) -> SimulationSummary {
        assert_ne!(self.thread_count, 0, "thread_count must not be 0");
        let (sender, receiver) = mpsc::channel();
        let (mut summary, mut start_times) = (SimulationSummary::default(), BTreeMap::new());
        loop {
            for seed in seeds.by_ref().take(self.thread_count - start_times.len()) {
                let sender = sender.clone();
                start_times.insert(seed, Instant::now());
                std::thread::spawn(move || {
                    _ = sender.send((seed, catch_unwind(AssertUnwindSafe(|| run_seed(seed)))));
                });
            }
            // The seeds start in ascending order.
            let Some((&oldest_seed, started_at)) = start_times.first_key_value() else {
                return summary;
            };
            let timeout = self.seed_timeout.saturating_sub(started_at.elapsed());
            let (seed, report) = match receiver.recv_timeout(timeout) {
                Ok((seed, result)) => (seed, result.unwrap_or_else(|panic| resume_unwind(panic))),
                Err(_) => (oldest_seed, self.create_timeout_report()),
            };
            // A seed can finish after its timeout was reported.
            if start_times.remove(&seed).is_some() {
                report.violation.iter().for_each(|violation| report_violation(seed, violation));
                summary = summary.merge(SimulationSummary::from_report(seed, report));
            }
        }
    }

    fn create_timeout_report(&self) -> Report {
        let description = format!("the run exceeds its timeout of {:?}", self.seed_timeout);
        let violation = Some(Violation { property: Property::Termination, description });
        Report { violation, ..Report::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn block_forever(_seed: u64) -> Report {
        loop {
            std::thread::park();
        }
    }

    #[test]
    fn reports_each_endless_seed_and_starts_the_next() {
        let runner = SeedRunner { thread_count: 2, seed_timeout: Duration::from_millis(10) };
        let mut reported = Vec::new();
        let summary = runner.run_seeds(7..10, block_forever, |seed, violation| {
            reported.push((seed, violation.property));
        });
        assert_eq!(reported, [7, 8, 9].map(|seed| (seed, Property::Termination)));
        assert_eq!((summary.seed_count, summary.violations.len()), (3, 3));
    }

    #[test]
    fn runs_each_seed_once() {
        let runner = SeedRunner { thread_count: 3, ..SeedRunner::default() };
        let count_seed =
            |seed| Report { counters: [("sum".into(), seed)].into(), ..Report::default() };
        let summary = runner.run_seeds(1..11, count_seed, |seed, _| panic!("seed {seed} failed"));
        assert_eq!((summary.seed_count, summary.counters["sum"]), (10, 55));
    }
}
