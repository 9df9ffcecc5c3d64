//! The commands of admins: keys, teams, tokens and the audit log.

use std::time::{Duration, Instant};

use leafsign_client::{BatchRequest, Client, ClientConfig};
use leafsign_protocol::ErrorCode;
use leafsign_testkit::cluster::wait_until;
use leafsign_testkit::faults::network::Network;
use serde_json::{Value, json};

use crate::api_fixture::read_metric;
use crate::signing_fixture::{Fixture, create_builder};

/// Creates a team and returns a command prefix that runs `leafsign` with its token.
fn create_team(fixture: &Fixture, team: &str, arguments: &str) -> String {
    fixture.run_shell(&format!("leafsign team create {team} {arguments}"));
    format!(
        "LEAFSIGN_TOKEN={} leafsign",
        fixture.run_shell(&format!("leafsign token create {team}")).trim()
    )
}

fn collect_field(items: &Value, pointer: &str) -> Value {
    items.as_array().unwrap().iter().filter_map(|item| item.pointer(pointer).cloned()).collect()
}

#[test]
fn grants_and_suspension_decide_what_team_can_do() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell("leafsign key create other --params h5w4; echo a > a");
    let team = create_team(&fixture, "ci", "--key key");
    let list_keys = || {
        collect_field(
            &serde_json::from_str::<Value>(&fixture.run_shell(&format!("{team} --json key list")))
                .unwrap()["keys"],
            "/name",
        )
    };
    assert_eq!(list_keys(), json!(["key"]));
    fixture.run_shell(&format!("{team} sign --key key a"));
    for arguments in [
        "sign --key other a",
        "key status other",
        "key freeze key",
        "team list",
        "token create ci",
        "key create new",
    ] {
        fixture.assert_failure(&format!("{team} {arguments}"), 1, "HTTP 403");
    }
    fixture.assert_failure("leafsign team create ci", 1, "HTTP 409");

    assert_eq!(
        fixture.run_json("team update ci --grant other --revoke key")["keys"],
        json!(["other"])
    );
    assert_eq!(list_keys(), json!(["other"]));
    fixture.assert_failure(&format!("{team} sign --key key a"), 1, "no grant");
    for target in ["ci", "--all"] {
        fixture.run_shell(&format!("leafsign team suspend {target}"));
        assert!(fixture.run_shell("leafsign team list").contains("suspended"));
        fixture.assert_failure(&format!("{team} sign --key other a"), 1, "suspended");
        fixture.run_shell(&format!("leafsign team resume {target}; {team} sign --key other a"));
    }
}

#[test]
fn revoked_token_signs_on_no_signer() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell("leafsign team create ci --key key");
    for team in ["ci", "admin"] {
        let token = fixture.run_json(&format!("token create {team} --expires-in 90d"));
        let secret = token["token"].as_str().unwrap();
        let clients = [0, 1]
            .map(|index| fixture.cluster.create_client_for(index).with_token(secret).unwrap());
        let sign_on_both = || {
            let results = clients
                .each_ref()
                .map(|client| fixture.runtime.block_on(client.sign("key", None, vec![])));
            results.map(|result| result.err().and_then(|error| error.get_code()))
        };
        assert_eq!(sign_on_both(), [None, None]);
        let list = fixture.run_shell(&format!("leafsign token list {team}"));
        assert!(list.contains(token["id"].as_str().unwrap()) && !list.contains(secret), "{list}");

        let revoke = format!("leafsign token revoke {team} {}", token["id"]);
        fixture.run_shell(&revoke);
        assert_eq!(sign_on_both(), [Some(ErrorCode::Unauthenticated); 2]);
        fixture.assert_failure(&revoke, 1, "HTTP 404");
    }
}

