//! A segment of another history is written over one whose peers have lost a shared record.

use super::damage::scrub_once;
use super::placeholders::insert_placeholders;
use super::*;

const SHARED_COUNT: u64 = 20;
const OWN_COUNT: u64 = 80;

fn open_single_span(disk: &MemoryFileSystem, len: u64) -> Archive {
    let options = StorageOptions { archive_segment_len: 4 << 20, ..create_options() };
    Archive::open(share_disk(disk), &options, len).unwrap()
}

/// Returns a disk with the shared bindings and then `numbers`, and the length of its archive.
fn create_history(hash: [u8; 4], numbers: std::ops::Range<u64>) -> (MemoryFileSystem, u64) {
    let disk = MemoryFileSystem::new();
    let mut archive = open_single_span(&disk, 0);
    for (hash, numbers) in [(*b"base", 0..SHARED_COUNT), (hash, numbers)] {
        archive.set_history_hash(Some(hash));
        for number in numbers {
            archive.append_binding(&create_binding(number, number)).unwrap();
        }
    }
    (disk, fill_archive(&mut archive, 0..0))
}

/// Returns the overwritten archive, a peer that has lost the record at `lost_offset`, and the true records.
fn overwrite_segment(lost_offset: u64) -> (Archive, Archive, Vec<u8>) {
    let (disk, len) = create_history(*b"kept", SHARED_COUNT..OWN_COUNT);
    let peer_disk = disk.deep_copy();
    let expected = read_stream(&open_single_span(&peer_disk, len).create_reader());
    peer_disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + lost_offset));
    let peer = open_single_span(&peer_disk, len);
    insert_placeholders(&peer);
    let foreign_bytes = read_file(&create_history(*b"lost", 5000..5010).0, FIRST_SEGMENT);
    disk.open_file(FIRST_SEGMENT).unwrap().unwrap().write_at(0, &foreign_bytes).unwrap();
    (open_single_span(&disk, len), peer, expected)
}

/// Runs one step of the scrub, with a repair from `peer` or a placeholder for each damaged record.
fn run_scrub_step(archive: &Archive, peer: Option<&Archive>) {
    let reader = archive.create_reader();
    scrub_once(&reader);
    for offset in reader.list_damage().unwrap() {
        let records = peer.map(Archive::create_reader).map_or(Vec::new(), |peer| {
            let placeholder = peer.read_placeholder_suffix(offset);
            placeholder.unwrap_or_else(|| peer.read_copy(offset..archive.len()).unwrap())
        });
        if records.is_empty() || reader.repair(offset, &records).is_err() {
            reader.insert_unknown_placeholders(offset).unwrap();
        }
    }
}

#[test]
fn repairs_the_foreign_records_and_keeps_the_one_that_its_peer_has_lost() {
    // The lost record is the span's first one, or a later one.
    for lost_offset in [20, 500] {
        let (archive, peer, expected) = overwrite_segment(lost_offset);
        for _ in 0..4 {
            run_scrub_step(&archive, Some(&peer));
            let result = find_number(&archive, 5000);
            assert!(!matches!(result, Ok(Some(_))), "a lookup returns a foreign binding");
        }
        let reader = archive.create_reader();
        assert!(reader.list_damage().unwrap().is_empty());
        assert!(read_stream(&reader) == expected, "lost_offset {lost_offset}");
        for number in 0..OWN_COUNT {
            assert_eq!(
                find_number(&archive, number).unwrap(),
                Some(create_binding(number, number))
            );
        }
    }
}

#[test]
fn answers_the_other_lookups_if_no_peer_supplies_a_foreign_span() {
    let (archive, ..) = overwrite_segment(500);
    (0..20).for_each(|_| run_scrub_step(&archive, None));
    for number in [0, OWN_COUNT - 1] {
        assert_eq!(find_number(&archive, number).unwrap(), Some(create_binding(number, number)));
    }
}

/// The lost record is among the overwritten ones, so no merge has the span's checksum.
#[test]
#[should_panic(expected = "known issue: a span keeps the records of another history")]
fn known_issue_replaces_the_foreign_records_of_a_span_that_stays_incomplete() {
    let shared_len = create_history(*b"kept", 0..0).1;
    let (archive, peer, _) = overwrite_segment(shared_len + 300);
    (0..20).for_each(|_| run_scrub_step(&archive, Some(&peer)));
    assert!(
        !matches!(find_number(&archive, 5000), Ok(Some(_))),
        "known issue: a span keeps the records of another history"
    );
}
