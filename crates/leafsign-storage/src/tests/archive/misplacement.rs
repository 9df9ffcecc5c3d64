//! Valid records and index files at the wrong offset, or in the wrong archive.

use std::ops::{ControlFlow, Range};

use super::damage::{repair_all, scrub_once};
use super::*;
use crate::{SearchFilter, write_document};

const CHECKSUMS_FILE: &str = "archive-checksums";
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
    fn new(history_hash: Option<[u8; 4]>, shift: u64) -> Self {
        let fixture = Self::create_intact(history_hash);
        fixture.misplace_block(shift);
        fixture
    }

    fn create_intact(history_hash: Option<[u8; 4]>) -> Self {
        let disk = MemoryFileSystem::new();
        let mut archive = open_archive(&disk, 0).unwrap();
        archive.set_history_hash(history_hash);
        let len = fill_archive(&mut archive, NUMBERS);
        let peer = open_archive(&disk.deep_copy(), len).unwrap().create_reader();
        Self { disk, peer, len }
    }

    /// The block starts `shift` bytes after the start of a record.
    fn misplace_block(&self, shift: u64) {
        let record_len = self.len / NUMBERS.count() as u64;
        let file = self.disk.open_file(FIRST_SEGMENT).unwrap().unwrap();
        let block_len = HIDDEN_INDEXES.count() * record_len as usize;
        let block = file.read_range(SEGMENT_HEADER_LEN + shift, block_len).unwrap();
        let position = SEGMENT_HEADER_LEN + shift + HIDDEN_INDEXES.start * record_len;
        file.write_at(position, &block).unwrap();
    }

    fn assert_rebuild_hides_nothing(&self) {
        self.remove_indexes();
        let archive = open_archive(&self.disk, self.len).unwrap();
        assert!(list_hidden_numbers().all(|number| is_corrupt(find_number(&archive, number))));
        self.assert_repairable(&archive);
    }

    fn remove_indexes(&self) {
        for name in list_files(&self.disk, RUN_PREFIX) {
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
    for (history_hash, shift) in [(Some([1; 4]), 0), (Some([1; 4]), 10), (None, 0), (None, 10)] {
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
fn filtered_search_omits_no_overwritten_binding() {
    // `request_id` gives the unanchored record the length of the one that it overwrites.
    for (history_hash, request_id) in [(None, "request-999"), (Some([1; 4]), "request-9999999")] {
        let (_, mut source) = create_single_span(None, []);
        let binding = BindingRecord { request_id: request_id.into(), ..create_binding(403, 403) };
        source.append_binding(&binding).unwrap();
        fill_archive(&mut source, 0..0);
        for filter in [
            SearchFilter { key_id: Some(0), ..SearchFilter::default() },
            SearchFilter { team_id: Some(0), ..SearchFilter::default() },
        ] {
            let fixture = Fixture::create_intact(history_hash);
            let archive = open_archive(&fixture.disk, fixture.len).unwrap();
            // This search caches the spans as intact.
            let expected_count = count_matches(&archive, &filter).unwrap();
            let (offset, record) =
                (get_record_offset(&archive, 7), read_stream(&source.create_reader()));
            assert_eq!(offset + source.len(), get_record_offset(&archive, 8));
            write_stream(&fixture.disk, archive.get_segment_len(), offset, &record);
            assert!(is_corrupt(count_matches(&archive, &filter)), "{history_hash:?} {filter:?}");
            fixture.assert_repairable(&archive);
            assert_eq!(count_matches(&archive, &filter).unwrap(), expected_count);
        }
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
fn scans_and_sources_of_copies_report_a_misplaced_block_without_anchors() {
    let fixture = Fixture::new(None, 0);
    let archive = open_archive(&fixture.disk, fixture.len).unwrap();
    assert!(is_corrupt(count_matches(&archive, &SearchFilter::default())));
    assert!(is_corrupt(archive.create_reader().read_unverified(0, fixture.len as usize)));
}

#[test]
fn rebuilt_index_hides_no_binding_of_a_misplaced_block() {
    Fixture::new(Some([1; 4]), 0).assert_rebuild_hides_nothing();
}

#[test]
fn rebuilt_index_hides_no_binding_of_release_0_3() {
    Fixture::new(None, 0).assert_rebuild_hides_nothing();
}

#[test]
fn scrub_adds_the_checksums_that_release_0_3_did_not_write() {
    let fixture = Fixture::create_intact(None);
    fixture.disk.remove_file(CHECKSUMS_FILE).unwrap();
    let mut archive = open_archive(&fixture.disk, fixture.len).unwrap();
    scrub_once(&archive.create_reader());
    fill_archive(&mut archive, 0..0);
    fixture.misplace_block(0);
    fixture.assert_rebuild_hides_nothing();
}

pub fn write_stream(disk: &MemoryFileSystem, segment_len: u64, start: u64, bytes: &[u8]) {
    for (offset, byte) in (start..).zip(bytes) {
        let file = disk.open_file(&Archive::format_segment_name(offset / segment_len));
        file.unwrap()
            .unwrap()
            .write_at(SEGMENT_HEADER_LEN + offset % segment_len, &[*byte])
            .unwrap();
    }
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
fn segment_of_another_history_hides_no_binding() {
    let [(disk, len), (other_disk, _)] = create_two_histories();
    for name in list_files(&other_disk, "archive-0") {
        replace_file(&disk, &name, &read_file(&other_disk, &name));
    }
    let result = open_archive(&disk, len).and_then(|archive| find_number(&archive, 401));
    assert!(!matches!(result, Ok(None)), "another history's segment hides bindings");
}

#[test]
fn repairs_a_segment_or_the_checksums_of_another_history() {
    // With `first_number` 0 the records of both histories start at the same offsets.
    for (name, first_number) in
        [("archive-00000001", 0), ("archive-00000001", 7), (CHECKSUMS_FILE, 0)]
    {
        let [(disk, len), (other_disk, _)] =
            [(0, [1; 4]), (first_number, [2; 4])].map(|(start, hash)| {
                let disk = MemoryFileSystem::new();
                let mut archive = open_archive(&disk, 0).unwrap();
                archive.set_history_hash(Some(hash));
                (disk, fill_archive(&mut archive, start..start + 90))
            });
        let peer = open_archive(&disk.deep_copy(), len).unwrap().create_reader();
        replace_file(&disk, name, &read_file(&other_disk, name));
        let fixture = Fixture { disk, peer, len };
        fixture.remove_indexes();
        let archive = open_archive(&fixture.disk, len).unwrap();
        assert!((0..90).all(|number| is_corrupt(find_number(&archive, number))), "{name}");
        repair_all(&archive, &fixture.peer);
        assert!(read_stream(&archive.create_reader()) == read_stream(&fixture.peer));
        check_bindings(&archive, 90, 1);
    }
}

#[test]
fn ignores_the_checksums_of_a_history_that_release_0_3_replaced() {
    for stale_numbers in [7..40, 7..80, 7..200, 500..560] {
        let [(disk, len), (stale_disk, _)] = [0..90, stale_numbers].map(|numbers| {
            let disk = MemoryFileSystem::new();
            let len = fill_archive(&mut open_archive(&disk, 0).unwrap(), numbers);
            (disk, len)
        });
        replace_file(&disk, CHECKSUMS_FILE, &read_file(&stale_disk, CHECKSUMS_FILE));
        let archive = open_archive(&disk, len).unwrap();
        scrub_once(&archive.create_reader());
        assert!(!archive.create_reader().has_suspected_damage());
        check_bindings(&archive, 90, 1);
    }
}

#[test]
fn tail_index_of_a_replaced_history_hides_no_lost_binding() {
    let options = StorageOptions { archive_segment_len: 1 << 20, ..create_options() };
    let [(disk, len), (stale_disk, _)] = [401..410, 501..505].map(|numbers| {
        let disk = MemoryFileSystem::new();
        let mut archive = Archive::open(share_disk(&disk), &options, 0).unwrap();
        (disk, fill_archive(&mut archive, numbers))
    });
    for name in [CHECKSUMS_FILE, TAIL_FILE] {
        replace_file(&disk, name, &read_file(&stale_disk, name));
    }
    disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + 20));
    let archive = Archive::open(share_disk(&disk), &options, len).unwrap();
    archive.create_reader().insert_placeholders(0).unwrap();
    assert!(is_corrupt(find_number(&archive, 401)));
}

#[test]
fn recovers_from_checksums_with_arbitrary_spans() {
    let original = MemoryFileSystem::new();
    let len = fill_archive(&mut open_archive(&original, 0).unwrap(), 0..90);
    let peer = open_archive(&original.deep_copy(), len).unwrap().create_reader();
    let invalid_cases = [[(0, 9), (9, u64::MAX)], [(0, 0), (5, 0)], [(3, len - 3), (1, 50)]];
    // These end at `len`, and each fits into one reply of `repair_all`, like a real span.
    let partitions = (1..400).step_by(13).map(|span_len: u64| {
        let starts = (0..len).step_by(span_len as usize);
        Vec::from_iter(starts.map(|start| (start, span_len.min(len - start))))
    });
    for spans in partitions.chain(invalid_cases.map(Vec::from)) {
        let fixture = Fixture { disk: original.deep_copy(), peer: peer.clone(), len };
        let encoded_spans = Vec::from_iter(spans.into_iter().map(|span| (span, 0u32)));
        write_document(
            &fixture.disk,
            CHECKSUMS_FILE,
            1,
            &leafsign_protocol::encode(&encoded_spans),
        )
        .unwrap();
        fixture.remove_indexes();
        let archive = open_archive(&fixture.disk, len).unwrap();
        let reader = archive.create_reader();
        scrub_once(&reader);
        // A replica repairs after each step. A whole pass evicts the first suspects.
        reader.scrub(&mut Default::default(), 1000).unwrap();
        if let Some(offset) = reader.list_damage().unwrap().pop_first() {
            reader.repair(offset, &peer.read_raw(offset, len, 1000).unwrap()).unwrap();
        }
        repair_all(&archive, &peer);
        check_bindings(&archive, 90, 1);
    }
}

#[test]
fn checksums_of_joined_spans_outlast_a_restart_at_an_earlier_checkpoint() {
    let options = StorageOptions { archive_segment_len: 1 << 20, ..create_options() };
    let [(disk, len), (other_disk, _)] = [[1; 4], [2; 4]].map(|hash| {
        let disk = MemoryFileSystem::new();
        let mut archive = Archive::open(share_disk(&disk), &options, 0).unwrap();
        archive.set_history_hash(Some(hash));
        let lens =
            Vec::from_iter((0..30).map(|number| fill_archive(&mut archive, number..number + 1)));
        (disk, lens[27])
    });
    let peer = Archive::open(share_disk(&disk.deep_copy()), &options, len).unwrap();
    check_bindings(&peer, 28, 1);
    replace_file(&disk, FIRST_SEGMENT, &read_file(&other_disk, FIRST_SEGMENT));
    // The first repair then starts inside a span.
    disk.flip_bit(FIRST_SEGMENT, 8 * 500);
    let archive = Archive::open(share_disk(&disk), &options, len).unwrap();
    let reader = archive.create_reader();
    for _ in 0..2 {
        assert!(is_corrupt(find_number(&archive, 0)));
        let offset = reader.list_damage().unwrap().pop_first().unwrap();
        _ = reader.repair(offset, &peer.create_reader().read_raw(offset, len, usize::MAX).unwrap());
    }
    check_bindings(&archive, 28, 1);
    assert!(read_stream(&reader) == read_stream(&peer.create_reader()));
}

#[test]
fn rebuilds_index_of_another_history_that_ends_with_the_same_blob() {
    let [(disk, len), (other_disk, _)] = create_two_histories();
    let [name] = &list_files(&other_disk, RUN_PREFIX)[..] else { panic!("expected one run") };
    replace_file(&disk, name, &read_file(&other_disk, name));
    assert!(find_number(&open_archive(&disk, len).unwrap(), 401).unwrap().is_some());
}

/// Returns an archive of one span with the bindings `numbers`, and its disk.
fn create_single_span(
    history_hash: Option<[u8; 4]>,
    numbers: impl IntoIterator<Item = u64>,
) -> (MemoryFileSystem, Archive) {
    let disk = MemoryFileSystem::new();
    let mut archive = open_large_archive(&disk, 0);
    archive.set_history_hash(history_hash);
    for number in numbers {
        archive.append_binding(&create_binding(number, number)).unwrap();
    }
    fill_archive(&mut archive, 0..0);
    (disk, archive)
}

/// Its spans have the maximum window length.
fn open_large_archive(disk: &MemoryFileSystem, len: u64) -> Archive {
    let options = StorageOptions { archive_segment_len: 4 << 20, ..create_options() };
    Archive::open(share_disk(disk), &options, len).unwrap()
}

fn get_record_offset(archive: &Archive, index: usize) -> u64 {
    let stream = read_stream(&archive.create_reader());
    parse_records_at(&stream, 0).nth(index).unwrap().unwrap().0.start as u64
}

/// Looks up the damaged binding `numbers[1]`. Beside its segment are only those files of the history
/// `stale_numbers` whose names pass `is_kept`.
fn find_with_stale_files(
    numbers: &[u64],
    stale_numbers: &[u64],
    is_kept: fn(&str) -> bool,
) -> Result<Option<BindingRecord>> {
    let [(source_disk, archive), (disk, stale_archive)] =
        [numbers, stale_numbers].map(|numbers| create_single_span(None, numbers.iter().copied()));
    let (offset, len) = (get_record_offset(&archive, 1), archive.len());
    assert_eq!(stale_archive.len(), len);
    drop(stale_archive);
    for name in list_files(&disk, "").iter().filter(|name| !is_kept(name)) {
        disk.remove_file(name).unwrap();
    }
    replace_file(&disk, FIRST_SEGMENT, &read_file(&source_disk, FIRST_SEGMENT));
    disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + offset + 20));
    let archive = open_large_archive(&disk, len);
    archive.create_reader().insert_placeholders(offset).unwrap();
    find_number(&archive, numbers[1])
}

#[test]
fn tail_index_of_another_history_of_equal_length_hides_no_lost_binding() {
    // In the second case, no record after the damage starts at an offset of the stale index.
    for numbers in [[401, 402, 403], [401, 4002, 43]] {
        assert!(is_corrupt(find_with_stale_files(&numbers, &[401, 502, 503], |_| true)));
    }
}

#[test]
fn files_that_release_0_3_keeps_hide_no_lost_last_binding() {
    let is_kept = |name: &str| !name.starts_with("archive-index-");
    assert!(is_corrupt(find_with_stale_files(&[401, 402], &[401, 502], is_kept)));
}

#[test]
fn placeholder_hides_no_overwritten_binding_of_its_span() {
    let (disk, archive) = create_single_span(None, NUMBERS);
    let (offset, len) = (get_record_offset(&archive, 50), archive.len());
    let fixture = Fixture { disk, peer: archive.create_reader(), len };
    fixture.misplace_block(0);
    fixture.disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + offset + 20));
    let archive = open_large_archive(&fixture.disk, len);
    archive.create_reader().insert_placeholders(offset).unwrap();
    assert!(list_hidden_numbers().all(|number| is_corrupt(find_number(&archive, number))));
}

