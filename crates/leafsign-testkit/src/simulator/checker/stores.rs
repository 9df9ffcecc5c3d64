//! Checks each write to a store, and that the stores hold what a commit or a signature relies on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use leafsign_ledger::STORE_TIMEOUT;
use leafsign_ledger::consensus::is_majority;
use leafsign_ledger::reservations::{
    CeilingId, Content, Head, HeadRedirect, MembershipRevision, ObjectName, StoreRecord,
};
use leafsign_protocol::{Mark, ReplicaId, Slot, SlotSet, Term};

use super::Checker;
use crate::simulator::report::{Property, Violation, ensure};
use crate::simulator::store::{Store, parse_store_index};

/// By store index.
type Records = BTreeMap<usize, Arc<StoreRecord>>;

/// A store's ID and its nonce.
type Member = (u64, u64);
type Members = BTreeSet<Member>;

/// What the stores hold, by store index.
#[derive(Default)]
pub struct StoreContents {
    records: Records,
    /// By generation and member, the highest ceilings that it has had, even if its store was emptied since.
    written_records: BTreeMap<(u8, Member), StoreRecord>,
    /// By generation, revision and sets, the members that have held each membership.
    holders: BTreeMap<(u8, MembershipRevision, Vec<Members>), Members>,
    heads: BTreeMap<(usize, Slot), Head>,
    /// The last value of each ID, also while it is in transfer or lost.
    latest_heads: BTreeMap<ReplicaId, Head>,
    /// When a slot last lost its head or got a new ID, until it serves with the one that it has now.
    lost_heads: BTreeMap<Slot, u64>,
    /// When a slot's head last took a proxy write, which begins an incarnation (H9), until it serves again.
    proxied_heads: BTreeMap<Slot, u64>,
    /// The slots whose head is released and not accepted yet, with the two stores that it needs.
    released_slots: BTreeMap<Slot, [usize; 2]>,
    /// Until when the requests of a slot to a store may fail.
    failure_ends_ms: BTreeMap<(usize, Slot), u64>,
    /// The IDs of which a rollback may have revived a head, a release or an intent.
    rolled_back_ids: BTreeSet<ReplicaId>,
    /// The terms for which a head has held a vote.
    terms: BTreeSet<Term>,
    /// The stores that have held the heads of a majority at one time.
    majority_store_indexes: BTreeSet<usize>,
    /// Each that a commit has had.
    voter_sets: Vec<SlotSet>,
    /// By slot, every mark that a head of it has held.
    marks: Vec<Vec<Mark>>,
}

impl StoreContents {
    pub fn new(replica_count: u8) -> Self {
        Self { marks: vec![Vec::new(); replica_count.into()], ..Self::default() }
    }

    /// Call it after a fault has replaced the objects of `store`.
    pub fn reload_store(&mut self, now_ms: u64, store_index: usize, store: &Store) {
        self.records.remove(&store_index);
        self.records.extend(store.read_record().map(|record| (store_index, record)));
        for slot in (0..self.marks.len() as u8).map(Slot) {
            let earlier = match store.read_object(ObjectName::Head(slot.0)) {
                Content::Head(head) => self.heads.insert((store_index, slot), head),
                _ => self.heads.remove(&(store_index, slot)),
            };
            if earlier.is_some() || self.released_slots.contains_key(&slot) {
                self.lost_heads.insert(slot, now_ms);
            }
        }
    }

    /// Call it after `store` was rolled back.
    pub fn record_rollback(&mut self, store: &Store) {
        let has_object = |id: &&ReplicaId| store.objects.contains_key(&ObjectName::Head(id.slot.0));
        self.rolled_back_ids.extend(self.latest_heads.keys().filter(has_object));
    }

    /// Call it when a fault can lose or delay the requests of `slot` to a store until `end_ms`.
    pub fn record_failure(&mut self, store_index: usize, slot: Slot, end_ms: u64) {
        let latest_ms = self.failure_ends_ms.entry((store_index, slot)).or_default();
        *latest_ms = (end_ms + STORE_TIMEOUT.as_millis() as u64).max(*latest_ms);
    }

