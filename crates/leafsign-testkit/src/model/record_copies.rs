//! Who has one record of the archive, while reads fail and disks are replaced
//! (journal/bug-false-full-copy.md).
//!
//! A replica reports the record as missing once a read of it has failed, for whatever reason. The operator
//! replaces only disks that the status allows, and accepts a loss only if the command succeeds.

use stateright::Property;

use super::{Model, Protocol};

const REPLICA_COUNT: usize = 3;

pub const KEEPS_RECORD: &str = "only damage destroys the last copy of the record";
pub const NO_FALSE_LOSS: &str = "no loss is accepted while a disk holds the record";

pub type RecordCopiesModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub replacement_count: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// An append writes zeros over a block that it cannot read.
    OverwritesUnreadable,
    /// A replica with a placeholder counts as a full copy.
    CountsPlaceholderAsCopy,
    /// The acceptance asks only the leader.
    AcceptsLeaderLoss,
    /// The acceptance takes a read error for a loss.
    AcceptsUnreadable,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    Damage(usize),
    /// Starts or ends a read error.
    ToggleReadError(usize),
    /// Stops or starts the replica.
    ToggleProcess(usize),
    Append(usize),
    Repair {
        replica: usize,
        source: usize,
    },
    /// The new disk gets the record or the placeholder of `source`.
    ReplaceDisk {
        replica: usize,
        source: usize,
    },
    Accept {
        leader: usize,
    },
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Replica {
    lacks_record: bool,
    is_unreadable: bool,
    is_stopped: bool,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    replicas: [Replica; REPLICA_COUNT],
    remaining_replacement_count: u8,
    has_destroyed_last_copy: bool,
    has_replaced_after_loss: bool,
    /// Whether a disk held the record at the acceptance.
    acceptance: Option<bool>,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &RecordCopiesModel) -> Self {
        Self { remaining_replacement_count: model.config.replacement_count, ..Self::default() }
    }

    fn list_actions(&self, model: &RecordCopiesModel, actions: &mut Vec<Action>) {
        for (index, replica) in self.replicas.iter().enumerate() {
            actions.extend(
                [Action::Damage, Action::ToggleReadError, Action::ToggleProcess]
                    .map(|it| it(index)),
            );
            let peers =
                (0..REPLICA_COUNT).filter(|it| *it != index && !self.replicas[*it].is_stopped);
            let copy_count = peers.clone().filter(|peer| self.is_full_copy(model, *peer)).count();
            for source in peers {
                if self.remaining_replacement_count > 0 && 2 * copy_count > REPLICA_COUNT {
                    actions.push(Action::ReplaceDisk { replica: index, source });
                }
                if !replica.is_stopped && self.replicas[source].can_read() {
                    actions.push(Action::Repair { replica: index, source });
                }
            }
            if !replica.is_stopped {
                actions.push(Action::Append(index));
                actions.extend(
                    self.can_accept(model, index).then_some(Action::Accept { leader: index }),
                );
            }
        }
    }

    fn apply_action(&mut self, model: &RecordCopiesModel, action: Action) {
        let had_record = self.has_record();
        match action {
            Action::Damage(index) => return self.replicas[index].lacks_record = true,
            Action::ToggleReadError(index) => self.replicas[index].is_unreadable ^= true,
            Action::ToggleProcess(index) => self.replicas[index].is_stopped ^= true,
            Action::Append(index) => {
                let replica = &mut self.replicas[index];
                replica.lacks_record |=
                    replica.is_unreadable && model.has_mutant(Mutant::OverwritesUnreadable);
            }
            Action::Repair { replica, .. } => self.replicas[replica] = Replica::default(),
            Action::ReplaceDisk { replica, source } => {
                let lacks_record = !self.replicas[source].can_read();
                let old = std::mem::replace(
                    &mut self.replicas[replica],
                    Replica { lacks_record, ..Replica::default() },
                );
                self.remaining_replacement_count -= 1;
                self.has_replaced_after_loss |= old.is_stopped && !had_record;
                // A dead machine, and a disk that does not return the record, must be replaceable.
                if old.is_stopped || old.is_unreadable {
                    return;
                }
            }
            Action::Accept { .. } => self.acceptance = Some(had_record),
        }
        self.has_destroyed_last_copy |= had_record && !self.has_record();
    }

    fn list_properties() -> Vec<Property<RecordCopiesModel>> {
        vec![
            Property::always(KEEPS_RECORD, |_, state: &State| !state.has_destroyed_last_copy),
            Property::always(NO_FALSE_LOSS, |_, state: &State| state.acceptance != Some(true)),
            Property::sometimes("a real loss is accepted", |_, state: &State| {
                state.acceptance == Some(false)
            }),
            Property::sometimes("a dead machine is replaced after a loss", |_, state: &State| {
                state.has_replaced_after_loss
            }),
        ]
    }
}

impl Replica {
    fn can_read(&self) -> bool {
        !self.lacks_record && !self.is_unreadable
    }
}

impl State {
    fn has_record(&self) -> bool {
        self.replicas.iter().any(|replica| !replica.lacks_record)
    }

    fn is_full_copy(&self, model: &RecordCopiesModel, index: usize) -> bool {
        self.replicas[index].can_read()
            || self.replicas.iter().all(|other| other.is_stopped || !other.can_read())
            || model.has_mutant(Mutant::CountsPlaceholderAsCopy)
    }

    fn can_accept(&self, model: &RecordCopiesModel, leader: usize) -> bool {
        let is_missing = |replica: &Replica| match replica.is_unreadable {
            true => model.has_mutant(Mutant::AcceptsUnreadable),
            false => replica.lacks_record,
        };
        let is_asked =
            |index: &usize| *index == leader || !model.has_mutant(Mutant::AcceptsLeaderLoss);
        self.replicas.iter().all(|replica| !replica.is_stopped)
            && (0..REPLICA_COUNT).filter(is_asked).all(|index| is_missing(&self.replicas[index]))
    }
}
