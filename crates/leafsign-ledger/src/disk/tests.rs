//! A damaged directory loses nothing that it still needs, and no file that a peer cannot replace.

use leafsign_protocol::{Epoch, Mark, Slot};

use super::*;
use crate::state::{CLUSTER_VERSION, Effects, Records};
use crate::storage::MemoryFileSystem;
use crate::work::{Applier, ApplyTask, LogTask, LogWriter};
use crate::{KeyEncryptionKey, ReplicaConfig};

const ENTRY_COUNT: u8 = 8;
const APPLIED_COUNT: u8 = 5;
const PAYLOAD_LEN: usize = 100;
const FOREIGN_NAMES: [&str; 7] = [
    ".keep",
    "archive-2024",
    "archive-index-notes",
    "checkpoint.bak",
    "damaged-old-data.tar",
    "log-2024-01",
    "old-data.tar",
];

/// A segment holds three entries, so the checkpoint ends inside one.
fn open_disk(files: &MemoryFileSystem) -> Result<Disk, ReplicaError> {
    let options = StorageOptions { log_segment_len: 400, ..StorageOptions::default() };
    Disk::open(&(Arc::new(files.clone()) as _), &options, CLUSTER_VERSION)
}

/// Returns an eligible directory whose checkpoint covers [`APPLIED_COUNT`] entries, and its last mark.
fn create_directory() -> (MemoryFileSystem, Option<Mark>) {
    let (files, mut last) = (MemoryFileSystem::new(), None);
    let Disk { mut state, mut log_files, .. } = open_disk(&files).unwrap();
    for index in 0..ENTRY_COUNT {
        let entry = Entry::new(last, Default::default(), 0, None, &[!index; PAYLOAD_LEN]);
        log_files.append(index.into(), &entry.bytes).unwrap();
        last = Some(entry.mark);
        if index < APPLIED_COUNT {
            state
                .apply_entry(&entry, None, &mut Records::Speculative, &mut Effects::default())
                .unwrap();
        }
    }
    log_files.create_sync_job().run().unwrap();
    let (mark, state) = (state.history.get_mark().unwrap(), state.encode());
    let checkpoint =
        Checkpoint { mark, wall_time_ms: 0, archive_len: 0, contains_base: true, state };
    write_checkpoint(&files, Some(&checkpoint)).unwrap();
    promote_disk(&files, HistoryEpochs::default());
    (files, last)
}

fn promote_disk(files: &MemoryFileSystem, epochs: HistoryEpochs) -> LogWriter {
    let mut writer = LogWriter::new(Arc::new(files.clone()), open_disk(files).unwrap().log_files);
    writer.run_tasks([LogTask::SetQuorumEligible(epochs)], &mut Vec::new()).unwrap();
    writer
}

fn read_file(files: &MemoryFileSystem, name: &str) -> Option<Vec<u8>> {
    files.open_file(name).unwrap().map(|file| file.read_all().unwrap())
}

fn damage_entry(files: &MemoryFileSystem, index: u8) {
    let find_payload = |name: String| {
        let bytes = read_file(files, &name)?;
        Some((name, bytes.windows(PAYLOAD_LEN).position(|bytes| bytes == [!index; PAYLOAD_LEN])?))
    };
    let (name, offset) = files.list_files().unwrap().into_iter().find_map(find_payload).unwrap();
    files.flip_bit(&name, 8 * offset as u64);
}

fn quarantine_directory(files: &MemoryFileSystem) {
    mark_damaged(files).unwrap();
    assert_eq!(open_disk(files).unwrap().metadata.damage, Damage::Quarantined);
}

#[test]
fn drops_a_damaged_log_record_only_if_the_checkpoint_covers_it() {
    for index in 0..ENTRY_COUNT {
        let (files, last) = create_directory();
        damage_entry(&files, index);
        let Disk { metadata, log, .. } = open_disk(&files).unwrap();
        let expected =
            if index < APPLIED_COUNT { (Damage::None, last) } else { (Damage::Quarantined, None) };
        assert_eq!((metadata.damage, log.get_last()), expected, "entry {index}");
    }
}

