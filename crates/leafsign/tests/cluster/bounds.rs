//! Work and growth that must end: long key creations, disks that fill, and lists.

use std::time::Instant;

use futures_util::future::try_join_all;
use leafsign_protocol::admin::TeamSpec;
use leafsign_protocol::http::TeamList;
use leafsign_testkit::cluster::{Cluster, wait_until};
use serde_json::json;

use crate::api_fixture::{expect_json, expect_problem, start_cluster};
use crate::signing_fixture::{Fixture, create_builder};

fn list_key_builds(cluster: &Cluster) -> Vec<String> {
    let statuses = cluster.get_statuses().into_iter().flatten();
    statuses.flat_map(|status| status.key_builds).map(|build| build.name).collect()
}

#[test]
fn long_key_creations_are_shown_let_others_pass_and_end_with_their_callers() {
    let fixture = Fixture::start_with(create_builder().signer_count(1), "h5w1");
    let cluster = &fixture.cluster;
    // More builds than the replica has threads for.
    let creations = ["tall-0", "tall-1", "tall-2"]
        .map(|name| cluster.spawn_command(["key", "create", name, "--params", "h25w4/h25w4"]));
    wait_until("the builds run", || (list_key_builds(cluster).len() == 3).then_some(()));
    assert!(fixture.run_shell("leafsign cluster status").contains("is creating key tall-1: "));
    fixture.run_shell("leafsign key create small --params h5w1");
    assert_eq!(list_key_builds(cluster).len(), 3);

    creations.iter().for_each(|process| process.kill());
    wait_until("the builds have ended", || list_key_builds(cluster).is_empty().then_some(()));
    fixture.run_shell("leafsign key create tall-0 --params h5w1");
}

#[test]
fn full_disks_refuse_new_requests_and_still_answer_retries() {
    let fixture = Fixture::start("h10w1");
    let cluster = &fixture.cluster;
    let signature = fixture.sign_on(0, "before").unwrap();
    let set_min_free_bytes = |slot, byte_count: i64| {
        let node = cluster.get_ledger(slot);
        node.edit_config([("min_free_bytes", byte_count.into())]);
        node.restart();
        wait_until("every replica votes", || {
            let mut statuses = cluster.get_statuses().into_iter();
            statuses
                .all(|status| status.is_some_and(|status| status.voting_replicas.len() == 3))
                .then_some(())
        });
    };
    set_min_free_bytes(0, i64::MAX);
    wait_until("the status names the disk", || {
        let status = fixture.run_shell("leafsign cluster status");
        status.starts_with("degraded: below `min_free_bytes`: ledger-0").then_some(())
    });
    fixture.sign_on(0, "minority").unwrap();

    set_min_free_bytes(1, i64::MAX);
    assert_eq!(fixture.sign_on(0, "before").unwrap().bytes, signature.bytes);
    let reply = fixture.post_message(0, "key", "majority", b"majority");
    let (status, body) = (reply.status, String::from_utf8_lossy(&reply.body));
    assert!(status == 503 && body.contains("disks are nearly full"), "{status} {body}");
    assert!(fixture.run_shell("leafsign audit search --request-id before").contains("before"));

    // The archive keeps a hash of each entry, so refusals must not add entries at their own rate.
    let get_index = || {
        let statuses = cluster.get_statuses().into_iter().flatten();
        statuses.filter_map(|status| Some(status.applied?.position.index)).max().unwrap()
    };
    let (started_at, first_index) = (Instant::now(), get_index());
    (0..20).for_each(|_| _ = fixture.post_message(0, "key", "majority", b"majority"));
    let (entry_count, elapsed) = (get_index() - first_index, started_at.elapsed());
    assert!(
        entry_count <= 5 + elapsed.as_millis() as u64 / 100,
        "{entry_count} entries in {elapsed:?}"
    );

    set_min_free_bytes(1, 0);
    fixture.sign_on(0, "majority").unwrap();
}

#[test]
fn lists_teams_and_tokens_in_pages_and_whole() {
    let fixture = Fixture::start_with(create_builder().signer_count(1), "h5w1");
    let Fixture { client, runtime, cluster, .. } = &fixture;
    let create_team_and_token = async |index: usize| {
        let spec = TeamSpec { name: format!("team-{index:04}"), ..TeamSpec::default() };
        client.create_team(&spec).await?;
        client.create_token("admin", None).await
    };
    for start in (0..1050).step_by(50) {
        runtime.block_on(try_join_all((start..start + 50).map(create_team_and_token))).unwrap();
    }
    let teams = runtime.block_on(client.list_teams()).unwrap();
    assert!(teams.len() == 1050 && teams.is_sorted_by(|first, next| first.name < next.name));
    let tokens = runtime.block_on(client.list_tokens("admin")).unwrap();
    assert!(tokens.len() == 1051 && tokens.is_sorted_by(|first, next| first.id < next.id));

    let get_teams = |query: &str| -> TeamList {
        let (ca_path, token) = (cluster.get_ca_path(), cluster.admin_token());
        let url = format!("{}/v1/teams{query}", cluster.get_signer(0).get_endpoint());
        let command =
            format!("curl -sf --noproxy '*' --cacert {ca_path:?} --oauth2-bearer {token} '{url}'");
        serde_json::from_str(&fixture.run_shell(&command)).unwrap()
    };
    assert_eq!(get_teams(""), TeamList { teams: teams.clone(), next: None });
    let expected = TeamList { teams: teams[8..10].to_vec(), next: Some("team-0009".into()) };
    assert_eq!(get_teams("?after=team-0007&limit=2"), expected);
}

#[test]
fn lists_no_team_and_a_few_tokens_whole() {
    let (_cluster, admin) = start_cluster("");
    assert_eq!(expect_json(admin.get("/v1/teams"), 200), json!({"teams": []}));
    expect_json(admin.post("/v1/teams/admin/tokens"), 201);
    let tokens = expect_json(admin.get("/v1/teams/admin/tokens"), 200);
    assert_eq!(tokens["tokens"].as_array().unwrap().len(), 2);
    assert_eq!(tokens, expect_json(admin.get("/v1/teams/admin/tokens?limit=5"), 200));
}

/// The body is no JSON, so a 403 shows that the signer sent none of it to the ledger.
#[test]
fn refuses_a_teams_long_change_before_parsing_it() {
    let (_cluster, admin) = start_cluster("");
    let (team, body) = (admin.create_team(json!({"name": "team"})), "x".repeat(20_000));
    let detail = expect_problem(team.post("/v1/teams").body(body.clone()), 403, "forbidden");
    assert!(detail.contains("needs an admin token"), "{detail}");
    expect_problem(admin.post("/v1/teams").body(body), 400, "invalid_request");
}
