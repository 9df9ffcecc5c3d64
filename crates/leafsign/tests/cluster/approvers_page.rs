//! The approvers' page, in Chromium.

use leafsign_protocol::MessageDigest;
use leafsign_testkit::cluster::wait_until;
use serde_json::json;

use crate::api_fixture::{expect_json, start_cluster};
use crate::signing_fixture::Fixture;

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/approvers_page.py");
const MARKUP: &str = "<img src=x onerror=alert(1)><b>bold</b>";

/// Requests two approvals, and runs the script with `option`. Returns the requester's token.
fn run_browser(fixture: &Fixture, option: &str) -> String {
    fixture.sign_batch_on(0, "earlier", 149);
    let create_approver = |name| {
        fixture.run_shell(&format!(
            "leafsign cluster admin-token create --role approver --owner {name}"
        ))
    };
    let [first_token, second_token] = ["alice", "bob"].map(create_approver);
    let token = fixture.run_shell(&format!(
        "printf 'image 1' > image-1.bin
        leafsign sign --key key --request-id annotated --annotation 'note={MARKUP}' image-1.bin -o first.sig >&2
        leafsign key create rom --params h5w1 >&2
        leafsign team create boot --key rom >&2
        leafsign token create boot
        leafsign key update rom --require-approvals 2 >&2"
    ));
    let describe_image = |index: usize, name: &str| {
        let digest = MessageDigest::from_message(format!("image {index}").as_bytes());
        json!({ "digest": hex::encode(digest.0), "name": name })
    };
    let release = Vec::from_iter((0..12).map(|it| describe_image(it, &format!("image-{it}.bin"))));
    let hostile = vec![describe_image(20, MARKUP), describe_image(21, "boot\u{202e}nib.exe")];
    let (signer, ca_path) = (fixture.cluster.get_signer(0), fixture.cluster.get_ca_path());
    let endpoint = signer.get_endpoint();
    for (messages, reason) in [(release, "Release 4.2"), (hostile, MARKUP)] {
        let body = json!({ "key": "rom", "messages": messages, "reason": reason });
        fixture.write_file("body.json", body.to_string());
        fixture.run_shell(&format!(
            "curl --fail-with-body --noproxy '*' --cacert {ca_path:?} --oauth2-bearer {} --json @body.json \
             {endpoint}/v1/approvals >&2",
            token.trim()
        ));
    }

    // The browser trusts this signer's key, and no other.
    let certificate_path = signer.config_path.with_file_name("certificate.pem");
    fixture.run_shell(&format!(
        "hash=$(openssl x509 -in {certificate_path:?} -pubkey -noout | openssl pkey -pubin -outform der |
            openssl dgst -sha256 -binary | base64)
        REQUESTER_TOKEN={} python3 -B {SCRIPT:?} {endpoint} $hash {} {} {option}",
        token.trim(),
        first_token.trim(),
        second_token.trim()
    ));
    token
}

#[test]
fn two_people_approve_a_release_in_a_browser() {
    let fixture = Fixture::start("h10w1");
    let token = run_browser(&fixture, "");
    let sign = format!("LEAFSIGN_TOKEN={} leafsign sign --key rom", token.trim());
    fixture.run_shell(&format!("{sign} image-1.bin"));
    fixture.assert_failure(&format!("printf 'image 20' > other; {sign} other"), 1, "approv");
}

#[test]
fn review_shows_the_present_matches_and_the_outcome_of_each_vote() {
    run_browser(&Fixture::start("h10w1"), "--reviews");
}

#[test]
fn search_and_keys_agree_with_the_commands_and_outlast_an_outage() {
    run_browser(&Fixture::start("h10w1"), "--searches");
}

#[test]
fn no_late_reply_changes_a_review_and_no_search_continues_after_a_restore() {
    run_browser(&Fixture::start("h10w1"), "--late-replies");
}

/// The page and `audit search` notice a restore by the `history` of their pages.
#[test]
fn lets_the_search_of_a_team_notice_a_restore() {
    let (_cluster, admin) = start_cluster("");
    let team = admin.create_team(json!({"name": "boot", "keys": ["k"]}));
    wait_until("an admin's page has a history", || {
        expect_json(admin.get("/v1/audit"), 200).get("history").filter(|it| !it.is_null()).map(drop)
    });
    let history = &expect_json(team.get("/v1/audit"), 200)["history"];
    assert!(!history.is_null(), "a team's page does not identify its history");
}
