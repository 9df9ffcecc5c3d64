//! Adds and removes one replica at a time, at an operator's command (C1, C2).
//!
//! An addition logs the slot, and then Raft promotes it. A removal logs the slot as leaving, Raft removes
//! its voter, and the log drops the slot. Any leader continues either. Each step first waits until the
//! records name the logged replicas, so a restore's replicas differ from the voters in one slot at most.

use std::time::Duration;

use leafsign_protocol::{MAX_REPLICA_COUNT, ReplicaChange, Slot, SlotSet};

use super::Context;
use super::entry::EntryBuilder;
use crate::reservations::{StoreLayout, StorePlacement};
use crate::state::{Answer, Decision, LedgerState, Origin, ReplicaChangeState};

/// A command that cannot start within this time is refused. It covers a write of the records, and
/// the peers' reports after the previous change.
const START_TIMEOUT: Duration = Duration::from_secs(3);
/// A leaving replica keeps its vote for this long, in which its signers move to other replicas.
const REMOVAL_NOTICE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct ReplicaCommands {
    /// With its deadline. A new command replaces it.
    waiting: Option<(Origin, ReplicaChange, Duration)>,
    leaving_since: Option<Duration>,
    ready_slots: SlotSet,
}

/// What a change depends on.
#[derive(Clone, Copy)]
struct ChangeView<'a> {
    placement: &'a StorePlacement,
    leaving_slot: Option<Slot>,
    /// In any set of the log's latest membership.
    voter_slots: SlotSet,
    ready_slots: SlotSet,
}

impl ReplicaCommands {
    pub fn request_change(
        &mut self,
        entry: &mut EntryBuilder,
        origin: Origin,
        change: ReplicaChange,
    ) {
        self.waiting = Some((origin, change, entry.get_now().monotonic + START_TIMEOUT));
    }

    pub fn set_ready_slots(&mut self, slots: SlotSet) {
        self.ready_slots = slots;
    }

    /// Call it while the placement is applied. `recorded_slots` are those of this leader's latest write
    /// that a majority of the records holds.
    pub fn advance_change(
        &mut self,
        entry: &mut EntryBuilder,
        context: &mut Context<'_>,
        recorded_slots: Option<SlotSet>,
    ) {
        let (now, summary) = (entry.get_now().monotonic, context.summary);
        let Some(placement) = summary.placement.as_deref() else { return };
        if summary.replica_changes != entry.get_state().replica_changes {
            return;
        }
        let (slots, members) = (placement.layout.get_slots(), context.raft.get_log().get_members());
        let view = ChangeView {
            placement,
            leaving_slot: summary.replica_changes.leaving_slot,
            voter_slots: members.get_slots(),
            ready_slots: self.ready_slots,
        };
        let is_recorded = recorded_slots == Some(slots);
        self.leaving_since = view.leaving_slot.map(|_| self.leaving_since.unwrap_or(now));
        let has_logged = match view.leaving_slot {
            Some(slot)
                if is_recorded
                    && !view.voter_slots.contains(slot)
                    && *members == summary.members =>
            {
                finish_removal(entry, placement, slot);
                true
            }
            _ => self.start_waiting_change(entry, view, is_recorded),
        };
        let is_noticed = self.leaving_since.is_none_or(|since| now >= since + REMOVAL_NOTICE);
        let target_slots = view.leaving_slot.into_iter().fold(slots, SlotSet::without_slot);
        context
            .raft
            .set_target_slots((is_recorded && is_noticed && !has_logged).then_some(target_slots));
    }

    /// Returns whether it has logged a change.
    fn start_waiting_change(
        &mut self,
        entry: &mut EntryBuilder,
        view: ChangeView<'_>,
        is_recorded: bool,
    ) -> bool {
        let Some((origin, change, deadline)) = &self.waiting else { return false };
        let mut result = view.plan_change(change);
        if matches!(result, Ok(Some(_))) && !is_recorded {
            result = Err("a majority of the reservation stores must answer with the record".into());
        }
        if result.is_err() && entry.get_now().monotonic < *deadline {
            return false;
        }
        let has_logged = matches!(result, Ok(Some(_)));
        let result = result.map(|layout| {
            layout.into_iter().for_each(|layout| log_change(entry, view.placement, layout, change))
        });
        entry.answer(*origin, Answer::Operator(result));
        self.waiting = None;
        has_logged
    }
}

impl ChangeView<'_> {
    /// Returns the layout after `change`, `None` if the log has it already, or why it is refused.
    fn plan_change(&self, change: &ReplicaChange) -> Result<Option<StoreLayout>, String> {
        let (layout, slots) = (&self.placement.layout, self.placement.layout.get_slots());
        let new_layout = match *change {
            ReplicaChange::Add { slot, .. }
                if slots.is_removed(slot) || self.leaving_slot == Some(slot) =>
            {
                return Err(format!("{slot} was removed, and a slot is never used again"));
            }
            ReplicaChange::Add { slot, .. } if slots.contains(slot) => return Ok(None),
            ReplicaChange::Add { slot, ref head_url, .. } => layout.add_replica(slot, head_url)?,
            ReplicaChange::Remove { slot }
                if slots.is_removed(slot) || self.leaving_slot == Some(slot) =>
            {
                return Ok(None);
            }
            ReplicaChange::Remove { slot } => layout.remove_replica(slot, self.ready_slots)?,
        };
        // A replica that is still being added can be removed, since it may never start.
        let joining_slots = slots.iter().filter(|slot| !self.voter_slots.contains(*slot));
        let mut changing_slots =
            joining_slots.filter(|slot| new_layout.get_slots().contains(*slot));
        match self.leaving_slot.or(changing_slots.next()) {
            Some(slot) => Err(format!("the change of {slot} is unfinished")),
            None if self.placement.pending_move.is_some() => {
                Err("a move of the stores is unfinished".into())
            }
            None => Ok(Some(new_layout)),
        }
    }
}

