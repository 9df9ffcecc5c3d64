//! A write counts only on a response that names its bytes, from durable state, on an authenticated server.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use http::header::{ETAG, LOCATION};
use http::{Method, Response};
use leafsign_store::object_store::ObjectStoreExt;
use leafsign_store::{ObjectName, open_bucket};
use leafsign_testkit::loop_disk::LoopDisk;
use leafsign_testkit::mock_server::{ANY_LOOPBACK_PORT, MockServer};
use leafsign_testkit::postgres::PostgresServer;
use leafsign_testkit::s3::{
    S3Mock, SECRET_ACCESS_KEY, ServiceClass, format_store_url, write_credentials,
};
use tempfile::NamedTempFile;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::directory::format_url;
use crate::{HEAD, assert_read_error, open_store, write_object};

/// Forwards to `target`. When `is_armed` is set, it drops one request and repeats the previous response.
fn start_replaying_proxy(target: std::net::SocketAddr, is_armed: Arc<AtomicBool>) -> MockServer {
    MockServer::serve_tcp(ANY_LOOPBACK_PORT, move |mut client| {
        let is_armed = is_armed.clone();
        async move {
            let mut server = TcpStream::connect(target).await?;
            let (mut request, mut chunk, mut response) = ([0; 8192], [0; 8192], Vec::new());
            loop {
                tokio::select! {
                    len = client.read(&mut request) => match len? {
                        0 => return std::io::Result::Ok(()),
                        _ if is_armed.swap(false, Ordering::SeqCst) => client.write_all(&response).await?,
                        len => {
                            response.clear();
                            server.write_all(&request[..len]).await?;
                        }
                    },
                    len = server.read(&mut chunk) => match len? {
                        0 => return Ok(()),
                        len => {
                            response.extend_from_slice(&chunk[..len]);
                            client.write_all(&chunk[..len]).await?;
                        }
                    },
                }
            }
        }
    })
}

async fn check_replayed_response(url: &str, address: std::net::SocketAddr) {
    let is_armed = Arc::<AtomicBool>::default();
    let proxy = start_replaying_proxy(address, is_armed.clone());
    let store = open_store(&url.replace(&address.to_string(), &proxy.address.to_string()));
    for name in [HEAD, ObjectName::Record] {
        let first = write_object(&store, name, "first", None).await;
        let second = write_object(&store, name, "second", Some(&first)).await;
        is_armed.store(true, Ordering::SeqCst);
        store.write(name, "unsaved".into(), Some(&second.version)).await.unwrap_err();
        assert_eq!(store.read(name).await, Ok(Some(second)));
    }
}

fn create_credentials() -> NamedTempFile {
    let credentials = NamedTempFile::new().unwrap();
    write_credentials(credentials.path(), SECRET_ACCESS_KEY);
    credentials
}

#[tokio::test]
async fn bucket_refuses_the_response_to_another_write() {
    let (mock, credentials) =
        (S3Mock::start(ANY_LOOPBACK_PORT, ServiceClass::Instant), create_credentials());
    let address = mock.server.address;
    check_replayed_response(&format_store_url(address, credentials.path(), "store"), address).await;
}

