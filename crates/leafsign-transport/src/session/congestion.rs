//! The congestion window and the pacing of one channel. See journal/links.md and
//! journal/link-paths.md.
//!
//! Random loss is no signal. The window grows until a queue stands at the bottleneck for a whole
//! round trip, or its rate causes many losses, and then falls to just below what the path
//! delivered. That empties the queue if it is the channel's own.
//!
//! The log ignores a queue that this does not empty, since TCP flows that fill it ignore it too.
//! Bulk yields to any queue, down to its [`ShareFloor`]. Where a short queue overflows, it follows
//! CUBIC's curve (RFC 9438).

use std::time::Duration;

use leafsign_protocol::Priority;

use super::erasure::MAX_BLOCK_TIME;
use super::loss_tolerance::{LossTolerance, LossVerdict, RoundCounts, TOLERATED_BURST_COUNT};
use super::share_floor::{MIN_WINDOW_LEN, RoundOutcome, ShareFloor};
use super::timing::{IDLE_INTERVAL, KEEPALIVE_INTERVAL, MAX_ACK_DELAY, VERDICT_LIFETIME};

const MAX_WINDOW_LEN: f64 = (32 << 20) as f64;
/// A round has at least this many round-trip samples, so that one late wake-up is no congestion.
const MIN_SAMPLE_COUNT: u32 = 3;
/// The share of the delivered rate that the window allows after congestion.
const DRAIN_GAIN: f64 = 0.95;
/// The least share of the window that a congested round leaves.
const MAX_DECREASE: f64 = 0.25;
/// The most growth per round of a window in use; also how much faster than its window a channel sends.
const PROBE_GAIN: f64 = 1.25;
/// For this many rounds after congestion the window grows by one step, then by one more each round.
const CAUTIOUS_ROUND_COUNT: u32 = 10;
/// The step after losses, which come without the warning of a queue.
const LOSS_GROWTH_STEP: f64 = 0.03;
/// While its own queue stands, a channel has the path's whole rate. If its rate falls to this share
/// instead, the delay is another flow's queue, or a longer path.
const FOREIGN_QUEUE_SHARE: f64 = 0.8;
/// `beta_cubic` and `C` of RFC 9438, the latter in bytes for packets of 1,400.
const CUBIC_DECREASE: f64 = 0.7;
const CUBIC_GROWTH: f64 = 0.4 * 1400.0;
/// `W_max` as a share of what the path held. Below CUBIC's own, so that a TCP flow gains on bulk.
const CUBIC_PLATEAU_SHARE: f64 = 0.75;
/// A loss is an overflow, not random, if it comes with a queue of this length.
const MIN_OVERFLOW_DELAY: Duration = MAX_ACK_DELAY.checked_div(2).unwrap();
/// A longer delay is a queue, not a busy host.
const MAX_JITTER: Duration = MAX_ACK_DELAY.saturating_mul(8);
/// The rate of random loss is an average over about this many packets.
const RANDOM_LOSS_PACKET_COUNT: f64 = 4000.0;
/// Losses beyond three times that rate's share of a round, which prove that a queue is short.
const MIN_OVERFLOW_COUNT: f64 = 4.0;
/// A channel that was idle, or whose timer was late, sends this much time's share at once.
const MAX_BURST_TIME: Duration = MAX_BLOCK_TIME.checked_div(2).unwrap();

pub struct Controller {
    /// The queueing delay above which the path counts as congested.
    target_delay: Duration,
    /// Bytes per second that the window allows without proof, unless there was congestion lately.
    open_rate: f64,
    /// Whether it gives way to a delay that it does not cause.
    is_background: bool,
    /// False for the control channel, whose few bytes congest no path.
    yields_to_loss: bool,
    /// The round trip without this channel's own queue.
    base_round_trip: Duration,
    window_len: f64,
    next_send_time: Duration,
    uncongested_round_count: u32,
    /// Whether the latest congestion showed as losses, not as delay.
    was_lossy: bool,
    loss_tolerance: LossTolerance,
    round: Option<Round>,
    /// The highest delivery rate of the latest rounds, if they were all delayed and none was lossy.
    delayed_rate: Option<f64>,
    /// Whether the latest round was slower than [`FOREIGN_QUEUE_SHARE`] of that rate.
    was_slowed: bool,
    /// When the delay last proved to be another flow's queue.
    foreign_queue_time: Option<Duration>,
    /// The end of the latest round whose queue exceeded the target delay.
    delayed_time: Option<Duration>,
    /// The mean delay above the base round trip while this channel does not fill the path.
    jitter: Duration,
    /// Of the last two rounds.
    queues: [Queue; 2],
    last_loss: Option<(Duration, Queue)>,
    /// The share of the packets that is lost in rounds without a queue.
    random_loss: f64,
    /// When the queue last proved to overflow below the target delay.
    short_queue_time: Option<Duration>,
    /// The time of the latest overflow, and the window at which growth then pauses.
    overflow: Option<(Duration, f64)>,
    share_floor: ShareFloor,
}

