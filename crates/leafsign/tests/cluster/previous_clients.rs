//! Commands and signers of release 0.4.0 beside the features that it lacks.

use leafsign_testkit::cluster::{Node, get_previous_binary};

use crate::signing_fixture::Fixture;

#[test]
#[ignore = "needs the binary of release 0.4.0"]
fn previous_release_is_told_to_upgrade_for_a_list_with_a_new_role() {
    let fixture = Fixture::start("h5w4");
    let binary = format!("{:?}", get_previous_binary());
    fixture.run_shell(&format!(
        "leafsign team create boot; leafsign token create boot > token
        {binary} token revoke - < token; {binary} login-rule list
        leafsign token create boot > token; leafsign token create boot --role maintainer
        leafsign login-rule create people --team boot --role signer --issuer https://id.example \
            --audience client --claim groups=boot"
    ));
    for command in ["token list boot", "login-rule list", "token revoke - < token"] {
        let error = fixture.find_error(&format!("{binary} {command}")).unwrap();
        assert!(error.contains("upgrade the client"), "{error}");
    }
    // The refused revocation has left the token valid, and this release's command ends it.
    let list_keys = "LEAFSIGN_TOKEN=$(cat token) leafsign key list";
    fixture.run_shell(&format!("{list_keys}; leafsign token revoke - < token"));
    fixture.assert_failure(list_keys, 1, "HTTP 401");
}

#[test]
#[ignore = "needs the binary of release 0.4.0"]
fn previous_release_signs_no_unhashed_file_for_nxp_ahab() {
    let fixture = Fixture::start("h5w4");
    let sign = format!("{:?} sign --public-key key.pub --key", get_previous_binary());
    fixture.run_shell(&format!(
        "leafsign key public key --output key.pub; echo a > a; echo b > b; echo c > c
        {sign} key a; {sign} key b; {sign} key c; rm a.sig key.pub
        leafsign key create srk --profile nxp-ahab --params h5w8
        leafsign key public srk --output key.pub"
    ));
    let error = fixture.find_error(&format!("{sign} srk a")).expect("the unhashed file is signed");
    assert!(error.contains("upgrade the client"), "{error}");
    assert_eq!(fixture.run_json("key status srk")["spent"], 0);
}

#[test]
#[ignore = "needs the binary of release 0.4.0"]
fn previous_release_signer_shows_no_false_setting() {
    let mut fixture = Fixture::start("h5w4");
    fixture.run_shell("leafsign team create boot; leafsign key update key --require-approvals 2");
    let token = fixture.run_json("token create boot --role maintainer");
    fixture.cluster.set_binary(&get_previous_binary());
    fixture.cluster.signers.iter().for_each(Node::restart);
    fixture.cluster.set_binary(env!("CARGO_BIN_EXE_leafsign").as_ref());

    let (status, list) = (fixture.run_json("key status key"), fixture.run_json("key list"));
    for key in [&status, &list["keys"][0]] {
        assert_eq!(key["name"], "key");
        assert_eq!([key.get("required_approvals"), key.get("recovery_leaves")], [None; 2]);
    }
    let text = fixture.run_shell("leafsign key status key | grep ^approvals");
    assert!(text.contains("unknown"), "{text}");
    let error = fixture.find_error("leafsign token list boot").expect("the maintainer is a signer");
    assert!(error.contains("upgrade the signer"), "{error}");
    let id = token["id"].as_str().unwrap();
    fixture.run_shell(&format!("leafsign token revoke boot {id}; leafsign token list boot"));
}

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
