//! A cluster between two steps of a change. The leader and the planner share its checks.

use std::collections::BTreeSet;

use leafsign_protocol::operator::ReplicaStatus;
use leafsign_protocol::{MAX_REPLICA_COUNT, Slot, SlotSet};

use super::rule::{PlacedHead, PlacementRule, list_heads};
use crate::reservations::{StoreLayout, StorePlacement, compute_store_id, resolve_url};

/// Why the leader refuses a step.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum StepError {
    /// It breaks the [`PlacementRule`]. The remedy depends on the command.
    Placement(String),
    /// The text includes the remedy.
    Other(String),
}

impl StepError {
    pub fn describe(self, placement_remedy: &str) -> String {
        match self {
            Self::Placement(problem) => format!("{problem}. {placement_remedy}"),
            Self::Other(cause) => cause,
        }
    }
}

#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct LayoutState {
    /// The logged one.
    pub layout: StoreLayout,
    /// Of an unfinished move.
    pub destination: Option<StoreLayout>,
    /// The IDs of further stores in which a head may be, since a transfer is logged only afterwards.
    pub unlogged_heads: Vec<(Slot, u64)>,
    /// The replicas that vote and hold the history.
    pub ready_slots: SlotSet,
    /// The replica that is logged and has no vote yet.
    pub joining_slot: Option<Slot>,
}

impl LayoutState {
    /// Returns the state of a cluster in which every replica is ready.
    pub fn new(layout: StoreLayout) -> Self {
        Self { ready_slots: layout.get_slots(), layout, ..Self::default() }
    }

    /// Returns the state of a cluster with `placement`, in which every replica is ready.
    pub fn from_placement(placement: &StorePlacement) -> Self {
        let mut state = Self::new(placement.layout.clone());
        state.unlogged_heads.extend(placement.find_redirected_heads().into_iter().flatten());
        if let Some(pending) = &placement.pending_move {
            state.set_destination(
                pending.destination.clone(),
                placement.find_head_layout().is_some(),
            );
        }
        state
    }

