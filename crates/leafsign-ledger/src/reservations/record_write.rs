//! Brings the record in each member store up to one value (S1, S11). It never creates a record.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::is_mutant;

use super::membership::has_majority;
use super::objects::{Content, Objects};
use super::record::StoreRecord;
use super::record_set::{RecordSet, RecordState};

/// An acknowledgement shows that a store works for this long, plus the time of a write.
const MAX_ACKNOWLEDGEMENT_AGE: Duration = Duration::from_millis(500);

/// Its acknowledgements count only for the membership of `set`.
#[derive(Clone, Debug)]
pub struct RecordWrite {
    set: RecordSet,
    value: StoreRecord,
    min_sequence: u64,
    /// By store: the revision of its object that was last compared, and the result.
    comparisons: Vec<(u64, Comparison)>,
}

#[derive(Clone, Debug)]
enum Comparison {
    Refused,
    /// A member that is only enrolled, or that has a lower set number in an earlier format. Its store has
    /// lost no write or claim, so it only lags.
    Unfilled(Arc<StoreRecord>),
    /// With the record that adds the value to the store's.
    Behind(Box<StoreRecord>),
    Held {
        nonce: u64,
    },
}

impl RecordWrite {
    /// Observations before `min_sequence` do not count: a store may have been enrolled again since.
    pub fn new(set: RecordSet, value: StoreRecord, min_sequence: u64) -> Self {
        let comparisons = set.list_stores().map(|_| (0, Comparison::Refused)).collect();
        Self { set, value, min_sequence, comparisons }
    }

    pub fn is_accepted(&self) -> bool {
        self.set.get_membership().has_quorum(|member| {
            self.list_holders().any(|holder| holder == (member.store_id, member.nonce))
        })
    }

    /// Returns the time to allow for the next write to the stores that hold the value.
    pub fn estimate_write_duration(&self, objects: &Objects) -> Duration {
        let is_holder = |store_id| self.list_holders().any(|holder| holder.0 == store_id);
        let holders = self.set.list_stores().filter(|(store_id, _)| is_holder(*store_id));
        let estimates = holders.filter_map(|(_, address)| {
            Some(objects.find_object(address)?.estimate_write_duration(&address.url))
        });
        estimates.max().unwrap_or_default()
    }

    pub fn is_complete(&self) -> bool {
        self.list_holders().count() == self.comparisons.len()
    }

    /// Starts the writes that the latest observations allow. No observation needs to be recent: a
    /// write's condition fails if it is not, and a later claim keeps what a store has held.
    pub fn advance_write(&mut self, now: Duration, objects: &mut Objects) {
        for (index, (store_id, address)) in self.set.list_stores().enumerate() {
            let object = objects.refresh_object(now, address, self.min_sequence, Duration::MAX);
            let (revision, can_write) = (object.get_revision(), object.can_write(now));
            if revision != self.comparisons[index].0 && object.get_sequence() >= self.min_sequence {
                self.comparisons[index] =
                    (revision, self.compare_record(store_id, object.get_content()));
            }
            let record = match &self.comparisons[index].1 {
                _ if !can_write => continue,
                Comparison::Behind(record) => StoreRecord::clone(record),
                Comparison::Unfilled(stored) => self.create_record(stored, objects),
                Comparison::Refused | Comparison::Held { .. } => continue,
            };
            objects.write_record(now, address, record);
        }
    }

