//! The reserve of a key that requires approvals.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use leafsign_protocol::MessageDigest;

use super::*;

#[test]
fn requests_without_an_approval_raise_no_ceiling() {
    let cluster = ReleaseCluster::start();
    cluster.require_approvals();
    let job = cluster.format_job_command();
    let id = cluster.expect_pending(&format!("{job} sign --key key --reason release a"));
    cluster.approve(&id, &["alice", "bob"]);
    let token = cluster.run_shell(&format!("{job} login"));
    let api = Api::connect(&cluster.cluster, Version::HTTP_11).with_token(token.trim());

    // The message is the content of the file `a`, in Base64.
    let create_item = |index| json!({"request_id": format!("device-{index}"), "message": "YQo="});
    let body = json!({"requests": Vec::from_iter((0..1000).map(create_item))});
    expect_json(api.post("/v1/keys/key/sign-batch").json(&body), 200);
    let status = cluster.get_status();
    assert_eq!(status.spent, 1);
    assert!(status.reserved <= 32, "{status:?}");
}

#[test]
fn approved_messages_under_one_request_id_raise_no_ceiling() {
    let cluster = ReleaseCluster::start();
    cluster.require_approvals();
    let messages = Vec::from_iter((0..500).map(|index| format!("message {index}")));
    let digests =
        messages.iter().map(|it| hex::encode(MessageDigest::from_message(it.as_bytes()).0));
    let command = format!("approval request --key key {}", Vec::from_iter(digests).join(" "));
    cluster.approve(cluster.run_json(&command)["id"].as_str().unwrap(), &["alice", "bob"]);
    let requests = Vec::from_iter(
        messages
            .into_iter()
            .map(|message| json!({"request_id": "device", "message": BASE64.encode(message)})),
    );
    let api = Api::connect(&cluster.cluster, Version::HTTP_11);
    expect_json(api.post("/v1/keys/key/sign-batch").json(&json!({"requests": requests})), 200);
    let status = cluster.get_status();
    assert_eq!(status.spent, 1);
    assert!(status.reserved <= 32, "{status:?}");
}
