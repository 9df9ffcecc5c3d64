//! Records that no peer supplies cost only their own requests, also on a replica that copies the rest.

use std::collections::BTreeSet;

use super::damage::{repair_all, scrub_once};
use super::misplacement::count_matches;
use super::*;
use crate::{SearchFilter, StorageError};

/// The last few have no run.
pub const BINDING_COUNT: u64 = 303;

/// Scrubs, and gives every damaged record a placeholder.
pub fn insert_placeholders(archive: &Archive) {
    let reader = archive.create_reader();
    scrub_once(&reader);
    for offset in reader.list_damage().unwrap() {
        reader.insert_placeholders(offset).unwrap();
    }
}

/// The copy has another hash key. Returns it after a restart.
pub fn copy_archive(source: &Archive) -> (MemoryFileSystem, Archive) {
    let disk = MemoryFileSystem::new();
    let options = StorageOptions { hash_seed: [9; 16], ..create_options() };
    let mut copy = Archive::open(share_disk(&disk), &options, 0).unwrap();
    let records = source.create_reader().read_unverified(0, source.len() as usize).unwrap();
    copy.append_raw(&records).unwrap();
    let len = fill_archive(&mut copy, 0..0);
    let copy = Archive::open(share_disk(&disk), &options, len).unwrap();
    (disk, copy)
}

/// Returns the numbers whose lookup fails, and asserts that every other one is exact.
pub fn list_refused_numbers(archive: &Archive) -> Vec<u64> {
    let is_refused = |&number: &u64| match find_number(archive, number) {
        Err(StorageError::DamagedRecord { .. }) => true,
        result => {
            let expected = (number < BINDING_COUNT).then(|| create_binding(number, number));
            assert_eq!(result.unwrap(), expected);
            false
        }
    };
    (0..BINDING_COUNT + 100).filter(is_refused).collect()
}

/// Returns the numbers of the bindings whose bytes differ between two streams.
pub fn list_damaged_numbers(intact: &[u8], damaged: &[u8]) -> Vec<u64> {
    let records = parse_records_at(intact, 0).map(Result::unwrap);
    let numbers = records.filter_map(|(range, record)| match record {
        ArchiveRecord::Binding(binding) if intact[range.clone()] != damaged[range] => {
            Some(binding.leaf_index)
        }
        _ => None,
    });
    numbers.collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn refuses_exactly_the_lost_requests_until_a_peer_supplies_them(
        seed: u64,
        damage_len in prop_oneof![1..2u64, 1..5000u64],
        is_at_end: bool,
    ) {
        let (disk, len) = create_filled_disk(BINDING_COUNT);
        let peer = open_archive(&disk.deep_copy(), len).unwrap().create_reader();
        let (intact, mut rng) = (read_stream(&peer), Rng::with_seed(seed));
        let start = rng.u64(if is_at_end { len - 300 } else { 0 }..len);
        let mut damaged = intact.clone();
        for offset in start..len.min(start + damage_len) {
            let name = Archive::format_segment_name(offset / SEGMENT_LEN);
            disk.flip_bit(&name, 8 * (SEGMENT_HEADER_LEN + offset % SEGMENT_LEN));
            damaged[offset as usize] ^= 1;
        }
        let segments = read_files(&disk, "archive-0");
        let source = open_archive(&disk, len).unwrap();
        insert_placeholders(&source);
        prop_assert!(read_files(&disk, "archive-0") == segments, "a placeholder changed a file");
        let (copy_disk, copy) = copy_archive(&source);
        // The placeholders are damaged too.
        let second_disk = copy_disk.deep_copy();
        let name = Archive::format_segment_name(start / SEGMENT_LEN);
        second_disk.flip_bit(&name, 8 * (SEGMENT_HEADER_LEN + start % SEGMENT_LEN));
        let second_copy = open_archive(&second_disk, len).unwrap();
        insert_placeholders(&second_copy);

        for mut archive in [source, copy, second_copy] {
            prop_assert_eq!(list_refused_numbers(&archive), list_damaged_numbers(&intact, &damaged));
            prop_assert!(is_corrupt(count_matches(&archive, &SearchFilter::default())));
            repair_all(&archive, &peer);
            prop_assert!(read_stream(&archive.create_reader()) == intact);
            check_bindings(&archive, BINDING_COUNT, 1);
            // Each search that fails starts the rebuild of one run.
            let match_count = (0..20).find_map(|_| {
                archive.flush().unwrap();
                count_matches(&archive, &SearchFilter::default()).ok()
            });
            prop_assert_eq!(match_count, Some(BINDING_COUNT as usize));
        }
    }
}

