//! Compare-and-swap on one head, by a process and its clones.
//!
//! A request may be applied at any time after it was sent, and any number of times, which covers
//! delayed, duplicated and hedged requests. Any reply may be lost. The invariants are what the
//! `heads` model assumes about a head.

use stateright::Property;

use super::log::{Head, Payload};
use super::{Model, Protocol, insert_sorted};

pub const MONOTONIC_HEAD: &str = "H3: a head never goes back";
pub const WRITTEN_MESSAGES: &str = "H1: the head has held every vote and acknowledgement sent";
pub const NO_FALSE_CONFLICT: &str = "H2: a process without a clone sees no conflict";

pub type HeadWritesModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub precondition: Precondition,
    /// The most writes that a process has outstanding. More than 1 is pipelining.
    pub max_pending_count: usize,
    pub bounds: Bounds,
}

/// What the store compares before it applies a write.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Precondition {
    /// The whole previous object, or a hash of it.
    Bytes,
    /// A version that counts the writes.
    Counter,
    /// A version that the writer draws from an RNG, which a clone repeats.
    RandomVersion,
}

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub writes: u8,
    pub clones: u8,
    /// The head is lost, and created again with its counter at 0.
    pub recreations: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// H1: a write has no precondition.
    WritesUnconditionally,
    /// H1: the reply to a write releases what the process has queued since.
    ReleasesQueuedMessages,
    /// H2: a read that shows the attempt's counter means success, whatever the other bytes are.
    ComparesCounterOnly,
    /// H2: a read that shows the previous bytes lets the process send a different write.
    ReplacesUnansweredWrite,
    /// H3: after a conflict, a process adopts the counter and keeps its own vote and mark.
    KeepsOwnHeadAfterConflict,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    RaiseVote {
        process: usize,
    },
    /// Each process extends the mark with a different entry.
    MoveMark {
        process: usize,
    },
    ApplyRequest {
        request: usize,
    },
    /// The process learns that its oldest outstanding write was applied.
    ReceiveReply {
        process: usize,
    },
    ReadHead {
        process: usize,
    },
    /// A reverted process is a clone whose original is idle.
    CloneProcess {
        process: usize,
    },
    RecreateHead,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    stored: Object,
    processes: Vec<Process>,
    /// Every write that was sent. Sorted.
    requests: Vec<Request>,
    remaining: Bounds,

    // The remaining fields are for the checker only.
    /// Every object that the store has held. Sorted.
    history: Vec<Object>,
    has_conflict: bool,
    has_regression: bool,
    has_unwritten_message: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Object {
    /// The Raft ID changes when the head is created again.
    id: u8,
    head: Head,
    counter: u8,
    random_version: u8,
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Request {
    expected: Object,
    next: Object,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct Process {
    /// The last object that the process has written or read.
    confirmed: Object,
    /// Oldest first.
    pending: Vec<Object>,
    /// The last value of its RNG, or 0 unless the precondition uses it.
    random_version: u8,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &HeadWritesModel) -> Self {
        Self {
            processes: vec![Process::default()],
            remaining: model.config.bounds,
            history: vec![Object::default()],
            ..Self::default()
        }
    }

    fn list_actions(&self, model: &HeadWritesModel, actions: &mut Vec<Action>) {
        for (process, own) in self.processes.iter().enumerate() {
            if self.remaining.writes > 0 && own.pending.len() < model.config.max_pending_count {
                actions.extend([Action::RaiseVote { process }, Action::MoveMark { process }]);
            }
            if own.pending.first().is_some_and(|object| self.history.contains(object)) {
                actions.push(Action::ReceiveReply { process });
            }
            if self.remaining.clones > 0 {
                actions.push(Action::CloneProcess { process });
            }
            actions.push(Action::ReadHead { process });
        }
        for (request, Request { expected, .. }) in self.requests.iter().enumerate() {
            let is_match = match model.config.precondition {
                Precondition::Bytes => *expected == self.stored,
                Precondition::Counter => expected.counter == self.stored.counter,
                Precondition::RandomVersion => {
                    expected.random_version == self.stored.random_version
                }
            };
            if is_match || model.has_mutant(Mutant::WritesUnconditionally) {
                actions.push(Action::ApplyRequest { request });
            }
        }
        if self.remaining.recreations > 0 {
            actions.push(Action::RecreateHead);
        }
    }

    fn apply_action(&mut self, model: &HeadWritesModel, action: Action) {
        match action {
            Action::RaiseVote { process } => {
                self.send_write(model, process, |head| Head { vote: head.vote + 1, ..head });
            }
            Action::MoveMark { process } => self.send_write(model, process, |head| {
                let mark = head.mark.append_entry(head.vote, Payload::Binding(process as u8));
                Head { mark, ..head }
            }),
            Action::ApplyRequest { request } => {
                let (old, next) = (self.stored, self.requests[request].next);
                self.has_regression |= next.id != old.id
                    || next.head.vote < old.head.vote
                    || !next.head.mark.covers_mark(old.head.mark);
                self.store_object(next);
            }
            Action::ReceiveReply { process } => {
                let is_early = model.has_mutant(Mutant::ReleasesQueuedMessages);
                let count = if is_early { self.processes[process].pending.len() } else { 1 };
                self.confirm_writes(process, count);
            }
            Action::ReadHead { process } => self.read_head(model, process),
            Action::CloneProcess { process } => {
                self.remaining.clones -= 1;
                self.processes.push(self.processes[process].clone());
            }
            Action::RecreateHead => {
                self.remaining.recreations -= 1;
                self.store_object(Object { id: self.stored.id + 1, ..Object::default() });
            }
        }
    }

    fn list_properties() -> Vec<Property<HeadWritesModel>> {
        vec![
            Property::always(MONOTONIC_HEAD, |_, state: &State| !state.has_regression),
            Property::always(WRITTEN_MESSAGES, |_, state: &State| !state.has_unwritten_message),
            Property::always(NO_FALSE_CONFLICT, |_, state: &State| {
                !state.has_conflict || state.processes.len() > 1 || state.stored.id > 0
            }),
            Property::sometimes("a clone extends its original's mark", |_, state: &State| {
                let payloads = state.stored.head.mark.list_payloads();
                state.has_conflict && payloads.eq([Payload::Binding(0), Payload::Binding(1)])
            }),
        ]
    }
}

impl State {
    fn send_write(
        &mut self,
        model: &HeadWritesModel,
        process: usize,
        change_head: impl Fn(Head) -> Head,
    ) {
        self.remaining.writes -= 1;
        let own = &mut self.processes[process];
        own.random_version += u8::from(model.config.precondition == Precondition::RandomVersion);
        let expected = *own.pending.last().unwrap_or(&own.confirmed);
        let next = Object {
            head: change_head(expected.head),
            counter: expected.counter + 1,
            random_version: own.random_version,
            ..expected
        };
        own.pending.push(next);
        insert_sorted(&mut self.requests, Request { expected, next });
    }

    fn store_object(&mut self, object: Object) {
        self.stored = object;
        insert_sorted(&mut self.history, object);
    }

    /// Sends the messages that waited for the oldest `count` writes of `process`.
    fn confirm_writes(&mut self, process: usize, count: usize) {
        let own = &mut self.processes[process];
        for object in own.pending.drain(..count) {
            own.confirmed = object;
            self.has_unwritten_message |= !self.history.contains(&object);
        }
    }

    /// H2. A repeated write needs no action, because its first request stays in `requests`.
    fn read_head(&mut self, model: &HeadWritesModel, process: usize) {
        let (own, stored) = (&mut self.processes[process], self.stored);
        let is_attempt = |object: &Object| match model.mutant {
            Some(Mutant::ComparesCounterOnly) => object.counter == stored.counter,
            _ => *object == stored,
        };
        if let Some(index) = own.pending.iter().position(is_attempt) {
            self.confirm_writes(process, index + 1);
        } else if own.confirmed != stored {
            self.has_conflict = true;
            let is_kept = model.has_mutant(Mutant::KeepsOwnHeadAfterConflict);
            let head = if is_kept { own.confirmed.head } else { stored.head };
            own.confirmed = Object { head, ..stored };
            own.pending.clear();
        } else if model.has_mutant(Mutant::ReplacesUnansweredWrite) {
            own.pending.clear();
        }
    }
}
