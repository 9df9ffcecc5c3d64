mod concurrent_writers;
mod damaged_pieces;
mod index;
mod long_runs;
mod pages;

use fastrand::Rng;
use proptest::prelude::*;

use super::*;
use crate::KeyEncryptionKey;
use crate::disk::read_checkpoint;
use crate::storage::{
    Archive, ArchiveRecord, MemoryFileSystem, get_whole_records_len, parse_records_at,
};

/// Written by version 0.1.0: two keys, and 41 bindings.
const VERSION_1_FILES: [(&str, &[u8]); 2] = [
    ("archive", include_bytes!("../../tests/data/backup-version-1/archive")),
    ("checkpoint", include_bytes!("../../tests/data/backup-version-1/checkpoint")),
];
const KEY_TEXT: &str = include_str!("../../tests/data/backup-version-1-key-encryption.key");
const STREAM: &[u8] = VERSION_1_FILES[0].1.split_at(16).1;
const SEGMENT_LEN: u64 = 10_000;
const DAY_MS: u64 = 86_400_000;

fn open_backup(disk: &MemoryFileSystem) -> Result<Backup> {
    Ok(Backup { segment_len: SEGMENT_LEN, ..Backup::open(Arc::new(disk.clone()))? })
}

fn create_version_1_disk() -> MemoryFileSystem {
    let disk = MemoryFileSystem::new();
    for (name, bytes) in VERSION_1_FILES {
        disk.create_file(name).unwrap().write_at(0, bytes).unwrap();
    }
    disk
}

fn create_key_encryption_key() -> KeyEncryptionKey {
    KeyEncryptionKey::new(&hex::FromHex::from_hex(KEY_TEXT.trim()).unwrap())
}

/// Commits a restore point with the whole records among the first `max_len` bytes of `STREAM`.
fn add_restore_point(disk: &MemoryFileSystem, max_len: usize, wall_time_ms: u64) -> Result<u64> {
    let mut backup = open_backup(disk)?;
    backup.check_writable()?;
    let len = get_whole_records_len(&STREAM[..max_len.min(STREAM.len())]);
    backup.append_archive(&STREAM[backup.get_archive_len() as usize..len])?;
    let checkpoint = decode_checkpoint(VERSION_1_FILES[1].1.to_vec())?.unwrap();
    backup.commit_checkpoint(&Checkpoint {
        archive_len: len as u64,
        wall_time_ms,
        ..checkpoint
    })?;
    backup.remove_expired_restore_points(1)?;
    Ok(len as u64)
}

fn create_backup_disk(restore_point_count: usize) -> MemoryFileSystem {
    let disk = MemoryFileSystem::new();
    for count in 1..=restore_point_count {
        add_restore_point(&disk, STREAM.len() * count / restore_point_count, count as u64).unwrap();
    }
    disk
}

/// Restores a restore point, checks its records, and returns their length.
fn restore_restore_point(disk: &MemoryFileSystem, number: Option<u64>) -> Result<u64> {
    let (backup, target) = (open_backup(disk)?, Arc::new(MemoryFileSystem::new()));
    let options = StorageOptions { archive_segment_len: SEGMENT_LEN, ..Default::default() };
    let result =
        backup.restore_into(backup.select_restore_point(number)?, target.clone(), &options);
    result.inspect_err(|_| assert_eq!(target.list_files().unwrap(), [""; 0]))?;
    let target = Arc::new(target.copy_synced());
    let len = read_checkpoint(&*target)?.unwrap().archive_len;
    let reader = Archive::open(target, &options, len)?.create_reader();
    assert!(reader.read_raw(0, len, usize::MAX)? == STREAM[..len as usize]);
    Ok(len)
}

