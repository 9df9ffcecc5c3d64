//! The runbooks of docs/operating/recovery.md, each after the failure that it is for.

use leafsign_protocol::admin::TeamSpec;
use leafsign_protocol::operator::MAX_CHUNK_LEN;
use leafsign_testkit::cluster::{Node, wait_until};

use crate::recovery_fixture::{ROLLED_BACK, RecordedCluster, Runbook};
use crate::signing_fixture::Fixture;

const LOST_DATA: &str = "A replica lost its data";
const LOST_MACHINE: &str = "A machine is lost";
const FULL_RESTART: &str = "Everything restarted";
const DISK_ROLLBACK: &str = "Disks were rolled back";
const BACKUP_RESTORE: &str = "Restore from a backup";
pub const EMPTY_STORE: &str = "A store was emptied";
pub const STORE_MOVE: &str = "Moving to other stores";
pub const LOST_STORES: &str = "The stores were lost too";
pub const SUSPECT_KEY: &str = "A key is suspect";

#[test]
fn covers_every_runbook() {
    let expected = [
        LOST_DATA,
        LOST_MACHINE,
        FULL_RESTART,
        EMPTY_STORE,
        STORE_MOVE,
        DISK_ROLLBACK,
        BACKUP_RESTORE,
        LOST_STORES,
        SUSPECT_KEY,
    ];
    assert_eq!(Runbook::list_titles(), expected);
}

#[test]
fn replica_rejoins_from_an_empty_an_old_and_a_corrupt_disk() {
    let mut recorded = RecordedCluster::start();
    recorded.fixture.cluster.get_ledger(1).copy_data("old");
    let damages: [fn(&Node); 3] = [Node::wipe_data, |node| node.restore_data("old"), corrupt_files];
    // Each replica is damaged in turn, so in the end all data has passed through a rejoin.
    for (slot, damage) in damages.into_iter().enumerate() {
        recorded.fixture.cluster.get_ledger(slot).kill();
        recorded.sign_round();
        let node = recorded.fixture.cluster.get_ledger(slot);
        damage(node);
        node.start();
        assert!(Runbook::open(LOST_DATA).run_step(&recorded, "").starts_with("ready"));
    }
    assert!(recorded.fixture.cluster.get_ledger(2).read_log().contains("damaged"));
    recorded.fixture.cluster.get_ledger(0).kill();
    recorded.assert_nothing_lost();
}

#[test]
fn replaces_a_machine_without_a_restart_and_refuses_the_old_one() {
    let mut recorded = RecordedCluster::start();
    let replace = "leafsign cluster replace spec.toml --node ledger-1";
    recorded.assert_failure(replace, "ledger-1 still answers");
    recorded.run_shell("cp -Rp ledger-1 old-machine");

    let cluster = &mut recorded.fixture.cluster;
    cluster.ledgers[1] = cluster.create_node("ledger-1");
    cluster.get_ledger(1).wipe_data();
    cluster.write_spec();
    recorded
        .assert_failure("leafsign cluster init spec.toml --output-directory .", "moves ledger-1");
    let mut runbook = Runbook::open(LOST_MACHINE);
    runbook.run_step(&recorded, "");
    recorded.sign_round();

    let cluster = &recorded.fixture.cluster;
    let mut old_machine = Node::new(cluster.binary(), cluster.directory(), "ledger-old", [0, 0]);
    old_machine.config_path = cluster.directory().join("old-machine/config.toml");
    old_machine.start();
    wait_until("the peers refuse the old certificate", || {
        old_machine.read_log().contains("CertificateRevoked").then_some(())
    });
    drop(old_machine);

    cluster.get_ledger(1).wipe_data();
    cluster.get_ledger(1).start();
    runbook.run_step(&recorded, "");
    // The new machine is now part of every majority.
    cluster.get_ledger(0).kill();
    recorded.assert_nothing_lost();
    let signer_log = recorded.fixture.cluster.get_signer(0).read_log();
    assert!(signer_log.contains("link has a new address"));
}

#[test]
fn resumes_by_itself_while_any_node_survives() {
    let mut recorded = RecordedCluster::start();
    let epoch = recorded.get_epoch();
    for (replica_count, signer_count) in [(2, 0), (2, 1), (2, 2), (3, 1)] {
        let cluster = &recorded.fixture.cluster;
        let nodes =
            || cluster.ledgers[..replica_count].iter().chain(&cluster.signers[..signer_count]);
        nodes().for_each(Node::kill);
        nodes().for_each(Node::start);
        recorded.run_shell("leafsign cluster status --wait");
        recorded.assert_resumed(epoch);
    }
}

