//! The backup's copy of a replica's index.

use leafsign_protocol::decode;

use super::*;
use crate::storage::{BindingRecord, HistoryRequest, IndexListing};

const RUN_NAME: &str = "archive-index-00000000-00000016";
/// Shorter than a frame, so that frames cross the parts.
const PART_LEN: u64 = 100;

fn create_archive(disk: &MemoryFileSystem) -> Archive {
    let options = StorageOptions { archive_segment_len: SEGMENT_LEN, ..Default::default() };
    let mut archive = Archive::open(Arc::new(disk.clone()), &options, 0).unwrap();
    while archive.len() < 5 * SEGMENT_LEN {
        let binding = BindingRecord {
            team_id: 1,
            key_id: 2,
            leaf_index: archive.len(),
            wall_time_ms: 0,
            message_digest: [0; 32],
            request_id: archive.len().to_string().into(),
            attribution: None,
        };
        archive.append_binding(&binding).unwrap();
    }
    archive.wait_for_indexes().unwrap();
    archive
}

fn copy_index(archive: &Archive) -> Backup {
    let backup = Backup { segment_len: PART_LEN, ..open_backup(&MemoryFileSystem::new()).unwrap() };
    let (mut copy, listing) = write_index_parts(&backup, archive);
    backup.commit_index_copy(&mut copy, listing).unwrap();
    backup
}

fn write_index_parts(backup: &Backup, archive: &Archive) -> (IndexCopy, IndexListing) {
    let read_history = |request| archive.create_reader().read_history(&request).unwrap();
    let (mark, end) = (Mark::default(), archive.len());
    let listing: IndexListing =
        decode(&read_history(HistoryRequest::Listing { mark, end, suspect_id: None })).unwrap();
    let mut copy = backup.open_index_copy().unwrap();
    for part in backup.list_missing_parts(&copy, &listing) {
        let bytes = read_history(HistoryRequest::IndexBytes(vec![part.clone()]));
        backup.write_index_part(&mut copy, part, bytes).unwrap();
    }
    (copy, listing)
}

/// A bucket whose policy lacks `s3:DeleteObject`.
struct StoreWithoutRemoval(DirectoryStore);

impl BackupStore for StoreWithoutRemoval {
    fn list_objects(&self, start: &str) -> Result<Vec<String>, StorageError> {
        self.0.list_objects(start)
    }

    fn read_object(
        &self,
        name: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        self.0.read_object(name, range)
    }

    fn write_object(&self, name: &str, bytes: Vec<u8>) -> Result<(), StorageError> {
        self.0.write_object(name, bytes)
    }

    fn remove_object(&self, name: &str) -> Result<(), StorageError> {
        Err(StorageError::InvalidArgument(format!("the policy denies the removal of {name}")))
    }
}

#[test]
fn reports_a_lost_list_in_a_store_that_removes_nothing() {
    let (archive, disk) = (create_archive(&MemoryFileSystem::new()), MemoryFileSystem::new());
    let store = Arc::new(StoreWithoutRemoval(DirectoryStore(Arc::new(disk.clone()))));
    let backup = Backup { segment_len: PART_LEN, store, ..open_backup(&disk).unwrap() };
    for _ in 0..2 {
        let (mut copy, listing) = write_index_parts(&backup, &archive);
        backup.commit_index_copy(&mut copy, listing).unwrap();
    }
    disk.remove_file("access-list").unwrap();
    assert_eq!(Vec::from_iter(backup.list_damaged_index_parts().unwrap()), ["access-list"]);
}

#[test]
fn reports_a_lost_list_but_no_unfinished_first_copy() {
    let archive = create_archive(&MemoryFileSystem::new());
    let backup = Backup { segment_len: PART_LEN, ..open_backup(&MemoryFileSystem::new()).unwrap() };
    let list_damage = || Vec::from_iter(backup.list_damaged_index_parts().unwrap());
    assert_eq!(list_damage(), [""; 0]);
    write_index_parts(&backup, &archive);
    assert_eq!(list_damage(), [""; 0]);
    // Each pass is another process, which finishes the copy or writes its list again.
    for damaged_bytes in [None, Some(vec![0; 100]), None] {
        let (mut copy, listing) = write_index_parts(&backup, &archive);
        backup.commit_index_copy(&mut copy, listing).unwrap();
        assert_eq!(list_damage(), [""; 0]);
        match damaged_bytes {
            Some(bytes) => backup.store.write_object("access-list", bytes).unwrap(),
            None => backup.store.remove_object("access-list").unwrap(),
        }
        assert_eq!(list_damage(), ["access-list"]);
    }
}

#[test]
fn reports_an_index_file_that_was_damaged_before_its_copy() {
    let disk = MemoryFileSystem::new();
    let archive = create_archive(&disk);
    assert!(copy_index(&archive).list_damaged_index_parts().unwrap().is_empty());
    let len = disk.open_file(RUN_NAME).unwrap().unwrap().get_len().unwrap();
    // These cover the file's header, the first frame's header, and the footer.
    for position in (0..48).chain((48..len).step_by(509)).chain([len - 1]) {
        assert!(disk.flip_bit(RUN_NAME, 8 * position));
        let names = Vec::from_iter(copy_index(&archive).list_damaged_index_parts().unwrap());
        assert!(matches!(&names[..], [name] if name.ends_with("-*")), "{position}: {names:?}");
        assert!(disk.flip_bit(RUN_NAME, 8 * position));
    }
}

#[test]
fn running_backup_notices_each_missing_object_of_its_index() {
    let archive = create_archive(&MemoryFileSystem::new());
    let backup = copy_index(&archive);
    let names = backup.store.list_objects("").unwrap();
    for name in [names.iter().min().unwrap(), "access-list"] {
        let mut copy = backup.open_index_copy().unwrap();
        assert!(copy.find_indexed_len().is_some());
        let bytes = backup.store.read_object(name, None).unwrap().unwrap();
        backup.store.remove_object(name).unwrap();
        names.iter().for_each(|_| backup.check_next_index_object(&mut copy).unwrap());
        assert_eq!(copy.find_indexed_len(), None, "{name}");
        backup.store.write_object(name, bytes).unwrap();
    }
}
