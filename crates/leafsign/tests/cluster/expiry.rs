//! The status, the readiness and the metrics while signing stops without a fault of a process.

use leafsign_testkit::cluster::{Node, expect_success, wait_until};

use crate::operations::{fetch_ready_status, read_metric};
use crate::recovery_fixture::{RecordedCluster, preload_faketime};

const RENEW: &str = "cluster init spec.toml --output-directory . --renew";
const LIFETIME_SECONDS: u64 = 5;

/// Gives `nodes` certificates that expire soon. Their established links outlive those.
fn install_expiring_certificates(recorded: &RecordedCluster, nodes: &[Node]) {
    let cluster = &recorded.fixture.cluster;
    recorded.run_shell("rm -rf copy; mkdir copy; tar -c authority ledger-? signer-? *operator spec.toml | tar -xp -C copy");
    let mut command = cluster.create_command(RENEW.split(' '));
    let offset = format!("-{}", 365 * 86_400 - LIFETIME_SECONDS);
    preload_faketime(&mut command)
        .env("FAKETIME", offset)
        .current_dir(cluster.directory().join("copy"));
    expect_success(&mut command);
    // The authority must know the certificates that the nodes have.
    recorded.run_shell("cp -p copy/authority/issued.toml authority/");
    for Node { name, .. } in nodes {
        recorded
            .run_shell(&format!("mv copy/{name}/private.key copy/{name}/certificate.pem {name}/"));
    }
}

#[test]
fn signers_with_expired_certificates_are_not_ready_until_the_renewal() {
    let mut recorded = RecordedCluster::start();
    let signers = &recorded.fixture.cluster.signers;
    install_expiring_certificates(&recorded, signers);
    recorded.wait_for_status("degraded", "clients refuse them: signer-0, signer-1");
    for signer in signers {
        assert_eq!(fetch_ready_status(signer), 503);
        assert_eq!(read_metric(signer, "leafsign_signer_ready"), Some(0.0));
    }
    recorded.run_shell(&format!("leafsign {RENEW}"));
    recorded.wait_for_status("ready", "");
    assert!(signers.iter().all(|signer| fetch_ready_status(signer) == 200));
    recorded.assert_nothing_lost();
}

#[test]
fn status_names_the_expired_certificates_of_replicas_that_still_sign() {
    let mut recorded = RecordedCluster::start();
    install_expiring_certificates(&recorded, &recorded.fixture.cluster.ledgers[..1]);
    recorded.wait_for_status("degraded", "have expired: ledger-0. They may still vote");
    install_expiring_certificates(&recorded, &recorded.fixture.cluster.ledgers[1..]);
    recorded.wait_for_status("unknown", "--renew");
    recorded.sign_round();
    recorded.run_shell(&format!("leafsign {RENEW}"));
    recorded.wait_for_status("ready", "");
}

#[test]
fn exports_the_held_leaves() {
    let recorded = RecordedCluster::start();
    let fixture = &recorded.fixture;
    fixture.run_json("key create held --params h5w4 --held-leaves 20");
    let ledger = fixture.cluster.get_ledger(0);
    let series = r#"leafsign_key_held_leaves{key="held"}"#;
    wait_until("the replica exports them", || (read_metric(ledger, series)? == 20.0).then_some(()));
}
