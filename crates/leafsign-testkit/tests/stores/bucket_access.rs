//! How a bucket's client finds its certificates, credentials and proxy.
//!
//! `object_store` reads its settings from the environment, so a test with variables runs itself as
//! a child process. Every endpoint is a mock on loopback.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::{Request, Response, StatusCode};
use leafsign_store::ReservationStore;
use leafsign_testkit::cluster::{WAIT_TIMEOUT, expect_success};
use leafsign_testkit::mock_server::{ANY_LOOPBACK_PORT, MockServer};
use leafsign_testkit::s3::{
    S3Mock, SECRET_ACCESS_KEY, ServiceClass, create_error_response, format_store_url,
    write_credentials,
};
use leafsign_testkit::self_signed::SelfSigned;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::{HEAD, assert_read_error, open_store};

/// Set in a child process, to the URL that it tests.
pub const URL_VARIABLE: &str = "LEAFSIGN_TEST_STORE_URL";

/// Runs the calling test again, with only these variables.
fn run_child(url: &str, variables: &[(&str, &str)]) {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", std::thread::current().name().unwrap()]).env_clear();
    command.env(URL_VARIABLE, url).envs(variables.iter().copied());
    command
        .env("AWS_SHARED_CREDENTIALS_FILE", "/dev/null")
        .env("AWS_METADATA_ENDPOINT", "http://127.0.0.1:1");
    assert!(expect_success(&mut command).contains("1 passed"));
}

pub fn start_tls_proxy(target: SocketAddr, certificate: &SelfSigned) -> MockServer {
    let SelfSigned { certificate_pem, key_pem } = certificate;
    let certificate = CertificateDer::from_pem_slice(certificate_pem.as_bytes()).unwrap();
    let key = PrivateKeyDer::from_pem_slice(key_pem.as_bytes()).unwrap();
    let config = rustls::ServerConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    )
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_no_client_auth()
    .with_single_cert(vec![certificate], key);
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config.unwrap()));
    MockServer::serve_tcp(ANY_LOOPBACK_PORT, move |stream| {
        let handshake = acceptor.accept(stream);
        async move {
            let mut target = tokio::net::TcpStream::connect(target).await?;
            tokio::io::copy_bidirectional(&mut handshake.await?, &mut target).await
        }
    })
}

#[tokio::test]
async fn trusts_a_self_signed_certificate_only_from_the_current_ca_file() {
    let mock = S3Mock::start(ANY_LOOPBACK_PORT, ServiceClass::Instant);
    let certificate = SelfSigned::generate();
    let server = start_tls_proxy(mock.server.address, &certificate);
    let directory = tempfile::tempdir().unwrap();
    let [ca_path, credentials_path] =
        ["ca.pem", "credentials"].map(|name| directory.path().join(name));
    write_credentials(&credentials_path, SECRET_ACCESS_KEY);
    let url =
        format_store_url(server.address, &credentials_path, "store").replace("http:", "https:");
    assert_read_error(&open_store(&url), "UnknownIssuer").await;

    let url = format!("{url}&ca_file={}", ca_path.display());
    std::fs::write(&ca_path, "text").unwrap();
    let error = ReservationStore::open(&url).unwrap_err();
    assert!(error.to_string().contains("ca.pem: contains no PEM certificate"), "{error}");
    std::fs::write(&ca_path, SelfSigned::generate().certificate_pem).unwrap();
    let store = open_store(&url);
    assert_read_error(&store, "UnknownIssuer").await;
    std::fs::write(&ca_path, certificate.certificate_pem).unwrap();
    assert_eq!(store.check_conditions().await, Ok(()));
}

#[tokio::test]
async fn ca_file_keeps_the_client_options_of_the_environment() {
    if let Ok(url) = std::env::var(URL_VARIABLE) {
        return assert_eq!(open_store(&url).check_conditions().await, Ok(()));
    }
    // The mock ignores a request's host, so it serves as a proxy. The endpoint itself is closed.
    let mock = S3Mock::start(ANY_LOOPBACK_PORT, ServiceClass::Instant);
    let ca_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&ca_file, SelfSigned::generate().certificate_pem).unwrap();
    let url = format!(
        "s3://bucket/store?endpoint=http://127.0.0.1:1&ca_file={}",
        ca_file.path().display()
    );
    let proxy_url = format!("http://{}", mock.server.address);
    run_child(
        &url,
        &[
            ("AWS_PROXY_URL", &proxy_url),
            ("AWS_ACCESS_KEY_ID", "a"),
            ("AWS_SECRET_ACCESS_KEY", "b"),
        ],
    );
}

#[tokio::test]
async fn names_the_missing_half_of_a_credential_form() {
    if let Ok(url) = std::env::var(URL_VARIABLE) {
        let message = ReservationStore::open(&url).unwrap_err().to_string();
        return assert!(message.contains("is set, but AWS_"), "{message}");
    }
    for name in ["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_WEB_IDENTITY_TOKEN_FILE"] {
        run_child("s3://bucket/store?endpoint=http://127.0.0.1:1", &[(name, "http://127.0.0.1:1")]);
    }
}

#[tokio::test]
async fn failed_or_slow_refresh_keeps_the_cached_credentials() {
    if let Ok(url) = std::env::var(URL_VARIABLE) {
        // Each read works, until the store shows that it has seen the renewed credentials.
        let (store, start_time) = (open_store(&url), Instant::now());
        loop {
            match store.read(HEAD).await {
                Ok(_) => assert!(start_time.elapsed() < WAIT_TIMEOUT),
                Err(error) => return assert!(error.to_string().ends_with("Renewed"), "{error}"),
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    let request_count = Arc::new(AtomicUsize::new(0));
    let issuer = MockServer::serve_http(ANY_LOOPBACK_PORT, move |_| {
        let index = request_count.fetch_add(1, Ordering::Relaxed);
        async move {
            match index {
                0 => {}
                1 => return Ok(create_error_response(StatusCode::FORBIDDEN, "Outage")),
                _ => tokio::time::sleep(Duration::from_millis(2500)).await,
            }
            // They are valid, but so close to their expiry that a refresh is due.
            let expiration = (jiff::Timestamp::now() + Duration::from_secs(200)).to_string();
            let document = serde_json::json!({
                "AccessKeyId": "a", "SecretAccessKey": "b", "Token": index.to_string(), "Expiration": expiration,
            });
            Ok(Response::new(document.to_string().into()))
        }
    });
    let bucket = MockServer::serve_http(ANY_LOOPBACK_PORT, async |request: Request<Bytes>| {
        let is_renewed = request.headers()["x-amz-security-token"] != "0";
        Ok(create_error_response(
            StatusCode::NOT_FOUND,
            if is_renewed { "Renewed" } else { "NoSuchKey" },
        ))
    });
    run_child(
        &format!("s3://bucket/store?endpoint=http://{}", bucket.address),
        &[
            ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &format!("http://{}", issuer.address)),
            ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", "/dev/null"),
        ],
    );
}
