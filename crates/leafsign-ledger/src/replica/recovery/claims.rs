//! Claims the heads, and then the records, for a new epoch (H6).
//!
//! The heads stop every earlier history at its next commit. The records stop it at its ceilings,
//! even if it votes with other heads, so the ceilings that a claim replaces bound every history.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_protocol::{Ballot, Epoch, ReplicaId, Slot, Term};

use super::report::{StoresReport, classify_for_claim};
use crate::consensus::is_majority;
use crate::reservations::{
    Content, Head, ObjectAddress, Objects, Record, RecordSet, RecordState, StoreLayout,
    compute_store_id,
};

/// The configured stores, as a cold start reads and writes them.
#[derive(Clone, Debug)]
pub struct ClaimedStores {
    records: RecordSet,
    /// By slot.
    heads: Vec<ObjectAddress>,
    /// By store ID, what the latest claim of its record replaces.
    replaced: BTreeMap<u64, Content>,
}

/// What a cold start writes.
#[derive(Clone, Debug)]
pub struct Claim {
    pub vote: Ballot,
    /// Its keys are merged into each record, and its other fields replace the record's.
    pub record: Record,
    /// Whether a store without a record gets one.
    pub creates_records: bool,
    /// Whether every head and every record must be claimed, and not only those that answer.
    pub needs_all_stores: bool,
    /// Tells the IDs of new heads apart.
    pub entropy: u64,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum ClaimProgress {
    Pending,
    Done,
    /// Another cold start has claimed an object for this later epoch.
    Overtaken(Epoch),
}

impl Claim {
    pub fn get_epoch(&self) -> Epoch {
        self.vote.term.epoch
    }

    fn create_id(&self, slot: Slot) -> ReplicaId {
        match slot == self.vote.leader.slot {
            true => self.vote.leader,
            false => ReplicaId { slot, nonce: self.entropy.wrapping_add(slot.0.into()) },
        }
    }
}

impl ClaimedStores {
    pub fn new(layout: &StoreLayout) -> Self {
        let slots = (0..layout.head_urls.len() as u8).map(Slot);
        Self {
            records: RecordSet::new(&layout.record_urls),
            heads: slots.map(|slot| layout.get_head_address(slot)).collect(),
            replaced: BTreeMap::new(),
        }
    }

    /// Returns whether every object was observed from `min_sequence` on, or fails.
    pub fn read_objects(
        &self,
        now: Duration,
        objects: &mut Objects,
        min_sequence: u64,
        max_age: Duration,
    ) -> bool {
        let mut is_read = true;
        for address in self.list_addresses() {
            let object = objects.refresh_object(now, address, min_sequence, max_age);
            is_read &=
                object.find_content_since(min_sequence).is_some() || object.get_error().is_some();
        }
        is_read
    }

    /// Describes the objects that were observed from `min_sequence` on. With a `claim`, it describes
    /// only those that hold it, as they were before.
    pub fn create_report(
        &self,
        objects: &Objects,
        origin: Option<Epoch>,
        min_sequence: u64,
        claim: Option<&Claim>,
    ) -> StoresReport {
        let find_content = |address| objects.find_object(address)?.find_content_since(min_sequence);
        let records = self.records.list_stores().filter_map(|(store_id, address)| {
            let content = find_content(address)?;
            match claim {
                Some(claim) if is_claimed(content, claim) => {
                    Some((store_id, self.replaced.get(&store_id)?))
                }
                Some(_) => None,
                None => Some((store_id, content)),
            }
        });
        let heads = self.heads.iter().filter_map(|address| match find_content(address)? {
            content if claim.is_some_and(|claim| !is_claimed(content, claim)) => None,
            Content::Head(head) if origin.is_none_or(|origin| origin == head.origin) => {
                Some(Some(*head))
            }
            Content::Missing => Some(None),
            _ => None,
        });
        let report = StoresReport::new(&self.records, origin, records);
        let generation = claim.map(|claim| claim.record.generation).or(report.generation);
        StoresReport { heads: heads.collect(), generation, ..report }
    }

    /// Returns the ballot under which `slot` leads `epoch`, or `None` if its head cannot be read.
    pub fn create_vote(
        &self,
        objects: &Objects,
        slot: Slot,
        epoch: Epoch,
        entropy: u64,
    ) -> Option<Ballot> {
        let object = objects.find_object(&self.heads[usize::from(slot.0)])?;
        let leader = match object.get_content().filter(|_| object.get_error().is_none())? {
            Content::Head(head) => head.id,
            _ => ReplicaId { slot, nonce: entropy },
        };
        Some(Ballot { term: Term { epoch, number: 0 }, leader })
    }

    pub fn claim_heads(
        &self,
        now: Duration,
        objects: &mut Objects,
        claim: &Claim,
    ) -> ClaimProgress {
        let origin = claim.record.origin;
        for (slot, address) in (0..).map(Slot).zip(&self.heads) {
            let object = objects.refresh_object(now, address, 0, Duration::MAX);
            let head = match object.find_content_since(0) {
                Some(Content::Head(head)) if head.vote == claim.vote => continue,
                Some(Content::Head(head)) if head.vote.term.epoch >= claim.get_epoch() => {
                    return ClaimProgress::Overtaken(head.vote.term.epoch);
                }
                // A bootstrap also takes the unused heads of an interrupted one.
                Some(Content::Head(head))
                    if head.origin == origin
                        || (origin == claim.get_epoch() && head.mark.is_none()) =>
                {
                    Head { counter: head.counter + 1, ..*head }
                }
                Some(Content::Missing) => Head {
                    store_id: compute_store_id(&address.url),
                    id: claim.create_id(slot),
                    ..Head::default()
                },
                _ => continue,
            };
            objects.write_head(now, address, Head { origin, vote: claim.vote, ..head });
        }
        measure_progress(objects, self.heads.iter(), claim)
    }

