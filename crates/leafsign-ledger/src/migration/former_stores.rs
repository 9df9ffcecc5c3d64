//! Fences the stores that an earlier release has left without retiring them.
//!
//! They belong to generation 0 too, so a restore on them would reuse leaves. Each record that answers
//! becomes a stub record, which refuses a restore, and the others are tried again without a time limit.
//! A history commits without reading the records, so the heads of earlier epochs are claimed too.
//! A listed store that is in use needs only that claim. Every write keeps the object's format.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leafsign_protocol::{Ballot, Epoch};

use crate::reservations::{
    Content, Head, ObjectAddress, ObjectName, Objects, StorePlacement, compute_store_id,
    compute_store_ids, resolve_url,
};
use crate::timing::STORE_TIMEOUT;

#[derive(Clone, Debug, Default)]
pub struct FormerStores {
    /// By URL: when the next attempt is due, and the lowest sequence of its observations.
    attempts: BTreeMap<String, (Duration, u64)>,
    /// The stores that this leader has fenced, or that the operator has declared destroyed.
    finished_ids: BTreeSet<u64>,
}

/// What the leader has applied.
#[derive(Clone, Copy, Debug)]
pub struct FenceContext<'a> {
    pub placement: &'a StorePlacement,
    pub origin: Epoch,
    /// The leader's, of which an entry is committed.
    pub ballot: Ballot,
    /// See [`StoreRecord::lost_epoch`](crate::reservations::Record::lost_epoch).
    pub lost_epoch: Option<Epoch>,
    /// The former stores in the log.
    pub logged_urls: &'a [String],
    pub configured_urls: &'a [String],
}

impl FormerStores {
    /// Starts the reads and writes that are due, and returns what the log must list from now on.
    pub fn advance_fences(
        &mut self,
        now: Duration,
        objects: &mut Objects,
        context: FenceContext<'_>,
    ) -> Vec<String> {
        let mut urls = context.logged_urls.to_vec();
        for url in context.logged_urls.iter().map(|url| resolve_url(url, context.configured_urls)) {
            // The stub record replaces the only object that may name those stores.
            let unlogged_urls = self.list_unlogged_urls(objects, url, context);
            if unlogged_urls.is_empty() && self.fence_store(now, objects, url, context) {
                self.finish_store(url);
            }
            urls.extend(unlogged_urls);
        }
        let mut seen_urls = BTreeSet::new();
        urls.retain(|url| {
            !self.finished_ids.contains(&compute_store_id(url)) && seen_urls.insert(url.clone())
        });
        urls
    }

    /// Stops trying the store at `url`.
    pub fn finish_store(&mut self, url: &str) {
        self.finished_ids.insert(compute_store_id(url));
    }

    /// Returns the stores that only the unfenced record at `url` names.
    fn list_unlogged_urls(
        &self,
        objects: &Objects,
        url: &str,
        FenceContext { placement, origin, logged_urls, .. }: FenceContext<'_>,
    ) -> Vec<String> {
        let address = ObjectAddress { name: ObjectName::Record, url: url.into() };
        let stored = match objects.find_object(&address).and_then(|object| object.get_content()) {
            Some(Content::Record(stored)) if stored.origin == origin => stored,
            _ => return Vec::new(),
        };
        let used_urls = [&placement.layout, placement.get_final_layout()].map(|it| &it.record_urls);
        let known_ids = compute_store_ids(&[logged_urls, used_urls[0], used_urls[1]].concat());
        let is_unlogged = |url: &&String| {
            let store_id = compute_store_id(url);
            !known_ids.contains(&store_id) && !self.finished_ids.contains(&store_id)
        };
        let is_fenced = stored.is_stub();
        stored.list_urls().filter(is_unlogged).filter(|_| !is_fenced).cloned().collect()
    }

