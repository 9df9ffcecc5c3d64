//! Where a backup's objects are: a directory or a bucket.

use std::ops::Range;
use std::sync::Arc;

use crate::storage::{FileSystem, Result, replace_file};

/// A flat set of named objects. Every call blocks.
pub trait BackupStore: Send + Sync {
    /// Returns the names that sort after `start`, in any order.
    fn list_objects(&self, start: &str) -> Result<Vec<String>>;
    /// Returns the object, or its bytes in `range`, which are fewer if it ends earlier.
    /// Returns `None` if it does not exist.
    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Vec<u8>>>;
    /// Creates or replaces the object atomically and durably.
    fn write_object(&self, name: &str, bytes: Vec<u8>) -> Result<()>;
    /// Removes the object if it exists.
    fn remove_object(&self, name: &str) -> Result<()>;
}

/// One file per object.
pub struct DirectoryStore(pub Arc<dyn FileSystem>);

impl BackupStore for DirectoryStore {
    fn list_objects(&self, start: &str) -> Result<Vec<String>> {
        Ok(self.0.list_files()?.into_iter().filter(|name| name.as_str() > start).collect())
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Vec<u8>>> {
        let Some(file) = self.0.open_file(name)? else { return Ok(None) };
        let (len, range) = (file.get_len()?, range.unwrap_or(0..u64::MAX));
        let (start, end) = (range.start.min(len), range.end.min(len));
        file.read_range(start, (end - start) as usize).map(Some)
    }

    fn write_object(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        replace_file(&*self.0, name, &bytes)
    }

    fn remove_object(&self, name: &str) -> Result<()> {
        self.0.remove_file(name)
    }
}
