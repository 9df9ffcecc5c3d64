//! What a command of an earlier release gets from this release's signers.

use crate::signing_fixture::Fixture;

#[test]
fn lists_no_profile_that_the_callers_release_cannot_parse() {
    let fixture = Fixture::start("h5w4");
    fixture.run_json("key create srk --profile nxp-ahab --params h5w8");
    let config = fixture.load_config();
    for (release, expected_profile) in [("0.4.0", "null"), ("0.5.0", "nxp-ahab")] {
        let profile = fixture.run_shell(&format!(
            "curl -sf --cacert {:?} -A leafsign/{release} -H 'Authorization: Bearer {}' {}/v1/keys |
                jq -r '.keys[] | select(.name == \"srk\") | .profile'",
            config.ca_file, config.token, config.endpoints[0]
        ));
        assert_eq!(profile.trim(), expected_profile);
    }
}
