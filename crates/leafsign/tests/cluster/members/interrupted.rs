//! The runbooks work while a `cluster apply` is unfinished.

use leafsign_testkit::cluster::Node;

use super::fixture::{APPLY, ChangingCluster};

const INIT: &str = "leafsign cluster init spec.toml --output-directory .";

#[test]
fn reaches_and_restores_the_replicas_after_a_change_has_replaced_them_all_and_not_finished() {
    let mut cluster = ChangingCluster::start();
    cluster.recorded.run_shell("leafsign cluster backup --output-directory backup");
    cluster.recorded.run_shell("cp spec.toml previous.toml");
    cluster.write_spec(&[3, 4, 5]);
    // The command runs every step, and then fails to write the first node's files.
    cluster.recorded.run_shell("mv signer-0/ca.pem signer-ca.pem; mkdir -p signer-0/ca.pem/file");
    let process = cluster.spawn_apply();
    assert!(!process.wait_for_exit().success());
    assert!(process.read_log().contains("ca.pem"), "{}", process.read_log());
    cluster.recorded.run_shell("rm -r signer-0/ca.pem; mv signer-ca.pem signer-0/ca.pem");
    cluster.removed_nodes.iter().for_each(Node::kill);
    cluster.recorded.run_shell("leafsign cluster move-stores spec.toml");

    let nodes = cluster.get_cluster();
    nodes.list_nodes().for_each(Node::kill);
    nodes.list_nodes().for_each(Node::wipe_data);
    // The files must not get the stores from before the move.
    cluster.recorded.run_shell(
        "{ grep ^reservation_stores previous.toml; grep -v ^reservation_stores spec.toml; } > mixed.toml
        leafsign cluster init mixed.toml --output-directory .
        leafsign cluster restore --backup backup --data-dir data/ledger-3",
    );
    nodes.list_nodes().for_each(Node::start);
    cluster.recorded.run_shell("leafsign recover --restored --stores-intact --yes");
    nodes.wait_until_ready();
    cluster.run_apply();
}

#[test]
fn writes_the_present_ledgers_with_the_stores_of_a_generation_or_on_new_machines() {
    let mut cluster = ChangingCluster::start();
    let read_layout = |cluster: &ChangingCluster| {
        let text = cluster.recorded.run_shell("cat ledger-2/config.toml");
        let config: toml::Table = toml::from_str(&text).unwrap();
        ["ledgers", "reservation_stores"]
            .map(|field| config[field].clone().try_into::<Vec<String>>().unwrap())
    };
    let [ledgers, stores] = read_layout(&cluster);
    cluster.recorded.run_shell("cp spec.toml previous.toml");
    cluster.write_spec(&[0, 1, 3]);
    cluster.recorded.assert_failure(&format!("{APPLY} --timeout 5"), "do not answer");
    cluster.get_cluster().list_nodes().for_each(Node::kill);
    let output = cluster.recorded.run_shell(&format!("{INIT} 2>&1"));
    assert!(output.contains("not those of the spec"), "{output}");
    assert_eq!(read_layout(&cluster), [ledgers.clone(), stores]);

    cluster.write_spec_with_stores(&[0, 1, 3], &[4, 5, 6]);
    cluster.recorded.run_shell(INIT);
    let new_stores = cluster.get_cluster().reservation_stores.clone();
    assert_eq!(read_layout(&cluster), [ledgers.clone(), new_stores]);

    cluster.recorded.run_shell(&format!(
        "sed -e '/name = \"signer/!s/127.0.0.1:/127.0.0.2:/' -e '/^reservation_stores/s|/2\"|/3\"|' previous.toml > spec.toml
        {INIT} --move-ledgers"
    ));
    // These are the stores to which the change has not moved.
    assert!(read_layout(&cluster)[1][2].ends_with("/3"));
    let moved = Vec::from_iter(ledgers.iter().map(|it| it.replace("127.0.0.1", "127.0.0.2")));
    assert_eq!(read_layout(&cluster)[0][..3], moved);
}
