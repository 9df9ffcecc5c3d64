//! Times a real ledger whose archive holds many bindings, with a cold page cache.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures_util::future::try_join_all;
use leafsign_ledger::storage::{
    Archive, ArchiveRecord, BindingRecord, OsFileSystem, StorageOptions, parse_records_at,
    read_document, write_document,
};
use leafsign_protocol::audit::AuditQuery;
use leafsign_protocol::operator::Checkpoint;
use leafsign_protocol::{decode, encode};
use leafsign_testkit::cluster::{Cluster, ClusterBuilder, Node, copy_directory, wait_until};

const SAMPLE_COUNT: usize = 20;
const CONCURRENT_SEARCH_COUNT: usize = 100;
const CHECKPOINT_VERSION: u32 = 1;

/// Pads the archive of three replicas on loopback, and times a restart, audit searches through a
/// signer, an empty replica, and a backup. It takes 520 bytes of disk per binding.
#[derive(Parser)]
struct Args {
    /// The `leafsign` binary
    #[arg(long)]
    binary: PathBuf,
    #[arg(long, default_value_t = 10_000_000)]
    binding_count: u64,
}

fn main() -> Result<()> {
    let Args { binary, binding_count } = Args::parse();
    let cluster = ClusterBuilder::new(&binary).signer_count(1).start();
    let run_command = |arguments: &str| cluster.run_command(arguments.split(' '));
    run_command("key create key --params h10w4/h10w4");
    let [first, second, third] = [0, 1, 2].map(|slot| cluster.get_ledger(slot));
    // Every later commit includes the first replica.
    third.kill();
    run_command("sign --key key spec.toml");
    first.wait_for_checkpoint();
    [first, second].into_iter().for_each(|node| node.kill());
    let template = pad_archive(&first.data_dir, binding_count)?;
    [second, third].into_iter().try_for_each(|node| std::fs::remove_dir_all(&node.data_dir))?;
    copy_directory(&first.data_dir, &second.data_dir);
    [first, second].into_iter().for_each(Node::start);
    wait_for_voters(&cluster, 2);

    print_duration("an empty replica until it votes", || {
        rejoin_cluster(&cluster, third);
    });
    third.kill();
    evict_files(&cluster)?;
    print_duration("a restarted replica until it votes", || {
        rejoin_cluster(&cluster, third);
    });
    cluster.wait_until_ready();
    measure_searches(&cluster, &template, binding_count)?;
    print_duration("backup", || _ = run_command("cluster backup --output-directory backup"));
    print_duration("verify-backup", || _ = run_command("cluster verify-backup --backup backup"));
    Ok(())
}

/// Appends variants of the archive's one binding, which it returns.
fn pad_archive(data_dir: &Path, binding_count: u64) -> Result<BindingRecord> {
    let file_system = Arc::new(OsFileSystem::open(data_dir)?);
    let bytes = read_document(&*file_system, "checkpoint", CHECKPOINT_VERSION)?;
    let checkpoint: Option<Checkpoint> = decode(&bytes.context("the checkpoint is missing")?)?;
    let checkpoint = checkpoint.context("the checkpoint is empty")?;
    let options = StorageOptions { thread_count: 2, ..StorageOptions::default() };
    let mut archive = Archive::open(file_system.clone(), &options, checkpoint.archive_len)?;
    let records = archive.create_reader().read_raw(0, archive.len(), usize::MAX)?;
    let template = parse_records_at(&records, 0).find_map(|item| match item {
        Ok((_, ArchiveRecord::Binding(binding))) => Some(binding),
        _ => None,
    });
    let template = template.context("the archive has no binding")?;
    for number in 0..binding_count {
        archive.append_binding(&create_binding(&template, number))?;
        if number % 1_000_000 == 0 {
            archive.create_sync_job()?.run()?;
        }
    }
    // Merges wait for two checkpoints.
    (0..2).try_for_each(|_| archive.create_sync_job()?.run())?;
    archive.wait_for_indexes()?;
    let checkpoint = Some(Checkpoint { archive_len: archive.len(), ..checkpoint });
    write_document(&*file_system, "checkpoint", CHECKPOINT_VERSION, &encode(&checkpoint))?;
    Ok(template)
}

