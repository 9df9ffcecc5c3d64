//! OIDC login, against a provider process (`oidc-provider-mock`).

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64_URL;
use leafsign_testkit::cluster::{PortBlock, Process, wait_until};
use reqwest::Version;
use serde_json::{Value, json};

use crate::api_fixture::Api;
use crate::delayed_calls::{read_time_ms, send_until_decided};
use crate::signing_fixture::{Fixture, create_builder};

/// The command of a job: its client file has no token, and the first signer alone.
const LEAFSIGN: &str = "leafsign --config job.toml";

/// It draws a new RSA key at each start.
pub struct Provider {
    issuer: String,
    process: Process,
    ports: PortBlock,
}

impl Provider {
    fn new(fixture: &Fixture) -> Self {
        let ports = PortBlock::reserve(1);
        let issuer = format!("http://127.0.0.1:{}", ports.ports.start);
        let process = Process::new(
            "provider",
            fixture.get_path(&format!("provider-{}.log", ports.ports.start)),
        );
        let provider = Self { issuer, process, ports };
        provider.start(3600);
        provider
    }

    fn start(&self, token_lifetime_seconds: i64) {
        let port = self.ports.ports.start;
        let arguments =
            [format!("--port={port}"), format!("--token-max-age={token_lifetime_seconds}")];
        self.process.spawn(Command::new("oidc-provider-mock").args(arguments));
        wait_until("the provider listens", || TcpStream::connect(("127.0.0.1", port)).ok());
    }

