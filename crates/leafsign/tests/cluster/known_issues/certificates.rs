//! Revocations, which each node keeps in files of its own.

use leafsign_testkit::cluster::{Cluster, wait_until};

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

#[test]
#[should_panic(expected = "known issue: a damaged revocations.toml stops the replica")]
fn known_issue_replica_starts_with_a_damaged_revocations_file() {
    let cluster = create_builder().signer_count(1).start();
    revoke_operator(&cluster);
    let replica = cluster.get_ledger(2);
    let path = replica.data_dir.join("tls/revocations.toml");
    let mut bytes = wait_until("the revocation is saved", || std::fs::read(&path).ok());
    replica.kill();
    bytes[0] ^= 0x80;
    std::fs::write(path, bytes).unwrap();
    replica.start();
    wait_until("the replica exits or answers", || {
        (!replica.is_running() || cluster.get_statuses()[2].is_some()).then_some(())
    });
    assert!(replica.is_running(), "known issue: a damaged revocations.toml stops the replica");
}
