//! The operator's commands on the stores: a refill, a move to other stores, and a retirement (S9).
//!
//! A move is a state machine in the log, so any leader continues it. See [`MoveStep`].

use std::collections::BTreeSet;
use std::time::Duration;

use leafsign_protocol::{Slot, is_mutant};

use super::Context;
use super::entry::EntryBuilder;
use super::move_destination::prepare_destination;
use super::reserving::Reserving;
use crate::reservations::{
    Content, CreationRule, MoveStep, ObjectAddress, ObjectName, RecordSet, Retirement,
    RetirementContext, StoreCommandState, StoreLayout, StoreMove, StorePlacement, compute_store_id,
    compute_store_ids, resolve_url,
};
use crate::state::{Answer, Decision, LedgerState, Origin};
use crate::timing::OPERATOR_TIMEOUT;
use crate::work::AppliedSummary;

pub const UNFINISHED_UPGRADE: &str = "the stores can move only once every replica runs this release. Before you finish the upgrade, \
    read the warnings of `leafsign cluster status`: while a replica does not vote, the restart of another one can seal the ledger";

/// The command that waits for the stores. A new one replaces it.
#[derive(Clone, Debug, Default)]
pub(super) struct StoreCommands {
    running: Option<StoreCommand>,
    retirement: Retirement,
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
        are_stores_lost: bool,
    },
    /// See [`log_unretired_url`].
    Retirement {
        url: String,
    },
}

impl StoreCommands {
    pub fn request_refill(
        &mut self,
        entry: &mut EntryBuilder,
        reserving: &mut Reserving,
        context: &mut Context<'_>,
        origin: Origin,
        are_stores_lost: bool,
    ) {
        if !(context.stores.has_valid_majority() || are_stores_lost) {
            let cause = "most stores have no record, so nothing shows that no other copy of this ledger has run \
                 since they were lost. If none has, pass --stores-lost";
            return refuse_command(entry, origin, cause);
        }
        self.start_command(entry, context, origin, CommandKind::Refill);
        reserving.restart_write();
    }

    pub fn request_move(
        &mut self,
        entry: &mut EntryBuilder,
        context: &mut Context<'_>,
        origin: Origin,
        destination: StoreLayout,
        are_stores_lost: bool,
    ) {
        let Some(placement) = entry.get_state().stores.placement.clone() else {
            return refuse_command(entry, origin, UNFINISHED_UPGRADE);
        };
        let pending_move = placement.pending_move.as_ref();
        let goal = placement.get_final_layout();
        let is_retiring = pending_move.is_some_and(|pending| pending.step == MoveStep::Retiring);
        if goal.is_equivalent(&destination) && !(are_stores_lost && is_retiring) {
            return answer_command(entry, origin, Ok(()));
        }
        if are_stores_lost && !entry.get_state().header.has_version_4() {
            return refuse_command(entry, origin, UNFINISHED_UPGRADE);
        }
        let is_between_sets =
            pending_move.is_some_and(|pending| pending.step != MoveStep::MovingHeads);
        if !are_stores_lost && (is_between_sets || !context.stores.has_valid_majority()) {
            let cause = "a majority of the current stores must hold the record, so that it can be retired. Repair \
                 them. Only if they are gone permanently, and no other copy of this ledger runs, pass --stores-lost";
            return refuse_command(entry, origin, cause);
        }
        let records = RecordSet::new(&destination.record_urls);
        self.start_command(
            entry,
            context,
            origin,
            CommandKind::Move { destination, records, are_stores_lost },
        );
    }

