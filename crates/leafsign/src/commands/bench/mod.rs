//! `leafsign bench`: offer a load, and check the promises from what the clients saw.

mod check;
mod load;
mod setup;

use std::process::ExitCode;

use leafsign_bench::load::prefer_region;
use leafsign_bench::report::Report;
use leafsign_client::ClientConfig;

use crate::GlobalOptions;
use crate::output::print_outcome;
use leafsign_cli::connection::load_client_config;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    load: load::Args,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create keys, teams and tokens, and write a workload file for several load machines
    Setup(setup::Args),
    /// Check histories together, and print their merged latency
    Check(check::Args),
}

pub fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    // Otherwise the first second's latency includes the growth of this process's table.
    if let Err(error) = leafsign_process::prepare_descriptor_table() {
        eprintln!("warning: cannot raise the limit on open files: {error}");
    }
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        match args.action {
            None => load::run(args.load, options).await,
            Some(Action::Setup(args)) => setup::run(args, options).await,
            Some(Action::Check(args)) => check::run(args, options).await,
        }
    });
    runtime.shutdown_background();
    result
}

fn load_config(options: &GlobalOptions, region: Option<&str>) -> anyhow::Result<ClientConfig> {
    let mut config = load_client_config(options)?;
    prefer_region(&mut config, region)?;
    Ok(config)
}

/// Prints `report`, and fails if it has a violation, or with a `load_error`.
fn print_report(
    report: &Report,
    has_series: bool,
    load_error: Option<&str>,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let series = if has_series { report.format_seconds() + "\n" } else { String::new() };
    let error = (report.violations.count() > 0).then_some("a promise was violated").or(load_error);
    print_outcome(options, report, error, |report| format!("{series}{report}"))
}
