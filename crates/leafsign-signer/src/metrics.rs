//! Prometheus metrics.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use leafsign_flow::{StageMetrics, StepDurations};
use leafsign_protocol::ErrorCode;
use leafsign_protocol::{RELEASE, WIRE_VERSION};
use leafsign_transport::{Credentials, LinkCollector};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use crate::core::Core;
use crate::engine::Engine;

/// Upper bounds in seconds, dense around the round trips between regions.
const LATENCY_BUCKETS: [f64; 16] =
    [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.07, 0.08, 0.1, 0.15, 0.3, 0.5, 1.0, 2.5, 5.0, 30.0];

pub(crate) struct Metrics {
    registry: Registry,
    requests: Family<RequestLabels, Counter>,
    latencies: Family<[(&'static str, &'static str); 1], Histogram>,
    signatures: Counter,
    connections: Counter,
    refused_connections: Counter,
}

type RequestLabels = [(&'static str, &'static str); 2];

/// Reads the figures that are kept elsewhere, at each scrape.
struct StateCollector {
    engine: Arc<Engine>,
    credentials: Arc<Credentials>,
}

impl Metrics {
    pub fn new(engine: Arc<Engine>, credentials: Arc<Credentials>) -> Self {
        let mut registry = Registry::with_prefix("leafsign");
        let requests = Family::default();
        let latencies: Family<_, _> =
            Family::new_with_constructor(|| Histogram::new(LATENCY_BUCKETS));
        let signatures = Counter::default();
        registry.register("signer_requests", "Answered /v1 requests", requests.clone());
        registry.register(
            "signer_request_duration_seconds",
            "Time from a request's headers to its response",
            latencies.clone(),
        );
        registry.register("signer_signatures", "Signatures returned", signatures.clone());
        let connections = Counter::default();
        registry.register("signer_connections", "Client connections accepted", connections.clone());
        let refused_connections = Counter::default();
        registry.register(
            "signer_refused_connections",
            "Client connections closed before their handshake because of overload",
            refused_connections.clone(),
        );
        let build = [("release", RELEASE.to_owned()), ("wire_version", WIRE_VERSION.to_string())];
        registry.register("build", "The node's release", Info::new(build));
        registry.register_collector(Box::new(StateCollector { engine, credentials }));
        Self { registry, requests, latencies, signatures, connections, refused_connections }
    }

    /// `operation` is `sign`, `sign_batch` or `admin`; `error` is `None` for a success.
    pub fn record_request(
        &self,
        operation: &'static str,
        error: Option<ErrorCode>,
        latency: Duration,
    ) {
        let code = error.map_or("ok", ErrorCode::as_str);
        self.requests.get_or_create(&[("operation", operation), ("code", code)]).inc();
        self.latencies.get_or_create(&[("operation", operation)]).observe(latency.as_secs_f64());
    }

    pub fn count_signatures(&self, signature_count: usize) {
        self.signatures.inc_by(signature_count as u64);
    }

    pub fn count_connection(&self) {
        self.connections.inc();
    }

    pub fn count_refused_connections(&self, connection_count: usize) {
        self.refused_connections.inc_by(connection_count as u64);
    }

    /// Counts sign requests that were refused unread. They have no latency.
    pub fn count_refused_requests(&self, request_count: usize) {
        let labels = [("operation", "sign"), ("code", ErrorCode::Unavailable.as_str())];
        self.requests.get_or_create(&labels).inc_by(request_count as u64);
    }

    pub fn render_text(&self) -> String {
        let mut output = String::new();
        text::encode(&mut output, &self.registry).expect("writing to a String cannot fail");
        output
    }
}

impl Collector for StateCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let core = self.engine.read_core(Core::get_metrics);
        let expiry = self.credentials.get_expiry().duration_since(SystemTime::UNIX_EPOCH);
        #[rustfmt::skip]
        let gauges = [
            ("signer_ready", "Whether the signer can sign now", self.engine.check_ready().is_ok().into()),
            ("signer_ledger_sealed", "Whether the ledger reports that it is sealed", core.is_ledger_sealed.into()),
            ("signer_ledger_congested", "Whether a standing queue at the ledger limits the requests in flight", core.is_ledger_congested.into()),
            ("signer_ready_replicas", "Replicas that answer and are ready", core.ready_replica_count as i64),
            ("signer_home_slot", "Slot of the replica that gets the requests, or -1", core.home.map_or(-1, |slot| slot.0.into())),
            ("signer_queue_depth", "Requests admitted and not finished", core.queue_depth as i64),
            ("signer_cache_bytes", "Size of the cached trees and subtrees", core.cache_len as i64),
            ("certificate_expiry_timestamp_seconds", "Unix time at which the node's certificate expires", expiry.unwrap_or_default().as_secs() as i64),
        ];
        #[rustfmt::skip]
        let counters = [
            ("signer_batches", "Batches submitted to the ledger", core.submitted_batch_count),
            ("signer_resent_submissions", "Submissions sent again after a timeout or a failover", core.resent_submission_count),
            ("signer_demanded_subtrees", "Subtrees fetched or computed while a request waited", core.demanded_subtree_count),
            ("signer_prefetched_subtrees", "Subtrees fetched or computed ahead of demand", core.prefetched_subtree_count),
            ("signer_built_leaves", "Leaves computed for new trees", core.built_leaf_count),
        ];
        for (name, help, value) in gauges {
            let encoder = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::<i64>::new(value).encode(encoder)?;
        }
        for (name, help, value) in counters {
            let encoder = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            ConstCounter::new(value).encode(encoder)?;
        }
        LinkCollector::new(&self.engine.links.list_links()).encode_metrics(&mut encoder)?;
        let mut steps = core.steps;
        steps.push(("hashing", self.engine.hashing_durations.lock().clone()));
        StageCollector { stages: core.stages, steps }.encode(encoder)
    }
}

/// The stages of a signer's or a replica's request path.
#[derive(Debug)]
pub struct StageCollector {
    pub stages: Vec<StageMetrics>,
    pub steps: Vec<StepDurations>,
}

impl Collector for StageCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        type GetValue = fn(&StageMetrics) -> f64;
        #[rustfmt::skip]
        let gauges: [(_, _, GetValue); 4] = [
            ("stage_queued", "Items that wait in front of the stage", |stage| stage.queued_count as f64),
            ("stage_in_flight", "Work in the stage, in the unit that ends its name", |stage| stage.in_flight as f64),
            ("stage_window", "Most work in the stage, or 0", |stage| stage.limit as f64),
            ("stage_delay_seconds", "Time that the stage took for its latest work", |stage| stage.delay.as_secs_f64()),
        ];
        for (name, help, get_value) in gauges {
            let mut encoder = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for stage in &self.stages {
                let labels = [("stage", stage.name)];
                ConstGauge::new(get_value(stage)).encode(encoder.encode_family(&labels)?)?;
            }
        }
        let (name, help) = ("step_duration_seconds", "Time of one step of a request");
        let mut encoder = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
        for (step, durations) in &self.steps {
            encoder.encode_family(&[("step", *step)])?.encode_histogram::<NoLabelSet>(
                durations.get_sum().as_secs_f64(),
                durations.get_count(),
                &durations.list_buckets(),
                None,
            )?;
        }
        Ok(())
    }
}

impl fmt::Debug for StateCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("StateCollector").finish_non_exhaustive()
    }
}