/// Overwrites another binding of each of three replicas with `block`, and returns whether repairs
/// from each other restore all three.
fn repairs_three_replicas(history_hash: Option<[u8; 4]>, block: &[u8]) -> bool {
    let expected = read_stream(&create_single_span(history_hash, NUMBERS).1.create_reader());
    let archives = [20, 50, 80].map(|index| {
        let (disk, archive) = create_single_span(history_hash, NUMBERS);
        let position = SEGMENT_HEADER_LEN + get_record_offset(&archive, index);
        disk.open_file(FIRST_SEGMENT).unwrap().unwrap().write_at(position, block).unwrap();
        archive
    });
    let (readers, len) = (archives.each_ref().map(Archive::create_reader), expected.len());
    for (index, peer_index) in [(0, 1), (0, 2), (1, 2), (1, 0), (2, 0), (2, 1)].repeat(3) {
        let (reader, peer) = (&readers[index], &readers[peer_index]);
        scrub_once(reader);
        for offset in reader.list_damage().unwrap() {
            let records = peer.read_copy(offset..len as u64).unwrap();
            _ = match records.is_empty() {
                true => reader.repair_from_unverified(
                    offset,
                    &peer.read_unverified_copy(offset..len as u64).unwrap(),
                ),
                false => reader.repair(offset, &records),
            };
        }
    }
    let mut streams = readers.iter().map(|reader| reader.read_raw(0, len as u64, len));
    streams.all(|stream| stream.is_ok_and(|stream| stream == expected))
}