#[test]
fn one_lost_record_gives_every_damaged_one_without_a_run_a_placeholder_and_a_request() {
    let disk = MemoryFileSystem::new();
    let options = StorageOptions { archive_segment_len: 1 << 20, ..create_options() };
    let open = |len| Archive::open(share_disk(&disk), &options, len).unwrap();
    let len = fill_archive(&mut open(0), 0..BINDING_COUNT);
    let intact = read_stream(&open(len).create_reader());
    let (mut damaged, mut offsets) = (intact.clone(), BTreeSet::new());
    for (range, _) in parse_records_at(&intact, 0).flatten().step_by(2) {
        disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + range.start as u64));
        damaged[range.start] ^= 1;
        offsets.insert(range.start as u64);
    }
    let archive = open(len);
    let reader = archive.create_reader();
    assert!(reader.insert_placeholders(0).unwrap());
    assert_eq!(list_refused_numbers(&archive), list_damaged_numbers(&intact, &damaged));
    let mut reported_offsets = BTreeSet::from([0]);
    for _ in &offsets {
        reader.report_unrequested_records();
        reported_offsets.extend(reader.list_damage().unwrap());
    }
    assert_eq!(reported_offsets, offsets);
}

#[test]
fn indexes_and_copies_past_a_missing_segment() {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    let intact = read_stream(&open_archive(&disk, len).unwrap().create_reader());
    let mut damaged = intact.clone();
    damaged[..SEGMENT_LEN as usize].fill(0xff);
    disk.remove_file(FIRST_SEGMENT).unwrap();
    let source = open_archive(&disk, len).unwrap();
    insert_placeholders(&source);
    assert_eq!(
        list_refused_numbers(&copy_archive(&source).1),
        list_damaged_numbers(&intact, &damaged)
    );
}

#[test]
fn keeps_the_blob_after_a_lost_binding() {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    // The length of the first binding, which the first blob follows.
    disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + 5));
    let source = open_archive(&disk, len).unwrap();
    insert_placeholders(&source);
    assert_eq!(copy_archive(&source).1.read_blob(77).unwrap(), [0; 200]);
}

#[test]
fn binds_nothing_if_no_index_knows_the_lost_request() {
    let (disk, len) = create_filled_disk(3);
    disk.remove_file(TAIL_FILE).unwrap();
    disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + 20));
    let archive = open_archive(&disk, len).unwrap();
    insert_placeholders(&archive);
    assert!((0..10).all(|number| is_corrupt(find_number(&archive, number))));
}

#[test]
fn lists_a_damaged_record_before_many_placeholders() {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    let source = open_archive(&disk, len).unwrap();
    for number in 1..len / source.get_segment_len() {
        disk.remove_file(&Archive::format_segment_name(number)).unwrap();
    }
    insert_placeholders(&source);
    assert!(list_refused_numbers(&source).len() > 64);
    let (disk, copy) = copy_archive(&source);
    disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + 20));
    scrub_once(&copy.create_reader());
    assert_eq!(copy.create_reader().list_damage().unwrap().first(), Some(&0));
}

#[test]
fn shortens_a_placeholder_and_keeps_its_request() {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    // The first binding has 77 bytes, and a blob follows it.
    [20, 100]
        .iter()
        .for_each(|offset| _ = disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + offset)));
    let source = open_archive(&disk, len).unwrap();
    insert_placeholders(&source);
    let mut copy = open_archive(&MemoryFileSystem::new(), 0).unwrap();
    copy.append_raw(&source.create_reader().read_placeholder_prefix(0..77).unwrap()).unwrap();
    assert_eq!(fill_archive(&mut copy, 0..0), 77);
    assert!(is_corrupt(find_number(&copy, 0)));
    assert_eq!(find_number(&copy, 1).unwrap(), None);
}