    /// Returns the state that `leader` has applied. `statuses` are those of all replicas that answer.
    pub fn from_statuses<'a>(
        leader: &ReplicaStatus,
        statuses: impl Iterator<Item = &'a ReplicaStatus>,
    ) -> Self {
        let membership = leader.membership.0.clone().unwrap_or_default();
        let destination_urls = leader.head.0.as_ref().and_then(|it| it.destination_urls.clone());
        let list_urls = || leader.stores.iter().map(|store| store.url.clone()).collect();
        let layout = StoreLayout {
            record_urls: destination_urls.clone().unwrap_or_else(list_urls),
            head_urls: membership.head_urls,
        };
        let is_full_copy = |slot: &Slot| leader.full_copies.0.iter().flatten().any(|it| it == slot);
        let mut state = Self {
            ready_slots: leader.voting_replicas.iter().copied().filter(is_full_copy).collect(),
            joining_slot: layout
                .get_slots()
                .iter()
                .find(|it| !membership.voter_slots.contains(*it)),
            ..Self::new(layout)
        };
        // A leader of release 0.5.0 does not report where its move takes the heads.
        if destination_urls.is_some() {
            state.unlogged_heads.extend(statuses.filter_map(|status| {
                let head = status.head.0.as_ref().filter(|head| head.error.is_none())?;
                Some((status.id.slot, compute_store_id(&head.url)))
            }));
        }
        if let Some(pending) = leader.pending_move.0.clone() {
            let record_urls = state.layout.record_urls.clone();
            let destination = StoreLayout { record_urls, head_urls: pending.head_urls };
            state.unlogged_heads.extend(pending.redirected_heads);
            state.set_destination(destination, pending.may_transfer_heads);
        }
        state
    }

    /// Records an unfinished move. No head leaves for `destination` before `may_transfer_heads`.
    pub fn set_destination(&mut self, destination: StoreLayout, may_transfer_heads: bool) {
        self.unlogged_heads.extend(list_heads(&destination).filter(|_| may_transfer_heads));
        self.destination = Some(destination);
    }

    pub fn get_slots(&self) -> SlotSet {
        self.layout.get_slots()
    }

    /// Returns the ID of each store in which the head of each replica may be.
    pub(super) fn list_possible_heads(&self) -> Vec<PlacedHead> {
        let slots = self.get_slots();
        let unlogged = self.unlogged_heads.iter().filter(|(slot, _)| slots.contains(*slot));
        list_heads(&self.layout).chain(unlogged.copied()).collect()
    }

    /// Returns the possible heads that neither the layout nor `destination` has. A move there must keep
    /// them in the log, since a replica can stop before it reports its transfer.
    pub fn list_redirected_heads(&self, destination: &StoreLayout) -> BTreeSet<(Slot, u64)> {
        let named_heads = list_heads(&self.layout).chain(list_heads(destination)).collect();
        &BTreeSet::from_iter(self.list_possible_heads()) - &named_heads
    }

    /// Returns the state once `slot` has been added, with its head in `head_url`, and votes.
    pub fn add_replica(
        &self,
        slot: Slot,
        head_url: &str,
        rule: &PlacementRule,
    ) -> Result<Self, StepError> {
        self.check_no_joining_slot()?;
        if self.get_slots().len() >= MAX_REPLICA_COUNT {
            return Err(StepError::Other(format!(
                "a cluster has at most {MAX_REPLICA_COUNT} replicas; remove one first"
            )));
        }
        if !self.layout.has_record_store(head_url) {
            return Err(StepError::Other(format!(
                "{head_url} is no store of the cluster, so it cannot hold the head of {slot}"
            )));
        }
        let head_url = resolve_url(head_url, &self.layout.record_urls);
        let next = Self {
            layout: self.layout.with_head(slot, head_url),
            destination: self.destination.as_ref().map(|it| it.with_head(slot, head_url)),
            ready_slots: self.ready_slots.with_slot(slot),
            ..self.clone()
        };
        self.check_placement(&next, rule, &format!("with {slot}"))?;
        Ok(next)
    }

    /// Returns the state once `slot` has been removed.
    pub fn remove_replica(&self, slot: Slot, rule: &PlacementRule) -> Result<Self, StepError> {
        if !self.get_slots().contains(slot) {
            return Err(StepError::Other(format!("{slot} is no replica of the cluster")));
        }
        let next = Self {
            layout: self.layout.without_slot(slot),
            destination: self.destination.as_ref().map(|it| it.without_slot(slot)),
            joining_slot: None,
            ..self.clone()
        };
        // It may never start, and its removal leaves the voters as they are.
        if self.joining_slot == Some(slot) {
            return Ok(next);
        }
        self.check_no_joining_slot()?;
        if next.get_slots().is_empty() {
            return Err(StepError::Other(format!("{slot} is the last replica")));
        }
        if !next.get_slots().has_majority(self.ready_slots.iter()) {
            return Err(StepError::Other(format!(
                "without {slot}, no majority of the replicas would be ready; repair or remove {} first",
                next.get_unready_slots()
            )));
        }
        self.check_placement(&next, rule, &format!("without {slot}"))?;
        Ok(next)
    }

    /// Returns the state once the heads have moved to `destination`. Each head counts in its source and
    /// in its destination meanwhile, so neither the order of the transfers nor a pause between them matters.
    pub fn move_stores(&self, destination: &StoreLayout) -> Result<Self, StepError> {
        let mut moving = self.clone();
        moving.set_destination(destination.clone(), true);
        // No other placement exists for a single store or a single replica.
        let target = Some(destination).filter(|it| it.check_head_placement().is_ok());
        let rule = PlacementRule::new(target, Default::default());
        self.check_placement(&moving, &rule, "during the move")?;
        Ok(moving.finish_move())
    }

    /// Returns the state once every head is in the destination of the unfinished move.
    pub(super) fn finish_move(&self) -> Self {
        let layout = self.destination.as_ref().unwrap_or(&self.layout).clone();
        Self { layout, destination: None, unlogged_heads: Vec::new(), ..self.clone() }
    }

    pub(super) fn get_unready_slots(&self) -> SlotSet {
        self.get_slots().iter().filter(|slot| !self.ready_slots.contains(*slot)).collect()
    }

    /// `context` starts the text of the refusal.
    fn check_placement(
        &self,
        next: &Self,
        rule: &PlacementRule,
        context: &str,
    ) -> Result<(), StepError> {
        let describe_store = |store_id| {
            let layouts = next.destination.iter().chain([&next.layout]);
            let mut urls = layouts.flat_map(StoreLayout::list_head_urls);
            urls.find(|url| compute_store_id(url) == store_id)
                .map_or("a store".into(), String::clone)
        };
        rule.check_step(&self.list_possible_heads(), &next.list_possible_heads(), describe_store)
            .map_err(|problem| StepError::Placement(format!("{context}, {problem}")))
    }

    pub(super) fn check_no_joining_slot(&self) -> Result<(), StepError> {
        let Some(slot) = self.joining_slot else { return Ok(()) };
        Err(StepError::Other(format!("the change of {slot} is unfinished")))
    }
}
