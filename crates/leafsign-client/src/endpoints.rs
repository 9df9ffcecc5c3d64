//! Endpoint health, and the choice of an endpoint for each attempt.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::{Method, Response};

use crate::config::parse_endpoint;
use crate::connection::{Connection, Request, TransportError, create_connector};
use crate::{ClientConfig, Error};

/// Timeout of one attempt of a small request on an open connection.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);
/// Additional time for an attempt that must connect first: two round trips between regions.
const CONNECT_ALLOWANCE: Duration = Duration::from_millis(400);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A sweep of a longer list probes evenly spaced endpoints.
const MAX_SWEEP_LEN: usize = 64;

pub(crate) struct EndpointPool {
    endpoints: Vec<Endpoint>,
    /// Random start of the scan, so that different clients break ties differently.
    scan_offset: usize,
    created_at: Instant,
    next_sweep_ms: AtomicU64,
}

struct Endpoint {
    connection: Connection,
    /// Lower is preferred; equal for the endpoints of one region.
    region_rank: usize,
    is_failed: AtomicBool,
    /// Whether a task is probing this endpoint until it recovers.
    has_probe_task: AtomicBool,
    in_flight_count: AtomicU32,
    /// Milliseconds from `created_at` to the last reply below status 500, plus 1; 0 before any.
    last_reply_ms: AtomicU64,
}

/// What one call has learned so far.
pub(crate) struct Selection<'a> {
    pub started_at: Instant,
    pub is_excluded: &'a dyn Fn(usize) -> bool,
    /// Endpoint index of each attempt that failed or timed out.
    pub failed_indexes: &'a [usize],
}

struct InFlightGuard<'a>(&'a AtomicU32);

impl EndpointPool {
    pub fn new(config: &ClientConfig) -> Result<Self, Error> {
        let connector = create_connector(&config.ca_file)?;
        let endpoints = config.endpoints.iter().enumerate().map(|(index, url)| {
            Ok(Endpoint {
                connection: Connection::new(
                    parse_endpoint(url).map_err(Error::Config)?,
                    connector.clone(),
                ),
                region_rank: config.get_region_rank(index),
                is_failed: false.into(),
                has_probe_task: false.into(),
                in_flight_count: 0.into(),
                last_reply_ms: 0.into(),
            })
        });
        Ok(Self {
            endpoints: endpoints.collect::<Result<_, Error>>()?,
            scan_offset: rand::random_range(0..config.endpoints.len()),
            created_at: Instant::now(),
            next_sweep_ms: 0.into(),
        })
    }

    pub fn get_endpoint_count(&self) -> usize {
        self.endpoints.len()
    }

    pub fn format_endpoint(&self, index: usize) -> String {
        format!("https://{}", self.endpoints[index].connection.authority)
    }

    /// Chooses the least loaded healthy endpoint of the most preferred region. After two failures
    /// it avoids their regions, and prefers endpoints that have replied since the call started.
    pub fn select_endpoint(&self, selection: &Selection<'_>) -> Option<usize> {
        let started_ms = self.convert_to_ms(selection.started_at);
        let failed_indexes = selection.failed_indexes;
        let indexes = (self.scan_offset..self.endpoints.len()).chain(0..self.scan_offset);
        indexes.filter(|&index| !(selection.is_excluded)(index)).min_by_key(|&index| {
            let endpoint = &self.endpoints[index];
            let last_reply_ms = endpoint.last_reply_ms.load(Relaxed);
            let is_unconfirmed = !failed_indexes.is_empty() && last_reply_ms <= started_ms;
            let is_in_failed_region = || {
                failed_indexes
                    .iter()
                    .any(|&failed| self.endpoints[failed].region_rank == endpoint.region_rank)
            };
            (
                endpoint.is_failed.load(Relaxed),
                failed_indexes.contains(&index),
                (failed_indexes.len() >= 2).then(|| (is_unconfirmed, is_in_failed_region())),
                endpoint.region_rank,
                is_unconfirmed,
                endpoint.in_flight_count.load(Relaxed),
                last_reply_ms == 0,
            )
        })
    }

    /// Returns the time that an attempt on endpoint `index` needs for connecting.
    pub fn get_connect_allowance(&self, index: usize) -> Duration {
        if self.endpoints[index].connection.is_open() { Duration::ZERO } else { CONNECT_ALLOWANCE }
    }

