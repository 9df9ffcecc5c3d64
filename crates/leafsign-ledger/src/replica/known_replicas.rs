//! Which replicas the cluster has, as far as this one knows (C3).
//!
//! Its disk and its configuration can both be from before a change, so it also learns them from its
//! peers and from the records. They decide whom it talks to, and which heads a restore claims. No vote
//! depends on them: only the voters of a log count.

use std::collections::BTreeMap;
use std::sync::Arc;

use leafsign_protocol::{Epoch, ReplicaSet, Slot, SlotSet};

#[derive(Clone, Debug)]
pub struct KnownReplicas {
    configured_slots: SlotSet,
    latest: Arc<ReplicaSet>,
    /// Each peer's applied replicas, with its cluster.
    reported: BTreeMap<Slot, (Option<Epoch>, Arc<ReplicaSet>)>,
}

impl KnownReplicas {
    pub fn new(configured_slots: SlotSet) -> Self {
        let latest = ReplicaSet::new(Epoch::default(), configured_slots).into();
        Self { configured_slots, latest, reported: BTreeMap::new() }
    }

    pub fn get_replicas(&self) -> &Arc<ReplicaSet> {
        &self.latest
    }

    pub fn get_slots(&self) -> SlotSet {
        self.latest.slots
    }

    /// Returns the replicas of a new generation, which cannot rely on a record. Only the configuration
    /// may show the changes since its data.
    pub fn get_generation_slots(&self) -> SlotSet {
        self.latest.slots.merge(self.configured_slots)
    }

    /// Returns the slots whose frames count. A group that commits knows all of its replicas.
    pub fn get_linked_slots(&self, is_committing: bool) -> SlotSet {
        match is_committing {
            true => self.latest.slots,
            false => self.latest.slots.with_additions(self.configured_slots),
        }
    }

    /// Returns whether `slots` could elect a leader, or run a cold start. `voter_slots` count only
    /// while they lack the one replica that is being added.
    pub fn is_group_majority(
        &self,
        voter_slots: SlotSet,
        slots: impl Iterator<Item = Slot> + Clone,
    ) -> bool {
        let known_slots = self.get_slots();
        let is_changing = voter_slots.lacks_one_of(known_slots);
        let sets = [known_slots, self.get_generation_slots()].into_iter();
        sets.chain(is_changing.then_some(voter_slots)).any(|set| set.has_majority(slots.clone()))
    }

    /// It counts from the next [`Self::choose_latest`] on. Returns whether `replicas` may change that.
    pub fn record_report(
        &mut self,
        slot: Slot,
        origin: Option<Epoch>,
        replicas: Arc<ReplicaSet>,
    ) -> bool {
        let is_later = replicas.get_rank() > self.latest.get_rank();
        self.reported.insert(slot, (origin, replicas));
        is_later
    }

    /// Chooses the latest of `applied`, `recorded` and the peers' reports. `origin` identifies the
    /// cluster, unless the disk is empty.
    pub fn choose_latest(
        &mut self,
        origin: Option<Epoch>,
        applied: Option<Arc<ReplicaSet>>,
        recorded: Option<ReplicaSet>,
    ) {
        let reported =
            self.reported.values().filter(|(other, _)| origin.is_none() || *other == origin);
        // The last one wins a tie, and a record has no addresses.
        let candidates = (recorded.map(Arc::new).into_iter())
            .chain(reported.map(|(_, replicas)| replicas.clone()))
            .chain(applied);
        let latest = candidates.filter(|it| it.is_logged()).max_by_key(|it| it.get_rank());
        self.latest = latest
            .unwrap_or_else(|| ReplicaSet::new(Epoch::default(), self.configured_slots).into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORIGIN: Option<Epoch> = Some(Epoch { number: 1, nonce: 0 });

    fn create_replicas(epoch_number: u64, slots: &[u8]) -> ReplicaSet {
        let epoch = Epoch { number: epoch_number, nonce: 0 };
        ReplicaSet::new(epoch, slots.iter().copied().map(Slot).collect())
    }

    #[test]
    fn prefers_a_peer_s_or_a_record_s_replicas_to_those_of_an_old_disk() {
        let (old, present) = (create_replicas(1, &[0, 1, 2]), create_replicas(1, &[0, 3, 4]));
        let mut known = KnownReplicas::new(old.slots);
        known.choose_latest(ORIGIN, Some(old.clone().into()), Some(present.clone()));
        assert_eq!(known.get_linked_slots(false), present.slots);
        assert!(known.record_report(Slot(3), ORIGIN, create_replicas(2, &[0, 3]).into()));
        known.choose_latest(ORIGIN, Some(old.into()), Some(present));
        assert_eq!(**known.get_replicas(), create_replicas(2, &[0, 3]));
    }

    #[test]
    fn counts_a_majority_of_the_voters_only_during_one_addition() {
        for (known_count, expected) in [(3, true), (4, true), (5, false)] {
            let known = KnownReplicas::new(SlotSet::from_count(known_count));
            let slots = [Slot(0), Slot(1)].into_iter();
            assert_eq!(known.is_group_majority(SlotSet::from_count(3), slots), expected);
        }
    }

    #[test]
    fn ignores_the_replicas_of_another_cluster() {
        let own = create_replicas(1, &[0, 1, 2]);
        let mut known = KnownReplicas::new(own.slots);
        known.record_report(Slot(1), Some(Epoch::default()), create_replicas(2, &[1]).into());
        known.choose_latest(ORIGIN, Some(own.clone().into()), None);
        assert_eq!(**known.get_replicas(), own);
    }

    #[test]
    fn links_to_configured_additions_only_while_no_group_commits() {
        let (applied, configured) =
            (create_replicas(1, &[0, 1, 2]), create_replicas(0, &[0, 3, 4]));
        let mut known = KnownReplicas::new(configured.slots);
        known.choose_latest(ORIGIN, Some(applied.clone().into()), None);
        assert_eq!(known.get_linked_slots(true), applied.slots);
        assert_eq!(known.get_linked_slots(false), SlotSet::from_count(5));
        assert_eq!(known.get_generation_slots(), configured.slots);
    }
}