    /// Returns, by slot, the mark that was last written to a head of it.
    pub fn list_last_marks(&self) -> impl Iterator<Item = Option<Mark>> {
        self.marks.iter().map(|marks| marks.last().copied())
    }

    /// A former set of voters counts too, since an old disk campaigns among it.
    fn record_head_majorities(&mut self) {
        for (store_index, _) in self.heads.keys() {
            let slots = self.heads.keys().filter(|it| it.0 == *store_index).map(|it| it.1);
            if self.voter_sets.iter().any(|voters| voters.has_majority(slots.clone())) {
                self.majority_store_indexes.insert(*store_index);
            }
        }
    }

    pub fn has_held_most_heads(&self, store_index: usize) -> bool {
        self.majority_store_indexes.contains(&store_index)
    }

    /// Returns whether the head of `slot` was lost or replaced, and no other has been promoted since.
    pub fn has_lost_head(&self, slot: Slot) -> bool {
        self.lost_heads.contains_key(&slot)
    }

    /// Call it before [`Checker::check_store_write`], if another slot's replica has written `head`.
    /// A claim by a cold start changes the epoch, and does not count.
    pub fn record_proxy_write(&mut self, now_ms: u64, store_index: usize, head: &Head) {
        let earlier = self.heads.get(&(store_index, head.id.slot));
        if earlier.is_some_and(|it| it.vote.term.epoch == head.vote.term.epoch)
            && !head.is_claimed()
        {
            self.proxied_heads.insert(head.id.slot, now_ms);
        }
    }

    pub fn has_proxied_head(&self) -> bool {
        !self.proxied_heads.is_empty()
    }

    /// Call it when the replica `id` is ready, and has applied an entry that was logged at `logged_at_ms`.
    pub fn record_promotion(&mut self, id: ReplicaId, logged_at_ms: u64) {
        self.proxied_heads.retain(|slot, time_ms| *slot != id.slot || *time_ms >= logged_at_ms);
        let is_later = self.lost_heads.get(&id.slot).is_some_and(|lost_ms| *lost_ms < logged_at_ms);
        if is_later && self.heads.values().any(|head| head.id == id) {
            self.lost_heads.remove(&id.slot);
        }
    }

    /// Returns whether a quorum of the latest accepted membership of `generation` has had a ceiling
    /// above `leaf` (S1). With `accepts_any_set`, that of an earlier one will do.
    pub(super) fn is_reserved(
        &self,
        public_key: &[u8],
        leaf: u64,
        generation: u8,
        accepts_any_set: bool,
    ) -> bool {
        let id = CeilingId::from_public_key(public_key);
        let has_quorum = |sets: &[Members], is_counted: &dyn Fn(&&Member) -> bool| {
            sets.iter().all(|set| is_majority(set.iter().filter(is_counted).count(), set.len()))
        };
        let accepted =
            self.holders.iter().rev().filter(|((other_generation, _, sets), holders)| {
                *other_generation == generation
                    && has_quorum(sets, &|member| holders.contains(member))
            });
        let has_ceiling = |member: &&Member| {
            self.written_records
                .get(&(generation, **member))
                .is_some_and(|it| it.find_ceiling(id) > Some(leaf))
        };
        accepted
            .take(if accepts_any_set { usize::MAX } else { 1 })
            .any(|((_, _, sets), _)| has_quorum(sets, &has_ceiling))
    }
}

