use fastrand::Rng;
use proptest::prelude::*;

use super::*;
use crate::storage::{
    Archive, BindingRecord, MAX_BLOB_LEN, OsFileSystem, Record, UnindexedArchive, parse_records,
};

fn open_archive(disk: &MemoryFileSystem, len: u64) -> Result<Archive> {
    Archive::open(share_disk(disk), &create_options(), len)
}

/// Returns a binding whose request depends only on `number`.
fn create_binding(number: u64, leaf_index: u64) -> BindingRecord {
    BindingRecord {
        team_id: (number % 2) as u32,
        key_id: number / 2 % 2,
        leaf_index,
        wall_time_ms: 1_800_000_000_000,
        message_digest: [leaf_index as u8; 32],
        request_id: compact_str::format_compact!("request-{}", number / 4),
    }
}

fn find_number(archive: &Archive, number: u64) -> Result<Option<BindingRecord>> {
    let request = create_binding(number, 0);
    archive.find_binding(request.team_id, request.key_id, &request.request_id)
}

/// Appends the bindings `numbers`, with a blob after every 100, and syncs. Returns the length.
fn fill_archive(archive: &mut Archive, numbers: std::ops::Range<u64>) -> u64 {
    for number in numbers {
        archive.append_binding(&create_binding(number, number)).unwrap();
        if number % 100 == 0 {
            archive.append_blob(1, &[number as u8; 200]).unwrap();
        }
    }
    archive.create_sync_job().unwrap().run().unwrap();
    archive.len()
}

fn create_filled_disk(binding_count: u64) -> (MemoryFileSystem, u64) {
    let disk = MemoryFileSystem::new();
    let len = fill_archive(&mut open_archive(&disk, 0).unwrap(), 0..binding_count);
    (disk, len)
}

/// Checks that every `step`th binding below `count` is found, and that the next ones are not.
fn check_bindings(archive: &Archive, count: u64, step: usize) {
    for number in (0..count).rev().step_by(step) {
        assert_eq!(find_number(archive, number).unwrap(), Some(create_binding(number, number)));
    }
    (count..count + 20).for_each(|number| assert_eq!(find_number(archive, number).unwrap(), None));
}

#[test]
fn has_stable_format() {
    let disk = MemoryFileSystem::new();
    let mut archive = open_archive(&disk, 0).unwrap();
    archive.append_binding(&create_binding(3, 0x11)).unwrap();
    archive.append_blob(7, b"ab").unwrap();
    archive.flush().unwrap();
    // Computed with Python's `struct` and `zlib.crc32`.
    let expected = [
        "6c6561667369676e010000001244ecd1",
        "5c7bae6245000001010000000100000000000000110000000000000000505c18a3010000",
        "1111111111111111111111111111111111111111111111111111111111111111726571756573742d30",
        "7f4198dc03000002076162",
    ];
    let actual: String = read_file(&disk, "archive").iter().map(|b| format!("{b:02x}")).collect();
    assert_eq!(actual, expected.concat());
}

#[test]
fn shows_appends_to_readers_only_after_flush() {
    let mut archive = open_archive(&MemoryFileSystem::new(), 0).unwrap();
    let reader = archive.create_reader();
    archive.append_binding(&create_binding(0, 0)).unwrap();
    let blob = vec![9; MAX_BLOB_LEN];
    let offset = archive.append_blob(3, &blob).unwrap();
    check_bindings(&archive, 1, 1);
    assert_eq!(archive.read_blob(offset).unwrap(), blob);
    assert!(is_invalid_argument(reader.read_blob(offset)));
    archive.flush().unwrap();
    assert_eq!(reader.read_blob(offset).unwrap(), blob);

    let bytes = reader.read_raw(0, archive.len(), usize::MAX).unwrap();
    let records: Vec<_> = parse_records(&bytes).map(Result::unwrap).collect();
    let blob_record = Record::Blob { kind: 3, bytes: &blob };
    assert!(
        records == [(0, Record::Binding(create_binding(0, 0))), (offset as usize, blob_record)]
    );
    for (end, max_len) in [(archive.len(), 0), (archive.len(), 1000), (offset, usize::MAX)] {
        assert_eq!(reader.read_raw(0, end, max_len).unwrap(), bytes[..offset as usize]);
    }
}

