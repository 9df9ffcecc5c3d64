//! The manual's steps for a rollover to a successor key.

use serde_json::json;

use super::fixture::ReleaseCluster;

const MANUAL: &str = include_str!("../../../../../docs/using/keys.md");

#[test]
fn rollover_of_the_manual_keeps_the_protection_and_gives_no_team_the_held_leaves() {
    let cluster = ReleaseCluster::start();
    cluster.run_shell(
        "leafsign key create firmware --profile mbedtls
        leafsign team update boot --grant firmware --require-claim 'firmware:ref=refs/tags/v*'
        leafsign key update firmware --require-approvals 2 --approver-team security",
    );
    let old_key = cluster.run_json("key status firmware");
    let section = MANUAL.split("\n## ").find(|text| text.starts_with("Rolling over")).unwrap();
    let commands = section.lines().map(str::trim).filter(|line| line.starts_with("leafsign "));
    for command in commands.map(|line| line.trim_end_matches(" &&")) {
        if let Some(error) = cluster.find_error(command) {
            let id = &error.split_once("approval ").expect(&error).1[..32];
            cluster.approve(id, &["alice", "bob"]);
            cluster.run_shell(command);
        }
        if cluster.run_json("key status firmware")["held_leaves"] != old_key["held_leaves"] {
            assert_eq!(cluster.run_json("team status boot")["keys"], json!(["firmware-2", "key"]));
        }
    }
    let new_key = cluster.run_json("key status firmware-2");
    for field in ["params", "hash", "profile", "held_leaves", "required_approvals", "approver_team"]
    {
        assert_eq!(new_key[field], old_key[field], "{field}");
    }
    let claims = &cluster.run_json("team status boot")["grant_claims"];
    assert_eq!(claims["firmware-2"], json!({ "ref": "refs/tags/v*" }));
    assert_eq!(cluster.run_json("key status firmware")["state"], "frozen");
}
