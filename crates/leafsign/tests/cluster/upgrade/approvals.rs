//! The controls and approvals of release 0.5.0 hold after the upgrade.

use leafsign_testkit::cluster::expect_success;

use super::disks::wait_for_current_version;
use super::fixture::Fixture;

#[test]
fn keeps_required_approvals_and_the_votes_for_messages() {
    let mut fixture = Fixture::extract("0.5.0", "controlled");
    fixture.set_clock(fixture.manifest.written_at_seconds.unwrap() + 60);
    let _dev = fixture.start_dev("--nothing-lost", "ready");
    fixture.check_replicas_agree();
    wait_for_current_version(&fixture);
    fixture
        .run_shell("for name in approved approved-in-log pending; do printf $name > $name; done");

    fixture.run("sign --key unused approved approved-in-log");
    let error = fixture.run_failing("sign --key unused pending");
    assert!(error.contains("approval"), "{error}");
    assert_eq!(fixture.get_key("unused")["spent"], 2);

    let approvals = fixture.run_json("approval list --json");
    let [pending] = &approvals["approvals"].as_array().unwrap()[..] else { panic!("{approvals}") };
    let arguments = format!("approval approve {} pending", pending["id"].as_str().unwrap());
    let token = &fixture.manifest.tokens["approver"];
    expect_success(fixture.create_command(&arguments).env("LEAFSIGN_TOKEN", token));
    fixture.run("sign --key unused pending");
    // The seeds open with the rotated key.
    fixture.run("sign --key wide pending --output wide.sig");
}
