//! A cold start whose coordinator resumes from a memory snapshot, at any step (H13).
//!
//! The snapshot holds the observations and the unsent writes, and can hold the operator's command too.
//! The model has no clocks. It resumes once the command has ended, and the ledger has committed again.
//! A mark stands for its ballot and its time together.

use stateright::Property;

use super::{Model, Protocol};

/// The heads come first, and the last object is a record.
const OBJECT_COUNT: usize = 3;
const RECORD_INDEX: usize = OBJECT_COUNT - 1;

pub const NO_STOPPED_LEDGER: &str =
    "H13: no resumed attempt claims an object of the running ledger";
pub const NO_RECREATED_OBJECT: &str = "H13: no resumed attempt fills an emptied store";

pub type ResumedAttemptModel = Model<State>;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Kind {
    /// A bootstrap or a generation, on empty stores.
    Creation,
    /// A restore, or a migration with its fence, on the stores of a stopped ledger.
    Restore,
    /// The same, with a store that has lost its head.
    RestoreWithoutHead,
    /// A restore beside a copy that still commits.
    TakeOver,
}

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub kind: Kind,
    /// Of the command, before the snapshot resumes and again afterwards.
    pub request_count: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// A write is conditional only on the latest observation.
    ClaimsChangedObjects,
    /// The claim itself is written where no object exists.
    CreatesWithoutPlaceholder,
    /// An attempt writes before its peers have answered.
    ClaimsOnOldStatuses,
    /// A take-over follows a head into any ballot.
    TakesOverAnyBallot,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    Read(usize),
    Request,
    /// A majority reports, after the request, that nothing commits.
    HearPeers,
    StartWrite(usize),
    FinishWrite(usize),
    /// The other copy of a take-over commits in its ballot.
    CommitOnCopy(usize),
    TakeSnapshot,
    /// The command ends, with or without success. The ledger then commits in a new ballot.
    RunLedger,
    /// The ledger has moved to other stores, and one of its former objects is deleted.
    Delete(usize),
    Resume {
        has_command: bool,
    },
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
enum Object {
    #[default]
    Absent,
    Placeholder {
        nonce: u8,
    },
    /// `claim` counts the requests. A record uses `ballot` for its ceilings.
    Stored {
        claim: u8,
        ballot: u8,
        index: u8,
    },
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Attempt {
    known: [Object; OBJECT_COUNT],
    has_heard_peers: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Memory {
    observed: [Object; OBJECT_COUNT],
    /// Each is conditional on `observed`.
    unsent_writes: [Option<Object>; OBJECT_COUNT],
    attempt: Option<Attempt>,
    request_count: u8,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
enum Phase {
    #[default]
    Command,
    Running,
    Resumed,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    objects: [Object; OBJECT_COUNT],
    memory: Memory,
    snapshot: Option<Memory>,
    phase: Phase,
    remaining_request_count: u8,
    has_stopped_ledger: bool,
    has_recreated_object: bool,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &ResumedAttemptModel) -> Self {
        let stored = Object::Stored { claim: 0, ballot: 0, index: 0 };
        let objects = match model.config.kind {
            Kind::Creation => [Object::Absent; OBJECT_COUNT],
            Kind::RestoreWithoutHead => [Object::Absent, stored, stored],
            Kind::Restore | Kind::TakeOver => [stored; OBJECT_COUNT],
        };
        let memory = Memory { observed: objects, ..Memory::default() };
        let remaining_request_count = model.config.request_count;
        Self { objects, memory, remaining_request_count, ..Self::default() }
    }

    fn list_actions(&self, model: &ResumedAttemptModel, actions: &mut Vec<Action>) {
        if self.phase == Phase::Running {
            actions.extend((0..OBJECT_COUNT).map(Action::Delete));
            return actions.extend([false, true].map(|has_command| Action::Resume { has_command }));
        }
        actions.extend((self.remaining_request_count > 0).then_some(Action::Request));
        if self.phase == Phase::Command {
            actions.push(self.snapshot.map_or(Action::TakeSnapshot, |_| Action::RunLedger));
            actions.extend(self.memory.attempt.map(|_| Action::HearPeers));
            if model.config.kind == Kind::TakeOver {
                actions.extend((0..RECORD_INDEX).map(Action::CommitOnCopy));
            }
        }
        for index in 0..OBJECT_COUNT {
            if self.memory.unsent_writes[index].is_some() {
                actions.push(Action::FinishWrite(index));
                continue;
            }
            actions.push(Action::Read(index));
            actions.extend(self.may_write(model, index).then_some(Action::StartWrite(index)));
        }
    }

    fn apply_action(&mut self, model: &ResumedAttemptModel, action: Action) {
        let memory = &mut self.memory;
        match action {
            Action::Read(index) => memory.observed[index] = self.objects[index],
            Action::Request => {
                self.remaining_request_count -= 1;
                memory.request_count += 1;
                let has_heard_peers = model.has_mutant(Mutant::ClaimsOnOldStatuses);
                memory.attempt = Some(Attempt { known: memory.observed, has_heard_peers });
            }
            Action::HearPeers => memory.attempt.iter_mut().for_each(|it| it.has_heard_peers = true),
            Action::StartWrite(index) => self.start_write(model, index),
            Action::FinishWrite(index) => self.finish_write(index),
            Action::CommitOnCopy(index) => {
                if let Object::Stored { claim: 0, index, .. } = &mut self.objects[index] {
                    *index = 1;
                }
            }
            Action::TakeSnapshot => self.snapshot = Some(*memory),
            Action::RunLedger => {
                let running = Object::Stored { claim: 0, ballot: 1, index: 0 };
                (self.objects, self.phase) = ([running; OBJECT_COUNT], Phase::Running);
                (self.memory, self.remaining_request_count) = (Memory::default(), 0);
            }
            Action::Delete(index) => self.objects[index] = Object::Absent,
            Action::Resume { has_command } => {
                *memory = self.snapshot.take().expect("the ledger runs only after the snapshot");
                self.phase = Phase::Resumed;
                self.remaining_request_count = model.config.request_count * u8::from(has_command);
            }
        }
    }

    fn list_properties() -> Vec<Property<ResumedAttemptModel>> {
        vec![
            Property::always(NO_STOPPED_LEDGER, |_, state: &State| !state.has_stopped_ledger),
            Property::always(NO_RECREATED_OBJECT, |_, state: &State| !state.has_recreated_object),
            Property::sometimes("a command claims empty stores", |model, state: &State| {
                state.has_full_claim(model, Kind::Creation)
            }),
            Property::sometimes("a restore creates a head", |model, state: &State| {
                state.has_full_claim(model, Kind::RestoreWithoutHead)
            }),
            Property::sometimes("one request takes a copy over", |model, state: &State| {
                let moved = Object::Stored { claim: 1, ballot: 0, index: 1 };
                state.has_full_claim(model, Kind::TakeOver) && state.objects[0] == moved
            }),
            Property::sometimes("a resumed attempt writes a placeholder", |_, state: &State| {
                state.phase == Phase::Resumed
                    && state.objects.iter().any(|it| matches!(it, Object::Placeholder { .. }))
            }),
        ]
    }
}

impl Memory {
    fn has_claimed(&self, index: usize) -> bool {
        matches!(self.observed[index], Object::Stored { claim, .. } if claim == self.request_count)
    }
}

impl State {
    fn has_full_claim(&self, model: &ResumedAttemptModel, kind: Kind) -> bool {
        model.config.kind == kind
            && self.memory.attempt.is_some()
            && (0..OBJECT_COUNT).all(|index| self.memory.has_claimed(index))
    }

    /// The heads precede the record, except for its placeholder.
    fn may_write(&self, model: &ResumedAttemptModel, index: usize) -> bool {
        let memory = &self.memory;
        let is_due = match memory.observed[index] {
            _ if index < RECORD_INDEX => true,
            Object::Absent => model.config.kind == Kind::Creation,
            _ => (0..RECORD_INDEX).all(|index| memory.has_claimed(index)),
        };
        is_due && !memory.has_claimed(index) && memory.attempt.is_some_and(|it| it.has_heard_peers)
    }

    fn start_write(&mut self, model: &ResumedAttemptModel, index: usize) {
        let Memory { observed, attempt, request_count: claim, .. } = self.memory;
        let (known, observed) = (attempt.expect("it may write").known[index], observed[index]);
        let is_known = match (known, observed) {
            (Object::Stored { ballot: known_ballot, .. }, Object::Stored { ballot, .. })
                if model.config.kind == Kind::TakeOver && index < RECORD_INDEX =>
            {
                ballot == known_ballot || model.has_mutant(Mutant::TakesOverAnyBallot)
            }
            _ => known == observed || model.has_mutant(Mutant::ClaimsChangedObjects),
        };
        self.memory.unsent_writes[index] = match observed {
            Object::Absent if !model.has_mutant(Mutant::CreatesWithoutPlaceholder) => {
                Some(Object::Placeholder {
                    nonce: 2 * claim + u8::from(self.phase == Phase::Resumed),
                })
            }
            _ if !is_known => return self.memory.attempt = None,
            Object::Stored { ballot, index, .. } => Some(Object::Stored { claim, ballot, index }),
            Object::Absent | Object::Placeholder { .. } => {
                Some(Object::Stored { claim, ballot: 0, index: 0 })
            }
        };
    }

    fn finish_write(&mut self, index: usize) {
        let written = self.memory.unsent_writes[index].take().expect("a write is unsent");
        let replaced = self.objects[index];
        if replaced != self.memory.observed[index] {
            return;
        }
        (self.objects[index], self.memory.observed[index]) = (written, written);
        if self.phase == Phase::Resumed && matches!(written, Object::Stored { .. }) {
            match replaced {
                Object::Stored { .. } => self.has_stopped_ledger = true,
                Object::Absent | Object::Placeholder { .. } => self.has_recreated_object = true,
            }
        }
    }
}
