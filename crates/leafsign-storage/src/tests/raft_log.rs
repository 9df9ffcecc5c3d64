use std::ops::RangeInclusive;

use fastrand::Rng;
use proptest::prelude::*;

use super::*;
use crate::{MAX_LOG_RECORD_LEN, RaftLog, StorageError, SyncJob};

fn open_log(disk: &MemoryFileSystem) -> Result<RaftLog> {
    RaftLog::open(share_disk(disk), &create_options())
}

/// Returns a disk whose log has 12 records of 100 bytes, 3 per segment, each synced by itself.
fn create_synced_disk() -> MemoryFileSystem {
    let disk = MemoryFileSystem::new();
    let mut log = open_log(&disk).unwrap();
    for index in 0..12 {
        log.append(index, &[index as u8; 72]).unwrap();
        log.create_sync_job().run().unwrap();
    }
    disk
}

fn list_segments(disk: &MemoryFileSystem) -> Vec<String> {
    disk.list_files().unwrap().into_iter().filter(|name| name.matches('-').count() == 2).collect()
}

fn read_records(log: &RaftLog) -> Vec<Vec<u8>> {
    (log.get_first_index()..log.get_next_index())
        .map(|index| log.read(index).unwrap().to_vec())
        .collect()
}

#[test]
fn rejects_invalid_arguments() {
    let mut log = open_log(&MemoryFileSystem::new()).unwrap();
    assert_eq!((log.get_first_index(), log.get_next_index()), (0, 0));
    log.reset(5).unwrap();
    assert!(is_invalid_argument(log.append(6, b"")));
    assert!(is_invalid_argument(log.append(5, &vec![0; MAX_LOG_RECORD_LEN + 1])));
    assert!(is_invalid_argument(log.read(5)));
    assert!(is_invalid_argument(log.truncate_from(4)));
    log.append(5, &vec![7; MAX_LOG_RECORD_LEN]).unwrap();
    assert_eq!(log.read(5).unwrap().len(), MAX_LOG_RECORD_LEN);
}

#[test]
fn appends_across_segments_without_syncing() {
    let disk = MemoryFileSystem::new();
    let mut log = open_log(&disk).unwrap();
    disk.set_sync_failure(true);
    (0..12).for_each(|index| log.append(index, &[0; 72]).unwrap());
    assert_eq!(list_segments(&disk).len(), 4);
}

#[test]
fn purges_whole_segments_and_counts_bytes() {
    let disk = create_synced_disk();
    let mut log = open_log(&disk).unwrap();
    let job = log.purge_before(7);
    assert_eq!((log.get_first_index(), list_segments(&disk).len()), (6, 4));
    job.run().unwrap();
    assert_eq!([0, 7, 12, 99].map(|index| log.get_len_from(index)), [600, 500, 0, 0]);
    disk.lose_power(0);
    assert_eq!(open_log(&disk).unwrap().get_first_index(), 6);
    assert_eq!(list_segments(&disk).len(), 2);
}

#[test]
fn reuses_the_files_of_the_latest_purge_only() {
    let disk = create_synced_disk();
    let mut log = open_log(&disk).unwrap();
    log.purge_before(6).run().unwrap();
    let used_len = disk.get_used_len();
    log.append(12, &[12; 72]).unwrap();
    assert_eq!((disk.get_used_len(), list_segments(&disk).len()), (used_len, 4));
    log.purge_before(9).run().unwrap();
    assert_eq!(list_segments(&disk).len(), 3);
    disk.lose_power(0);
    assert_eq!(read_records(&open_log(&disk).unwrap()), [9, 10, 11, 12].map(|byte| [byte; 72]));
}

#[test]
fn detects_damage_in_a_reused_file_without_watermark() {
    let disk = create_synced_disk();
    let mut log = open_log(&disk).unwrap();
    log.purge_before(9).run().unwrap();
    for index in 12..14 {
        log.append(index, &[0; 30]).unwrap();
        log.create_sync_job().run().unwrap();
    }
    disk.remove_file("log-watermark").unwrap();
    assert_eq!(open_log(&disk.deep_copy()).unwrap().get_next_index(), 14);
    disk.flip_bit(&list_segments(&disk).pop().unwrap(), 0);
    assert!(is_corrupt(open_log(&disk)));
}

#[test]
fn keeps_failing_after_failed_sync() {
    let disk = MemoryFileSystem::new();
    let mut log = open_log(&disk).unwrap();
    log.append(0, b"record").unwrap();
    disk.set_sync_failure(true);
    assert!(log.create_sync_job().run().is_err());
    disk.set_sync_failure(false);
    assert!(log.create_sync_job().run().is_err());
}

