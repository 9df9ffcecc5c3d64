//! A record that is lost with its index fails no lookup that it cannot affect, and every other one.

use super::*;

const BINDING_COUNT: u64 = 300;
const LOST_NUMBER: usize = 50;

/// Returns a disk without indexes and without binding `LOST_NUMBER`, and the offset of each binding.
/// The last offset is the archive's length.
fn create_damaged_disk(is_anchored: impl Fn(u64) -> bool) -> (MemoryFileSystem, Vec<u64>) {
    let disk = MemoryFileSystem::new();
    let (mut archive, mut offsets) = (open_archive(&disk, 0).unwrap(), vec![0]);
    for number in 0..BINDING_COUNT {
        archive.set_history_hash(is_anchored(number).then_some(*b"hash"));
        if number != LOST_NUMBER as u64 + 1 {
            archive.start_span();
        }
        offsets.push(fill_archive(&mut archive, number..number + 1));
    }
    drop(archive);
    list_files(&disk, "archive-index").iter().for_each(|name| disk.remove_file(name).unwrap());
    damage_record(&disk, offsets[LOST_NUMBER]);
    (disk, offsets)
}

fn damage_record(disk: &MemoryFileSystem, offset: u64) {
    let name = Archive::format_segment_name(offset / SEGMENT_LEN);
    assert!(disk.flip_bit(&name, 8 * (SEGMENT_HEADER_LEN + offset % SEGMENT_LEN)));
}

fn find_leaf(archive: &Archive, min_offset: u64, number: u64) -> Result<Option<u64>> {
    let BindingRecord { team_id, key_id, request_id, .. } = create_binding(number, 0);
    let binding = archive.find_binding_since(min_offset, (team_id, key_id, &request_id))?;
    Ok(binding.map(|binding| binding.leaf_index))
}

#[test]
fn finds_every_binding_after_a_record_without_an_index() {
    let (disk, offsets) = create_damaged_disk(|_| true);
    let len = offsets[BINDING_COUNT as usize];
    let mut archive = open_archive(&disk, len).unwrap();
    for first_number in [200, 100, 150, LOST_NUMBER + 2] {
        for number in first_number as u64..BINDING_COUNT + 20 {
            let leaf = find_leaf(&archive, offsets[first_number], number).unwrap();
            assert_eq!(leaf, (number < BINDING_COUNT).then_some(number));
        }
    }
    // The last one is in the damaged span.
    for min_offset in [0, offsets[LOST_NUMBER], offsets[LOST_NUMBER + 1]] {
        assert!(is_corrupt(find_leaf(&archive, min_offset, BINDING_COUNT)));
    }
    archive.set_history_hash(Some(*b"hash"));
    // Each replaces an earlier binding, and has the offset of the one that was truncated.
    for number in [210, 220] {
        archive.append_binding(&create_binding(number, 999)).unwrap();
        assert_eq!(find_leaf(&archive, offsets[200], number).unwrap(), Some(999));
        archive.truncate(len).unwrap();
    }
}

#[test]
fn fails_before_a_second_damaged_record_or_one_without_an_anchor() {
    for is_damaged in [true, false] {
        let (disk, offsets) = create_damaged_disk(|number| is_damaged || number != 150);
        if is_damaged {
            damage_record(&disk, offsets[150]);
        }
        let archive = open_archive(&disk, offsets[BINDING_COUNT as usize]).unwrap();
        for _ in 0..2 {
            assert_eq!(find_leaf(&archive, offsets[151], 200).unwrap(), Some(200));
            for number in [120, 150, 200, BINDING_COUNT] {
                assert!(is_corrupt(find_leaf(&archive, offsets[100], number)));
            }
        }
    }
}
