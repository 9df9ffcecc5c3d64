//! Each kind of credential file is read again by a client that keeps running.
//!
//! Default paths depend on `HOME`, so each test runs itself as a child process. Every endpoint,
//! that of the instance's role too, is a mock on loopback.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::header::AUTHORIZATION;
use http::{Request, Response, StatusCode};
use leafsign_store::ReservationStore;
use leafsign_testkit::cluster::{WAIT_TIMEOUT, expect_success};
use leafsign_testkit::mock_server::{ANY_LOOPBACK_PORT, MockServer};
use leafsign_testkit::postgres::PostgresServer;
use leafsign_testkit::s3::create_error_response;
use leafsign_testkit::self_signed::SelfSigned;

use crate::bucket_access::{URL_VARIABLE, start_tls_proxy};
use crate::{HEAD, assert_read_error, open_store};

/// In the home directory. The child renames it to the path in [`PATH_VARIABLE`].
const RENEWED_FILE: &str = "renewed";
const PATH_VARIABLE: &str = "LEAFSIGN_TEST_CREDENTIAL_FILE";
const ERROR_VARIABLE: &str = "LEAFSIGN_TEST_FIRST_ERROR";

/// A file below the home directory, whose `contents` must replace `first_contents`.
struct Renewal<'a> {
    path: &'a str,
    first_contents: Option<&'a str>,
    first_error: &'a str,
    contents: &'a str,
}

/// In a child process, checks that the store fails until the file is renewed, and returns true.
async fn run_as_child() -> bool {
    let Ok(url) = std::env::var(URL_VARIABLE) else { return false };
    let store = open_store(&url);
    assert_read_error(&store, &std::env::var(ERROR_VARIABLE).unwrap()).await;
    let path = PathBuf::from(std::env::var_os(PATH_VARIABLE).unwrap());
    std::fs::rename(std::env::home_dir().unwrap().join(RENEWED_FILE), path).unwrap();
    wait_for_read(&store).await;
    true
}

