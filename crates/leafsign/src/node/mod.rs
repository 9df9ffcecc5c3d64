//! What the `ledger` and `signer` commands share, and the ledger's connection to its machine.

mod config;
mod host;
mod key_source;
mod metrics;
mod stores;

use std::backtrace::Backtrace;
use std::io::IsTerminal;
use std::path::Path;

use anyhow::Context;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

pub use self::config::{HEADS_FILE, LedgerConfig};
pub use self::host::SystemHost;
pub use self::key_source::{
    KEY_COMMAND_FIELD, KEY_FILE_FIELD, KeyList, KeySource, LoadedKeys, read_key_file,
};
pub use self::metrics::render_metrics;
pub use self::stores::{
    HEADS_FIELD, STORES_FIELD, check_head_stores, check_stores_outside, parse_store_urls,
};
use crate::{GlobalOptions, UsageError};

const LOG_FILTER_VARIABLE: &str = "LEAFSIGN_LOG";
/// The libraries log every retry; the nodes log the resulting changes of state themselves.
const DEFAULT_LOG_FILTER: &str = "warn,leafsign=info,rustls=off";

/// Sets up logging and process limits, and returns the path of the node's configuration file.
pub fn prepare_node(options: &GlobalOptions) -> anyhow::Result<&Path> {
    let missing_config = || UsageError("pass the node's configuration with --config FILE".into());
    let config_path = options.config.as_deref().ok_or_else(missing_config)?;
    leafsign_process::prepare_node_process().context("cannot set the process limits")?;
    start_logging(options.json || !std::io::stderr().is_terminal())?;
    // A violated invariant must stop the node, not one task. Packaged crates lack the workspace's
    // `panic = "abort"`.
    std::panic::set_hook(Box::new(|panic| {
        tracing::error!(%panic, backtrace = %Backtrace::capture(), "the node panicked");
        std::process::abort();
    }));
    Ok(config_path)
}

fn start_logging(is_json: bool) -> anyhow::Result<()> {
    let filter = std::env::var(LOG_FILTER_VARIABLE).unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    let filter: Targets = filter.parse().with_context(|| {
        format!("{LOG_FILTER_VARIABLE} is {filter:?}; use the form {DEFAULT_LOG_FILTER:?}")
    })?;
    // A log write that fails, as on a full disk, must not stop the node.
    let layer =
        tracing_subscriber::fmt::layer().with_writer(std::io::stderr).log_internal_errors(false);
    let layer = if is_json { layer.json().flatten_event(true).boxed() } else { layer.boxed() };
    tracing_subscriber::registry().with(layer).with(filter).init();
    Ok(())
}