#[test]
fn quota_and_rate_limit_hold_across_signers() {
    let fixture = Fixture::start("h5w4/h5w4");
    fixture.run_shell("leafsign team create ci --key key --leaf-quota 10");
    let token = fixture.run_shell("leafsign token create ci");
    let count_outcomes = |prefix: u8, expected_code| {
        let results = (0..2).flat_map(|signer_index: u8| {
            let client =
                fixture.cluster.create_client_for(signer_index.into()).with_token(&token).unwrap();
            let create_request = |index| BatchRequest {
                request_id: None,
                message: vec![prefix, signer_index, index].into(),
            };
            let mut requests: Vec<_> = (0..100).map(create_request).collect();
            let mut results = Vec::new();
            // A signer that has resent a request cannot tell its outcome, so the caller repeats it.
            wait_until("every request has a definite outcome", || {
                let reply =
                    fixture.runtime.block_on(client.sign_batch_unverified("key", &requests));
                for (request, result) in
                    std::mem::take(&mut requests).into_iter().zip(reply.result.unwrap())
                {
                    match result.as_ref().err().and_then(|error| error.get_code()) {
                        Some(ErrorCode::Unavailable) => requests.push(request),
                        _ => results.push(result),
                    }
                }
                requests.is_empty().then_some(())
            });
            results
        });
        let errors: Vec<_> = results.filter_map(Result::err).collect();
        assert!(errors.iter().all(|error| error.get_code() == Some(expected_code)), "{errors:?}");
        200 - errors.len() as u64
    };
    assert_eq!(count_outcomes(0, ErrorCode::QuotaExceeded), 10);
    assert_eq!(count_outcomes(0, ErrorCode::QuotaExceeded), 10, "retries need no quota");

    let start = Instant::now();
    fixture.run_shell("leafsign team update ci --no-leaf-quota --rate-limit 5");
    let signed_count = count_outcomes(1, ErrorCode::RateLimited);
    let max_count = 5.0 * (start.elapsed() + Duration::from_secs(1)).as_secs_f64();
    assert!(
        signed_count >= 5 && signed_count as f64 <= max_count,
        "{signed_count} of at most {max_count}"
    );

    // The CLI waits for the limit.
    fixture.run_shell(&format!("for index in $(seq 12); do echo $index > $index; done; LEAFSIGN_TOKEN={} leafsign sign --key key *", token.trim()));
    assert_eq!(fixture.run_json("team status ci")["spent"], 22 + signed_count);
}

#[test]
fn freeze_stops_new_signatures_on_every_signer() {
    let fixture = Fixture::start("h5w4");
    let signatures =
        [0, 1].map(|index| fixture.sign_on(index, &format!("before-{index}")).unwrap());
    assert_eq!(fixture.run_shell("leafsign key freeze key"), "key is frozen\n");
    for (index, signature) in signatures.iter().enumerate() {
        assert_eq!(
            fixture.post_message(index, "key", "new", b"").get_error(),
            (409, "key_frozen".into())
        );
        assert_eq!(
            fixture.sign_on(index, &format!("before-{index}")).unwrap().bytes,
            signature.bytes
        );
    }
    assert_eq!(fixture.run_json("key unfreeze key")["state"], "active");
    assert!(!fixture.sign_on(0, "new").unwrap().replayed);
}

#[test]
fn status_shows_capacity_and_forecast() {
    let fixture = Fixture::start("h5w4");
    fixture.sign_batch_on(0, "first", 8);
    let text = wait_until("the status has a forecast", || {
        Some(fixture.run_shell("leafsign key status key"))
            .filter(|text| text.contains("at the recent rate"))
    });
    assert!(
        text.contains(&format!("[{}", "#".repeat(10))) && !text.contains(&"#".repeat(11)),
        "{text}"
    );
    assert!(
        text.contains("no backup holds this key") && text.contains("0 (0.0%) skipped by a restore"),
        "{text}"
    );
    fixture.sign_batch_on(1, "rest", 24);
    assert!(
        fixture
            .run_shell("leafsign key status key")
            .contains(&format!("[{}] 32 leaves", "#".repeat(40)))
    );
    assert!(fixture.run_shell("leafsign key list").contains("exhausted"));
}

#[test]
fn audit_search_filters_and_hides_other_teams() {
    let fixture = Fixture::start("h5w4");
    let (red, blue) =
        (create_team(&fixture, "red", "--key key"), create_team(&fixture, "blue", "--key key"));
    fixture.run_shell(&format!(
        "echo 1 > one; echo 2 > two
        {red} sign --key key --request-id 'a&b=c+%20' one; {blue} sign --key key --request-id second two"
    ));
    let search = |command: &str, arguments: &str| {
        let text = fixture.run_shell(&format!("{command} --json audit search {arguments}"));
        serde_json::from_str::<Value>(&text).unwrap()["records"].take()
    };
    let all_records = search("leafsign", "");
    let leaves = collect_field(&all_records, "/binding/leaf_index");
    assert!(collect_field(&all_records, "/admin/action").to_string().contains("create team red"));
    for (command, arguments, expected_teams) in [
        ("leafsign", "--team blue", json!(["blue"])),
        ("leafsign", "--request-id 'a&b=c+%20'", json!(["red"])),
        ("leafsign", "--digest $(sha256sum two | cut -c1-64)", json!(["blue"])),
        ("leafsign", &format!("--key key --leaf {}", leaves[0]), json!(["red"])),
        ("leafsign", "--since 1h", json!(["red", "blue"])),
        ("leafsign", "--until 1h", json!([])),
        ("leafsign", "--key key --limit 1", json!(["red"])),
        (&red, "", json!(["red"])),
        (&red, "--request-id second", json!([])),
    ] {
        assert_eq!(
            collect_field(&search(command, arguments), "/binding/team"),
            expected_teams,
            "{arguments}"
        );
    }
    assert_eq!(search(&red, "").as_array().unwrap().len(), 1, "a team sees no admin action");
    fixture.assert_failure(&format!("{red} audit export"), 1, "admin token");
}

