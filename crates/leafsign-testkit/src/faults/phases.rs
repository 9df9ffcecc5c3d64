//! Benchmarks that compare the phases of one run, such as a steady load and a region's outage.

use std::ops::Range;
use std::thread::sleep;
use std::time::{Duration, Instant};

use leafsign_bench::history::{Event, HistoryReader};
use leafsign_bench::report::Report;
use leafsign_process::SystemClock;
use leafsign_protocol::http::CreateKeyBody;

use super::schedule::{FaultKind, Step};
use super::steps::StepSample;
use super::{FaultRun, REGIONS, RunConfig};
use crate::cluster::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The requests of a failover are in this first part of an outage.
const FAILOVER_MS: i64 = 1000;

pub fn run_steady_load(config: RunConfig, duration: Duration) -> Report {
    let mut run = FaultRun::start_cluster(config);
    run.start_load();
    run.profile_phase(|| run.sleep_until(duration));
    run.finish()
}

/// Runs the load for `duration`, and then for as long without the leader's region. Prints each phase's
/// latency.
pub fn run_outage(config: RunConfig, duration: Duration) -> Report {
    let mut run = FaultRun::start_cluster(config);
    run.start_load();
    let start_ms = get_wall_time_ms();
    run.profile_phase(|| run.sleep_until(duration));
    run.run_schedule(
        &[Step { time: duration, kind: FaultKind::SilentRegion, duration }],
        Duration::ZERO,
    );
    run.stop_load();
    let fault = run.faults.borrow()[0].clone();
    run.print_latency("first second", 0..start_ms + 1000);
    run.print_latency("steady", 0..fault.start_ms - FAILOVER_MS);
    run.print_latency(&fault.name, fault.start_ms..fault.end_ms);
    run.print_latency("after the failover", fault.start_ms + FAILOVER_MS..fault.end_ms);
    run.finish()
}

/// Runs the load for `duration`, and then has a further key build `leaf_count` leaves in advance. Prints
/// the rate of that, and each phase's latency.
pub fn run_building(config: RunConfig, duration: Duration, leaf_count: u64) -> Report {
    let mut run = FaultRun::start_cluster(config);
    let body = CreateKeyBody {
        params: Some(run.config.params.clone()),
        name: "campaign".into(),
        ..CreateKeyBody::default()
    };
    run.runtime.block_on(run.admin.create_key(&body)).unwrap();
    run.start_load();
    sleep(duration);
    let count_built = || run.runtime.block_on(run.admin.get_key(&body.name)).unwrap().built_leaves;
    let (expected_count, mut times_ms) = (count_built() + leaf_count, 0..0);
    run.profile_phase(|| {
        let start_ms = get_wall_time_ms();
        run.announce_leaves(&body.name, expected_count);
        while count_built() < expected_count {
            sleep(POLL_INTERVAL);
        }
        times_ms = start_ms..get_wall_time_ms();
    });
    let rate = 1000 * leaf_count / times_ms.end.abs_diff(times_ms.start);
    println!("{rate} leaves/s were built in advance");
    run.stop_load();
    run.print_latency("before", 0..times_ms.start);
    run.print_latency("while building", times_ms);
    run.finish()
}

impl FaultRun {
    /// Returns the CPU time of all replicas, and of all signers.
    pub(super) fn read_cpu_seconds(&self) -> [f64; 2] {
        let read_seconds = |node: &Node| node.read_cpu_time().unwrap().as_secs_f64();
        [&self.cluster.ledgers, &self.cluster.signers].map(|it| it.iter().map(read_seconds).sum())
    }

    /// Runs `phase`, and prints the CPU time that the nodes have used meanwhile, and the steps of each
    /// replica and of each region's first signer.
    fn profile_phase(&self, phase: impl FnOnce()) {
        let (ledgers, signers) = (&self.cluster.ledgers, &self.cluster.signers);
        let nodes = Vec::from_iter(ledgers.iter().chain(&signers[..REGIONS.len()]));
        let samples = Vec::from_iter(nodes.iter().map(|node| StepSample::fetch(node)));
        let (started_at, start_totals) = (Instant::now(), self.read_cpu_seconds());
        phase();
        let (seconds, end_totals) = (started_at.elapsed().as_secs_f64(), self.read_cpu_seconds());
        let [replica_cores, signer_cores] =
            [0, 1].map(|index| (end_totals[index] - start_totals[index]) / seconds);
        println!("cores in use: replicas {replica_cores:.2}, signers {signer_cores:.2}");
        for (node, earlier) in nodes.into_iter().zip(samples) {
            let steps = StepSample::fetch(node).describe_since(&earlier);
            println!("mean/p99 in ms, {}:{steps}", node.name);
        }
    }

    /// Prints each region's figures for the requests that were scheduled in `times_ms`, of the wall clock.
    fn print_latency(&self, phase_name: &str, times_ms: Range<i64>) {
        let format_region = |(region, path): (&&str, &std::path::PathBuf)| {
            let (mut reader, mut latencies_us) = (HistoryReader::open(path).unwrap(), Vec::new());
            while let Some(events) = reader.read_events().unwrap() {
                for event in events {
                    if let Event::Request(request, _) = event
                        && times_ms.contains(
                            &((reader.header.start_time_us + request.scheduled_us) / 1000),
                        )
                    {
                        latencies_us.push(request.latency_us);
                    }
                }
            }
            latencies_us.sort_unstable();
            let [p50, p99, max] = [50, 99, 100].map(|percent| {
                f64::from(latencies_us[(latencies_us.len() - 1) * percent / 100]) / 1e3
            });
            format!("{region} {p50:.1}/{p99:.1}/{max:.0}")
        };
        // The regions' loads start first.
        let regions = Vec::from_iter(REGIONS.iter().zip(&self.histories).map(format_region));
        println!("p50/p99/max in ms, {phase_name}: {}", regions.join(", "));
    }
}

fn get_wall_time_ms() -> i64 {
    SystemClock.get_wall_time_ms() as i64
}
