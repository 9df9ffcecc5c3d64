//! The window below which the bulk channel does not yield to delay. See journal/bug-bulk-starvation.md.
//!
//! Links drain their own queues every few round trips. A delay that lasts longer is *foreign*: TCP flows
//! or a busy host cause it, whatever this channel sends. Only then does the floor apply. When the window
//! has fallen to it, the channel probes. It raises the floor in steps, and measures which part
//! of each step returns as a longer round trip. That part is the channel's share of the bottleneck.
//!
//! It is the whole step if the channel fills the path alone, or beside a log, whose rate is fixed.

use std::time::Duration;

use super::timing::{IDLE_INTERVAL, VERDICT_LIFETIME};

/// A delay that lasts this long is foreign. The floor then applies for [`IDLE_INTERVAL`].
const MIN_FOREIGN_DURATION: Duration = Duration::from_millis(2500);
/// Until a delay is foreign, the floor is [`MAX_SHARE`] of the most that the path has delivered. It falls
/// by this factor in each round that delivers less without a queue.
const IDLE_DECAY: f64 = 0.98;
/// A step multiplies the window by this, and adds one packet.
const STEP_GAIN: f64 = 1.4;
const PACKET_LEN: f64 = 1400.0;
pub const MIN_WINDOW_LEN: f64 = 2400.0;
/// The growth per round near the limit. A full queue then drops no more than the log's shards recover.
const RAMP_GAIN: f64 = 1.08;
/// A step that shows a larger share is undone.
const MAX_SHARE: f64 = 0.4;
/// From this share on, the queue is the channel's own.
const OWN_QUEUE_SHARE: f64 = 0.7;
/// A shorter window has too few packets to tell those two shares apart.
const MIN_MEASURABLE_LEN: f64 = 16.0 * PACKET_LEN;
const MEASURED_ROUND_COUNT: u32 = 2;
/// A round that loses more than this share of its packets, and one packet, has overflowed the queue.
const MAX_RANDOM_LOSS: f64 = 0.01;
/// After an overflow, as in CUBIC.
const LOSS_DECREASE: f64 = 0.7;
/// The floor holds a round trip of at most this many base ones, so that it falls at once with the bandwidth.
const MAX_ROUND_TRIP_RATIO: f64 = 3.0;

#[derive(Default)]
pub struct ShareFloor {
    floor_len: f64,
    /// Whether a step has failed since the path last had room.
    is_near_limit: bool,
    /// The least recent round trip, and when it was measured. Unlike the base, it outlasts a TCP flow's queue.
    empty_round_trip: Option<(Duration, Duration)>,
    /// The end of the latest round whose mean was within the target delay of that.
    drained_time: Duration,
    /// Until then, the floor applies.
    expiry_time: Duration,
    /// While it exists, the window is `floor_len`.
    step: Option<Step>,
}

/// What the controller knows at the end of a round.
pub struct RoundOutcome {
    pub now: Duration,
    pub base_round_trip: Duration,
    pub min_round_trip: Duration,
    pub mean_round_trip: Duration,
    pub target_delay: Duration,
    /// The bytes of the window that the path delivers per base round trip.
    pub path_len: f64,
    /// Whether frames waited for the window throughout the round.
    pub has_backlog: bool,
    pub sent_count: u32,
    pub lost_count: u32,
    /// The longest window that losses and the log allow.
    pub max_len: f64,
}

struct Step {
    /// A round that starts earlier has samples of a shorter window.
    effective_time: Duration,
    /// The rounds that have ended after `effective_time`.
    round_count: u32,
    has_delay: bool,
    /// The floor rises to its window.
    measurement: Measurement,
    /// `None` in a probe's first step, which keeps the window.
    previous: Option<Measurement>,
}

/// The round trips at one window.
#[derive(Clone, Copy)]
struct Measurement {
    window_len: f64,
    min_round_trip: Duration,
    /// The sum of the rounds' means. It also shows the queues of bursts, which leave the minimum as it is.
    total_round_trip: Duration,
}

