//! Key-encryption keys from a real Vault and from files, and their rotation (docs/operating/key-encryption.md).

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use leafsign_ledger::disk::{read_checkpoint, write_checkpoint};
use leafsign_ledger::state::{CLUSTER_VERSION, LedgerState};
use leafsign_ledger::storage::OsFileSystem;
use leafsign_testkit::cluster::{Node, PortBlock, Process, wait_until};

use crate::recovery_fixture::RecordedCluster;
use crate::signing_fixture::{Fixture, create_builder};

const MANUAL: &str = include_str!("../../../../docs/operating/key-encryption.md");
const ROTATE: &str = "leafsign cluster rotate-key-encryption-key";
const VERIFY: &str = "leafsign cluster verify-backup --backup";

/// A Vault in development mode, on loopback.
struct Vault {
    process: Process,
    /// Shell commands that select this server.
    exports: String,
    _directory: tempfile::TempDir,
    _port_block: PortBlock,
}

impl Vault {
    fn start() -> Self {
        // It also listens on the next port.
        let (directory, port_block) = (tempfile::tempdir().unwrap(), PortBlock::reserve(2));
        let address = format!("127.0.0.1:{}", port_block.ports.start);
        let process = Process::new("vault", directory.path().join("vault.log"));
        let mut command = Command::new("vault");
        command.args(["server", "-dev", "-dev-no-store-token", "-dev-root-token-id=root"]);
        process.spawn(command.arg(format!("-dev-listen-address={address}")));
        wait_until("Vault serves", || process.read_log().contains("Root Token").then_some(()));
        let exports =
            format!("export VAULT_ADDR=http://{address} VAULT_TOKEN=root VAULT_MAX_RETRIES=0\n");
        Self { process, exports, _directory: directory, _port_block: port_block }
    }
}

/// Returns the first code block after the heading `title`.
fn find_block(title: &str, language: &str) -> &'static str {
    let section = MANUAL.split_once(&format!("# {title}\n")).unwrap().1;
    section.split_once(&format!("```{language}\n")).unwrap().1.split_once("```").unwrap().0
}

/// Takes a backup, so that the checkpoint has every key, and returns their wrapped seeds.
fn read_wrapped_seeds(recorded: &RecordedCluster, backup_name: &str) -> Vec<Bytes> {
    recorded.run_shell(&format!(
        "leafsign cluster backup --output-directory {backup_name}
        env -u LEAFSIGN_OPERATOR_CONFIG leafsign cluster restore --backup {backup_name} --data-dir {backup_name}-data"
    ));
    let directory = recorded.fixture.cluster.directory().join(format!("{backup_name}-data"));
    let checkpoint = read_checkpoint(&OsFileSystem::open(&directory).unwrap()).unwrap().unwrap();
    let state = LedgerState::decode(&checkpoint.state, CLUSTER_VERSION).unwrap();
    state.keys.iter().map(|key| key.identity.wrapped_seed.clone()).collect()
}

fn has_any_seed(node: &Node, seeds: &[Bytes]) -> bool {
    let paths = std::fs::read_dir(&node.data_dir).unwrap().map(|entry| entry.unwrap().path());
    paths.filter_map(|path| std::fs::read(path).ok()).any(|bytes| {
        seeds.iter().any(|seed| bytes.windows(seed.len()).any(|window| window == seed))
    })
}

/// Runs `action` while another thread signs, and no request may fail.
fn sign_during(recorded: &RecordedCluster, action: impl FnOnce()) {
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let (client, runtime) = (&recorded.fixture.client, &recorded.fixture.runtime);
        scope.spawn(|| {
            for index in (0..1000).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
                let id = format!("load-{index}");
                runtime.block_on(client.sign("load", Some(&id), id.clone().into_bytes())).unwrap();
            }
        });
        action();
        is_finished.store(true, Ordering::Relaxed);
    });
}

