//! The interface between storage and the disk.

pub mod blocks;
#[cfg(any(test, feature = "simulation"))]
mod memory;
mod os;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
#[cfg(any(test, feature = "simulation"))]
pub use memory::MemoryFileSystem;
pub use os::OsFileSystem;

use super::{Result, StorageError};

/// One flat directory. Creations, renames and removals are durable after `sync_directory`.
pub trait FileSystem: Send + Sync + 'static {
    /// Returns the file names in ascending order.
    fn list_files(&self) -> Result<Vec<String>>;
    /// Opens `name` for reading and writing; returns `None` if it does not exist.
    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn File>>>;
    /// Creates `name`, or truncates it to length 0 if it exists.
    fn create_file(&self, name: &str) -> Result<Arc<dyn File>>;
    /// Replaces `to` atomically.
    fn rename_file(&self, from: &str, to: &str) -> Result<()>;
    /// Removes `name` if it exists. Open handles stay usable.
    fn remove_file(&self, name: &str) -> Result<()>;
    fn sync_directory(&self) -> Result<()>;
    /// Syncs those of the files `names` that exist, and then the directory. For many files, it can be
    /// much faster than a `sync` of each.
    fn sync_files(&self, names: &[String]) -> Result<()> {
        sync_each_file(self, names)
    }
    /// Returns the bytes that an unprivileged process can still write.
    fn get_free_bytes(&self) -> Result<u64>;
}

/// An open file. Writes and length changes are durable after `sync`.
pub trait File: Send + Sync + 'static {
    fn get_len(&self) -> Result<u64>;
    fn set_len(&self, len: u64) -> Result<()>;
    /// Fills all of `output`, or fails.
    fn read_at(&self, offset: u64, output: &mut [u8]) -> Result<()>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()>;
    fn sync(&self) -> Result<()>;

    /// Starts reading a range into the page cache, and returns at once.
    fn prefetch_range(&self, _offset: u64, _len: u64) {}

    /// Returns whether the file is another archive's, so that a read can fail with `NotFetched`.
    fn is_remote(&self) -> bool {
        false
    }

    /// Returns false if a read of `range` would fail with `NotFetched`. It demands nothing.
    fn has_range(&self, _range: &Range<u64>) -> bool {
        true
    }

    /// Returns the unverified excerpt for `sort_key` of a remote partition's page at `position`.
    fn read_excerpt(&self, position: u64, _sort_key: u64) -> Result<Bytes> {
        Err(StorageError::InvalidArgument(format!("the page at position {position} is not remote")))
    }

    /// Discards the bytes of a remote index file that have failed a checksum, and returns the error of
    /// their read. Returns `None` for any other file.
    fn reject_fetched_bytes(&self) -> Option<StorageError> {
        None
    }

    fn read_range(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.read_at(offset, &mut bytes)?;
        Ok(bytes)
    }

    fn read_all(&self) -> Result<Vec<u8>> {
        self.read_range(0, self.get_len()? as usize)
    }
}

fn sync_each_file(file_system: &(impl FileSystem + ?Sized), names: &[String]) -> Result<()> {
    for name in names {
        file_system.open_file(name)?.map_or(Ok(()), |file| file.sync())?;
    }
    file_system.sync_directory()
}
