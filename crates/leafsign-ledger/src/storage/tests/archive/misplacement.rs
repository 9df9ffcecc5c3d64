//! Valid records and index files at the wrong offset, or in the wrong archive.

use std::ops::{ControlFlow, Range};

use super::damage::scrub_once;
use super::*;
use crate::storage::SearchFilter;

/// Their request IDs have equal lengths, and no blob lies between them.
const NUMBERS: Range<u64> = 401..500;
/// The indexes in `NUMBERS` of the records that a block of the first ones overwrites.
const HIDDEN_INDEXES: Range<u64> = 8..16;

/// An archive with one misplaced block, and an intact copy.
struct Fixture {
    disk: MemoryFileSystem,
    peer: ArchiveReader,
    len: u64,
}

impl Fixture {
    /// The block starts `shift` bytes after the start of a record.
    fn new(history_hash: Option<[u8; 4]>, shift: u64) -> Self {
        let disk = MemoryFileSystem::new();
        let mut archive = open_archive(&disk, 0).unwrap();
        archive.set_history_hash(history_hash);
        let len = fill_archive(&mut archive, NUMBERS);
        let peer = open_archive(&disk.deep_copy(), len).unwrap().create_reader();
        let record_len = len / NUMBERS.count() as u64;
        let file = disk.open_file(FIRST_SEGMENT).unwrap().unwrap();
        let block_len = HIDDEN_INDEXES.count() * record_len as usize;
        let block = file.read_range(SEGMENT_HEADER_LEN + shift, block_len).unwrap();
        let position = SEGMENT_HEADER_LEN + shift + HIDDEN_INDEXES.start * record_len;
        file.write_at(position, &block).unwrap();
        Self { disk, peer, len }
    }

    fn remove_indexes(&self) {
        for name in list_files(&self.disk, "archive-index") {
            self.disk.remove_file(&name).unwrap();
        }
    }

    /// Repairs the known damage, and asserts that no other is left.
    fn assert_repairable(&self, archive: &Archive) {
        let reader = archive.create_reader();
        let offset = reader.list_damage().unwrap().pop_first().expect("no damage is known");
        reader.repair(offset, &self.peer.read_raw(offset, self.len, usize::MAX).unwrap()).unwrap();
        assert_eq!(reader.list_damage().unwrap().pop_first(), None);
        assert!(read_stream(&reader) == read_stream(&self.peer));
        for number in NUMBERS {
            assert_eq!(find_number(archive, number).unwrap(), Some(create_binding(number, number)));
        }
    }
}

fn list_hidden_numbers() -> impl Iterator<Item = u64> {
    HIDDEN_INDEXES.map(|index| NUMBERS.start + index)
}

pub fn count_matches(archive: &Archive, filter: &SearchFilter) -> Result<usize> {
    let mut match_count = 0;
    archive.create_reader().search(filter, 0..archive.len(), u64::MAX, &mut |_| {
        match_count += 1;
        ControlFlow::Continue(())
    })?;
    Ok(match_count)
}

#[test]
fn scrub_finds_a_misplaced_block_and_repairs_it() {
    for (history_hash, shift) in [(Some([1; 4]), 0), (Some([1; 4]), 10), (None, 10)] {
        let fixture = Fixture::new(history_hash, shift);
        let archive = open_archive(&fixture.disk, fixture.len).unwrap();
        scrub_once(&archive.create_reader());
        fixture.assert_repairable(&archive);
    }
}

#[test]
fn search_through_an_index_reports_a_misplaced_block() {
    for history_hash in [Some([1; 4]), None] {
        let fixture = Fixture::new(history_hash, 0);
        let archive = open_archive(&fixture.disk, fixture.len).unwrap();
        for binding in list_hidden_numbers().map(|number| create_binding(number, number)) {
            let request_id = Some(binding.request_id.to_string());
            for filter in [
                SearchFilter { request_id, ..SearchFilter::default() },
                SearchFilter { leaf_index: Some(binding.leaf_index), ..SearchFilter::default() },
                SearchFilter { message_digest: Some(binding.message_digest), ..Default::default() },
            ] {
                assert!(is_corrupt(count_matches(&archive, &filter)), "{filter:?}");
            }
        }
        fixture.assert_repairable(&archive);
    }
}

#[test]
fn scans_and_copies_report_a_misplaced_block() {
    let fixture = Fixture::new(Some([1; 4]), 0);
    let archive = open_archive(&fixture.disk, fixture.len).unwrap();
    assert!(is_corrupt(count_matches(&archive, &SearchFilter::default())));
    let records = archive.create_reader().read_unverified(0, fixture.len as usize).unwrap();
    let mut copy = open_archive(&MemoryFileSystem::new(), 0).unwrap();
    assert!(is_invalid_argument(copy.append_raw(&records)));
}

#[test]
fn rebuilt_index_hides_no_binding_of_a_misplaced_block() {
    let fixture = Fixture::new(Some([1; 4]), 0);
    fixture.remove_indexes();
    let archive = open_archive(&fixture.disk, fixture.len).unwrap();
    assert!(list_hidden_numbers().all(|number| is_corrupt(find_number(&archive, number))));
    fixture.assert_repairable(&archive);
}

#[test]
#[should_panic(
    expected = "known issue: an aligned block of records without anchors hides bindings"
)]
fn known_issue_rebuilt_index_hides_no_binding_of_release_0_3() {
    let fixture = Fixture::new(None, 0);
    fixture.remove_indexes();
    let archive = open_archive(&fixture.disk, fixture.len).unwrap();
    assert!(
        list_hidden_numbers().all(|number| !matches!(find_number(&archive, number), Ok(None))),
        "known issue: an aligned block of records without anchors hides bindings"
    );
}

/// Returns two disks whose only chunks have another binding and the same blob, with their lengths.
fn create_two_histories() -> [(MemoryFileSystem, u64); 2] {
    [(401, [1; 4]), (501, [2; 4])].map(|(number, hash)| {
        let disk = MemoryFileSystem::new();
        let mut archive = open_archive(&disk, 0).unwrap();
        archive.set_history_hash(Some(hash));
        archive.append_binding(&create_binding(number, 0)).unwrap();
        archive.append_blob(1, &[0; SEGMENT_LEN as usize]).unwrap();
        (disk, fill_archive(&mut archive, 0..0))
    })
}

#[test]
#[should_panic(expected = "known issue: another history's segment hides bindings")]
fn known_issue_segment_of_another_history_hides_no_binding() {
    let [(disk, len), (other_disk, _)] = create_two_histories();
    for name in list_files(&other_disk, "archive-0") {
        replace_file(&disk, &name, &read_file(&other_disk, &name));
    }
    let result = open_archive(&disk, len).and_then(|archive| find_number(&archive, 401));
    assert!(!matches!(result, Ok(None)), "known issue: another history's segment hides bindings");
}

#[test]
fn rebuilds_index_of_another_history_that_ends_with_the_same_blob() {
    let [(disk, len), (other_disk, _)] = create_two_histories();
    let [name] = &list_files(&other_disk, "archive-index")[..] else { panic!("expected one run") };
    replace_file(&disk, name, &read_file(&other_disk, name));
    assert!(find_number(&open_archive(&disk, len).unwrap(), 401).unwrap().is_some());
}