#[test]
fn rotates_a_key_from_vault_while_signing_and_outlasts_an_outage_of_vault() {
    let vault = Vault::start();
    let setting = find_block("Keeping the secret in a KMS", "toml").replace("[ledger]\n", "");
    // The manual's command gets Vault's address from the replica's environment.
    let script = format!("{}exec \"$@\"", vault.exports);
    let wrapper = format!("= [\"sh\", \"-c\", {}, \"sh\", ", toml::Value::from(script));
    let mut cluster =
        create_builder().ledger_toml(&setting.replace("= [", &wrapper)).create_files();
    let create_secret = find_block("Keeping the secret in a KMS", "sh");
    let script = format!("{}{create_secret}", vault.exports);
    assert!(Command::new("sh").args(["-ec", &script]).status().unwrap().success());
    cluster.bootstrap();
    let mut recorded = RecordedCluster::from_cluster(cluster);
    let run_with_vault = |recorded: &RecordedCluster, script: &str| {
        recorded.run_shell(&format!("{}{script}", vault.exports))
    };
    assert_eq!(recorded.run_shell("find . -name key-encryption.key"), "");
    recorded.run_shell("leafsign key create load --params h15w1 --max-rate 10000");
    recorded.assert_failure(ROTATE, "the secret has only its first key");

    let get_secret = "vault kv get -field=keys secret/leafsign";
    run_with_vault(&recorded, &format!("{get_secret} > retired.key"));
    let old_seeds = read_wrapped_seeds(&recorded, "before");
    assert!(recorded.fixture.cluster.ledgers.iter().all(|node| has_any_seed(node, &old_seeds)));
    sign_during(&recorded, || {
        let output = run_with_vault(&recorded, find_block("With a KMS", "sh"));
        assert!(output.contains("key 2 wraps every seed"), "{output}");
    });
    assert!(!recorded.fixture.cluster.ledgers.iter().any(|node| has_any_seed(node, &old_seeds)));
    assert!(recorded.run_shell(ROTATE).contains("key 2 already wraps every seed"));
    assert!(recorded.run_shell("leafsign audit search").contains("key-encryption key 2 (2 seeds)"));

    // The new secret opens both backups, also the seed of a new key; the retired key only the old one.
    recorded.run_shell("leafsign key create late --params h5w1");
    read_wrapped_seeds(&recorded, "after");
    for (name, expected) in [("before", "all 2 keys unwrap"), ("after", "all 3 keys unwrap")] {
        let script = format!("{VERIFY} {name} --key-encryption-key-command '{get_secret}'");
        assert!(run_with_vault(&recorded, &script).contains(expected));
    }
    recorded.run_shell(&format!("{VERIFY} before --key-encryption-key-file retired.key"));
    let script = format!("{VERIFY} after --key-encryption-key-file retired.key");
    recorded.assert_failure(&script, "was rotated to key-encryption key 2");

    // An empty replica reads the stores' objects with the new secret.
    let node = recorded.fixture.cluster.get_ledger(0);
    node.kill();
    node.wipe_data();
    node.start();
    recorded.fixture.cluster.wait_until_ready();

    vault.process.kill();
    recorded.assert_failure(ROTATE, "connection refused");
    recorded.assert_nothing_lost();
    let node = recorded.fixture.cluster.get_ledger(0);
    node.restart();
    assert_eq!(node.wait_for_exit().code(), Some(1));
    assert!(node.read_log().contains("field `key_encryption_key_command`"));
    recorded.assert_nothing_lost();
}

