//! A rolling upgrade under load, to a build with another policy and the next cluster version.

mod next_release;
mod previous_moves;
mod previous_release;

use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_testkit::cluster::{Cluster, ClusterBuilder, Node, wait_until};
use serde_json::Value;

#[test]
fn builds_with_different_policies_and_versions_sign_without_a_failure() {
    next_release::run_replica_if_requested();
    let cluster =
        ClusterBuilder::new(env!("CARGO_BIN_EXE_leafsign")).signer_toml("threads = 1").start();
    cluster.run_command(
        "bench setup --keys 2 --teams 5 --params h10w2/h10w2 --output w.json".split(' '),
    );
    let leader = cluster.wait_for_leader();

    // The old build leads the new one, and then follows it.
    let mut histories = Vec::new();
    for slot in [(leader + 1) % 3, (leader + 2) % 3] {
        histories.push(restart_under_load(
            &cluster,
            slot,
            next_release::start_replica,
            histories.len(),
        ));
    }
    histories.push(restart_under_load(&cluster, leader, Node::start, histories.len()));
    assert_eq!(list_cluster_versions(&cluster), [CLUSTER_VERSION; 3]);
    histories.push(restart_under_load(
        &cluster,
        leader,
        next_release::start_replica,
        histories.len(),
    ));
    wait_until("the cluster version rises", || {
        (list_cluster_versions(&cluster) == [CLUSTER_VERSION + 1; 3]).then_some(())
    });

    let old_replica = cluster.get_ledger(leader);
    let refuse_old_build = |node: &Node| {
        node.start();
        assert_eq!(node.wait_for_exit().code(), Some(1));
        next_release::start_replica(node);
    };
    histories.push(restart_under_load(&cluster, leader, refuse_old_build, histories.len()));
    let log = old_replica.read_log();
    let expected = format!(
        "cluster version {}, but this build supports up to {CLUSTER_VERSION}",
        CLUSTER_VERSION + 1
    );
    assert!(log.contains(&expected) && !log.contains("damaged"), "{log}");

    let args = format!("bench check --ledger --json {}", histories.join(" "));
    let report: Value = serde_json::from_str(&cluster.run_command(args.split(' '))).unwrap();
    assert_eq!(report["total"]["failed_count"], 0, "{report}");
    assert_eq!(report["total"]["skipped_leaves"], 0, "{report}");
    assert!(report["coverage"]["retries"].as_u64() > Some(0), "{report}");
    assert!(
        cluster.get_statuses().iter().flatten().all(|status| status.last_refused_index.is_none())
    );
}

/// Stops a replica with SIGTERM, calls `start` on it, and returns the name of the load's history.
fn restart_under_load(
    cluster: &Cluster,
    slot: usize,
    start: fn(&Node),
    step_index: usize,
) -> String {
    let get_record_count = || {
        cluster
            .get_statuses()
            .into_iter()
            .flatten()
            .filter_map(|status| Some(status.audit_head?.record_count))
            .max()
    };
    let (history, earlier_count) = (format!("history-{step_index}"), get_record_count());
    let args = format!("bench --workload w.json --rate 300 --duration 3 --history {history}");
    let load = cluster.spawn_command(args.split(' '));
    wait_until("the load signs", || (get_record_count() > earlier_count).then_some(()));
    let node = cluster.get_ledger(slot);
    assert!(node.terminate().success());
    start(node);
    cluster.wait_for_replicas();
    assert!(load.wait_for_exit().success(), "{}", load.read_log());
    history
}

fn list_cluster_versions(cluster: &Cluster) -> Vec<u32> {
    cluster.get_statuses().iter().flatten().map(|status| status.cluster_version).collect()
}
