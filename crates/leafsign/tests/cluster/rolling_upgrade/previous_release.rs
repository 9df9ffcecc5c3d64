//! The rolling upgrade from the real binaries of releases 0.4.0 and 0.5.0, a return to them, and restores of their data.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use leafsign_bench::check::LeafChecker;
use leafsign_client::{Client, Signature};
use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_protocol::admin::{KeyUpdate, TeamSpec};
use leafsign_testkit::cluster::{
    Cluster, ClusterBuilder, Node, expect_failure, get_previous_binary, get_release_0_5_binary,
    wait_until,
};
use parking_lot::Mutex;

use super::list_cluster_versions;
use crate::signing_fixture::Fixture;

const LOAD_THREAD_COUNT: usize = 4;
/// The load's progress between two restarts, and the size of a batch.
const ROUND_SIGNATURE_COUNT: usize = 50;

/// Every signature that the key has returned, with its request ID, which is also its message.
type Signatures = Mutex<Vec<(String, Signature)>>;

struct Release {
    binary: PathBuf,
    cluster_version: u32,
}

impl Release {
    fn get_0_4() -> Self {
        Self { binary: get_previous_binary(), cluster_version: 4 }
    }

    fn get_0_5() -> Self {
        Self { binary: get_release_0_5_binary(), cluster_version: 5 }
    }
}

/// Defines a test for each release that upgrades by a rolling restart, which calls `check` with it.
macro_rules! test_previous_releases {
    ($check:ident) => {
        mod $check {
            #[test]
            #[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
            fn release_0_4() {
                super::$check(&super::Release::get_0_4());
            }

            #[test]
            #[ignore = "needs release 0.5.0: run .ci/run, or set LEAFSIGN_RELEASE_0_5_BINARY"]
            fn release_0_5() {
                super::$check(&super::Release::get_0_5());
            }
        }
    };
}

/// Ends the load when the test's thread leaves its scope, also by a panic.
struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