#[test]
fn manual_never_replaces_a_secret_in_vault() {
    let vault = Vault::start();
    let run_script = |script: &str| {
        let script = format!("{}leafsign() {{ echo rotated; }}\n{script}", vault.exports);
        String::from_utf8(Command::new("sh").args(["-c", &script]).output().unwrap().stdout)
            .unwrap()
    };
    let create_secret = find_block("Keeping the secret in a KMS", "sh");
    let (rotate, get_secret) =
        (find_block("With a KMS", "sh"), "vault kv get -field=keys secret/leafsign");
    let forbid_reads = r#"echo 'path "secret/*" { capabilities = ["create", "update"] }' | vault policy write blind -
        export VAULT_TOKEN=$(vault token create -policy=blind -field=token)"#;
    // Another operator appends a key between the read and the write.
    let interleave = r#"openssl() { vault kv get -field=keys secret/leafsign | vault kv put secret/leafsign keys=- >&2; echo 00; }"#;
    for kv_version in [2, 1] {
        run_script(
            &format!(
                "vault secrets disable secret; vault secrets enable -path=secret kv-v{kv_version}"
            )
            .replace("kv-v1", "kv"),
        );
        let secret = wait_until("Vault stores the secret", || {
            run_script(create_secret);
            Some(run_script(get_secret)).filter(|secret| secret.trim().len() == 64)
        });
        let mut scripts = vec![create_secret.to_owned()];
        scripts.extend([create_secret, rotate].map(|block| format!("{forbid_reads}\n{block}")));
        scripts.extend((kv_version == 2).then(|| format!("{interleave}\n{rotate}")));
        for script in scripts {
            assert!(!run_script(&script).contains("rotated"), "{script}");
            assert_eq!(run_script(get_secret), secret, "{script}");
        }
        assert!(run_script(rotate).contains("rotated"));
        let keys = Vec::from_iter(run_script(get_secret).split_whitespace().map(String::from));
        assert!(keys.len() == 2 && keys[0] == secret.trim(), "{keys:?}");
    }
}

#[test]
fn rotates_a_key_in_files_and_again_after_the_restore_of_an_older_backup() {
    let mut recorded = RecordedCluster::start();
    let old_seeds = read_wrapped_seeds(&recorded, "backup");
    recorded.run_shell("cp authority/key-encryption.key retired.key");

    // Neither a replaced key nor a key on only one replica starts a rotation.
    recorded.run_shell("openssl rand -hex 32 > ledger-1/key-encryption.key");
    recorded
        .assert_failure(ROTATE, "ledger-1: field `key_encryption_key_file`: the secret does not");
    let (append_key, rotate) = find_block("With files", "sh").split_once("# ").unwrap();
    recorded.run_shell(&format!("cp retired.key ledger-1/key-encryption.key\n{append_key}"));
    recorded.run_shell("cp retired.key ledger-2/key-encryption.key");
    recorded.assert_failure(ROTATE, "ledger-2 has 1,");
    recorded.wait_for_status("ready", "differ in their key-encryption keys");
    let script = format!("{ROTATE} --operator-config backup-operator.toml");
    recorded.assert_failure(&script, "can only back up");

    recorded
        .run_shell(&format!("leafsign cluster init spec.toml --output-directory .\n# {rotate}"));
    let cluster = &recorded.fixture.cluster;
    assert!(!cluster.ledgers.iter().any(|node| has_any_seed(node, &old_seeds)));
    let node = cluster.get_ledger(2);
    node.kill();
    recorded.run_shell("cp retired.key ledger-2/key-encryption.key");
    node.start();
    assert_eq!(node.wait_for_exit().code(), Some(1));
    assert!(node.read_log().contains("was rotated to key-encryption key 2"));

    cluster.ledgers.iter().for_each(Node::kill);
    recorded.run_shell("leafsign cluster init spec.toml --output-directory .");
    for node in &cluster.ledgers {
        leafsign_testkit::cluster::copy_directory(
            &cluster.directory().join("backup-data"),
            &node.data_dir,
        );
        node.start();
    }
    recorded.run_shell("leafsign recover --restored --stores-intact --yes");
    wait_until("the restored seeds are wrapped again", || {
        (!cluster.ledgers.iter().any(|node| has_any_seed(node, &old_seeds))).then_some(())
    });
    recorded.assert_restored(1);
}

