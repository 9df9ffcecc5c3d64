//! What a node measures about the frames that it sends to a peer.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::ATTEMPT_TIMEOUT;

/// Above this share of lost datagrams, retransmissions reach the slowest 1% of the requests.
const MAX_HEALTHY_LOSS: f64 = 0.02;
/// Half of the time after which a client retries.
const MAX_HEALTHY_ROUND_TRIP: Duration = ATTEMPT_TIMEOUT.checked_div(2).unwrap();

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum Path {
    /// UDP, with recovery shards and a congestion window per priority.
    Datagrams,
    /// TCP, because the round trip is short.
    NearStream,
    /// TCP, because datagrams are blocked, policed or often lost.
    FallbackStream,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    /// Smoothed, on the path in use; zero before the first sample.
    pub round_trip: Duration,
    /// The share of the recent datagrams that was lost, before recovery.
    pub loss: f64,
    /// The log's congestion window in bytes; `None` on TCP, where the kernel has the window.
    pub window_len: Option<usize>,
    /// Whether the path in use loses many packets, limits the log's rate or delivers nothing.
    pub is_impaired: bool,
}

/// One direction of a link that is up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkStatus {
    /// The name of the receiving node.
    pub peer: String,
    pub path: Path,
    pub measurements: Measurements,
}

impl LinkStatus {
    /// Returns why the link is degraded, if it is.
    pub fn describe_fault(&self) -> Option<&'static str> {
        let Measurements { round_trip, loss, is_impaired, .. } = self.measurements;
        match self.path {
            Path::FallbackStream => Some("uses TCP, because UDP is blocked, policed or lossy"),
            Path::Datagrams if loss > MAX_HEALTHY_LOSS => Some("loses packets"),
            Path::Datagrams if round_trip > MAX_HEALTHY_ROUND_TRIP => Some("has a long queue"),
            _ => is_impaired.then_some("delivers less than the log needs"),
        }
    }
}
