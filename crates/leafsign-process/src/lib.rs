//! The operating-system services that every leafsign process needs: configuration files, clocks,
//! randomness, signals, name lookups, listening sockets and a metrics port.

#![forbid(unsafe_code)]

pub mod config;
pub mod listener;
mod metrics;
mod system;

pub use leafsign_resolver as resolver;
pub use listener::bind_listener;
pub use metrics::serve_metrics;
pub use system::{
    SystemClock, fill_random, get_descriptor_limit, prepare_descriptor_table, prepare_node_process,
    wait_for_termination,
};
