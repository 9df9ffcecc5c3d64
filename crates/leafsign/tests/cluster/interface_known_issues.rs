//! Known issues of the commands, the API and the keys' settings.

use crate::signing_fixture::Fixture;

#[test]
#[should_panic(expected = "known issue: the held leaves cover the whole key")]
fn known_issue_refuses_held_leaves_that_leave_no_usable_leaf() {
    let fixture = Fixture::start("h5w4");
    let command = "leafsign key create --params h10w4 --recovery-leaves 128 --held-leaves";
    fixture.run_shell(&format!("{command} 800 usable"));
    let is_created = fixture.is_successful(&format!("{command} 1000 unusable"));
    assert!(!is_created, "known issue: the held leaves cover the whole key");
}
