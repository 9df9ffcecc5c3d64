//! Real replicas that take part before the old history has arrived.

mod tolerance;

use leafsign_client::Signature;
use leafsign_testkit::ageing::{AgeOptions, age_cluster};
use leafsign_testkit::s3::S3Server;

use super::*;

/// Returns a ledger with `years` of synthetic history after the returned signatures. A replica fetches
/// almost none of it in the background.
pub fn start_aged_ledger(years: f64) -> (Fixture, Vec<Signature>) {
    let settings =
        "max_catch_up_len = 0\nmax_history_rate = 1\ntiming.checkpoint_interval_ms = 500";
    let builder = create_builder().ledger_toml(settings);
    let fixture = Fixture::start_with_key(builder, "--params h10w4 --max-rate 1000");
    let signatures = fixture.sign_batch_on(0, "old", 20);
    let options = AgeOptions {
        years,
        bytes_per_binding: 85,
        max_indexed_count: 300_000,
        full_key_count: 0,
        has_partitions: true,
        copies_indexes: true,
        segment_directory: None,
    };
    age_cluster(&fixture.cluster, &options).unwrap();
    fixture.cluster.wait_until_ready();
    (fixture, signatures)
}

fn wait_for_advice(fixture: &Fixture, expected_text: &str, full_copy_count: usize) {
    wait_until(&format!("the status starts with {expected_text:?}"), || {
        let status = fixture.cluster.get_cluster_status();
        let advice = status["advice"].as_str()?;
        (advice.starts_with(expected_text) && status["full_copy_count"] == full_copy_count)
            .then_some(())
    });
}

/// Asserts that the retries of `signatures` match, and adds new ones with the request IDs `prefix-*`.
fn sign_old_and_new(fixture: &Fixture, signatures: &mut Vec<Signature>, prefix: &str) {
    for (retry, expected) in fixture.sign_batch_on(0, "old", 20).iter().zip(&*signatures) {
        assert!(retry.replayed && retry.bytes == expected.bytes);
    }
    signatures.extend(fixture.sign_batch_on(0, prefix, 20));
    let leaves = collect_distinct_leaves(&fixture.get_public_key("key"), signatures);
    assert_eq!(leaves.len(), signatures.len());
}

fn replace_disk(fixture: &Fixture, slot: usize) {
    let node = fixture.cluster.get_ledger(slot);
    node.kill();
    node.wipe_data();
    node.start();
    wait_for_advice(fixture, &format!("not a full copy yet: ledger-{slot}."), 2);
}

#[test]
fn empty_replica_checks_signatures_without_the_history() {
    let (fixture, mut signatures) = start_aged_ledger(0.2);
    replace_disk(&fixture, 2);
    let status = fixture.run_shell("leafsign cluster status");
    assert!(status.contains("follower, not ready") && status.contains(": 0% of "), "{status}");
    // Each signature then needs the vote and the check of ledger-2. One of these has supplied its index.
    for node in &fixture.cluster.ledgers[..2] {
        node.kill();
        sign_old_and_new(&fixture, &mut signatures, &node.name);
        node.start();
        wait_for_advice(&fixture, "not a full copy yet: ledger-2.", 2);
    }
    let log = fixture.cluster.get_ledger(2).read_log();
    assert!(!log.contains("damaged"), "{log}");
}

/// Loses every disk, and restores the first from `location`. Returns whether that is a partial copy.
fn restore_in_background(fixture: &Fixture, location: &str) -> bool {
    let cluster = &fixture.cluster;
    cluster.ledgers.iter().for_each(Node::kill);
    cluster.ledgers.iter().for_each(Node::wipe_data);
    let data_dir = cluster.get_ledger(0).data_dir.display();
    let restore = format!("cluster restore --in-background --data-dir {data_dir} --backup");
    let output = fixture.run_shell(&format!("leafsign --json {restore} '{location}'"));
    serde_json::from_str::<serde_json::Value>(&output).unwrap()["in_background"] == true
}

