//! What every backend must do. Each `open_store` stands for another process.

use futures_util::future::join_all;
use leafsign_store::{ObjectName, WriteOutcome};

use crate::{assert_conflict, open_store, write_record};

const WRITER_COUNT: usize = 5;

pub async fn check_compare_and_swap(url: &str) {
    let (writer, reader) = (open_store(url), open_store(url));
    assert_eq!(reader.read(ObjectName::Record).await, Ok(None));
    assert_eq!(reader.read_prefix(8).await, Ok(None));
    let first = write_record(&writer, "", None).await;
    assert_eq!(reader.read(ObjectName::Record).await, Ok(Some(first.clone())));
    assert_conflict(&reader, None).await;

    let second = write_record(&writer, &"x".repeat(100_000), Some(&first)).await;
    assert_conflict(&reader, Some(&first)).await;
    assert_eq!(reader.read(ObjectName::Record).await, Ok(Some(second.clone())));

    assert_eq!(reader.read_prefix(8).await, Ok(Some("xxxxxxxx".into())));

    // The writer's cached copy must not hide another process's write.
    let third = write_record(&reader, "third", Some(&second)).await;
    assert_eq!(writer.read(ObjectName::Record).await, Ok(Some(third)));
    assert_eq!(writer.read_prefix(8).await, Ok(Some("third".into())));
}

/// Writers append their index to the record, so a lost update shows as a missing byte.
pub async fn check_concurrent_writers(url: &str, write_count: usize) {
    let spawn_writer = |index: u8| {
        let store = open_store(url);
        tokio::spawn(async move {
            let mut written_count = 0;
            while written_count < write_count {
                let record = store.read(ObjectName::Record).await.unwrap();
                let mut bytes = record.as_ref().map_or(Vec::new(), |record| record.bytes.to_vec());
                bytes.push(index);
                let expected = record.as_ref().map(|record| &*record.version);
                let outcome =
                    store.write(ObjectName::Record, bytes.into(), expected).await.unwrap();
                written_count += usize::from(outcome != WriteOutcome::Conflict);
            }
        })
    };
    for result in join_all((0..WRITER_COUNT as u8).map(spawn_writer)).await {
        result.unwrap();
    }
    let record = open_store(url).read(ObjectName::Record).await.unwrap().unwrap();
    assert_eq!(record.bytes.len(), WRITER_COUNT * write_count);
}

pub async fn check_concurrent_probes(url: &str) {
    let stores: Vec<_> = (0..WRITER_COUNT).map(|_| open_store(url)).collect();
    for _ in 0..3 {
        let results = join_all(stores.iter().map(|store| store.check_conditions())).await;
        assert_eq!(results, vec![Ok(()); WRITER_COUNT]);
    }
    assert_eq!(stores[0].read(ObjectName::Record).await, Ok(None));
}