#[test]
fn replaces_only_the_files_of_an_interrupted_restore() {
    let (backup, target) = (open_backup(&create_backup_disk(1)).unwrap(), MemoryFileSystem::new());
    let options = StorageOptions { archive_segment_len: SEGMENT_LEN, ..Default::default() };
    let restore_point = backup.select_restore_point(None).unwrap();
    let restore = || backup.restore_into(restore_point, Arc::new(target.clone()), &options);
    restore().unwrap();
    let expected_names = target.list_files().unwrap();
    assert!(!expected_names.contains(&restore::RESTORE_MARKER.into()));
    for (has_marker, has_metadata) in [(false, true), (true, true), (false, false), (true, false)] {
        if has_marker {
            target.create_file(restore::RESTORE_MARKER).unwrap();
        }
        if !has_metadata {
            target.remove_file("metadata").unwrap();
        }
        assert_eq!(restore().is_ok(), has_marker && !has_metadata);
        target.remove_file(restore::RESTORE_MARKER).unwrap();
    }
    assert_eq!(target.list_files().unwrap(), expected_names);
}

fn verify_latest(disk: &MemoryFileSystem, key: &KeyEncryptionKey) -> Result<Verification> {
    let backup = open_backup(disk)?;
    backup.verify_restore_point(backup.select_restore_point(None)?, Some(key))
}

#[test]
fn restores_verifies_and_continues_version_1() {
    let (disk, key) = (create_version_1_disk(), create_key_encryption_key());
    assert_eq!(restore_restore_point(&disk, None).unwrap(), STREAM.len() as u64);
    let verification = verify_latest(&disk, &key).unwrap();
    assert_eq!((verification.binding_count, verification.key_count), (41, 2));
    assert_eq!(verification.audit_chain_failure, None);

    add_restore_point(&disk, STREAM.len(), 0).unwrap();
    assert_eq!(verify_latest(&disk, &key).unwrap(), verification);
    assert_eq!(restore_restore_point(&disk, Some(0)).unwrap(), STREAM.len() as u64);
    // Later restore points do not need the old files.
    disk.flip_bit("archive", 8 * 5000);
    assert!(restore_restore_point(&disk, Some(0)).unwrap_err().is_corruption());
    disk.flip_bit("checkpoint", 8 * 100);
    assert_eq!(restore_restore_point(&disk, None).unwrap(), STREAM.len() as u64);
}

#[test]
fn verification_rejects_wrong_key_encryption_key() {
    let result = verify_latest(&create_version_1_disk(), &KeyEncryptionKey::new(&[1; 32]));
    assert!(matches!(result, Err(ReplicaError::WrongKeyEncryptionKey)));
}

#[test]
fn verification_reports_each_binding_that_another_has_overwritten() {
    let bindings = parse_records_at(STREAM, 0).map(|item| item.unwrap());
    let ranges = Vec::from_iter(
        bindings.filter(|it| matches!(it.1, ArchiveRecord::Binding(_))).map(|it| it.0),
    );
    let pairs = Vec::from_iter(ranges.windows(2).filter(|pair| pair[0].len() == pair[1].len()));
    assert!(pairs.len() > 20);
    for pair in pairs {
        let disk = create_version_1_disk();
        let file = disk.open_file("archive").unwrap().unwrap();
        file.write_at(16 + pair[1].start as u64, &STREAM[pair[0].clone()]).unwrap();
        let verification = verify_latest(&disk, &create_key_encryption_key()).unwrap();
        assert_eq!(verification.binding_count, 41);
        assert!(verification.audit_chain_failure.unwrap().contains("hash chain differs"));
        assert!(!verification.lacks_audit_records, "an accepted loss would excuse this");
    }
}

#[test]
fn verification_rejects_summary_of_another_key() {
    let checkpoint = decode_checkpoint(VERSION_1_FILES[1].1.to_vec()).unwrap().unwrap();
    for key in keys::list_keys(&keys::decode_state(&checkpoint.state).unwrap()) {
        let offset = key.summary_offsets[0] as usize;
        let (_, record) =
            parse_records_at(&STREAM[offset..], offset as u64).next().unwrap().unwrap();
        let ArchiveRecord::Blob { bytes, .. } = record else {
            panic!("{record:?} is not a summary")
        };
        let end = offset + 9 + bytes.len();
        let mut stream = STREAM.to_vec();
        stream[end - 1] ^= 1;
        let checksum = crc32fast::hash(&stream[offset + 4..end]);
        stream[offset..][..4].copy_from_slice(&checksum.to_le_bytes());
        let disk = create_version_1_disk();
        disk.open_file("archive").unwrap().unwrap().write_at(16, &stream).unwrap();
        let error = verify_latest(&disk, &create_key_encryption_key()).unwrap_err().to_string();
        assert_eq!(error, format!("key {} does not unwrap to its public key", key.name));
    }
}

