//! Faults during the upgrade from the real release 0.2.0.

use std::path::Path;

use leafsign_ledger::state::{CLUSTER_VERSION, HEADS_VERSION};
use leafsign_testkit::cluster::{ClusterBuilder, Node, Release, copy_directory, wait_until};

use super::list_cluster_versions;
use crate::recovery_fixture::list_directory_stores;
use crate::signing_fixture::Fixture;

fn create_release_builder() -> ClusterBuilder<'static> {
    ClusterBuilder::new(Release::V0_2.get_binary()).signer_count(1).signer_toml("threads = 1")
}

/// Starts 0.2.0 and signs with it. Later commands and restarts run this build.
fn start_upgrade(builder: ClusterBuilder<'_>) -> Fixture {
    let mut fixture = Fixture::new(builder.start());
    fixture.cluster.run_command("key create key --params h10w2/h10w2".split(' '));
    fixture.sign_batch_on(0, "before", 1);
    fixture.cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    fixture
}

/// Upgrades one replica, kills all, and starts the first `upgraded_count` on this build.
fn crash_during_upgrade(upgraded_count: usize) -> Fixture {
    let mut fixture = start_upgrade(create_release_builder());
    fixture.cluster.get_ledger(0).restart();
    fixture.cluster.wait_until_ready();

    fixture.cluster.ledgers.iter().for_each(Node::kill);
    fixture.cluster.ledgers[..upgraded_count].iter().for_each(Node::start);
    fixture.cluster.set_binary(&Release::V0_2.get_binary());
    fixture.cluster.ledgers[upgraded_count..].iter().for_each(Node::start);
    fixture.cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    fixture
}

#[test]
fn partly_upgraded_cluster_resumes_after_a_crash() {
    let fixture = crash_during_upgrade(1);
    fixture.cluster.wait_until_ready();
    assert!(fixture.sign_batch_on(0, "before", 1)[0].replayed);
    fixture.sign_batch_on(0, "after", 1);
}

/// The second replica's head has never been a voter, so neither release has a majority.
#[test]
#[should_panic(expected = "known issue: a crash during the upgrade seals the ledger")]
fn known_issue_resumes_after_a_crash_while_neither_release_has_a_majority() {
    let fixture = crash_during_upgrade(2);
    wait_until("the replicas are sealed or ready", || {
        let status = fixture.cluster.get_cluster_status();
        matches!(status["state"].as_str(), Some("sealed" | "ready")).then_some(())
    });
    let error = fixture.find_error("leafsign cluster status --wait --timeout 10");
    if error.as_ref().is_some_and(|error| error.contains("--nothing-lost")) {
        fixture.run_shell("leafsign recover --nothing-lost");
    }
    fixture.cluster.get_ledger(2).restart();
    fixture.cluster.wait_until_ready();
    assert!(error.is_none(), "known issue: a crash during the upgrade seals the ledger: {error:?}");
}

/// Upgrades the first `upgraded_count` replicas, and then fails the store `failed_index` in `parent`.
fn fail_store_during_upgrade(parent: &Path, upgraded_count: usize, failed_index: usize) -> Fixture {
    let fixture =
        start_upgrade(create_release_builder().reservation_stores(list_directory_stores(parent)));
    for node in &fixture.cluster.ledgers[..upgraded_count] {
        node.restart();
        fixture.cluster.wait_until_ready();
    }
    let store = parent.join(failed_index.to_string());
    wait_until("a file replaces the store's directory", || {
        std::fs::remove_dir_all(&store).and_then(|()| std::fs::write(&store, "")).ok()
    });
    fixture
}

