//! The CLI behind proxies and load balancers, and with the system's trust store.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::{Child, Stdio};

use leafsign_testkit::cluster::Node;

use crate::signing_fixture::{Fixture, create_builder};

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/intermediaries.py");
/// Creates a self-signed CA certificate, which is what this command does by default.
pub const CREATE_CERTIFICATE: &str = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test \
    -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out public.pem; cat key.pem public.pem > server.pem";

pub struct Intermediary {
    pub address: String,
    child: Child,
}

impl Intermediary {
    pub fn start(fixture: &Fixture, arguments: &str) -> Self {
        let mut command =
            fixture.create_shell(&format!("exec python3 '{SCRIPT}' --log log {arguments}"));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut child = command.spawn().unwrap();
        let port = BufReader::new(child.stdout.take().unwrap()).lines().next();
        Self { address: format!("127.0.0.1:{}", port.expect("the script starts").unwrap()), child }
    }
}

impl Drop for Intermediary {
    /// `wait` closes the script's input, which ends it.
    fn drop(&mut self) {
        self.child.wait().unwrap();
    }
}

/// Writes `client.toml`, and returns the start of a command that uses it.
fn write_config(fixture: &Fixture, endpoints: &[String], fields: &str) -> &'static str {
    let token = fixture.cluster.admin_token();
    fixture.write_file(
        "client.toml",
        format!("endpoints = {endpoints:?}\ntoken = {token:?}\n{fields}"),
    );
    "leafsign --config client.toml"
}

fn format_ca_field(fixture: &Fixture) -> String {
    format!("ca_file = {:?}\n", fixture.cluster.get_ca_path())
}

#[test]
fn signs_and_fails_over_through_each_kind_of_proxy() {
    let builder = create_builder().signer_toml("extra_hosts = [\"signer.invalid\"]");
    let fixture = Fixture::start_with(builder, "h5w4");
    fixture.run_shell(CREATE_CERTIFICATE);
    fixture.write_file("large", vec![1; 1 << 20]);
    let endpoints = [0, 1].map(|index| {
        format!("https://signer.invalid:{}", fixture.cluster.get_signer(index).address.port())
    });
    let leafsign = write_config(&fixture, &endpoints, &format_ca_field(&fixture));
    fixture.cluster.get_signer(0).kill();
    for (arguments, prefix) in [
        ("proxy", "HTTPS_PROXY=http://user:p%40ss@"),
        ("proxy", "HTTPS_PROXY= https_proxy=user:p%40ss@"),
        (
            "proxy --certificate server.pem",
            "SSL_CERT_FILE=public.pem HTTPS_PROXY=https://user:p%40ss@",
        ),
        ("socks", "ALL_PROXY=socks5h://"),
    ] {
        let proxy = Intermediary::start(&fixture, arguments);
        fixture.run_shell(&format!(
            "{prefix}{} {leafsign} sign --key key large; grep 'tunnel signer.invalid' log; rm log large.sig",
            proxy.address
        ));
    }
}

#[test]
fn accepts_the_proxy_values_that_curl_accepts() {
    let builder = create_builder().signer_toml("extra_hosts = [\"signer.invalid\"]");
    let fixture = Fixture::start_with(builder, "h5w4");
    let port = fixture.cluster.get_signer(0).address.port();
    let endpoints = [format!("https://signer.invalid:{port}")];
    let leafsign = write_config(&fixture, &endpoints, &format_ca_field(&fixture));
    for (kind, value) in [
        ("proxy", "user:p%40ss@ADDRESS/"),
        ("proxy", r"http://CORP\user:p%40ss@ADDRESS"),
        ("socks", "SOCKS5H://ADDRESS"),
        ("socks", "socks5h://user:unused@ADDRESS"),
    ] {
        let proxy = Intermediary::start(&fixture, kind);
        let value = value.replace("ADDRESS", &proxy.address);
        fixture.run_shell(&format!("https_proxy='{value}' {leafsign} key list"));
    }
    let proxy = Intermediary::start(&fixture, "proxy");
    fixture.run_shell(&format!(
        "https_proxy=user:wrong@{} no_proxy='localhost 127.0.0.1' leafsign key list",
        proxy.address
    ));
}