#[test]
fn refuses_to_write_over_other_files_or_lost_manifests() {
    let (lost_manifests, version_1) = (create_backup_disk(2), create_version_1_disk());
    for name in lost_manifests.list_files().unwrap() {
        if name.starts_with(MANIFEST_PREFIX) {
            lost_manifests.remove_file(&name).unwrap();
        }
    }
    version_1.remove_file("checkpoint").unwrap();
    let other_files = MemoryFileSystem::new();
    other_files.create_file("archive-notes").unwrap();
    for disk in [lost_manifests, version_1, other_files] {
        let error = add_restore_point(&disk, STREAM.len(), 0).unwrap_err().to_string();
        assert!(error.contains("use an empty directory"), "{error}");
        assert!(
            restore_restore_point(&disk, None).unwrap_err().to_string().contains("no finished")
        );
    }
}

#[test]
fn keeps_few_objects_and_leaves_other_files() {
    let disk = MemoryFileSystem::new();
    for count in 1..=400 {
        add_restore_point(&disk, count * 250, count as u64 * DAY_MS).unwrap();
        disk.create_file("archive-notes").unwrap();
    }
    let backup = open_backup(&disk).unwrap();
    assert_eq!(
        Vec::from_iter(backup.list_restore_points().map(|kept| kept.number)),
        [398, 399, 400]
    );
    // Eight segments, the rest, three checkpoints, three manifests, and the other file.
    assert!(
        backup.names.len() <= 20 && backup.names.contains("archive-notes"),
        "{:?}",
        backup.names
    );
    assert_eq!(restore_restore_point(&disk, Some(398)).unwrap(), STREAM.len() as u64);
}

#[test]
fn finds_damage_to_every_object_and_repairs_pieces() {
    let intact_disk = create_backup_disk(3);
    for (index, name) in (0..).zip(intact_disk.list_files().unwrap()) {
        let disk = intact_disk.deep_copy();
        disk.flip_bit(&name, 1009 * index);
        let mut backup = open_backup(&disk).unwrap();
        let is_reported = backup.select_restore_point(None).map_or(true, |restore_point| {
            backup.verify_restore_point(restore_point, None).is_err()
                || !backup.verify_other_objects(restore_point).unwrap().is_empty()
        });
        assert!(is_reported, "{name}");

        // In the smallest steps.
        let (mut pass, mut damage) = (ScrubPass::default(), Damage::default());
        backup.scrub_objects(&mut pass, 0, &mut damage).unwrap();
        while !pass.is_finished() {
            backup.scrub_objects(&mut pass, 1, &mut damage).unwrap();
        }
        let names = damage.pieces.iter().map(Piece::get_name).chain(damage.other_names.clone());
        assert_eq!(Vec::from_iter(names), [&*name]);
        for piece in damage.pieces {
            let bytes = &STREAM[piece.get_range().start as usize..piece.get_range().end as usize];
            assert!(!backup.repair_piece(piece, vec![0; bytes.len()]).unwrap());
            assert!(backup.repair_piece(piece, bytes.to_vec()).unwrap());
        }
        backup.discard_restore_points(&damage.other_names);
        backup.remove_expired_restore_points(1).unwrap();
        let backup = open_backup(&disk).unwrap();
        assert_eq!(
            backup.list_restore_points().count(),
            if name.starts_with("archive") { 3 } else { 2 }
        );
        for restore_point in backup.list_restore_points() {
            restore_restore_point(&disk, Some(restore_point.number)).unwrap();
        }
    }
}

