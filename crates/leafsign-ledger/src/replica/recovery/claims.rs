//! Claims the heads, and then the records, for a new epoch (H6).
//!
//! The heads stop every earlier history at its next commit. The records stop it at its ceilings,
//! even if it votes with heads that no record names, so the ceilings that a claim replaces bound every history.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_protocol::{Ballot, Epoch, ReplicaId, Slot, Term};

use super::head_claim::SlotHeads;
use super::record_search::{FoundRecords, RecordSearch, shows_later_stores};
use super::report::{StoresReport, classify_for_claim};
use crate::consensus::is_majority;
use crate::migration::interrupted_fill::{PreviousStoreReader, replace_earlier_record};
use crate::reservations::{
    Content, Head, HeadSearch, ObjectAddress, Objects, RecordSet, RecordState, StoreLayout,
    StoreMembership, StoreRecord, compute_store_id, resolve_url,
};

/// The configured stores, as a cold start reads and writes them.
#[derive(Clone, Debug)]
pub struct ClaimedStores {
    urls: Vec<String>,
    records: RecordSet,
    heads: BTreeMap<Slot, ObjectAddress>,
    /// By store ID, what the latest claim of its record replaces.
    replaced: BTreeMap<u64, Content>,
    /// Whether it needs the other set of a joint membership, and the previous store of each head.
    pub needs_previous_stores: bool,
}

/// What a cold start writes.
#[derive(Clone, Debug)]
pub struct Claim {
    pub vote: Ballot,
    /// Its keys are merged into each record, and its other fields replace the record's.
    pub record: StoreRecord,
    /// Only its members are claimed, and none whose record has a later one (S13).
    pub membership: StoreMembership,
    /// See [`StoresReport::inherited_record`].
    pub inherited_record: Option<StoreRecord>,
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

    /// Returns false if `voter` stands for a slot whose head is not claimed.
    pub fn has_head(&self, voter: ReplicaId) -> bool {
        voter != create_unclaimed_id(voter.slot, self.entropy)
    }
}

/// Returns the ID of a head that a claim creates. Even the leader's is new if its head has vanished
/// since the vote was chosen: that head may still exist, and one ID must never be in two stores.
fn create_id(slot: Slot, entropy: u64) -> ReplicaId {
    ReplicaId { slot, nonce: entropy.wrapping_add(slot.0.into()) }
}

/// Returns an ID that no head has.
fn create_unclaimed_id(slot: Slot, entropy: u64) -> ReplicaId {
    ReplicaId { slot, nonce: !create_id(slot, entropy).nonce }
}

