//! Checks that an entry is on a majority of disks when its reply leaves a replica (P2).

use std::collections::BTreeSet;
use std::sync::Arc;

use leafsign_ledger::disk::Disk;
use leafsign_ledger::storage::{FileSystem, MemoryFileSystem, StorageOptions};
use leafsign_protocol::signer::{Outcome, ReplicaFrame, ReplicaMessage};
use leafsign_protocol::{Mark, decode};

use super::replica::ReplicaMachine;
use super::report::{Property, Violation, ensure};
use super::world::World;

impl World {
    pub(super) fn check_reply(&mut self, frame: &[u8]) -> Result<(), Violation> {
        let frame: ReplicaFrame = decode(frame).expect("a replica sends valid frames");
        match frame.message {
            ReplicaMessage::Applied { outcome: Outcome::StaleFencingToken, .. } => {
                self.checker.count_event("stale_fencing_tokens")
            }
            ReplicaMessage::Applied { mark, outcome: Outcome::Signed { .. }, .. }
                if self.rng.u8(..100) < self.settings.durability_check_percent =>
            {
                self.checker.count_event("durability_checks");
                self.check_durability(mark)?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks that a power loss of every replica now would leave the entry on a majority of disks.
    fn check_durability(&self, mark: Mark) -> Result<(), Violation> {
        let logged_at_ms = self.checker.history.get_entry(mark).logged_at_ms;
        let options = self.settings.create_storage_options();
        let may_have_stored = |replica: &&ReplicaMachine| {
            replica.truth.is_corrupted
                || replica.truth.is_altered
                || replica.truth.lost_data_at_ms >= Some(logged_at_ms)
                || read_last_mark(replica.disk.copy_synced(), &options)
                    .is_some_and(|last| self.checker.history.is_ancestor(mark, last))
        };
        let slots = BTreeSet::from_iter(
            self.replicas.values().filter(may_have_stored).map(|replica| replica.slot),
        );
        self.checker.history.list_deciding_sets(mark).try_for_each(|voter_slots| {
            ensure(voter_slots.has_majority(slots.iter().copied()), Property::Durability, || {
                format!("a binding at {} was answered while only {slots:?} of {voter_slots} had synced it", mark.position)
            })
        })
    }
}

/// Returns the last entry that a process would find on `disk`.
fn read_last_mark(disk: MemoryFileSystem, options: &StorageOptions) -> Option<Mark> {
    let file_system: Arc<dyn FileSystem> = Arc::new(disk);
    Disk::open(&file_system, options, u32::MAX).ok()?.log.get_last()
}
