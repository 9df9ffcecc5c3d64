//! The partitions of the request index, the filters' budget, and the reads of old retries.

use std::sync::atomic::{AtomicU64, Ordering};

use super::damage::scrub_once;
use super::*;
use crate::{File, IndexOptions};

const PARTITION_PREFIX: &str = "archive-index-partition-";
/// These fill about 120 full runs.
const COUNT: u64 = 3000;

/// Counts the reads of index files.
#[derive(Clone)]
struct CountingDisk {
    disk: MemoryFileSystem,
    read_count: Arc<AtomicU64>,
}

struct CountingFile(Arc<dyn File>, Arc<AtomicU64>);

impl CountingDisk {
    fn new(disk: &MemoryFileSystem) -> Self {
        Self { disk: disk.clone(), read_count: Arc::default() }
    }

    fn open_archive(&self, options: &StorageOptions, len: u64) -> Archive {
        Archive::open(Arc::new(self.clone()), options, len).unwrap()
    }

    fn count_reads(&self, run: impl FnOnce()) -> u64 {
        self.read_count.store(0, Ordering::Relaxed);
        run();
        self.read_count.load(Ordering::Relaxed)
    }

    fn wrap_file(&self, name: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        match name.starts_with("archive-index") {
            true => Arc::new(CountingFile(file, self.read_count.clone())),
            false => file,
        }
    }
}

impl FileSystem for CountingDisk {
    fn list_files(&self) -> Result<Vec<String>> {
        self.disk.list_files()
    }

    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn File>>> {
        Ok(self.disk.open_file(name)?.map(|file| self.wrap_file(name, file)))
    }

    fn create_file(&self, name: &str) -> Result<Arc<dyn File>> {
        Ok(self.wrap_file(name, self.disk.create_file(name)?))
    }

    fn rename_file(&self, from: &str, to: &str) -> Result<()> {
        self.disk.rename_file(from, to)
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        self.disk.remove_file(name)
    }

    fn sync_directory(&self) -> Result<()> {
        self.disk.sync_directory()
    }

    fn get_free_bytes(&self) -> Result<u64> {
        self.disk.get_free_bytes()
    }
}

impl File for CountingFile {
    fn get_len(&self) -> Result<u64> {
        self.0.get_len()
    }

    fn set_len(&self, len: u64) -> Result<()> {
        self.0.set_len(len)
    }

    fn read_at(&self, offset: u64, output: &mut [u8]) -> Result<()> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.read_at(offset, output)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> Result<()> {
        self.0.sync()
    }
}

pub(super) fn create_small_options(max_filter_len: u64) -> StorageOptions {
    let index = IndexOptions {
        max_filter_len,
        max_filter_read_rate: u64::MAX,
        max_run_chunk_count: 4,
        max_partition_entry_count: 500,
        max_awaited_read_count: 4,
    };
    StorageOptions { index, ..create_options() }
}

pub(super) fn open_partitioned(
    disk: &MemoryFileSystem,
    options: &StorageOptions,
    len: u64,
) -> Result<Archive> {
    let mut archive = Archive::open(share_disk(disk), options, len)?;
    archive.enable_partitions();
    archive.wait_for_indexes().map(|()| archive)
}

/// Returns a disk with the bindings `numbers`, whose runs are merged, and with no partition.
fn create_unpartitioned_disk(numbers: std::ops::Range<u64>) -> (MemoryFileSystem, u64) {
    let (disk, options) = (MemoryFileSystem::new(), create_small_options(0));
    let len = fill_archive(&mut Archive::open(share_disk(&disk), &options, 0).unwrap(), numbers);
    Archive::open(share_disk(&disk), &options, len).unwrap().flush().unwrap();
    assert_eq!(list_files(&disk, PARTITION_PREFIX), [""; 0]);
    (disk, len)
}

fn create_partitioned_disk(numbers: std::ops::Range<u64>) -> (MemoryFileSystem, u64) {
    let (disk, len) = create_unpartitioned_disk(numbers);
    open_partitioned(&disk, &create_small_options(0), len).unwrap();
    (disk, len)
}