#[test]
fn stays_sealed_after_a_full_restart_until_nothing_lost() {
    let mut recorded = RecordedCluster::start();
    recorded.sign_round();
    recorded.assert_failure("leafsign recover --nothing-lost", "not sealed");
    let epoch = recorded.get_epoch();
    let cluster = &recorded.fixture.cluster;
    cluster.list_nodes().for_each(Node::kill);
    recorded.assert_failure("leafsign cluster status", "no replica answers");
    assert!(recorded.run_shell("leafsign cluster status || true").starts_with("unavailable"));
    let output = recorded.run_shell("leafsign --json cluster status || true");
    let document: serde_json::Value = serde_json::from_str(&output).unwrap();
    assert_eq!(document["error"], "no replica answers");
    assert!(document["state"] == "unavailable" && document.get("code").is_some(), "{document}");
    cluster.list_nodes().filter(|node| node.name != "ledger-2").for_each(Node::start);
    recorded.wait_until_sealed("--nothing-lost");

    let status = recorded.run_shell("leafsign cluster status");
    let operator_path = cluster.get_operator_config_path();
    let command =
        format!("leafsign recover --operator-config {} --nothing-lost", operator_path.display());
    assert!(status.contains(&command) && status.contains("missing: ledger-2"), "{status}");
    // Only the killed processes have sessions, and a sealed ledger can confirm no figure.
    assert!(!status.contains("session open") && !status.contains("leased"), "{status}");
    assert!(status.contains("latest backup: unknown"), "{status}");
    recorded.assert_failure("leafsign cluster bootstrap", "already holds data");

    cluster.get_ledger(2).start();
    let output = Runbook::open(FULL_RESTART).run_step(&recorded, "");
    assert!(
        output.contains("were last written at") && output.contains("This run skips no leaf"),
        "{output}"
    );
    recorded.assert_resumed(epoch);
}

#[test]
fn nothing_lost_reports_its_success_with_an_empty_store() {
    let directory = tempfile::tempdir().unwrap();
    let recorded = RecordedCluster::start_with_directories(directory.path());
    let cluster = &recorded.fixture.cluster;
    cluster.list_nodes().for_each(Node::kill);
    recorded.run_shell(&format!("rm '{}'/0/*", directory.path().display()));
    cluster.list_nodes().for_each(Node::start);
    recorded.run_shell("leafsign recover --nothing-lost");
    cluster.wait_for_signers(&[cluster.get_signer(0)]);
    recorded.fixture.sign_on(0, "unsealed").unwrap();
}

#[test]
fn reports_no_rollback_while_the_only_current_replica_is_missing() {
    let mut recorded = RecordedCluster::start();
    let epoch = recorded.get_epoch();
    recorded.fixture.cluster.get_ledger(0).kill();
    recorded.sign_round();
    let cluster = &recorded.fixture.cluster;
    cluster.ledgers[1..].iter().for_each(Node::kill);
    cluster.get_ledger(1).wipe_data();
    cluster.ledgers[..2].iter().for_each(Node::start);
    recorded.wait_until_sealed("Missing replicas: ledger-2");
    recorded.assert_failure("leafsign recover --nothing-lost", "unknown whether any entry is lost");
    assert!(!cluster.get_ledger(0).read_log().contains(ROLLED_BACK));

    cluster.get_ledger(2).start();
    recorded.run_shell("leafsign cluster status --wait");
    recorded.assert_resumed(epoch);
}

#[test]
fn restore_suspends_teams_and_keeps_a_suspension_by_name() {
    let mut recorded = RecordedCluster::start();
    recorded.run_shell("leafsign team create builders --keys key; leafsign team create leaked; leafsign team suspend leaked");
    recorded.sign_round();
    recorded.fixture.cluster.ledgers.iter().for_each(|node| node.copy_data("old"));
    recorded.sign_round();
    RecordedCluster::restore_nodes(&recorded.fixture.cluster.ledgers, "old");
    recorded.assert_rolled_back();

    let restore = "leafsign recover --restored";
    recorded.assert_failure(restore, "pass --yes");
    recorded.assert_failure(
        &format!("{restore} --receipt-output spec.toml --yes"),
        "never overwritten",
    );
    let plan = recorded.run_shell(&format!("{restore} --dry-run"));
    assert!(plan.contains("were last written at") && plan.contains("SKIPPED"), "{plan}");
    recorded.wait_until_sealed(ROLLED_BACK);
    recorded.assert_failure("cat receipt-*.json", "No such file");

    let mut runbook = Runbook::open(DISK_ROLLBACK);
    runbook.run_step(&recorded, "");
    let Fixture { runtime, client, cluster, .. } = &recorded.fixture;
    cluster.wait_until_ready();
    let list_suspensions = || {
        ["builders", "leaked"]
            .map(|name| runtime.block_on(client.get_team(name)).unwrap().suspended)
    };
    assert_eq!(list_suspensions(), [true, true]);
    runbook.run_step(&recorded, "");
    assert_eq!(list_suspensions(), [false, true]);
    recorded.run_shell("leafsign team resume leaked");
    assert_eq!(list_suspensions(), [false, false]);
    recorded.assert_restored(2);

    recorded.run_shell("leafsign cluster receipt --output copy.json; cmp receipt-*.json copy.json");
    let report = recorded
        .run_shell("leafsign audit export --output log.jsonl; leafsign audit verify log.jsonl");
    assert!(
        report.contains("were not checked") && report.contains("recover --restored"),
        "{report}"
    );
}

