//! Known issues of the client's commands.

use leafsign_testkit::cluster::{Node, get_previous_binary};

use crate::signing_fixture::Fixture;

#[test]
#[ignore = "needs the binary of release 0.4.0"]
#[should_panic(expected = "known issue: the previous release cannot revoke the token")]
fn known_issue_previous_release_revokes_a_token_beside_a_maintainer() {
    let fixture = Fixture::start("h5w4");
    let command = format!("{:?} token revoke - < token", get_previous_binary());
    fixture.run_shell(&format!(
        "leafsign team create boot; leafsign token create boot > token; {command}
        leafsign token create boot > token; leafsign token create boot --role maintainer"
    ));
    let error = fixture.find_error(&command);
    assert_eq!(error, None, "known issue: the previous release cannot revoke the token");
}

#[test]
#[ignore = "needs the binary of release 0.4.0"]
#[should_panic(expected = "known issue: the previous release ignores the profile")]
fn known_issue_previous_release_signs_no_unhashed_file_for_nxp_ahab() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(
        "leafsign key create srk --profile nxp-ahab --params h5w8
        leafsign key public srk --output srk.pub; echo a > a",
    );
    let command = format!("{:?} sign --key srk --public-key srk.pub a", get_previous_binary());
    assert!(
        !fixture.is_successful(&command)
            || fixture.is_successful("leafsign verify --public-key srk.pub --prehash sha256 a"),
        "known issue: the previous release ignores the profile"
    );
}

#[test]
#[ignore = "needs the binary of release 0.4.0"]
#[should_panic(expected = "known issue: the status denies the required approvals")]
fn known_issue_previous_release_signer_hides_no_required_approvals() {
    let mut fixture = Fixture::start("h5w4");
    fixture.run_json("key update key --require-approvals 2");
    fixture.cluster.set_binary(&get_previous_binary());
    fixture.cluster.signers.iter().for_each(Node::restart);
    assert_ne!(
        fixture.run_json("key status key")["required_approvals"],
        0,
        "known issue: the status denies the required approvals"
    );
}
