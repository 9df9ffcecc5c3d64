//! The retirement of a key, and the deletion of a team.

use leafsign_testkit::cluster::wait_until;

use super::fixture::ReleaseCluster;

#[test]
fn a_retired_key_answers_only_retries_even_after_a_restore() {
    let cluster = ReleaseCluster::start();
    cluster.run_shell(
        "leafsign sign --key key a; cp a.sig first.sig; leafsign key create later --params h5w4",
    );
    cluster.copy_data("active");
    let status = cluster.run_json("key retire key");
    let waiting_ms =
        status["retires_at_ms"].as_u64().unwrap() - status["created_at_ms"].as_u64().unwrap();
    assert_eq!((waiting_ms + 3_600_000) / 86_400_000, 30);
    cluster.assert_failure("leafsign sign --key key b", 1, "HTTP 409");
    cluster.assert_failure("leafsign key unfreeze key", 1, "--cancel");
    cluster.run_shell(
        "leafsign key retire key --cancel; leafsign key unfreeze key
        leafsign key retire later; leafsign key retire key --after 1s",
    );
    wait_until("the key is retired", || cluster.get_status().retired.then_some(()));
    cluster.run_shell(
        "leafsign audit search | grep 'ledger.*retire key key, whose'; leafsign key list | grep retired",
    );

    let assert_retired = || {
        for arguments in ["sign --key key b", "key unfreeze key", "key retire key --cancel"] {
            cluster.assert_failure(
                &format!("leafsign {arguments}"),
                1,
                "retired; use its successor (HTTP 410)",
            );
        }
        cluster.assert_failure("leafsign key create key", 1, "already exists");
        cluster.run_shell("rm a.sig; leafsign sign --key key a; cmp a.sig first.sig");
    };
    assert_retired();
    cluster.restore_data("active");
    assert_retired();
    assert_eq!(cluster.run_json("key status later")["state"], "frozen");
}

#[test]
fn a_restore_revives_no_cancelled_retirement_and_frees_no_retired_name() {
    let cluster = ReleaseCluster::start();
    cluster.run_json("key retire key");
    cluster.copy_data("scheduled");
    cluster.run_shell(
        "leafsign key retire key --cancel
        leafsign key create lost --params h5w4; leafsign key retire lost --after 1s",
    );
    wait_until("the key is retired", || {
        (cluster.run_json("key status lost")["retired"] == true).then_some(())
    });
    cluster.restore_data_with_options("scheduled", "--accept-key-loss lost");
    let status = cluster.run_json("key status key");
    assert!(status["state"] == "frozen" && status["retires_at_ms"].is_null(), "{status}");
    cluster.run_shell("leafsign key unfreeze key; leafsign sign --key key a");
    cluster.assert_failure("leafsign key create lost --params h5w4", 1, "the retired key");
}

#[test]
fn a_deleted_team_keeps_only_its_audit_records_and_its_name() {
    let cluster = ReleaseCluster::start();
    let job = cluster.format_job_command();
    cluster.run_shell(&format!(
        "leafsign token create boot > token; {job} sign --key key a; leafsign team delete boot"
    ));
    cluster.restart_all_nodes();
    cluster.run_json("team resume --all");
    cluster.assert_failure("LEAFSIGN_TOKEN=$(cat token) leafsign key list", 1, "HTTP 401");
    cluster.assert_failure(&format!("{job} sign --key key b"), 1, "no login rule");
    for arguments in
        ["team status boot", "team resume boot", "team delete boot", "token create boot"]
    {
        cluster.assert_failure(&format!("leafsign {arguments}"), 1, "HTTP 404");
    }
    cluster.assert_failure("leafsign team create boot", 1, "deleted team");
    cluster.assert_failure("leafsign team delete admin", 1, "HTTP 400");
    assert_eq!(cluster.run_json("team list")["teams"].as_array().unwrap().len(), 1);
    let records = cluster.run_json("audit search --team boot")["records"].clone();
    assert_eq!(records[0]["binding"]["team"], "boot");
    cluster.run_shell("leafsign audit export --output log; leafsign audit verify log; grep 'delete team boot' log");
}