    /// Runs the authorization code flow, in which the client's ID is the audience.
    pub fn issue_token(
        &self,
        fixture: &Fixture,
        audience: &str,
        repository: &str,
        reference: &str,
    ) -> String {
        let claims = json!({ "repository": repository, "ref": reference, "run_id": 7, "email": "unrecorded" });
        let (issuer, client) =
            (&self.issuer, format!("client_id={audience}&redirect_uri=http://127.0.0.1/"));
        let reply = fixture.run_shell(&format!(
            "curl -sf -X PUT --json '{claims}' {issuer}/users/job
            url=$(curl -sf -o /dev/null -w '%{{redirect_url}}' -d sub=job \
                '{issuer}/oauth2/authorize?response_type=code&scope=openid&{client}')
            curl -sf -d 'grant_type=authorization_code&client_secret=any&{client}' -d code=${{url#*code=}} {issuer}/oauth2/token"
        ));
        serde_json::from_str::<Value>(&reply).unwrap()["id_token"].as_str().unwrap().into()
    }
}

/// The rule `release` maps the tags of `acme/boot` to the team `boot`.
pub fn start_cluster_and_provider() -> (Fixture, Provider) {
    let fixture = Fixture::start("h5w4");
    let (provider, config) = (Provider::new(&fixture), fixture.load_config());
    let fields =
        format!("endpoints = {:?}\nca_file = {:?}\n", &config.endpoints[..1], config.ca_file);
    fixture.write_file("job.toml", &fields);
    fixture.write_file(
        "other-signer.toml",
        fields.replace(&config.endpoints[0], &config.endpoints[1]) + "timeout_ms = 3000",
    );
    fixture.run_shell(&format!(
        "echo a > a; leafsign team create boot --key key
        leafsign login-rule create release --team boot --issuer {} --claim repository=acme/boot --claim 'ref=refs/tags/*'",
        provider.issuer
    ));
    (fixture, provider)
}

fn format_sign_command(id_token: &str) -> String {
    format!("LEAFSIGN_ID_TOKEN={id_token} {LEAFSIGN} sign --key key a")
}

/// Returns `id_token` with `value` as the field `name` of its header (0) or claims (1).
fn replace_field(id_token: &str, part_index: usize, name: &str, value: &str) -> String {
    let mut parts: Vec<_> = id_token.split('.').map(String::from).collect();
    let mut fields: Value =
        serde_json::from_slice(&BASE64_URL.decode(&parts[part_index]).unwrap()).unwrap();
    fields[name] = value.into();
    parts[part_index] = BASE64_URL.encode(fields.to_string());
    parts.join(".")
}

#[test]
fn sign_logs_in_unprompted_and_the_audit_record_has_the_claims() {
    let (fixture, provider) = start_cluster_and_provider();
    let id_token = provider.issue_token(&fixture, "leafsign", "acme/boot", "refs/tags/v1");
    fixture.assert_failure(&format!("{LEAFSIGN} sign --key key a"), 1, "id-token: write");
    // GitLab CI passes the ID token in a variable.
    fixture.run_shell(&format_sign_command(&id_token));

    // GitHub Actions passes the URL of a service that returns it.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, body) =
        (listener.local_addr().unwrap(), json!({ "value": id_token }).to_string());
    let service = std::thread::spawn(move || {
        [
            "503 Service Unavailable",
            "429 Too Many Requests",
            "408 Request Timeout",
            "403 Forbidden",
            "200 OK",
        ]
        .map(|status| {
            let (mut stream, _) = listener.accept().unwrap();
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            write!(
                stream,
                "HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            )
            .unwrap();
            head
        })
    });
    fixture.run_shell(&format!(
        "echo b > b; ACTIONS_ID_TOKEN_REQUEST_URL='http://{address}/token?api-version=2.0' \
        ACTIONS_ID_TOKEN_REQUEST_TOKEN=runner {LEAFSIGN} sign --key key b"
    ));
    let [.., head] = service.join().unwrap();
    assert_eq!(head[0], "GET /token?api-version=2.0&audience=leafsign HTTP/1.1");
    assert!(head.contains(&"authorization: Bearer runner".into()), "{head:?}");

    let token = fixture.run_shell(&format!("LEAFSIGN_ID_TOKEN={id_token} {LEAFSIGN} login"));
    let job = format!("LEAFSIGN_TOKEN={} {LEAFSIGN}", token.trim());
    fixture.restart_all_nodes();
    fixture.run_shell(&format!("echo c > c; {job} sign --key key c"));
    fixture.assert_failure(&format!("{job} login-rule list"), 1, "HTTP 403");
    let tokens = fixture.run_json("token list boot")["tokens"].as_array().unwrap().clone();
    assert!(
        tokens
            .iter()
            .all(|token| token["login_rule"] == "release" && token["expires_at_ms"].is_u64())
    );
    assert_eq!(tokens.len(), 3);

    fixture
        .run_shell("leafsign login-rule list | grep acme/boot; leafsign login-rule delete release");
    fixture.assert_failure(&format!("{job} sign --key key c"), 1, "HTTP 401");
    fixture.assert_failure(&format_sign_command(&id_token), 1, "no login rule");
    let claims = json!({ "iss": provider.issuer, "sub": "job", "repository": "acme/boot", "ref": "refs/tags/v1", "run_id": "7" });
    let records =
        fixture.run_json("audit search --team boot")["records"].as_array().unwrap().clone();
    assert_eq!(
        records.iter().map(|record| &record["binding"]["claims"]).collect::<Vec<_>>(),
        [&claims; 3]
    );
    fixture.run_shell("leafsign audit export | leafsign audit verify -");
}

#[test]
fn refuses_id_tokens_that_match_no_rule_or_are_not_the_issuers() {
    let (fixture, provider) = start_cluster_and_provider();
    let issue_token = |audience, repository, reference| {
        provider.issue_token(&fixture, audience, repository, reference)
    };
    let valid = issue_token("leafsign", "acme/boot", "refs/tags/v1");
    let foreign = issue_token("leafsign", "acme/boot-fork", "refs/tags/v1");
    let unnamed_issuer = TcpListener::bind("127.0.0.1:0").unwrap();
    let unnamed_url = format!("http://{}", unnamed_issuer.local_addr().unwrap());
    let unsigned = replace_field(&valid, 0, "alg", "none");
    for (id_token, expected) in [
        (issue_token("other", "acme/boot", "refs/tags/v1"), "no login rule matches"),
        (issue_token("leafsign", "acme/boot", "refs/heads/main"), "no login rule matches"),
        (replace_field(&foreign, 1, "repository", "acme/boot"), "not signed by a current key"),
        (foreign, "no login rule matches"),
        (replace_field(&valid, 1, "iss", &unnamed_url), "which no login rule names"),
        (unsigned[..=unsigned.rfind('.').unwrap()].into(), "supported algorithm"),
        (replace_field(&valid, 0, "alg", "HS256"), "has the algorithm HS256"),
        (replace_field(&valid, 0, "alg", "ES256"), "not signed by a current key"),
        (replace_field(&valid, 0, "alg", "PS256"), "not signed by a current key"),
        ("text".into(), "is not a JWT"),
    ] {
        fixture.assert_failure(&format_sign_command(&id_token), 1, expected);
    }
    unnamed_issuer.set_nonblocking(true).unwrap();
    assert!(unnamed_issuer.accept().is_err(), "a signer connected to an issuer without a rule");
    fixture.assert_failure(
        &format!("LEAFSIGN_TOKEN={valid} leafsign sign --key key a"),
        1,
        "HTTP 401",
    );

    let create_rule = format!(
        "leafsign login-rule create --issuer {} --claim 'repository=acme/*'",
        provider.issuer
    );
    fixture.assert_failure(&format!("{create_rule} --team admin all"), 1, "HTTP 400");
    fixture.assert_failure(&format!("{create_rule} --team boot release"), 1, "HTTP 409");
    fixture.run_shell(&format!(
        "leafsign team create other; {create_rule} --team other all; leafsign team suspend boot"
    ));
    let sign = format_sign_command(&valid);
    fixture.assert_failure(&sign, 1, "LEAFSIGN_TEAM");
    fixture.assert_failure(&format!("LEAFSIGN_TEAM=other {sign}"), 1, "no grant");
    fixture.assert_failure(&format!("LEAFSIGN_TEAM=boot {sign}"), 1, "suspended");
    assert_eq!(fixture.get_status().spent, 0);
    fixture.run_shell(&format!("leafsign team resume boot; LEAFSIGN_TEAM=boot {sign}"));
}

#[test]
fn follows_key_rotation_and_names_an_unreachable_issuer() {
    let (fixture, provider) = start_cluster_and_provider();
    let issue_command = || {
        format_sign_command(&provider.issue_token(
            &fixture,
            "leafsign",
            "acme/boot",
            "refs/tags/v1",
        ))
    };
    let first = issue_command();
    fixture.run_shell(&first);

    // Only the first signer has the issuer's key. Other tokens need no issuer.
    provider.process.kill();
    fixture.run_shell(&format!("{first}; leafsign sign --key key a"));
    let on_other_signer = first.replace("job.toml", "other-signer.toml");
    fixture.assert_failure(
        &on_other_signer,
        1,
        &format!("cannot fetch the keys of issuer {}", provider.issuer),
    );

    provider.start(3600);
    fixture.run_shell(&issue_command());
    fixture.assert_failure(&first, 1, "not signed by a current key");

    provider.process.kill();
    provider.start(-120);
    fixture.assert_failure(&issue_command(), 1, "has expired");
}

#[test]
fn reads_real_key_set_forms_from_an_issuer_with_a_self_signed_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/issuer.py");
    let issuer = Process::new("issuer", directory.path().join("log"));
    issuer.spawn(Command::new("python3").arg(script).arg(directory.path()));
    let read_output = || std::fs::read(directory.path().join("output.json")).ok();
    let output: Value =
        wait_until("the issuer listens", || serde_json::from_slice(&read_output()?).ok());
    let setting = format!("oidc_ca_file = {:?}", directory.path().join("certificate.pem"));
    let fixture = Fixture::start_with(create_builder().signer_toml(&setting), "h5w4");
    let config = fixture.load_config();
    fixture.write_file(
        "job.toml",
        format!("endpoints = {:?}\nca_file = {:?}", config.endpoints, config.ca_file),
    );
    let create_rule =
        format!("leafsign login-rule create rule --team boot --issuer {}", output["issuer"]);
    fixture.run_shell("echo a > a; leafsign team create boot --key key");
    fixture.assert_failure(&format!("{create_rule} --claim ref=main"), 1, "a whole owner");
    fixture.run_shell(&format!("{create_rule} --claim project_path=acme/boot"));
    for (form, id_token) in output["tokens"].as_object().unwrap() {
        fixture.run_shell(&format!("{} # {form}", format_sign_command(id_token.as_str().unwrap())));
    }
    assert_eq!(fixture.run_json("token list boot")["tokens"].as_array().unwrap().len(), 4);

    // The tokens' `nbf` is in the future by the clocks of signers that have resumed from a snapshot.
    for signer in &fixture.cluster.signers {
        signer.kill();
        crate::recovery_fixture::start_with_clock_offset(signer, "-180s");
    }
    fixture.run_shell(&format_sign_command(output["tokens"]["plain"].as_str().unwrap()));
}

#[test]
fn copy_of_a_login_whose_id_token_a_signer_has_refused_stays_refused() {
    let (fixture, _provider) = start_cluster_and_provider();
    let other = Provider::new(&fixture);
    let id_token = other.issue_token(&fixture, "leafsign", "acme/boot", "refs/tags/v1");
    let api = Api { token: id_token, ..Api::connect(&fixture.cluster, Version::HTTP_2) };
    let time_ms = read_time_ms(&api);
    let send_login = |nonce: &str| {
        let secret = hex::encode(<sha2::Sha256 as sha2::Digest>::digest(nonce));
        let request = || api.post("/v1/login").json(&json!({ "secret": secret }));
        send_until_decided(|| request().header("leafsign-operation", format!("{time_ms}:{nonce}")))
    };
    assert_eq!(send_login("a"), 401);
    fixture.run_shell(&format!(
        "leafsign login-rule create other --team boot --issuer {} --claim repository=acme/boot",
        other.issuer
    ));
    assert_eq!(["a", "b"].map(send_login), [401, 201]);
}
