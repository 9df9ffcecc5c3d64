//! Errors that stop a replica.

use std::sync::Arc;

use crate::storage::StorageError;

#[derive(Clone, Debug, thiserror::Error)]
pub enum ReplicaError {
    #[error("{0}")]
    InvalidConfig(String),
    #[error(transparent)]
    Storage(Arc<StorageError>),
    /// The files pass their checksums but do not fit together.
    #[error("the data directory is inconsistent: {0}")]
    Inconsistent(String),
    #[error("the key-encryption key differs from the one that this ledger was bootstrapped with")]
    WrongKeyEncryptionKey,
    #[error(
        "the ledger has cluster version {found}, but this build supports up to {supported}; upgrade it"
    )]
    UnsupportedVersion { found: u32, supported: u32 },
    #[error(
        "this data has cluster version {version}, so its upgrade needs a full stop; nothing was changed. Return this \
         replica to its previous release. Then stop every node, run `leafsign migrate --config FILE` for each replica, \
         start all nodes on this release, and run `leafsign recover --nothing-lost`. If the other replicas already \
         have cluster version 4 or later, only run `leafsign migrate` for this one"
    )]
    NeedsMigration { version: u32 },
    /// The entry matches its hash, so every replica has the same bytes, and no copy repairs it.
    #[error("this build cannot decode an intact log entry ({0}); run the build that wrote it")]
    UndecodableEntry(leafsign_protocol::DecodeError),
}

impl ReplicaError {
    pub(crate) fn check_version(found: u32, supported: u32) -> Result<(), Self> {
        (found <= supported).then_some(()).ok_or(Self::UnsupportedVersion { found, supported })
    }

    /// Returns whether a peer's copy of one record of the archive would repair this.
    pub fn is_damaged_record(&self) -> bool {
        matches!(self, Self::Storage(error) if matches!(**error, StorageError::DamagedRecord { .. }))
    }

    /// Returns whether a read can succeed after a repair, or after a fetch of a partial archive.
    pub fn is_unavailable_record(&self) -> bool {
        self.is_damaged_record() || self.is_not_fetched()
    }

    pub fn is_invalid_storage_argument(&self) -> bool {
        matches!(self, Self::Storage(error) if matches!(**error, StorageError::InvalidArgument(_)))
    }

    pub fn is_not_fetched(&self) -> bool {
        matches!(self, Self::Storage(error) if matches!(**error, StorageError::NotFetched { .. }))
    }

    /// See [`StorageError::is_unreadable`].
    pub fn is_unreadable(&self) -> bool {
        matches!(self, Self::Storage(error) if error.is_unreadable())
    }

    /// Returns whether a fresh copy of the data from another replica would repair this.
    pub fn is_corruption(&self) -> bool {
        match self {
            Self::Storage(error) => error.is_corruption(),
            Self::Inconsistent(_) => true,
            _ => false,
        }
    }
}

impl From<StorageError> for ReplicaError {
    fn from(error: StorageError) -> Self {
        Self::Storage(Arc::new(error))
    }
}

impl From<leafsign_protocol::DecodeError> for ReplicaError {
    fn from(error: leafsign_protocol::DecodeError) -> Self {
        Self::Inconsistent(error.to_string())
    }
}
