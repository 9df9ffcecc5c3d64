//! Retires the record of every store outside the current set that the log or another record names (S9).
//!
//! Nothing can wait for those stores. So each record that answers becomes a placeholder of a later
//! generation, which alone refuses a restore, and the others are tried again without a time limit.
//! A history commits without reading the records, so the heads of earlier epochs are claimed too.
//! A listed store of the current set needs only that claim, since its heads may be at unused addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leafsign_protocol::{Ballot, Epoch, is_mutant};
use leafsign_store::ObjectName;

use super::head::Head;
use super::objects::{Content, Object, ObjectAddress, Objects};
use super::placement::{StorePlacement, resolve_url};
use super::store_id::compute_store_id;
use crate::timing::STORE_TIMEOUT;

#[derive(Clone, Debug, Default)]
pub struct Retirement {
    /// Of the placement for which `attempts` were made.
    generation: u64,
    /// By URL.
    attempts: BTreeMap<String, Attempt>,
    /// The stores that those attempts have retired.
    retired_ids: BTreeSet<u64>,
    /// Whether each known store was retired or had failed, at some time in this generation.
    pub has_settled: bool,
}

#[derive(Clone, Copy, Debug)]
struct Attempt {
    due_at: Duration,
    min_sequence: u64,
    is_first: bool,
}

/// What the leader has applied.
#[derive(Clone, Copy, Debug)]
pub struct RetirementContext<'a> {
    pub placement: &'a StorePlacement,
    pub origin: Epoch,
    /// The leader's, of which an entry is committed.
    pub ballot: Ballot,
    /// See [`Record::lost_epoch`](super::Record::lost_epoch).
    pub lost_epoch: Option<Epoch>,
    /// The unretired stores.
    pub logged_urls: &'a [String],
}

impl Retirement {
    /// Starts over if `generation` differs from that of the earlier attempts.
    pub fn select_generation(&mut self, generation: u64) {
        if self.generation != generation {
            *self = Self { generation, ..Self::default() };
        }
    }

    pub fn get_retired_ids(&self) -> &BTreeSet<u64> {
        &self.retired_ids
    }

    /// Returns the URLs in the record in `object` that `logged_urls` lacks, unless their stores are in use or retired.
    pub fn list_unlogged_urls(
        &self,
        object: Option<&Object>,
        RetirementContext { placement, origin, logged_urls, .. }: RetirementContext<'_>,
    ) -> Vec<String> {
        let stored = match object.and_then(Object::get_content) {
            Some(Content::Record(stored)) if stored.origin == origin => stored,
            _ => return Vec::new(),
        };
        let destination = placement.pending_move.iter().flat_map(|it| &it.destination.record_urls);
        let used_urls = placement.layout.record_urls.iter().chain(destination);
        let known_urls = logged_urls.iter().chain(used_urls.clone());
        let is_unknown = |url: &&String| {
            let store_id = compute_store_id(url);
            !self.retired_ids.contains(&store_id)
                && used_urls.clone().all(|used| compute_store_id(used) != store_id)
        };
        // Every step of a leader calls this, so equal URLs are not hashed.
        let urls = stored.list_urls().filter(|url| known_urls.clone().all(|known| known != *url));
        urls.filter(is_unknown).cloned().collect()
    }

    /// Starts the read or the write that is due, and returns whether the store at `url` is retired.
    pub fn retire_record(
        &mut self,
        now: Duration,
        objects: &mut Objects,
        url: &str,
        context: RetirementContext<'_>,
    ) -> bool {
        let min_sequence = objects.get_next_sequence();
        let new_attempt = Attempt { due_at: now, min_sequence, is_first: true };
        let attempt = self.attempts.entry(url.to_owned()).or_insert(new_attempt);
        if now < attempt.due_at {
            return false;
        }
        let layout = &context.placement.layout;
        let is_in_use = layout.has_record_store(url);
        let mut step = AttemptStep { now, objects, min_sequence: attempt.min_sequence, context };
        let address = ObjectAddress { name: ObjectName::Record, url: url.into() };
        let record_result = if is_in_use { Ok(()) } else { step.replace_record(&address) };
        let mut error = record_result.err();
        for slot in 0..layout.head_urls.len() as u8 {
            let address = ObjectAddress { name: ObjectName::Head(slot), ..address.clone() };
            error = error.max(match record_result {
                // All reads start at once, so that an unreachable store costs one timeout.
                Err(Incomplete::Pending) => step.read_object(&address).err(),
                _ => step.claim_earlier_head(&address).err(),
            });
        }
        match error {
            None => self.retired_ids.extend((!is_in_use).then(|| compute_store_id(url))),
            Some(Incomplete::Pending) => {}
            Some(Incomplete::Failed) => {
                *attempt = Attempt { due_at: now + STORE_TIMEOUT, is_first: false, ..new_attempt };
            }
        }
        error.is_none()
    }

