//! The trial that datagrams must pass before they carry data again. See journal/link-trials.md.
//!
//! A policer passes probes, so only the real load shows whether it is gone. During a run of the
//! trial, the stream still delivers the data, and datagrams carry copies. A failed run delays nothing.
//! A fault also reduces the load for a while, so probes repeat the rate at which datagrams failed.

use std::time::Duration;

use super::loss::PacketCounts;
use super::timing::{JUDGEMENT_TIME, VERDICT_LIFETIME};
use super::wire::MIN_PACKET_LEN;

/// A run has at least this many probes, so that it tells a loss of 10% from one of 40%.
const MIN_PROBE_COUNT: u32 = 100;
/// More probes than this per [`JUDGEMENT_TIME`] would need a finer timer.
const MAX_PROBE_COUNT: u32 = 1000;
/// Probes exceed the earlier rate by this factor, since a run tolerates some loss.
const PROBE_RATE_GAIN: f64 = 2.0;
/// A trial was too short if datagrams fail again within this many of its durations.
const RELAPSE_DURATION_COUNT: u32 = 4;

#[derive(Clone, Copy)]
pub struct Trial {
    /// Of each run.
    duration: Duration,
    state: State,
    /// The bytes that datagrams carried until `load_time`, decaying over [`JUDGEMENT_TIME`].
    load_len: f64,
    load_time: Duration,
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
        let state = State::Passed(Duration::ZERO);
        Self { duration: Duration::ZERO, state, load_len: 0.0, load_time: Duration::ZERO }
    }

    /// Records a packet of the log or the control channel, while datagrams are in use.
    pub fn record_load(&mut self, now: Duration, len: usize) {
        let decay = 1.0 - (now - self.load_time).div_duration_f64(JUDGEMENT_TIME).min(1.0);
        (self.load_len, self.load_time) = (decay * self.load_len + len as f64, now);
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

    /// Returns the end of the current run, and the longest interval between its probes.
    pub fn get_run(&self) -> Option<(Duration, Duration)> {
        let State::Running { end_time, .. } = self.state else { return None };
        let probe_count = (PROBE_RATE_GAIN * self.load_len / MIN_PACKET_LEN as f64) as u32;
        Some((end_time, JUDGEMENT_TIME / probe_count.clamp(MIN_PROBE_COUNT, MAX_PROBE_COUNT)))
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
