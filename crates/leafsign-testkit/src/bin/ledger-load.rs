//! Loads a ledger with stand-in signers, and prints its rate and latency.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use leafsign_bench::traffic::TrafficOptions;
use leafsign_lms::{HashFamily, KeyParams};
use leafsign_protocol::TokenHash;
use leafsign_protocol::http::DEFAULT_PARAMS;
use leafsign_testkit::stand_ins::{Demand, Fleet, SentBytes, StandInConfig, Statistics};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Loads a bootstrapped ledger that has no real signer running and no real key.
#[derive(Parser)]
struct Args {
    /// Any signer's configuration file, for the replicas' addresses and a certificate
    #[arg(long, value_name = "FILE")]
    signer_config: PathBuf,
    /// An admin token
    #[arg(long, env = "LEAFSIGN_TOKEN", hide_env_values = true)]
    token: String,
    /// One step each: bindings per second in an open loop, or wN for N outstanding requests
    #[arg(long, value_delimiter = ',', default_value = "w30000", value_parser = parse_demand)]
    steps: Vec<Demand>,
    /// Measured seconds per step
    #[arg(long, default_value = "20")]
    duration: NonZeroUsize,
    /// Seconds at the start of each step that its total leaves out
    #[arg(long, default_value_t = 4)]
    warm_up: usize,
    #[arg(long, default_value = "60")]
    signers: NonZeroUsize,
    #[arg(long, default_value = "16")]
    keys: NonZeroUsize,
    #[arg(long, default_value = "300")]
    teams: NonZeroUsize,
    /// Of new keys; a top tree of h15w2 is created 16 times as fast
    #[arg(long, default_value = DEFAULT_PARAMS)]
    params: String,
    /// Seconds after which a cold key becomes the hottest
    #[arg(long, value_name = "SECONDS", default_value = "10")]
    hot_key_period: NonZeroU64,
    #[command(flatten)]
    traffic: TrafficOptions,
    /// Submit to this slot; by default the stand-ins spread over the replicas
    #[arg(long, value_name = "SLOT")]
    home: Option<usize>,
    /// Also print each second
    #[arg(long)]
    series: bool,
    /// Other load generators use the keys too, so do not compare `spent` with the bindings
    #[arg(long)]
    partial: bool,
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let (ledgers, credentials) = leafsign_testkit::load_signer_identity(&args.signer_config)?;
    leafsign_testkit::raise_open_file_limit();
    let mut fleet = Fleet::start(StandInConfig {
        ledgers,
        credentials,
        admin_token_hash: TokenHash::from_token(args.token.trim()),
        signer_count: args.signers.get(),
        key_count: args.keys.get(),
        team_count: args.teams.get(),
        params: KeyParams::parse(&args.params, HashFamily::Sha256)?,
        traffic: args.traffic,
        hot_key_period: Duration::from_secs(args.hot_key_period.get()),
        home_slot: args.home,
    })
    .await?;

    println!(
        "step              bindings/s  batches/s  entries/s  p50 ms  p99 ms  p99.9 ms   max ms  logins/s  missed/s  resubmitted"
    );
    let mut interval = tokio::time::interval(Duration::from_secs(1));
    for demand in args.steps {
        fleet.set_demand(demand);
        let mut log_index = fleet.take_statistics(&mut interval).await?.log_index;
        let (mut total, mut first_log_index) = (Statistics::default(), log_index);
        for second in 0..args.warm_up + args.duration.get() {
            let statistics = fleet.take_statistics(&mut interval).await?;
            if args.series {
                print_row(&format!("  second {second}"), &statistics, log_index, 1);
            }
            log_index = statistics.log_index;
            if second < args.warm_up {
                first_log_index = log_index;
            } else {
                total.append(&statistics);
            }
        }
        print_row(&format!("{demand:?}"), &total, first_log_index, args.duration.get() as u64);
        let SentBytes { requests, logins, trees } = total.sent_bytes;
        let [requests, logins, trees] = [requests, logins, trees]
            .map(|byte_count| byte_count as f64 / total.latencies_us.len() as f64);
        println!(
            "bytes sent per binding: {requests:.0} of requests, {logins:.0} of logins, {trees:.0} of trees"
        );
    }
    let (binding_count, spent) = fleet.stop().await?;
    ensure!(
        args.partial || binding_count == spent,
        "{binding_count} bindings, but `spent` grew by {spent}"
    );
    println!("{binding_count} bindings, each with its own leaf; `spent` grew by {spent}");
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?;
    let cpu_us = cpu_time.as_secs_f64() * 1e6 / binding_count as f64;
    println!("the generator used {cpu_us:.2} µs of CPU per binding");
    Ok(())
}

fn print_row(name: &str, statistics: &Statistics, first_log_index: u64, seconds: u64) {
    let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0]
        .map(|quantile| statistics.latencies_us.value_at_quantile(quantile) as f64 / 1000.0);
    println!(
        "{name:17} {:10} {:10} {:10} {p50:7.1} {p99:7.1} {p999:9.1} {max:8.1} {:9} {:9}  {:?}",
        statistics.latencies_us.len() / seconds,
        statistics.batch_count / seconds,
        (statistics.log_index - first_log_index) / seconds,
        statistics.login_count / seconds,
        statistics.missed_login_count / seconds,
        statistics.resubmissions
    );
}

fn parse_demand(text: &str) -> Result<Demand> {
    Ok(match text.strip_prefix('w') {
        Some(window) => Demand::Window(window.parse()?),
        None => Demand::Rate(text.parse::<NonZeroUsize>()?.get() as f64),
    })
}
