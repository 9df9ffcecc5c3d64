//! The upgrade from release 0.1.0, on data that it wrote; see `tests/golden/README.md`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use leafsign_client::{Client, ClientConfig};
use leafsign_ledger::storage::{OsFileSystem, RaftLog, StorageOptions};
use leafsign_protocol::{LogPosition, decode, encode};
use leafsign_testkit::cluster::{
    PortBlock, Process, copy_directory, expect_failure, expect_success, wait_until,
};
use serde::Deserialize;
use serde_json::Value;
use sha2::{Digest, Sha256};
use tempfile::TempDir;

use crate::operations_dev::{create_command, start_dev};

const FIXTURES_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/0.1.0.tar.xz");
const RECOVER_RESTORED: &str =
    "recover --restored --no-earlier-restore --receipt-output new.json --yes --json";

/// A directory with all fixtures, of which one is `cluster/`.
struct Fixture {
    directory: TempDir,
    manifest: Manifest,
    port_block: PortBlock,
}

#[derive(Deserialize)]
struct Manifest {
    tokens: BTreeMap<String, String>,
    requests: Vec<AnsweredRequest>,
    keys: Vec<Value>,
    teams: Vec<Value>,
    #[serde(default)]
    audit: Value,
}

#[derive(Deserialize)]
struct AnsweredRequest {
    key: String,
    team: String,
    request_id: String,
    message: String,
    leaf_index: u64,
    signature_sha256: String,
    #[serde(default)]
    is_lost: bool,
}

#[test]
fn killed_replicas_with_different_tails_keep_every_signature() {
    let fixture = Fixture::extract("killed");
    fixture.shorten_log(1);
    fixture.fork_log(2);
    let dev = fixture.start_dev("", "sealed");
    assert!(dev.read_log().contains("finishes the upgrade"), "{}", dev.read_log());
    fixture.run("recover --nothing-lost");
    fixture.check_replicas_agree();

    let keys = fixture.run_json("key list --json");
    for (key, expected) in keys["keys"].as_array().unwrap().iter().zip(&fixture.manifest.keys) {
        for field in
            ["name", "params", "state", "public_key", "max_rate", "created_at_ms", "backed_up"]
        {
            let is_backed_up_later = field == "backed_up" && key[field] == true;
            assert!(key[field] == expected[field] || is_backed_up_later, "{field}: {key}");
        }
    }
    assert_eq!(fixture.get_key("unused")["remaining"], 1024);
    let teams = fixture.run_json("team list --json");
    for (team, expected) in teams["teams"].as_array().unwrap().iter().zip(&fixture.manifest.teams) {
        for field in ["name", "keys", "suspended", "rate_limit", "leaf_quota"] {
            assert_eq!(team[field], expected[field], "{field}");
        }
    }
    fixture.check_tokens_and_retries(&fixture.manifest);
    fixture.check_new_leaves(&["two-level", "one-level", "wide", "unused"]);
    fixture.check_audit_chain();

    // A backup of release 0.1.0 continues as an incremental one.
    fixture.run("cluster backup --output-directory backup/backup");
    fixture.run("cluster verify-backup --backup backup/backup");
}

#[test]
fn upgrade_needs_only_a_majority_of_disks() {
    let fixture = Fixture::extract("killed");
    std::fs::remove_dir_all(fixture.get_data_directory(1)).unwrap();
    fixture.fork_log(2);
    let _dev = fixture.start_dev(" --nothing-lost", "ready");
    fixture.check_replicas_agree();
    fixture.check_tokens_and_retries(&fixture.manifest);
}

#[test]
fn upgrade_refuses_disks_that_lack_an_answered_entry() {
    let fixture = Fixture::extract("killed");
    // This signer has seen the entries of a later restore.
    let signer_path = "data/signer-0/signer.state";
    let source = fixture.get_path().join("restored/cluster").join(signer_path);
    std::fs::copy(source, fixture.get_path().join("cluster").join(signer_path)).unwrap();
    let dev = fixture.start_dev(" --nothing-lost", "sealed");
    assert!(dev.read_log().contains("rolled back"), "{}", dev.read_log());
}

#[test]
fn restored_replicas_keep_their_signatures_and_their_receipt() {
    let fixture = Fixture::extract("restored");
    let _dev = fixture.start_dev(" --nothing-lost", "ready");
    fixture.check_replicas_agree();
    fixture.check_tokens_and_retries(&fixture.manifest);
    fixture.check_new_leaves(&["wide"]);
    fixture.check_audit_chain();
    fixture.run("cluster receipt --output saved.json");
    let read_receipt = |name| serde_json::from_str::<Value>(&fixture.read_file(name)).unwrap();
    assert_eq!(read_receipt("saved.json"), read_receipt("restored/receipt.json"));
}

