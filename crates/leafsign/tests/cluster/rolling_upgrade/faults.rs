//! Faults during the upgrade from the real release 0.2.0.

use std::path::Path;

use leafsign_testkit::cluster::{ClusterBuilder, Node, Release, wait_until};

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

#[test]
#[should_panic(expected = "known issue: a crash during the upgrade seals the ledger")]
fn known_issue_partly_upgraded_cluster_resumes_after_a_crash() {
    let mut fixture = start_upgrade(create_release_builder());
    fixture.cluster.get_ledger(0).restart();
    fixture.cluster.wait_until_ready();

    fixture.cluster.ledgers.iter().for_each(Node::kill);
    fixture.cluster.get_ledger(0).start();
    fixture.cluster.set_binary(&Release::V0_2.get_binary());
    fixture.cluster.ledgers[1..].iter().for_each(Node::start);
    fixture.cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    let cluster = &fixture.cluster;
    let has_state = |states: &[&str]| {
        cluster.get_cluster_status()["state"].as_str().is_some_and(|state| states.contains(&state))
    };
    wait_until("the replicas are sealed or ready", || {
        has_state(&["sealed", "ready"]).then_some(())
    });
    let error = fixture.find_error("leafsign cluster status --wait --timeout 10");
    assert!(error.is_none(), "known issue: a crash during the upgrade seals the ledger: {error:?}");
}

#[test]
#[should_panic(expected = "known issue: a store that fails during the upgrade cannot be moved")]
fn known_issue_moves_a_store_that_fails_during_the_upgrade() {
    let [old_parent, new_parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let builder =
        create_release_builder().reservation_stores(list_directory_stores(old_parent.path()));
    let mut fixture = start_upgrade(builder);
    for node in &fixture.cluster.ledgers[..2] {
        node.restart();
        fixture.cluster.wait_until_ready();
    }
    // The last replica cannot create its head.
    let store = old_parent.path().join("2");
    wait_until("a file replaces the store's directory", || {
        std::fs::remove_dir_all(&store).and_then(|()| std::fs::write(&store, "")).ok()
    });
    fixture.cluster.get_ledger(2).restart();
    wait_until("the last replica answers", || fixture.cluster.get_statuses().swap_remove(2));
    fixture.sign_batch_on(0, "after", 1);

    fixture.cluster.reservation_stores = list_directory_stores(new_parent.path());
    fixture.cluster.write_spec();
    let directory = fixture.cluster.directory();
    let script = format!("cd {directory:?}; leafsign cluster move-stores spec.toml");
    if let Some(error) = fixture.find_error(&script) {
        assert!(error.contains("finish the upgrade first"), "{error}");
        panic!("known issue: a store that fails during the upgrade cannot be moved: {error}");
    }
}

#[test]
#[should_panic(expected = "known issue: 0.2.0 refuses the new configuration")]
fn known_issue_one_of_five_replicas_returns_to_0_2_before_the_version_rises() {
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
    cluster.get_ledger(0).restart();
    cluster.wait_until_ready();

    cluster.set_binary(&Release::V0_2.get_binary());
    let node = cluster.get_ledger(0);
    node.restart();
    wait_until("the replica answers or exits", || {
        (!node.is_running() || cluster.get_cluster_status()["replicas"][0]["status"].is_object())
            .then_some(())
    });
    assert!(
        !node.read_log().contains("unknown field `head_stores`"),
        "known issue: 0.2.0 refuses the new configuration"
    );
    cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    cluster.wait_until_ready();
}
