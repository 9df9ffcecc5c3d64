//! The bucket store on a mock of Google Cloud Storage, whose conditions use generations.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use http::header::{CONTENT_RANGE, ETAG, IF_NONE_MATCH, LAST_MODIFIED, RANGE};
use http::{Method, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use leafsign_store::ObjectName;
use parking_lot::Mutex;

use crate::{assert_conflict, contract, open_store, write_record};

/// The generation and the contents of each path.
type Objects = Arc<Mutex<HashMap<String, (u64, Bytes)>>>;

#[tokio::test(flavor = "multi_thread")]
async fn meets_the_contract() {
    let directory = tempfile::tempdir().unwrap();
    let query = start_mock(directory.path()).await;
    contract::check_compare_and_swap(&format!("gs://bucket/swap?{query}")).await;
    contract::check_concurrent_writers(&format!("gs://bucket/writers?{query}"), 5).await;
    contract::check_concurrent_probes(&format!("gs://bucket/probes?{query}")).await;
}

#[tokio::test]
async fn read_after_a_conflict_returns_the_generation_of_identical_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let url = format!("gs://bucket/store?{}", start_mock(directory.path()).await);
    let store = open_store(&url);
    let first = write_record(&store, "same", None).await;
    let second = write_record(&open_store(&url), "same", Some(&first)).await;
    assert_conflict(&store, Some(&first)).await;
    assert_eq!(store.read(ObjectName::Record).await, Ok(Some(second)));
}

/// Returns the URL parameters that select the mock, with credentials that need no token service.
async fn start_mock(directory: &Path) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let objects = Objects::default();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let objects = objects.clone();
            let service =
                hyper::service::service_fn(move |request| handle_request(objects.clone(), request));
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        }
    });
    let path = directory.join("service-account.json");
    let key = r#"{"disable_oauth":true,"client_email":"","private_key":"","private_key_id":""}"#;
    std::fs::write(&path, key).unwrap();
    format!("endpoint=http://{address}&credentials_file={}", path.display())
}

async fn handle_request(
    objects: Objects,
    request: Request<Incoming>,
) -> http::Result<Response<Full<Bytes>>> {
    let (request, body) = request.into_parts();
    let body = body.collect().await.unwrap().to_bytes();
    let mut objects = objects.lock();
    let (generation, bytes) = objects.entry(request.uri.path().into()).or_default();
    let is_write = request.method == Method::PUT;
    if is_write {
        if request.headers["x-goog-if-generation-match"] != generation.to_string() {
            return Response::builder().status(412).body(Full::default());
        }
        (*generation, *bytes) = (*generation + 1, body);
    } else if *generation == 0 {
        return Response::builder().status(404).body(Full::default());
    }
    let mut hasher = DefaultHasher::new();
    bytes.hash(&mut hasher);
    let etag = format!("\"{}\"", hasher.finish());
    let response = Response::builder()
        .header(ETAG, &etag)
        .header("x-goog-generation", *generation)
        .header(LAST_MODIFIED, "Fri, 01 Jan 2027 00:00:00 GMT");
    if request.headers.get(IF_NONE_MATCH).is_some_and(|value| *value == etag) {
        return response.status(304).body(Full::default());
    }
    if let Some(range) = request.headers.get(RANGE) {
        let last_index = range.to_str().unwrap().strip_prefix("bytes=0-").unwrap();
        let last_index = last_index.parse::<usize>().unwrap().min(bytes.len() - 1);
        let content_range = format!("bytes 0-{last_index}/{}", bytes.len());
        let response = response.status(206).header(CONTENT_RANGE, content_range);
        return response.body(Full::new(bytes.slice(..=last_index)));
    }
    response.body(if is_write { Full::default() } else { Full::new(bytes.clone()) })
}
