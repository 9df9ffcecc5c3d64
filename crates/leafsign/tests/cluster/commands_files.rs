//! Files as users pass them: standard streams, unusable outputs, text encodings and audit searches.

use std::sync::Arc;

use leafsign_client::ClientConfig;
use leafsign_protocol::audit::AuditQuery;
use leafsign_testkit::mock_server::{ANY_LOOPBACK_PORT, MockServer};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio_rustls::TlsAcceptor;

use crate::networks::CREATE_CERTIFICATE;
use crate::signing_fixture::{Fixture, verify_outside};

fn read_json(fixture: &Fixture, name: &str) -> Value {
    serde_json::from_slice(&fixture.read_file(name)).unwrap()
}

#[test]
fn standard_output_holds_only_the_data() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(
        "echo image > a; leafsign sign --key key a; leafsign key public key --output key.pub
        leafsign audit export --output log.jsonl",
    );
    for (command, expected_file) in [
        ("sign --key key a", "a.sig"),
        ("key public key", "key.pub"),
        ("audit export", "log.jsonl"),
    ] {
        for options in ["-o -", "-o /dev/stdout", "-o /dev/fd/1", "--json -o -"] {
            fixture.run_shell(&format!(
                "leafsign {command} {options} | cmp - {expected_file}
                echo first > appended; leafsign {command} {options} >> appended
                cat <(echo first) {expected_file} | cmp - appended"
            ));
        }
    }
    fixture.assert_failure("leafsign --json sign --key absent -o - a > failed", 1, "not_found");
    assert_eq!(fixture.read_file("failed"), b"");
    assert!(!fixture.get_path("-").exists());
}

#[test]
fn every_input_can_be_standard_input() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(
        "printf 'header\\nimage' > both; printf image > a; printf other > ./-
        leafsign key public key > key.pub
        { read -r header; leafsign sign --key key -; } < both > a.sig
        leafsign sign --key key --public-key - --output - a < key.pub | cmp - a.sig
        leafsign verify --public-key - a < key.pub
        leafsign verify --public-key key.pub --signature - a < a.sig
        cat a | leafsign verify --public-key key.pub --signature a.sig -
        leafsign audit export | leafsign audit verify -
        leafsign audit search --file - < a | grep leaf=0
        leafsign sign --key key ./-; leafsign verify --public-key key.pub ./-",
    );
    verify_outside(&fixture.get_public_key("key"), b"image", &fixture.read_file("a.sig"));
    let config = toml::to_string(&fixture.load_config()).unwrap();
    fixture.write_file("client.toml", config);
    fixture.run_shell("leafsign --config - key list < client.toml");
    fixture.run_shell(
        "head -c 20M /dev/urandom > long; leafsign sign --key key long
        leafsign sign --key key --prehash sha256 --output digest.sig long
        cat long | leafsign verify --public-key key.pub --signature long.sig -
        cat long | leafsign verify --public-key key.pub --signature digest.sig --prehash sha256 -
        cd $(dirname $LEAFSIGN_CONFIG); leafsign cluster status --operator-config - < operator.toml",
    );
    let truncated = "head -c -1 long | leafsign verify --public-key key.pub --signature long.sig -";
    fixture.assert_failure(truncated, 1, "does not match");
    fixture.assert_failure("leafsign verify --public-key - --signature - a < a", 2, "only one");
    fixture.assert_failure("leafsign verify --public-key key.pub - < a", 2, "--signature");
    fixture.assert_failure("leafsign sign --key key --public-key - - < key.pub", 1, "only one");
    assert_eq!(fixture.get_status().spent, 4);
}

