//! Repeats one fault of the leader, and shows the attempts of each region's slowest request.

use std::fmt::Write;
use std::thread::sleep;
use std::time::{Duration, Instant};

use leafsign_bench::check::Fault;
use leafsign_bench::history::{Event, HistoryReader, Request};
use leafsign_bench::report::Report;

use super::schedule::FaultKind;
use super::{FaultRun, REGIONS, RunConfig, get_region};

/// Load before each fault, and after the last.
const STEADY_TIME: Duration = Duration::from_millis(1500);
/// Leadership returns to the first region within this time, unless its replica has stalled.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A request that is scheduled this long before a fault meets it too.
const FAULT_MARGIN_MS: i64 = 500;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Failovers {
    #[arg(default_value = "silent-region")]
    kind: FaultKind,
    #[arg(long, default_value_t = 5)]
    count: usize,
    /// Of each fault. Below 1,500, replicas take repeated faults for false suspicions
    #[arg(long, default_value_t = 2500)]
    duration_ms: u64,
}

pub fn run_failovers(config: RunConfig, failovers: Failovers) -> Report {
    let mut run = FaultRun::start_cluster(config);
    run.start_load();
    for _ in 0..failovers.count {
        run.cluster.wait_until_ready();
        run.wait_for_first_region_to_lead();
        sleep(STEADY_TIME);
        run.inject_fault(failovers.kind, Duration::from_millis(failovers.duration_ms));
    }
    sleep(STEADY_TIME);
    run.stop_load();
    print!("{}", run.describe_slowest_requests());
    run.finish()
}

impl FaultRun {
    fn wait_for_first_region_to_lead(&self) {
        let deadline = Instant::now() + HANDOVER_TIMEOUT;
        let get_leader = || self.cluster.get_ledger(self.get_leader_status().id.slot.0.into());
        while get_region(&get_leader().name) != 0 && Instant::now() < deadline {
            sleep(POLL_INTERVAL);
        }
    }

    /// Returns a line for each fault and region. Times are milliseconds after the fault's start.
    fn describe_slowest_requests(&self) -> String {
        let faults = self.faults.borrow();
        let mut lines = vec![String::new(); faults.len()];
        for (region, path) in self.histories.iter().enumerate().take(REGIONS.len()) {
            let mut reader = HistoryReader::open(path).unwrap();
            let mut slowest_requests: Vec<Option<Request>> = vec![None; faults.len()];
            let start_time_us = reader.header.start_time_us;
            let get_time_ms = |request: &Request| (start_time_us + request.scheduled_us) / 1000;
            for event in std::iter::from_fn(|| reader.read_events().unwrap()).flatten() {
                let Event::Request(request, _) = event else { continue };
                let is_affected = |fault: &Fault| {
                    (fault.start_ms - FAULT_MARGIN_MS..fault.end_ms)
                        .contains(&get_time_ms(&request))
                };
                if let Some(index) = faults.iter().position(is_affected) {
                    let slowest = &mut slowest_requests[index];
                    slowest.take_if(|slowest| slowest.latency_us < request.latency_us);
                    slowest.get_or_insert(request);
                }
            }
            for ((text, fault), request) in lines.iter_mut().zip(&*faults).zip(slowest_requests) {
                let Some(request) = request else { continue };
                let time_ms = get_time_ms(&request) - fault.start_ms;
                let attempts = self.describe_attempts(&reader.header.endpoints, &request, time_ms);
                let (name, latency_ms) = (REGIONS[region], request.latency_us / 1000);
                writeln!(text, "{}, slowest of {name}: {latency_ms} ms{attempts}", fault.name)
                    .unwrap();
            }
        }
        lines.concat()
    }

    fn describe_attempts(&self, endpoints: &[String], request: &Request, time_ms: i64) -> String {
        let mut text = String::new();
        for attempt in &request.attempts {
            let endpoint = &endpoints[usize::from(attempt.endpoint)];
            let signer_index = self.signer_addresses.iter().position(|addresses| {
                addresses.iter().any(|address| *endpoint == format!("https://{address}"))
            });
            let signer = &self.cluster.signers[signer_index.expect("an endpoint is a signer's")];
            let start_ms = time_ms + i64::from(attempt.delay_us / 1000);
            let end_ms = start_ms + i64::from(attempt.duration_us / 1000);
            let (region, status) = (REGIONS[get_region(&signer.name)], attempt.status);
            write!(text, "; {start_ms} to {end_ms} in {region}, status {status}").unwrap();
        }
        text
    }
}
