//! Moves to other stores.

use std::path::Path;

use leafsign_testkit::cluster::wait_until;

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
#[should_panic(expected = "known issue: a move to two URLs of one store never ends")]
fn known_issue_move_to_two_urls_of_one_store_is_refused_or_finishes() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("1")).unwrap();
    std::os::unix::fs::symlink("1", directory.path().join("2")).unwrap();
    let fixture = prepare_move(directory.path()).fixture;
    let error = wait_until("the move is accepted or refused", || {
        let error = fixture.find_error(&format!("{MOVE} --timeout 10"));
        error.as_ref().is_none_or(|error| !error.contains("gave up")).then_some(error)
    });
    let is_stalled = error.is_some_and(|error| error.contains("The move goes on by itself"));
    assert!(!is_stalled, "known issue: a move to two URLs of one store never ends");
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
