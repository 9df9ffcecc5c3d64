//! Store servers that restart on each other's addresses, before their names follow.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::{Duration, Instant};

use leafsign_protocol::operator::{ReplicaStatus, StoreState};
use leafsign_testkit::cluster::{get_previous_binary, wait_until};
use leafsign_testkit::postgres::PostgresServer;

use crate::recovery_fixture::RecordedCluster;
use crate::signing_fixture::create_builder;

const NAME_UPDATE_DELAY: Duration = Duration::from_secs(5);
const CURRENT_BINARY: &str = env!("CARGO_BIN_EXE_leafsign");

/// Servers that share a port, a password and a file of trusted certificates.
struct NamedServers(Vec<PostgresServer>);

impl NamedServers {
    fn start(server_count: u8) -> Self {
        let mut servers = Vec::from_iter((0..server_count).map(|_| PostgresServer::start()));
        let read_certificate =
            |server: &PostgresServer| std::fs::read_to_string(server.get_path("server.crt"));
        let certificates: String = servers.iter().map(|it| read_certificate(it).unwrap()).collect();
        std::fs::write(servers[0].get_path("all.crt"), certificates).unwrap();
        let port = servers[0].address.port();
        for (number, server) in (2..).zip(&mut servers) {
            server.create_store("store");
            server.address = SocketAddr::from((Ipv4Addr::new(127, 0, 0, number), port));
            server.restart();
        }
        Self(servers)
    }

    /// The first three servers are the stores.
    fn start_cluster(&self, binary: &Path) -> RecordedCluster {
        let urls = (0..3).map(|index| self.format_url(index));
        let mut cluster = create_builder().reservation_stores(urls.collect()).create_files();
        cluster.set_binary(binary);
        cluster.ledgers.iter_mut().for_each(|node| node.set_hosts(&self.format_hosts()));
        cluster.bootstrap();
        RecordedCluster::from_cluster(cluster)
    }

    fn format_url(&self, index: usize) -> String {
        let url = self.0[0].get_store_url("store").replace("server.crt", "all.crt");
        url.replace(&self.0[0].address.ip().to_string(), &format!("store-{index}.test"))
    }

    fn exchange_addresses(&mut self, indexes: [usize; 2]) {
        let [first, second] = self.0.get_disjoint_mut(indexes).unwrap();
        first.kill();
        second.kill();
        std::mem::swap(&mut first.address, &mut second.address);
        first.restart();
        second.restart();
    }

    fn update_names(&self, recorded: &mut RecordedCluster) {
        let replicas = recorded.fixture.cluster.ledgers.iter_mut();
        replicas.for_each(|node| node.set_hosts(&self.format_hosts()));
    }

    fn format_hosts(&self) -> String {
        let lines = self.0.iter().enumerate();
        lines.map(|(index, it)| format!("{} store-{index}.test\n", it.address.ip())).collect()
    }

    fn list_rows(&self, index: usize) -> String {
        self.0[index].run_sql("store", &["SELECT name, version FROM leafsign_objects ORDER BY 1"])
    }
}

#[test]
fn resumes_after_two_stores_exchange_addresses() {
    let mut servers = NamedServers::start(3);
    let mut recorded = servers.start_cluster(CURRENT_BINARY.as_ref());
    check_exchange(&mut servers, &mut recorded);
    recorded.run_shell("leafsign cluster status --wait");
}

/// The third replica keeps that release, so the stores have only its formats. Its own store stays in place.
#[test]
#[ignore = "needs the binary of release 0.4.0"]
fn resumes_after_an_exchange_during_the_upgrade_from_the_previous_release() {
    let mut servers = NamedServers::start(3);
    let mut recorded = servers.start_cluster(&get_previous_binary());
    let cluster = &mut recorded.fixture.cluster;
    cluster.set_binary(CURRENT_BINARY.as_ref());
    for node in &cluster.ledgers[..2] {
        node.restart();
        cluster.wait_for_replicas();
    }
    check_exchange(&mut servers, &mut recorded);
    // That release keeps its connections to the wrong servers.
    let status = recorded.run_shell("leafsign cluster status");
    assert!(!status.contains("--stores-lost"), "{status}");
    recorded.fixture.cluster.get_ledger(2).restart();
    recorded.run_shell("leafsign cluster status --wait");
}

