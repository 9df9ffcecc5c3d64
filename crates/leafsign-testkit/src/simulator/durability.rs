//! Checks that an entry is on a majority of disks when its reply leaves a replica (P2), and that a disk
//! shows its commit (H14).

use std::collections::BTreeSet;
use std::sync::Arc;

use leafsign_ledger::disk::Disk;
use leafsign_ledger::storage::{FileSystem, MemoryFileSystem, StorageOptions};
use leafsign_protocol::signer::{Outcome, ReplicaFrame, ReplicaMessage};
use leafsign_protocol::{Mark, Slot, decode};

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
            ReplicaMessage::Applied { mark, outcome: Outcome::Signed { results, .. }, .. }
                if self.rng.u8(..100) < self.settings.durability_check_percent =>
            {
                self.checker.count_event("durability_checks");
                self.check_durability(mark)?;
                // A full ledger refuses requests without an entry.
                if results.iter().any(|it| it.result.is_ok()) {
                    self.check_saved_commit(mark)?;
                }
            }
            ReplicaMessage::Applied {
                mark, outcome: Outcome::Admin { result: Ok(_), .. }, ..
            } if mark.hash[0] % 100 < self.settings.durability_check_percent => {
                self.check_saved_commit(mark)?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks that a power loss of every replica now would leave the commit of `mark` on a disk.
    fn check_saved_commit(&mut self, mark: Mark) -> Result<(), Violation> {
        if self.checker.history.get_outline(mark).cluster_version < 6 {
            return Ok(());
        }
        self.checker.count_event("saved_commit_checks");
        let find_commit = |Disk { log, log_files, .. }| {
            log.get_mark_before(log_files.get_commit_count().max(log.get_first_index()))
        };
        let is_saved = self.list_holding_slots(mark, find_commit).next().is_some();
        ensure(is_saved, Property::Durability, || {
            format!("{} was answered before a disk showed its commit", mark.position)
        })
    }

    /// Returns the slots whose synced disks reach `mark` by `find_last`, or may have lost it to a fault.
    fn list_holding_slots(
        &self,
        mark: Mark,
        find_last: fn(Disk) -> Option<Mark>,
    ) -> impl Iterator<Item = Slot> {
        let logged_at_ms = self.checker.history.get_entry(mark).logged_at_ms;
        let options = self.settings.create_storage_options();
        let may_have_stored = move |replica: &&ReplicaMachine| {
            replica.truth.is_corrupted
                || replica.truth.is_altered
                || replica.truth.lost_data_at_ms >= Some(logged_at_ms)
                || open_disk(replica.disk.copy_synced(), &options)
                    .and_then(find_last)
                    .is_some_and(|last| self.checker.history.is_ancestor(mark, last))
        };
        self.replicas.values().filter(may_have_stored).map(|replica| replica.slot)
    }

    /// Checks that a power loss of every replica now would leave the entry on a majority of disks.
    fn check_durability(&self, mark: Mark) -> Result<(), Violation> {
        let slots = BTreeSet::from_iter(self.list_holding_slots(mark, |disk| disk.log.get_last()));
        self.checker.history.list_deciding_sets(mark).try_for_each(|voter_slots| {
            ensure(voter_slots.has_majority(slots.iter().copied()), Property::Durability, || {
                format!("a binding at {} was answered while only {slots:?} of {voter_slots} had synced it", mark.position)
            })
        })
    }
}

fn open_disk(disk: MemoryFileSystem, options: &StorageOptions) -> Option<Disk> {
    let file_system: Arc<dyn FileSystem> = Arc::new(disk);
    Disk::open(&file_system, options, u32::MAX).ok()
}
