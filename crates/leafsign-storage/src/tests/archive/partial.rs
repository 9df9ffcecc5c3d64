//! An archive that fetches its old segments and their index from a source.

use leafsign_protocol::{Mark, Slot};

use super::partitions::{create_small_options, list_peak_rates, open_partitioned};
use super::*;
use crate::{FetchLimits, FetchResult, HistoryRequest, RecordSource};

const COUNT: u64 = 1500;
const DEMANDS_ONLY: FetchLimits =
    FetchLimits { demanded_len: 1 << 20, background_len: 0, allows_excerpts: true };
const WITH_BACKGROUND: FetchLimits = FetchLimits { background_len: 3000, ..DEMANDS_ONLY };
/// Far more than any of these copies needs.
const MAX_ROUND_COUNT: usize = 2000;

struct Replica {
    disk: MemoryFileSystem,
    options: StorageOptions,
    archive: Archive,
    /// The length at which a restart opens the archive.
    saved_len: u64,
    /// Whether it may ask for excerpts, which a backup or an earlier release does not supply.
    allows_excerpts: bool,
}

impl Replica {
    /// Each `seed` gives the index another hash key.
    fn create_empty(seed: u8) -> Self {
        let options = StorageOptions { hash_seed: [seed; 16], ..create_small_options(1 << 20) };
        let disk = MemoryFileSystem::new();
        let archive = open_partitioned(&disk, &options, 0).unwrap();
        Self { disk, options, archive, saved_len: 0, allows_excerpts: true }
    }

    fn create_full(seed: u8) -> Self {
        let mut replica = Self::create_empty(seed);
        replica.append_bindings(0..COUNT);
        replica.restart().unwrap();
        replica
    }

    fn create_partial(source: &Self) -> Self {
        let (mut replica, len) = (Self::create_empty(9), source.archive.len());
        let start = Archive::locate_last_segment(len, SEGMENT_LEN);
        let bytes = source.archive.create_reader().read_unverified(start, (len - start) as usize);
        replica.archive.start_partial_copy((Mark::default(), len), &bytes.unwrap(), None).unwrap();
        replica.append_bindings(0..0);
        replica
    }

    fn append_bindings(&mut self, numbers: std::ops::Range<u64>) {
        self.saved_len = fill_archive(&mut self.archive, numbers);
    }

    fn restart(&mut self) -> Result<()> {
        open_partitioned(&self.disk, &self.options, self.saved_len).map(|it| self.archive = it)
    }

    fn is_partial(&self) -> bool {
        self.archive.create_reader().find_partial_copy().is_some()
    }

    /// Sends one round of requests, and returns the bytes of their replies.
    fn fetch_with(
        &mut self,
        limits: FetchLimits,
        mut answer: impl FnMut(&HistoryRequest) -> Option<Vec<u8>>,
    ) -> Result<usize> {
        let reader = self.archive.create_reader();
        let allows_excerpts = limits.allows_excerpts && self.allows_excerpts;
        let limits = FetchLimits { allows_excerpts, ..limits };
        let fetches = reader.take_fetches(limits, || Some((Mark::default(), self.saved_len)));
        let results = Vec::from_iter(fetches.into_iter().map(|fetch| FetchResult {
            reply: answer(&fetch.request).map(|bytes| (Slot(0), bytes.into())),
            request: fetch.request,
        }));
        let len = results.iter().flat_map(|it| &it.reply).map(|(_, bytes)| bytes.len()).sum();
        reader.finish_fetches(results)?;
        self.archive.use_fetched_files().map(|()| len)
    }

    fn fetch_from(&mut self, source: &Self, limits: FetchLimits) -> Result<usize> {
        self.fetch_with(limits, |request| source.archive.create_reader().read_history(request).ok())
    }

    /// Asserts that the lookup of `number` waits only for fetches, and then has the result of `source`.
    fn check_number(&mut self, source: &Self, number: u64) {
        for _ in 0..MAX_ROUND_COUNT {
            match find_number(&self.archive, number) {
                Err(StorageError::NotFetched { .. }) => {
                    self.fetch_from(source, DEMANDS_ONLY).unwrap()
                }
                result => {
                    assert_eq!(result.unwrap(), find_number(&source.archive, number).unwrap());
                    return assert!(!self.archive.create_reader().has_suspected_damage());
                }
            };
        }
        panic!("the lookup of {number} does not finish");
    }

