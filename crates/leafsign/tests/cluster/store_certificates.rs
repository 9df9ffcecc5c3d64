//! The certificates of PostgreSQL stores.

use std::process::Command;
use std::time::{Duration, Instant};

use leafsign_testkit::cluster::{Node, expect_success, wait_until};
use leafsign_testkit::postgres::PostgresServer;

use crate::operations::read_metric;
use crate::signing_fixture::create_builder;

const SERIES: &str = r#"leafsign_store_certificate_expiry_timestamp_seconds{host="127.0.0.1"}"#;
const ALTERNATIVE_NAMES: &str = "-addext subjectAltName=DNS:localhost,IP:127.0.0.1";

/// Gives `server` a new self-signed certificate, with the `options` of `openssl req`.
fn renew_certificate(server: &PostgresServer, options: &str) {
    let mut command = Command::new("openssl");
    command.args(["req", "-x509", "-subj", "/CN=localhost"]).args(options.split_whitespace());
    command.arg("-key").arg(server.get_path("server.key"));
    expect_success(command.arg("-out").arg(server.get_path("server.crt")));
    server.run_sql("postgres", &["SELECT pg_reload_conf()"]);
}

#[test]
fn store_certificate_needs_only_a_common_name() {
    let server = PostgresServer::start();
    let url = server
        .create_store("store")
        .replace("127.0.0.1", "localhost")
        .replace("verify-ca", "verify-full");
    renew_certificate(&server, "");
    server.restart();
    let cluster = create_builder().reservation_stores(vec![url]).create_files();
    cluster.ledgers.iter().for_each(Node::start);
    let is_accepted = wait_until("the bootstrap succeeds or names the certificate", || {
        let output =
            cluster.create_command(["cluster", "bootstrap", "--timeout", "3"]).output().unwrap();
        let is_refused = String::from_utf8_lossy(&output.stderr).contains("not valid for name");
        (output.status.success() || is_refused).then_some(output.status.success())
    });
    assert!(is_accepted, "a certificate with only a common name is refused");
}

#[test]
fn store_certificate_metric_follows_a_renewal() {
    check_metric_after_renewals(9);
}

#[test]
fn store_certificate_metric_follows_an_early_renewal() {
    check_metric_after_renewals(365);
}

#[test]
fn store_certificate_metric_has_the_earliest_expiry_of_a_host_s_ports() {
    let servers = [365, 9, 365].map(|validity_days| {
        let server = PostgresServer::start();
        renew_certificate(&server, &format!("{ALTERNATIVE_NAMES} -days {validity_days}"));
        server.restart();
        server
    });
    let urls = servers.iter().map(|server| server.create_store("store")).collect();
    let cluster = create_builder().signer_count(1).reservation_stores(urls).start();
    let max_expiry = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64() + 10.0 * 86_400.0;
    for replica in &cluster.ledgers {
        wait_until(SERIES, || read_metric(replica, SERIES).filter(|expiry| *expiry < max_expiry));
    }
    // The samples span one periodic handshake with each server.
    for _ in 0..70 {
        for replica in &cluster.ledgers {
            let expiry = wait_until(SERIES, || read_metric(replica, SERIES));
            assert!(expiry < max_expiry, "{SERIES} of {} is {expiry}", replica.name);
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn check_metric_after_renewals(first_validity_days: u32) {
    let server = PostgresServer::start();
    renew_certificate(&server, &format!("{ALTERNATIVE_NAMES} -days {first_validity_days}"));
    server.restart();
    let cluster = create_builder()
        .signer_count(1)
        .reservation_stores(vec![server.create_store("store")])
        .start();
    let read_expiry = || wait_until(SERIES, || read_metric(cluster.get_ledger(0), SERIES));
    // A reconnection after a timeout also updates the metric, so one renewal could pass by chance.
    for validity_days in 10..15 {
        let old_expiry = read_expiry();
        renew_certificate(&server, &format!("{ALTERNATIVE_NAMES} -days {validity_days}"));
        let start_time = Instant::now();
        while read_expiry() == old_expiry {
            assert!(
                start_time.elapsed() < Duration::from_secs(10),
                "{SERIES} is still {old_expiry}"
            );
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}
