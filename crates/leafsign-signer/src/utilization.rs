//! The share of its cores that the signer needs for requests. The leader has the least used signers build.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// Many slices long, since a slice's time is subtracted only at its end.
const PERIOD: Duration = Duration::from_millis(250);

pub(crate) struct Utilization {
    core_count: usize,
    period: Mutex<Period>,
}

struct Period {
    started_at: Instant,
    /// That of the process at `started_at`, plus the uncounted work since.
    uncounted_cpu_time: Duration,
    previous_percent: u8,
}

impl Utilization {
    pub fn new(core_count: usize) -> Self {
        Self { core_count, period: Period::start(0).into() }
    }

    /// Runs `work`, and leaves its CPU time out of the utilization.
    pub fn run_uncounted<R>(&self, work: impl FnOnce() -> R) -> R {
        let start_time = read_clock(ClockId::ThreadCPUTime);
        let output = work();
        self.period.lock().uncounted_cpu_time += read_clock(ClockId::ThreadCPUTime) - start_time;
        output
    }

    /// Returns the utilization of the latest finished period.
    pub fn measure_percent(&self) -> u8 {
        let period = &mut *self.period.lock();
        let duration = period.started_at.elapsed();
        if duration >= PERIOD {
            let cpu_time =
                read_clock(ClockId::ProcessCPUTime).saturating_sub(period.uncounted_cpu_time);
            let share = cpu_time.div_duration_f64(duration) / self.core_count as f64;
            *period = Period::start((100.0 * share.min(1.0)) as u8);
        }
        period.previous_percent
    }
}

impl Period {
    fn start(previous_percent: u8) -> Self {
        let uncounted_cpu_time = read_clock(ClockId::ProcessCPUTime);
        Self { started_at: Instant::now(), uncounted_cpu_time, previous_percent }
    }
}

fn read_clock(clock_id: ClockId) -> Duration {
    clock_gettime(clock_id).try_into().expect("a CPU time is not negative")
}
