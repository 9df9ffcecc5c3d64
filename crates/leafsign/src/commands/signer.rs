//! `leafsign signer`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use leafsign_signer::SignerConfig;

use crate::GlobalOptions;
use crate::node::prepare_node;

/// What can differ between the instances that start from one signer's files.
#[derive(clap::Args)]
pub struct Args {
    /// Serve the API here, instead of at the file's `listen`
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Serve the metrics here, instead of at the file's `metrics_listen`
    #[arg(long, value_name = "IP:PORT")]
    metrics_listen: Option<SocketAddr>,
    /// Use this directory instead of the file's `data_dir`; several instances may share it
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

pub fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let config_path = prepare_node(options)?;
    let file = SignerConfig::load(config_path)?;
    let config = SignerConfig {
        listen: args.listen.map_or(file.listen, |address| address.to_string()),
        metrics_listen: args.metrics_listen.map(|it| it.to_string()).or(file.metrics_listen),
        data_dir: args.data_dir.unwrap_or(file.data_dir),
        ..file
    };
    leafsign_signer::run(config, config_path).with_context(|| config_path.display().to_string())?;
    Ok(ExitCode::SUCCESS)
}
