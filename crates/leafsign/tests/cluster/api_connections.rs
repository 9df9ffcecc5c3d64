//! Clients that do not read, that leave requests open, or whose body is not what they mean.

use std::sync::Arc;
use std::sync::mpsc::Receiver;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use h2::client::SendRequest;
use leafsign_lms::verify_hss;
use leafsign_testkit::cluster::{Cluster, WAIT_TIMEOUT, expect_success, wait_until};
use reqwest::Version;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde_json::json;
use sha2::{Digest, Sha256};
use tokio::io::AsyncReadExt;
use tokio::runtime::Runtime;

use crate::api_fixture::*;

async fn connect_tls(cluster: &Cluster) -> tokio_rustls::client::TlsStream<tokio::net::TcpStream> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.get_ca_path()).unwrap()).unwrap();
    let mut config = rustls::ClientConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    )
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_root_certificates(roots)
    .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    let address = cluster.get_signer(0).address;
    let socket = tokio::net::TcpStream::connect(address).await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let stream = connector.connect(address.ip().into(), socket).await.unwrap();
    let key_exchange = stream.get_ref().1.negotiated_key_exchange_group().unwrap();
    assert_eq!(key_exchange.name(), rustls::NamedGroup::X25519MLKEM768);
    stream
}

pub async fn connect_http2(cluster: &Cluster) -> SendRequest<Bytes> {
    let (sender, connection) = h2::client::Builder::new()
        .initial_connection_window_size(1 << 26)
        .handshake(connect_tls(cluster).await)
        .await
        .unwrap();
    tokio::spawn(connection);
    sender
}

pub fn create_sign_head(api: &Api) -> http::request::Builder {
    http::Request::post(format!("{}/v1/keys/k/sign", api.endpoint))
        .header("authorization", format!("Bearer {}", api.token))
}

#[test]
fn a_team_that_reads_no_replies_is_refused_until_its_connections_are_closed() {
    let (cluster, admin) = start_cluster("");
    admin.create_key(json!({"name": "large", "params": "h15w4", "max_rate": 1_000_000}));
    let create_item = |index: u32| json!({"message": BASE64.encode(index.to_be_bytes())});
    let batch = json!({"requests": (0..1000).map(create_item).collect::<Vec<_>>()});
    let create_batch = |api: &Api| api.post("/v1/keys/large/sign-batch").json(&batch);
    let other = admin.create_team(json!({"name": "other", "keys": ["large"]}));

    std::thread::scope(|scope| {
        for (name, version) in ["first", "second"].into_iter().zip(VERSIONS) {
            let token = admin.create_team(json!({"name": name, "keys": ["large"]})).token;
            let (cluster, other, create_batch) = (&cluster, &other, &create_batch);
            scope.spawn(move || {
                let connect = || Api::connect(cluster, version).with_token(&token);
                let mut unread = Vec::new();
                let refusal = wait_until("the team is refused", || {
                    assert!(
                        unread.len() < 100,
                        "the signer holds 100 {version:?} replies for one team"
                    );
                    let api = connect();
                    let response = create_batch(&api).send().unwrap();
                    if response.status() != 200 {
                        return Some(response.text().unwrap());
                    }
                    unread.push((response, api));
                    None
                });
                assert!(refusal.contains("unread replies"), "{refusal}");
                expect_json(create_batch(other), 200);

                wait_until("the team is served again", || {
                    let response = create_batch(&connect()).send().unwrap();
                    (response.status() == 200).then(|| response.bytes().unwrap())
                });
            });
        }
    });
}

#[test]
fn closes_the_connections_whose_open_requests_fill_the_memory() {
    let (cluster, api) = start_cluster("");
    let runtime = Runtime::new().unwrap();
    let padding = http::HeaderValue::try_from("0".repeat(28_000)).unwrap();
    let mut streams = Vec::new();
    for _ in 0..3 {
        let mut sender = runtime.block_on(connect_http2(&cluster));
        for _ in 0..4000 {
            let Ok(ready_sender) = runtime.block_on(sender.ready()) else { break };
            sender = ready_sender;
            let head = create_sign_head(&api).header("padding", &padding).body(()).unwrap();
            streams.extend(sender.send_request(head, false));
        }
    }
    wait_until("a connection is closed", || {
        cluster.get_signer(0).read_log().contains("with the most open requests").then_some(())
    });
    expect_bytes(api.sign("k", "message"));
    assert_eq!(api.get_spent("k"), 1);
}