    /// Starts the read or the write that is due, and returns whether the store at `url` is fenced.
    fn fence_store(
        &mut self,
        now: Duration,
        objects: &mut Objects,
        url: &str,
        context: FenceContext<'_>,
    ) -> bool {
        let next_sequence = objects.get_next_sequence();
        let attempt = self.attempts.entry(url.to_owned()).or_insert((now, next_sequence));
        let (due_at, min_sequence) = *attempt;
        if now < due_at {
            return false;
        }
        let layout = &context.placement.layout;
        let mut step = AttemptStep { now, objects, min_sequence, context };
        let address = ObjectAddress { name: ObjectName::Record, url: url.into() };
        let record_result =
            if layout.has_record_store(url) { Ok(()) } else { step.replace_record(&address) };
        let mut error = record_result.err();
        for slot in 0..layout.head_urls.len() as u8 {
            let address = ObjectAddress { name: ObjectName::Head(slot), ..address.clone() };
            error = error.max(match record_result {
                // All reads start at once, so that an unreachable store costs one timeout.
                Err(FenceStatus::Pending) => step.read_object(&address).err(),
                _ => step.claim_earlier_head(&address).err(),
            });
        }
        if error == Some(FenceStatus::Failed) {
            *attempt = (now + STORE_TIMEOUT, next_sequence);
        }
        error.is_none()
    }
}

/// The maximum over a store's objects is the attempt's state, so a failed object stops no other.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum FenceStatus {
    Failed,
    Pending,
}

/// Each method starts the read or the write that is due for one object.
struct AttemptStep<'a> {
    now: Duration,
    objects: &'a mut Objects,
    min_sequence: u64,
    context: FenceContext<'a>,
}

impl AttemptStep<'_> {
    fn read_object(&mut self, address: &ObjectAddress) -> Result<Content, FenceStatus> {
        let min_sequence = self.min_sequence;
        if self.objects.find_object(address).is_some_and(|it| it.has_failed_since(min_sequence)) {
            return Err(FenceStatus::Failed);
        }
        let object = self.objects.refresh_object(self.now, address, min_sequence, Duration::MAX);
        object.find_content_since(min_sequence).cloned().ok_or(FenceStatus::Pending)
    }

    /// Succeeds once the record at `address` refuses a restore.
    fn replace_record(&mut self, address: &ObjectAddress) -> Result<(), FenceStatus> {
        let FenceContext { placement, origin, ballot, lost_epoch, .. } = self.context;
        let (set_number, owner) = (placement.set_number, ballot.term.epoch);
        let stored = match self.read_object(address)? {
            Content::Record(stored)
                if stored.origin == origin
                    && stored.owner <= owner
                    && stored.store_id == compute_store_id(&address.url) =>
            {
                stored
            }
            // A missing record can return, with its disk or by a delayed write.
            _ => return Err(FenceStatus::Failed),
        };
        // A skip by time replaces every earlier history, whatever its set number.
        let is_superseded = !stored.is_stub() && Some(stored.owner) < lost_epoch;
        // No earlier release reads a membership, and an unfinished change may need this record.
        if stored.membership.is_some() || (stored.set_number >= set_number && !is_superseded) {
            return Ok(());
        }
        let mut record = placement.create_stub(&stored, owner);
        record.set_number = set_number.max(stored.set_number + 1);
        self.objects.write_record(self.now, address, record);
        Err(FenceStatus::Pending)
    }

    /// Succeeds once no earlier epoch can use the head at `address`, or one that was released to it.
    fn claim_earlier_head(&mut self, address: &ObjectAddress) -> Result<(), FenceStatus> {
        let FenceContext { placement, origin, ballot, .. } = self.context;
        let head = match self.read_object(address)? {
            Content::Head(head) => Some(head),
            // A snapshot may have read the release, so only the intent's replacement stops it.
            Content::Redirect(intent) if intent.origin == origin && intent.head.is_none() => {
                let url = resolve_url(&intent.url, &placement.layout.record_urls).into();
                match self.read_object(&ObjectAddress { name: address.name, url })? {
                    Content::Redirect(release) => release.find_released_head(&intent),
                    _ => None,
                }
            }
            _ => None,
        };
        let is_earlier = |it: &Head| it.origin == origin && it.vote.term.epoch < ballot.term.epoch;
        let Some(head) = head.filter(is_earlier) else {
            return Ok(());
        };
        let (store_id, counter) = (compute_store_id(&address.url), head.counter + 1);
        // A transfer changes no vote (H8), so the claim is the next write.
        let vote = if head.store_id == store_id { ballot } else { head.vote };
        self.objects.write_head(self.now, address, Head { store_id, vote, counter, ..head });
        Err(FenceStatus::Pending)
    }
}
