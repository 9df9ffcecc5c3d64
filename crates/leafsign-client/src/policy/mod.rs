//! When and where to send each attempt of a call, as a deterministic state machine.
//!
//! [`RetryPolicy`] has no I/O or clock; times are readings of the driver's monotonic clock.
//! [`Client`](crate::Client) drives it with tokio, and the simulator in simulated time.

mod budget;
mod call;
mod health;
mod selection;

use std::time::Duration;

use fastrand::Rng;

pub use call::{Call, CallOptions, Reply, Step};
pub use health::ProbeResult;

use budget::RetryBudget;
use health::{Health, Status};
use selection::Selector;

/// Period of [`RetryPolicy::advance_time`] while an attempt is in flight.
pub const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// Additional time for an attempt that must connect first: two round trips between regions.
const CONNECT_ALLOWANCE: Duration = Duration::from_millis(400);
/// A sweep of a longer list probes evenly spaced endpoints.
const MAX_SWEEP_ENDPOINT_COUNT: usize = 64;
const MIN_SWEEP_INTERVAL: Duration = Duration::from_millis(200);
/// Sweeps at this interval keep a busy client connected to the endpoints that it would fail over to.
const WARM_SWEEP_INTERVAL: Duration = Duration::from_secs(10);
/// A client is busy if it starts this many attempts between two sweeps.
const WARM_SWEEP_ATTEMPT_COUNT: u64 = 100;

/// What all calls of one client share: the health of each endpoint, and the retry budget.
#[derive(Clone, Debug)]
pub struct RetryPolicy {
    healths: Vec<Health>,
    selector: Selector,
    budget: RetryBudget,
    rng: Rng,
    created_at: Duration,
    last_sweep_at: Option<Duration>,
    attempts_since_sweep: u64,
}

/// Returns the timeout of a probe, or of an attempt of a small request.
pub fn get_attempt_timeout(is_connected: bool) -> Duration {
    let allowance = if is_connected { Duration::ZERO } else { CONNECT_ALLOWANCE };
    leafsign_protocol::limits::ATTEMPT_TIMEOUT + allowance
}

impl RetryPolicy {
    /// `region_ranks` has one value per endpoint: equal within a region, and lower if preferred.
    pub fn new(now: Duration, region_ranks: &[usize], seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        Self {
            healths: vec![Health::default(); region_ranks.len()],
            selector: Selector::new(region_ranks, &mut rng),
            budget: RetryBudget::new(now),
            rng,
            created_at: now,
            last_sweep_at: None,
            attempts_since_sweep: 0,
        }
    }

    /// Counts the removed endpoints too.
    pub fn get_endpoint_count(&self) -> usize {
        self.healths.len()
    }

    /// Returns the indexes of the endpoints that are not removed.
    pub fn list_endpoints(&self) -> impl Iterator<Item = usize> {
        (0..self.healths.len()).filter(|&index| self.healths[index].status != Status::Removed)
    }

    /// Returns the running attempts of endpoint `index`.
    pub fn get_in_flight_count(&self, index: usize) -> u32 {
        self.healths[index].in_flight_count
    }

    /// Adds another address of the endpoint that [`Self::new`] got at `url_index`. Returns its index,
    /// which is that of a removed address if one is idle.
    pub fn add_endpoint(&mut self, url_index: usize) -> usize {
        let is_free = |&index: &usize| {
            let health = &self.healths[index];
            health.status == Status::Removed
                && health.is_idle()
                && self.selector.get_url_index(index) == url_index
        };
        let index = (0..self.healths.len()).find(is_free).unwrap_or(self.healths.len());
        match self.healths.get_mut(index) {
            Some(health) => *health = Health::default(),
            None => self.healths.push(Health::default()),
        }
        self.selector.add_endpoint(index, url_index, self.rng.u32(..));
        index
    }

    /// The running attempts of endpoint `index` continue.
    pub fn remove_endpoint(&mut self, index: usize) {
        assert_ne!(
            self.healths[index].status,
            Status::Removed,
            "endpoint {index} is removed twice"
        );
        self.healths[index].mark_removed();
        self.selector.remove_endpoint(index);
    }

