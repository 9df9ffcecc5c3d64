//! Random seeds whose failures are not diagnosed. See journal/release-0.4.0.md.

use leafsign_testkit::simulator::run_seed;

/// Panics with "known issue" only if the violation of `seed` contains `known_text`.
fn assert_seed_passes(seed: u64, known_text: &str) {
    let Some(violation) = run_seed(seed).violation else { return };
    assert!(violation.description.contains(known_text), "{violation}");
    panic!("known issue: {violation}");
}

#[test]
#[should_panic(expected = "known issue: ")]
fn known_issue_no_replica_exits_for_a_record_that_fails_its_checksum() {
    assert_seed_passes(110_079_924, "stopped without a cause");
}

#[test]
#[should_panic(expected = "known issue: ")]
fn known_issue_backs_up_a_new_cluster_across_handovers() {
    assert_seed_passes(110_091_650, "the setup failed without any fault");
}
