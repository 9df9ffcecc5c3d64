//! Upgrades from the real binaries of earlier releases, returns to them, and restores of their data.

use std::collections::BTreeSet;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use leafsign_bench::check::LeafChecker;
use leafsign_client::{Client, Signature};
use leafsign_ledger::state::{CLUSTER_VERSION, HEADS_VERSION};
use leafsign_testkit::cluster::{
    Cluster, ClusterBuilder, Node, Release, expect_failure, wait_until,
};
use parking_lot::Mutex;

use super::list_cluster_versions;
use crate::signing_fixture::Fixture;

const LOAD_THREAD_COUNT: usize = 4;
/// The load's progress between two restarts, and the size of a batch.
const ROUND_SIGNATURE_COUNT: usize = 50;

/// Every signature that the key has returned, with its request ID, which is also its message.
type Signatures = Mutex<Vec<(String, Signature)>>;

/// Ends the load when the test's thread leaves its scope, also by a panic.
struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn upgrades_0_2_under_load_without_a_failure_and_restores_its_data() {
    check_upgrade_and_restores(Release::V0_2);
}

#[test]
fn upgrades_0_3_under_load_without_a_failure_and_restores_its_data() {
    check_upgrade_and_restores(Release::V0_3);
}

#[test]
fn return_to_0_2_just_after_the_version_rises_keeps_the_data() {
    check_return_after_version_rises(Release::V0_2);
}

#[test]
fn return_to_0_3_just_after_the_version_rises_keeps_the_data() {
    check_return_after_version_rises(Release::V0_3);
}

#[test]
fn replica_of_0_3_that_needs_a_catch_up_exits_with_the_version_error() {
    let mut fixture = upgrade_and_sign();
    fixture.cluster.ledgers.iter().for_each(|node| restart_node(&fixture.cluster, node));
    fixture.cluster.set_binary(&Release::V0_3.get_binary());
    let node = fixture.cluster.get_ledger(2);
    node.kill();
    for replace_data in [Node::wipe_data, |node: &Node| node.restore_data("previous")] {
        replace_data(node);
        node.start();
        assert_exits_with_version_error(node);
    }

    fixture.cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    fixture.cluster.get_ledger(2).start();
    fixture.cluster.wait_until_ready();
    fixture.cluster.ledgers.iter().for_each(assert_no_damage);
}

#[test]
fn replica_of_0_3_coordinates_no_restore_beside_an_upgraded_one() {
    let (mut fixture, signatures) = (start_release(Release::V0_3, ""), Signatures::default());
    // Every commit then needs ledger-0, whose later entries prove the commit of the kept round.
    fixture.cluster.get_ledger(2).kill();
    let kept_signatures = sign_round(&fixture, &signatures, "kept");
    sign_round(&fixture, &signatures, "later");
    fixture.cluster.list_nodes().for_each(Node::kill);
    fixture.cluster.get_ledger(0).start();
    fixture.cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    let cluster = &fixture.cluster;
    cluster.ledgers[1..].iter().for_each(Node::wipe_data);
    cluster.ledgers[1..].iter().chain(&cluster.signers).for_each(Node::start);
    let arguments = ["recover", "--restored", "--stores-intact", "--yes"];
    let error = expect_failure(&mut cluster.create_command(arguments), 1);
    assert!(error.contains("restart ledger-0 on this release"), "{error}");

    cluster.ledgers[1..].iter().for_each(Node::kill);
    cluster.get_ledger(1).wipe_data();
    fixture.cluster.set_binary(&Release::V0_3.get_binary());
    fixture.cluster.get_ledger(1).start();
    fixture.cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    let cluster = &fixture.cluster;
    let error = expect_failure(&mut cluster.create_command(arguments), 1);
    assert!(error.contains("restart ledger-0 on this release"), "{error}");

    cluster.ledgers[..2].iter().for_each(Node::kill);
    cluster.ledgers.iter().for_each(Node::start);
    cluster.run_command(arguments);
    cluster.wait_until_ready();
    assert_eq!(sign_round(&fixture, &signatures, "kept"), kept_signatures);
}

