//! Which path a session's data takes. See journal/link-paths.md and journal/link-trials.md.
//!
//! Each direction decides by itself, for as long as the session lives. Data prefers datagrams,
//! unless the peer is near. It leaves a path that fails to deliver it once the other path answers
//! tests. It returns to datagrams once they pass a [`Trial`], and to either path if the other
//! delivers less.

use std::time::Duration;

use leafsign_protocol::links::Path;

use super::loss::PacketCounts;
use super::timing::{IDLE_INTERVAL, JUDGEMENT_TIME, VERDICT_LIFETIME};
use super::trial::Trial;

/// Below this round trip, TCP repairs a loss faster than a block would, and costs less CPU.
pub const NEAR_ROUND_TRIP: Duration = Duration::from_millis(5);
/// After a partition either path may be first, so the other path must answer this often alone.
const MIN_ANSWER_COUNT: u32 = 2;
/// The same for a stream that has lost a ping within [`IDLE_INTERVAL`], while datagrams still deliver.
/// At 30% loss, one ping in three is answered in time by chance.
const LOSSY_ANSWER_COUNT: u32 = 16;
/// The first penalty of the stream. Each further failure multiplies it by [`PENALTY_GAIN`].
const MIN_PENALTY: Duration = IDLE_INTERVAL.checked_div(2).unwrap();
const PENALTY_GAIN: u32 = 4;

/// How the path in use delivers data.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Health {
    Good,
    /// It loses many packets, or limits the log's rate.
    Degraded,
    /// It delivers nothing.
    Stalled,
}

pub struct Route {
    path: Path,
    /// Of the path in use, unless its health is good.
    failure: Option<Failure>,
    /// When datagrams were last left, until they are in use again or show that the peer is near.
    fallback_time: Option<Duration>,
    trial: Trial,
    /// Bytes per second that datagrams delivered during the failure that started `trial`.
    datagram_rate: f64,
    stream_penalty: Option<Penalty>,
    /// When a ping last needed a retransmission.
    late_answer_time: Option<Duration>,
}

struct Failure {
    health: Health,
    start_time: Duration,
    delivered_len: usize,
    /// Consecutive tests that the other path has answered.
    answer_count: u32,
}

/// What is remembered of a stream that was left. TCP has no trial, since its copies could not be
/// dropped.
#[derive(Clone, Copy)]
struct Penalty {
    /// Bytes per second that it delivered while it failed.
    delivery_rate: f64,
    duration: Duration,
    end_time: Duration,
}

impl Route {
    pub fn new() -> Self {
        Self {
            path: Path::FallbackStream,
            failure: None,
            fallback_time: Some(Duration::ZERO),
            trial: Trial::new(),
            datagram_rate: 0.0,
            stream_penalty: None,
            late_answer_time: None,
        }
    }

    pub fn get_path(&self) -> Path {
        self.path
    }

    /// Returns the health of the latest [`Self::record_health`].
    pub fn get_health(&self) -> Health {
        self.failure.as_ref().map_or(Health::Good, |failure| failure.health)
    }

    pub fn get_fallback_time(&self) -> Option<Duration> {
        self.fallback_time
    }

    pub fn get_trial(&self) -> &Trial {
        &self.trial
    }

    /// See [`Trial::record_load`].
    pub fn record_load(&mut self, now: Duration, len: usize) {
        if self.path == Path::Datagrams {
            self.trial.record_load(now, len);
        }
    }

    /// Records the `health` of the path in use, which has delivered `delivered_len` more bytes.
    pub fn record_health(&mut self, now: Duration, health: Health, delivered_len: usize) {
        match &mut self.failure {
            _ if health == Health::Good => self.failure = None,
            Some(failure) => {
                failure.health = health;
                failure.delivered_len += delivered_len;
            }
            None => {
                self.failure =
                    Some(Failure { health, start_time: now, delivered_len: 0, answer_count: 0 });
            }
        }
    }

