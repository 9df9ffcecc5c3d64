//! The roles of admin tokens, and the operator's power to issue and revoke them.

use leafsign_testkit::cluster::wait_until;
use serde_json::Value;

use crate::recovery_fixture::RecordedCluster;
use crate::signing_fixture::Fixture;

/// Returns the start of a command that presents the token which `arguments` create, and its ID.
fn create_token(fixture: &Fixture, arguments: &str) -> (String, Value) {
    let token = fixture.run_json(arguments);
    (format!("LEAFSIGN_TOKEN={} leafsign", token["token"]), token["id"].clone())
}

#[test]
fn an_auditor_only_reads_and_a_manager_cannot_sign() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(
        "leafsign team create ci --key key; echo a > a; echo b > b; leafsign sign --key key a",
    );
    let [(auditor, auditor_id), (manager, _)] = ["auditor", "manager"]
        .map(|role| create_token(&fixture, &format!("token create admin --role {role}")));
    for leafsign in [&auditor, &manager] {
        fixture.run_shell(&format!(
            "{leafsign} key status key; {leafsign} team list; {leafsign} team status ci
            {leafsign} token list admin | grep {auditor_id}.*auditor
            {leafsign} audit export --output log; leafsign audit verify log | grep '1 bindings'"
        ));
        // The request for `a` is a retry of one that the team `admin` has made.
        for files in ["a", "b", "a b"] {
            fixture.assert_failure(
                &format!("{leafsign} sign --key key {files}"),
                1,
                "cannot sign (HTTP 403)",
            );
        }
    }
    for arguments in [
        "key create other --params h5w4",
        "key freeze key",
        "team create other",
        "team update ci --leaf-quota 1",
        "team suspend --all",
        "token create ci",
        "token create admin --role auditor",
        &format!("token revoke admin {auditor_id}"),
    ] {
        fixture.assert_failure(&format!("{auditor} {arguments}"), 1, "cannot change anything");
        fixture.run_shell(&format!("{manager} {arguments}"));
    }
    fixture.assert_failure(&format!("{manager} token create admin"), 1, "HTTP 403");
    fixture.assert_failure("leafsign token create ci --role auditor", 1, "HTTP 400");
    assert_eq!(fixture.get_status().spent, 1);
}

#[test]
fn the_operator_replaces_admin_tokens_while_the_ledger_serves() {
    let fixture = Fixture::start("h5w4");
    let first_id = fixture.run_json("token list admin")["tokens"][0]["id"].clone();
    fixture.run_shell(&format!("leafsign team create ci --key key; leafsign token create ci > ci; leafsign token revoke admin {first_id}"));
    fixture.assert_failure("leafsign key list", 1, "HTTP 401");

    fixture.cluster.get_ledger(fixture.cluster.wait_for_leader()).kill();
    let (admin, admin_id) = create_token(&fixture, "cluster admin-token create");
    let (auditor, _) = create_token(&fixture, "cluster admin-token create --role auditor");
    let (brief, _) = create_token(&fixture, "cluster admin-token create --expires-in 1s");
    fixture.run_shell(&format!("echo a > a; {admin} sign --key key a"));
    assert!(!fixture.run_shell(&format!("{admin} token list admin")).contains("never"));
    wait_until("the token expires", || {
        (!fixture.is_successful(&format!("{brief} key list"))).then_some(())
    });

    let revoke = format!("leafsign cluster admin-token revoke {admin_id}");
    fixture.run_shell(&revoke);
    fixture.assert_failure(&format!("{admin} key list"), 1, "HTTP 401");
    fixture.assert_failure(&revoke, 1, "does not exist");
    fixture.assert_failure("leafsign cluster admin-token revoke", 2, "required");
    let log = fixture.run_shell(&format!("{auditor} audit search"));
    for action in ["create", "revoke"] {
        let expected = format!("actor=operator {action} token {}", admin_id.as_str().unwrap());
        assert!(log.contains(&expected), "{log}");
    }

    fixture.run_shell("leafsign cluster admin-token revoke --all");
    fixture.assert_failure(&format!("{auditor} key list"), 1, "HTTP 401");
    fixture.run_shell("LEAFSIGN_TOKEN=$(cat ci) leafsign sign --key key a");
}

#[test]
fn the_backup_certificate_can_only_back_up() {
    let fixture = Fixture::start("h5w4");
    let config = fixture.cluster.directory().join("backup-operator.toml");
    let leafsign = format!("LEAFSIGN_OPERATOR_CONFIG={} leafsign", config.display());
    fixture.run_shell(&format!(
        "{leafsign} cluster status; {leafsign} cluster backup --output-directory backup
        leafsign cluster verify-backup --backup backup"
    ));
    for arguments in [
        "cluster admin-token create",
        "cluster admin-token revoke --all",
        "cluster bootstrap",
        "cluster declare-destroyed file:///former",
        "cluster refill-stores",
        "recover --nothing-lost --yes",
    ] {
        fixture.assert_failure(&format!("{leafsign} {arguments}"), 1, "can only back up");
    }
    assert_eq!(fixture.run_json("token list admin")["tokens"].as_array().unwrap().len(), 1);
}

