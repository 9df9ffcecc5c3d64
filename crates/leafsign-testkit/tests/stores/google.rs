//! The bucket store on a mock of Google Cloud Storage, whose conditions use generations.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::header::{AUTHORIZATION, ETAG, IF_NONE_MATCH, LAST_MODIFIED};
use http::{Method, Request, Response, StatusCode};
use leafsign_store::{ObjectName, compute_content_etag};
use leafsign_testkit::cluster::{WAIT_TIMEOUT, expect_success};
use leafsign_testkit::mock_server::{ANY_LOOPBACK_PORT, HttpResult, MockServer};
use leafsign_testkit::s3::create_error_response;
use parking_lot::Mutex;

use crate::{assert_conflict, contract, open_store, write_record};

/// The generation and the contents of each path.
type Objects = Arc<Mutex<HashMap<String, (u64, Bytes)>>>;

#[tokio::test(flavor = "multi_thread")]
async fn meets_the_contract() {
    let directory = tempfile::tempdir().unwrap();
    let (_server, query) = start_mock(directory.path());
    contract::check_compare_and_swap(&format!("gs://bucket/swap?{query}")).await;
    contract::check_concurrent_writers(&format!("gs://bucket/writers?{query}"), 5).await;
    contract::check_concurrent_probes(&format!("gs://bucket/probes?{query}")).await;
}

#[tokio::test]
async fn read_after_a_conflict_returns_the_generation_of_identical_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let (_server, query) = start_mock(directory.path());
    let url = format!("gs://bucket/store?{query}");
    let store = open_store(&url);
    assert!(store.can_hold_heads().unwrap_err().to_string().contains("move-stores"));
    let first = write_record(&store, "same", None).await;
    let second = write_record(&open_store(&url), "same", Some(&first)).await;
    assert_conflict(&store, ObjectName::Record, Some(&first)).await;
    assert_eq!(store.read(ObjectName::Record).await, Ok(Some(second)));
}

#[tokio::test]
async fn probes_pass_at_one_write_per_second() {
    let directory = tempfile::tempdir().unwrap();
    let (objects, last_write_time) = (Objects::default(), Arc::new(Mutex::new(None::<Instant>)));
    let server = MockServer::serve_http(ANY_LOOPBACK_PORT, move |request| {
        let (objects, mut last_write_time) = (objects.clone(), last_write_time.lock());
        let is_write = request.method() == Method::PUT;
        let is_throttled =
            is_write && last_write_time.is_some_and(|time| time.elapsed().as_secs() < 1);
        if is_write && !is_throttled {
            *last_write_time = Some(Instant::now());
        }
        async move {
            match is_throttled {
                true => Ok(create_error_response(StatusCode::TOO_MANY_REQUESTS, "SlowDown")),
                false => handle_request(objects, request).await,
            }
        }
    });
    let url = format!("gs://bucket/store?{}", format_query(directory.path(), &server));
    let stores = [open_store(&url), open_store(&url)];
    let results = tokio::join!(stores[0].check_conditions(), stores[1].check_conditions());
    assert_eq!(results, (Ok(()), Ok(())));
}

#[tokio::test]
async fn signs_with_the_current_key_of_its_credentials_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("service-account.json");
    let private_key =
        expect_success(Command::new("openssl").args(["genpkey", "-algorithm", "RSA"]));
    let write_key = |id: &str| {
        let key = format!(
            r#"{{"client_email":"a","private_key":{private_key:?},"private_key_id":"{id}"}}"#
        );
        std::fs::write(&path, key).unwrap();
    };
    // The header of the token names the key.
    let headers = Arc::new(Mutex::new(HashSet::new()));
    let seen_headers = headers.clone();
    let server = MockServer::serve_http(ANY_LOOPBACK_PORT, move |request| {
        let token = request.headers()[AUTHORIZATION].to_str().unwrap();
        seen_headers.lock().insert(token.split('.').next().unwrap().to_owned());
        handle_request(Objects::default(), request)
    });
    write_key("old");
    let (address, path) = (server.address, path.display());
    let store =
        open_store(&format!("gs://bucket/store?endpoint=http://{address}&credentials_file={path}"));
    assert_eq!(store.read(ObjectName::Record).await, Ok(None));
    write_key("new");
    let start_time = Instant::now();
    while headers.lock().len() < 2 {
        assert!(start_time.elapsed() < WAIT_TIMEOUT, "the store still uses the old key");
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert_eq!(store.read(ObjectName::Record).await, Ok(None));
    }
}

fn start_mock(directory: &Path) -> (MockServer, String) {
    let objects = Objects::default();
    let server = MockServer::serve_http(ANY_LOOPBACK_PORT, move |request| {
        handle_request(objects.clone(), request)
    });
    let query = format_query(directory, &server);
    (server, query)
}

/// Returns the URL parameters that select `server`, with credentials that need no token service.
fn format_query(directory: &Path, server: &MockServer) -> String {
    let path = directory.join("service-account.json");
    let key = r#"{"disable_oauth":true,"client_email":"","private_key":"","private_key_id":""}"#;
    std::fs::write(&path, key).unwrap();
    format!("endpoint=http://{}&credentials_file={}", server.address, path.display())
}

async fn handle_request(objects: Objects, request: Request<Bytes>) -> HttpResult {
    let (request, body) = request.into_parts();
    let mut objects = objects.lock();
    let (generation, bytes) = objects.entry(request.uri.path().into()).or_default();
    let is_write = request.method == Method::PUT;
    if is_write {
        if request.headers["x-goog-if-generation-match"] != generation.to_string() {
            return Ok(create_error_response(
                StatusCode::PRECONDITION_FAILED,
                "PreconditionFailed",
            ));
        }
        (*generation, *bytes) = (*generation + 1, body);
    } else if *generation == 0 {
        return Ok(create_error_response(StatusCode::NOT_FOUND, "NoSuchKey"));
    }
    let etag = compute_content_etag(bytes);
    let response = Response::builder()
        .header(ETAG, &etag)
        .header("x-goog-generation", *generation)
        .header(LAST_MODIFIED, "Fri, 01 Jan 2027 00:00:00 GMT");
    if request.headers.get(IF_NONE_MATCH).is_some_and(|value| *value == etag) {
        return Ok(response.status(304).body(Bytes::new())?);
    }
    Ok(response.body(if is_write { Bytes::new() } else { bytes.clone() })?)
}