#[test]
fn repairs_anchored_records_that_each_replica_has_overwritten_in_one_span() {
    for numbers in [1..2, 1..4] {
        let block = read_stream(&create_single_span(None, numbers).1.create_reader());
        assert!(repairs_three_replicas(Some([1; 4]), &block));
    }
}

#[test]
fn copies_and_scans_pass_no_misplaced_record_beside_a_damaged_one() {
    let block = read_stream(&create_single_span(None, 401..405).1.create_reader());
    let torn_block = &block[..block.len() - 50];
    let (disk, archive) = create_single_span(None, NUMBERS);
    let (reader, [start, end]) =
        (archive.create_reader(), [20, 23].map(|it| get_record_offset(&archive, it)));
    write_stream(&disk, archive.get_segment_len(), start, torn_block);
    assert!(reader.read_copy(0..archive.len()).unwrap().len() as u64 <= start);
    assert!(is_corrupt(reader.read_unverified(0, end as usize)));
    let mut visit = |_: ArchiveRecord<'_>| ControlFlow::Continue(());
    assert!(is_corrupt(reader.search(&SearchFilter::default(), 0..end, u64::MAX, &mut visit)));
}

#[test]
fn repair_replaces_no_intact_record_that_was_misread_once() {
    let record = read_stream(&create_single_span(None, [401]).1.create_reader());
    for history_hash in [Some([1; 4]), None] {
        let [(_, archive), (peer_disk, peer)] =
            [(); 2].map(|()| create_single_span(history_hash, NUMBERS));
        let (reader, peer_reader) = (archive.create_reader(), peer.create_reader());
        let (expected, offset) = (read_stream(&reader), get_record_offset(&archive, 20));
        // This read caches the peer's span as intact.
        peer_reader.read_copy(offset..peer.len()).unwrap();
        write_stream(&peer_disk, peer.get_segment_len(), offset, &record);
        assert!(peer_reader.read_copy(offset..peer.len()).unwrap().is_empty());
        reader.report_misplaced(offset);
        assert!(is_invalid_argument(reader.repair_from_unverified(offset, &record)));
        if history_hash.is_some() {
            assert!(is_invalid_argument(reader.repair(offset, &record)));
        }
        assert!(read_stream(&reader) == expected);
    }
}

