//! People's logins, and what a team can do with its own tokens.

use serde_json::{Value, json};

use super::fixture::ReleaseCluster;

#[test]
fn a_person_logs_in_on_a_device_and_gets_the_role_of_a_group() {
    let cluster = ReleaseCluster::start();
    let (provider, login) = (&cluster.provider, "leafsign --config no-token.toml login --device");
    let id_token = provider.issue_person_token("alice", &["security", "platform"]);
    provider.set_token_replies([
        json!({ "error": "authorization_pending" }),
        json!({ "id_token": id_token }),
    ]);
    let prompt = cluster.run_shell(&format!("{login} --role manager 2>&1 > alice"));
    assert!(
        prompt.contains("https://provider.example/device") && prompt.contains("WDJB-MJHT"),
        "{prompt}"
    );
    let alice = "LEAFSIGN_TOKEN=$(cat alice) leafsign";
    let token: Value =
        serde_json::from_str(&cluster.run_shell(&format!("{alice} --json token status"))).unwrap();
    assert_eq!(
        [&token["team"], &token["role"], &token["owner"]],
        ["admin", "manager", "alice@acme.example"]
    );

    cluster.run_shell(&format!(
        "{alice} token create boot --label 'nightly build' > nightly
        LEAFSIGN_TOKEN=$(cat nightly) leafsign sign --key key a"
    ));
    let token = &cluster.run_json("token list boot")["tokens"][0];
    assert_eq!([&token["label"], &token["owner"]], ["nightly build", "alice@acme.example"]);
    let records = cluster.run_json("audit search --file a")["records"].clone();
    assert_eq!(records[0]["binding"]["claims"]["person"], "alice@acme.example");

    provider.set_token_replies([json!({ "error": "access_denied" })]);
    cluster.assert_failure(login, 1, "access_denied");
    for (id_token, expected) in [
        (id_token, "several teams"),
        (provider.issue_person_token("mallory", &["staff", "security-guests"]), "no login rule"),
        (provider.issue_token(json!({ "sub": "job", "groups": ["security"] })), "names no person"),
    ] {
        cluster.assert_failure(
            &format!("{} login", ReleaseCluster::format_command(&id_token)),
            1,
            expected,
        );
    }
    cluster.run_json("login-rule delete managers");
    cluster.assert_failure(&format!("{alice} key list"), 1, "HTTP 401");
}

#[test]
fn a_team_reads_its_status_and_rotates_and_revokes_its_tokens() {
    let cluster = ReleaseCluster::start();
    let use_token = |file: &str| format!("LEAFSIGN_TOKEN=$(cat {file}) leafsign");
    let [maintainer, old, new, leaked] = ["maintainer", "old", "new", "leaked"].map(use_token);
    cluster.run_shell(&format!(
        "leafsign token create boot --role maintainer > maintainer
        {maintainer} token create boot --label build --expires-in 90d > old
        {maintainer} token create boot > leaked; {old} team status boot | grep key
        {old} --json token status > before; {old} token rotate > new; {new} --json token status > after
        {new} sign --key key a; {maintainer} sign --key key b; {maintainer} token list boot | grep build"
    ));
    let [before, after] = ["before", "after"]
        .map(|name| serde_json::from_slice::<Value>(&cluster.read_file(name)).unwrap());
    assert_ne!(before["id"], after["id"]);
    assert_eq!(
        [&before["expires_at_ms"], &before["label"]],
        [&after["expires_at_ms"], &after["label"]]
    );
    for command in [
        format!("{new} team status security"),
        format!("{new} token list boot"),
        format!("{new} token revoke - < leaked"),
        format!("{maintainer} token create security"),
        format!("{maintainer} token create admin"),
        format!("{maintainer} token create boot --role approver"),
        format!("{maintainer} team update boot --leaf-quota 9"),
    ] {
        cluster.assert_failure(&command, 1, "HTTP 403");
    }
    cluster.run_shell(&format!(
        "{leaked} token revoke - < leaked; {maintainer} token revoke - < new; {maintainer} token revoke-self"
    ));
    for leafsign in [maintainer, old, new, leaked] {
        cluster.assert_failure(&format!("{leafsign} key list"), 1, "HTTP 401");
    }
}

#[test]
fn an_approver_finds_the_signatures_of_only_the_keys_that_its_team_approves() {
    let cluster = ReleaseCluster::start();
    let member_token = cluster.run_shell(
        "leafsign key create other --params h5w1 >&2; leafsign sign --key other a >&2
        leafsign sign --key key b >&2; leafsign token create security",
    );
    cluster.require_approvals();
    let approver = cluster.format_person_command("alice", "security");
    let member = format!("LEAFSIGN_TOKEN={} leafsign", member_token.trim());
    for (command, filter, expected_count) in [
        (&approver, "--key key", 1),
        (&approver, "--key other", 0),
        (&approver, "", 0),
        (&member, "--key key", 0),
    ] {
        let output = cluster.run_shell(&format!("{command} audit search {filter}"));
        assert_eq!(output.lines().count(), expected_count, "{filter}: {output}");
    }
}

#[test]
fn audit_log_names_the_operator_who_unseals_the_ledger() {
    let cluster = ReleaseCluster::start();
    cluster.restart_all_nodes();
    let records = cluster.run_shell("leafsign audit search");
    let action = "recover --nothing-lost, with the certificate of serial number";
    assert_eq!(records.matches(action).count(), 1, "{records}");
}

#[test]
fn revocation_of_a_leaked_token_names_its_successor() {
    let cluster = ReleaseCluster::start();
    let leaked = cluster.run_shell("leafsign token create boot");
    let leaked = leaked.trim();
    let successor = cluster.run_shell(&format!("LEAFSIGN_TOKEN={leaked} leafsign token rotate"));
    let id = leafsign_protocol::TokenHash::from_token(successor.trim()).to_token_id();
    let expected = format!("leafsign token revoke boot {id}");
    cluster.assert_failure(&format!("leafsign token revoke {leaked}"), 1, &expected);
    let leaked_id = leafsign_protocol::TokenHash::from_token(leaked).to_token_id();
    let command = format!("leafsign cluster admin-token revoke {leaked_id}");
    cluster.assert_failure(&command, 1, &expected);
}

#[test]
fn reports_the_deletion_of_the_caller_s_own_login_rule() {
    let cluster = ReleaseCluster::start();
    let manager = cluster.format_person_command("carol", "platform");
    let error = cluster.find_error(&format!("{manager} login-rule delete managers"));
    assert!(!cluster.run_shell("leafsign login-rule list").contains("managers"), "{error:?}");
    assert_eq!(error, None);
}
