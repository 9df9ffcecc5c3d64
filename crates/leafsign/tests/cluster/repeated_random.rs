//! Machines that repeat their random bytes, as a VM without a generation ID does after a revert.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;

use leafsign_testkit::cluster::{
    Cluster, ClusterBuilder, Node, Release, expect_success, wait_until,
};
use reqwest::Version;
use serde_json::json;

use crate::api_fixture::{Api, expect_json, expect_problem, expect_status, start_cluster};
use crate::recovery_fixture::list_directory_stores;

#[test]
fn replicas_generate_distinct_keys() {
    let (cluster, api) = start_cluster("");
    restart_with_repeated_bytes(&cluster, &cluster.ledgers);
    assert_ne!(create_key(&api, "first"), create_key(&api, "second"));
}

#[test]
fn upgrade_freezes_the_keys_that_share_a_seed() {
    assert_freezes_twins(Cluster::upgrade_replicas);
}

#[test]
fn refill_that_raises_the_version_freezes_the_keys_that_share_a_seed() {
    assert_freezes_twins(|cluster, binary| {
        cluster.set_binary(binary);
        cluster.ledgers.iter().for_each(Node::kill);
        let urls = list_directory_stores(&cluster.directory().join("new-stores"));
        for url in &cluster.reservation_stores {
            std::fs::remove_dir_all(url.strip_prefix("file://").unwrap()).unwrap();
        }
        for ledger in &cluster.ledgers {
            ledger.edit_config([("reservation_stores", urls.clone().into())]);
            ledger.start();
        }
        cluster.run_command(["cluster", "refill-stores", "--stores-lost"]);
        cluster.wait_until_ready();
    });
}

fn assert_freezes_twins(upgrade_cluster: fn(&mut Cluster, &Path)) {
    let mut cluster = ClusterBuilder::new(Release::V0_3.get_binary()).start();
    let api = Api::connect(&cluster, Version::HTTP_2);
    create_key(&api, "intact");
    restart_with_repeated_bytes(&cluster, &cluster.ledgers);
    assert_eq!(create_key(&api, "first"), create_key(&api, "second"));

    upgrade_cluster(&mut cluster, Path::new(env!("CARGO_BIN_EXE_leafsign")));
    wait_until("the key is frozen", || {
        (expect_json(api.get("/v1/keys/first"), 200)["state"] == "frozen").then_some(())
    });
    for name in ["first", "second"] {
        expect_problem(api.sign(name, "message"), 409, "key_frozen");
    }
    expect_status(api.sign("intact", "message"), 200);
}

/// Lets release 0.3.0 generate `second` from the seed of `first`, after a backup. Runs `change_cluster`,
/// restores the backup with `options`, and returns whether `first` and `intact` are frozen.
fn restore_without_twin(change_cluster: fn(&mut Cluster), options: &str) -> [bool; 2] {
    let mut cluster = ClusterBuilder::new(Release::V0_3.get_binary()).start();
    let api = Api::connect(&cluster, Version::HTTP_2);
    create_key(&api, "intact");
    restart_with_repeated_bytes(&cluster, &cluster.ledgers);
    let public_key = create_key(&api, "first");
    cluster.run_command(["cluster", "backup", "--output", "backup"]);
    api.create_key(json!({ "name": "second", "params": "h10w2" }));
    assert_eq!(api.get_public_key("second")[12..28], public_key[12..28]);
    expect_status(api.sign("second", "message"), 200);
    change_cluster(&mut cluster);

    cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
    cluster.ledgers.iter().for_each(Node::kill);
    cluster.ledgers.iter().for_each(Node::wipe_data);
    cluster.run_command("cluster restore --backup backup --data-dir data/ledger-0".split(' '));
    cluster.ledgers.iter().for_each(Node::start);
    cluster.run_command(format!("recover --restored --yes {options}").split(' '));
    cluster.wait_until_ready();
    ["first", "intact"]
        .map(|name| expect_json(api.get(&format!("/v1/keys/{name}")), 200)["state"] == "frozen")
}

#[test]
fn restore_freezes_every_key_if_the_seed_of_a_lost_one_is_unknown() {
    assert_eq!(restore_without_twin(|_| {}, "--accept-key-loss second"), [true, true]);
}

#[test]
fn restore_after_an_upgrade_freezes_only_the_twin_of_a_lost_key() {
    let upgrade_cluster = |cluster: &mut Cluster| {
        cluster.upgrade_replicas(Path::new(env!("CARGO_BIN_EXE_leafsign")));
        // The reply waits for a write of the record.
        create_key(&Api::connect(cluster, Version::HTTP_2), "third");
    };
    assert_eq!(
        restore_without_twin(upgrade_cluster, "--accept-key-loss second,third"),
        [true, false]
    );
}

/// The backup and the stores are as they would be if `second` had never been created.
#[test]
#[should_panic(expected = "known issue: a restored key shares its seed with a lost one")]
fn known_issue_skip_by_time_freezes_the_twin_of_a_key_that_nothing_records() {
    let empty_stores = |cluster: &mut Cluster| {
        cluster.ledgers.iter().for_each(Node::kill);
        for url in &cluster.reservation_stores {
            std::fs::remove_dir_all(url.strip_prefix("file://").unwrap()).unwrap();
        }
    };
    let [is_frozen, _] = restore_without_twin(
        empty_stores,
        "--stores-lost --no-earlier-restore --accept-key-loss first,intact",
    );
    assert!(is_frozen, "known issue: a restored key shares its seed with a lost one");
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
