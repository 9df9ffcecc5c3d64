//! Prometheus metrics of a node's links to the replicas; docs/operating/monitoring.md describes them.

use std::fmt;

use leafsign_protocol::links::{LinkStatus, Path};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;

use crate::Link;

/// A metric's name, its help text, and how to read it.
type LinkMetric = (&'static str, &'static str, fn(&LinkStatus) -> Option<f64>);

const METRICS: [LinkMetric; 4] = [
    ("link_round_trip_seconds", "Smoothed round trip of the path in use", |link| {
        Some(link.measurements.round_trip.as_secs_f64())
    }),
    ("link_loss_ratio", "Share of the recent UDP packets that was lost", |link| {
        Some(link.measurements.loss)
    }),
    ("link_window_bytes", "Congestion window of the log, on UDP", |link| {
        link.measurements.window_len.map(|len| len as f64)
    }),
    ("link_degraded", "1 if `cluster status` would name the link", |link| {
        Some(link.describe_fault().is_some().into())
    }),
];
const PATH_NAMES: [(Option<Path>, &str); 4] = [
    (Some(Path::Datagrams), "udp"),
    (Some(Path::NearStream), "tcp_near"),
    (Some(Path::FallbackStream), "tcp_fallback"),
    (None, "down"),
];

/// The state of links at one moment, by peer.
#[derive(Debug)]
pub struct LinkCollector(Vec<(String, Option<LinkStatus>)>);

impl LinkCollector {
    pub fn new(links: &[std::sync::Arc<Link>]) -> Self {
        Self(
            links
                .iter()
                .map(|link| (link.get_slot().to_string(), link.get_link_status()))
                .collect(),
        )
    }

    pub fn encode_metrics(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let help = "1 for the path of the frames to `peer`";
        let mut family = encoder.encode_descriptor("link_path", help, None, MetricType::Gauge)?;
        for (peer, link) in &self.0 {
            for (path, name) in PATH_NAMES {
                let value = i64::from(path == link.as_ref().map(|link| link.path));
                let labels = [("peer", peer.as_str()), ("path", name)];
                ConstGauge::new(value).encode(family.encode_family(&labels)?)?;
            }
        }
        for (name, help, get_value) in METRICS {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (peer, link) in &self.0 {
                if let Some(value) = link.as_ref().and_then(get_value) {
                    let labels = [("peer", peer.as_str())];
                    ConstGauge::new(value).encode(family.encode_family(&labels)?)?;
                }
            }
        }
        Ok(())
    }
}

impl Collector for LinkCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.encode_metrics(&mut encoder)
    }
}
