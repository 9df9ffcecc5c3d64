//! The commands of `leafsign` that need only the HTTP API, and the input and output that all commands
//! share. It depends on no server crate, so it builds for Linux, macOS and Windows.

#![forbid(unsafe_code)]
// These macros of the standard library panic on a write error; use `output` or `eprintln!` below.
#![deny(clippy::print_stderr, clippy::print_stdout)]

/// Shadows [`std::eprintln`] in every module, and ignores write errors. A full disk or a closed
/// pipe on standard error must neither interrupt a command nor change its exit status.
#[macro_export]
macro_rules! eprintln {
    ($($arguments:tt)*) => {
        $crate::output::print_diagnostic(format_args!("{}\n", format_args!($($arguments)*)))
    };
}

mod approval_waiter;
mod audit_log;
mod audit_search;
mod bulk;
mod caliptra;
mod commands;
pub mod connection;
mod device_login;
pub mod exit;
pub mod files;
pub mod formats;
pub mod input;
mod key_files;
pub mod login;
pub mod output;
pub mod output_file;
mod platform;
pub mod profiles;
mod program;
mod redaction;
mod sign_approvals;
mod sign_jobs;
mod signals;
mod spent_leaves;
pub mod time;
pub mod tokens;

use std::path::PathBuf;

pub use commands::ClientCommand;
pub use program::{Commands, run_client_program, run_program};

/// Options that every command accepts.
#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// The client file; for `ledger` and `signer`, the node's configuration file
    #[arg(long, global = true, env = "LEAFSIGN_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Print one JSON document instead of text
    #[arg(long, global = true)]
    pub json: bool,
}

/// An invalid command line that clap cannot detect; the exit status is 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);