#[test]
fn unusable_output_spends_no_leaf() {
    let fixture = Fixture::start("h5w4");
    let long_name = "n".repeat(253);
    fixture.run_shell(&format!(
        "echo a > a; echo b > b; echo c > {long_name}; mkdir b.sig; ln -s absent/target dangling
        leafsign key public key > key.pub"
    ));
    for (arguments, text) in [
        ("--output absent/a.sig a", "directory absent: No such file"),
        ("--output absent/ a", "No such file"),
        ("--output a/a.sig a", "Not a directory"),
        // Root can write to a directory of any mode, but not to this one.
        ("--output /proc/self/a.sig a", "cannot write /proc/self/a.sig"),
        ("--output dangling a", "cannot write dangling"),
        ("a b", "cannot write b.sig: is a directory"),
        (&format!("a {long_name}"), "too long"),
    ] {
        fixture.assert_failure(&format!("leafsign sign --key key {arguments}"), 1, text);
    }
    fixture.assert_failure(
        "leafsign sign --key key --public-key key.pub -o key.pub a",
        2,
        "overwrite",
    );
    assert_eq!(fixture.get_status().spent, 0);
    assert_eq!(fixture.run_shell("ls -A | wc -l").trim(), "6");
}

#[test]
fn verify_reads_text_encodings_and_names_the_prehash() {
    let fixture = Fixture::start("h5w4");
    let config = fixture.load_config();
    fixture.run_shell(&format!(
        r#"printf image > a; leafsign key public key --format c > key.h
        curl --silent --fail --cacert '{}' --header 'Authorization: Bearer {}' --output reply.json \
            --data '{{"requests": [{{"message": "aW1hZ2U="}}]}}' {}/v1/keys/key/sign-batch"#,
        config.ca_file.display(),
        config.token,
        config.endpoints[0]
    ));
    let reply = read_json(&fixture, "reply.json");
    fixture.write_file("a.sig", reply["results"][0]["signature"].as_str().unwrap());
    fixture.run_shell(
        "leafsign verify --public-key key.h a
        leafsign verify --public-key <(leafsign --json key status key) --signature reply.json a
        leafsign verify --public-key <(leafsign --json key public key --format pem) a",
    );
    let verify = "leafsign verify --public-key key.h";
    fixture.assert_failure(&format!("{verify} --prehash sha256 a"), 1, "remove --prehash");
    fixture.run_shell("leafsign sign --key key --prehash sha384 a");
    fixture.assert_failure(
        &format!("{verify} --signature a.sig - < a"),
        1,
        "pass --prehash sha384",
    );
}

#[test]
fn verify_reports_each_of_many_files() {
    let fixture = Fixture::start("h5w4/h5w4");
    (100..300).for_each(|index| fixture.write_file(&format!("dist/{index}"), index.to_string()));
    fixture.run_shell("leafsign key public key > key.pub; leafsign sign --key key dist/*");
    let verify = "ulimit -n 256; leafsign verify --public-key key.pub dist/*";
    assert_eq!(fixture.run_shell(verify).matches(": valid signature\n").count(), 200);

    fixture.run_shell("rm dist/101.sig dist/299; echo changed > dist/102; cp dist/{170,171}.sig");
    fixture.assert_failure(&format!("{verify} --json > report.json"), 1, "4 of 200 files");
    let report = read_json(&fixture, "report.json");
    let results = report["results"].as_array().unwrap().iter();
    let invalid_files: Value = results
        .filter(|result| result["valid"] == false)
        .map(|result| result["file"].clone())
        .collect();
    assert_eq!(invalid_files, json!(["dist/101", "dist/102", "dist/171", "dist/299.sig"]));
    assert_eq!(report["valid"], false);
}

#[test]
fn json_errors_carry_the_code() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell("echo a > a; leafsign key freeze key");
    for (arguments, pointer, expected_code) in [
        ("key status absent", "/code", json!("not_found")),
        ("key public absent", "/code", json!("not_found")),
        ("sign --key key a", "/code", json!("key_frozen")),
        ("sign --key key a", "/results/0/code", json!("key_frozen")),
        ("sign --key key missing", "/code", Value::Null),
    ] {
        fixture.assert_failure(&format!("leafsign --json {arguments} > error.json"), 1, "error");
        assert_eq!(read_json(&fixture, "error.json").pointer(pointer), Some(&expected_code));
    }
}

