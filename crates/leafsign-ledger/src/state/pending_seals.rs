//! Relates the seals in the records to one history. A seal is *pending* until a skip by time in it has read that seal (R1).

use leafsign_protocol::Epoch;

use super::{KeyIndex, LedgerState};
use crate::reservations::{CeilingId, RecordedSeal, RecordedSeals};

impl LedgerState {
    /// Returns a `seal` of this epoch as the records hold it.
    pub fn create_recorded_seals(
        &self,
        seal: RecordedSeal,
        suspect_keys: &[KeyIndex],
    ) -> RecordedSeals {
        let mut seals = RecordedSeals::default();
        seals.add_seal(
            self.header.epoch,
            seal,
            suspect_keys.iter().map(|it| self.compute_ceiling_id(*it)),
        );
        seals
    }

    pub fn list_pending_seals(&self, seals: &RecordedSeals) -> impl Iterator<Item = RecordedSeal> {
        self.list_pending_seals_by_epoch(seals).map(|(_, seal)| seal)
    }

    /// Returns the keys that a pending seal has frozen.
    pub fn list_pending_suspect_keys(
        &self,
        seals: &RecordedSeals,
    ) -> impl Iterator<Item = KeyIndex> {
        let min_epoch = self.list_pending_seals_by_epoch(seals).next().map(|(epoch, _)| epoch);
        self.list_keys().map(|(key_index, _)| key_index).filter(move |key_index| {
            min_epoch
                .is_some_and(|it| seals.is_suspect_since(self.compute_ceiling_id(*key_index), it))
        })
    }

    fn list_pending_seals_by_epoch(
        &self,
        seals: &RecordedSeals,
    ) -> impl Iterator<Item = (Epoch, RecordedSeal)> {
        let own_seals = seals.list_seals_since(self.header.origin.unwrap_or_default());
        own_seals.filter(|(epoch, _)| match &self.recovery.covered_seals {
            Some(covered_seals) => !covered_seals.contains_seal(seals, *epoch),
            // A skip by time before cluster version 4 cannot log the seals that it has read.
            None => Some(*epoch) >= self.header.stores_lost_epoch,
        })
    }

    fn compute_ceiling_id(&self, key_index: KeyIndex) -> CeilingId {
        CeilingId::from_public_key(&self.get_key(key_index).identity.public_key)
    }
}
