//! Times an empty replica's first vote, or a restore's first signature, in an aged ledger.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use leafsign_bench::traffic::TrafficOptions;
use leafsign_client::BatchRequest;
use leafsign_ledger::backup::Backup;
use leafsign_ledger::disk::read_checkpoint;
use leafsign_lms::{HashFamily, KeyParams};
use leafsign_protocol::operator::MAX_CHUNK_LEN;
use leafsign_protocol::{TokenHash, decode};
use leafsign_storage::{Archive, HistoryRequest, OsFileSystem, StorageOptions};
use leafsign_testkit::ageing::{AgeOptions, age_cluster};
use leafsign_testkit::cluster::{Cluster, ClusterBuilder, Node, kill_children_on_panic};
use leafsign_testkit::faults::network::Network;
use leafsign_testkit::stand_ins::{Demand, Fleet, StandInConfig, Statistics};
use sha2::{Digest, Sha256};

const REMOTE_REPLICA: &str = "ledger-2";
const TIMEOUT: Duration = Duration::from_secs(300);
/// A synthetic backup has the content of the first segment and of this many last ones.
const COPIED_SEGMENT_COUNT: u64 = 64;
/// A restore then stays within those segments for about 100 s.
const RESTORE_HISTORY_RATE: i64 = 20_000_000;

/// Ages three replicas, of which one is remote, and replaces that one's disk under the load of stand-in
/// signers. TMPDIR must be on a disk.
#[derive(Parser)]
struct Args {
    /// The `leafsign` binary
    #[arg(long)]
    binary: PathBuf,
    #[command(flatten)]
    age: AgeOptions,
    /// Lose all disks instead, restore one from a synthetic backup, and sign with a real signer
    #[arg(long = "restore")]
    is_restore: bool,
    #[arg(long, default_value_t = 64)]
    keys: usize,
    /// Bindings per second
    #[arg(long, default_value_t = 12_000.0)]
    rate: f64,
    /// Measured seconds per row
    #[arg(long, default_value_t = 8)]
    duration: u64,
    /// Of the remote replica; 0 uses loopback, and needs no network namespace
    #[arg(long, default_value_t = 65)]
    round_trip_ms: u64,
    /// Bandwidth of each link of the remote replica
    #[arg(long, default_value_t = 125)]
    megabytes_per_second: u64,
    #[command(flatten)]
    traffic: TrafficOptions,
}

fn main() -> Result<()> {
    let args = Args::parse();
    kill_children_on_panic();
    leafsign_testkit::raise_open_file_limit();
    let round_trip = Duration::from_millis(args.round_trip_ms);
    let network = (!round_trip.is_zero()).then(Network::enter_namespace);
    let cluster = ClusterBuilder::new(&args.binary)
        .signer_count(1)
        .map_address(|from, slot, address| {
            let to = format!("ledger-{slot}");
            match network.as_ref().filter(|_| [from, &to].contains(&REMOTE_REPLICA)) {
                Some(network) => network.add_link(from, &to, address, round_trip),
                None => address,
            }
        })
        .start();
    let bandwidth = Some(args.megabytes_per_second * 1_000_000);
    if let Some(network) = &network {
        network.update_conditions(|_, _, conditions| conditions.bandwidth = bandwidth);
    }
    let runtime = tokio::runtime::Runtime::new()?;
    match args.is_restore {
        true => runtime.block_on(measure_restore(&cluster, &args)),
        false => runtime.block_on(measure_replacement(&cluster, &args)),
    }
}