#[test]
fn backup_restores_with_its_receipt_before_any_upgrade() {
    let fixture = Fixture::extract("restored");
    let key_option = "--key-encryption-key-file backup/authority/key-encryption.key";
    let verification = fixture
        .run_json(&format!("cluster verify-backup --json --backup backup/backup {key_option}"));
    assert_eq!(verification["key_count"], 6);

    fixture.restore_backup();
    let _dev = fixture.start_dev("", "sealed");
    let error = fixture.run_failing(RECOVER_RESTORED);
    assert!(error.contains("--no-earlier-restore is false"), "{error}");
    fixture.restore_by_time(
        &RECOVER_RESTORED.replace("--no-earlier-restore", "--receipt restored/receipt.json"),
    );
    fixture.check_replicas_agree();
    let latest_leaf = fixture.manifest.requests.last().unwrap().leaf_index;
    let key = fixture.get_key("wide");
    assert!(
        key["spent"].as_u64().unwrap() + key["skipped"].as_u64().unwrap() > latest_leaf,
        "{key}"
    );
    fixture.run("team resume --all");
    fixture.check_tokens_and_retries(&fixture.read_manifest("backup"));
    fixture.check_audit_chain();
}

/// Release 0.1.0 ignores the stores, and may have signed from this backup since the upgrade.
#[test]
fn backup_restores_after_the_upgrade_only_with_a_skip_by_time() {
    let fixture = Fixture::extract("killed");
    let dev = fixture.start_dev(" --nothing-lost", "ready");
    let lost_leaves = fixture.check_new_leaves(&["two-level", "one-level", "wide"]);
    assert!(dev.terminate().success());

    fixture.restore_backup();
    let _dev = fixture.start_dev("", "sealed");
    fixture.restore_by_time(RECOVER_RESTORED);
    fixture.check_replicas_agree();
    for (name, lost_leaf) in lost_leaves {
        let key = fixture.get_key(&name);
        let frontier = key["capacity"].as_u64().unwrap() - key["remaining"].as_u64().unwrap();
        assert!(frontier > lost_leaf && frontier >= key["burst"].as_u64().unwrap(), "{key}");
    }
    fixture.run("team resume --all");
    fixture.check_tokens_and_retries(&fixture.read_manifest("backup"));
}

#[test]
fn second_upgrade_of_the_same_disks_is_refused() {
    let fixture = Fixture::extract("killed");
    let [data, copy] = ["cluster/data", "old-data"].map(|name| fixture.get_path().join(name));
    copy_directory(&data, &copy);
    let dev = fixture.start_dev(" --nothing-lost", "ready");
    fixture.check_new_leaves(&["wide"]);
    assert!(dev.terminate().success());

    copy_directory(&copy, &data);
    let _dev = fixture.start_dev("", "sealed");
    let error = fixture.run_failing("recover --nothing-lost");
    assert!(error.contains("--restored"), "{error}");
}

#[test]
fn audit_export_verifies() {
    let fixture = Fixture::extract("killed");
    let hash = fixture.read_manifest("audit").audit["hash"].clone();
    fixture
        .run(&format!("audit verify audit/audit.jsonl --expected-hash {}", hash.as_str().unwrap()));
}

impl Fixture {
    fn extract(name: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        expect_success(Command::new("tar").args(["-xf", FIXTURES_PATH]).current_dir(path));
        std::fs::rename(path.join(name).join("cluster"), path.join("cluster")).unwrap();
        Self {
            manifest: read_manifest(&path.join(name)),
            directory,
            port_block: PortBlock::reserve(9),
        }
    }

    fn get_path(&self) -> &Path {
        self.directory.path()
    }

    fn get_data_directory(&self, slot: usize) -> PathBuf {
        self.get_path().join(format!("cluster/data/ledger-{slot}"))
    }

    fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path().join(name)).unwrap()
    }

    fn read_manifest(&self, name: &str) -> Manifest {
        read_manifest(&self.get_path().join(name))
    }

    fn start_dev(&self, options: &str, expected_prefix: &str) -> Process {
        let args =
            format!("dev --data-dir cluster --base-port {}{options}", self.port_block.ports.start);
        start_dev(self.get_path(), &args, expected_prefix)
    }

    fn run(&self, args: &str) -> String {
        expect_success(&mut create_command(self.get_path(), args))
    }

    fn run_failing(&self, args: &str) -> String {
        expect_failure(&mut create_command(self.get_path(), args), 1)
    }

    /// Runs the restore `args`, which must first name the keys that its skip exhausts.
    fn restore_by_time(&self, args: &str) {
        let error = self.run_failing(args);
        assert!(error.contains("--accept-key-loss frozen,one-level,two-level,unused"), "{error}");
        // Whether `wide` is exhausted depends on the age of the fixtures.
        self.run(&format!("{args} --accept-key-loss frozen,one-level,two-level,unused,wide"));
    }

    fn run_json(&self, args: &str) -> Value {
        serde_json::from_str(&self.run(args)).unwrap()
    }

    fn get_key(&self, name: &str) -> Value {
        self.run_json(&format!("key status {name} --json"))
    }

    /// Removes the last entries of a replica, which hold some of the answered requests.
    fn shorten_log(&self, slot: usize) -> RaftLog {
        let files = Arc::new(OsFileSystem::open(&self.get_data_directory(slot)).unwrap());
        let mut log = RaftLog::open(files, &StorageOptions::default()).unwrap();
        log.truncate_from(log.get_next_index() - 10).unwrap();
        log
    }

    /// Ends a replica's log with an empty entry that no other replica has.
    fn fork_log(&self, slot: usize) {
        let mut log = self.shorten_log(slot);
        let index = log.get_next_index();
        let previous: LogPosition = decode(&log.read(index - 1).unwrap()).unwrap();
        log.append(index, &encode(&(LogPosition { index, ..previous }, [None::<()>; 3]))).unwrap();
        log.create_sync_job().run().unwrap();
    }

    fn restore_backup(&self) {
        (0..3).for_each(|slot| std::fs::remove_dir_all(self.get_data_directory(slot)).unwrap());
        self.run("cluster restore --backup backup/backup --data-dir cluster/data/ledger-0");
    }

    fn create_client(&self, team: &str) -> Client {
        let mut config = ClientConfig::load(self.get_path().join("cluster/client.toml")).unwrap();
        config.token = self.manifest.tokens[team].clone();
        Client::new(config).unwrap()
    }

    fn check_replicas_agree(&self) {
        self.run("cluster status --wait");
        wait_until("all replicas have the same audit head", || {
            let status = self.run_json("cluster status --json");
            let heads = [0, 1, 2].map(|slot| &status["replicas"][slot]["status"]["audit_head"]);
            heads.iter().all(|head| head.is_object() && *head == heads[0]).then_some(())
        });
    }

    /// Leaves the team `suspended` resumed.
    fn check_tokens_and_retries(&self, manifest: &Manifest) {
        for (token_name, expected) in [("suspended", "is suspended"), ("revoked", "revoked")] {
            let mut command = create_command(self.get_path(), "key status wide");
            let error =
                expect_failure(command.env("LEAFSIGN_TOKEN", &manifest.tokens[token_name]), 1);
            assert!(error.contains(expected), "{error}");
        }
        self.run("team resume suspended");
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let clients = BTreeMap::from(
            ["admin", "build", "suspended"].map(|team| (team, self.create_client(team))),
        );
        for request in manifest.requests.iter().filter(|request| !request.is_lost) {
            let AnsweredRequest { key, team, request_id, message, .. } = request;
            let reply = runtime.block_on(clients[team.as_str()].sign(
                key,
                Some(request_id),
                message.clone().into_bytes(),
            ));
            let reply = reply.unwrap_or_else(|error| panic!("{key} {request_id}: {error}"));
            assert!(reply.replayed, "{key} {request_id} spent another leaf");
            assert_eq!(
                hex::encode(Sha256::digest(reply.bytes)),
                request.signature_sha256,
                "{key} {request_id}"
            );
        }
    }

    /// Signs a new message with each key, and returns its leaf.
    fn check_new_leaves(&self, keys: &[&str]) -> BTreeMap<String, u64> {
        let (runtime, client) =
            (tokio::runtime::Runtime::new().unwrap(), self.create_client("build"));
        let sign = |key: &&str| {
            let leaf =
                runtime.block_on(client.sign(key, None, b"new".to_vec())).unwrap().leaf_index;
            let mut earlier = self.manifest.requests.iter().filter(|request| request.key == *key);
            assert!(
                earlier.all(|request| request.leaf_index < leaf),
                "{key} signed with leaf {leaf}"
            );
            (key.to_string(), leaf)
        };
        keys.iter().map(sign).collect()
    }

    /// Checks that an export verifies, and continues the one of release 0.1.0.
    fn check_audit_chain(&self) {
        self.run("audit export --output new.jsonl");
        self.run("audit verify new.jsonl");
        let (old, new) = (self.read_file("audit/audit.jsonl"), self.read_file("new.jsonl"));
        let (old_records, _head) = old.trim_end().rsplit_once('\n').unwrap();
        assert!(new.starts_with(old_records) && new.lines().count() > old.lines().count());
    }
}

fn read_manifest(directory: &Path) -> Manifest {
    serde_json::from_slice(&std::fs::read(directory.join("manifest.json")).unwrap()).unwrap()
}
