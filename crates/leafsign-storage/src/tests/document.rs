use std::collections::BTreeSet;

use proptest::prelude::*;

use super::*;
use crate::{StorageError, read_document, write_document};

#[test]
fn reads_missing_document_as_none() {
    assert_eq!(read_document(&MemoryFileSystem::new(), "state", 1).unwrap(), None);
}

#[test]
fn rejects_other_version() {
    let disk = MemoryFileSystem::new();
    write_document(&disk, "state", 2, b"payload").unwrap();
    let error = read_document(&disk, "state", 1).unwrap_err();
    assert!(matches!(error, StorageError::UnsupportedVersion { found: 2, supported: 1, .. }));
}

#[test]
fn replaces_document_atomically_at_every_crash_point() {
    let mut interrupted_results = BTreeSet::new();
    for (operation_count, seed) in (0..7).flat_map(|count| (0..50).map(move |seed| (count, seed))) {
        let disk = MemoryFileSystem::new();
        write_document(&disk, "state", 1, b"old").unwrap();
        disk.set_operation_limit(Some(operation_count));
        let is_acknowledged = write_document(&disk, "state", 1, b"new").is_ok();
        disk.lose_power(seed);
        let payload = read_document(&disk, "state", 1).unwrap().unwrap();
        if is_acknowledged {
            assert_eq!(payload, b"new");
        } else {
            interrupted_results.insert(payload);
        }
    }
    assert_eq!(interrupted_results, BTreeSet::from([b"new".to_vec(), b"old".to_vec()]));
}

#[test]
fn keeps_payload_that_was_read_after_interrupted_write() {
    for seed in 0..50 {
        let disk = MemoryFileSystem::new();
        write_document(&disk, "state", 1, b"old").unwrap();
        // Creation, write, sync and rename succeed; the directory sync does not.
        disk.set_operation_limit(Some(4));
        assert!(write_document(&disk, "state", 1, b"new").is_err());
        disk.set_operation_limit(None);
        assert_eq!(read_document(&disk, "state", 1).unwrap().unwrap(), b"new");
        disk.lose_power(seed);
        assert_eq!(read_document(&disk, "state", 1).unwrap().unwrap(), b"new");
    }
}

#[test]
fn detects_every_bit_flip_and_truncation() {
    let disk = MemoryFileSystem::new();
    write_document(&disk, "state", 1, b"payload").unwrap();
    let bytes = read_file(&disk, "state");
    for bit_index in 0..bytes.len() * 8 {
        replace_file(&disk, "state", &bytes[..bit_index / 8]);
        assert!(is_corrupt(read_document(&disk, "state", 1)), "length {}", bit_index / 8);
        replace_file(&disk, "state", &bytes);
        disk.flip_bit("state", bit_index as u64);
        assert!(is_corrupt(read_document(&disk, "state", 1)), "bit {bit_index}");
    }
}

proptest! {
    #[test]
    fn rejects_arbitrary_bytes(has_magic: bool, bytes: Vec<u8>) {
        let disk = MemoryFileSystem::new();
        let magic: &[u8] = if has_magic { b"leafsign" } else { b"" };
        replace_file(&disk, "state", &[magic, &bytes].concat());
        prop_assert!(is_corrupt(read_document(&disk, "state", 1)));
    }
}