/// The round trip that one acknowledgement measures.
#[derive(Clone, Copy)]
pub struct Sample {
    pub now: Duration,
    pub round_trip: Duration,
    pub base_round_trip: Duration,
}

/// What one acknowledgement shows about a channel.
#[derive(Default)]
pub struct Feedback {
    pub delivered_count: u32,
    pub lost_count: u32,
    pub delivered_len: usize,
    /// Whether a higher priority lost a packet despite its redundancy.
    pub has_foreground_loss: bool,
    /// Whether frames wait for the window.
    pub has_backlog: bool,
    /// Whether frames of the log wait. Only bulk reads it.
    pub has_foreground_backlog: bool,
}

/// How many of a round's samples show a delay above [`MIN_OVERFLOW_DELAY`] and the jitter.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Queue {
    Rare,
    /// More than half.
    Frequent,
    /// All, which a busy host's jitter seldom causes.
    Standing,
}

/// The feedback of one base round trip.
struct Round {
    start_time: Duration,
    sample_count: u32,
    queued_sample_count: u32,
    total_delay: Duration,
    total_round_trip: Duration,
    min_round_trip: Duration,
    total: Feedback,
    /// Bytes per second since `start_time`.
    delivery_rate: f64,
}

impl Controller {
    pub fn new(priority: Priority) -> Self {
        let (target_delay_ms, open_rate) = match priority {
            Priority::Control => (400, 4e6),
            Priority::Log => (40, 32e6),
            Priority::Bulk => (10, 2e6),
        };
        Self {
            target_delay: Duration::from_millis(target_delay_ms),
            open_rate,
            is_background: priority == Priority::Bulk,
            yields_to_loss: priority != Priority::Control,
            base_round_trip: Duration::ZERO,
            window_len: MIN_WINDOW_LEN,
            next_send_time: Duration::ZERO,
            uncongested_round_count: u32::MAX,
            was_lossy: false,
            loss_tolerance: LossTolerance::default(),
            round: None,
            delayed_rate: None,
            was_slowed: false,
            foreign_queue_time: None,
            delayed_time: None,
            jitter: Duration::ZERO,
            queues: [Queue::Rare; 2],
            last_loss: None,
            random_loss: 0.0,
            short_queue_time: None,
            overflow: None,
            share_floor: ShareFloor::default(),
        }
    }

    pub fn get_window_len(&self) -> usize {
        self.window_len as usize
    }

    pub fn has_sample(&self) -> bool {
        !self.base_round_trip.is_zero()
    }

    /// Returns when the next packet may be sent, or `None` while the window is full.
    pub fn get_send_time(&self, in_flight_len: usize) -> Option<Duration> {
        ((in_flight_len as f64) < self.window_len).then_some(self.next_send_time)
    }

    pub fn record_send(&mut self, now: Duration, len: usize) {
        let interval = self.base_round_trip.mul_f64(len as f64 / (PROBE_GAIN * self.window_len));
        // A segment that did not wait for its turn leaves no debt.
        let start_time = self.next_send_time.clamp(now.saturating_sub(MAX_BURST_TIME), now);
        self.next_send_time = start_time + interval;
    }

    /// A background channel earns no burst while it waits for its window, since a short queue would
    /// drop other flows' packets for it.
    pub fn record_wait(&mut self, now: Duration, in_flight_len: usize) {
        if self.is_background && self.get_send_time(in_flight_len).is_none() {
            self.next_send_time = self.next_send_time.max(now);
        }
    }

    /// Returns whether a channel with `in_flight_len` bytes in flight is close to the path's limit.
    pub fn is_path_full(&self, in_flight_len: usize) -> bool {
        self.is_contended() && 2.0 * in_flight_len as f64 > self.window_len
    }