impl ClaimedStores {
    pub fn new(layout: &StoreLayout) -> Self {
        let slots = layout.get_slots().iter();
        Self {
            urls: layout.record_urls.clone(),
            records: RecordSet::from_urls(&layout.record_urls),
            heads: slots.map(|slot| (slot, layout.get_head_address(slot))).collect(),
            replaced: BTreeMap::new(),
            needs_previous_stores: false,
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
        let found = self.find_records(objects, None, min_sequence).0;
        let slot_heads = self.locate_heads(objects, None, min_sequence);
        let head_records = slot_heads.iter().flat_map(|heads| self.list_head_records(heads));
        let previous_records = self.list_previous_records(objects);
        for address in found.addresses.values().chain(head_records).chain(&previous_records) {
            let object = objects.refresh_object(now, address, min_sequence, max_age);
            is_read &=
                object.find_content_since(min_sequence).is_some() || object.get_error().is_some();
        }
        for heads in slot_heads {
            is_read &= heads.read_objects(now, objects, max_age);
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
        let find_content = |address: &ObjectAddress| {
            objects.find_object(address)?.find_content_since(min_sequence)
        };
        let (found, inherited_record) = self.find_records(objects, origin, min_sequence);
        let mut report = match claim {
            Some(claim) => self.describe_claimed_records(origin, claim, find_content),
            None => StoresReport {
                inherited_record,
                ..StoresReport::new(&self.records, origin, found.membership, &found.contents)
            },
        };
        let previous_records = self.list_previous_records(objects);
        let slot_heads = self.locate_heads(objects, origin, min_sequence);
        let head_records = slot_heads.iter().flat_map(|heads| self.list_head_records(heads));
        let addresses = found.addresses.values().chain(head_records).chain(&previous_records);
        let own_records = addresses.filter_map(|address| match find_content(address)? {
            Content::Record(record)
                if Some(record.origin) == origin
                    && record.store_id == compute_store_id(&address.url) =>
            {
                Some(record)
            }
            _ => None,
        });
        let later_records = own_records.filter(|record| match &report.membership {
            Some(membership) => shows_later_stores(record, membership),
            None => record.membership.is_some(),
        });
        report.later_record = later_records.max_by_key(|record| record.get_revision()).cloned();
        // A head outside the configured stores counts only with the record beside it.
        let heads = slot_heads.iter().filter(|heads| {
            self.list_head_records(heads).all(|address| find_content(address).is_some())
        });
        // A slot is claimed only if the head with its highest mark has the claim's vote.
        let heads = heads.filter_map(|heads| match claim {
            Some(claim) => {
                heads.find_head().filter(|it| it.is_some_and(|it| it.vote == claim.vote))
            }
            None => heads.describe_head(),
        });
        StoresReport { heads: heads.collect(), ..report }
    }

    /// Returns the ballot under which `slot` leads `epoch`. If its head cannot be read or written, the
    /// leader has the ID of an unclaimed slot.
    pub fn create_vote(&self, objects: &Objects, slot: Slot, epoch: Epoch, entropy: u64) -> Ballot {
        let leader = match self.find_claimable_head(objects, slot) {
            Some(head) => head.map_or(create_id(slot, entropy), |head| head.id),
            None => create_unclaimed_id(slot, entropy),
        };
        Ballot { term: Term { epoch, number: 0 }, leader }
    }

    /// Like [`SlotHeads::find_head`], but also `None` while a store of that head fails.
    pub fn find_claimable_head(&self, objects: &Objects, slot: Slot) -> Option<Option<Head>> {
        let index = self.heads.keys().position(|other| *other == slot)?;
        let heads = self.locate_heads(objects, None, 0).swap_remove(index);
        heads.find_head().filter(|_| !is_failing(objects, &heads))
    }

    /// Gives each object that `claim` would create a placeholder, all at once, so that one more attempt
    /// suffices. Returns whether each of them exists or fails.
    pub fn reserve_objects(&self, now: Duration, objects: &mut Objects, claim: &Claim) -> bool {
        let records = self.records.list_stores().filter(|_| claim.creates_records);
        let mut is_reserved = true;
        for address in self.heads.values().chain(records.map(|(_, address)| address)) {
            objects.refresh_object(now, address, 0, Duration::MAX);
            is_reserved &= !objects.reserve_object(now, address, claim.record.origin)
                || objects.find_error(address).is_some();
        }
        is_reserved
    }

    /// `entropy` must differ for each call.
    pub fn claim_heads(
        &self,
        now: Duration,
        objects: &mut Objects,
        claim: &Claim,
        entropy: u64,
    ) -> ClaimProgress {
        let (origin, mut states) = (claim.record.origin, Vec::new());
        let is_bootstrap = origin == claim.get_epoch();
        let slot_heads = self.locate_heads(objects, Some(origin).filter(|_| !is_bootstrap), 0);
        for ((&slot, address), heads) in self.heads.iter().zip(slot_heads) {
            let new_id = create_id(slot, claim.entropy);
            let result = heads.advance_claim(now, objects, origin, claim.vote, new_id, entropy);
            if let Err(epoch) = result {
                return ClaimProgress::Overtaken(epoch);
            }
            let state = ClaimState::new(objects, address, claim);
            states.push(ClaimState { is_failing: is_failing(objects, &heads), ..state });
        }
        measure_progress(&states, claim, is_majority(count_claimed(&states), states.len()))
    }

    pub fn claim_records(
        &mut self,
        now: Duration,
        objects: &mut Objects,
        claim: &Claim,
    ) -> ClaimProgress {
        let (value, is_bootstrap) = (&claim.record, claim.record.origin == claim.get_epoch());
        let (set, mut addresses) =
            (RecordSet::new(claim.membership.clone(), &self.urls), Vec::new());
        for (store_id, address) in set.list_stores() {
            let object = objects.refresh_object(now, address, 0, Duration::MAX);
            let Some(content) = object.find_content_since(0) else {
                addresses.push(Some(address));
                continue;
            };
            let content =
                replace_earlier_record(store_id, content, claim.inherited_record.as_ref());
            let origin = Some(value.origin).filter(|_| !is_bootstrap);
            let state = classify_for_claim(&set, store_id, &content, origin);
            let stored = match (state, &content) {
                _ if is_claimed(&content, claim) => None,
                (RecordState::Valid(stored), _) | (RecordState::Empty, Content::Record(stored))
                    if stored.owner >= claim.get_epoch() =>
                {
                    return ClaimProgress::Overtaken(stored.owner);
                }
                (RecordState::Valid(stored), _)
                    if !stored.is_later_than(claim.membership.revision) =>
                {
                    Some(StoreRecord::clone(stored))
                }
                (RecordState::Empty, _) if claim.creates_records => {
                    let member = claim.membership.stores.iter().find(|it| it.store_id == store_id);
                    member.map(|member| StoreRecord {
                        nonce: member.nonce,
                        ..extract_evidence(&content, value)
                    })
                }
                _ => {
                    addresses.push(None);
                    continue;
                }
            };
            addresses.push(Some(address));
            if let Some(stored) = stored.filter(|_| object.can_write(now)) {
                let mut record = StoreRecord {
                    store_id,
                    nonce: stored.nonce,
                    mark: stored.mark,
                    term: stored.term,
                    pending_restore: stored.pending_restore.max(value.pending_restore),
                    lost_epoch: stored.lost_epoch.max(value.lost_epoch),
                    abandoned_generation: stored
                        .abandoned_generation
                        .max(value.abandoned_generation),
                    gaps: value.gaps.merge_as_claim(&stored.gaps),
                    ..value.clone()
                };
                record.lost_mark = record.lost_mark.max(stored.find_lost_mark(value.lost_epoch));
                record.keep_later_replicas(&stored);
                record.merge_keys(stored.keys.iter().cloned());
                objects.write_record(now, address, record.with_membership(&claim.membership));
                self.replaced.insert(store_id, content);
            }
        }
        let claimable = addresses.iter().flatten();
        let states = Vec::from_iter(claimable.map(|it| ClaimState::new(objects, it, claim)));
        let has_quorum = claim.membership.has_quorum(|member| {
            set.list_objects(objects).any(|(store_id, object)| {
                matches!(object.find_content_since(0), Some(Content::Record(record))
                    if (store_id, record.nonce, record.owner) == (member.store_id, member.nonce, claim.get_epoch()))
            })
        });
        let is_claimable = !(claim.needs_all_stores && claim.creates_records)
            || addresses.iter().all(Option::is_some);
        measure_progress(&states, claim, has_quorum && is_claimable)
    }

    /// Returns the ID of each slot's claimed head. An unclaimed slot gets one that no head has, so
    /// that a quorum stays a majority of all slots.
    pub fn list_voters(&self, objects: &Objects, claim: &Claim) -> Vec<ReplicaId> {
        let find_id = |(&slot, address): (&Slot, _)| match objects
            .find_object(address)
            .and_then(|object| object.get_content())
        {
            Some(Content::Head(head)) if head.vote == claim.vote => head.id,
            _ => create_unclaimed_id(slot, claim.entropy),
        };
        self.heads.iter().map(find_id).collect()
    }

    pub fn list_errors(&self, objects: &Objects) -> BTreeMap<String, String> {
        let find_error = |address: &ObjectAddress| {
            Some((address.url.to_string(), objects.find_error(address)?.to_owned()))
        };
        let records = self.find_records(objects, None, 0).0.addresses;
        let slot_heads = self.locate_heads(objects, None, 0);
        let heads = slot_heads.iter().flat_map(SlotHeads::list_addresses);
        let head_records = slot_heads.iter().flat_map(|heads| self.list_head_records(heads));
        let previous_records = self.list_previous_records(objects);
        let addresses = heads.chain(records.values()).chain(head_records).chain(&previous_records);
        addresses.filter_map(find_error).collect()
    }

    /// Searches the observations from `min_sequence` on. Also returns [`StoresReport::inherited_record`].
    fn find_records(
        &self,
        objects: &Objects,
        origin: Option<Epoch>,
        min_sequence: u64,
    ) -> (FoundRecords, Option<StoreRecord>) {
        let find_content = |address: &ObjectAddress| {
            let object = objects.find_object(address)?;
            if min_sequence == 0 {
                object.get_content()
            } else {
                object.find_content_since(min_sequence)
            }
        };
        let inherited =
            self.create_inheritance(origin, find_content).and_then(|it| it.find_record());
        let found = self.create_search(origin).find_records(|store_id, address| {
            Some(replace_earlier_record(store_id, find_content(address)?, inherited.as_ref()))
        });
        (found, inherited)
    }

    /// Describes the records that hold `claim`, as they were before it.
    fn describe_claimed_records<'a>(
        &self,
        origin: Option<Epoch>,
        claim: &Claim,
        find_content: impl Fn(&ObjectAddress) -> Option<&'a Content>,
    ) -> StoresReport {
        let find_replaced = |store_id, address: &ObjectAddress| {
            find_content(address).filter(|content| is_claimed(content, claim))?;
            self.replaced.get(&store_id).cloned()
        };
        let set = RecordSet::new(claim.membership.clone(), &self.urls);
        let contents = Vec::from_iter(
            set.list_stores().filter_map(|(id, it)| Some((id, find_replaced(id, it)?))),
        );
        // A claim that creates records has replaced their membership.
        let membership = match claim.creates_records {
            true => self.create_search(origin).find_records(find_replaced).membership,
            false => Some(claim.membership.clone()),
        };
        StoresReport::new(&self.records, origin, membership, &contents)
    }

    fn create_search(&self, origin: Option<Epoch>) -> RecordSearch<'_> {
        RecordSearch {
            configured: &self.records,
            configured_urls: &self.urls,
            origin,
            follows_changes: self.needs_previous_stores,
        }
    }

