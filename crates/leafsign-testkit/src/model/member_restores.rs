//! Restores while the replicas change (C2, C3).
//!
//! A restore's data can be of any age, so it learns the replicas from the records. It must claim heads
//! that stop every earlier history, whichever voters that has by then. Heads and records change by one
//! compare-and-swap per step. A change of the voters is atomic here; `incarnations` has its entries.

use stateright::Property;

use super::{Model, Protocol, is_majority, list_bits};

pub type MemberRestoresModel = Model<State>;

pub const EARLIER_HISTORIES: &str = "H6: no earlier history commits after a restore";

const SLOT_COUNT: usize = 5;
const RECORD_COUNT: usize = 3;
const RECORD_MAJORITIES: [u8; 4] = [0b011, 0b101, 0b110, 0b111];

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The bit set of the first replicas, which are the lowest slots.
    pub first_slots: u8,
    /// The additions and removals of all histories together.
    pub change_count: u8,
    pub restore_count: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// C3: a restore claims the replicas that its data names.
    RestoresReplicasOfData,
    /// C3: a restore starts although the claimed records name later replicas.
    SkipsSecondRead,
    /// C2: a change does not wait for the records.
    ChangesBeforeRecordWrite,
    /// C2: a deposed leader overwrites later replicas in a record.
    LowersReplicasInWrite,
    /// C2: a claim overwrites later replicas in a record.
    LowersReplicasInClaim,
    /// C2: the revision alone orders the replicas of two epochs.
    IgnoresEpochOfReplicas,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    /// The history of `epoch` logs a new replica.
    LogAddition {
        epoch: u8,
    },
    /// Makes a logged replica a voter, or a voter a learner.
    ToggleVoter {
        epoch: u8,
        slot: usize,
    },
    /// Drops a replica that does not vote.
    LogRemoval {
        epoch: u8,
        slot: usize,
    },
    /// A leader, which may be deposed, writes replicas that its history has logged.
    WriteRecord {
        replicas: Replicas,
        store: usize,
    },
    /// A restore of data with `replicas` reads the records of the bit set `stores`. It ends any other.
    PlanRestore {
        replicas: Replicas,
        stores: u8,
    },
    ClaimHead {
        slot: usize,
    },
    ClaimRecord {
        store: usize,
    },
    StartEpoch,
}

/// The replicas that a history has logged. No slot below `slot_count` is ever added.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Replicas {
    epoch: u8,
    slot_count: u8,
    slots: u8,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    histories: Vec<History>,
    /// All that a log or a backup can hold.
    logged_replicas: Vec<Replicas>,
    /// By slot, the epoch of its head's vote.
    head_epochs: [u8; SLOT_COUNT],
    records: [Record; RECORD_COUNT],
    /// The replicas of the restore in progress, whose epoch is `restore_count`.
    planned_replicas: Option<Replicas>,
    restore_count: u8,
    change_count: u8,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct History {
    replicas: Replicas,
    voters: u8,
    /// The stores that have held `replicas`.
    written_stores: u8,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Record {
    owner: u8,
    replicas: Replicas,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &MemberRestoresModel) -> Self {
        let slots = model.config.first_slots;
        let replicas = Replicas { epoch: 0, slot_count: slots.count_ones() as u8, slots };
        Self {
            histories: vec![History { replicas, voters: slots, written_stores: 0b111 }],
            logged_replicas: vec![replicas],
            records: [Record { owner: 0, replicas }; RECORD_COUNT],
            ..Self::default()
        }
    }

    fn list_actions(&self, model: &MemberRestoresModel, actions: &mut Vec<Action>) {
        self.histories.iter().for_each(|history| self.list_changes(model, history, actions));
        for &replicas in &self.logged_replicas {
            let stores = (0..RECORD_COUNT).filter(|it| self.records[*it].owner <= replicas.epoch);
            actions.extend(stores.map(|store| Action::WriteRecord { replicas, store }));
            if self.restore_count < model.config.restore_count {
                actions.extend(
                    RECORD_MAJORITIES.map(|stores| Action::PlanRestore { replicas, stores }),
                );
            }
        }
        let Some(planned) = self.planned_replicas else { return };
        let is_claimed = |slot: &usize| self.head_epochs[*slot] == self.restore_count;
        let slots = list_bits(planned.slots);
        actions.extend(
            slots.clone().filter(|slot| !is_claimed(slot)).map(|slot| Action::ClaimHead { slot }),
        );
        if !is_majority(slots.clone().filter(is_claimed).count(), slots.count()) {
            return;
        }
        actions.extend((0..RECORD_COUNT).map(|store| Action::ClaimRecord { store }));
        let mut claimed = self.records.iter().filter(|record| record.owner == self.restore_count);
        if is_majority(claimed.clone().count(), RECORD_COUNT)
            && (claimed.all(|record| record.replicas == planned)
                || model.has_mutant(Mutant::SkipsSecondRead)
                || model.has_mutant(Mutant::RestoresReplicasOfData))
        {
            actions.push(Action::StartEpoch);
        }
    }

    fn apply_action(&mut self, model: &MemberRestoresModel, action: Action) {
        match action {
            Action::LogAddition { epoch } => self.log_change(epoch, |replicas| {
                replicas.slots |= 1 << replicas.slot_count;
                replicas.slot_count += 1;
            }),
            Action::ToggleVoter { epoch, slot } => self.get_history(epoch).voters ^= 1 << slot,
            Action::LogRemoval { epoch, slot } => {
                self.log_change(epoch, |replicas| replicas.slots ^= 1 << slot)
            }
            Action::WriteRecord { replicas, store } => {
                let record = Record { owner: replicas.epoch, replicas };
                self.write_record(model, store, record, Mutant::LowersReplicasInWrite);
                let history = self.get_history(replicas.epoch);
                history.written_stores |= u8::from(history.replicas == replicas) << store;
            }
            Action::PlanRestore { replicas, stores } => {
                let stores =
                    list_bits(stores).filter(|_| !model.has_mutant(Mutant::RestoresReplicasOfData));
                let recorded = stores.map(|store| self.records[store].replicas);
                self.planned_replicas =
                    recorded.chain([replicas]).max_by_key(|it| it.get_rank(model));
                self.restore_count += 1;
            }
            Action::ClaimHead { slot } => self.head_epochs[slot] = self.restore_count,
            Action::ClaimRecord { store } => {
                let replicas = self.planned_replicas.expect("a restore is planned");
                let record = Record { owner: self.restore_count, replicas };
                self.write_record(model, store, record, Mutant::LowersReplicasInClaim);
            }
            Action::StartEpoch => {
                let planned = self.planned_replicas.take().expect("a restore is planned");
                let replicas = Replicas { epoch: self.restore_count, ..planned };
                self.histories.push(History { replicas, voters: planned.slots, written_stores: 0 });
                self.logged_replicas.push(replicas);
            }
        }
    }

    fn list_properties() -> Vec<Property<MemberRestoresModel>> {
        vec![
            Property::always(EARLIER_HISTORIES, |_, state: &Self| {
                state.histories.iter().rev().skip(1).all(|history| !state.can_commit(history))
            }),
            Property::sometimes(
                "a restore follows an addition and a removal",
                |_, state: &Self| {
                    let [first, restored, ..] = state.histories[..] else { return false };
                    let first_slots = state.logged_replicas[0].slots;
                    restored.voters == first.voters
                        && first.voters & !first_slots != 0
                        && first_slots & !first.voters != 0
                },
            ),
            Property::sometimes("a restored history changes its voters", |_, state: &Self| {
                state.histories[1..].iter().any(|history| history.voters != history.replicas.slots)
            }),
        ]
    }
}

