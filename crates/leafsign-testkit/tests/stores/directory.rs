//! The directory store.

use std::path::Path;

use leafsign_store::{ObjectName, StoreUrl};

use crate::{assert_conflict, contract, open_store, write_record};

fn format_url(directory: &Path) -> String {
    StoreUrl::from_directory(directory).unwrap().to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn meets_the_contract() {
    let directory = tempfile::tempdir().unwrap();
    let format_child_url = |name| format_url(&directory.path().join("new parent").join(name));
    contract::check_compare_and_swap(&format_child_url("swap")).await;
    contract::check_concurrent_writers(&format_child_url("writers"), 100).await;
    contract::check_concurrent_probes(&format_child_url("probes")).await;
}

#[tokio::test]
async fn emptied_store_has_no_record_and_refuses_its_old_version() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&format_url(directory.path()));
    let record = write_record(&store, "first", None).await;
    std::fs::remove_dir_all(directory.path()).unwrap();
    assert_eq!(store.read(ObjectName::Record).await, Ok(None));
    assert_conflict(&store, Some(&record)).await;
    assert!(!directory.path().exists());
    write_record(&store, "first", None).await;
    assert_conflict(&store, Some(&record)).await;
}

#[tokio::test]
async fn paused_writer_neither_blocks_nor_overwrites_a_later_write() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&format_url(directory.path()));
    let first = write_record(&store, "first", None).await;
    // These are the files of a writer that stopped between its comparison and its rename.
    let [record_path, staged_path, pending_path] =
        ["record", "record.0.staged", "record.0.pending"].map(|name| directory.path().join(name));
    std::fs::copy(&record_path, &staged_path).unwrap();
    std::fs::hard_link(&staged_path, &pending_path).unwrap();

    let second = write_record(&store, "second", Some(&first)).await;
    assert!(std::fs::rename(&pending_path, &record_path).is_err());
    assert_eq!(store.read(ObjectName::Record).await, Ok(Some(second)));
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}

#[tokio::test]
async fn damaged_file_is_an_error_and_not_a_missing_record() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&format_url(directory.path()));
    for contents in [String::new(), format!("leafsign-store 2 {:032}\n", 0)] {
        std::fs::write(directory.path().join("record"), contents).unwrap();
        let error = store.read(ObjectName::Record).await.unwrap_err();
        assert!(error.to_string().contains("record has no header"), "{error}");
        assert_eq!(store.write(ObjectName::Record, "new".into(), None).await, Err(error));
    }
}
