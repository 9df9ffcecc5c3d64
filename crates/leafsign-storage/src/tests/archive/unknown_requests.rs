//! Records that are lost together with their index.

use std::ops::Range;

use super::damage::{repair_all, scrub_once};
use super::misplacement::count_matches;
use super::placeholders::{
    BINDING_COUNT, copy_archive, insert_placeholders, list_damaged_numbers, list_refused_numbers,
};
use super::*;
use crate::SearchFilter;

fn damage_range(disk: &MemoryFileSystem, range: Range<u64>) {
    for offset in range {
        let name = Archive::format_segment_name(offset / SEGMENT_LEN);
        disk.flip_bit(&name, 8 * (SEGMENT_HEADER_LEN + offset % SEGMENT_LEN));
    }
}

fn remove_indexes(disk: &MemoryFileSystem) {
    list_files(disk, "archive-index").iter().for_each(|name| disk.remove_file(name).unwrap());
}

fn insert_unknown_placeholders(archive: &mut Archive) {
    let reader = archive.create_reader();
    scrub_once(&reader);
    for offset in reader.list_damage().unwrap() {
        reader.insert_unknown_placeholders(offset).unwrap();
    }
    archive.flush().unwrap();
}

/// Returns the numbers of the bindings that no lookup finds, and asserts that the others are exact.
fn list_hidden_numbers(archive: &Archive) -> Vec<u64> {
    let is_hidden = |&number: &u64| {
        let binding = find_number(archive, number).unwrap();
        binding.inspect(|it| assert_eq!(*it, create_binding(number, number))).is_none()
    };
    (0..BINDING_COUNT).filter(is_hidden).collect()
}