#[test]
fn rejects_invalid_arguments() {
    let (disk, len) = create_filled_disk(10);
    let mut archive = open_archive(&disk, len).unwrap();
    let long_binding =
        BindingRecord { request_id: "x".repeat(4097).into(), ..create_binding(0, 0) };
    assert!(is_invalid_argument(archive.append_binding(&long_binding)));
    assert!(is_invalid_argument(archive.append_blob(0, &vec![0; MAX_BLOB_LEN + 1])));
    assert!(is_invalid_argument(archive.read_blob(0)));
    assert!(is_invalid_argument(archive.read_blob(len)));
    assert!(is_invalid_argument(archive.truncate(len + 1)));
    assert!(is_invalid_argument(archive.create_reader().read_raw(0, len + 1, 100)));
    assert_eq!(archive.len(), len);
}

#[test]
fn rejects_short_or_missing_file() {
    let (disk, len) = create_filled_disk(10);
    assert!(is_corrupt(open_archive(&disk, len + 1)));
    disk.remove_file("archive").unwrap();
    assert!(is_corrupt(open_archive(&disk, len)));
}

#[test]
fn copies_through_backup_byte_for_byte() {
    let (disk, len) = create_filled_disk(2000);
    let reader = open_archive(&disk, len).unwrap().create_reader();
    let (backup_disk, replica_disk) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let mut backup =
        UnindexedArchive::open(share_disk(&backup_disk), &create_options(), 0).unwrap();
    let mut replica = open_archive(&replica_disk, 0).unwrap();
    while backup.len() < len {
        let bytes = reader.read_raw(backup.len(), len, 5000).unwrap();
        backup.append_raw(&bytes).unwrap();
        replica.append_raw(&bytes).unwrap();
    }
    backup.create_sync_job().unwrap().run().unwrap();
    backup_disk.lose_power(0);
    assert_eq!(read_file(&backup_disk, "archive"), read_file(&disk, "archive"));
    assert_eq!(read_file(&replica_disk, "archive"), read_file(&disk, "archive"));
    check_bindings(&replica, 2000, 1);
    check_bindings(&open_archive(&backup_disk, len).unwrap(), 2000, 1);
}

#[test]
fn reloads_index_on_several_threads_from_real_files() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(OsFileSystem::open(directory.path()).unwrap());
    let options = StorageOptions { thread_count: 3, hash_seed: [1; 16], ..create_options() };
    let len =
        fill_archive(&mut Archive::open(file_system.clone(), &options, 0).unwrap(), 0..60_000);
    let index_bytes = read_file(&*file_system, "archive-index");
    let options = StorageOptions { hash_seed: [2; 16], ..options };
    check_bindings(&Archive::open(file_system.clone(), &options, len).unwrap(), 60_000, 7);
    assert!(read_file(&*file_system, "archive-index") == index_bytes, "the index was rebuilt");
}

#[test]
fn opens_without_reading_indexed_records_and_reports_their_damage_on_lookup() {
    let (disk, len) = create_filled_disk(500);
    // Every byte of the first binding, which follows the 16-byte file header.
    for offset in 16..16 + 77 {
        let copy = disk.deep_copy();
        copy.flip_bit("archive", offset * 8 + offset % 8);
        let archive = open_archive(&copy, len).unwrap();
        assert!(is_corrupt(find_number(&archive, 0)), "offset {offset}");
        assert!(is_corrupt(archive.create_reader().read_raw(0, len, 1000)), "offset {offset}");
        copy.remove_file("archive-index").unwrap();
        assert!(is_corrupt(open_archive(&copy, len)), "offset {offset}");
    }
}