#[test]
fn unverified_copy_overwrites_no_intact_record_after_a_damaged_one() {
    let [(disk, archive), (peer_disk, peer)] = [(); 2].map(|()| create_single_span(None, NUMBERS));
    let (reader, expected) = (archive.create_reader(), read_stream(&archive.create_reader()));
    let [offset, next_offset, later_offset] =
        [20, 21, 80].map(|index| get_record_offset(&archive, index));
    write_stream(&peer_disk, peer.get_segment_len(), next_offset, &expected[..offset as usize]);
    for start in [offset, later_offset] {
        disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + start + 20));
    }
    let (_, mut blob_source) = create_single_span(None, []);
    blob_source.append_blob(1, &[0; 200]).unwrap();
    fill_archive(&mut blob_source, 0..0);
    let longer_record = read_stream(&blob_source.create_reader());
    for range in [offset..later_offset, later_offset..peer.len()] {
        let records = peer.create_reader().read_unverified_copy(range.clone()).unwrap();
        reader.repair_from_unverified(range.start, &records).unwrap();
        let actual = reader.read_raw(0, range.end, usize::MAX).unwrap();
        assert!(actual == expected[..range.end as usize]);
        assert!(is_invalid_argument(reader.repair_from_unverified(later_offset, &longer_record)));
    }
}

