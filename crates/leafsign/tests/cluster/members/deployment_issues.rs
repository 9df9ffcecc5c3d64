//! The files that `cluster init` and `cluster apply` write.

use leafsign_protocol::operator::ReplicaStatus;
use leafsign_testkit::cluster::{Cluster, Node, wait_until};

use super::fixture::{APPLY, ChangingCluster};

const INIT: &str = "leafsign cluster init spec.toml --output-directory .";

/// Copies `authority/` to `offline`, and then grows to six replicas. Region N has the slots and the
/// stores N and N + 3.
fn start_grown_cluster() -> ChangingCluster {
    let mut cluster = ChangingCluster::start();
    cluster.recorded.run_shell("cp -a authority offline");
    cluster.write_spec(&[0, 1, 2, 3, 4, 5]);
    let nodes = &mut cluster.recorded.fixture.cluster;
    nodes.region_count = 3;
    nodes.ledgers.sort_by_key(|node| node.name.as_bytes().last().map(|digit| digit % 3));
    nodes.write_spec();
    nodes.ledgers.sort_by_key(|node| node.name.clone());
    let process = cluster.spawn_apply();
    assert!(process.wait_for_exit().success(), "{}", process.read_log());
    cluster.assert_ready();
    cluster
}

fn list_head_urls(cluster: &Cluster) -> Vec<String> {
    let find_head_url = |status: Option<ReplicaStatus>| Some(status?.head.0?.url);
    wait_until("every replica answers", || {
        cluster.get_statuses().into_iter().map(find_head_url).collect()
    })
}

#[test]
fn keeps_each_slot_in_its_region_on_new_machines() {
    let cluster = start_grown_cluster();
    let read_regions = || cluster.recorded.run_shell("grep ^regions ledger-0/config.toml");
    let expected = read_regions();
    // A refusal that asks for the slots is correct too.
    cluster.recorded.run_shell(&format!(
        "sed -i '/name = \"signer/!s/127.0.0.1:/127.0.0.2:/' spec.toml
        grep -q 127.0.0.2: spec.toml
        {INIT} --move-ledgers || true"
    ));
    assert_eq!(read_regions(), expected, "--move-ledgers gives slots to other regions");
}

#[test]
fn keeps_the_heads_in_a_restore_with_an_outdated_authority() {
    let cluster = start_grown_cluster();
    let (recorded, nodes) = (&cluster.recorded, cluster.get_cluster());
    let expected = list_head_urls(nodes);
    recorded.run_shell("leafsign cluster backup --output-directory backup");
    nodes.list_nodes().for_each(Node::kill);
    nodes.list_nodes().for_each(Node::wipe_data);
    for (slot, Node { address, .. }) in nodes.ledgers.iter().enumerate() {
        recorded.run_shell(&format!("sed -i 's/\"{address}\"/&, slot = {slot}/' spec.toml"));
    }
    recorded.run_shell("rm -r authority && mv offline authority");
    recorded.assert_failure(&format!("{INIT} --move-ledgers"), "set `head_stores`");
    recorded.run_shell(&format!(
        "sed -i '1i head_stores = [0, 3, 1, 4, 2, 5]' spec.toml
        {INIT} --move-ledgers
        leafsign cluster restore --backup backup --data-dir data/ledger-0"
    ));
    nodes.list_nodes().for_each(Node::start);
    recorded.run_shell("leafsign recover --restored --stores-intact --yes");
    nodes.wait_until_ready();
    assert_eq!(
        list_head_urls(nodes),
        expected,
        "a restore with an outdated authority moves the heads"
    );
}

#[test]
fn announces_a_new_certificate_series_after_a_refused_command() {
    let ChangingCluster { recorded, .. } = &ChangingCluster::start();
    recorded.run_shell(&format!(
        "cp -a authority offline
        {INIT} --renew
        rm -r authority && mv offline authority"
    ));
    (0..2).for_each(|_| recorded.assert_failure(APPLY, "First run `leafsign cluster init`"));
    assert!(
        recorded.run_shell(INIT).contains("every earlier certificate is revoked"),
        "a rerun does not announce a new certificate series"
    );
    assert!(!recorded.run_shell(INIT).contains("revoked"));
}

#[test]
fn keeps_the_removal_of_a_signer_during_an_apply() {
    let mut cluster = ChangingCluster::start();
    cluster.write_spec(&[0, 1, 2, 3, 4]);
    let process = cluster.get_cluster().spawn_command(["cluster", "apply", "spec.toml"]);
    wait_until("the command waits for the new replicas", || {
        process.read_log().contains("start it with an empty data directory").then_some(())
    });
    let signer = cluster.recorded.fixture.cluster.signers.pop().unwrap();
    assert!(signer.terminate().success());
    let nodes = cluster.get_cluster();
    nodes.write_spec();
    // A refusal of the second command is correct too.
    let is_removed =
        nodes.create_command(INIT.split(' ').skip(1)).output().unwrap().status.success();
    nodes.ledgers[3..].iter().for_each(Node::start);
    process.wait_for_exit();
    let endpoints = cluster.recorded.fixture.load_config().endpoints;
    assert!(
        !(is_removed && endpoints.contains(&signer.get_endpoint())),
        "cluster apply undoes a concurrent cluster init"
    );
}

#[test]
fn starts_a_signer_that_cannot_save_a_revocation_and_saves_it_later() {
    let ChangingCluster { recorded, .. } = &ChangingCluster::start();
    let signer = recorded.fixture.cluster.get_signer(0);
    assert!(signer.terminate().success());
    // This fails the write as a full disk does, also for root.
    std::fs::create_dir_all(signer.data_dir.join("tls/revocations.new")).unwrap();
    recorded.run_shell("leafsign cluster replace spec.toml --node backup-operator");
    let count_starts = || signer.read_log().matches("signer started").count();
    let start_count = count_starts();
    signer.start();
    let is_running = wait_until("the signer starts or exits", || {
        let is_running = signer.is_running();
        (!is_running || count_starts() > start_count).then_some(is_running)
    });
    assert!(is_running, "a signer that cannot save a revocation exits");
    let path = signer.data_dir.join("tls/revocations.toml");
    assert!(!path.exists());
    std::fs::remove_dir(path.with_extension("new")).unwrap();
    wait_until("the revocation is saved", || path.exists().then_some(()));
}
