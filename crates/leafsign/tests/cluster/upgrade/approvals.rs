//! The controls and approvals of release 0.5.0 hold after the upgrade.

use leafsign_testkit::cluster::expect_success;

use super::disks::wait_for_current_version;
use super::fixture::Fixture;

#[test]
fn keeps_required_approvals_and_their_requests_and_ends_the_votes() {
    let mut fixture = Fixture::extract("0.5.0", "controlled");
    fixture.set_clock(fixture.manifest.written_at_seconds.unwrap() + 60);
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_replicas_agree();
    wait_for_current_version(&fixture);
    fixture
        .run_shell("for name in approved approved-in-log pending; do printf $name > $name; done");

    let names = ["approved", "approved-in-log", "pending"];
    for name in names {
        let error = fixture.run_failing(&format!("sign --key unused {name}"));
        assert!(error.contains("approval"), "{error}");
    }
    assert_eq!(fixture.get_key("unused")["spent"], 0);

    let list = fixture.run_json("approval list --json");
    let approvals = list["approvals"].as_array().unwrap();
    assert_eq!(approvals.len(), names.len(), "{list}");
    for approval in approvals {
        let id = approval["id"].as_str().unwrap();
        let status = fixture.run_json(&format!("approval show {id} --json"));
        let name = status["messages"][0]["name"].as_str().unwrap();
        let mut command = fixture.create_command(&format!("approval approve {id} {name}"));
        expect_success(command.env("LEAFSIGN_TOKEN", &fixture.manifest.tokens["approver"]));
    }
    fixture.run(&format!("sign --key unused {}", names.join(" ")));
    assert_eq!(fixture.get_key("unused")["spent"], 3);
    // The seeds open with the rotated key.
    fixture.run("sign --key wide pending --output wide.sig");
}
