//! The recommended layout needs no operator after two faults: six replicas in three regions, each with
//! its own store. Slots 0 and 1 are in the first region.

use std::thread::sleep;
use std::time::Duration;

use leafsign_protocol::Epoch;
use leafsign_testkit::cluster::{Cluster, Node, wait_until};
use serde_json::json;
use tempfile::TempDir;

use crate::recovery_fixture::RecordedCluster;
use crate::signing_fixture::create_builder;
use crate::witnesses::SteppedClock;

struct SixReplicas {
    recorded: RecordedCluster,
    epoch: Epoch,
    stores: TempDir,
}

impl SixReplicas {
    fn start() -> Self {
        let stores = tempfile::tempdir().unwrap();
        let urls = (0..6).map(|index| format!("file://{}/{index}", stores.path().display()));
        let builder = create_builder().ledger_count(6).region_count(3);
        let builder = builder.ledger_toml("timing.max_pause_ms = 4000");
        let recorded = RecordedCluster::start_with(builder.reservation_stores(urls.collect()));
        Self { epoch: recorded.get_epoch(), recorded, stores }
    }

    fn get_cluster(&self) -> &Cluster {
        &self.recorded.fixture.cluster
    }

    /// Every operation on the store fails afterwards, since its directory is a file.
    fn stop_store(&self, index: usize) {
        let path = self.stores.path().join(index.to_string());
        std::fs::rename(&path, path.with_extension("stopped")).unwrap();
        std::fs::write(path, "").unwrap();
    }

    fn stop_first_region(&mut self) {
        for slot in 0..2 {
            self.get_cluster().get_ledger(slot).kill();
            self.stop_store(slot);
        }
        self.assert_resumed();
    }

    fn assert_resumed(&mut self) {
        self.recorded.assert_resumed(self.epoch);
    }

    /// Like [`Self::assert_resumed`], while slot 0 runs without a head.
    fn assert_resumed_without_first_head(&mut self) {
        let cluster = self.get_cluster();
        wait_until("the five replicas with a head vote", || {
            let mut statuses = cluster.get_statuses().into_iter().skip(1);
            statuses.all(|it| it.is_some_and(|it| it.voting_replicas.len() == 5)).then_some(())
        });
        cluster.wait_for_signers(&Vec::from_iter(&cluster.signers));
        self.recorded.assert_nothing_lost();
        assert_eq!(self.recorded.get_epoch(), self.epoch);
    }

    fn wait_for_tolerance(&self, field: &str, expected: serde_json::Value) {
        wait_until(&format!("{field} is {expected}"), || {
            let status = self.get_cluster().get_cluster_status();
            (status["fault_tolerance"][field] == expected).then_some(())
        });
    }
}

fn wait_for_gaps(node: &Node, count: usize) {
    wait_until("the replica logs the gap", || {
        (node.read_log().matches("the clocks show a gap").count() >= count).then_some(())
    });
}

#[test]
fn signs_after_a_restart_while_a_store_is_down() {
    let mut six = SixReplicas::start();
    six.wait_for_tolerance("not_survived", json!([]));
    six.recorded.wait_for_status("ready", "a restart while a region is down");
    six.stop_store(0);
    six.assert_resumed_without_first_head();
    six.get_cluster().get_ledger(5).restart();
    six.assert_resumed_without_first_head();
}

#[test]
fn signs_after_each_restart_while_a_region_is_down() {
    let mut six = SixReplicas::start();
    six.stop_first_region();
    let survived = ["replica_restart", "store_rollback", "region_rollback", "memory_revert"];
    six.wait_for_tolerance("survived", json!(survived));
    for slot in 2..6 {
        let node = six.get_cluster().get_ledger(slot);
        node.kill();
        node.start();
        six.assert_resumed();
    }
}

#[test]
fn signs_after_a_pause_of_the_leader_while_a_region_is_down() {
    let mut six = SixReplicas::start();
    six.stop_first_region();
    let leader = six.get_cluster().get_ledger(six.get_cluster().wait_for_leader());
    leader.pause();
    sleep(Duration::from_millis(4500));
    leader.resume();
    wait_for_gaps(leader, 1);
    six.assert_resumed();
}

#[test]
fn signs_after_a_clock_step_while_a_region_is_down() {
    let mut six = SixReplicas::start();
    let clock = SteppedClock::install(six.get_cluster(), [six.get_cluster().get_ledger(5)]);
    six.stop_first_region();
    for (count, offset) in [(1, "+30s"), (2, "+0")] {
        clock.set_offset(offset);
        wait_for_gaps(six.get_cluster().get_ledger(5), count);
    }
    six.assert_resumed();
}

#[test]
fn signs_after_a_restart_of_all_replicas_beside_an_emptied_store() {
    let mut six = SixReplicas::start();
    six.get_cluster().ledgers.iter().for_each(Node::kill);
    std::fs::remove_dir_all(six.stores.path().join("0")).unwrap();
    six.get_cluster().ledgers.iter().for_each(Node::start);
    six.get_cluster().wait_for_signers(&Vec::from_iter(&six.get_cluster().signers));
    six.recorded.assert_nothing_lost();
    six.recorded.run_shell("leafsign cluster refill-stores; leafsign cluster status --wait");
    six.assert_resumed();
}
