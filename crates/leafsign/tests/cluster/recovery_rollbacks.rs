//! Rollbacks, drills and wrong answers of an operator. Every signature of every history goes
//! through one checker, which fails on a reused leaf.

use std::time::Duration;

use leafsign_testkit::cluster::{Node, copy_directory, wait_until};

use crate::operations::{fetch_ready_status, read_metric};
use crate::recovery::{LOST_STORES, SUSPECT_KEY};
use crate::recovery_fixture::{
    EMPTY_STORES, RecordedCluster, Runbook, format_generation_command, start_with_clock_offset,
};
use crate::signing_fixture::{Fixture, create_builder};

const RESTORED: &str = "leafsign recover --restored --yes";
const BACKUP: &str = "leafsign cluster backup --output-directory backup";

#[test]
fn refuses_nothing_lost_after_a_rollback_of_the_last_answered_entry() {
    let mut recorded = RecordedCluster::start();
    recorded.copy_all_data("old");
    // The heads hold an entry before it is answered, so even the last one is missed.
    recorded.sign_final_round();
    for _ in 0..2 {
        recorded.restore_all_nodes("old");
        recorded.assert_rolled_back();
        recorded.recover_restored();
        recorded.assert_restored(1);
    }
}

#[test]
fn repeated_restores_of_older_and_newer_data_reuse_no_leaf() {
    let mut recorded = RecordedCluster::start();
    recorded.copy_all_data("old");
    recorded.sign_round();
    recorded.copy_all_data("newer");
    recorded.sign_round();
    // No node remembers an earlier restore.
    for (label, kept_round_count, options) in [
        ("old", 1, "--receipt-output receipts/1.json"),
        ("newer", 2, "--receipt-output receipts/2.json"),
        ("old", 1, "--stores-intact"),
    ] {
        recorded.restore_all_nodes(label);
        recorded.assert_rolled_back();
        recorded.run_shell(&format!("{RESTORED} {options}"));
        recorded.assert_restored(kept_round_count);
    }
}

#[test]
fn restore_without_a_lost_entry_or_a_survivor_asks_about_the_stores() {
    let mut recorded = RecordedCluster::start();
    let cluster = &recorded.fixture.cluster;
    cluster.list_nodes().for_each(Node::kill);
    cluster.list_nodes().for_each(Node::start);
    recorded.assert_failure(RESTORED, "Pass --stores-intact");
    recorded.run_shell(&format!("{RESTORED} --stores-intact"));
    recorded.assert_restored(1);
    let status = recorded.fixture.get_status();
    assert!(status.skipped <= status.capacity / 256, "more than a reserve is skipped: {status:?}");
    recorded.assert_nothing_lost();
}

#[test]
fn drill_and_then_a_real_restore_reuse_no_leaf() {
    let mut recorded = RecordedCluster::start();
    recorded.run_shell(BACKUP);
    recorded.sign_round();
    recorded.fixture.cluster.list_nodes().for_each(Node::kill);
    for mut copy in [restore_elsewhere(&recorded), restore_elsewhere(&recorded)] {
        std::mem::swap(&mut recorded.fixture, &mut copy);
        recorded.fixture.cluster.list_nodes().for_each(Node::start);
        recorded.recover_restored();
        recorded.assert_restored(1);
        std::mem::swap(&mut recorded.fixture, &mut copy);
    }
}

#[test]
fn drill_beside_production_is_refused_or_seals_it() {
    let mut recorded = RecordedCluster::start();
    recorded.run_shell("leafsign key create probe --params h5w4");
    recorded.run_shell(BACKUP);
    let mut other = restore_elsewhere(&recorded);
    other.cluster.list_nodes().for_each(Node::start);
    other.assert_failure(RESTORED, 1, "pass --take-over");
    recorded.assert_nothing_lost();

    std::mem::swap(&mut recorded.fixture, &mut other);
    recorded.run_shell(&format!("{RESTORED} --take-over"));
    assert_eq!(other.post_message(0, "probe", "late", b"late").status, 503);
    recorded.assert_restored(1);

    // Production takes the stores back, and has lost no binding.
    std::mem::swap(&mut recorded.fixture, &mut other);
    recorded.assert_rolled_back();
    recorded.run_shell(&format!("{RESTORED} --take-over"));
    assert_eq!(other.post_message(0, "probe", "late", b"late").status, 503);
    recorded.assert_restored(2);
}

#[test]
fn drill_with_a_copy_of_the_store_is_refused() {
    let recorded = RecordedCluster::start();
    recorded.run_shell(BACKUP);
    let drill = restore_elsewhere(&recorded);
    let store_directory = drill.cluster.get_store_directory();
    let cluster = &recorded.fixture.cluster;
    cluster.list_nodes().for_each(Node::kill);
    copy_directory(&cluster.get_store_directory(), &store_directory);
    let urls = vec![format!("file://{}", store_directory.display())];
    drill
        .cluster
        .ledgers
        .iter()
        .for_each(|node| node.edit_config([("reservation_stores", urls.clone().into())]));
    drill.cluster.list_nodes().for_each(Node::start);
    drill.assert_failure(&format!("{RESTORED} --stores-intact --take-over"), 1, EMPTY_STORES);
}

