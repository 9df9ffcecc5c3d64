//! The operator's commands on the stores: a refill, and a move to other stores (S9).
//!
//! A move is a state machine in the log, so any leader continues it. See [`MoveStep`].

mod move_destination;

use std::time::Duration;

use leafsign_protocol::{Slot, is_mutant};

use self::move_destination::prepare_destination;
use super::Context;
use super::certification::Certification;
use super::entry::EntryBuilder;
use super::replica_commands::find_move_conflict;
use super::reserving::Reserving;
use crate::migration::former_stores::{FenceContext, FormerStores};
use crate::reservations::{
    CreationRule, MoveStep, RecordSet, StoreCommandState, StoreLayout, StoreMove, StorePlacement,
    compute_store_id, compute_store_ids,
};
use crate::state::{Answer, Decision, LedgerState, Origin};
use crate::timing::OPERATOR_TIMEOUT;
use crate::work::AppliedSummary;

pub const UNFINISHED_UPGRADE: &str = "the stores can change only from cluster version 5 on. Before you finish the upgrade, \
    read the warnings of `leafsign cluster status`: while a replica does not vote, the restart of another one can seal the ledger";
pub const REMOVED_STORES_LOST: &str = "forced moves, forced refills and `retire-store` were removed. If most stores are lost, \
    run `leafsign recover --restored --stores-lost --generation N`";
const NO_RECORD_MAJORITY: &str = "a majority of the current stores must answer with the record. Repair them. Only if \
    their records are lost permanently, stop every node, start the replicas with empty stores in `reservation_stores`, \
    and run `leafsign recover --restored --stores-lost --generation N`";

/// The command that waits for the stores. A new one replaces it.
#[derive(Clone, Debug, Default)]
pub(super) struct StoreCommands {
    running: Option<StoreCommand>,
    former_stores: FormerStores,
    needs_new_write: bool,
}

#[derive(Clone, Debug)]
struct StoreCommand {
    origin: Origin,
    deadline: Duration,
    /// It relies only on observations from this sequence on.
    read_sequence: u64,
    kind: CommandKind,
}

