//! Revocations, which each node keeps in files of its own.

use leafsign_testkit::cluster::Cluster;

use crate::revocations::{REPLACE, run_shell, save_operator, wait_until_refused};
use crate::signing_fixture::create_builder;

/// Leaves the operator's revoked files in the directory `revoked`.
fn revoke_operator(cluster: &Cluster) {
    save_operator(cluster, "revoked");
    run_shell(cluster, REPLACE);
    wait_until_refused(cluster, "revoked");
}

#[test]
#[should_panic(expected = "known issue: a replica on an old disk accepts a revoked operator")]
fn known_issue_replica_on_an_old_disk_refuses_a_revoked_operator() {
    let cluster = create_builder().signer_count(1).start();
    let follower = cluster.get_ledger((cluster.wait_for_leader() + 1) % 3);
    follower.copy_data("old");
    revoke_operator(&cluster);
    follower.kill();
    follower.restore_data("old");
    run_shell(&cluster, &format!("cp revoked/operator/ca.pem {}", follower.name));
    follower.start();
    cluster.wait_until_ready();

    let arguments =
        "cluster admin-token create --operator-config revoked/operator.toml --timeout 30";
    let output = cluster.create_command(arguments.split(' ')).output().unwrap();
    assert!(
        !output.status.success(),
        "known issue: a replica on an old disk accepts a revoked operator"
    );
}
