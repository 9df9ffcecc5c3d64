//! `leafsign migrate`: the first step of an upgrade from cluster version 3 or earlier.

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use leafsign_ledger::ReplicaError;
use leafsign_ledger::disk::{self, Disk};
use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_ledger::storage::{FileSystem, OsFileSystem, StorageOptions};
use serde_json::json;

use crate::GlobalOptions;
use crate::node::{LedgerConfig, prepare_node};
use crate::output::print_result;

#[derive(clap::Args)]
#[command(after_help = "--config names the replica's configuration file. Stop every node of the \
    cluster first, and run this as the replica's user. Afterwards no earlier release opens the data.")]
pub struct Args {}

pub fn run(_args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let LedgerConfig { data_dir, .. } = LedgerConfig::load(prepare_node(options)?)?;
    let name = data_dir.display();
    ensure!(data_dir.is_dir(), "data_dir {name} does not exist, so it has nothing to migrate");
    let version = migrate_directory(&data_dir).with_context(|| format!("data_dir {name}"))?;
    let document = json!({ "data_dir": data_dir, "migrated_cluster_version": version });
    print_result(options, &document, |_| match version {
        Some(version) => format!(
            "{name} has cluster version {version}, and only this release opens it now.\nIf the other \
             replicas already run this release, only start this one. Otherwise repeat this for each, start every \
             node, and run `leafsign recover --nothing-lost`."
        ),
        None => format!("{name} needs no migration. Start the replica."),
    })
}

/// See [`disk::migrate_directory`].
pub fn migrate_directory(data_dir: &Path) -> Result<Option<u32>, ReplicaError> {
    disk::migrate_directory(&open_directory(data_dir)?, &create_storage_options())
}

/// Returns the cluster version of the data, if a replica would refuse it until it is migrated.
pub fn find_unmigrated_version(data_dir: &Path) -> Option<u32> {
    let file_system = data_dir.is_dir().then(|| open_directory(data_dir))?.ok()?;
    match Disk::open(&file_system, &create_storage_options(), CLUSTER_VERSION) {
        Err(ReplicaError::NeedsMigration { version }) => Some(version),
        _ => None,
    }
}

fn open_directory(data_dir: &Path) -> Result<Arc<dyn FileSystem>, ReplicaError> {
    Ok(Arc::new(OsFileSystem::open(data_dir)?))
}

fn create_storage_options() -> StorageOptions {
    let mut options = StorageOptions::default();
    leafsign_process::fill_random(&mut options.hash_seed);
    options
}
