//! `leafsign-store` on a directory and on a real S3 server.

mod bucket;
mod contract;
mod directory;
mod google;

use bytes::Bytes;
use leafsign_store::{ObjectName, ReservationStore, Versioned, WriteOutcome};

fn open_store(url: &str) -> ReservationStore {
    ReservationStore::open(url).unwrap()
}

/// Writes `text` in place of `previous`, and returns the new record.
async fn write_record(
    store: &ReservationStore,
    text: &str,
    previous: Option<&Versioned>,
) -> Versioned {
    let bytes = Bytes::from(text.to_owned());
    match store
        .write(ObjectName::Record, bytes.clone(), previous.map(|record| &*record.version))
        .await
        .unwrap()
    {
        WriteOutcome::Written { version } => Versioned { bytes, version },
        WriteOutcome::Conflict => panic!("the write over {previous:?} had a conflict"),
    }
}

async fn assert_conflict(store: &ReservationStore, previous: Option<&Versioned>) {
    let outcome = store
        .write(ObjectName::Record, "refused".into(), previous.map(|record| &*record.version))
        .await;
    assert_eq!(outcome, Ok(WriteOutcome::Conflict));
}
