//! A request of an evicted login that the signer sends to the ledger more than once.

use super::*;
use crate::signing_fixture::create_builder;

/// Whether the signer resends the request depends on the timing of the pause.
const TRIAL_COUNT: usize = 4;

#[test]
fn resent_request_of_an_evicted_login_is_signed() {
    let cluster = ReleaseCluster::start_with(create_builder().ledger_toml("login_table_len = 20"));
    let job = cluster.format_job_command();
    cluster.run_shell(&format!("for name in kept $(seq --format evicted-%g {TRIAL_COUNT}) $(seq 8); do {job} login > $name; done"));
    wait_until("the evicted logins are removed", || {
        let tokens = cluster.run_json("token list boot");
        (tokens["tokens"].as_array().unwrap().len() <= 8).then_some(())
    });
    for number in 1..=TRIAL_COUNT {
        let (status, body) = sign_during_pause(&cluster, &format!("evicted-{number}"));
        assert_eq!(status, 200, "{body}");
    }
}

/// Signs with the token in the file `token_name` while the leader pauses, and returns the reply.
fn sign_during_pause(cluster: &ReleaseCluster, token_name: &str) -> (u16, String) {
    let token = String::from_utf8(cluster.read_file(token_name)).unwrap();
    let api = Api::connect(&cluster.cluster, Version::HTTP_11).with_token(token.trim());
    cluster.cluster.wait_until_ready();
    cluster.sign_on(0, &format!("before-{token_name}")).unwrap();

    let leader = cluster.cluster.get_ledger(cluster.cluster.wait_for_leader());
    leader.pause();
    let response = api.sign("key", token_name).send().unwrap();
    leader.resume();
    (response.status().as_u16(), String::from_utf8_lossy(&response.bytes().unwrap()).into())
}