/// The request ID is as long as a UUID.
fn create_binding(template: &BindingRecord, number: u64) -> BindingRecord {
    let mut message_digest = [0; 32];
    message_digest[..8].copy_from_slice(&number.to_le_bytes());
    BindingRecord {
        leaf_index: (1 << 20) + number,
        wall_time_ms: number / 10,
        message_digest,
        request_id: format!("{number:036}").into(),
        ..template.clone()
    }
}

fn measure_searches(cluster: &Cluster, template: &BindingRecord, binding_count: u64) -> Result<()> {
    let (runtime, client) = (tokio::runtime::Runtime::new()?, cluster.create_client());
    for name in ["digest", "request ID", "leaf", "time"] {
        let mut latencies = Vec::new();
        for _ in 0..SAMPLE_COUNT {
            let binding = create_binding(template, fastrand::u64(..binding_count));
            let mut query = AuditQuery::default();
            match name {
                "digest" => query.digest = Some(hex::encode(binding.message_digest)),
                "request ID" => query.request_id = Some(binding.request_id.into()),
                "leaf" => query.leaf_index = Some(binding.leaf_index),
                _ => query.since_ms = Some(binding.wall_time_ms),
            }
            evict_files(cluster)?;
            let start_time = Instant::now();
            let page = runtime.block_on(client.search_audit(&query))?;
            latencies.push(start_time.elapsed());
            let is_complete = page.records.len() == 1 && page.next_cursor.is_none();
            ensure!(is_complete || name == "time" && page.records.len() > 1, "{query:?}: {page:?}");
        }
        latencies.sort();
        let (median, max) = (latencies[SAMPLE_COUNT / 2], latencies[SAMPLE_COUNT - 1]);
        println!("search by {name}: median {median:.1?}, maximum {max:.1?}");
    }
    let search_digest = async |_| {
        let binding = create_binding(template, fastrand::u64(..binding_count));
        let digest = Some(hex::encode(binding.message_digest));
        let page = client.search_audit(&AuditQuery { digest, ..AuditQuery::default() }).await?;
        ensure!(page.records.len() == 1, "{binding:?}: {page:?}");
        Ok(())
    };
    evict_files(cluster)?;
    let start_time = Instant::now();
    runtime.block_on(try_join_all((0..CONCURRENT_SEARCH_COUNT).map(search_digest)))?;
    println!("{CONCURRENT_SEARCH_COUNT} searches at once: {:.1?}", start_time.elapsed());
    Ok(())
}

/// Removes the synced files of the replicas from the page cache.
fn evict_files(cluster: &Cluster) -> Result<()> {
    for node in &cluster.ledgers {
        let files = std::fs::read_dir(&node.data_dir)?;
        // A merge can remove a file meanwhile.
        for file in files.filter_map(|entry| std::fs::File::open(entry.ok()?.path()).ok()) {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
    }
    Ok(())
}

fn rejoin_cluster(cluster: &Cluster, node: &Node) {
    let count_starts = || node.read_log().matches("replica started").count();
    let start_count = count_starts();
    node.start();
    // A status request to a replica that is still opening its disk would time out.
    wait_until("the replica has started", || (count_starts() > start_count).then_some(()));
    wait_for_voters(cluster, 3);
}

/// Has no timeout, since a copy can take minutes.
fn wait_for_voters(cluster: &Cluster, voter_count: usize) {
    let count_voters = || {
        let statuses = cluster.get_statuses().into_iter().flatten();
        statuses.filter(|status| status.voting_replicas.len() == voter_count).count()
    };
    while count_voters() < voter_count {
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn print_duration(name: &str, run: impl FnOnce()) {
    let start_time = Instant::now();
    run();
    println!("{name}: {:.2?}", start_time.elapsed());
}
