//! Compares the rate and the latency of a real ledger before and after it is aged.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use leafsign_bench::traffic::TrafficOptions;
use leafsign_lms::{HashFamily, KeyParams};
use leafsign_protocol::TokenHash;
use leafsign_testkit::ageing::{AgeOptions, age_cluster, measure_archive_len, run_with_cold_files};
use leafsign_testkit::cluster::{Cluster, ClusterBuilder, Node};
use leafsign_testkit::stand_ins::{Demand, Fleet, StandInConfig, Statistics};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RELEASE_DAY_RATE: f64 = 12_000.0;
const WARM_UP_SECONDS: u64 = 2;

/// Loads three replicas on loopback with stand-in signers, ages them, and repeats the load with the
/// index files continuously evicted from the page cache. TMPDIR must be on a disk.
#[derive(Parser)]
struct Args {
    /// The `leafsign` binary
    #[arg(long)]
    binary: PathBuf,
    #[command(flatten)]
    age: AgeOptions,
    /// Bind that many requests instead, to check the synthetic history against a real one. A fill
    /// would reach the stand-ins' limit of logins.
    #[arg(long = "real", requires = "has_static_tokens")]
    is_real: bool,
    /// Leave out the rows of the new ledger
    #[arg(long = "only-aged", action = clap::ArgAction::SetFalse)]
    measures_new_ledger: bool,
    #[arg(long, default_value_t = 64)]
    keys: usize,
    /// The replicas' `max_filter_len` after the ageing. Scale it as the indexed requests are scaled.
    #[arg(long)]
    max_filter_len: Option<i64>,
    /// Measured seconds per row
    #[arg(long, default_value_t = 8)]
    duration: u64,
    /// Outstanding requests of the saturated rows
    #[arg(long, default_value_t = 10_000)]
    window: usize,
    #[command(flatten)]
    traffic: TrafficOptions,
}

fn main() -> Result<()> {
    let args = Args::parse();
    leafsign_testkit::raise_open_file_limit();
    let start_cluster = |ledger_toml| {
        let cluster =
            ClusterBuilder::new(&args.binary).signer_count(1).ledger_toml(ledger_toml).start();
        cluster.get_signer(0).kill();
        cluster
    };
    println!(
        "row                      bindings/s   p50 ms   p99 ms  applier µs  RSS MB  read MB/s"
    );
    if args.measures_new_ledger {
        measure_rows(&start_cluster(""), &args, "new")?;
    }
    // The ageing waits for checkpoints, whose interval grows with the state, and so with the logins.
    let cluster = start_cluster("timing.checkpoint_interval_ms = 250");
    // The restart after the ageing restores the default.
    cluster
        .ledgers
        .iter()
        .for_each(|node| node.edit_config([("timing", toml::Table::new().into())]));
    print!("{:24}", "before the ageing");
    measure_row(&cluster, &args, args.keys, Demand::Rate(RELEASE_DAY_RATE))?;
    for (node, len) in cluster.ledgers.iter().zip(args.max_filter_len.iter().cycle()) {
        node.edit_config([("max_filter_len", (*len).into())]);
    }
    let start_time = Instant::now();
    if args.is_real {
        fill_ledger(&cluster, &args)?;
    } else {
        eprintln!("{}", age_cluster(&cluster, &args.age)?);
    }
    cluster.wait_for_replicas();
    eprintln!("That took {:.0?}.", start_time.elapsed());
    run_with_cold_files(&cluster, "archive-index-", || measure_rows(&cluster, &args, "aged"))?
}

/// The first saturated row on one key also loads its filter.
fn measure_rows(cluster: &Cluster, args: &Args, age_name: &str) -> Result<()> {
    let saturation = Demand::Window(args.window);
    for (name, key_count, demand) in [
        ("all keys, 12,000/s", args.keys, Demand::Rate(RELEASE_DAY_RATE)),
        ("all keys", args.keys, saturation),
        ("one key", 1, saturation),
        ("one key again", 1, saturation),
    ] {
        print!("{:24}", format!("{age_name}, {name}"));
        measure_row(cluster, args, key_count, demand)?;
    }
    Ok(())
}

