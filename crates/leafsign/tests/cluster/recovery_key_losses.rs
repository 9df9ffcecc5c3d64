//! No recovery costs a key more than it must, or costs a whole key without naming it first.

use std::path::Path;

use leafsign_testkit::cluster::Node;
use leafsign_testkit::s3::StoreFault;

use crate::recovery_fixture::{RecordedCluster, list_directory_stores};
use crate::recovery_stores::Stores;

const RESTORED: &str = "leafsign recover --restored --yes";
const REFILL: &str = "leafsign cluster refill-stores";

#[test]
fn refused_requests_raise_no_ceiling() {
    let recorded = RecordedCluster::start();
    recorded.run_shell(
        "leafsign key create small --params h10w4; leafsign team create ci --key small --leaf-quota 5
        leafsign token create ci > token; mkdir dist; for index in $(seq 1000); do echo $index > dist/$index; done",
    );
    recorded.assert_failure(
        "LEAFSIGN_TOKEN=$(cat token) leafsign sign --key small dist/*",
        "995 of 1000 files are unsigned",
    );
    let cluster = &recorded.fixture.cluster;
    cluster.ledgers[..2].iter().for_each(Node::kill);
    cluster.ledgers[..2].iter().for_each(Node::start);
    cluster.wait_until_ready();
    let key = recorded.fixture.run_json("key status small");
    assert_eq!((key["spent"].as_u64(), key["skipped"].as_u64()), (Some(5), Some(0)));

    // A restore skips up to the ceiling, which is at most 1/256 of the key above the spent leaves.
    cluster.list_nodes().for_each(Node::kill);
    cluster.list_nodes().for_each(Node::start);
    recorded.run_shell(&format!("{RESTORED} --stores-intact"));
    cluster.wait_until_ready();
    let key = recorded.fixture.run_json("key status small");
    assert!(key["skipped"].as_u64().unwrap() <= 1024 / 256, "{key}");
}

#[test]
fn restore_names_each_key_that_the_data_lacks() {
    let mut recorded = RecordedCluster::start();
    recorded.copy_all_data("old");
    recorded.run_shell(
        "leafsign key create used --params h10w4; echo a > a; leafsign sign --key used a
        leafsign key create unused --params h5w4",
    );
    recorded.restore_all_nodes("old");
    recorded.assert_rolled_back();
    let plan = recorded.run_shell("leafsign recover --restored --dry-run");
    assert!(plan.contains("Key unused can never") && plan.contains("Key used can never"), "{plan}");
    for options in ["", "--accept-key-loss used", "--accept-key-loss key,unused"] {
        recorded.assert_failure(&format!("{RESTORED} {options}"), "--accept-key-loss unused,used");
    }
    recorded.assert_failure("cat receipt-*.json", "No such file");
    recorded.run_shell(&format!("{RESTORED} --accept-key-loss used,unused"));
    recorded.assert_restored(1);

    // An accepted loss is not asked for again.
    recorded.copy_all_data("restored");
    recorded.sign_round();
    recorded.restore_all_nodes("restored");
    recorded.run_shell(RESTORED);
}

#[test]
fn two_emptied_stores_cost_no_leaf_while_a_process_survives() {
    let directory = tempfile::tempdir().unwrap();
    let mut recorded = RecordedCluster::start_with_directories(directory.path());
    recorded.run_shell("leafsign key create unused --params h5w4");
    for restarts_replicas in [false, true] {
        empty_two_stores(&recorded, directory.path());
        if restarts_replicas {
            recorded.fixture.cluster.ledgers.iter().for_each(Node::kill);
            recorded.fixture.cluster.ledgers.iter().for_each(Node::start);
            assert_refill_advised(&recorded, directory.path());
        }
        recorded.assert_failure(REFILL, "--stores-lost");
        assert_eq!(recorded.fixture.post_message(0, "key", "empty", b"empty").status, 503);
        recorded.run_shell(&format!("{REFILL} --stores-lost; leafsign cluster status --wait"));
        recorded.fixture.cluster.wait_until_ready();
        recorded.assert_nothing_lost();
        assert_eq!(recorded.fixture.run_json("key status unused")["remaining"], 32);
    }
}

#[test]
fn stores_that_are_gone_are_replaced_without_a_skip_while_a_signer_survives() {
    let (stores, directory) = (Stores::start(3), tempfile::tempdir().unwrap());
    let mut recorded = stores.start_cluster();
    stores.proxies[1..].iter().for_each(|proxy| proxy.set_fault(StoreFault::Unreachable));
    let cluster = &mut recorded.fixture.cluster;
    cluster.reservation_stores = list_directory_stores(directory.path());
    cluster.write_spec();
    cluster.run_command("cluster init spec.toml --output-directory .".split(' '));
    cluster.ledgers.iter().for_each(Node::restart);
    recorded.run_shell(&format!("{REFILL} --stores-lost; leafsign cluster status --wait"));
    recorded.fixture.cluster.wait_until_ready();
    recorded.assert_nothing_lost();
}

#[test]
fn skip_by_time_names_each_key_that_it_exhausts() {
    let directory = tempfile::tempdir().unwrap();
    let mut recorded = RecordedCluster::start_with_directories(directory.path());
    recorded.run_shell("leafsign key create unused --params h5w4");
    recorded.sign_round();
    empty_two_stores(&recorded, directory.path());
    recorded.fixture.cluster.list_nodes().for_each(Node::kill);
    recorded.fixture.cluster.list_nodes().for_each(Node::start);
    recorded.assert_failure(&format!("{REFILL} --stores-lost"), "every process has restarted");

    let restore = format!("{RESTORED} --stores-lost --no-earlier-restore");
    recorded.assert_failure(&restore, "Key unused can never sign again: the skip exhausts it");
    recorded.assert_failure(&restore, "--accept-key-loss unused");
    recorded.run_shell(&format!("{restore} --accept-key-loss unused"));
    recorded.assert_restored(2);
    assert_eq!(recorded.fixture.run_json("key status unused")["remaining"], 0);
}

/// Empties stores 1 and 2 in `parent`.
fn empty_two_stores(recorded: &RecordedCluster, parent: &Path) {
    recorded.run_shell(&format!("rm '{}'/[12]/{{record,head-*}}", parent.display()));
    assert_refill_advised(recorded, parent);
}

/// Asserts that the advice names the cheapest command, and does not blame store 0 in `parent`.
#[track_caller]
fn assert_refill_advised(recorded: &RecordedCluster, parent: &Path) {
    let status = recorded.wait_for_status("sealed", "refill-stores");
    let (advice, _) = status.split_once("\n\n").unwrap();
    assert!(advice.contains("Do not restart") && advice.contains("--stores-lost"), "{status}");
    assert!(!advice.contains(&list_directory_stores(parent)[0]), "{status}");
}
