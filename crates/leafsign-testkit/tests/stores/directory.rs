//! The directory store.

use std::io::Write;
use std::path::Path;

use leafsign_store::{ObjectName, StoreUrl};

use crate::{
    HEAD, assert_conflict, assert_read_error, contract, open_store, write_object, write_record,
};

pub fn format_url(directory: &Path) -> String {
    StoreUrl::from_directory(directory).unwrap().to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn meets_the_contract() {
    let directory = tempfile::tempdir().unwrap();
    let format_child_url = |name| format_url(&directory.path().join("new parent").join(name));
    contract::check_compare_and_swap(&format_child_url("swap")).await;
    contract::check_concurrent_writers(&format_child_url("writers"), 200).await;
    contract::check_concurrent_probes(&format_child_url("probes")).await;
}

#[tokio::test]
async fn emptied_store_has_no_record_and_refuses_its_old_version() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&format_url(directory.path()));
    let record = write_record(&store, "first", None).await;
    std::fs::remove_dir_all(directory.path()).unwrap();
    assert_eq!(store.read(ObjectName::Record).await, Ok(None));
    assert_conflict(&store, ObjectName::Record, Some(&record)).await;
    assert!(!directory.path().exists());
    write_record(&store, "first", None).await;
    assert_conflict(&store, ObjectName::Record, Some(&record)).await;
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

#[tokio::test]
async fn head_file_stays_small_and_a_new_process_reads_its_last_write() {
    let directory = tempfile::tempdir().unwrap();
    let url = format_url(directory.path());
    let (store, mut head) = (open_store(&url), None);
    for index in 0..100 {
        head = Some(write_object(&store, HEAD, &format!("{index:10000}"), head.as_ref()).await);
        assert_eq!(open_store(&url).read(HEAD).await, Ok(head.clone()));
    }
    assert!(directory.path().join("head-1").metadata().unwrap().len() < 300_000);
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}

#[tokio::test]
async fn head_ignores_a_torn_write_and_reports_other_damage() {
    let directory = tempfile::tempdir().unwrap();
    let (url, path) = (format_url(directory.path()), directory.path().join("head-1"));
    let store = open_store(&url);
    let first = write_object(&store, HEAD, "first", None).await;
    let first_contents = std::fs::read_to_string(&path).unwrap();
    let mut file = std::fs::File::options().append(true).open(&path).unwrap();
    write!(file, "\n{} 00\0\0", first.version).unwrap();
    let second = write_object(&store, HEAD, "second", Some(&first)).await;
    let third = write_object(&store, HEAD, "third", Some(&second)).await;
    assert_eq!(open_store(&url).read(HEAD).await, Ok(Some(third.clone())));

    let contents = std::fs::read_to_string(&path).unwrap();
    for text in ["first", "second"] {
        std::fs::write(&path, contents.replace(&hex::encode(text), "00")).unwrap();
        assert_read_error(&open_store(&url), "head-1 is damaged").await;
    }

    // The cached entry must not hide a restore of the file.
    std::fs::write(&path, first_contents).unwrap();
    assert_conflict(&store, HEAD, Some(&third)).await;
    assert_eq!(store.read(HEAD).await, Ok(Some(first)));
}

#[tokio::test]
async fn cached_copy_does_not_hide_damage_to_the_record() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("record");
    let damage_record = || {
        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::write(&path, text.replace("intact", "damage")).unwrap();
    };
    contract::check_damaged_record(&format_url(directory.path()), damage_record).await;
}