fn check_exchange(servers: &mut NamedServers, recorded: &mut RecordedCluster) {
    let epoch = recorded.get_epoch();
    servers.exchange_addresses([0, 1]);
    let rows = [0, 1].map(|index| servers.list_rows(index));
    // A new process also probes each store.
    recorded.fixture.cluster.get_ledger(0).restart();
    let (start_time, mut statuses) = (Instant::now(), String::new());
    while start_time.elapsed() < NAME_UPDATE_DELAY {
        statuses += &recorded.run_shell("leafsign cluster status || true");
    }
    let later_rows = [0, 1].map(|index| servers.list_rows(index));
    let status = recorded.run_shell("leafsign cluster status || true");
    for text in ["sealed", "--stores-lost", "refill-stores", "no record"] {
        assert!(!statuses.contains(text), "a status contains {text:?}; the last is:\n{status}");
    }
    assert_eq!(later_rows, rows, "a replica wrote to the wrong store");
    recorded.wait_for_status("unavailable", "another store");
    servers.update_names(recorded);
    recorded.assert_resumed(epoch);
}

/// A server that never was a store looks like an emptied one, and keeps its connections open.
#[test]
fn resumes_after_a_store_exchanges_addresses_with_an_empty_server() {
    let mut servers = NamedServers::start(4);
    let mut recorded = servers.start_cluster(CURRENT_BINARY.as_ref());
    servers.exchange_addresses([0, 3]);
    recorded.wait_for_status("degraded", "has no record");
    servers.update_names(&mut recorded);
    recorded.run_shell("leafsign cluster status --wait --timeout 30");
    recorded.assert_nothing_lost();
    assert_eq!(servers.list_rows(3), "");
}

#[test]
fn refill_writes_nothing_to_the_store_at_the_address_of_an_emptied_one() {
    let mut servers = NamedServers::start(3);
    let mut recorded = servers.start_cluster(CURRENT_BINARY.as_ref());
    servers.0[0].run_sql("store", &["DELETE FROM leafsign_objects"]);
    recorded.wait_for_status("degraded", "refill-stores");
    servers.exchange_addresses([0, 1]);
    let rows = servers.list_rows(1);
    let error = recorded.fixture.find_error("timeout 15 leafsign cluster refill-stores");
    assert!(error.is_some(), "the refill succeeded with one usable store");
    assert_eq!(servers.list_rows(1), rows, "a replica wrote to the wrong store");
    servers.update_names(&mut recorded);
    wait_until("the refill succeeds", || {
        let script = "leafsign cluster refill-stores; leafsign cluster status --wait --timeout 20";
        recorded.fixture.is_successful(script).then_some(())
    });
    recorded.assert_nothing_lost();
}

#[test]
fn move_writes_nothing_to_the_store_at_the_address_of_its_destination() {
    let mut servers = NamedServers::start(4);
    let mut recorded = servers.start_cluster(CURRENT_BINARY.as_ref());
    recorded.fixture.cluster.reservation_stores[2] = servers.format_url(3);
    recorded.fixture.cluster.write_spec();
    servers.exchange_addresses([1, 3]);
    let rows = servers.list_rows(1);
    recorded.assert_failure("leafsign cluster move-stores spec.toml", "another store");
    assert_eq!(servers.list_rows(1), rows, "a replica wrote to the wrong store");
    servers.update_names(&mut recorded);
    recorded.run_shell("leafsign cluster status --wait --timeout 30");
    recorded.run_shell("leafsign cluster move-stores spec.toml");
    recorded.assert_nothing_lost();
}

#[test]
fn restore_waits_for_two_stores_that_exchanged_addresses() {
    let mut servers = NamedServers::start(3);
    let mut recorded = servers.start_cluster(CURRENT_BINARY.as_ref());
    recorded.copy_all_data("old");
    recorded.sign_round();
    servers.exchange_addresses([0, 1]);
    let rows = [0, 1].map(|index| servers.list_rows(index));
    recorded.restore_all_nodes("old");
    let status = recorded.wait_for_status("", "another store");
    assert!(!status.contains("--stores-lost"), "{status}");
    for options in ["--nothing-lost", "--restored --yes"] {
        let script = format!("timeout 10 leafsign recover {options}");
        assert!(
            !recorded.fixture.is_successful(&script),
            "{options} succeeded with one usable store"
        );
    }
    assert_eq!([0, 1].map(|index| servers.list_rows(index)), rows);
    servers.update_names(&mut recorded);
    recorded.assert_rolled_back();
    // Two stores show the rollback, but the restore needs all three.
    wait_until("every replica reaches every store", || {
        let reaches_stores = |status: ReplicaStatus| {
            status.stores.len() == 3
                && status.stores.iter().all(|store| store.state != StoreState::Unavailable)
        };
        let mut statuses = recorded.fixture.cluster.get_statuses().into_iter();
        statuses.all(|status| status.is_some_and(reaches_stores)).then_some(())
    });
    recorded.recover_restored();
    recorded.assert_restored(1);
}
