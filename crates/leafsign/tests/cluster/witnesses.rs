//! Which nodes count as witnesses after a clock gap (S7).

use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use leafsign_testkit::cluster::{Cluster, ClusterBuilder, Node, get_previous_binary, wait_until};
use tokio::time::timeout;

use crate::generations::fixture::get_current_binary;
use crate::recovery_fixture::{RecordedCluster, list_directory_stores, preload_faketime};
use crate::signing_fixture::{Fixture, create_builder};

/// A wall clock that several nodes share. Their monotonic clocks are unchanged.
pub struct SteppedClock {
    offset_path: PathBuf,
}

impl SteppedClock {
    /// Restarts `nodes` with this clock, one at a time.
    pub fn install<'a>(cluster: &Cluster, nodes: impl IntoIterator<Item = &'a Node>) -> Self {
        let clock = Self { offset_path: cluster.directory().join("clock-offset") };
        clock.set_offset("+0");
        for node in nodes {
            let mut command = node.create_command();
            preload_faketime(&mut command).env("FAKETIME_TIMESTAMP_FILE", &clock.offset_path);
            node.kill();
            // With a cache, a signer could step later than the replicas, and be their witness until then.
            node.spawn(command.env("FAKETIME_NO_CACHE", "1"));
            cluster.wait_for_replicas();
            cluster.wait_until_ready();
        }
        clock
    }

    /// Steps the clock to `offset` from the real time, such as `+30s`.
    pub fn set_offset(&self, offset: &str) {
        let new_path = self.offset_path.with_extension("new");
        std::fs::write(&new_path, offset).unwrap();
        std::fs::rename(new_path, &self.offset_path).unwrap();
    }
}

#[test]
fn last_report_of_a_killed_replica_is_no_witness_after_a_clock_step() {
    // With a single store, H10 would prevent the election even with a witness.
    let directory = tempfile::tempdir().unwrap();
    let mut recorded = RecordedCluster::start_with_directories(directory.path());
    let cluster = &recorded.fixture.cluster;
    let clock = SteppedClock::install(cluster, cluster.list_nodes());
    // The heartbeats of the killed signers time out, so that only a replica's report is stale.
    sleep(Duration::from_secs(2));
    cluster.get_ledger((cluster.wait_for_leader() + 1) % 3).kill();
    clock.set_offset("+30s");
    assert_eq!(wait_for_final_state(cluster), "sealed");
    recorded.wait_until_sealed("stepped by +30 s");
    recorded.run_shell("leafsign recover --nothing-lost");
    recorded.fixture.cluster.wait_until_ready();
    recorded.assert_nothing_lost();
}

#[test]
fn running_signers_are_witnesses_after_a_pause_of_all_replicas() {
    let builder = create_builder().ledger_toml("timing.max_pause_ms = 2000");
    let mut recorded = RecordedCluster::start_with(builder);
    let epoch = recorded.get_epoch();
    let replicas = &recorded.fixture.cluster.ledgers;
    replicas.iter().for_each(|node| node.pause());
    sleep(Duration::from_secs(3));
    replicas.iter().for_each(|node| node.resume());
    recorded.assert_resumed(epoch);
    for node in &recorded.fixture.cluster.ledgers {
        assert!(node.read_log().contains("the clocks show a gap"));
    }
}

#[test]
fn running_signers_are_witnesses_after_a_step_of_the_replicas_clocks() {
    // The step is a gap, but within `max_clock_error_ms` of the signers' clocks.
    let builder = create_builder().ledger_toml("timing.max_pause_ms = 2000");
    let mut recorded = RecordedCluster::start_with(builder);
    let (epoch, cluster) = (recorded.get_epoch(), &recorded.fixture.cluster);
    SteppedClock::install(cluster, &cluster.ledgers).set_offset("+5s");
    for node in &cluster.ledgers {
        wait_until("the replica logs the gap", || {
            node.read_log().contains("the clocks show a gap").then_some(())
        });
    }
    recorded.assert_resumed(epoch);
}

#[test]
fn queued_heartbeat_is_no_witness_after_a_pause_of_all_nodes() {
    // The pause is a gap, but shorter than `max_clock_error_ms`.
    let builder = create_builder()
        .ledger_toml("timing.max_pause_ms = 2000")
        .signer_toml("max_pause_ms = 2000");
    let recorded = RecordedCluster::start_with(builder);
    let cluster = &recorded.fixture.cluster;
    // The signers' next heartbeats wait in the replicas' sockets.
    cluster.ledgers.iter().for_each(|node| node.pause());
    sleep(Duration::from_millis(500));
    cluster.signers.iter().for_each(|node| node.pause());
    sleep(Duration::from_secs(3));
    cluster.ledgers.iter().for_each(|node| node.resume());
    sleep(Duration::from_secs(2));
    cluster.signers.iter().for_each(|node| node.resume());
    assert_eq!(wait_for_final_state(cluster), "sealed");
}

#[test]
fn queued_append_starts_no_uptime_after_a_clock_step() {
    let recorded = RecordedCluster::start();
    let Fixture { cluster, runtime, client, .. } = &recorded.fixture;
    let clock = SteppedClock::install(cluster, cluster.list_nodes());
    let follower = cluster.get_ledger((cluster.wait_for_leader() + 1) % 3);
    // The leader's appends wait in the follower's socket.
    follower.pause();
    for _ in 0..4 {
        let request = client.create_token("admin", None);
        _ = runtime.block_on(async { timeout(Duration::from_millis(100), request).await });
    }
    cluster.list_nodes().for_each(|node| node.pause());
    clock.set_offset("+30s");
    cluster.list_nodes().for_each(|node| node.resume());
    assert_eq!(wait_for_final_state(cluster), "sealed");
}

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn signer_of_the_previous_release_is_a_witness_only_without_a_clock_gap() {
    let directory = tempfile::tempdir().unwrap();
    let builder = ClusterBuilder::new(get_previous_binary())
        .signer_count(1)
        .ledger_toml("timing.max_pause_ms = 2000")
        .reservation_stores(list_directory_stores(directory.path()));
    let mut recorded = RecordedCluster::start_with(builder);
    let epoch = recorded.get_epoch();
    recorded.fixture.cluster.upgrade_replicas(get_current_binary());
    let replicas = &recorded.fixture.cluster.ledgers;
    replicas.iter().for_each(Node::kill);
    replicas.iter().for_each(Node::start);
    recorded.assert_resumed(epoch);

    // Its heartbeats echo no nonce, so nothing tells a new one from one that waited in a socket.
    let cluster = &recorded.fixture.cluster;
    cluster.ledgers.iter().for_each(|node| node.pause());
    sleep(Duration::from_secs(3));
    cluster.ledgers.iter().for_each(|node| node.resume());
    recorded.wait_until_sealed("paused for");
    recorded.run_shell("leafsign recover --nothing-lost");
    recorded.assert_resumed(epoch);
}

/// Waits until the ledger is sealed or has a leader, and returns its state.
fn wait_for_final_state(cluster: &Cluster) -> String {
    wait_until("the ledger is sealed or has a leader", || {
        let state = cluster.get_cluster_status()["state"].as_str()?.to_owned();
        ["sealed", "ready", "degraded"].contains(&state.as_str()).then_some(state)
    })
}
