//! The bucket store, on an S3 server with and without faults.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http::header::{IF_MATCH, IF_NONE_MATCH, SERVER};
use http::{Method, Request, Response, StatusCode};
use leafsign_store::object_store::ObjectStoreExt;
use leafsign_store::{ObjectName, StoreError, is_object_absent, open_bucket};
use leafsign_testkit::firewall::Firewall;
use leafsign_testkit::mock_server::{ANY_LOOPBACK_PORT, MockServer};
use leafsign_testkit::s3::{
    ACCESS_KEY_ID, BUCKET, FaultProxy, S3Mock, S3Server, SECRET_ACCESS_KEY, ServiceClass,
    StoreFault, format_store_url, write_credentials,
};

use crate::{
    HEAD, assert_conflict, assert_read_error, contract, open_store, write_object, write_record,
};

#[tokio::test(flavor = "multi_thread")]
async fn meets_the_contract() {
    let server = S3Server::start();
    contract::check_compare_and_swap(&server.get_store_url("a%20b/swap/")).await;
    contract::check_concurrent_writers(&server.get_store_url("writers"), 5).await;
    contract::check_concurrent_probes(&server.get_store_url("")).await;
}

#[tokio::test]
async fn slow_store_meets_the_contract() {
    let server = S3Server::start();
    let proxy = FaultProxy::start(&server);
    for delay_ms in [1, 20, 100] {
        proxy.set_fault(StoreFault::Slow(Duration::from_millis(delay_ms)));
        contract::check_compare_and_swap(&proxy.get_store_url(&delay_ms.to_string())).await;
    }
}

#[tokio::test]
async fn unchanged_read_is_one_request_without_a_body_on_an_open_connection() {
    let server = S3Server::start();
    let proxy = FaultProxy::start(&server);
    let writer = open_store(&server.get_store_url("store"));
    let record = write_record(&writer, &"x".repeat(100_000), None).await;
    let reader = open_store(&proxy.get_store_url("store"));
    for _ in 0..50 {
        assert_eq!(reader.clone().read(ObjectName::Record).await, Ok(Some(record.clone())));
    }
    let counters = proxy.get_counters();
    assert_eq!((counters.request_count, counters.response_body_bytes), (50, 100_000));
    assert_eq!(counters.connection_count, 1);
}

#[tokio::test]
async fn unreachable_store_fails_instead_of_returning_the_cached_copy() {
    let server = S3Server::start();
    let proxy = FaultProxy::start(&server);
    let store = open_store(&proxy.get_store_url("store"));
    let record = write_record(&store, "first", None).await;
    let earlier_count = proxy.get_counters().request_count;
    proxy.set_fault(StoreFault::Unreachable);
    let (read_result, write_result) = tokio::join!(
        store.read(ObjectName::Record),
        store.write(ObjectName::Record, "lost".into(), Some(&record.version))
    );
    for error in [read_result.unwrap_err(), write_result.unwrap_err()] {
        assert!(error.to_string().contains("timed out"), "{error}");
    }
    assert_eq!(proxy.get_counters().request_count - earlier_count, 2, "a timeout was retried");
    proxy.set_fault(StoreFault::None);
    assert_eq!(store.read(ObjectName::Record).await, Ok(Some(record)));
}

#[tokio::test]
async fn record_and_client_survive_a_crash_of_the_server() {
    let server = S3Server::start();
    let store = open_store(&server.get_store_url("store"));
    let record = write_record(&store, "first", None).await;
    server.kill();
    let error = store.check_conditions().await.unwrap_err();
    assert!(matches!(error, StoreError::Request { .. }), "{error}");
    assert!(error.to_string().contains("Connection refused"), "{error}");
    server.restart();
    assert_eq!(store.read(ObjectName::Record).await, Ok(Some(record)));
}

#[tokio::test]
async fn emptied_store_has_no_record() {
    let server = S3Server::start();
    let proxy = FaultProxy::start(&server);
    let store = open_store(&proxy.get_store_url("store"));
    let first = write_record(&store, "first", None).await;
    proxy.set_fault(StoreFault::Emptied);
    assert_conflict(&store, ObjectName::Record, Some(&first)).await;
    assert_eq!(store.read(ObjectName::Record).await, Ok(None));
    let record = write_record(&store, "second", None).await;
    assert_eq!(store.read(ObjectName::Record).await, Ok(Some(record)));
}