#[test]
fn reports_damage_to_latest_duplicate() {
    let disk = MemoryFileSystem::new();
    let mut archive = open_archive(&disk, 0).unwrap();
    (0..2).for_each(|leaf_index| archive.append_binding(&create_binding(0, leaf_index)).unwrap());
    archive.flush().unwrap();
    disk.flip_bit("archive", (16 + archive.len() - 1) * 8);
    assert!(is_corrupt(find_number(&archive, 0)));
}

#[test]
fn rebuilds_index_of_another_archive() {
    let (disk, other_disk) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    // Request IDs of equal length give both archives the same record boundaries.
    let len = fill_archive(&mut open_archive(&disk, 0).unwrap(), 4000..5000);
    fill_archive(&mut open_archive(&other_disk, 0).unwrap(), 5000..6000);
    replace_file(&disk, "archive-index", &read_file(&other_disk, "archive-index"));
    let archive = open_archive(&disk, len).unwrap();
    for number in 4000..6000 {
        assert_eq!(find_number(&archive, number).unwrap().is_some(), number < 5000);
    }
}

#[test]
fn forgets_index_of_truncated_records() {
    let disk = MemoryFileSystem::new();
    let mut archive = open_archive(&disk, 0).unwrap();
    fill_archive(&mut archive, 4000..5000);
    archive.truncate(0).unwrap();
    drop(archive);
    // Only the first binding differs, and no index is written, so no comparison of blocks helps.
    let (other_disk, mut first) = (MemoryFileSystem::new(), create_binding(4000, 0));
    first.key_id = 99;
    let mut other = open_archive(&other_disk, 0).unwrap();
    other.append_binding(&first).unwrap();
    other.append_blob(1, &[0; 200]).unwrap();
    let len = fill_archive(&mut other, 4001..5000);
    replace_file(&disk, "archive", &read_file(&other_disk, "archive"));
    let found = open_archive(&disk, len).unwrap().find_binding(0, 99, &first.request_id).unwrap();
    assert_eq!(found, Some(first));
}

#[test]
fn detects_missing_index_frame() {
    let (disk, len) = create_filled_disk(500);
    let mut bytes = read_file(&disk, "archive-index");
    // The first frame follows the 32-byte file header.
    let frame_len = 8 + usize::from(u16::from_le_bytes([bytes[36], bytes[37]]));
    bytes.drain(32..32 + frame_len);
    replace_file(&disk, "archive-index", &bytes);
    check_bindings(&open_archive(&disk, len).unwrap(), 500, 1);
}

#[test]
fn keeps_failing_after_failed_sync() {
    let disk = MemoryFileSystem::new();
    let mut archive = open_archive(&disk, 0).unwrap();
    archive.append_blob(0, b"blob").unwrap();
    disk.set_sync_failure(true);
    assert!(archive.create_sync_job().unwrap().run().is_err());
    disk.set_sync_failure(false);
    assert!(archive.create_sync_job().unwrap().run().is_err());
}

/// What an archive must contain.
#[derive(Default)]
struct ArchiveModel {
    /// Each with the end of its record.
    bindings: Vec<(u64, BindingRecord)>,
    checkpoint_len: u64,
}

impl ArchiveModel {
    const REQUEST_COUNT: u64 = 300;

    fn run_random_operation(&mut self, archive: &mut Archive, rng: &mut Rng) -> Result<()> {
        match rng.u8(..12) {
            0 => {
                let index = rng.usize(..=self.bindings.len());
                let len = self.bindings.get(index).map_or(0, |binding| binding.0);
                self.truncate_bindings(len);
                self.checkpoint_len = self.checkpoint_len.min(len);
                archive.truncate(len)?;
            }
            1..=2 => {
                archive.create_sync_job()?.run()?;
                self.checkpoint_len = archive.len();
            }
            3..=4 => archive.flush()?,
            5 => _ = archive.append_blob(0, &vec![0; rng.usize(..10_000)])?,
            _ => {
                for _ in 0..rng.u8(..60) {
                    let binding = create_binding(rng.u64(..Self::REQUEST_COUNT), rng.u64(..));
                    archive.append_binding(&binding)?;
                    self.bindings.push((archive.len(), binding));
                }
            }
        }
        Ok(())
    }

