//! Measures pinned signers through HTTPS and the ledger, against the hashing roofline of their cores.
//! Linux only; it pins with `taskset`.

mod campaign;
mod cases;
mod usage;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use leafsign_bench::traffic::TrafficOptions;
use leafsign_bench::workload::{Workload, WorkloadSpec};
use leafsign_client::ClientConfig;
use leafsign_testkit::cluster::kill_children_on_panic;
use leafsign_testkit::pinned_signer;

use self::cases::{Case, Fixture};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Starts three replicas and pinned signers on loopback, offers loads with `leafsign bench`'s
/// generator, checks every answer, and prints the CPU time per signature, the rate and the latency.
#[derive(Parser)]
struct Args {
    /// A `leafsign` binary, optionally followed by `:` and a line of signer configuration; several
    /// take turns
    #[arg(value_name = "BINARY", required = true)]
    variants: Vec<String>,
    /// In order: `idle`; `kept:RATE` on kept connections; `step:RATE` with a tenth on new ones;
    /// `campaign:RATE`, which is that step beside `leafsign sign-batch`; `saturated`, `http1`,
    /// `http1-queued`, `default-windows`, `batch`, `json-batch` or `new-connections` in a closed loop; `overload:FACTOR`
    /// times the rate of the closed loop before it, from plain clients of its kind
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "idle,kept:200,step:4000,new-connections,batch,saturated,overload:3"
    )]
    cases: Vec<Case>,
    /// The cores of all signers; everything else runs on the other cores
    #[arg(long, value_delimiter = ',', default_value = "0,1")]
    cores: Vec<usize>,
    #[arg(long, value_name = "COUNT", default_value = "1")]
    signers: NonZeroUsize,
    #[arg(long, value_name = "COUNT", default_value = "4")]
    keys: NonZeroUsize,
    #[arg(long, value_name = "COUNT", default_value = "300")]
    teams: NonZeroUsize,
    /// Of each key; a top tree of h15w2 is created 16 times as fast as the default's, with h15w8
    #[arg(long, default_value = "h15w2/h15w8")]
    params: String,
    /// Have each key build this many leaves before each case; a binary of 0.4.0 ignores it
    #[arg(long, value_name = "COUNT")]
    prebuilt_leaves: Option<u64>,
    /// Duration of each load
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(3..))]
    seconds: u64,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Also print the figures of each second
    #[arg(long)]
    series: bool,
    #[command(flatten)]
    traffic: TrafficOptions,
}

fn main() -> Result<()> {
    let args = Args::parse();
    kill_children_on_panic();
    leafsign_testkit::raise_open_file_limit();
    println!(
        "Times are µs of CPU per signature. `built` is leaves built per signature, which take `leaf` each,"
    );
    println!("and `net` is the signers' time without that; the roofline of `net` is also `leaf`.");
    for variant in (0..args.rounds).flat_map(|_| &args.variants) {
        println!("{variant}");
        cases::print_header();
        let mut fixture = start_fixture(&args, variant)?;
        args.cases.iter().try_for_each(|case| fixture.run_case(*case))?;
    }
    Ok(())
}

fn start_fixture<'a>(args: &'a Args, variant: &str) -> Result<Fixture<'a>> {
    let (binary, settings) = variant.split_once(':').unwrap_or((variant, ""));
    let cluster = pinned_signer::start_signers(binary, &args.cores, args.signers.get(), settings);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let spec = WorkloadSpec {
        name_prefix: "bench".into(),
        key_count: args.keys.get(),
        team_count: args.teams.get(),
        params: args.params.clone(),
        max_rate: 1_000_000,
        concurrency: 16,
        token_lifetime: Duration::from_secs(86_400),
    };
    let workload = runtime.block_on(Workload::create(&cluster.create_client(), &spec, || {}))?;
    let is_0_4_0 = cluster.run_command(["--version"]).contains(" 0.4.0");
    if let Some(count) = args.prebuilt_leaves.filter(|_| !is_0_4_0) {
        for key in &workload.keys {
            cluster.run_command([
                "key",
                "update",
                &key.name,
                "--prebuilt-leaves",
                &count.to_string(),
            ]);
        }
    }
    let mut config = ClientConfig::load(cluster.get_client_config_path())?;
    config.regions = [("all".into(), config.endpoints.clone())].into();
    Ok(Fixture { args, runtime, config, workload: Arc::new(workload), capacity: None, cluster })
}