#[test]
fn audit_verify_accepts_export_and_detects_changes() {
    let fixture = Fixture::start("h5w4/h5w4");
    fixture.sign_batch_on(0, "first", 30);
    let earlier_hash = fixture.run_json("audit head")["hash"].take();
    fixture.run_shell("leafsign team create ci");
    fixture.sign_batch_on(1, "second", 30);
    let hash = fixture.run_json("audit export --output log.jsonl")["hash"].take();
    let summary = fixture.run_json(&format!(
        "audit verify log.jsonl --expected-hash {hash} --earlier-hash {earlier_hash}"
    ));
    assert_eq!(
        (&summary["binding_count"], &summary["trusted_record_count"]),
        (&60.into(), &summary["record_count"])
    );
    for (arguments, text) in [
        ("<(sed s/first-7/first-x/ log.jsonl)", "edited"),
        ("<(sed /second-7/d log.jsonl)", "missing"),
        ("<(sed /second-7/p log.jsonl)", "is reused"),
        ("<(head -n 40 log.jsonl)", "truncated"),
        (&format!("log.jsonl --expected-hash {earlier_hash}"), "--expected-hash"),
    ] {
        fixture.assert_failure(&format!("leafsign audit verify {arguments}"), 1, text);
    }
}

#[test]
fn restore_cost_is_the_reserve() {
    let fixture = Fixture::start_with_key(create_builder(), "--params h15w1 --max-rate 2");
    assert_eq!(fixture.get_status().hour_old_restore_cost, 0);
    fixture.sign_batch_on(0, "first", 8);
    let status = wait_until("leaves are reserved", || {
        Some(fixture.get_status()).filter(|status| status.reserved > 0)
    });
    assert_eq!(status.hour_old_restore_cost, status.reserved);
    assert!(status.reserved <= status.capacity / 256, "{status:?}");
}

#[test]
fn lost_reply_creates_no_second_token() {
    let network = Network::enter_namespace();
    let fixture = Fixture::start("h5w4");
    fixture.run_shell("leafsign team create boot");
    let (runtime, signer) = (&fixture.runtime, fixture.cluster.get_signer(0));
    let addresses = ["first", "second"]
        .map(|name| network.add_link("client", name, signer.address, Duration::ZERO));
    fixture.cluster.add_signer_addresses(signer, &addresses);
    signer.restart();
    fixture.cluster.wait_until_ready();
    let endpoints = addresses.map(|address| format!("https://{address}"));
    let config = ClientConfig::new(
        endpoints.to_vec(),
        fixture.cluster.get_ca_path(),
        fixture.cluster.admin_token(),
    );
    let client = Client::new(config).unwrap();
    network.isolate_nodes(&["second"]);
    runtime.block_on(client.get_team("boot")).unwrap();

    // The request passes the first link, and only its retry gets a reply.
    fixture.cluster.ledgers.iter().for_each(|ledger| ledger.pause());
    let creation = runtime.spawn(async move { client.create_token("boot", Some(3600)).await });
    wait_until("the signer has the request", || {
        read_metric(&fixture.cluster, "leafsign_signer_queue_depth").filter(|depth| *depth > 0.0)
    });
    network.set_cuts(|sender, _| sender != "client");
    fixture.cluster.ledgers.iter().for_each(|ledger| ledger.resume());
    let list_tokens = || runtime.block_on(fixture.client.list_tokens("boot")).unwrap();
    let first = wait_until("the token exists", || list_tokens().pop());
    network.isolate_nodes(&["first"]);
    let token = runtime.block_on(creation).unwrap().unwrap();
    assert_eq!((&token.id, token.expires_at_ms), (&first.id, first.expires_at_ms));
    assert_eq!(list_tokens().len(), 1);
    fixture.run_shell(&format!("LEAFSIGN_TOKEN={} leafsign key list", token.token));
}

#[test]
fn empty_replica_gives_no_final_answer_to_a_move() {
    let fixture = Fixture::start("h5w4");
    let (cluster, ledger) = (&fixture.cluster, fixture.cluster.get_ledger(0));
    cluster.ledgers.iter().for_each(|ledger| ledger.kill());
    ledger.wipe_data();
    ledger.start();
    let spec_path = cluster.directory().join("spec.toml");
    let error =
        fixture.find_error(&format!("leafsign cluster move-stores {spec_path:?} --timeout 3"));
    assert!(!error.as_ref().unwrap().contains("finish the upgrade"), "{error:?}");
}