async fn measure_replacement(cluster: &Cluster, args: &Args) -> Result<()> {
    cluster.get_signer(0).kill();
    println!("row                          bindings/s   p50 ms   p99 ms   max ms");
    let mut fleet = start_fleet(cluster, args).await?;
    measure_row(&mut fleet, args, "new").await?;
    fleet.stop().await?;
    eprintln!("{}", age_cluster(cluster, &args.age)?);
    cluster.wait_for_replicas();
    let mut fleet = start_fleet(cluster, args).await?;
    measure_row(&mut fleet, args, "aged").await?;

    let node = cluster.get_ledger(2);
    node.kill();
    node.wipe_data();
    let start_time = Instant::now();
    node.start();
    cluster.wait_for_voters();
    println!("start of an empty replica until it votes: {:.1?}", start_time.elapsed());
    measure_row(&mut fleet, args, "until it votes, and after").await?;
    measure_row(&mut fleet, args, "it is partial").await?;
    // Each binding then needs its vote and its check. One of these replicas has supplied its index.
    for node in &cluster.ledgers[..2] {
        node.kill();
        measure_row(&mut fleet, args, &format!("{} is killed", node.name)).await?;
        measure_row(&mut fleet, args, &format!("{} stays down", node.name)).await?;
        node.start();
        cluster.wait_for_voters();
        measure_row(&mut fleet, args, &format!("{} is back", node.name)).await?;
    }
    let (binding_count, spent) = fleet.stop().await?;
    ensure!(binding_count == spent, "{binding_count} bindings, but `spent` grew by {spent}");
    Ok(())
}

async fn start_fleet(cluster: &Cluster, args: &Args) -> Result<Fleet> {
    let config_path = cluster.directory().join("signer-0/config.toml");
    let (ledgers, credentials) = leafsign_testkit::load_signer_identity(&config_path)?;
    let fleet = Fleet::start(StandInConfig {
        ledgers,
        credentials,
        admin_token_hash: TokenHash::from_token(cluster.admin_token()),
        signer_count: 12,
        key_count: args.keys,
        team_count: 64,
        params: KeyParams::parse("h10w2/h15w2", HashFamily::Sha256)?,
        traffic: args.traffic,
        hot_key_period: Duration::from_secs(10),
        home_slot: None,
    })
    .await?;
    fleet.set_demand(Demand::Rate(args.rate));
    Ok(fleet)
}

/// The latencies include those of the bindings since the previous row, and the rate does not.
async fn measure_row(fleet: &mut Fleet, args: &Args, name: &str) -> Result<()> {
    let mut interval = tokio::time::interval(Duration::from_secs(1));
    let mut total: Statistics = fleet.take_statistics(&mut interval).await?;
    let earlier_count = total.latencies_us.len();
    for _ in 0..args.duration {
        total.append(&fleet.take_statistics(&mut interval).await?);
    }
    let rate = (total.latencies_us.len() - earlier_count) / args.duration;
    let [p50, p99, max] =
        [0.5, 0.99, 1.0].map(|it| total.latencies_us.value_at_quantile(it) as f64 / 1e3);
    println!("{name:28}{rate:11} {p50:8.1} {p99:8.1} {max:8.1}");
    Ok(())
}

