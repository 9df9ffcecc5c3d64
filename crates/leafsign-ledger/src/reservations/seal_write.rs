//! The write that keeps the evidence of a seal beyond the loss of every disk (R1).

use std::time::Duration;

use leafsign_protocol::{Epoch, Mark};

use super::objects::{Content, Objects};
use super::record::StoreRecord;
use super::record_set::RecordSet;

/// Adds a lost mark to the records. Nothing else changes, so it is valid in every step of a change.
#[derive(Clone, Debug)]
pub struct SealWrite {
    pub lost_mark: Mark,
    pub origin: Option<Epoch>,
    /// The sealed epoch. A record with a later owner is not written.
    pub epoch: Epoch,
}

impl SealWrite {
    /// Starts the writes that the latest observations allow, and returns whether a quorum holds the mark.
    pub fn advance_write(&self, now: Duration, set: &RecordSet, objects: &mut Objects) -> bool {
        let mut holders = Vec::new();
        for (store_id, address) in set.list_stores() {
            let object = objects.refresh_object(now, address, 0, Duration::MAX);
            let Some(Content::Record(stored)) = object.get_content() else { continue };
            let is_own = Some(stored.origin) == self.origin && stored.store_id == store_id;
            if !is_own || stored.owner > self.epoch {
                continue;
            }
            let mut record = StoreRecord::clone(stored);
            record.add_lost_mark(self.epoch, self.lost_mark);
            if record != **stored {
                if object.can_write(now) {
                    objects.write_record(now, address, record);
                }
            } else if record.find_lost_mark(None).is_some() {
                holders.push((store_id, record.nonce));
            }
        }
        set.get_membership().has_quorum(|it| holders.contains(&(it.store_id, it.nonce)))
    }
}