#[tokio::test]
async fn version_from_a_stale_read_cannot_overwrite_the_record() {
    let server = S3Server::start();
    let proxy = FaultProxy::start(&server);
    let store = open_store(&proxy.get_store_url("store"));
    let first = write_record(&store, "first", None).await;
    proxy.set_fault(StoreFault::Stale);
    let second = write_record(&store, "second", Some(&first)).await;
    assert_eq!(store.read(ObjectName::Record).await, Ok(Some(first.clone())));
    assert_conflict(&store, ObjectName::Record, Some(&first)).await;
    proxy.set_fault(StoreFault::None);
    assert_eq!(store.read(ObjectName::Record).await, Ok(Some(second)));
}

#[tokio::test]
async fn applied_write_with_a_lost_response_is_a_conflict() {
    let server = S3Server::start();
    let proxy = FaultProxy::start(&server);
    let store = open_store(&proxy.get_store_url("store"));
    let first = write_record(&store, "first", None).await;
    assert_eq!(store.check_conditions().await, Ok(()));
    proxy.set_fault(StoreFault::LosesWriteResponses);
    assert_conflict(&store, ObjectName::Record, Some(&first)).await;
    assert_eq!(store.read(ObjectName::Record).await.unwrap().unwrap().bytes, "refused");
}

#[tokio::test]
async fn probe_detects_each_ignored_condition() {
    let server = S3Server::start();
    let proxy = FaultProxy::start(&server);
    let store = open_store(&proxy.get_store_url("store"));
    for (header, expected) in [(IF_NONE_MATCH, "If-None-Match"), (IF_MATCH, "If-Match")] {
        proxy.set_fault(StoreFault::IgnoresCondition(header));
        let message = store.check_conditions().await.unwrap_err().to_string();
        assert!(message.contains("does not honour conditional writes"), "{message}");
        assert!(message.contains(expected), "{message}");
    }
    proxy.set_fault(StoreFault::None);
    assert_eq!(store.check_conditions().await, Ok(()));
}

#[tokio::test]
async fn probe_detects_stale_reads() {
    let server = S3Server::start();
    let proxy = FaultProxy::start(&server);
    let store = open_store(&proxy.get_store_url("store"));
    // First without a probe object, then with one.
    for _ in 0..2 {
        proxy.set_fault(StoreFault::Stale);
        let message = store.check_conditions().await.unwrap_err().to_string();
        assert!(message.contains("(a stale read"), "{message}");
    }
}

#[tokio::test]
async fn only_the_stores_own_response_is_an_absent_object_or_a_conflict() {
    let server = S3Server::start();
    let proxy = FaultProxy::start(&server);
    let store = open_store(&proxy.get_store_url("store"));
    let head = write_object(&store, HEAD, "first", None).await;
    for (status, code) in [
        (StatusCode::NOT_FOUND, "NoRoute"),
        (StatusCode::CONFLICT, "ConditionalRequestConflict"),
        (StatusCode::SERVICE_UNAVAILABLE, "SlowDown"),
    ] {
        proxy.set_fault(StoreFault::Refuses(Method::GET, status, code));
        assert_read_error(&store, code).await;
        proxy.set_fault(StoreFault::Refuses(Method::PUT, status, code));
        for error in [
            store.write(HEAD, "second".into(), Some(&head.version)).await.unwrap_err(),
            store.check_conditions().await.unwrap_err(),
        ] {
            assert!(
                matches!(&error, StoreError::Request { problem, .. } if problem.contains(code)),
                "{error}"
            );
        }
    }
}

#[tokio::test]
async fn repeats_a_write_after_a_connection_reset() {
    let server = S3Server::start();
    let (target, has_reset) = (server.address, AtomicBool::new(false));
    let proxy = MockServer::serve_tcp(ANY_LOOPBACK_PORT, move |mut stream| {
        let is_first = !has_reset.swap(true, Ordering::Relaxed);
        async move {
            if is_first {
                // Closing a socket with unread data resets its connection.
                return stream.readable().await;
            }
            let mut target = tokio::net::TcpStream::connect(target).await?;
            tokio::io::copy_bidirectional(&mut stream, &mut target).await.map(drop)
        }
    });
    let url = format_store_url(proxy.address, &server.get_credentials_path(), "store");
    write_record(&open_store(&url), "first", None).await;
    assert_eq!(proxy.get_connection_count(), 2);
}