#[derive(Clone, Debug)]
enum CommandKind {
    Refill,
    /// The move starts once every store of the destination has a record or a placeholder.
    Move {
        destination: StoreLayout,
        records: RecordSet,
    },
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
        match destination {
            Some(destination) => self.request_move(entry, context, origin, destination),
            None => self.request_refill(entry, context, origin),
        }
    }

    /// Continues the write of the record, and then the change and the command that wait for it.
    pub fn advance_records(
        &mut self,
        entry: &mut EntryBuilder,
        reserving: &mut Reserving,
        certification: &mut Certification,
        context: &mut Context<'_>,
    ) {
        if std::mem::take(&mut self.needs_new_write) {
            reserving.restart_write();
        }
        if reserving.advance_write(entry, certification, context, self.get_refill_rule()) {
            finish_record_step(entry, context.summary);
        }
        self.advance_command(entry, reserving, context);
        record_changed_urls(entry, context);
    }

    fn request_refill(
        &mut self,
        entry: &mut EntryBuilder,
        context: &mut Context<'_>,
        origin: Origin,
    ) {
        if !entry.get_state().header.has_version_5() {
            return refuse_command(entry, origin, UNFINISHED_UPGRADE);
        }
        if !context.stores.has_valid_majority() {
            return refuse_command(entry, origin, NO_RECORD_MAJORITY);
        }
        self.start_command(entry, context, origin, CommandKind::Refill);
        self.needs_new_write = true;
    }

    pub fn request_move(
        &mut self,
        entry: &mut EntryBuilder,
        context: &mut Context<'_>,
        origin: Origin,
        destination: StoreLayout,
    ) {
        let state = entry.get_state();
        let placement = state.stores.placement.clone().expect("an epoch has placed the stores");
        if let Some(cause) = find_move_conflict(state, context, &destination) {
            return refuse_command(entry, origin, &cause);
        }
        if placement.get_final_layout().is_equivalent(&destination) {
            return answer_command(entry, origin, Ok(()));
        }
        if !state.header.has_version_5() {
            return refuse_command(entry, origin, UNFINISHED_UPGRADE);
        }
        if !state.stores.commands.unretired_urls.is_empty() {
            let cause = "a former store is not fenced yet; `leafsign cluster status` lists it";
            return refuse_command(entry, origin, cause);
        }
        if placement.find_head_layout().is_none() || !context.stores.has_valid_majority() {
            return refuse_command(entry, origin, NO_RECORD_MAJORITY);
        }
        let records = RecordSet::new(&destination.record_urls);
        self.start_command(entry, context, origin, CommandKind::Move { destination, records });
    }

    /// Removes the store at `url` from the former ones, on the operator's assertion.
    pub fn declare_store_destroyed(&mut self, entry: &mut EntryBuilder, origin: Origin, url: &str) {
        let (stores, store_id) = (&entry.get_state().stores, compute_store_id(url));
        if !compute_store_ids(&stores.commands.unretired_urls).contains(&store_id) {
            let cause = "it is not among the former stores that `leafsign cluster status` lists";
            return refuse_command(entry, origin, cause);
        }
        self.former_stores.finish_store(url);
        update_state(entry, |it| it.unretired_urls.retain(|url| compute_store_id(url) != store_id));
        answer_command(entry, origin, Ok(()));
    }

    pub fn get_refill_rule(&self) -> CreationRule {
        match self.running {
            Some(StoreCommand { kind: CommandKind::Refill, read_sequence, .. }) => {
                CreationRule::AfterOtherStores(read_sequence)
            }
            _ => CreationRule::Never,
        }
    }

    pub fn advance_command(
        &mut self,
        entry: &mut EntryBuilder,
        reserving: &mut Reserving,
        context: &mut Context<'_>,
    ) {
        let Some(command) = self.running.take() else { return };
        let result = match &command.kind {
            _ if entry.get_now().monotonic > command.deadline => return reserving.restart_write(),
            CommandKind::Refill => reserving.is_complete().then_some(Ok(())),
            CommandKind::Move { destination, records } => {
                let result = prepare_destination(entry, context, records, command.read_sequence);
                result.map(|result| result.and_then(|()| start_move(entry, context, destination)))
            }
        };
        match result {
            Some(result) => answer_command(entry, command.origin, result),
            None => self.running = Some(command),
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

    fn start_command(
        &mut self,
        entry: &EntryBuilder,
        context: &mut Context<'_>,
        origin: Origin,
        kind: CommandKind,
    ) {
        let read_sequence = context.stores.get_objects().get_next_sequence();
        let deadline = entry.get_now().monotonic + OPERATOR_TIMEOUT;
        self.running = Some(StoreCommand { origin, deadline, read_sequence, kind });
    }
}

/// Logs each configured URL that differs from the logged URL of the same store, once it has returned
/// a valid record. After a move, a replica whose configuration lacks that store has only the logged URL.
pub fn record_changed_urls(entry: &mut EntryBuilder, context: &Context<'_>) {
    let state = entry.get_state();
    let Some(placement) = state.stores.placement.as_deref() else { return };
    if placement.pending_move.is_some() {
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
    let Some((mut placement, StoreMove { destination, step: MoveStep::MovingHeads })) =
        find_applied_move(entry.get_state(), summary)
    else {
        return;
    };
    let moved_slot = placement.list_unmoved_slots().find(|slot| settled_slots.contains(slot));
    if settled_slots.len() == destination.get_slots().len() {
        entry.place_stores(StorePlacement { layout: destination, pending_move: None, ..placement });
    } else if let Some(index) = moved_slot.map(|slot| usize::from(slot.0)) {
        placement.layout.head_urls[index].clone_from(&destination.head_urls[index]);
        entry.place_stores(placement);
    }
}

/// Ends the step of a move that the accepted write of the record has carried out.
pub fn finish_record_step(entry: &mut EntryBuilder, summary: &AppliedSummary) {
    match find_applied_move(entry.get_state(), summary) {
        Some((placement, StoreMove { destination, step: MoveStep::Retiring })) => {
            start_filling(entry, placement, destination)
        }
        Some((placement, StoreMove { destination, step: MoveStep::Filling })) => {
            let pending_move = Some(StoreMove { destination, step: MoveStep::MovingHeads });
            entry.place_stores(StorePlacement { pending_move, ..placement });
        }
        _ => {}
    }
}

pub fn refuse_command(entry: &mut EntryBuilder, origin: Origin, cause: &str) {
    answer_command(entry, origin, Err(cause.into()));
}

/// Refuses a command that may be the copy of an answered one, from a memory snapshot.
pub fn refuse_outdated_command(entry: &mut EntryBuilder, origin: Origin) {
    let cause = "another command on the stores has finished meanwhile; run this one again";
    entry.answer(origin, Answer::Operator(Err(cause.into())));
}

fn answer_command(entry: &mut EntryBuilder, origin: Origin, result: Result<(), String>) {
    update_state(entry, |state| state.answered_count += 1);
    entry.answer(origin, Answer::Operator(result));
}

fn update_state(entry: &mut EntryBuilder, update: impl FnOnce(&mut StoreCommandState)) {
    let current = &*entry.get_state().stores.commands;
    let mut state = current.clone();
    update(&mut state);
    if state != *current {
        entry.decide(Decision::SetStoreCommands(Box::new(state)));
    }
}

fn start_move(
    entry: &mut EntryBuilder,
    context: &Context<'_>,
    destination: &StoreLayout,
) -> Result<(), String> {
    find_move_conflict(entry.get_state(), context, destination).map_or(Ok(()), Err)?;
    let placement = entry.get_state().stores.placement.as_deref().cloned().unwrap_or_default();
    if is_mutant!(SkipsRetirement) {
        start_filling(entry, placement, destination.clone());
        return Ok(());
    }
    let pending_move = StoreMove { destination: destination.clone(), step: MoveStep::Retiring };
    entry.place_stores(StorePlacement { pending_move: Some(pending_move), ..placement });
    Ok(())
}

fn start_filling(
    entry: &mut EntryBuilder,
    mut placement: StorePlacement,
    destination: StoreLayout,
) {
    placement.layout.record_urls.clone_from(&destination.record_urls);
    placement.set_number += 1;
    placement.pending_move = Some(StoreMove { destination, step: MoveStep::Filling });
    entry.place_stores(placement);
}

/// Returns `None` while a change of the placement is not applied yet.
fn find_applied_move(
    state: &LedgerState,
    summary: &AppliedSummary,
) -> Option<(StorePlacement, StoreMove)> {
    let placement = summary.placement.as_deref()?;
    let pending_move = placement.pending_move.clone()?;
    (summary.placement == state.stores.placement).then(|| (placement.clone(), pending_move))
}