#[test]
fn falls_back_only_over_restore_points_with_missing_objects() {
    let disk = create_backup_disk(2);
    let backup = open_backup(&disk).unwrap();
    let [first, second] = [1, 2].map(|number| backup.select_restore_point(Some(number)).unwrap());
    disk.flip_bit(&second.get_checkpoint_name(), 0);
    assert!(restore_restore_point(&disk, None).unwrap_err().is_corruption());
    disk.remove_file(&second.get_checkpoint_name()).unwrap();
    assert_eq!(restore_restore_point(&disk, None).unwrap(), first.archive_len);
    assert!(restore_restore_point(&disk, Some(2)).unwrap_err().to_string().contains("is missing"));
    assert!(
        restore_restore_point(&disk, Some(3))
            .unwrap_err()
            .to_string()
            .contains("no restore point 3")
    );
}

#[test]
fn scrub_reads_old_records_again_while_restore_points_are_added() {
    let disk = create_backup_disk(1);
    let piece = open_backup(&disk).unwrap().pieces[0];
    let (mut pass, mut damage) = (ScrubPass::default(), Damage::default());
    let checkpoint = decode_checkpoint(VERSION_1_FILES[1].1.to_vec()).unwrap().unwrap();
    for run_index in 0..60 {
        if run_index == 20 {
            disk.flip_bit(&piece.get_name(), 0);
        }
        let mut backup = open_backup(&disk).unwrap();
        backup.scrub_objects(&mut pass, 1, &mut damage).unwrap();
        // More than one run reads.
        let state = vec![0; 40 << 10].into();
        backup.commit_checkpoint(&Checkpoint { state, ..checkpoint }).unwrap();
    }
    assert_eq!(damage.pieces, [piece].into());
}

#[test]
fn reconstructs_a_restore_point_whose_manifest_is_missing() {
    let disk = create_backup_disk(3);
    let (name, expected) = open_backup(&disk).unwrap().restore_points.pop_last().unwrap();
    disk.remove_file(&name).unwrap();
    let mut backup = open_backup(&disk).unwrap();
    assert_eq!(backup.reconstruct_restore_points().unwrap(), [""; 0]);
    let restore_point = backup.select_restore_point(None).unwrap();
    assert_eq!(restore_point.number, 3);
    assert_eq!(backup.verify_restore_point(restore_point, None).unwrap().binding_count, 41);

    disk.remove_file(&expected.pieces.last().unwrap().get_name()).unwrap();
    let unusable_names = open_backup(&disk).unwrap().reconstruct_restore_points().unwrap();
    assert_eq!(unusable_names, [expected.get_checkpoint_name()]);
}

/// Returns the copy, and the name of the manifest and the mark of the later backup's only restore point.
fn create_copy_of_two_backups() -> (MemoryFileSystem, String, Mark) {
    let (copy, later_disk) = (create_backup_disk(3), MemoryFileSystem::new());
    let mut checkpoint = decode_checkpoint(VERSION_1_FILES[1].1.to_vec()).unwrap().unwrap();
    checkpoint.mark.position.term.epoch.number += 1;
    let mut later = open_backup(&later_disk).unwrap();
    later.append_archive(STREAM).unwrap();
    later.commit_checkpoint(&checkpoint).unwrap();
    for name in &later.names {
        copy.create_file(name).unwrap().write_at(0, &later.read_object(name).unwrap()).unwrap();
    }
    (copy, later.restore_points.pop_last().unwrap().0, checkpoint.mark)
}

fn select_latest_mark(disk: &MemoryFileSystem) -> Result<Mark> {
    let mut backup = open_backup(disk)?;
    assert_eq!(backup.reconstruct_restore_points()?, [""; 0]);
    Ok(backup.select_restore_point(None)?.mark)
}

#[test]
fn selects_the_later_history_in_a_copy_of_two_backups() {
    let (copy, _, expected) = create_copy_of_two_backups();
    assert_eq!(select_latest_mark(&copy).unwrap(), expected);
    copy.flip_bit(&open_backup(&copy).unwrap().restore_points.pop_last().unwrap().0, 0);
    assert_eq!(select_latest_mark(&copy).unwrap(), expected);
}

