//! Stands in for the replica of a later release, so that no second build is needed: this test
//! program runs itself again, with the production driver and host but another [`ReplicaConfig`].

#[expect(dead_code, reason = "this replica serves no metrics")]
#[path = "../../../src/node/host.rs"]
mod host;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use leafsign_ledger::storage::OsFileSystem;
use leafsign_ledger::{Driver, KeyEncryptionKey, Policy, ReplicaConfig};
use leafsign_process::config::load_toml;
use leafsign_process::wait_for_termination;
use leafsign_protocol::Slot;
use leafsign_testkit::cluster::Node;
use leafsign_transport::{Credentials, Role, TlsFiles};
use serde::Deserialize;

const CONFIG_VARIABLE: &str = "LEAFSIGN_TEST_REPLICA_CONFIG";

#[derive(Deserialize)]
struct LedgerConfig {
    slot: Slot,
    listen: SocketAddr,
    data_dir: PathBuf,
    key_encryption_key_file: PathBuf,
    ledgers: Vec<String>,
    reservation_stores: Vec<String>,
    tls: TlsFiles,
}

/// Starts `node` as a process that runs the calling test, which must begin with [`run_replica_if_requested`].
pub fn start_replica(node: &Node) {
    let test_name = std::thread::current().name().expect("a test's thread has its name").to_owned();
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", &test_name, "--nocapture"]).env(CONFIG_VARIABLE, &node.config_path);
    node.spawn(command.current_dir(node.config_path.parent().unwrap()));
}

/// Does not return in a process of [`start_replica`].
pub fn run_replica_if_requested() {
    if let Some(config_path) = std::env::var_os(CONFIG_VARIABLE) {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(run_replica(Path::new(&config_path)));
        std::process::exit(0);
    }
}

async fn run_replica(config_path: &Path) {
    let termination = wait_for_termination();
    let config: LedgerConfig = load_toml(config_path).unwrap();
    let key_text = std::fs::read_to_string(&config.key_encryption_key_file).unwrap();
    let key = KeyEncryptionKey::new(&hex::FromHex::from_hex(key_text.trim()).unwrap());
    let current = ReplicaConfig::new(config.slot, config.ledgers.len() as u8, key);
    let next = ReplicaConfig {
        reservation_stores: config.reservation_stores.clone(),
        policy: Policy {
            lease_duration: Duration::from_secs(1),
            max_target_per_spent_leaf: 4,
            reserved_seconds: 3,
            max_unsaved_bytes: 1 << 20,
            block_slice_count: 1,
        },
        max_cluster_version: current.max_cluster_version + 1,
        ..current
    };
    let credentials =
        Credentials::load_for_node(&config.tls, Role::Replica(config.slot), &config.data_dir)
            .unwrap();
    let reload_keys: host::KeyReloader = Box::new(|| Box::pin(async { Ok(()) }));
    let open_backup = |_: &str| anyhow::bail!("this replica is not restored");
    let host =
        Arc::new(host::SystemHost::start(&config, &credentials, reload_keys, open_backup).unwrap());
    let replica =
        Driver::start(next, host.clone(), Arc::new(OsFileSystem::open(&config.data_dir).unwrap()))
            .unwrap();
    host.attach_replica(replica.clone());
    tokio::select! {
        result = replica.wait_for_exit() => panic!("the replica exited: {result:?}"),
        () = termination => replica.shut_down(),
    }
    replica.wait_for_exit().await.unwrap();
}
