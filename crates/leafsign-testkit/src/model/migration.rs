//! The migration of data below cluster version 4: the fence (M3) and the choice of the log (M2).
//!
//! Entry `n` of the old history spends leaf `n`. A copy of the old cluster may run throughout, on any
//! heads that are not fenced. A move has replaced the store of slot 2, whose former head still exists.
//! The new history signs with every leaf after its log, so that log must hold each answered entry.

use stateright::Property;

use super::{Model, Protocol};

pub const ANSWERED_ENTRIES: &str =
    "P1, P3: the migrated log holds every entry that an old release answers";

const SLOT_COUNT: usize = 3;
const FORMER_HEAD: usize = 3;
/// The pairs of heads that are a majority of the voters, before or after the move.
const QUORUMS: [[usize; 2]; 5] = [[0, 1], [0, 2], [1, 2], [0, FORMER_HEAD], [1, FORMER_HEAD]];

pub type MigrationModel = Model<State>;

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub entries: u8,
    pub crashes: u8,
    pub store_rollbacks: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// The former store is neither read nor fenced, as if nothing named it.
    IgnoresFormerStore,
    /// The former store is fenced, but the log need not pass its head.
    IgnoresFormerMark,
    /// One configured store may be unreachable.
    FencesOnlyMajority,
    /// The log is compared with the marks that the heads had before the fence.
    ChecksBeforeFence,
    /// The fence does not keep a head's mark for the next attempt.
    DropsMarks,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    /// The old history's next entry reaches a disk that will be migrated.
    Append {
        slot: usize,
    },
    /// Any copy of an old replica acknowledges that entry.
    WriteHead {
        head: usize,
    },
    Answer,
    RollBackStore {
        head: usize,
        mark: u8,
    },
    /// The coordinator reads the heads, and goes on if its log passes them.
    StartAttempt,
    Fence {
        head: usize,
    },
    Crash,
    /// The coordinator checks its log again, and logs the first entry.
    StartEpoch,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Head {
    mark: u8,
    is_fenced: bool,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct State {
    heads: [Head; 4],
    log_lens: [u8; SLOT_COUNT],
    /// The heads that have acknowledged the next entry. A later write does not take that back.
    acknowledgements: [bool; 4],
    /// The mark of each head that the running attempt has fenced.
    attempt: Option<[Option<u8>; 4]>,
    migrated_len: Option<u8>,
    answered_count: u8,
    remaining: Bounds,
    has_interrupted_fence: bool,
}

impl State {
    /// The highest log wins, with its whole tail.
    fn get_chosen_len(&self) -> u8 {
        self.log_lens.into_iter().max().unwrap_or(0)
    }

    fn can_start_epoch(&self, model: &MigrationModel, marks: [Option<u8>; 4]) -> bool {
        let needed_count = SLOT_COUNT - usize::from(model.has_mutant(Mutant::FencesOnlyMajority));
        let is_fenced = marks[..SLOT_COUNT].iter().flatten().count() >= needed_count
            && (marks[FORMER_HEAD].is_some() || model.has_mutant(Mutant::IgnoresFormerStore));
        let mut marks = marks[..count_checked_heads(model)].iter().flatten();
        is_fenced
            && (model.has_mutant(Mutant::ChecksBeforeFence)
                || marks.all(|mark| *mark <= self.get_chosen_len()))
    }
}

fn count_checked_heads(model: &MigrationModel) -> usize {
    match model.mutant {
        Some(Mutant::IgnoresFormerStore | Mutant::IgnoresFormerMark) => SLOT_COUNT,
        _ => SLOT_COUNT + 1,
    }
}

impl Protocol for State {
    type Config = Bounds;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &MigrationModel) -> Self {
        Self {
            heads: Default::default(),
            log_lens: Default::default(),
            acknowledgements: Default::default(),
            attempt: None,
            migrated_len: None,
            answered_count: 0,
            remaining: model.config,
            has_interrupted_fence: false,
        }
    }

    fn list_actions(&self, model: &MigrationModel, actions: &mut Vec<Action>) {
        let is_idle = self.attempt.is_none() && self.migrated_len.is_none();
        let has_entry = self.remaining.entries > 0;
        for (slot, len) in self.log_lens.into_iter().enumerate() {
            if has_entry && is_idle && len == self.answered_count {
                actions.push(Action::Append { slot });
            }
        }
        for (head, Head { mark, is_fenced }) in self.heads.into_iter().enumerate() {
            if has_entry && !is_fenced && !self.acknowledgements[head] {
                actions.push(Action::WriteHead { head });
            }
            if self.remaining.store_rollbacks > 0 {
                actions.extend((0..=mark).map(|mark| Action::RollBackStore { head, mark }));
            }
            let is_ignored = head == FORMER_HEAD && model.has_mutant(Mutant::IgnoresFormerStore);
            if self.attempt.is_some_and(|marks| marks[head].is_none()) && !is_ignored {
                actions.push(Action::Fence { head });
            }
        }
        if QUORUMS.iter().any(|heads| heads.iter().all(|head| self.acknowledgements[*head])) {
            actions.push(Action::Answer);
        }
        let checked_heads = &self.heads[..count_checked_heads(model)];
        if is_idle && checked_heads.iter().all(|head| head.mark <= self.get_chosen_len()) {
            actions.push(Action::StartAttempt);
        }
        if let Some(marks) = self.attempt {
            actions.extend((self.remaining.crashes > 0).then_some(Action::Crash));
            actions.extend(self.can_start_epoch(model, marks).then_some(Action::StartEpoch));
        }
    }

    fn apply_action(&mut self, model: &MigrationModel, action: Action) {
        match action {
            Action::Append { slot } => self.log_lens[slot] += 1,
            Action::WriteHead { head } => {
                (self.heads[head].mark, self.acknowledgements[head]) =
                    (self.answered_count + 1, true)
            }
            Action::Answer => {
                self.answered_count += 1;
                self.remaining.entries -= 1;
                self.acknowledgements = Default::default();
            }
            Action::RollBackStore { head, mark } => {
                self.heads[head] = Head { mark, is_fenced: false };
                self.remaining.store_rollbacks -= 1;
            }
            Action::StartAttempt => self.attempt = Some([None; 4]),
            Action::Fence { head } => {
                let mark = self.heads[head].mark;
                self.attempt.as_mut().expect("an attempt runs")[head] = Some(mark);
                let mark = if model.has_mutant(Mutant::DropsMarks) { 0 } else { mark };
                self.heads[head] = Head { mark, is_fenced: true };
            }
            Action::Crash => {
                self.has_interrupted_fence |= self.heads.iter().any(|head| head.is_fenced);
                self.attempt = None;
                self.remaining.crashes -= 1;
            }
            Action::StartEpoch => {
                (self.migrated_len, self.attempt) = (Some(self.get_chosen_len()), None)
            }
        }
    }

    fn list_properties() -> Vec<Property<MigrationModel>> {
        vec![
            Property::always(ANSWERED_ENTRIES, |_, state: &Self| {
                state.migrated_len.is_none_or(|len| state.answered_count <= len)
            }),
            Property::sometimes(
                "a migration finishes after a crash in its fence",
                |_, state: &Self| {
                    state.has_interrupted_fence
                        && state.answered_count > 0
                        && state.migrated_len.is_some()
                },
            ),
        ]
    }
}
