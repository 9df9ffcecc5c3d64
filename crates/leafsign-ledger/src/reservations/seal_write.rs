//! Adds seals to the records. Nothing else changes, so this is valid in every step of a move (R1).

use std::time::Duration;

use leafsign_protocol::Epoch;

use super::objects::{Content, Objects};
use super::record::Record;
use super::record_set::RecordSet;
use super::recorded_seals::RecordedSeals;

#[derive(Clone, Debug)]
pub struct SealWrite {
    pub seals: RecordedSeals,
    pub origin: Option<Epoch>,
    /// The sealed epoch. A record with a later owner is not written.
    pub epoch: Epoch,
}

impl SealWrite {
    /// Starts the writes that the latest observations allow, and returns whether a majority holds `seals`.
    pub fn advance_write(&self, now: Duration, set: &RecordSet, objects: &mut Objects) -> bool {
        let mut holding_count = 0;
        for (store_id, address) in set.list_stores() {
            let object = objects.refresh_object(now, address, 0, Duration::MAX);
            let Some(Content::Record(stored)) = object.get_content() else { continue };
            let is_own = Some(stored.origin) == self.origin && stored.store_id == store_id;
            if !is_own || stored.owner > self.epoch || stored.is_format_1 {
                continue;
            }
            let mut lineage = stored.lineage.clone();
            lineage.seals.merge(&self.seals);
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
