//! Deferred fsync.

use std::io;

use super::{Result, StorageError};

/// Blocking work that can run on another thread while its source goes on appending.
/// Jobs may run concurrently and in any order.
#[must_use = "nothing is durable until the job has run"]
pub struct SyncJob(Box<dyn FnOnce() -> Result<()> + Send>);

impl SyncJob {
    /// Makes everything durable that was appended before this job was created.
    pub fn run(self) -> Result<()> {
        (self.0)()
    }

    pub(super) fn new(work: impl FnOnce() -> Result<()> + Send + 'static) -> Self {
        Self(Box::new(work))
    }
}

/// Makes a sync failure permanent. Linux marks pages clean after a failed fsync, so a second
/// fsync would report success for data that never reached the disk.
#[derive(Default)]
pub(super) struct FailureLatch {
    first_failure: Option<String>,
}

impl FailureLatch {
    /// Runs `sync` unless an earlier call failed.
    pub fn run_sync(&mut self, file: &str, sync: impl FnOnce() -> Result<()>) -> Result<()> {
        if let Some(failure) = &self.first_failure {
            let cause = io::Error::other(format!("an earlier sync failed: {failure}"));
            return Err(StorageError::from_io("sync", file, cause));
        }
        sync().inspect_err(|error| self.first_failure = Some(error.to_string()))
    }
}