#[test]
fn signs_no_part_of_a_cancelled_upload() {
    let (cluster, api) = start_cluster("");
    Runtime::new().unwrap().block_on(async {
        let sender = connect_http2(&cluster).await;
        let start_upload = async |message: &'static str, is_complete| {
            let head = create_sign_head(&api).body(()).unwrap();
            let mut sender = sender.clone().ready().await.unwrap();
            let (response, mut stream) = sender.send_request(head, false).unwrap();
            stream.send_data(message.into(), is_complete).unwrap();
            (response, stream)
        };
        // Its reply shows that the signer has handled the frames before it.
        let sign_marker = async || {
            let response = tokio::time::timeout(WAIT_TIMEOUT, start_upload("marker", true).await.0);
            assert_eq!(response.await.unwrap().unwrap().status(), 200);
        };
        for reason in [h2::Reason::NO_ERROR, h2::Reason::CANCEL] {
            let (_response, mut stream) = start_upload("first half", false).await;
            sign_marker().await;
            stream.send_reset(reason);
            sign_marker().await;
        }
    });
    assert_eq!(api.get_spent("k"), 1);
}

#[test]
fn refuses_a_body_that_is_not_the_plain_message() {
    let (cluster, admin) = start_cluster("");
    let format_digest = |message| format!("sha-256=:{}:", BASE64.encode(Sha256::digest(message)));
    for version in VERSIONS {
        let api = Api::connect(&cluster, version);
        for (name, value) in [
            ("content-encoding", "gzip"),
            ("content-encoding", "identity, br"),
            ("content-type", "Multipart/form-data; boundary=x"),
            ("content-range", "bytes 0-6/100"),
            ("content-transfer-encoding", "base64"),
        ] {
            for request in [api.sign("k", "refused"), api.post("/v1/keys/k/sign-batch")] {
                let detail = expect_problem(request.header(name, value), 415, "invalid_request");
                assert!(detail.contains(name) && detail.contains(value), "{detail}");
            }
        }
        for (name, value, expected) in [
            ("authorization", "Bearer other".into(), "several authorization headers"),
            ("content-digest", format_digest("other"), "Content-Digest"),
            ("content-digest", format_digest("other").replace("sha-", "SHA-"), "differs"),
            ("content-digest", format_digest("other").replace("sha-", "sha"), "invalid"),
            ("content-digest", format_digest("other").replace("sha-256", "sha-512"), "invalid"),
            ("content-digest", ["refused", "other"].map(format_digest).join(", "), "invalid"),
            ("content-digest", String::new(), "invalid"),
        ] {
            let request = api.sign("k", "refused").header(name, value);
            assert!(expect_problem(request, 400, "invalid_request").contains(expected));
        }
        let request = api.sign("k", "plain").header("content-encoding", "Identity");
        expect_bytes(request.header("content-digest", format_digest("plain")));
        let digests = format!("sha-512=:AA==:, {}", format_digest("plain").replace("sha-", "SHA-"));
        expect_bytes(api.sign("k", "plain").header("content-digest", digests));
    }
    let api = Api::connect(&cluster, Version::HTTP_11);
    let request = api.sign("k", "refused").header("transfer-encoding", "gzip, chunked");
    expect_problem(request, 415, "invalid_request");
    assert_eq!(admin.get_spent("k"), 1);
}

#[test]
fn checks_the_content_digest_of_every_body_in_a_header_and_in_a_trailer() {
    let (cluster, api) = start_cluster("");
    let format_digest = |body: &str| format!("sha-256=:{}:", BASE64.encode(Sha256::digest(body)));
    let batch = json!({"requests": [{"message": "AA=="}]}).to_string();
    let bodies = [
        ("keys/k/sign", "short".into()),
        ("keys/k/sign", "spooled".repeat(50_000)),
        ("keys/k/sign-batch", batch),
        ("keys/k/unfreeze", "{}".into()),
    ];
    let runtime = Runtime::new().unwrap();
    let send_with_trailer = async |path: &str, body: &str, digest: &str| {
        let head = create_sign_head(&api).uri(format!("{}{path}", api.endpoint)).body(()).unwrap();
        let mut sender = connect_http2(&cluster).await;
        let (response, mut stream) = sender.send_request(head, false).unwrap();
        stream.send_data(Bytes::from(body.to_owned()), false).unwrap();
        let trailer = ("content-digest".parse().unwrap(), digest.parse().unwrap());
        stream.send_trailers(http::HeaderMap::from_iter([trailer])).unwrap();
        response.await.unwrap().status()
    };
    for (suffix, expected_status, expected_spent) in [("altered", 400, 0), ("", 200, 3)] {
        for (route, body) in &bodies {
            let (path, digest) =
                (format!("/v1/{route}"), format_digest(&format!("{body}{suffix}")));
            let request = api.post(&path).header("content-digest", &digest).body(body.clone());
            expect_status(request, expected_status);
            let status = runtime.block_on(send_with_trailer(&path, body, &digest));
            assert_eq!(status, expected_status, "{route}");
        }
        assert_eq!(api.get_spent("k"), expected_spent);
    }
}

