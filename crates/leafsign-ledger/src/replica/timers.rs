//! The replica's timers, in one table.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Timer {
    /// Raft's heartbeat, or its wait for the leader.
    Consensus,
    /// The next entry, or the next frame of proposals.
    Batch,
    HeadWrite,
    Status,
    DiskSpace,
    Maintenance,
}

#[derive(Clone, Debug, Default)]
pub struct Timers([Option<Duration>; Timer::Maintenance as usize + 1]);

impl Timers {
    pub fn set(&mut self, timer: Timer, deadline: Option<Duration>) {
        self.0[timer as usize] = deadline;
    }

    /// Returns whether a periodic timer is due, and if so starts its next `interval`.
    pub fn restart_if_due(&mut self, timer: Timer, now: Duration, interval: Duration) -> bool {
        let is_due = self.0[timer as usize].is_none_or(|deadline| deadline <= now);
        if is_due {
            self.set(timer, Some(now + interval));
        }
        is_due
    }

    pub fn get_deadline(&self) -> Duration {
        self.0.iter().flatten().copied().min().unwrap_or_default()
    }
}
