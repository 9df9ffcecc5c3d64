//! One team's requests leave room for another's.

use std::io::{self, Write};

use leafsign_testkit::cluster::{Node, wait_until};
use reqwest::Version;
use reqwest::blocking::Body;
use serde_json::json;

use crate::api_fixture::*;

/// Counts the signer's open spool files, which have no name.
fn count_spool_files(signer: &Node) -> usize {
    let entries = std::fs::read_dir(format!("/proc/{}/fd", signer.get_pid().unwrap())).unwrap();
    let paths = entries.filter_map(|entry| std::fs::read_link(entry.ok()?.path()).ok());
    paths.filter(|path| path.to_string_lossy().ends_with("(deleted)")).count()
}

#[test]
fn team_with_many_tokens_leaves_spool_space_for_another() {
    const UNAVAILABLE: &str =
        r#"leafsign_signer_requests_total{operation="sign",code="unavailable"}"#;
    let (cluster, admin) = start_cluster("max_message_len = 8000000\nmax_spool_len = 32000000");
    let [greedy, other] =
        ["greedy", "other"].map(|name| admin.create_team(json!({"name": name, "keys": ["k"]})));
    for api in [&greedy, &other] {
        expect_bytes(api.sign("k", &api.token));
    }
    let create_job = |_| {
        let reply = expect_json(admin.post("/v1/teams/greedy/tokens"), 201);
        Api::connect(&cluster, Version::HTTP_2).with_token(reply["token"].as_str().unwrap())
    };
    let jobs: Vec<_> = (0..8).map(create_job).collect();
    let status = std::thread::scope(|scope| {
        // Each upload stays open until its writer is dropped.
        let mut writers = Vec::new();
        for job in &jobs {
            let (reader, mut writer) = io::pipe().unwrap();
            scope.spawn(|| job.sign("k", "").body(Body::sized(reader, 4_000_000)).send());
            // A refused upload stops reading.
            let _ = writer.write_all(&vec![0; 100_000]);
            writers.push(writer);
        }
        wait_until("each upload is spooled or refused", || {
            let refused_count = read_metric(&cluster, UNAVAILABLE).unwrap_or(0.0) as usize;
            (count_spool_files(cluster.get_signer(0)) + refused_count >= jobs.len()).then_some(())
        });
        other.sign("k", vec![1; 7_000_000]).send().unwrap().status()
    });
    assert_eq!(status, 200);
}

#[test]
fn refuses_an_auditor_s_long_change_before_it_is_parsed_or_submitted() {
    let (_cluster, admin) = start_cluster("");
    let reply =
        expect_json(admin.post("/v1/teams/admin/tokens").body(r#"{"role": "auditor"}"#), 201);
    let auditor = admin.with_token(reply["token"].as_str().unwrap());
    let team = json!({"name": "boot", "keys": vec!["k"; 200]});
    let detail = expect_problem(auditor.post("/v1/teams").json(&team), 403, "forbidden");
    assert!(detail.contains("was not submitted"), "{detail}");
    expect_problem(
        admin.with_token("invalid").post("/v1/teams").json(&team),
        401,
        "unauthenticated",
    );
    let create_team = |api: &Api| api.post("/v1/teams").body("x".repeat(20_000));
    expect_problem(create_team(&auditor), 403, "forbidden");
    expect_problem(create_team(&admin), 400, "invalid_request");
}