/// Returns the index reads of a leader's two preparations and lookups of 100 new requests.
fn count_new_reads(disk: &CountingDisk, archive: &mut Archive, first_number: u64) -> u64 {
    let numbers = first_number..first_number + 100;
    disk.count_reads(|| {
        for is_deferrable in [true, false] {
            assert!(prepare_numbers(archive, numbers.clone(), is_deferrable));
            numbers
                .clone()
                .for_each(|number| assert_eq!(find_number(archive, number).unwrap(), None));
        }
    })
}

/// Returns a length at which no run follows the full ones, so that new requests read only partitions.
fn find_full_runs_end(disk: &MemoryFileSystem, len: u64) -> u64 {
    let archive = Archive::open(share_disk(disk), &create_small_options(0), len).unwrap();
    let records = read_stream(&archive.create_reader());
    let mut chunk_ends = vec![0];
    for (range, _) in parse_records_at(&records, 0).flatten() {
        if range.end as u64 >= chunk_ends[chunk_ends.len() - 1] + SEGMENT_LEN / 4 {
            chunk_ends.push(range.end as u64);
        }
    }
    chunk_ends[(chunk_ends.len() - 1) / 4 * 4]
}

#[test]
fn new_request_reads_one_page_at_any_age_without_filters() {
    for count in [COUNT / 4, 4 * COUNT] {
        let (disk, len) = create_partitioned_disk(0..count);
        let (len, disk) = (find_full_runs_end(&disk, len), CountingDisk::new(&disk));
        let mut archive = disk.open_archive(&create_small_options(0), len);
        // A request that sorts before every entry needs none, and one that the cache evicts needs more.
        let read_count = count_new_reads(&disk, &mut archive, 100_000);
        assert!((90..140).contains(&read_count), "{read_count} reads with {count} bindings");
        check_old_bindings(&archive, count - 100);
    }
}

#[test]
fn hot_key_reads_nothing_and_the_filters_stay_within_the_budget() {
    const MAX_LEN: u64 = 3000;
    let (disk, len) = create_partitioned_disk(0..COUNT);
    let (len, disk) = (find_full_runs_end(&disk, len), CountingDisk::new(&disk));
    let mut archive = disk.open_archive(&create_small_options(MAX_LEN), len);
    // Each of the two keys needs a filter of 2,250 bytes.
    for (key_id, count) in [(0, 500), (1, 5000)] {
        let list_numbers = |range: std::ops::Range<u64>| range.map(move |it| 4 * it + 2 * key_id);
        prepare_numbers(&mut archive, list_numbers(10_000..10_000 + count), false);
        archive.review_filters([], Vec::new).unwrap();
        let numbers = list_numbers(20_000..20_200);
        assert!(disk.count_reads(|| assert!(prepare_numbers(&mut archive, numbers, false))) < 10);
        assert!((2000..=MAX_LEN).contains(&archive.create_reader().get_filter_len()));
        check_old_bindings(&archive, COUNT - 100);
    }
}

#[test]
fn two_keys_share_the_memory_of_one_filter_and_read_few_pages() {
    const MAX_LEN: u64 = 3000;
    let (disk, len) = create_partitioned_disk(0..COUNT);
    let (len, disk) = (find_full_runs_end(&disk, len), CountingDisk::new(&disk));
    let mut archive = disk.open_archive(&create_small_options(MAX_LEN), len);
    prepare_numbers(&mut archive, 10_000..12_000, false);
    archive.review_filters([], Vec::new).unwrap();
    let read_count =
        disk.count_reads(|| assert!(prepare_numbers(&mut archive, 20_000..20_400, false)));
    assert!(read_count < 80, "{read_count} reads for 400 requests");
    assert!(archive.create_reader().get_filter_len() <= MAX_LEN);
    check_old_bindings(&archive, COUNT - 100);
}

pub(super) fn list_peak_rates() -> Vec<(u64, u64)> {
    vec![(0, 0), (1, 0)]
}