#[test]
fn signer_that_was_cut_off_during_a_restore_reuses_no_leaf() {
    let mut recorded = RecordedCluster::start();
    recorded.copy_all_data("old");
    // Signer 1 signs this round, and holds a lease of the lost history.
    recorded.sign_round();
    let signer = recorded.fixture.cluster.signers.pop().unwrap();
    signer.pause();
    recorded.restore_all_nodes("old");
    recorded.assert_rolled_back();
    recorded.recover_restored();
    recorded.assert_restored(1);

    signer.resume();
    recorded.fixture.cluster.signers.push(signer);
    recorded.fixture.cluster.wait_until_ready();
    recorded.sign_round();
    recorded.sign_round();
    assert!(!recorded.fixture.get_status().reuse_suspected);
}

#[test]
fn restore_with_wrong_clocks_reuses_no_leaf() {
    let mut recorded = RecordedCluster::start();
    recorded.copy_all_data("old");
    recorded.sign_round();
    for offset in ["+45s", "-45s"] {
        let cluster = &recorded.fixture.cluster;
        cluster.list_nodes().for_each(Node::kill);
        cluster.list_nodes().for_each(|node| node.restore_data("old"));
        cluster.list_nodes().for_each(|node| start_with_clock_offset(node, offset));
        recorded.assert_rolled_back();
        recorded.recover_restored();
        recorded.assert_restored(1);
    }
}

#[test]
fn status_and_metrics_name_a_wrong_clock() {
    let mut recorded = RecordedCluster::start();
    let cluster = &recorded.fixture.cluster;
    let nodes = [cluster.get_ledger(2), cluster.get_signer(1)];
    for (node, offset, expected) in
        [(nodes[0], "+45s", "s ahead of"), (nodes[1], "-45s", "s behind")]
    {
        node.kill();
        start_with_clock_offset(node, offset);
        let prefix = format!("warning: the clock of {} is 4", node.name);
        let status = recorded.wait_for_status("degraded", &prefix);
        assert!(
            status.lines().any(|line| line.starts_with(&prefix) && line.contains(expected)),
            "{status}"
        );
    }
    wait_until("both nodes are counted", || {
        (read_metric(cluster.get_ledger(0), "leafsign_ledger_skewed_nodes")? == 2.0).then_some(())
    });
    assert_eq!(fetch_ready_status(nodes[0]), 503);
    nodes.into_iter().for_each(Node::restart);
    cluster.wait_until_ready();
    assert_eq!(fetch_ready_status(nodes[0]), 200);
    recorded.assert_nothing_lost();
}

#[test]
fn restores_without_stores_each_need_a_new_generation() {
    let mut recorded = RecordedCluster::start();
    recorded.copy_all_data("old");
    recorded.sign_round();
    recorded.copy_all_data("newer");
    recorded.sign_round();
    let lose_store = |recorded: &RecordedCluster, nodes: &[&Node], label: &str| {
        nodes.iter().for_each(|node| node.kill());
        recorded.run_shell("rm reservation-store/{record,head-*}");
        RecordedCluster::restore_nodes(nodes.iter().copied(), label);
        recorded.wait_until_sealed("--stores-lost");
    };

    lose_store(&recorded, &Vec::from_iter(recorded.fixture.cluster.list_nodes()), "old");
    for command in
        ["leafsign recover --nothing-lost", RESTORED, &format!("{RESTORED} --stores-intact")]
    {
        recorded.assert_failure(command, EMPTY_STORES);
    }
    recorded.run_shell(&format!("{} --receipt-output 1.json", format_generation_command(1)));
    recorded.assert_generation_started(1, 1);

    for (label, kept_round_count, generation) in [("newer", 2, 2), ("old", 1, 3)] {
        lose_store(&recorded, &Vec::from_iter(recorded.fixture.cluster.list_nodes()), label);
        Runbook::open(LOST_STORES).run_step(&recorded, &format!("GENERATION={generation}"));
        recorded.assert_generation_started(generation, kept_round_count);
        recorded.run_shell("rm receipt-*.json");
    }

    // This time the signers survive, and only they remember the latest generation.
    recorded.run_shell("rm 1.json");
    lose_store(&recorded, &Vec::from_iter(&recorded.fixture.cluster.ledgers), "newer");
    for generation in 1..=3 {
        recorded
            .assert_failure(&format_generation_command(generation), "a node shows generation 3");
    }
    let output =
        recorded.run_shell(&format!("{} --replace-admin-tokens", format_generation_command(4)));
    recorded.assert_failure("leafsign key list", "unknown, expired or revoked");
    recorded
        .run_shell(&format!("LEAFSIGN_TOKEN={} leafsign key list", output.lines().last().unwrap()));
}