#[test]
fn misplaced_record_of_a_peer_replaces_no_placeholder() {
    let record = read_stream(&create_single_span(None, [401]).1.create_reader());
    let [(disk, archive), (peer_disk, peer)] = [(); 2].map(|()| create_single_span(None, NUMBERS));
    let (reader, peer_reader) = (archive.create_reader(), peer.create_reader());
    let offset = get_record_offset(&archive, 20);
    write_stream(&peer_disk, peer.get_segment_len(), offset, &record);
    disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + offset + 20));
    assert!(reader.insert_placeholders(offset).unwrap() && reader.is_placeholder(offset));
    assert!(peer_reader.read_copy(offset..peer.len()).unwrap().is_empty());
    _ = reader.repair_from_unverified(
        offset,
        &peer_reader.read_unverified_copy(offset..peer.len()).unwrap(),
    );
    // The retry of the lost binding still fails, also after a restart.
    let restarted = open_large_archive(&disk.deep_copy(), archive.len());
    for archive in [&archive, &restarted] {
        assert!(is_corrupt(find_number(archive, NUMBERS.start + 20)));
    }
    assert!(reader.is_placeholder(offset));
}

#[test]
fn one_copy_repairs_the_longest_span() {
    let [(disk, archive), (other_disk, _), (_, peer)] = [1, 2, 1].map(|hash_byte| {
        let (disk, mut archive) = create_single_span(Some([hash_byte; 4]), []);
        archive.append_blob(1, &vec![0; (1 << 20) - 14]).unwrap();
        // It starts at the last byte of the first window.
        assert_eq!(archive.append_blob(1, &vec![0; MAX_BLOB_LEN]).unwrap(), (1 << 20) - 1);
        fill_archive(&mut archive, NUMBERS);
        (disk, archive)
    });
    replace_file(&disk, FIRST_SEGMENT, &read_file(&other_disk, FIRST_SEGMENT));
    let (reader, peer) = (archive.create_reader(), peer.create_reader());
    reader.scrub(&mut Default::default(), 1).unwrap();
    assert_eq!(reader.list_damage().unwrap().pop_first(), Some(0));
    reader.repair(0, &peer.read_copy(0..archive.len()).unwrap()).unwrap();
    assert!(read_stream(&reader) == read_stream(&peer));
}

