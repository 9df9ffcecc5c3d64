//! The signers' log of refused requests.

use leafsign_protocol::TokenHash;
use leafsign_testkit::cluster::wait_until;
use serde_json::{Value, json};

use crate::signing_fixture::{Fixture, create_builder};

#[test]
fn logs_each_refusal_with_its_caller_and_bounds_a_flood() {
    let fixture = Fixture::start_with(create_builder().signer_count(1), "h5w1");
    let token = fixture.run_shell(
        "leafsign key create frozen --params h5w1 >&2; leafsign key freeze frozen >&2
        leafsign team create camera --key frozen >&2; leafsign token create camera",
    );
    let (token, unknown_token) = (token.trim(), "ab".repeat(32));
    let (signer, ca_path) = (fixture.cluster.get_signer(0), fixture.cluster.get_ca_path());
    // Each call sends its requests on one connection, and waits until the log counts them.
    let mut expected_count = 0;
    let mut send_requests = |token: &str, path: &str, body: &str, refusal_count: u64| {
        fixture.run_shell(&format!(
            "curl --silent --noproxy '*' --cacert {ca_path:?} --oauth2-bearer {token} --json '{body}' '{}{path}'",
            signer.get_endpoint()
        ));
        expected_count += refusal_count;
        wait_until("the log counts every refusal", || {
            let log = signer.read_log();
            let lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
            let lines = Vec::from_iter(lines.filter(|line| line["message"] == "request_denied"));
            let count: u64 = lines.iter().map(|line| line["count"].as_u64().unwrap()).sum();
            (count == expected_count).then_some(lines)
        })
    };
    let describe_last = |lines: Vec<Value>| {
        json!(
            ["address", "token_id", "team", "key", "code"]
                .map(|field| &lines.last().unwrap()[field])
        )
    };
    let [id, unknown_id] =
        [token, &unknown_token].map(|it| TokenHash::from_token(it).to_token_id());

    // A lookup of the team that times out on a loaded machine is repeated with the next refusal.
    wait_until("a line has the team", || {
        let line = describe_last(send_requests(token, "/v1/keys/key/sign", "{}", 1));
        (line == json!(["127.0.0.1", id, "camera", "key", "forbidden"])).then_some(())
    });
    let batch = r#"{"requests": [{"message": "YQ=="}, {"message": "Yg=="}]}"#;
    let lines = send_requests(token, "/v1/keys/frozen/sign-batch", batch, 2);
    assert_eq!(describe_last(lines), json!(["127.0.0.1", id, "camera", "frozen", "key_frozen"]));
    let lines = send_requests(token, "/v1/keys/frozen/unfreeze", "{}", 1);
    assert_eq!(describe_last(lines), json!(["127.0.0.1", id, "camera", "frozen", "forbidden"]));
    let lines = send_requests(&unknown_token, "/v1/keys/key/sign", "{}", 1);
    assert_eq!(
        describe_last(lines),
        json!(["127.0.0.1", unknown_id, null, "key", "unauthenticated"])
    );

    let start_time = std::time::Instant::now();
    let earlier_count = send_requests(token, &format!("/v1/{token}"), "{}", 1).len();
    let lines = send_requests(&unknown_token, "/v1/absent-[1-2000]", "{}", 2000);
    assert!(lines.len() - earlier_count <= 26 * (start_time.elapsed().as_secs() as usize + 1));
    assert!(![token, &unknown_token].iter().any(|it| signer.read_log().contains(it)));
}
