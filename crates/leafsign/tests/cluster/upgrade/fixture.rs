//! The data that the real releases wrote; see `tests/golden/README.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Command;

use base64::prelude::{BASE64_STANDARD, Engine};
use leafsign_client::{Client, ClientConfig};
use leafsign_testkit::cluster::{PortBlock, Process, expect_failure, expect_success, wait_until};
use serde::Deserialize;
use serde_json::Value;
use sha2::{Digest, Sha256};
use tempfile::TempDir;

use crate::operations_dev::{create_command, spawn_dev};
use crate::recovery_fixture::preload_faketime;

/// A directory with all fixtures of one release, of which one is `cluster/` and `stores/`.
pub struct Fixture {
    directory: TempDir,
    pub manifest: Manifest,
    port_block: PortBlock,
    /// What libfaketime adds to the wall clock of each command.
    clock_offset_seconds: Option<i64>,
}

#[derive(Deserialize)]
pub struct Manifest {
    pub tokens: BTreeMap<String, String>,
    pub public_keys: BTreeMap<String, String>,
    pub requests: Vec<AnsweredRequest>,
    pub keys: Vec<Value>,
    pub teams: Vec<Value>,
    #[serde(default)]
    pub audit: Value,
    pub written_at_seconds: Option<i64>,
}

#[derive(Deserialize)]
pub struct AnsweredRequest {
    pub key: String,
    pub team: String,
    pub request_id: String,
    pub message: String,
    pub leaf_index: u64,
    pub signature_sha256: String,
    #[serde(default)]
    pub is_lost: bool,
}

impl Fixture {
    /// `release` is a version such as `0.3.0`, and `name` a directory of its archive. Its configuration files
    /// name only reserved ports.
    pub fn extract(release: &str, name: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let archive = format!("{}/tests/golden/{release}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        expect_success(Command::new("tar").args(["-xf", &archive]).current_dir(path));
        let port_block = PortBlock::reserve(9);
        replace_ports(path, port_block.ports.start);
        expect_success(
            Command::new("cp").args(["-Rp", &format!("{name}/."), "."]).current_dir(path),
        );
        Self { manifest: read_manifest(path), directory, port_block, clock_offset_seconds: None }
    }

    /// Makes the wall clock of later commands and nodes continue from `unix_seconds`.
    pub fn set_clock(&mut self, unix_seconds: i64) {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap();
        self.clock_offset_seconds = Some(unix_seconds - now.as_secs() as i64);
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_data_directory(&self, slot: usize) -> PathBuf {
        self.get_path().join(format!("cluster/data/ledger-{slot}"))
    }

    pub fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path().join(name)).unwrap()
    }

    pub fn read_manifest(&self, name: &str) -> Manifest {
        read_manifest(&self.get_path().join(name))
    }

    pub fn format_dev_args(&self, options: &str) -> String {
        let port = self.port_block.ports.start;
        format!("dev --data-dir cluster --base-port {port} {options}").trim_end().into()
    }

    pub fn start_dev(&self, options: &str, expected_prefix: &str) -> Process {
        let mut command = self.create_command(&self.format_dev_args(options));
        spawn_dev(self.get_path(), &mut command, expected_prefix)
    }

    pub fn create_command(&self, args: &str) -> Command {
        let mut command = create_command(self.get_path(), args);
        if let Some(offset) = self.clock_offset_seconds {
            preload_faketime(&mut command).env("FAKETIME", format!("{offset:+}"));
        }
        command
    }

    #[track_caller]
    pub fn run(&self, args: &str) -> String {
        expect_success(&mut self.create_command(args))
    }

    #[track_caller]
    pub fn run_failing(&self, args: &str) -> String {
        expect_failure(&mut self.create_command(args), 1)
    }

    #[track_caller]
    pub fn run_json(&self, args: &str) -> Value {
        serde_json::from_str(&self.run(args)).unwrap()
    }

