//! Copies of answered changes that arrive after an upgrade, a failover, a step of the clocks or a
//! restore (I11).

use std::io::Write;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use leafsign_testkit::cluster::{ClusterBuilder, Node, get_previous_binary, wait_until};
use reqwest::{Method, StatusCode, Version};
use serde_json::{Value, json};

use crate::api_fixture::{Api, expect_json, expect_status, start_cluster};
use crate::recovery_fixture::{format_generation_command, start_with_clock_offset};
use crate::signer_instances::wait_for_version_5;
use crate::signing_fixture::{Fixture, create_builder};

/// A cluster whose key is not frozen, and the `Leafsign-Operation` of each answered freeze.
struct FreezeHistory {
    fixture: Fixture,
    identities: Vec<String>,
}

pub fn read_time_ms(api: &Api) -> u64 {
    wait_until("the signer has the ledger's time", || {
        api.get("/v1/time").send().unwrap().json::<Value>().unwrap()["time_ms"].as_u64()
    })
}

fn send_call(api: &Api, action: &str, identity: &str) -> StatusCode {
    let request = api.post(&format!("/v1/keys/key/{action}"));
    request.header("leafsign-operation", identity).send().unwrap().status()
}

fn is_frozen(api: &Api) -> bool {
    expect_json(api.get("/v1/keys/key"), 200)["state"] == "frozen"
}

impl FreezeHistory {
    fn start(builder: ClusterBuilder<'_>) -> Self {
        let fixture = Fixture::start_with(builder.signer_count(1), "h10w4");
        let mut history = Self { fixture, identities: Vec::new() };
        history.check_calls();
        history
    }

    fn connect(&self) -> Api {
        let cluster = &self.fixture.cluster;
        cluster.wait_for_signers(&[cluster.get_signer(0)]);
        Api::connect(cluster, Version::HTTP_2)
    }

    /// Freezes and unfreezes the key with new calls, and then checks the copies.
    fn check_calls(&mut self) {
        let api = self.connect();
        let identity = format!("{}:nonce-{}", read_time_ms(&api), self.identities.len());
        for (action, expects_frozen) in [("freeze", true), ("unfreeze", false)] {
            wait_until(action, || send_call(&api, action, &identity).is_success().then_some(()));
            assert_eq!(is_frozen(&api), expects_frozen);
        }
        self.identities.push(identity);
        self.check_copies();
    }

    /// Asserts that no copy of an earlier call freezes the key.
    fn check_copies(&self) {
        let api = self.connect();
        for identity in &self.identities {
            let status = send_call(&api, "freeze", identity);
            assert!(status == 200 || status == 503, "the copy of {identity} got {status}");
            assert!(!is_frozen(&api), "the copy of {identity} froze the key again");
        }
    }

    /// Restarts every node with its wall clock off by `offset`, on its copy `label` if that is given.
    fn restart_nodes(&self, offset: &str, label: Option<&str>) {
        let cluster = &self.fixture.cluster;
        cluster.list_nodes().for_each(Node::kill);
        if let Some(label) = label {
            cluster.list_nodes().for_each(|node| node.restore_data(label));
        }
        cluster.list_nodes().for_each(|node| start_with_clock_offset(node, offset));
    }

    fn run_recovery(&mut self, command: &str) {
        wait_until(command, || self.fixture.is_successful(command).then_some(()));
        self.check_calls();
    }

    fn set_clocks(&mut self, offset: &str) {
        self.restart_nodes(offset, None);
        self.run_recovery("leafsign recover --nothing-lost");
    }

    fn copy_data(&self, label: &str) {
        let cluster = &self.fixture.cluster;
        cluster.signers.iter().chain(&cluster.ledgers).for_each(|node| node.copy_data(label));
    }

    fn restore_data(&mut self, label: &str) {
        self.restart_nodes("+0", Some(label));
        self.run_recovery("leafsign recover --restored --yes");
    }
}

#[test]
fn copies_have_no_effect_after_failovers_clock_corrections_restores_and_a_generation() {
    let mut history = FreezeHistory::start(create_builder());
    history.copy_data("old");
    let cluster = &history.fixture.cluster;
    cluster.get_ledger(cluster.wait_for_leader()).restart();
    history.check_calls();
    // The calls' clock stays 90 s ahead, so a restore's margin does not cover them.
    history.set_clocks("+90s");
    history.set_clocks("+0");
    history.restore_data("old");
    history.restore_data("old");

    history.fixture.cluster.list_nodes().for_each(Node::kill);
    let store_directory = history.fixture.cluster.get_store_directory();
    history.fixture.run_shell(&format!("rm '{}'/*", store_directory.display()));
    history.restart_nodes("+0", Some("old"));
    history.run_recovery(&format_generation_command(1));
}

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn copies_have_no_effect_across_the_upgrade_from_the_previous_release() {
    let mut history = FreezeHistory::start(ClusterBuilder::new(get_previous_binary()));
    // Version 4 removes the first outcomes, and then returns to their minute.
    history.set_clocks("+600s");
    history.set_clocks("+0");
    history.copy_data("old");
    history.fixture.cluster.set_binary(env!("CARGO_BIN_EXE_leafsign").as_ref());
    for slot in 0..2 {
        history.fixture.cluster.get_ledger(slot).restart();
        history.fixture.cluster.wait_until_ready();
        history.check_calls();
    }
    // The rise moves the calls' clock past the removed minutes, so a call from just before it expires.
    let earlier_time_ms = read_time_ms(&history.connect());
    history.fixture.cluster.get_ledger(2).restart();
    history.fixture.cluster.wait_until_ready();
    history.check_copies();
    wait_for_version_5(&history.fixture.cluster);
    let api = history.connect();
    wait_until("the signer has the moved clock", || {
        (read_time_ms(&api) > earlier_time_ms + 60_000).then_some(())
    });
    history.check_calls();
    assert_eq!(send_call(&api, "freeze", &format!("{earlier_time_ms}:unsent")), 503);
    assert!(!is_frozen(&api), "the expired call has frozen the key");
    history.check_calls();
    // The signer and this command still run the previous release.
    let binary = get_previous_binary();
    history.fixture.run_shell(&format!("{binary:?} key freeze key; {binary:?} key unfreeze key"));
    history.restore_data("old");
}