    fn truncate_bindings(&mut self, len: u64) {
        self.bindings.retain(|binding| binding.0 <= len);
    }

    fn check_archive(&self, archive: &Archive) {
        let latest: std::collections::BTreeMap<_, _> = (self.bindings.iter())
            .map(|(_, binding)| ((binding.team_id, binding.key_id, &binding.request_id), binding))
            .collect();
        for number in 0..Self::REQUEST_COUNT {
            let request = create_binding(number, 0);
            let expected = latest.get(&(request.team_id, request.key_id, &request.request_id));
            assert_eq!(find_number(archive, number).unwrap().as_ref(), expected.copied());
        }
    }
}

proptest! {
    #[test]
    fn finds_latest_bindings_through_crashes(seed: u64) {
        let rng = &mut Rng::with_seed(seed);
        let disk = MemoryFileSystem::new();
        let mut model = ArchiveModel::default();
        let mut archive = open_archive(&disk, 0).unwrap();
        for _ in 0..4 {
            (0..rng.u8(..30)).for_each(|_| model.run_random_operation(&mut archive, rng).unwrap());
            model.check_archive(&archive);
            inject_fault(&disk, rng);
            _ = (0..15).try_for_each(|_| model.run_random_operation(&mut archive, rng));
            restart_machine(&disk, rng);
            if rng.bool() {
                inject_fault(&disk, rng);
                prop_assert!(!is_corrupt(open_archive(&disk, model.checkpoint_len)));
                restart_machine(&disk, rng);
            }
            archive = open_archive(&disk, model.checkpoint_len).unwrap();
            model.truncate_bindings(model.checkpoint_len);
            model.check_archive(&archive);
        }
    }

    /// Replaces a range of the index file with other bytes, which covers truncation and insertion.
    #[test]
    fn finds_all_bindings_with_damaged_index(
        start in prop_oneof![0..40usize, 0..3000usize],
        removed_len in prop_oneof![0..4usize, 0..3000usize],
        inserted in prop::collection::vec(any::<u8>(), 0..4),
    ) {
        let (disk, len) = create_filled_disk(500);
        let mut bytes = read_file(&disk, "archive-index");
        bytes.splice(start.min(bytes.len())..(start + removed_len).min(bytes.len()), inserted);
        replace_file(&disk, "archive-index", &bytes);
        check_bindings(&open_archive(&disk, len).unwrap(), 500, 1);
    }

    #[test]
    fn rejects_damaged_records_from_peer(bit_index: usize, garbage: Vec<u8>) {
        let (disk, len) = create_filled_disk(5);
        let reader = open_archive(&disk, len).unwrap().create_reader();
        let records = reader.read_raw(0, len, usize::MAX).unwrap();
        let mut flipped = records.clone();
        flipped[bit_index / 8 % records.len()] ^= 1 << (bit_index % 8);
        let mut archive = open_archive(&MemoryFileSystem::new(), 0).unwrap();
        prop_assert!(is_invalid_argument(archive.append_raw(&flipped)));
        prop_assert!(is_invalid_argument(archive.append_raw(&[&records, &garbage, &[0][..]].concat())));
        prop_assert!(is_invalid_argument(archive.append_raw(&records[..records.len() - 1])));
        check_bindings(&archive, 0, 1);
    }

    #[test]
    fn parses_arbitrary_payload_with_valid_checksum(tag in 0..4u8, payload: Vec<u8>) {
        let body = [&[payload.len() as u8, 0, 0, tag][..], &payload].concat();
        let frame = [&crc32fast::hash(&body).to_le_bytes()[..], &body].concat();
        let is_valid = match tag {
            1 => payload.get(60..).is_some_and(|request_id| str::from_utf8(request_id).is_ok()),
            2 => !payload.is_empty(),
            _ => false,
        };
        let results: Vec<bool> = parse_records(&frame).map(|item| item.is_ok()).collect();
        prop_assert_eq!(results, [is_valid]);
    }
}