    pub fn was_lossy_recently(&self) -> bool {
        self.was_lossy && self.was_congested_recently()
    }

    /// Returns the end of the latest round with losses, and whether most packets were queued then.
    pub fn get_last_loss(&self) -> Option<(Duration, bool)> {
        self.last_loss.map(|(time, queue)| (time, queue != Queue::Rare))
    }

    pub fn forget_losses(&mut self) {
        (self.was_lossy, self.loss_tolerance) = (false, LossTolerance::default());
    }

    pub fn record_ack(&mut self, mut sample: Sample, feedback: &Feedback) {
        if !self.has_sample() {
            self.base_round_trip = sample.base_round_trip;
            self.window_len = self.get_open_len().max(MIN_WINDOW_LEN);
        }
        // A queue that is still draining must not become the base.
        if self.delayed_rate.is_some_and(|rate| rate > 0.0) {
            sample.base_round_trip = sample.base_round_trip.min(self.base_round_trip);
        }
        let Some(round) = self.advance_round(sample, feedback) else { return };
        let queue_delay = round.min_round_trip.saturating_sub(sample.base_round_trip);
        let is_delayed = queue_delay > self.target_delay;
        self.delayed_time = is_delayed.then_some(sample.now).or(self.delayed_time);
        let queue = match queue_delay >= MIN_OVERFLOW_DELAY.max(self.jitter) {
            true => Queue::Standing,
            false if 2 * round.queued_sample_count > round.sample_count => Queue::Frequent,
            false => Queue::Rare,
        };
        // A loss shows up to two rounds later than the queue that caused it.
        let [older_queue, old_queue] = self.queues;
        self.queues = [old_queue, queue];
        if round.total.lost_count > 0 {
            self.last_loss = Some((sample.now, queue.max(old_queue).max(older_queue)));
        } else if !self.was_congested_recently() && !round.total.has_backlog {
            self.jitter = (7 * self.jitter + round.total_delay / round.sample_count) / 8;
        }
        let Feedback { delivered_count, lost_count, .. } = round.total;
        let counts = RoundCounts { sent_count: delivered_count + lost_count, lost_count };
        let verdict = self.loss_tolerance.record_round(sample.now, counts);
        if self.loss_tolerance.count_excess_losses(counts) > 0.0 {
            self.delayed_rate = None;
        }
        let is_foreign = self.detect_foreign_queue(sample.now, &round, is_delayed);
        self.base_round_trip = match is_foreign {
            true => round.min_round_trip.max(sample.base_round_trip),
            false => sample.base_round_trip,
        };
        let window_len = match verdict {
            _ if is_delayed && !is_foreign => self.shrink_window(&round, false),
            LossVerdict::Congested if self.yields_to_loss => self.shrink_window(&round, true),
            LossVerdict::Congested | LossVerdict::Tolerated => {
                self.grow_window(round.delivery_rate)
            }
            LossVerdict::Measuring(max_len) => {
                // Recovery shards would add to the load.
                self.uncongested_round_count =
                    self.uncongested_round_count.min(CAUTIOUS_ROUND_COUNT / 2);
                self.grow_window(round.delivery_rate).min(max_len)
            }
            LossVerdict::RateIndependent => {
                (self.uncongested_round_count, self.was_lossy) = (u32::MAX, false);
                self.window_len / MAX_DECREASE
            }
        };
        let max_len = self.update_ceiling(sample.now, &round);
        let used_len = std::mem::replace(&mut self.window_len, window_len.min(max_len));
        if self.is_background {
            let must_yield =
                round.total.has_foreground_backlog || !matches!(verdict, LossVerdict::Tolerated);
            let outcome = RoundOutcome {
                now: sample.now,
                min_round_trip: round.min_round_trip,
                base_round_trip: self.base_round_trip,
                mean_round_trip: round.total_round_trip / round.sample_count,
                sent_count: counts.sent_count,
                lost_count,
                target_delay: self.target_delay,
                path_len: used_len.min(round.delivery_rate * self.base_round_trip.as_secs_f64()),
                has_backlog: round.total.has_backlog,
                max_len: if must_yield { self.window_len } else { max_len },
            };
            self.window_len = self.share_floor.choose_window(&outcome, self.window_len);
        }
        self.window_len = self.window_len.max(MIN_WINDOW_LEN);
    }