    /// Returns whether the last probe of endpoint `index` got an error reply.
    pub fn is_unready(&self, index: usize) -> bool {
        self.healths[index].status == Status::Unready
    }

    /// Returns the time until the next [`Self::advance_time`], or `None` if all endpoints are idle.
    pub fn get_tick_interval(&self) -> Option<Duration> {
        if self.healths.iter().any(|health| health.in_flight_count > 0) {
            return Some(TICK_INTERVAL);
        }
        self.healths.iter().any(|health| !health.is_idle()).then_some(health::MIN_PROBE_INTERVAL)
    }

    /// Adds `interval` to the wait for each probe, and returns the endpoints that are now found
    /// silent. The driver passes the planned interval however late its timer is, so that a stall of
    /// its process counts against no endpoint.
    pub fn advance_time(&mut self, now: Duration, interval: Duration) -> Vec<usize> {
        let indexes = 0..self.healths.len();
        let silent_indexes: Vec<_> =
            indexes.filter(|&index| self.healths[index].add_probe_wait(interval)).collect();
        silent_indexes.iter().for_each(|&index| self.mark_silent(now, index));
        silent_indexes
    }

    /// Returns whether a probe of endpoint `index` is due. If so, the driver requests `/readyz`, and
    /// calls [`Self::finish_probe`]. It asks after each tick and each server error.
    pub fn try_start_probe(
        &mut self,
        now: Duration,
        index: usize,
        is_connected: impl FnOnce() -> bool,
    ) -> bool {
        self.healths[index].try_start_probe(now, is_connected)
    }

    /// Records the end of a probe that was sent at `start`, due or not. Returns whether it shows that
    /// the endpoint is silent.
    pub fn finish_probe(
        &mut self,
        now: Duration,
        index: usize,
        start: Duration,
        result: ProbeResult,
    ) -> bool {
        let health = &mut self.healths[index];
        health.end_probe(now, start, result);
        // A probe that times out behind requests that are being answered shows nothing.
        let is_silent = result == ProbeResult::TimedOut
            && health.last_reply_at <= Some(start)
            && health.status != Status::Down;
        match result {
            ProbeResult::Unready => self.mark_failed(now, index, Status::Unready),
            ProbeResult::Unreachable => self.mark_failed(now, index, Status::Down),
            _ if is_silent => self.mark_silent(now, index),
            _ => {}
        }
        is_silent
    }

    fn mark_silent(&mut self, now: Duration, index: usize) {
        self.healths[index].silence_count += 1;
        self.mark_failed(now, index, Status::Down);
    }

    /// Avoids endpoint `index` until it is ready again. Others may have failed with it.
    fn mark_failed(&mut self, now: Duration, index: usize, status: Status) {
        if self.healths[index].mark_failed(now, status) {
            self.request_sweep(now);
        }
    }

    fn record_attempt(&mut self, now: Duration, index: usize, is_bulk: bool) {
        self.healths[index].start_attempt(now, is_bulk);
        self.attempts_since_sweep += 1;
        if self.attempts_since_sweep >= WARM_SWEEP_ATTEMPT_COUNT
            && now >= self.last_sweep_at.unwrap_or(self.created_at) + WARM_SWEEP_INTERVAL
        {
            self.request_sweep(now);
        }
    }

    fn request_sweep(&mut self, now: Duration) {
        if self.last_sweep_at.is_none_or(|time| now >= time + MIN_SWEEP_INTERVAL) {
            self.start_sweep(now);
        }
    }

    /// Makes a probe of the endpoints due, which also opens their connections. Attempts prefer an
    /// endpoint that has replied, so only this lets a client with few calls use a new one.
    pub fn start_sweep(&mut self, now: Duration) {
        (self.last_sweep_at, self.attempts_since_sweep) = (Some(now), 0);
        let step = self.list_endpoints().count().div_ceil(MAX_SWEEP_ENDPOINT_COUNT);
        let healths = self.healths.iter_mut().filter(|health| health.status != Status::Removed);
        healths.skip(self.rng.usize(..step)).step_by(step).for_each(Health::request_probe);
    }
}