    fn finish_copy(&mut self, source: &Self) {
        for _ in 0..MAX_ROUND_COUNT {
            if !self.is_partial() {
                assert_eq!(list_files(&self.disk, "archive-remote"), [""; 0]);
                assert!(
                    read_files(&self.disk, "archive-0") == read_files(&source.disk, "archive-0")
                );
                return;
            }
            self.fetch_from(source, WITH_BACKGROUND).unwrap();
        }
        panic!("the copy does not finish");
    }
}

#[test]
fn answers_lookups_from_a_small_part_of_the_history() {
    let source = Replica::create_full(1);
    let mut replica = Replica::create_partial(&source);
    for number in [3, COUNT / 2, COUNT - 1, COUNT + 5] {
        replica.check_number(&source, number);
    }
    let missing_len = replica.archive.create_reader().find_partial_copy().unwrap().missing_len;
    assert!(missing_len > source.archive.len() * 3 / 4, "only {missing_len} bytes are missing");
}

/// A copy without an adopted index computes the checksums of fetched records, which a restart discards.
/// The source's file has the same ones.
#[test]
fn completed_copy_keeps_no_checksum_of_the_records_in_its_gap() {
    let mut source = Replica::create_empty(1);
    source.archive.set_history_hash(Some(*b"hash"));
    source.append_bindings(0..3);
    let len = source.saved_len;
    source.append_bindings(3..COUNT);
    let mut replica = Replica::create_partial(&source);
    let checksums = read_file(&source.disk, "archive-checksums");
    replace_file(&replica.disk, "archive-checksums", &checksums);
    replica.restart().unwrap();

    let Replica { disk, options, archive, saved_len, .. } = replica;
    archive
        .complete_partial_copy(&[RecordSource { file_system: share_disk(&source.disk), len }])
        .unwrap();
    let archive = open_partitioned(&disk, &options, saved_len).unwrap();
    for number in [0, 2, COUNT - 1] {
        assert_eq!(find_number(&archive, number).unwrap(), Some(create_binding(number, number)));
    }
}

fn assert_completion_keeps_an_unfinished_segment(restarts: bool) {
    let mut source = Replica::create_empty(1);
    source.archive.set_history_hash(Some(*b"hash"));
    source.append_bindings(0..COUNT);
    source.restart().unwrap();
    let mut replica = Replica::create_partial(&source);
    replica.fetch_from(&source, FetchLimits { background_len: 1500, ..DEMANDS_ONLY }).unwrap();
    let sparse_name = list_files(&replica.disk, "archive-remote-segment-").remove(0);
    let fetched = read_file(&replica.disk, &sparse_name);
    if restarts {
        replica.restart().unwrap();
    }

    let Replica { disk, archive, .. } = replica;
    archive.complete_partial_copy(&[]).unwrap();
    let segment = read_file(&disk, &sparse_name.replace("remote-segment-", ""));
    assert!(segment[500..1000] == fetched[500..1000]);
}

#[test]
fn completed_copy_keeps_the_records_of_an_unfinished_segment() {
    assert_completion_keeps_an_unfinished_segment(false);
}

#[test]
fn completed_copy_keeps_the_records_of_an_unfinished_segment_after_a_restart() {
    assert_completion_keeps_an_unfinished_segment(true);
}

#[test]
fn repeated_completion_counts_the_placeholders_of_an_interrupted_one() {
    let mut source = Replica::create_empty(1);
    source.archive.set_history_hash(Some(*b"hash"));
    source.append_bindings(0..COUNT);
    let mut max_segment_count = 0;
    for operation_count in (0..).step_by(3) {
        let Replica { disk, options, archive, saved_len, .. } = Replica::create_partial(&source);
        let expected_len = archive.plan_completion(&[]).unwrap().missing_len;
        disk.set_operation_limit(Some(operation_count));
        _ = archive.complete_partial_copy(&[]);
        disk.set_operation_limit(None);
        if disk.open_file("archive-remote").unwrap().is_none() {
            break;
        }
        max_segment_count = list_files(&disk, "archive-0").len();
        let archive = open_partitioned(&disk, &options, saved_len).unwrap();
        let missing_len = archive.plan_completion(&[]).unwrap().missing_len;
        assert_eq!(missing_len, expected_len, "after {operation_count} operations");
    }
    assert!(max_segment_count > 2, "no interrupted run has saved a segment");
}

