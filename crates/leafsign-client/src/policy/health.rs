//! The state of one endpoint, as replies and probes show it.

use std::time::Duration;

use leafsign_flow::RoundTripEstimator;

/// An endpoint with `n` requests in flight is probed after this time over `n` without a reply.
const REPLY_TIMEOUT: Duration = Duration::from_millis(200);
pub(super) const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(40);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The probe interval is the duration of the condition that causes the probes, divided by this.
const PROBE_BACKOFF_DIVISOR: u32 = 16;
/// Added to 2 round trips, the wait for a probe after which the endpoint is silent.
const SILENCE_MARGIN: Duration = Duration::from_millis(70);

/// How a request for `/readyz` ended.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum ProbeResult {
    Ready,
    Unready,
    Unreachable,
    TimedOut,
    Cancelled,
}

/// In order of preference.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum Status {
    #[default]
    Ready,
    /// A probe has used half of the time after which the endpoint is silent.
    Late,
    /// Ready for less than a third of its failure's duration, and less than [`MAX_PROBE_INTERVAL`].
    /// At the end of a partition, signers report ready before their replica has caught up.
    Recovering,
    /// `/readyz` returns an error.
    Unready,
    /// The connection failed, or is silent.
    Down,
    /// Its host name has lost its address. It gets no attempt and no probe, and nothing changes this status.
    Removed,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Health {
    pub status: Status,
    /// Attempts of calls; probes do not count.
    pub in_flight_count: u32,
    /// How often it was found silent.
    pub silence_count: u64,
    /// The last reply of any status, to an attempt or a probe.
    pub last_reply_at: Option<Duration>,
    /// The last reply below status 500.
    pub last_success_at: Option<Duration>,
    /// Attempts whose transfer can delay a probe on the same connection.
    bulk_count: u32,
    /// The last reply to an attempt, or the time at which `in_flight_count` left 0.
    waiting_since: Duration,
    failed_since: Duration,
    recovered_at: Duration,
    round_trip: RoundTripEstimator,
    probe: Option<Probe>,
    probe_ended_at: Option<Duration>,
    is_probe_requested: bool,
}

#[derive(Clone, Copy, Debug)]
struct Probe {
    /// Time without any reply during which this process was running.
    wait: Duration,
    /// Whether one round trip suffices for its reply.
    is_connected: bool,
}

impl Health {
    /// Whether [`Self::add_probe_wait`] and [`Self::try_start_probe`] have nothing to do.
    pub fn is_idle(&self) -> bool {
        matches!(self.status, Status::Ready | Status::Removed)
            && self.in_flight_count == 0
            && self.probe.is_none()
            && !self.is_probe_requested
    }

    pub fn mark_removed(&mut self) {
        (self.status, self.is_probe_requested) = (Status::Removed, false);
    }