#[test]
fn keeps_the_later_entries_through_a_crash_while_it_drops_a_damaged_record() {
    let (damaged, last) = create_directory();
    damage_entry(&damaged, APPLIED_COUNT - 1);
    let mut is_finished = false;
    for operation_count in 0.. {
        for seed in 0..20 {
            let files = damaged.deep_copy();
            files.set_operation_limit(Some(operation_count));
            is_finished = open_disk(&files).is_ok();
            files.lose_power(seed);
            files.set_operation_limit(None);
            assert_eq!(open_disk(&files).unwrap().log.get_last(), last);
        }
        if is_finished {
            break;
        }
    }
}

#[test]
fn repairs_the_files_that_only_a_start_reads() {
    for name in [METADATA_FILE, "log-manifest"] {
        let (files, last) = create_directory();
        let mut writer = promote_disk(&files, HistoryEpochs::default());
        assert!(files.flip_bit(name, 100));
        writer.run_tasks([LogTask::RepairFiles], &mut Vec::new()).unwrap();
        assert_eq!(open_disk(&files).unwrap().log.get_last(), last, "{name}");
    }
}

#[test]
fn keeps_each_quarantine_until_the_promotion() {
    let (files, _) = create_directory();
    let checkpoint = read_file(&files, CHECKPOINT_FILE);
    (0..3).for_each(|_| quarantine_directory(&files));
    assert_eq!(read_file(&files, "damaged-checkpoint"), checkpoint);
    assert!(read_file(&files, "damaged-3-checkpoint").is_some());
    promote_disk(&files, HistoryEpochs::default());
    assert!(!files.list_files().unwrap().iter().any(|name| name.starts_with("damaged-")));
}

#[test]
fn keeps_a_quarantine_from_before_a_restore() {
    for is_checkpoint_damaged in [false, true] {
        let (files, _) = create_directory();
        if is_checkpoint_damaged {
            files.flip_bit(CHECKPOINT_FILE, 100);
        }
        quarantine_directory(&files);
        let names = files.list_files().unwrap();
        let last_restore = Some(Epoch { number: 1, nonce: 0 });
        promote_disk(&files, HistoryEpochs { origin: Some(Epoch::default()), last_restore });
        assert_eq!(files.list_files().unwrap(), names);
    }
}

#[test]
fn ignores_foreign_files() {
    let files = MemoryFileSystem::new();
    FOREIGN_NAMES.iter().for_each(|name| _ = files.create_file(name).unwrap());
    assert_eq!(open_disk(&files).unwrap().metadata.damage, Damage::None);
    quarantine_directory(&files);
    promote_disk(&files, HistoryEpochs::default());
    FOREIGN_NAMES.iter().for_each(|name| assert!(read_file(&files, name).is_some(), "{name}"));
}

#[test]
fn starts_with_an_unreadable_file_and_uses_it_again_once_it_reads() {
    let (intact, last) = create_directory();
    let names = intact.list_files().unwrap();
    for (index, name) in names.iter().enumerate() {
        let files = intact.deep_copy();
        files.set_unreadable(name, 0);
        // The next segment of the log shows that the checkpoint covers this one.
        let next_index =
            names.get(index + 1).and_then(|it| it.rsplit_once('-')?.1.parse::<u8>().ok());
        let is_covered =
            name.starts_with("log-") && next_index.is_some_and(|it| it <= APPLIED_COUNT);
        let expected = if name == "log-watermark" || is_covered { last } else { None };
        for _ in 0..2 {
            assert_eq!(open_disk(&files).unwrap().log.get_last(), expected, "{name}");
        }
        let Disk { metadata, log, .. } = open_disk(&files.deep_copy()).unwrap();
        assert_eq!((metadata.is_quorum_eligible, log.get_last()), (true, last), "{name}");
    }
}

#[test]
fn keeps_the_history_through_a_crash_while_it_reverts_a_quarantine() {
    let (quarantined, last) = create_directory();
    quarantined.set_unreadable(CHECKPOINT_FILE, 0);
    open_disk(&quarantined).unwrap();
    let mut is_finished = false;
    for operation_count in 0.. {
        for seed in 0..10 {
            let files = quarantined.deep_copy();
            files.set_operation_limit(Some(operation_count));
            is_finished = open_disk(&files).is_ok();
            files.lose_power(seed);
            // This start may complete the quarantine again.
            open_disk(&files).unwrap();
            assert_eq!(open_disk(&files).unwrap().log.get_last(), last);
        }
        if is_finished {
            break;
        }
    }
}

