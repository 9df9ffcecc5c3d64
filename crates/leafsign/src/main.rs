//! The `leafsign` binary: the nodes, the operator's commands and the users' commands.

#![forbid(unsafe_code)]
// These macros of the standard library panic on a write error; use `output` or `eprintln!` below.
#![deny(clippy::print_stderr, clippy::print_stdout)]

// Its `eprintln!` ignores write errors.
#[cfg(feature = "server")]
#[macro_use]
extern crate leafsign_cli;

#[cfg(feature = "server")]
mod backup_location;
#[cfg(feature = "server")]
mod commands;
#[cfg(feature = "server")]
mod deployment;
#[cfg(feature = "server")]
mod files;
#[cfg(feature = "server")]
mod node;
#[cfg(feature = "server")]
mod operator;
#[cfg(feature = "server")]
mod secrets;

#[cfg(feature = "server")]
use leafsign_cli::{GlobalOptions, UsageError, exit, input, output, output_file, time};
#[cfg(feature = "server")]
use leafsign_ledger::state::CLUSTER_VERSION;
#[cfg(feature = "server")]
use leafsign_protocol::{MIN_WIRE_VERSION, RELEASE, WIRE_VERSION};

/// A replica frees most memory on another thread than the one that allocated it, which costs the
/// system's allocator a quarter of the leader's loop (journal/capacity.md).
#[cfg(feature = "server")]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[cfg(feature = "server")]
fn main() {
    let version = format!(
        "{RELEASE}\nwire version {WIRE_VERSION} (oldest accepted: {MIN_WIRE_VERSION})\ncluster version {CLUSTER_VERSION}"
    );
    leafsign_cli::run_program::<commands::Command>(version, std::env::args_os().collect())
}

#[cfg(not(feature = "server"))]
fn main() {
    leafsign_cli::run_client_program(std::env::args_os().collect())
}
