//! What the operator's commands on the stores and the replicas leave in the log (S9).

use super::entry::EntryBuilder;
use crate::reservations::StoreCommandState;
use crate::state::{Answer, Decision, Origin};

/// Also raises the count of answered commands, so that every earlier request is refused.
pub fn answer_command(entry: &mut EntryBuilder, origin: Origin, result: Result<(), String>) {
    update_state(entry, |state| state.answered_count += 1);
    entry.answer(origin, Answer::Operator(result));
}

pub fn update_state(entry: &mut EntryBuilder, update: impl FnOnce(&mut StoreCommandState)) {
    let current = &*entry.get_state().stores.commands;
    let mut state = current.clone();
    update(&mut state);
    if state != *current {
        entry.decide(Decision::SetStoreCommands(Box::new(state)));
    }
}
