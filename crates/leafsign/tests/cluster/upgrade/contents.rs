//! What earlier releases admitted and this one refuses stops working with the migration (M4).

use leafsign_testkit::cluster::{expect_failure, expect_success, wait_until};

use super::fixture::Fixture;

#[test]
fn freezes_the_keys_that_share_a_seed() {
    let fixture = Fixture::extract("0.3.0", "twins");
    let dev = fixture.start_dev("--nothing-lost", "ready");
    assert!(dev.read_log().contains("the same seed: first, second."), "{}", dev.read_log());
    for key in ["first", "second"] {
        let error = fixture.run_failing(&format!("sign --key {key} manifest.json"));
        assert!(error.contains("frozen"), "{error}");
    }
    fixture.check_tokens_and_retries(&fixture.manifest);
    fixture.check_new_leaves(&["wide"]);
}

#[test]
fn revokes_two_tokens_with_one_id() {
    let fixture = Fixture::extract("0.3.0", "killed");
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    for name in ["same-id-0", "same-id-1"] {
        let mut command = fixture.create_command("key status wide");
        command.env("LEAFSIGN_TOKEN", &fixture.manifest.tokens[name]);
        wait_until("the token is refused", || {
            (!command.output().unwrap().status.success()).then_some(())
        });
        let error = expect_failure(&mut command, 1);
        assert!(error.contains("revoked"), "{error}");
    }
    fixture.check_replicas_agree();
}

#[test]
fn disables_a_login_rule_without_an_owner_and_adds_the_backup_certificate() {
    let fixture = Fixture::extract("0.2.0", "killed");
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    let output = fixture.create_command("login-rule list").output().unwrap();
    let warnings = String::from_utf8(output.stderr).unwrap();
    assert!(warnings.contains("rule ownerless admits no login"), "{warnings}");
    assert!(!warnings.contains("rule release"), "{warnings}");
    fixture.run(
        "cluster backup --operator-config cluster/backup-operator.toml --output-directory new",
    );
}

#[test]
fn keeps_annotations_and_a_login_s_claims_in_the_audit_log() {
    let fixture = Fixture::extract("0.2.0", "killed");
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_audit_chain();
    let export = fixture.read_file("new.jsonl");
    let find_line = |request_id| export.lines().find(|line| line.contains(request_id)).unwrap();
    assert!(find_line("\"annotated\"").contains("boot.bin"));
    assert!(find_line("\"after-login\"").contains("acme/boot"));
}

/// Release 0.3.0 saved a signer's mark without the cluster's identity.
#[test]
fn names_the_signer_that_has_the_mark_of_another_cluster() {
    let mut fixtures =
        [Fixture::extract("0.3.0", "killed"), Fixture::extract("0.4.0", "version-3")];
    // A mark from before the cluster's bootstrap is ignored.
    fixtures.sort_by_key(|fixture| fixture.manifest.keys[0]["created_at_ms"].as_u64());
    let [fixture, younger] = fixtures;
    let path = "cluster/data/signer-0/signer.state";
    std::fs::copy(younger.get_path().join(path), fixture.get_path().join(path)).unwrap();
    let dev = fixture.start_dev("--nothing-lost", "sealed");
    assert!(dev.read_log().contains("of signer-0"), "{}", dev.read_log());
    assert!(dev.terminate().success());

    std::fs::remove_file(fixture.get_path().join(path)).unwrap();
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_tokens_and_retries(&fixture.manifest);
}

/// Release 0.3.0 logged no time of issue with an admin token.
#[test]
fn old_output_directory_revokes_a_later_operator_and_its_admin_token() {
    let mut fixture = Fixture::extract("0.3.0", "operators");
    // Ten minutes after the fixture was written: its admin token expires after 12 hours.
    fixture.set_clock(1_799_528_962);
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    let is_accepted = |args| {
        let mut command = fixture.create_command(args);
        command.env("LEAFSIGN_TOKEN", &fixture.manifest.tokens["operator"]);
        command.output().unwrap().status.success()
    };
    assert!(is_accepted("key list") && is_accepted("cluster status"));

    fixture.run(
        "cluster replace cluster/spec.toml --node operator --operator-config old/operator.toml",
    );
    fixture.run_shell("cd old && cp --parents ledger-*/ca.pem ../cluster");
    wait_until("the certificate and its token are refused", || {
        (!is_accepted("cluster status") && !is_accepted("key list")).then_some(())
    });
    let token = fixture.run("cluster admin-token create --operator-config old/operator.toml");
    wait_until("the token of the bootstrap is refused", || {
        (!fixture.create_command("key list").output().unwrap().status.success()).then_some(())
    });
    expect_success(fixture.create_command("key list").env("LEAFSIGN_TOKEN", token.trim()));
    fixture.run("cluster status --operator-config old/operator.toml");
}

#[test]
fn status_warns_until_a_backup_has_the_sectors() {
    let fixture = Fixture::extract("0.4.0", "killed");
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    let wait_for_warning = |text: &str, is_expected: bool| {
        wait_until(&format!("the status has {text:?}: {is_expected}"), || {
            let output = fixture.create_command("cluster status").output().unwrap();
            let status = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            (status.starts_with("ready") && status.contains(text) == is_expected).then_some(())
        })
    };
    wait_for_warning("could not sign again. Take a backup", true);
    // A backup can precede the acceptance of the sectors, and then does not end the warning.
    wait_until("a backup has the sectors", || {
        fixture.run("cluster backup --output-directory new");
        (!fixture.run("cluster status").contains("no backup shows the recovery leaves"))
            .then_some(())
    });
    wait_for_warning("no backup shows the recovery leaves", false);
}
