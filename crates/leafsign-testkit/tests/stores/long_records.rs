//! The record of many keys, behind a slow link.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use leafsign_store::{ObjectName, ReservationStore, Versioned};
use leafsign_testkit::mock_server::{ANY_LOOPBACK_PORT, MockServer};
use leafsign_testkit::pgbouncer::PgBouncer;
use leafsign_testkit::postgres::PostgresServer;
use leafsign_testkit::s3::S3Server;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{HEAD, open_store, write_object, write_record};

const RECORD: ObjectName = ObjectName::Record;
const KEY_COUNT: usize = 10_000;
/// A whole record takes about 3 s, which exceeds the timeout of a request.
const SLOW_NS_PER_BYTE: u64 = 6_500;

/// A proxy that counts the bytes of both directions, and delays each by `ns_per_byte`.
struct Link {
    server: MockServer,
    target: SocketAddr,
    byte_count: Arc<AtomicUsize>,
}

impl Link {
    fn start(target: SocketAddr, ns_per_byte: u64) -> Self {
        let byte_count = Arc::<AtomicUsize>::default();
        let counter = byte_count.clone();
        let server = MockServer::serve_tcp(ANY_LOOPBACK_PORT, move |mut client| {
            let counter = counter.clone();
            async move {
                let mut server = TcpStream::connect(target).await?;
                let ((requests, to_client), (responses, to_server)) =
                    (client.split(), server.split());
                tokio::select! {
                    result = forward_bytes(requests, to_server, &counter, ns_per_byte) => result,
                    result = forward_bytes(responses, to_client, &counter, ns_per_byte) => result,
                }
            }
        });
        Self { server, target, byte_count }
    }

    fn open_store(&self, url: &str) -> ReservationStore {
        open_store(&url.replace(&self.target.to_string(), &self.server.address.to_string()))
    }

    fn take_byte_count(&self) -> usize {
        self.byte_count.swap(0, Ordering::Relaxed)
    }
}

async fn forward_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    counter: &AtomicUsize,
    ns_per_byte: u64,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 8192];
    while let len @ 1.. = reader.read(&mut buffer).await? {
        counter.fetch_add(len, Ordering::Relaxed);
        writer.write_all(&buffer[..len]).await?;
        tokio::time::sleep(Duration::from_nanos(ns_per_byte * len as u64)).await;
    }
    Ok(())
}

/// Every 1,000th key has `ceiling`, whose length varies as in a real record.
fn format_record(ceiling: u64) -> String {
    let format_key = |index: usize| {
        let ceiling = if index.is_multiple_of(1000) { ceiling } else { 0 };
        format!(
            "{:016x} {ceiling} product-line-{index:012}\n",
            index.wrapping_mul(0x9e37_79b9_7f4a_7c15)
        )
    };
    (0..KEY_COUNT).map(format_key).collect()
}

async fn assert_record(store: &ReservationStore, expected: &Versioned) {
    assert!(store.read(RECORD).await.unwrap().as_ref() == Some(expected), "the record differs");
}

/// Returns the written record.
async fn check_slow_transfers(link: &Link, url: &str) -> Versioned {
    let (text, writer, reader) = (format_record(1), link.open_store(url), link.open_store(url));
    let write = write_record(&writer, &text, None);
    let record = writer.limit_duration(RECORD, Duration::from_secs(2), write).await.unwrap();
    link.take_byte_count();
    // Each of these checks the server by its record.
    reader.check_conditions().await.unwrap();
    assert_eq!(reader.find_unauthentic_object(RECORD).await, Ok(None));
    write_object(&reader, HEAD, "first", None).await;
    assert!(link.take_byte_count() < text.len() / 4, "a check has transferred the keys");
    assert_record(&reader, &record).await;
    record
}