#[test]
fn audit_search_finds_a_file_in_every_form_and_a_signature() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(
        "echo a > a; echo b > b; leafsign key create twin --params h5w4
        leafsign key create deep --params h5w4/h5w4; leafsign key create deep-twin --params h5w4/h5w4
        leafsign sign --key key --request-id sha384 --prehash sha384 --format lms -o bare.sig a
        leafsign sign --key twin --request-id other b
        leafsign sign --key key --request-id whole a
        leafsign sign --key deep --request-id sha256 --prehash sha256 -o deep.sig a",
    );
    for (arguments, expected_ids) in [
        ("--file a", json!(["sha384", "whole", "sha256"])),
        ("--file a --key key --limit 1", json!(["sha384"])),
        ("--file a.sig", json!([])),
        ("--digest $(sha256sum a | cut -c1-64)", json!(["whole", "sha256"])),
        ("--digest $(sha384sum a | cut -c1-96)", json!(["sha384"])),
        ("--signature <(base64 deep.sig)", json!(["sha256"])),
        ("--signature bare.sig --file a", json!(["sha384"])),
        ("--signature b.sig --file b", json!(["other"])),
        ("--signature a.sig --key key", json!(["whole"])),
    ] {
        let document = fixture.run_json(&format!("audit search {arguments}"));
        let records = document["records"].as_array().unwrap().iter();
        let ids: Value = records.map(|record| record["binding"]["request_id"].clone()).collect();
        assert_eq!(ids, expected_ids, "{arguments}");
    }
    for (arguments, text) in [
        ("--signature a.sig", "pass --file or --key"),
        ("--signature a.sig --file b", "not a signature of --file"),
        ("--signature deep.sig --key deep-twin", "not a signature by any"),
    ] {
        fixture.assert_failure(&format!("leafsign audit search {arguments}"), 1, text);
    }
}

#[test]
fn sign_overwrites_a_mounted_output_and_spends_no_leaf_on_a_read_only_one() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell("echo image > a; touch a.sig volume; leafsign key public key -o key.pub");
    let create_script = |options: &str| {
        format!(
            "unshare --map-root-user --mount bash -ec \
            'mount -o {options} volume a.sig; leafsign sign --key key a'"
        )
    };
    fixture.assert_failure(&create_script("bind,ro"), 1, "cannot write a.sig: Read-only");
    assert_eq!(fixture.get_status().spent, 0);
    fixture.run_shell(&create_script("bind"));
    fixture.run_shell("leafsign verify --public-key key.pub --signature volume a");
}

#[test]
fn sign_refuses_a_mounted_output_that_is_an_input_or_shared_or_unwritable() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell("echo a > a; echo b > b; touch a.sig b.sig volume locked; chmod 444 locked");
    fixture.run_shell("mkdir alias");
    for (mounts, arguments, expected_status, expected_error) in [
        ("mount --bind a a.sig", "a", 2, "a.sig would overwrite the input a"),
        ("mount --bind . alias", "a -o alias/a", 2, "alias/a would overwrite the input a"),
        ("mount --bind volume a.sig; mount --bind volume b.sig", "a b", 2, "are one file"),
        ("mount --bind a.sig b.sig", "a b", 2, "are one file"),
        ("mount --bind locked a.sig", "a", 1, "cannot write a.sig: Permission denied"),
    ] {
        // The inner user namespace drops root's capabilities.
        let script = format!(
            "unshare --map-root-user --mount bash -ec \
            '{mounts}; unshare --user leafsign sign --key key {arguments}'"
        );
        fixture.assert_failure(&script, expected_status, expected_error);
    }
    assert_eq!(fixture.get_status().spent, 0);
    // A rename leaves the other hard links of an output intact.
    fixture.run_shell(
        "ln -f a b.sig; leafsign sign --key key b
        leafsign key public key | leafsign verify --public-key - b",
    );
    assert_eq!(fixture.read_file("a"), b"a\n");
}