#[test]
#[should_panic(expected = "known issue: a retired key has rewritten the stores")]
fn known_issue_refuses_a_restore_with_only_a_retired_key() {
    let recorded = RecordedCluster::start();
    read_wrapped_seeds(&recorded, "backup");
    recorded.run_shell("cp authority/key-encryption.key retired.key");
    recorded.run_shell(find_block("With files", "sh"));
    let cluster = &recorded.fixture.cluster;
    cluster.ledgers.iter().for_each(Node::kill);
    recorded.run_shell("tee ledger-?/key-encryption.key < retired.key");
    for node in &cluster.ledgers {
        let backup_directory = cluster.directory().join("backup-data");
        leafsign_testkit::cluster::copy_directory(&backup_directory, &node.data_dir);
        node.start();
    }
    let error = recorded.fixture.find_error("leafsign recover --restored --stores-intact --yes");
    let error = error.expect("known issue: a retired key has rewritten the stores");
    assert!(error.contains("key-encryption key"), "{error}");
}

#[test]
fn stores_that_another_secret_has_written_are_not_called_lost() {
    let recorded = RecordedCluster::start();
    let cluster = &recorded.fixture.cluster;
    cluster.list_nodes().for_each(Node::kill);
    // An operator has kept only the newest line of the secret.
    recorded.run_shell("openssl rand -hex 32 | tee ledger-?/key-encryption.key");
    for node in cluster.list_nodes() {
        node.wipe_data();
        node.start();
    }
    let status = recorded.wait_for_status("", "another key-encryption key");
    assert!(!status.contains("--stores-lost") && !status.contains("bootstrap"), "{status}");
    recorded.assert_failure("leafsign cluster bootstrap --timeout 3", "key-encryption key");
}

#[test]
fn names_the_restrictions_of_the_systemd_unit_when_the_command_fails_in_one() {
    let fixture = Fixture::start("h5w4");
    let node = fixture.cluster.get_ledger(0);
    node.kill();
    let config = std::fs::read_to_string(&node.config_path).unwrap().replace(
        r#"key_encryption_key_file = "key-encryption.key""#,
        r#"key_encryption_key_command = ["false"]"#,
    );
    std::fs::write(&node.config_path, config).unwrap();
    let script = format!("INVOCATION_ID=1 leafsign ledger --config {:?}", node.config_path);
    fixture.assert_failure(&script, 1, "MemoryDenyWriteExecute");
}

#[test]
fn replica_replaces_damaged_data_without_asking_the_kms_again() {
    let builder = create_builder().ledger_toml("timing.checkpoint_interval_ms = 500");
    let mut recorded = RecordedCluster::start_with(builder);
    let node = recorded.fixture.cluster.get_ledger(0);
    node.wait_for_checkpoint();
    node.kill();
    // This command works only once.
    let config = std::fs::read_to_string(&node.config_path).unwrap().replace(
        r#"key_encryption_key_file = "key-encryption.key""#,
        r#"key_encryption_key_command = ["sh", "-c", "cat *.key.once && rm *.key.once"]"#,
    );
    std::fs::write(&node.config_path, config).unwrap();
    recorded.run_shell("mv ledger-0/key-encryption.key ledger-0/key-encryption.key.once");
    // Only the next comparison of the replicas' digests reveals this damage.
    let disk = OsFileSystem::open(&node.data_dir).unwrap();
    let mut checkpoint = read_checkpoint(&disk).unwrap().unwrap();
    let mut state = LedgerState::decode(&checkpoint.state, CLUSTER_VERSION).unwrap();
    state.header.covered_until_ms += 1;
    checkpoint.state = state.encode();
    write_checkpoint(&disk, Some(&checkpoint)).unwrap();
    drop(disk);

    node.start();
    wait_until("the replica restarts itself", || {
        node.read_log().contains("restarting to replace the damaged data").then_some(())
    });
    recorded.fixture.cluster.wait_until_ready();
    recorded.assert_nothing_lost();
}