#[test]
fn detects_damage_to_any_synced_byte() {
    let disk = create_synced_disk();
    for name in list_segments(&disk).into_iter().chain(["log-manifest".to_owned()]) {
        let bytes = read_file(&disk, &name);
        for offset in 0..bytes.len() {
            let copy = disk.deep_copy();
            copy.flip_bit(&name, (offset * 8 + offset % 8) as u64);
            assert!(is_corrupt(open_log(&copy)), "flip in {name} at {offset}");
            replace_file(&copy, &name, &bytes[..offset]);
            assert!(is_corrupt(open_log(&copy)), "truncation of {name} at {offset}");
        }
        let copy = disk.deep_copy();
        copy.remove_file(&name).unwrap();
        assert!(is_corrupt(open_log(&copy)), "removal of {name}");
    }
}

#[test]
fn detects_damage_from_later_headers_without_watermark() {
    let disk = create_synced_disk();
    disk.remove_file("log-watermark").unwrap();
    let last_segment = list_segments(&disk).pop().unwrap();
    for offset in 0..300 {
        let copy = disk.deep_copy();
        copy.flip_bit(&last_segment, offset * 8);
        match open_log(&copy) {
            Ok(log) => assert!(offset >= 200 && log.get_next_index() == 11, "offset {offset}"),
            Err(error) => assert!(offset < 200 && error.is_corruption(), "offset {offset}"),
        }
    }
}

/// Returns a disk whose log has 40 records of 1,024 bytes, 16 per segment, and no watermark.
fn create_long_disk() -> (MemoryFileSystem, StorageOptions) {
    let options = StorageOptions { log_segment_len: 16 << 10, ..create_options() };
    let disk = MemoryFileSystem::new();
    let mut log = RaftLog::open(share_disk(&disk), &options).unwrap();
    (0..40).for_each(|index| log.append(index, &[1 + index as u8; 996]).unwrap());
    log.create_sync_job().run().unwrap();
    disk.remove_file("log-watermark").unwrap();
    (disk, options)
}

#[test]
fn skips_an_unreadable_block_only_if_it_has_no_needed_record() {
    for (first_index, needed_index) in
        (0..40).step_by(4).flat_map(|it| (0..=40).map(move |index| (it, index)))
    {
        let (disk, options) = create_long_disk();
        let files = list_segments(&disk);
        disk.set_block_unreadable(&files[first_index as usize / 16], first_index % 16 * 1024);
        let result = RaftLog::open_from(share_disk(&disk), &options, needed_index);
        // No record follows the last block, so none shows where the needed ones would start.
        if needed_index >= first_index + 4 && first_index < 36 {
            let expected = (needed_index..40).map(|index| vec![1 + index as u8; 996]);
            assert!(read_records(&result.unwrap()) == Vec::from_iter(expected));
        } else {
            assert!(
                result.is_err_and(|error| error.is_unreadable()),
                "{first_index}, {needed_index}"
            );
            disk.clear_unreadable_blocks();
            assert_eq!(
                read_records(&RaftLog::open(share_disk(&disk), &options).unwrap()).len(),
                40
            );
        }
    }
}

#[test]
fn ignores_an_unreadable_block_behind_the_records_and_recycles_no_such_file() {
    let (disk, options) = create_long_disk();
    for name in list_segments(&disk) {
        disk.open_file(&name).unwrap().unwrap().write_at(20 << 10, &[7; 100]).unwrap();
        disk.set_block_unreadable(&name, 20 << 10);
    }
    let mut log = RaftLog::open(share_disk(&disk), &options).unwrap();
    assert_eq!(read_records(&log).len(), 40);
    log.purge_before(40).run().unwrap();
    (40..50).for_each(|index| log.append(index, &[1; 10_500]).unwrap());
}

#[test]
fn takes_a_document_of_another_kind_as_manifest_for_damage() {
    let disk = create_synced_disk();
    replace_file(&disk, "log-manifest", &crate::encode_document(2, &[7; 16]));
    assert!(is_corrupt(open_log(&disk)));
}

#[test]
fn detects_damage_after_opening() {
    let disk = create_synced_disk();
    let log = open_log(&disk).unwrap();
    disk.flip_bit(&list_segments(&disk)[0], 400);
    assert!(is_corrupt(log.read(0)));
}

/// Returns a disk like [`create_synced_disk`], on which each sync has committed all earlier records.
fn create_committed_disk() -> MemoryFileSystem {
    let disk = MemoryFileSystem::new();
    let mut log = open_log(&disk).unwrap();
    for index in 0..12 {
        log.append(index, &[index as u8; 72]).unwrap();
        log.sync_with_commit_count(index).unwrap();
    }
    disk
}