#[test]
fn freezes_the_keys_that_two_histories_may_have_used() {
    let mut recorded = seal_after_a_rollback_of_the_store();
    let cluster = &recorded.fixture.cluster;
    assert_eq!(
        read_metric(cluster.get_ledger(0), "leafsign_key_reuse_suspected{key=\"key\"}"),
        Some(1.0)
    );
    recorded.assert_failure(RESTORED, "--stores-lost");
    Runbook::open(SUSPECT_KEY).run_step(&recorded, "GENERATION=1");
    recorded.wait_for_status("ready", "so it froze them: key.");
    assert!(recorded.run_shell("leafsign key status key").contains("frozen, SUSPECT"));
    let idle = recorded.fixture.run_json("key status idle");
    assert_eq!(idle["reuse_suspected"], false);
    assert_eq!(idle["skipped"], (1 << 20) / 8 * 7);
    cluster.wait_until_ready();
    assert_eq!(
        recorded.fixture.post_message(0, "key", "frozen", b"frozen").get_error().1,
        "key_frozen"
    );
    let report = recorded.run_shell("leafsign audit verify audit.jsonl");
    assert!(
        report.contains("freeze keys [key]") && report.contains("were not checked"),
        "{report}"
    );

    recorded.run_shell("leafsign key unfreeze key");
    recorded.sign_round();
}

#[test]
fn data_from_before_a_seal_needs_a_generation_and_suspects_every_key() {
    let mut recorded = seal_after_a_rollback_of_the_store();
    // The seal stops the signers before it reaches the record.
    std::thread::sleep(Duration::from_secs(2));
    for generation in [1, 2] {
        recorded.restore_all_nodes("old");
        if generation == 1 {
            let command = format!("{RESTORED} --stores-intact");
            recorded.assert_failure(&command, "the reservation stores were rolled back");
        }
        recorded.run_shell(&format_generation_command(generation));
        recorded.fixture.cluster.wait_until_ready();
        for name in ["key", "idle"] {
            let key = recorded.fixture.run_json(&format!("key status {name}"));
            assert!(key["reuse_suspected"] == true && key["state"] == "frozen", "{key}");
        }
        recorded.run_shell("leafsign key unfreeze key");
        recorded.assert_generation_started(generation, 1);
    }
}

/// Returns a cluster with the unused key `idle` and the copies `old`, after two histories have
/// signed with `key` from those copies on.
fn seal_after_a_rollback_of_the_store() -> RecordedCluster {
    let builder = create_builder().ledger_toml("timing.max_clock_error_ms = 2000");
    let mut recorded = RecordedCluster::start_with(builder);
    recorded.run_shell("leafsign key create idle --params h10w4/h10w4 --max-rate 100");
    // Without the heads, only a later entry proves that the key's creation was committed.
    recorded.run_shell("leafsign key status idle");
    let cluster = &recorded.fixture.cluster;
    let (store_directory, store_copy) =
        (cluster.get_store_directory(), cluster.directory().join("store-copy"));
    cluster.list_nodes().for_each(|node| node.pause());
    copy_directory(&store_directory, &store_copy);
    cluster
        .list_nodes()
        .for_each(|node| copy_directory(&node.data_dir, &node.get_copy_path("old")));
    cluster.list_nodes().for_each(|node| node.resume());
    std::thread::sleep(Duration::from_millis(10_500));
    recorded.sign_round();

    // The store goes back too, and the only node that knows of the lost history is cut off.
    let cluster = &recorded.fixture.cluster;
    let nodes: Vec<_> = cluster.ledgers.iter().chain(&cluster.signers[..1]).collect();
    cluster.get_signer(1).pause();
    nodes.iter().for_each(|node| node.kill());
    copy_directory(&store_copy, &store_directory);
    RecordedCluster::restore_nodes(nodes, "old");
    recorded.run_shell("leafsign recover --nothing-lost");
    cluster.wait_for_signers(&[cluster.get_signer(0)]);
    recorded.fixture.sign_on(0, "second-history").unwrap();

    cluster.get_signer(1).resume();
    recorded.wait_for_status("sealed", "so it froze them: key.");
    recorded
}

/// Returns stopped nodes on other ports that hold the backup, with the original's stores.
fn restore_elsewhere(recorded: &RecordedCluster) -> Fixture {
    let original = &recorded.fixture.cluster;
    let builder =
        create_builder().signer_count(1).reservation_stores(original.reservation_stores.clone());
    let mut cluster = builder.create_files();
    cluster.copy_secrets(original);
    let backup_path = original.directory().join("backup");
    cluster.run_command([
        "cluster",
        "restore",
        "--data-dir",
        "data/ledger-0",
        "--backup",
        backup_path.to_str().unwrap(),
    ]);
    Fixture::new(cluster)
}