/// Asserts that the upgraded replicas sign without the failed store, and can replace it.
fn assert_upgrade_finishes(mut fixture: Fixture, new_parent: &Path) {
    wait_until("the cluster switches to heads", || {
        let statuses = fixture.cluster.get_statuses().into_iter().flatten();
        (statuses.filter(|status| status.cluster_version == HEADS_VERSION).count() == 3)
            .then_some(())
    });
    assert!(fixture.sign_batch_on(0, "before", 1)[0].replayed);
    fixture.sign_batch_on(0, "after", 1);

    fixture.cluster.reservation_stores = list_directory_stores(new_parent);
    fixture.cluster.write_spec();
    let cluster = &fixture.cluster;
    cluster.run_command(["cluster", "move-stores", "spec.toml"]);
    cluster.wait_until_ready();
    wait_until("the cluster version rises", || {
        (list_cluster_versions(cluster) == [CLUSTER_VERSION; 3]).then_some(())
    });
}

/// Nothing can write to store 2 between the snapshots and their restore. See journal/bug-forced-move-leaves-records.md.
#[test]
#[should_panic(expected = "known issue: 0.2.0 reuses leaves beside an abandoned record")]
fn known_issue_release_0_2_forms_no_quorum_with_a_record_in_a_replaced_store() {
    let [parent, new_parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let builder = create_release_builder().reservation_stores(list_directory_stores(parent.path()));
    let mut fixture = start_upgrade(builder.signer_count(2));
    fixture.sign_batch_on(1, "second-signer", 1);
    let get_path = |name: &str| parent.path().join(name);
    std::fs::rename(get_path("2"), get_path("failed")).unwrap();
    wait_until("a file replaces the store's directory", || {
        let _ = std::fs::remove_dir_all(get_path("2"));
        std::fs::write(get_path("2"), "").ok()
    });
    // Signer 1 survives (S7), and sees no later mark.
    fixture.cluster.get_signer(1).pause();
    fixture.cluster.ledgers.iter().for_each(|node| node.pause());
    copy_directory(&get_path("0"), &get_path("snapshot"));
    for node in &fixture.cluster.ledgers {
        copy_directory(&node.data_dir, &node.get_copy_path("snapshot"));
    }
    fixture.cluster.ledgers.iter().for_each(|node| node.resume());

    for node in &fixture.cluster.ledgers[..2] {
        node.restart();
        fixture.cluster.wait_for_replicas();
    }
    fixture.cluster.get_ledger(2).restart();
    let wait_for_version = |fixture: &Fixture, version| {
        wait_until("the cluster version rises", || {
            let statuses = fixture.cluster.get_statuses().into_iter().flatten();
            (statuses.filter(|status| status.cluster_version == version).count() == 3).then_some(())
        })
    };
    wait_for_version(&fixture, HEADS_VERSION);
    fixture.cluster.reservation_stores[2] = list_directory_stores(new_parent.path()).remove(2);
    fixture.cluster.write_spec();
    fixture.cluster.run_command(["cluster", "move-stores", "spec.toml"]);
    wait_for_version(&fixture, CLUSTER_VERSION);
    let spent = fixture.sign_batch_on(0, "lost", 200);

    fixture.cluster.get_signer(0).kill();
    fixture.cluster.ledgers.iter().for_each(Node::kill);
    std::fs::remove_file(get_path("2")).unwrap();
    std::fs::rename(get_path("failed"), get_path("2")).unwrap();
    std::fs::remove_dir_all(get_path("0")).unwrap();
    std::fs::rename(get_path("snapshot"), get_path("0")).unwrap();
    fixture.cluster.set_binary(&Release::V0_2.get_binary());
    fixture.cluster.ledgers.iter().for_each(|node| node.restore_data("snapshot"));
    fixture.cluster.ledgers.iter().for_each(Node::start);
    fixture.cluster.get_signer(1).resume();
    for index in 0..100 {
        let Ok(signature) = fixture.sign_on(1, &format!("after-{index}")) else { return };
        assert!(
            spent.iter().all(|earlier| earlier.leaf_index != signature.leaf_index),
            "known issue: 0.2.0 reuses leaves beside an abandoned record"
        );
    }
}

fn wait_for_advice(fixture: &Fixture, expected: &[&str]) {
    wait_until(&format!("the status contains {expected:?}"), || {
        let status = fixture.cluster.get_cluster_status().to_string();
        expected.iter().all(|text| status.contains(text)).then_some(())
    });
}

#[test]
fn moves_a_store_that_fails_during_the_upgrade() {
    let [old_parent, new_parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    // The last replica cannot create its head.
    let fixture = fail_store_during_upgrade(old_parent.path(), 2, 2);
    fixture.cluster.get_ledger(2).restart();
    assert_upgrade_finishes(fixture, new_parent.path());
}

#[test]
fn advice_finishes_the_upgrade_after_the_store_of_an_upgraded_replica_fails() {
    let [old_parent, new_parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut fixture = fail_store_during_upgrade(old_parent.path(), 1, 0);
    wait_for_advice(
        &fixture,
        &["restart no replica that votes", "return ledger-0 to release 0.2.0"],
    );
    fixture.cluster.set_binary(&Release::V0_2.get_binary());
    fixture.cluster.get_ledger(0).restart();
    fixture.cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    wait_until("ledger-0 votes again", || {
        let status = fixture.cluster.get_statuses().swap_remove(0)?;
        (status.voting_replicas.len() == 3).then_some(())
    });
    fixture.cluster.get_ledger(1).restart();
    for slot in [2, 0] {
        wait_for_advice(&fixture, &["; finish the upgrade."]);
        fixture.cluster.get_ledger(slot).restart();
    }
    assert_upgrade_finishes(fixture, new_parent.path());
}

/// Restarts the remaining replicas against the status's advice, after the store of ledger-0 has failed.
fn check_nothing_lost_without_store(upgraded_count: usize) {
    let [old_parent, new_parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let fixture = fail_store_during_upgrade(old_parent.path(), upgraded_count, 0);
    wait_for_advice(&fixture, &["restart no replica that votes", "return ledger-0"]);
    fixture.cluster.ledgers[upgraded_count..].iter().for_each(Node::restart);
    wait_for_advice(&fixture, &["--nothing-lost` finishes the upgrade"]);
    fixture.run_shell("leafsign recover --nothing-lost");
    assert_upgrade_finishes(fixture, new_parent.path());
}

#[test]
fn nothing_lost_finishes_the_upgrade_without_the_store_of_the_only_upgraded_replica() {
    check_nothing_lost_without_store(1);
}

/// The return of that store would elect a leader.
#[test]
fn nothing_lost_finishes_the_upgrade_without_the_store_of_one_of_two_upgraded_replicas() {
    check_nothing_lost_without_store(2);
}

#[test]
fn one_of_five_replicas_returns_to_0_2_before_the_version_rises() {
    let parent = tempfile::tempdir().unwrap();
    let builder = create_release_builder().reservation_stores(list_directory_stores(parent.path()));
    let mut cluster = start_upgrade(builder.ledger_count(5)).cluster;
    // The regions have 2, 2 and 1 replicas, so the heads' stores are not the default ones.
    let spec_path = cluster.directory().join("spec.toml");
    let mut spec = std::fs::read_to_string(&spec_path).unwrap();
    for slot in [2, 4] {
        let line = format!("  {{ host = \"{}\"", cluster.get_ledger(slot).address);
        let region = format!("]\n[[regions]]\nname = \"region-{slot}\"\nledgers = [\n{line}");
        spec = spec.replace(&line, &region);
    }
    std::fs::write(spec_path, spec).unwrap();
    cluster.run_command(["cluster", "init", "spec.toml", "--output-directory", "."]);
    cluster.get_ledger(1).restart();
    cluster.wait_until_ready();
    let head = cluster.get_statuses().swap_remove(1).unwrap().head.0.unwrap();
    assert_eq!(head.url, cluster.reservation_stores[0]);

    cluster.set_binary(&Release::V0_2.get_binary());
    cluster.get_ledger(1).restart();
    cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    cluster.wait_until_ready();
}