#[test]
fn saves_the_commit_count_in_the_sync_of_a_record() {
    let disk = MemoryFileSystem::new();
    let mut log = open_log(&disk).unwrap();
    log.append(0, b"first").unwrap();
    log.sync_with_commit_count(1).unwrap();
    // The record, the commit record, one sync and the watermark.
    disk.set_operation_limit(Some(4));
    log.append(1, b"second").unwrap();
    log.sync_with_commit_count(2).unwrap();
    disk.lose_power(0);
    assert_eq!(open_log(&disk).unwrap().get_commit_count(), 2);
}

#[test]
fn keeps_the_commit_count_when_it_drops_a_damaged_record_that_a_checkpoint_covers() {
    let disk = create_committed_disk();
    disk.flip_bit(&list_segments(&disk).pop().unwrap(), 0);
    let log = RaftLog::open_from(share_disk(&disk), &create_options(), 10).unwrap();
    assert_eq!((log.get_first_index(), log.get_commit_count()), (10, 11));
    assert_eq!(read_records(&log), [[10; 72], [11; 72]]);
}

#[test]
fn drops_an_unreadable_block_only_before_the_needed_records_and_their_commit_records() {
    let disk = MemoryFileSystem::new();
    let options = StorageOptions::default();
    let mut log = RaftLog::open(share_disk(&disk), &options).unwrap();
    for index in 0..6 {
        log.append(index, &[index as u8; 10_000]).unwrap();
        log.sync_with_commit_count(index + 1).unwrap();
    }
    let open_with_bad_block = |position| {
        let copy = disk.deep_copy();
        copy.set_unreadable(&list_segments(&copy)[0], position);
        RaftLog::open_from(share_disk(&copy), &options, 3)
    };
    let log = open_with_bad_block(15_000).unwrap();
    assert_eq!((log.get_first_index(), log.get_next_index(), log.get_commit_count()), (3, 6, 6));
    assert!(open_with_bad_block(55_000).is_err_and(|error| error.is_unreadable()));
}

#[test]
fn has_the_manifest_of_earlier_releases_only_without_a_commit_count() {
    let read_old_manifest = |disk| crate::read_document(disk, "log-manifest", 1);
    let disk = create_committed_disk();
    let error = read_old_manifest(&disk).unwrap_err();
    assert!(matches!(error, StorageError::UnsupportedVersion { found: 2, .. }), "{error}");
    let mut log = open_log(&disk).unwrap();
    assert!(is_invalid_argument(log.truncate_from(10)));
    log.reset(20).unwrap();
    read_old_manifest(&disk).unwrap();
}

/// A log, and what it may contain after a crash.
struct LogModel {
    log: RaftLog,
    /// Indexed by log index; purged records stay.
    records: Vec<Vec<u8>>,
    max_first_index: u64,
    durable_index: u64,
    /// From the durable commit count to that of a call that has not returned successfully.
    commit_counts: RangeInclusive<u64>,
    /// The argument of a `reset` that has not returned successfully.
    pending_reset: Option<u64>,
    /// Each with the index before which it makes records durable.
    jobs: Vec<(SyncJob, u64)>,
}

impl LogModel {
    fn new(log: RaftLog) -> Self {
        let mut records = vec![Vec::new(); log.get_first_index() as usize];
        records.extend(read_records(&log));
        let (max_first_index, durable_index) = (log.get_first_index(), log.get_next_index());
        let commit_counts = log.get_commit_count()..=log.get_commit_count();
        let (pending_reset, jobs) = (None, Vec::new());
        Self { log, records, max_first_index, durable_index, commit_counts, pending_reset, jobs }
    }

    fn run_random_operation(&mut self, rng: &mut Rng) -> Result<()> {
        let next_index = self.log.get_next_index();
        let index = rng.u64(self.log.get_first_index()..=next_index);
        match rng.u8(..46) {
            0 => {
                let index = *self.pending_reset.insert(rng.u64(..next_index + 5));
                self.log.reset(index)?;
                self.records = vec![Vec::new(); index as usize];
                (self.max_first_index, self.durable_index) = (index, index);
                (self.pending_reset, self.commit_counts) = (None, 0..=0);
                self.jobs.iter_mut().for_each(|job| job.1 = 0);
            }
            1..=3 => {
                let index = index.max(*self.commit_counts.end());
                self.durable_index = self.durable_index.min(index);
                self.log.truncate_from(index)?;
                self.records.truncate(index as usize);
                self.jobs.iter_mut().for_each(|job| job.1 = job.1.min(index));
            }
            4..=5 => {
                self.max_first_index = self.max_first_index.max(index);
                self.jobs.push((self.log.purge_before(index), next_index));
            }
            6..=11 => self.jobs.push((self.log.create_sync_job(), next_index)),
            12..=18 if !self.jobs.is_empty() => {
                let (job, durable_index) = self.jobs.swap_remove(rng.usize(..self.jobs.len()));
                job.run()?;
                self.durable_index = self.durable_index.max(durable_index);
            }
            40..=44 => {
                let (durable_count, count) = (*self.commit_counts.end(), index);
                self.commit_counts = durable_count..=durable_count.max(count);
                self.log.sync_with_commit_count(count)?;
                self.commit_counts = durable_count.max(count)..=durable_count.max(count);
                self.durable_index = next_index;
            }
            45 => {
                self.max_first_index = self.max_first_index.max(index);
                self.log.erase_before(index)?;
            }
            _ => {
                self.records.push(generate_bytes(rng, 150));
                self.log.append(next_index, &self.records[next_index as usize])?;
            }
        }
        assert_eq!(self.log.get_next_index(), self.records.len() as u64);
        Ok(())
    }

