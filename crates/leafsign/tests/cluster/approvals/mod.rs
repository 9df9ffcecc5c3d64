//! People, approvals and retirement.

mod cached_logins;
mod ceilings;
mod device_logins;
mod expired_logins;
mod fixture;
mod people;
mod provider;
mod resent_logins;
mod retirement;
mod rollover;
mod waiting_commands;

use leafsign_testkit::cluster::{Process, wait_until};
use reqwest::Version;
use serde_json::{Value, json};

use self::fixture::ReleaseCluster;
use crate::api_fixture::{Api, expect_json, expect_problem};
use crate::signing_fixture::verify_outside;

#[test]
fn a_job_requests_two_people_approve_and_the_audit_stream_names_them() {
    let cluster = ReleaseCluster::start();
    cluster.require_approvals();
    cluster.run_json("team update boot --require-claim 'key:ref=refs/tags/v*'");
    let branch_job =
        ReleaseCluster::format_command(&cluster.provider.issue_job_token("refs/heads/main"));
    cluster.assert_failure(&format!("{branch_job} sign --key key a"), 1, "claim ref=refs/tags/v*");

    let job = cluster.format_job_command();
    let sign = Process::new("sign --wait", cluster.get_path("sign.log"));
    sign.spawn(
        &mut cluster.create_shell(&format!("{job} sign --key key --wait --reason 'release 1' a b")),
    );
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.format_person_command(name, "security"));
    let approval = wait_until("the job has requested an approval", || {
        let list: Value =
            serde_json::from_str(&cluster.run_shell(&format!("{alice} --json approval list")))
                .unwrap();
        list["approvals"].get(0).cloned()
    });
    assert_eq!(approval["requester"]["claims"]["ref"], "refs/tags/v1");
    assert_eq!((&approval["message_count"], &approval["can_approve"]), (&json!(2), &json!(true)));
    let id = approval["id"].as_str().unwrap();
    cluster.assert_failure(&format!("{alice} approval approve {id} a"), 1, "1 of 2 messages");

    // Each of these commands logs in again, and so has another token.
    cluster.run_shell(&format!("{alice} approval approve {id} a b; {alice} approval approve {id}"));
    cluster.cluster.get_ledger(cluster.cluster.wait_for_leader()).restart();
    cluster.cluster.wait_until_ready();
    assert_eq!(cluster.expect_pending(&format!("{job} sign --key key b a")), id);
    assert_eq!(cluster.get_status().spent, 0);

    cluster.run_shell(&format!("{bob} approval approve {id}; {bob} key status key"));
    assert!(wait_until("the job ends", || sign.get_exit_status()).success());
    for name in ["a", "b"] {
        let signature = cluster.read_file(&format!("{name}.sig"));
        verify_outside(&cluster.get_public_key("key"), &cluster.read_file(name), &signature);
    }
    assert_eq!(cluster.get_approval(id)["state"], "used");
    cluster.run_shell(&format!("{job} sign --key key a b"));
    assert_ne!(cluster.expect_pending(&format!("{job} sign --key key --request-id again a")), id);
    assert_eq!(cluster.get_status().spent, 2);

    let log = cluster.run_shell(
        "leafsign audit export --output log >&2; leafsign audit verify log >&2
        leafsign audit tail --cursor-file cursor",
    );
    let records =
        Vec::from_iter(log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let find_actor = |prefix: String| {
        let record = records
            .iter()
            .find(|it| it["admin"]["action"].as_str().is_some_and(|it| it.starts_with(&prefix)));
        record.unwrap_or_else(|| panic!("no {prefix:?} in {log}"))["admin"]["actor"]
            .as_str()
            .unwrap()
    };
    assert_eq!(find_actor(format!("request approval {id}")), approval["requester"]["token_id"]);
    assert!(find_actor(format!("approve {id} (1 of 2)")).ends_with(" alice@acme.example"));
    assert!(find_actor(format!("approve {id} (2 of 2)")).ends_with(" bob@acme.example"));
    let bindings =
        records.iter().filter(|record| record["binding"]["claims"]["repository"] == "acme/boot");
    assert_eq!(bindings.count(), 2);
}

