//! What every backend must do. Each `open_store` stands for another process.

use std::time::Duration;

use futures_util::future::join_all;
use leafsign_store::{ObjectName, Versioned, WriteOutcome};
use leafsign_testkit::firewall::Firewall;

use crate::{HEAD, assert_conflict, assert_read_error, open_store, write_object};

const WRITER_COUNT: usize = 5;

pub async fn check_compare_and_swap(url: &str) {
    let (writer, reader) = (open_store(url), open_store(url));
    for name in [ObjectName::Record, HEAD, ObjectName::Head(10)] {
        assert_eq!(reader.read(name).await, Ok(None));
        let first = write_object(&writer, name, "", None).await;
        assert_eq!(reader.read(name).await, Ok(Some(first.clone())));
        assert_conflict(&reader, name, None).await;

        let second = write_object(&writer, name, &"x".repeat(200_000), Some(&first)).await;
        assert_conflict(&reader, name, Some(&first)).await;
        assert_eq!(reader.read(name).await, Ok(Some(second.clone())));

        // The writer's cached copy must not hide another process's write.
        let third = write_object(&reader, name, "third", Some(&second)).await;
        assert_eq!(writer.read(name).await, Ok(Some(third.clone())));

        // A write that expects a version creates nothing.
        assert_conflict(&writer, ObjectName::Head(2), Some(&third)).await;
        assert_eq!(reader.read(ObjectName::Head(2)).await, Ok(None));
    }
}

/// One call that is dropped, or that times out, must discard every connection.
pub async fn check_dropped_connections(firewall: &Firewall, url: &str) {
    let store = open_store(&firewall.redirect_url(url));
    let head = write_object(&store, HEAD, "first", None).await;
    let read_concurrently = async || {
        let names = [HEAD, ObjectName::Record].repeat(5);
        let results = join_all(names.iter().map(|name| store.read(*name))).await;
        assert_eq!(results, vec![[Ok(Some(head.clone())), Ok(None)]; 5].concat());
    };
    read_concurrently().await;
    firewall.drop_connections();
    assert_read_error(&store, "timed out").await;
    read_concurrently().await;
    firewall.drop_connections();
    let write = store.write(HEAD, "lost".into(), Some(&head.version));
    tokio::time::timeout(Duration::from_millis(100), write).await.unwrap_err();
    read_concurrently().await;
}

pub async fn check_concurrent_writers(url: &str, write_count: usize) {
    for name in [ObjectName::Record, HEAD] {
        append_concurrently(url, name, write_count).await;
    }
}

/// Writers append their index to the object, so a lost update shows as a missing byte.
async fn append_concurrently(url: &str, name: ObjectName, write_count: usize) {
    let spawn_writer = |index: u8| {
        let store = open_store(url);
        tokio::spawn(async move {
            let mut written_count = 0;
            while written_count < write_count {
                let object = store.read(name).await.unwrap();
                let mut bytes = object.as_ref().map_or(Vec::new(), |object| object.bytes.to_vec());
                bytes.push(index);
                let expected = object.as_ref().map(|object| &*object.version);
                let outcome = store.write(name, bytes.into(), expected).await.unwrap();
                written_count += usize::from(outcome != WriteOutcome::Conflict);
            }
        })
    };
    for result in join_all((0..WRITER_COUNT as u8).map(spawn_writer)).await {
        result.unwrap();
    }
    let object = open_store(url).read(name).await.unwrap().unwrap();
    assert_eq!(object.bytes.len(), WRITER_COUNT * write_count);
}

pub async fn check_concurrent_probes(url: &str) {
    let stores: Vec<_> = (0..WRITER_COUNT).map(|_| open_store(url)).collect();
    for _ in 0..3 {
        let results = join_all(stores.iter().map(|store| store.check_conditions())).await;
        assert_eq!(results, vec![Ok(()); WRITER_COUNT]);
    }
    assert_eq!(stores[0].read(ObjectName::Record).await, Ok(None));
}

/// `damage_record` must replace the record's bytes by "damage", and keep its version.
pub async fn check_damaged_record(url: &str, damage_record: impl FnOnce()) {
    let store = open_store(url);
    let record = write_object(&store, ObjectName::Record, "intact", None).await;
    assert_eq!(store.read(ObjectName::Record).await, Ok(Some(record.clone())));
    damage_record();
    tokio::time::sleep(Duration::from_secs(5)).await;
    let damaged = Versioned { bytes: "damage".into(), ..record };
    assert_eq!(store.read(ObjectName::Record).await, Ok(Some(damaged)));
}
