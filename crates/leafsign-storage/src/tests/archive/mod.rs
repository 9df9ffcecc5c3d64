mod damage;
mod foreign_spans;
mod migration;
mod misplacement;
mod partial;
mod partitions;
mod placeholders;
mod prefix;
mod search;
mod source_repair;
mod unknown_requests;
mod unreadable;

use fastrand::Rng;
use proptest::prelude::*;

use super::*;
use crate::{
    Archive, ArchiveReader, ArchiveRecord, Attribution, BindingRecord, MAX_ATTRIBUTION_LEN,
    MAX_BLOB_LEN, OsFileSystem, PlannedLookup, StorageError, parse_records_at,
};

const FIRST_SEGMENT: &str = "archive-00000000";
const RUN_PREFIX: &str = "archive-index-0";
const TAIL_FILE: &str = "archive-index-tail";
const SEGMENT_HEADER_LEN: u64 = 32;

fn list_files(disk: &dyn FileSystem, prefix: &str) -> Vec<String> {
    disk.list_files().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
}

fn read_files(disk: &dyn FileSystem, prefix: &str) -> Vec<Vec<u8>> {
    list_files(disk, prefix).iter().map(|name| read_file(disk, name)).collect()
}

fn read_stream(reader: &ArchiveReader) -> Vec<u8> {
    reader.read_raw(0, reader.get_flushed_len(), usize::MAX).unwrap()
}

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
        request_id: format!("request-{}", number / 4).into(),
        attribution: None,
    }
}

fn find_number(archive: &Archive, number: u64) -> Result<Option<BindingRecord>> {
    let request = create_binding(number, 0);
    archive.find_binding(request.team_id, request.key_id, &request.request_id)
}

