//! Tokens whose chosen secrets give them the same ID.

use std::path::Path;

use leafsign_testkit::cluster::{ClusterBuilder, Release, wait_until};
use reqwest::blocking::RequestBuilder;
use reqwest::{Method, Version};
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

#[test]
fn upgrade_revokes_a_stored_pair_and_the_replicas_agree() {
    let builder = ClusterBuilder::new(Release::V0_3.get_binary());
    let mut cluster = builder.ledger_toml("timing.checkpoint_interval_ms = 300").start();
    let api = Api::connect(&cluster, Version::HTTP_2);
    let holders = SAME_ID_SECRETS.map(|secret| {
        let reply = expect_json(create_token(&api, "admin", secret), 201);
        api.with_token(reply["token"].as_str().unwrap())
    });

    cluster.upgrade_replicas(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    for (holder, secret) in holders.iter().zip(SAME_ID_SECRETS) {
        wait_until("the token is revoked", || {
            (holder.get("/v1/teams").send().unwrap().status() == 401).then_some(())
        });
        expect_status(create_token(&api, "admin", secret), 409);
    }
    // A replica saves a checkpoint only if a majority has its digest.
    cluster.ledgers.iter().for_each(|node| node.wait_for_checkpoint());
}

fn create_token(api: &Api, team: &str, secret: &str) -> RequestBuilder {
    api.post(&format!("/v1/teams/{team}/tokens")).json(&json!({ "secret": secret }))
}