const RUN_BLOB_LEN: usize = 200;

/// Overwrites blob `target_index` of three anchored ones with the unanchored record that
/// `append_source` appends. Asserts that `read_target` reports it, and that one repair restores it.
fn assert_repairs_overwritten_blob(
    append_source: fn(&mut Archive),
    target_index: usize,
    read_target: fn(&ArchiveReader, u64) -> Result<Vec<u8>>,
) {
    let disk = MemoryFileSystem::new();
    let mut archive = open_archive(&disk, 0).unwrap();
    archive.set_history_hash(None);
    append_source(&mut archive);
    archive.set_history_hash(Some([1; 4]));
    let offsets = [1, 2, 3].map(|byte| archive.append_blob(1, &[byte; RUN_BLOB_LEN]).unwrap());
    let len = fill_archive(&mut archive, NUMBERS);
    let peer = open_archive(&disk.deep_copy(), len).unwrap().create_reader();
    let file = disk.open_file(FIRST_SEGMENT).unwrap().unwrap();
    let source = file.read_range(SEGMENT_HEADER_LEN, offsets[0] as usize).unwrap();
    let (reader, target_offset) = (archive.create_reader(), offsets[target_index]);
    file.write_at(SEGMENT_HEADER_LEN + target_offset, &source).unwrap();

    let result = read_target(&reader, offsets[0]);
    assert!(matches!(result, Err(StorageError::DamagedRecord { .. })), "{result:?}");
    assert_eq!(reader.list_damage().unwrap().pop_first(), Some(target_offset));
    reader.repair(target_offset, &peer.read_copy(target_offset..len).unwrap()).unwrap();
    assert_eq!(reader.list_damage().unwrap().pop_first(), None);
    assert!(read_stream(&reader) == read_stream(&peer));
}