    /// Runs a shell script in the fixture's directory.
    #[track_caller]
    pub fn run_shell(&self, script: &str) -> String {
        expect_success(Command::new("bash").args(["-ec", script]).current_dir(self.get_path()))
    }

    pub fn get_key(&self, name: &str) -> Value {
        self.run_json(&format!("key status {name} --json"))
    }

    /// Replaces the replicas' data with the backup in `directory`.
    pub fn restore_backup(&self, directory: &str) {
        (0..3).for_each(|slot| std::fs::remove_dir_all(self.get_data_directory(slot)).unwrap());
        self.run(&format!("cluster restore --backup {directory} --data-dir cluster/data/ledger-0"));
    }

    pub fn create_client(&self, team: &str) -> Client {
        let mut config = ClientConfig::load(self.get_path().join("cluster/client.toml")).unwrap();
        config.token = self.manifest.tokens[team].clone();
        Client::new(config).unwrap()
    }

    pub fn check_replicas_agree(&self) {
        self.run("cluster status --wait");
        wait_until("all replicas have the same audit head", || {
            let status = self.run_json("cluster status --json");
            let heads = [0, 1, 2].map(|slot| &status["replicas"][slot]["status"]["audit_head"]);
            heads.iter().all(|head| head.is_object() && *head == heads[0]).then_some(())
        });
    }

    /// Checks the settings of the keys and the teams against the manifest.
    pub fn check_keys_and_teams(&self) {
        for expected in &self.manifest.keys {
            let key = self.get_key(expected["name"].as_str().unwrap());
            for field in ["params", "state", "public_key", "max_rate", "created_at_ms"] {
                assert_eq!(key[field], expected[field], "{field}: {key}");
            }
            assert!(key["backed_up"] == expected["backed_up"] || key["backed_up"] == true, "{key}");
            let counters = ["spent", "skipped", "leased", "remaining"];
            let sum: u64 = counters.iter().map(|field| key[field].as_u64().unwrap()).sum();
            assert_eq!(key["capacity"], sum, "{key}");
        }
        let teams = self.run_json("team list --json");
        assert_eq!(teams["teams"].as_array().unwrap().len(), self.manifest.teams.len());
        for (team, expected) in teams["teams"].as_array().unwrap().iter().zip(&self.manifest.teams)
        {
            for field in ["name", "keys", "suspended", "rate_limit", "leaf_quota"] {
                assert_eq!(team[field], expected[field], "{field}");
            }
        }
    }

    /// Leaves the team `suspended` resumed.
    pub fn check_tokens_and_retries(&self, manifest: &Manifest) {
        for (token_name, expected) in [("suspended", "is suspended"), ("revoked", "revoked")] {
            let mut command = self.create_command("key status wide");
            let error =
                expect_failure(command.env("LEAFSIGN_TOKEN", &manifest.tokens[token_name]), 1);
            assert!(error.contains(expected), "{error}");
        }
        self.run("team resume suspended");
        self.check_retries(manifest.requests.iter().filter(|request| !request.is_lost));
        for (name, expected) in &manifest.public_keys {
            self.run(&format!("key public {name} --output {name}.pub"));
            let public_key = std::fs::read(self.get_path().join(format!("{name}.pub"))).unwrap();
            assert_eq!(BASE64_STANDARD.encode(public_key), *expected, "{name}");
        }
    }