#[test]
fn idle_keys_get_their_filters_after_a_start_and_keep_them() {
    let (disk, len) = create_partitioned_disk(0..COUNT);
    let disk = CountingDisk::new(&disk);
    let options = StorageOptions { thread_count: 2, ..create_small_options(1 << 20) };
    let mut archive = disk.open_archive(&options, len);
    assert_ne!(archive.create_reader().count_unfiltered_keys(), 0);
    // With a review every 5 s, these take over an hour.
    for _ in 0..1000 {
        archive.review_filters([], list_peak_rates).unwrap();
        archive.wait_for_indexes().unwrap();
    }
    assert_eq!(archive.create_reader().count_unfiltered_keys(), 0);
    assert!(archive.create_reader().count_initial_filter_reads() > 2);
    let read_count = count_new_reads(&disk, &mut archive, 100_000);
    assert!(read_count < 5, "{read_count} reads for 100 requests");
    check_old_bindings(&archive, COUNT);
}

#[test]
fn reports_the_keys_whose_filters_wait_for_the_read_rate_and_stops_at_once() {
    let (disk, len) = create_partitioned_disk(0..COUNT);
    let mut options = StorageOptions { thread_count: 2, ..create_small_options(1 << 20) };
    options.index.max_filter_read_rate = 1;
    let mut archive = Archive::open(share_disk(&disk), &options, len).unwrap();
    archive.review_filters([], list_peak_rates).unwrap();
    while archive.create_reader().count_unfiltered_keys() == 1 {
        std::thread::yield_now();
    }
    check_old_bindings(&archive, COUNT);
    assert_eq!(archive.create_reader().count_unfiltered_keys(), 2);
}

/// A failed read ends a build between two shards, so the filter then has shards of different ages and grades.
#[test]
fn partly_rebuilt_filter_hides_no_binding_and_spares_the_reads() {
    let (original, len) = create_partitioned_disk(0..COUNT);
    for damaged_index in 0..8 {
        let (disk, mut options) = (original.deep_copy(), create_small_options(1 << 16));
        options.index.max_partition_entry_count = 1000;
        let counting_disk = CountingDisk::new(&disk);
        let mut archive = counting_disk.open_archive(&options, len);
        archive.enable_partitions();
        archive.review_filters([], list_peak_rates).unwrap();
        fill_archive(&mut archive, COUNT..COUNT + 500);
        fill_archive(&mut archive, 0..0);
        let name = &list_files(&disk, PARTITION_PREFIX)[damaged_index];
        assert!(disk.flip_bit(name, 8 * (4096 + 100)));
        archive.review_filters([], list_peak_rates).unwrap();
        check_old_bindings(&archive, COUNT + 500);
        let read_count = count_new_reads(&counting_disk, &mut archive, 100_000);
        assert!(read_count < 10, "{read_count} reads for 100 requests");
        archive.review_filters([], list_peak_rates).unwrap();
        check_old_bindings(&archive, COUNT + 500);
    }
}

fn check_old_bindings(archive: &Archive, count: u64) {
    for number in 0..count {
        assert_eq!(find_number(archive, number).unwrap(), Some(create_binding(number, number)));
    }
}

#[test]
fn partitions_split_as_the_archive_grows_and_free_the_filters_of_their_runs() {
    let disk = MemoryFileSystem::new();
    let mut archive = open_partitioned(&disk, &create_small_options(u64::MAX), 0).unwrap();
    for count in (100..=COUNT).step_by(100) {
        fill_archive(&mut archive, count - 100..count);
        archive.review_filters([], Vec::new).unwrap();
        check_bindings(&archive, count, 7);
    }
    let expected = Vec::from_iter((0..8).map(|number| format!("{PARTITION_PREFIX}03-{number:05}")));
    assert_eq!(list_files(&disk, PARTITION_PREFIX), expected);
    archive.review_filters([], Vec::new).unwrap();
    // The filters of so short runs would take over 6 bytes per binding.
    assert!(archive.create_reader().get_filter_len() < 2 * COUNT);
}

