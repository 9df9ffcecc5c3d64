//! The endpoints that all clones of a client share: their connections, policy and probes.
//!
//! Each URL of the client file starts as one endpoint, with the URL's index. If its host name has several
//! addresses, each further one becomes an endpoint too, with its own connection and health.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use http::Method;
use leafsign_resolver::{HostName, Lookup};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use crate::addresses::{AddressPair, FollowedName};
use crate::config::parse_endpoint;
use crate::connection::{Connection, Request};
use crate::dialer::Dialer;
use crate::policy::{ProbeResult, RetryPolicy, TICK_INTERVAL, get_attempt_timeout};
use crate::progress::Progress;
use crate::{ClientConfig, Error};

pub(crate) struct EndpointPool {
    /// By the policy's index. It grows only while `policy` is locked.
    pub endpoints: boxcar::Vec<Endpoint>,
    url_count: usize,
    /// Time 0 of the policy's clock.
    pub created_at: Instant,
    pub policy: Mutex<RetryPolicy>,
    /// Locked before `policy`.
    monitor: Mutex<Option<JoinHandle<()>>>,
}

pub(crate) struct Endpoint {
    /// Index into [`ClientConfig::endpoints`].
    pub url_index: usize,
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
    pub fn new(config: &ClientConfig, look_up: &Lookup) -> Result<Arc<Self>, Error> {
        let dialer = Arc::new(Dialer::new(config)?);
        let authorities = config.endpoints.iter().map(|url| parse_endpoint(url));
        let authorities: Vec<_> = authorities.collect::<Result<_, _>>().map_err(Error::Config)?;
        let url_count = authorities.len();
        let ranks = Vec::from_iter((0..url_count).map(|index| config.get_region_rank(index)));
        Ok(Arc::new_cyclic(|pool: &Weak<Self>| {
            let endpoints = authorities.into_iter().enumerate().map(|(url_index, authority)| {
                let pool = pool.clone();
                let update_addresses = move |pairs| {
                    if let Some(pool) = pool.upgrade() {
                        pool.update_addresses(url_index, pairs);
                        pool.start_monitor();
                    }
                };
                let name = dialer.find_resolved_name(&authority).map(|host| {
                    Arc::new(FollowedName::new(
                        HostName::new(host, look_up.clone()),
                        update_addresses,
                    ))
                });
                let connection = Connection::new(authority, dialer.clone(), name);
                Endpoint { url_index, connection, silence: Notify::new() }
            });
            Self {
                endpoints: endpoints.collect(),
                url_count,
                created_at: Instant::now(),
                policy: RetryPolicy::new(Duration::ZERO, &ranks, rand::random()).into(),
                monitor: Mutex::default(),
            }
        }))
    }

    pub fn get_url_count(&self) -> usize {
        self.url_count
    }

    /// Returns the index of each present endpoint whose URL index `is_selected` accepts, least loaded first.
    pub fn list_endpoints(&self, is_selected: impl Fn(usize) -> bool) -> Vec<usize> {
        let policy = self.policy.lock();
        let is_listed = |index: &usize| is_selected(self.endpoints[*index].url_index);
        let mut indexes = Vec::from_iter(policy.list_endpoints().filter(is_listed));
        indexes.sort_by_key(|&index| policy.get_in_flight_count(index));
        indexes
    }

    /// Gives the URL one endpoint for each of `pairs`. Those whose first address remains keep their connection.
    fn update_addresses(&self, url_index: usize, mut pairs: Vec<AddressPair>) {
        assert!(!pairs.is_empty(), "URL {url_index} would have no endpoint");
        pairs.shuffle(&mut rand::rng());
        let mut policy = self.policy.lock();
        let is_own = |index: &usize| self.endpoints[*index].url_index == url_index;
        let (mut is_first_lookup, mut has_changed) = (false, false);
        for index in Vec::from_iter(policy.list_endpoints().filter(is_own)) {
            let connection = &self.endpoints[index].connection;
            let address = connection.get_addresses().first().copied();
            is_first_lookup |= address.is_none();
            match pairs.iter().position(|pair| address.is_none_or(|it| it == pair[0])) {
                Some(position) => connection.set_addresses(pairs.swap_remove(position)),
                None => {
                    connection.set_addresses(AddressPair::new());
                    connection.close();
                    policy.remove_endpoint(index);
                    has_changed = true;
                }
            }
        }
        for pair in pairs {
            let index = policy.add_endpoint(url_index);
            if self.endpoints.get(index).is_none() {
                let connection = self.endpoints[url_index].connection.create_sibling();
                let endpoint = Endpoint { url_index, connection, silence: Notify::new() };
                assert_eq!(self.endpoints.push(endpoint), index);
            }
            self.endpoints[index].connection.close();
            self.endpoints[index].connection.set_addresses(pair);
            has_changed = true;
        }
        // A process that sends one request should open one connection.
        if has_changed && !is_first_lookup {
            policy.start_sweep(self.get_time());
        }
    }

    pub fn format_endpoint(&self, index: usize) -> String {
        let connection = &self.endpoints[index].connection;
        let address = connection.get_addresses().first().map(|it| format!(" at {}", it.ip()));
        format!("https://{}{}", connection.authority, address.unwrap_or_default())
    }

    pub fn get_time(&self) -> Duration {
        self.created_at.elapsed()
    }

    pub fn is_connected(&self, index: usize) -> bool {
        self.endpoints[index].connection.is_open()
    }

    /// Probes every endpoint and returns how many are ready.
    pub async fn probe_all(self: &Arc<Self>) -> usize {
        let names = (0..self.url_count).flat_map(|index| &self.endpoints[index].connection.name);
        let lookups = names.map(|name| name.refresh_addresses());
        // The probes report a lookup that fails or is slow.
        let _ = tokio::time::timeout(get_attempt_timeout(false), join_all(lookups)).await;
        let indexes = self.list_endpoints(|_| true);
        let results =
            join_all(indexes.into_iter().map(|index| Probe::new(self, index).run())).await;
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
            let endpoint_count = pool.policy.lock().get_endpoint_count();
            (0..endpoint_count).for_each(|index| pool.start_probe_if_due(index));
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
