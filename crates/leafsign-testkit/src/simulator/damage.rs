//! Damage to chosen records, and the operator's remedy for a record that no replica has.

use leafsign_ledger::storage::{FileSystem, StorageError};
use leafsign_protocol::Slot;

use super::network::NodeId;
use super::world::World;

impl World {
    /// Flips a bit of the first `text` in each file of `slot` whose name starts with `file_prefix`.
    /// Returns whether a file had it.
    pub fn damage_text(
        &mut self,
        slot: Slot,
        file_prefix: &str,
        text: &str,
    ) -> Result<bool, StorageError> {
        let replica = self.get_replica(NodeId::Replica(slot));
        let mut is_found = false;
        for name in replica.disk.list_files()?.iter().filter(|name| name.starts_with(file_prefix)) {
            let bytes =
                replica.disk.open_file(name)?.expect("the file was just listed").read_all()?;
            if let Some(offset) =
                bytes.windows(text.len()).position(|bytes| bytes == text.as_bytes())
            {
                is_found |= replica.disk.flip_bit(name, 8 * offset as u64);
            }
        }
        replica.truth.is_corrupted |= is_found;
        Ok(is_found)
    }

    /// Erases the disks that hold the highest log, if the status of each reports a damaged record.
    /// No other replica can then catch up (docs/storage.md).
    pub(super) fn replace_last_damaged_copy(&mut self) -> bool {
        let highest = self.list_statuses().filter_map(|status| status.last_log).max();
        let holders = self.replicas.iter().filter_map(|(node, replica)| {
            let status = replica.status.as_ref().filter(|status| status.last_log == highest)?;
            let is_damaged = replica.truth.is_corrupted && status.damaged_archive_offset.is_some();
            Some(is_damaged.then_some(*node))
        });
        let nodes = holders.collect::<Option<Vec<_>>>().unwrap_or_default();
        for node in &nodes {
            self.checker.count_event("last_copy_damaged");
            self.erase_disk(*node);
        }
        !nodes.is_empty()
    }
}
