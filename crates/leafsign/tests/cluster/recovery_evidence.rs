//! Which nodes and stores count as evidence of a lost history or a lost key.

use std::time::Duration;

use leafsign_testkit::cluster::{Node, wait_until};

use crate::recovery_fixture::{RecordedCluster, format_generation_command};
use crate::signing_fixture::create_builder;
use leafsign_testkit::cluster::ClusterBuilder;

/// Gives a signer the saved mark of a younger cluster from `builder`, and returns whether it serves.
fn serves_with_foreign_mark(builder: ClusterBuilder<'_>) -> bool {
    let cluster = create_builder().signer_count(1).start();
    let other_cluster = builder.signer_count(1).start();
    let (signer, other_signer) = (cluster.get_signer(0), other_cluster.get_signer(0));
    assert!(signer.terminate().success() && other_signer.terminate().success());
    let get_state_path = |node: &Node| node.data_dir.join("signer.state");
    std::fs::copy(get_state_path(other_signer), get_state_path(signer)).unwrap();
    let get_state = || cluster.get_cluster_status()["state"].take();
    wait_until("the old session is closed", || (get_state() == "degraded").then_some(()));
    signer.start();
    wait_until("the ledger is ready or sealed", || match get_state().as_str()? {
        "ready" => Some(true),
        "sealed" => Some(false),
        _ => None,
    })
}

#[test]
fn signer_ignores_the_mark_of_another_cluster() {
    assert!(serves_with_foreign_mark(create_builder()));
}

#[test]
fn status_reports_no_lost_store_majority_for_one_failed_store() {
    let directory = tempfile::tempdir().unwrap();
    let recorded = RecordedCluster::start_with_directories(directory.path());
    let ledgers = &recorded.fixture.cluster.ledgers;
    ledgers[1..].iter().for_each(|node| node.kill());
    recorded.run_shell(&format!("cd {:?}; mv 2 removed", directory.path()));
    ledgers[1].start();
    leafsign_testkit::cluster::wait_until("the status names the absent replica", || {
        let advice = recorded.fixture.cluster.get_cluster_status()["advice"].to_string();
        assert!(!advice.contains("a majority of the reservation stores"), "{advice}");
        advice.contains("Start or reconnect ledger-2").then_some(())
    });
}

#[test]
fn restore_without_a_replica_needs_its_name() {
    let mut recorded = RecordedCluster::start();
    recorded.copy_all_data("old");
    recorded.sign_round();
    let ledgers = &recorded.fixture.cluster.ledgers;
    ledgers[0].kill();
    // Both other heads must be ahead of their disks.
    recorded.sign_round();
    let ledgers = &recorded.fixture.cluster.ledgers;
    RecordedCluster::restore_nodes(&ledgers[1..], "old");
    recorded.wait_until_sealed("Missing replicas: ledger-0. Start or reconnect");
    let plan = recorded.run_shell("leafsign recover --restored --dry-run 2>&1");
    assert!(plan.contains("do not answer: ledger-0") && plan.contains("The latest log"), "{plan}");
    recorded.assert_failure("leafsign recover --restored --yes", "add --abandon-replica ledger-0");
    recorded.run_shell("leafsign recover --restored --yes --abandon-replica ledger-0");
    ledgers[0].start();
    recorded.assert_restored(1);
}

#[test]
fn resubmitted_key_creation_waits_for_the_records() {
    let directory = tempfile::tempdir().unwrap();
    let recorded = RecordedCluster::start_with_directories(directory.path());
    let cluster = &recorded.fixture.cluster;
    // The heads stay, so the ledger commits the key, but no majority of the records can hold it.
    recorded.run_shell(&format!("cd '{}' && rm 1/record* 2/record*", directory.path().display()));
    let creation = cluster.spawn_command(["key", "create", "new", "--params", "h10w4"]);
    wait_until("the key is committed", || {
        recorded.fixture.is_successful("leafsign key status new").then_some(())
    });
    for ledger in &cluster.ledgers {
        ledger.restart();
        cluster.wait_for_replicas();
    }
    std::thread::sleep(Duration::from_secs(2));
    assert!(creation.is_running(), "the creation ended: {}", creation.read_log());
    recorded.restart_all_nodes();
    recorded.run_shell(&format_generation_command(1));
    assert!(creation.wait_for_exit().success(), "{}", creation.read_log());
}

#[test]
fn refuses_a_generation_that_only_a_receipt_beside_the_operator_file_shows() {
    let directory = tempfile::tempdir().unwrap();
    let recorded = RecordedCluster::start_with_directories(directory.path());
    let cluster = &recorded.fixture.cluster;
    recorded.copy_all_data("old");
    let lose_everything = || {
        cluster.list_nodes().for_each(Node::kill);
        recorded.run_shell(&format!("rm '{}'/*/*", directory.path().display()));
        recorded.restore_all_nodes("old");
        recorded.wait_for_status("sealed", "");
    };
    lose_everything();
    for generation in [1, 2] {
        recorded.run_shell(&format_generation_command(generation));
        lose_everything();
        for used_generation in 1..=generation {
            recorded.assert_failure(&format_generation_command(used_generation), "receipt-");
        }
    }
}
