//! No write destroys bytes that the archive could not read.

use super::damage::scrub_once;
use super::*;
use crate::encode_document;

const BINDING_COUNT: u64 = 600;
const BLOCK_LEN: u64 = 4096;
const LONG_SEGMENT_LEN: u64 = 8 * BLOCK_LEN;
const LAST_SEGMENT: &str = "archive-00000001";
const RETAINED_PREFIX: &str = "retained-";

fn open_long_archive(disk: &MemoryFileSystem, len: u64) -> Archive {
    let options = StorageOptions { archive_segment_len: LONG_SEGMENT_LEN, ..create_options() };
    let mut archive = Archive::open(share_disk(disk), &options, len).unwrap();
    archive.set_history_hash(Some(*b"hash"));
    archive
}

/// Returns an archive of two segments, its disk, and its records.
fn create_long_archive() -> (Archive, MemoryFileSystem, Vec<u8>) {
    let disk = MemoryFileSystem::new();
    let mut archive = open_long_archive(&disk, 0);
    let len = fill_archive(&mut archive, 0..BINDING_COUNT);
    assert!((LONG_SEGMENT_LEN + 3 * BLOCK_LEN..2 * LONG_SEGMENT_LEN).contains(&len), "{len}");
    let records = read_stream(&archive.create_reader());
    (archive, disk, records)
}

/// Returns the first damaged record's offset, and at most `max_len` bytes of `records` from there.
fn find_repair<'a>(reader: &ArchiveReader, records: &'a [u8], max_len: usize) -> (u64, &'a [u8]) {
    scrub_once(reader);
    let offset = reader.list_damage().unwrap().pop_first().expect("a record is damaged");
    let rest = &records[offset as usize..];
    (offset, &rest[..crate::get_whole_records_len(&rest[..max_len.min(rest.len())])])
}

/// Gives every damaged record a placeholder, as if no peer had supplied it.
fn insert_all_placeholders(reader: &ArchiveReader) {
    for offset in reader.list_damage().unwrap() {
        reader.insert_placeholders(offset).unwrap();
    }
    scrub_once(reader);
}

#[test]
fn append_keeps_a_first_block_that_is_unreadable_for_a_while() {
    let (mut archive, disk, records) = create_long_archive();
    disk.set_block_unreadable(LAST_SEGMENT, 0);
    scrub_once(&archive.create_reader());
    fill_archive(&mut archive, BINDING_COUNT..BINDING_COUNT + 1);
    disk.clear_unreadable_blocks();
    assert!(read_stream(&archive.create_reader()).starts_with(&records));
}

#[test]
fn append_keeps_the_records_behind_a_misdirected_header() {
    let (_, intact_disk, _) = create_long_archive();
    let other_header =
        read_file(&intact_disk, FIRST_SEGMENT)[..SEGMENT_HEADER_LEN as usize].to_vec();
    for header in [other_header, encode_document(1, &[7; 16]), encode_document(9, &[7; 16])] {
        let (mut archive, disk, records) = create_long_archive();
        disk.open_file(LAST_SEGMENT).unwrap().unwrap().write_at(0, &header).unwrap();
        scrub_once(&archive.create_reader());
        fill_archive(&mut archive, BINDING_COUNT..BINDING_COUNT + 1);
        assert!(read_stream(&archive.create_reader()).starts_with(&records));
        assert!(read_file(&disk, LAST_SEGMENT).starts_with(&read_file(&intact_disk, LAST_SEGMENT)));
    }
}

/// Records without anchors cannot show whether only the header is foreign.
#[test]
fn append_retains_a_segment_that_may_be_another_one() {
    let (disk, len) = create_filled_disk(40);
    let mut archive = open_archive(&disk, len).unwrap();
    let header = &read_file(&disk, FIRST_SEGMENT)[..SEGMENT_HEADER_LEN as usize];
    disk.open_file(LAST_SEGMENT).unwrap().unwrap().write_at(0, header).unwrap();
    let segment = read_file(&disk, LAST_SEGMENT);
    scrub_once(&archive.create_reader());
    fill_archive(&mut archive, 40..41);
    assert!(read_files(&disk, RETAINED_PREFIX) == [segment]);
}

#[test]
fn repairs_each_block_that_stays_unreadable() {
    for position in (0..=LONG_SEGMENT_LEN).step_by(BLOCK_LEN as usize) {
        let (archive, disk, records) = create_long_archive();
        let (reader, segment) = (archive.create_reader(), read_file(&disk, FIRST_SEGMENT));
        disk.set_block_unreadable(FIRST_SEGMENT, position);
        let (offset, copy) = find_repair(&reader, &records, usize::MAX);
        reader.repair(offset, copy).unwrap();
        assert!(read_file(&disk, FIRST_SEGMENT) == segment, "position {position}");
        reader.repair_from_retained().unwrap();
        assert_eq!(list_files(&disk, RETAINED_PREFIX), [""; 0], "position {position}");
    }
}

