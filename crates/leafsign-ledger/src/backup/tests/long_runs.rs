//! Readers that outlast their restore point, writers that outlast their source, and retention across runs.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::*;
use crate::storage;

/// A live backup, which adds restore points while a reader gets its first piece of the first segment.
struct LiveStore {
    disk: MemoryFileSystem,
    first_piece_read_count: AtomicUsize,
}

impl BackupStore for LiveStore {
    fn list_objects(&self, _: &str) -> storage::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn read_object(
        &self,
        name: &str,
        range: Option<Range<u64>>,
    ) -> storage::Result<Option<Vec<u8>>> {
        let is_first_piece = Piece::parse_name(name).is_some_and(|it| it.get_range().start == 0);
        if is_first_piece && self.first_piece_read_count.fetch_add(1, Ordering::SeqCst) == 0 {
            (2..6).for_each(|day| {
                _ = add_restore_point(&self.disk, STREAM.len(), day * DAY_MS).unwrap()
            });
        }
        DirectoryStore(Arc::new(self.disk.clone())).read_object(name, range)
    }

    fn write_object(&self, name: &str, _: Vec<u8>) -> storage::Result<()> {
        panic!("a reader writes {name}")
    }

    fn remove_object(&self, name: &str) -> storage::Result<()> {
        panic!("a reader removes {name}")
    }
}

fn create_checkpoint(wall_time_ms: u64) -> Checkpoint {
    let checkpoint = decode_checkpoint(VERSION_1_FILES[1].1.to_vec()).unwrap().unwrap();
    Checkpoint { wall_time_ms, ..checkpoint }
}

#[test]
fn restores_a_restore_point_that_expires_while_it_is_read() {
    let disk = MemoryFileSystem::new();
    let len = add_restore_point(&disk, 2 * SEGMENT_LEN as usize - 1, 0).unwrap();
    assert!(len > SEGMENT_LEN);
    let store = Arc::new(LiveStore { disk: disk.clone(), first_piece_read_count: 0.into() });
    let backup = Backup {
        segment_len: SEGMENT_LEN,
        ..Backup::open_store(store, Default::default()).unwrap()
    };
    let (restore_point, target) =
        (backup.select_restore_point(None).unwrap(), MemoryFileSystem::new());
    let options = StorageOptions { archive_segment_len: SEGMENT_LEN, ..Default::default() };
    backup.restore_into(restore_point, Arc::new(target.clone()), &options).unwrap();
    assert_eq!(read_checkpoint(&target).unwrap().unwrap().archive_len, len);
    assert!(open_backup(&disk).unwrap().find_missing_object(restore_point).is_some());
    assert!(backup.verify_other_objects(restore_point).unwrap().is_empty());
}

/// Returns the copy of an attempt that has failed in the third segment.
fn interrupt_copy(disk: &MemoryFileSystem) -> UnfinishedCopy {
    let (mut backup, len) = (open_backup(disk).unwrap(), get_whole_records_len(&STREAM[..25_000]));
    backup.start_copy(create_checkpoint(0).mark);
    assert!(backup.get_unfinished_copy().is_none());
    backup.append_archive(&STREAM[..len]).unwrap();
    backup.get_unfinished_copy().unwrap()
}

#[test]
fn continues_after_the_records_of_a_failed_attempt() {
    let (disk, checkpoint) = (MemoryFileSystem::new(), create_checkpoint(0));
    let (copy, mut backup) = (interrupt_copy(&disk), open_backup(&disk).unwrap());
    let len = copy.get_len();
    assert!(backup.resume_copy(copy).unwrap());
    backup.remove_unfinished_objects().unwrap();
    assert_eq!((backup.get_base(), backup.get_archive_len()), (Some(checkpoint.mark), len));
    backup.append_archive(&STREAM[len as usize..]).unwrap();
    backup.commit_checkpoint(&checkpoint).unwrap();
    assert!(backup.get_unfinished_copy().is_none());
    assert_eq!(restore_restore_point(&disk, None).unwrap(), STREAM.len() as u64);
}

#[test]
fn starts_again_if_another_writer_has_changed_the_backup() {
    let changes: [fn(&MemoryFileSystem); 2] = [
        |disk| open_backup(disk).unwrap().remove_unfinished_objects().unwrap(),
        |disk| _ = add_restore_point(disk, STREAM.len(), 0).unwrap(),
    ];
    for change_backup in changes {
        let disk = MemoryFileSystem::new();
        let copy = interrupt_copy(&disk);
        change_backup(&disk);
        assert!(!open_backup(&disk).unwrap().resume_copy(copy).unwrap());
    }
}

/// `day_count` is `None` for a run of release 0.5.0 with `--keep-days 365`, and else the option.
fn run_daily_backup(disk: &MemoryFileSystem, day: u64, day_count: Option<Option<u32>>) -> usize {
    let mut backup = open_backup(disk).unwrap();
    let day_count =
        day_count.map_or(365, |day_count| backup.set_retention(day_count, day * DAY_MS));
    backup.append_archive(&STREAM[backup.get_archive_len() as usize..]).unwrap();
    backup.commit_checkpoint(&create_checkpoint(day * DAY_MS)).unwrap();
    backup.remove_expired_restore_points(day_count).unwrap();
    backup.list_restore_points().count()
}

#[test]
fn keeps_the_retention_of_earlier_runs_unless_a_run_names_another() {
    for (earlier_day_count, expected_count) in [(Some(Some(365)), 41), (None, 41), (Some(None), 31)]
    {
        let disk = MemoryFileSystem::new();
        (0..40).for_each(|day| _ = run_daily_backup(&disk, day, earlier_day_count));
        assert_eq!(run_daily_backup(&disk, 40, Some(None)), expected_count);
        assert_eq!(run_daily_backup(&disk, 41, Some(Some(5))), 6);
        assert_eq!(run_daily_backup(&disk, 42, Some(None)), 6);
    }
}
