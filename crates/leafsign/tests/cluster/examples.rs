//! Runs the files in `examples/`, and a generated client.

use sha2::{Digest, Sha256};

use crate::networks::{CREATE_CERTIFICATE, Intermediary};
use crate::signing_fixture::{Fixture, verify_outside};

const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");

#[test]
fn curl_example_signs_digest() {
    let fixture = Fixture::start("h5w4");
    let config = fixture.load_config();
    fixture.write_file("an image", "image");
    let script = format!(
        "LEAFSIGN_URL={} LEAFSIGN_CA_FILE='{}' LEAFSIGN_TOKEN={} '{EXAMPLES}/sign-with-curl.sh'",
        config.endpoints[0],
        config.ca_file.display(),
        config.token
    );
    fixture.assert_failure(&format!("{script} absent 'an image'"), 1, "not_found");
    assert!(!fixture.get_path("an image.sig").exists());
    fixture.assert_failure(&format!("{script} key missing"), 1, "No such file");
    assert_eq!(fixture.get_status().spent, 0);
    fixture.run_shell(&format!("{script} key 'an image'"));
    verify_outside(
        &fixture.get_public_key("key"),
        &Sha256::digest("image"),
        &fixture.read_file("an image.sig"),
    );
    fixture.run_shell(
        "leafsign sign --key key --prehash sha256 -o - 'an image' | cmp - 'an image.sig'",
    );
}

#[test]
fn client_generated_from_the_openapi_document_works() {
    const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/generated_client.py");
    let fixture = Fixture::start("h5w4");
    let (url, token) =
        (fixture.cluster.get_signer(0).get_endpoint(), fixture.cluster.admin_token());
    let ca_path = fixture.cluster.get_ca_path();
    generate_client(&fixture);
    fixture.run_shell(&format!("PYTHONPATH=. python3 '{SCRIPT}' {url} {ca_path:?} {token}"));
}

fn generate_client(fixture: &Fixture) {
    let (url, ca_path) =
        (fixture.cluster.get_signer(0).get_endpoint(), fixture.cluster.get_ca_path());
    fixture.run_shell(&format!(
        "curl --fail --noproxy '*' --cacert {ca_path:?} --remote-name {url}/openapi.json
        openapi-python-client generate --fail-on-warning --path openapi.json --meta none --output-path generated"
    ));
}

#[test]
fn python_example_fails_over() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell("echo image > image; leafsign key public key --output key.pub");
    fixture.cluster.get_signer(0).kill();
    fixture.run_shell(&format!(
        "python3 '{EXAMPLES}/sign_with_python.py' --config \"$LEAFSIGN_CONFIG\" --key key --public-key key.pub image
        leafsign verify --public-key key.pub --prehash sha256 image
        leafsign sign --key key --prehash sha256 --output - image | cmp - image.sig"
    ));
}

#[test]
fn workflow_example_signs_release_and_can_be_rerun() {
    let fixture = Fixture::start("h5w4");
    let config = fixture.load_config();
    fixture.write_file("signing/ca.pem", std::fs::read(&config.ca_file).unwrap());
    fixture.write_file(
        "signing/client.toml",
        format!("endpoints = {:?}\nca_file = \"ca.pem\"\n", config.endpoints),
    );
    fixture.run_shell(
        "leafsign key create firmware --params h5w8/h5w8; leafsign team create ci --key firmware
        leafsign key public firmware --format pem --output signing/firmware.pem
        mkdir dist; echo boot > dist/boot.bin; echo app > dist/app.bin",
    );
    let workflow = std::fs::read_to_string(format!("{EXAMPLES}/github-actions.yml")).unwrap();
    let step = workflow.lines().find_map(|line| {
        line.trim().strip_prefix("run: ").filter(|run| run.starts_with("leafsign"))
    });
    // The action sets this variable, and the token.
    let step = format!("LEAFSIGN_CONFIG=signing/client.toml {}", step.unwrap());
    fixture.assert_failure(&step, 1, "LEAFSIGN_TOKEN");
    fixture
        .run_shell(&format!("export LEAFSIGN_TOKEN=$(leafsign token create ci); {step}; {step}"));
    fixture.run_shell("leafsign verify --public-key signing/firmware.pem dist/*");
    assert_eq!(fixture.run_json("team status ci")["spent"], 2);
}

#[test]
fn examples_take_no_reply_of_a_gateway_for_a_signature() {
    let fixture = Fixture::start("h5w4");
    let config = fixture.load_config();
    fixture.run_shell(&format!(
        "{CREATE_CERTIFICATE}; cat public.pem {:?} > trusted.pem
        echo image > image; leafsign key public key --output key.pub",
        config.ca_file
    ));
    for status in [200, 302, 403] {
        let gateway = Intermediary::start(
            &fixture,
            &format!("gateway --certificate server.pem --status {status}"),
        );
        let url = format!("https://{}", gateway.address);
        let variables = format!(
            "LEAFSIGN_URL={url} LEAFSIGN_CA_FILE=trusted.pem LEAFSIGN_TOKEN={}",
            config.token
        );
        fixture.assert_failure(
            &format!("{variables} '{EXAMPLES}/sign-with-curl.sh' key image"),
            1,
            "no signature",
        );
        assert!(!fixture.get_path("image.sig").exists());

        let endpoints = [&url, &config.endpoints[0]];
        fixture.write_file(
            "gateway.toml",
            format!("endpoints = {endpoints:?}\nca_file = 'trusted.pem'"),
        );
        fixture.run_shell(&format!(
            "{variables} python3 '{EXAMPLES}/sign_with_python.py' --config gateway.toml --key key --public-key key.pub image
            leafsign verify --public-key key.pub --prehash sha256 image; rm image.sig"
        ));
    }
}

#[test]
fn examples_accept_a_line_ending_and_a_trailing_slash_and_print_no_token() {
    let fixture = Fixture::start("h5w4");
    let config = fixture.load_config();
    let (token, ca_file) = (&config.token, &config.ca_file);
    fixture.run_shell("echo image > image; leafsign key public key --output key.pub");
    for example in [
        format!(
            "python3 '{EXAMPLES}/sign_with_python.py' --config example.toml --public-key key.pub --key"
        ),
        format!("'{EXAMPLES}/sign-with-curl.sh'"),
    ] {
        let create_script = |token_suffix: &str, url_suffix: &str| {
            let url = format!("{}{url_suffix}", config.endpoints[0]);
            fixture.write_file(
                "example.toml",
                format!("endpoints = [{url:?}]\nca_file = {ca_file:?}"),
            );
            format!(
                "export LEAFSIGN_URL={url} LEAFSIGN_CA_FILE={ca_file:?} LEAFSIGN_TOKEN='{token}{token_suffix}'
                {example} key image
                leafsign verify --public-key key.pub --prehash sha256 image; rm image.sig"
            )
        };
        for (token_suffix, url_suffix) in [("", "/"), ("\n", ""), ("\r", ""), ("\r\n", "")] {
            fixture.run_shell(&create_script(token_suffix, url_suffix));
        }
        let error = fixture.find_error(&create_script("\nsecond-line", "")).unwrap();
        assert!(error.contains("visible ASCII") && !error.contains(token), "{error}");
    }
}
