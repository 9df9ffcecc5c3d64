//! The client that a command calls the cluster with.

use std::process::ExitCode;

use anyhow::Context;
use leafsign_client::{Client, ClientConfig};
use leafsign_protocol::ErrorCode;

use crate::input::read_small_file;
use crate::login::ClientSource;
use crate::{GlobalOptions, UsageError};

/// Runs `command` with a client for the cluster that the client file names. Without a token, it
/// first logs in.
pub fn run_with_client(
    options: &GlobalOptions,
    command: impl AsyncFnOnce(Client) -> anyhow::Result<ExitCode>,
) -> anyhow::Result<ExitCode> {
    let source = ClientSource::new(load_client_config(options)?)?;
    run_on_runtime(async { command(source.get_client().await?).await })
}

pub fn run_on_runtime(
    command: impl Future<Output = anyhow::Result<ExitCode>>,
) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(command);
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
    let bytes = read_small_file(path).with_context(|| format!("client file {}", path.display()))?;
    Ok(ClientConfig::parse(path, bytes)?)
}

/// Returns the API's `code` for `error`, if a signer refused the call or none completed it.
pub fn find_error_code(error: &anyhow::Error) -> Option<ErrorCode> {
    error.chain().find_map(|cause| match cause.downcast_ref()? {
        leafsign_client::Error::Unavailable { problem: None, .. } => Some(ErrorCode::Unavailable),
        error => error.get_code(),
    })
}