#[test]
fn makes_room_only_by_removing_indexes_and_copied_segments() {
    let files = MemoryFileSystem::new();
    for (name, content) in [
        ("archive-00000000", "same"),
        ("archive-00000001", "copy"),
        ("damaged-archive-00000000", "same"),
        ("damaged-archive-00000001", "other history"),
        ("damaged-archive-00000002", "not copied"),
        ("damaged-archive-index-00000000-00000001", "index"),
    ] {
        files.create_file(name).unwrap().write_at(0, content.as_bytes()).unwrap();
    }
    remove_copied_files(&files, 0..2).unwrap();
    let expected =
        ["damaged-archive-00000000.tmp", "damaged-archive-00000001", "damaged-archive-00000002"];
    assert_eq!(files.list_files().unwrap()[2..], expected);
}

#[test]
fn copies_an_archive_to_a_disk_whose_quarantine_leaves_no_room_for_it() {
    const SEGMENT_LEN: u64 = 2000;
    let files = MemoryFileSystem::new();
    let file_system: Arc<dyn FileSystem> = Arc::new(files.clone());
    let mut config = ReplicaConfig::new(Slot(0), 3, KeyEncryptionKey::new(&[1; 32]));
    config.storage = StorageOptions { archive_segment_len: SEGMENT_LEN, ..Default::default() };
    config.min_free_bytes = 0;
    let open_disk = || Disk::open(&file_system, &config.storage, CLUSTER_VERSION).unwrap();
    let mut archive = open_disk().archive;
    let create_task = |index| {
        let offset = archive.append_blob(1, &[index; 1000]).unwrap();
        archive.flush().unwrap();
        let records = archive.create_reader().read_raw(offset, archive.len(), 0).unwrap().into();
        ApplyTask::AppendCopy { offset, records, mark: Some(Mark::default()) }
    };
    let tasks = Vec::from_iter((0..100).map(create_task));
    let read_segments = |files: &MemoryFileSystem, prefix: &str| {
        let names = (0..archive.len().div_ceil(SEGMENT_LEN)).map(Archive::format_segment_name);
        Vec::from_iter(names.map(|name| read_file(files, &format!("{prefix}{name}"))))
    };
    let segments = read_segments(&files, "");
    mark_damaged(&files).unwrap();
    let Disk { state, archive, .. } = open_disk();
    files.set_capacity(Some(files.get_used_len() + 5 * SEGMENT_LEN));
    let mut applier =
        Applier::new(&config, file_system.clone(), (state, archive, 0), |_| ()).unwrap();
    tasks.into_iter().for_each(|task| applier.run_task(task, &mut Vec::new()).unwrap());

    // Neither a restart nor an abandoned copy loses the quarantined segments.
    let restarted = files.deep_copy();
    Disk::open(&(Arc::new(restarted.clone()) as _), &config.storage, CLUSTER_VERSION).unwrap();
    applier.run_task(ApplyTask::RemoveCopy, &mut Vec::new()).unwrap();
    assert!([restarted, files].iter().all(|files| read_segments(files, "damaged-") == segments));
}

#[test]
fn writes_a_checkpoint_in_parts_with_the_bytes_of_its_whole_encoding() {
    for state_len in [None, Some(0), Some(200), Some(9 << 20)] {
        let checkpoint = state_len.map(|len| Checkpoint {
            mark: crate::replica::fixtures::create_logged_mark(7),
            wall_time_ms: 300,
            archive_len: 70_000,
            contains_base: true,
            state: (0..len).map(|index| (index % 251) as u8).collect(),
        });
        let files = MemoryFileSystem::new();
        write_checkpoint(&files, checkpoint.as_ref()).unwrap();
        assert!(encode(&read_checkpoint(&files).unwrap()) == encode(&checkpoint), "{state_len:?}");
    }
}
