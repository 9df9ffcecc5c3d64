//! Measures a quiet team's latency while another team retries old requests, through real signers.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use leafsign_client::{BatchRequest, Client, ClientConfig};
use leafsign_protocol::http::CreateKeyBody;
use leafsign_testkit::ageing::run_with_cold_files;
use leafsign_testkit::cluster::{Cluster, ClusterBuilder};
use tokio::time::Instant;

const BATCH_LEN: usize = 100;
/// These fill a chunk, so that no retried request is among the latest, which a replica has in memory.
const LATER_COUNT: usize = 130_000;
const KEY_CONCURRENCY: usize = 60;
const QUIET_INTERVAL: Duration = Duration::from_millis(5);

/// Signs requests on one signer, restarts the replicas, and retries the requests in random order with
/// the archive continuously evicted from the page cache. TMPDIR must be on a disk.
#[derive(Parser)]
struct Args {
    /// The `leafsign` binary
    #[arg(long)]
    binary: PathBuf,
    #[arg(long, default_value_t = 200_000)]
    signature_count: usize,
    /// Each has one batch of 100 in flight
    #[arg(long, default_value_t = 16)]
    job_count: usize,
    /// A last row has the quiet team alone beside this many unused keys; the limit is 99,998
    #[arg(long, default_value_t = 0)]
    key_count: usize,
    /// Seconds per row
    #[arg(long, default_value_t = 8)]
    duration: u32,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let (cluster, runtime) = (
        ClusterBuilder::new(&args.binary).signer_count(2).start(),
        tokio::runtime::Runtime::new()?,
    );
    let (busy, quiet) = (create_team(&cluster, "busy", 0)?, create_team(&cluster, "quiet", 1)?);
    let mut numbers = Vec::from_iter(0..args.signature_count);
    let job_len = numbers.len().div_ceil(args.job_count);
    for numbers in [&numbers, &Vec::from_iter(numbers.len()..numbers.len() + LATER_COUNT)] {
        let jobs = numbers.chunks(job_len).map(|numbers| sign_numbers(&busy, numbers, None));
        runtime.block_on(try_join_all(jobs))?;
    }
    // This empties their caches of recent requests.
    cluster.get_ledger(0).wait_for_checkpoint();
    for node in &cluster.ledgers {
        node.restart();
        cluster.wait_until_ready();
    }
    fastrand::shuffle(&mut numbers);
    let duration = Duration::from_secs(args.duration.into());
    let measure_row = |name: &str, numbers: &[usize]| {
        runtime.block_on(async {
            let deadline = Instant::now() + duration;
            let jobs = numbers.chunks(job_len).map(|it| sign_numbers(&busy, it, Some(deadline)));
            let latencies = tokio::spawn(measure_latencies(quiet.clone(), name.into(), deadline));
            let counts = try_join_all(jobs).await?;
            let are_retries = numbers.first().is_some_and(|it| *it < args.signature_count);
            ensure!(!are_retries || counts.iter().all(|it| it[0] == 0), "a retry has spent a leaf");
            let count: usize = counts.as_flattened().iter().sum();
            let rate =
                count as f64 / (duration + Instant::now().duration_since(deadline)).as_secs_f64();
            let latencies = latencies.await??;
            let [p50, p99] =
                [50, 99].map(|it| latencies[latencies.len() * it / 100].as_secs_f64() * 1e3);
            println!("{name}: {rate:.0}/s; quiet team p50 {p50:.1} ms, p99 {p99:.1} ms");
            anyhow::Ok(())
        })
    };
    measure_row("warm-up", &[])?;
    measure_row("no-retries", &[])?;
    run_with_cold_files(&cluster, "archive-", || measure_row("cold-retries", &numbers))??;
    // The signer and the disk have other costs than the index, which the same load of new requests shows.
    let new_numbers = Vec::from_iter(numbers.iter().map(|it| it + numbers.len() + LATER_COUNT));
    measure_row("new-requests", &new_numbers)?;
    if args.key_count > 0 {
        let start_time = Instant::now();
        runtime.block_on(create_keys(&cluster.create_client(), args.key_count))?;
        println!("{} keys took {:.0?}", args.key_count, start_time.elapsed());
        measure_row("many-keys", &[])?;
    }
    Ok(())
}

async fn create_keys(admin: &Client, key_count: usize) -> Result<()> {
    let create_key = async |index| {
        let (name, params) = (format!("unused-{index}"), Some("h5w1".into()));
        admin
            .create_key(&CreateKeyBody { name, params, ..CreateKeyBody::default() })
            .await
            .map(drop)
    };
    let results = stream::iter(0..key_count).map(create_key).buffer_unordered(KEY_CONCURRENCY);
    Ok(results.try_collect().await?)
}

/// Creates a key and a team with `name`, and returns the team's client for one signer.
fn create_team(cluster: &Cluster, name: &str, signer_index: usize) -> Result<Client> {
    let run_command = |arguments: String| cluster.run_command(arguments.split(' '));
    run_command(format!("key create {name} --params h10w2/h15w2 --max-rate 1000000"));
    run_command(format!("team create {name} --key {name}"));
    let mut config = ClientConfig::load(cluster.get_client_config_path())?;
    config.token = run_command(format!("token create {name}")).trim().into();
    config.endpoints = vec![cluster.get_signer(signer_index).get_endpoint()];
    config.regions.clear();
    Ok(Client::new(config)?)
}

/// Returns the counts of new signatures and of retries.
async fn sign_numbers(
    client: &Client,
    numbers: &[usize],
    deadline: Option<Instant>,
) -> Result<[usize; 2]> {
    let mut counts = [0; 2];
    for numbers in
        numbers.chunks(BATCH_LEN).take_while(|_| deadline.is_none_or(|it| Instant::now() < it))
    {
        let messages = numbers.iter().map(|number| format!("bundle {number}").into());
        let requests =
            Vec::from_iter(messages.map(|message| BatchRequest { request_id: None, message }));
        for signature in client.sign_batch("busy", &requests).await? {
            counts[usize::from(signature?.replayed)] += 1;
        }
    }
    Ok(counts)
}

/// Returns the sorted latencies of an open loop, each from its scheduled time.
async fn measure_latencies(
    client: Client,
    prefix: String,
    deadline: Instant,
) -> Result<Vec<Duration>> {
    let (mut interval, mut tasks) = (tokio::time::interval(QUIET_INTERVAL), Vec::new());
    while let scheduled_time = interval.tick().await
        && scheduled_time < deadline
    {
        let (client, message) = (client.clone(), format!("{prefix} {}", tasks.len()));
        tasks.push(tokio::spawn(async move {
            client.sign("quiet", None, message.into_bytes()).await.map(|_| scheduled_time.elapsed())
        }));
    }
    let mut latencies = try_join_all(tasks).await?.into_iter().collect::<Result<Vec<_>, _>>()?;
    latencies.sort_unstable();
    Ok(latencies)
}
