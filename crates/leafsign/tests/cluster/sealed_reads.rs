//! Public keys stay readable while the ledger is sealed, and nothing else does.

use leafsign_testkit::cluster::{Node, wait_until};

use crate::recovery_fixture::{ROLLED_BACK, RecordedCluster};

/// Returns the status of a request for `path` with the token in the file `token_name`.
fn get_http_status(recorded: &RecordedCluster, token_name: &str, path: &str) -> String {
    let endpoint = recorded.fixture.cluster.get_signer(0).get_endpoint();
    recorded.run_shell(&format!(
        "curl -s --noproxy '*' --cacert ca.pem -o /dev/null -w '%{{http_code}}' \
         -H \"Authorization: Bearer $(cat {token_name})\" {endpoint}{path}"
    ))
}

#[test]
fn serves_public_keys_to_valid_tokens_after_a_power_cycle() {
    let mut recorded = RecordedCluster::start();
    recorded.run_shell(
        "leafsign key create bare --profile mbedtls; leafsign team create ci --key key
        leafsign token create ci > valid; leafsign token create ci > revoked
        leafsign token revoke - < revoked; echo unknown > unknown
        leafsign key public key --output key.pub; leafsign key public bare --output bare.pub",
    );
    recorded.sign_round();
    recorded.restart_all_nodes();
    recorded.wait_until_sealed("every node has restarted");

    // The second file has the format of its key's profile.
    recorded.run_shell(
        "LEAFSIGN_TOKEN=$(cat valid) leafsign key public key --output sealed.pub; cmp key.pub sealed.pub
        leafsign key public bare --output sealed-bare.pub; cmp bare.pub sealed-bare.pub",
    );
    for (token_name, path) in [
        ("revoked", "/v1/keys/key/public-key"),
        ("unknown", "/v1/keys/key/public-key"),
        ("valid", "/v1/keys/bare/public-key"),
        ("valid", "/v1/keys/absent/public-key"),
        ("valid", "/v1/keys/key"),
    ] {
        assert_eq!(get_http_status(&recorded, token_name, path), "503", "{token_name}, {path}");
    }
    recorded.run_shell("leafsign recover --nothing-lost");
    recorded.fixture.cluster.wait_until_ready();
    recorded.assert_nothing_lost();
}

#[test]
fn token_expires_while_the_ledger_is_sealed() {
    let mut recorded = RecordedCluster::start();
    recorded.run_shell("leafsign token create admin --expires-in 1h > short");
    recorded.sign_round();
    recorded.restart_all_nodes();
    recorded.wait_until_sealed("every node has restarted");
    let path = "/v1/keys/key/public-key";
    let wait_for_status = |expected: &str| {
        wait_until(&format!("the status is {expected}"), || {
            (get_http_status(&recorded, "short", path) == expected).then_some(())
        })
    };
    wait_for_status("200");

    let cluster = &recorded.fixture.cluster;
    cluster.list_nodes().for_each(Node::kill);
    cluster
        .list_nodes()
        .for_each(|node| crate::recovery_fixture::start_with_clock_offset(node, "+2h"));
    recorded.wait_until_sealed("every node has restarted");
    recorded.run_shell("leafsign key public key --output sealed.pub");
    assert_eq!(get_http_status(&recorded, "short", path), "503");
}

#[test]
fn serves_no_public_key_from_before_a_later_restore() {
    let mut recorded = RecordedCluster::start();
    recorded.run_shell("leafsign token create admin > valid");
    recorded.sign_round();
    recorded.copy_all_data("old");
    recorded.sign_round();
    recorded.restore_all_nodes("old");
    recorded.wait_until_sealed(ROLLED_BACK);
    recorded.run_shell("LEAFSIGN_TOKEN=$(cat valid) leafsign key public key --output sealed.pub");

    // The restored history could give a lost key's name to another key.
    recorded.recover_restored();
    recorded.restore_all_nodes("old");
    recorded.wait_until_sealed("");
    assert_eq!(get_http_status(&recorded, "valid", "/v1/keys/key/public-key"), "503");
}
