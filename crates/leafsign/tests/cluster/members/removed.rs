//! Commands that reach only removed replicas.

use leafsign_testkit::cluster::{Node, wait_until};

use super::fixture::ChangingCluster;

#[test]
fn recover_names_the_replicas_that_an_old_operator_file_lacks() {
    let mut cluster = ChangingCluster::start();
    cluster.get_cluster().ledgers.iter().for_each(|node| node.copy_data("old"));
    cluster.recorded.run_shell("tar -cf old-files.tar operator operator.toml ledger-?");
    // The removed replicas learn of the change only from stores that they know.
    let stores = cluster.get_cluster().reservation_stores.clone();
    cluster.write_spec(&[3, 4, 5]);
    cluster.recorded.fixture.cluster.reservation_stores = stores;
    cluster.get_cluster().write_spec();
    let process = cluster.spawn_apply();
    assert!(process.wait_for_exit().success(), "{}", process.read_log());
    cluster.removed_nodes.iter().chain(cluster.get_cluster().list_nodes()).for_each(Node::kill);
    cluster.recorded.run_shell("tar -xf old-files.tar");
    for node in &cluster.removed_nodes {
        node.restore_data("old");
        node.start();
    }
    let command = "leafsign recover --nothing-lost --timeout 2";
    wait_until("the error names the present replicas", || {
        let error = cluster.recorded.fixture.find_error(command).expect("the command fails");
        assert!(!error.contains("()"), "{error}");
        error
            .contains("operator.toml has no address for ledger-3, ledger-4, ledger-5")
            .then_some(())
    });
}

#[test]
fn status_lists_the_voters_whose_addresses_a_restore_has_lost() {
    let mut cluster = ChangingCluster::start();
    cluster.recorded.copy_all_data("old");
    cluster.apply_slots(&[0, 1, 2, 3]);
    cluster.get_cluster().list_nodes().for_each(Node::kill);
    // The stores are the present ones, as a restore needs. The files and the disks lack ledger-3.
    cluster.write_spec_with_stores(&[0, 1, 2], &[0, 1, 2, 3]);
    cluster.recorded.run_shell(
        r#"sed -i -E '/^ledgers/s/, "[^"]*"]$/]/; /^regions/d' operator.toml ledger-?/config.toml signer-?/config.toml"#,
    );
    crate::recovery_fixture::RecordedCluster::restore_nodes(
        cluster.get_cluster().list_nodes(),
        "old",
    );
    cluster.recorded.run_shell("leafsign recover --restored --yes --abandon-replica ledger-3");
    cluster.recorded.wait_for_status("degraded", "The files lack the addresses");
    let status = cluster.get_cluster().get_cluster_status();
    assert_eq!(status["replicas"][3]["name"], "ledger-3", "{status}");
    assert!(
        !status["fault_tolerance"]["survived"].to_string().contains("replica_loss"),
        "{status}"
    );
}
