//! Each key's sectors, and the checks that keep a generation within its own (G1).

use leafsign_protocol::{Epoch, Sectors};

use super::check::{CheckFailure, ensure};
use super::sector_state::SectorState;
use super::{Key, KeyIndex, LedgerState};
use crate::reservations::{RecordedKey, RecordedSectors};

impl SectorState {
    /// Returns `key` as `epoch` writes it to the records. A key that has no leaf only for
    /// lack of sectors gets no ceiling, so that a restore of data with its sectors can still rescue it.
    pub fn to_recorded_key(self, key: &Key, ceiling: u64, epoch: Epoch) -> RecordedKey {
        let has_leaves = self.is_accepted() || epoch.get_generation() == 0;
        RecordedKey {
            sectors: self.find_sectors().map(|sectors| RecordedSectors { epoch, sectors }),
            ..key.identity.to_recorded_key(if has_leaves { ceiling } else { 0 })
        }
    }
}

impl Key {
    /// See [`SectorState::to_recorded_key`].
    pub fn to_recorded_key(&self, epoch: Epoch) -> RecordedKey {
        self.sectors.to_recorded_key(self, self.leaves.ceiling, epoch)
    }

    /// Returns the end of the leaves that this history has reserved, or whose top leaf it has used.
    pub fn get_reserved_end(&self) -> u64 {
        let certified_end = self.identity.params.lower().map_or(0, |_| self.get_certified_end());
        certified_end.max(self.leaves.ceiling).max(self.leaves.frontier)
    }

    /// Sets the leaves after the sector of `generation` aside. A skip can have passed its end.
    pub(super) fn limit_to_sector(&mut self, generation: u8) {
        let sector = self.sectors.get_sector(self.identity.params, generation);
        let end = if sector.is_empty() { 0 } else { sector.end };
        self.leaves.set_sector_end(end.max(self.leaves.ceiling).max(self.leaves.frontier));
    }
}

impl LedgerState {
    pub fn get_generation(&self) -> u8 {
        self.header.epoch.get_generation()
    }

    /// Returns whether the latest backup precedes the acceptance of a key's sectors.
    pub fn lacks_sectors_backup(&self) -> bool {
        let backup_index = self.header.last_backup.map_or(0, |(index, _)| index);
        backup_index < self.recovery.sectors_index
            || (self.get_generation() == 0
                && self.keys.iter().any(|key| !key.sectors.is_accepted()))
    }

    pub(super) fn set_sectors(
        &mut self,
        key_index: KeyIndex,
        state: SectorState,
    ) -> Result<(), CheckFailure> {
        let (generation, index) = (self.get_generation(), self.header.clock.index);
        let key = self.get_key_mut(key_index)?;
        let is_new = key.identity.created_index == index;
        let fits_key = |sectors: Sectors| {
            sectors.is_valid(key.identity.params)
                && sectors.first_generation == generation
                && sectors.recovery_start >= key.get_reserved_end()
        };
        let is_valid = match (key.sectors, state) {
            (SectorState::Unplaced, SectorState::Accepted(sectors)) => is_new && fits_key(sectors),
            (SectorState::Unplaced, SectorState::Placed(sectors)) => {
                generation == 0 && fits_key(sectors)
            }
            (SectorState::Placed(placed), SectorState::Accepted(sectors)) => {
                generation == 0 && placed == sectors
            }
            _ => false,
        };
        ensure(is_valid, CheckFailure::LeavesOverLimit)?;
        key.sectors = state;
        key.limit_to_sector(generation);
        if !is_new {
            self.recovery.sectors_index = index;
        }
        Ok(())
    }
}