#[test]
fn reads_a_record_again_after_a_transient_error() {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    let archive = open_archive(&disk, len).unwrap();
    disk.rename_file(FIRST_SEGMENT, "absent").unwrap();
    insert_placeholders(&archive);
    disk.rename_file("absent", FIRST_SEGMENT).unwrap();
    assert_eq!(archive.create_reader().list_damage().unwrap().pop_first(), None);
    check_bindings(&archive, BINDING_COUNT, 1);
}

#[test]
fn repairs_placeholders_from_renamed_segments_only_of_the_same_history() {
    let (source_disk, len) = create_filled_disk(BINDING_COUNT);
    let same_segment = read_file(&source_disk, FIRST_SEGMENT);
    let other_disk = MemoryFileSystem::new();
    let mut other = open_archive(&other_disk, 0).unwrap();
    other.append_binding(&create_binding(0, 7)).unwrap();
    other.append_blob(1, &[0; 200]).unwrap();
    fill_archive(&mut other, 2..10);
    source_disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + 20));
    let source = open_archive(&source_disk, len).unwrap();
    insert_placeholders(&source);
    let (disk, mut copy) = copy_archive(&source);
    for (segment, expected) in
        [(read_file(&other_disk, FIRST_SEGMENT), &[0][..]), (same_segment, &[])]
    {
        replace_file(&disk, "renamed-archive-00000000", &segment);
        copy.repair_from_renamed("renamed-").unwrap();
        assert_eq!(list_refused_numbers(&copy), expected);
    }
}

#[test]
fn repairs_the_first_records_of_a_placeholder_whose_last_record_the_peer_lacks() {
    let (peer_disk, len) = create_filled_disk(BINDING_COUNT);
    // The first binding has 77 bytes, and a blob follows it.
    peer_disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + 100));
    let disk = peer_disk.deep_copy();
    disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + 20));
    let [peer, source] = [&peer_disk, &disk].map(|disk| open_archive(disk, len).unwrap());
    insert_placeholders(&peer);
    insert_placeholders(&source);
    let (_, copy) = copy_archive(&source);
    let records = peer.create_reader().read_copy(0..len).unwrap();
    for archive in [source, copy] {
        assert_eq!(list_refused_numbers(&archive), [0]);
        archive.create_reader().repair(0, &records).unwrap();
        check_bindings(&archive, BINDING_COUNT, 1);
        assert!(read_stream(&archive.create_reader()) == records);
    }
    let is_equal = read_file(&disk, FIRST_SEGMENT) == read_file(&peer_disk, FIRST_SEGMENT);
    assert!(is_equal, "a placeholder overwrote the damaged blob");
}

#[test]
fn finds_no_placeholder_after_the_end_of_the_archive() {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    let archive = open_archive(&disk, len).unwrap();
    assert_eq!(archive.create_reader().read_placeholder_suffix(len + 1), None);
}

/// Damages the binding `number`.
fn damage_binding(disk: &MemoryFileSystem, len: u64, number: u64) {
    let stream = read_stream(&open_archive(&disk.deep_copy(), len).unwrap().create_reader());
    let is_selected = |record: &ArchiveRecord| matches!(record, ArchiveRecord::Binding(it) if it.leaf_index == number);
    let (range, _) =
        parse_records_at(&stream, 0).flatten().find(|(_, it)| is_selected(it)).unwrap();
    let offset = range.start as u64;
    let name = Archive::format_segment_name(offset / SEGMENT_LEN);
    assert!(disk.flip_bit(&name, 8 * (SEGMENT_HEADER_LEN + offset % SEGMENT_LEN)));
}

