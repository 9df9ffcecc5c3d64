//! Machines that repeat their random bytes, as a VM without a generation ID does after a revert.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::Command;

use leafsign_testkit::cluster::{Cluster, Node, expect_success};
use reqwest::Version;
use serde_json::json;

use crate::api_fixture::{Api, expect_json, expect_status, start_cluster};

#[test]
fn replicas_generate_distinct_keys() {
    let (cluster, api) = start_cluster("");
    restart_with_repeated_bytes(&cluster, &cluster.ledgers);
    assert_ne!(create_key(&api, "first"), create_key(&api, "second"));
}

#[test]
fn signer_generates_distinct_tokens() {
    let (cluster, _) = start_cluster("");
    cluster.run_command(["team", "create", "boot"]);
    restart_with_repeated_bytes(&cluster, &cluster.signers);
    let api = Api::connect(&cluster, Version::HTTP_2);
    let tokens = ["admin", "boot", "boot"].map(|team| {
        let reply = expect_json(api.post(&format!("/v1/teams/{team}/tokens")), 201);
        reply["token"].as_str().unwrap().to_owned()
    });
    assert_eq!(BTreeSet::from_iter(&tokens).len(), tokens.len());
    expect_status(api.with_token(&tokens[0]).get("/v1/teams"), 200);
    expect_status(api.with_token(&tokens[1]).get("/v1/teams"), 403);
}

#[test]
fn commands_generate_distinct_tokens() {
    let (cluster, api) = start_cluster("");
    cluster.run_command(["team", "create", "boot"]);
    let library = compile_library(&cluster);
    for (arguments, expected_status) in [
        ("token create admin", 200),
        ("token create boot", 403),
        ("token create boot", 403),
        ("cluster admin-token create", 200),
        ("cluster admin-token create --role auditor", 403),
    ] {
        let mut command = cluster.create_command(arguments.split(' '));
        let token = expect_success(command.env("LD_PRELOAD", &library));
        expect_status(api.with_token(token.trim()).post("/v1/teams/boot/resume"), expected_status);
    }
}

#[test]
fn signer_and_commands_generate_distinct_operation_ids() {
    let (cluster, _) = start_cluster("");
    let library = compile_library(&cluster);
    let environment = [("LD_PRELOAD", library.as_os_str()), ("REPEAT_IDS", "1".as_ref())];
    for signer in &cluster.signers {
        signer.kill();
        signer.spawn(signer.create_command().envs(environment));
    }
    cluster.wait_until_ready();
    let api = Api::connect(&cluster, Version::HTTP_2);
    create_key(&api, "firmware");
    let run_command = |arguments: &str| {
        expect_success(cluster.create_command(arguments.split(' ')).envs(environment))
    };
    for (action, state) in [("freeze", "frozen"), ("unfreeze", "active")].repeat(2) {
        let reply = expect_json(api.post(&format!("/v1/keys/firmware/{action}")), 200);
        assert_eq!(reply["state"], state);
    }
    for (action, state) in [("freeze", "frozen"), ("unfreeze", "active")].repeat(2) {
        run_command(&format!("key {action} firmware"));
        assert_eq!(expect_json(api.get("/v1/keys/firmware"), 200)["state"], state);
    }
    for _ in 0..2 {
        let token = run_command("cluster admin-token create");
        expect_status(api.with_token(token.trim()).get("/v1/teams"), 200);
        run_command("cluster admin-token revoke --all");
        expect_status(api.with_token(token.trim()).get("/v1/teams"), 401);
    }
}

/// Returns the public key.
fn create_key(api: &Api, name: &str) -> Vec<u8> {
    api.create_key(json!({ "name": name, "params": "h5w2" }));
    api.get_public_key(name)
}

fn restart_with_repeated_bytes(cluster: &Cluster, nodes: &[Node]) {
    let library = compile_library(cluster);
    for node in nodes {
        node.kill();
        node.spawn(node.create_command().env("LD_PRELOAD", &library));
        cluster.wait_until_ready();
    }
}

fn compile_library(cluster: &Cluster) -> PathBuf {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/repeated_random_library.rs");
    let library = cluster.directory().join("repeated_random.so");
    let options = ["--edition=2024", "--crate-type=cdylib", "-O", source, "-o"];
    expect_success(Command::new("rustc").args(options).arg(&library));
    library
}
