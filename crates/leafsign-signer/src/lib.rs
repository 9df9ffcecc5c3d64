//! The signer: an HTTPS service that turns the ledger's bindings into signatures.
//!
//! [`core`] makes every protocol decision, and [`jobs`] does the hashing; neither performs I/O.
//! The rest is the driver behind [`run`]: `http` parses requests, `engine` feeds them to the core
//! and performs its actions, and `pool` runs its jobs.

#![forbid(unsafe_code)]

mod budget;
mod config;
pub mod core;
mod engine;
mod error;
mod http;
mod instance_directory;
mod metered_socket;
mod metrics;
mod page_thread;
mod poll_queue;
mod pool;
mod process;
mod read_ahead;
mod spool;
mod state_file;
mod utilization;

pub use core::jobs;

pub use config::SignerConfig;
pub use error::SignerError;
pub use metrics::StageCollector;
pub use process::run;
