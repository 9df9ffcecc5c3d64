//! Recoveries and restores on three stores, with one compare-and-swap per action.
//!
//! Any cold start can be interrupted, or continue beside a later one. The operator may repeat an
//! interrupted recovery with its number, and cannot tell whether it had finished. Each generation
//! counts its own leaves from zero, as the `sectors` model justifies; generation 0 signs nothing.

use stateright::Property;

use crate::model::{LOWER_LEAVES, Model, Protocol, is_majority};

const STORE_COUNT: usize = 3;
const MAX_GENERATION: u8 = 2;

pub type ClaimsModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub bounds: Bounds,
    /// Whether the operator may pass a number again on these stores.
    pub repeats_generations: bool,
}

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub cold_starts: u8,
    pub raises: u8,
    pub store_losses: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// A repeated recovery starts at its sector, whatever the ceilings that it replaces.
    RecoveryIgnoresCeilings,
    /// The claim of a repeated recovery reads the ceiling, but does not keep it in the record.
    ClaimLowersCeiling,
    RecoveryReplacesLaterGeneration,
    /// A restore counts the record of an earlier generation toward its majority.
    RestoreCountsEarlierGeneration,
    /// A leader replaces the record of an earlier generation, and counts that write.
    RaiseCountsEarlierGeneration,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    BeginRecovery {
        generation: u8,
    },
    /// The restore has read the record in `store`, and adopts its generation.
    BeginRestore {
        store: usize,
    },
    Claim {
        history: usize,
        store: usize,
    },
    FinishColdStart {
        history: usize,
    },
    /// Reserves one more leaf, which is spent once a majority holds it.
    BeginRaise {
        history: usize,
    },
    WriteRecord {
        history: usize,
        store: usize,
    },
    /// The store is emptied, or goes back to generation 0.
    LoseRecord {
        store: usize,
        is_emptied: bool,
    },
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Record {
    generation: u8,
    owner: usize,
    ceiling: u8,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
enum Phase {
    Recovering,
    Restoring,
    Idle,
    Raising,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct History {
    phase: Phase,
    generation: u8,
    ceiling: u8,
    /// The stores that hold its claim, or its current raise.
    written_stores: u8,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    records: [Option<Record>; STORE_COUNT],
    histories: Vec<History>,
    remaining: Bounds,

    // The remaining fields are for the checker only.
    /// A bit set per generation.
    spent_leaves: [u8; MAX_GENERATION as usize + 1],
    has_reuse: bool,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &ClaimsModel) -> Self {
        let records = [None, Some(Record::default()), Some(Record::default())];
        State { records, remaining: model.config.bounds, ..State::default() }
    }

    fn list_actions(&self, model: &ClaimsModel, actions: &mut Vec<Action>) {
        let is_raising = self.histories.iter().any(|history| history.phase == Phase::Raising);
        if self.remaining.raises == 0 && !is_raising {
            return;
        }
        for generation in (1..=MAX_GENERATION).filter(|_| self.remaining.cold_starts > 0) {
            let is_unused = self.histories.iter().all(|history| history.generation != generation);
            if is_unused || model.config.repeats_generations {
                actions.push(Action::BeginRecovery { generation });
            }
        }
        for (store, record) in self.records.iter().enumerate() {
            if record.is_none_or(|record| record.generation == 0) {
                continue;
            }
            if self.remaining.cold_starts > 0 {
                actions.push(Action::BeginRestore { store });
            }
            if self.remaining.store_losses > 0 {
                actions
                    .extend([false, true].map(|it| Action::LoseRecord { store, is_emptied: it }));
            }
        }
        for history in 0..self.histories.len() {
            self.list_history_actions(model, history, actions);
        }
    }

    fn apply_action(&mut self, model: &ClaimsModel, action: Action) {
        match action {
            Action::BeginRecovery { generation } => {
                self.begin_cold_start(Phase::Recovering, generation);
            }
            Action::BeginRestore { store } => {
                let record = self.records[store].expect("BeginRestore needs a record");
                self.begin_cold_start(Phase::Restoring, record.generation);
            }
            Action::Claim { history, store } => {
                let ceiling = self.write_record(history, store, 0);
                let claimant = &mut self.histories[history];
                if claimant.phase == Phase::Recovering
                    && model.has_mutant(Mutant::ClaimLowersCeiling)
                {
                    self.records[store].iter_mut().for_each(|record| record.ceiling = 0);
                }
                let ignores_ceiling = claimant.phase == Phase::Recovering
                    && model.has_mutant(Mutant::RecoveryIgnoresCeilings);
                if !ignores_ceiling {
                    claimant.ceiling = claimant.ceiling.max(ceiling);
                }
            }
            Action::FinishColdStart { history } => self.enter_phase(history, Phase::Idle),
            Action::BeginRaise { history } => {
                self.remaining.raises -= 1;
                self.enter_phase(history, Phase::Raising);
            }
            Action::WriteRecord { history, store } => {
                let History { generation, ceiling, .. } = self.histories[history];
                self.write_record(history, store, ceiling + 1);
                if self.has_written_majority(history) {
                    let leaves = &mut self.spent_leaves[usize::from(generation)];
                    self.has_reuse |= *leaves >> ceiling & 1 != 0;
                    *leaves |= 1 << ceiling;
                    self.histories[history].ceiling += 1;
                    self.enter_phase(history, Phase::Idle);
                }
            }
            Action::LoseRecord { store, is_emptied } => {
                self.remaining.store_losses -= 1;
                self.records[store] = (!is_emptied).then(Record::default);
            }
        }
    }

    fn list_properties() -> Vec<Property<ClaimsModel>> {
        vec![
            Property::always(LOWER_LEAVES, |_, state: &State| !state.has_reuse),
            Property::sometimes("an interrupted recovery is repeated", |_, state: &State| {
                matches!(state.histories[..], [first, second] if first.phase == Phase::Recovering
                    && first.written_stores.count_ones() == 1
                    && second.generation == first.generation
                    && second.ceiling > 0)
            }),
            Property::sometimes("two histories of one generation sign", |_, state: &State| {
                state.histories.iter().any(|history| history.ceiling == 1)
                    && state.spent_leaves.contains(&0b11)
            }),
        ]
    }
}

impl State {
    fn list_history_actions(&self, model: &ClaimsModel, history: usize, actions: &mut Vec<Action>) {
        let History { phase, written_stores, .. } = self.histories[history];
        let stores = (0..STORE_COUNT).filter(|store| written_stores >> store & 1 == 0);
        let stores = stores.filter(|store| self.can_write(model, history, *store));
        match phase {
            Phase::Recovering | Phase::Restoring => {
                actions.extend(stores.map(|store| Action::Claim { history, store }));
                let is_claimed = self.has_written_majority(history);
                actions.extend(is_claimed.then_some(Action::FinishColdStart { history }));
            }
            Phase::Idle if self.remaining.raises > 0 => {
                actions.push(Action::BeginRaise { history })
            }
            Phase::Idle => {}
            Phase::Raising => {
                actions.extend(stores.map(|store| Action::WriteRecord { history, store }));
            }
        }
    }

    fn can_write(&self, model: &ClaimsModel, history: usize, store: usize) -> bool {
        let History { phase, generation, .. } = self.histories[history];
        match (self.records[store], phase) {
            (None, _) => phase == Phase::Recovering,
            (Some(record), _) if record.generation == generation => record.owner <= history,
            (Some(record), _) if record.generation > generation => {
                phase == Phase::Recovering
                    && model.has_mutant(Mutant::RecoveryReplacesLaterGeneration)
            }
            (_, Phase::Recovering) => true,
            (_, Phase::Restoring) => model.has_mutant(Mutant::RestoreCountsEarlierGeneration),
            _ => model.has_mutant(Mutant::RaiseCountsEarlierGeneration),
        }
    }

    /// Returns the ceiling that the record has afterwards.
    fn write_record(&mut self, history: usize, store: usize, ceiling: u8) -> u8 {
        let generation = self.histories[history].generation;
        let replaced = self.records[store].filter(|record| record.generation == generation);
        let ceiling = replaced.map_or(0, |record| record.ceiling).max(ceiling);
        self.records[store] = Some(Record { generation, owner: history, ceiling });
        self.histories[history].written_stores |= 1 << store;
        ceiling
    }

    fn has_written_majority(&self, history: usize) -> bool {
        is_majority(self.histories[history].written_stores.count_ones() as usize, STORE_COUNT)
    }

    fn begin_cold_start(&mut self, phase: Phase, generation: u8) {
        self.remaining.cold_starts -= 1;
        self.histories.push(History { phase, generation, ceiling: 0, written_stores: 0 });
    }

    fn enter_phase(&mut self, history: usize, phase: Phase) {
        self.histories[history] = History { phase, written_stores: 0, ..self.histories[history] };
    }
}
