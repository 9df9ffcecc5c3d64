//! Which path a session's data takes. See journal/link-paths.md.
//!
//! Each direction decides by itself, for as long as the session lives. Data prefers datagrams,
//! unless the peer is near. It leaves a path that fails to deliver it once the other path answers
//! tests, and returns after a penalty time, or earlier if the other path delivers less.

use std::time::Duration;

use leafsign_protocol::links::Path;

/// Below this round trip, TCP repairs a loss faster than a block would, and costs less CPU.
pub const NEAR_ROUND_TRIP: Duration = Duration::from_millis(5);
/// After a partition either path may be first, so the other path must answer this often alone.
const MIN_ANSWER_COUNT: u32 = 2;
/// The first penalty of a path. Each further failure multiplies it by [`PENALTY_GAIN`].
const MIN_PENALTY: Duration = Duration::from_secs(5);
const PENALTY_GAIN: u32 = 4;
const MAX_PENALTY: Duration = MIN_PENALTY.saturating_mul(PENALTY_GAIN.pow(3));
/// A degraded path's rate is compared with a penalized path's only after this long.
const COMPARISON_TIME: Duration = MIN_PENALTY.checked_div(4).unwrap();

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
    datagram_penalty: Option<Penalty>,
    stream_penalty: Option<Penalty>,
    /// While datagrams are retried after a penalty, the control channel stays on its stream.
    probation_end_time: Duration,
}

struct Failure {
    health: Health,
    start_time: Duration,
    delivered_len: usize,
    /// Consecutive tests that the other path has answered.
    answer_count: u32,
}

/// What is remembered of a path that was left.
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
            datagram_penalty: None,
            stream_penalty: None,
            probation_end_time: Duration::ZERO,
        }
    }

    pub fn get_path(&self) -> Path {
        self.path
    }

    /// Returns the health of the latest [`Self::record_health`].
    pub fn get_health(&self) -> Health {
        self.failure.as_ref().map_or(Health::Good, |failure| failure.health)
    }

    /// Returns whether the control channel takes datagrams. A late heartbeat causes an election.
    pub fn allows_control_datagrams(&self, now: Duration) -> bool {
        self.path == Path::Datagrams && now >= self.probation_end_time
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

    /// Takes the least recent round trip of the stream, while that is in use.
    pub fn record_stream_round_trip(&mut self, base_round_trip: Duration) {
        if base_round_trip < NEAR_ROUND_TRIP {
            self.path = Path::NearStream;
        } else if base_round_trip > 2 * NEAR_ROUND_TRIP {
            self.path = Path::FallbackStream;
        }
    }

    /// Records that the peer answered a datagram in less than [`NEAR_ROUND_TRIP`], while the stream
    /// was not stalled.
    pub fn record_near_answer(&mut self, now: Duration) {
        if self.path != Path::NearStream && get_active(self.stream_penalty, now).is_none() {
            self.set_path(Path::NearStream);
        }
    }

    /// Records that a datagram of full length was answered while the stream is in use.
    pub fn record_datagram_answer(&mut self, now: Duration) {
        let penalty = get_active(self.datagram_penalty, now);
        if self.path == Path::FallbackStream && penalty.is_none() {
            if self.datagram_penalty.is_some() && self.get_health() != Health::Stalled {
                self.probation_end_time = now + MIN_PENALTY;
            }
            self.set_path(Path::Datagrams);
        } else if let Some(delivery_rate) = self.count_answer(now, penalty) {
            self.stream_penalty = Some(Penalty::create(now, delivery_rate, self.stream_penalty));
            self.probation_end_time = now;
            self.set_path(Path::Datagrams);
        }
    }

    /// Records that a ping was answered while datagrams are in use. A ping that `is_late` needed
    /// a retransmission, so the stream may be no better.
    pub fn record_stream_answer(&mut self, now: Duration, is_late: bool) {
        if is_late {
            self.failure.iter_mut().for_each(|failure| failure.answer_count = 0);
        } else if let Some(rate) = self.count_answer(now, get_active(self.stream_penalty, now)) {
            // Probes show when a blocked path opens again, but pass a policer.
            if self.get_health() == Health::Degraded {
                self.datagram_penalty = Some(Penalty::create(now, rate, self.datagram_penalty));
            }
            self.set_path(Path::FallbackStream);
        }
    }

    /// Returns the delivery rate of the path in use, if the path with `penalty` should replace it.
    fn count_answer(&mut self, now: Duration, penalty: Option<Penalty>) -> Option<f64> {
        let failure = self.failure.as_mut()?;
        failure.answer_count += 1;
        let duration = now - failure.start_time;
        let rate = failure.delivered_len as f64 / duration.max(NEAR_ROUND_TRIP).as_secs_f64();
        let is_other_better = penalty.is_none_or(|penalty| {
            failure.health == Health::Stalled
                || duration >= COMPARISON_TIME && penalty.delivery_rate > rate
        });
        (failure.answer_count >= MIN_ANSWER_COUNT && is_other_better).then_some(rate)
    }

    fn set_path(&mut self, path: Path) {
        (self.path, self.failure) = (path, None);
    }
}

impl Penalty {
    fn create(now: Duration, delivery_rate: f64, previous: Option<Self>) -> Self {
        let duration = match previous {
            Some(previous) if now < previous.end_time + MAX_PENALTY => {
                MAX_PENALTY.min(PENALTY_GAIN * previous.duration)
            }
            _ => MIN_PENALTY,
        };
        Self { delivery_rate, duration, end_time: now + duration }
    }
}

fn get_active(penalty: Option<Penalty>, now: Duration) -> Option<Penalty> {
    penalty.filter(|penalty| now < penalty.end_time)
}
