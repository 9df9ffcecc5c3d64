//! `login --device` at providers that fail for a while, or that differ from RFC 8628.

use serde_json::{Value, json};

use super::fixture::ReleaseCluster;

const LOGIN: &str = "leafsign --config no-token.toml login --device";

#[test]
fn polls_again_after_a_gateway_error_and_a_closed_connection() {
    let cluster = ReleaseCluster::start();
    let id_token = cluster.provider.issue_person_token("alice", &["security"]);
    let replies = [json!("<html>no upstream</html>"), Value::Null, json!({ "id_token": id_token })];
    cluster.provider.set_token_replies(replies);
    cluster.run_shell(LOGIN);
}

#[test]
fn logs_in_with_pkce_and_numbers_in_strings() {
    let cluster = ReleaseCluster::start();
    let id_token = cluster.provider.issue_person_token("alice", &["security"]);
    cluster.provider.use_unusual_forms();
    cluster.provider.set_token_replies([json!({ "id_token": id_token })]);
    cluster.run_shell(LOGIN);
}
