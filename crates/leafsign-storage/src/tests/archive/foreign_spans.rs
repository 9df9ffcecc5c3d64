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

#[test]
fn repairs_the_foreign_records_and_keeps_the_one_that_its_peer_has_lost() {
    // The lost record is the span's first one, or a later one.
    for lost_offset in [20, 500] {
        let (disk, len) = create_history(*b"kept", SHARED_COUNT..OWN_COUNT);
        let peer_disk = disk.deep_copy();
        let expected = read_stream(&open_single_span(&peer_disk, len).create_reader());
        peer_disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + lost_offset));
        let peer = open_single_span(&peer_disk, len);
        insert_placeholders(&peer);
        let foreign_bytes = read_file(&create_history(*b"lost", 5000..5010).0, FIRST_SEGMENT);
        disk.open_file(FIRST_SEGMENT).unwrap().unwrap().write_at(0, &foreign_bytes).unwrap();

        let archive = open_single_span(&disk, len);
        let (reader, peer) = (archive.create_reader(), peer.create_reader());
        for _ in 0..4 {
            scrub_once(&reader);
            for offset in reader.list_damage().unwrap() {
                let placeholder = peer.read_placeholder_suffix(offset);
                let records = placeholder.unwrap_or_else(|| peer.read_copy(offset..len).unwrap());
                if records.is_empty() {
                    reader.insert_unknown_placeholders(offset).unwrap();
                } else {
                    reader.repair(offset, &records).unwrap();
                }
            }
            let result = find_number(&archive, 5000);
            assert!(!matches!(result, Ok(Some(_))), "a lookup returns a foreign binding");
        }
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