/// The next checkpoint adds one binding to the tail index, or starts it after a run that the restart cuts.
#[test]
fn keeps_the_request_of_a_lost_binding_after_a_restart_from_the_previous_checkpoint() {
    for later_count in [1, 10] {
        let disk = MemoryFileSystem::new();
        let mut archive = open_archive(&disk, 0).unwrap();
        let len = fill_archive(&mut archive, 0..BINDING_COUNT);
        fill_archive(&mut archive, BINDING_COUNT..BINDING_COUNT + later_count);
        // The damage follows the truncation.
        drop((archive, open_archive(&disk, len).unwrap()));
        damage_binding(&disk, len, BINDING_COUNT - 1);
        let archive = open_archive(&disk, len).unwrap();
        insert_placeholders(&archive);
        assert_eq!(list_refused_numbers(&archive), [BINDING_COUNT - 1], "{later_count}");
    }
}

/// The tail index lists no start between a blob and the next binding, which the restart removes.
#[test]
fn ends_the_placeholder_of_the_last_blob_at_the_checkpoint() {
    let disk = MemoryFileSystem::new();
    let mut archive = open_archive(&disk, 0).unwrap();
    let offset = archive.append_blob(1, &[1; 100]).unwrap();
    let len = fill_archive(&mut archive, 0..0);
    archive.append_blob(1, &[2; 100]).unwrap();
    fill_archive(&mut archive, 1..2);
    assert!(disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + offset)));
    let archive = open_archive(&disk, len).unwrap();
    insert_placeholders(&archive);
    assert_eq!(find_number(&archive, 1).unwrap(), None);
}

/// Returns a disk with blobs of `blob_len` bytes, their offsets, and the archive's length.
fn create_blob_disk(
    blob_len: usize,
    options: &StorageOptions,
) -> (MemoryFileSystem, [u64; 4], u64) {
    let disk = MemoryFileSystem::new();
    let mut archive = Archive::open(share_disk(&disk), options, 0).unwrap();
    let offsets = [1, 2, 3, 4].map(|byte| archive.append_blob(1, &vec![byte; blob_len]).unwrap());
    (disk, offsets, fill_archive(&mut archive, 0..0))
}

#[test]
fn passes_a_misplaced_record_that_leaves_no_room_for_a_placeholder() {
    let (disk, offsets, len) = create_blob_disk(50, &create_options());
    let file = disk.open_file(FIRST_SEGMENT).unwrap().unwrap();
    let record = file.read_range(SEGMENT_HEADER_LEN, offsets[1] as usize).unwrap();
    file.write_at(SEGMENT_HEADER_LEN + offsets[1] + 3, &record).unwrap();
    let archive = open_archive(&disk, len).unwrap();
    insert_placeholders(&archive);
    assert_eq!(find_number(&archive, 0).unwrap(), None);
    assert_eq!(archive.read_blob(offsets[3]).unwrap(), [4; 50]);
}

#[test]
fn keeps_an_intact_blob_between_two_unreadable_sectors() {
    let options = StorageOptions::default();
    let (disk, offsets, len) = create_blob_disk(4000, &options);
    for offset in [offsets[0], offsets[2]] {
        disk.set_unreadable(FIRST_SEGMENT, SEGMENT_HEADER_LEN + offset + 2000);
    }
    let archive = Archive::open(share_disk(&disk), &options, len).unwrap();
    insert_placeholders(&archive);
    assert_eq!(archive.read_blob(offsets[1]).unwrap(), [2; 4000]);
}

/// The run ends beyond the archive, so its last record does not reveal that it is of another history.
#[test]
fn saves_no_tail_index_from_a_cut_run_that_a_record_contradicts() {
    let (disk, other_disk) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let [mut archive, mut other] = [&disk, &other_disk].map(|it| open_archive(it, 0).unwrap());
    let offset = fill_archive(&mut archive, 1..3);
    let len = fill_archive(&mut archive, 3..4);
    [1..3, 4..20].into_iter().for_each(|numbers| _ = fill_archive(&mut other, numbers));
    let name = &list_files(&other_disk, RUN_PREFIX)[0];
    replace_file(&disk, name, &read_file(&other_disk, name));
    disk.remove_file(TAIL_FILE).unwrap();
    drop(open_archive(&disk, len).unwrap());

    assert!(disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + offset + 20)));
    let archive = open_archive(&disk, len).unwrap();
    archive.create_reader().insert_placeholders(offset).unwrap();
    assert!(is_corrupt(find_number(&archive, 3)));
}