/// Repairs from `peer`, which may have placeholders, until a pass changes nothing.
fn merge_from(archive: &Archive, peer: &Archive) {
    let (reader, peer) = (archive.create_reader(), peer.create_reader());
    let read_state = || (read_stream(&reader), reader.list_damage().unwrap());
    loop {
        // A lookup indexes the repaired records.
        _ = find_number(archive, 0);
        scrub_once(&reader);
        let state = read_state();
        for &offset in &state.1 {
            let records = peer.read_placeholder_suffix(offset);
            let records = records.unwrap_or_else(|| peer.read_copy(offset..archive.len()).unwrap());
            reader.repair(offset, &records).unwrap();
        }
        if read_state() == state {
            return;
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn hides_only_the_damaged_bindings_until_a_peer_supplies_them(
        seed: u64,
        damage_len in prop_oneof![1..2u64, 1..5000u64],
        is_index_open: bool,
    ) {
        let (disk, len) = create_filled_disk(BINDING_COUNT);
        let peer = open_archive(&disk.deep_copy(), len).unwrap().create_reader();
        let (intact, start) = (read_stream(&peer), Rng::with_seed(seed).u64(..len - 2000));
        let range = start..len.min(start + damage_len);
        let mut damaged = intact.clone();
        range.clone().for_each(|offset| damaged[offset as usize] ^= 1);
        let open_source = is_index_open.then(|| open_archive(&disk, len).unwrap());
        damage_range(&disk, range.clone());
        for name in list_files(&disk, "archive-index") {
            let file = disk.open_file(&name).unwrap().unwrap();
            file.write_at(0, &vec![0; file.get_len().unwrap() as usize]).unwrap();
        }
        let mut source = open_source.unwrap_or_else(|| open_archive(&disk, len).unwrap());
        insert_unknown_placeholders(&mut source);
        insert_unknown_placeholders(&mut source);
        source.create_sync_job().unwrap().run().unwrap();
        let mut restarted = open_archive(&disk.deep_copy(), len).unwrap();
        insert_unknown_placeholders(&mut restarted);
        let (_, copy) = copy_archive(&source);

        for archive in [source, restarted, copy] {
            prop_assert_eq!(list_hidden_numbers(&archive), list_damaged_numbers(&intact, &damaged));
            let ranges = archive.list_unknown_ranges();
            prop_assert!(range.clone().all(|offset| ranges.iter().any(|it| it.contains(&offset))));
            let filter = SearchFilter { team_id: Some(0), ..SearchFilter::default() };
            prop_assert!(is_corrupt(count_matches(&archive, &filter)));
            repair_all(&archive, &peer);
            prop_assert!(read_stream(&archive.create_reader()) == intact);
            check_bindings(&archive, BINDING_COUNT, 1);
            prop_assert_eq!(archive.list_unknown_ranges(), []);
        }
    }

    /// Only the bindings that both have lost remain, and the peer's index still names them.
    #[test]
    fn narrows_a_placeholder_to_the_records_that_the_peer_lacks_too(seed: u64, is_stored: bool) {
        let (disk, len) = create_filled_disk(BINDING_COUNT);
        let (peer_disk, mut rng) = (disk.deep_copy(), Rng::with_seed(seed));
        let start = rng.u64(..len - 1000);
        let peer_offset = start + rng.u64(..1000);
        damage_range(&disk, start..start + 1000);
        remove_indexes(&disk);
        damage_range(&peer_disk, peer_offset..peer_offset + 1);
        let [mut archive, peer] = [&disk, &peer_disk].map(|disk| open_archive(disk, len).unwrap());
        insert_placeholders(&peer);
        insert_unknown_placeholders(&mut archive);
        let archive = if is_stored { copy_archive(&archive).1 } else { archive };
        merge_from(&archive, &peer);
        prop_assert_eq!(list_refused_numbers(&archive), list_refused_numbers(&peer));
        prop_assert_eq!(archive.list_unknown_ranges(), []);
    }
}

/// Loses the records in `range` with the first run, and repairs them. Returns whether the second run's file remains.
fn keeps_later_run(range: Range<u64>, is_index_open: bool) -> bool {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    let peer = open_archive(&disk.deep_copy(), len).unwrap().create_reader();
    let names = list_files(&disk, RUN_PREFIX);
    let open_source = is_index_open.then(|| open_archive(&disk, len).unwrap());
    let file = disk.open_file(&names[0]).unwrap().unwrap();
    file.write_at(0, &vec![0; file.get_len().unwrap() as usize]).unwrap();
    damage_range(&disk, range.clone());
    // A write through this handle shows in the directory only while the file has not been replaced.
    let later_file = disk.open_file(&names[1]).unwrap().unwrap();
    let later_len = later_file.get_len().unwrap();
    let mut archive = open_source.unwrap_or_else(|| open_archive(&disk, len).unwrap());
    (0..2).for_each(|_| insert_unknown_placeholders(&mut archive));
    let is_hidden = |number| matches!(find_number(&archive, number), Ok(None));
    assert!(archive.list_unknown_ranges()[0].contains(&range.start));
    match range.start < 50 {
        true => assert_eq!(list_hidden_numbers(&archive).first(), Some(&0)),
        false => assert!((0..BINDING_COUNT).any(is_hidden)),
    }
    repair_all(&archive, &peer);
    check_bindings(&archive, BINDING_COUNT, 1);
    later_file.write_at(later_len, &[0]).unwrap();
    disk.open_file(&names[1]).unwrap().is_some_and(|it| it.get_len().unwrap() > later_len)
}

#[test]
fn placeholder_with_unknown_requests_keeps_the_later_runs() {
    assert!(keeps_later_run(20..21, false) && keeps_later_run(20..21, true));
}

#[test]
fn keeps_the_later_runs_if_lost_records_cross_the_end_of_a_chunk() {
    for end in (600..2000).step_by(97) {
        assert!(keeps_later_run(20..end, false) && keeps_later_run(20..end, true), "{end}");
    }
}

/// Returns the offset of the first record of the second run.
fn find_second_run_start() -> u64 {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    let chunk_count = list_files(&disk, RUN_PREFIX)[0].rsplit('-').next().unwrap().parse().unwrap();
    let records = read_stream(&open_archive(&disk, len).unwrap().create_reader());
    let mut ends = parse_records_at(&records, 0).map(|item| item.unwrap().0.end as u64);
    (0..chunk_count)
        .fold(0, |start, _: u64| ends.find(|end| *end >= start + SEGMENT_LEN / 4).unwrap())
}

#[test]
fn keeps_the_later_run_if_lost_records_cross_its_start() {
    let start = find_second_run_start();
    assert!(keeps_later_run(start - 100..start + 100, false));
    assert!(keeps_later_run(start - 100..start + 100, true));
}

/// The later runs follow the placeholder's chunks, and the repair moves the ends of those back.
#[test]
fn keeps_the_runs_that_were_built_after_a_placeholder_when_it_is_repaired() {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    let peer = open_archive(&disk.deep_copy(), len).unwrap().create_reader();
    damage_range(&disk, 20..800);
    remove_indexes(&disk);
    let mut archive = open_archive(&disk, len).unwrap();
    insert_unknown_placeholders(&mut archive);
    let name = &list_files(&disk, RUN_PREFIX)[1];
    let expected = read_file(&disk, name);
    repair_all(&archive, &peer);
    check_bindings(&archive, BINDING_COUNT, 1);
    assert!(read_file(&disk, name) == expected);

    // The rebuild of a damaged run ends where that run did.
    assert!(disk.flip_bit(&list_files(&disk, RUN_PREFIX)[0], 8 * 100));
    scrub_once(&archive.create_reader());
    archive.flush().unwrap();
    check_bindings(&archive, BINDING_COUNT, 1);
    check_bindings(&open_archive(&disk, len).unwrap(), BINDING_COUNT, 1);
    assert!(read_file(&disk, name) == expected);
}

/// Returns the disk of an archive of `count` bindings with two adjacent placeholders, that archive, and an
/// intact peer. The first placeholder fills a chunk.
fn create_long_loss(count: u64) -> (MemoryFileSystem, Archive, Archive) {
    let disk = MemoryFileSystem::new();
    let options = StorageOptions { archive_segment_len: 4 << 20, ..create_options() };
    let open = |disk, len| Archive::open(share_disk(disk), &options, len).unwrap();
    let len = fill_archive(&mut open(&disk, 0), 0..count);
    let peer_disk = disk.deep_copy();
    remove_indexes(&disk);
    let file = disk.open_file(FIRST_SEGMENT).unwrap().unwrap();
    file.write_at(SEGMENT_HEADER_LEN + 1000, &vec![0; 1_200_000]).unwrap();
    let (mut archive, peer) = (open(&disk, len), open(&peer_disk, len));
    assert!(archive.create_reader().insert_unknown_placeholders(1000).unwrap());
    archive.flush().unwrap();
    assert_eq!(archive.list_unknown_ranges().len(), 2);
    (disk, archive, peer)
}

/// The second run starts at the cut between two placeholders.
#[test]
fn keeps_the_runs_after_one_that_starts_inside_a_repaired_record() {
    let (disk, archive, peer) = create_long_loss(42_000);
    let name = &list_files(&disk, RUN_PREFIX)[2];
    let expected = read_file(&disk, name);
    merge_from(&archive, &peer);
    check_bindings(&archive, 42_000, 7);
    assert!(read_file(&disk, name) == expected);
}

#[test]
fn repairs_a_record_across_the_cut_between_two_placeholders() {
    let (_, archive, peer) = create_long_loss(20_000);
    let len = archive.len();
    let (reader, peer) = (archive.create_reader(), peer.create_reader());
    let offset = reader.list_damage().unwrap().pop_first().unwrap();
    let records = peer.read_raw(offset, len, 100_000).unwrap();
    reader.repair(offset, &records).unwrap();
    // The rest is listed before the index is loaded again, and one reply covers both placeholders.
    let offset = offset + records.len() as u64;
    assert!(reader.list_damage().unwrap().contains(&offset));
    reader.repair(offset, &peer.read_copy(offset..len).unwrap()).unwrap();
    assert!(read_stream(&reader) == read_stream(&peer));
    check_bindings(&archive, 20_000, 7);
}

#[test]
fn lookup_outside_a_range_is_equal_with_and_without_its_records() {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    let intact = open_archive(&disk.deep_copy(), len).unwrap();
    damage_range(&disk, 20..21);
    let unindexed_disk = disk.deep_copy();
    remove_indexes(&unindexed_disk);
    let [indexed, mut unindexed] =
        [&disk, &unindexed_disk].map(|it| open_archive(it, len).unwrap());
    insert_placeholders(&indexed);
    insert_unknown_placeholders(&mut unindexed);
    let ranges = unindexed.list_unknown_ranges();
    let (lost, next) = (create_binding(0, 0), create_binding(0, 1000));
    let request = (lost.team_id, lost.key_id, lost.request_id.as_str());
    for mut archive in [intact, indexed, unindexed] {
        assert_eq!(archive.find_binding_outside(request, &ranges).unwrap(), None);
        archive.append_binding(&next).unwrap();
        assert_eq!(archive.find_binding_outside(request, &ranges).unwrap().as_ref(), Some(&next));
    }
}

#[test]
fn finds_the_binding_that_replaces_a_stored_placeholder() {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    damage_range(&disk, 20..21);
    let source = open_archive(&disk, len).unwrap();
    insert_placeholders(&source);
    let (_, mut copy) = copy_archive(&source);
    assert!(is_corrupt(find_number(&copy, 0)));
    copy.append_binding(&create_binding(0, 1000)).unwrap();
    assert_eq!(find_number(&copy, 0).unwrap(), Some(create_binding(0, 1000)));
}
