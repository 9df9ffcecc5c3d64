//! A long run of real signers on an aged ledger under faults, with its memory and latency per round.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use leafsign_client::{BatchRequest, Client, Signature};
use leafsign_protocol::MessageDigest;
use leafsign_protocol::audit::AuditQuery;
use leafsign_testkit::ageing::{AgeOptions, age_cluster, evict_files, measure_archive_len};
use leafsign_testkit::cluster::{Cluster, ClusterBuilder, Node, kill_children_on_panic};
use serde_json::Value;
use tokio::runtime::Runtime;

const KEY_NAME: &str = "retried";
const BATCH_LEN: usize = 500;
const FAULT_DURATION: Duration = Duration::from_secs(5);
/// The idle ledger gets this many old retries after each round, and as many new requests.
const PROBE_COUNT: usize = 21;
/// The rounds take turns.
const FAULTS: [Fault; 6] = [
    Fault::None,
    Fault::KillLeader,
    Fault::PauseFollower,
    Fault::KillSigner,
    Fault::PauseLeader,
    Fault::EmptyDisk,
];

/// Ages a ledger on loopback, and then runs `leafsign bench` in rounds, each with one fault. At the end it
/// retries the requests from before the ageing and from the start, and checks all histories together.
/// It exits with 1 after a failed request, a changed retry or a broken promise.
/// With TMPDIR on a tmpfs, no lookup reads a disk.
#[derive(Parser)]
struct Args {
    /// The `leafsign` binary
    #[arg(long)]
    binary: PathBuf,
    #[command(flatten)]
    age: AgeOptions,
    #[arg(long, default_value_t = 60)]
    round_count: usize,
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(15..))]
    round_seconds: u64,
    /// Signatures per second
    #[arg(long, default_value_t = 12_000)]
    rate: u64,
    #[arg(long, default_value_t = 6)]
    signer_count: usize,
    /// Requests that are signed before the ageing, and again as many after it
    #[arg(long, default_value_t = 5000)]
    retry_count: usize,
    /// The replicas' `max_history_rate`. The fetched part of the synthetic history is not sparse.
    #[arg(long, default_value_t = 5_000_000)]
    max_history_rate: u64,
    /// The options of `leafsign bench setup`
    #[arg(long, default_value = "--keys 64 --params mixed", allow_hyphen_values = true)]
    setup_options: String,
    /// Further options of each `leafsign bench`
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    bench_options: String,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    KillLeader,
    PauseFollower,
    KillSigner,
    PauseLeader,
    /// Always of the last replica, which is a partial copy from then on.
    EmptyDisk,
}

struct RoundResult {
    /// Of `leafsign bench`.
    report: Value,
    /// From the start of a killed replica until it votes.
    restart_time: Option<Duration>,
    /// Microseconds per signature of all replicas and of all signers, before the fault.
    cpu_times_us: [f64; 2],
}