#[test]
fn converts_an_index_on_threads_while_bindings_are_appended() {
    let (disk, len) = create_unpartitioned_disk(0..COUNT);
    let options = StorageOptions { thread_count: 2, ..create_small_options(4000) };
    let mut archive = Archive::open(share_disk(&disk), &options, len).unwrap();
    archive.enable_partitions();
    for count in (COUNT..2 * COUNT).step_by(100) {
        prepare_numbers(&mut archive, (0..count + 100).rev().step_by(11), count % 200 == 0);
        check_bindings(&archive, count, 11);
        fill_archive(&mut archive, count..count + 100);
        archive.review_filters([], Vec::new).unwrap();
    }
    archive.wait_for_indexes().unwrap();
    assert_eq!(list_files(&disk, PARTITION_PREFIX).len(), 16);
    check_bindings(&archive, 2 * COUNT, 1);
}

#[test]
fn power_loss_at_any_step_of_a_split_hides_no_binding() {
    let options = create_small_options(0);
    let (original, len) = create_partitioned_disk(0..900);
    let mut archive = Archive::open(share_disk(&original), &options, len).unwrap();
    let len = fill_archive(&mut archive, 900..1100);
    drop(archive);
    Archive::open(share_disk(&original), &options, len).unwrap().flush().unwrap();
    assert_eq!(list_files(&original, PARTITION_PREFIX).len(), 2);
    for step_count in 0.. {
        let disk = original.deep_copy();
        let mut archive = Archive::open(share_disk(&disk), &options, len).unwrap();
        disk.set_operation_limit(Some(step_count));
        archive.enable_partitions();
        let is_finished = archive.flush().is_ok();
        drop(archive);
        disk.set_operation_limit(None);
        disk.lose_power(step_count);
        check_bindings(&Archive::open(share_disk(&disk), &options, len).unwrap(), 1100, 3);
        check_bindings(&open_partitioned(&disk, &options, len).unwrap(), 1100, 3);
        assert_eq!(list_files(&disk, PARTITION_PREFIX).len(), 4, "after {step_count} steps");
        if is_finished {
            assert!(step_count > 20);
            break;
        }
    }
}

#[test]
fn damaged_partition_hides_no_binding_and_is_rebuilt() {
    let (original, len) = create_partitioned_disk(0..1500);
    let name = list_files(&original, PARTITION_PREFIX).pop().unwrap();
    let intact = read_file(&original, &name);
    // These are in the header, the page, the fences and the footer.
    for position in [12, 4096 + 100, 2 * 4096 + 9, intact.len() as u64 - 20] {
        for (is_open, is_scrubbed) in [(false, false), (true, false), (true, true)] {
            let disk = original.deep_copy();
            let flip_bit = || assert!(disk.flip_bit(&name, 8 * position));
            (!is_open).then(flip_bit);
            let mut archive = open_partitioned(&disk, &create_small_options(0), len).unwrap();
            is_open.then(flip_bit);
            if !is_scrubbed {
                prepare_numbers(&mut archive, 0..100, false);
                check_bindings(&archive, 1500, 5);
            }
            scrub_once(&archive.create_reader());
            archive.flush().unwrap();
            check_bindings(&archive, 1500, 5);
            assert_eq!(read_file(&disk, &name).len(), intact.len());
            assert_eq!(read_file(&disk, &name)[position as usize], intact[position as usize]);
        }
    }
}

