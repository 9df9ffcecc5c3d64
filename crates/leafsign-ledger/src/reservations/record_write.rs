//! Brings the record in each store of a set up to one value (S1, S9).

use std::time::Duration;

use leafsign_protocol::is_mutant;

use super::objects::{Content, Objects};
use super::record::Record;
use super::record_set::{RecordSet, RecordState};

/// When a store without a record gets one.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum CreationRule {
    Never,
    /// The store may have held a restore's claim, which only all the others together rule out, by
    /// observations from this sequence on.
    AfterOtherStores(u64),
}

#[derive(Clone, Debug)]
pub struct RecordWrite {
    set: RecordSet,
    value: Record,
    creation_rule: CreationRule,
    min_sequence: u64,
    /// By store: the revision of its object that was last compared, and the result.
    comparisons: Vec<(u64, Comparison)>,
}

#[derive(Clone, Debug)]
enum Comparison {
    Refused,
    Empty,
    /// A placeholder or another record of an earlier set number. Its store has lost no write or claim
    /// of this one, so it only lags.
    Unfilled,
    /// With the record that adds the value to the store's.
    Behind(Box<Record>),
    Held,
}

impl RecordWrite {
    /// Observations before `min_sequence` do not count: another leader may have refilled a store since.
    pub fn new(
        set: RecordSet,
        value: Record,
        creation_rule: CreationRule,
        min_sequence: u64,
    ) -> Self {
        let value = Record { store_ids: set.get_store_ids().clone(), ..value };
        let comparisons = vec![(0, Comparison::Refused); set.get_store_count()];
        Self { set, value, creation_rule, min_sequence, comparisons }
    }

    pub fn get_value(&self) -> &Record {
        &self.value
    }

    pub fn is_accepted(&self) -> bool {
        self.set.is_majority(self.count_holding_stores())
    }

    pub fn is_complete(&self) -> bool {
        self.count_holding_stores() == self.set.get_store_count()
    }

    /// Starts the writes that the latest observations allow. No observation needs to be recent: a
    /// write's condition fails if it is not, and a later claim keeps what a store has held.
    pub fn advance_write(&mut self, now: Duration, objects: &mut Objects) {
        let min_sequence = match self.creation_rule {
            CreationRule::AfterOtherStores(sequence) => sequence,
            CreationRule::Never => self.min_sequence,
        };
        for (index, (store_id, address)) in self.set.list_stores().enumerate() {
            let object = objects.refresh_object(now, address, min_sequence, Duration::MAX);
            let revision = object.get_revision();
            if revision != self.comparisons[index].0 && object.get_sequence() >= min_sequence {
                let comparison = self.compare_record(store_id, object.get_content());
                // The store may have been claimed and emptied since the others were read.
                if matches!(comparison, Comparison::Empty)
                    && !matches!(self.comparisons[index], (0, _) | (_, Comparison::Empty))
                {
                    self.creation_rule = CreationRule::Never;
                }
                self.comparisons[index] = (revision, comparison);
            }
        }
        let is_settled =
            |(_, comparison): &(_, _)| matches!(comparison, Comparison::Held | Comparison::Empty);
        let may_create = match self.creation_rule {
            CreationRule::Never => false,
            CreationRule::AfterOtherStores(_) => self.comparisons.iter().all(is_settled),
        };
        for ((store_id, address), (_, comparison)) in self.set.list_stores().zip(&self.comparisons)
        {
            let record = match comparison {
                _ if !objects.find_object(address).is_some_and(|object| object.can_write(now)) => {
                    continue;
                }
                Comparison::Behind(record) => Record::clone(record),
                Comparison::Unfilled => self.create_record(objects),
                Comparison::Empty if may_create => self.create_record(objects),
                _ => continue,
            };
            objects.write_record(now, address, Record { store_id, ..record });
        }
    }

    /// Returns the value with the ceilings of the other stores. A deposed or resumed leader lacks
    /// the later raises, of which the emptied store may have been the second holder.
    fn create_record(&self, objects: &Objects) -> Record {
        let mut record = self.value.clone();
        for (store_id, object) in self.set.list_objects(objects) {
            let (origin, set_number) = (Some(record.origin), record.set_number);
            if let RecordState::Valid(stored) =
                self.set.classify_record(store_id, object.get_content(), origin, set_number)
            {
                record.format = stored.format.raise_to(&record.format);
                record.lost_mark = record.lost_mark.max(stored.lost_mark);
                record.keep_later_replicas(stored);
                record.merge_keys(stored.keys.iter().cloned());
            }
        }
        record
    }

    fn count_holding_stores(&self) -> usize {
        let comparisons = self.comparisons.iter();
        comparisons.filter(|(_, comparison)| matches!(comparison, Comparison::Held)).count()
    }

    fn compare_record(&self, store_id: u64, content: Option<&Content>) -> Comparison {
        let value @ Record { origin, set_number, .. } = &self.value;
        let own_record = match content {
            Some(Content::Record(stored)) if stored.store_id == store_id => Some(stored),
            _ => None,
        };
        let is_claimed = own_record.is_some_and(|stored| stored.owner > value.owner);
        if is_claimed && !is_mutant!(OverwritesClaimedRecord) {
            return Comparison::Refused;
        }
        let stored = match self.set.classify_record(store_id, content, Some(*origin), *set_number) {
            RecordState::Empty if own_record.is_some() => return Comparison::Unfilled,
            RecordState::Empty => return Comparison::Empty,
            RecordState::Valid(stored) => stored,
            // A later epoch has claimed a majority that was not retired, so that move never ends.
            RecordState::Moved(stored)
                if stored.store_ids == value.store_ids
                    && (stored.successor_urls == value.successor_urls
                        || stored.owner < value.owner) =>
            {
                stored
            }
            RecordState::Moved(_) | RecordState::Unusable => return Comparison::Refused,
        };
        if stored.set_number != value.set_number {
            return Comparison::Refused;
        }
        let mut record = Record {
            owner: value.owner,
            pending_restore: None,
            resumed_epoch: None,
            lost_epoch: stored.lost_epoch.max(value.lost_epoch),
            format: stored.format.raise_to(&value.format),
            head_urls: value.head_urls.clone(),
            replicas_epoch: value.replicas_epoch,
            successor_urls: value.successor_urls.clone(),
            retired_urls: value.retired_urls.clone(),
            lost_mark: stored.lost_mark.max(value.lost_mark),
            ..Record::clone(stored)
        };
        record.keep_later_replicas(stored);
        let has_new_header = record != **stored;
        match record.merge_keys(value.keys.iter().cloned()) || has_new_header {
            true => Comparison::Behind(Box::new(record)),
            false => Comparison::Held,
        }
    }
}
