use super::partitions::{create_small_options, open_partitioned};
use super::*;
use crate::{ScrubCursor, StorageError};

const BINDING_COUNT: u64 = 500;

pub fn scrub_once(reader: &ArchiveReader) {
    let mut cursor = ScrubCursor::default();
    while cursor.pass_count == 0 {
        reader.scrub(&mut cursor, 3000).unwrap();
    }
}

/// Repairs from `peer` until no damage is known, and returns the number of repairs.
fn repair_from(reader: &ArchiveReader, peer: &ArchiveReader) -> usize {
    let repair = |offset| {
        reader.repair(offset, &peer.read_raw(offset, peer.get_flushed_len(), 500).unwrap()).unwrap()
    };
    std::iter::from_fn(|| reader.list_damage().unwrap().pop_first()).map(repair).count()
}

/// Flips a bit, zeroes or cuts a range, removes the file, or replaces it with one of `names`.
fn damage_file(disk: &MemoryFileSystem, name: &str, names: &[String], rng: &mut Rng) {
    let Some(file) = disk.open_file(name).unwrap() else { return };
    let len = file.get_len().unwrap();
    let offset = rng.u64(..len.max(1));
    match rng.u8(..6) {
        0 => file.write_at(offset, &vec![0; rng.u64(..=len - offset) as usize]).unwrap(),
        1 => file.set_len(offset).unwrap(),
        2 => disk.remove_file(name).unwrap(),
        3 if let Some(other) = disk.open_file(rng.choice(names).unwrap()).unwrap() => {
            replace_file(disk, name, &other.read_all().unwrap());
        }
        _ => _ = disk.flip_bit(name, rng.u64(..)),
    }
}

/// Asks `peer` for each damaged record, until a whole scrub finds none.
pub fn repair_all(archive: &Archive, peer: &ArchiveReader) {
    let reader = archive.create_reader();
    for _ in 0..BINDING_COUNT {
        scrub_once(&reader);
        let Some(offset) = reader.list_damage().unwrap().pop_first() else { return };
        reader.repair(offset, &peer.read_raw(offset, archive.len(), 1000).unwrap()).unwrap();
    }
    panic!("the repairs do not end");
}

#[test]
fn opens_without_reading_indexed_records_and_reports_their_damage_on_lookup() {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    // Every byte of the first binding.
    for offset in SEGMENT_HEADER_LEN..SEGMENT_HEADER_LEN + 77 {
        let copy = disk.deep_copy();
        copy.flip_bit(FIRST_SEGMENT, offset * 8 + offset % 8);
        let archive = open_archive(&copy, len).unwrap();
        let reader = archive.create_reader();
        assert!(!reader.has_suspected_damage());
        assert!(find_number(&archive, 1).unwrap().is_some());
        let result = find_number(&archive, 0);
        assert!(matches!(result, Err(StorageError::DamagedRecord { offset: 0, .. })), "{result:?}");
        assert_eq!(reader.list_damage().unwrap().pop_first(), Some(0));
        assert!(is_corrupt(reader.read_raw(0, len, 1000)), "offset {offset}");
    }
}

#[test]
fn reports_damage_to_latest_duplicate() {
    let disk = MemoryFileSystem::new();
    let mut archive = open_archive(&disk, 0).unwrap();
    (0..2).for_each(|leaf_index| archive.append_binding(&create_binding(0, leaf_index)).unwrap());
    archive.flush().unwrap();
    disk.flip_bit(FIRST_SEGMENT, (SEGMENT_HEADER_LEN + archive.len() - 1) * 8);
    assert!(is_corrupt(find_number(&archive, 0)));
}

#[test]
fn appends_while_a_damaged_record_stops_the_indexing() {
    let (disk, len) = create_filled_disk(10);
    let peer = open_archive(&disk.deep_copy(), len).unwrap().create_reader();
    disk.flip_bit(FIRST_SEGMENT, 8 * len);
    let mut archive = open_archive(&disk, len).unwrap();
    fill_archive(&mut archive, 10..200);
    assert!(is_corrupt(find_number(&archive, 1000)));
    assert_eq!(repair_from(&archive.create_reader(), &peer), 1);
    check_bindings(&archive, 200, 1);
}

