//! The reserve of a key that requires approvals.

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
