//! Moves to other stores.

use std::path::Path;

use crate::recovery_fixture::{RecordedCluster, list_directory_stores};

const MOVE: &str = "leafsign cluster move-stores spec.toml";

/// Starts a cluster whose spec, in the commands' directory, names three new stores in `parent`.
fn prepare_move(parent: &Path) -> RecordedCluster {
    let mut recorded = RecordedCluster::start();
    let cluster = &mut recorded.fixture.cluster;
    cluster.reservation_stores = list_directory_stores(parent);
    cluster.write_spec();
    let spec = std::fs::read(cluster.directory().join("spec.toml")).unwrap();
    recorded.fixture.write_file("spec.toml", spec);
    recorded
}

#[test]
#[should_panic(expected = "known issue: the refill uses the retired stores")]
fn known_issue_refill_works_between_a_move_and_its_rolling_restart() {
    let directory = tempfile::tempdir().unwrap();
    let recorded = prepare_move(directory.path());
    recorded.fixture.run_shell(MOVE);
    recorded.fixture.cluster.wait_until_ready();
    let replicas = &recorded.fixture.cluster.ledgers;
    replicas.iter().for_each(|node| node.pause());
    recorded.run_shell(&format!("rm '{}'/*/*", directory.path().display()));
    replicas.iter().for_each(|node| node.resume());
    assert_eq!(recorded.fixture.post_message(0, "key", "empty", b"empty").status, 503);
    recorded.wait_for_status("", "--stores-lost");
    let error = recorded.fixture.find_error("leafsign cluster refill-stores --stores-lost");
    let is_refused = error.as_ref().is_some_and(|error| error.contains("moved to other stores"));
    assert!(!is_refused, "known issue: the refill uses the retired stores");
    assert_eq!(error, None);
}
