//! The state of the records model and its transitions.

use stateright::Property;

use super::{Action, Bounds, Config, MOVE_FINISHES, Mutant, Purpose, RESTORABLE, RecordsModel};
use crate::model::{LOWER_LEAVES, Protocol, is_majority, list_bits};

const MAX_STORE_COUNT: usize = 6;
const MAX_EPOCH_COUNT: usize = 3;

/// Fields named `*_stores`, `*_leaves` and `*_epochs` are bit sets.
#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    records: [Option<Record>; MAX_STORE_COUNT],
    /// By epoch.
    histories: [Option<History>; MAX_EPOCH_COUNT],
    writes: Vec<Write>,
    remaining: Bounds,
    remaining_refill_count: u8,

    // The remaining fields are for the checker only.
    spent_leaves: u8,
    spending_epochs: u8,
    has_reuse: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Record {
    set_number: u8,
    owner: u8,
    ceiling: u8,
    is_retired: bool,
    /// It belongs to no set's stores, and shows that its store has held no later one.
    is_stub: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct History {
    set_number: u8,
    ceiling: u8,
    phase: Phase,
    /// Whether its claim also takes the records of earlier sets.
    has_inherited: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
enum Phase {
    Claiming {
        claimed_stores: u8,
        confirmed_stores: u8,
    },
    #[default]
    Serving,
    Retiring,
    Filling,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Write {
    purpose: Purpose,
    epoch: u8,
    set_number: u8,
    ceiling: u8,
    /// For a refill, the stores that were empty when it began.
    empty_stores: u8,
    written_stores: u8,
    is_finished: bool,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &RecordsModel) -> Self {
        let mut state = Self { remaining: model.config.bounds, ..Self::default() };
        state.histories[0] = Some(History::default());
        for store in list_bits(model.get_stores(0)) {
            state.records[store] = Some(Record::default());
        }
        state
    }

    fn list_actions(&self, model: &RecordsModel, actions: &mut Vec<Action>) {
        for epoch in 0..=model.config.bounds.restores {
            match self.histories[usize::from(epoch)] {
                // Clock error can order the epochs of two restores either way.
                None => {
                    let records = self.records.iter().flatten();
                    let set_numbers = records.map(|it| it.set_number + u8::from(it.is_retired));
                    let set_numbers = 0..=set_numbers.max().unwrap_or(0);
                    actions.extend(
                        set_numbers.map(|set_number| Action::BeginRestore { epoch, set_number }),
                    );
                }
                Some(own) => {
                    self.list_claim_actions(model, epoch, own, actions);
                    self.list_leader_actions(model, epoch, own, actions);
                }
            }
        }
        for (write, own) in self.writes.iter().enumerate() {
            let stores = list_bits(model.get_stores(own.set_number));
            let stores = stores.filter(|store| self.can_write(model, *own, *store));
            actions.extend(stores.map(|store| Action::WriteRecord { write, store }));
            if self.can_finish(model, *own) {
                actions.push(Action::FinishWrite { write });
            }
        }
        if self.remaining.store_losses > 0 {
            let stores = (0..MAX_STORE_COUNT).filter(|store| self.records[*store].is_some());
            actions.extend(stores.map(|store| Action::LoseRecord { store }));
        }
    }

    fn apply_action(&mut self, model: &RecordsModel, action: Action) {
        match action {
            Action::WriteStub { epoch, store } => {
                let set_number = self.get_history_mut(epoch).set_number;
                self.records[store] = Some(Record {
                    set_number,
                    owner: epoch,
                    ceiling: 0,
                    is_retired: true,
                    is_stub: true,
                });
            }
            Action::BeginWrite { epoch, purpose } => self.begin_write(model, epoch, purpose),
            Action::WriteRecord { write, store } => self.write_record(model, write, store),
            Action::FinishWrite { write } => self.finish_write(model, write),
            Action::BeginRestore { epoch, set_number } => {
                let phase = Phase::Claiming { claimed_stores: 0, confirmed_stores: 0 };
                self.histories[usize::from(epoch)] =
                    Some(History { set_number, phase, ..History::default() });
            }
            Action::InheritCeilings { epoch } => {
                let set_number = self.get_history_mut(epoch).set_number;
                let ceiling = self.find_inherited_ceiling(model, set_number).unwrap_or_default();
                let own = self.get_history_mut(epoch);
                (own.ceiling, own.has_inherited) = (ceiling, true);
            }
            Action::Claim { epoch, store } => {
                let History { set_number, ceiling, has_inherited, .. } =
                    *self.get_history_mut(epoch);
                let record = self.records[store].get_or_insert_default();
                if has_inherited && record.set_number < set_number {
                    *record = Record { set_number, ceiling, ..Record::default() };
                }
                if !model.has_mutant(Mutant::OmitsClaim) {
                    record.owner = epoch;
                }
                let ceiling = record.ceiling;
                let own = self.get_history_mut(epoch);
                own.ceiling = own.ceiling.max(ceiling);
                if let Phase::Claiming { claimed_stores, .. } = &mut own.phase {
                    *claimed_stores |= 1 << store;
                }
            }
            Action::ConfirmClaim { epoch, store } => {
                if let Phase::Claiming { confirmed_stores, .. } =
                    &mut self.get_history_mut(epoch).phase
                {
                    *confirmed_stores |= 1 << store;
                }
            }
            Action::FinishRestore { epoch } => self.get_history_mut(epoch).phase = Phase::Serving,
            Action::ClearSuccessor { epoch, store } => {
                let record = self.records[store].map(|old| Record {
                    owner: epoch,
                    is_retired: false,
                    ..old
                });
                self.records[store] = record;
            }
            Action::LoseRecord { store } => {
                self.remaining.store_losses -= 1;
                self.remaining_refill_count += 1;
                self.records[store] = None;
            }
        }
    }

    fn list_properties() -> Vec<Property<RecordsModel>> {
        vec![
            Property::always(LOWER_LEAVES, |_, state: &State| !state.has_reuse),
            Property::always(RESTORABLE, |model, state: &State| {
                let mut set_numbers = 0..model.config.store_lists.len() as u8;
                state.has_lost_record(model)
                    || set_numbers.any(|set_number| {
                        state.has_claimable_majority(model, set_number)
                            || state.find_inherited_ceiling(model, set_number).is_some()
                    })
            }),
            Property::always(MOVE_FINISHES, |model, state: &State| {
                let has_restore = state.histories[1..].iter().any(Option::is_some);
                has_restore || state.has_lost_record(model) || state.can_finish_move(model)
            }),
            Property::sometimes("three epochs spend leaves", |_, state: &State| {
                state.spending_epochs == 0b111
            }),
            Property::sometimes("a record is refilled", |_, state: &State| {
                state.writes.iter().any(|write| write.empty_stores & write.written_stores != 0)
            }),
            Property::sometimes("a restore signs with inherited ceilings", |_, state: &State| {
                state.spending_epochs == 0b11
                    && state.histories[1].is_some_and(|it| it.has_inherited)
            }),
            Property::sometimes("a restore signs after a move", |_, state: &State| {
                state.spending_epochs == 0b11
                    && state.histories[..2].iter().flatten().all(|own| own.set_number > 0)
            }),
        ]
    }
}

impl State {
    fn list_claim_actions(
        &self,
        model: &RecordsModel,
        epoch: u8,
        own: History,
        actions: &mut Vec<Action>,
    ) {
        let Phase::Claiming { claimed_stores, confirmed_stores } = own.phase else { return };
        let is_claimed = model.has_majority(own.set_number, claimed_stores)
            || (claimed_stores != 0 && model.has_mutant(Mutant::ClaimsMinority));
        if claimed_stores == 0
            && !own.has_inherited
            && !self.has_claimable_majority(model, own.set_number)
            && self.find_inherited_ceiling(model, own.set_number).is_some()
        {
            actions.push(Action::InheritCeilings { epoch });
        }
        // The confirmation can only stop a restore, and only a lost record makes it necessary.
        let needs_confirmation = model.config.bounds.store_losses > 0
            && !model.has_mutant(Mutant::OmitsClaimConfirmation);
        if is_claimed
            && (!needs_confirmation || model.has_majority(own.set_number, confirmed_stores))
        {
            actions.push(Action::FinishRestore { epoch });
        }
        let claims_absent_record = model.has_mutant(Mutant::ClaimsAbsentRecord)
            || (own.has_inherited && model.has_mutant(Mutant::InheritsIntoEmptyStore));
        for store in list_bits(model.get_stores(own.set_number) & !confirmed_stores) {
            let record = self.records[store];
            if claimed_stores & 1 << store != 0 {
                if is_claimed && needs_confirmation && record.is_some_and(|it| it.owner == epoch) {
                    actions.push(Action::ConfirmClaim { epoch, store });
                }
            } else if confirmed_stores == 0
                && record.map_or(claims_absent_record, |record| {
                    record.owner < epoch
                        && (record.is_claimable(model, own.set_number)
                            || (own.has_inherited && record.set_number < own.set_number))
                })
            {
                actions.push(Action::Claim { epoch, store });
            }
        }
    }

    fn list_leader_actions(
        &self,
        model: &RecordsModel,
        epoch: u8,
        own: History,
        actions: &mut Vec<Action>,
    ) {
        let is_serving = own.phase == Phase::Serving;
        let may_raise = match own.phase {
            Phase::Claiming { .. } => return,
            Phase::Serving | Phase::Retiring => true,
            Phase::Filling => false,
        };
        let is_next_list_known = usize::from(own.set_number) + 1 < model.config.store_lists.len();
        let mut may_retire = is_serving && self.remaining.moves > 0 && is_next_list_known;
        if may_retire && !model.has_mutant(Mutant::OmitsStubs) {
            let stores = model.get_stores(own.set_number + 1) & !model.get_stores(own.set_number);
            // The order of the writes does not matter, since nothing reads a part of them.
            if let Some(store) = list_bits(stores).find(|store| {
                self.records[*store].is_none_or(|it| !it.is_stub || it.owner != epoch)
            }) {
                may_retire = false;
                let mut records = list_bits(stores).filter_map(|store| self.records[store]);
                if records.all(|it| it.owner <= epoch && it.set_number <= own.set_number) {
                    actions.push(Action::WriteStub { epoch, store });
                }
            }
        }
        let purposes = [
            (Purpose::Raise, may_raise && self.remaining.raises > 0),
            (Purpose::Refill, own.phase != Phase::Retiring && self.remaining_refill_count > 0),
            (Purpose::Retire, may_retire),
        ];
        let purposes = purposes.into_iter().filter(|(_, is_enabled)| *is_enabled);
        actions.extend(purposes.map(|(purpose, _)| Action::BeginWrite { epoch, purpose }));
        for store in list_bits(model.get_stores(own.set_number)) {
            if self.records[store].is_some_and(|record| {
                record.is_retired && record.owner < epoch && record.set_number == own.set_number
            }) {
                actions.push(Action::ClearSuccessor { epoch, store });
            }
        }
    }

    fn can_write(&self, model: &RecordsModel, write: Write, store: usize) -> bool {
        let Some(record) = self.records[store] else {
            return match write.purpose {
                Purpose::Refill => {
                    write.empty_stores & !write.written_stores & 1 << store != 0
                        && (model.has_majority(write.set_number, write.written_stores)
                            || model.has_mutant(Mutant::RefillsWithoutFreshWrites))
                }
                Purpose::Fill if write.is_finished => model.has_mutant(Mutant::FillsFromSnapshot),
                Purpose::Fill => model.has_mutant(Mutant::FillsLostRecord),
                Purpose::Raise | Purpose::Retire => false,
            };
        };
        (record.owner <= write.epoch || model.has_mutant(Mutant::IgnoresOwner))
            && match write.purpose {
                _ if record.set_number < write.set_number => {
                    !model.has_mutant(Mutant::FillRefusesUsedStore)
                }
                Purpose::Raise | Purpose::Refill => {
                    record.has_set_number(model, write.set_number) && !record.is_retired
                }
                Purpose::Retire | Purpose::Fill => record.set_number == write.set_number,
            }
    }

    fn can_finish(&self, model: &RecordsModel, write: Write) -> bool {
        let is_current = self.histories[usize::from(write.epoch)]
            .is_some_and(|own| own.set_number == write.set_number);
        let has_quorum = |mutant| {
            model.has_majority(write.set_number, write.written_stores)
                || (write.written_stores != 0 && model.has_mutant(mutant))
        };
        !write.is_finished
            && match write.purpose {
                Purpose::Raise => {
                    has_quorum(Mutant::AcceptsMinorityWrite)
                        && (is_current || model.has_mutant(Mutant::AcceptsRaiseOfOldSet))
                }
                Purpose::Refill => false,
                Purpose::Retire => has_quorum(Mutant::RetiresMinority),
                Purpose::Fill => model.has_majority(write.set_number, write.written_stores),
            }
    }

    fn begin_write(&mut self, model: &RecordsModel, epoch: u8, purpose: Purpose) {
        let History { set_number, mut ceiling, .. } = *self.get_history_mut(epoch);
        let mut empty_stores = 0;
        match purpose {
            Purpose::Raise => {
                self.remaining.raises -= 1;
                ceiling += 1;
            }
            Purpose::Refill => {
                self.remaining_refill_count -= 1;
                if !model.has_mutant(Mutant::CountsWritesFromBeforeRefill) {
                    let writes = self.writes.iter_mut().filter(|write| write.epoch == epoch);
                    writes.for_each(|write| write.written_stores = 0);
                }
                let stores = (0..MAX_STORE_COUNT).filter(|store| self.records[*store].is_none());
                empty_stores = stores.map(|store| 1 << store).sum();
            }
            Purpose::Retire => {
                self.remaining.moves -= 1;
                self.get_history_mut(epoch).phase = Phase::Retiring;
            }
            Purpose::Fill => self.get_history_mut(epoch).phase = Phase::Filling,
        }
        self.writes.push(Write {
            purpose,
            epoch,
            set_number,
            ceiling,
            empty_stores,
            written_stores: 0,
            is_finished: false,
        });
    }

    fn write_record(&mut self, model: &RecordsModel, write: usize, store: usize) {
        let own = &mut self.writes[write];
        let Write { purpose, epoch, set_number, ceiling, .. } = *own;
        let old = self.records[store].filter(|old| old.set_number >= set_number);
        let mut record = old.unwrap_or(Record { set_number, owner: epoch, ..Record::default() });
        if !model.has_mutant(Mutant::KeepsLowerOwner) {
            record.owner = epoch;
        }
        let is_replaced = model.has_mutant(Mutant::ReplacesCeiling);
        record.ceiling = if is_replaced { ceiling } else { record.ceiling.max(ceiling) };
        record.is_retired |= purpose == Purpose::Retire;
        self.records[store] = Some(record);
        if !own.is_finished {
            own.written_stores |= 1 << store;
        }
        // The new record gets the highest ceiling of the other stores.
        if purpose == Purpose::Refill {
            own.ceiling = record.ceiling;
        }
    }

    fn finish_write(&mut self, model: &RecordsModel, write: usize) {
        let Write { purpose, epoch, ceiling, .. } = self.writes[write];
        (self.writes[write].is_finished, self.writes[write].written_stores) = (true, 0);
        let own = self.get_history_mut(epoch);
        match purpose {
            Purpose::Raise => {
                let leaves = (1u8 << ceiling).saturating_sub(1 << own.ceiling);
                own.ceiling = own.ceiling.max(ceiling);
                self.has_reuse |= self.spent_leaves & leaves != 0;
                self.spent_leaves |= leaves;
                self.spending_epochs |= u8::from(leaves != 0) << epoch;
            }
            Purpose::Retire => {
                own.set_number += 1;
                self.begin_write(model, epoch, Purpose::Fill);
            }
            Purpose::Fill | Purpose::Refill => own.phase = Phase::Serving,
        }
    }

    /// Runs the unfinished steps of the first history's move, as its next leader would.
    fn can_finish_move(&self, model: &RecordsModel) -> bool {
        let mut state = self.clone();
        while let Some(write) = state.writes.iter().position(|write| {
            !matches!(write.purpose, Purpose::Raise | Purpose::Refill) && !write.is_finished
        }) {
            for store in 0..MAX_STORE_COUNT {
                model.try_action(&mut state, Action::WriteRecord { write, store });
            }
            if !model.try_action(&mut state, Action::FinishWrite { write }) {
                return false;
            }
        }
        true
    }

    fn has_claimable_majority(&self, model: &RecordsModel, set_number: u8) -> bool {
        let stores = list_bits(model.get_stores(set_number));
        let stores = stores.filter(|store| {
            self.records[*store].is_some_and(|it| it.is_claimable(model, set_number))
        });
        model.has_majority(set_number, stores.map(|store| 1 << store).sum())
    }

    /// Returns the ceiling with which a restore may finish the fill of `set_number`.
    fn find_inherited_ceiling(&self, model: &RecordsModel, set_number: u8) -> Option<u8> {
        let earlier = set_number.checked_sub(1)?;
        let records = list_bits(model.get_stores(set_number)).map(|store| self.records[store]);
        let is_usable = |record: Option<Record>| {
            record.map_or(model.has_mutant(Mutant::InheritsIntoEmptyStore), |record| {
                record.set_number < set_number || record.is_claimable(model, set_number)
            })
        };
        let records = Vec::from_iter(records);
        let filled = records.iter().flatten().filter(|record| record.set_number == set_number);
        let retired_stores = Vec::from_iter(list_bits(model.get_stores(earlier)).filter(|store| {
            self.records[*store].is_some_and(|record| {
                (record.set_number, record.is_stub) == (earlier, false)
                    && (record.is_retired || model.has_mutant(Mutant::InheritsWithoutRetirement))
            })
        }));
        let is_retired = model.has_majority(earlier, retired_stores.iter().map(|it| 1 << it).sum());
        let retired = retired_stores.iter().filter_map(|store| self.records[*store]);
        let ceiling = filled.map(|record| record.ceiling).max();
        let ceiling = ceiling.or(retired.map(|record| record.ceiling).max().filter(|_| is_retired));
        ceiling.filter(|_| records.into_iter().all(is_usable))
    }

    fn has_lost_record(&self, model: &RecordsModel) -> bool {
        self.remaining.store_losses < model.config.bounds.store_losses
    }

    fn get_history_mut(&mut self, epoch: u8) -> &mut History {
        self.histories[usize::from(epoch)]
            .as_mut()
            .expect("an action names an epoch that has begun")
    }
}

impl Record {
    fn has_set_number(self, model: &RecordsModel, set_number: u8) -> bool {
        self.set_number == set_number || model.has_mutant(Mutant::IgnoresSetNumber)
    }

    fn is_claimable(self, model: &RecordsModel, set_number: u8) -> bool {
        self.has_set_number(model, set_number)
            && (!self.is_retired || model.has_mutant(Mutant::ClaimsRetiredRecord))
    }
}

impl RecordsModel {
    fn get_stores(&self, set_number: u8) -> u8 {
        self.config.store_lists[usize::from(set_number)]
    }

    fn has_majority(&self, set_number: u8, stores: u8) -> bool {
        is_majority(list_bits(stores).count(), list_bits(self.get_stores(set_number)).count())
    }
}