impl Checker {
    pub fn check_store_write(
        &mut self,
        now_ms: u64,
        store_index: usize,
        name: ObjectName,
        content: Content,
    ) -> Result<(), Violation> {
        match content {
            Content::Record(record) => self.check_record(store_index, record),
            Content::Head(head) => self.check_head(now_ms, store_index, head),
            Content::Redirect(redirect) => self.check_redirect(store_index, &redirect),
            Content::Missing => {
                self.count_event("placeholders");
                let has_object = match name {
                    ObjectName::Record => self.stores.records.contains_key(&store_index),
                    ObjectName::Head(slot) => {
                        self.stores.heads.contains_key(&(store_index, Slot(slot)))
                    }
                };
                ensure(!has_object, Property::Reservation, || {
                    format!("a placeholder replaced `{name}` in store {store_index}")
                })
            }
            content => panic!("a replica wrote {content:?}"),
        }
    }

    /// Call it for each new commit.
    pub(super) fn record_voters(&mut self, mark: Mark) {
        let voter_slots = self.history.get_entry(mark).outline.voter_slots;
        if let Some(earlier) =
            self.stores.voter_sets.last().filter(|it| it.len() != voter_slots.len())
        {
            self.count_event(if earlier.len() < voter_slots.len() {
                "voter_additions"
            } else {
                "voter_removals"
            });
        }
        if self.stores.voter_sets.last() != Some(&voter_slots) {
            self.stores.voter_sets.push(voter_slots);
            self.stores.record_head_majorities();
        }
    }

    /// Checks that the heads of a majority have held `mark`, or an entry after it (H1).
    pub(super) fn check_commit_is_stored(&self, mark: Mark) -> Result<(), Violation> {
        let has_held = |slot: &Slot| {
            let marks = &self.stores.marks[usize::from(slot.0)];
            marks.iter().rev().any(|held| self.history.is_ancestor(mark, *held))
        };
        self.history.list_deciding_sets(mark).try_for_each(|voter_slots| {
            let count = voter_slots.iter().filter(has_held).count();
            ensure(is_majority(count, voter_slots.len()), Property::Consensus, || {
                format!(
                    "{} is committed, but only {count} heads of {voter_slots} have held it",
                    mark.position
                )
            })
        })
    }

    /// Checks that a head never goes back (H3).
    fn check_head(&mut self, now_ms: u64, store_index: usize, head: Head) -> Result<(), Violation> {
        self.count_event("head_writes");
        tracing::debug!(id = %head.id, vote = %head.vote.term, mark = ?head.mark.map(|mark| mark.position.index));
        self.stores.marks[usize::from(head.id.slot.0)].extend(head.mark);
        let latest = self.stores.latest_heads.insert(head.id, head);
        let earlier = self.stores.heads.insert((store_index, head.id.slot), head);
        if earlier.is_none() {
            self.stores.record_head_majorities();
        }
        if self.stores.terms.insert(head.vote.term) {
            self.count_event("terms");
        }
        let slot = head.id.slot;
        let transfer_indexes = self.stores.released_slots.remove(&slot).into_iter().flatten();
        let other_heads = self.stores.heads.keys().filter(|it| it.0 != store_index && it.1 == slot);
        let has_failed_store = transfer_indexes
            .chain(other_heads.map(|(index, _)| *index))
            .any(|index| self.stores.failure_ends_ms.get(&(index, slot)) > Some(&now_ms));
        // During a move, a replica gives up a head whose store has failed for a while.
        if latest.is_none() && !head.is_claimed() && has_failed_store {
            self.count_event("exemption.HeadInFailedStore");
            self.stores.lost_heads.insert(head.id.slot, now_ms);
        }
        if let Some(latest) = latest.filter(|latest| latest.store_id != head.store_id) {
            return self.check_transfer(latest, head);
        }
        let Some(earlier) = earlier else {
            self.count_event("created_heads");
            return self.check_transfer(latest.filter(|_| head.counter > 0).unwrap_or(head), head);
        };
        let is_mark_valid = head.mark == earlier.mark
            || head.mark.is_some_and(|mark| {
                let is_passed = |earlier: Mark| {
                    earlier.position.ballot() < head.vote || self.history.is_ancestor(earlier, mark)
                };
                // An entry before a committed one is an ancestor, or is dead.
                let is_dead = |earlier: Mark| {
                    let rivals = self.history.list_marks_at(earlier.position.index);
                    rivals.into_iter().any(|rival| {
                        self.history.get_entry(rival).committed_at_ms.is_some()
                            && self.history.is_ancestor(rival, mark)
                    })
                };
                mark.position.ballot() == head.vote
                    && earlier.mark.is_none_or(|earlier| is_passed(earlier) || is_dead(earlier))
            });
        let is_valid = is_mark_valid && (head.id != earlier.id || head.vote >= earlier.vote);
        ensure(is_valid, Property::Reservation, || {
            format!("a head went from {earlier:?} to {head:?}")
        })
    }

