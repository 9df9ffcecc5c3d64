//! However `token rotate` ends, its caller has a valid token.

use std::process::Stdio;

use leafsign_testkit::cluster::{Node, Process, wait_until};

use crate::signing_fixture::Fixture;

const ROTATE: &str = "env LEAFSIGN_TOKEN=$(cat token) leafsign token rotate";

fn start_fixture() -> Fixture {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell("leafsign team create boot; leafsign token create boot > token");
    fixture
}

/// Writes the token in `error` to the file `token`.
fn save_reported_token(fixture: &Fixture, error: &str) {
    let token = error.split_whitespace().find(|word| word.starts_with("leafsign_"));
    fixture.write_file("token", token.unwrap_or_else(|| panic!("the error has no token: {error}")));
}

fn is_token_valid(fixture: &Fixture, file_name: &str) -> bool {
    fixture.is_successful(&format!("LEAFSIGN_TOKEN=$(cat {file_name}) leafsign token status"))
}

#[test]
fn reports_the_new_token_if_the_rotation_cannot_write_its_output() {
    let fixture = start_fixture();
    save_reported_token(&fixture, &fixture.find_error(&format!("{ROTATE} > /dev/full")).unwrap());
    assert!(is_token_valid(&fixture, "token"));

    let (_, closed_pipe) = std::io::pipe().unwrap();
    let mut command = fixture.create_shell(&format!("{ROTATE} --json"));
    let output = command.stdout(closed_pipe).stderr(Stdio::piped()).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    save_reported_token(&fixture, &String::from_utf8(output.stderr).unwrap());
    assert!(is_token_valid(&fixture, "token"));
}

#[test]
fn reports_the_new_token_after_a_timeout_or_a_signal() {
    let fixture = start_fixture();
    let (endpoints, ca_path) = (fixture.load_config().endpoints, fixture.cluster.get_ca_path());
    let config = format!("endpoints = {endpoints:?}\nca_file = {ca_path:?}\ntimeout_ms = 100");
    fixture.write_file("short.toml", config);
    let leader = fixture.cluster.get_ledger(fixture.cluster.wait_for_leader());
    let followers = fixture.cluster.ledgers.iter().filter(|node| node.name != leader.name);
    followers.clone().for_each(|node| node.pause());
    let error = fixture.find_error(&format!("{ROTATE} --config short.toml")).unwrap();
    followers.for_each(|node| node.resume());
    assert!(error.contains("keep both tokens"), "{error}");
    // The leader's entry commits now, unless an election drops it.
    let is_rotated = !is_token_valid(&fixture, "token");
    save_reported_token(&fixture, &error);
    assert!(!is_rotated || is_token_valid(&fixture, "token"), "the caller has no valid token");

    fixture.cluster.signers.iter().for_each(Node::kill);
    let process = Process::new("token rotate", fixture.get_path("rotate.log"));
    process.spawn(&mut fixture.create_shell(&format!("exec {ROTATE} --output next")));
    wait_until("the token is saved", || fixture.get_path("next").exists().then_some(()));
    assert_eq!(process.terminate().code(), Some(1));
    let log = process.read_log();
    assert!(log.contains("the new token is in next") && !log.contains("leafsign_"), "{log}");
}

#[test]
fn rotation_saves_its_token_first_and_overwrites_no_file() {
    let fixture = start_fixture();
    for path in ["token", "missing/next"] {
        fixture.assert_failure(&format!("{ROTATE} --output {path}"), 1, "cannot write");
        assert!(is_token_valid(&fixture, "token"));
    }
    assert_eq!(fixture.run_shell(&format!("{ROTATE} --output next; stat -c %a next")), "600\n");
    assert!(is_token_valid(&fixture, "next") && !is_token_valid(&fixture, "token"));
    fixture.assert_failure(&format!("{ROTATE} --output refused"), 1, "HTTP 401");
    assert!(!fixture.get_path("refused").exists());
}
