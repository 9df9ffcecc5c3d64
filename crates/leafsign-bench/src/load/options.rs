//! The settings of one load.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use jiff::Timestamp;

use crate::traffic::{DEFAULT_SKEW, KeyDistribution, TrafficOptions};
use crate::workload::Workload;

/// The calls per second that keep a caller's thread about a third busy.
const KEPT_CONNECTION_RATE_PER_THREAD: f64 = 4000.0;
const NEW_CONNECTION_RATE_PER_THREAD: f64 = 400.0;
const HTTP1_RECONNECT_SHARE: f64 = 0.2;

/// What makes the calls. All but the library are plain HTTP clients without a retry budget.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum ClientKind {
    Library,
    /// An attempt that finds no idle connection opens one, and meanwhile queues for any that becomes idle,
    /// as in Go and hyper.
    Http1,
    /// Such an attempt waits only for its own connection, as in Python, Node and nginx.
    Http1Unqueued,
    Http2,
    /// HTTP/2 with the flow-control windows of RFC 9113, as Node has by default.
    Http2DefaultWindows,
    /// HTTP/2, some HTTP/1.1, and some reads of a key's status.
    Mixed,
}

#[derive(Clone, Debug)]
pub struct LoadOptions {
    /// Signatures per second.
    pub rate: f64,
    pub duration: Duration,
    /// The rate rises from 0 for this long before `start_time`. Those requests are checked, but
    /// count in no figure.
    pub warm_up: Duration,
    /// By default the load starts as soon as it can.
    pub start_time: Option<Timestamp>,
    pub label: String,
    /// A run with the ID prefix and the seed of an earlier one repeats its requests.
    pub id_prefix: String,
    pub seed: u64,
    /// Exponent of the Zipf distributions.
    pub skew: f64,
    pub hot_key_period: Duration,
    /// Share of the calls that repeat an earlier call, on another signer.
    pub retry_share: f64,
    /// Above 1, calls use `sign-batch`. A plain client gets the reply in JSON.
    pub batch_len: usize,
    pub client: ClientKind,
    pub traffic: TrafficOptions,
    /// Share of the calls whose attempts are a plain client's, each on a new connection with a full
    /// handshake.
    pub new_connection_share: f64,
    /// Of a plain client's call, which also ends at the client file's timeout.
    pub max_attempt_count: usize,
    /// Closes the loop, to measure a capacity: a call starts only while fewer than this many are
    /// outstanding, and its latency counts from then.
    pub window: Option<usize>,
    /// The history keeps the whole signature of one request ID in this many.
    pub keep_interval: u64,
    pub verifier_count: usize,
    /// See [`crate::history::Header::is_probe`]. A probe reads no key status.
    pub is_probe: bool,
    /// Ends the load before `duration` when set.
    pub stop: Arc<AtomicBool>,
}

impl LoadOptions {
    /// Returns options for minimal requests on kept connections, with a random ID prefix and seed.
    pub fn new(rate: f64, duration: Duration) -> Self {
        Self {
            rate,
            duration,
            warm_up: Duration::ZERO,
            start_time: None,
            label: "all".into(),
            id_prefix: format!("{:012x}", rand::random::<u64>() >> 16),
            seed: rand::random(),
            skew: DEFAULT_SKEW,
            hot_key_period: duration / 3,
            retry_share: 0.02,
            batch_len: 1,
            client: ClientKind::Library,
            traffic: TrafficOptions::MINIMAL,
            new_connection_share: 0.0,
            max_attempt_count: usize::MAX,
            window: None,
            keep_interval: 1000,
            verifier_count: count_cores(),
            is_probe: false,
            stop: Arc::default(),
        }
    }

    /// Spreads the calls with a new connection evenly over the request IDs.
    pub(super) fn has_new_connection(&self, first_sequence: u64) -> bool {
        const GOLDEN_RATIO_FRACTION: u64 = 0x9e37_79b9_7f4a_7c15;
        let fraction = first_sequence.wrapping_mul(GOLDEN_RATIO_FRACTION) >> u32::BITS;
        (fraction as f64) < self.new_connection_share * (1u64 << u32::BITS) as f64
    }

    pub(super) fn create_key_distribution(&self, workload: &Workload) -> KeyDistribution {
        KeyDistribution::new(workload.keys.len(), self.skew, self.hot_key_period)
    }

    pub(super) fn count_caller_threads(&self) -> usize {
        // An open loop of HTTP/1.1 opens a connection whenever its replies are late.
        let is_http1 = matches!(self.client, ClientKind::Http1 | ClientKind::Http1Unqueued);
        let min_share = if is_http1 && self.window.is_none() { HTTP1_RECONNECT_SHARE } else { 0.0 };
        let new_rate = self.rate * self.new_connection_share.max(min_share);
        let thread_count = new_rate / NEW_CONNECTION_RATE_PER_THREAD
            + (self.rate - new_rate)
                / self.batch_len.isqrt() as f64
                / KEPT_CONNECTION_RATE_PER_THREAD;
        (thread_count.ceil() as usize).clamp(1, count_cores())
    }
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