/// Returns whether none of `numbers` is bound.
fn prepare_numbers(
    archive: &mut Archive,
    numbers: impl IntoIterator<Item = u64>,
    is_deferrable: bool,
) -> bool {
    let lookups = numbers.into_iter().map(|number| {
        let BindingRecord { team_id, key_id, request_id, .. } = create_binding(number, 0);
        PlannedLookup { team_id, key_id, request_id, id_hash: Default::default(), is_deferrable }
    });
    archive.prepare_lookups(lookups).unwrap()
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
    let attribution = Some(Attribution { credential_id: 5, data: "cd".into() });
    archive.append_binding(&BindingRecord { attribution, ..create_binding(3, 0x11) }).unwrap();
    archive.set_history_hash(Some(*b"hash"));
    archive.append_blob(7, b"ab").unwrap();
    archive.flush().unwrap();
    // Computed with Python's `struct` and `zlib.crc32`.
    let expected = [
        "6c6561667369676e020000000000000000000000d007000000000000eb7185f0",
        "5c7bae6245000001010000000100000000000000110000000000000000505c18a3010000",
        "1111111111111111111111111111111111111111111111111111111111111111726571756573742d30",
        "7f4198dc03000002076162",
        "07b9a89951000003010000000100000000000000110000000000000000505c18a3010000",
        "1111111111111111111111111111111111111111111111111111111111111111",
        "050000000000000002006364726571756573742d30",
        "815da3460700008207616268617368",
    ];
    let actual: String =
        read_file(&disk, FIRST_SEGMENT).iter().map(|b| format!("{b:02x}")).collect();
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
    let records: Vec<_> = parse_records_at(&bytes, 0)
        .map(Result::unwrap)
        .map(|(range, record)| (range.start, record))
        .collect();
    let blob_record = ArchiveRecord::Blob { kind: 3, bytes: &blob };
    assert!(
        records
            == [(0, ArchiveRecord::Binding(create_binding(0, 0))), (offset as usize, blob_record)]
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
    let data = vec![0; MAX_ATTRIBUTION_LEN + 1].into();
    let attribution = Some(Attribution { credential_id: 0, data });
    let long_binding = BindingRecord { attribution, ..create_binding(0, 0) };
    assert!(is_invalid_argument(archive.append_binding(&long_binding)));
    assert!(is_invalid_argument(archive.append_blob(0, &vec![0; MAX_BLOB_LEN + 1])));
    assert!(matches!(archive.read_blob(0), Err(StorageError::DamagedRecord { offset: 0, .. })));
    assert!(is_invalid_argument(archive.read_blob(len)));
    assert!(is_invalid_argument(archive.truncate(len + 1)));
    assert!(is_invalid_argument(archive.create_reader().read_raw(0, len + 1, 100)));
    assert_eq!(archive.len(), len);
}

#[test]
fn rejects_short_or_missing_last_segment() {
    let (disk, len) = create_filled_disk(10);
    assert!(is_corrupt(open_archive(&disk, len + 1)));
    disk.remove_file(FIRST_SEGMENT).unwrap();
    assert!(is_corrupt(open_archive(&disk, len)));
}

#[test]
fn copy_has_identical_segments() {
    let (disk, len) = create_filled_disk(2000);
    let reader = open_archive(&disk, len).unwrap().create_reader();
    let replica_disk = MemoryFileSystem::new();
    let mut replica = open_archive(&replica_disk, 0).unwrap();
    while replica.len() < len {
        replica.append_raw(&reader.read_raw(replica.len(), len, 5000).unwrap()).unwrap();
    }
    replica.create_sync_job().unwrap().run().unwrap();
    check_bindings(&replica, 2000, 1);
    replica_disk.lose_power(0);
    assert_eq!(list_files(&disk, "archive-0").len() as u64, len.div_ceil(SEGMENT_LEN));
    assert!(read_files(&replica_disk, "archive-0") == read_files(&disk, "archive-0"));
}

#[test]
fn builds_and_reloads_indexes_on_threads_with_real_files() {
    const COUNT: u64 = 150_000;
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(OsFileSystem::open(directory.path()).unwrap());
    let options =
        StorageOptions { thread_count: 2, archive_segment_len: 700_000, ..create_options() };
    let mut archive = Archive::open(file_system.clone(), &options, 0).unwrap();
    for start in (0..COUNT).step_by(10_000) {
        fill_archive(&mut archive, start..start + 10_000);
        check_bindings(&archive, start + 10_000, 97);
    }
    let len = fill_archive(&mut archive, 0..0);
    archive.wait_for_indexes().unwrap();
    drop(archive);
    // The filters of this run are too large to be loaded by a lookup.
    assert_eq!(list_files(&*file_system, RUN_PREFIX)[0], "archive-index-00000000-00000064");
    let index_files = read_files(&*file_system, RUN_PREFIX);

    let options = StorageOptions { hash_seed: [2; 16], ..options };
    let mut archive = Archive::open(file_system.clone(), &options, len).unwrap();
    assert_eq!(archive.create_reader().get_filter_len(), 0);
    check_bindings(&archive, COUNT, 7);
    archive.wait_for_indexes().unwrap();
    assert!((2 * COUNT..COUNT * 5 / 2).contains(&archive.create_reader().get_filter_len()));
    check_bindings(&archive, COUNT, 7);
    assert!(read_files(&*file_system, RUN_PREFIX) == index_files, "an index was rebuilt");
}

#[test]
fn finds_prefetched_bindings_across_filter_windows() {
    let mut archive = open_archive(&MemoryFileSystem::new(), 0).unwrap();
    // Three windows have 384,000 bytes.
    for count in (500..7000).step_by(500) {
        fill_archive(&mut archive, count - 500..count);
        assert!(!prepare_numbers(&mut archive, 0..count + 20, count % 1000 == 0));
        check_bindings(&archive, count, 1);
    }
}

#[test]
fn retired_key_has_no_filter_and_exact_lookups() {
    let (disk, len) = create_filled_disk(1000);
    let mut archive = open_archive(&disk, len).unwrap();
    check_bindings(&archive, 1000, 1);
    let filter_len = archive.create_reader().get_filter_len();
    let get_filter_len = |archive: &Archive| archive.create_reader().get_filter_len();
    (0..2).for_each(|_| archive.review_filters([0], Vec::new).unwrap());
    assert!((1..filter_len).contains(&get_filter_len(&archive)));
    (0..2).for_each(|_| archive.review_filters([0, 1], Vec::new).unwrap());
    // Merges must not bring the filters back.
    fill_archive(&mut archive, 1000..3000);
    check_bindings(&archive, 3000, 31);
    assert_eq!(get_filter_len(&archive), 0);
}

#[test]
fn retired_key_has_its_filters_while_new_ids_keep_coming() {
    let (disk, len) = create_filled_disk(1000);
    let mut archive = open_archive(&disk, len).unwrap();
    let mut run_period = |lookup_count: u64| {
        for number in 0..lookup_count {
            assert_eq!(find_number(&archive, 4 * (1000 + number)).unwrap(), None);
        }
        archive.review_filters([0], Vec::new).unwrap();
        assert_eq!(find_number(&archive, 4000).unwrap(), None);
        archive.create_reader().get_filter_len() > 0
    };
    assert_eq!([0, 10, 1000, 1000, 10].map(&mut run_period), [false, false, true, true, false]);
}

#[test]
fn postpones_the_merges_that_a_full_disk_has_no_room_for() {
    let (disk, len) = create_filled_disk(3000);
    let roomy_count = list_files(&disk, RUN_PREFIX).len();
    let used_len: usize = read_files(&disk, "").iter().map(Vec::len).sum();
    let disk = MemoryFileSystem::new();
    disk.set_capacity(Some(used_len as u64 * 21 / 20));
    let mut archive = open_archive(&disk, 0).unwrap();
    (0..30).for_each(|step| _ = fill_archive(&mut archive, 100 * step..100 * (step + 1)));
    assert_eq!(archive.len(), len);
    assert!(list_files(&disk, RUN_PREFIX).len() > roomy_count);
    check_bindings(&archive, 3000, 1);
}

#[test]
fn restart_discards_no_index_from_before_the_checkpoint() {
    let (disk, checkpoint_len) = create_filled_disk(1500);
    let mut archive = open_archive(&disk, checkpoint_len).unwrap();
    fill_archive(&mut archive, 1500..8000);
    let names = list_files(&disk, RUN_PREFIX);
    assert!(names.len() < 32, "runs were not merged: {names:?}");
    // A rebuild would use another hash key.
    let options = StorageOptions { hash_seed: [2; 16], ..create_options() };
    let first_run = read_file(&disk, &names[0]);
    check_bindings(&Archive::open(share_disk(&disk), &options, checkpoint_len).unwrap(), 1500, 1);
    assert!(read_file(&disk, &names[0]) == first_run);
    assert!(names.starts_with(&list_files(&disk, RUN_PREFIX)[..5]));
}

#[test]
fn rebuilds_index_of_another_archive() {
    let (disk, other_disk) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    // Request IDs of equal length give both archives the same record boundaries.
    let len = fill_archive(&mut open_archive(&disk, 0).unwrap(), 4000..5000);
    fill_archive(&mut open_archive(&other_disk, 0).unwrap(), 5000..6000);
    for name in list_files(&other_disk, RUN_PREFIX) {
        replace_file(&disk, &name, &read_file(&other_disk, &name));
    }
    let archive = open_archive(&disk, len).unwrap();
    for number in 4000..6000 {
        assert_eq!(find_number(&archive, number).unwrap().is_some(), number < 5000);
    }
}

#[test]
fn truncation_durably_removes_index_files() {
    let (disk, len) = create_filled_disk(1000);
    open_archive(&disk, len).unwrap().truncate(0).unwrap();
    assert_eq!(disk.copy_synced().list_files().unwrap(), [""; 0]);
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
    builds_filters_in_advance: bool,
}

impl ArchiveModel {
    const REQUEST_COUNT: u64 = 300;

    fn run_random_operation(&mut self, archive: &mut Archive, rng: &mut Rng) -> Result<()> {
        match rng.u8(..14) {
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
            6 if self.builds_filters_in_advance => {
                archive.review_filters([rng.u64(..4)], partitions::list_peak_rates)?
            }
            6 => archive.review_filters([rng.u64(..4)], Vec::new)?,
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

    fn check_archive(&self, archive: &mut Archive) {
        let latest: std::collections::BTreeMap<_, _> = (self.bindings.iter())
            .map(|(_, binding)| ((binding.team_id, binding.key_id, &binding.request_id), binding))
            .collect();
        let requests = Vec::from_iter((0..Self::REQUEST_COUNT).map(|n| create_binding(n, 0)));
        for (number, request) in (0..).zip(&requests) {
            if number == Self::REQUEST_COUNT / 2 {
                prepare_numbers(
                    archive,
                    0..Self::REQUEST_COUNT,
                    self.bindings.len().is_multiple_of(2),
                );
            }
            let expected = latest.get(&(request.team_id, request.key_id, &request.request_id));
            assert_eq!(find_number(archive, number).unwrap().as_ref(), expected.copied());
        }
    }
}

/// Compares lookups with a model, after random operations, faults and restarts.
fn check_random_crashes(seed: u64, open: impl Fn(&MemoryFileSystem, u64) -> Result<Archive>) {
    for builds_filters_in_advance in [false, true] {
        let model = ArchiveModel { builds_filters_in_advance, ..ArchiveModel::default() };
        run_random_crashes(seed, model, &open);
    }
}

fn run_random_crashes(
    seed: u64,
    mut model: ArchiveModel,
    open: impl Fn(&MemoryFileSystem, u64) -> Result<Archive>,
) {
    let rng = &mut Rng::with_seed(seed);
    let disk = MemoryFileSystem::new();
    let mut archive = open(&disk, 0).unwrap();
    for _ in 0..4 {
        (0..rng.u8(..30)).for_each(|_| model.run_random_operation(&mut archive, rng).unwrap());
        model.check_archive(&mut archive);
        inject_fault(&disk, rng);
        _ = (0..15).try_for_each(|_| model.run_random_operation(&mut archive, rng));
        restart_machine(&disk, rng);
        if rng.bool() {
            inject_fault(&disk, rng);
            assert!(!is_corrupt(open(&disk, model.checkpoint_len)));
            restart_machine(&disk, rng);
        }
        archive = open(&disk, model.checkpoint_len).unwrap();
        model.truncate_bindings(model.checkpoint_len);
        model.check_archive(&mut archive);
    }
}

proptest! {
    #[test]
    fn finds_latest_bindings_through_crashes(seed: u64) {
        check_random_crashes(seed, open_archive);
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
    fn parses_arbitrary_payload_with_valid_checksum(tag in 0..8u8, payload: Vec<u8>) {
        let body = [&[payload.len() as u8, 0, 0, tag][..], &payload].concat();
        let frame = [&crc32fast::hash(&body).to_le_bytes()[..], &body].concat();
        let is_valid = match tag {
            1 => payload.get(60..).is_some_and(|request_id| str::from_utf8(request_id).is_ok()),
            2 => !payload.is_empty(),
            3 => payload.get(68..70).is_some_and(|len| {
                let start = 70 + usize::from(u16::from_le_bytes([len[0], len[1]]));
                payload.get(start..).is_some_and(|request_id| str::from_utf8(request_id).is_ok())
            }),
            4 => match leafsign_protocol::decode::<u32>(&payload) {
                Ok(0 | 2) => true,
                Ok(1) => leafsign_protocol::decode::<(u32, [u8; 16], u64)>(&payload).is_ok(),
                _ => false,
            },
            5 => leafsign_protocol::decode::<([[u8; 16]; 3], u32, u64, u64)>(&payload).is_ok(),
            6 => leafsign_protocol::decode::<([[u8; 16]; 3], u32, u64, u64, String)>(&payload).is_ok(),
            _ => false,
        };
        let results: Vec<bool> = parse_records_at(&frame, 0).map(|item| item.is_ok()).collect();
        prop_assert_eq!(results, [is_valid]);
    }
}
