mod archive;
mod document;
mod file_system;
mod raft_log;

use std::sync::Arc;

use super::{FileSystem, MemoryFileSystem, Result, StorageOptions};

const SEGMENT_LEN: u64 = 2000;

fn create_options() -> StorageOptions {
    StorageOptions {
        log_segment_len: 300,
        archive_segment_len: SEGMENT_LEN,
        ..StorageOptions::default()
    }
}

fn share_disk(disk: &MemoryFileSystem) -> Arc<dyn FileSystem> {
    Arc::new(disk.clone())
}

fn read_file(disk: &dyn FileSystem, name: &str) -> Vec<u8> {
    disk.open_file(name).unwrap().expect("the file exists").read_all().unwrap()
}

fn replace_file(disk: &dyn FileSystem, name: &str, bytes: &[u8]) {
    disk.create_file(name).unwrap().write_at(0, bytes).unwrap();
}

fn generate_bytes(rng: &mut fastrand::Rng, max_len: usize) -> Vec<u8> {
    (0..rng.usize(..=max_len)).map(|_| rng.u8(..)).collect()
}

fn is_corrupt<T>(result: Result<T>) -> bool {
    result.is_err_and(|error| error.is_corruption())
}

fn is_invalid_argument<T>(result: Result<T>) -> bool {
    matches!(result, Err(super::StorageError::InvalidArgument(_)))
}

/// Makes `disk` fail at a random later step: it stops, its syncs fail, or it fills up.
fn inject_fault(disk: &MemoryFileSystem, rng: &mut fastrand::Rng) {
    match rng.u8(..4) {
        0 => disk.set_sync_failure(true),
        1 => disk.set_capacity(Some(disk.get_used_len() + rng.u64(..500))),
        _ => disk.set_operation_limit(Some(rng.u64(..12))),
    }
}

/// Clears the faults, as for a restart of the process, and in two of three cases loses power.
fn restart_machine(disk: &MemoryFileSystem, rng: &mut fastrand::Rng) {
    disk.set_sync_failure(false);
    disk.set_capacity(None);
    disk.set_operation_limit(None);
    if rng.u8(..3) > 0 {
        disk.lose_power(rng.u64(..));
    }
}
