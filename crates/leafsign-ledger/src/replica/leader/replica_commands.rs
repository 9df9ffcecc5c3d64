//! Adds and removes one replica at a time, at an operator's command (C1, C2).
//!
//! An addition logs the slot, and then Raft promotes it. A removal logs the slot as leaving, Raft removes
//! its voter, and the log drops the slot. Any leader continues either. Each step first waits until the
//! records name the logged replicas, so a restore's replicas differ from the voters in one slot at most.

use std::time::Duration;

use leafsign_protocol::{ChangeTarget, MAX_REPLICA_COUNT, ReplicaChange, Slot, SlotSet};

use super::Context;
use super::command_state::answer_command;
use super::entry::EntryBuilder;
use crate::consensus::Regions;
use crate::layout_change::{LayoutState, PlacementRule};
use crate::reservations::{StoreLayout, StorePlacement, resolve_url};
use crate::state::{Answer, Decision, LedgerState, Origin, ReplicaChangeState};

/// A command that cannot start within this time is refused. It covers a write of the records, and
/// the peers' reports after the previous change.
const START_TIMEOUT: Duration = Duration::from_secs(3);
/// A leaving replica keeps its vote for this long, in which its signers move to other replicas.
const REMOVAL_NOTICE: Duration = Duration::from_secs(1);
const ORDER_REMEDY: &str =
    "Run `leafsign cluster apply` again; it chooses another order of the steps";
const MISSING_TARGET_REMEDY: &str = "Finish the upgrade, and run `leafsign cluster apply` of the replicas' \
    release; it chooses another order of the steps";

#[derive(Clone, Debug, Default)]
pub(super) struct ReplicaCommands {
    /// A new command replaces it.
    waiting: Option<WaitingCommand>,
    leaving_since: Option<Duration>,
    ready_slots: SlotSet,
}

#[derive(Clone, Debug)]
struct WaitingCommand {
    origin: Origin,
    change: ReplicaChange,
    target: Option<ChangeTarget>,
    deadline: Duration,
}

/// What a change depends on.
#[derive(Clone, Copy)]
struct ChangeView<'a> {
    placement: &'a StorePlacement,
    leaving_slot: Option<Slot>,
    /// In any set of the log's latest membership.
    voter_slots: SlotSet,
    /// Whether that membership is applied, and is not joint.
    are_voters_stable: bool,
    ready_slots: SlotSet,
    regions: &'a Regions,
    has_version_6: bool,
}

/// What a command adds to the log.
#[derive(Debug, Eq, PartialEq)]
enum LoggedChange {
    Addition { slot: Slot, head_url: String },
    Removal(Slot),
    CancelledRemoval(Slot),
}

impl ReplicaCommands {
    pub fn request_change(
        &mut self,
        entry: &mut EntryBuilder,
        origin: Origin,
        change: ReplicaChange,
        target: Option<ChangeTarget>,
    ) {
        let deadline = entry.get_now().monotonic + START_TIMEOUT;
        self.waiting = Some(WaitingCommand { origin, change, target, deadline });
    }

    pub fn set_ready_slots(&mut self, slots: SlotSet) {
        self.ready_slots = slots;
    }

    /// Call it while the placement is applied, and an entry of this term is committed. `recorded_slots` are
    /// those of this leader's latest write that a majority of the records holds.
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
            are_voters_stable: *members == summary.members && !members.is_joint(),
            ready_slots: self.ready_slots,
            regions: context.raft.get_regions(),
            has_version_6: summary.header.has_version_6(),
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
        let Some(WaitingCommand { origin, change, target, deadline }) = &self.waiting else {
            return false;
        };
        let mut result = view.plan_change(change, target.as_ref());
        // A cancellation leaves the replicas as the records have them.
        if matches!(result, Ok(Some(_))) && !is_recorded && *change != ReplicaChange::Cancel {
            result = Err("a majority of the reservation stores must answer with the record".into());
        }
        if result.is_err() && entry.get_now().monotonic < *deadline {
            return false;
        }
        let has_logged = matches!(result, Ok(Some(_)));
        let result = result.map(|logged| {
            logged.into_iter().for_each(|logged| log_change(entry, view.placement, logged, change))
        });
        // A copy of an accepted step has no effect. One from before any other answer must be refused.
        match view.has_version_6 && (result.is_err() || *change == ReplicaChange::Cancel) {
            true => answer_command(entry, *origin, result),
            false => entry.answer(*origin, Answer::Operator(result)),
        }
        self.waiting = None;
        has_logged
    }
}

