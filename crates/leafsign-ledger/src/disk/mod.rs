//! A replica's data directory: metadata, checkpoint, archive and log, and how they fit together.
//!
//! Everything here blocks. The checkpoint and the archive prefix that it names hold only committed
//! entries; the log holds the entries after them.

mod copy;
mod log_version;
mod offline_repair;
mod quarantine;
mod replacement;
#[cfg(test)]
mod tests;
mod upgrade;

use std::sync::Arc;

use bytes::Bytes;
use leafsign_protocol::operator::Checkpoint;
use leafsign_protocol::{Appended, Epoch, decode, encode};
use serde::{Deserialize, Serialize};

pub use self::copy::CopyProgress;
pub use self::log_version::find_log_version;
pub use self::offline_repair::StoppedDirectory;
pub use self::quarantine::{
    HistoryEpochs, has_quarantined_files, list_renamed_files, remove_copied_files,
    remove_replaced_files, rename_discarded_segments, return_copied_segments,
};
use self::quarantine::{quarantine_files, revert_quarantine};
pub use self::replacement::{erase_entries, replace_entries};
use self::upgrade::OldDataPolicy;
pub use self::upgrade::migrate_directory;
use crate::ReplicaError;
use crate::consensus::{Entry, Log};
use crate::migration::is_version_1;
use crate::state::{LedgerState, PROVISIONAL_VERSION};
use crate::storage::{
    Archive, FileSystem, RaftLog, StorageError, StorageOptions, get_final_name,
    is_document_damaged, read_document, write_document, write_document_parts,
};

/// Version of the metadata, and of the log's entries.
const METADATA_VERSION: u32 = 2;
/// Version of the checkpoint's envelope. The state in it names its own.
const CHECKPOINT_VERSION: u32 = 1;
/// Replaces [`CHECKPOINT_VERSION`] while a directory with older data awaits its cold start (M1).
/// Every earlier release refuses it.
const MIGRATED_CHECKPOINT_VERSION: u32 = 2;
const METADATA_FILE: &str = "metadata";
const CHECKPOINT_FILE: &str = "checkpoint";

/// An open data directory.
pub struct Disk {
    pub metadata: Metadata,
    pub state: LedgerState,
    /// It ends at `state`, or else at the [`CopyProgress`] of an interrupted catch-up.
    pub archive: Archive,
    pub log_files: RaftLog,
    /// The entries after `state`.
    pub log: Log,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct Metadata {
    /// Whether this disk holds its own committed promotion, and so counts toward a cold start (R5).
    pub is_quorum_eligible: bool,
    pub damage: Damage,
    /// After `cluster restore`, until the disk is eligible: the backup's latest epoch, if that is of a later
    /// generation than the restored data. It may be the only evidence that this number is used (G2).
    pub later_epoch: Appended<Option<Epoch>>,
}

impl Metadata {
    pub const ELIGIBLE: Self =
        Self { is_quorum_eligible: true, damage: Damage::None, later_epoch: Appended(None) };
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub enum Damage {
    #[default]
    None,
    /// The data is damaged, or differs from the majority's; the next start quarantines the files.
    Detected,
    /// The damaged files are renamed, and stay until another replica has replaced them.
    Quarantined,
}

impl Disk {
    /// Opens the directory. If it is damaged, quarantines its files and opens it as an empty one.
    ///
    /// A read can fail only for a while, and on every replica. So until a peer has supplied a
    /// history, each call tries the quarantined files again.
    ///
    /// Data below cluster version 4 is refused until [`migrate_directory`] has run.
    pub fn open(
        file_system: &Arc<dyn FileSystem>,
        options: &StorageOptions,
        max_version: u32,
    ) -> Result<Self, ReplicaError> {
        Self::open_with_policy(file_system, options, max_version, OldDataPolicy::Refuse)
    }

    fn open_with_policy(
        file_system: &Arc<dyn FileSystem>,
        options: &StorageOptions,
        max_version: u32,
        policy: OldDataPolicy,
    ) -> Result<Self, ReplicaError> {
        let mut result = Self::open_intact(file_system, options, max_version, policy);
        if result.as_ref().is_ok_and(|disk| {
            disk.metadata.damage == Damage::Quarantined && disk.log.get_last().is_none()
        }) {
            drop(result);
            revert_quarantine(&**file_system)?;
            result = Self::open_intact(file_system, options, max_version, policy);
        }
        match result {
            Err(error) if error.is_corruption() || error.is_unreadable() => {
                tracing::error!(%error, "the data directory is damaged; it will be copied from another replica");
                quarantine_files(&**file_system)?;
                Self::open_intact(file_system, options, max_version, policy)
            }
            result => result,
        }
    }

