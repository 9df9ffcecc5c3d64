//! A long run of real signers on an aged ledger under faults, with its memory and latency per round.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use leafsign_client::{BatchRequest, Client, Signature};
use leafsign_protocol::MessageDigest;
use leafsign_protocol::audit::AuditQuery;
use leafsign_testkit::ageing::{AgeOptions, age_cluster, evict_files, measure_archive_len};
use leafsign_testkit::cluster::{Cluster, ClusterBuilder, Node};
use serde_json::Value;
use tokio::runtime::Runtime;

const KEY_NAME: &str = "retried";
const BATCH_LEN: usize = 500;
const FAULT_DURATION: Duration = Duration::from_secs(5);
/// The rounds take turns. A replica with an empty disk would copy the whole synthetic history.
const FAULTS: [Fault; 5] =
    [Fault::None, Fault::KillLeader, Fault::PauseFollower, Fault::KillSigner, Fault::PauseLeader];

/// Ages a ledger on loopback, and then runs `leafsign bench` in rounds, each with one fault. At the end it
/// retries the requests from before the ageing and from the start, and checks all histories together.
/// It exits with 1 after a failed request, a changed retry or a broken promise. TMPDIR must be on a disk.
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
}

fn main() -> Result<()> {
    let args = Args::parse();
    leafsign_testkit::raise_open_file_limit();
    // The ageing waits for checkpoints, whose interval grows with the state. Its restart restores the default.
    let builder =
        ClusterBuilder::new(&args.binary).ledger_toml("timing.checkpoint_interval_ms = 250");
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
        "round  fault          failed  p50 ms  p99 ms  max ms  restart ms  audit ms  replica MB  signer MB  bytes/signature"
    );
    let mut failed_count = 0;
    for round in 1..=args.round_count {
        let (fault, start_len) = (FAULTS[(round - 1) % FAULTS.len()], measure_data_len(&cluster)?);
        let (report, restart_time) = run_round(&cluster, &args, round, fault)?;
        let get_figure =
            |name| report["total"][name].as_f64().with_context(|| format!("no {name}"));
        failed_count += get_figure("failed_count")? as u64;
        let grown_len = measure_data_len(&cluster)? as f64 - start_len as f64;
        evict_files(&cluster, "archive-")?;
        let audit_time =
            runtime.block_on(measure_audit_lookups(&client, round % expected.len()))?;
        println!(
            "{round:5}  {:13} {:7} {:7.1} {:7.1} {:7.0} {:11} {:9.1} {:11} {:10} {:16.0}",
            format!("{fault:?}"),
            get_figure("failed_count")?,
            get_figure("p50_ms")?,
            get_figure("p99_ms")?,
            get_figure("max_ms")?,
            restart_time.map_or("-".into(), |time| time.as_millis().to_string()),
            audit_time.as_secs_f64() * 1e3,
            read_max_rss_mb(&cluster.ledgers)?,
            read_max_rss_mb(&cluster.signers)?,
            grown_len / get_figure("request_count")?,
        );
    }

    // The signers then have no cached subtree.
    cluster.signers.iter().for_each(Node::restart);
    cluster.wait_until_ready();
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

/// Returns the report of `leafsign bench`, and how long a killed replica took from its start until it was ready.
fn run_round(
    cluster: &Cluster,
    args: &Args,
    round: usize,
    fault: Fault,
) -> Result<(Value, Option<Duration>)> {
    let Args { rate, round_seconds, bench_options, .. } = args;
    let line = format!(
        "bench --json --workload workload.json --rate {rate} --duration {round_seconds} \
         --history {round}.history {bench_options}"
    );
    let mut command = cluster.create_command(line.split_whitespace());
    let bench = std::thread::spawn(move || command.output());
    std::thread::sleep(Duration::from_secs(round_seconds / 3));
    let restart_time = inject_fault(cluster, fault);
    let output = bench.join().expect("the thread does not panic")?;
    // `bench check` reports a broken promise again.
    let report = serde_json::from_slice(&output.stdout)
        .with_context(|| format!("{line}: {}", String::from_utf8_lossy(&output.stderr)))?;
    Ok((report, restart_time))
}

fn inject_fault(cluster: &Cluster, fault: Fault) -> Option<Duration> {
    let leader = cluster.wait_for_leader();
    let node = match fault {
        Fault::None => return None,
        Fault::KillLeader | Fault::PauseLeader => cluster.get_ledger(leader),
        Fault::PauseFollower => cluster.get_ledger((leader + 1) % cluster.ledgers.len()),
        Fault::KillSigner => cluster.get_signer(0),
    };
    let is_killed = matches!(fault, Fault::KillLeader | Fault::KillSigner);
    if is_killed {
        node.kill()
    } else {
        node.pause()
    }
    std::thread::sleep(FAULT_DURATION);
    let start_time = Instant::now();
    if is_killed {
        node.start()
    } else {
        node.resume()
    }
    cluster.wait_until_ready();
    matches!(fault, Fault::KillLeader).then(|| start_time.elapsed())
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

fn measure_data_len(cluster: &Cluster) -> Result<u64> {
    Ok(measure_archive_len(cluster)?.iter().sum())
}

fn read_max_rss_mb(nodes: &[Node]) -> Result<u64> {
    let read_rss_mb = |node: &Node| {
        let pid = node.get_pid().with_context(|| format!("{} has stopped", node.name))?;
        let text = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
        let field = text.split_once("VmRSS:").and_then(|(_, rest)| rest.split_whitespace().next());
        anyhow::Ok(field.context("the status has no VmRSS")?.parse::<u64>()? / 1000)
    };
    nodes.iter().try_fold(0, |max, node| Ok(read_rss_mb(node)?.max(max)))
}
