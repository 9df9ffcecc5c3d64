//! Input that must be refused or checked, because ignoring it would report a false success.

use leafsign_testkit::cluster::wait_until;
use leafsign_testkit::mock_server::{ANY_LOOPBACK_PORT, MockServer};
use reqwest::Method;
use serde_json::json;
use sha2::{Digest, Sha256};

use crate::api_fixture::{expect_json, expect_problem, expect_status, start_cluster};
use crate::signing_fixture::Fixture;

#[test]
fn routes_without_parameters_refuse_them() {
    let (_cluster, api) = start_cluster("");
    api.create_team(json!({ "name": "boot" }));
    for (method, path) in [
        (Method::POST, "/v1/suspend-teams"),
        (Method::POST, "/v1/resume-teams"),
        (Method::POST, "/v1/teams/boot/suspend"),
        (Method::POST, "/v1/teams/boot/tokens"),
        (Method::POST, "/v1/keys/k/unfreeze"),
        (Method::DELETE, "/v1/login-rules/rule"),
    ] {
        let with_query = api.request(method.clone(), &format!("{path}?team=other"));
        let with_body = api.request(method, path).json(&json!({ "team": "other" }));
        for request in [with_query, with_body] {
            assert!(expect_problem(request, 400, "invalid_request").contains("`team`"), "{path}");
        }
    }
    assert_eq!(expect_json(api.get("/v1/teams/boot"), 200)["suspended"], false);
    expect_status(api.post("/v1/suspend-teams").json(&json!({})), 200);
}

#[test]
fn routes_refuse_a_repeated_member_of_a_map() {
    let (_cluster, api) = start_cluster("");
    api.create_team(json!({ "name": "boot" }));
    let team = r#"{"name": "other", "keys": ["k"], "grant_quotas": {"k": 1, "k": 900}}"#;
    let rule = r#"{"name": "rule", "team": "boot", "issuer": "https://issuer.invalid",
        "claims": {"repository": "acme/boot", "repository": "other/boot"}}"#;
    for (path, body) in [("/v1/teams", team), ("/v1/login-rules", rule)] {
        assert!(
            expect_problem(api.post(path).body(body), 400, "invalid_request").contains("duplicate")
        );
    }
}

#[test]
fn sign_refuses_an_output_that_is_an_input_or_another_output() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell("echo a > a; echo b > b; touch a.sig; ln -s a.sig b.sig");
    fixture.assert_failure("leafsign sign --key key a b", 2, "are one file");
    fixture.assert_failure(
        "ln -sf a b.sig; leafsign sign --key key a b",
        2,
        "would overwrite the input a",
    );
    assert_eq!(fixture.get_status().spent, 0);
    fixture.run_shell(
        "ln -s a latest; ln -s a.sig latest.sig; leafsign sign --key key a latest
        leafsign key public key --output key.pub; leafsign verify --public-key key.pub a latest",
    );
}

#[test]
fn verify_checks_a_file_that_is_named_like_the_signature_of_a_signature() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(
        "mkdir dist; echo a > dist/a; leafsign sign --key key dist/a; echo unsigned > dist/a.sig.sig
        leafsign key public key --output key.pub",
    );
    fixture.assert_failure("leafsign verify --public-key key.pub dist/*", 1, "dist/a.sig.sig");
    fixture
        .run_shell("leafsign sign --key key dist/*; leafsign verify --public-key key.pub dist/*");
}

#[test]
fn audit_verify_refuses_a_repeated_annotation() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(
        r#"echo a > a; leafsign sign --key key a; leafsign audit export > audit; leafsign audit verify audit
        sed -i 's/"file":/"file":"forged",&/' audit"#,
    );
    fixture.assert_failure("leafsign audit verify audit", 1, "duplicate");
}

#[test]
fn sign_fails_for_a_file_that_is_replaced_after_it_was_hashed() {
    let fixture = Fixture::start("h5w4");
    fixture.write_file("image", "old");
    let (started_sender, started) = std::sync::mpsc::channel();
    let (path, signer_address) = (fixture.get_path("image"), fixture.cluster.get_signer(0).address);
    // The command connects only once it has the digest.
    let proxy = MockServer::serve_tcp(ANY_LOOPBACK_PORT, move |mut client| {
        std::fs::write(&path, "replaced").unwrap();
        let _ = started_sender.send(());
        async move {
            let mut signer = tokio::net::TcpStream::connect(signer_address).await?;
            tokio::io::copy_bidirectional(&mut client, &mut signer).await
        }
    });
    let mut config = fixture.load_config();
    (config.endpoints, config.regions) =
        (vec![format!("https://{}", proxy.address)], Default::default());
    fixture.write_file("proxy.toml", toml::to_string(&config).unwrap());
    fixture.assert_failure(
        "leafsign --config proxy.toml sign --key key --prehash sha256 image",
        1,
        "the file changed",
    );
    assert!(started.try_recv().is_ok() && !fixture.get_path("image.sig").exists());
}

#[test]
fn whole_public_key_hash_is_compared() {
    let (_cluster, api) = start_cluster("");
    let mut digest = Sha256::digest(api.get_public_key("k"));
    digest[31] ^= 1;
    let status = wait_until("the signer gives a definite answer", || {
        let request =
            api.sign("k", "image").header("leafsign-public-key-sha256", hex::encode(digest));
        Some(request.send().unwrap().status()).filter(|status| *status != 503)
    });
    assert_eq!(status, 412);
}
