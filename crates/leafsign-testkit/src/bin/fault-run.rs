//! Runs a cluster of real processes on an emulated network under load and faults, and checks the promises.

use std::process::ExitCode;
use std::time::Duration;

use clap::{Parser, Subcommand, ValueEnum};
use leafsign_bench::check::Fault;
use leafsign_bench::report::{Report, Second};
use leafsign_testkit::cluster::kill_children_on_panic;
use leafsign_testkit::faults::failovers::{Failovers, run_failovers};
use leafsign_testkit::faults::overload::{SlowLinks, run_slow_links};
use leafsign_testkit::faults::schedule::{
    FaultKind, Step, create_standard_schedule, draw_schedule, list_liveness_violations,
};
use leafsign_testkit::faults::{FaultRun, RunConfig, phases, scenarios};
use rand::SeedableRng;
use rand::rngs::StdRng;

/// Exits with status 1 after a violation, a failed request, a skipped leaf, a pause above 3 s
/// beside a healthy majority or, under churn, a tree wait.
#[derive(Parser)]
struct Args {
    #[command(flatten)]
    config: RunConfig,
    #[command(subcommand)]
    scenario: Scenario,
}

#[derive(Subcommand)]
enum Scenario {
    /// No fault
    Steady {
        #[arg(long, default_value_t = 60)]
        seconds: u64,
    },
    /// A steady load, and then as long an outage of the leader's region
    Outage {
        #[arg(long, default_value_t = 20)]
        seconds: u64,
    },
    /// A steady load, beside which a further key then builds trees in advance
    Building {
        #[arg(long, default_value_t = 5)]
        seconds: u64,
        #[arg(long, default_value_t = 2_000_000)]
        leaves: u64,
    },
    /// The release-day fault schedule, of about 300 s
    Schedule {
        #[arg(long, default_value_t = 1.0)]
        time_scale: f64,
    },
    /// Faults in a seeded order, with seeded durations
    Random {
        /// Every kind by default; a kind may be repeated
        kinds: Vec<FaultKind>,
        /// Seconds per fault
        #[arg(long, default_value_t = 20)]
        interval: u64,
    },
    /// One fault, repeated once central leads again; prints the slowest requests' attempts
    Failovers(Failovers),
    /// A signer freezes while it holds at least 50,000 leaves
    FrozenSigner {
        #[arg(long, default_value_t = 30)]
        seconds: u64,
    },
    /// Disk and memory snapshots of a signer boot beside the original
    Snapshots,
    /// The links between replicas carry less than the load needs
    SlowLinks(SlowLinks),
    /// Firewalls silently drop all open connections to the stores, every 10 s; needs `--stores`
    DroppedStoreConnections {
        #[arg(long, default_value_t = 5)]
        count: usize,
    },
    /// Signers are killed and restarted
    Churn {
        #[arg(long, default_value_t = 1000)]
        kills: usize,
        #[arg(long, default_value_t = 200)]
        interval_ms: u64,
    },
}

fn main() -> ExitCode {
    let Args { config, scenario } = Args::parse();
    kill_children_on_panic();
    let has_healthy_majority = !matches!(scenario, Scenario::SlowLinks(_));
    let mut tree_wait_count = 0;
    let report = match scenario {
        Scenario::Steady { seconds } => {
            phases::run_steady_load(config, Duration::from_secs(seconds))
        }
        Scenario::Outage { seconds } => phases::run_outage(config, Duration::from_secs(seconds)),
        Scenario::Building { seconds, leaves } => {
            phases::run_building(config, Duration::from_secs(seconds), leaves)
        }
        Scenario::Schedule { time_scale } => run_schedule(
            config,
            &create_standard_schedule(time_scale),
            Duration::from_secs_f64(10.0 * time_scale),
        ),
        Scenario::Random { kinds, interval } => {
            let kinds = if kinds.is_empty() { FaultKind::value_variants() } else { &kinds };
            let interval = Duration::from_secs(interval);
            let steps = draw_schedule(kinds, interval, &mut StdRng::seed_from_u64(config.seed));
            run_schedule(config, &steps, interval / 2)
        }
        Scenario::Failovers(failovers) => run_failovers(config, failovers),
        Scenario::FrozenSigner { seconds } => {
            scenarios::run_frozen_signer(config, Duration::from_secs(seconds))
        }
        Scenario::Snapshots => scenarios::run_signer_snapshots(config),
        Scenario::SlowLinks(links) => run_slow_links(config, &links),
        Scenario::DroppedStoreConnections { count } => {
            let (mut run, half_interval) =
                (FaultRun::start_cluster(config), Duration::from_secs(5));
            run.start_load();
            for _ in 0..count {
                std::thread::sleep(half_interval);
                run.drop_store_connections(half_interval);
            }
            run.finish()
        }
        Scenario::Churn { kills, interval_ms } => {
            let (report, wait_count) =
                scenarios::run_signer_churn(config, kills, Duration::from_millis(interval_ms));
            println!("{wait_count} requests waited for a tree");
            tree_wait_count = wait_count;
            report
        }
    };
    println!("{report}");
    print_first_seconds(&report);
    print_slowest_requests(&report);
    let pauses: Vec<_> =
        list_liveness_violations(&report).filter(|_| has_healthy_majority).collect();
    for window in &pauses {
        println!(
            "liveness violation, {}: no signature for {} ms",
            window.name, window.longest_gap_ms
        );
    }
    let defect_count =
        report.violations.count() + report.total.failed_count + report.total.skipped_leaves;
    ExitCode::from(u8::from(defect_count + tree_wait_count > 0 || !pauses.is_empty()))
}

fn run_schedule(config: RunConfig, steps: &[Step], recovery_time: Duration) -> Report {
    let mut run = FaultRun::start_cluster(config);
    run.start_load();
    run.run_schedule(steps, recovery_time);
    run.finish()
}

/// Prints each region's p99 in the first seconds after the step from idle.
fn print_first_seconds(report: &Report) {
    for (region, seconds) in &report.seconds {
        let values: Vec<_> = seconds.iter().take(10).map(|second| second.p99_ms.round()).collect();
        println!("p99 in ms of the first seconds, {region}: {values:?}");
    }
}

/// Prints each region's slowest request from each fault's second until the next fault's.
fn print_slowest_requests(report: &Report) {
    // A request that is scheduled shortly before a fault meets it too.
    let get_first_second = |fault: &Fault| (fault.start_ms - report.start_time_ms - 500) / 1000;
    for (index, fault) in report.faults.iter().enumerate() {
        let end = report.faults.get(index + 1).map_or(i64::MAX, get_first_second);
        let window = get_first_second(fault)..end;
        let format_region = |(region, seconds): (&String, &Vec<Second>)| {
            let seconds = seconds.iter().filter(|second| window.contains(&second.second));
            format!("{region} {:.0}", seconds.map(|second| second.max_ms).fold(0.0, f64::max))
        };
        let regions: Vec<_> = report.seconds.iter().map(format_region).collect();
        println!("slowest request in ms, {}: {}", fault.name, regions.join(", "));
    }
}
