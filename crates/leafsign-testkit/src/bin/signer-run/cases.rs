//! The loads, and their figures.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use jiff::Timestamp;
use leafsign_bench::check::{CheckOptions, Checker};
use leafsign_bench::load::{ClientKind, LoadOptions, run_load};
use leafsign_bench::report::Report;
use leafsign_bench::workload::Workload;
use leafsign_client::ClientConfig;
use leafsign_lms::{HashFamily, KeyParams};
use leafsign_testkit::cluster::Cluster;
use tokio::runtime::Runtime;

use crate::Args;
use crate::campaign;
use crate::usage::{Counters, measure_leaf_us};

/// In which the generator creates its login rules and logs in.
const SET_UP_TIME: Duration = Duration::from_secs(4);
/// The start and the end of a load, which its CPU figures leave out.
const MARGIN: Duration = Duration::from_millis(500);
/// Per signer core, a rate that no closed loop reaches, and the requests that it keeps outstanding.
const CLOSED_LOOP_RATE: f64 = 20_000.0;
const CLOSED_LOOP_WINDOW: usize = 512;
const BATCH_LEN: usize = 100;
const NEW_CONNECTION_SHARE: f64 = 0.1;
/// Of the capacity: the load that continues for `RECOVERY_TIME` after an overload.
const NORMAL_LOAD: f64 = 0.7;
const RECOVERY_TIME: Duration = Duration::from_secs(5);
/// One round of a plain client: two signers of its region, and one of another.
const OVERLOAD_ATTEMPT_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
pub enum Case {
    Idle,
    Kept(f64),
    Step(f64),
    Campaign(f64),
    Saturated,
    Http1,
    Http1Queued,
    DefaultWindows,
    Batch,
    JsonBatch,
    NewConnections,
    Overload(f64),
}

pub struct Fixture<'a> {
    pub args: &'a Args,
    pub runtime: Runtime,
    pub config: ClientConfig,
    pub workload: Arc<Workload>,
    /// The rate of the latest closed loop, and its options.
    pub capacity: Option<(f64, LoadOptions)>,
    pub cluster: Cluster,
}

pub fn print_header() {
    println!(
        "  case              signed/s  signers  built  leaf    net  wakes  replicas  wakes  p50 ms  p99 ms  failed"
    );
}

impl Fixture<'_> {
    pub fn run_case(&mut self, case: Case) -> Result<()> {
        let duration = Duration::from_secs(self.args.seconds);
        let params = KeyParams::parse(&self.args.params, HashFamily::Sha256)?;
        let campaign_key = matches!(case, Case::Campaign(_))
            .then(|| campaign::create_key(&self.cluster, self.args, params));
        self.wait_for_trees()?;
        let create_load = |rate| LoadOptions {
            traffic: self.args.traffic,
            retry_share: 0.0,
            verifier_count: 2 * self.args.cores.len(),
            ..LoadOptions::new(rate, duration)
        };
        let core_count = self.args.cores.len();
        let close_loop = |window| LoadOptions {
            window: Some(window * core_count),
            ..create_load(CLOSED_LOOP_RATE * core_count as f64)
        };
        let loads = match case {
            Case::Idle => return self.print_idle_usage(duration),
            Case::Kept(rate) => vec![create_load(rate)],
            Case::Step(rate) | Case::Campaign(rate) => {
                vec![LoadOptions {
                    new_connection_share: NEW_CONNECTION_SHARE,
                    ..create_load(rate)
                }]
            }
            Case::Saturated => vec![close_loop(CLOSED_LOOP_WINDOW)],
            Case::Http1 | Case::Http1Queued => {
                let is_queued = matches!(case, Case::Http1Queued);
                let client = if is_queued { ClientKind::Http1 } else { ClientKind::Http1Unqueued };
                vec![LoadOptions { client, ..close_loop(CLOSED_LOOP_WINDOW / 2) }]
            }
            Case::DefaultWindows => {
                let client = ClientKind::Http2DefaultWindows;
                vec![LoadOptions { client, ..close_loop(CLOSED_LOOP_WINDOW) }]
            }
            Case::Batch | Case::JsonBatch => {
                let is_json = matches!(case, Case::JsonBatch);
                vec![LoadOptions {
                    client: if is_json { ClientKind::Http2 } else { ClientKind::Library },
                    batch_len: BATCH_LEN,
                    ..close_loop(2 * CLOSED_LOOP_WINDOW / BATCH_LEN)
                }]
            }
            Case::NewConnections => {
                let load = close_loop(CLOSED_LOOP_WINDOW / 8);
                vec![LoadOptions { new_connection_share: 1.0, rate: load.rate / 4.0, ..load }]
            }
            Case::Overload(factor) => {
                let (capacity, closed_loop) =
                    self.capacity.as_ref().context("`overload` must follow a closed loop")?;
                let create_plain_load = |label: &str, factor: f64| LoadOptions {
                    label: label.into(),
                    client: match closed_loop.client {
                        ClientKind::Library => ClientKind::Http2,
                        client => client,
                    },
                    batch_len: closed_loop.batch_len,
                    new_connection_share: closed_loop.new_connection_share,
                    max_attempt_count: OVERLOAD_ATTEMPT_COUNT,
                    ..create_load(factor * capacity)
                };
                let normal = create_plain_load("normal", NORMAL_LOAD);
                let normal = LoadOptions { duration: duration + RECOVERY_TIME, ..normal };
                vec![normal, create_plain_load("excess", factor - NORMAL_LOAD)]
            }
        };
        let closed_loop = loads[0].window.map(|_| loads[0].clone());
        let leaf_us = measure_leaf_us(params.bottom(), &self.args.cores);
        let campaign = campaign_key
            .map(|key| campaign::start_command(&self.cluster, &key, SET_UP_TIME, duration));
        let (rates, report) = self.offer_loads(loads, duration)?;
        print_row(case, rates, leaf_us, &report);
        if let Some(campaign) = campaign {
            let share = rates.signature_count * leaf_us / 1e4 / core_count as f64;
            let usage = campaign.join().expect("the campaign's thread does not panic")?;
            println!("    {share:.0}% of the roofline; {usage}");
        } else if let Some(closed_loop) = closed_loop {
            self.capacity = Some((rates.signature_count, closed_loop));
        } else if let (Case::Overload(_), Some((capacity, _))) = (case, &self.capacity) {
            print_overload(&report, *capacity, self.args.seconds as i64);
        }
        if self.args.series {
            print!("{}", report.format_seconds());
        }
        ensure!(report.violations.count() == 0, "{report}");
        Ok(())
    }

    /// Returns once the signers have built no leaf for a second.
    fn wait_for_trees(&self) -> Result<()> {
        while Counters::measure_rates(&self.cluster, Duration::from_secs(1))?.built_leaf_count > 0.0
        {
        }
        Ok(())
    }

    fn print_idle_usage(&self, duration: Duration) -> Result<()> {
        let rates = Counters::measure_rates(&self.cluster, duration)?;
        let [signer, replica] =
            [(rates.signers, &self.cluster.signers), (rates.replicas, &self.cluster.ledgers)].map(
                |(usage, nodes)| {
                    let (percent, count) = (usage.cpu_us / 1e4, nodes.len() as f64);
                    format!(
                        "{:.2}% of a core, {:.0} wakes/s",
                        percent / count,
                        usage.wake_count / count
                    )
                },
            );
        println!("  Idle              a signer: {signer}; a replica: {replica}");
        Ok(())
    }

    /// Starts `loads` together, and returns the nodes' rates in their first `duration`.
    fn offer_loads(
        &self,
        loads: Vec<LoadOptions>,
        duration: Duration,
    ) -> Result<(Counters, Report)> {
        let directory = tempfile::tempdir()?;
        let paths: Vec<_> = loads.iter().map(|load| directory.path().join(&load.label)).collect();
        let start_time = Some(Timestamp::now() + SET_UP_TIME);
        let runs = loads.into_iter().zip(&paths).map(|(load, path)| {
            let load = LoadOptions { start_time, ..load };
            run_load(self.config.clone(), self.workload.clone(), load, path)
        });
        let cluster = &self.cluster;
        let rates = std::thread::scope(|scope| {
            let measurement = scope.spawn(move || {
                std::thread::sleep(SET_UP_TIME + MARGIN);
                Counters::measure_rates(cluster, duration - 2 * MARGIN)
            });
            self.runtime.block_on(try_join_all(runs))?;
            measurement.join().expect("the measurement does not panic")
        })?;
        Ok((rates, Checker::read_histories(&paths, CheckOptions::default())?.finish()?))
    }
}

