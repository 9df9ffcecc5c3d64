//! `leafsign bench check`.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use leafsign_bench::check::{CheckOptions, Checker, Fault};
use leafsign_client::Client;

use crate::GlobalOptions;
use leafsign_cli::connection::load_client_config;

#[derive(clap::Args)]
#[group(id = "check")]
pub struct Args {
    /// Files that `bench --history` wrote, all from one cluster
    #[arg(value_name = "HISTORY", required = true, value_parser = crate::input::create_path_parser())]
    histories: Vec<PathBuf>,
    /// JSON list of {name, start_ms, end_ms, isolated_endpoints}, in Unix milliseconds
    #[arg(long, value_name = "FILE", value_parser = crate::input::create_path_parser())]
    faults: Option<PathBuf>,
    /// Look every returned signature up in the audit log of the running cluster
    #[arg(long)]
    ledger: bool,
    /// Look every returned signature up in this file from `audit export`
    #[arg(long, value_name = "FILE", conflicts_with = "ledger", value_parser = crate::input::create_path_parser())]
    audit_export: Option<PathBuf>,
    /// Other clients used the same keys, so `spent` may exceed these histories' requests
    #[arg(long)]
    partial: bool,
    /// Largest difference between the clocks of the load machines and of the faults file
    #[arg(long, value_name = "MS", default_value_t = CheckOptions::default().clock_error_ms)]
    clock_error_ms: u32,
    /// Also print the figures of each second
    #[arg(long)]
    series: bool,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let client =
        args.ledger.then(|| anyhow::Ok(Client::new(load_client_config(options)?)?)).transpose()?;
    let faults = args.faults.as_deref().map(read_faults);
    let check_options = CheckOptions {
        faults: faults.transpose()?.unwrap_or_default(),
        has_all_traffic: !args.partial,
        clock_error_ms: args.clock_error_ms,
    };
    let mut checker = Checker::read_histories(&args.histories, check_options)?;
    if let Some(client) = client {
        checker.add_audit_log(&client).await?;
    }
    if let Some(path) = args.audit_export {
        add_export(&mut checker, &path).with_context(|| path.display().to_string())?;
    }
    super::print_report(&checker.finish()?, args.series, None, options)
}

fn read_faults(path: &Path) -> anyhow::Result<Vec<Fault>> {
    serde_json::from_str(&leafsign_process::config::read_text(path)?)
        .with_context(|| path.display().to_string())
}

/// Skips every line that is not a record; a damaged binding then shows as a missing one.
fn add_export(checker: &mut Checker, path: &Path) -> anyhow::Result<()> {
    for line in BufReader::new(File::open(path)?).lines() {
        checker.add_audit_records(serde_json::from_str(&line?).ok().as_slice())?;
    }
    checker.add_audit_records(&[])
}