    /// Takes the least recent round trip of the stream, while that is in use. Only the datagrams' own
    /// round trip ends their probes, so that the path does not depend on which answer came first.
    pub fn record_stream_round_trip(&mut self, now: Duration, base_round_trip: Duration) {
        if base_round_trip < NEAR_ROUND_TRIP {
            self.path = Path::NearStream;
        } else if base_round_trip > 2 * NEAR_ROUND_TRIP {
            self.path = Path::FallbackStream;
            self.fallback_time.get_or_insert(now);
        }
    }

    /// Records that the peer answered a datagram in less than [`NEAR_ROUND_TRIP`], while the stream
    /// was not stalled.
    pub fn record_near_answer(&mut self, now: Duration) {
        if self.find_stream_rate(now).is_none() {
            if self.path != Path::NearStream {
                self.set_path(Path::NearStream);
            }
            self.end_fallback();
        }
    }

    /// Records that the datagram of `send_time` was answered while the stream is in use, and the
    /// packets that the answer settles. With `is_full_length`, it shows that data would pass.
    pub fn record_datagram_answer(
        &mut self,
        now: Duration,
        send_time: Duration,
        counts: PacketCounts,
        is_full_length: bool,
    ) {
        self.trial.record_ack(now, send_time, counts);
        if !is_full_length {
            return;
        }
        if self.fallback_time.is_none() || !self.trial.is_passed() {
            let datagram_rate = (!self.trial.is_passed()).then_some(self.datagram_rate);
            let Some(rate) = self.count_answer(now, datagram_rate) else { return };
            self.stream_penalty = Some(Penalty::create(now, rate, self.stream_penalty));
        }
        self.set_path(Path::Datagrams);
        self.end_fallback();
    }

    /// Records that a ping was answered while datagrams are in use. A ping that `is_late` needed
    /// a retransmission, so the stream may be no better.
    pub fn record_stream_answer(&mut self, now: Duration, is_late: bool) {
        if is_late {
            self.late_answer_time = Some(now);
            self.failure.iter_mut().for_each(|failure| failure.answer_count = 0);
        } else if let Some(rate) = self.count_answer(now, self.find_stream_rate(now)) {
            // One probe shows when a blocked path opens again.
            if self.get_health() == Health::Degraded {
                self.trial.restart(now);
                self.datagram_rate = rate;
            }
            self.set_path(Path::FallbackStream);
            self.fallback_time = Some(now);
        }
    }

    /// Returns the stream's delivery rate, while it has a penalty.
    fn find_stream_rate(&self, now: Duration) -> Option<f64> {
        let penalty = self.stream_penalty.filter(|penalty| now < penalty.end_time)?;
        Some(penalty.delivery_rate)
    }

    /// Returns the delivery rate of the path in use, if the other path should replace it. That has
    /// `other_rate` if it has failed too.
    fn count_answer(&mut self, now: Duration, other_rate: Option<f64>) -> Option<f64> {
        let failure = self.failure.as_mut()?;
        failure.answer_count += 1;
        let duration = now - failure.start_time;
        let rate = failure.delivered_len as f64 / duration.max(NEAR_ROUND_TRIP).as_secs_f64();
        let is_other_better = other_rate.is_none_or(|other_rate| {
            failure.health == Health::Stalled || duration >= JUDGEMENT_TIME && other_rate > rate
        });
        let is_stream_lossy = self.late_answer_time.is_some_and(|time| now < time + IDLE_INTERVAL);
        let min_count = match (self.path, failure.health) {
            (Path::Datagrams, Health::Degraded) if is_stream_lossy => LOSSY_ANSWER_COUNT,
            _ => MIN_ANSWER_COUNT,
        };
        (failure.answer_count >= min_count && is_other_better).then_some(rate)
    }

    fn end_fallback(&mut self) {
        self.fallback_time = None;
        self.trial.cancel();
    }

    fn set_path(&mut self, path: Path) {
        (self.path, self.failure) = (path, None);
    }
}

impl Penalty {
    fn create(now: Duration, delivery_rate: f64, previous: Option<Self>) -> Self {
        let duration = match previous {
            Some(previous) if now < previous.end_time + VERDICT_LIFETIME => {
                VERDICT_LIFETIME.min(PENALTY_GAIN * previous.duration)
            }
            _ => MIN_PENALTY,
        };
        Self { delivery_rate, duration, end_time: now + duration }
    }
}