#[test]
fn backup_by_0_3_fails_with_the_cluster_version() {
    let mut cluster = upgrade_and_sign().cluster;
    cluster.set_binary(&Release::V0_3.get_binary());
    let mut command = cluster.create_command("cluster backup --output-directory old".split(' '));
    let error = expect_failure(&mut command, 1);
    assert!(error.contains("cluster version 4") && !error.contains("damaged"), "{error}");
}

/// Upgrades replicas of 0.3.0, whose disks it copies to `previous`, and saves a checkpoint with records of version 4.
fn upgrade_and_sign() -> Fixture {
    let (mut fixture, signatures) = (start_release(Release::V0_3, ""), Signatures::default());
    sign_round(&fixture, &signatures, "copied");
    fixture.cluster.ledgers.iter().for_each(|node| node.copy_data("previous"));
    fixture.cluster.wait_until_ready();
    sign_round(&fixture, &signatures, "before");
    fixture.cluster.upgrade_replicas(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    wait_until("the cluster version rises", || {
        (list_cluster_versions(&fixture.cluster) == [CLUSTER_VERSION; 3]).then_some(())
    });
    sign_round(&fixture, &signatures, "after");
    fixture.cluster.run_command("cluster backup --output-directory backup".split(' '));
    fixture
}

#[test]
fn release_0_3_can_return_until_the_version_rises() {
    let (mut fixture, signatures) = (start_release(Release::V0_3, ""), Signatures::default());
    let binaries = [env!("CARGO_BIN_EXE_leafsign").into(), Release::V0_3.get_binary()];
    for (binary, step) in binaries.iter().zip(["upgrade", "return"]) {
        fixture.cluster.set_binary(binary);
        let cluster = &fixture.cluster;
        for node in cluster.list_nodes().skip(1) {
            restart_node(cluster, node);
            sign_round(&fixture, &signatures, &format!("{step}-{}", node.name));
        }
        assert_eq!(list_cluster_versions(cluster), [HEADS_VERSION; 3]);
    }
    assert_retries_unchanged(&fixture, &signatures);
    fixture.cluster.ledgers.iter().for_each(assert_no_damage);
}

#[test]
fn upgraded_signers_sign_for_an_expected_key_before_the_version_rises() {
    let mut fixture = start_release(Release::V0_3, "");
    fixture.cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    fixture.cluster.signers.iter().for_each(|signer| restart_node(&fixture.cluster, signer));
    // The client names the public key that the first reply has shown.
    for request_id in ["first", "second"] {
        sign_request(&fixture, &fixture.client, request_id);
    }
}

/// A snapshot can undo a signature that no store has seen. Only replicas of 0.2.0 take part in this one.
#[test]
#[should_panic(expected = "known issue: a majority of 0.2.0 signs without a store write")]
fn known_issue_partly_upgraded_cluster_signs_only_after_a_store_write() {
    let mut fixture = start_release(Release::V0_2, "");
    fixture.cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    let cluster = &fixture.cluster;
    let upgraded = cluster.get_ledger((cluster.wait_for_leader() + 1) % 3);
    restart_node(cluster, upgraded);
    upgraded.pause();
    let read_stores = || {
        let directories = cluster.reservation_stores.iter().map(|url| &url["file://".len()..]);
        let entries = directories.flat_map(|directory| std::fs::read_dir(directory).unwrap());
        BTreeSet::from_iter(entries.map(|entry| std::fs::read(entry.unwrap().path()).ok()))
    };
    // Most signatures overlap a background write of the record, for which they do not wait.
    for index in 0..1000 {
        let contents = read_stores();
        sign_request(&fixture, &fixture.client, &index.to_string());
        assert!(
            read_stores() != contents,
            "known issue: a majority of 0.2.0 signs without a store write"
        );
    }
}

fn check_return_after_version_rises(release: Release) {
    // Only the log may name the new version, so no checkpoint is due during the test.
    let mut fixture = start_release(release, "timing.checkpoint_interval_ms = 600000");
    let signatures = Signatures::default();
    fixture.cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    restart_nodes_under_load(&fixture, &signatures);

    fixture.cluster.set_binary(&release.get_binary());
    fixture.cluster.ledgers.iter().for_each(Node::kill);
    fixture.cluster.ledgers.iter().for_each(Node::start);
    fixture.cluster.ledgers.iter().for_each(assert_exits_with_version_error);

    fixture.cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    fixture.cluster.ledgers.iter().for_each(Node::start);
    fixture.cluster.wait_until_ready();
    assert_retries_unchanged(&fixture, &signatures);
    fixture.cluster.ledgers.iter().for_each(assert_no_damage);
}

fn check_upgrade_and_restores(release: Release) {
    let mut fixture = start_release(release, "");
    let signatures = Signatures::default();
    let cluster = &fixture.cluster;
    let kept_signatures = sign_round(&fixture, &signatures, "kept");
    // 0.2.0 answers a suspension once the stores hold a later mark, so no restore voids that round.
    for command in
        ["team create other", "team suspend other", "cluster backup --output-directory backup"]
    {
        cluster.run_command(command.split(' '));
    }
    cluster.signers.iter().chain(&cluster.ledgers).for_each(|node| node.copy_data("previous"));
    cluster.wait_until_ready();

    fixture.cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    restart_nodes_under_load(&fixture, &signatures);
    for node in fixture.cluster.list_nodes() {
        assert!(!node.read_log().contains("ignoring a frame"), "{} got a new message", node.name);
    }
    assert_retries_unchanged(&fixture, &signatures);

    if release == Release::V0_2 {
        // A release without heads must not sign again, whatever its operator answers.
        fixture.cluster.set_binary(&release.get_binary());
        restart_all_nodes(&fixture.cluster, |node| node.restore_data("previous"));
        for answer in ["--nothing-lost", "--restored --stores-intact --yes"] {
            let arguments = format!("recover --timeout 3 {answer}");
            expect_failure(&mut fixture.cluster.create_command(arguments.split(' ')), 1);
        }
    }

    fixture.cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    let cluster = &fixture.cluster;
    let restore_backup = |node: &Node| {
        node.wipe_data();
        if node.name == "ledger-1" {
            let directory = node.data_dir.to_str().unwrap();
            cluster.run_command([
                "cluster",
                "restore",
                "--backup",
                "backup",
                "--data-dir",
                directory,
            ]);
        }
    };
    let restore_disk: &dyn Fn(&Node) = &|node| node.restore_data("previous");
    for (source, replace_data) in [("disks", restore_disk), ("backup", &restore_backup)] {
        restart_all_nodes(cluster, replace_data);
        expect_failure(&mut cluster.create_command(["recover", "--nothing-lost"]), 1);
        cluster.run_command(["recover", "--restored", "--yes"]);
        cluster.wait_until_ready();
        assert_eq!(sign_round(&fixture, &signatures, "kept"), kept_signatures, "from the {source}");
        sign_round(&fixture, &signatures, source);
    }

    let (mut checker, public_key) = (LeafChecker::default(), fixture.get_public_key("key"));
    for (request_id, signature) in signatures.into_inner() {
        checker
            .observe_signature(&request_id, &public_key, request_id.as_bytes(), &signature.bytes)
            .unwrap();
    }
}

/// Starts a cluster of `release` that has the key `key`.
fn start_release(release: Release, ledger_toml: &str) -> Fixture {
    let builder = ClusterBuilder::new(release.get_binary()).signer_toml("threads = 1");
    let fixture = Fixture::new(builder.ledger_toml(ledger_toml).start());
    fixture.cluster.run_command("key create key --params h10w2/h10w2 --max-rate 10000".split(' '));
    fixture
}

fn assert_retries_unchanged(fixture: &Fixture, signatures: &Signatures) {
    for (request_id, expected) in signatures.lock().iter() {
        let retry = sign_request(fixture, &fixture.client, request_id);
        assert!(
            retry.replayed && retry.bytes == expected.bytes,
            "the retry of {request_id} differs"
        );
    }
    let status = fixture.get_status();
    assert_eq!((status.spent, status.skipped), (signatures.lock().len() as u64, 0));
}

fn assert_exits_with_version_error(node: &Node) {
    const SIGABRT: i32 = 6;
    let status = wait_until("the older build exits", || {
        assert_no_damage(node);
        node.get_exit_status()
    });
    assert_no_damage(node);
    // Release 0.3.0 sometimes aborts while it exits, after it has printed the error.
    assert!(status.code() == Some(1) || status.signal() == Some(SIGABRT), "{status}");
    assert!(node.read_log().contains("but this build supports up to"));
}

fn assert_no_damage(node: &Node) {
    let log = node.read_log();
    assert!(
        !log.contains("damaged") && !log.contains("inconsistent"),
        "{} reports damage",
        node.name
    );
}

fn restart_node(cluster: &Cluster, node: &Node) {
    assert!(node.terminate().success(), "{} did not exit cleanly", node.name);
    node.start();
    cluster.wait_until_ready();
}

/// Follows the manual: replicas first, one at a time, and then the signers.
fn restart_nodes_under_load(fixture: &Fixture, signatures: &Signatures) {
    let (cluster, is_stopped) = (&fixture.cluster, &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(is_stopped);
        let run_load = |thread_index: usize| {
            let client = cluster.create_client();
            for index in (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
                let request_id = format!("load-{thread_index}-{index}");
                let signature = sign_request(fixture, &client, &request_id);
                signatures.lock().push((request_id, signature));
            }
        };
        let threads: Vec<_> =
            (0..LOAD_THREAD_COUNT).map(|index| scope.spawn(move || run_load(index))).collect();
        let wait_for_load = || {
            let expected_count = signatures.lock().len() + ROUND_SIGNATURE_COUNT;
            wait_until("the load signs", || {
                assert!(!threads.iter().any(|thread| thread.is_finished()), "a request failed");
                (signatures.lock().len() >= expected_count).then_some(())
            });
        };
        // Each build leads the other: the leader is the second to restart.
        let leader = cluster.wait_for_leader();
        let replicas = [leader + 1, leader, leader + 2].map(|slot| cluster.get_ledger(slot % 3));
        for node in replicas.into_iter().chain(&cluster.signers) {
            wait_for_load();
            restart_node(cluster, node);
        }
        wait_until("the cluster version rises", || {
            (list_cluster_versions(cluster) == [CLUSTER_VERSION; 3]).then_some(())
        });
        wait_for_load();
    });
}

fn restart_all_nodes(cluster: &Cluster, replace_data: impl Fn(&Node)) {
    cluster.list_nodes().for_each(Node::kill);
    cluster.list_nodes().for_each(replace_data);
    cluster.list_nodes().for_each(Node::start);
}

fn sign_request(fixture: &Fixture, client: &Client, request_id: &str) -> Signature {
    let result = fixture.runtime.block_on(client.sign(
        "key",
        Some(request_id),
        request_id.to_owned().into_bytes(),
    ));
    result.unwrap_or_else(|error| panic!("request {request_id} failed: {error}"))
}

/// Returns the bytes of the round's signatures, and adds them to `signatures`.
fn sign_round(fixture: &Fixture, signatures: &Signatures, prefix: &str) -> Vec<Vec<u8>> {
    let round = fixture.sign_batch_on(0, prefix, ROUND_SIGNATURE_COUNT);
    let bytes = round.iter().map(|signature| signature.bytes.to_vec()).collect();
    signatures.lock().extend((0..).map(|index| format!("{prefix}-{index}")).zip(round));
    bytes
}
