//! Which of a channel's losses show congestion. See journal/bug-impaired-links.md.
//!
//! A policer or a full queue stops dropping packets once the channel sends less than it delivered.
//! So the loss that remains after such a reduction is the path's own, and is tolerated from then on.

use std::time::Duration;

use super::timing::VERDICT_LIFETIME;

/// Any sequence of rounds may lose this share of its packets beyond the baseline, and
/// [`TOLERATED_BURST_COUNT`] more.
const TOLERATED_LOSS: f64 = 0.1;
pub const TOLERATED_BURST_COUNT: f64 = 40.0;
/// A partition during a measurement must not disable the response to loss.
const MAX_BASELINE_LOSS: f64 = 0.5;
/// Gives the baseline a standard error of at most half of [`TOLERATED_LOSS`].
const MEASURED_PACKET_COUNT: u32 = 100;
/// The rounds after a reduction that still report losses of the old window.
const STALE_ROUND_COUNT: u32 = 2;
/// Ends the measurement of a nearly idle channel. The missing packets count as delivered.
const MAX_ROUND_COUNT: u32 = 50;

/// The packets of one round trip. A recovered one is not lost.
#[derive(Clone, Copy)]
pub struct RoundCounts {
    pub sent_count: u32,
    pub lost_count: u32,
}

#[derive(Default)]
pub struct LossTolerance {
    /// Packets lost lately beyond the tolerated share.
    excess_count: f64,
    /// The share of the packets that is lost at a reduced rate too, and when it was measured.
    baseline: Option<(f64, Duration)>,
    measurement: Option<Measurement>,
}

#[derive(Clone, Copy)]
pub enum LossVerdict {
    Tolerated,
    Congested,
    /// The window must stay within this length until the measurement ends.
    Measuring(f64),
    /// The measurement has ended, and the reduction did not stop the losses.
    RateIndependent,
}

#[derive(Default)]
struct Measurement {
    max_window_len: f64,
    round_count: u32,
    sent_count: u32,
    lost_count: u32,
}

impl LossTolerance {
    /// Call it once the window is below `max_window_len`, which the path delivered in a round.
    pub fn start_measurement(&mut self, max_window_len: f64) {
        self.measurement = Some(Measurement { max_window_len, ..Measurement::default() });
    }

    /// Returns the packets of `round` that were lost beyond the tolerated share.
    pub fn count_excess_losses(&self, round: RoundCounts) -> f64 {
        let share = TOLERATED_LOSS + self.baseline.map_or(0.0, |(loss, _)| loss);
        f64::from(round.lost_count) - share * f64::from(round.sent_count)
    }

    pub fn record_round(&mut self, now: Duration, round: RoundCounts) -> LossVerdict {
        if let Some(measurement) = &mut self.measurement {
            let Some(loss) = measurement.record_round(round) else {
                return LossVerdict::Measuring(measurement.max_window_len);
            };
            self.measurement = None;
            self.baseline = (loss > TOLERATED_LOSS).then_some((loss.min(MAX_BASELINE_LOSS), now));
            return self.baseline.map_or(LossVerdict::Tolerated, |_| LossVerdict::RateIndependent);
        }
        self.baseline.take_if(|(_, time)| now > *time + VERDICT_LIFETIME);
        self.excess_count = (self.excess_count + self.count_excess_losses(round)).max(0.0);
        if self.excess_count <= TOLERATED_BURST_COUNT {
            return LossVerdict::Tolerated;
        }
        self.excess_count = 0.0;
        LossVerdict::Congested
    }
}

impl Measurement {
    /// Returns the lost share, once enough packets are counted.
    fn record_round(&mut self, round: RoundCounts) -> Option<f64> {
        self.round_count += 1;
        if self.round_count > STALE_ROUND_COUNT {
            self.sent_count += round.sent_count;
            self.lost_count += round.lost_count;
        }
        (self.sent_count >= MEASURED_PACKET_COUNT || self.round_count >= MAX_ROUND_COUNT).then(
            || f64::from(self.lost_count) / f64::from(self.sent_count.max(MEASURED_PACKET_COUNT)),
        )
    }
}
