//! Recoveries that do not finish, or report the wrong outcome.

use leafsign_testkit::cluster::Node;

use crate::recovery_fixture::RecordedCluster;

#[test]
#[should_panic(expected = "known issue: a restore needs the store of its coordinator's head")]
fn known_issue_restore_finishes_with_any_two_stores_of_three() {
    let directory = tempfile::tempdir().unwrap();
    let recorded = RecordedCluster::start_with_directories(directory.path());
    let cluster = &recorded.fixture.cluster;
    recorded.run_shell("leafsign cluster backup --output-directory backup");
    cluster.ledgers.iter().for_each(Node::kill);
    cluster.ledgers.iter().for_each(Node::wipe_data);
    let store = directory.path().join("0");
    std::fs::rename(&store, directory.path().join("offline")).unwrap();
    std::fs::write(store, "").unwrap();
    recorded.run_shell("env -u LEAFSIGN_OPERATOR_CONFIG leafsign cluster restore --backup backup --data-dir data/ledger-0");
    cluster.ledgers.iter().for_each(Node::start);
    recorded.wait_for_status("sealed", "");
    let error = recorded
        .fixture
        .find_error("leafsign recover --restored --stores-intact --yes --timeout 10");
    assert!(
        error.is_none(),
        "known issue: a restore needs the store of its coordinator's head: {error:?}"
    );
}