#[test]
fn no_single_admin_gets_around_the_approvals() {
    let cluster = ReleaseCluster::start();
    cluster.run_shell("leafsign team create other; leafsign team update boot --require-claim key:ref=refs/tags/v1");
    cluster.run_shell("leafsign key update key --held-leaves 10; leafsign key freeze key");
    cluster.require_approvals();
    let rule = "login-rule create own --issuer https://own.invalid --claim sub=x --team";
    let ids = [
        "key unfreeze key".into(),
        "key release key".into(),
        "key update key --require-approvals 0".into(),
        "key update key --require-approvals 1".into(),
        "key update key --approver-team other".into(),
        "key retire key".into(),
        "team create new --key key".into(),
        "team update other --grant key".into(),
        "team update boot --no-required-claims key".into(),
        format!("{rule} security --role approver"),
        format!("{rule} admin --role manager"),
        format!("{rule} boot"),
        format!(
            "login-rule create second-account --issuer {} --claim sub=x --team admin --role admin",
            cluster.provider.url
        ),
    ]
    .map(|arguments: String| cluster.expect_pending(&format!("leafsign {arguments}")));
    cluster.assert_failure(&format!("leafsign approval approve {}", ids[0]), 1, "role approver");
    for team in ["security", "admin"] {
        cluster.assert_failure(
            &format!("leafsign token create {team} --role approver"),
            1,
            "HTTP 403",
        );
    }
    cluster.assert_failure("leafsign team delete security", 1, "approver_team");

    // An approval allows its own change, once.
    cluster.approve(&ids[0], &["alice", "bob"]);
    assert_eq!(cluster.expect_pending("leafsign key release key"), ids[1]);
    cluster.run_shell("leafsign key unfreeze key; leafsign key freeze key");
    let id = cluster.expect_pending("leafsign key unfreeze key");
    cluster.approve(&id, &["alice", "bob"]);
    cluster.run_shell("leafsign key unfreeze key");
    cluster.expect_pending("leafsign sign --key key a");

    // Approvers that the admin adds to a team after its approval void that approval.
    cluster.approve(&ids[4], &["alice", "bob"]);
    cluster.run_shell(&format!("leafsign {rule} other --role approver"));
    let id = cluster.expect_pending("leafsign key update key --approver-team other");
    assert!(cluster.get_approval(&id)["change"].as_str().unwrap().contains("https://own.invalid"));

    // Carol is a manager and an approver. The admin token that she creates counts as her.
    let manager = cluster.format_person_command("carol", "platform");
    cluster.run_shell(&format!("{manager} token create admin --role manager > carol"));
    let id = cluster.expect_pending(
        "LEAFSIGN_TOKEN=$(cat carol) leafsign key update key --require-approvals 0",
    );
    let approver = cluster.format_person_command("carol", "security");
    cluster.assert_failure(&format!("{approver} approval approve {id}"), 1, "cannot approve");
    cluster.approve(&id, &["alice", "bob"]);
    cluster.run_shell("leafsign key update key --require-approvals 0; leafsign sign --key key a");
}

#[test]
fn a_rejection_ends_an_approval_and_a_late_copy_uses_none() {
    let cluster = ReleaseCluster::start();
    cluster.require_approvals();
    let sign = format!("{} sign --key key a", cluster.format_job_command());
    let id = cluster.expect_pending(&sign);
    cluster.approve(&id, &["alice", "bob"]);
    cluster.run_shell(&format!(
        "{} approval reject {id}",
        cluster.format_person_command("carol", "security")
    ));
    let waiting = Process::new("sign --wait", cluster.get_path("sign.log"));
    let id = cluster.expect_pending(&sign);
    waiting.spawn(&mut cluster.create_shell(&format!("{sign} --wait")));
    let read_log = || String::from_utf8(cluster.read_file("sign.log")).unwrap();
    wait_until("the job waits", || read_log().contains(&id).then_some(()));
    cluster.run_json(&format!("approval reject {id}"));
    assert_eq!(wait_until("the job ends", || waiting.get_exit_status()).code(), Some(1));
    assert!(read_log().contains("was rejected by"), "{}", read_log());

    let api = Api::connect(&cluster.cluster, Version::HTTP_2);
    assert_eq!(
        cluster.post_message(0, "key", "id", b"a").get_error(),
        (409, "approval_pending".into())
    );
    let time_ms = expect_json(api.get("/v1/time"), 200)["time_ms"].clone();
    let send_copy = || {
        let request = api
            .request(reqwest::Method::PATCH, "/v1/keys/key")
            .json(&json!({ "required_approvals": 0 }));
        request.header("leafsign-operation", format!("{time_ms}:nonce"))
    };
    let detail = expect_problem(send_copy(), 409, "approval_pending");
    cluster.approve(&detail.split_once("approval ").unwrap().1[..32], &["alice", "bob"]);
    cluster.cluster.get_ledger(cluster.cluster.wait_for_leader()).restart();
    cluster.cluster.wait_until_ready();
    let status = send_copy().send().unwrap().status();
    assert!(status == 409 || status == 503, "the copy got {status}");
    let status = cluster.get_status();
    assert_eq!((status.required_approvals, status.spent), (2, 0));
}

#[test]
fn no_restore_undoes_the_requirement_or_revives_an_approval() {
    let cluster = ReleaseCluster::start();
    cluster.copy_data("unprotected");
    cluster.require_approvals();
    let sign = format!("{} sign --key key a", cluster.format_job_command());
    let id = cluster.expect_pending(&sign);
    cluster.approve(&id, &["alice", "bob"]);
    cluster.copy_data("approved");
    cluster.run_json(&format!("approval reject {id}"));
    cluster.restore_data("approved");
    cluster.expect_pending(&sign);
    assert_eq!(cluster.get_status().approver_team.as_deref(), Some("security"));

    // This data lacks the requirement, and may have approvers that were removed later.
    cluster.restore_data("unprotected");
    let status = cluster.get_status();
    assert_eq!((status.required_approvals, status.approver_team), (2, None));
    let id = cluster.expect_pending(&sign);
    let alice = cluster.format_person_command("alice", "security");
    cluster.assert_failure(&format!("{alice} approval approve {id}"), 1, "HTTP 404");
    let update = "leafsign key update key --approver-team security";
    let id = cluster.expect_pending(update);
    cluster.run_shell(&format!(
        "for name in dave erin; do
            LEAFSIGN_TOKEN=$(leafsign cluster admin-token create --role approver --owner $name) leafsign approval approve {id}
        done; {update}"
    ));
    cluster.approve(&cluster.expect_pending(&sign), &["alice", "bob"]);
    cluster.run_shell(&sign);
    assert_eq!(cluster.get_status().spent, 1);
}
