//! A cluster of real `leafsign` processes on loopback.
//!
//! Every call blocks, and panics on failure. Dropping the cluster kills its processes and, during
//! a panic, prints the end of their logs.

mod builder;
mod node;
mod ports;
mod process;
mod release;

use std::ffi::OsStr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use leafsign_client::{Client, ClientConfig};
use leafsign_protocol::operator::{ReplicaStatus, Role};
use leafsign_protocol::signer::Readiness;
use tempfile::TempDir;

pub use self::builder::ClusterBuilder;
pub use self::node::{Node, copy_directory};
pub use self::ports::PortBlock;
pub use self::process::{Process, kill_children_on_panic};
pub use self::release::{get_previous_binary, get_release_0_5_binary};

/// Long enough for a loaded machine; a passing test never waits this long.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const STORE_DIRECTORY: &str = "reservation-store";

pub struct Cluster {
    pub signers: Vec<Node>,
    /// In slot order.
    pub ledgers: Vec<Node>,
    /// Free ports for nodes that a test adds.
    pub region_count: usize,
    pub spare_ports: Range<u16>,
    /// The URLs for [`Self::write_spec`].
    pub reservation_stores: Vec<String>,
    /// The `[ledger]` and `[signer]` tables of the spec.
    settings: String,
    admin_token: String,
    binary: PathBuf,
    directory: TempDir,
    _port_block: PortBlock,
}