#[test]
fn dismisses_read_at_wrong_offset() {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    let reader = open_archive(&disk, len).unwrap().create_reader();
    for (offset, end) in [(1, len), (0, 1), (len - 1, len)] {
        assert!(is_corrupt(reader.read_raw(offset, end, 100)));
        assert!(reader.has_suspected_damage());
        assert_eq!(reader.list_damage().unwrap().pop_first(), None);
        assert!(!reader.has_suspected_damage());
    }
}

#[test]
fn refuses_repair_from_damaged_copy_or_another_history() {
    let (disk, other_disk) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let (mut archive, mut other) =
        (open_archive(&disk, 0).unwrap(), open_archive(&other_disk, 0).unwrap());
    fill_archive(&mut archive, 4001..4010);
    fill_archive(&mut other, 5001..5010);
    let reader = archive.create_reader();
    let mut damaged_copy = read_stream(&reader);
    damaged_copy[200] ^= 1;
    disk.flip_bit(FIRST_SEGMENT, 8 * 50);
    let segment = read_file(&disk, FIRST_SEGMENT);
    assert!(is_invalid_argument(reader.repair(0, &damaged_copy)));
    assert!(is_invalid_argument(reader.repair(0, &read_stream(&other.create_reader()))));
    assert_eq!(read_file(&disk, FIRST_SEGMENT), segment);
}

#[test]
fn workers_resume_a_rebuild_after_a_repair() {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    let peer = open_archive(&disk.deep_copy(), len).unwrap().create_reader();
    let options = StorageOptions { thread_count: 2, ..create_options() };
    let archive = Archive::open(share_disk(&disk), &options, len).unwrap();
    disk.flip_bit(&list_files(&disk, RUN_PREFIX)[0], 8 * 100);
    disk.flip_bit("archive-00000001", 8 * 100);
    let error = (0..BINDING_COUNT).find_map(|number| find_number(&archive, number).err());
    assert!(matches!(error, Some(StorageError::DamagedRecord { .. })), "{error:?}");
    assert_eq!(repair_from(&archive.create_reader(), &peer), 1);
    check_bindings(&archive, BINDING_COUNT, 1);
}

#[test]
fn repair_shortens_a_segment_that_a_longer_file_replaced() {
    let (disk, len) = create_filled_disk(BINDING_COUNT);
    let peer_disk = disk.deep_copy();
    let peer = open_archive(&peer_disk, len).unwrap().create_reader();
    let mut bytes = read_file(&disk, FIRST_SEGMENT);
    bytes[100] ^= 1;
    bytes.extend([7; 100]);
    replace_file(&disk, FIRST_SEGMENT, &bytes);
    let reader = open_archive(&disk, len).unwrap().create_reader();
    scrub_once(&reader);
    repair_from(&reader, &peer);
    assert!(read_file(&disk, FIRST_SEGMENT) == read_file(&peer_disk, FIRST_SEGMENT));
}

