//! Changes to a running cluster: certificates, signers, metrics and logs.

use std::collections::BTreeSet;
use std::process::Command;

use leafsign_testkit::cluster::{Node, expect_failure, expect_success, wait_until};

use crate::recovery_fixture::RecordedCluster;
use crate::signing_fixture::create_builder;

const INIT: &str = "leafsign cluster init spec.toml --output-directory .";
const EXPIRY: &str = "leafsign_certificate_expiry_timestamp_seconds";
const ALERT_RULES: &str = include_str!("../../../../deploy/prometheus/alerts.yml");
const ALERTS_PAGE: &str = include_str!("../../../../docs/operating/alerts.md");

#[test]
fn renews_certificates_without_a_restart() {
    let mut recorded = RecordedCluster::start();
    let cluster = &recorded.fixture.cluster;
    let expiries: Vec<_> = cluster.list_nodes().map(|node| read_metric(node, EXPIRY)).collect();
    recorded.run_shell("echo 'certificate_days = 900' | cat - spec.toml > longer.toml");
    recorded.run_shell("leafsign cluster init longer.toml --output-directory . --renew");
    for (node, old_expiry) in cluster.list_nodes().zip(expiries) {
        wait_until("the node has its new certificate", || {
            (read_metric(node, EXPIRY)? > old_expiry? + 500.0 * 86_400.0).then_some(())
        });
    }
    // A restart makes the other nodes shake hands with their new certificates.
    assert!(cluster.get_ledger(0).terminate().success());
    cluster.get_ledger(0).start();
    cluster.wait_until_ready();
    recorded.assert_nothing_lost();
}

#[test]
fn adds_a_signer_and_revokes_a_removed_one() {
    let mut recorded = RecordedCluster::start();
    let cluster = &mut recorded.fixture.cluster;
    let added = cluster.create_node("signer-2");
    let removed = std::mem::replace(&mut cluster.signers[1], added);
    cluster.write_spec();
    let output = recorded.run_shell(INIT);
    assert!(output.contains("revoked the earlier certificates of signer-1"), "{output}");
    assert_eq!(output.matches("new certificate").count(), 1, "{output}");

    let cluster = &recorded.fixture.cluster;
    cluster.get_signer(1).start();
    wait_until("the removed signer is cut off", || {
        (read_metric(&removed, "leafsign_signer_ready_replicas")? == 0.0).then_some(())
    });
    cluster.wait_until_ready();
    let endpoints: Vec<_> = cluster.signers.iter().map(Node::get_endpoint).collect();
    assert_eq!(recorded.fixture.load_config().endpoints, endpoints);
    recorded.assert_nothing_lost();
}

#[test]
fn refuses_a_certificate_of_another_role() {
    let cluster = create_builder().create_files();
    let directory = cluster.directory();
    let copy_identity = |source: &str, target: &str| {
        for name in ["certificate.pem", "private.key"] {
            std::fs::copy(directory.join(source).join(name), directory.join(target).join(name))
                .unwrap();
        }
    };
    for (source, target, command, expected) in [
        ("ledger-1", "signer-1", "signer --config signer-1/config.toml", "is for ledger-1"),
        ("ledger-1", "ledger-2", "ledger --config ledger-2/config.toml", "is for ledger-1"),
        ("signer-0", "ledger-0", "ledger --config ledger-0/config.toml", "is for signer"),
        ("signer-0", "operator", "cluster status", "is for signer"),
    ] {
        copy_identity(source, target);
        let error = expect_failure(&mut cluster.create_command(command.split(' ')), 1);
        assert!(error.contains(expected), "{command}: {error}");
    }
}

#[test]
fn replica_with_another_key_encryption_key_stops() {
    let cluster = create_builder().start();
    let node = cluster.get_ledger(2);
    assert!(node.terminate().success());
    std::fs::write(node.config_path.with_file_name("key-encryption.key"), "00".repeat(32)).unwrap();
    node.start();
    assert_eq!(node.wait_for_exit().code(), Some(1));
    assert!(node.read_log().contains("key-encryption key differs"));
}

#[test]
fn replica_refuses_the_data_of_another_bootstrap() {
    let recorded = RecordedCluster::start();
    let cluster = &recorded.fixture.cluster;
    let node = cluster.get_ledger(2);
    node.wait_for_checkpoint();
    cluster.list_nodes().for_each(|node| node.kill());
    node.copy_data("trial");
    cluster.list_nodes().for_each(|node| node.wipe_data());
    std::fs::remove_dir_all(cluster.get_store_directory()).unwrap();
    cluster.ledgers.iter().for_each(|node| node.start());
    cluster.run_operator_command(["cluster", "bootstrap"]);
    cluster.wait_for_replicas();
    node.kill();
    node.restore_data("trial");
    node.start();
    assert_eq!(node.wait_for_exit().code(), Some(1));
    assert!(node.read_log().contains("of another bootstrap; move data_dir aside"));
}

#[test]
fn documents_every_alert() {
    let list_names = |text: &'static str, prefix: &str| {
        BTreeSet::from_iter(text.lines().filter_map(|line| line.trim().strip_prefix(prefix)))
    };
    let alert_names = list_names(ALERT_RULES, "- alert: ");
    assert!(alert_names.contains("LeafsignLedgerSealed"), "{alert_names:?}");
    assert_eq!(list_names(ALERTS_PAGE, "### "), alert_names);
}