#[test]
fn partitions_of_another_history_hide_no_binding() {
    // Both have the same hash key, record boundaries and counts, and differ in few requests.
    let create_disk = |replaced_number: u64| {
        let (disk, options) = (MemoryFileSystem::new(), create_small_options(0));
        let mut archive = Archive::open(share_disk(&disk), &options, 0).unwrap();
        fill_archive(&mut archive, 4000..4501);
        fill_archive(&mut archive, replaced_number..replaced_number + 1);
        let len = fill_archive(&mut archive, 4502..5000);
        drop(archive);
        open_partitioned(&disk, &options, len).unwrap();
        (disk, len)
    };
    let (other_disk, _) = create_disk(4501);
    for number in (6001..6060).step_by(4) {
        let (disk, len) = create_disk(number);
        for name in list_files(&other_disk, PARTITION_PREFIX) {
            replace_file(&disk, &name, &read_file(&other_disk, &name));
        }
        let mut archive =
            Archive::open(share_disk(&disk), &create_small_options(u64::MAX), len).unwrap();
        for _ in 0..2 {
            assert!(!prepare_numbers(&mut archive, [number], false));
            assert!(find_number(&archive, number).unwrap().is_some());
            assert_eq!(find_number(&archive, 4501).unwrap(), None);
            archive.enable_partitions();
            archive.review_filters([], Vec::new).unwrap();
        }
    }
}

#[test]
fn rebuilt_run_with_a_repaired_binding_replaces_what_the_partitions_list() {
    let (source, len) = create_partitioned_disk(0..1000);
    let options = create_small_options(u64::MAX);
    let intact =
        Archive::open(share_disk(&source.deep_copy()), &options, len).unwrap().create_reader();
    let damaged = Archive::open(share_disk(&source), &options, len).unwrap().create_reader();
    assert!(source.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + 20)));
    assert!(damaged.insert_placeholders(0).unwrap());
    let disk = MemoryFileSystem::new();
    let mut archive = open_partitioned(&disk, &options, 0).unwrap();
    archive.append_raw(&read_stream(&damaged)).unwrap();
    (0..3).for_each(|_| archive.create_sync_job().unwrap().run().unwrap());
    assert!(!prepare_numbers(&mut archive, [0], false) && is_corrupt(find_number(&archive, 0)));
    archive.create_reader().repair(0, &intact.read_copy(0..len).unwrap()).unwrap();
    drop(archive);
    // No placeholder is left to find the binding.
    let name = &list_files(&disk, RUN_PREFIX)[0];
    let mut archive = Archive::open(share_disk(&disk), &options, len).unwrap();
    assert!(disk.flip_bit(name, 8 * 50));
    scrub_once(&archive.create_reader());
    archive.flush().unwrap();
    drop(archive);
    check_bindings(&Archive::open(share_disk(&disk), &options, len).unwrap(), 1000, 1);
    check_bindings(&open_partitioned(&disk, &options, len).unwrap(), 1000, 1);
}

fn list_deferred(archive: &Archive, numbers: &[u64]) -> Vec<u64> {
    let is_deferred = |number: &u64| {
        let request = create_binding(*number, 0);
        archive.is_lookup_deferred((request.team_id, request.key_id, &request.request_id))
    };
    numbers.iter().copied().filter(is_deferred).collect()
}

#[test]
fn defers_only_the_old_retries_of_the_team_that_has_many() {
    let (disk, len) = create_partitioned_disk(0..COUNT);
    let disk = CountingDisk::new(&disk);
    let mut archive = disk.open_archive(&create_small_options(0), len);
    // Team 0 has 200 old retries and a new request, and team 1 has one of each.
    let others = [1, 50_000, 50_001];
    let mut numbers = Vec::from_iter((0..400).step_by(2).chain(others));
    prepare_numbers(&mut archive, numbers.clone(), true);
    assert_eq!(list_deferred(&archive, &others), [0u64; 0]);
    assert!(list_deferred(&archive, &numbers).len() > 150);
    while !numbers.is_empty() {
        let deferred = list_deferred(&archive, &numbers);
        let read_count = disk.count_reads(|| {
            for number in numbers.iter().filter(|number| !deferred.contains(number)) {
                assert_eq!(find_number(&archive, *number).unwrap().is_some(), *number < COUNT);
            }
        });
        assert_eq!(read_count, 0);
        numbers = deferred;
        prepare_numbers(&mut archive, numbers.clone(), true);
    }
}

