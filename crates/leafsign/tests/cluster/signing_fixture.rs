//! A cluster as its users see it: through the CLI, curl, the client and an outside verifier.

use std::collections::HashSet;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};

use leafsign_client::{BatchRequest, Client, ClientConfig, Error, Signature};
use leafsign_protocol::admin::KeyStatus;
use leafsign_testkit::cluster::{
    Cluster, ClusterBuilder, Node, expect_failure, expect_success, wait_until,
};
use serde_json::Value;

const VERIFY_SCRIPT: &str = "
import sys, pyhsslms
for line in sys.stdin:
    key, message, signature = map(bytes.fromhex, line.split(','))
    assert pyhsslms.HssPublicKey.deserialize(key).verify(message, signature), 'invalid signature'
";

pub struct Fixture {
    pub cluster: Cluster,
    pub client: Client,
    pub runtime: tokio::runtime::Runtime,
    directory: tempfile::TempDir,
}

/// The reply to one HTTP request.
#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub retry_after: String,
    pub body: Vec<u8>,
}

pub fn create_builder() -> ClusterBuilder<'static> {
    ClusterBuilder::new(env!("CARGO_BIN_EXE_leafsign")).ledger_count(3).signer_count(2)
}

impl Fixture {
    /// Starts three replicas and two signers, and creates the key `key` with `params`.
    pub fn start(params: &str) -> Self {
        Self::start_with(create_builder(), params)
    }

    pub fn start_with(builder: ClusterBuilder<'_>, params: &str) -> Self {
        Self::start_with_key(builder, &format!("--params {params} --max-rate 10000"))
    }

    /// Creates the key `key` with the command-line options `key_options`.
    pub fn start_with_key(builder: ClusterBuilder<'_>, key_options: &str) -> Self {
        let fixture = Self::new(builder.start());
        fixture.run_json(&format!("key create key {key_options}"));
        fixture
    }