    pub fn claim_records(
        &mut self,
        now: Duration,
        objects: &mut Objects,
        claim: &Claim,
    ) -> ClaimProgress {
        let (value, is_bootstrap) = (&claim.record, claim.record.origin == claim.get_epoch());
        let mut addresses = Vec::new();
        for (store_id, address) in self.records.list_stores() {
            let object = objects.refresh_object(now, address, 0, Duration::MAX);
            let Some(content) = object.find_content_since(0).cloned() else {
                addresses.push(Some(address));
                continue;
            };
            let origin = Some(value.origin).filter(|_| !is_bootstrap);
            let state =
                classify_for_claim(&self.records, store_id, &content, origin, value.generation);
            let stored = match (state, &content) {
                _ if is_claimed(&content, claim) => None,
                (RecordState::Valid(stored), _) | (RecordState::Empty, Content::Record(stored))
                    if stored.owner >= claim.get_epoch() =>
                {
                    return ClaimProgress::Overtaken(stored.owner);
                }
                (RecordState::Valid(stored), _) if stored.generation == value.generation => {
                    Some(Record::clone(stored))
                }
                (RecordState::Empty, _) if claim.creates_records => Some(Record::default()),
                _ => {
                    addresses.push(None);
                    continue;
                }
            };
            addresses.push(Some(address));
            if let Some(stored) = stored.filter(|_| object.can_write(now)) {
                let mut record = Record {
                    store_id,
                    store_ids: self.records.get_store_ids().clone(),
                    mark: stored.mark,
                    term: stored.term,
                    are_heads_moving: stored.are_heads_moving,
                    pending_restore: stored.pending_restore.max(value.pending_restore),
                    lost_epoch: stored.lost_epoch.max(value.lost_epoch),
                    ..value.clone()
                };
                record.merge_keys(stored.keys);
                objects.write_record(now, address, record);
                self.replaced.insert(store_id, content);
            }
        }
        let claimable = addresses.iter().flatten().copied();
        let is_enough = self.records.is_majority(count_claimed(objects, claimable.clone(), claim))
            && (!(claim.needs_all_stores && claim.creates_records)
                || addresses.iter().all(Option::is_some));
        if is_enough { measure_progress(objects, claimable, claim) } else { ClaimProgress::Pending }
    }

    /// Returns the ID of each slot's claimed head. An unclaimed slot gets one that no head has, so
    /// that a quorum stays a majority of all slots.
    pub fn list_voters(&self, objects: &Objects, claim: &Claim) -> Vec<ReplicaId> {
        let find_id = |(slot, address): (Slot, _)| match objects
            .find_object(address)
            .and_then(|object| object.get_content())
        {
            Some(Content::Head(head)) if head.vote == claim.vote => head.id,
            _ => ReplicaId { slot, nonce: !claim.create_id(slot).nonce },
        };
        (0..).map(Slot).zip(&self.heads).map(find_id).collect()
    }

    pub fn list_errors(&self, objects: &Objects) -> BTreeMap<String, String> {
        let find_error = |address: &ObjectAddress| {
            Some((address.url.to_string(), objects.find_object(address)?.get_error()?.to_owned()))
        };
        self.list_addresses().filter_map(find_error).collect()
    }

    fn list_addresses(&self) -> impl Iterator<Item = &ObjectAddress> {
        self.heads.iter().chain(self.records.list_stores().map(|(_, address)| address))
    }
}

fn is_claimed(content: &Content, claim: &Claim) -> bool {
    match content {
        Content::Head(head) => head.vote == claim.vote,
        Content::Record(record) => record.owner == claim.get_epoch(),
        Content::Missing | Content::Foreign(_) => false,
    }
}

fn count_claimed<'a>(
    objects: &Objects,
    addresses: impl Iterator<Item = &'a ObjectAddress>,
    claim: &Claim,
) -> usize {
    let contents =
        addresses.filter_map(|address| objects.find_object(address)?.find_content_since(0));
    contents.filter(|content| is_claimed(content, claim)).count()
}

/// A claim is done once it holds a majority, and every other object fails.
fn measure_progress<'a>(
    objects: &Objects,
    addresses: impl Iterator<Item = &'a ObjectAddress> + Clone,
    claim: &Claim,
) -> ClaimProgress {
    let is_excused = |address: &&ObjectAddress| {
        !claim.needs_all_stores
            && objects.find_object(address).is_some_and(|object| object.get_error().is_some())
    };
    let working = addresses.clone().filter(|address| !is_excused(address));
    let is_done = count_claimed(objects, working.clone(), claim) == working.count()
        && is_majority(count_claimed(objects, addresses.clone(), claim), addresses.count());
    if is_done { ClaimProgress::Done } else { ClaimProgress::Pending }
}
