//! Runs a range of simulator seeds, and prints a JSON summary.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::Parser;
use leafsign_testkit::simulator::{
    DEFAULT_SEED_TIMEOUT, SeedRunner, SimulationSummary, run_approval_seed, run_archive_seed,
    run_layout_seed, run_member_seed, run_partial_seed, run_seed, start_log,
};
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
    #[arg(long, default_value_t = NonZeroUsize::MIN)]
    threads: NonZeroUsize,
    /// A seed that runs for this many seconds of real time fails as an endless loop.
    #[arg(long, default_value_t = DEFAULT_SEED_TIMEOUT.as_secs())]
    seed_timeout_seconds: u64,
    /// Draw 1 to 7 replicas and stores, instead of the layouts of release 0.4.0.
    #[arg(long)]
    all_layouts: bool,
    /// Add and remove replicas during the faults.
    #[arg(long, conflicts_with = "all_layouts")]
    member_changes: bool,
    /// Add releases on a key that requires approvals.
    #[arg(long, conflicts_with_all = ["all_layouts", "member_changes"])]
    approvals: bool,
    /// Let empty replicas vote before they have the history.
    #[arg(long, conflicts_with_all = ["all_layouts", "member_changes"])]
    partial_copies: bool,
    /// Inject only read errors, misdirected blocks and absent sources, and check that no record is lost.
    #[arg(long, conflicts_with_all = ["all_layouts", "member_changes", "approvals", "partial_copies"])]
    archive_faults: bool,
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
        let seed_timeout = Duration::from_secs(args.seed_timeout_seconds);
        let runner = SeedRunner { thread_count: args.threads.get(), seed_timeout };
        let seeds = args.first_seed..args.first_seed + args.seed_count;
        let run_seed = match (args.all_layouts, args.member_changes) {
            (true, _) => run_layout_seed,
            (_, true) => run_member_seed,
            _ if args.partial_copies => run_partial_seed,
            _ if args.archive_faults => run_archive_seed,
            _ if args.approvals => run_approval_seed,
            _ => run_seed,
        };
        runner.run_seeds(seeds, run_seed, |seed, violation| {
            eprintln!("seed {seed} fails the check {:?}", violation.property)
        })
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
