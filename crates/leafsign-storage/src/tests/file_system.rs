use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;

use super::*;
use crate::OsFileSystem;

fn check_file_operations(disk: &dyn FileSystem) {
    assert!(disk.open_file("b").unwrap().is_none());
    let file = disk.create_file("b").unwrap();
    file.write_at(2, b"xyz").unwrap();
    file.set_len(4).unwrap();
    assert_eq!(file.read_all().unwrap(), b"\0\0xy");
    assert!(file.read_range(2, 3).is_err());
    replace_file(disk, "a", b"replaced");
    assert_eq!(disk.list_files().unwrap(), ["a", "b"]);
    disk.rename_file("b", "a").unwrap();
    assert_eq!(read_file(disk, "a"), b"\0\0xy");
    assert!(disk.rename_file("b", "a").is_err());
    disk.remove_file("a").unwrap();
    disk.remove_file("a").unwrap();
    disk.sync_directory().unwrap();
    assert!(disk.list_files().unwrap().is_empty());
    assert_eq!(file.get_len().unwrap(), 4);
}

#[test]
fn memory_and_os_file_systems_behave_alike() {
    check_file_operations(&MemoryFileSystem::new());
    let directory = tempfile::tempdir().unwrap();
    check_file_operations(&OsFileSystem::open(directory.path()).unwrap());
}

#[test]
fn creates_private_directory_and_files() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("nested/data");
    OsFileSystem::open(&path).unwrap().create_file("file").unwrap();
    let get_mode = |path: &std::path::Path| path.metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!((get_mode(&path), get_mode(&path.join("file"))), (0o700, 0o600));
}

#[test]
fn locks_directory_until_dropped() {
    let directory = tempfile::tempdir().unwrap();
    let first = OsFileSystem::open(directory.path()).unwrap();
    let error = OsFileSystem::open(directory.path()).err().unwrap();
    assert!(error.to_string().contains("another process is using this directory"), "{error}");
    drop(first);
    OsFileSystem::open(directory.path()).unwrap();
}

#[test]
fn power_loss_keeps_drops_or_tears_only_unsynced_state() {
    let disk = MemoryFileSystem::new();
    let file = disk.create_file("synced").unwrap();
    file.write_at(0, b"ab").unwrap();
    file.sync().unwrap();
    disk.sync_directory().unwrap();
    file.write_at(2, b"cd").unwrap();
    disk.create_file("unsynced").unwrap();
    let (mut contents, mut file_counts) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..300 {
        let copy = disk.deep_copy();
        copy.lose_power(seed);
        contents.insert(String::from_utf8(read_file(&copy, "synced")).unwrap());
        file_counts.insert(copy.list_files().unwrap().len());
    }
    assert_eq!(Vec::from_iter(contents), ["ab", "ab\0d", "abc", "abcd"]);
    assert_eq!(Vec::from_iter(file_counts), [1, 2]);
    assert_eq!(file.read_all().unwrap(), b"abcd", "a copy changed the original");
    disk.lose_power(0);
    assert!(file.write_at(0, b"x").is_err(), "a handle survived the power loss");
}

#[test]
fn later_sync_does_not_save_writes_of_failed_sync() {
    let disk = MemoryFileSystem::new();
    let file = disk.create_file("file").unwrap();
    disk.sync_directory().unwrap();
    file.write_at(0, b"ab").unwrap();
    disk.set_sync_failure(true);
    assert!(file.sync().is_err());
    disk.set_sync_failure(false);
    file.sync().unwrap();
    assert_eq!(read_file(&disk, "file"), b"ab");
    disk.lose_power(0);
    assert_eq!(read_file(&disk, "file"), b"");
}

#[test]
fn full_disk_cuts_write_short() {
    let disk = MemoryFileSystem::new();
    disk.set_capacity(Some(3));
    assert!(disk.create_file("file").unwrap().write_at(0, b"abcd").is_err());
    assert_eq!(read_file(&disk, "file"), b"abc");
}
