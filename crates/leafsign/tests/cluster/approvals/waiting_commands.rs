//! Commands that request an approval, and wait for it.

use leafsign_testkit::cluster::{Process, wait_until};

use super::fixture::ReleaseCluster;

/// Returns the running `command`, and the ID of the approval that it waits for.
fn start_waiting_job(cluster: &ReleaseCluster, name: &str, command: &str) -> (Process, String) {
    let job = Process::new(name, cluster.get_path(&format!("{name}.log")));
    job.spawn(&mut cluster.create_shell(&format!("exec env {command} --wait")));
    let id = wait_until("the job waits", || {
        Some(job.read_log().split_once("waiting for approval ")?.1.get(..32)?.into())
    });
    (job, id)
}

#[track_caller]
fn wait_for_success(job: &Process) {
    assert!(wait_until("the job exits", || job.get_exit_status()).success(), "{}", job.read_log());
}

#[test]
fn certificate_commands_request_an_approval_that_approvers_can_check() {
    let cluster = ReleaseCluster::start();
    cluster.require_approvals();
    let job_command = cluster.format_job_command();
    for (name, action) in [
        ("root", "self-sign --subject CN=Root"),
        ("request", "request --subject CN=Firmware"),
        ("leaf", "issue --issuer root.pem --csr request.pem"),
    ] {
        let command = format!("{job_command} certificate {action} --key key");
        let sign_command = format!("{command} --output {name}.pem --reason rollover");
        let id = cluster.expect_pending(&sign_command);
        assert_eq!(cluster.get_approval(&id)["reason"], "rollover");
        let (job, awaited_id) = start_waiting_job(&cluster, name, &sign_command);
        assert_eq!(awaited_id, id);
        let approver = cluster.format_person_command("alice", "security");
        cluster.assert_failure(&format!("{approver} approval approve {id} a"), 1, "match none");
        cluster.run_shell(&format!(
            "{command} --unsigned --output {name}.der; openssl asn1parse -inform der -in {name}.der
            {approver} approval approve {id} {name}.der"
        ));
        cluster.approve(&id, &["bob"]);
        wait_for_success(&job);
    }
    cluster.run_shell("leafsign verify --public-key root.pem root.pem request.pem leaf.pem");
    assert_eq!(cluster.get_status().spent, 3);
}

#[test]
fn stops_waiting_once_another_approval_covers_the_files() {
    let cluster = ReleaseCluster::start();
    cluster.require_approvals();
    let sign_command = format!("{} sign --key key a", cluster.format_job_command());
    let id = cluster.expect_pending(&format!("{sign_command} b"));
    let (job, own_id) = start_waiting_job(&cluster, "first", &sign_command);
    assert_ne!(own_id, id);
    cluster.approve(&id, &["alice", "bob"]);
    wait_for_success(&job);

    // That approval is of no use to another request ID.
    let (job, id) =
        start_waiting_job(&cluster, "second", &format!("{sign_command} --request-id 2"));
    let count_waits = || job.read_log().matches("waiting for").count();
    wait_until("the job has tried the other approval", || (count_waits() > 1).then_some(()));
    cluster.approve(&id, &["alice", "bob"]);
    wait_for_success(&job);
    assert_eq!((count_waits(), cluster.get_status().spent), (2, 2));
}