#[test]
fn retry_of_an_applied_change_gets_no_4xx_after_its_subject_is_deleted() {
    let fixture = Fixture::start_with(create_builder().signer_count(1), "h5w4");
    let api = Api::connect(&fixture.cluster, Version::HTTP_2);
    fixture.run_json("team create camera");
    let token = fixture.run_json("token create camera");
    let time_ms = expect_json(api.get("/v1/time"), 200)["time_ms"].clone();
    let token_path = format!("/v1/teams/camera/tokens/{}", token["id"].as_str().unwrap());
    let send_calls = || {
        [api.request(Method::DELETE, &token_path), api.post("/v1/teams/camera/suspend")].map(|it| {
            it.header("leafsign-operation", format!("{time_ms}:nonce")).send().unwrap().status()
        })
    };
    assert_eq!(send_calls(), [204, 200]);
    expect_status(api.request(Method::DELETE, "/v1/teams/camera"), 204);
    assert_eq!(send_calls(), [204, 503]);
}

#[test]
fn change_with_the_caller_s_own_time_is_not_applied_again_after_a_restore() {
    let history = FreezeHistory::start(create_builder());
    let (fixture, cluster) = (&history.fixture, &history.fixture.cluster);
    history.copy_data("earlier");
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() * 1000;
    let send_freeze = |lead_ms: u64| {
        let request = Api::connect(cluster, Version::HTTP_2).post("/v1/keys/key/freeze");
        let identity = format!("{}:own-clock", now_ms + lead_ms);
        request.header("leafsign-operation", identity).send().unwrap().status()
    };
    // A restore could not tell a copy of the second call from a new one.
    assert_eq!([29_000, 115_000].map(send_freeze), [200, 503]);
    history.restart_nodes("+0", Some("earlier"));
    let restore = "leafsign recover --restored --yes";
    wait_until(restore, || fixture.is_successful(restore).then_some(()));
    cluster.wait_until_ready();
    assert_ne!(send_freeze(29_000), 200, "the copy has frozen the key again");
}

/// A resumed memory snapshot looks the same, and its original may have answered the request.
#[test]
fn request_whose_body_ends_after_a_pause_of_its_signer_spends_no_leaf() {
    let (cluster, api) = start_cluster("max_pause_ms = 1000");
    let (reader, mut writer) = std::io::pipe().unwrap();
    let request = api.post("/v1/keys/k/sign").body(reqwest::blocking::Body::new(reader));
    let response = std::thread::spawn(|| request.send().unwrap());
    // Above every flow-control window, so the signer has read the request's head.
    writer.write_all(&vec![0; 32 << 20]).unwrap();
    let signer = cluster.get_signer(0);
    signer.pause();
    std::thread::sleep(Duration::from_millis(1200));
    signer.resume();
    wait_until("the signer has noticed its pause", || {
        signer.read_log().contains("the clocks show a gap").then_some(())
    });
    cluster.wait_until_ready();
    drop(writer);
    assert_eq!(response.join().unwrap().status(), 503);
    assert_eq!(api.get_spent("k"), 0);
}

/// Returns the first status below 500.
pub fn send_until_decided(create_request: impl Fn() -> reqwest::blocking::RequestBuilder) -> u16 {
    wait_until("the call has an outcome", || {
        Some(create_request().send().unwrap().status().as_u16()).filter(|status| *status < 500)
    })
}

#[test]
fn copy_of_an_approval_request_that_a_signer_has_refused_stays_refused() {
    let fixture = Fixture::start_with(create_builder().signer_count(1), "h5w4");
    fixture.run_shell(
        "leafsign team create boot --key key; leafsign team create security
        leafsign key update key --require-approvals 1 --approver-team security",
    );
    // The signer checks an unknown token before it reads the longer body.
    for message_count in [1, 500] {
        let token = fixture.run_shell("leafsign token create boot").trim().into();
        let api = Api { token, ..Api::connect(&fixture.cluster, Version::HTTP_2) };
        let digests = (0..message_count).map(|index| json!({ "digest": format!("{index:064x}") }));
        let spec = json!({ "key": "key", "messages": Vec::from_iter(digests) });
        let time_ms = read_time_ms(&api);
        let send_request = |nonce: &str| {
            let identity = format!("{time_ms}:{nonce}");
            let request = || api.post("/v1/approvals").json(&spec);
            send_until_decided(|| request().header("leafsign-operation", &identity))
        };
        fixture.run_json("team suspend boot");
        assert_eq!(send_request("first"), 403);
        fixture.run_json("team resume boot");
        assert_eq!(["first", "second"].map(send_request), [403, 201]);
    }
}
