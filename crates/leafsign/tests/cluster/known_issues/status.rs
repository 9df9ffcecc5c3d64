//! Advice of `cluster status` that names a false cause.

use std::time::{Duration, Instant};

use leafsign_testkit::cluster::Node;

use crate::recovery_fixture::{RecordedCluster, list_directory_stores};

#[test]
#[should_panic(expected = "known issue: the status does not name the restore")]
fn known_issue_status_names_the_restore_of_data_from_before_a_store_replacement() {
    let [old_parent, new_parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let recorded = RecordedCluster::start_with_directories(old_parent.path());
    let cluster = &recorded.fixture.cluster;
    recorded.run_shell("leafsign cluster backup --output-directory backup");
    cluster.ledgers.iter().for_each(Node::kill);
    recorded.run_shell(&format!("cd {:?}; rm -r 0 1 2; touch 0 1 2", old_parent.path()));
    for ledger in &cluster.ledgers {
        ledger
            .edit_config([("reservation_stores", list_directory_stores(new_parent.path()).into())]);
        ledger.start();
    }
    recorded.run_shell("leafsign cluster refill-stores --stores-lost");

    cluster.ledgers.iter().for_each(Node::kill);
    for ledger in &cluster.ledgers {
        ledger.wipe_data();
        let data_dir = &ledger.data_dir;
        recorded.run_shell(&format!(
            "leafsign cluster restore --backup backup --data-dir {data_dir:?}"
        ));
    }
    cluster.ledgers.iter().for_each(Node::start);
    let deadline = Instant::now() + Duration::from_secs(15);
    let names_restore =
        || cluster.get_cluster_status()["advice"].to_string().contains("--restored");
    while !names_restore() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(500));
    }
    let has_advice = names_restore();
    recorded.run_shell("leafsign recover --restored --yes");
    assert!(has_advice, "known issue: the status does not name the restore");
}
