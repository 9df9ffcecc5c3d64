//! What the status, a 503 and the commands say about the clocks and the stores.

use leafsign_testkit::cluster::{Node, expect_failure, wait_until};

use crate::recovery_fixture::{RecordedCluster, Runbook, list_directory_stores};
use crate::signing_fixture::create_builder;
use crate::witnesses::SteppedClock;

#[test]
fn status_and_503_name_a_step_of_all_clocks() {
    let mut recorded = RecordedCluster::start();
    let cluster = &recorded.fixture.cluster;
    let clock = SteppedClock::install(cluster, cluster.list_nodes());
    // The replicas still have the killed signers' last heartbeats, which must not count after the step.
    clock.set_offset("+30s");

    let expected = "stepped by +30 s";
    let status = recorded.wait_for_status("sealed", expected);
    assert!(!status.contains("restarted"), "{status}");
    wait_until("a 503 names the clock", || {
        let reply = recorded.fixture.post_message(0, "key", "round-0-0", b"round-0-0");
        (reply.status == 503 && String::from_utf8_lossy(&reply.body).contains(expected))
            .then_some(())
    });
    Runbook::open("Everything restarted").run_step(&recorded, "");
    recorded.fixture.cluster.wait_until_ready();
    recorded.assert_nothing_lost();
}

#[test]
fn advice_for_an_emptied_store_and_restarted_replicas_ends_the_wait() {
    let directory = tempfile::tempdir().unwrap();
    let mut recorded = RecordedCluster::start_with_directories(directory.path());
    let replicas = &recorded.fixture.cluster.ledgers;
    replicas.iter().for_each(Node::kill);
    std::fs::remove_dir_all(directory.path().join("0")).unwrap();
    replicas.iter().for_each(Node::start);
    let status = recorded.wait_for_status("sealed", "ledger-0 runs, but its head");
    assert!(!status.contains("Start") && !status.contains("by itself"), "{status}");
    recorded.run_shell("leafsign recover --nothing-lost; leafsign cluster refill-stores");
    recorded.run_shell("leafsign cluster status --wait");
    recorded.assert_nothing_lost();
}

#[test]
fn bootstrap_and_move_refuse_a_store_with_most_heads() {
    let directory = tempfile::tempdir().unwrap();
    let urls = list_directory_stores(directory.path());
    let expected = format!("{} holds most heads", urls[1]);
    let cluster = create_builder().reservation_stores(urls.clone()).create_files();
    for node in &cluster.ledgers {
        node.edit_config([("head_stores", vec![1, 0, 1].into())]);
        node.start();
    }
    let error = expect_failure(&mut cluster.create_command(["cluster", "bootstrap"]), 1);
    assert!(error.contains(&expected), "{error}");
    drop(cluster);

    let mut recorded = RecordedCluster::start();
    recorded.wait_for_status("ready", "warning: the ledger has a single reservation store");
    recorded.fixture.cluster.reservation_stores = urls;
    recorded.fixture.cluster.write_spec();
    let script = "sed '1i head_stores = [1, 0, 1]' spec.toml > uneven.toml; leafsign cluster move-stores uneven.toml";
    recorded.assert_failure(script, &expected);
    recorded.run_shell("leafsign cluster move-stores spec.toml");
    assert!(!recorded.wait_for_status("ready", "").contains("single reservation store"));
}
