//! The trial that datagrams must pass before they carry data again. See journal/link-trials.md.
//!
//! A policer passes probes, so only the real load shows whether it is gone. During a run of the
//! trial, the stream still delivers the data, and datagrams carry copies. A failed run delays nothing.

use std::time::Duration;

use super::loss::PacketCounts;
use super::timing::{JUDGEMENT_TIME, VERDICT_LIFETIME};

/// A run has at least this many packets, so that it tells a loss of 10% from one of 40%.
const MIN_PACKET_COUNT: u32 = 100;
/// A trial was too short if datagrams fail again within this many of its durations.
const RELAPSE_DURATION_COUNT: u32 = 4;

#[derive(Clone, Copy)]
pub struct Trial {
    /// Of each run.
    duration: Duration,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    /// The acknowledgement of a packet that is sent after this time starts a run.
    Waiting(Duration),
    Running {
        end_time: Duration,
        counts: PacketCounts,
    },
    Passed(Duration),
}

impl Trial {
    pub fn new() -> Self {
        Self { duration: Duration::ZERO, state: State::Passed(Duration::ZERO) }
    }

    /// Records that datagrams have failed. A policer with a large bucket passes a short trial, so
    /// each relapse doubles the duration.
    pub fn restart(&mut self, now: Duration) {
        let is_relapse = match self.state {
            State::Passed(time) => now < time + RELAPSE_DURATION_COUNT * self.duration,
            _ => false,
        };
        self.duration =
            if is_relapse { VERDICT_LIFETIME.min(2 * self.duration) } else { JUDGEMENT_TIME };
        self.state = State::Waiting(now);
    }

    /// Ends the trial without a verdict, because datagrams are in use again.
    pub fn cancel(&mut self) {
        if !self.is_passed() {
            *self = Self::new();
        }
    }

    pub fn is_passed(&self) -> bool {
        matches!(self.state, State::Passed(_))
    }

    /// Returns the end of the current run, and the longest interval between its packets.
    pub fn get_run(&self) -> Option<(Duration, Duration)> {
        let State::Running { end_time, .. } = self.state else { return None };
        Some((end_time, JUDGEMENT_TIME / MIN_PACKET_COUNT))
    }

    /// Takes an acknowledgement of the packet of `send_time`, and the packets that it settles.
    pub fn record_ack(&mut self, now: Duration, send_time: Duration, new_counts: PacketCounts) {
        match &mut self.state {
            State::Waiting(time) if send_time > *time => {
                let (end_time, counts) = (now + self.duration, PacketCounts::default());
                self.state = State::Running { end_time, counts };
            }
            State::Running { end_time, counts } => {
                counts.add_counts(new_counts);
                if counts.is_excessive() || now >= *end_time && counts.get_excess() > 0.0 {
                    self.state = State::Waiting(now);
                } else if now >= *end_time {
                    self.state = State::Passed(now);
                }
            }
            _ => {}
        }
    }
}