    /// Adds an acknowledgement to the current round, and returns the round if that ends it.
    fn advance_round(&mut self, sample: Sample, feedback: &Feedback) -> Option<Round> {
        let Sample { now, round_trip, base_round_trip } = sample;
        let round = self.round.get_or_insert(Round {
            start_time: now,
            sample_count: 0,
            queued_sample_count: 0,
            total_delay: Duration::ZERO,
            total_round_trip: Duration::ZERO,
            min_round_trip: round_trip,
            total: Feedback {
                has_backlog: true,
                has_foreground_backlog: true,
                ..Feedback::default()
            },
            delivery_rate: 0.0,
        });
        round.sample_count += 1;
        let delay = round_trip.saturating_sub(base_round_trip);
        round.queued_sample_count += u32::from(delay >= MIN_OVERFLOW_DELAY.max(2 * self.jitter));
        round.total_delay += delay.min(MAX_JITTER);
        round.total_round_trip += round_trip;
        round.min_round_trip = round.min_round_trip.min(round_trip);
        round.total.delivered_count += feedback.delivered_count;
        round.total.lost_count += feedback.lost_count;
        round.total.has_foreground_loss |= feedback.has_foreground_loss;
        round.total.has_backlog &= feedback.has_backlog;
        round.total.has_foreground_backlog &= feedback.has_foreground_backlog;
        if now > round.start_time {
            round.total.delivered_len += feedback.delivered_len;
            let duration = now - round.start_time;
            round.delivery_rate = round.total.delivered_len as f64 / duration.as_secs_f64();
        }
        self.round.take_if(|round| {
            round.sample_count >= MIN_SAMPLE_COUNT && now >= round.start_time + base_round_trip
        })
    }

    /// Returns whether the queue is another flow's. A channel that sends all that it has keeps this
    /// verdict; one that its window limits tests it again after [`IDLE_INTERVAL`].
    fn detect_foreign_queue(&mut self, now: Duration, round: &Round, is_delayed: bool) -> bool {
        let lifetime = if round.total.has_backlog { IDLE_INTERVAL } else { VERDICT_LIFETIME };
        self.foreign_queue_time.take_if(|time| now > *time + lifetime);
        if let Some(time) = &mut self.foreign_queue_time {
            if is_delayed && !round.total.has_backlog {
                *time = now;
            }
            return true;
        }
        if !is_delayed || self.is_background {
            (self.delayed_rate, self.was_slowed) = (None, false);
            return false;
        }
        let max_rate = self.delayed_rate.unwrap_or(0.0).max(round.delivery_rate);
        self.delayed_rate = Some(max_rate);
        let is_slowed =
            round.total.has_backlog && round.delivery_rate < FOREIGN_QUEUE_SHARE * max_rate;
        // One round of a slow path has too few packets to measure a rate.
        if !(std::mem::replace(&mut self.was_slowed, is_slowed) && is_slowed) {
            return false;
        }
        (self.delayed_rate, self.foreign_queue_time) = (None, Some(now));
        let restored_len = 2.0 * max_rate * round.min_round_trip.as_secs_f64();
        (self.window_len, self.uncongested_round_count) =
            (self.window_len.max(restored_len), u32::MAX);
        true
    }

    /// Returns the longest window for the next round. A short queue overflows before its delay
    /// reaches the target, and drops the packets of all priorities and of other flows.
    fn update_ceiling(&mut self, now: Duration, round: &Round) -> f64 {
        let Feedback { delivered_count, lost_count, has_foreground_loss, .. } = round.total;
        let is_overflow = self.detect_overflow(now, &round.total);
        // A tunnel drops bursts without queueing them. A partition takes more packets than this.
        let is_burst = (TOLERATED_BURST_COUNT as u32..delivered_count).contains(&lost_count);
        let is_new = self.overflow.is_none_or(|(time, _)| now > time + 3 * round.min_round_trip);
        if self.is_background && is_new && (is_overflow || has_foreground_loss && is_burst) {
            let held_len = round.delivery_rate * round.min_round_trip.as_secs_f64();
            self.overflow = Some((now, CUBIC_PLATEAU_SHARE * held_len));
        }
        let Some((time, len)) = self.overflow else { return MAX_WINDOW_LEN };
        let recovery_time = ((1.0 - CUBIC_DECREASE) * len / CUBIC_GROWTH).cbrt();
        let offset = (now - time).as_secs_f64() - recovery_time;
        MAX_WINDOW_LEN.min(len + CUBIC_GROWTH * offset.powi(3))
    }