    pub fn start_attempt(&mut self, now: Duration, is_bulk: bool) {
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

    /// After a server error, a probe decides the status: a signer that only sheds load is still ready.
    pub fn record_attempt_reply(&mut self, now: Duration, start: Duration, is_server_error: bool) {
        self.waiting_since = now;
        // An attempt also waits for the ledger, so it gives only an upper bound.
        let delay = now.saturating_sub(start);
        if self.round_trip.get_base().is_none_or(|base| delay < base) {
            self.round_trip.record_sample(delay);
        }
        self.record_reply(now, !is_server_error);
        if is_server_error {
            self.request_probe();
        }
    }

    /// Sets `status` to [`Status::Unready`] or [`Status::Down`]; returns whether a failure starts.
    pub fn mark_failed(&mut self, now: Duration, status: Status) -> bool {
        if self.status == Status::Removed {
            return false;
        }
        let is_new_failure = std::mem::replace(&mut self.status, status) <= Status::Late;
        if is_new_failure {
            self.failed_since = now;
        }
        is_new_failure
    }

    pub fn request_probe(&mut self) {
        self.is_probe_requested |= self.status == Status::Ready && self.probe.is_none();
    }

    pub fn try_start_probe(&mut self, now: Duration, is_connected: impl FnOnce() -> bool) -> bool {
        let is_stalled = self.in_flight_count > 0
            && self.bulk_count == 0
            && now
                >= self.waiting_since
                    + MIN_PROBE_INTERVAL.max(REPLY_TIMEOUT / self.in_flight_count);
        let condition_start = match self.status {
            _ if self.probe.is_some() => return false,
            Status::Removed => return false,
            Status::Unready | Status::Down => self.failed_since,
            Status::Late | Status::Recovering => now,
            _ if self.is_probe_requested => now,
            _ if is_stalled => self.waiting_since,
            _ => return false,
        };
        let interval = (now.saturating_sub(condition_start) / PROBE_BACKOFF_DIVISOR)
            .clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
        if self.probe_ended_at.is_some_and(|ended_at| now < ended_at + interval) {
            return false;
        }
        self.is_probe_requested = false;
        self.probe = Some(Probe { wait: Duration::ZERO, is_connected: is_connected() });
        true
    }

    pub fn end_probe(&mut self, now: Duration, start: Duration, result: ProbeResult) {
        if self.probe.take().is_some() {
            self.probe_ended_at = Some(now);
        }
        if matches!(result, ProbeResult::Ready | ProbeResult::Unready) {
            self.round_trip.record_sample(now.saturating_sub(start));
            self.record_reply(now, result == ProbeResult::Ready);
        }
    }

    /// Returns whether the running probe now shows that the endpoint is silent.
    pub fn add_probe_wait(&mut self, interval: Duration) -> bool {
        let (Some(probe), Some(round_trip)) = (&mut self.probe, self.round_trip.get_base()) else {
            return false;
        };
        if !probe.is_connected || self.bulk_count > 0 {
            return false;
        }
        probe.wait += interval;
        let timeout = 2 * round_trip + SILENCE_MARGIN;
        if self.status == Status::Ready && probe.wait >= timeout / 2 {
            self.status = Status::Late;
        }
        self.status != Status::Down && probe.wait >= timeout
    }

    fn record_reply(&mut self, now: Duration, is_success: bool) {
        self.last_reply_at = Some(now);
        if let Some(probe) = &mut self.probe {
            probe.wait = Duration::ZERO;
        }
        if is_success {
            self.last_success_at = Some(now);
        }
        self.status = match self.status {
            Status::Ready | Status::Late => Status::Ready,
            Status::Removed => Status::Removed,
            status if !is_success => status,
            Status::Recovering if now >= self.recovered_at => Status::Ready,
            Status::Recovering => Status::Recovering,
            Status::Unready | Status::Down => {
                self.recovered_at =
                    now + MAX_PROBE_INTERVAL.min(now.saturating_sub(self.failed_since) / 3);
                Status::Recovering
            }
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// Returns an endpoint with a measured `round_trip` and `attempt_count` unanswered attempts.
    fn create_health(round_trip: Duration, attempt_count: u32) -> Health {
        let mut health = Health::default();
        health.end_probe(round_trip, Duration::ZERO, ProbeResult::Ready);
        (0..attempt_count).for_each(|_| health.start_attempt(Duration::ZERO, false));
        health
    }

    /// Returns the milliseconds until `health` is found to be silent, up to 1,000.
    fn find_silence_ms(mut health: Health, is_connected: bool) -> Option<u128> {
        let mut times = (1..=100).map(|step_count| STEP * step_count);
        let silence_time = times.find(|&time| {
            let is_silent = health.add_probe_wait(STEP);
            health.try_start_probe(time, || is_connected);
            is_silent
        });
        silence_time.map(|time| time.as_millis())
    }

    #[test]
    fn detection_time_follows_round_trip_and_load() {
        for (round_trip_ms, attempt_count, expected_ms) in [(2, 5, 120), (2, 1, 280), (140, 5, 390)]
        {
            let health = create_health(Duration::from_millis(round_trip_ms), attempt_count);
            assert_eq!(find_silence_ms(health, true), Some(expected_ms));
        }
    }

    #[test]
    fn handshake_or_bulk_transfer_is_not_silence() {
        assert_eq!(find_silence_ms(create_health(STEP, 5), false), None);
        let mut health = create_health(STEP, 5);
        health.start_attempt(Duration::ZERO, true);
        health.request_probe();
        assert_eq!(find_silence_ms(health, true), None);
    }

    #[test]
    fn longer_failure_needs_longer_uninterrupted_recovery() {
        let mut health = Health::default();
        for (time_ms, result, expected) in [
            (0, ProbeResult::Unready, Status::Unready),
            (300, ProbeResult::Ready, Status::Recovering),
            (400, ProbeResult::Ready, Status::Ready),
            (3_000, ProbeResult::Unready, Status::Unready),
            (9_000, ProbeResult::Ready, Status::Recovering),
            (9_500, ProbeResult::Unready, Status::Unready),
            (9_600, ProbeResult::Ready, Status::Recovering),
            (10_500, ProbeResult::Ready, Status::Recovering),
            (10_600, ProbeResult::Ready, Status::Ready),
        ] {
            let now = Duration::from_millis(time_ms);
            health.end_probe(now, now, result);
            if result == ProbeResult::Unready {
                health.mark_failed(now, Status::Unready);
            }
            assert_eq!(health.status, expected, "at {time_ms} ms");
        }
    }

    #[test]
    fn refusals_share_one_probe() {
        let (mut health, now) = (Health::default(), Duration::ZERO);
        let mut probe_count = 0;
        for _ in 0..50 {
            health.record_attempt_reply(now, now, true);
            probe_count += u32::from(health.try_start_probe(now, || true));
            health.end_probe(now, now, ProbeResult::Ready);
        }
        assert_eq!((health.status, probe_count), (Status::Ready, 1));
    }
}
