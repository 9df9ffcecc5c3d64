//! `leafsign signer`.

use std::process::ExitCode;

use anyhow::Context;
use leafsign_signer::SignerConfig;
use leafsign_transport::config::{check_ledger_addresses, load_toml, resolve_path};
use leafsign_transport::{Credentials, Role};

use crate::GlobalOptions;
use crate::node::{check_role, prepare_node};

#[derive(clap::Args)]
pub struct Args {}

pub fn run(_args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let config_path = prepare_node(options)?;
    let name_file = || config_path.display().to_string();
    let mut config: SignerConfig = load_toml(config_path)?;
    check_ledger_addresses(config_path, &config.ledgers)?;
    resolve_path(config_path, &mut config.data_dir);
    config.tls.resolve_paths(config_path);
    let credentials = Credentials::load(&config.tls).with_context(name_file)?;
    check_role(&credentials, Role::Signer).with_context(name_file)?;
    drop(credentials);
    leafsign_signer::run(config, config_path).with_context(name_file)?;
    Ok(ExitCode::SUCCESS)
}
