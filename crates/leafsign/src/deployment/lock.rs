//! Keeps other commands out of an output directory while `cluster apply` runs.
//!
//! That command can wait for hours, and then writes the spec that it read at its start. A second run would
//! also remove the replicas that the first one adds.

use std::fs::{File, TryLockError};
use std::path::Path;

use anyhow::{Context, bail};

use crate::output::quote_path;

/// Holds the lock until it is dropped.
pub struct DirectoryLock {
    _file: File,
}

impl DirectoryLock {
    /// For `cluster apply`.
    pub fn lock_for_change(directory: &Path) -> anyhow::Result<Self> {
        Self::lock_directory(directory, File::try_lock)
    }

    /// For the commands that write at once. The authority's own lock orders those.
    pub fn lock_for_update(directory: &Path) -> anyhow::Result<Self> {
        Self::lock_directory(directory, File::try_lock_shared)
    }

    fn lock_directory(
        directory: &Path,
        try_lock: fn(&File) -> Result<(), TryLockError>,
    ) -> anyhow::Result<Self> {
        let describe = || format!("cannot lock {}", directory.display());
        let file = File::open(directory).with_context(describe)?;
        match try_lock(&file) {
            Err(TryLockError::WouldBlock) => bail!(
                "another command, such as `leafsign cluster apply`, is changing {}. Wait for it, or stop it \
                 and run it again afterwards",
                quote_path(directory)
            ),
            result => result.map(|()| Self { _file: file }).with_context(describe),
        }
    }
}
