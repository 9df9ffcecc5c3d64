//! Replaces the end of the log atomically (H4): the new entries go to a file of their own first,
//! and a restart that finds this file repeats the replacement.

use bytes::Bytes;
use leafsign_protocol::{decode, encode};

use crate::ReplicaError;
use crate::consensus::Entry;
use crate::storage::{FileSystem, RaftLog, read_document, write_document};

const FILE_NAME: &str = "replaced-entries";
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