    fn open_intact(
        file_system: &Arc<dyn FileSystem>,
        options: &StorageOptions,
        max_version: u32,
        policy: OldDataPolicy,
    ) -> Result<Self, ReplicaError> {
        upgrade::upgrade_metadata(file_system, options, policy)?;
        let metadata = match read_metadata(&**file_system)? {
            Some(metadata) => metadata,
            None => create_metadata(&**file_system)?,
        };
        if metadata.damage == Damage::Detected {
            return Err(ReplicaError::Inconsistent("an earlier run found damaged data".into()));
        }
        let has_files =
            file_system.open_file(CHECKPOINT_FILE)?.is_some() && RaftLog::exists(&**file_system)?;
        if metadata.is_quorum_eligible && !has_files {
            return Err(ReplicaError::Inconsistent("the checkpoint or the log is missing".into()));
        }
        let checkpoint = match read_checkpoint(&**file_system)? {
            Some(old) if is_version_1(&old.state) => {
                upgrade::admit_old_data(&**file_system, PROVISIONAL_VERSION, policy)?;
                upgrade::upgrade_checkpoint(file_system, options, Some(&old))?
            }
            checkpoint => checkpoint,
        };
        if file_system.open_file(upgrade::RELEASED_TAIL_FILE)?.is_some() {
            file_system.remove_file(upgrade::RELEASED_TAIL_FILE)?;
        }
        let (state, archive_len) = match checkpoint {
            Some(checkpoint) => {
                (LedgerState::decode(&checkpoint.state, max_version)?, checkpoint.archive_len)
            }
            None => (LedgerState::default(), 0),
        };
        if file_system.open_file(CHECKPOINT_FILE)?.is_none() {
            write_checkpoint(&**file_system, None)?;
        }
        let mut log_files =
            RaftLog::open_from(file_system.clone(), options, state.history.get_next_index())?;
        replacement::finish_replacement(&**file_system, &mut log_files)?;
        let log = read_log(&mut log_files, &state)?;
        if let Some(version) = upgrade::find_old_version(&state, &log) {
            upgrade::admit_old_data(&**file_system, version, policy)?;
        }
        // Until a peer has supplied a history, the quarantined files are tried again, in place of a copy.
        let may_resume = log.get_last().is_some() || !has_quarantined_files(&**file_system)?;
        let archive = copy::open_archive(file_system, options, archive_len, may_resume)?;
        Ok(Self { metadata, state, archive, log_files, log })
    }
}

/// Returns the entries after `state`. A log that ends before the checkpoint, or contradicts it, has
/// no entry that is both committed and unapplied, and is emptied.
fn read_log(files: &mut RaftLog, state: &LedgerState) -> Result<Log, ReplicaError> {
    let mut log = Log::new(state.history.get_mark(), (*state.members).clone());
    let applied_count = log.get_first_index();
    // The entries before a provisional state have format version 1.
    let is_last_applied = |bytes| {
        Ok(!state.header.is_provisional() && Some(Entry::parse(bytes)?.mark) == log.get_last())
    };
    if !continues_checkpoint(files, applied_count, is_last_applied)? {
        files.reset(applied_count)?;
    }
    for index in applied_count..files.get_next_index() {
        let entry = Entry::parse(files.read(index)?)?;
        if !entry.follows(log.get_last()) {
            return Err(ReplicaError::Inconsistent(format!(
                "log entry {index} does not continue the history"
            )));
        }
        log.append(entry);
    }
    Ok(log)
}

/// Returns whether `files` start after the checkpoint's last entry, or hold that entry.
fn continues_checkpoint(
    files: &RaftLog,
    applied_count: u64,
    is_last_applied: impl FnOnce(Bytes) -> Result<bool, ReplicaError>,
) -> Result<bool, ReplicaError> {
    let first_index = files.get_first_index();
    if first_index > applied_count {
        return Err(ReplicaError::Inconsistent(format!(
            "the log starts at index {first_index}, but the checkpoint ends before index {applied_count}"
        )));
    }
    Ok(first_index == applied_count
        || (applied_count <= files.get_next_index()
            && is_last_applied(files.read(applied_count - 1)?)?))
}

/// Makes the next start quarantine the files.
pub fn mark_damaged(file_system: &dyn FileSystem) -> Result<(), ReplicaError> {
    write_metadata(file_system, &Metadata { damage: Damage::Detected, ..Metadata::default() })
}

/// Writes `metadata` again if its file is damaged.
pub fn repair_metadata(
    file_system: &dyn FileSystem,
    metadata: &Metadata,
) -> Result<(), ReplicaError> {
    if is_document_damaged(file_system, METADATA_FILE, METADATA_VERSION)? {
        write_metadata(file_system, metadata)?;
    }
    Ok(())
}

pub fn read_metadata(file_system: &dyn FileSystem) -> Result<Option<Metadata>, ReplicaError> {
    let bytes = read_document(file_system, METADATA_FILE, METADATA_VERSION)?;
    Ok(bytes.map(|bytes| decode(&bytes)).transpose()?)
}

pub fn read_checkpoint(file_system: &dyn FileSystem) -> Result<Option<Checkpoint>, ReplicaError> {
    read_checkpoint_file(file_system, CHECKPOINT_FILE)
}

fn read_checkpoint_file(
    file_system: &dyn FileSystem,
    name: &str,
) -> Result<Option<Checkpoint>, ReplicaError> {
    let document = match read_document(file_system, name, CHECKPOINT_VERSION) {
        Err(StorageError::UnsupportedVersion { found: MIGRATED_CHECKPOINT_VERSION, .. }) => {
            read_document(file_system, name, MIGRATED_CHECKPOINT_VERSION)
        }
        document => document,
    };
    match document? {
        Some(bytes) => Ok(decode(&bytes)?),
        None => Ok(None),
    }
}

/// An older state comes from a restored backup or from a peer that has migrated, so it needs no
/// [`migrate_directory`].
pub fn write_checkpoint(
    file_system: &dyn FileSystem,
    checkpoint: Option<&Checkpoint>,
) -> Result<(), ReplicaError> {
    let is_old = checkpoint.is_some_and(|checkpoint| upgrade::is_old_state(&checkpoint.state));
    let version = if is_old { MIGRATED_CHECKPOINT_VERSION } else { CHECKPOINT_VERSION };
    // The state can take gigabytes, so it is not copied. Its length and its bytes end the encoding.
    let state = checkpoint.map_or(&[][..], |checkpoint| &checkpoint.state);
    let fields = checkpoint
        .map(|it| (it.mark, it.wall_time_ms, it.archive_len, it.contains_base, state.len()));
    Ok(write_document_parts(file_system, CHECKPOINT_FILE, version, &[&encode(&fields), state])?)
}

/// Returns whether release 0.4.0 refuses the state of `checkpoint`. Only beside such a checkpoint may
/// a file have a format that that release lacks.
pub fn has_version_5(checkpoint: &Checkpoint) -> bool {
    matches!(decode::<(u8, u32)>(&checkpoint.state), Ok((0, 5..)))
}

pub fn write_metadata(
    file_system: &dyn FileSystem,
    metadata: &Metadata,
) -> Result<(), ReplicaError> {
    Ok(write_document(file_system, METADATA_FILE, METADATA_VERSION, &encode(metadata))?)
}

/// Starts a directory that has no metadata. Data without metadata is damaged.
fn create_metadata(file_system: &dyn FileSystem) -> Result<Metadata, ReplicaError> {
    let names = file_system.list_files()?;
    if let Some(name) = names.iter().find(|name| is_data_file(name)) {
        return Err(ReplicaError::Inconsistent(format!(
            "{name} exists, but {METADATA_FILE} does not"
        )));
    }
    let is_quarantined = has_quarantined_files(file_system)?;
    let damage = if is_quarantined { Damage::Quarantined } else { Damage::None };
    let metadata = Metadata { damage, ..Metadata::default() };
    write_metadata(file_system, &metadata)?;
    Ok(metadata)
}

/// Returns whether a restore writes `name` before the metadata.
pub(crate) fn is_restored_file(name: &str) -> bool {
    let final_name = get_final_name(name);
    let is_unfinished_metadata = final_name == METADATA_FILE && name != final_name;
    final_name == CHECKPOINT_FILE || Archive::is_own_file(final_name) || is_unfinished_metadata
}

/// Returns whether a replica has written the file `name`, unless that is the metadata. A replica
/// never renames or removes a file of anyone else.
fn is_data_file(name: &str) -> bool {
    let name = get_final_name(name);
    [CHECKPOINT_FILE, copy::FILE_NAME, replacement::FILE_NAME, upgrade::RELEASED_TAIL_FILE]
        .contains(&name)
        || RaftLog::is_own_file(name)
        || Archive::is_own_file(name)
}