    pub fn check_retries<'a>(&self, requests: impl IntoIterator<Item = &'a AnsweredRequest>) {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let clients = BTreeMap::from(
            ["admin", "build", "suspended"].map(|team| (team, self.create_client(team))),
        );
        let mut request_count = 0;
        for AnsweredRequest { key, team, request_id, message, signature_sha256, .. } in requests {
            let client = &clients[team.as_str()];
            let reply =
                runtime.block_on(client.sign(key, Some(request_id), message.clone().into_bytes()));
            let reply = reply.unwrap_or_else(|error| panic!("{key} {request_id}: {error}"));
            assert!(reply.replayed, "{key} {request_id} spent another leaf");
            let digest = hex::encode(Sha256::digest(reply.bytes));
            assert_eq!(digest, *signature_sha256, "{key} {request_id}");
            request_count += 1;
        }
        assert!(request_count > 0, "no request was retried");
    }

    /// Runs [`Self::sign_with_new_leaves`], and verifies the audit log.
    pub fn check_new_leaves(&self, keys: &[&str]) -> BTreeMap<String, u64> {
        let leaves = self.sign_with_new_leaves(keys);
        // This also finds a reused leaf of a request that was never answered.
        self.run("audit export --output leaves.jsonl");
        self.run("audit verify leaves.jsonl");
        std::fs::remove_file(self.get_path().join("leaves.jsonl")).unwrap();
        leaves
    }

    /// Signs with each key until a leaf is above all earlier ones, so that every returned leaf below those is
    /// checked too. Returns each key's first new leaf.
    pub fn sign_with_new_leaves(&self, keys: &[&str]) -> BTreeMap<String, u64> {
        let (runtime, client) =
            (tokio::runtime::Runtime::new().unwrap(), self.create_client("build"));
        let sign = |key: &&str| {
            let earlier = self.manifest.requests.iter().filter(|request| request.key == *key);
            let mut used_leaves = BTreeSet::from_iter(earlier.map(|request| request.leaf_index));
            let (highest_leaf, mut first_leaf) = (used_leaves.last().copied(), None);
            while first_leaf.is_none() || used_leaves.last().copied() == highest_leaf {
                // The request ID derives from the message, so a repeated message would be a retry.
                let message = format!("new-{}", used_leaves.len()).into_bytes();
                let leaf = runtime.block_on(client.sign(key, None, message)).unwrap().leaf_index;
                assert!(used_leaves.insert(leaf), "{key} signed twice with leaf {leaf}");
                first_leaf.get_or_insert(leaf);
            }
            (key.to_string(), first_leaf.unwrap())
        };
        keys.iter().map(sign).collect()
    }

    /// Checks that an export verifies, and continues the one of the earlier release.
    pub fn check_audit_chain(&self) {
        self.run("audit export --output new.jsonl");
        self.run("audit verify new.jsonl");
        let (old, new) = (self.read_file("audit/audit.jsonl"), self.read_file("new.jsonl"));
        let (old_records, _head) = old.trim_end().rsplit_once('\n').unwrap();
        assert!(new.starts_with(old_records) && new.lines().count() > old.lines().count());
    }
}

/// Moves each address in the configuration files below `directory` to the ports after `base_port`, since
/// another test may listen on a recorded one. Every recorded base port is a multiple of 10.
fn replace_ports(directory: &Path, base_port: u16) {
    assert!(base_port.is_multiple_of(10), "base_port {base_port} is no multiple of 10");
    let script = format!(r"s/(127\.0\.0\.1:)[0-9]+([0-9])/\1{}\2/g", base_port / 10);
    let args = ["-name", "*.toml", "-exec", "sed", "-i", "-E", &script, "{}", "+"];
    expect_success(Command::new("find").arg(directory).args(args));
}

fn read_manifest(directory: &Path) -> Manifest {
    serde_json::from_slice(&std::fs::read(directory.join("manifest.json")).unwrap()).unwrap()
}

super::test_releases!(names_only_reserved_ports);
fn names_only_reserved_ports(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    let addresses =
        fixture.run_shell("grep -rhoE '(127.0.0.1|localhost):[0-9]+' --include '*.toml'");
    assert!(!addresses.is_empty());
    for address in addresses.lines() {
        let port: u16 = address.split_once(':').unwrap().1.parse().unwrap();
        assert!(fixture.port_block.ports.contains(&port), "{address} is not reserved");
    }
}
