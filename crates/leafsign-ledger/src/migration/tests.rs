//! Tests on the data directories that release 0.1.0 wrote; see `leafsign/tests/golden/README.md`.

mod overwritten_bindings;

use std::process::Command;
use std::sync::Arc;

use leafsign_protocol::operator::Checkpoint;

use super::*;
use crate::disk::{Damage, Disk, migrate_directory, read_checkpoint, write_checkpoint};
use crate::state::{CLUSTER_VERSION, Suspension};
use crate::storage::{
    FileSystem, MemoryFileSystem, RaftLog, StorageOptions, read_document, write_document,
};

const ARCHIVE_HEADER_LEN: usize = 16;

fn load_fixture(directory: &str) -> MemoryFileSystem {
    load_release_fixture("0.1.0", directory)
}

/// Returns the files of `directory` within the fixtures of `release`.
pub fn load_release_fixture(release: &str, directory: &str) -> MemoryFileSystem {
    let path = format!("{}/../leafsign/tests/golden/{release}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let output_directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("tar");
    command.args(["-xf", &path, &format!("./{directory}")]).current_dir(&output_directory);
    assert!(command.status().unwrap().success());
    let files = MemoryFileSystem::new();
    for entry in output_directory.path().join(directory).read_dir().unwrap().map(Result::unwrap) {
        let file = files.create_file(entry.file_name().to_str().unwrap()).unwrap();
        file.write_at(0, &std::fs::read(entry.path()).unwrap()).unwrap();
        file.sync().unwrap();
    }
    files.sync_directory().unwrap();
    files
}

fn load_replica(fixture: &str) -> MemoryFileSystem {
    load_fixture(&format!("{fixture}/cluster/data/ledger-0"))
}

/// Migrates and opens the directory.
pub fn open_disk(files: &MemoryFileSystem) -> Result<Disk, ReplicaError> {
    migrate_directory(&(Arc::new(files.clone()) as _), &StorageOptions::default())?;
    Disk::open(
        &(Arc::new(files.clone()) as Arc<dyn FileSystem>),
        &StorageOptions::default(),
        CLUSTER_VERSION,
    )
}

fn open_log(files: &MemoryFileSystem) -> RaftLog {
    RaftLog::open(Arc::new(files.clone()), &StorageOptions::default()).unwrap()
}

fn read_old_archive(files: &MemoryFileSystem) -> Vec<u8> {
    files.open_file("archive").unwrap().unwrap().read_all().unwrap().split_off(ARCHIVE_HEADER_LEN)
}

fn read_archive(archive: &Archive) -> Vec<u8> {
    archive.create_reader().read_raw(0, archive.len(), usize::MAX).unwrap()
}

fn get_checkpoint(files: &MemoryFileSystem) -> Checkpoint {
    read_checkpoint(files).unwrap().unwrap()
}

#[test]
fn replay_appends_the_bytes_that_the_release_appended() {
    for fixture in ["killed", "restored"] {
        let files = load_replica(fixture);
        let (expected, next_index) = (read_old_archive(&files), open_log(&files).get_next_index());
        assert!(
            get_checkpoint(&files).archive_len < expected.len() as u64,
            "{fixture} has no tail"
        );
        let disk = open_disk(&files).unwrap();
        assert!(
            disk.state.header.is_provisional() && disk.metadata.is_quorum_eligible,
            "{fixture}"
        );
        assert_eq!(disk.state.history.get_next_index(), next_index, "{fixture}");
        assert!(read_archive(&disk.archive).starts_with(&expected), "{fixture}");
    }
}

/// This log holds every kind of entry that the fixture's cluster needed, from its bootstrap on.
#[test]
fn replay_of_a_whole_log_reaches_the_state_of_its_checkpoint() {
    let files = load_replica("killed");
    let checkpoint = get_checkpoint(&files);
    let expected = open_disk(&files.deep_copy()).unwrap();

    let metadata = read_document(&files, "metadata", 1).unwrap().unwrap();
    write_checkpoint(&files, None).unwrap();
    write_document(&files, "metadata", 1, &metadata).unwrap();
    let disk = open_disk(&files).unwrap();
    assert!(read_archive(&disk.archive) == read_archive(&expected.archive));
    assert!(disk.state.encode() == expected.state.encode());
    assert!(checkpoint.mark < disk.state.history.get_mark().unwrap());
}

#[test]
fn restore_in_the_log_gives_the_state_of_the_later_checkpoint() {
    let (backup, files) = (load_fixture("backup/backup"), load_replica("restored"));
    let expected = open_disk(&files.deep_copy()).unwrap();
    write_checkpoint(&files, Some(&get_checkpoint(&backup))).unwrap();
    let disk = open_disk(&files).unwrap();
    assert!(disk.state.receipt.is_some() && disk.state.encode() == expected.state.encode());
}

#[test]
fn upgrade_survives_a_power_loss_at_every_step() {
    let original = load_replica("killed");
    let expected = open_disk(&original.deep_copy()).unwrap();
    for operation_count in 0.. {
        let files = original.deep_copy();
        files.set_operation_limit(Some(operation_count));
        let is_finished = open_disk(&files).is_ok();
        files.set_operation_limit(None);
        for seed in 0..4 {
            let files = files.deep_copy();
            if seed > 0 {
                files.lose_power(seed);
            }
            if read_document(&files, "metadata", 1).is_ok() {
                assert!(
                    read_old_archive(&files) == read_old_archive(&original),
                    "release 0.1.0 would accept this"
                );
            }
            let disk = open_disk(&files).unwrap();
            assert_eq!(disk.metadata, expected.metadata, "after {operation_count} operations");
            assert!(
                disk.state.encode() == expected.state.encode(),
                "after {operation_count} operations"
            );
            assert!(read_archive(&disk.archive) == read_archive(&expected.archive));
            assert_eq!(disk.log_files.get_first_index(), disk.state.history.get_next_index());
        }
        if is_finished {
            break;
        }
    }
}

#[test]
fn skip_by_time_starts_at_the_known_commit() {
    let files = load_replica("killed");
    let log = open_log(&files);
    let read_tick = |index| Entry::parse(&log.read(index).unwrap()).unwrap().payload.tick.unwrap();
    let last = read_tick(log.get_next_index() - 1);
    let committed = read_tick(last.committed_index);
    assert!(committed.wall_time_ms < last.wall_time_ms);
    let disk = open_disk(&files).unwrap();
    assert_eq!(disk.state.header.accepted.wall_time_ms, committed.wall_time_ms);
    assert_eq!(disk.state.header.accepted.archive_len, disk.archive.len());
}

#[test]
fn only_a_suspension_by_name_becomes_a_named_one() {
    let files = load_replica("restored");
    let list_suspensions = |files: &MemoryFileSystem| {
        let teams = open_disk(files).unwrap().state.teams;
        ["build", "suspended"].map(|name| teams.get(teams.find_team(name).unwrap()).suspension)
    };
    assert_eq!(list_suspensions(&files.deep_copy()), [None, Some(Suspension::Named)]);

    // The log then ends with the restore's entry.
    let backup = get_checkpoint(&load_fixture("backup/backup"));
    write_checkpoint(&files, Some(&backup)).unwrap();
    open_log(&files).truncate_from(backup.mark.position.index + 2).unwrap();
    assert_eq!(list_suspensions(&files), [Some(Suspension::AllTeams), Some(Suspension::Named)]);
}

#[test]
fn damaged_directory_is_quarantined() {
    let files = load_replica("killed");
    assert!(files.flip_bit("checkpoint", 800));
    let disk = open_disk(&files).unwrap();
    assert_eq!(
        (disk.metadata.damage, disk.metadata.is_quorum_eligible),
        (Damage::Quarantined, false)
    );
    assert!(files.open_file("damaged-archive").unwrap().is_some());
}