/// Returns why a move to `destination` must not start beside the replicas of `state`.
pub fn find_move_conflict(
    state: &LedgerState,
    context: &Context<'_>,
    destination: &StoreLayout,
) -> Option<String> {
    let slots = state.stores.placement.as_ref()?.layout.get_slots();
    let voter_slots = context.raft.get_log().get_members().get_slots();
    let joining_slot = slots.iter().find(|slot| !voter_slots.contains(*slot));
    match state.replica_changes.leaving_slot.or(joining_slot) {
        Some(slot) => {
            Some(format!("the change of {slot} is unfinished; run `leafsign cluster apply`"))
        }
        None => (destination.get_slots() != slots)
            .then(|| format!("the replicas are now {slots}; run the command again")),
    }
}

fn log_change(
    entry: &mut EntryBuilder,
    placement: &StorePlacement,
    layout: StoreLayout,
    change: &ReplicaChange,
) {
    let mut state = ReplicaChangeState::clone(&entry.get_state().replica_changes);
    let description = match change {
        ReplicaChange::Add { slot, addresses, .. } => {
            state.addresses.extend(addresses.clone());
            state.addresses.retain(|slot, _| layout.get_slots().contains(*slot));
            assert!(
                state.addresses.len() <= MAX_REPLICA_COUNT,
                "{:?} are too many",
                state.addresses
            );
            entry.place_stores(StorePlacement { layout, ..placement.clone() });
            format!("add replica {slot}")
        }
        ReplicaChange::Remove { slot } => {
            state.leaving_slot = Some(*slot);
            format!("start to remove replica {slot}")
        }
    };
    tracing::info!("{description}");
    entry.decide(Decision::SetReplicaChanges { state: state.into(), description });
}

fn finish_removal(entry: &mut EntryBuilder, placement: &StorePlacement, slot: Slot) {
    let mut addresses = entry.get_state().replica_changes.addresses.clone();
    addresses.remove(&slot);
    let state = ReplicaChangeState { addresses, leaving_slot: None }.into();
    entry.place_stores(StorePlacement {
        layout: placement.layout.without_slot(slot),
        ..placement.clone()
    });
    entry.decide(Decision::SetReplicaChanges {
        state,
        description: format!("remove replica {slot}"),
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    const URLS: [&str; 3] = ["file:///a", "file:///b", "file:///c"];

    /// Slot 3 is removed, and slot 4 is the last one. `edit` changes a view in which all others vote.
    fn plan_change(
        change: ReplicaChange,
        edit: fn(&mut ChangeView<'_>),
    ) -> Result<Option<usize>, String> {
        let slots = SlotSet::from_count(5).without_slot(Slot(3));
        let layout = StoreLayout::new(&URLS.map(String::from), &[0, 1, 2, 0, 0], slots);
        let placement = &StorePlacement { layout, ..StorePlacement::default() };
        let mut view =
            ChangeView { placement, leaving_slot: None, voter_slots: slots, ready_slots: slots };
        edit(&mut view);
        Ok(view.plan_change(&change)?.map(|layout| layout.get_slots().len()))
    }

    fn create_addition(slot: u8) -> ReplicaChange {
        ReplicaChange::Add {
            slot: Slot(slot),
            head_url: URLS[1].into(),
            addresses: Default::default(),
        }
    }

    fn create_removal(slot: u8) -> ReplicaChange {
        ReplicaChange::Remove { slot: Slot(slot) }
    }

    #[test]
    fn repeated_change_has_no_effect() {
        assert_eq!(plan_change(create_addition(4), |_| {}), Ok(None));
        assert_eq!(plan_change(create_removal(3), |_| {}), Ok(None));
        assert_eq!(
            plan_change(create_removal(4), |view| view.leaving_slot = Some(Slot(4))),
            Ok(None)
        );
    }

    #[test]
    fn never_uses_a_slot_again() {
        assert!(plan_change(create_addition(3), |_| {}).unwrap_err().contains("never used again"));
        assert_eq!(plan_change(create_addition(5), |_| {}), Ok(Some(5)));
    }

    #[test]
    fn allows_only_the_removal_of_a_replica_that_is_being_added() {
        let start_addition: fn(&mut ChangeView<'_>) =
            |view| view.voter_slots = SlotSet::from_count(3);
        for change in [create_addition(5), create_removal(0)] {
            assert_eq!(
                plan_change(change, start_addition),
                Err("the change of ledger-4 is unfinished".into())
            );
        }
        assert_eq!(plan_change(create_removal(4), start_addition), Ok(Some(3)));
    }

    #[test]
    fn refuses_a_removal_that_leaves_no_ready_majority() {
        let stop_two: fn(&mut ChangeView<'_>) = |view| view.ready_slots = SlotSet::from_count(2);
        assert!(plan_change(create_removal(0), stop_two).unwrap_err().contains("majority"));
        assert_eq!(plan_change(create_removal(4), stop_two), Ok(Some(3)));
    }
}
