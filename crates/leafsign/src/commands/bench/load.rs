//! `leafsign bench` without a subcommand: one load generator's run.

use std::io::Write;
use std::num::{NonZeroU64, NonZeroUsize};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering;
use std::time::Duration;

use jiff::Timestamp;
use leafsign_bench::check::{CheckOptions, Checker};
use leafsign_bench::history::MANIFEST_MARKER;
use leafsign_bench::load::{ClientKind, LoadOptions, run_load};
use leafsign_bench::traffic::TrafficOptions;
use leafsign_bench::workload::Workload;
use leafsign_protocol::limits::MAX_BATCH_COUNT;
use leafsign_protocol::login::parse_issuer_url;

use super::setup::WorkloadArgs;
use crate::output::{StandardOutput, is_standard_output, reserve_standard_output};
use crate::output_file::check_outputs;
use crate::time::parse_duration_seconds;
use crate::{GlobalOptions, UsageError};

const NEW_CONNECTION_SHARE: f64 = 0.1;
const MAX_DURATION: Duration = Duration::from_secs(7 * 86_400);
const TOKEN_LIFETIME_MARGIN: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
#[group(id = "load")]
pub struct Args {
    /// Signatures per second
    #[arg(long, default_value_t = 1000.0, value_parser = parse_number(0.001..=1e7))]
    rate: f64,
    /// Seconds, or a time such as 5m
    #[arg(long, default_value = "10", value_parser = parse_duration_seconds)]
    duration: u64,
    /// Raise the rate from 0 for this long first; those requests are checked, but not timed
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_seconds)]
    warm_up: Option<u64>,
    /// Save the history here, for `bench check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Save the whole signature of one request in this many; the others take about 35 bytes each
    #[arg(long, value_name = "COUNT", default_value = "1000")]
    keep_every: NonZeroU64,
    /// Use the keys and teams of `bench setup`, which other load machines may share
    #[arg(long, value_name = "FILE", conflicts_with = "WorkloadArgs", value_parser = crate::input::create_path_parser())]
    workload: Option<PathBuf>,
    /// End the warm-up at this time: Unix seconds, or 2027-01-07T09:30:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_start_time)]
    start_at: Option<Timestamp>,
    /// Prefer the signers of this region of the client file
    #[arg(long, value_name = "NAME")]
    region: Option<String>,
    /// Name under which `bench check` merges this history's latency; the region by default
    #[arg(long, value_name = "NAME")]
    label: Option<String>,
    /// The start of each file name and chosen ID; a random part always follows, so no two runs share a request
    #[arg(long, value_name = "TEXT")]
    id_prefix: Option<String>,
    /// Exponent of the Zipf distributions of keys and teams; 0 is uniform
    #[arg(long, value_name = "EXPONENT", default_value_t = 1.2, value_parser = parse_number(0.0..=10.0))]
    skew: f64,
    /// How often a cold key becomes the hottest; a third of the duration by default
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_seconds)]
    hot_key_period: Option<u64>,
    /// Share of the requests that repeat an earlier ID on another signer
    #[arg(long, value_name = "SHARE", default_value_t = 0.02, value_parser = parse_number(0.0..=1.0))]
    retry_share: f64,
    /// Messages per call; above 1, calls use sign-batch
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=MAX_BATCH_COUNT as i64))]
    batch: u16,
    /// What makes the calls; all but the library are plain HTTP clients without a retry budget
    #[arg(long, value_enum, default_value = "library", conflicts_with = "batch")]
    client: ClientArg,
    /// Open a new connection for each attempt, as curl does; with HTTP/2 unless --client says otherwise
    #[arg(long, conflicts_with = "batch")]
    connection_per_request: bool,
    /// Share of the calls that do so; 0.1 by default, and 0 with --batch
    #[arg(long, value_name = "SHARE", conflicts_with_all = ["batch", "connection_per_request"], value_parser = parse_number(0.0..=1.0))]
    new_connection_share: Option<f64>,
    #[command(flatten)]
    traffic: TrafficOptions,
    /// Threads that verify signatures; one per core by default
    #[arg(long, value_name = "COUNT")]
    verifiers: Option<NonZeroUsize>,
    /// Seed of the arrival times, keys and teams; random by default
    #[arg(long)]
    seed: Option<u64>,
    /// Also print the figures of each second
    #[arg(long)]
    series: bool,
    #[command(flatten)]
    new_workload: WorkloadArgs,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum ClientArg {
    Library,
    Http1,
    Http2,
    /// 20% HTTP/1.1, 10% messages of 1 to 8 KiB, and a status read per 200 requests
    Mixed,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let mut load = args.to_load_options()?;
    args.history.as_deref().inspect(|path| reserve_standard_output(path));
    check_outputs(args.history.as_deref())?;
    let config = super::load_config(options, args.region.as_deref())?;
    if !load.traffic.has_static_tokens && !config.endpoints.iter().all(|url| is_loopback(url)) {
        eprintln!("using static tokens, since only signers on loopback can reach the OIDC issuer");
        load.traffic.has_static_tokens = true;
    }
    let workload = match &args.workload {
        Some(path) => Workload::load(path)?,
        None => {
            args.new_workload
                .create_workload(
                    config.clone(),
                    load.warm_up + load.duration + TOKEN_LIFETIME_MARGIN,
                )
                .await?
        }
    };
    let temporary_file = tempfile::NamedTempFile::new()?;
    // The checker reads the history back, so standard output gets a copy.
    let is_history_printed = args.history.as_deref().is_some_and(is_standard_output);
    let history_path = args
        .history
        .filter(|_| !is_history_printed)
        .unwrap_or_else(|| temporary_file.path().to_owned());

    let (stop, termination) = (load.stop.clone(), leafsign_process::wait_for_termination());
    tokio::spawn(async move {
        termination.await;
        eprintln!("stopping; signal again to exit without a report");
        stop.store(true, Ordering::Relaxed);
        leafsign_process::wait_for_termination().await;
        crate::exit::exit_process(std::process::ExitCode::FAILURE);
    });
    eprintln!("offering {} signatures per second for {:?}", load.rate, load.duration);
    run_load(config, workload.into(), load, &history_path).await?;
    if is_history_printed {
        std::io::copy(&mut temporary_file.reopen()?, &mut StandardOutput)?;
        StandardOutput.flush()?;
    }

    let has_all_traffic = args.workload.is_none();
    let check_options = CheckOptions { has_all_traffic, ..CheckOptions::default() };
    let report = Checker::read_histories(&[history_path], check_options)?.finish()?;
    let load_error = (!report.failures.is_empty()).then_some("some requests failed");
    super::print_report(&report, args.series, load_error, options)
}