/// Polls `get_result` until it returns a value; `description` names the awaited condition.
#[track_caller]
pub fn wait_until<T>(description: &str, mut get_result: impl FnMut() -> Option<T>) -> T {
    let start_time = Instant::now();
    loop {
        if let Some(result) = get_result() {
            return result;
        }
        assert!(start_time.elapsed() < WAIT_TIMEOUT, "timed out waiting until {description}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Runs `command`, asserts that it succeeds, and returns its standard output.
#[track_caller]
pub fn expect_success(command: &mut Command) -> String {
    let output = command.output().expect("the command starts");
    let stdout = String::from_utf8_lossy(&output.stdout).into_owned();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?}: {}\n{stdout}{stderr}", output.status);
    stdout
}

/// Runs `command`, asserts that it exits with `expected_code`, and returns its standard error.
#[track_caller]
pub fn expect_failure(command: &mut Command, expected_code: i32) -> String {
    let output = command.output().expect("the command starts");
    let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(output.status.code(), Some(expected_code), "{command:?}\n{stderr}");
    stderr
}

impl Cluster {
    pub fn get_ledger(&self, slot: usize) -> &Node {
        &self.ledgers[slot]
    }

    pub fn get_signer(&self, index: usize) -> &Node {
        &self.signers[index]
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = &Node> {
        self.ledgers.iter().chain(&self.signers)
    }

    /// Returns the output directory of `cluster init`, which is also the commands' working directory.
    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    /// Returns the default reservation store, which is outside every node's data directory.
    pub fn get_store_directory(&self) -> PathBuf {
        self.directory().join(STORE_DIRECTORY)
    }

    /// Returns the client file with the admin token and all signers.
    pub fn get_client_config_path(&self) -> PathBuf {
        self.directory().join("client.toml")
    }

    pub fn get_operator_config_path(&self) -> PathBuf {
        self.directory().join("operator.toml")
    }

    pub fn binary(&self) -> &Path {
        &self.binary
    }

    /// Makes later commands and node processes run `binary`.
    pub fn set_binary(&mut self, binary: &Path) {
        self.binary = std::path::absolute(binary).unwrap();
        for node in self.ledgers.iter_mut().chain(&mut self.signers) {
            node.binary.clone_from(&self.binary);
        }
    }

    /// Restarts the replicas on `binary`, one at a time.
    pub fn upgrade_replicas(&mut self, binary: &Path) {
        self.set_binary(binary);
        for node in &self.ledgers {
            node.restart();
            self.wait_until_ready();
        }
    }

    pub fn get_ca_path(&self) -> PathBuf {
        self.directory().join("ca.pem")
    }

    pub fn admin_token(&self) -> &str {
        &self.admin_token
    }

    /// Returns an admin client for all signers.
    pub fn create_client(&self) -> Client {
        self.create_client_with(self.signers.iter().map(Node::get_endpoint).collect())
    }

    /// Returns an admin client that uses only the signer at `signer_index`.
    pub fn create_client_for(&self, signer_index: usize) -> Client {
        self.create_client_with(vec![self.signers[signer_index].get_endpoint()])
    }

    /// Returns `leafsign ARGS`, with the client and operator files set in its environment.
    pub fn create_command(&self, args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(args);
        self.set_environment(&mut command);
        command
    }

    /// Makes any `leafsign` that `command` runs use this cluster.
    pub fn set_environment(&self, command: &mut Command) {
        command
            .current_dir(self.directory())
            .env("LEAFSIGN_CONFIG", self.get_client_config_path())
            .env("LEAFSIGN_OPERATOR_CONFIG", self.get_operator_config_path())
            .env("XDG_STATE_HOME", self.directory().join("state"))
            .env_remove("LEAFSIGN_TOKEN")
            .env_remove("LEAFSIGN_ID_TOKEN")
            .env_remove("ACTIONS_ID_TOKEN_REQUEST_URL")
            .stdin(Stdio::null());
    }

    /// Runs `leafsign ARGS`, asserts that it succeeds, and returns its standard output.
    #[track_caller]
    pub fn run_command(&self, args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> String {
        expect_success(&mut self.create_command(args))
    }

    /// Starts `leafsign ARGS` in the background.
    pub fn spawn_command(&self, args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Process {
        let process = Process::new("a command", self.directory().join("commands.log"));
        process.spawn(&mut self.create_command(args));
        process
    }

    /// Like [`Self::run_command`], with an explicit `--operator-config`.
    #[track_caller]
    pub fn run_operator_command(
        &self,
        args: impl IntoIterator<Item = impl AsRef<OsStr>>,
    ) -> String {
        let mut command = self.create_command(args);
        expect_success(command.arg("--operator-config").arg(self.get_operator_config_path()))
    }

    /// Returns the document of `cluster status --json`. A frozen replica delays it by 2 s.
    pub fn get_cluster_status(&self) -> serde_json::Value {
        let output = self.create_command(["cluster", "status", "--json"]).output().unwrap();
        serde_json::from_slice(&output.stdout).expect("--json prints one JSON document")
    }

    /// Returns the status of each replica that answers, in slot order.
    pub fn get_statuses(&self) -> Vec<Option<ReplicaStatus>> {
        let document = self.get_cluster_status();
        let parse_status = |slot: usize| {
            serde_json::from_value(document["replicas"][slot]["status"].clone()).unwrap()
        };
        (0..self.ledgers.len()).map(parse_status).collect()
    }

    /// Returns the slot of a leader that is ready.
    #[track_caller]
    pub fn wait_for_leader(&self) -> usize {
        let is_leader = |status: &ReplicaStatus| {
            status.role == Role::Leader && status.readiness == Readiness::Ready
        };
        wait_until("a replica leads", || {
            self.get_statuses().iter().position(|status| status.as_ref().is_some_and(is_leader))
        })
    }

    /// Waits until every running node is ready, and the replicas know each other to be.
    #[track_caller]
    pub fn wait_until_ready(&self) {
        self.wait_for_replicas();
        self.wait_for_signers(
            &self.signers.iter().filter(|node| node.is_running()).collect::<Vec<_>>(),
        );
    }

    /// Waits until every running replica is ready, and knows the others to be.
    #[track_caller]
    pub fn wait_for_replicas(&self) {
        wait_until("every running replica is ready", || {
            for node in self.list_nodes() {
                let status = node.get_exit_status();
                assert!(status.is_none_or(|status| status.success()), "{} failed", node.name);
            }
            let running_count = self.ledgers.iter().filter(|node| node.is_running()).count();
            let ready = self.get_statuses().into_iter().flatten().filter(|status| {
                status.readiness == Readiness::Ready
                    && status.voting_replicas.len() >= running_count
            });
            (ready.count() == running_count).then_some(())
        });
    }

    /// Waits until every replica votes, and one of them knows that. A partial copy votes, but is not ready.
    #[track_caller]
    pub fn wait_for_voters(&self) {
        wait_until("every replica votes", || {
            let statuses = Vec::from_iter(self.get_statuses().into_iter().flatten());
            let voters = statuses.iter().filter(|it| it.is_voter && it.applied.is_some());
            let is_known = statuses.iter().any(|it| it.voting_replicas.len() == self.ledgers.len());
            (voters.count() == self.ledgers.len() && is_known).then_some(())
        });
    }

    #[track_caller]
    pub fn wait_for_signers(&self, signers: &[&Node]) {
        let endpoints: Vec<_> = signers.iter().map(|node| node.get_endpoint()).collect();
        if !endpoints.is_empty() {
            wait_until("every running signer is ready", || {
                (self.count_ready_endpoints(&endpoints) == endpoints.len()).then_some(())
            });
        }
    }

    /// Describes a further node on spare ports; put it into `signers` or `ledgers`, and call
    /// [`Self::write_spec`].
    pub fn create_node(&mut self, name: &str) -> Node {
        let ports = [(); 2].map(|()| self.spare_ports.next().expect("a spare port is left"));
        Node::new(&self.binary, self.directory(), name, ports)
    }

    /// Writes spec.toml for the current `ledgers` and `signers`.
    pub fn write_spec(&self) {
        let format_nodes = |nodes: &[Node], has_name: bool| -> String {
            let format_node = |node: &Node| {
                let name =
                    if has_name { format!(", name = {:?}", node.name) } else { String::new() };
                let (address, metrics_port) = (node.address, node.metrics_address.port());
                format!("  {{ host = \"{address}\", metrics_port = {metrics_port}{name} }},\n")
            };
            nodes.iter().map(format_node).collect()
        };
        let stores = match self.reservation_stores.as_slice() {
            [] => String::new(),
            urls => format!("reservation_stores = {}\n", toml::Value::from(urls.to_vec())),
        };
        let mut regions = self.ledgers.chunks(self.ledgers.len().div_ceil(self.region_count));
        let mut spec = format!(
            "{stores}data_root = \"../data\"\n{}[[regions]]\nname = \"local\"\nledgers = [\n{}]\nsigners = [\n{}]\n",
            self.settings,
            format_nodes(regions.next().expect("a cluster has a replica"), false),
            format_nodes(&self.signers, true)
        );
        for (index, ledgers) in regions.enumerate() {
            let ledgers = format_nodes(ledgers, false);
            spec += &format!("[[regions]]\nname = \"remote-{index}\"\nledgers = [\n{ledgers}]\n");
        }
        std::fs::write(self.directory().join("spec.toml"), spec).unwrap();
    }

    fn create_client_with(&self, endpoints: Vec<String>) -> Client {
        Client::new(ClientConfig::new(endpoints, self.get_ca_path(), &self.admin_token)).unwrap()
    }

    /// Uses a thread of its own, since the caller may be inside another runtime.
    fn count_ready_endpoints(&self, endpoints: &[String]) -> usize {
        let client = self.create_client_with(endpoints.to_vec());
        let probe = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(client.probe_endpoints())
        };
        std::thread::spawn(probe).join().unwrap()
    }
}