#[test]
fn completion_takes_each_record_from_a_source_that_has_it_intact() {
    let [mut intact, mut damaged] = [(); 2].map(|()| Replica::create_empty(1));
    for source in [&mut intact, &mut damaged] {
        source.archive.set_history_hash(Some(*b"hash"));
        source.append_bindings(0..COUNT);
    }
    let Replica { disk, archive, .. } = Replica::create_partial(&intact);
    damaged.disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + 500));
    intact.disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + 1000));
    let sources = [&damaged, &intact]
        .map(|it| RecordSource { file_system: share_disk(&it.disk), len: it.saved_len });
    let missing_len = archive.plan_completion(&sources[..1]).unwrap().missing_len;
    assert!((1..200).contains(&missing_len), "one record has {missing_len} bytes");
    assert_eq!(archive.plan_completion(&sources).unwrap().missing_len, 0);
    archive.complete_partial_copy(&sources).unwrap();
    intact.disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + 1000));
    assert!(read_files(&disk, "archive-0") == read_files(&intact.disk, "archive-0"));
}

/// The source had not read the record when it sent its bytes.
#[test]
fn takes_the_placeholder_of_a_lost_record_without_fetching_its_run() {
    let source = Replica::create_full(1);
    let mut replica = Replica::create_partial(&source);
    source.disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + 20));
    while matches!(find_number(&replica.archive, 0), Err(StorageError::NotFetched { .. })) {
        replica.fetch_from(&source, DEMANDS_ONLY).unwrap();
    }
    super::placeholders::insert_placeholders(&source.archive);
    let records = source.archive.create_reader().read_copy(0..source.archive.len()).unwrap();
    let reader = replica.archive.create_reader();
    reader.repair(0, &records).unwrap();
    assert!(reader.is_placeholder(0));
    assert!(is_corrupt(find_number(&replica.archive, 0)));
}

#[test]
fn finds_no_request_absent_while_its_source_fails() {
    let source = Replica::create_full(1);
    let mut replica = Replica::create_partial(&source);
    for has_index in [false, true] {
        for _ in 0..10 {
            assert!(!prepare_numbers(&mut replica.archive, [700], true));
            let result = find_number(&replica.archive, 700);
            assert!(
                matches!(result, Err(StorageError::NotFetched { .. })),
                "{has_index}: {result:?}"
            );
            replica.fetch_with(WITH_BACKGROUND, |_| None).unwrap();
        }
        assert!(!replica.archive.create_reader().has_suspected_damage());
        replica.check_number(&source, COUNT - 1);
    }
}

#[test]
fn ends_with_the_files_that_it_would_have_built() {
    let mut source = Replica::create_full(1);
    let mut replica = Replica::create_partial(&source);
    replica.check_number(&source, 0);
    for archive in [&mut source, &mut replica] {
        archive.append_bindings(COUNT..COUNT + 300);
    }
    replica.finish_copy(&source);
    for archive in [&mut source, &mut replica] {
        archive.restart().unwrap();
    }
    assert!(read_files(&replica.disk, RUN_PREFIX) == read_files(&source.disk, RUN_PREFIX));
    check_bindings(&replica.archive, COUNT + 300, 1);
}

/// A source with altered memory could leave a request out of its index in the same way.
#[test]
fn does_not_keep_an_index_that_lacks_a_request() {
    let (source, mut faulty) = (Replica::create_full(1), Replica::create_empty(1));
    for number in 0..COUNT {
        let mut binding = create_binding(number, number);
        if number == 701 {
            binding.request_id = "request-xyz".into();
        }
        faulty.archive.append_binding(&binding).unwrap();
        if number % 100 == 0 {
            faulty.archive.append_blob(1, &[number as u8; 200]).unwrap();
        }
    }
    faulty.append_bindings(0..0);
    faulty.restart().unwrap();
    assert_eq!(faulty.archive.len(), source.archive.len());
    assert_eq!(find_number(&faulty.archive, 701).unwrap(), None);

    let mut replica = Replica::create_partial(&source);
    for _ in 0..MAX_ROUND_COUNT {
        let answer = |request: &HistoryRequest| {
            let is_records = matches!(request, HistoryRequest::Records { .. });
            let archive = if is_records { &source.archive } else { &faulty.archive };
            archive.create_reader().read_history(request).ok()
        };
        replica.fetch_with(WITH_BACKGROUND, answer).unwrap();
    }
    assert!(!replica.is_partial());
    check_bindings(&replica.archive, COUNT, 1);
}