    /// Counts the request as in flight from this call on, before the future is first polled.
    pub fn send_request<'a>(
        &'a self,
        index: usize,
        request: &'a Request,
    ) -> impl Future<Output = Result<Response<Bytes>, TransportError>> + 'a {
        let endpoint = &self.endpoints[index];
        endpoint.in_flight_count.fetch_add(1, Relaxed);
        let guard = InFlightGuard(&endpoint.in_flight_count);
        async move {
            let response = endpoint.connection.send_request(request).await?;
            drop(guard);
            if !response.status().is_server_error() {
                endpoint.last_reply_ms.store(self.convert_to_ms(Instant::now()) + 1, Relaxed);
                endpoint.is_failed.store(false, Relaxed);
            }
            Ok(response)
        }
    }

    /// Avoids endpoint `index` until it is ready again, and probes the others: if its whole region
    /// is silent, that takes one more timeout to find out, and opens connections to the next one.
    pub fn report_failure(self: &Arc<Self>, index: usize) {
        self.mark_failed(index);
        self.start_sweep();
    }

    /// Like [`Self::report_failure`], unless the endpoint has replied well after `start`.
    /// An election delays every signer alike; avoiding them all would send the whole load to the
    /// first one that answers a probe.
    pub fn report_timeout(self: &Arc<Self>, index: usize, start: Instant) {
        let is_silent = self.endpoints[index].last_reply_ms.load(Relaxed)
            <= self.convert_to_ms(start + ATTEMPT_TIMEOUT / 2);
        if is_silent {
            self.mark_failed(index);
        }
        self.start_sweep();
    }

    fn start_sweep(self: &Arc<Self>) {
        let now_ms = self.convert_to_ms(Instant::now());
        let schedule_next =
            |next_ms| (now_ms >= next_ms).then_some(now_ms + ATTEMPT_TIMEOUT.as_millis() as u64);
        if self.next_sweep_ms.fetch_update(Relaxed, Relaxed, schedule_next).is_err() {
            return;
        }
        let step = self.endpoints.len().div_ceil(MAX_SWEEP_LEN);
        for index in (rand::random_range(0..step)..self.endpoints.len()).step_by(step) {
            if !self.endpoints[index].is_failed.load(Relaxed) {
                let pool = self.clone();
                tokio::spawn(async move { pool.probe_endpoint(index).await });
            }
        }
    }

    /// Probes every endpoint and returns how many are ready.
    pub async fn probe_all(self: &Arc<Self>) -> usize {
        let probes = (0..self.endpoints.len()).map(|index| self.probe_endpoint(index));
        futures_util::future::join_all(probes)
            .await
            .into_iter()
            .filter(|&is_ready| is_ready)
            .count()
    }

    async fn probe_endpoint(self: &Arc<Self>, index: usize) -> bool {
        let request = Request::new(Method::GET, "/readyz".into());
        let timeout = ATTEMPT_TIMEOUT + self.get_connect_allowance(index);
        let result = tokio::time::timeout(timeout, self.send_request(index, &request)).await;
        let is_ready = matches!(result, Ok(Ok(response)) if response.status().is_success());
        if !is_ready {
            self.mark_failed(index);
        }
        is_ready
    }

    /// Starts a task that probes the endpoint whenever it is marked as failed, until the client
    /// is dropped.
    fn mark_failed(self: &Arc<Self>, index: usize) {
        self.endpoints[index].is_failed.store(true, Relaxed);
        if self.endpoints[index].has_probe_task.swap(true, Relaxed) {
            return;
        }
        let pool = Arc::downgrade(self);
        tokio::spawn(async move {
            let mut interval = MIN_PROBE_INTERVAL;
            loop {
                tokio::time::sleep(interval).await;
                let Some(pool) = pool.upgrade() else { return };
                let is_ready = !pool.endpoints[index].is_failed.load(Relaxed)
                    || pool.probe_endpoint(index).await;
                interval = if is_ready {
                    MIN_PROBE_INTERVAL
                } else {
                    MAX_PROBE_INTERVAL.min(interval * 2)
                };
            }
        });
    }

    fn convert_to_ms(&self, instant: Instant) -> u64 {
        instant.saturating_duration_since(self.created_at).as_millis() as u64
    }
}

impl Drop for InFlightGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
