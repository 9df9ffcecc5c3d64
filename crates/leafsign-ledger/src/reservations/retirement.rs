//! Retires the record of every store outside the current set that the log or another record names (S9).
//!
//! Nothing can wait for those stores. So each record that answers becomes a placeholder of a later
//! generation, which alone refuses a restore, and the others are tried again without a time limit.
//! A history commits without reading the records, so the heads of earlier epochs are claimed too.
//! A listed store of the current set needs only that claim, since its heads may be at unused addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leafsign_protocol::{Ballot, Epoch};
use leafsign_store::ObjectName;

use super::head::Head;
use super::objects::{Content, Object, ObjectAddress, Objects};
use super::placement::StorePlacement;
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
        let RetirementContext { placement, origin, ballot, lost_epoch, logged_urls } = context;
        let (generation, owner) = (placement.generation, ballot.term.epoch);
        let min_sequence = objects.get_next_sequence();
        let new_attempt = Attempt { due_at: now, min_sequence, is_first: true };
        let attempt = self.attempts.entry(url.to_owned()).or_insert(new_attempt);
        if now < attempt.due_at {
            return false;
        }
        let address = ObjectAddress { name: ObjectName::Record, url: url.into() };
        let head_addresses = (0..placement.layout.head_urls.len() as u8)
            .map(|slot| ObjectAddress { name: ObjectName::Head(slot), ..address.clone() });
        let has_failed = head_addresses.clone().chain([address.clone()]).any(|address| {
            objects
                .find_object(&address)
                .is_some_and(|it| it.has_failed_since(attempt.min_sequence))
        });
        if !has_failed {
            let claim_heads = |objects: &mut Objects| {
                let mut are_claimed = true;
                for address in head_addresses {
                    are_claimed &=
                        claim_earlier_head(now, objects, &address, attempt.min_sequence, context);
                }
                are_claimed
            };
            if placement.layout.has_record_store(url) {
                return claim_heads(objects);
            }
            let store_id = compute_store_id(url);
            let object = objects.refresh_object(now, &address, attempt.min_sequence, Duration::MAX);
            match object.find_content_since(attempt.min_sequence) {
                None => return false,
                Some(Content::Record(stored))
                    if stored.origin == origin
                        && stored.owner <= owner
                        && stored.store_id == store_id =>
                {
                    // A skip by time replaces every earlier history, whatever its generation.
                    let is_superseded =
                        !stored.store_ids.is_empty() && Some(stored.owner) < lost_epoch;
                    if stored.generation >= generation && !is_superseded {
                        let is_retired = claim_heads(objects);
                        self.retired_ids.extend(is_retired.then_some(store_id));
                        return is_retired;
                    }
                    let mut record = placement.create_placeholder(stored, owner);
                    record.generation = generation.max(stored.generation + 1);
                    record.lost_epoch = record.lost_epoch.max(lost_epoch);
                    record.known_urls = logged_urls.to_vec();
                    record.merge_urls(stored, &BTreeSet::new());
                    objects.write_record(now, &address, record);
                    return false;
                }
                // A missing record can return, with its disk or by a delayed write.
                Some(_) => {}
            }
        }
        *attempt = Attempt { due_at: now + STORE_TIMEOUT, is_first: false, ..new_attempt };
        false
    }

    /// Returns whether an attempt on `url` has ended without a retired record.
    pub fn has_failed(&self, url: &str) -> bool {
        self.attempts.get(url).is_some_and(|attempt| !attempt.is_first)
    }
}

/// Starts the read or the write that is due, and returns whether no earlier epoch can use the head at `address`.
fn claim_earlier_head(
    now: Duration,
    objects: &mut Objects,
    address: &ObjectAddress,
    min_sequence: u64,
    RetirementContext { origin, ballot, .. }: RetirementContext<'_>,
) -> bool {
    let object = objects.refresh_object(now, address, min_sequence, Duration::MAX);
    match object.find_content_since(min_sequence) {
        Some(&Content::Head(head))
            if !leafsign_protocol::is_mutant!(KeepsRetiredHeads)
                && head.origin == origin
                && head.vote.term.epoch < ballot.term.epoch =>
        {
            objects.write_head(
                now,
                address,
                Head { vote: ballot, counter: head.counter + 1, ..head },
            );
            false
        }
        content => content.is_some(),
    }
}