/// As load balancers do: HTTP/1.0 or 1.1, with or without ALPN, and a body in chunks.
#[test]
fn sends_its_settings_to_a_client_that_waits_for_them() {
    const SETTINGS_TYPE: u8 = 4;
    let (cluster, _) = start_cluster("");
    let read_frame_head = async {
        let mut head = [0; 9];
        let mut stream = connect_tls(&cluster).await;
        tokio::time::timeout(WAIT_TIMEOUT, stream.read_exact(&mut head)).await.unwrap().unwrap();
        head
    };
    assert_eq!(Runtime::new().unwrap().block_on(read_frame_head)[3], SETTINGS_TYPE);
}

#[test]
fn stops_without_waiting_for_an_idle_client_that_answers_no_ping() {
    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    const SETTINGS_ACK: &[u8] = b"\0\0\0\x04\x01\0\0\0\0";
    /// With stream 0 as the last one, and no error. At the timeout of the drain, none is sent.
    const FINAL_GOAWAY: &[u8] = b"\0\0\x08\x07\0\0\0\0\0\0\0\0\0\0\0\0\0";
    let (cluster, _) = start_cluster("");
    let mut frames = Vec::new();
    Runtime::new().unwrap().block_on(async {
        let mut stream = connect_tls(&cluster).await;
        tokio::io::AsyncWriteExt::write_all(&mut stream, PREFACE).await.unwrap();
        while !frames.ends_with(SETTINGS_ACK) {
            frames.push(stream.read_u8().await.unwrap());
        }
        assert!(cluster.get_signer(0).terminate().success());
        _ = stream.read_to_end(&mut frames).await;
    });
    assert!(frames.ends_with(FINAL_GOAWAY), "{frames:?}");
}

#[test]
fn signs_for_proxies_that_speak_only_http1() {
    let (cluster, api) = start_cluster("");
    let signature_path = cluster.directory().join("signature");
    for options in [
        &["--http1.0"][..],
        &["--http1.1", "--no-alpn", "--header", "Host: balancer.example"],
        &[
            "--http1.1",
            "--header",
            "Transfer-Encoding: chunked",
            "--header",
            "Expect: 100-continue",
        ],
        &["--http1.1", "--tls-max", "1.2", "--header", "Connection: close"],
    ] {
        let message = options.join(" ");
        let mut command = std::process::Command::new("curl");
        command.args(["--fail", "--noproxy", "*", "--data-binary", &message]).args(options);
        command.args(["--oauth2-bearer", &api.token, "--cacert"]).arg(cluster.get_ca_path());
        command.arg("--output").arg(&signature_path);
        expect_success(command.arg(format!("{}/v1/keys/k/sign", api.endpoint)));
        let signature = std::fs::read(&signature_path).unwrap();
        verify_hss(&api.get_public_key("k"), message.as_bytes(), &signature).unwrap();
    }
}

#[test]
fn new_connections_displace_idle_ones_and_not_each_other() {
    let (cluster, _) = start_cluster("max_connections = 16");
    let idle_clients = [(); 16].map(|()| Api::connect(&cluster, Version::HTTP_2));
    for api in &idle_clients {
        expect_bytes(api.sign("k", "message"));
    }
    Runtime::new().unwrap().block_on(async {
        let mut senders = Vec::new();
        for _ in 0..4 {
            senders.push(connect_http2(&cluster).await);
        }
        for mut sender in senders {
            let head = create_sign_head(&idle_clients[0]).body(()).unwrap();
            let (response, _) = sender.send_request(head, true).unwrap();
            assert_eq!(response.await.unwrap().status(), 200);
        }
    });
}

#[test]
#[cfg(target_os = "linux")]
fn a_burst_of_connections_takes_no_more_descriptors_than_the_limit() {
    let (cluster, _) = start_cluster("max_connections = 16");
    let signer = cluster.get_signer(0);
    let pid = rustix::process::Pid::from_raw(signer.get_pid().unwrap() as i32);
    let limit = rustix::process::Rlimit { current: Some(64), maximum: Some(64) };
    rustix::process::prlimit(pid, rustix::process::Resource::Nofile, limit).unwrap();
    signer.pause();
    let connect = |_| std::net::TcpStream::connect(signer.address).unwrap();
    let _sockets: Vec<_> = (0..120).map(connect).collect();
    signer.resume();
    wait_until("a new client is served", || {
        Api::connect(&cluster, Version::HTTP_11).sign("k", "message").send().ok()
    });
    assert!(!signer.read_log().contains("cannot accept a connection"));
}

