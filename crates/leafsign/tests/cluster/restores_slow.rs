//! Restores whose data reaches the other replicas slowly.

use leafsign_testkit::cluster::{ClusterBuilder, Node, wait_until};
use leafsign_testkit::faults::network::Network;

use crate::backups_uploads::grow_archive;
use crate::recovery_fixture::list_directory_stores;
use crate::signing_fixture::{Fixture, create_builder};

const RECOVER: &str = "leafsign recover --restored --yes --replace-admin-tokens";

/// Restores a backup of 6 MB on one replica, and limits the loopback interface to 4 Mbit/s.
fn start_restored_cluster(builder: ClusterBuilder<'_>) -> (Fixture, Network) {
    let network = Network::enter_namespace();
    let options = "--params h10w2/h10w2 --hash sha256-192 --max-rate 10000";
    let fixture = Fixture::start_with_key(builder.signer_count(1), options);
    grow_archive(&fixture, 6);
    fixture.run_shell("leafsign cluster backup --output-directory backup");
    let cluster = &fixture.cluster;
    cluster.ledgers.iter().for_each(Node::kill);
    cluster.ledgers.iter().for_each(Node::wipe_data);
    let data_dir = &cluster.get_ledger(0).data_dir;
    fixture.run_shell(&format!("leafsign cluster restore --backup backup --data-dir {data_dir:?}"));
    cluster.ledgers.iter().for_each(Node::start);
    wait_until("the replicas hear each other", || {
        fixture.is_successful("leafsign recover --restored --dry-run").then_some(())
    });
    fixture.run_shell(
        "ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 4mbit burst 32k latency 100ms",
    );
    (fixture, network)
}

fn find_admin_token(output: &str) -> &str {
    output.split_whitespace().find(|word| word.starts_with("leafsign_")).expect(output)
}

fn check_admin_token(fixture: &Fixture, output: &str) {
    let token = find_admin_token(output);
    fixture.run_shell("tc qdisc del dev lo root");
    fixture.cluster.wait_until_ready();
    fixture.run_shell(&format!("LEAFSIGN_TOKEN={token} leafsign team list"));
}

#[test]
fn restore_waits_for_the_copies_until_its_timeout() {
    let (fixture, _network) = start_restored_cluster(create_builder());
    check_admin_token(&fixture, &fixture.run_shell(&format!("{RECOVER} --timeout 140")));
}

/// Returns whether a restore with `--timeout 15` has unsealed the ledger. Its copies take over 25 s.
fn restore_with_short_timeout() -> bool {
    let (fixture, _network) = start_restored_cluster(create_builder());
    let output = fixture.run_shell(&format!("{RECOVER} --timeout 15 2>&1 || true"));
    let is_unsealed = output.contains("The ledger is unsealed");
    assert!(is_unsealed || output.contains("has made no progress"), "{output}");
    println!("{output}");
    check_admin_token(&fixture, &output);
    is_unsealed
}

/// On this link the copies can stall for 15 s, which rightly ends the command. One that ignores their
/// progress ends on every cluster.
#[test]
fn restore_outlasts_its_timeout_while_the_copies_advance() {
    const MAX_CLUSTER_COUNT: usize = 5;
    // Each thread has its own network namespace.
    let restore = |_| std::thread::spawn(restore_with_short_timeout).join().unwrap();
    assert!((0..MAX_CLUSTER_COUNT).any(restore), "all {MAX_CLUSTER_COUNT} restores timed out");
}

#[test]
fn restore_that_times_out_prints_its_admin_token() {
    let (fixture, _network) = start_restored_cluster(create_builder());
    let (cluster, command) = (&fixture.cluster, format!("{RECOVER} --timeout 15"));
    let (process, peers) =
        (cluster.spawn_command(command.split(' ').skip(1)), &cluster.ledgers[1..]);
    wait_until("a peer copies the archive", || {
        peers[0].read_log().contains("copying the archive").then_some(())
    });
    peers.iter().for_each(Node::kill);
    wait_until("the command has stopped waiting", || process.get_exit_status());
    let error = process.read_log();
    assert!(error.contains("has made no progress"), "{error}");
    peers.iter().for_each(Node::start);
    check_admin_token(&fixture, &error);
}

#[test]
fn restore_finishes_with_any_two_stores_of_three() {
    let directory = tempfile::tempdir().unwrap();
    let builder = create_builder().reservation_stores(list_directory_stores(directory.path()));
    let (fixture, _network) = start_restored_cluster(builder);
    // It has the head of the only replica with a log.
    let store = directory.path().join("0");
    wait_until("a file replaces the store's directory", || {
        std::fs::remove_dir_all(&store).and_then(|()| std::fs::write(&store, "")).ok()
    });
    let output = fixture.run_shell(&format!("{RECOVER} --stores-intact --timeout 140"));
    let token = find_admin_token(&output);
    fixture.run_shell(&format!("LEAFSIGN_TOKEN={token} leafsign team create restored"));
}