#[tokio::test(flavor = "multi_thread")]
async fn database_transfers_a_record_for_as_long_as_that_advances() {
    let server = PostgresServer::start();
    let (link, url) = (Link::start(server.address, SLOW_NS_PER_BYTE), server.create_store("store"));
    let record = check_slow_transfers(&link, &url).await;

    // A transfer that is given up costs only its own connection.
    let store = link.open_store(&url);
    store.read(HEAD).await.unwrap();
    store.find_unauthentic_object(RECORD).await.unwrap();
    let connection_count = link.server.get_connection_count();
    let write = store.write(RECORD, format_record(2).into(), Some(&record.version));
    tokio::time::timeout(Duration::from_millis(500), write).await.unwrap_err();
    store.read(HEAD).await.unwrap();
    assert_eq!(link.server.get_connection_count(), connection_count);
    store.find_unauthentic_object(RECORD).await.unwrap();
    assert_eq!(link.server.get_connection_count(), connection_count + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn bucket_transfers_a_record_for_as_long_as_that_advances() {
    let server = S3Server::start();
    let link = Link::start(server.address, SLOW_NS_PER_BYTE);
    check_slow_transfers(&link, &server.get_store_url("store")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn database_transfers_only_the_changes_of_a_record() {
    let server = PostgresServer::start();
    let (url, link) = (server.create_store("store"), Link::start(server.address, 0));
    let (writer, reader) = (link.open_store(&url), link.open_store(&url));
    let mut record = write_record(&writer, &format_record(1), None).await;
    assert_record(&reader, &record).await;
    link.take_byte_count();
    for write_count in 1..4 {
        let stale = record.clone();
        for index in 0..write_count {
            let text = format_record(10u64.pow(3 * write_count + index));
            record = write_record(&writer, &text, Some(&record)).await;
        }
        let outcome = reader.write(RECORD, format_record(2).into(), Some(&stale.version)).await;
        assert_eq!(outcome, Ok(leafsign_store::WriteOutcome::Conflict));
        assert_record(&reader, &record).await;
        assert_record(&open_store(&url), &record).await;
        let byte_count = link.take_byte_count();
        assert!(byte_count < record.bytes.len() / 10, "{byte_count} bytes were transferred");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn patches_change_no_result_after_damage_or_a_whole_write() {
    let server = PostgresServer::start();
    let url = server.create_store("store");
    let pooler = PgBouncer::start(&server);
    let url = pooler.redirect_url(&server, &url);
    let (writer, reader) = (open_store(&url), open_store(&url));
    let mut record = write_record(&writer, &format_record(1), None).await;
    let damage_row = |name: &str, offset: &str| {
        let statement = format!(
            "UPDATE leafsign_objects SET bytes = set_byte(bytes, {offset}, get_byte(bytes, {offset}) # 1) \
             WHERE name = '{name}' RETURNING name"
        );
        assert!(server.run_sql("store", &[&statement]).contains(name));
    };
    for step in 0..4 {
        assert_record(&reader, &record).await;
        if step == 0 {
            damage_row("record", "100000");
        }
        // A client without a cached copy writes as release 0.5.0 does.
        let store = if step == 1 { open_store(&url) } else { writer.clone() };
        record = write_record(&store, &format_record(10 + step), Some(&record)).await;
        assert_record(&writer, &record).await;
        record = write_record(&writer, &format_record(20 + step), Some(&record)).await;
        match step {
            2 => damage_row("record-patches", "length(bytes) - 8"),
            3 => {
                _ = server
                    .run_sql("store", &["DELETE FROM leafsign_objects WHERE name != 'record'"])
            }
            _ => {}
        }
        assert_record(&open_store(&url), &record).await;
    }
    assert_record(&reader, &record).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_copy_is_compared_with_the_servers_digest() {
    let server = PostgresServer::start();
    let link = Link::start(server.address, 0);
    let (urls, text) =
        (["intact", "damaged"].map(|it| server.create_store(it)), "x".repeat(20_000));
    let [intact, damaged] = urls.map(|url| link.open_store(&url));
    let record = write_record(&intact, &text, None).await;
    let previous = write_record(&damaged, &text, None).await;
    server.run_sql("damaged", &["UPDATE leafsign_objects SET bytes = 'damage'"]);
    tokio::time::sleep(Duration::from_secs(5)).await;
    link.take_byte_count();
    assert_record(&intact, &record).await;
    assert!(link.take_byte_count() < text.len() / 2);
    assert_record(&damaged, &Versioned { bytes: "damage".into(), ..previous }).await;
}
