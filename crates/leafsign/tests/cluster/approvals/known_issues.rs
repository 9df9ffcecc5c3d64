//! Known issues of commands that meet approvals or people's logins.

use std::time::{Duration, Instant};

use leafsign_testkit::cluster::{Process, wait_until};

use super::fixture::ReleaseCluster;

#[test]
#[should_panic(expected = "known issue: the certificate cannot be approved")]
fn known_issue_names_what_to_approve_for_a_certificate() {
    let cluster = ReleaseCluster::start();
    cluster.require_approvals();
    let error =
        cluster.find_error("leafsign certificate self-sign --key key --subject CN=Root").unwrap();
    assert!(error.contains("HTTP 409"), "{error}");
    let has_digest = error.split(|it: char| !it.is_ascii_hexdigit()).any(|word| word.len() == 64);
    let has_approval = cluster.run_json("approval list")["approvals"].get(0).is_some();
    assert!(has_digest || has_approval, "known issue: the certificate cannot be approved");
}

#[test]
#[should_panic(expected = "known issue: the job waits although its file is approved")]
fn known_issue_stops_waiting_once_another_approval_covers_the_files() {
    /// Three times the longest interval between two polls of `sign --wait`.
    const TIMEOUT: Duration = Duration::from_secs(15);
    let cluster = ReleaseCluster::start();
    cluster.require_approvals();
    let sign_command = format!("{} sign --key key a", cluster.format_job_command());
    let id = cluster.expect_pending(&format!("{sign_command} b"));
    let job = Process::new("sign --wait", cluster.get_path("sign.log"));
    job.spawn(&mut cluster.create_shell(&format!("exec env {sign_command} --wait")));
    wait_until("the job waits", || job.read_log().contains("waiting for").then_some(()));
    cluster.approve(&id, &["alice", "bob"]);
    let approved_at = Instant::now();
    while job.is_running() && approved_at.elapsed() < TIMEOUT {
        std::thread::sleep(Duration::from_millis(100));
    }
    let exit_status = job.get_exit_status();
    cluster.run_shell(&sign_command);
    assert!(
        exit_status.is_some_and(|status| status.success()),
        "known issue: the job waits although its file is approved"
    );
}
