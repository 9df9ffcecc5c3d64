//! What the commands for build teams and admins share.

pub mod audit_log;
pub mod formats;
pub mod profiles;
pub mod sign_jobs;

use std::process::ExitCode;

use leafsign_client::{Client, ClientConfig};

use crate::{GlobalOptions, UsageError};

/// Runs `command` with a client for the cluster that the client file names.
pub fn run_with_client(
    options: &GlobalOptions,
    command: impl AsyncFnOnce(Client) -> anyhow::Result<ExitCode>,
) -> anyhow::Result<ExitCode> {
    let client = Client::new(load_client_config(options)?)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(command(client));
    // A background probe may be waiting for a name lookup.
    runtime.shutdown_background();
    result
}

/// Reads the client file that the global options name.
pub fn load_client_config(options: &GlobalOptions) -> anyhow::Result<ClientConfig> {
    let Some(path) = &options.config else {
        return Err(
            UsageError("no client file: pass --config FILE or set LEAFSIGN_CONFIG".into()).into()
        );
    };
    Ok(ClientConfig::load(path)?)
}
