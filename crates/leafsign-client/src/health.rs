//! The state of one endpoint, as replies and probes show it. Time is an argument; there is no I/O.

use std::time::{Duration, Instant};

/// An endpoint with `n` requests in flight is probed after this time over `n` without a reply.
const REPLY_TIMEOUT: Duration = Duration::from_millis(200);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(40);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The probe interval is the duration of the condition that causes the probes, divided by this.
const PROBE_BACKOFF_DIVISOR: u32 = 16;
/// Added to 1.5 round trips, the wait for a probe after which the endpoint is [`Status::Late`].
const LATE_MARGIN: Duration = Duration::from_millis(30);
/// Added to 2 round trips, the wait for a probe after which the endpoint is [`Status::Down`].
const SILENCE_MARGIN: Duration = Duration::from_millis(70);
/// After a failure of at least this duration, an endpoint must stay ready for [`RECOVERY_TIME`].
/// At the end of a partition, signers report ready before their replica has caught up.
const LONG_FAILURE_TIME: Duration = Duration::from_secs(3);
const RECOVERY_TIME: Duration = Duration::from_secs(1);
/// A refusal counts as a request in flight for about this long. Otherwise the signer that refuses
/// fastest would have the lowest load, and attract the most calls.
const REFUSAL_DECAY_TIME: Duration = Duration::from_millis(200);

/// In order of preference.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Status {
    Ready,
    /// A probe is overdue.
    Late,
    /// Ready for less than [`RECOVERY_TIME`] after a long failure.
    Recovering,
    /// `/readyz` returns an error.
    Unready,
    /// The connection failed, or is silent.
    Down,
}

pub(crate) struct Health {
    pub status: Status,
    /// Attempts of calls; probes do not count.
    pub in_flight_count: u32,
    /// The last reply of any status, to an attempt or a probe.
    pub last_reply_at: Option<Instant>,
    /// The last reply below status 500.
    pub last_success_at: Option<Instant>,
    /// Attempts whose transfer can delay a probe on the same connection.
    bulk_count: u32,
    refusal_load: f32,
    /// The last reply to an attempt, or the time at which `in_flight_count` left 0.
    waiting_since: Instant,
    failed_since: Instant,
    recovering_since: Instant,
    round_trip: Option<Duration>,
    probe: Option<Probe>,
    probe_ended_at: Option<Instant>,
    is_probe_requested: bool,
}

struct Probe {
    /// Time without any reply during which this process was running.
    wait: Duration,
    /// Whether one round trip suffices for its reply.
    is_connected: bool,
}

impl Health {
    pub fn new(now: Instant) -> Self {
        Self {
            status: Status::Ready,
            in_flight_count: 0,
            last_reply_at: None,
            last_success_at: None,
            bulk_count: 0,
            refusal_load: 0.0,
            waiting_since: now,
            failed_since: now,
            recovering_since: now,
            round_trip: None,
            probe: None,
            probe_ended_at: None,
            is_probe_requested: false,
        }
    }

    pub fn get_load(&self) -> u32 {
        self.in_flight_count + self.refusal_load as u32
    }

    /// Whether [`Self::advance_time`] and [`Self::try_start_probe`] have nothing to do.
    pub fn is_idle(&self) -> bool {
        self.status == Status::Ready
            && self.get_load() == 0
            && self.probe.is_none()
            && !self.is_probe_requested
    }

    pub fn start_attempt(&mut self, now: Instant, is_bulk: bool) {
        if self.in_flight_count == 0 {
            self.waiting_since = now;
        }
        self.in_flight_count += 1;
        self.bulk_count += u32::from(is_bulk);
    }

    pub fn end_attempt(&mut self, is_bulk: bool) {
        self.in_flight_count -= 1;
        self.bulk_count -= u32::from(is_bulk);
    }

    /// Records the reply to an attempt. After a server error, a probe decides the status: a signer
    /// that only sheds load is still ready.
    pub fn record_attempt_reply(&mut self, start: Instant, now: Instant, is_server_error: bool) {
        self.waiting_since = now;
        self.record_reply(start, now, !is_server_error);
        if is_server_error {
            self.refusal_load += 1.0;
            self.request_probe();
        }
    }

    pub fn record_probe_reply(&mut self, start: Instant, now: Instant, is_ready: bool) {
        // Queueing only lengthens a sample, so the estimate falls at once and rises slowly.
        if let Some(estimate) = &mut self.round_trip {
            *estimate += (now - start).saturating_sub(*estimate) / 8;
        }
        self.record_reply(start, now, is_ready);
    }

    /// Sets `status` to [`Status::Unready`] or [`Status::Down`]; returns whether a failure starts.
    pub fn mark_failed(&mut self, now: Instant, status: Status) -> bool {
        let is_new_failure = std::mem::replace(&mut self.status, status) <= Status::Late;
        if is_new_failure {
            self.failed_since = now;
        }
        is_new_failure
    }

    pub fn request_probe(&mut self) {
        self.is_probe_requested |= self.status == Status::Ready && self.probe.is_none();
    }