impl Args {
    fn to_load_options(&self) -> Result<LoadOptions, UsageError> {
        let duration = Duration::from_secs(self.duration);
        let warm_up = Duration::from_secs(self.warm_up.unwrap_or(0));
        for (option, value) in [("--duration", duration), ("--warm-up", warm_up)] {
            if value > MAX_DURATION {
                return Err(UsageError(format!(
                    "{option} is {value:?}; the limit is {MAX_DURATION:?}"
                )));
            }
        }
        let marker = if self.client == ClientArg::Mixed { MANIFEST_MARKER } else { "" };
        let defaults = LoadOptions::new(self.rate, duration);
        let given_prefix =
            self.id_prefix.as_ref().map_or(String::new(), |prefix| format!("{prefix}-"));
        Ok(LoadOptions {
            warm_up,
            start_time: self.start_at,
            label: self.label.clone().or(self.region.clone()).unwrap_or(defaults.label),
            id_prefix: given_prefix + &defaults.id_prefix + marker,
            seed: self.seed.unwrap_or(defaults.seed),
            skew: self.skew,
            hot_key_period: self
                .hot_key_period
                .map_or(defaults.hot_key_period, Duration::from_secs),
            retry_share: self.retry_share,
            batch_len: self.batch.into(),
            client: match self.client {
                ClientArg::Library => ClientKind::Library,
                ClientArg::Http1 => ClientKind::Http1,
                ClientArg::Http2 => ClientKind::Http2,
                ClientArg::Mixed => ClientKind::Mixed,
            },
            traffic: self.traffic,
            new_connection_share: match self.new_connection_share {
                Some(share) => share,
                None if self.connection_per_request => 1.0,
                None if self.batch > 1 => 0.0,
                None => NEW_CONNECTION_SHARE,
            },
            keep_interval: self.keep_every.get(),
            verifier_count: self.verifiers.map_or(defaults.verifier_count, NonZeroUsize::get),
            ..defaults
        })
    }
}

/// The load's issuer serves plain HTTP, which a signer accepts only from its own machine.
fn is_loopback(endpoint: &str) -> bool {
    parse_issuer_url(&endpoint.trim().replacen("https:", "http:", 1))
        .is_ok_and(|url| url.scheme() == "http")
}

fn parse_number(range: RangeInclusive<f64>) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| range.contains(number));
        number.ok_or_else(|| format!("expected a number from {} to {}", range.start(), range.end()))
    }
}

fn parse_start_time(text: &str) -> Result<Timestamp, jiff::Error> {
    text.parse().map_or_else(|_| text.parse(), Timestamp::from_second)
}
