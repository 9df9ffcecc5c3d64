//! Relates the seals in the records to one history. A seal is *pending* until that has a later skip by time (R1).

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
        seals.list_seals_since(self.get_min_pending_epoch())
    }

    /// Returns the keys that a pending seal has frozen.
    pub fn list_pending_suspect_keys(
        &self,
        seals: &RecordedSeals,
    ) -> impl Iterator<Item = KeyIndex> {
        self.list_keys().map(|(key_index, _)| key_index).filter(|key_index| {
            seals
                .is_suspect_since(self.compute_ceiling_id(*key_index), self.get_min_pending_epoch())
        })
    }

    fn get_min_pending_epoch(&self) -> Epoch {
        self.header.origin.max(self.header.stores_lost_epoch).unwrap_or_default()
    }

    fn compute_ceiling_id(&self, key_index: KeyIndex) -> CeilingId {
        CeilingId::from_public_key(&self.get_key(key_index).identity.public_key)
    }
}