    /// Only a restore that trusts the stores inherits.
    fn create_inheritance<F>(
        &self,
        origin: Option<Epoch>,
        find_content: F,
    ) -> Option<PreviousStoreReader<'_, F>> {
        let (set, configured_urls) = (&self.records, &self.urls[..]);
        self.needs_previous_stores.then_some(PreviousStoreReader {
            set,
            configured_urls,
            origin,
            find_content,
        })
    }

    fn list_previous_records(&self, objects: &Objects) -> Vec<ObjectAddress> {
        let find_content = |address: &ObjectAddress| objects.find_object(address)?.get_content();
        let inheritance = self.create_inheritance(None, find_content);
        inheritance.map(|it| it.list_previous_addresses()).unwrap_or_default()
    }

    /// Returns the records outside the configured stores that a restore must read to rely on `heads`.
    fn list_head_records<'a>(
        &'a self,
        heads: &'a SlotHeads<'_>,
    ) -> impl Iterator<Item = &'a ObjectAddress> {
        heads.record_addresses.iter().filter(|address| {
            self.needs_previous_stores && self.urls.iter().all(|url| **url != *address.url)
        })
    }

    /// Searches each slot's head from where the latest record has it.
    fn locate_heads(
        &self,
        objects: &Objects,
        origin: Option<Epoch>,
        min_sequence: u64,
    ) -> Vec<SlotHeads<'_>> {
        let FoundRecords { membership, contents, .. } = self.find_records(objects, origin, 0).0;
        let records = StoresReport::new(&self.records, origin, membership, &contents).records;
        let list_starts = |head_urls: &[String]| {
            let create_address = |(slot, configured): (&Slot, &ObjectAddress)| {
                let url = head_urls.get(usize::from(slot.0)).filter(|url| !url.is_empty())?;
                Some((
                    *slot,
                    ObjectAddress {
                        name: configured.name,
                        url: resolve_url(url, &self.urls).into(),
                    },
                ))
            };
            BTreeMap::from_iter(self.heads.iter().filter_map(create_address))
        };
        // A move ends with every head in the set, so the record with fewer outside it is the later.
        let count_inside = |starts: &BTreeMap<Slot, ObjectAddress>| {
            starts.values().filter(|start| self.urls.iter().any(|url| **url == *start.url)).count()
        };
        let starts = records
            .iter()
            .map(|record| ((record.owner, record.get_revision()), list_starts(&record.head_urls)));
        let latest = starts.max_by_key(|(rank, starts)| (*rank, count_inside(starts)));
        let starts = latest.map(|(_, starts)| starts).unwrap_or_default();
        let search = HeadSearch { origin, min_sequence, configured_urls: &self.urls };
        let locate_head = |(slot, configured): (&Slot, _)| {
            let start = starts.get(slot).unwrap_or(configured);
            SlotHeads::new(objects, search, start, configured, self.needs_previous_stores)
        };
        self.heads.iter().map(locate_head).collect()
    }
}