fn read_last_blobs(reader: &ArchiveReader, first_offset: u64) -> Result<Vec<u8>> {
    reader.read_blob_run((first_offset, RUN_BLOB_LEN), RUN_BLOB_LEN, 0..2)
}

#[test]
fn repairs_an_unanchored_blob_in_a_run_of_anchored_ones() {
    let append_shorter_record: fn(&mut Archive) =
        |archive| _ = archive.append_blob(1, &[9; RUN_BLOB_LEN]).unwrap();
    assert_repairs_overwritten_blob(append_shorter_record, 1, read_last_blobs);
    let append_equal_record: fn(&mut Archive) =
        |archive| _ = archive.append_blob(1, &[9; RUN_BLOB_LEN + 4]).unwrap();
    assert_repairs_overwritten_blob(append_equal_record, 2, read_last_blobs);
}

#[test]
fn repairs_a_binding_at_the_offset_of_a_blob() {
    let append_binding: fn(&mut Archive) = |archive| {
        archive.append_binding(&create_binding(0, 0)).unwrap();
    };
    assert_repairs_overwritten_blob(append_binding, 0, ArchiveReader::read_blob);
    assert_repairs_overwritten_blob(append_binding, 1, read_last_blobs);
}

/// A read at an offset where no record starts takes up to 16 MiB, and displaces a real suspect.
#[test]
fn search_for_unanchored_blobs_fails_no_read_in_an_anchored_run() {
    const BLOB_COUNT: u32 = 2000;
    let mut archive = open_archive(&MemoryFileSystem::new(), 0).unwrap();
    archive.set_history_hash(Some([1; 4]));
    let offsets = (0..=BLOB_COUNT).map(|_| archive.append_blob(1, &[7; RUN_BLOB_LEN]).unwrap());
    let first_offset = Vec::from_iter(offsets)[0];
    fill_archive(&mut archive, NUMBERS);
    let reader = archive.create_reader();
    reader.report_misplaced(first_offset);
    for index in 0..BLOB_COUNT {
        let offset = reader.find_unanchored_blob((first_offset, RUN_BLOB_LEN), RUN_BLOB_LEN, index);
        assert_eq!(offset, None);
    }
    assert_eq!(Vec::from_iter(reader.list_damage().unwrap()), [first_offset]);
}

/// Otherwise each such copy would look like a repair, and the span would never count as lost.
#[test]
fn keeps_reporting_a_span_after_a_copy_that_ends_before_its_misplaced_record() {
    let fixture = Fixture::new(None, 0);
    let reader = open_archive(&fixture.disk, fixture.len).unwrap().create_reader();
    scrub_once(&reader);
    let offset = *reader.list_damage().unwrap().first().unwrap();
    reader.repair(offset, &fixture.peer.read_raw(offset, fixture.len, 0).unwrap()).unwrap();
    assert!(reader.list_damage().unwrap().contains(&offset));
    reader.discard_span_checksum(offset).unwrap();
    assert!(!reader.list_damage().unwrap().contains(&offset));
}

