//! Replaces the end of the log atomically (H4): the new entries go to a file of their own first,
//! and a restart that finds this file repeats the replacement.

use bytes::Bytes;
use leafsign_protocol::{decode, encode};

use crate::ReplicaError;
use crate::consensus::Entry;
use crate::storage::{FileSystem, RaftLog, read_document, write_document};

pub(super) const FILE_NAME: &str = "replaced-entries";
const FORMAT_VERSION: u32 = 1;

/// Durably replaces the entries from `next_index` on.
pub fn replace_entries(
    file_system: &dyn FileSystem,
    files: &mut RaftLog,
    next_index: u64,
    entries: &[Entry],
) -> Result<(), ReplicaError> {
    // The entries before `next_index` must outlast the file that continues them.
    files.create_sync_job().run()?;
    let records = Vec::from_iter(entries.iter().map(|entry| &entry.bytes));
    write_document(file_system, FILE_NAME, FORMAT_VERSION, &encode(&(next_index, records)))?;
    finish_replacement(file_system, files)
}

/// Removes every byte of the entries before `next_index`, which the checkpoint file covers.
pub fn erase_entries(
    file_system: &dyn FileSystem,
    files: &mut RaftLog,
    next_index: u64,
) -> Result<(), ReplicaError> {
    // A crash during a replacement leaves this file.
    file_system.remove_file(&format!("{FILE_NAME}.tmp"))?;
    Ok(files.erase_before(next_index)?)
}

pub(super) fn finish_replacement(
    file_system: &dyn FileSystem,
    files: &mut RaftLog,
) -> Result<(), ReplicaError> {
    let Some(bytes) = read_document(file_system, FILE_NAME, FORMAT_VERSION)? else { return Ok(()) };
    let (next_index, records): (u64, Vec<Bytes>) = decode(&bytes)?;
    if !(files.get_first_index()..=files.get_next_index()).contains(&next_index) {
        let cause = format!("{FILE_NAME} starts at index {next_index}, which is outside the log");
        return Err(ReplicaError::Inconsistent(cause));
    }
    files.truncate_from(next_index)?;
    for (index, record) in (next_index..).zip(&records) {
        files.append(index, record)?;
    }
    files.create_sync_job().run()?;
    file_system.remove_file(FILE_NAME)?;
    Ok(file_system.sync_directory()?)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use leafsign_protocol::{Ballot, Mark};

    use super::*;
    use crate::disk::Disk;
    use crate::state::CLUSTER_VERSION;
    use crate::storage::{MemoryFileSystem, StorageOptions};

    const KEPT_COUNT: usize = 3;

    /// Segments hold about two entries, so that a replacement removes and creates files.
    fn open_disk(file_system: &MemoryFileSystem) -> Result<Disk, ReplicaError> {
        let options = StorageOptions { log_segment_len: 300, ..StorageOptions::default() };
        Disk::open(&(Arc::new(file_system.clone()) as _), &options, CLUSTER_VERSION)
    }

    /// A payload's first `byte` is its cluster version.
    fn extend_entries(mut entries: Vec<Entry>, count: usize, byte: u8) -> Vec<Entry> {
        for _ in 0..count {
            let previous = entries.last().map(|entry| entry.mark);
            entries.push(Entry::new(previous, Ballot::default(), 0, None, &[byte; 100]));
        }
        entries
    }

    fn find_last_mark(entries: &[Entry]) -> Option<Mark> {
        entries.last().map(|entry| entry.mark)
    }

    #[test]
    fn leaves_the_old_or_the_new_log_after_a_crash_at_every_operation() {
        let old = extend_entries(Vec::new(), 8, 4);
        for added_count in [0, 4] {
            let new = extend_entries(old[..KEPT_COUNT].to_vec(), added_count, 5);
            let mut interrupted_marks = BTreeSet::new();
            for operation_count in 0.. {
                let mut is_finished = false;
                for seed in 0..40 {
                    let file_system = MemoryFileSystem::new();
                    let mut files = open_disk(&file_system).unwrap().log_files;
                    for (index, entry) in (0..).zip(&old) {
                        files.append(index, &entry.bytes).unwrap();
                    }
                    files.create_sync_job().run().unwrap();
                    file_system.set_operation_limit(Some(operation_count));
                    is_finished = replace_entries(
                        &file_system,
                        &mut files,
                        KEPT_COUNT as u64,
                        &new[KEPT_COUNT..],
                    )
                    .is_ok();
                    // The restart crashes too. With seed 0 only the process does.
                    for operation_limit in [Some(seed / 2), None] {
                        if seed > 0 {
                            file_system.lose_power(seed);
                        }
                        file_system.set_operation_limit(operation_limit);
                        if operation_limit.is_some() {
                            _ = open_disk(&file_system);
                        }
                    }

                    let Disk { log, mut log_files, .. } = open_disk(&file_system).unwrap();
                    match is_finished {
                        true => assert_eq!(log.get_last(), find_last_mark(&new)),
                        false => _ = interrupted_marks.insert(log.get_last()),
                    }
                    // No later restart repeats the replacement.
                    let next = Entry::new(log.get_last(), Ballot::default(), 0, None, &[]);
                    log_files.append(log.get_next_index(), &next.bytes).unwrap();
                    log_files.create_sync_job().run().unwrap();
                    file_system.lose_power(seed);
                    assert_eq!(open_disk(&file_system).unwrap().log.get_last(), Some(next.mark));
                }
                if is_finished {
                    break;
                }
            }
            assert_eq!(interrupted_marks, [find_last_mark(&old), find_last_mark(&new)].into());
        }
    }
}