/// Returns a cluster with the slow key `hot`, and clients of two teams that the signer knows.
fn start_slow_cluster() -> (Cluster, [Api; 2]) {
    // The flood stays within its team's share, so only the overload can refuse it.
    let (cluster, admin) = start_cluster("threads = 1\nqueue_capacity = 32768");
    admin.create_key(json!({"name": "hot", "params": "h5w8", "hash": "shake256"}));
    let [heavy, light] =
        ["heavy", "light"].map(|name| admin.create_team(json!({"name": name, "keys": ["hot"]})));
    for api in [&heavy, &light] {
        expect_bytes(api.sign("hot", "makes the team known"));
    }
    (cluster, [heavy, light])
}

/// Floods the signer until `runtime` ends, and returns the responses that refuse a request at its head.
fn start_flood(
    cluster: &Cluster,
    heavy: &Api,
    runtime: &Runtime,
) -> Receiver<(http::response::Parts, Vec<u8>)> {
    let senders = [(); 3].map(|()| runtime.block_on(connect_http2(cluster)));
    let (problem_sender, problems) = std::sync::mpsc::channel();
    // One core answers one connection's requests within their deadline.
    for sender in senders.iter().cycle().take(4000 * senders.len()) {
        let (sender, problem_sender) = (sender.clone(), problem_sender.clone());
        // A retry costs as much as a new signature, and needs no further tree.
        let head = http::Request::post(format!("{}/v1/keys/hot/sign", heavy.endpoint))
            .header("authorization", format!("Bearer {}", heavy.token))
            .body(())
            .unwrap();
        runtime.spawn(async move {
            loop {
                let mut sender = sender.clone().ready().await.unwrap();
                let (response, _) = sender.send_request(head.clone(), true).unwrap();
                let (head, mut body) = response.await.unwrap().into_parts();
                let mut bytes = Vec::new();
                while let Some(chunk) = body.data().await.transpose().unwrap() {
                    body.flow_control().release_capacity(chunk.len()).unwrap();
                    bytes.extend_from_slice(&chunk);
                }
                // Only a refusal at the head has no length.
                if !head.headers.contains_key("content-length") {
                    drop(problem_sender.send((head, bytes)));
                }
            }
        });
    }
    problems
}

#[test]
fn refuses_an_overloading_team_at_the_head_while_another_is_served() {
    let ((cluster, [heavy, light]), runtime) = (start_slow_cluster(), Runtime::new().unwrap());
    let problems = start_flood(&cluster, &heavy, &runtime);
    let (head, bytes) = problems.recv_timeout(WAIT_TIMEOUT).unwrap();
    assert_eq!((head.status.as_u16(), head.headers["retry-after"].as_bytes()), (503, &b"1"[..]));
    assert_eq!(head.headers["content-type"], "application/problem+json");
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&bytes).unwrap()["code"], "unavailable");
    (0..10).for_each(|byte| drop(expect_bytes(light.sign("hot", [byte]))));
}

#[test]
#[cfg(target_os = "linux")]
fn closes_the_new_connections_of_an_overloading_http1_pool_and_of_no_other_host() {
    let ((cluster, [heavy, light]), runtime) = (start_slow_cluster(), Runtime::new().unwrap());
    let authority = std::fs::read(cluster.get_ca_path()).unwrap();
    let create_client = |host_number| {
        let builder = reqwest::Client::builder().no_proxy().http1_only().timeout(WAIT_TIMEOUT);
        let builder = builder.tls_certs_only([reqwest::Certificate::from_pem(&authority).unwrap()]);
        builder.local_address(Some([127, 0, 0, host_number].into())).build().unwrap()
    };
    let sign = |client: &reqwest::Client, api: &Api| {
        let request = client.post(format!("{}/v1/keys/hot/sign", api.endpoint));
        let response = request.bearer_auth(&api.token).send();
        async { response.await?.error_for_status()?.bytes().await }
    };
    let sign_once =
        |host_number| runtime.block_on(async { sign(&create_client(host_number), &light).await });
    // Each keeps one connection, which it opens before the overload.
    let pool = Vec::from_iter((0..400).map(|_| create_client(2)));
    for client in &pool {
        runtime.block_on(async { sign(client, &heavy).await }).unwrap();
    }
    sign_once(2).expect("an idle pool may grow");

    let flood_runtime = Runtime::new().unwrap();
    let _problems = start_flood(&cluster, &heavy, &flood_runtime);
    for client in pool {
        let heavy = heavy.clone();
        flood_runtime.spawn(async move {
            loop {
                drop(sign(&client, &heavy).await);
            }
        });
    }
    wait_until("the pool's new connection is closed", || {
        sign_once(2).err().filter(|it| it.is_connect())
    });
    (0..10).for_each(|_| drop(sign_once(3).expect("another host is served")));
    drop(flood_runtime);
    wait_until("the pool connects again", || sign_once(2).ok());
}