proptest! {
    /// Damages segments and index files, before or after the archive is opened.
    #[test]
    fn never_answers_wrongly_and_heals_completely(seed: u64, is_open: bool) {
        let rng = &mut Rng::with_seed(seed);
        let (disk, len) = create_filled_disk(BINDING_COUNT);
        let peer_disk = disk.deep_copy();
        let peer = open_archive(&peer_disk, len).unwrap().create_reader();
        let mut names = disk.list_files().unwrap();
        let archive = is_open.then(|| open_archive(&disk, len).unwrap());
        if !is_open {
            // Without it, the archive does not open.
            names.remove(len.div_ceil(SEGMENT_LEN) as usize - 1);
        }
        let (segment_names, index_names): (Vec<_>, Vec<_>) =
            names.into_iter().partition(|name| name.starts_with("archive-0"));
        for _ in 0..rng.u8(1..4) {
            let names = if rng.bool() { &segment_names } else { &index_names };
            let name = rng.choice(names).unwrap();
            damage_file(&disk, name, if rng.bool() { &segment_names } else { &index_names }, rng);
        }
        let mut archive = archive.unwrap_or_else(|| open_archive(&disk, len).unwrap());
        let reader = archive.create_reader();
        for number in (0..BINDING_COUNT).filter(|_| seed % 2 == 0) {
            match find_number(&archive, number) {
                Ok(found) => prop_assert_eq!(found, Some(create_binding(number, number))),
                Err(StorageError::DamagedRecord { .. }) => prop_assert!(reader.has_suspected_damage()),
                Err(error) => panic!("{error}"),
            }
        }
        // A scrub step ends at its first damage, so each of the three can need its own pass.
        for _ in 0..3 {
            scrub_once(&reader);
            archive.flush().unwrap();
            repair_from(&reader, &peer);
            archive.flush().unwrap();
        }
        // Only bytes beyond the archive's end may remain, and the next start must remove them.
        let restarted_disk = disk.deep_copy();
        open_archive(&restarted_disk, len).unwrap();
        prop_assert!(read_files(&restarted_disk, "archive-0") == read_files(&peer_disk, "archive-0"));
        for name in list_files(&peer_disk, "archive-0") {
            prop_assert!(read_file(&disk, &name).starts_with(&read_file(&peer_disk, &name)), "{}", name);
        }
        for name in list_files(&disk, RUN_PREFIX).iter().filter(|name| index_names.contains(name)) {
            prop_assert!(read_file(&disk, name) == read_file(&peer_disk, name), "{}", name);
        }
        check_bindings(&archive, BINDING_COUNT, 1);
    }
}

#[test]
fn does_not_open_with_an_unreadable_last_block() {
    let (disk, len) = create_filled_disk(10);
    disk.set_unreadable(FIRST_SEGMENT, SEGMENT_HEADER_LEN + len - 1);
    assert!(open_archive(&disk, len).is_err_and(|error| error.is_unreadable()));
}

#[test]
fn rebuilds_only_the_run_whose_footer_is_damaged_or_whose_file_is_missing() {
    let (intact_disk, len) = create_filled_disk(1500);
    let names = list_files(&intact_disk, RUN_PREFIX);
    // A start does not read this frame, so the damage remains unless the run is built again.
    intact_disk.flip_bit(&names[2], 8 * 40);
    let expected_files = read_files(&intact_disk, RUN_PREFIX);
    assert!(names.len() >= 4, "{names:?}");
    for (name, is_missing) in [(&names[0], false), (&names[1], false), (&names[1], true)] {
        let disk = intact_disk.deep_copy();
        match is_missing {
            true => disk.remove_file(name).unwrap(),
            false => _ = disk.flip_bit(name, 8 * (read_file(&disk, name).len() as u64 - 1)),
        }
        // A rebuild that does not continue the intact runs would use another hash key.
        let options = StorageOptions { hash_seed: [2; 16], ..create_options() };
        let archive = Archive::open(share_disk(&disk), &options, len).unwrap();
        assert!(read_files(&disk, RUN_PREFIX) == expected_files, "{name}");
        check_bindings(&archive, 1500, 1);
    }
}

fn damage_footer(disk: &MemoryFileSystem, name: &str) {
    assert!(disk.flip_bit(name, 8 * (read_file(disk, name).len() as u64 - 1)));
}

#[test]
fn keeps_the_runs_and_partitions_after_a_damaged_run_with_a_damaged_record() {
    let (original, options) = (MemoryFileSystem::new(), create_small_options(0));
    let len = fill_archive(&mut open_partitioned(&original, &options, 0).unwrap(), 0..1500);
    let peer = open_partitioned(&original, &options, len).unwrap().create_reader();
    let names = list_files(&original, RUN_PREFIX);
    // A start does not read this frame, so the damage remains unless the run is built again.
    original.flip_bit(&names[5], 8 * 40);
    let expected_files = read_files(&original, "archive-index-");
    // A rebuild that does not continue the intact runs would use another hash key.
    let options = StorageOptions { hash_seed: [2; 16], ..options };
    for (name, position) in [(&names[0], 20), (&names[1], SEGMENT_LEN - 1)] {
        let disk = original.deep_copy();
        damage_footer(&disk, name);
        let number = u64::from(position != 20);
        disk.flip_bit(&Archive::format_segment_name(number), 8 * (SEGMENT_HEADER_LEN + position));
        // The second start finds what the first has kept.
        drop(open_partitioned(&disk, &options, len).unwrap());
        let archive = open_partitioned(&disk, &options, len).unwrap();
        for number in [0, 700, 1499, 5000] {
            assert!(is_corrupt(find_number(&archive, number)), "request {number}");
        }
        repair_from(&archive.create_reader(), &peer);
        check_bindings(&archive, 1500, 500);
        assert!(read_files(&disk, "archive-index-") == expected_files, "{name}");
    }
}