#[test]
fn restores_an_incremental_backup_onto_new_machines() {
    let mut recorded = RecordedCluster::start();
    let mut runbook = Runbook::open(BACKUP_RESTORE);
    assert!(!recorded.fixture.get_status().backed_up);
    runbook.run_step(&recorded, "");
    assert!(recorded.fixture.get_status().backed_up);
    recorded.sign_round();
    let backup = "leafsign cluster backup --json --output-directory";
    let report: serde_json::Value =
        serde_json::from_str(&recorded.run_shell(&format!("{backup} backup"))).unwrap();
    let (copied_len, archive_len) = (report["copied_len"].as_u64(), report["archive_len"].as_u64());
    assert!(Some(0) < copied_len && copied_len < archive_len, "{report}");
    recorded.sign_round();
    recorded.run_shell(&format!("{backup} later-backup; cp -Rp later-backup later-copy"));
    recorded.assert_failure(&format!("{backup} ledger-0"), "use an empty directory");
    let restore = "leafsign cluster restore --backup";
    recorded.assert_failure(&format!("{restore} backup --data-dir spare"), "needs no restore");

    let cluster = &mut recorded.fixture.cluster;
    cluster.ledgers =
        ["ledger-0", "ledger-1", "ledger-2"].map(|name| cluster.create_node(name)).into();
    cluster.write_spec();
    cluster.run_command([
        "cluster",
        "init",
        "spec.toml",
        "--output-directory",
        ".",
        "--move-ledgers",
    ]);
    recorded.assert_failure(&format!("{restore} backup --data-dir data/ledger-2"), "not empty");
    let cluster = &recorded.fixture.cluster;
    cluster.ledgers.iter().for_each(Node::wipe_data);
    runbook.run_step(&recorded, "DATA_DIR=data/ledger-2");
    cluster.ledgers.iter().for_each(Node::start);
    recorded.wait_until_sealed("--restored");
    recorded.assert_failure("leafsign recover --nothing-lost --timeout 5", "");
    recorded.recover_restored();
    recorded.assert_restored(2);

    recorded.assert_failure(&format!("{backup} later-backup"), "use a new --output-directory");
    recorded.run_shell(&format!("diff -r later-backup later-copy; {backup} backup"));
}

#[test]
fn backs_up_and_copies_a_state_of_several_chunks() {
    let mut recorded = RecordedCluster::start();
    let fixture = &recorded.fixture;
    let create_team = async |index: usize| {
        let spec = TeamSpec { name: format!("{index:064}"), ..TeamSpec::default() };
        fixture.client.create_team(&spec).await.unwrap();
    };
    for start in (0..1500).step_by(50) {
        fixture
            .runtime
            .block_on(futures_util::future::join_all((start..start + 50).map(create_team)));
    }
    recorded.run_shell("leafsign cluster backup --output-directory backup");
    let cluster = &fixture.cluster;
    let checkpoint_len = recorded.run_shell("cat backup/checkpoint-* | wc -c");
    let checkpoint_len: u64 = checkpoint_len.trim().parse().unwrap();
    assert!(checkpoint_len > 3 * MAX_CHUNK_LEN as u64, "checkpoint_len {checkpoint_len}");

    cluster.ledgers.iter().for_each(Node::kill);
    cluster.ledgers.iter().for_each(Node::wipe_data);
    recorded.run_shell("leafsign cluster restore --backup backup --data-dir data/ledger-2");
    cluster.ledgers.iter().for_each(Node::start);
    recorded.wait_until_sealed("--restored");
    recorded.recover_restored();
    assert_eq!(fixture.runtime.block_on(fixture.client.list_teams()).unwrap().len(), 1500);
    recorded.assert_restored(1);
}

#[test]
fn continuous_backup_outlasts_its_source_replica() {
    let mut recorded = RecordedCluster::start();
    let args =
        ["cluster", "backup", "--output-directory", "backup", "--continuous", "--interval", "1"];
    let backup = recorded.fixture.cluster.spawn_command(args);
    for slot in 0..3 {
        recorded.fixture.cluster.get_ledger(slot).kill();
        recorded.sign_round();
        let now_ms = jiff::Timestamp::now().as_millisecond();
        let cluster = &recorded.fixture.cluster;
        wait_until("the backup is current", || {
            (cluster.get_cluster_status()["last_backup_time_ms"].as_i64()? > now_ms).then_some(())
        });
        cluster.get_ledger(slot).start();
        cluster.wait_until_ready();
    }
    assert!(backup.terminate().success());
    recorded.fixture.cluster.ledgers.iter().for_each(Node::kill);
    recorded.run_shell("leafsign cluster restore --backup backup --data-dir restored");
}

fn corrupt_files(node: &Node) {
    for entry in std::fs::read_dir(&node.data_dir).unwrap() {
        flip_middle_bit(&entry.unwrap().path());
    }
}

fn flip_middle_bit(path: &std::path::Path) {
    let mut bytes = std::fs::read(path).unwrap();
    let index = bytes.len() / 2;
    if let Some(byte) = bytes.get_mut(index) {
        *byte ^= 1;
    }
    std::fs::write(path, bytes).unwrap();
}
