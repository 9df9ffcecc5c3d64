//! Clusters whose reservation stores, on a real S3 server, fail in each way.

use std::time::Duration;

use http::header::{IF_MATCH, IF_NONE_MATCH};
use leafsign_testkit::cluster::{Node, expect_failure, wait_until};
use leafsign_testkit::s3::{FaultProxy, S3Server, StoreFault};

use crate::operations::read_metric;
use crate::recovery::EMPTY_STORE;
use crate::recovery_fixture::{RecordedCluster, Runbook};
use crate::signing_fixture::create_builder;

/// Stores on one server, each behind a proxy of its own.
pub struct Stores {
    pub proxies: Vec<FaultProxy>,
    pub urls: Vec<String>,
    pub server: S3Server,
}

impl Stores {
    pub fn start(store_count: usize) -> Self {
        let server = S3Server::start();
        let proxies: Vec<_> = (0..store_count).map(|_| FaultProxy::start(&server)).collect();
        let urls = proxies
            .iter()
            .zip(["a", "b", "c"])
            .map(|(proxy, prefix)| proxy.get_store_url(prefix))
            .collect();
        Self { proxies, urls, server }
    }

    pub fn start_cluster(&self) -> RecordedCluster {
        RecordedCluster::start_with(create_builder().reservation_stores(self.urls.clone()))
    }

    /// Waits until the status and a replica's metrics show store `index` in `state`.
    fn wait_for_state(&self, recorded: &RecordedCluster, index: usize, state: &str) {
        let cluster = &recorded.fixture.cluster;
        let series =
            format!("leafsign_store_state{{store=\"{}\",state=\"{state}\"}}", self.urls[index]);
        wait_until(&format!("store {index} is {state}"), || {
            let is_shown = cluster.get_cluster_status()["stores"][index]["state"] == state;
            (is_shown && read_metric(cluster.get_ledger(0), &series)? == 1.0).then_some(())
        });
    }
}

#[test]
fn signs_while_one_store_of_three_fails_and_refuses_without_two() {
    let stores = Stores::start(3);
    let mut recorded = stores.start_cluster();
    stores.proxies[0].set_fault(StoreFault::Stale);
    recorded.wait_for_status("degraded", "ledger-0 cannot vote with its head");
    recorded.assert_nothing_lost();
    stores.proxies[0].set_fault(StoreFault::Unreachable);
    stores.wait_for_state(&recorded, 0, "unavailable");
    recorded.wait_for_status("degraded", &format!("store {} is unavailable", stores.urls[0]));
    recorded.assert_nothing_lost();

    stores.proxies[1].set_fault(StoreFault::Unreachable);
    assert_eq!(recorded.fixture.post_message(0, "key", "round-3-0", b"round-3-0").status, 503);
    recorded.wait_for_status("unavailable", "a majority of the reservation stores");
    stores.proxies[0].set_fault(StoreFault::None);
    let cluster = &recorded.fixture.cluster;
    cluster.wait_for_signers(&Vec::from_iter(&cluster.signers));
    recorded.wait_for_status("degraded", &format!("store {} is unavailable", stores.urls[1]));
    recorded.assert_nothing_lost();
}

#[test]
fn signs_with_a_store_that_is_slow_loses_responses_or_restarts() {
    let stores = Stores::start(1);
    let mut recorded = stores.start_cluster();
    for fault in [StoreFault::Slow(Duration::from_millis(100)), StoreFault::LosesWriteResponses] {
        stores.proxies[0].set_fault(fault);
        recorded.assert_nothing_lost();
    }
    stores.server.kill();
    recorded.wait_for_status("unavailable", "is unavailable");
    stores.server.restart();
    recorded.fixture.cluster.wait_until_ready();
    recorded.assert_nothing_lost();
}