    fn check_recovered_log(&self, log: &RaftLog) {
        let (first_index, next_index) = (log.get_first_index(), log.get_next_index());
        if self.pending_reset == Some(first_index) && first_index == next_index {
            return;
        }
        assert!(first_index <= self.max_first_index, "unpurged records were lost");
        assert!(next_index >= self.durable_index, "synced records were lost");
        // A purge can remove a commit record that only counts purged records.
        let (min_count, max_count) = self.commit_counts.clone().into_inner();
        assert!(log.get_commit_count().max(first_index) >= min_count, "the commit count was lost");
        assert!(log.get_commit_count() <= max_count, "the commit count was never saved");
        assert_eq!(read_records(log), self.records[first_index as usize..next_index as usize]);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, ..ProptestConfig::default() })]

    #[test]
    fn keeps_synced_records_through_crashes(seed: u64) {
        let rng = &mut Rng::with_seed(seed);
        let disk = MemoryFileSystem::new();
        let mut model = LogModel::new(open_log(&disk).unwrap());
        for _ in 0..6 {
            (0..rng.u8(..40)).for_each(|_| model.run_random_operation(rng).unwrap());
            inject_fault(&disk, rng);
            _ = (0..20).try_for_each(|_| model.run_random_operation(rng));
            restart_machine(&disk, rng);
            if rng.bool() {
                inject_fault(&disk, rng);
                prop_assert!(!is_corrupt(open_log(&disk)));
                restart_machine(&disk, rng);
            }
            let log = open_log(&disk).unwrap();
            model.check_recovered_log(&log);
            model = LogModel::new(log);
        }
    }

    #[test]
    fn never_returns_wrong_records_from_overwritten_file(
        file_index in 0..6usize,
        offset in 0..320u64,
        bytes: Vec<u8>,
    ) {
        let disk = create_synced_disk();
        let expected = read_records(&open_log(&disk).unwrap());
        let name = &disk.list_files().unwrap()[file_index];
        disk.open_file(name).unwrap().unwrap().write_at(offset, &bytes).unwrap();
        match open_log(&disk) {
            Ok(log) => prop_assert_eq!(read_records(&log), expected),
            Err(error) => prop_assert!(error.is_corruption()),
        }
    }
}

#[test]
fn erasure_removes_old_bytes_and_keeps_later_records_after_a_crash_at_every_operation() {
    let has_record = |disk: &MemoryFileSystem, byte: u8| {
        let read_file = |name: &String| disk.open_file(name).unwrap().unwrap().read_all().unwrap();
        let bytes = Vec::from_iter(list_segments(disk).iter().flat_map(read_file));
        bytes.windows(72).any(|window| window == [byte; 72])
    };
    let mut is_finished = false;
    for operation_count in 0..100 {
        for seed in 0..10 {
            let disk = create_synced_disk();
            let mut log = open_log(&disk).unwrap();
            log.purge_before(6).run().unwrap();
            // This record recycles a spare, whose other records stay behind it.
            log.append(12, &[12; 72]).unwrap();
            log.create_sync_job().run().unwrap();
            let late_purge = log.purge_before(10);
            assert!((0..3).chain(4..10).all(|byte| has_record(&disk, byte)));
            disk.set_operation_limit(Some(operation_count));
            is_finished = log.erase_before(10).is_ok();
            disk.set_operation_limit(None);
            let mut expected = Vec::from_iter((10..13).map(|byte| vec![byte; 72]));
            if is_finished {
                late_purge.run().unwrap();
                log.append(13, &[13; 72]).unwrap();
                log.create_sync_job().run().unwrap();
                expected.push(vec![13; 72]);
            }
            disk.lose_power(seed);
            assert!(!is_finished || (0..10).all(|byte| !has_record(&disk, byte)));
            assert!(read_records(&open_log(&disk).unwrap()).ends_with(&expected));
        }
        if is_finished {
            break;
        }
    }
    assert!(is_finished);
}
