//! Each store that the manual describes keeps its acknowledged writes through a power loss.
//!
//! Each has a control, which loses a write. `scripts/test` runs these tests if it runs as root.

use std::time::Duration;

use leafsign_store::object_store::ObjectStoreExt;
use leafsign_store::{ObjectName, ReservationStore, WriteOutcome, open_bucket};
use leafsign_testkit::loop_disk::LoopDisk;
use leafsign_testkit::postgres::PostgresServer;
use leafsign_testkit::s3::S3Server;
use tokio::sync::watch;

use crate::directory::format_url;
use crate::{HEAD, open_store, write_object};

const MANUAL: &str = include_str!("../../../../docs/operating/stores.md");
const MINIO_MOUNT_OPTIONS: &str = "defaults,dirsync";
/// Of each object, before a cut.
const WRITE_COUNT: u64 = 20;

/// Cuts the power while and after the record and a head count up, and returns how many acknowledged writes
/// were undone. `restart` stops the server, restores the power and starts the server.
async fn count_lost_writes(url: &str, disk: &LoopDisk, restart: impl Fn()) -> u64 {
    let mut lost_count = 0;
    disk.sync_all();
    // A later write's sync commits the whole journal, so only a cut after the last write reliably
    // shows a missing sync. A cut during writes shows a torn one.
    for is_during_writes in [false, true, false, true, false] {
        let mut writers = Vec::new();
        for name in [ObjectName::Record, HEAD] {
            let (sender, mut acknowledged) = watch::channel(0);
            let (store, start_value) = (open_store(url), read_counter(url, name).await);
            let end_value = if is_during_writes { u64::MAX } else { start_value + WRITE_COUNT };
            let task = tokio::spawn(increment_counter(store, name, end_value, sender));
            acknowledged.wait_for(|value| *value >= start_value + WRITE_COUNT).await.unwrap();
            writers.push((name, acknowledged, task));
        }
        disk.cut_power();
        for (_, _, task) in &mut writers {
            tokio::time::timeout(Duration::from_secs(60), task).await.unwrap().unwrap();
        }
        restart();
        for (name, acknowledged, _) in writers {
            let value = *acknowledged.borrow();
            lost_count += value.saturating_sub(read_counter(url, name).await);
        }
    }
    lost_count
}

/// Stops at `end_value`, or at the first failure.
async fn increment_counter(
    store: ReservationStore,
    name: ObjectName,
    end_value: u64,
    acknowledged: watch::Sender<u64>,
) {
    let object = store.read(name).await.unwrap();
    let mut value = object.as_ref().map_or(0, |object| parse_counter(&object.bytes));
    let mut expected_version = object.map(|object| object.version);
    // The length makes a directory store replace a head's file every few writes.
    while value < end_value
        && let Ok(WriteOutcome::Written { version }) = store
            .write(name, format!("{:10000}", value + 1).into(), expected_version.as_deref())
            .await
    {
        (value, expected_version) = (value + 1, Some(version));
        acknowledged.send_replace(value);
    }
}

async fn read_counter(url: &str, name: ObjectName) -> u64 {
    open_store(url).read(name).await.unwrap().map_or(0, |object| parse_counter(&object.bytes))
}

fn parse_counter(bytes: &[u8]) -> u64 {
    str::from_utf8(bytes).unwrap().trim().parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root, for a loop device"]
async fn directory_keeps_its_writes_and_loses_an_unsynced_copy() {
    let disk = LoopDisk::create("defaults");
    let directory = disk.mount_point.join("new/store");
    let url = format_url(&directory);
    assert_eq!(count_lost_writes(&url, &disk, || disk.restore_power()).await, 0);

    // A reader must sync what it returns, since the writer may not have yet.
    let expected = open_store(&url).read(HEAD).await.unwrap();
    for (slot, is_read) in [(2, false), (3, true)] {
        let name = ObjectName::Head(slot);
        std::fs::copy(directory.join("head-1"), directory.join(name.to_string())).unwrap();
        if is_read {
            assert_eq!(open_store(&url).read(name).await.unwrap(), expected);
        }
        disk.cut_power();
        disk.restore_power();
        assert_eq!(
            open_store(&url).read(name).await.unwrap(),
            expected.clone().filter(|_| is_read)
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root, for a loop device"]
async fn postgres_keeps_its_writes_and_loses_one_without_fsync() {
    let disk = LoopDisk::create("defaults");
    let server = PostgresServer::start_in(Some(&disk.mount_point));
    let url = server.create_store("store");

    let restart = || {
        server.kill();
        disk.restore_power();
        server.restart();
    };
    assert_eq!(count_lost_writes(&url, &disk, restart).await, 0);

    let name = ObjectName::Head(2);
    write_object(&open_store(&url), name, "1", None).await;
    server.reload_setting("fsync", "off");
    let update = "UPDATE leafsign_objects SET bytes = '2' WHERE name = 'head-2' RETURNING name";
    assert_eq!(server.run_sql("store", &[update]), "head-2");
    disk.cut_power();
    restart();
    server.reload_setting("fsync", "on");
    assert_eq!(read_counter(&url, name).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root, for a loop device"]
async fn minio_keeps_its_writes_with_dirsync() {
    assert!(MANUAL.contains(&format!("ext4 {MINIO_MOUNT_OPTIONS} ")));
    assert_eq!(count_lost_minio_writes(MINIO_MOUNT_OPTIONS).await, (0, 0));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root, for a loop device"]
async fn minio_without_dirsync_keeps_its_writes_and_loses_one_without_a_barrier() {
    assert_eq!(count_lost_minio_writes("defaults").await, (0, 1));
}

/// Returns how many writes of the store are lost, and how many of one plain PUT.
async fn count_lost_minio_writes(mount_options: &str) -> (u64, u64) {
    let disk = LoopDisk::create(mount_options);
    let server = S3Server::start_in(Some(&disk.mount_point));
    let restart = || {
        server.kill();
        disk.restore_power();
        server.restart();
    };
    let url = server.get_store_url("store");
    let lost_count = count_lost_writes(&url, &disk, restart).await;

    let (client, prefix) = open_bucket(&url).unwrap();
    let value = read_counter(&url, HEAD).await + 1;
    disk.sync_all();
    client.put(&prefix.join(HEAD.to_string()), value.to_string().into()).await.unwrap();
    disk.cut_power();
    restart();
    (lost_count, value - read_counter(&url, HEAD).await)
}