#[test]
fn does_not_select_the_earlier_history_if_the_later_manifest_is_damaged_or_missing() {
    let (copy, name, expected) = create_copy_of_two_backups();
    copy.flip_bit(&name, 0);
    assert!(select_latest_mark(&copy).unwrap_err().to_string().contains(&name));
    copy.remove_file(&name).unwrap();
    assert_eq!(select_latest_mark(&copy).unwrap(), expected);
}

#[test]
fn reconstructs_the_later_history_from_its_own_pieces() {
    let (copy, name, _) = create_copy_of_two_backups();
    let mut backup = open_backup(&copy).unwrap();
    let mut restore_point = backup.restore_points.remove(&name).unwrap();
    // In the later history, the last piece has other bytes.
    let range = restore_point.pieces.pop().unwrap().get_range();
    let bytes = vec![0; range.clone().count()];
    let expected = Piece::new(range.start, &bytes);
    backup.write_object(expected.get_name(), bytes).unwrap();
    backup.names.remove(&name);
    let earlier_names = backup.list_needed_names(0);
    let own_names =
        BTreeSet::from_iter(backup.list_object_names(&restore_point).chain([expected.get_name()]));
    backup.names.retain(|name| earlier_names.contains(name) || own_names.contains(name));
    assert_eq!(backup.reconstruct_restore_points().unwrap(), [""; 0]);
    assert_eq!(backup.select_restore_point(None).unwrap().pieces.last(), Some(&expected));
}

#[test]
fn reports_the_damaged_piece_that_an_append_has_read() {
    let disk = MemoryFileSystem::new();
    let len = add_restore_point(&disk, 9000, 0).unwrap();
    let mut backup = open_backup(&disk).unwrap();
    let piece = *backup.pieces.last().unwrap();
    disk.flip_bit(&piece.get_name(), 0);
    backup.append_archive(&STREAM[len as usize..]).unwrap();
    assert_eq!(backup.take_damage().pieces, [piece].into());
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, ..ProptestConfig::default() })]

    #[test]
    fn keeps_committed_restore_point_through_crashes(seed: u64) {
        let (rng, disk) = (&mut Rng::with_seed(seed), MemoryFileSystem::new());
        let (mut max_len, mut committed_len) = (0, None);
        for day in 0..20 {
            max_len += rng.usize(..8000);
            disk.set_operation_limit(Some(rng.u64(..40)));
            match add_restore_point(&disk, max_len, day * DAY_MS) {
                Ok(len) => committed_len = Some(len),
                Err(error) => prop_assert!(error.to_string().contains("injected"), "{}", error),
            }
            disk.lose_power(rng.u64(..));
            prop_assert!(restore_restore_point(&disk, None).ok() >= committed_len);
        }
    }

    /// Lists the files, and then copies them in name order as `rsync` does, while backups go on.
    #[test]
    fn slow_copy_of_live_backup_restores(seed: u64) {
        let (rng, disk) = (&mut Rng::with_seed(seed), MemoryFileSystem::new());
        let (mut max_len, mut time_ms) = (0, 0);
        let mut run_backup = |rng: &mut Rng| {
            (max_len, time_ms) = (max_len + rng.usize(..1500), time_ms + rng.u64(..600_000));
            add_restore_point(&disk, max_len, time_ms).unwrap();
        };
        (0..rng.u8(1..40)).for_each(|_| run_backup(rng));
        let copy = MemoryFileSystem::new();
        for name in disk.list_files().unwrap() {
            run_backup(rng);
            if let Some(file) = disk.open_file(&name).unwrap() {
                copy.create_file(&name).unwrap().write_at(0, &file.read_all().unwrap()).unwrap();
            }
        }
        restore_restore_point(&copy, None).unwrap();
    }
}