async fn measure_restore(cluster: &Cluster, args: &Args) -> Result<()> {
    let (client, node) = (cluster.create_client(), cluster.get_ledger(0));
    let sign_batch = async |key_index: usize, prefix: &str| {
        let ids = (0..100).map(|index| format!("{prefix}-{index}"));
        let requests =
            ids.map(|id| BatchRequest { request_id: Some(id.clone()), message: id.into() });
        let results =
            client.sign_batch(&format!("key-{key_index}"), &Vec::from_iter(requests)).await?;
        anyhow::Ok(results.into_iter().collect::<Result<Vec<_>, _>>()?)
    };
    for index in 0..args.keys {
        let command = format!("key create key-{index} --params h10w2/h10w2 --max-rate 10");
        cluster.run_command(command.split(' '));
        sign_batch(index, "old").await?;
    }
    eprintln!("{}", age_cluster(cluster, &args.age)?);
    cluster.ledgers.iter().for_each(Node::kill);
    write_synthetic_backup(&node.data_dir, &cluster.directory().join("backup"))?;
    for node in &cluster.ledgers {
        node.wipe_data();
        node.edit_config([("max_history_rate", RESTORE_HISTORY_RATE.into())]);
    }

    let start_time = Instant::now();
    let print_time = |name: &str| println!("{name}: {:.1?}", start_time.elapsed());
    let restore = "cluster restore --backup backup --in-background --data-dir".split(' ');
    cluster.run_command(restore.chain(node.data_dir.to_str()));
    print_time("`cluster restore` has ended");
    cluster.ledgers.iter().for_each(Node::start);
    cluster.run_command("recover --restored --stores-intact --yes".split(' '));
    print_time("`recover` has ended");
    while let Err(error) = sign_batch(0, "new").await {
        ensure!(start_time.elapsed() < TIMEOUT, error);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    print_time("the first key has signed 100 new requests");
    ensure!(sign_batch(0, "old").await?.iter().all(|it| it.replayed), "a retry got a new leaf");
    print_time("it has answered 100 retries from before the history");
    cluster.wait_for_voters();
    print_time("all replicas vote");
    Ok(())
}

/// Writes a backup without a manifest of the stopped replica in `data_dir`. Most of its pieces are empty.
fn write_synthetic_backup(data_dir: &Path, output_directory: &Path) -> Result<()> {
    let file_system = Arc::new(OsFileSystem::open(data_dir)?);
    let checkpoint = read_checkpoint(&*file_system)?.context("the replica has no checkpoint")?;
    let (mark, end) = (checkpoint.mark, checkpoint.archive_len);
    let options = StorageOptions { thread_count: 2, ..StorageOptions::default() };
    let mut archive = Archive::open(file_system, &options, end)?;
    archive.enable_partitions();
    archive.wait_for_indexes()?;
    let reader = archive.create_reader();
    let read_range = |range: std::ops::Range<u64>, create_request: &dyn Fn(_) -> HistoryRequest| {
        let chunks = range
            .clone()
            .step_by(MAX_CHUNK_LEN)
            .map(|start| start..range.end.min(start + MAX_CHUNK_LEN as u64));
        let parts = chunks.map(|chunk| reader.read_history(&create_request(chunk)));
        anyhow::Ok(parts.collect::<Result<Vec<_>, _>>()?.concat())
    };

    let backup = Backup::open(Arc::new(OsFileSystem::open(output_directory)?))?;
    let mut listing =
        decode(&reader.read_history(&HistoryRequest::Listing { mark, end, suspect_id: None })?)?;
    backup.select_index_files(&mut listing);
    let mut copy = backup.open_index_copy()?;
    for (id, range) in backup.list_missing_parts(&copy, &listing) {
        let bytes = read_range(range.clone(), &|it| HistoryRequest::IndexBytes(vec![(id, it)]))?;
        backup.write_index_part(&mut copy, (id, range), bytes)?;
    }
    backup.commit_index_copy(&mut copy, listing)?;

    let write_object = |prefix: String, bytes: &[u8]| {
        let name = format!("{prefix}-{}", hex::encode(&Sha256::digest(bytes)[..16]));
        write_sparse_file(&output_directory.join(name), bytes)
    };
    let segment_len = archive.get_segment_len();
    for start in (0..end).step_by(segment_len as usize) {
        let range = start..end.min(start + segment_len);
        let bytes = match start == 0 || start + COPIED_SEGMENT_COUNT * segment_len >= end {
            true => read_range(range.clone(), &|range| HistoryRequest::Records { mark, range })?,
            false => Vec::new(),
        };
        write_object(format!("archive-{start:016}-{:016}", range.end), &bytes)?;
    }
    write_object("checkpoint-0000000001".into(), &std::fs::read(data_dir.join("checkpoint"))?)
}

fn write_sparse_file(path: &Path, bytes: &[u8]) -> Result<()> {
    const PAGE_LEN: usize = 4096;
    let file = File::create(path)?;
    file.set_len(bytes.len() as u64)?;
    for (index, page) in bytes.chunks(PAGE_LEN).enumerate() {
        if page != [0; PAGE_LEN] {
            file.write_all_at(page, (index * PAGE_LEN) as u64)?;
        }
    }
    Ok(())
}