    /// Returns whether an attempt on `url` has ended without a retired record.
    pub fn has_failed(&self, url: &str) -> bool {
        self.attempts.get(url).is_some_and(|attempt| !attempt.is_first)
    }
}

/// The maximum over a store's objects is the attempt's state, so a failed object stops no other.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Incomplete {
    Failed,
    Pending,
}

/// Each method starts the read or the write that is due for one object.
struct AttemptStep<'a> {
    now: Duration,
    objects: &'a mut Objects,
    min_sequence: u64,
    context: RetirementContext<'a>,
}

impl AttemptStep<'_> {
    fn read_object(&mut self, address: &ObjectAddress) -> Result<Content, Incomplete> {
        let min_sequence = self.min_sequence;
        if self.objects.find_object(address).is_some_and(|it| it.has_failed_since(min_sequence)) {
            return Err(Incomplete::Failed);
        }
        let object = self.objects.refresh_object(self.now, address, min_sequence, Duration::MAX);
        object.find_content_since(min_sequence).cloned().ok_or(Incomplete::Pending)
    }

    /// Succeeds once the record at `address` refuses a restore.
    fn replace_record(&mut self, address: &ObjectAddress) -> Result<(), Incomplete> {
        let RetirementContext { placement, origin, ballot, lost_epoch, logged_urls } = self.context;
        let (generation, owner) = (placement.generation, ballot.term.epoch);
        let stored = match self.read_object(address)? {
            Content::Record(stored)
                if stored.origin == origin
                    && stored.owner <= owner
                    && stored.store_id == compute_store_id(&address.url) =>
            {
                stored
            }
            // A missing record can return, with its disk or by a delayed write.
            _ => return Err(Incomplete::Failed),
        };
        // A skip by time replaces every earlier history, whatever its generation.
        let is_superseded = !stored.store_ids.is_empty() && Some(stored.owner) < lost_epoch;
        if stored.generation >= generation && !is_superseded {
            return Ok(());
        }
        let mut record = placement.create_placeholder(&stored, owner);
        record.generation = generation.max(stored.generation + 1);
        record.committed_time_skip = record.committed_time_skip.max(lost_epoch);
        record.known_urls = logged_urls.to_vec();
        record.merge_urls(&stored, &BTreeSet::new());
        self.objects.write_record(self.now, address, record);
        Err(Incomplete::Pending)
    }

    /// Succeeds once no earlier epoch can use the head at `address`, or one that was released to it.
    fn claim_earlier_head(&mut self, address: &ObjectAddress) -> Result<(), Incomplete> {
        let RetirementContext { placement, origin, ballot, .. } = self.context;
        let head = match self.read_object(address)? {
            Content::Head(head) => Some(head),
            // A snapshot may have read the release, so only the reservation's replacement stops it.
            Content::Redirect(reservation)
                if reservation.origin == origin && reservation.head.is_none() =>
            {
                let url = resolve_url(&reservation.url, &placement.layout.record_urls).into();
                match self.read_object(&ObjectAddress { name: address.name, url })? {
                    Content::Redirect(release) => release.find_released_head(&reservation),
                    _ => None,
                }
            }
            _ => None,
        };
        let is_earlier = |it: &Head| it.origin == origin && it.vote.term.epoch < ballot.term.epoch;
        let Some(head) = head.filter(|it| is_earlier(it) && !is_mutant!(KeepsRetiredHeads)) else {
            return Ok(());
        };
        let (store_id, counter) = (compute_store_id(&address.url), head.counter + 1);
        // A transfer changes no vote (H8), so the claim is the next write.
        let vote = if head.store_id == store_id { ballot } else { head.vote };
        self.objects.write_head(self.now, address, Head { store_id, vote, counter, ..head });
        Err(Incomplete::Pending)
    }
}