    pub fn new(cluster: Cluster) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        Self {
            client: cluster.create_client(),
            cluster,
            runtime,
            directory: tempfile::tempdir().unwrap(),
        }
    }

    /// Returns a path in the working directory of every command.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, bytes: impl AsRef<[u8]>) {
        std::fs::create_dir_all(self.get_path(name).parent().unwrap()).unwrap();
        std::fs::write(self.get_path(name), bytes).unwrap();
    }

    pub fn read_file(&self, name: &str) -> Vec<u8> {
        std::fs::read(self.get_path(name)).unwrap_or_else(|error| panic!("{name}: {error}"))
    }

    pub fn load_config(&self) -> ClientConfig {
        ClientConfig::load(self.cluster.get_client_config_path()).unwrap()
    }

    /// Returns a bash command that has `leafsign` on its path, with the admin's client file.
    pub fn create_shell(&self, script: &str) -> Command {
        let binary_directory = Path::new(env!("CARGO_BIN_EXE_leafsign")).parent().unwrap();
        let mut command = Command::new("bash");
        self.cluster.set_environment(&mut command);
        command.args(["-e", "-o", "pipefail", "-c", script]).current_dir(self.directory.path());
        command.env(
            "PATH",
            format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap()),
        );
        command
    }

    /// Runs `script`, which must succeed, and returns its standard output.
    #[track_caller]
    pub fn run_shell(&self, script: &str) -> String {
        expect_success(&mut self.create_shell(script))
    }

    /// Runs `script`, and returns its standard error if it fails.
    pub fn find_error(&self, script: &str) -> Option<String> {
        let output = self.create_shell(script).output().unwrap();
        (!output.status.success()).then(|| String::from_utf8_lossy(&output.stderr).into_owned())
    }

    pub fn is_successful(&self, script: &str) -> bool {
        self.create_shell(script).output().unwrap().status.success()
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_shell(&format!("leafsign --json {arguments}"))).unwrap()
    }

    #[track_caller]
    pub fn assert_failure(&self, script: &str, expected_code: i32, expected_text: &str) {
        let stderr = expect_failure(&mut self.create_shell(script), expected_code);
        assert!(
            stderr.contains(expected_text),
            "`{script}` did not print {expected_text:?}: {stderr}"
        );
    }

    /// Sends one request to one signer with curl and the admin token.
    ///
    /// A signer resends a request that the ledger answers late, and then turns a refusal into a 503 with an
    /// unknown outcome. Only that reply is retried.
    pub fn post_message(
        &self,
        signer_index: usize,
        key: &str,
        request_id: &str,
        message: &[u8],
    ) -> Reply {
        wait_until("the reply has a known outcome", || {
            let reply = self.post_message_once(signer_index, key, request_id, message);
            let is_resent = reply.status == 503
                && String::from_utf8_lossy(&reply.body).contains("was resent to the ledger");
            (!is_resent).then_some(reply)
        })
    }

    fn post_message_once(
        &self,
        signer_index: usize,
        key: &str,
        request_id: &str,
        message: &[u8],
    ) -> Reply {
        let mut command = Command::new("curl");
        command
            .args([
                "--silent",
                "--show-error",
                "--max-time",
                "60",
                "--data-binary",
                "@-",
                "--cacert",
            ])
            .arg(self.cluster.get_ca_path());
        command.args(["--write-out", "%{stderr}%{http_code} %header{retry-after}"]);
        command
            .args(["--header", &format!("Authorization: Bearer {}", self.cluster.admin_token())]);
        command.args(["--header", &format!("Idempotency-Key: {request_id}")]);
        command.arg(format!(
            "{}/v1/keys/{key}/sign",
            self.cluster.get_signer(signer_index).get_endpoint()
        ));
        let output = run_with_input(command, message);
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{stderr}");
        let (status, retry_after) = stderr.split_once(' ').unwrap();
        Reply {
            status: status.parse().unwrap(),
            retry_after: retry_after.into(),
            body: output.stdout,
        }
    }

    /// Signs `request_id` itself as the message, with the key `key`.
    pub fn sign_on(&self, signer_index: usize, request_id: &str) -> Result<Signature, Error> {
        let client = self.cluster.create_client_for(signer_index);
        self.runtime.block_on(client.sign("key", Some(request_id), request_id.as_bytes()))
    }

    /// Signs the messages `PREFIX-0`, `PREFIX-1` and so on, each under itself as the request ID.
    pub fn sign_batch_on(&self, signer_index: usize, prefix: &str, count: usize) -> Vec<Signature> {
        let ids = (0..count).map(|index| format!("{prefix}-{index}"));
        let requests: Vec<_> = ids
            .map(|id| BatchRequest { request_id: Some(id.clone()), message: id.into() })
            .collect();
        let client = self.cluster.create_client_for(signer_index);
        self.runtime
            .block_on(client.sign_batch("key", &requests))
            .unwrap()
            .into_iter()
            .map(Result::unwrap)
            .collect()
    }

    /// Returns the status of the key `key`, after checking that its counters add up.
    pub fn get_status(&self) -> KeyStatus {
        let status = self.runtime.block_on(self.client.get_key("key")).unwrap();
        assert_eq!(
            status.capacity,
            status.spent + status.skipped + status.leased + status.remaining,
            "{status:?}"
        );
        status
    }

    pub fn get_public_key(&self, key: &str) -> Vec<u8> {
        self.runtime.block_on(self.client.get_public_key(key)).unwrap().into()
    }

    /// Kills every node, starts them again and unseals the ledger.
    pub fn restart_all_nodes(&self) {
        self.cluster.list_nodes().for_each(Node::kill);
        self.cluster.list_nodes().for_each(Node::start);
        wait_until("the ledger accepts --nothing-lost", || {
            self.is_successful("leafsign recover --nothing-lost").then_some(())
        });
        self.cluster.wait_until_ready();
    }
}

impl Reply {
    /// Returns the status and the problem's `code`.
    pub fn get_error(&self) -> (u16, String) {
        let problem: Value =
            serde_json::from_slice(&self.body).unwrap_or_else(|_| panic!("status {}", self.status));
        (self.status, problem["code"].as_str().unwrap().into())
    }
}

/// Verifies an HSS signature with pyhsslms.
#[track_caller]
pub fn verify_outside(public_key: &[u8], message: &[u8], signature: &[u8]) {
    let mut command = Command::new("python3");
    command.args(["-c", VERIFY_SCRIPT]);
    let line = [public_key, message, signature].map(hex::encode).join(",");
    let output = run_with_input(command, line.as_bytes());
    assert!(
        output.status.success(),
        "python3 with pyhsslms: {}",
        String::from_utf8_lossy(&output.stderr)
    );
}

/// Returns the leaves that the signatures' own bytes name, after checking that none repeats.
#[track_caller]
pub fn collect_distinct_leaves(public_key: &[u8], signatures: &[Signature]) -> HashSet<u64> {
    let public_key = leafsign_lms::HssPublicKey::parse(public_key).unwrap();
    let mut leaves = HashSet::new();
    for signature in signatures {
        let parsed = leafsign_lms::HssSignature::parse(&public_key, &signature.bytes).unwrap();
        assert_eq!(parsed.compute_key_leaf_index(), Some(signature.leaf_index));
        assert!(leaves.insert(signature.leaf_index), "leaf {} is reused", signature.leaf_index);
    }
    leaves
}

fn run_with_input(mut command: Command, input: &[u8]) -> Output {
    let mut child = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    // A child that fails early closes the pipe; its exit status tells why.
    let _ = child.stdin.take().unwrap().write_all(input);
    child.wait_with_output().unwrap()
}
