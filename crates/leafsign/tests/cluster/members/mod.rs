//! `cluster apply` on real processes.

mod deployment_issues;
mod fixture;
mod interrupted;
mod removed;
mod replacements;
mod steps;

use leafsign_protocol::operator::ReplicaStatus;
use leafsign_testkit::cluster::{Node, wait_until};

use self::fixture::{APPLY, ChangingCluster};

#[test]
fn grows_replaces_replicas_and_shrinks_without_a_failed_request() {
    let mut cluster = ChangingCluster::start();
    let load = cluster.start_load();
    cluster.apply_slots(&[0, 1, 2, 3, 4, 5]);
    cluster.apply_slots(&[0, 1, 3, 4, 6, 7]);
    cluster.apply_slots(&[3, 4, 6]);
    cluster.removed_nodes.iter().for_each(Node::kill);
    load.finish(&cluster);
    cluster.recorded.assert_nothing_lost();
}

#[test]
fn keeps_each_head_in_its_region_when_the_new_stores_are_appended() {
    let mut cluster = ChangingCluster::start();
    cluster.write_spec(&[0, 1, 2, 3, 4, 5]);
    // Region N has the slots and the stores N and N + 3.
    let nodes = &mut cluster.recorded.fixture.cluster;
    nodes.region_count = 3;
    nodes.ledgers.sort_by_key(|node| node.name.as_bytes().last().map(|digit| digit % 3));
    nodes.write_spec();
    nodes.ledgers.sort_by_key(|node| node.name.clone());
    let process = cluster.spawn_apply();
    assert!(process.wait_for_exit().success(), "{}", process.read_log());
    cluster.assert_ready();

    let nodes = cluster.get_cluster();
    let find_head_url = |status: Option<ReplicaStatus>| Some(status?.head.0?.url);
    let head_urls = wait_until("every replica answers", || {
        nodes.get_statuses().into_iter().map(find_head_url).collect::<Option<Vec<_>>>()
    });
    assert_eq!(head_urls, nodes.reservation_stores);
    // The slots take the stores in turn, which needs no field.
    cluster.recorded.run_shell("leafsign cluster init spec.toml --output-directory .");
    cluster.recorded.run_shell("! grep head_stores ledger-*/config.toml");
}

#[test]
fn nodes_with_old_files_and_disks_learn_the_present_replicas() {
    let mut cluster = ChangingCluster::start();
    cluster.get_cluster().get_ledger(0).copy_data("old");
    let files = "ledger-0/config.toml signer-0/config.toml signer-1/config.toml operator.toml";
    cluster.recorded.run_shell(&format!("tar -cf old-files.tar {files}"));
    cluster.apply_slots(&[0, 3, 4]);
    cluster.removed_nodes.iter().for_each(Node::kill);
    cluster.recorded.sign_round();

    cluster.recorded.run_shell("tar -xf old-files.tar");
    let (replica, signers) = (cluster.get_cluster().get_ledger(0), &cluster.get_cluster().signers);
    replica.kill();
    replica.restore_data("old");
    replica.start();
    signers.iter().for_each(Node::restart);
    cluster.assert_ready();
    cluster.get_cluster().wait_until_ready();
    cluster.recorded.assert_nothing_lost();
}

#[test]
fn restores_a_backup_from_before_the_change_onto_the_present_replicas() {
    let mut cluster = ChangingCluster::start();
    cluster.recorded.run_shell("leafsign cluster backup --output-directory backup");
    cluster.apply_slots(&[0, 3, 4]);
    cluster.recorded.sign_round();
    cluster.removed_nodes.iter().chain(cluster.get_cluster().list_nodes()).for_each(Node::kill);
    cluster.get_cluster().ledgers.iter().for_each(Node::wipe_data);

    cluster.recorded.run_shell("leafsign cluster restore --backup backup --data-dir data/ledger-4");
    cluster.get_cluster().list_nodes().for_each(Node::start);
    cluster.recorded.assert_rolled_back();
    cluster.recorded.recover_restored();
    cluster.recorded.assert_restored(1);
    cluster.assert_ready();
}

#[test]
fn resumes_after_a_kill_of_the_command_and_of_the_leader() {
    let mut cluster = ChangingCluster::start();
    cluster.write_spec(&[1, 3, 4]);
    let plan = cluster.recorded.run_shell(&format!("{APPLY} --dry-run"));
    assert!(plan.contains("2. add ledger-3") && plan.contains("5. remove ledger-2"), "{plan}");
    cluster
        .recorded
        .assert_failure(&format!("{APPLY} --timeout 5"), "do not answer: ledger-3, ledger-4");

    let process = cluster.spawn_apply();
    wait_until("a removal starts", || {
        process.read_log().contains("\nremove ledger-0").then_some(())
    });
    process.kill();
    let status = cluster.get_cluster().get_cluster_status();
    let mut rows = status["replicas"].as_array().unwrap().iter();
    let leader = rows.find(|row| row["status"]["role"] == "leader").map(|row| &row["name"]);
    let nodes = cluster.get_cluster().ledgers.iter().chain(&cluster.removed_nodes);
    nodes.filter(|node| leader.is_some_and(|name| *name == node.name)).for_each(Node::restart);

    cluster.apply_slots(&[1, 3, 4]);
    assert!(cluster.recorded.run_shell(&format!("{APPLY} --dry-run")).contains("has the replicas"));
    cluster.recorded.assert_nothing_lost();
}

#[test]
fn refuses_to_lose_the_majority_but_replaces_a_lost_replica() {
    let mut cluster = ChangingCluster::start();
    cluster.get_cluster().get_ledger(2).kill();
    wait_until("the leader misses ledger-2", || {
        let mut statuses = cluster.get_cluster().get_statuses().into_iter().flatten();
        statuses.all(|status| status.voting_replicas.len() == 2).then_some(())
    });
    let address = cluster.get_cluster().get_ledger(1).address;
    cluster.recorded.run_shell(&format!("grep -v {address} spec.toml > smaller.toml"));
    cluster
        .recorded
        .assert_failure("leafsign cluster apply smaller.toml", "repair or remove ledger-2 first");

    cluster.apply_slots(&[0, 1, 3]);
    cluster.recorded.assert_nothing_lost();
}