test_previous_releases!(upgrades_under_load_without_a_failure_and_restores_the_old_data);
fn upgrades_under_load_without_a_failure_and_restores_the_old_data(previous: &Release) {
    let (mut fixture, signatures) = (start_previous_release(previous, ""), Signatures::default());
    let cluster = &fixture.cluster;
    let kept_signatures = sign_round(&fixture, &signatures, "kept");
    cluster.run_command("cluster backup --output-directory backup".split(' '));
    cluster.signers.iter().chain(&cluster.ledgers).for_each(|node| node.copy_data("previous"));
    cluster.wait_until_ready();

    fixture.cluster.set_binary(get_current_binary());
    upgrade_under_load(&fixture, &signatures);
    for node in fixture.cluster.list_nodes() {
        assert!(!node.read_log().contains("ignoring a frame"), "{} got a new message", node.name);
    }
    assert_retries_unchanged(&fixture, &signatures);

    // The stores now stop release 0.4.0, whatever its operator answers. Release 0.5.0 reads their
    // ceilings, so it can restore.
    fixture.cluster.set_binary(&previous.binary);
    restart_all_nodes(&fixture.cluster, |node| node.restore_data("previous"));
    let expect_refusal = |answer: &str| {
        let arguments = format!("recover --timeout 3 {answer}");
        expect_failure(&mut fixture.cluster.create_command(arguments.split(' ')), 1);
    };
    expect_refusal("--nothing-lost");
    if previous.cluster_version == 4 {
        expect_refusal("--restored --stores-intact --yes");
    } else {
        fixture.cluster.run_command(["recover", "--restored", "--yes"]);
        fixture.cluster.wait_until_ready();
        sign_round(&fixture, &signatures, "previous");
    }

    fixture.cluster.set_binary(get_current_binary());
    let cluster = &fixture.cluster;
    let restore_backup = |node: &Node| {
        node.wipe_data();
        if node.name == "ledger-1" {
            cluster
                .run_command("cluster restore --backup backup --data-dir data/ledger-1".split(' '));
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

test_previous_releases!(returns_under_load_until_the_version_rises);
fn returns_under_load_until_the_version_rises(previous: &Release) {
    // The old build must also read the checkpoints that this one saves.
    let mut fixture = start_previous_release(previous, "timing.checkpoint_interval_ms = 300");
    let signatures = Signatures::default();
    for binary in [get_current_binary(), &previous.binary] {
        fixture.cluster.set_binary(binary);
        let cluster = &fixture.cluster;
        restart_nodes_under_load(&fixture, &signatures, cluster.list_nodes().skip(1), || {
            // An upgraded replica leads at least once.
            while binary == get_current_binary() && cluster.wait_for_leader() == 0 {
                restart_on_previous_release(previous, cluster.get_ledger(0));
                cluster.wait_until_ready();
            }
            cluster.ledgers.iter().for_each(Node::wait_for_checkpoint);
        });
        assert_eq!(list_cluster_versions(cluster), [previous.cluster_version; 3]);
    }
    assert_retries_unchanged(&fixture, &signatures);
    fixture.cluster.ledgers.iter().for_each(assert_no_damage);
    fixture.cluster.run_command("cluster backup --output-directory backup".split(' '));
    fixture.cluster.run_command("cluster verify-backup --backup backup".split(' '));
}

test_previous_releases!(partly_upgraded_cluster_resumes_after_a_crash_of_all_replicas);
fn partly_upgraded_cluster_resumes_after_a_crash_of_all_replicas(previous: &Release) {
    let (mut fixture, signatures) = (start_previous_release(previous, ""), Signatures::default());
    for upgraded_count in 1..=2 {
        fixture.cluster.set_binary(get_current_binary());
        let cluster = &fixture.cluster;
        restart_node(cluster, cluster.get_ledger(upgraded_count - 1));
        sign_round(&fixture, &signatures, &format!("upgraded-{upgraded_count}"));
        cluster.ledgers.iter().for_each(Node::kill);
        cluster.ledgers[..upgraded_count].iter().for_each(Node::start);
        cluster.ledgers[upgraded_count..]
            .iter()
            .for_each(|node| start_previous_replica(previous, node));
        cluster.wait_until_ready();
        assert_retries_unchanged(&fixture, &signatures);
    }
}

test_previous_releases!(return_just_after_the_version_rises_is_refused_and_keeps_the_data);
fn return_just_after_the_version_rises_is_refused_and_keeps_the_data(previous: &Release) {
    // Only the log may name the new version, so no checkpoint is due during the test.
    let mut fixture = start_previous_release(previous, "timing.checkpoint_interval_ms = 600000");
    let signatures = Signatures::default();
    fixture.cluster.set_binary(get_current_binary());
    upgrade_under_load(&fixture, &signatures);

    let ledgers = &fixture.cluster.ledgers;
    ledgers.iter().for_each(Node::kill);
    // The manifest gets its new version only with the first commit record after the rise.
    let errors = Vec::from_iter(ledgers.iter().map(|node| {
        let manifest = std::fs::read(node.data_dir.join("log-manifest")).unwrap();
        if manifest.starts_with(b"leafsign\x02") { MANIFEST_ERROR } else { STATE_ERROR }
    }));
    ledgers.iter().for_each(|node| start_previous_replica(previous, node));
    ledgers
        .iter()
        .zip(errors)
        .for_each(|(node, error)| assert_exits_with_version_error(node, error));

    ledgers.iter().for_each(Node::start);
    fixture.cluster.wait_until_ready();
    assert_retries_unchanged(&fixture, &signatures);
    ledgers.iter().for_each(assert_no_damage);
}

test_previous_releases!(old_replica_refuses_the_new_checkpoint_and_a_catch_up);
fn old_replica_refuses_the_new_checkpoint_and_a_catch_up(previous: &Release) {
    let (fixture, signatures) = upgrade_replicas(previous);
    let cluster = &fixture.cluster;
    cluster.ledgers.iter().for_each(Node::wait_for_checkpoint);
    cluster.ledgers.iter().for_each(|node| restart_node(cluster, node));
    let node = cluster.get_ledger(2);
    node.kill();
    let keep_data = |_: &Node| {};
    for (replace_data, expected) in [
        (keep_data as fn(&Node), MANIFEST_ERROR),
        (keep_checkpoint_beside_previous_log, STATE_ERROR),
        (Node::wipe_data, STATE_ERROR),
        (|node: &Node| node.restore_data("previous"), STATE_ERROR),
    ] {
        replace_data(node);
        start_previous_replica(previous, node);
        assert_exits_with_version_error(node, expected);
    }

    node.start();
    cluster.wait_until_ready();
    assert_retries_unchanged(&fixture, &signatures);
    cluster.ledgers.iter().for_each(assert_no_damage);
}

test_previous_releases!(old_signers_and_commands_outlast_the_upgrade_of_the_replicas);
fn old_signers_and_commands_outlast_the_upgrade_of_the_replicas(previous: &Release) {
    let (mut fixture, signatures) = upgrade_replicas(previous);
    assert_retries_unchanged(&fixture, &signatures);
    fixture.cluster.set_binary(&previous.binary);
    fixture.write_file("file", "content");
    let path = fixture.get_path("file");
    for command in [
        "key create later --params h5w2/h5w2",
        "team create boot --key later",
        "token create boot",
        &format!("sign --key later {}", path.display()),
        "key list",
        "audit export --output audit.jsonl",
        "audit verify audit.jsonl",
        "cluster status --wait",
    ] {
        fixture.cluster.run_command(command.split(' '));
    }
    // It could neither parse nor verify the new formats.
    let error = expect_failure(
        &mut fixture.cluster.create_command("cluster backup --output-directory old".split(' ')),
        1,
    );
    let expected = format!("cluster version {CLUSTER_VERSION}");
    assert!(error.contains(&expected) && !error.contains("damaged"), "{error}");
}

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn old_signers_refuse_what_lacks_an_approval() {
    let previous = &Release::get_0_4();
    let (fixture, _) = upgrade_replicas(previous);
    let cluster = &fixture.cluster;
    restart_node(cluster, cluster.get_signer(1));
    let update = KeyUpdate { required_approvals: Some(1), ..KeyUpdate::default() };
    fixture.runtime.block_on(cluster.create_client_for(1).update_key("key", &update)).unwrap();
    let approver =
        fixture.run_shell("leafsign cluster admin-token create --role approver --owner alice");
    let old_client = cluster.create_client_for(0);
    fixture.runtime.block_on(async {
        let error = old_client.list_tokens("admin").await.unwrap_err().to_string();
        assert!(error.contains("upgrade the signer"), "{error}");
        old_client.with_token(&approver).unwrap().get_key("key").await.unwrap();
        let spec =
            TeamSpec { name: "boot".into(), keys: vec!["key".into()], ..TeamSpec::default() };
        let error = old_client.create_team(&spec).await.unwrap_err().to_string();
        assert!(error.contains("awaits approval"), "{error}");
    });
    assert_eq!(fixture.post_message(0, "key", "id", b"a").get_error(), (403, "forbidden".into()));
    assert_eq!(
        fixture.post_message(1, "key", "id", b"a").get_error(),
        (409, "approval_pending".into())
    );
}

test_previous_releases!(upgraded_signers_and_commands_work_before_any_replica_is_upgraded);
fn upgraded_signers_and_commands_work_before_any_replica_is_upgraded(previous: &Release) {
    let mut fixture = start_previous_release(previous, "");
    fixture.cluster.set_binary(get_current_binary());
    fixture.cluster.signers.iter().for_each(|signer| restart_node(&fixture.cluster, signer));
    // The client names the public key that the first reply has shown.
    for request_id in ["first", "second"] {
        sign_request(&fixture, &fixture.client, request_id);
    }
    fixture.run_shell(
        "leafsign key create later --params h5w2/h5w2; leafsign team create boot --key later
        leafsign token create boot; leafsign key list; leafsign cluster status --wait
        leafsign cluster backup --output-directory backup; leafsign cluster verify-backup --backup backup",
    );
}

fn get_current_binary() -> &'static Path {
    Path::new(env!("CARGO_BIN_EXE_leafsign"))
}

/// Starts a cluster of the previous release that has the key `key`.
fn start_previous_release(previous: &Release, ledger_toml: &str) -> Fixture {
    let builder = ClusterBuilder::new(&previous.binary).signer_toml("threads = 1");
    let fixture = Fixture::new(builder.ledger_toml(ledger_toml).start());
    fixture.cluster.run_command("key create key --params h10w2/h10w2 --max-rate 10000".split(' '));
    fixture
}

fn start_previous_replica(previous: &Release, node: &Node) {
    let mut command = Command::new(&previous.binary);
    node.spawn(command.args(["ledger", "--config"]).arg(&node.config_path));
}

fn restart_on_previous_release(previous: &Release, node: &Node) {
    assert!(node.terminate().success(), "{} did not exit cleanly", node.name);
    start_previous_replica(previous, node);
}

/// Upgrades only the replicas, whose earlier disks it copies to `previous`.
fn upgrade_replicas(previous: &Release) -> (Fixture, Signatures) {
    let mut fixture = start_previous_release(previous, "timing.checkpoint_interval_ms = 1000");
    let signatures = Signatures::default();
    sign_round(&fixture, &signatures, "copied");
    fixture.cluster.ledgers.iter().for_each(|node| node.copy_data("previous"));
    fixture.cluster.wait_until_ready();
    sign_round(&fixture, &signatures, "before");
    fixture.cluster.upgrade_replicas(get_current_binary());
    wait_for_current_version(&fixture.cluster);
    sign_round(&fixture, &signatures, "after");
    (fixture, signatures)
}

fn wait_for_current_version(cluster: &Cluster) {
    wait_until("the cluster version rises", || {
        (list_cluster_versions(cluster) == [CLUSTER_VERSION; 3]).then_some(())
    });
}

/// Follows the manual: replicas first, one at a time, and then the signers.
fn upgrade_under_load(fixture: &Fixture, signatures: &Signatures) {
    let cluster = &fixture.cluster;
    // Each build leads the other: the leader is the second to restart.
    let leader = cluster.wait_for_leader();
    let replicas = [leader + 1, leader, leader + 2].map(|slot| cluster.get_ledger(slot % 3));
    let nodes = replicas.into_iter().chain(&cluster.signers);
    restart_nodes_under_load(fixture, signatures, nodes, || wait_for_current_version(cluster));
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

/// The older build can open that log, and so reaches the checkpoint.
fn keep_checkpoint_beside_previous_log(node: &Node) {
    let path = node.data_dir.join("checkpoint");
    let checkpoint = std::fs::read(&path).unwrap();
    node.restore_data("previous");
    std::fs::write(path, checkpoint).unwrap();
}

/// A log of cluster version 6 has a manifest that the older build refuses before it reads the state.
const MANIFEST_ERROR: &str = "log-manifest has format version 2, but this build reads version 1";
const STATE_ERROR: &str = "but this build supports up to";

fn assert_exits_with_version_error(node: &Node, expected: &str) {
    let status = wait_until("the older build exits", || {
        assert_no_damage(node);
        node.get_exit_status()
    });
    assert_no_damage(node);
    assert_eq!(status.code(), Some(1));
    let log = node.read_log();
    assert!(log.lines().last().unwrap().contains(expected), "{log}");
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

/// Restarts `nodes` one at a time, and then calls `finish`. No request may fail meanwhile.
fn restart_nodes_under_load<'a>(
    fixture: &Fixture,
    signatures: &Signatures,
    nodes: impl Iterator<Item = &'a Node>,
    finish: impl FnOnce(),
) {
    let prefix = &format!("load-{}", signatures.lock().len());
    let (cluster, is_stopped) = (&fixture.cluster, &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(is_stopped);
        let run_load = |thread_index: usize| {
            let client = cluster.create_client();
            for index in (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
                let request_id = format!("{prefix}-{thread_index}-{index}");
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
        for node in nodes {
            wait_for_load();
            restart_node(cluster, node);
        }
        finish();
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
