//! Admits a data directory below cluster version 4, at an operator's command (M1).
//!
//! The checkpoint gets an envelope that every earlier release refuses. The state and the log stay as
//! they are, and the cold start that finishes the migration replays them.
//!
//! A directory of format version 1 is converted in place too.
//! Its metadata changes first, so that release 0.1.0 refuses the directory from then on. Until the
//! new checkpoint replaces the old one, a restart repeats the replay. After that, it empties the log.

use std::sync::Arc;

use leafsign_protocol::operator::Checkpoint;
use leafsign_protocol::{Epoch, ReplicaId, Term, decode};

use super::{
    CHECKPOINT_FILE, CHECKPOINT_VERSION, Damage, Disk, METADATA_FILE, MIGRATED_CHECKPOINT_VERSION,
    Metadata, continues_checkpoint, find_log_version, read_checkpoint, write_checkpoint,
    write_metadata,
};
use crate::ReplicaError;
use crate::consensus::Log;
use crate::migration::{Replay, is_version_1};
use crate::state::{CLUSTER_VERSION, LedgerState, MIN_CLUSTER_VERSION, PROVISIONAL_VERSION};
use crate::storage::{
    Archive, FileSystem, RaftLog, StorageError, StorageOptions, read_document, write_document,
};

/// Exists from the start of the replay of format version 1 until its checkpoint is durable.
pub const RELEASED_TAIL_FILE: &str = "released-tail";

/// The vote, whether the disk counts toward a cold start, the latest restore, and the damage.
type OldMetadata = (Option<(Term, ReplicaId, bool)>, bool, Option<Epoch>, Damage);

/// What opening a directory does with older data that no operator has migrated.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum OldDataPolicy {
    Refuse,
    Migrate,
}

/// Makes the directory of a stopped replica usable by this release, and by no earlier one. Returns
/// the cluster version of its data, or `None` if that needs no migration. It can be repeated.
pub fn migrate_directory(
    file_system: &Arc<dyn FileSystem>,
    options: &StorageOptions,
) -> Result<Option<u32>, ReplicaError> {
    let disk =
        Disk::open_with_policy(file_system, options, CLUSTER_VERSION, OldDataPolicy::Migrate)?;
    Ok(find_old_version(&disk.state, &disk.log))
}

/// Returns the cluster version at the end of `log`, if it is below [`MIN_CLUSTER_VERSION`].
pub fn find_old_version(state: &LedgerState, log: &Log) -> Option<u32> {
    Some(find_log_version(&state.header, log, log.get_first_index())).filter(is_old_version)
}

/// Returns whether the encoded `state` is below [`MIN_CLUSTER_VERSION`].
pub fn is_old_state(state: &[u8]) -> bool {
    is_version_1(state)
        || decode::<(u8, u32)>(state).is_ok_and(|(_, version)| is_old_version(&version))
}

/// An empty ledger has version 0.
fn is_old_version(version: &u32) -> bool {
    (PROVISIONAL_VERSION..MIN_CLUSTER_VERSION).contains(version)
}

/// Gives the checkpoint of data with cluster version `version` the migrated envelope, unless it has that.
pub fn admit_old_data(
    file_system: &dyn FileSystem,
    version: u32,
    policy: OldDataPolicy,
) -> Result<(), ReplicaError> {
    let payload = match read_document(file_system, CHECKPOINT_FILE, CHECKPOINT_VERSION) {
        Err(StorageError::UnsupportedVersion { found: MIGRATED_CHECKPOINT_VERSION, .. }) => {
            return Ok(());
        }
        result => result?.expect("the checkpoint was just read or written"),
    };
    check_policy(version, policy)?;
    Ok(write_document(file_system, CHECKPOINT_FILE, MIGRATED_CHECKPOINT_VERSION, &payload)?)
}