impl State {
    fn get_history(&mut self, epoch: u8) -> &mut History {
        let history = self.histories.iter_mut().find(|history| history.replicas.epoch == epoch);
        history.expect("the epoch has started")
    }

    fn can_commit(&self, history: &History) -> bool {
        let voters = list_bits(history.voters);
        let usable = voters.clone().filter(|it| self.head_epochs[*it] <= history.replicas.epoch);
        is_majority(usable.count(), voters.count())
    }

    fn list_changes(
        &self,
        model: &MemberRestoresModel,
        history: &History,
        actions: &mut Vec<Action>,
    ) {
        let History { replicas: Replicas { epoch, slot_count, slots }, voters, .. } = *history;
        let is_recorded = is_majority(history.written_stores.count_ones() as usize, RECORD_COUNT)
            || model.has_mutant(Mutant::ChangesBeforeRecordWrite);
        if !is_recorded || !self.can_commit(history) {
            return;
        }
        let may_log = self.change_count < model.config.change_count;
        if let Some(slot) = list_bits(slots & !voters).next() {
            actions.push(Action::ToggleVoter { epoch, slot });
            actions.extend(may_log.then_some(Action::LogRemoval { epoch, slot }));
            return;
        }
        if may_log && usize::from(slot_count) < SLOT_COUNT {
            actions.push(Action::LogAddition { epoch });
        }
        if voters.count_ones() > 1 {
            actions.extend(list_bits(voters).map(|slot| Action::ToggleVoter { epoch, slot }));
        }
    }

    fn log_change(&mut self, epoch: u8, change: impl FnOnce(&mut Replicas)) {
        let history = self.get_history(epoch);
        change(&mut history.replicas);
        history.written_stores = 0;
        let replicas = history.replicas;
        self.logged_replicas.push(replicas);
        self.change_count += 1;
    }

    /// The record keeps later replicas than those of `value`, except with `mutant`.
    fn write_record(
        &mut self,
        model: &MemberRestoresModel,
        store: usize,
        value: Record,
        mutant: Mutant,
    ) {
        let stored = std::mem::replace(&mut self.records[store], value).replicas;
        if stored.get_rank(model) > value.replicas.get_rank(model) && !model.has_mutant(mutant) {
            self.records[store].replicas = stored;
        }
    }
}

impl Replicas {
    /// The revision counts the additions and the removals.
    fn get_rank(self, model: &MemberRestoresModel) -> (u8, u8) {
        let epoch = if model.has_mutant(Mutant::IgnoresEpochOfReplicas) { 0 } else { self.epoch };
        (epoch, 2 * self.slot_count - self.slots.count_ones() as u8)
    }
}