    /// Returns whether a round lost packets to a short queue. A random loss can also meet a long
    /// queue that is filling, so single losses count only once many have shown that it is short.
    fn detect_overflow(&mut self, now: Duration, total: &Feedback) -> bool {
        let lost_count = f64::from(total.lost_count);
        let sent_count = lost_count + f64::from(total.delivered_count);
        if self.queues == [Queue::Rare; 2] {
            self.random_loss += (lost_count - self.random_loss * sent_count)
                / (sent_count + RANDOM_LOSS_PACKET_COUNT);
        }
        let is_long = self.delayed_time.is_some_and(|time| now < time + IDLE_INTERVAL);
        if is_long || self.get_last_loss() != Some((now, true)) {
            return false;
        }
        if self.last_loss == Some((now, Queue::Standing))
            && lost_count > MIN_OVERFLOW_COUNT + 3.0 * self.random_loss * sent_count
        {
            self.short_queue_time = Some(now);
        }
        self.short_queue_time.is_some_and(|time| now < time + VERDICT_LIFETIME)
    }

    fn was_congested_recently(&self) -> bool {
        self.uncongested_round_count < CAUTIOUS_ROUND_COUNT
    }

    fn is_contended(&self) -> bool {
        self.was_congested_recently() || self.foreign_queue_time.is_some()
    }

    /// A longer round trip than [`KEEPALIVE_INTERVAL`] holds a queue, and proves no capacity.
    fn get_open_len(&self) -> f64 {
        self.open_rate * self.base_round_trip.min(KEEPALIVE_INTERVAL).as_secs_f64()
    }

    fn shrink_window(&mut self, round: &Round, is_lossy: bool) -> f64 {
        if round.total.delivered_count + round.total.lost_count == 0 {
            return self.window_len;
        }
        (self.uncongested_round_count, self.was_lossy) = (0, is_lossy);
        let drained_len = DRAIN_GAIN * round.delivery_rate * self.base_round_trip.as_secs_f64();
        let has_queue = self.get_last_loss().is_some_and(|(_, was_queued)| was_queued);
        if is_lossy && !has_queue && drained_len >= MAX_DECREASE * self.window_len {
            self.loss_tolerance.start_measurement(drained_len / DRAIN_GAIN);
        }
        // A delay costs no more of the rate than a loss costs TCP. The channel's own queue still
        // shrinks by that factor in each round trip.
        let min_rate = CUBIC_DECREASE * self.delayed_rate.unwrap_or(0.0);
        let min_len = min_rate * round.min_round_trip.as_secs_f64();
        drained_len.clamp(MAX_DECREASE * self.window_len, self.window_len).max(min_len)
    }

    fn grow_window(&mut self, delivery_rate: f64) -> f64 {
        let (base, target) = (self.base_round_trip.as_secs_f64(), self.target_delay.as_secs_f64());
        self.uncongested_round_count = self.uncongested_round_count.saturating_add(1);
        let step_count = match self.queues[1] {
            // The path is already full, and a step shows only two rounds later.
            Queue::Standing if self.is_background => 1,
            _ => self.uncongested_round_count.saturating_sub(CAUTIOUS_ROUND_COUNT).max(1),
        };
        // After a delay, each round adds a third of the target to the queue.
        let step = if self.was_lossy { LOSS_GROWTH_STEP } else { target / (3.0 * base) };
        let gain = PROBE_GAIN.min(1.0 + f64::from(step_count) * step);
        // The constant lets channels that share a bottleneck converge to equal rates.
        let grown_len = gain * self.window_len + MIN_WINDOW_LEN / 2.0;
        let proven_len = delivery_rate * (PROBE_GAIN * base + 2.0 * target);
        let is_in_use = 4.0 * delivery_rate * base > self.window_len;
        let unproven_len = match is_in_use || self.is_contended() {
            true => 0.0,
            false => self.get_open_len().min(2.0 * self.window_len),
        };
        grown_len.min(proven_len).max(unproven_len).max(self.window_len)
    }
}
