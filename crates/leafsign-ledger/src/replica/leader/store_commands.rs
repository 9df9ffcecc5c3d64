//! The operator's commands on the stores. A move and a refill enrol stores, and then log one
//! [`StoreChange`](crate::reservations::StoreChange), which any leader continues (S9, S12).

use std::time::Duration;

use leafsign_protocol::Slot;

use super::Context;
use super::ceiling_manager::CeilingManager;
use super::certification::Certification;
use super::command_state::{answer_command, update_state};
use super::entry::EntryBuilder;
use super::replica_commands::find_move_conflict;
use crate::layout_change::{LayoutState, OUTDATED_COMMAND};
use crate::migration::former_stores::{FenceContext, FormerStores};
use crate::migration::unfinished_move;
use crate::reservations::{
    Enrolment, EnrolmentError, MoveStep, StoreLayout, StoreMove, StorePlacement, StoreRecord,
    compute_store_id, compute_store_ids,
};
use crate::state::{Answer, LedgerState, Origin};
use crate::timing::OPERATOR_TIMEOUT;
use crate::work::AppliedSummary;

pub const UNFINISHED_UPGRADE: &str = "the stores can change only from cluster version 5 on. Before you finish the upgrade, \
    read the warnings of `leafsign cluster status`: while a replica does not vote, the restart of another one can seal the ledger";
pub const REMOVED_STORES_LOST: &str = "forced moves, forced refills and `retire-store` were removed. If most stores are lost, \
    run `leafsign recover --restored --stores-lost --generation N`";
const NO_RECORD_MAJORITY: &str = "a majority of the current stores must answer with the record. Repair them. Only if \
    their records are lost permanently, stop every node, start the replicas with empty stores in `reservation_stores`, \
    and run `leafsign recover --restored --stores-lost --generation N`";
const MOVE_REMEDY: &str = "Keep the other heads in their stores: list a new store in the position of the one that it \
    replaces, or set `head_stores`. To move them in several steps, run `leafsign cluster apply`";

const UNFINISHED_MOVE: &str = "the heads of an earlier move are changing their stores, and another move can replace \
    that one only from cluster version 6 on. Let it finish, or finish the upgrade";

/// The command that waits for the stores. A new one replaces it.
#[derive(Clone, Debug, Default)]
pub(super) struct StoreCommands {
    running: Option<StoreCommand>,
    former_stores: FormerStores,
}

#[derive(Clone, Debug)]
struct StoreCommand {
    origin: Origin,
    deadline: Duration,
    /// It relies only on observations from this sequence on.
    read_sequence: u64,
    /// `None` for a refill, which keeps the layout.
    destination: Option<StoreLayout>,
    is_enrolled: bool,
}

impl StoreCommands {
    /// Starts a move to `destination`, or without one a refill.
    pub fn request_change(
        &mut self,
        entry: &mut EntryBuilder,
        context: &mut Context<'_>,
        origin: Origin,
        destination: Option<StoreLayout>,
    ) {
        let state = entry.get_state();
        let placement = state.stores.placement.clone().expect("an epoch has placed the stores");
        if let Some(destination) = &destination {
            if let Some(cause) = find_move_conflict(state, context, destination) {
                return refuse_command(entry, origin, &cause);
            }
            if placement.get_final_layout().is_equivalent(destination) {
                return answer_command(entry, origin, Ok(()));
            }
        }
        if !state.header.has_version_5() {
            return refuse_command(entry, origin, UNFINISHED_UPGRADE);
        }
        if destination.is_some() && !state.stores.commands.unretired_urls.is_empty() {
            let cause = "a former store is not fenced yet; `leafsign cluster status` lists it";
            return refuse_command(entry, origin, cause);
        }
        let read_sequence = context.stores.request_record_reads();
        let deadline = entry.get_now().monotonic + OPERATOR_TIMEOUT;
        self.running =
            Some(StoreCommand { origin, deadline, read_sequence, destination, is_enrolled: false });
    }

    /// Refuses the move that still enrols its stores, if there is one.
    pub fn cancel_unlogged_move(&mut self, entry: &mut EntryBuilder) {
        if let Some(command) = self.running.take_if(|command| command.destination.is_some()) {
            refuse_outdated_command(entry, command.origin);
        }
    }

    /// Removes the store at `url` from the former ones, on the operator's assertion.
    pub fn declare_store_destroyed(&mut self, entry: &mut EntryBuilder, origin: Origin, url: &str) {
        let store_id = compute_store_id(url);
        let was_unread = super::unread_stores::remove_unread_store(entry, store_id);
        let unretired_urls = &entry.get_state().stores.commands.unretired_urls;
        if !was_unread && !compute_store_ids(unretired_urls).contains(&store_id) {
            let cause = "it is not among the former stores that `leafsign cluster status` lists";
            return refuse_command(entry, origin, cause);
        }
        self.former_stores.finish_store(url);
        update_state(entry, |it| it.unretired_urls.retain(|url| compute_store_id(url) != store_id));
        answer_command(entry, origin, Ok(()));
    }

