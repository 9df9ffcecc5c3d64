//! `leafsign signer`.

use std::process::ExitCode;

use anyhow::Context;
use leafsign_signer::SignerConfig;

use crate::GlobalOptions;
use crate::node::prepare_node;

#[derive(clap::Args)]
pub struct Args {}

pub fn run(_args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let config_path = prepare_node(options)?;
    let config = SignerConfig::load(config_path)?;
    leafsign_signer::run(config, config_path).with_context(|| config_path.display().to_string())?;
    Ok(ExitCode::SUCCESS)
}
