//! The endpoints that all clones of a client share: their connections, policy and probes.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use http::Method;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use crate::config::parse_endpoint;
use crate::connection::{Connection, Request};
use crate::dialer::Dialer;
use crate::policy::{ProbeResult, RetryPolicy, TICK_INTERVAL, get_attempt_timeout};
use crate::progress::Progress;
use crate::{ClientConfig, Error};

pub(crate) struct EndpointPool {
    pub endpoints: Vec<Endpoint>,
    /// Time 0 of the policy's clock.
    pub created_at: Instant,
    pub policy: Mutex<RetryPolicy>,
    /// Locked before `policy`.
    monitor: Mutex<Option<JoinHandle<()>>>,
}

pub(crate) struct Endpoint {
    pub connection: Connection,
    /// Notified whenever the policy finds the endpoint silent.
    pub silence: Notify,
}

/// Reports its result when dropped, also by a runtime that shuts down.
struct Probe {
    pool: Arc<EndpointPool>,
    index: usize,
    start: Duration,
    result: ProbeResult,
}

impl EndpointPool {
    pub fn new(config: &ClientConfig) -> Result<Self, Error> {
        let dialer = Arc::new(Dialer::new(config)?);
        let endpoints = config.endpoints.iter().map(|url| {
            let authority = parse_endpoint(url).map_err(Error::Config)?;
            let connection = Connection::new(authority, dialer.clone());
            Ok(Endpoint { connection, silence: Notify::new() })
        });
        let ranks: Vec<_> =
            (0..endpoints.len()).map(|index| config.get_region_rank(index)).collect();
        Ok(Self {
            endpoints: endpoints.collect::<Result<_, Error>>()?,
            created_at: Instant::now(),
            policy: RetryPolicy::new(Duration::ZERO, &ranks, rand::random()).into(),
            monitor: Mutex::default(),
        })
    }

    pub fn get_endpoint_count(&self) -> usize {
        self.endpoints.len()
    }

    pub fn format_endpoint(&self, index: usize) -> String {
        format!("https://{}", self.endpoints[index].connection.authority)
    }

    pub fn get_time(&self) -> Duration {
        self.created_at.elapsed()
    }

    pub fn is_connected(&self, index: usize) -> bool {
        self.endpoints[index].connection.is_open()
    }

    /// Probes every endpoint and returns how many are ready.
    pub async fn probe_all(self: &Arc<Self>) -> usize {
        let probes = (0..self.endpoints.len()).map(|index| Probe::new(self, index).run());
        let results = futures_util::future::join_all(probes).await;
        self.start_monitor();
        results.into_iter().filter(|&result| result == ProbeResult::Ready).count()
    }

    pub fn start_probe_if_due(self: &Arc<Self>, index: usize) {
        let is_due =
            self.policy.lock().try_start_probe(self.get_time(), index, || self.is_connected(index));
        if is_due {
            // A runtime that is shutting down drops the probe here, so `policy` must be unlocked.
            tokio::spawn(Probe::new(self, index).run());
        }
    }

    /// Called after each change that may give the policy work at its ticks.
    pub fn start_monitor(self: &Arc<Self>) {
        let mut monitor = self.monitor.lock();
        if monitor.as_ref().is_none_or(JoinHandle::is_finished) {
            *monitor = Some(tokio::spawn(Self::run_monitor(Arc::downgrade(self))));
        }
    }

    /// Starts and times the probes, until every endpoint is ready and idle or the client is dropped.
    async fn run_monitor(pool: Weak<Self>) {
        let mut next_interval = Some(TICK_INTERVAL);
        while let Some(interval) = next_interval {
            tokio::time::sleep(interval).await;
            let Some(pool) = pool.upgrade() else { return };
            let silent_indexes = pool.policy.lock().advance_time(pool.get_time(), interval);
            silent_indexes.iter().for_each(|&index| pool.endpoints[index].silence.notify_waiters());
            (0..pool.endpoints.len()).for_each(|index| pool.start_probe_if_due(index));
            let mut monitor = pool.monitor.lock();
            next_interval = pool.policy.lock().get_tick_interval();
            monitor.take_if(|_| next_interval.is_none());
        }
    }
}

impl Probe {
    fn new(pool: &Arc<EndpointPool>, index: usize) -> Self {
        Self { pool: pool.clone(), index, start: pool.get_time(), result: ProbeResult::Cancelled }
    }

    async fn run(mut self) -> ProbeResult {
        let connection = &self.pool.endpoints[self.index].connection;
        let request = Request::new(Method::GET, "/readyz".into());
        let timeout = get_attempt_timeout(connection.is_open());
        let reply = connection.send_request(&request, Progress::default());
        self.result = match tokio::time::timeout(timeout, reply).await {
            Ok(Ok(response)) if response.status().is_success() => ProbeResult::Ready,
            Ok(Ok(_)) => ProbeResult::Unready,
            Ok(Err(_)) => ProbeResult::Unreachable,
            Err(_) => ProbeResult::TimedOut,
        };
        self.result
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        let pool = &self.pool;
        if pool.policy.lock().finish_probe(pool.get_time(), self.index, self.start, self.result) {
            pool.endpoints[self.index].silence.notify_waiters();
        }
    }
}
