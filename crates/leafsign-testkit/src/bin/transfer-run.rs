//! Times a backup and the catch-up of an empty replica, across an emulated network.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use leafsign_ledger::backup::Backup;
use leafsign_ledger::state::LedgerState;
use leafsign_ledger::storage::{
    Archive, BindingRecord, MemoryFileSystem, OsFileSystem, StorageOptions,
};
use leafsign_process::config::load_toml;
use leafsign_protocol::operator::Checkpoint;
use leafsign_testkit::cluster::{Cluster, ClusterBuilder, kill_children_on_panic};
use leafsign_testkit::faults::network::{Loss, Network};

const REMOTE_REPLICA: &str = "ledger-2";
const OUTAGE_DELAY: Duration = Duration::from_secs(10);

/// Starts three replicas, of which one is remote, and times the copies of a padded archive.
#[derive(Parser)]
struct Args {
    /// The `leafsign` binary
    #[arg(long)]
    binary: PathBuf,
    #[arg(long, default_value_t = 500)]
    archive_megabytes: u64,
    #[arg(long, default_value_t = 140)]
    round_trip_ms: u64,
    /// Bandwidth of each link; unlimited by default
    #[arg(long)]
    megabytes_per_second: Option<u64>,
    /// Delay each packet by a random time up to this, without reordering them
    #[arg(long, default_value_t = 0)]
    max_jitter_ms: u64,
    /// Cut the empty replica off for this long, 10 s after its start
    #[arg(long)]
    outage_seconds: Option<u64>,
    #[command(flatten)]
    loss: Loss,
}

fn main() -> Result<()> {
    let args = Args::parse();
    kill_children_on_panic();
    let round_trip = Duration::from_millis(args.round_trip_ms);
    let network = Network::enter_namespace();
    let cluster = ClusterBuilder::new(&args.binary)
        .signer_count(1)
        .map_address(|from, slot, address| {
            let to = format!("ledger-{slot}");
            match [from, &to].contains(&REMOTE_REPLICA) {
                true => network.add_link(from, &to, address, round_trip),
                false => address,
            }
        })
        .start();
    restore_padded_archive(&cluster, args.archive_megabytes * 1_000_000)?;

    let mut config: toml::Table = load_toml(&cluster.get_operator_config_path())?;
    let addresses = cluster.ledgers.iter().map(|ledger| {
        network.add_link("operator", &ledger.name, ledger.address, round_trip).to_string()
    });
    config.insert("ledgers".into(), addresses.collect::<Vec<_>>().into());
    std::fs::write(cluster.directory().join("remote.toml"), config.to_string())?;
    network.update_conditions(|_, _, conditions| {
        conditions.bandwidth = args.megabytes_per_second.map(|rate| rate * 1_000_000);
        conditions.max_jitter = Duration::from_millis(args.max_jitter_ms);
        conditions.loss = args.loss.clone();
    });

    let print_duration = |name: &str, start_time: Instant| {
        let seconds = start_time.elapsed().as_secs_f64();
        println!("{name}: {seconds:.1} s, {:.1} MB/s", args.archive_megabytes as f64 / seconds);
    };
    let start_time = Instant::now();
    cluster.get_ledger(2).start();
    if let Some(outage_seconds) = args.outage_seconds {
        std::thread::sleep(OUTAGE_DELAY);
        network.isolate_nodes(&[REMOTE_REPLICA]);
        std::thread::sleep(Duration::from_secs(outage_seconds));
        network.heal_links();
    }
    cluster.wait_for_replicas();
    print_duration("start of an empty replica until it votes", start_time);
    let start_time = Instant::now();
    cluster.run_command(
        "cluster backup --operator-config remote.toml --output-directory copy".split(' '),
    );
    print_duration("backup", start_time);
    Ok(())
}

/// Leaves the two near replicas serving an archive of `archive_len` bytes, and the remote one empty.
fn restore_padded_archive(cluster: &Cluster, archive_len: u64) -> Result<()> {
    cluster.run_command(["key", "create", "padding", "--params", "h10w1/h5w1"]);
    cluster.run_command(["cluster", "backup", "--output-directory", "backup"]);
    pad_backup(&cluster.directory().join("backup"), archive_len)?;
    for ledger in &cluster.ledgers {
        ledger.kill();
        ledger.wipe_data();
    }
    for ledger in &cluster.ledgers[..2] {
        let data_dir = ledger.data_dir.display().to_string();
        cluster.run_command(["cluster", "restore", "--backup", "backup", "--data-dir", &data_dir]);
        ledger.start();
    }
    let recover = "recover --restored --stores-intact --receipt-output receipt.json --yes";
    cluster.run_command(recover.split(' '));
    cluster.wait_until_ready();
    Ok(())
}

/// Appends bindings of the first key that were never made; a replica indexes them like any others.
fn pad_backup(directory: &Path, archive_len: u64) -> Result<()> {
    let mut backup = Backup::open(Arc::new(OsFileSystem::open(directory)?))?;
    let checkpoint = backup.read_checkpoint(backup.select_restore_point(None)?)?;
    let state = LedgerState::decode(&checkpoint.state, u32::MAX)?;
    let key_id = state.keys.get(0).context("the backup has no key")?.identity.id.0;
    while backup.get_archive_len() < archive_len {
        let mut batch =
            Archive::open(Arc::new(MemoryFileSystem::new()), &StorageOptions::default(), 0)?;
        for leaf_index in 0..10_000 {
            batch.append_binding(&BindingRecord {
                team_id: 0,
                key_id,
                leaf_index,
                wall_time_ms: 0,
                message_digest: [0; 32],
                request_id: format!("{:036x}", fastrand::u128(..)).into(),
                attribution: None,
            })?;
        }
        batch.flush()?;
        backup.append_archive(&batch.create_reader().read_raw(0, batch.len(), usize::MAX)?)?;
    }
    let archive_len = backup.get_archive_len();
    backup.commit_checkpoint(&Checkpoint { archive_len, ..checkpoint })?;
    Ok(())
}
