//! Runs a range of simulator seeds, and prints a JSON summary.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;
use leafsign_testkit::simulator::{SimulationSummary, run_seeds, start_log};
use tracing_subscriber::filter::Targets;

/// Simulates leafsign clusters under random faults; exits with 1 if a promise is violated.
///
/// Build with `--profile simulation`, in which a panic ends only its own seed.
#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Log to standard error with this filter, such as `warn,leafsign=debug`.
    #[arg(long)]
    log: Option<Targets>,
    /// Run nothing, and print the sum of these earlier summaries.
    #[arg(long, num_args = 1.., conflicts_with_all = ["first_seed", "seed_count"])]
    merge: Vec<PathBuf>,
}

fn main() -> anyhow::Result<ExitCode> {
    let args = Args::parse();
    args.log.into_iter().for_each(start_log);
    let summary = if args.merge.is_empty() {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(args.threads).build()?;
        pool.install(|| run_seeds(args.first_seed..args.first_seed + args.seed_count))
    } else {
        merge_summaries(&args.merge)?
    };
    println!("{}", serde_json::to_string_pretty(&summary)?);
    if summary.violations.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    eprintln!("{}", summary.describe_violations());
    Ok(ExitCode::FAILURE)
}

fn merge_summaries(paths: &[PathBuf]) -> anyhow::Result<SimulationSummary> {
    paths.iter().try_fold(SimulationSummary::default(), |total, path| {
        let describe = || format!("cannot read the summary {}", path.display());
        let bytes = std::fs::read(path).with_context(describe)?;
        Ok(total.merge(serde_json::from_slice(&bytes).with_context(describe)?))
    })
}
