//! Damage that every replica has in the same block of the prefix.

use super::*;

/// Returns the ranges of the first six bindings, which are in one block and answer the fixture's first requests.
fn locate_bindings(records: &[u8]) -> Vec<Range<usize>> {
    let bindings = parse_records_at(records, 0).flatten();
    let bindings = bindings.filter(|(_, record)| matches!(record, ArchiveRecord::Binding(_)));
    let ranges = Vec::from_iter(bindings.map(|(range, _)| range).take(6));
    assert_eq!(ranges[0].start / BLOCK_LEN, ranges[5].end / BLOCK_LEN);
    ranges
}

fn create_anchored_fixture() -> Fixture {
    let fixture = Fixture::extract("0.3.0", "killed");
    let dev = fixture.start_dev("--nothing-lost", "ready");
    wait_for_anchor(&fixture);
    // This waits for a checkpoint.
    fixture.run("cluster backup --output-directory new-backup");
    assert!(dev.terminate().success());
    fixture
}

/// Flips one bit in each of a replica's bindings at `indexes`.
fn flip_bits(fixture: &Fixture, indexes: [&[usize]; 3]) {
    let ranges = locate_bindings(&read_records(fixture.get_data_directory(0)));
    for (slot, indexes) in indexes.into_iter().enumerate() {
        change_records(fixture, slot, |records| {
            indexes.iter().for_each(|index| records[ranges[*index].start + 40] ^= 1)
        });
    }
}

fn check_repair_of_bits(fixture: &Fixture, indexes: [&[usize]; 3]) {
    let original = read_records(fixture.get_data_directory(0));
    let end = locate_bindings(&original)[5].end;
    flip_bits(fixture, indexes);
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_tokens_and_retries(&fixture.manifest);
    wait_for_anchor(fixture);
    wait_until("every replica has the original bytes", || {
        let is_repaired =
            |slot| read_records(fixture.get_data_directory(slot))[..end] == original[..end];
        (0..3).all(is_repaired).then_some(())
    });
}

#[test]
fn repairs_another_record_on_each_replica_before_the_anchor() {
    check_repair_of_bits(&Fixture::extract("0.3.0", "killed"), [&[1], &[2], &[3]]);
}

#[test]
fn repairs_another_record_on_each_replica_after_the_anchor() {
    check_repair_of_bits(&create_anchored_fixture(), [&[1], &[2], &[3]]);
}

#[test]
fn repairs_what_each_pair_of_replicas_lacks_before_the_anchor() {
    check_repair_of_bits(&Fixture::extract("0.3.0", "killed"), [&[1, 2], &[2, 3], &[1, 3]]);
}

#[test]
fn repairs_what_each_pair_of_replicas_lacks_after_the_anchor() {
    check_repair_of_bits(&create_anchored_fixture(), [&[1, 2], &[2, 3], &[1, 3]]);
}

#[test]
fn answers_a_retry_beside_a_record_that_no_replica_has() {
    let fixture = create_anchored_fixture();
    flip_bits(&fixture, [&[1]; 3]);
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    let requests = &fixture.manifest.requests;
    assert_eq!(retry_request(&fixture, &requests[1], 3000), None);
    fixture.check_retries(requests.last());
    fixture.check_retries([&requests[0], &requests[2], &requests[4]]);
}
