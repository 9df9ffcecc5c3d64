//! Clusters whose reservation stores are real PostgreSQL servers.

use leafsign_testkit::cluster::{Node, wait_until};
use leafsign_testkit::firewall::Firewall;
use leafsign_testkit::postgres::{PASSWORD, PostgresServer};

use crate::operations::read_metric;
use crate::recovery_fixture::RecordedCluster;
use crate::signing_fixture::create_builder;

#[test]
fn signs_through_dropped_connections_crashes_and_an_unsafe_setting() {
    let servers = [(); 3].map(|()| PostgresServer::start());
    let firewalls = servers.each_ref().map(|server| Firewall::start(server.address));
    let create_store =
        |index: usize| firewalls[index].redirect_url(&servers[index].create_store("store"));
    let urls: Vec<_> = (0..3).map(create_store).collect();
    let mut recorded = RecordedCluster::start_with(create_builder().reservation_stores(urls));

    firewalls.iter().for_each(Firewall::drop_connections);
    recorded.assert_nothing_lost();

    servers[0].reload_setting("fsync", "off");
    recorded.assert_nothing_lost();
    recorded.wait_for_status("degraded", "fsync is off");
    servers[0].reload_setting("fsync", "on");

    servers.iter().for_each(PostgresServer::restart);
    recorded.fixture.cluster.wait_until_ready();
    recorded.assert_nothing_lost();
}

#[test]
fn replicas_take_the_password_and_the_tls_mode_from_the_environment() {
    let server = PostgresServer::start();
    server.create_store("store");
    let url = format!("postgres://store@{}/store", server.address);
    let cluster = create_builder().reservation_stores(vec![url]).create_files();
    for node in &cluster.ledgers {
        let mut command = node.create_command();
        command.env("PGPASSWORD", PASSWORD).env("PGSSLMODE", "verify-full");
        node.spawn(command.env("PGSSLROOTCERT", server.get_path("server.crt")));
    }
    cluster.signers.iter().for_each(Node::start);
    cluster.run_operator_command(["cluster", "bootstrap"]);
    let query = "SELECT count(*) FROM leafsign_objects WHERE name = 'record'";
    assert_eq!(server.run_sql("store", &[query]), "1");
    // The test's certificate has rcgen's default expiry, 4096-01-01.
    let series = r#"leafsign_store_certificate_expiry_timestamp_seconds{host="127.0.0.1"}"#;
    let expiry_time = wait_until(series, || read_metric(cluster.get_ledger(0), series));
    assert_eq!(expiry_time, 67_090_118_400.0);
}

#[test]
fn init_warns_of_a_remote_server_whose_certificate_is_not_verified() {
    let mut cluster = create_builder().create_files();
    for (query, is_warning_expected) in
        [("?sslmode=disable", true), ("?sslmode=verify-full", false)]
    {
        cluster.reservation_stores = vec![format!("postgres://user@store.invalid/db{query}")];
        cluster.write_spec();
        let mut command =
            cluster.create_command(["cluster", "init", "spec.toml", "--output-directory", "."]);
        let output = command.output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{stderr}");
        assert_eq!(stderr.contains("add sslmode=verify-full"), is_warning_expected, "{stderr}");
    }
}
