//! A cluster whose spec a test changes, and a client that signs meanwhile.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use leafsign_client::Signature;
use leafsign_protocol::Slot;
use leafsign_testkit::cluster::{Cluster, ClusterBuilder, Node, PortBlock, Process, wait_until};
use tempfile::TempDir;
use tokio::task::JoinHandle;

use crate::recovery_fixture::{RecordedCluster, list_directory_stores};
use crate::signing_fixture::collect_distinct_leaves;

pub const APPLY: &str = "leafsign cluster apply spec.toml";
const MAX_SLOT_COUNT: u16 = 8;

pub struct ChangingCluster {
    pub recorded: RecordedCluster,
    /// They still run, unless a test has stopped them.
    pub removed_nodes: Vec<Node>,
    port_block: PortBlock,
    store_directory: TempDir,
}

/// Sends one request after another, each of which must succeed.
pub struct Load {
    is_stopped: Arc<AtomicBool>,
    signature_count: Arc<AtomicUsize>,
    task: JoinHandle<Vec<Signature>>,
}

impl ChangingCluster {
    /// Starts the slots 0 to 2 on the stores 0 to 2.
    pub fn start() -> Self {
        Self::start_with_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")))
    }

    pub fn start_with_binary(binary: &Path) -> Self {
        let store_directory = tempfile::tempdir().unwrap();
        let builder = ClusterBuilder::new(binary).ledger_count(3).signer_count(2);
        let urls = list_directory_stores(store_directory.path());
        Self {
            recorded: RecordedCluster::start_with(builder.reservation_stores(urls)),
            removed_nodes: Vec::new(),
            port_block: PortBlock::reserve(2 * MAX_SLOT_COUNT),
            store_directory,
        }
    }

    pub fn get_cluster(&self) -> &Cluster {
        &self.recorded.fixture.cluster
    }

    /// Writes the spec with the ascending `slots`, each of which has the store of its own number.
    pub fn write_spec(&mut self, slots: &[u16]) {
        self.write_spec_with_stores(slots, slots);
    }

    pub fn write_spec_with_stores(&mut self, slots: &[u16], stores: &[u16]) {
        let cluster = &mut self.recorded.fixture.cluster;
        let mut nodes = std::mem::take(&mut cluster.ledgers);
        for slot in slots {
            let (name, port) = (format!("ledger-{slot}"), self.port_block.ports.start + 2 * slot);
            let node = nodes.extract_if(.., |node| node.name == name).next();
            let create_node =
                || Node::new(cluster.binary(), cluster.directory(), &name, [port, port + 1]);
            cluster.ledgers.push(node.unwrap_or_else(create_node));
        }
        self.removed_nodes.extend(nodes);
        let format_url = |slot| format!("file://{}/{slot}", self.store_directory.path().display());
        cluster.reservation_stores = stores.iter().map(format_url).collect();
        cluster.write_spec();
    }

    /// Starts the command, and each new replica once the command has written its directory.
    pub fn spawn_apply(&self) -> Process {
        let process = self.get_cluster().spawn_command(["cluster", "apply", "spec.toml"]);
        self.start_new_replicas();
        process
    }

    pub fn start_new_replicas(&self) {
        for node in self.get_cluster().ledgers.iter().filter(|node| !node.data_dir.exists()) {
            wait_until("the new replica has its directory", || {
                node.config_path.exists().then_some(())
            });
            node.start();
        }
    }

    /// Kills the replica `slot`, and waits until the others miss it.
    pub fn stop_replica(&self, slot: u8) {
        let (cluster, name) = (self.get_cluster(), Slot(slot).to_string());
        let mut nodes = cluster.ledgers.iter().chain(&self.removed_nodes);
        nodes.find(|node| node.name == name).unwrap().kill();
        wait_until("the others miss the replica", || {
            let mut statuses = cluster.get_statuses().into_iter().flatten();
            statuses.all(|status| status.missing_replicas.contains(&Slot(slot))).then_some(())
        });
    }

    pub fn apply_slots(&mut self, slots: &[u16]) {
        self.write_spec(slots);
        self.run_apply();
    }

    pub fn run_apply(&self) {
        let process = self.spawn_apply();
        assert!(process.wait_for_exit().success(), "{}", process.read_log());
        self.assert_ready();
    }

    /// Waits until the status is `ready`, and asserts that it lists exactly the spec's replicas and stores.
    pub fn assert_ready(&self) {
        let cluster = self.get_cluster();
        let status = wait_until("the status is ready", || {
            Some(cluster.get_cluster_status()).filter(|status| status["state"] == "ready")
        });
        let list_fields = |table: &str, field: &str| {
            let rows = status[table].as_array().unwrap().iter();
            Vec::from_iter(rows.map(|row| row[field].as_str().unwrap().to_owned()))
        };
        assert_eq!(
            list_fields("replicas", "name"),
            Vec::from_iter(cluster.ledgers.iter().map(|it| it.name.clone()))
        );
        assert_eq!(list_fields("stores", "url"), cluster.reservation_stores);
    }

    /// Uses the key `load`.
    pub fn start_load(&self) -> Load {
        let fixture = &self.recorded.fixture;
        fixture.run_json("key create load --params h10w4/h10w4 --max-rate 1000");
        let (is_stopped, signature_count) = <(Arc<AtomicBool>, Arc<AtomicUsize>)>::default();
        let (client, stop_flag, counter) =
            (fixture.cluster.create_client(), is_stopped.clone(), signature_count.clone());
        let task = fixture.runtime.spawn(async move {
            let mut signatures = Vec::new();
            while !stop_flag.load(Ordering::Relaxed) {
                let id = format!("load-{}", signatures.len());
                signatures.push(client.sign("load", Some(&id), id.as_bytes()).await.unwrap());
                counter.fetch_add(1, Ordering::Relaxed);
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            signatures
        });
        Load { is_stopped, signature_count, task }
    }
}

impl Load {
    /// Waits for one more signature, and asserts that no request has failed and no leaf is reused or skipped.
    pub fn finish(self, cluster: &ChangingCluster) {
        let (fixture, count) =
            (&cluster.recorded.fixture, self.signature_count.load(Ordering::Relaxed));
        wait_until("the load has another signature", || {
            (self.task.is_finished() || self.signature_count.load(Ordering::Relaxed) > count)
                .then_some(())
        });
        self.is_stopped.store(true, Ordering::Relaxed);
        let signatures = fixture.runtime.block_on(self.task).expect("every request succeeds");
        collect_distinct_leaves(&fixture.get_public_key("load"), &signatures);
        let status = fixture.runtime.block_on(fixture.client.get_key("load")).unwrap();
        assert_eq!((status.spent, status.skipped), (signatures.len() as u64, 0));
    }
}