#[tokio::test]
async fn bucket_with_opaque_etags_meets_the_contract() {
    let (mock, credentials) =
        (S3Mock::start(ANY_LOOPBACK_PORT, ServiceClass::Express), create_credentials());
    let url = format_store_url(mock.server.address, credentials.path(), "store");
    crate::contract::check_compare_and_swap(&url).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn database_refuses_the_response_to_another_write() {
    let server = PostgresServer::start();
    // Only a memory snapshot can make a TLS connection accept a repeated record.
    let url = server.create_store("store").replace("verify-ca", "disable");
    fs::write(server.get_path("hba.conf"), "local all all trust\nhost all all 127.0.0.0/8 trust\n")
        .unwrap();
    server.restart();
    check_replayed_response(&url, server.address).await;
}

#[tokio::test]
async fn redirected_write_fails() {
    let gateway = MockServer::serve_http(ANY_LOOPBACK_PORT, async |request| {
        let status = if request.method() == Method::PUT { 303 } else { 200 };
        let response = Response::builder().status(status).header(LOCATION, "/maintenance");
        Ok(response.header(ETAG, "\"page\"").body(Bytes::new())?)
    });
    let credentials = create_credentials();
    let url = format_store_url(gateway.address, credentials.path(), "store");
    let error = open_store(&url).write(HEAD, "unsaved".into(), None).await.unwrap_err();
    assert!(error.to_string().contains("303 See Other"), "{error}");
    let (backup_client, prefix) = open_bucket(&url).unwrap();
    backup_client.put(&prefix.join("manifest"), "unsaved".into()).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn authenticates_a_remote_database_in_every_mode_with_tls() {
    let server = PostgresServer::start();
    server.create_store("store");
    let [passwords, root] = ["passwords", "server.crt"].map(|name| server.get_path(name));
    // Linux routes this address to the loopback server, although it is no loopback address.
    let (host, port) = ("0.0.0.0", server.address.port());
    for mode in ["", "&sslmode=allow", "&sslmode=prefer", "&sslmode=require"] {
        let url =
            format!("postgres://store@{host}:{port}/store?passfile={}{mode}", passwords.display());
        assert_read_error(&open_store(&url), "sslrootcert").await;
        let store = open_store(&format!("{url}&sslrootcert={}", root.display()));
        assert_eq!(store.read(HEAD).await, Ok(None));
    }
}

#[tokio::test]
async fn tells_a_damaged_last_line_of_a_head_from_a_torn_one() {
    let directory = tempfile::tempdir().unwrap();
    let (url, path) = (format_url(directory.path()), directory.path().join("head-1"));
    let store = open_store(&url);
    let first = write_object(&store, HEAD, "first", None).await;
    let line_offset = fs::read(&path).unwrap().len();
    let second = write_object(&open_store(&url), HEAD, &"x".repeat(200), Some(&first)).await;
    let (contents, file) =
        (fs::read(&path).unwrap(), File::options().write(true).open(&path).unwrap());
    for (offset, byte) in (0..).zip(&contents).skip(line_offset) {
        for mask in (0..8).map(|bit| 1 << bit) {
            file.write_all_at(&[byte ^ mask], offset).unwrap();
            for reader in [&store, &open_store(&url)] {
                match reader.read(HEAD).await {
                    // The case of a digit of the checksum has no meaning.
                    Ok(head) => assert_eq!(head.as_ref(), Some(&second), "offset {offset}"),
                    Err(error) => assert!(error.to_string().contains("is damaged"), "{error}"),
                }
            }
        }
        file.write_all_at(&[*byte], offset).unwrap();
    }
    for lost_range in [line_offset..512, 512..contents.len()] {
        file.write_all_at(&vec![0; lost_range.len()], lost_range.start as u64).unwrap();
        assert_eq!(open_store(&url).read(HEAD).await, Ok(Some(first.clone())));
        file.write_all_at(&contents, 0).unwrap();
    }
    for len in (line_offset..contents.len()).rev() {
        file.set_len(len as u64).unwrap();
        assert_eq!(store.read(HEAD).await, Ok(Some(first.clone())));
    }
}

#[tokio::test]
#[ignore = "needs root, for a loop device"]
async fn head_that_is_read_after_a_failed_sync_is_durable() {
    let disk = LoopDisk::create_thin();
    let url = format_url(&disk.mount_point);
    let store = open_store(&url);
    let first = write_object(&store, HEAD, "first", None).await;
    disk.set_pool_full(true);
    store.write(HEAD, "x".repeat(20_000).into(), Some(&first.version)).await.unwrap_err();
    for reader in [&store, &open_store(&url)] {
        assert!(reader.read(HEAD).await.is_err(), "the read confirmed a write that is not durable");
    }
    disk.set_pool_full(false);
    let confirmed = store.read(HEAD).await.unwrap();
    disk.cut_power();
    disk.restore_power();
    assert_eq!(open_store(&url).read(HEAD).await, Ok(confirmed));
}
