//! A repair from another directory takes only missing records, and only those of this history.

use super::damage::scrub_once;
use super::placeholders::{copy_archive, insert_placeholders};
use super::*;
use crate::{RecordSource, SourceRepair};

const SHARED_COUNT: u64 = 150;

/// Returns an archive whose bindings after the shared ones have the same requests as in any other history,
/// and the length of the shared ones.
fn create_history(leaf_offset: u64) -> (MemoryFileSystem, Archive, u64) {
    let disk = MemoryFileSystem::new();
    let mut archive = open_archive(&disk, 0).unwrap();
    archive.set_history_hash(Some(*b"base"));
    let shared_len = fill_archive(&mut archive, 0..SHARED_COUNT);
    archive.set_history_hash(Some([leaf_offset as u8; 4]));
    for number in SHARED_COUNT..2 * SHARED_COUNT {
        archive.append_binding(&create_binding(number, number + leaf_offset)).unwrap();
    }
    fill_archive(&mut archive, 0..0);
    (disk, archive, shared_len)
}

fn damage_byte(disk: &MemoryFileSystem, offset: u64) {
    let position = SEGMENT_HEADER_LEN + offset % SEGMENT_LEN;
    assert!(disk.flip_bit(&Archive::format_segment_name(offset / SEGMENT_LEN), 8 * position));
}

fn repair_from(archive: &Archive, disk: &MemoryFileSystem, is_same_history: bool) -> SourceRepair {
    let source = RecordSource { file_system: share_disk(disk), len: archive.len() };
    archive.repair_from_source(&source, is_same_history).unwrap()
}

#[test]
fn takes_only_the_shared_records_of_another_history() {
    let ((disk, archive, shared_len), (other_disk, ..)) = (create_history(0), create_history(7));
    let (reader, records) = (archive.create_reader(), read_stream(&archive.create_reader()));
    [500, shared_len + 500].into_iter().for_each(|offset| damage_byte(&disk, offset));
    let damaged_files = read_files(&disk, "archive-0");
    let result = repair_from(&archive, &other_disk, false);
    assert_eq!(result.skipped_len, archive.len() - shared_len);
    assert!(reader.read_raw(0, shared_len, usize::MAX).unwrap() == records[..shared_len as usize]);
    assert!(read_files(&disk, "archive-0")[1..] == damaged_files[1..]);
}

#[test]
fn replaces_placeholders_and_takes_no_damage_or_placeholder_of_the_source() {
    let ((disk, archive, _), (source_disk, source, _)) = (create_history(0), create_history(0));
    let (len, records) = (archive.len(), read_stream(&archive.create_reader()));
    damage_byte(&source_disk, 1000);
    insert_placeholders(&source);
    let (source_disk, _) = copy_archive(&source);
    damage_byte(&source_disk, 3000);
    [500, 5000, 5100, len - 1].into_iter().for_each(|offset| damage_byte(&disk, offset));
    insert_placeholders(&archive);
    scrub_once(&archive.create_reader());
    insert_placeholders(&archive);

    let (disk, archive) = copy_archive(&archive);
    assert_eq!(repair_from(&archive, &source_disk, true).skipped_len, 0);
    assert!(read_stream(&open_archive(&disk, len).unwrap().create_reader()) == records);
}