fn main() -> Result<()> {
    let args = Args::parse();
    kill_children_on_panic();
    leafsign_testkit::raise_open_file_limit();
    // The ageing waits for checkpoints, whose interval grows with the state. Its restart restores the default.
    let builder = ClusterBuilder::new(&args.binary)
        .ledger_toml("timing.checkpoint_interval_ms = 250")
        .ledger_toml(&format!("max_history_rate = {}", args.max_history_rate));
    let cluster = builder.signer_count(args.signer_count).start();
    cluster.ledgers.iter().for_each(|it| it.edit_config([("timing", toml::Table::new().into())]));
    let (runtime, client) = (Runtime::new()?, cluster.create_client());
    let run_command = |line: String| cluster.run_command(line.split_whitespace());
    // Its trees are short, so most retries need leaf hashes that the ledger has deleted.
    run_command(format!("key create {KEY_NAME} --params h10w4/h10w4 --max-rate 100000"));
    run_command(format!("bench setup --output workload.json {}", args.setup_options));
    // Only a key that has signed gets a history.
    run_command("bench --workload workload.json --skew 0 --duration 3 --history 0.history".into());
    let mut expected = runtime.block_on(sign_numbers(&client, 0..args.retry_count))?;
    eprintln!("{}", age_cluster(&cluster, &args.age)?);
    cluster.wait_until_ready();
    expected
        .extend(runtime.block_on(sign_numbers(&client, args.retry_count..2 * args.retry_count))?);

    println!(
        "round  fault          failed  p50 ms  p99 ms  max ms  restart ms  load  replicas µs  signers µs  \
         audit ms  new ms  retry ms      replicas MB  signer MB  archive B  leaves MB"
    );
    let mut failed_count = 0;
    for round in 1..=args.round_count {
        let (fault, start_lens) =
            (FAULTS[(round - 1) % FAULTS.len()], measure_archive_len(&cluster)?);
        let RoundResult { report, restart_time, cpu_times_us: [replica_us, signer_us] } =
            run_round(&cluster, &args, round, fault)?;
        let get_figure =
            |name| report["total"][name].as_f64().with_context(|| format!("no {name}"));
        failed_count += get_figure("failed_count")? as u64;
        let [record_len, index_len, leaves_len] = measure_archive_len(&cluster)?;
        let grown_len = (record_len + index_len) as f64 - (start_lens[0] + start_lens[1]) as f64;
        evict_files(&cluster, "archive-")?;
        let audit_time =
            runtime.block_on(measure_audit_lookups(&client, round % expected.len()))?;
        evict_files(&cluster, "archive-")?;
        let [new_time, retry_time] =
            runtime.block_on(measure_retries(&client, &expected, round))?;
        println!(
            "{round:5}  {:13} {:7} {:7.1} {:7.1} {:7.0} {:>11} {:5.0} {replica_us:12.1} {signer_us:11.0} \
             {:9.1} {:7.1} {:9.1} {:>16} {:10} {:10.1} {:10}",
            format!("{fault:?}"),
            get_figure("failed_count")?,
            get_figure("p50_ms")?,
            get_figure("p99_ms")?,
            get_figure("max_ms")?,
            restart_time.map_or("-".into(), |time| time.as_millis().to_string()),
            read_load_average()?,
            audit_time.as_secs_f64() * 1e3,
            new_time.as_secs_f64() * 1e3,
            retry_time.as_secs_f64() * 1e3,
            format!("{:?}", read_rss_mb(&cluster.ledgers)?),
            read_rss_mb(&cluster.signers)?.into_iter().max().unwrap_or(0),
            grown_len / get_figure("request_count")?,
            leaves_len / 1_000_000,
        );
    }

    // The signers then have no cached subtree.
    cluster.signers.iter().for_each(Node::restart);
    wait_for_nodes(&cluster);
    let retries = runtime.block_on(sign_numbers(&client, 0..expected.len()))?;
    for (number, (retry, first)) in retries.iter().zip(&expected).enumerate() {
        ensure!(
            retry.replayed && retry.bytes == first.bytes,
            "the retry of request {number} differs"
        );
    }
    println!("{} retries of the first requests have the same bytes", retries.len());
    let names = Vec::from_iter((0..=args.round_count).map(|round| format!("{round}.history")));
    print!("{}", run_command(format!("bench check {}", names.join(" "))));
    ensure!(failed_count == 0, "{failed_count} requests have failed");
    Ok(())
}

fn run_round(cluster: &Cluster, args: &Args, round: usize, fault: Fault) -> Result<RoundResult> {
    let Args { rate, round_seconds, bench_options, .. } = args;
    let line = format!(
        "bench --json --workload workload.json --rate {rate} --duration {round_seconds} \
         --history {round}.history {bench_options}"
    );
    let mut command = cluster.create_command(line.split_whitespace());
    let bench = std::thread::spawn(move || command.output());
    let step = Duration::from_secs(*round_seconds) / 6;
    std::thread::sleep(step);
    let (start_time, start_cpu_times) = (Instant::now(), read_cpu_times(cluster)?);
    std::thread::sleep(step);
    let (end_cpu_times, count) =
        (read_cpu_times(cluster)?, *rate as f64 * start_time.elapsed().as_secs_f64());
    let cpu_times_us =
        [0, 1].map(|it| (end_cpu_times[it] - start_cpu_times[it]).as_micros() as f64 / count);
    let restart_time = inject_fault(cluster, fault);
    let output = bench.join().expect("the thread does not panic")?;
    // `bench check` reports a broken promise again.
    let report = serde_json::from_slice(&output.stdout)
        .with_context(|| format!("{line}: {}", String::from_utf8_lossy(&output.stderr)))?;
    Ok(RoundResult { report, restart_time, cpu_times_us })
}

