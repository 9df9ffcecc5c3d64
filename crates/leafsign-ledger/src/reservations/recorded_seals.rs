//! The seals that prove a rollback of the stores, which the records keep beyond the loss of every disk (R1).

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_protocol::Epoch;
use serde::{Deserialize, Serialize};

use super::ceiling_id::CeilingId;
use super::objects::{Content, Objects};
use super::record::Record;
use super::record_set::RecordSet;
use crate::state::{Branch, Header, KeyIndex, LedgerState, Seal};

/// Nothing is removed, since a backup from before a seal can be restored at any time. A seal is
/// *pending* for a history until that history has a later skip by time.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct RecordedSeals {
    /// For each sealed epoch, the seal with the earliest branch.
    seals: BTreeMap<Epoch, RecordedSeal>,
    /// For each suspect key, the latest epoch whose seal froze it.
    suspect_keys: BTreeMap<CeilingId, Epoch>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct RecordedSeal {
    /// Names the other history.
    pub seal: Seal,
    pub branch: Branch,
    /// When the other history answered a node, or 0 if that is unknown.
    pub answer_time_ms: u64,
    /// The wall time of the sealed history's last entry.
    pub last_entry_time_ms: u64,
}

impl RecordedSeals {
    /// Adds a `seal` of the epoch of `state`.
    pub fn add_seal(&mut self, state: &LedgerState, seal: RecordedSeal, suspect_keys: &[KeyIndex]) {
        let epoch = state.header.epoch;
        let suspect_keys = suspect_keys.iter().map(|it| (compute_key_id(state, *it), epoch));
        self.merge(&Self { seals: [(epoch, seal)].into(), suspect_keys: suspect_keys.collect() });
    }

    pub fn merge(&mut self, other: &Self) {
        for (epoch, seal) in &other.seals {
            let kept = self.seals.entry(*epoch).or_insert(*seal);
            if seal.branch.time_ms < kept.branch.time_ms {
                *kept = *seal;
            }
        }
        for (id, epoch) in &other.suspect_keys {
            let kept = self.suspect_keys.entry(*id).or_insert(*epoch);
            *kept = *epoch.max(kept);
        }
    }

    pub fn list_pending_seals(&self, header: &Header) -> impl Iterator<Item = RecordedSeal> {
        self.seals.iter().filter(|(epoch, _)| is_pending(header, **epoch)).map(|(_, seal)| *seal)
    }

    /// Returns the keys of `state` that a pending seal has frozen.
    pub fn list_pending_keys(&self, state: &LedgerState) -> impl Iterator<Item = KeyIndex> {
        state.list_keys().map(|(key_index, _)| key_index).filter(|key_index| {
            let epoch = self.suspect_keys.get(&compute_key_id(state, *key_index));
            epoch.is_some_and(|epoch| is_pending(&state.header, *epoch))
        })
    }

    /// Adds these seals to each record in `set` that the epoch of `header` may write, and returns
    /// whether a majority holds them. Nothing else changes, so this is valid in every step of a move.
    pub fn advance_write(
        &self,
        now: Duration,
        header: &Header,
        set: &RecordSet,
        objects: &mut Objects,
    ) -> bool {
        let mut holding_count = 0;
        for (store_id, address) in set.list_stores() {
            let object = objects.refresh_object(now, address, 0, Duration::MAX);
            let Some(Content::Record(stored)) = object.get_content() else { continue };
            let is_own = Some(stored.origin) == header.origin && stored.store_id == store_id;
            if !is_own || stored.owner > header.epoch || stored.is_format_1 {
                continue;
            }
            let mut lineage = stored.lineage.clone();
            lineage.seals.merge(self);
            if lineage == stored.lineage {
                holding_count += 1;
            } else if object.can_write(now) {
                let record = Record { lineage, ..Record::clone(stored) };
                objects.write_record(now, address, record);
            }
        }
        set.is_majority(holding_count)
    }
}

fn is_pending(header: &Header, sealed_epoch: Epoch) -> bool {
    header.origin.max(header.stores_lost_epoch) <= Some(sealed_epoch)
}

fn compute_key_id(state: &LedgerState, key_index: KeyIndex) -> CeilingId {
    CeilingId::from_public_key(&state.get_key(key_index).identity.public_key)
}