fn check_policy(version: u32, policy: OldDataPolicy) -> Result<(), ReplicaError> {
    match policy {
        OldDataPolicy::Refuse => Err(ReplicaError::NeedsMigration { version }),
        OldDataPolicy::Migrate => Ok(()),
    }
}

/// Does nothing unless the metadata has version 1.
pub fn upgrade_metadata(
    file_system: &Arc<dyn FileSystem>,
    options: &StorageOptions,
    policy: OldDataPolicy,
) -> Result<(), ReplicaError> {
    let bytes = match read_document(&**file_system, METADATA_FILE, 1) {
        Ok(Some(bytes)) => bytes,
        Ok(None) | Err(StorageError::UnsupportedVersion { .. }) => return Ok(()),
        Err(error) => return Err(error.into()),
    };
    let (_, is_quorum_eligible, _, damage): OldMetadata = decode(&bytes)?;
    // A damaged checkpoint fails before the policy, or no start could follow its quarantine.
    let lacks_checkpoint = damage != Damage::Detected && read_checkpoint(&**file_system)?.is_none();
    check_policy(PROVISIONAL_VERSION, policy)?;
    // Without a checkpoint, only the metadata shows the log's version.
    if lacks_checkpoint {
        upgrade_checkpoint(file_system, options, None)?;
    }
    write_metadata(&**file_system, &Metadata { is_quorum_eligible, damage, ..Metadata::default() })
}

/// Replaces `old` by the provisional state at the end of the log, and returns its checkpoint.
pub fn upgrade_checkpoint(
    file_system: &Arc<dyn FileSystem>,
    options: &StorageOptions,
    old: Option<&Checkpoint>,
) -> Result<Option<Checkpoint>, ReplicaError> {
    tracing::info!("upgrading the data directory from format version 1");
    let mut replay = Replay::new(old.map(|old| &old.state[..]))?;
    let log = RaftLog::open(file_system.clone(), options)?;
    let has_tail = continues_checkpoint(&log, replay.get_applied_count(), |entry| {
        replay.is_last_entry(&entry)
    })?;
    let archive_len = old.map_or(0, |old| old.archive_len);
    let indexes = replay.get_applied_count()..if has_tail { log.get_next_index() } else { 0 };
    // An empty archive hides no binding.
    let needs_check = archive_len > 0 && !indexes.is_empty();
    let released_tail = needs_check.then(|| save_released_tail(&**file_system, archive_len));
    let released_tail = released_tail.transpose()?;
    let mut archive = Archive::open(file_system.clone(), options, archive_len)?;
    if let Some(released_tail) = released_tail {
        replay.check_archive(&archive, released_tail)?;
    }
    for index in indexes {
        replay.apply_entry(&log.read(index)?, &mut archive)?;
    }
    let state = replay.finish(&archive)?;
    let Some(mark) = state.history.get_mark() else { return Ok(None) };
    // A checkpoint must never name bytes that a power loss can take.
    archive.create_sync_job()?.run()?;
    archive.wait_for_indexes()?;
    let (wall_time_ms, archive_len) = (state.header.clock.wall_time_ms, archive.len());
    let checkpoint =
        Checkpoint { mark, wall_time_ms, archive_len, contains_base: true, state: state.encode() };
    write_checkpoint(&**file_system, Some(&checkpoint))?;
    Ok(Some(checkpoint))
}

/// Returns the bytes that release 0.1.0 appended after `archive_len`. Opening the archive discards
/// them, and a repeated replay must not take its own records for them, so the first call saves them.
fn save_released_tail(
    file_system: &dyn FileSystem,
    archive_len: u64,
) -> Result<Vec<u8>, StorageError> {
    if let Some(bytes) = read_document(file_system, RELEASED_TAIL_FILE, 1)? {
        return Ok(bytes);
    }
    let bytes = Archive::read_single_file_suffix(file_system, archive_len)?;
    write_document(file_system, RELEASED_TAIL_FILE, 1, &bytes)?;
    Ok(bytes)
}
