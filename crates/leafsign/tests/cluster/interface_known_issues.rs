//! Known issues of the commands, the API and the keys' settings.

use crate::signing_fixture::Fixture;

#[test]
#[should_panic(expected = "known issue: verify does not name the cause")]
fn known_issue_accepts_or_names_a_cms_signature_with_an_indefinite_length() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(
        "leafsign certificate self-sign --key key --subject CN=Root --output root.pem; echo image > image
        leafsign sign --key key --format cms --certificate root.pem image",
    );
    let der = fixture.read_file("image.sig");
    assert_eq!(der[..2], [0x30, 0x82]);
    fixture.write_file("image.sig", [&[0x30, 0x80], &der[4..], &[0, 0]].concat());
    let error = fixture.find_error("leafsign verify --public-key root.pem image");
    let is_clear = error.is_none_or(|error| error.contains("BER") || error.contains("indefinite"));
    assert!(is_clear, "known issue: verify does not name the cause");
}

#[test]
#[should_panic(expected = "known issue: the held leaves cover the whole key")]
fn known_issue_refuses_held_leaves_that_leave_no_usable_leaf() {
    let fixture = Fixture::start("h5w4");
    let command = "leafsign key create --params h10w4 --recovery-leaves 128 --held-leaves";
    fixture.run_shell(&format!("{command} 800 usable"));
    let is_created = fixture.is_successful(&format!("{command} 1000 unusable"));
    assert!(!is_created, "known issue: the held leaves cover the whole key");
}