/// Binds as many requests as the synthetic history would have, and restarts the replicas as the ageing does.
#[tokio::main]
async fn fill_ledger(cluster: &Cluster, args: &Args) -> Result<()> {
    let (start_len, mut fleet) =
        (measure_archive_len(cluster)?, start_fleet(cluster, args, args.keys).await?);
    let (mut interval, mut count) = (tokio::time::interval(Duration::from_secs(1)), 0);
    fleet.set_demand(Demand::Window(args.window));
    while count < args.age.get_binding_count() {
        count += fleet.take_statistics(&mut interval).await?.latencies_us.len();
    }
    let (count, _) = fleet.stop().await?;
    let [record_len, index_len, leaves_len] = measure_archive_len(cluster)?;
    let divide = |len: u64, start_len: u64| (len as f64 - start_len as f64) / count as f64;
    eprintln!(
        "{count} real bindings, each with {:.1} bytes of records, {:.1} of indexes, and {:.1} of leaf hashes that await their check",
        divide(record_len, start_len[0]),
        divide(index_len, start_len[1]),
        divide(leaves_len, start_len[2]),
    );
    for node in &cluster.ledgers {
        node.restart();
        cluster.wait_for_replicas();
    }
    Ok(())
}

async fn start_fleet(cluster: &Cluster, args: &Args, key_count: usize) -> Result<Fleet> {
    let config_path = cluster.directory().join("signer-0/config.toml");
    let (ledgers, credentials) = leafsign_testkit::load_signer_identity(&config_path)?;
    Fleet::start(StandInConfig {
        ledgers,
        credentials,
        admin_token_hash: TokenHash::from_token(cluster.admin_token()),
        signer_count: 12,
        key_count,
        team_count: 64,
        params: KeyParams::parse("h10w2/h15w2", HashFamily::Sha256)?,
        traffic: args.traffic,
        hot_key_period: Duration::from_secs(10),
        home_slot: None,
    })
    .await
}

#[tokio::main]
async fn measure_row(
    cluster: &Cluster,
    args: &Args,
    key_count: usize,
    demand: Demand,
) -> Result<()> {
    let mut fleet = start_fleet(cluster, args, key_count).await?;
    fleet.set_demand(demand);
    let (mut interval, mut total) =
        (tokio::time::interval(Duration::from_secs(1)), Statistics::default());
    for _ in 0..=WARM_UP_SECONDS {
        fleet.take_statistics(&mut interval).await?;
    }
    let start_usage = read_mean_usage(cluster)?;
    for _ in 0..args.duration {
        total.append(&fleet.take_statistics(&mut interval).await?);
    }
    let [applier_ns, read_len, rss_kb] = read_mean_usage(cluster)?;
    let count = total.latencies_us.len();
    let [p50, p99] = [0.5, 0.99].map(|it| total.latencies_us.value_at_quantile(it) as f64 / 1e3);
    println!(
        "{:11} {p50:8.1} {p99:8.1} {:11.2} {:7} {:10}",
        count / args.duration,
        (applier_ns - start_usage[0]) as f64 / 1e3 / count as f64,
        rss_kb / 1000,
        (read_len - start_usage[1]) / args.duration / 1_000_000,
    );
    let (binding_count, spent) = fleet.stop().await?;
    ensure!(binding_count == spent, "{binding_count} bindings, but `spent` grew by {spent}");
    Ok(())
}

fn read_mean_usage(cluster: &Cluster) -> Result<[u64; 3]> {
    let usages = cluster.ledgers.iter().map(read_usage).collect::<Result<Vec<_>>>()?;
    Ok([0, 1, 2].map(|index| usages.iter().map(|it| it[index]).sum::<u64>() / usages.len() as u64))
}

/// Returns the applier's CPU time in nanoseconds, the bytes read from the disk, and the RSS in kB.
fn read_usage(node: &Node) -> Result<[u64; 3]> {
    let directory =
        PathBuf::from(format!("/proc/{}", node.get_pid().context("a replica has stopped")?));
    let read_number = |path: PathBuf, label: &str| -> Result<u64> {
        let text = std::fs::read_to_string(&path)?;
        let field = text.split_once(label).and_then(|(_, rest)| rest.split_whitespace().next());
        Ok(field.with_context(|| format!("{} lacks {label:?}", path.display()))?.parse()?)
    };
    let mut tasks = std::fs::read_dir(directory.join("task"))?.flatten().map(|it| it.path());
    let applier =
        tasks.find(|it| std::fs::read(it.join("comm")).is_ok_and(|name| name == b"apply\n"));
    Ok([
        read_number(applier.context("no thread is named apply")?.join("schedstat"), "")?,
        read_number(directory.join("io"), "read_bytes:")?,
        read_number(directory.join("status"), "VmRSS:")?,
    ])
}