#[test]
fn bypasses_the_proxy_as_configured_and_names_its_errors() {
    let fixture = Fixture::start("h5w4");
    let proxy = Intermediary::start(&fixture, "proxy");
    let (endpoints, ca_field) = (fixture.load_config().endpoints, format_ca_field(&fixture));
    let variable = format!("HTTPS_PROXY=http://user:wrong@{}", proxy.address);
    for exception in ["NO_PROXY=a.invalid,127.0.0.1", "no_proxy=127.0.0.0/8", "NO_PROXY='*'"] {
        fixture.run_shell(&format!("{variable} {exception} leafsign key list"));
    }
    let leafsign = write_config(&fixture, &endpoints, &format!("{ca_field}ignore_proxy = true"));
    fixture.run_shell(&format!("{variable} {leafsign} key list"));

    write_config(&fixture, &endpoints, &format!("{ca_field}timeout_ms = 1"));
    let expected =
        format!("proxy http://{}/: tunnel error: proxy authorization required", proxy.address);
    fixture.assert_failure(&format!("{variable} {leafsign} key list"), 1, &expected);
    fixture.assert_failure(
        "HTTPS_PROXY=ftp://127.0.0.1 leafsign key list",
        1,
        "HTTPS_PROXY is invalid",
    );
}

#[test]
fn signs_and_fails_over_behind_http1_load_balancers() {
    let fixture = Fixture::start("h5w4/h5w4");
    fixture.run_shell(CREATE_CERTIFICATE);
    let balancers = [(0, ""), (1, "--tls-1-2")].map(|(index, option)| {
        let (backend, ca_file) =
            (fixture.cluster.get_signer(index).address, fixture.cluster.get_ca_path());
        let arguments = format!("--backend {backend} --backend-ca-file {ca_file:?} {option}");
        Intermediary::start(&fixture, &format!("balancer --certificate server.pem {arguments}"))
    });
    let endpoints = balancers.each_ref().map(|balancer| format!("https://{}", balancer.address));
    let leafsign = write_config(&fixture, &endpoints, "ca_file = \"public.pem\"");
    for round in 0..2 {
        for index in 0..8 {
            fixture.write_file(&format!("dist/{index}"), vec![round; index * 100_000]);
        }
        fixture.run_shell(&format!(
            "{leafsign} sign --key key dist/*; {leafsign} key freeze key; {leafsign} key unfreeze key
            {leafsign} key public key | leafsign verify --public-key - dist/*"
        ));
        fixture.assert_failure(&format!("{leafsign} sign --key absent dist/7"), 1, "HTTP 404");
        if round == 0 {
            fixture.cluster.get_signer(0).kill();
        }
    }
    fixture.run_shell(&format!("rm log; {leafsign} sign --key key dist/1"));
    let log = String::from_utf8(fixture.read_file("log")).unwrap();
    assert!(!log.contains("GET /v1/") && log.contains("POST /v1/keys/key/sign"), "{log}");
    // The empty file is the same in both rounds.
    assert_eq!(fixture.get_status().spent, 15);
}

/// Returns a load balancer that stalls the files with the indexes `stalled_indexes`, and a command
/// that signs five files through it. They are so large that it starts with one at a time.
fn start_stalling_balancer(fixture: &Fixture, stalled_indexes: &str) -> (Intermediary, String) {
    fixture.run_shell(CREATE_CERTIFICATE);
    for index in 0..5 {
        fixture.write_file(&format!("dist/{index}"), vec![index; 300_000]);
    }
    let arguments = format!(
        "balancer --certificate server.pem --backend {} --backend-ca-file {:?} \
         --stalled-bytes {stalled_indexes}",
        fixture.cluster.get_signer(0).address,
        fixture.cluster.get_ca_path()
    );
    let balancer = Intermediary::start(fixture, &arguments);
    let endpoints = [format!("https://{}", balancer.address)];
    let leafsign = write_config(fixture, &endpoints, "ca_file = \"public.pem\"\ntimeout_ms = 5000");
    (balancer, format!("{leafsign} sign --key key dist/?"))
}

#[test]
fn signs_every_file_after_one_call_times_out_behind_a_balancer() {
    let fixture = Fixture::start("h5w4/h5w4");
    let (_balancer, command) = start_stalling_balancer(&fixture, "1");
    fixture.run_shell(&format!(
        "{command}; grep 'stall 1' log
        leafsign key public key | leafsign verify --public-key - dist/?"
    ));
    assert_eq!(fixture.get_status().spent, 5);
}

#[test]
fn uploads_the_next_file_beside_a_stalled_upload() {
    let fixture = Fixture::start("h5w4/h5w4");
    let (_balancer, command) = start_stalling_balancer(&fixture, "1");
    fixture.run_shell(&format!("{command}; grep 'stall 1' log"));
    // File 2 ends the stall, so file 1 needs a second pass only if file 2 waited for its timeout.
    let log = String::from_utf8(fixture.read_file("log")).unwrap();
    let last_upload = log.lines().rfind(|line| !line.starts_with("GET")).unwrap();
    assert!(last_upload != "stall 1", "a stalled upload blocked the next file");
}

#[test]
fn sends_no_more_files_after_two_consecutive_timeouts() {
    let fixture = Fixture::start("h5w4/h5w4");
    let (_balancer, command) = start_stalling_balancer(&fixture, "1 2 3 4");
    fixture.assert_failure(&command, 1, "4 of 5 files are unsigned");
    let log = String::from_utf8(fixture.read_file("log")).unwrap();
    let mut stalls: Vec<_> = log.lines().filter(|line| line.starts_with("stall")).collect();
    // The attempts of the two files overlap. A second pass would end with file 1.
    assert_eq!(stalls.last(), Some(&"stall 2"));
    stalls.sort_unstable();
    stalls.dedup();
    assert_eq!(stalls, ["stall 1", "stall 2"]);
}

#[test]
fn uses_the_system_trust_store_only_without_ca_file() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(CREATE_CERTIFICATE);
    let endpoints = fixture.load_config().endpoints;
    let variable = format!("SSL_CERT_FILE={:?}", fixture.cluster.get_ca_path());
    let leafsign = write_config(&fixture, &endpoints, "");
    fixture.run_shell(&format!("{variable} {leafsign} key list"));
    fixture.assert_failure(
        &format!("SSL_CERT_FILE=public.pem {leafsign} key list"),
        1,
        "`ca_file`",
    );
    write_config(&fixture, &endpoints, "ca_file = \"public.pem\"");
    fixture.assert_failure(&format!("{variable} {leafsign} key list"), 1, "UnknownIssuer");
}

#[test]
fn commands_try_the_second_address_of_a_name_whose_first_one_hangs() {
    let builder = create_builder().signer_toml("extra_hosts = [\"node.invalid\"]");
    let fixture = Fixture::start_with(builder, "h5w4");
    let cluster = &fixture.cluster;
    // The resolver prefers IPv6. These listeners complete the TCP handshake, and never answer.
    let listen = |node: &Node| TcpListener::bind(("::1", node.address.port())).unwrap();
    let listeners: Vec<_> = cluster.list_nodes().map(listen).collect();
    let endpoint = format!("https://node.invalid:{}", cluster.get_signer(0).address.port());
    let leafsign = write_config(&fixture, &[endpoint], &format_ca_field(&fixture));
    fixture.write_file("hosts", "::1 node.invalid\n127.0.0.1 node.invalid\n");
    fixture.write_file("script", format!(
        "mount --bind hosts /etc/hosts; {leafsign} key list; cd {:?}
        sed s/127.0.0.1/node.invalid/g operator.toml | leafsign cluster status --wait --operator-config -",
        cluster.directory()
    ));
    fixture.run_shell("unshare --map-root-user --mount bash -e script");
    let is_dialled = |listener: &&TcpListener| {
        listener.set_nonblocking(true).unwrap();
        listener.accept().is_ok()
    };
    assert_eq!(listeners.iter().filter(is_dialled).count(), cluster.ledgers.len() + 1);
}