#[derive(Clone, Copy, Debug)]
struct ClaimState {
    is_claimed: bool,
    is_failing: bool,
}

impl ClaimState {
    fn new(objects: &Objects, address: &ObjectAddress, claim: &Claim) -> Self {
        let content = objects.find_object(address).and_then(|object| object.find_content_since(0));
        Self {
            is_claimed: content.is_some_and(|content| is_claimed(content, claim)),
            is_failing: objects.find_error(address).is_some(),
        }
    }
}

/// Returns what the claim `value` keeps of an earlier set's record. Another recovery with the same
/// generation can have started, and have raised ceilings, since this one read the stores.
fn extract_evidence(content: &Content, value: &StoreRecord) -> StoreRecord {
    let stored = match content {
        Content::Record(stored) if stored.origin == value.origin => stored,
        _ => return StoreRecord::default(),
    };
    let (mut keys, generation) = (stored.keys.clone(), value.owner.get_generation());
    for key in keys.iter_mut() {
        key.sectors.take_if(|recorded| recorded.epoch.get_generation() < generation);
    }
    StoreRecord {
        keys,
        lost_mark: stored.find_lost_mark(value.lost_epoch),
        abandoned_generation: stored.abandoned_generation,
        ..StoreRecord::default()
    }
}

fn is_claimed(content: &Content, claim: &Claim) -> bool {
    match content {
        Content::Head(head) => head.vote == claim.vote,
        Content::Record(record) => record.owner == claim.get_epoch(),
        Content::Missing | Content::Redirect(_) | Content::Foreign(_) => false,
    }
}

fn is_failing(objects: &Objects, heads: &SlotHeads<'_>) -> bool {
    heads.list_addresses().any(|address| objects.find_error(address).is_some())
}

fn count_claimed(states: &[ClaimState]) -> usize {
    states.iter().filter(|state| state.is_claimed).count()
}

/// A claim is done once it holds a quorum, and every other object fails.
fn measure_progress(states: &[ClaimState], claim: &Claim, has_quorum: bool) -> ClaimProgress {
    let is_settled =
        |state: &ClaimState| state.is_claimed || (state.is_failing && !claim.needs_all_stores);
    let is_done = states.iter().all(is_settled) && has_quorum;
    if is_done { ClaimProgress::Done } else { ClaimProgress::Pending }
}