#[test]
fn threads_finish_the_deferred_retries_also_after_damage() {
    let (disk, len) = create_partitioned_disk(0..COUNT);
    assert!(disk.flip_bit(&list_files(&disk, RUN_PREFIX)[1], 8 * 50));
    assert!(disk.flip_bit("archive-00000009", 8 * 500));
    let options = StorageOptions { thread_count: 2, ..create_small_options(0) };
    let mut archive = open_partitioned(&disk, &options, len).unwrap();
    let (mut numbers, mut failure_count) = (Vec::from_iter(0..COUNT), 0);
    while !numbers.is_empty() {
        prepare_numbers(&mut archive, numbers.clone(), true);
        let deferred = list_deferred(&archive, &numbers);
        for &number in numbers.iter().filter(|number| deferred.binary_search(number).is_err()) {
            match find_number(&archive, number) {
                Ok(found) => assert_eq!(found, Some(create_binding(number, number))),
                Err(error) => failure_count += u32::from(error.is_corruption()),
            }
        }
        numbers = deferred;
    }
    assert_eq!(failure_count, 1);
}

#[test]
fn cached_absence_hides_no_later_binding() {
    let (disk, len) = create_partitioned_disk(0..COUNT);
    let mut archive = open_partitioned(&disk, &create_small_options(0), len).unwrap();
    assert!(prepare_numbers(&mut archive, COUNT..COUNT + 300, true));
    prepare_numbers(&mut archive, 0..4, false);
    for count in (COUNT + 10..COUNT + 300).step_by(10) {
        archive.append_binding(&create_binding(0, count)).unwrap();
        fill_archive(&mut archive, count - 10..count);
        assert_eq!(find_number(&archive, 0).unwrap(), Some(create_binding(0, count)));
        for number in COUNT..COUNT + 300 {
            assert_eq!(find_number(&archive, number).unwrap().is_some(), number < count);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn finds_latest_bindings_through_crashes_with_partitions(seed: u64, max_filter_len in 0..5000u64) {
        let mut options = create_small_options(max_filter_len);
        options.index.max_partition_entry_count = 60;
        check_random_crashes(seed, |disk, len| open_partitioned(disk, &options, len));
    }
}

fn start_numbers(archive: &mut Archive, numbers: impl IntoIterator<Item = u64>) {
    let lookups = numbers.into_iter().map(|number| {
        let BindingRecord { team_id, key_id, request_id, .. } = create_binding(number, 0);
        PlannedLookup {
            team_id,
            key_id,
            request_id,
            id_hash: Default::default(),
            is_deferrable: false,
        }
    });
    archive.start_lookups(lookups).unwrap();
}

#[test]
fn speculative_reads_replace_those_of_the_preparation() {
    let (disk, len) = create_partitioned_disk(0..COUNT / 4);
    let (len, disk) = (find_full_runs_end(&disk, len), CountingDisk::new(&disk));
    let mut archive = disk.open_archive(&create_small_options(0), len);
    assert!(!archive.expects_reads());
    start_numbers(&mut archive, 100_000..100_100);
    assert!(archive.expects_reads());
    // Without threads, the wait for the last read runs all of them.
    let early_count = disk.count_reads(|| assert!(prepare_numbers(&mut archive, [100_099], false)));
    let late_count =
        disk.count_reads(|| assert!(prepare_numbers(&mut archive, 100_000..100_100, false)));
    assert!(early_count > 80 && late_count < 20, "{early_count} and {late_count} reads");
}

#[test]
fn speculative_read_hides_no_earlier_or_later_binding() {
    let (disk, len) = create_partitioned_disk(0..COUNT / 4);
    let mut archive = open_partitioned(&disk, &create_small_options(0), len).unwrap();
    start_numbers(&mut archive, 0..COUNT);
    fill_archive(&mut archive, COUNT / 4..COUNT / 2);
    for number in (0..COUNT).rev() {
        let expected = (number < COUNT / 2).then(|| create_binding(number, number));
        let is_unbound = prepare_numbers(&mut archive, [number], false);
        assert!(!is_unbound || expected.is_none(), "request {number} counts as unbound");
        assert_eq!(find_number(&archive, number).unwrap(), expected);
    }
}