#[test]
fn exports_the_metrics_that_alerts_and_dashboard_use() {
    let recorded = RecordedCluster::start();
    let cluster = &recorded.fixture.cluster;
    let spent = "leafsign_key_spent_leaves{key=\"key\"}";
    wait_until("the replica reports the spent leaves", || {
        (read_metric(cluster.get_ledger(0), spent)? == recorded.fixture.get_status().spent as f64)
            .then_some(())
    });
    let exported = fetch_metrics(cluster.get_ledger(0)) + &fetch_metrics(cluster.get_signer(0));
    let queries = [
        ALERT_RULES,
        include_str!("../../../../deploy/grafana/dashboard.json"),
        include_str!("../../../../docs/operating/monitoring.md"),
        ALERTS_PAGE,
    ];
    let is_separator = |character: char| !character.is_ascii_alphanumeric() && character != '_';
    let words = queries.iter().flat_map(|text| text.split(is_separator));
    let names: Vec<_> = words.filter(|word| word.starts_with("leafsign_")).collect();
    assert!(names.len() > 30, "only {names:?} were found");
    for name in names {
        // A forecast needs a recent rate, and a store's certificate TLS; postgres.rs checks the latter.
        // This cluster has no unretired store; recovery_moves.rs requires that series.
        let is_exported = exported.contains(name)
            || name.ends_with("exhaustion_timestamp_seconds")
            || name == "leafsign_store_unretired"
            || name == "leafsign_store_certificate_expiry_timestamp_seconds";
        assert!(is_exported, "no node exports {name}");
    }

    let nodes = Vec::from_iter(cluster.list_nodes());
    for step in [
        "submission_wait",
        "ledger",
        "signing_wait",
        "signing",
        "hashing",
        "proposal_wait",
        "lookup",
        "append_to_sync",
        "append_to_markable",
        "append_to_mark",
        "append_to_commit",
        "append_to_apply",
        "append_to_peer_check",
        "head_write",
    ] {
        let name = format!("leafsign_step_duration_seconds_count{{step=\"{step}\"}}");
        let has_samples = nodes.iter().any(|node| read_metric(node, &name) > Some(0.0));
        assert!(has_samples, "no node has a sample of step {step}");
    }

    let release = env!("CARGO_PKG_VERSION");
    let status = recorded.run_shell("leafsign cluster status");
    assert_eq!(status.matches(&format!("release {release}")).count(), 5, "{status}");
    let version = recorded.run_shell("leafsign --version");
    assert!(version.starts_with(&format!("leafsign {release}\nwire version")), "{version}");
    assert_eq!(fetch_ready_status(cluster.get_ledger(0)), 200);

    cluster.ledgers[1..].iter().for_each(Node::kill);
    wait_until("a replica without a majority reports no capacity", || {
        (read_metric(cluster.get_ledger(0), "leafsign_ledger_ready")? == 0.0).then_some(())
    });
    assert_eq!(read_metric(cluster.get_ledger(0), spent), None);
    assert_eq!(fetch_ready_status(cluster.get_ledger(0)), 503);
}

#[test]
fn logs_are_json_without_secrets_and_core_dumps_are_off() {
    let recorded = RecordedCluster::start();
    let cluster = &recorded.fixture.cluster;
    let key_path = cluster.directory().join("authority/key-encryption.key");
    let key_encryption_key = std::fs::read_to_string(key_path).unwrap();
    for node in cluster.signers.iter().chain(&cluster.ledgers) {
        if cfg!(target_os = "linux") {
            let limits =
                std::fs::read_to_string(format!("/proc/{}/limits", node.get_pid().unwrap()));
            let limits = limits.unwrap().split_whitespace().collect::<Vec<_>>().join(" ");
            assert!(limits.contains("Max core file size 0 0"), "{limits}");
        }
        assert!(node.terminate().success(), "{}", node.name);
        let log = node.read_log();
        assert!(log.contains("started"), "{log}");
        assert!(!log.contains(cluster.admin_token()) && !log.contains(key_encryption_key.trim()));
        for line in log.lines() {
            let event: serde_json::Value = serde_json::from_str(line).expect(line);
            assert!(event["level"].is_string() && event["message"].is_string(), "{line}");
        }
    }
}

fn fetch_metrics(node: &Node) -> String {
    let url = format!("http://{}/metrics", node.metrics_address);
    expect_success(Command::new("curl").args(["--silent", "--fail", "--noproxy", "*", &url]))
}

/// Returns the HTTP status of a replica's `/readyz`.
pub fn fetch_ready_status(node: &Node) -> u16 {
    let url = format!("http://{}/readyz", node.metrics_address);
    let options =
        ["--silent", "--noproxy", "*", "--output", "/dev/null", "--write-out", "%{http_code}"];
    expect_success(Command::new("curl").args(options).arg(url)).parse().unwrap()
}

pub fn read_metric(node: &Node, series: &str) -> Option<f64> {
    let text = fetch_metrics(node);
    text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}