/// The runs are right, so their rebuilds change nothing. A filter from the fetched pages would outlast them.
#[test]
fn does_not_keep_a_filter_of_partitions_that_lack_requests() {
    let mut source = Replica::create_full(1);
    let name = &list_files(&source.disk, "archive-index-partition-")[0];
    crate::archive::remove_partition_entries(share_disk(&source.disk), name);
    source.restart().unwrap();
    let is_hidden = |archive: &Archive| {
        (0..COUNT).any(|it| find_number(archive, it).is_ok_and(|it| it.is_none()))
    };
    assert!(is_hidden(&source.archive));

    let mut replica = Replica::create_partial(&source);
    for _ in 0..MAX_ROUND_COUNT {
        // The first segments arrive last, so the partitions are all fetched when the filters are built.
        let missing_len = replica.archive.create_reader().find_partial_copy().unwrap().missing_len;
        if missing_len < source.archive.len() / 2 {
            break;
        }
        replica.fetch_from(&source, WITH_BACKGROUND).unwrap();
    }
    let filter_len = replica.archive.create_reader().get_filter_len();
    replica.archive.review_filters([], list_peak_rates).unwrap();
    assert!(replica.archive.create_reader().get_filter_len() > filter_len + COUNT);
    replica.finish_copy(&source);
    assert!(!is_hidden(&replica.archive));
    assert!(replica.archive.create_reader().get_filter_len() > COUNT);
}

#[test]
fn fetches_an_index_page_again_that_fails_its_checksum() {
    let source = Replica::create_full(1);
    let mut replica = Replica::create_partial(&source);
    replica.check_number(&source, COUNT - 1);
    assert!(find_number(&replica.archive, 5).is_err());
    let alter_reply = |request: &HistoryRequest| {
        let bytes = source.archive.create_reader().read_history(request).ok()?;
        Some(bytes.into_iter().map(|byte| byte ^ 1).collect())
    };
    assert!(replica.fetch_with(DEMANDS_ONLY, alter_reply).unwrap() > 0);
    replica.check_number(&source, 5);
}

#[test]
fn forgets_the_copy_when_it_is_emptied() {
    let source = Replica::create_full(1);
    for is_truncated in [false, true] {
        let mut replica = Replica::create_partial(&source);
        replica.check_number(&source, 0);
        replica.saved_len = 0;
        match is_truncated {
            true => replica.archive.truncate(0).unwrap(),
            false => replica.restart().unwrap(),
        }
        assert!(!replica.is_partial());
        assert_eq!(list_files(&replica.disk, "archive"), [""; 0]);
    }
}

/// Returns a source whose partitions have more pages than a batch has requests, as in an old ledger.
fn create_source_with_many_pages() -> Replica {
    let mut source = Replica::create_empty(1);
    source.options.index.max_partition_entry_count = 8;
    source.restart().unwrap();
    source.append_bindings(0..COUNT);
    source.restart().unwrap();
    source
}

/// Returns the bytes and the rounds of fetches that the lookups of the new requests `indexes` need.
fn measure_new_requests(
    (replica, source): (&mut Replica, &Replica),
    limits: FetchLimits,
    indexes: std::ops::Range<u64>,
) -> (u64, usize) {
    // Each of these numbers has its own request ID, and they alternate between the keys.
    let (numbers, mut fetched_len) = (indexes.clone().map(|index| COUNT + 6 * index), 0);
    for round_count in 0..MAX_ROUND_COUNT {
        let are_unbound = prepare_numbers(&mut replica.archive, numbers.clone(), false);
        replica.archive.review_filters([], Vec::new).unwrap();
        if are_unbound {
            return (fetched_len, round_count);
        }
        fetched_len += replica.fetch_from(source, limits).unwrap() as u64;
    }
    panic!("the lookups of the requests {indexes:?} do not finish");
}

/// At 12,000 requests per second, this is about 50 Mbit/s.
const MAX_LEN_PER_REQUEST: u64 = 512;

/// A follower applies an entry only after its lookups, so their bytes limit the rate that it can apply.
fn measure_len_per_request(allows_excerpts: bool) -> u64 {
    const REQUEST_COUNT: u64 = 32;
    let source = create_source_with_many_pages();
    let (mut replica, limits) =
        (Replica::create_partial(&source), FetchLimits { allows_excerpts, ..DEMANDS_ONLY });
    // The first batch adopts the index.
    measure_new_requests((&mut replica, &source), limits, 0..REQUEST_COUNT);
    let indexes = REQUEST_COUNT..2 * REQUEST_COUNT;
    let (len, round_count) = measure_new_requests((&mut replica, &source), limits, indexes);
    assert_eq!(round_count, 1);
    len / REQUEST_COUNT
}

#[test]
fn looks_up_new_requests_without_fetching_a_page_for_each() {
    let len = measure_len_per_request(true);
    assert!(len <= MAX_LEN_PER_REQUEST, "{len} bytes per request");
}

