//! Trees that idle signers build in advance.

use leafsign_testkit::cluster::wait_until;

use crate::operations::read_metric;
use crate::signing_fixture::{Fixture, collect_distinct_leaves, create_builder};

const TREE_LEN: u64 = 1024;
/// Its rate keeps the trees that traffic causes, 8 s of it, below those of the tests.
const KEY_OPTIONS: &str = "--params h10w4/h10w2 --max-rate 1000";

fn wait_for_built_leaves(fixture: &Fixture, leaf_count: u64) {
    wait_until("the leaves are built", || {
        (fixture.get_status().built_leaves >= leaf_count).then_some(())
    });
}

#[test]
fn builds_announced_leaves_through_a_failover_and_a_restore_skips_none_of_them() {
    let fixture = Fixture::start_with_key(
        create_builder(),
        &format!("{KEY_OPTIONS} --prebuilt-leaves 30000"),
    );
    wait_for_built_leaves(&fixture, 30_000);
    let mut signatures = fixture.sign_batch_on(0, "before", 100);
    assert_eq!(
        fixture.run_json("key update key --prebuilt-leaves 200000")["prebuilt_leaves"],
        200_000
    );
    fixture.cluster.get_ledger(fixture.cluster.wait_for_leader()).restart();
    // The margin is one tree, and 8 s at the key's `max_rate`.
    let expected_count = 200_000 + TREE_LEN + 8 * 1000;
    wait_for_built_leaves(&fixture, expected_count);
    let status = fixture.get_status();
    assert!(status.built_leaves < expected_count + 3 * TREE_LEN, "{status:?}");
    let text = fixture.run_shell("leafsign key status key");
    assert!(text.contains("at the peak of") && text.contains("200,000 (fixed)"), "{text}");

    fixture.cluster.wait_for_replicas();
    fixture.cluster.list_nodes().for_each(|node| node.kill());
    fixture.cluster.list_nodes().for_each(|node| node.start());
    wait_until("the ledger accepts the restore", || {
        fixture.is_successful("leafsign recover --restored --stores-intact --yes").then_some(())
    });
    fixture.cluster.wait_until_ready();
    let status = fixture.get_status();
    assert!(status.skipped <= status.capacity / 200 + TREE_LEN, "{status:?}");
    assert!(status.built_leaves + status.skipped >= 200_000, "{status:?}");
    signatures.extend(fixture.sign_batch_on(1, "after", 100));
    collect_distinct_leaves(&fixture.get_public_key("key"), &signatures);
}

#[test]
fn keeps_the_leaves_of_the_busiest_day_built_by_default() {
    let fixture = Fixture::start_with_key(create_builder(), KEY_OPTIONS);
    assert_eq!(fixture.get_status().prebuilt_leaves, 0);
    fixture.run_json("key update key --prebuilt-leaves 0");
    fixture.run_shell(
        r#"seq 12000 | sed 's/.*/{"text": "&"}/' | leafsign sign-batch --key key - --output /dev/null"#,
    );
    let status = fixture.get_status();
    assert_eq!((status.prebuilt_leaves, status.prebuilt_leaves_fixed), (0, true));
    assert!(status.built_leaves < 12_000 && status.peak_leaves_per_second > 0, "{status:?}");

    assert_eq!(
        fixture.run_json("key update key --prebuilt-leaves auto")["prebuilt_leaves"],
        12_000
    );
    wait_for_built_leaves(&fixture, 12_000);
    let leader = fixture.cluster.get_ledger(fixture.cluster.wait_for_leader());
    assert_eq!(read_metric(leader, r#"leafsign_key_prebuilt_leaves{key="key"}"#), Some(12_000.0));
}

#[test]
fn refuses_more_leaves_than_the_key_or_the_budget_has() {
    let fixture = Fixture::start("h5w4/h5w4");
    fixture.assert_failure(
        "leafsign key update key --prebuilt-leaves 1025",
        1,
        "the key has 1024 leaves",
    );
    fixture.assert_failure("leafsign key update key --prebuilt-leaves many", 2, "or `auto`");
    let command = "leafsign key create large --params h20w1/h5w1 --prebuilt-leaves 5000000";
    fixture.assert_failure(command, 1, "room for 4194304 leaves");
    assert!(!fixture.get_status().prebuilt_leaves_fixed);
}
