//! A request of an evicted login that the signer sends to the ledger more than once.

use std::time::Duration;

use super::*;
use crate::signing_fixture::create_builder;

/// Longer than the signer waits before it resends, and shorter than its timeout.
const PAUSE_DURATION: Duration = Duration::from_secs(2);

#[test]
#[should_panic(expected = "known issue: a resent request of an evicted login gets 503")]
fn known_issue_resent_request_of_an_evicted_login_is_signed() {
    let cluster = ReleaseCluster::start_with(create_builder().ledger_toml("login_table_len = 20"));
    let job = cluster.format_job_command();
    cluster.run_shell(&format!("for name in kept evicted $(seq 8); do {job} login > $name; done"));
    wait_until("the evicted logins are removed", || {
        let tokens = cluster.run_json("token list boot");
        (tokens["tokens"].as_array().unwrap().len() <= 8).then_some(())
    });
    let token = String::from_utf8(cluster.read_file("evicted")).unwrap();
    let api = Api::connect(&cluster.cluster, Version::HTTP_11).with_token(token.trim());
    cluster.sign_on(0, "first").unwrap();

    cluster.cluster.ledgers.iter().for_each(|node| node.pause());
    let response = std::thread::scope(|scope| {
        let request = scope.spawn(|| api.sign("key", "message").send().unwrap());
        std::thread::sleep(PAUSE_DURATION);
        cluster.cluster.ledgers.iter().for_each(|node| node.resume());
        request.join().unwrap()
    });
    let (status, body) = (response.status(), response.bytes().unwrap());
    let body = String::from_utf8_lossy(&body);
    assert!(
        !body.contains("one copy was refused (the bearer token is unknown"),
        "known issue: a resent request of an evicted login gets 503"
    );
    assert_eq!(status, 200, "{body}");
}
