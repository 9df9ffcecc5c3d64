//! A job whose exported login expires.

use leafsign_testkit::cluster::{Node, Process, wait_until};

use super::fixture::ReleaseCluster;
use crate::recovery_fixture::start_with_clock_offset;

#[test]
fn job_logs_in_again_after_the_expiry_of_its_token_but_not_after_a_revocation() {
    let cluster = ReleaseCluster::start();
    cluster.require_approvals();
    let job_command = cluster.format_job_command();
    cluster.run_shell(&format!(
        "{job_command} login > job.token; {job_command} login > revoked.token
        leafsign token revoke - < revoked.token; leafsign token create boot --expires-in 30m > static.token"
    ));
    let format_command = |name| format!("LEAFSIGN_TOKEN=$(cat {name}.token) {job_command}");
    cluster.assert_failure(&format!("{} key list", format_command("revoked")), 1, "HTTP 401");
    cluster.run_shell("echo 'timeout_ms = 120000' >> no-token.toml");
    let job = Process::new("sign --wait", cluster.get_path("sign.log"));
    let command = format!("exec env {} sign --key key a --wait", format_command("job"));
    job.spawn(&mut cluster.create_shell(&command));
    wait_until("the job waits", || job.read_log().contains("waiting for").then_some(()));
    let approvals = cluster.run_json("approval list");

    cluster.cluster.list_nodes().for_each(Node::kill);
    cluster.cluster.list_nodes().for_each(|node| start_with_clock_offset(node, "+3700s"));
    wait_until("the ledger starts", || {
        cluster.is_successful("leafsign recover --nothing-lost").then_some(())
    });
    cluster.cluster.wait_until_ready();
    cluster.approve(approvals["approvals"][0]["id"].as_str().unwrap(), &["alice", "bob"]);
    let status = wait_until("the job exits", || job.get_exit_status());
    assert!(status.success(), "{}", job.read_log());
    cluster.run_shell(&format!("{} key list", format_command("job")));
    cluster.assert_failure(&format!("{} key list", format_command("static")), 1, "HTTP 401");
}