#[test]
fn the_unseal_certificate_can_only_unseal() {
    let mut recorded = RecordedCluster::start();
    let leafsign = "LEAFSIGN_OPERATOR_CONFIG=unseal-operator.toml leafsign";
    for arguments in [
        "cluster admin-token create",
        "cluster backup --output-directory backup",
        "cluster bootstrap",
        "cluster declare-destroyed file:///former",
        "cluster refill-stores",
    ] {
        recorded.assert_failure(&format!("{leafsign} {arguments}"), "can only unseal");
    }
    recorded.run_shell(r#"sed '/^signers = /a "127.0.0.1:1",' spec.toml > larger.toml"#);
    recorded.assert_failure(&format!("{leafsign} cluster apply larger.toml"), "can only unseal");
    recorded.run_shell("test ! -e signer-127.0.0.1-1");
    recorded.restart_all_nodes();
    recorded.wait_until_sealed("every node has restarted");
    for options in ["--dry-run", "--stores-intact --yes", "--stores-lost --generation 1 --yes"] {
        recorded
            .assert_failure(&format!("{leafsign} recover --restored {options}"), "can only unseal");
    }
    recorded
        .run_shell(&format!("{leafsign} recover --nothing-lost; {leafsign} cluster status --wait"));
    recorded.fixture.cluster.wait_until_ready();
    recorded.assert_nothing_lost();

    recorded.run_shell(
        "cp -r unseal-operator revoked; leafsign cluster replace spec.toml --node unseal-operator",
    );
    recorded
        .run_shell("sed 's|\"unseal-operator/|\"revoked/|' unseal-operator.toml > revoked.toml");
    let config = recorded.fixture.cluster.directory().join("revoked.toml");
    let status =
        format!("leafsign cluster status --timeout 2 --operator-config {}", config.display());
    wait_until("the certificate is revoked", || {
        (!recorded.fixture.is_successful(&status)).then_some(())
    });
    recorded.run_shell(&format!("{leafsign} cluster status"));
}

#[test]
fn revoking_an_operator_certificate_revokes_the_admin_tokens_that_descend_from_it() {
    let fixture = Fixture::start("h5w4");
    let (admin, _) = create_token(&fixture, "cluster admin-token create");
    fixture.run_shell(&format!(
        "{admin} token create admin > descendant
        {admin} team create ci --key key; {admin} token create ci > ci"
    ));
    let descendant = "LEAFSIGN_TOKEN=$(cat descendant) leafsign";
    let spec = fixture.cluster.directory().join("spec.toml");
    let replace = format!("leafsign cluster replace {} --node", spec.display());
    fixture.run_shell(&format!(
        "{replace} backup-operator; {descendant} key list; {replace} operator"
    ));
    let (successor, _) = create_token(&fixture, "cluster admin-token create");

    wait_until("the token is revoked", || {
        (!fixture.is_successful(&format!("{admin} key list"))).then_some(())
    });
    // The last one has the token of the bootstrap.
    for leafsign in [&admin, descendant, "leafsign"] {
        fixture.assert_failure(&format!("{leafsign} key list"), 1, "HTTP 401");
    }
    // The bootstrap's token can end in an entry of its own.
    let audit = fixture.run_shell(&format!("{successor} audit search"));
    let parse_count = |line: &str| {
        let (prefix, _) = line.split_once(" tokens of team admin")?;
        Some(prefix.rsplit_once("revoke ")?.1.parse::<u32>().expect(line))
    };
    assert_eq!(audit.lines().filter_map(parse_count).sum::<u32>(), 3, "{audit}");
    fixture.run_shell(&format!(
        "{successor} key list
        echo a > a; LEAFSIGN_TOKEN=$(cat ci) leafsign sign --key key a"
    ));
}

#[test]
fn a_leaked_token_is_found_and_revoked_by_its_own_text() {
    let fixture = Fixture::start("h5w4");
    let output = fixture.run_shell(
        "exec 2>&1; leafsign team create blue; leafsign team create red --key key
        leafsign token create red > red; leafsign token create admin > admin
        echo a > a; echo b > b; leafsign sign --key key a; LEAFSIGN_TOKEN=$(cat red) leafsign sign --key key b
        leafsign token revoke - < red; leafsign cluster admin-token revoke $(cat admin)",
    );
    assert!(output.contains("of team red") && !output.contains("leafsign_"), "{output}");
    for name in ["red", "admin"] {
        let list_keys = format!("LEAFSIGN_TOKEN=$(cat {name}) leafsign key list");
        fixture.assert_failure(&list_keys, 1, "HTTP 401");
    }
    let records = fixture.run_json("audit search --credential $(cat red)")["records"].clone();
    assert_eq!(records.as_array().unwrap().len(), 1);
    assert_eq!(records[0]["binding"]["annotations"]["file"], "b");
    fixture.assert_failure("leafsign token revoke $(cat red)", 1, "no team has token");
    fixture.assert_failure("head -c 60 red | leafsign audit search --token -", 1, "incomplete");
}