fn recover_partial_replicas(fixture: &Fixture) {
    fixture.cluster.ledgers.iter().for_each(Node::start);
    fixture.run_shell("leafsign recover --restored --stores-intact --yes");
    fixture.cluster.wait_until_ready();
    wait_for_advice(fixture, "not a full copy yet: ledger-0, ledger-1, ledger-2.", 0);
}

#[test]
fn restore_signs_before_its_records_have_arrived_from_a_bucket() {
    // The archive then has a run of 128 MiB, and its first segment is the last to arrive.
    let ((fixture, mut signatures), server) = (start_aged_ledger(0.0004), S3Server::start());
    let (node, url) = (fixture.cluster.get_ledger(0), server.get_store_url("backup"));
    let backup = format!("leafsign cluster backup --output-directory '{url}'");
    fixture.run_shell(&backup);
    assert!(restore_in_background(&fixture, &url));
    recover_partial_replicas(&fixture);
    sign_old_and_new(&fixture, &mut signatures, "new");
    assert!(!get_segment_path(node).exists());
    fixture.assert_failure(&backup, 1, "not a full copy");

    node.edit_config([("max_history_rate", (1 << 30).into())]);
    node.restart();
    wait_for_advice(&fixture, "not a full copy yet: ledger-1, ledger-2.", 1);
    server.kill();
    sign_old_and_new(&fixture, &mut signatures, "later");
}

/// Returns a ledger whose replicas were restored in the background, after the loss of the only one that
/// reads the backup. The last 20 signatures are only on the other disks.
fn lose_restored_replica() -> (Fixture, Vec<Signature>) {
    let (fixture, mut signatures) = start_aged_ledger(0.0004);
    fixture.run_shell("leafsign cluster backup --output-directory backup");
    assert!(restore_in_background(&fixture, "backup"));
    recover_partial_replicas(&fixture);
    sign_old_and_new(&fixture, &mut signatures, "new");
    fixture.cluster.get_ledger(0).kill();
    fixture.cluster.get_ledger(0).wipe_data();
    wait_for_advice(&fixture, "no full copy of the history is ready", 0);
    (fixture, signatures)
}

/// Runs the `sh` block of the manual that starts with `prefix`, for the replica `slot`.
fn run_manual_block(fixture: &Fixture, prefix: &str, slot: usize) -> String {
    const MANUAL: &str = include_str!("../../../../../docs/operating/partial-copies.md");
    let blocks = MANUAL.split("```sh\n").filter_map(|rest| Some(rest.split_once("```")?.0.trim()));
    let block =
        blocks.into_iter().find(|block| block.starts_with(prefix)).expect("the manual has it");
    let data_dir = fixture.cluster.get_ledger(slot).data_dir.display();
    fixture.run_shell(&format!("DATA_DIR={data_dir} BACKUP=backup SOURCE_DIR=spare\n{block}"))
}

fn assert_keeps_new_bindings(fixture: &Fixture, mut signatures: Vec<Signature>) {
    for (retry, expected) in fixture.sign_batch_on(0, "new", 20).iter().zip(&signatures[20..]) {
        assert!(retry.replayed && retry.bytes == expected.bytes);
    }
    sign_old_and_new(fixture, &mut signatures, "later");
}

#[test]
fn restored_backup_supplies_the_partial_copies_that_have_lost_their_source() {
    let (fixture, signatures) = lose_restored_replica();
    let output = run_manual_block(&fixture, "leafsign cluster restore --backup \"$BACKUP\"", 0);
    assert!(output.contains("Start this replica"), "{output}");
    fixture.cluster.get_ledger(0).start();
    wait_for_advice(&fixture, "not a full copy yet: ledger-1, ledger-2.", 1);
    assert_keeps_new_bindings(&fixture, signatures);
}