    /// Returns whether a probe is due. If so, the caller sends it and then calls
    /// [`Self::end_probe`].
    pub fn try_start_probe(&mut self, now: Instant, is_connected: impl FnOnce() -> bool) -> bool {
        let is_stalled = self.in_flight_count > 0
            && self.bulk_count == 0
            && now - self.waiting_since
                >= MIN_PROBE_INTERVAL.max(REPLY_TIMEOUT / self.in_flight_count);
        let condition_start = match self.status {
            _ if self.probe.is_some() => return false,
            Status::Unready | Status::Down => self.failed_since,
            Status::Late | Status::Recovering => now,
            _ if self.is_probe_requested => now,
            _ if is_stalled => self.waiting_since,
            _ => return false,
        };
        let interval = ((now - condition_start) / PROBE_BACKOFF_DIVISOR)
            .clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
        if self.probe_ended_at.is_some_and(|ended_at| now < ended_at + interval) {
            return false;
        }
        self.is_probe_requested = false;
        self.probe = Some(Probe { wait: Duration::ZERO, is_connected: is_connected() });
        true
    }

    pub fn end_probe(&mut self, now: Instant) {
        self.probe = None;
        self.probe_ended_at = Some(now);
    }

    /// Accounts for `step`, and returns whether the running probe shows that the endpoint is silent.
    pub fn advance_time(&mut self, step: Duration) -> bool {
        self.refusal_load *= 1.0 - step.div_duration_f32(REFUSAL_DECAY_TIME).min(1.0);
        let (Some(probe), Some(round_trip)) = (&mut self.probe, self.round_trip) else {
            return false;
        };
        if !probe.is_connected || self.bulk_count > 0 {
            return false;
        }
        probe.wait += step;
        if self.status == Status::Ready && probe.wait >= round_trip * 3 / 2 + LATE_MARGIN {
            self.status = Status::Late;
        }
        self.status != Status::Down && probe.wait >= round_trip * 2 + SILENCE_MARGIN
    }

    fn record_reply(&mut self, start: Instant, now: Instant, is_success: bool) {
        self.round_trip = Some(self.round_trip.unwrap_or(Duration::MAX).min(now - start));
        self.last_reply_at = Some(now);
        if let Some(probe) = &mut self.probe {
            probe.wait = Duration::ZERO;
        }
        if is_success {
            self.last_success_at = Some(now);
        }
        self.status = match self.status {
            Status::Ready | Status::Late => Status::Ready,
            status if !is_success => status,
            Status::Recovering if now < self.recovering_since + RECOVERY_TIME => Status::Recovering,
            Status::Unready | Status::Down if now >= self.failed_since + LONG_FAILURE_TIME => {
                self.recovering_since = now;
                Status::Recovering
            }
            Status::Recovering | Status::Unready | Status::Down => Status::Ready,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// Returns an endpoint with a measured `round_trip` and `attempt_count` unanswered attempts.
    fn create_health(now: Instant, round_trip: Duration, attempt_count: u32) -> Health {
        let mut health = Health::new(now);
        health.record_probe_reply(now, now + round_trip, true);
        (0..attempt_count).for_each(|_| health.start_attempt(now, false));
        health
    }

    /// Returns the milliseconds from `now` until `health` is found to be silent, up to 1,000.
    fn find_silence_ms(mut health: Health, now: Instant, is_connected: bool) -> Option<u128> {
        let mut times = (1..=100).map(|step_count| STEP * step_count);
        let silence_time = times.find(|&time| {
            let is_silent = health.advance_time(STEP);
            health.try_start_probe(now + time, || is_connected);
            is_silent
        });
        silence_time.map(|time| time.as_millis())
    }

    #[test]
    fn detection_time_follows_round_trip_and_load() {
        let now = Instant::now();
        for (round_trip_ms, attempt_count, expected_ms) in [(2, 5, 120), (2, 1, 280), (140, 5, 390)]
        {
            let health = create_health(now, Duration::from_millis(round_trip_ms), attempt_count);
            assert_eq!(find_silence_ms(health, now, true), Some(expected_ms));
        }
    }

    #[test]
    fn handshake_or_bulk_transfer_is_not_silence() {
        let now = Instant::now();
        assert_eq!(find_silence_ms(create_health(now, STEP, 5), now, false), None);
        let mut health = create_health(now, STEP, 5);
        health.start_attempt(now, true);
        health.request_probe();
        assert_eq!(find_silence_ms(health, now, true), None);
    }

    #[test]
    fn only_long_failure_needs_uninterrupted_recovery() {
        let start = Instant::now();
        let mut health = Health::new(start);
        for (time_ms, is_ready, expected) in [
            (0, false, Status::Unready),
            (2_000, true, Status::Ready),
            (3_000, false, Status::Unready),
            (9_000, true, Status::Recovering),
            (9_500, false, Status::Unready),
            (9_600, true, Status::Recovering),
            (10_500, true, Status::Recovering),
            (10_600, true, Status::Ready),
        ] {
            let now = start + Duration::from_millis(time_ms);
            health.record_probe_reply(now, now, is_ready);
            if !is_ready {
                health.mark_failed(now, Status::Unready);
            }
            assert_eq!(health.status, expected, "at {time_ms} ms");
        }
    }

    #[test]
    fn refusals_count_as_load_and_share_one_probe() {
        let now = Instant::now();
        let mut health = Health::new(now);
        let mut probe_count = 0;
        for _ in 0..50 {
            health.record_attempt_reply(now, now, true);
            probe_count += u32::from(health.try_start_probe(now, || true));
            health.end_probe(now);
        }
        assert_eq!((health.status, health.get_load(), probe_count), (Status::Ready, 50, 1));
        assert!((0..100).all(|_| !health.advance_time(STEP)));
        assert_eq!(health.get_load(), 0);
    }
}