async fn wait_for_read(store: &ReservationStore) {
    let start_time = Instant::now();
    while let Err(error) = store.read(HEAD).await {
        assert!(start_time.elapsed() < WAIT_TIMEOUT, "{error}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// A value of `variables` that is `renewal.path` becomes absolute.
fn check_renewal(url: &str, renewal: Renewal<'_>, variables: &[(&str, &str)]) {
    let home = tempfile::tempdir().unwrap();
    let path = home.path().join(renewal.path);
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    write_private_file(&home.path().join(RENEWED_FILE), renewal.contents);
    if let Some(contents) = renewal.first_contents {
        write_private_file(&path, contents);
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", std::thread::current().name().unwrap()]).env_clear();
    command.env("HOME", home.path()).env(URL_VARIABLE, url);
    command.env(PATH_VARIABLE, &path).env(ERROR_VARIABLE, renewal.first_error);
    let issuer = start_issuer();
    let issuer_url = format!("http://{}", issuer.address);
    command.env("AWS_METADATA_ENDPOINT", &issuer_url);
    for name in ["GCE_METADATA_HOST", "GCE_METADATA_IP"] {
        command.env(name, issuer.address.to_string());
    }
    for (name, value) in variables {
        match *value == renewal.path {
            true => command.env(name, &path),
            false => command.env(name, value.replace("ISSUER", &issuer_url)),
        };
    }
    assert!(expect_success(&mut command).contains("1 passed"));
}

fn write_private_file(path: &Path, contents: &str) {
    std::fs::write(path, contents).unwrap();
    std::fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
}

/// Exchanges a token that contains `renewed` for credentials that do, and refuses any other request.
fn start_issuer() -> MockServer {
    MockServer::serve_http(ANY_LOOPBACK_PORT, async |request: Request<Bytes>| {
        if !format!("{request:?}").contains("renewed") {
            return Ok(create_error_response(StatusCode::BAD_REQUEST, "ExpiredToken"));
        }
        let expiration = (jiff::Timestamp::now() + Duration::from_secs(3600)).to_string();
        let document = serde_json::json!({
            "AccessKeyId": "renewed", "SecretAccessKey": "a", "Token": "b", "Expiration": expiration,
            "access_token": "renewed", "expires_in": 3600,
        });
        Ok(Response::new(document.to_string().into()))
    })
}

/// An empty bucket, for the requests whose authorization contains `expected_text`.
fn start_bucket(expected_text: &'static str) -> MockServer {
    MockServer::serve_http(ANY_LOOPBACK_PORT, move |request: Request<Bytes>| async move {
        Ok(match request.headers()[AUTHORIZATION].to_str()?.contains(expected_text) {
            true => create_error_response(StatusCode::NOT_FOUND, "NoSuchKey"),
            false => create_error_response(StatusCode::FORBIDDEN, "AccessDenied"),
        })
    })
}

#[tokio::test]
async fn rereads_googles_application_default_credentials() {
    if run_as_child().await {
        return;
    }
    let key = expect_success(Command::new("openssl").args(["genpkey", "-algorithm", "RSA"]));
    let [old_key, new_key] = ["old", "nnnnnnnnn"].map(|id| {
        format!(r#"{{"type":"service_account","client_email":"a","private_key":{key:?},"private_key_id":"{id}"}}"#)
    });
    // The header of the token has the key's ID, in Base64.
    let bucket = start_bucket("bm5ubm5u");
    let url = format!("gs://bucket/store?endpoint=http://{}", bucket.address);
    let path = ".config/gcloud/application_default_credentials.json";
    for (first_contents, first_error) in [(Some(&*old_key), "AccessDenied"), (None, "credentials")]
    {
        check_renewal(&url, Renewal { path, first_contents, first_error, contents: &new_key }, &[]);
    }
}

#[tokio::test]
async fn rereads_the_default_aws_profile_and_the_token_files() {
    if run_as_child().await {
        return;
    }
    let bucket = start_bucket("renewed");
    let url = format!("s3://bucket/store?endpoint=http://{}", bucket.address);
    let [old_keys, contents] = &["old", "renewed"]
        .map(|id| format!("[default]\naws_access_key_id={id}\naws_secret_access_key=a\n"));
    for (first_contents, first_error) in
        [(Some(&**old_keys), "AccessDenied"), (None, "credentials")]
    {
        let renewal = Renewal { path: ".aws/credentials", first_contents, first_error, contents };
        check_renewal(&url, renewal, &[]);
    }
    let create_renewal = || Renewal {
        path: "token",
        first_contents: Some("old"),
        first_error: "credentials",
        contents: "renewed",
    };
    let variables = [
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", "ISSUER"),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", "token"),
    ];
    check_renewal(&url, create_renewal(), &variables);
    let variables = [
        ("AZURE_AUTHORITY_HOST", "ISSUER"),
        ("AZURE_CLIENT_ID", "client"),
        ("AZURE_TENANT_ID", "tenant"),
        ("AZURE_FEDERATED_TOKEN_FILE", "token"),
    ];
    let url = format!("az://container/store?account=a&endpoint=http://{}", bucket.address);
    check_renewal(&url, create_renewal(), &variables);
}

#[tokio::test]
async fn rereads_the_systems_certificates() {
    if run_as_child().await {
        return;
    }
    let (bucket, certificate) = (start_bucket(""), SelfSigned::generate());
    let server = start_tls_proxy(bucket.address, &certificate);
    let renewal = Renewal {
        path: "ca.pem",
        first_contents: Some(&SelfSigned::generate().certificate_pem),
        first_error: "UnknownIssuer",
        contents: &certificate.certificate_pem,
    };
    let variables =
        [("SSL_CERT_FILE", "ca.pem"), ("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b")];
    check_renewal(
        &format!("s3://bucket/a?endpoint=https://{}", server.address),
        renewal,
        &variables,
    );
}

#[tokio::test]
async fn rereads_the_default_files_of_libpq() {
    if run_as_child().await {
        return;
    }
    let server = PostgresServer::start();
    server.create_store("store");
    let [passwords_path, certificate_path] =
        ["passwords", "server.crt"].map(|it| server.get_path(it));
    let [passwords, certificate] =
        [&passwords_path, &certificate_path].map(|path| std::fs::read_to_string(path).unwrap());
    let url = format!("postgres://store@{}/store", server.address);
    let passfile = format!("passfile={}", passwords_path.display());
    let other_certificate = SelfSigned::generate().certificate_pem;
    for (query, path, first_contents, first_error, contents) in [
        ("", ".pgpass", "*:*:*:*:old", "password", &*passwords),
        (
            &*format!("sslmode=verify-ca&{passfile}"),
            ".postgresql/root.crt",
            &other_certificate,
            "UnknownIssuer",
            &certificate,
        ),
        (
            "service=a",
            ".pg_service.conf",
            "[a]\npassword=old",
            "password",
            &format!("[a]\n{passfile}"),
        ),
    ] {
        let renewal = Renewal { path, first_contents: Some(first_contents), first_error, contents };
        check_renewal(&format!("{url}?{query}"), renewal, &[]);
    }
}