    pub fn request_retirement(
        &mut self,
        entry: &EntryBuilder,
        context: &mut Context<'_>,
        origin: Origin,
        url: String,
    ) {
        self.start_command(entry, context, origin, CommandKind::Retirement { url });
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
            CommandKind::Retirement { url } => {
                log_unretired_url(entry, context, url, command.read_sequence)
            }
            CommandKind::Move { destination, records, are_stores_lost } => {
                let result = prepare_destination(entry, context, records, command.read_sequence);
                result
                    .map(|result| result.map(|()| start_move(entry, destination, *are_stores_lost)))
            }
        };
        match result {
            Some(result) => answer_command(entry, command.origin, result),
            None => self.running = Some(command),
        }
    }

    /// Advances the [`Retirement`], and returns whether the record may be written: the stores of a
    /// forced move or of a cold start are used only once each store that it left is retired or has failed.
    pub fn retire_records(&mut self, entry: &mut EntryBuilder, context: &mut Context<'_>) -> bool {
        let AppliedSummary { header, placement, store_commands, .. } = context.summary;
        let Some((placement, origin)) = placement.as_ref().zip(header.origin) else { return true };
        let (retirement, mut unlogged_urls) = (&mut self.retirement, Vec::new());
        retirement.select_generation(placement.generation);
        let (now, objects) = (entry.get_now().monotonic, context.stores.get_objects());
        let logged_urls = &store_commands.unretired_urls;
        let (ballot, lost_epoch) = (context.raft.get_vote(), header.stores_lost_epoch);
        let applied = RetirementContext { placement, origin, ballot, lost_epoch, logged_urls };
        let mut is_settled = true;
        let resolve = |url| resolve_url(url, &context.config.reservation_stores);
        for url in BTreeSet::from_iter(logged_urls.iter().map(String::as_str).map(resolve)) {
            let address = ObjectAddress { name: ObjectName::Record, url: url.into() };
            // The records in use are read below, between moves.
            let object =
                objects.find_object(&address).filter(|_| !placement.layout.has_record_store(url));
            let urls = retirement.list_unlogged_urls(object, applied);
            if !urls.is_empty() {
                unlogged_urls.extend(urls);
            } else if retirement.retire_record(now, objects, url, applied) {
                // A forced move that is not applied yet may have left this store.
                if entry.get_state().stores.placement.as_ref() == Some(placement) {
                    let store_id = compute_store_id(url);
                    update_state(entry, |state| {
                        state.unretired_urls.retain(|url| compute_store_id(url) != store_id)
                    });
                }
            } else {
                is_settled &= retirement.has_failed(url);
            }
        }
        // A restore can finish a pending move from the old records, but not from placeholders.
        if header.has_version_4()
            && placement.pending_move.is_none()
            && !is_mutant!(SkipsRetirement)
        {
            for object in context.stores.list_record_objects() {
                let object = Some(object);
                unlogged_urls.extend(retirement.list_unlogged_urls(object, applied));
            }
        }
        unlogged_urls.retain(|url| !retirement.get_retired_ids().contains(&compute_store_id(url)));
        if !unlogged_urls.is_empty() {
            is_settled = false;
            update_state(entry, |state| {
                state.unretired_urls.extend(unlogged_urls);
                state.enter_stores(&placement.layout);
            });
        }
        retirement.has_settled |= is_settled;
        let is_filling =
            placement.pending_move.as_ref().is_some_and(|it| it.step == MoveStep::Filling);
        retirement.has_settled || !(is_filling || context.raft.get_vote().term.number == 0)
    }

    pub fn get_retired_ids(&self) -> &BTreeSet<u64> {
        self.retirement.get_retired_ids()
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

/// Logs `url` as unretired once it has returned this cluster's record, so a wrong URL replaces no
/// working one. The URL of a listed store that is empty is only added, since its record can return.
/// Returns `None` until a read from `min_sequence` on has ended.
fn log_unretired_url(
    entry: &mut EntryBuilder,
    context: &mut Context<'_>,
    url: &str,
    min_sequence: u64,
) -> Option<Result<(), String>> {
    let (state, store_id) = (entry.get_state(), compute_store_id(url));
    let placement = state.stores.placement.as_deref()?;
    let has_store = |urls: &[String]| compute_store_ids(urls).contains(&store_id);
    if has_store(&placement.layout.record_urls) {
        return Some(Err(format!("the ledger uses the store {url}")));
    }
    let is_listed = has_store(&state.stores.commands.unretired_urls);
    // A restore can finish a pending move from the old records, but not from placeholders.
    if placement.pending_move.is_some() && !is_listed {
        return Some(Err(format!("the unfinished move may need the store {url}; finish it first")));
    }
    let address = ObjectAddress { name: ObjectName::Record, url: url.into() };
    let (now, objects) = (entry.get_now().monotonic, context.stores.get_objects());
    let object = objects.refresh_object(now, &address, min_sequence, Duration::MAX);
    let cause = match object.find_content_since(min_sequence) {
        Some(Content::Record(stored))
            if (Some(stored.origin), stored.store_id) == (state.header.origin, store_id) =>
        {
            update_state(entry, |state| state.replace_urls(&[url.to_owned()]));
            return Some(Ok(()));
        }
        Some(Content::Missing) if is_listed => {
            update_state(entry, |state| {
                state.unretired_urls.retain(|logged_url| logged_url != url);
                state.unretired_urls.push(url.to_owned());
            });
            return Some(Ok(()));
        }
        Some(_) => "it holds no record that this cluster wrote there",
        None => object.get_error().filter(|_| object.has_failed_since(min_sequence))?,
    };
    Some(Err(format!("cannot retire {url}: {cause}")))
}

/// Logs each configured URL that differs from the logged URL of the same store, once it has returned
/// a valid record. A recovery on other stores has only the logged URL with which to retire that store.
pub fn record_changed_urls(entry: &mut EntryBuilder, context: &Context<'_>) {
    let state = entry.get_state();
    let Some(placement) = state.stores.placement.as_deref() else { return };
    // An earlier release may not know every URL parameter.
    if !state.header.has_version_4() || placement.pending_move.is_some() {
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
    if settled_slots.len() == destination.head_urls.len() {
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
    let cause =
        "an upgrade or another command on the stores has finished meanwhile; run this one again";
    entry.answer(origin, Answer::Operator(Err(cause.into())));
}

fn answer_command(entry: &mut EntryBuilder, origin: Origin, result: Result<(), String>) {
    if entry.get_state().header.has_version_4() {
        update_state(entry, |state| state.answered_count += 1);
    }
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

fn start_move(entry: &mut EntryBuilder, destination: &StoreLayout, are_stores_lost: bool) {
    let placement = entry.get_state().stores.placement.as_deref().cloned().unwrap_or_default();
    if are_stores_lost && !is_mutant!(SkipsRetirement) {
        update_state(entry, |state| state.leave_stores(&placement));
    }
    if are_stores_lost || is_mutant!(SkipsRetirement) {
        return start_filling(entry, placement, destination.clone());
    }
    let pending_move = StoreMove { destination: destination.clone(), step: MoveStep::Retiring };
    entry.place_stores(StorePlacement { pending_move: Some(pending_move), ..placement });
}

fn start_filling(
    entry: &mut EntryBuilder,
    mut placement: StorePlacement,
    destination: StoreLayout,
) {
    if entry.get_state().header.has_version_4() {
        // A history that this log does not name can have left its heads there.
        update_state(entry, |state| {
            state.replace_urls(&destination.record_urls);
            state.enter_stores(&destination)
        });
    }
    placement.layout.record_urls.clone_from(&destination.record_urls);
    placement.generation += 1;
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
