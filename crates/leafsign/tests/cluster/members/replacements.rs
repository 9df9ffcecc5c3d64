//! `cluster replace` and `cluster init` for several machines, and beside an unfinished `cluster apply`.

use leafsign_testkit::cluster::Node;

use super::fixture::{APPLY, ChangingCluster};

/// Stops the replica at `index` of the spec, and gives it another address and an empty disk.
fn move_ledger(cluster: &mut ChangingCluster, index: usize) {
    let nodes = &mut cluster.recorded.fixture.cluster;
    let name = nodes.ledgers[index].name.clone();
    nodes.ledgers[index] = nodes.create_node(&name);
    nodes.ledgers[index].wipe_data();
    nodes.write_spec();
}

#[test]
fn replaces_a_machine_and_renews_the_certificates_during_an_unfinished_change() {
    let mut cluster = ChangingCluster::start();
    cluster.recorded.run_shell("cp spec.toml previous.toml");
    cluster.write_spec(&[0, 1, 3]);
    cluster.recorded.assert_failure(&format!("{APPLY} --timeout 5"), "do not answer");
    for name in ["previous.toml", "spec.toml"] {
        let output = cluster
            .recorded
            .run_shell(&format!("leafsign cluster init {name} --output-directory . --renew"));
        assert!(!output.contains("revoked"), "{output}");
    }

    move_ledger(&mut cluster, 1);
    let init = "leafsign cluster init spec.toml --output-directory .";
    cluster.recorded.assert_failure(init, "name the lost ledger");
    let output = cluster.recorded.run_shell("leafsign cluster replace spec.toml --node ledger-1");
    assert_eq!(output.matches("revoked").count(), 1, "{output}");
    // The new machine joins only if ledger-2, which this spec lacks, still votes.
    cluster.get_cluster().get_ledger(1).start();
    cluster.recorded.wait_for_status("ready", "ledger-2");
    cluster.run_apply();
    cluster.recorded.assert_nothing_lost();
    cluster.recorded.assert_failure(
        "leafsign cluster init previous.toml --output-directory .",
        "the spec moves",
    );
}

#[test]
fn replaces_two_lost_machines_with_one_command() {
    let mut cluster = ChangingCluster::start();
    cluster.apply_slots(&[0, 1, 2, 3, 4]);
    (3..5).for_each(|index| move_ledger(&mut cluster, index));
    let (replace, options) =
        ("leafsign cluster replace spec.toml", "--node ledger-3 --node ledger-4");
    cluster.recorded.assert_failure(&format!("{replace} --node ledger-3"), options);
    cluster.recorded.run_shell(&format!("{replace} {options}"));
    cluster.get_cluster().ledgers[3..].iter().for_each(Node::start);
    cluster.assert_ready();
}
