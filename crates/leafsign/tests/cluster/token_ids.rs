//! Tokens whose chosen secrets give them the same ID.

use reqwest::Method;
use reqwest::blocking::RequestBuilder;
use serde_json::json;

use crate::api_fixture::{Api, expect_json, expect_status, start_cluster};

/// The result of a birthday search of about 2^32 steps.
const SAME_ID_SECRETS: [&str; 2] = [
    "c360d0fd096d31661591c4ef185d86b1c8e10c9448351f95a9b87d9e25e6f0bf",
    "c360d0fb2466477623cde4df185d86b1c8e10c9448351f95a9b87d9e25e6f0bf",
];

#[test]
fn refuses_a_second_token_with_one_id_in_any_team() {
    let (cluster, api) = start_cluster("");
    cluster.run_command(["team", "create", "boot"]);
    let first = expect_json(create_token(&api, "boot", SAME_ID_SECRETS[0]), 201);
    expect_status(create_token(&api, "boot", SAME_ID_SECRETS[1]), 409);
    let path = format!("/v1/teams/boot/tokens/{}", first["id"].as_str().unwrap());
    expect_status(api.request(Method::DELETE, &path), 204);
    expect_status(create_token(&api, "admin", SAME_ID_SECRETS[1]), 409);
}

fn create_token(api: &Api, team: &str, secret: &str) -> RequestBuilder {
    api.post(&format!("/v1/teams/{team}/tokens")).json(&json!({ "secret": secret }))
}