    /// Continues the write of the record, and then the change and the command that wait for it.
    pub fn advance_records(
        &mut self,
        entry: &mut EntryBuilder,
        ceilings: &mut CeilingManager,
        certification: &mut Certification,
        context: &mut Context<'_>,
    ) {
        if ceilings.advance_write(entry, certification, context) {
            finish_record_step(entry, context.summary);
        }
        self.advance_command(entry, ceilings, context);
        record_changed_urls(entry, context);
    }

    /// A move is answered once it is logged. A refill is answered once every store holds the record,
    /// since until then the loss of another store can leave no quorum.
    fn advance_command(
        &mut self,
        entry: &mut EntryBuilder,
        ceilings: &mut CeilingManager,
        context: &mut Context<'_>,
    ) {
        self.running.take_if(|command| entry.get_now().monotonic > command.deadline);
        let Some(command) = &mut self.running else { return };
        let Some(placement) = find_applied_placement(entry.get_state(), context.summary) else {
            return;
        };
        let source = placement.get_source_membership(entry.get_state().header.epoch);
        let result = if command.is_enrolled {
            (placement.change.is_none() && ceilings.is_complete()).then_some(Ok(()))
        } else if !context.stores.has_valid_quorum(&source, command.read_sequence) {
            // A read from before the command can precede the loss of a record.
            context
                .stores
                .is_quorum_lost(&source, command.read_sequence)
                .then(|| Err(NO_RECORD_MAJORITY.into()))
        } else if placement.can_start_change(ceilings.is_membership_accepted(placement))
            && (command.destination.is_none()
                || ceilings.reserve_for_fill(
                    entry.get_now().monotonic,
                    context.stores.estimate_fill_duration(),
                ))
        {
            command.start_change(entry, context, placement).transpose()
        } else {
            None
        };
        if let Some(result) = result {
            answer_command(entry, command.origin, result);
            self.running = None;
        }
    }

    /// Fences the stores that an earlier release has left, and removes each fenced one from the log.
    pub fn fence_former_stores(&mut self, entry: &mut EntryBuilder, context: &mut Context<'_>) {
        let AppliedSummary { header, placement, store_commands, .. } = context.summary;
        let logged_urls = &store_commands.unretired_urls;
        let Some((placement, origin)) = placement.as_ref().zip(header.origin) else { return };
        if logged_urls.is_empty()
            || *logged_urls != entry.get_state().stores.commands.unretired_urls
        {
            return;
        }
        let applied = FenceContext {
            placement,
            origin,
            ballot: context.raft.get_vote(),
            lost_epoch: header.stores_lost_epoch,
            logged_urls,
            configured_urls: &context.config.reservation_stores,
        };
        let (now, objects) = (entry.get_now().monotonic, context.stores.get_objects());
        let urls = self.former_stores.advance_fences(now, objects, applied);
        update_state(entry, |state| state.unretired_urls = urls);
    }
}

impl StoreCommand {
    /// Enrols the stores, and then logs the joint membership. Returns `Some` if that ends the command.
    fn start_change(
        &mut self,
        entry: &mut EntryBuilder,
        context: &mut Context<'_>,
        placement: &StorePlacement,
    ) -> Result<Option<()>, String> {
        let check_move = |destination| {
            find_move_conflict(entry.get_state(), context, destination).map_or(Ok(()), Err)?;
            plan_move(entry.get_state(), placement, destination)
        };
        let step = self.destination.as_ref().map(check_move).transpose()?;
        let (now, header) = (entry.get_now(), entry.get_state().header);
        let membership = placement.get_membership(header.epoch);
        let enrolment = Enrolment {
            urls: &self.destination.as_ref().unwrap_or(&placement.layout).record_urls,
            // A move has its own credentials.
            configured_urls: if self.destination.is_some() {
                &[]
            } else {
                &context.config.reservation_stores
            },
            membership: &membership,
            template: &StoreRecord {
                origin: header.origin.expect("an epoch is committed"),
                owner: header.epoch,
                lost_epoch: header.stores_lost_epoch,
                head_urls: placement.layout.head_urls.clone(),
                ..StoreRecord::default()
            },
            keeps_failing_members: self.destination.is_none(),
            min_sequence: self.read_sequence,
        };
        let (slot, objects) = (context.config.slot, context.stores.get_objects());
        let entropy = now.derive_nonce(objects.get_next_sequence());
        let stores = enrolment.enrol_stores(now.monotonic, objects, entropy).map_err(
            |EnrolmentError { url, cause }| {
                let action = if self.destination.is_some() { "moved" } else { "refilled" };
                format!("nothing was {action}, because {slot} cannot use {url}: {cause}")
            },
        )?;
        let Some(stores) = stores else { return Ok(None) };
        self.is_enrolled = true;
        let Some((destination, step)) = self.destination.clone().zip(step) else {
            if stores != membership.stores {
                entry.place_stores(placement.start_change(&stores));
            }
            return Ok(None);
        };
        let pending_move = Some(StoreMove { destination, step });
        entry.place_stores(StorePlacement { pending_move, ..placement.start_change(&stores) });
        Ok(Some(()))
    }
}

