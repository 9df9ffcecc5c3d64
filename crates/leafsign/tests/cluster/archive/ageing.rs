//! Real replicas on a synthetic history of several full index runs.

use leafsign_testkit::ageing::{AgeOptions, age_cluster};

use super::*;

#[test]
fn aged_ledger_converts_its_index_and_answers_its_first_retries() {
    let builder = create_builder().ledger_toml("timing.checkpoint_interval_ms = 500");
    let fixture = Fixture::start_with_key(builder, "--params h10w4 --max-rate 1000");
    let mut signatures = fixture.sign_batch_on(0, "old", 40);
    let options = AgeOptions {
        years: 0.2,
        bytes_per_binding: 85,
        max_indexed_count: 300_000,
        full_key_count: 0,
        has_partitions: false,
        copies_indexes: true,
        segment_directory: None,
    };
    let report = age_cluster(&fixture.cluster, &options).unwrap();
    assert_eq!(report.real_binding_count, 40);
    assert!(report.archive_len > 2 << 35 && report.disk_len < 300 << 20);
    fixture.cluster.wait_until_ready();

    // A replica defers so many retries of one team, so the signer submits them again.
    let assert_retries_match = || {
        for (retry, expected) in fixture.sign_batch_on(0, "old", 40).iter().zip(&signatures) {
            assert!(retry.replayed && retry.bytes == expected.bytes);
        }
    };
    assert_retries_match();
    for node in &fixture.cluster.ledgers {
        let path = node.data_dir.join("archive-index-partition-00-00000");
        wait_until("the replica has a partition", || path.exists().then_some(()));
        node.restart();
        fixture.cluster.wait_until_ready();
    }
    assert_retries_match();
    signatures.extend(fixture.sign_batch_on(0, "new", 40));
    assert_eq!(collect_distinct_leaves(&fixture.get_public_key("key"), &signatures).len(), 80);
    for node in &fixture.cluster.ledgers {
        node.wait_for_checkpoint();
        assert!(!node.read_log().contains("damaged"), "{}", node.read_log());
    }
}