#[test]
fn keeps_a_restore_point_through_a_transient_read_error() {
    for prefix in [MANIFEST_PREFIX, CHECKPOINT_PREFIX] {
        let disk = create_backup_disk(3);
        let expected_len = restore_restore_point(&disk, Some(1)).unwrap();
        let name = disk.list_files().unwrap().into_iter().find(|name| name.starts_with(prefix));
        disk.set_unreadable(name.as_ref().unwrap(), 0);
        let (mut backup, mut damage) = (open_backup(&disk).unwrap(), Damage::default());
        backup.remove_unfinished_objects().unwrap();
        backup.scrub_objects(&mut ScrubPass::default(), 1000, &mut damage).unwrap();
        backup.discard_restore_points(&damage.other_names);
        assert_eq!(backup.remove_expired_restore_points(1).is_err(), prefix == MANIFEST_PREFIX);
        assert_eq!(restore_restore_point(&disk.deep_copy(), Some(1)).unwrap(), expected_len);
        assert_eq!(damage.unreadable_names, name.into_iter().collect());
    }
}

#[test]
fn scrub_reads_every_object_within_a_week_of_short_processes() {
    let disk = create_backup_disk(3);
    let backup = open_backup(&disk).unwrap();
    let name = backup.restore_points.values().next_back().unwrap().get_checkpoint_name();
    disk.flip_bit(&name, 0);
    let is_found = |hour: u64| {
        let mut damage = Damage::default();
        backup.scrub_objects(&mut ScrubPass::resume_at(3600 * hour), 1, &mut damage).unwrap();
        damage.other_names.contains(&name)
    };
    assert!(!is_found(0), "one process reads all objects");
    assert!((0..7 * 24).any(is_found));
}

/// Removes `expired_names` after the first listing.
struct ExpiringStore {
    store: DirectoryStore,
    expired_names: parking_lot::Mutex<Vec<String>>,
}

impl BackupStore for ExpiringStore {
    fn list_objects(&self, start: &str) -> Result<Vec<String>, StorageError> {
        let names = self.store.list_objects(start)?;
        self.expired_names.lock().drain(..).try_for_each(|name| self.remove_object(&name))?;
        Ok(names)
    }

    fn read_object(
        &self,
        name: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        self.store.read_object(name, range)
    }

    fn write_object(&self, name: &str, bytes: Vec<u8>) -> Result<(), StorageError> {
        self.store.write_object(name, bytes)
    }

    fn remove_object(&self, name: &str) -> Result<(), StorageError> {
        self.store.remove_object(name)
    }
}

#[test]
fn ignores_a_restore_point_that_expires_after_the_listing() {
    let disk = create_backup_disk(3);
    let (name, oldest) = open_backup(&disk).unwrap().restore_points.pop_first().unwrap();
    let expired_names = vec![name, oldest.get_checkpoint_name()].into();
    let store = ExpiringStore { store: DirectoryStore(Arc::new(disk)), expired_names };
    let mut backup = Backup::open_store(Arc::new(store), ManifestCache::default()).unwrap();
    assert_eq!(backup.reconstruct_restore_points().unwrap(), [""; 0]);
    assert_eq!(backup.select_restore_point(None).unwrap().number, 3);
}

#[test]
fn discards_the_restore_points_of_a_damaged_piece_only_if_it_is_superseded() {
    let disk = create_backup_disk(1);
    let mut backup = open_backup(&disk).unwrap();
    let [superseded, current] = [backup.pieces[0], backup.pieces[1]];
    assert!(backup.replace_records(0, &[0; 10]).unwrap());
    backup
        .commit_checkpoint(&decode_checkpoint(VERSION_1_FILES[1].1.to_vec()).unwrap().unwrap())
        .unwrap();
    assert!(!backup.discard_superseded_piece(current));
    assert_eq!(backup.list_restore_points().count(), 2);
    assert!(backup.discard_superseded_piece(superseded));
    backup.remove_expired_restore_points(1).unwrap();
    assert_eq!(
        Vec::from_iter(open_backup(&disk).unwrap().list_restore_points().map(|it| it.number)),
        [2]
    );
    assert!(disk.open_file(&superseded.get_name()).unwrap().is_none());
}
