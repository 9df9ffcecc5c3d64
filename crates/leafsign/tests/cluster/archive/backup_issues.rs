//! Repairs from a backup or a snapshot, and a backup's copy of the index.

use super::partial_copies::start_aged_ledger;
use super::*;

#[test]
fn repairs_a_record_from_a_backup_that_ends_in_a_lost_history() {
    // A checkpoint ends a span, and the foreign records must share theirs with the torn record.
    let builder = create_builder().ledger_toml("timing.checkpoint_interval_ms = 3600000");
    let mut recorded = RecordedCluster::start_with(builder);
    let backup_command = "leafsign cluster backup --output-directory backup";
    recorded.run_shell(backup_command);
    recorded.sign_round();
    recorded.run_shell(backup_command);
    let ledgers = &recorded.fixture.cluster.ledgers;
    ledgers.iter().for_each(Node::kill);
    ledgers.iter().for_each(Node::wipe_data);
    recorded.run_shell(
        "leafsign cluster restore --backup backup --generation 1 --data-dir data/ledger-0",
    );
    ledgers.iter().for_each(Node::start);
    recorded.recover_restored();
    // The old backup's segment then ends inside one of this key's long records.
    recorded.fixture.run_json("key create later --params h10w4");
    recorded.sign_round();
    let (node, fixture) = (recorded.fixture.cluster.get_ledger(0), &recorded.fixture);
    // A backup makes every replica save a checkpoint.
    recorded.run_shell("leafsign cluster backup --output-directory later-backup");
    for node in &fixture.cluster.ledgers {
        assert!(node.terminate().success());
    }
    let intact_bytes = std::fs::read(get_segment_path(node)).unwrap();
    for node in &fixture.cluster.ledgers {
        flip_binding_bit(node, "round-0-7");
        node.start();
    }
    wait_until("the status reports the loss", || {
        let status = recorded.run_shell("leafsign cluster status || true");
        status.contains("lost on every running replica").then_some(())
    });

    assert!(node.terminate().success());
    recorded.run_shell(
        "env -u LEAFSIGN_OPERATOR_CONFIG leafsign cluster restore --backup backup --data-dir spare
        dd if=spare/archive-00000000 of=data/ledger-0/archive-00000000 bs=1M conv=notrunc,fsync",
    );
    node.start();
    wait_until("every replica has the intact segment", || {
        let has_intact_bytes =
            |node| std::fs::read(get_segment_path(node)).unwrap().starts_with(&intact_bytes);
        fixture.cluster.ledgers.iter().all(has_intact_bytes).then_some(())
    });
}

#[test]
fn reports_a_missing_part_of_the_index_copy_and_writes_it_again() {
    let (fixture, _) = start_aged_ledger(0.0004);
    fixture.run_shell("leafsign cluster backup --output-directory backup");
    fixture.run_shell("parts=(backup/access-*-*) && rm \"${parts[0]}\"");
    let output = fixture.run_shell("leafsign cluster verify-backup --backup backup 2>&1 || true");
    assert!(output.contains("copy of the index"), "{output}");
    fixture.run_shell("leafsign cluster backup --output-directory backup");
    fixture.run_shell("leafsign cluster verify-backup --backup backup");
}

#[test]
fn repairs_a_record_from_a_snapshot_without_a_checkpoint() {
    let builder = create_builder().ledger_toml("timing.checkpoint_interval_ms = 3600000");
    let recorded = RecordedCluster::start_with(builder);
    let node = recorded.fixture.cluster.get_ledger(0);
    find_binding_offset(node, "round-0-7");
    node.kill();
    recorded.run_shell("cp -a data/ledger-0 snapshot");
    let get_checkpoint_len = || node.data_dir.join("checkpoint").metadata().unwrap().len();
    let checkpoint_len = get_checkpoint_len();
    assert!(checkpoint_len < 100, "the snapshot has a checkpoint of {checkpoint_len} bytes");
    node.start();
    recorded.fixture.cluster.wait_until_ready();
    recorded.run_shell("leafsign cluster backup --output-directory backup");
    wait_until("ledger-0 has saved a checkpoint", || {
        (get_checkpoint_len() > checkpoint_len).then_some(())
    });
    node.kill();
    let intact_bytes = std::fs::read(get_segment_path(node)).unwrap();
    flip_binding_bit(node, "round-0-7");
    let output = recorded
        .run_shell("leafsign cluster repair-archive --data-dir data/ledger-0 --from snapshot");
    assert!(!output.contains("repaired 0 bytes"), "{output}");
    assert!(intact_bytes.starts_with(&std::fs::read(get_segment_path(node)).unwrap()));
}