impl ChangeView<'_> {
    /// Returns what to log for `change`, `None` if the log has it already, or why it is refused.
    fn plan_change(
        &self,
        change: &ReplicaChange,
        target: Option<&ChangeTarget>,
    ) -> Result<Option<LoggedChange>, String> {
        let slots = self.placement.layout.get_slots();
        let is_removed = |slot| slots.is_removed(slot) || self.leaving_slot == Some(slot);
        let state = LayoutState {
            joining_slot: slots.iter().find(|slot| !self.voter_slots.contains(*slot)),
            ready_slots: self.ready_slots,
            ..LayoutState::from_placement(self.placement)
        };
        let (logged, result) = match change.clone() {
            // An earlier leader's joint entry is in this log, or can no longer commit.
            ReplicaChange::Cancel => {
                let is_voter =
                    |slot: &Slot| self.are_voters_stable && self.voter_slots.contains(*slot);
                return Ok(self.leaving_slot.filter(is_voter).map(LoggedChange::CancelledRemoval));
            }
            ReplicaChange::Add { slot, .. } if is_removed(slot) => {
                return Err(format!("{slot} was removed, and a slot is never used again"));
            }
            ReplicaChange::Add { slot, .. } if slots.contains(slot) => return Ok(None),
            ReplicaChange::Add { slot, head_url, .. } => {
                let result = state.add_replica(slot, &head_url, &self.create_rule(target));
                (LoggedChange::Addition { slot, head_url }, result)
            }
            ReplicaChange::Remove { slot } if is_removed(slot) => return Ok(None),
            ReplicaChange::Remove { slot } => {
                (LoggedChange::Removal(slot), state.remove_replica(slot, &self.create_rule(target)))
            }
        };
        if let Some(slot) = self.leaving_slot {
            return Err(format!("the change of {slot} is unfinished"));
        }
        // A leader of cluster version 5 ends a move with the replicas that it began with.
        let may_edit_move = self.has_version_6 && self.placement.find_head_layout().is_some();
        if self.placement.pending_move.is_some() && !may_edit_move {
            return Err("a move of the stores is unfinished".into());
        }
        let remedy = if target.is_some() { ORDER_REMEDY } else { MISSING_TARGET_REMEDY };
        result.map(|_| Some(logged)).map_err(|refusal| refusal.describe(remedy))
    }

    fn create_rule(&self, target: Option<&ChangeTarget>) -> PlacementRule {
        let mut regions = Regions::from_names(target.map_or(&[], |target| &target.regions));
        regions.add_missing(self.regions);
        let layout = target
            .map(|it| StoreLayout { head_urls: it.head_urls.clone(), ..StoreLayout::default() });
        PlacementRule::new(layout.as_ref(), regions)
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
    logged: LoggedChange,
    change: &ReplicaChange,
) {
    let mut state = ReplicaChangeState::clone(&entry.get_state().replica_changes);
    let description = match logged {
        LoggedChange::Addition { slot, head_url } => {
            let head_url = resolve_url(&head_url, &placement.layout.record_urls);
            let placement = placement.edit_layouts(|layout| layout.with_head(slot, head_url));
            if let ReplicaChange::Add { addresses, .. } = change {
                state.addresses.extend(addresses.clone());
            }
            state.addresses.retain(|slot, _| placement.layout.get_slots().contains(*slot));
            assert!(
                state.addresses.len() <= MAX_REPLICA_COUNT,
                "{:?} are too many",
                state.addresses
            );
            entry.place_stores(placement);
            format!("add replica {slot}")
        }
        LoggedChange::Removal(slot) => {
            state.leaving_slot = Some(slot);
            format!("start to remove replica {slot}")
        }
        LoggedChange::CancelledRemoval(slot) => {
            state.leaving_slot = None;
            format!("cancel the removal of replica {slot}")
        }
    };
    tracing::info!("{description}");
    entry.decide(Decision::SetReplicaChanges { state: state.into(), description });
}

fn finish_removal(entry: &mut EntryBuilder, placement: &StorePlacement, slot: Slot) {
    let mut addresses = entry.get_state().replica_changes.addresses.clone();
    addresses.remove(&slot);
    let state = ReplicaChangeState { addresses, leaving_slot: None }.into();
    entry.place_stores(placement.edit_layouts(|layout| layout.without_slot(slot)));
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
    /// Returns the change that is logged.
    fn plan_change_beside(
        ready_slots: SlotSet,
        change: ReplicaChange,
        edit: fn(&mut ChangeView<'_>),
    ) -> Result<Option<LoggedChange>, String> {
        let slots = SlotSet::from_count(5).without_slot(Slot(3));
        let layout = StoreLayout::new(&URLS.map(String::from), &[0, 1, 2, 0, 0], slots);
        let placement = &StorePlacement { layout, ..StorePlacement::default() };
        let mut view = ChangeView {
            placement,
            leaving_slot: None,
            voter_slots: slots,
            are_voters_stable: true,
            ready_slots,
            regions: &Regions::default(),
            has_version_6: true,
        };
        edit(&mut view);
        view.plan_change(&change, None)
    }

    fn plan_change(
        change: ReplicaChange,
        edit: fn(&mut ChangeView<'_>),
    ) -> Result<Option<LoggedChange>, String> {
        plan_change_beside(SlotSet::from_count(5), change, edit)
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
        let addition = LoggedChange::Addition { slot: Slot(5), head_url: URLS[1].into() };
        assert_eq!(plan_change(create_addition(5), |_| {}), Ok(Some(addition)));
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
        assert_eq!(
            plan_change(create_removal(4), start_addition),
            Ok(Some(LoggedChange::Removal(Slot(4))))
        );
    }

    #[test]
    fn refuses_a_removal_that_leaves_no_ready_majority() {
        let remove =
            |slot| plan_change_beside(SlotSet::from_count(2), create_removal(slot), |_| {});
        assert!(remove(0).unwrap_err().contains("majority"));
        assert_eq!(remove(4), Ok(Some(LoggedChange::Removal(Slot(4)))));
    }

    #[test]
    fn cancels_a_removal_only_before_its_joint_entry() {
        let cancel = |edit| plan_change(ReplicaChange::Cancel, edit);
        assert_eq!(cancel(|_| {}), Ok(None));
        assert_eq!(
            cancel(|view| view.leaving_slot = Some(Slot(4))),
            Ok(Some(LoggedChange::CancelledRemoval(Slot(4))))
        );
        let is_joint =
            cancel(|view| (view.leaving_slot, view.are_voters_stable) = (Some(Slot(4)), false));
        let is_removed = cancel(|view| {
            (view.leaving_slot, view.voter_slots) = (Some(Slot(4)), SlotSet::from_count(3))
        });
        assert_eq!([is_joint, is_removed], [Ok(None), Ok(None)]);
    }
}
