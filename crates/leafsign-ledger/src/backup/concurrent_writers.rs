//! Serializes the writers of a bucket, which has no lock.
//!
//! Each writer stores its manifest, and then lists the manifests. Of two that have opened the backup before
//! either committed, at least one therefore sees the other's, and withdraws its own. Only a writer that has
//! kept its manifest removes objects. It thus knows every restore point whose commit has succeeded, and a
//! later one continues its own.

use std::io;

use super::manifest::{MANIFEST_PREFIX, parse_number};
use super::{Backup, Damage, Result};
use crate::storage::StorageError;

impl Backup {
    /// Removes the objects from `damage` that no restore point needs any more. Call it on a backup that was
    /// opened after the scrub, during which another writer can have removed expired objects.
    pub fn retain_needed_damage(&self, damage: &mut Damage) {
        let mut needed_names = self.list_needed_names(0);
        needed_names.extend(self.list_manifest_names().cloned());
        damage.pieces.retain(|piece| needed_names.contains(&piece.get_name()));
        damage.pages.retain(|page| needed_names.contains(&page.get_name()));
        damage.other_names.retain(|name| needed_names.contains(name));
        damage.unreadable_names.retain(|name| needed_names.contains(name));
    }

    /// Call it after writing the manifest `name` of restore point `number`. It fails if another writer has
    /// committed since the backup was opened, since that writer can remove objects that `name` needs.
    pub(super) fn confirm_manifest(&mut self, name: &str, number: u64) -> Result<()> {
        let mut other_names = self.store.list_objects(MANIFEST_PREFIX)?;
        other_names
            .retain(|it| parse_number(MANIFEST_PREFIX, it).is_some() && !self.names.contains(it));
        let Some(other_name) = other_names.first() else { return Ok(()) };
        // The next attempt continues the other writer's records, so this one's are no progress.
        self.copied_mark = None;
        let has_number =
            |number| other_names.iter().any(|it| parse_number(MANIFEST_PREFIX, it) == Some(number));
        // Two writers of one checkpoint write the same manifest. If a later one continues it, the other writer
        // may have reported it.
        if has_number(number) || !has_number(number + 1) {
            self.store.remove_object(name)?;
            self.names.remove(name);
        }
        let cause =
            io::Error::other(format!("another writer has added {other_name} during this run"));
        Err(StorageError::Io { operation: "commit", file: name.into(), cause }.into())
    }
}
