//! Voters that lack the old history, and read it from a peer (journal/partial-copies.md).
//!
//! The old history holds one binding. A *partial* replica needs a *part* of that history, an index
//! page or a record, to look a request up. One replica's memory may alter its lookups.
//! Raft is left out: an entry is committed at once, and any running replica can lead.

use stateright::Property;

use super::{Model, Protocol};

const REPLICA_COUNT: usize = 3;

pub const NO_SECOND_LEAF: &str = "P3: the old request gets no second leaf";
pub const KEEPS_HISTORY: &str = "a majority of the disks holds the old history";
pub const NO_FALSE_LOSS: &str = "no record counts as lost while a disk holds it";

pub type PartialCopiesModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub replacement_count: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// A lookup whose source has failed finds no binding.
    TreatsUnfetchedAsUnbound,
    /// A part that no running peer supplies gets a placeholder.
    TreatsUnfetchedAsDamaged,
    /// A follower applies a binding without the part, and so reports it as checked.
    ConfirmsUncheckedBinding,
    /// A peer sends the result of its own lookup, instead of checksummed bytes.
    TrustsPeerVerdict,
    /// The guard of a replacement counts every voter as a copy.
    CountsVoterAsCopy,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub enum Request {
    /// The old history binds it.
    Old,
    New,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    ReplaceDisk(usize),
    Stop(usize),
    Start(usize),
    FetchPart {
        replica: usize,
        source: usize,
    },
    FinishCopy(usize),
    /// No source has answered in time.
    TimeOut(usize),
    AlterMemory(usize),
    /// The leader logs a new leaf for the request.
    Bind {
        leader: usize,
        request: Request,
    },
    /// A follower applies that entry, and its report releases the signature (D1).
    Check(usize),
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Replica {
    is_partial: bool,
    is_stopped: bool,
    /// Whether the fetched part shows the old binding. A restart drops it.
    part: Option<bool>,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    replicas: [Replica; REPLICA_COUNT],
    altered_replica: Option<usize>,
    /// With its leader.
    logged: Option<(Request, usize)>,
    released: Option<Request>,
    has_placeholder: bool,
    remaining_replacement_count: u8,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &PartialCopiesModel) -> Self {
        Self { remaining_replacement_count: model.config.replacement_count, ..Self::default() }
    }

    fn list_actions(&self, model: &PartialCopiesModel, actions: &mut Vec<Action>) {
        for (index, replica) in self.replicas.iter().enumerate() {
            let others = (0..REPLICA_COUNT).filter(|other| *other != index);
            let peers = others.filter(|other| !self.replicas[*other].is_stopped);
            let full_peers = peers.clone().filter(|other| !self.replicas[*other].is_partial);
            let copy_count = match model.has_mutant(Mutant::CountsVoterAsCopy) {
                true => peers.clone().count(),
                false => full_peers.clone().count(),
            };
            if self.remaining_replacement_count > 0 && 2 * copy_count > REPLICA_COUNT {
                actions.push(Action::ReplaceDisk(index));
            }
            if replica.is_stopped {
                actions.push(Action::Start(index));
                continue;
            }
            actions.push(Action::Stop(index));
            actions.extend(self.altered_replica.is_none().then_some(Action::AlterMemory(index)));
            if replica.is_partial {
                let sources = full_peers.clone();
                actions.extend(sources.map(|source| Action::FetchPart { replica: index, source }));
                actions.push(match full_peers.count() {
                    0 => Action::TimeOut(index),
                    _ => Action::FinishCopy(index),
                });
            }
            for request in [Request::Old, Request::New] {
                let has_quorum = 2 * (1 + peers.clone().count()) > REPLICA_COUNT;
                if self.logged.is_none()
                    && has_quorum
                    && self.is_bound(index, request) == Some(false)
                {
                    actions.push(Action::Bind { leader: index, request });
                }
            }
            if self.logged.is_some_and(|(_, leader)| leader != index) {
                actions.push(Action::Check(index));
            }
        }
    }

    fn apply_action(&mut self, model: &PartialCopiesModel, action: Action) {
        match action {
            Action::ReplaceDisk(index) => {
                self.remaining_replacement_count -= 1;
                self.replicas[index] = Replica { is_partial: true, ..Replica::default() };
            }
            Action::Stop(index) => {
                (self.replicas[index].is_stopped, self.replicas[index].part) = (true, None)
            }
            Action::Start(index) => self.replicas[index].is_stopped = false,
            Action::FetchPart { replica, source } => {
                self.replicas[replica].part = match model.has_mutant(Mutant::TrustsPeerVerdict) {
                    true => self.is_bound(source, Request::Old),
                    false => Some(true),
                }
            }
            Action::FinishCopy(index) => self.replicas[index] = Replica::default(),
            Action::TimeOut(index) => {
                if model.has_mutant(Mutant::TreatsUnfetchedAsUnbound) {
                    self.replicas[index].part.get_or_insert(false);
                }
                self.has_placeholder |= model.has_mutant(Mutant::TreatsUnfetchedAsDamaged);
            }
            Action::AlterMemory(index) => self.altered_replica = Some(index),
            Action::Bind { leader, request } => self.logged = Some((request, leader)),
            Action::Check(index) => {
                let (request, _) = self.logged.expect("a binding is logged");
                // Without the part it waits.
                let is_confirmed = match self.is_bound(index, request) {
                    Some(is_bound) => !is_bound,
                    None => model.has_mutant(Mutant::ConfirmsUncheckedBinding),
                };
                self.released = self.released.or(is_confirmed.then_some(request));
            }
        }
    }

    fn list_properties() -> Vec<Property<PartialCopiesModel>> {
        vec![
            Property::always(NO_SECOND_LEAF, |_, state: &State| {
                state.released != Some(Request::Old)
            }),
            Property::always(KEEPS_HISTORY, |_, state: &State| {
                2 * state.count_full_copies() > REPLICA_COUNT
            }),
            Property::always(NO_FALSE_LOSS, |_, state: &State| {
                !state.has_placeholder || state.count_full_copies() == 0
            }),
            Property::sometimes("a partial leader signs", |_, state: &State| {
                let leader = state.logged.map(|(_, leader)| state.replicas[leader]);
                state.released.is_some()
                    && leader.is_some_and(|it| it.is_partial && it.part.is_some())
            }),
            Property::sometimes("an altered leader logs a second leaf", |_, state: &State| {
                matches!(state.logged, Some((Request::Old, _)))
            }),
        ]
    }
}

impl State {
    /// Returns the result of a lookup, or `None` if the replica lacks the part.
    fn is_bound(&self, index: usize, request: Request) -> Option<bool> {
        let Replica { is_partial, part, .. } = self.replicas[index];
        let has_binding = if is_partial { part? } else { true };
        Some(has_binding && request == Request::Old && self.altered_replica != Some(index))
    }

    fn count_full_copies(&self) -> usize {
        self.replicas.iter().filter(|replica| !replica.is_partial).count()
    }
}