/// Returns the step in which a move to `destination` starts, or why it is refused (C4).
fn plan_move(
    state: &LedgerState,
    placement: &StorePlacement,
    destination: &StoreLayout,
) -> Result<MoveStep, String> {
    let present = LayoutState::from_placement(placement);
    if let Err(refusal) = present.move_stores(destination) {
        destination.check_head_placement()?;
        return Err(refusal.describe(MOVE_REMEDY));
    }
    match present.list_redirected_heads(destination) {
        heads if heads.is_empty() => Ok(MoveStep::MovingHeads),
        heads if state.header.has_version_6() => Ok(MoveStep::RedirectingHeads(heads)),
        _ => Err(UNFINISHED_MOVE.into()),
    }
}

/// Logs each configured URL that differs from the logged URL of the same store, once it has returned
/// a valid record. After a move, a replica whose configuration lacks that store has only the logged URL.
fn record_changed_urls(entry: &mut EntryBuilder, context: &Context<'_>) {
    let state = entry.get_state();
    let Some(placement) = state.stores.placement.as_deref() else { return };
    if placement.is_changing() {
        return;
    }
    let changed_stores =
        context.stores.get_records().list_stores().filter(|(store_id, address)| {
            placement.layout.record_urls.iter().all(|url| **url != *address.url)
                && context
                    .stores
                    .list_valid_records()
                    .any(|(_, record)| record.store_id == *store_id)
        });
    let changed_urls = Vec::from_iter(changed_stores.map(|(_, address)| address.url.to_string()));
    if !changed_urls.is_empty() {
        let layout = placement.layout.resolve_urls(&changed_urls);
        entry.place_stores(StorePlacement { layout, ..placement.clone() });
    }
}

/// Logs the heads that have arrived in the destination, and ends the move once all have.
/// `settled_slots` vote with a head in the store where it belongs.
pub fn record_moved_heads(
    entry: &mut EntryBuilder,
    summary: &AppliedSummary,
    settled_slots: &[Slot],
) {
    let placement = find_applied_placement(entry.get_state(), summary);
    let Some(placement) = placement.filter(|it| it.pending_move.is_some()) else { return };
    let Some(destination) = placement.find_head_layout() else { return };
    let moved_slot = placement.list_unmoved_slots().find(|slot| settled_slots.contains(slot));
    if destination.get_slots().iter().all(|slot| settled_slots.contains(&slot)) {
        entry.place_stores(StorePlacement {
            layout: destination.clone(),
            pending_move: None,
            ..placement.clone()
        });
    } else if let Some(index) = moved_slot.map(|slot| usize::from(slot.0)) {
        let mut placement = placement.clone();
        placement.layout.head_urls[index].clone_from(&destination.head_urls[index]);
        entry.place_stores(placement);
    }
}

/// Logs the step that follows the applied one, whose write of the record is accepted.
fn finish_record_step(entry: &mut EntryBuilder, summary: &AppliedSummary) {
    let Some(placement) = find_applied_placement(entry.get_state(), summary) else { return };
    if let Some(next) = placement.find_next_step().or(unfinished_move::find_next_step(placement)) {
        entry.place_stores(next);
    }
}

pub fn refuse_command(entry: &mut EntryBuilder, origin: Origin, cause: &str) {
    answer_command(entry, origin, Err(cause.into()));
}

/// Refuses a command that may be the copy of an answered one, from a memory snapshot.
pub fn refuse_outdated_command(entry: &mut EntryBuilder, origin: Origin) {
    entry.answer(origin, Answer::Operator(Err(OUTDATED_COMMAND.into())));
}

/// Returns `None` while a change of the placement is not applied yet.
fn find_applied_placement<'a>(
    state: &LedgerState,
    summary: &'a AppliedSummary,
) -> Option<&'a StorePlacement> {
    summary.placement.as_deref().filter(|_| summary.placement == state.stores.placement)
}