#[test]
fn stale_store_of_three_hides_no_rollback() {
    let stores = Stores::start(3);
    let mut recorded = stores.start_cluster();
    stores.proxies[0].set_fault(StoreFault::Unreachable);
    recorded.copy_all_data("old");
    recorded.sign_round();
    recorded.fixture.cluster.list_nodes().for_each(Node::kill);

    // The only store that answers agrees with the old disks.
    stores.proxies[0].set_fault(StoreFault::None);
    stores.proxies[1..].iter().for_each(|proxy| proxy.set_fault(StoreFault::Unreachable));
    recorded.restore_all_nodes("old");
    recorded.wait_for_status("unavailable", "needs a majority of the reservation stores");
    recorded.assert_failure("leafsign recover --nothing-lost --timeout 0", "waiting for");
    recorded.assert_failure(
        "leafsign recover --restored --yes --stores-lost --generation 1 --timeout 0",
        "no majority of the reservation stores",
    );
    assert_eq!(recorded.fixture.post_message(0, "key", "stale", b"stale").status, 503);
    stores.proxies[1].set_fault(StoreFault::None);
    // Only the third head can tell whether the second one's mark was committed.
    stores.wait_for_state(&recorded, 1, "current");
    recorded.assert_failure("leafsign recover --nothing-lost --timeout 3", "waiting for");
    assert_eq!(recorded.fixture.post_message(0, "key", "stale", b"stale").status, 503);
    recorded.assert_failure("leafsign recover --restored --yes", "not every reservation store");
    recorded.run_shell("leafsign recover --restored --stores-intact --yes");
    stores.proxies[2].set_fault(StoreFault::None);
    recorded.assert_restored(1);
}

#[test]
fn emptied_stores_are_refilled_only_by_a_command() {
    let stores = Stores::start(3);
    let mut recorded = stores.start_cluster();
    stores.proxies[2].set_fault(StoreFault::Emptied);
    recorded.wait_for_status("degraded", "refill-stores");
    recorded.assert_nothing_lost();
    stores.wait_for_state(&recorded, 2, "empty");
    Runbook::open(EMPTY_STORE).run_step(&recorded, "");
    stores.wait_for_state(&recorded, 2, "current");
    // The replica's new head is now part of every majority.
    recorded.run_shell("leafsign cluster status --wait");
    stores.proxies[0].set_fault(StoreFault::Unreachable);
    recorded.assert_nothing_lost();
}

#[test]
fn store_that_ignores_conditions_is_not_used() {
    let stores = Stores::start(3);
    stores.proxies[1].set_fault(StoreFault::IgnoresCondition(IF_MATCH));
    let cluster = create_builder().reservation_stores(stores.urls.clone()).create_files();
    cluster.ledgers.iter().for_each(Node::start);
    wait_until("the bootstrap names the store", || {
        let error = expect_failure(
            &mut cluster.create_command(["cluster", "bootstrap", "--timeout", "0"]),
            1,
        );
        (error.contains(&stores.urls[1]) && error.contains("condition")).then_some(())
    });
    drop(cluster);

    stores.proxies[1].set_fault(StoreFault::None);
    let mut recorded = stores.start_cluster();
    stores.proxies[1].set_fault(StoreFault::IgnoresCondition(IF_NONE_MATCH));
    recorded.fixture.cluster.get_ledger(0).restart();
    recorded.wait_for_status("degraded", "condition");
    stores.wait_for_state(&recorded, 1, "unavailable");
    recorded.fixture.cluster.wait_until_ready();
    recorded.assert_nothing_lost();
}

/// The six requests of a new process's probe then take longer than any one request may.
#[test]
fn restarted_replica_rejoins_through_a_slow_store() {
    let stores = Stores::start(3);
    let recorded = stores.start_cluster();
    let cluster = &recorded.fixture.cluster;
    stores.proxies[2].set_fault(StoreFault::Slow(Duration::from_millis(900)));
    cluster.get_ledger(2).restart();
    cluster.wait_for_replicas();
}

#[test]
fn restore_finishes_if_the_coordinator_starts_without_its_store() {
    let directory = tempfile::tempdir().unwrap();
    let recorded = RecordedCluster::start_with_directories(directory.path());
    let cluster = &recorded.fixture.cluster;
    recorded.run_shell("leafsign cluster backup --output-directory backup");
    cluster.ledgers.iter().for_each(Node::kill);
    cluster.ledgers.iter().for_each(Node::wipe_data);
    let store = directory.path().join("0");
    std::fs::rename(&store, directory.path().join("offline")).unwrap();
    std::fs::write(store, "").unwrap();
    recorded.run_shell("env -u LEAFSIGN_OPERATOR_CONFIG leafsign cluster restore --backup backup --data-dir data/ledger-0");
    cluster.ledgers.iter().for_each(Node::start);
    recorded.wait_for_status("sealed", "");
    recorded.run_shell("leafsign recover --restored --stores-intact --yes --timeout 10");
}