#[tokio::test]
async fn replaces_silently_dropped_connections() {
    let server = S3Server::start();
    let url = server.get_store_url("store");
    contract::check_dropped_connections(&Firewall::start(server.address), &url).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn write_is_one_request_on_a_server_that_refuses_if_match_on_an_absent_object() {
    let mock = S3Mock::start(ANY_LOOPBACK_PORT, ServiceClass::Instant);
    let credentials = tempfile::NamedTempFile::new().unwrap();
    write_credentials(credentials.path(), SECRET_ACCESS_KEY);
    let format_url = |prefix| format_store_url(mock.server.address, credentials.path(), prefix);
    let (store, mut head) = (open_store(&format_url("store")), None);
    for index in 0..10 {
        head = Some(write_object(&store, HEAD, &index.to_string(), head.as_ref()).await);
    }
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let response = client.get(format!("http://{}/_requests", mock.server.address)).send().await;
    let counts: serde_json::Value = response.unwrap().json().await.unwrap();
    // One read and one write are for the absent probe, and one read precedes the creation.
    assert_eq!(counts, serde_json::json!({ "read_count": 2, "write_count": 11 }));
    contract::check_compare_and_swap(&format_url("swap")).await;
    contract::check_concurrent_writers(&format_url("writers"), 20).await;
}

#[tokio::test]
async fn errors_name_their_cause_and_no_credentials() {
    let server = S3Server::start();
    let url = server.get_store_url("store");
    let store = open_store(&url);
    let assert_error = |error: StoreError, expected: &str| {
        let message = error.to_string();
        assert!(message.contains(expected), "{message}");
        assert!(!message.contains(ACCESS_KEY_ID) && !message.contains(SECRET_ACCESS_KEY));
    };
    server.write_client_credentials(&format!("{SECRET_ACCESS_KEY}-revoked"));
    assert_error(store.read(ObjectName::Record).await.unwrap_err(), "SignatureDoesNotMatch");
    server.write_client_credentials(SECRET_ACCESS_KEY);
    assert_eq!(store.read(ObjectName::Record).await, Ok(None));

    let store = open_store(&format!("{url}&profile=west"));
    assert_error(
        store.read(ObjectName::Record).await.unwrap_err(),
        "has no aws_access_key_id under [west]",
    );

    let store = open_store(&url.replacen(BUCKET, "misspelled", 1));
    assert_error(store.read(ObjectName::Record).await.unwrap_err(), "NoSuchBucket");
    assert_error(
        store.write(ObjectName::Record, "new".into(), Some("\"0\"")).await.unwrap_err(),
        "NoSuchBucket",
    );
}

#[tokio::test]
async fn open_bucket_returns_the_client_and_the_prefix() {
    let server = S3Server::start();
    let url = server.get_store_url("one/two");
    let (client, prefix) = open_bucket(&url).unwrap();
    client.put(&prefix.join("record"), "bytes".into()).await.unwrap();
    assert_eq!(open_store(&url).read(ObjectName::Record).await.unwrap().unwrap().bytes, "bytes");
}

/// Forwards to MinIO, but refuses `If-Match` on an absent object, as its later releases do.
fn start_fixed_minio(proxy_address: SocketAddr, server_header: &'static str) -> MockServer {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    MockServer::serve_http(ANY_LOOPBACK_PORT, move |request: Request<Bytes>| {
        let (client, (parts, body)) = (client.clone(), request.into_parts());
        async move {
            let url = format!("http://{proxy_address}{}", parts.uri);
            let mut request = client.request(parts.method, &url).body(body);
            if parts.headers.contains_key(IF_MATCH)
                && client.get(&url).send().await?.status() == StatusCode::NOT_FOUND
            {
                request = client.get(&url);
            } else {
                request = request.headers(parts.headers);
            }
            let reply = request.send().await?;
            let mut response = Response::builder().status(reply.status());
            *response.headers_mut().unwrap() = reply.headers().clone();
            response.headers_mut().unwrap().insert(SERVER, server_header.parse()?);
            Ok(response.body(reply.bytes().await?)?)
        }
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn minio_that_refuses_if_match_on_an_absent_object_gets_a_second_write() {
    let server = S3Server::start();
    let proxy = FaultProxy::start(&server);
    // The second one stands for a gateway in front of MinIO.
    for server_header in ["MinIO", "nginx"] {
        let minio = start_fixed_minio(proxy.address, server_header);
        let url = format_store_url(minio.address, &server.get_credentials_path(), server_header);
        let (store, mut head) = (open_store(&url), None);
        let (client, prefix) = open_bucket(&server.get_store_url(server_header)).unwrap();
        for text in ["first", "second"] {
            let written = write_object(&store, HEAD, text, head.as_ref()).await;
            let barrier = client.get(&prefix.clone().join("head-1-barrier")).await;
            assert_eq!(barrier.unwrap().bytes().await.unwrap(), written.version);
            head = Some(written);
        }
        let absent_probe = client.get(&prefix.join("probe-absent")).await;
        assert!(absent_probe.is_err_and(|error| is_object_absent(&error)));
    }
}
