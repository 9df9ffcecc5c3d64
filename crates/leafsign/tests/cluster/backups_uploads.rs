//! Backups to a bucket whose uploads are slow or stall.

use std::sync::mpsc;
use std::time::Duration;

use leafsign_client::BatchRequest;
use leafsign_protocol::Attributes;
use leafsign_testkit::cluster::{WAIT_TIMEOUT, wait_until};
use leafsign_testkit::mock_server::{ANY_LOOPBACK_PORT, MockServer};
use leafsign_testkit::s3::{BUCKET, FaultProxy, S3Server, StoreFault};

use crate::signing_fixture::{Fixture, create_builder};

/// Longer than a replica keeps an export that is not read.
const UPLOAD_DELAY: Duration = Duration::from_secs(25);

#[test]
fn finishes_although_an_upload_outlasts_the_timeout_of_an_export() {
    // The download pauses one segment of 32 MiB ahead of the upload.
    let (fixture, server) = (start_with_archive(70), S3Server::start());
    let proxy = FaultProxy::start(&server);
    let backup = fixture.cluster.spawn_command([
        "cluster",
        "backup",
        "--output",
        &proxy.get_store_url("backup"),
    ]);
    let wait_for_request = |count| {
        wait_until("a request arrives", || {
            (proxy.get_counters().request_count >= count).then_some(())
        })
    };
    // The first request is a list, and the second one the first upload, which is retried meanwhile.
    wait_for_request(1);
    proxy.set_fault(StoreFault::Slow(UPLOAD_DELAY));
    wait_for_request(2);
    std::thread::sleep(UPLOAD_DELAY);
    proxy.set_fault(StoreFault::None);
    assert!(backup.wait_for_exit().success());
    assert!(!backup.read_log().contains("cannot read Archive"), "the backup started again");
}

#[test]
fn finishes_although_a_repair_outlasts_the_timeout_of_an_export() {
    let (fixture, server) = (start_with_archive(1), S3Server::start());
    let proxy = FaultProxy::start(&server);
    let (url, bucket_url) =
        (proxy.get_store_url("backup"), format!("http://{}/{BUCKET}", proxy.address));
    fixture.run_shell(&format!(
        "leafsign cluster backup --output '{url}'
         name=$(curl -sf '{bucket_url}?list-type=2' | grep -o 'backup/archive-[^<]*')
         curl -sf -X DELETE {bucket_url}/$name"
    ));
    grow_archive(&fixture, 1);
    let first_count = proxy.get_counters().request_count;
    let wait_for_request = |count| {
        wait_until("a request arrives", || {
            (proxy.get_counters().request_count >= first_count + count).then_some(())
        })
    };
    proxy.set_fault(StoreFault::Slow(Duration::from_secs(1)));
    let backup = fixture.cluster.spawn_command(["cluster", "backup", "--output", &url]);
    // The repair's upload follows a list, a read of the manifest, and the scrub of three objects.
    wait_for_request(5);
    proxy.set_fault(StoreFault::Slow(UPLOAD_DELAY));
    wait_for_request(6);
    std::thread::sleep(UPLOAD_DELAY);
    proxy.set_fault(StoreFault::None);
    assert!(backup.wait_for_exit().success());
    let log = backup.read_log();
    assert!(log.contains("repaired it") && !log.contains("cannot read Archive"), "{log}");
}

#[test]
fn retries_a_stalled_upload_like_any_stalled_request() {
    let (fixture, server) = (start_with_archive(8), S3Server::start());
    let (upload_sender, uploads) = mpsc::channel();
    let mock = MockServer::serve_http(ANY_LOOPBACK_PORT, move |request| {
        let upload_sender = upload_sender.clone();
        async move {
            if request.method() == http::Method::PUT {
                upload_sender.send(())?;
                std::future::pending::<()>().await;
            }
            Ok(http::Response::new("<ListBucketResult/>".into()))
        }
    });
    let proxy = FaultProxy::start(&server);
    let url = proxy
        .get_store_url("backup")
        .replace(&proxy.address.to_string(), &mock.address.to_string());
    let _backup = fixture.cluster.spawn_command(["cluster", "backup", "--output", &url]);
    uploads.recv_timeout(WAIT_TIMEOUT).expect("the upload starts");
    assert!(
        uploads.recv_timeout(Duration::from_secs(20)).is_ok(),
        "the stalled upload is not retried within 20 s"
    );
}

#[test]
fn records_a_backup_whose_checkpoint_has_left_the_log_in_memory() {
    let builder = create_builder()
        .ledger_toml("log_retention_len = 1048576\ntiming.checkpoint_interval_ms = 500");
    let (fixture, server) = (Fixture::start_with(builder, "h10w2/h15w2"), S3Server::start());
    let proxy = FaultProxy::start(&server);
    proxy.set_fault(StoreFault::Slow(Duration::from_secs(1)));
    let url = proxy.get_store_url("backup");
    let backup = fixture.cluster.spawn_command(["cluster", "backup", "--output", &url]);
    // The second request is an upload, so the command has its checkpoint.
    wait_until("an upload starts", || (proxy.get_counters().request_count >= 2).then_some(()));
    backup.pause();
    grow_archive(&fixture, 6);
    // Only a checkpoint lets a replica compact its log.
    fixture.cluster.ledgers.iter().for_each(|ledger| ledger.wait_for_checkpoint());
    proxy.set_fault(StoreFault::None);
    backup.resume();
    assert!(backup.wait_for_exit().success());
    assert_eq!(fixture.run_json("key status key")["backed_up"], true, "{}", backup.read_log());
}

fn start_with_archive(batch_count: usize) -> Fixture {
    let fixture = Fixture::start("h10w2/h15w2");
    grow_archive(&fixture, batch_count);
    fixture
}

/// Each batch adds more than 1 MiB of annotations.
pub fn grow_archive(fixture: &Fixture, batch_count: usize) {
    for batch_index in 0..batch_count {
        let create_request = |index| BatchRequest {
            request_id: None,
            message: format!("{batch_index}-{index}").into(),
        };
        let requests = Vec::from_iter((0..512).map(create_request));
        // The archive stores equal annotations only once.
        let create_annotations = |index: usize| -> Attributes {
            (0..8)
                .map(|name| (name.to_string(), format!("{batch_index:x<128}{index:x>128}")))
                .collect()
        };
        let annotations = Vec::from_iter((0..512).map(create_annotations));
        let results = fixture.client.sign_annotated_batch("key", &requests, &annotations);
        let results = fixture.runtime.block_on(results).unwrap();
        assert!(results.iter().all(Result::is_ok));
    }
}
