//! `leafsign-store` on a directory, on real PostgreSQL and S3 servers, and on mocks.

mod addresses;
mod bucket;
mod bucket_access;
mod contract;
mod credential_files;
mod denials;
mod directory;
mod google;
mod identity;
mod libpq;
mod long_records;
mod postgres;
mod power_loss;
mod unsaved_writes;
mod version_1_certificates;

use bytes::Bytes;
use leafsign_store::{ObjectName, ReservationStore, Versioned, WriteOutcome};

const HEAD: ObjectName = ObjectName::Head(1);

fn open_store(url: &str) -> ReservationStore {
    ReservationStore::open(url).unwrap()
}

/// Writes `text` in place of `previous`, and returns the new object.
async fn write_object(
    store: &ReservationStore,
    name: ObjectName,
    text: &str,
    previous: Option<&Versioned>,
) -> Versioned {
    let bytes = Bytes::from(text.to_owned());
    match store.write(name, bytes.clone(), previous.map(|object| &*object.version)).await.unwrap() {
        WriteOutcome::Written { version } => Versioned { bytes, version },
        WriteOutcome::Conflict => panic!("the write of {name} over {previous:?} had a conflict"),
    }
}

async fn write_record(
    store: &ReservationStore,
    text: &str,
    previous: Option<&Versioned>,
) -> Versioned {
    write_object(store, ObjectName::Record, text, previous).await
}

async fn assert_conflict(store: &ReservationStore, name: ObjectName, previous: Option<&Versioned>) {
    let outcome =
        store.write(name, "refused".into(), previous.map(|object| &*object.version)).await;
    assert_eq!(outcome, Ok(WriteOutcome::Conflict));
}

/// Asserts that a read fails, with `expected` in its message.
async fn assert_read_error(store: &ReservationStore, expected: &str) {
    let message = store.read(HEAD).await.unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
}