#[test]
fn sign_accepts_a_quoted_request_id_of_the_maximum_length() {
    let fixture = Fixture::start("h5w4");
    fixture.write_file("a", "image");
    let id = "x".repeat(leafsign_protocol::limits::MAX_REQUEST_ID_LEN);
    let command = "leafsign sign --key key a --request-id";
    fixture.run_shell(&format!(r#"{command} '"{id}"'; {command} {id}"#));
    fixture.assert_failure(&format!(r#"{command} '"{id}x"'"#), 2, "request ID of 256 bytes");
    assert_eq!(fixture.get_status().spent, 1);
}

#[test]
fn every_failure_prints_one_json_document() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell("echo image > a; leafsign key public key -o key.pub");
    let check_document = |script: &str, expected_status: i32| {
        let output = fixture.create_shell(script).output().unwrap();
        let document: Value = serde_json::from_slice(&output.stdout).expect(script);
        assert!(document["error"].is_string() && document.get("code").is_some(), "{script}");
        assert_eq!(output.status.code(), Some(expected_status), "{script}");
    };
    check_document("leafsign --json verify a", 2);
    check_document("leafsign verify --unknown a --json", 2);
    check_document("leafsign --json verify --public-key key.pub a", 1);
    check_document("leafsign --json verify --public-key key.pub a key.pub", 1);
}

#[test]
fn audit_search_ends_its_json_document_after_a_failed_page() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(CREATE_CERTIFICATE);
    let server_pem = fixture.read_file("server.pem");
    let tls_config = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(
            vec![PemObject::from_pem_slice(&server_pem).unwrap()],
            PemObject::from_pem_slice(&server_pem).unwrap(),
        );
    let acceptor = TlsAcceptor::from(Arc::new(tls_config.unwrap()));
    let query = AuditQuery { limit: Some(1), ..AuditQuery::default() };
    let page = fixture.runtime.block_on(fixture.client.search_audit(&query)).unwrap();
    let page = serde_json::to_string(&page).unwrap();
    // It answers only requests for the first page.
    let server = MockServer::serve_tcp(ANY_LOOPBACK_PORT, move |stream| {
        let (acceptor, page) = (acceptor.clone(), page.clone());
        async move {
            let mut stream = BufReader::new(acceptor.accept(stream).await?);
            let mut head = String::new();
            while stream.read_line(&mut head).await? > "\r\n".len() {}
            if !head.contains("cursor=") {
                let reply =
                    format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{page}", page.len());
                stream.write_all(reply.as_bytes()).await?;
            }
            stream.shutdown().await
        }
    });
    let endpoints = vec![format!("https://{}", server.address)];
    let config =
        ClientConfig { timeout_ms: 5000, ..ClientConfig::new(endpoints, "public.pem", "token") };
    fixture.write_file("client.toml", toml::to_string(&config).unwrap());
    fixture.assert_failure(
        "leafsign --config client.toml --json audit search > out",
        1,
        "no signer",
    );
    let document = read_json(&fixture, "out");
    assert_eq!(document["records"].as_array().unwrap().len(), 1);
    assert_eq!(document["code"], "unavailable");
}

#[test]
fn sha512_prehash_signs_verifies_and_is_found_in_the_audit_log() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(
        "echo a > a; leafsign key public key --output key.pub; leafsign sign --key key --prehash sha512 a
        openssl dgst -sha512 -binary a | leafsign verify --public-key key.pub --signature a.sig -
        leafsign verify --public-key key.pub --prehash sha512 a",
    );
    fixture.assert_failure("leafsign verify --public-key key.pub a", 1, "pass --prehash sha512");
    for filter in ["--file a", "--file a --signature a.sig", "--digest $(sha512sum a | cut -c-128)"]
    {
        let records = &fixture.run_json(&format!("audit search {filter}"))["records"];
        assert_eq!(records.as_array().unwrap().len(), 1, "{filter}");
    }
}

#[test]
fn verify_reports_the_generation_of_the_leaf() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(
        "leafsign key public key --output key.pub
        for index in $(seq 0 12); do echo $index > $index; leafsign sign --key key $index; done",
    );
    // With these 24 of 32 leaves, the generations start at the leaves 0, 8 and 20.
    let verify = "verify --public-key key.pub";
    assert_eq!(fixture.run_json(&format!("{verify} 12"))["generation"], 0);
    assert_eq!(
        fixture.run_shell(&format!("leafsign {verify} --recovery-leaves 24 7 8")),
        "7: valid signature\n8: valid signature, generation 1 or later\n"
    );
    assert_eq!(
        fixture
            .run_shell(&format!("leafsign {verify} --recovery-leaves 24 --key-generation 3 7 8")),
        "7: valid signature, generation 3 or later\n8: valid signature, generation 4 or later\n"
    );
}
