//! Runs the blocking operations of an object in a file off the runtime's threads.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::task::spawn_blocking;

use crate::object::{BackendResult, Object, Versioned, WriteOutcome};

/// An [`Object`] whose operations block.
pub(crate) trait FileObject: Send + Sync + 'static {
    /// Returns the current value if that needs no wait for the disk.
    fn find_cached(&self) -> io::Result<Option<Versioned>> {
        Ok(None)
    }

    fn read_blocking(&self) -> io::Result<Option<Versioned>>;

    fn write_blocking(
        &self,
        bytes: Bytes,
        expected_version: Option<&str>,
    ) -> io::Result<WriteOutcome>;
}

#[async_trait]
impl<T: FileObject> Object for T {
    async fn read(self: Arc<Self>) -> BackendResult<Option<Versioned>> {
        if let Some(cached) = self.find_cached()? {
            return Ok(Some(cached));
        }
        Ok(spawn_blocking(move || self.read_blocking()).await??)
    }

    async fn write(
        self: Arc<Self>,
        bytes: Bytes,
        expected_version: Option<&str>,
    ) -> BackendResult<WriteOutcome> {
        let expected_version = expected_version.map(String::from);
        Ok(spawn_blocking(move || self.write_blocking(bytes, expected_version.as_deref()))
            .await??)
    }
}