#[test]
fn truncation_removes_the_runs_after_a_gap_that_awaits_a_repair() {
    let disk = MemoryFileSystem::new();
    let mut archive = open_archive(&disk, 0).unwrap();
    let [short_len, len] = [0..1000, 1000..1500].map(|numbers| fill_archive(&mut archive, numbers));
    drop(archive);
    let peer = open_archive(&disk.deep_copy(), len).unwrap().create_reader();
    damage_footer(&disk, &list_files(&disk, RUN_PREFIX)[0]);
    disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + 20));
    let mut archive = open_archive(&disk, len).unwrap();
    archive.truncate(short_len).unwrap();
    fill_archive(&mut archive, 5000..5600);
    repair_from(&archive.create_reader(), &peer);
    check_bindings(&archive, 1000, 1);
    (5000..5600).for_each(|number| assert!(find_number(&archive, number).unwrap().is_some()));
}

#[test]
fn rebuilds_a_run_that_is_longer_than_the_free_space() {
    // The footer is read at a start, and the other frame by a lookup.
    for is_footer in [true, false] {
        let (disk, len) = create_filled_disk(1500);
        open_archive(&disk, len).unwrap().flush().unwrap();
        let name = &list_files(&disk, RUN_PREFIX)[0];
        let intact = read_file(&disk, name);
        disk.flip_bit(name, 8 * if is_footer { intact.len() as u64 - 1 } else { 40 });
        disk.set_capacity(Some(disk.get_used_len() + intact.len() as u64 * 3 / 4));
        let mut archive = open_archive(&disk, len).unwrap();
        check_bindings(&archive, 1500, 1);
        assert!(!list_files(&disk, RUN_PREFIX).contains(name));
        check_bindings(&open_archive(&disk.deep_copy(), len).unwrap(), 1500, 1);
        disk.set_capacity(None);
        fill_archive(&mut archive, 0..0);
        assert!(read_file(&disk, name) == intact);
    }
}

#[test]
fn keeps_a_damaged_run_on_a_full_disk_while_one_of_its_records_is_damaged() {
    let (disk, len) = create_filled_disk(1500);
    let mut archive = open_archive(&disk, len).unwrap();
    archive.flush().unwrap();
    let name = &list_files(&disk, RUN_PREFIX)[0];
    disk.flip_bit(name, 8 * 40);
    disk.flip_bit("archive-00000001", 8 * 500);
    let damaged = read_file(&disk, name);
    disk.set_capacity(Some(disk.get_used_len() + damaged.len() as u64 * 3 / 4));
    assert!((0..1500).any(|number| is_corrupt(find_number(&archive, number))));
    archive.flush().unwrap();
    assert!(read_file(&disk, name) == damaged);
}

#[test]
fn idle_checkpoint_writes_a_file_only_if_it_is_damaged() {
    let (disk, len) = create_filled_disk(3);
    let mut archive = open_archive(&disk, len).unwrap();
    let expected = read_file(&disk, TAIL_FILE);
    disk.set_capacity(Some(disk.get_used_len()));
    fill_archive(&mut archive, 0..0);
    disk.set_capacity(None);
    disk.flip_bit(TAIL_FILE, 200);
    fill_archive(&mut archive, 0..0);
    assert_eq!(read_file(&disk, TAIL_FILE), expected);
}