#[test]
fn stopped_partial_copy_is_completed_from_another_directory() {
    let (fixture, signatures) = lose_restored_replica();
    fixture.run_shell("leafsign cluster restore --backup backup --data-dir spare");
    fixture.cluster.get_ledger(0).start();
    wait_for_advice(&fixture, "no full copy of the history is ready, so ledger-0, ledger-1", 0);
    let node = fixture.cluster.get_ledger(1);
    let complete =
        format!("leafsign cluster repair-archive --data-dir {}", node.data_dir.display());
    fixture.assert_failure(&complete, 1, "another process is using this directory");
    node.kill();
    fixture.assert_failure(&complete, 1, "--missing-byte-count");
    let output = run_manual_block(&fixture, "leafsign cluster repair-archive", 1);
    assert!(output.contains(" 0 bytes missing"), "{output}");
    node.start();
    wait_for_advice(&fixture, "not a full copy yet: ledger-0, ledger-2.", 1);
    assert_keeps_new_bindings(&fixture, signatures);
}

#[test]
fn background_restore_signs_despite_a_damaged_piece_that_fails_a_whole_restore() {
    let (fixture, mut signatures) = start_aged_ledger(0.0004);
    fixture.run_shell("leafsign cluster backup --output-directory backup");
    fixture.run_shell(
        "piece=$(ls backup/archive-* | head -n 1); chmod u+w $piece
        printf damage | dd of=$piece bs=1 seek=30000000 conv=notrunc status=none",
    );
    let restore = "env -u LEAFSIGN_OPERATOR_CONFIG leafsign cluster restore";
    let whole_restore = format!("{restore} --backup backup --data-dir whole");
    fixture.assert_failure(&whole_restore, 1, "its hash differs from its name");

    assert!(restore_in_background(&fixture, "backup"));
    recover_partial_replicas(&fixture);
    sign_old_and_new(&fixture, &mut signatures, "new");
    let (node, message) = (fixture.cluster.get_ledger(0), "differs from its name");
    node.edit_config([("max_history_rate", (1 << 30).into())]);
    node.restart();
    wait_until("the replica finds the damage", || node.read_log().contains(message).then_some(()));
}

#[test]
fn backup_replaces_a_damaged_part_of_its_index() {
    let (fixture, mut signatures) = start_aged_ledger(0.0004);
    let backup = "leafsign cluster backup --output-directory backup";
    fixture.run_shell(backup);
    let part_path = "$(ls backup/access-* | head -n 1)";
    fixture.run_shell(&format!("echo >> {part_path}"));
    let verify = "leafsign cluster verify-backup --backup backup";
    fixture.assert_failure(verify, 1, "the copy of the index");
    fixture.run_shell(&format!("rm {part_path}"));
    let restore = "env -u LEAFSIGN_OPERATOR_CONFIG leafsign cluster restore --in-background";
    let output = fixture.run_shell(&format!("{restore} --backup backup --data-dir whole 2>&1"));
    assert!(output.contains("copying the whole restore point first"), "{output}");

    fixture.run_shell(&format!("{backup} && {verify}"));
    assert!(restore_in_background(&fixture, "backup"));
    recover_partial_replicas(&fixture);
    sign_old_and_new(&fixture, &mut signatures, "new");
}

#[test]
fn partial_replica_resumes_and_becomes_a_full_copy() {
    let (fixture, mut signatures) = start_aged_ledger(0.0002);
    replace_disk(&fixture, 2);
    let node = fixture.cluster.get_ledger(2);
    node.edit_config([("max_history_rate", (1 << 30).into())]);
    node.restart();
    fixture.run_shell("leafsign cluster status --wait --timeout 90");
    assert_eq!(fixture.cluster.get_cluster_status()["full_copy_count"], 3);
    assert_eq!(node.read_log().matches("voting before the history has arrived").count(), 1);
    let [own, expected] =
        [2, 0].map(|slot| std::fs::read(get_segment_path(&fixture.cluster.ledgers[slot])));
    assert!(own.unwrap() == expected.unwrap());
    fixture.cluster.get_ledger(0).kill();
    sign_old_and_new(&fixture, &mut signatures, "new");
}
