//! Flow control, as deterministic values without I/O, clocks or randomness.
//!
//! Times are readings of the caller's monotonic clock. Every type is `Clone`, so a clone of its
//! owner is a memory snapshot.

#![forbid(unsafe_code)]

mod fair_queue;
mod histogram;
mod link_backlog;
mod round_trip;
mod service_rate;
mod stage;
mod token_bucket;
mod window;

pub use fair_queue::FairQueue;
pub use histogram::{DurationHistogram, StepDurations};
pub use link_backlog::LinkBacklog;
pub use round_trip::RoundTripEstimator;
pub use service_rate::ServiceRate;
pub use stage::Stage;
pub use token_bucket::TokenBucket;
pub use window::{DelayWindow, Permit, StageMetrics};