/// The peer has only the first records of the block.
#[test]
fn repair_of_a_part_of_an_unreadable_block_keeps_its_other_records() {
    for (name, position) in [(FIRST_SEGMENT, 0), (FIRST_SEGMENT, BLOCK_LEN), (LAST_SEGMENT, 0)] {
        let (archive, disk, records) = create_long_archive();
        disk.set_block_unreadable(name, position);
        let (offset, copy) = find_repair(&archive.create_reader(), &records, 500);
        archive.create_reader().repair(offset, copy).unwrap();
        drop(archive);
        disk.lose_power(position);

        let archive = open_long_archive(&disk, records.len() as u64);
        let reader = archive.create_reader();
        assert_eq!(reader.read_raw(offset, offset + copy.len() as u64, usize::MAX).unwrap(), copy);
        scrub_once(&reader);
        insert_all_placeholders(&reader);
        reader.repair_from_retained().unwrap();
        assert!(!reader.get_lost_ranges().is_empty() && reader.has_retained_segments());

        disk.clear_unreadable_blocks();
        reader.repair_from_retained().unwrap();
        assert!(read_stream(&reader) == records, "position {position} of {name}");
        scrub_once(&reader);
        reader.repair_from_retained().unwrap();
        assert_eq!(list_files(&disk, RETAINED_PREFIX), [""; 0]);
    }
}

/// No later record of the retained file shows that it is of the archive's history.
#[test]
#[should_panic(expected = "known issue: the end of a retained segment")]
fn known_issue_takes_the_last_records_from_a_retained_segment() {
    let (archive, disk, records) = create_long_archive();
    let reader = archive.create_reader();
    disk.set_block_unreadable(FIRST_SEGMENT, LONG_SEGMENT_LEN - BLOCK_LEN);
    let (offset, copy) = find_repair(&reader, &records, 500);
    reader.repair(offset, copy).unwrap();
    scrub_once(&reader);
    insert_all_placeholders(&reader);
    disk.clear_unreadable_blocks();
    reader.repair_from_retained().unwrap();
    assert!(reader.has_retained_segments());
    assert!(
        reader.get_lost_ranges().is_empty(),
        "known issue: the end of a retained segment repairs nothing"
    );
}

#[test]
fn loses_no_block_if_the_replacement_of_a_segment_stops_at_any_step() {
    for (operation_count, seed) in (0..12).flat_map(|count| (0..4).map(move |seed| (count, seed))) {
        let (archive, disk, records) = create_long_archive();
        disk.set_block_unreadable(LAST_SEGMENT, BLOCK_LEN);
        let (offset, copy) = find_repair(&archive.create_reader(), &records, 500);
        disk.set_operation_limit(Some(operation_count));
        _ = archive.create_reader().repair(offset, copy);
        drop(archive);
        disk.lose_power(seed);
        disk.clear_unreadable_blocks();

        let archive = open_long_archive(&disk, records.len() as u64);
        let reader = archive.create_reader();
        scrub_once(&reader);
        insert_all_placeholders(&reader);
        reader.repair_from_retained().unwrap();
        assert!(read_stream(&reader) == records, "{operation_count} operations, seed {seed}");
    }
}

#[test]
fn refuses_a_repair_that_needs_a_copy_on_a_full_disk() {
    let (archive, disk, records) = create_long_archive();
    disk.set_block_unreadable(FIRST_SEGMENT, BLOCK_LEN);
    disk.set_capacity(Some(disk.get_used_len() + LONG_SEGMENT_LEN / 2));
    let (offset, copy) = find_repair(&archive.create_reader(), &records, 500);
    assert!(is_invalid_argument(archive.create_reader().repair(offset, copy)));
    disk.clear_unreadable_blocks();
    assert!(read_stream(&archive.create_reader()) == records);
}

/// The replica has copied placeholders from a peer, and its quarantined segment has their records.
#[test]
fn retains_a_quarantined_segment_that_is_unreadable_during_the_copy() {
    let (peer, peer_disk, records) = create_long_archive();
    let disk = MemoryFileSystem::new();
    let name = format!("damaged-{FIRST_SEGMENT}");
    replace_file(&disk, &name, &read_file(&peer_disk, FIRST_SEGMENT));
    disk.set_block_unreadable(&name, BLOCK_LEN);
    peer_disk.flip_bit(FIRST_SEGMENT, 8 * (BLOCK_LEN + 500));
    scrub_once(&peer.create_reader());
    insert_all_placeholders(&peer.create_reader());

    let mut archive = open_long_archive(&disk, 0);
    archive.append_raw(&read_stream(&peer.create_reader())).unwrap();
    let numbers = archive.repair_from_renamed("damaged-").unwrap();
    archive.retain_renamed("damaged-", &numbers).unwrap();
    disk.remove_file(&name).unwrap();
    disk.clear_unreadable_blocks();
    scrub_once(&archive.create_reader());
    archive.create_reader().repair_from_retained().unwrap();
    assert!(read_stream(&archive.create_reader()) == records);
}
