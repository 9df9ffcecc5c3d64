//! Runs the tests of the installed Python package against a cluster.

use leafsign_testkit::cluster::{Node, PortBlock, wait_until};

use crate::login::start_cluster_and_provider;
use crate::signing_fixture::Fixture;

#[test]
#[ignore = "needs LEAFSIGN_PACKAGE_ENVIRONMENT, which scripts/test-python-package creates"]
fn python_package_passes_its_tests() {
    let environment = std::env::var("LEAFSIGN_PACKAGE_ENVIRONMENT").unwrap();
    let (fixture, provider) = start_cluster_and_provider();
    let id_token = provider.issue_token(&fixture, "leafsign", "acme/boot", "refs/tags/v1");
    fixture.write_file("id-token", id_token);
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    let vault_ports = PortBlock::reserve(2);
    // The copy is outside the checkout, so only the installed package can be imported.
    fixture.run_shell(&format!(
        "cp -r {source:?}/clients/python/tests tests; . {environment:?}/bin/activate
        LEAFSIGN_SOURCE={source:?} VAULT_PORT={} pytest --quiet tests >&2",
        vault_ports.ports.start
    ));
}

#[test]
#[ignore = "needs LEAFSIGN_PACKAGE_ENVIRONMENT, which scripts/test-python-package creates"]
fn python_package_reads_a_public_key_of_a_sealed_ledger() {
    let environment = std::env::var("LEAFSIGN_PACKAGE_ENVIRONMENT").unwrap();
    let fixture = Fixture::start("h5w4");
    let command = format!(
        "{environment:?}/bin/python -c 'import leafsign; leafsign.Client.from_config().get_public_key(\"key\")'"
    );
    fixture.run_shell(&format!("{command}; leafsign team create boot"));
    fixture.cluster.list_nodes().for_each(Node::kill);
    fixture.cluster.list_nodes().for_each(Node::start);
    wait_until("the sealed ledger serves the public key", || {
        fixture.is_successful("leafsign key public key --format pem").then_some(())
    });
    let error = fixture.find_error(&command);
    assert_eq!(error, None, "Python cannot read the public key");
}