/// A page covers 32 segments.
const PAGE_LEN: u64 = 32 * SEGMENT_LEN;

/// Appends records without anchors up to `len`, each of which is valid in the place of any other.
fn append_equal_blobs(archive: &mut Archive, len: u64, first_byte: u8) -> u64 {
    archive.enable_partitions();
    for byte in (first_byte..=u8::MAX).cycle().take(((len - archive.len()) / 1000) as usize) {
        archive.append_blob(1, &[byte; 991]).unwrap();
    }
    fill_archive(archive, 0..0)
}

/// Returns whether the checksums reveal a copy of the record at `offset` over the next one.
fn is_misplacement_found(disk: &MemoryFileSystem, len: u64, offset: u64) -> bool {
    let disk = disk.deep_copy();
    let reader = open_archive(&disk, len).unwrap().create_reader();
    assert!(reader.read_unverified(offset, 2000).is_ok());
    write_stream(&disk, SEGMENT_LEN, offset + 1000, &reader.read_raw(offset, len, 0).unwrap());
    is_corrupt(reader.verify_placement(offset + 1000))
}

#[test]
fn checkpoint_writes_only_the_latest_checksums_and_a_read_loads_the_others() {
    let disk = MemoryFileSystem::new();
    let mut archive = open_archive(&disk, 0).unwrap();
    append_equal_blobs(&mut archive, 3 * PAGE_LEN, 0);
    let early_len = read_file(&disk, CHECKSUMS_FILE).len();
    let len = append_equal_blobs(&mut archive, 9 * PAGE_LEN, 0);
    assert!(read_file(&disk, CHECKSUMS_FILE).len() < early_len * 5 / 4);
    for offset in [0, PAGE_LEN - 1000, 5 * PAGE_LEN, 8 * PAGE_LEN] {
        assert!(is_misplacement_found(&disk, len, offset), "offset {offset}");
    }

    // The scrub computes a lost page again, and no other is written.
    let [lost_name, other_name] = [3, 1].map(|number| format!("{CHECKSUMS_FILE}-{number:06}"));
    let expected = read_file(&disk, &lost_name);
    disk.flip_bit(&lost_name, 200);
    assert!(!is_misplacement_found(&disk, len, 3 * PAGE_LEN));
    let mut archive = open_archive(&disk, len).unwrap();
    archive
        .create_reader()
        .scrub(&mut crate::ScrubCursor::new(3 * PAGE_LEN), PAGE_LEN as usize)
        .unwrap();
    disk.remove_file(&other_name).unwrap();
    fill_archive(&mut archive, 0..0);
    assert_eq!(read_file(&disk, &lost_name), expected);
    assert!(disk.open_file(&other_name).unwrap().is_none());
}

#[test]
fn pages_of_truncated_records_apply_to_no_later_ones() {
    for operation_count in (0..24).step_by(3) {
        let disk = MemoryFileSystem::new();
        let mut archive = open_archive(&disk, 0).unwrap();
        let kept_len = append_equal_blobs(&mut archive, 2 * PAGE_LEN + 5000, 0);
        append_equal_blobs(&mut archive, 6 * PAGE_LEN, 0);
        archive.truncate(kept_len).unwrap();
        disk.set_operation_limit(Some(operation_count));
        _ = archive.create_sync_job().and_then(|job| job.run());
        disk.set_operation_limit(None);
        disk.lose_power(operation_count);
        let len =
            append_equal_blobs(&mut open_archive(&disk, kept_len).unwrap(), 7 * PAGE_LEN, 100);
        let reader = open_archive(&disk, len).unwrap().create_reader();
        scrub_once(&reader);
        assert!(!reader.has_suspected_damage());
        assert!(is_misplacement_found(&disk, len, 2 * PAGE_LEN));
    }
}