    /// Checks that an ID which enters a store is in no other one, and has its last value (H8).
    fn check_transfer(&mut self, latest: Head, head: Head) -> Result<(), Violation> {
        if latest != head {
            self.count_event("transferred_heads");
        }
        let store_count = self.stores.heads.values().filter(|other| other.id == head.id).count();
        let is_valid = store_count == 1 && (head.vote, head.mark) == (latest.vote, latest.mark);
        ensure(
            is_valid || self.stores.rolled_back_ids.contains(&head.id),
            Property::Reservation,
            || format!("a head went from {latest:?} to {head:?}, and is in {store_count} stores"),
        )
    }

    /// Checks that a release holds the head that it replaces (H8).
    fn check_redirect(
        &mut self,
        store_index: usize,
        redirect: &HeadRedirect,
    ) -> Result<(), Violation> {
        tracing::debug!(?redirect);
        let earlier = self.stores.heads.remove(&(store_index, redirect.slot));
        let store_indexes = [store_index, parse_store_index(&redirect.url)];
        self.stores.released_slots.extend(redirect.head.map(|_| (redirect.slot, store_indexes)));
        ensure(redirect.head.is_none() || redirect.head == earlier, Property::Reservation, || {
            format!("{redirect:?} replaced {earlier:?}")
        })
    }

    /// Checks that a write lowers neither the owner nor the revision, and no ceiling of a member (S1, S11).
    /// Only an enrolment drops ceilings, and only in a store that a later membership lacks (S9).
    fn check_record(
        &mut self,
        store_index: usize,
        record: Arc<StoreRecord>,
    ) -> Result<(), Violation> {
        self.count_event("record_writes");
        tracing::debug!(owner = %record.owner, record.nonce, ?record.membership, ?record.keys);
        let (generation, member) = (record.owner.get_generation(), (record.store_id, record.nonce));
        let sets = match &record.membership {
            Some(it) => it
                .list_sets()
                .map(|set| set.iter().map(|it| (it.store_id, it.nonce)).collect())
                .collect(),
            None => vec![record.store_ids.iter().map(|store_id| (*store_id, 0)).collect()],
        };
        self.stores
            .holders
            .entry((generation, record.get_revision(), sets))
            .or_default()
            .insert(member);
        self.stores
            .written_records
            .entry((generation, member))
            .or_default()
            .merge_keys(record.keys.iter().cloned());
        let Some(earlier) = self.stores.records.insert(store_index, record.clone()) else {
            return Ok(());
        };
        let keeps_ceilings =
            earlier.keys.iter().all(|key| record.find_ceiling(key.id) >= Some(key.ceiling));
        let is_copy = earlier.store_id != record.store_id;
        let replaces_former_member = earlier.nonce != record.nonce
            && earlier.get_revision() < record.get_revision()
            && record.membership.as_ref().is_some_and(|it| !it.contains(member.0, earlier.nonce));
        ensure(
            earlier.owner <= record.owner
                && earlier.get_revision() <= record.get_revision()
                && (keeps_ceilings || is_copy || (replaces_former_member && !record.is_member())),
            Property::Reservation,
            || format!("store {store_index} went from {earlier:?} to {record:?}"),
        )
    }
}