fn print_row(case: Case, rates: Counters, leaf_us: f64, report: &Report) {
    let Counters { signature_count: rate, built_leaf_count, signers, replicas } = rates;
    println!(
        "  {:17} {rate:8.0} {:8.0} {:6.2} {leaf_us:5.0} {:6.0} {:6.2} {:9.0} {:6.1} {:7.1} {:7.1} {:7}",
        format!("{case:?}"),
        signers.cpu_us / rate,
        built_leaf_count / rate,
        (signers.cpu_us - built_leaf_count * leaf_us) / rate,
        signers.wake_count / rate,
        replicas.cpu_us / rate,
        replicas.wake_count / rate,
        report.total.p50_ms,
        report.total.p99_ms,
        report.total.failed_count
    );
}

/// Goodput counts only the signatures that reached a client, after the first second.
fn print_overload(report: &Report, capacity: f64, seconds: i64) {
    let rows = report.seconds.values().flatten().filter(|row| (1..seconds).contains(&row.second));
    let goodput = rows.map(|row| row.received_count).sum::<u64>() as f64 / (seconds - 1) as f64;
    let later_rows = report.seconds["normal"].iter().filter(|row| row.second >= seconds);
    let later_p99s: Vec<_> = later_rows.map(|row| (row.p99_ms.round(), row.failed_count)).collect();
    println!(
        "    goodput {:.0}%; failed attempts by status (0 is no reply) {:?}, of which {} timed out; generator's delay p99 {:.0} ms",
        100.0 * goodput / capacity,
        report.failed_attempts,
        report.timed_out_attempt_count,
        report.start_delay_p99_ms
    );
    println!("    p99 ms and failed calls in each second after the overload: {later_p99s:?}");
}

impl FromStr for Case {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, number) = text.split_once(':').unwrap_or((text, ""));
        Ok(match (name, number.parse()) {
            ("kept", Ok(rate @ 1.0..1e7)) => Self::Kept(rate),
            ("step", Ok(rate @ 1.0..1e7)) => Self::Step(rate),
            ("campaign", Ok(rate @ 1.0..1e7)) => Self::Campaign(rate),
            ("overload", Ok(factor @ 1.0..100.0)) => Self::Overload(factor),
            _ if text == "idle" => Self::Idle,
            _ if text == "saturated" => Self::Saturated,
            _ if text == "http1" => Self::Http1,
            _ if text == "http1-queued" => Self::Http1Queued,
            _ if text == "default-windows" => Self::DefaultWindows,
            _ if text == "batch" => Self::Batch,
            _ if text == "json-batch" => Self::JsonBatch,
            _ if text == "new-connections" => Self::NewConnections,
            _ => bail!("{text:?} is no case; see --help"),
        })
    }
}