fn inject_fault(cluster: &Cluster, fault: Fault) -> Option<Duration> {
    let leader = cluster.wait_for_leader();
    let node = match fault {
        Fault::None => return None,
        Fault::KillLeader | Fault::PauseLeader => cluster.get_ledger(leader),
        Fault::PauseFollower => cluster.get_ledger((leader + 1) % cluster.ledgers.len()),
        Fault::KillSigner => cluster.get_signer(0),
        Fault::EmptyDisk => cluster.get_ledger(cluster.ledgers.len() - 1),
    };
    let is_killed = matches!(fault, Fault::KillLeader | Fault::KillSigner | Fault::EmptyDisk);
    if is_killed {
        node.kill()
    } else {
        node.pause()
    }
    if matches!(fault, Fault::EmptyDisk) {
        node.wipe_data();
    }
    std::thread::sleep(FAULT_DURATION);
    let start_time = Instant::now();
    if is_killed {
        node.start()
    } else {
        node.resume()
    }
    wait_for_nodes(cluster);
    matches!(fault, Fault::KillLeader | Fault::EmptyDisk).then(|| start_time.elapsed())
}

fn wait_for_nodes(cluster: &Cluster) {
    cluster.wait_for_voters();
    cluster.wait_for_signers(&Vec::from_iter(&cluster.signers));
}

fn format_message(number: usize) -> String {
    format!("bundle {number}")
}

async fn sign_numbers(client: &Client, numbers: std::ops::Range<usize>) -> Result<Vec<Signature>> {
    let create_request =
        |number| BatchRequest { request_id: None, message: format_message(number).into() };
    let mut signatures = Vec::new();
    for requests in Vec::from_iter(numbers.map(create_request)).chunks(BATCH_LEN) {
        for signature in client.sign_batch(KEY_NAME, requests).await? {
            signatures.push(signature?);
        }
    }
    Ok(signatures)
}

/// Returns the longest of three searches of the whole audit log for the binding of `number`.
async fn measure_audit_lookups(client: &Client, number: usize) -> Result<Duration> {
    let digest = MessageDigest::from_message(format_message(number).as_bytes());
    let request_id = digest.to_default_request_id().to_string();
    let (key, leaf_index) = (Some(KEY_NAME.into()), Some(number as u64));
    let mut max_time = Duration::ZERO;
    for query in [
        AuditQuery { digest: Some(hex::encode(digest.0)), ..AuditQuery::default() },
        AuditQuery { request_id: Some(request_id), ..AuditQuery::default() },
        AuditQuery { key, leaf_index, ..AuditQuery::default() },
    ] {
        let (start_time, mut record_count) = (Instant::now(), 0);
        let mut pages = client.list_audit_pages(query.clone());
        while let Some(page) = pages.fetch_page().await? {
            record_count += page.records.len();
        }
        max_time = max_time.max(start_time.elapsed());
        ensure!(record_count == 1, "{query:?} has found {record_count} records, expected 1");
    }
    Ok(max_time)
}

/// Returns the median latencies of single new requests, and of single retries from before the ageing.
async fn measure_retries(
    client: &Client,
    expected: &[Signature],
    round: usize,
) -> Result<[Duration; 2]> {
    let (old_count, mut times) = (expected.len() / 2, [Vec::new(), Vec::new()]);
    for index in 0..PROBE_COUNT {
        // The retries of a round are far apart, so that they share no page and no subtree.
        let old_number = (index * old_count / PROBE_COUNT + round) % old_count;
        let numbers = [expected.len() + round * PROBE_COUNT + index, old_number];
        for (number, times) in numbers.into_iter().zip(&mut times) {
            let start_time = Instant::now();
            let signature =
                client.sign(KEY_NAME, None, format_message(number).into_bytes()).await?;
            times.push(start_time.elapsed());
            ensure!(
                expected.get(number).is_none_or(|first| first.bytes == signature.bytes),
                "the retry of request {number} differs"
            );
        }
    }
    Ok(times.map(|mut times| *times.select_nth_unstable(PROBE_COUNT / 2).1))
}

/// Returns the total CPU time of the replicas, and that of the signers.
fn read_cpu_times(cluster: &Cluster) -> Result<[Duration; 2]> {
    let read_total = |nodes: &[Node]| nodes.iter().map(|it| it.read_cpu_time()).sum::<Result<_>>();
    Ok([read_total(&cluster.ledgers)?, read_total(&cluster.signers)?])
}

fn read_rss_mb(nodes: &[Node]) -> Result<Vec<u64>> {
    nodes.iter().map(|node| Ok(node.read_rss_len()? / 1_000_000)).collect()
}

/// Returns the machine's load average over the last minute.
fn read_load_average() -> Result<f64> {
    let text = std::fs::read_to_string("/proc/loadavg")?;
    Ok(text.split(' ').next().unwrap_or_default().parse()?)
}