    /// Returns whether a majority of the destination holds the value, and has just accepted a write.
    /// Otherwise it writes their records again, unchanged. Call it after [`Self::advance_write`].
    ///
    /// An acknowledgement never expires for [`Self::is_accepted`], so its store may have failed since.
    pub fn confirm_destination(&self, now: Duration, objects: &mut Objects) -> bool {
        let (destination, holders) =
            (&self.set.get_membership().stores, Vec::from_iter(self.list_holders()));
        let (mut working_ids, mut rewrites) = (Vec::new(), Vec::new());
        for (store_id, address) in self.set.list_stores() {
            let is_holder = destination.iter().any(|member| {
                member.store_id == store_id && holders.contains(&(store_id, member.nonce))
            });
            let Some(object) = objects.find_object(address).filter(|_| is_holder) else { continue };
            let max_age = MAX_ACKNOWLEDGEMENT_AGE + object.get_max_latency().unwrap_or_default();
            if object.has_recent_write(now, max_age) && object.get_error().is_none() {
                working_ids.push(store_id);
            }
            if let Some(Content::Record(stored)) = object.get_content()
                && object.can_write(now)
                && !object.has_recent_write(now, MAX_ACKNOWLEDGEMENT_AGE / 2)
            {
                rewrites.push((address, stored.clone()));
            }
        }
        let is_confirmed = has_majority(destination, |it| working_ids.contains(&it.store_id));
        for (address, record) in rewrites.into_iter().filter(|_| !is_confirmed) {
            objects.write_record(now, address, StoreRecord::clone(&record));
        }
        is_confirmed
    }

    /// Returns the value with the keys of every store, which can know more than the leader does.
    fn create_record(&self, unfilled: &StoreRecord, objects: &Objects) -> StoreRecord {
        let StoreRecord { store_id, nonce, .. } = *unfilled;
        let mut record = StoreRecord { store_id, nonce, ..self.value.clone() };
        record.merge_key_chunks(&unfilled.keys);
        for (store_id, object) in self.set.list_objects(objects) {
            if let RecordState::Valid(stored) =
                self.set.classify_record(store_id, object.get_content(), Some(record.origin))
            {
                record.format = stored.format.raise_to(&record.format);
                record.lost_mark = record.lost_mark.max(stored.lost_mark);
                record.abandoned_generation =
                    record.abandoned_generation.max(stored.abandoned_generation);
                record.gaps = record.gaps.merge_as_leader(&stored.gaps, record.owner);
                record.keep_later_replicas(stored);
                record.merge_key_chunks(&stored.keys);
            }
        }
        record.with_membership(self.set.get_membership())
    }

    /// Returns the ID and the nonce of each store that holds the value.
    fn list_holders(&self) -> impl Iterator<Item = (u64, u64)> {
        self.set.list_stores().zip(&self.comparisons).filter_map(|((store_id, _), it)| match it.1 {
            Comparison::Held { nonce } => Some((store_id, nonce)),
            _ => None,
        })
    }

    fn compare_record(&self, store_id: u64, content: Option<&Content>) -> Comparison {
        let (value, membership) = (&self.value, self.set.get_membership());
        let Some(Content::Record(stored)) = content else { return Comparison::Refused };
        let is_claimed = stored.owner > value.owner && !is_mutant!(OverwritesClaimedRecord);
        if stored.store_id != store_id
            || !membership.contains(store_id, stored.nonce)
            || stored.is_later_than(membership.revision)
            || is_claimed
        {
            return Comparison::Refused;
        }
        match self.set.classify_record(store_id, content, Some(value.origin)) {
            RecordState::Valid(_) if stored.is_member() => {}
            RecordState::Valid(_) | RecordState::Empty => {
                return Comparison::Unfilled(stored.clone());
            }
            RecordState::Moved(_) if stored.can_replace_retired_record(value, membership) => {}
            RecordState::Moved(_) | RecordState::Unusable => return Comparison::Refused,
        }
        let record = StoreRecord {
            owner: value.owner,
            pending_restore: None,
            resumed_epoch: None,
            lost_epoch: stored.lost_epoch.max(value.lost_epoch),
            format: stored.format.raise_to(&value.format),
            head_urls: value.head_urls.clone(),
            replicas_epoch: value.replicas_epoch,
            successor_urls: value.successor_urls.clone(),
            lost_mark: stored.lost_mark.max(value.lost_mark),
            abandoned_generation: stored.abandoned_generation.max(value.abandoned_generation),
            gaps: value.gaps.merge_as_leader(&stored.gaps, value.owner),
            ..StoreRecord::clone(stored)
        };
        let mut record = record.with_membership(membership);
        record.keep_later_replicas(stored);
        let has_new_header = record != **stored;
        match record.merge_key_chunks(&value.keys) || has_new_header {
            true => Comparison::Behind(Box::new(record)),
            false => Comparison::Held { nonce: stored.nonce },
        }
    }
}
