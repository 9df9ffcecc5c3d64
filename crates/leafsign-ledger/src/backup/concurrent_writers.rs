//! Serializes the writers of a bucket, which has no lock.
//!
//! Each writer stores its manifest, and then lists the manifests. Of two that have opened the backup before
//! either committed, at least one therefore sees the other's, and withdraws its own. Only a writer that has
//! kept its manifest removes objects. It thus knows every restore point whose commit has succeeded, and a
//! later one continues its own.

use std::io;

use super::manifest::{MANIFEST_PREFIX, parse_number};
use super::{Backup, Result};
use crate::storage::StorageError;

impl Backup {
    /// Call it after writing the manifest `name`. If another writer has committed since the backup was opened,
    /// it removes `name` and fails, since that writer can remove objects that `name` needs.
    pub(super) fn confirm_manifest(&mut self, name: &str) -> Result<()> {
        let is_foreign = |other: &String| {
            parse_number(MANIFEST_PREFIX, other).is_some() && !self.names.contains(other)
        };
        let listed_names = self.store.list_objects(MANIFEST_PREFIX)?;
        let Some(other_name) = listed_names.into_iter().find(is_foreign) else { return Ok(()) };
        self.store.remove_object(name)?;
        self.names.remove(name);
        let cause =
            io::Error::other(format!("another writer has added {other_name} during this run"));
        Err(StorageError::Io { operation: "commit", file: name.into(), cause }.into())
    }
}
