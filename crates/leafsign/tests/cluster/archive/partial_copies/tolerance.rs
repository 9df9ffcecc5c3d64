//! The faults that the status says a cluster with partial copies survives.

use super::*;

#[test]
fn status_says_that_one_full_copy_survives_no_loss() {
    let (fixture, _) = start_aged_ledger(0.0004);
    replace_disk(&fixture, 2);
    let node = fixture.cluster.get_ledger(1);
    node.kill();
    node.wipe_data();
    node.start();
    wait_for_advice(&fixture, "not a full copy yet: ledger-1, ledger-2.", 1);
    let survived = wait_until("the status lists the survived faults", || {
        let status = fixture.cluster.get_cluster_status();
        let is_settled = status["advice"].as_str()?.starts_with("not a full copy yet");
        status["fault_tolerance"]["survived"].as_array().filter(|_| is_settled).cloned()
    });
    assert!(
        !survived.contains(&"replica_loss".into()),
        "the status says that the only full copy may be lost"
    );
}