impl ShareFloor {
    /// Returns the window for the next round. `yielding_len` is the one that the delay alone gives.
    pub fn choose_window(&mut self, round: &RoundOutcome, yielding_len: f64) -> f64 {
        let is_drained = self.record_delay(round);
        let ratio = round.min_round_trip.div_duration_f64(round.base_round_trip);
        let max_len = round.max_len.min(self.floor_len * MAX_ROUND_TRIP_RATIO / ratio);
        if round.now >= self.expiry_time {
            let decay = if is_drained && round.has_backlog { IDLE_DECAY } else { 1.0 };
            self.floor_len = (decay * self.floor_len).max(MAX_SHARE * round.path_len);
            (self.is_near_limit, self.step) = (false, None);
            return yielding_len;
        }
        if self.floor_len > max_len {
            (self.floor_len, self.step) = (max_len, None);
        } else if !round.has_backlog {
            // No step can test a window that is not in use.
            self.step = None;
            self.floor_len /=
                if round.is_delayed() && round.sent_count > 0 { RAMP_GAIN } else { 1.0 };
        } else if let Some(step) = self.step.take() {
            self.step = self.advance_step(round, step);
            return self.floor_len;
        } else if yielding_len > self.floor_len.max(MIN_WINDOW_LEN) {
            self.floor_len = self.floor_len.max(MAX_SHARE * round.path_len);
        } else {
            self.floor_len = self.floor_len.max(MIN_WINDOW_LEN);
            self.step = Some(Step::new(round, self.floor_len, None));
        }
        yielding_len.max(self.floor_len)
    }

    /// Returns whether the queue was almost empty in `round`.
    fn record_delay(&mut self, round: &RoundOutcome) -> bool {
        let RoundOutcome { now, min_round_trip, .. } = *round;
        self.empty_round_trip.take_if(|(round_trip, time)| {
            min_round_trip <= *round_trip || now > *time + VERDICT_LIFETIME
        });
        let (empty_round_trip, _) = *self.empty_round_trip.get_or_insert((min_round_trip, now));
        let is_drained = round.mean_round_trip <= empty_round_trip + round.target_delay;
        if is_drained {
            self.drained_time = now;
        } else if now >= self.drained_time + MIN_FOREIGN_DURATION {
            self.expiry_time = now + IDLE_INTERVAL;
        }
        is_drained
    }

    /// Returns the step of the next round, unless the probe ends.
    fn advance_step(&mut self, round: &RoundOutcome, mut step: Step) -> Option<Step> {
        if f64::from(round.lost_count) > 1.0 + MAX_RANDOM_LOSS * f64::from(round.sent_count) {
            (self.floor_len, self.is_near_limit) = (LOSS_DECREASE * self.floor_len, true);
            return None;
        }
        if step.record_round(round) {
            if let Some(previous) = step.previous
                && let [min_share, mean_share] = step.measurement.estimate_shares(previous)
                && min_share.max(mean_share) > MAX_SHARE
            {
                (self.floor_len, self.is_near_limit) = (previous.window_len / RAMP_GAIN, true);
                if min_share > OWN_QUEUE_SHARE || previous.window_len < MIN_MEASURABLE_LEN {
                    self.floor_len = previous.window_len / 2.0;
                    (self.drained_time, self.expiry_time) = (round.now, round.now);
                }
                return None;
            }
            // Without a delay, the window grows by itself.
            step.has_delay.then_some(())?;
            let target_len = STEP_GAIN * self.floor_len + PACKET_LEN;
            step = Step::new(round, target_len, Some(step.measurement));
        }
        if self.floor_len < step.measurement.window_len {
            let gain = if self.is_near_limit { RAMP_GAIN } else { STEP_GAIN };
            self.floor_len = step.measurement.window_len.min(gain * self.floor_len + PACKET_LEN);
            step.effective_time = round.now + round.min_round_trip;
            step.round_count = 0;
        }
        Some(step)
    }
}

impl RoundOutcome {
    fn is_delayed(&self) -> bool {
        self.mean_round_trip > self.base_round_trip + self.target_delay
    }
}

impl Step {
    fn new(round: &RoundOutcome, target_len: f64, previous: Option<Measurement>) -> Self {
        let measurement = Measurement {
            window_len: target_len,
            min_round_trip: Duration::MAX,
            total_round_trip: Duration::ZERO,
        };
        let effective_time = round.now + round.min_round_trip;
        Self { effective_time, round_count: 0, has_delay: false, measurement, previous }
    }

    /// Returns whether the measurement is complete.
    fn record_round(&mut self, round: &RoundOutcome) -> bool {
        self.round_count += u32::from(round.now > self.effective_time);
        self.has_delay |= round.is_delayed();
        if self.round_count > 1 {
            let Measurement { min_round_trip, total_round_trip, .. } = &mut self.measurement;
            *min_round_trip = round.min_round_trip.min(*min_round_trip);
            *total_round_trip += round.mean_round_trip;
        }
        self.round_count > MEASURED_ROUND_COUNT
    }
}

impl Measurement {
    /// Returns the relative growth of the least and of the mean round trip, per that of the window.
    fn estimate_shares(self, previous: Self) -> [f64; 2] {
        let ratios = [
            self.min_round_trip.div_duration_f64(previous.min_round_trip),
            self.total_round_trip.div_duration_f64(previous.total_round_trip),
        ];
        ratios.map(|ratio| (ratio - 1.0) / (self.window_len / previous.window_len - 1.0))
    }
}