#[test]
#[should_panic(expected = "known issue: a backup supplies a page per new request")]
fn known_issue_looks_up_new_requests_without_reading_a_page_of_the_backup_for_each() {
    let len = measure_len_per_request(false);
    assert!(
        len <= MAX_LEN_PER_REQUEST,
        "known issue: a backup supplies a page per new request: {len} bytes"
    );
}

/// Each excerpt costs the source a read of its disk.
#[test]
fn fetches_the_pages_of_the_busy_keys_before_the_records() {
    let source = Replica::create_full(1);
    let mut replica = Replica::create_partial(&source);
    measure_new_requests((&mut replica, &source), DEMANDS_ONLY, 0..5000);
    let mut requests = Vec::new();
    while !requests.iter().any(|request| matches!(request, HistoryRequest::Records { .. })) {
        let answer = |request: &HistoryRequest| {
            requests.push(request.clone());
            source.archive.create_reader().read_history(request).ok()
        };
        replica.fetch_with(WITH_BACKGROUND, answer).unwrap();
    }
    let filter_len = replica.archive.create_reader().get_filter_len();
    assert_eq!(measure_new_requests((&mut replica, &source), DEMANDS_ONLY, 5000..5100), (0, 0));
    assert!(replica.archive.create_reader().get_filter_len() > filter_len + COUNT);
    (0..COUNT).for_each(|number| replica.check_number(&source, number));
}

#[test]
fn finds_each_old_request_through_excerpts() {
    let source = create_source_with_many_pages();
    let mut replica = Replica::create_partial(&source);
    (0..COUNT + 20).for_each(|number| replica.check_number(&source, number));
}

/// The source's own lookup would not notice if its memory changed a page after the check.
#[test]
fn finds_no_old_request_absent_in_an_altered_excerpt() {
    let source = create_source_with_many_pages();
    let (mut replica, mut rng) = (Replica::create_partial(&source), Rng::with_seed(1));
    let mut altered_count = 0;
    for number in (0..COUNT / 2).step_by(13) {
        replica.check_number(&source, COUNT - 1);
        assert!(!prepare_numbers(&mut replica.archive, [number], false));
        let alter_excerpts = |request: &HistoryRequest| {
            let mut bytes = source.archive.create_reader().read_history(request).ok()?;
            if matches!(request, HistoryRequest::Excerpts(_)) {
                let bit = rng.usize(..8 * bytes.len());
                bytes[bit / 8] ^= 1 << (bit % 8);
                altered_count += 1;
            }
            Some(bytes)
        };
        replica.fetch_with(DEMANDS_ONLY, alter_excerpts).unwrap();
        assert!(!prepare_numbers(&mut replica.archive, [number], false));
        replica.check_number(&source, number);
    }
    assert!(altered_count > 20, "{altered_count} excerpts were altered");
}

fn finish_through_random_faults(seed: u64, allows_excerpts: bool, reviews_filters: bool) {
    let mut rng = Rng::with_seed(seed);
    let mut sources = [1, 2].map(Replica::create_full);
    let (mut replica, mut index, mut count) = (Replica::create_partial(&sources[0]), 0, COUNT);
    replica.allows_excerpts = allows_excerpts;
    for _ in 0..60 {
        if reviews_filters && rng.u8(..10) == 0 {
            replica.archive.review_filters([], list_peak_rates).unwrap();
        }
        let source = &sources[index];
        match rng.u8(..10) {
            0 => index = 1 - index,
            1 | 2 => {
                inject_fault(&replica.disk, &mut rng);
                _ = (0..5).try_for_each(|_| replica.fetch_from(source, WITH_BACKGROUND).map(drop));
                restart_machine(&replica.disk, &mut rng);
                replica.restart().unwrap();
            }
            3 => {
                let numbers = count..count + rng.u64(..60);
                count = numbers.end;
                sources
                    .iter_mut()
                    .chain([&mut replica])
                    .for_each(|it| it.append_bindings(numbers.clone()));
            }
            4..7 => _ = replica.fetch_from(source, WITH_BACKGROUND).unwrap(),
            _ => replica.check_number(source, rng.u64(..count + 300)),
        }
    }
    replica.finish_copy(&sources[index]);
    restart_machine(&replica.disk, &mut rng);
    replica.restart().unwrap();
    assert!(!replica.is_partial());
    check_bindings(&replica.archive, count, 7);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn finishes_through_crashes_merges_and_changes_of_the_source(seed: u64) {
        finish_through_random_faults(seed, false, false);
    }

    #[test]
    fn finishes_through_crashes_with_excerpts_and_filters(seed: u64, allows_excerpts: bool) {
        finish_through_random_faults(seed, true, false);
        finish_through_random_faults(seed, allows_excerpts, true);
    }
}
