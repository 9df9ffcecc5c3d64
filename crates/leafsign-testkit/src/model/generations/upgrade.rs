//! A key from before the sectors gets its `recovery_start`, while release 0.4.0 can still restore.
//!
//! The start is agreed like a value in Paxos: it is logged, written to the records with its epoch,
//! and enabled once a majority holds it. A write or a claim reaches its stores in one action.
//! Generation 1 has one atomic record, and spends its whole sector at once.

use stateright::Property;

use super::DISJOINT_GENERATIONS;
use crate::model::{Model, Protocol, is_majority, list_bits};

pub const ONE_LAYOUT: &str = "every history that can recover a key gives it the same sectors";

const CAPACITY: u8 = 3;
const STORE_COUNT: usize = 3;
/// Like every set of stores here, each is a bit set.
const MAJORITIES: [u8; 3] = [0b011, 0b101, 0b110];
const MINORITIES: [u8; 3] = [0b001, 0b010, 0b100];

pub type UpgradeModel = Model<State>;

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    /// In generation 0.
    pub restores: u8,
    pub minority_writes: u8,
    pub moves: u8,
    /// A limit: the stores go back to before the upgrade, or release 0.4.0 restores on new ones.
    pub store_rollbacks: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    EnablesBeforeAcceptance,
    /// Release 0.4.0 can read a record that has a start.
    OldReleaseReadsNewFormat,
    RestoreIgnoresRecordedStart,
    /// A restore prefers a start that its data has logged, but not enabled, to the records'.
    RestorePrefersLoggedStart,
    RestoreTakesLowestStart,
    RestoreTakesHighestStart,
    /// A move writes no start for a key that the state lacks.
    MoveDropsStartOfAbsentKey,
    /// A recovery skips to the start, although the ceiling of its data is higher.
    RecoveryIgnoresCeiling,
    /// A recovery takes a start from a record of generation 0.
    RecoveryTakesRecordedStart,
    /// A key from before the sectors gets its start in generation 1.
    ChoosesStartInLaterGeneration,
}

/// What a cold start finds on the disks.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Backup {
    BeforeKey,
    BeforeUpgrade,
    /// The present state of this history.
    OfHistory(usize),
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    InstallRelease {
        history: usize,
    },
    LogStart {
        history: usize,
        start: u8,
    },
    /// With a majority in `stores`, this enables the start, and spends the leaf that it `raises`.
    WriteRecords {
        history: usize,
        stores: u8,
        raises: bool,
    },
    /// The latest history fills new stores from its state.
    MoveStores,
    RollBackStores,
    Restore {
        backup: Backup,
        stores: u8,
        is_upgraded: bool,
    },
    /// A recovery, or a restore on the stores of that recovery.
    StartInGeneration1 {
        backup: Backup,
    },
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Record {
    owner: usize,
    ceiling: u8,
    /// The history that wrote the start, and the start.
    start: Option<(usize, u8)>,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Ledger {
    is_upgraded: bool,
    is_key_absent: bool,
    ceiling: u8,
    start: Option<u8>,
    is_start_enabled: bool,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    /// Sorted, since the stores are interchangeable.
    records: [Record; STORE_COUNT],
    histories: Vec<Ledger>,
    /// The ceiling and the start in the record of generation 1.
    later_record: Option<(u8, Option<u8>)>,
    remaining: Bounds,

    // The remaining fields are for the checker only, and are bit sets.
    generation_0_leaves: u8,
    generation_1_leaves: u8,
    enabled_starts: u8,
}

impl Protocol for State {
    type Config = Bounds;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &UpgradeModel) -> Self {
        State { histories: vec![Ledger::default()], remaining: model.config, ..State::default() }
    }

    fn list_actions(&self, model: &UpgradeModel, actions: &mut Vec<Action>) {
        for history in 0..self.histories.len() {
            self.list_history_actions(model, history, actions);
        }
        if self.remaining.moves > 0 && self.histories.last().is_some_and(|it| it.is_upgraded) {
            actions.push(Action::MoveStores);
        }
        if self.remaining.store_rollbacks > 0 {
            actions.push(Action::RollBackStores);
        }
        let later_backups = (0..self.histories.len()).map(Backup::OfHistory);
        for backup in [Backup::BeforeKey, Backup::BeforeUpgrade].into_iter().chain(later_backups) {
            actions.push(Action::StartInGeneration1 { backup });
            for stores in MAJORITIES.into_iter().filter(|_| self.remaining.restores > 0) {
                actions.push(Action::Restore { backup, stores, is_upgraded: true });
                if !self.read_backup(backup).is_upgraded && self.has_old_format(model, stores) {
                    actions.push(Action::Restore { backup, stores, is_upgraded: false });
                }
            }
        }
    }

    fn apply_action(&mut self, model: &UpgradeModel, action: Action) {
        match action {
            Action::InstallRelease { history } => self.histories[history].is_upgraded = true,
            Action::LogStart { history, start } => {
                self.histories[history].start = Some(start);
                if model.has_mutant(Mutant::EnablesBeforeAcceptance) {
                    self.enable_start(history);
                }
            }
            Action::WriteRecords { history, stores, raises } => {
                self.write_records(history, stores, raises);
            }
            Action::MoveStores => {
                self.remaining.moves -= 1;
                let owner = self.histories.len() - 1;
                let Ledger { ceiling, start, is_key_absent, .. } = self.histories[owner];
                let is_dropped =
                    is_key_absent && model.has_mutant(Mutant::MoveDropsStartOfAbsentKey);
                let start = start.filter(|_| !is_dropped).map(|start| (owner, start));
                self.records = [Record { owner, ceiling, start }; STORE_COUNT];
            }
            Action::RollBackStores => {
                self.remaining.store_rollbacks -= 1;
                self.records = Default::default();
            }
            Action::Restore { backup, stores, is_upgraded } => {
                self.remaining.restores -= 1;
                self.restore(model, Ledger { is_upgraded, ..self.read_backup(backup) }, stores);
            }
            Action::StartInGeneration1 { backup } => {
                self.start_in_generation_1(model, self.read_backup(backup));
            }
        }
        self.records.sort();
    }

    fn list_properties() -> Vec<Property<UpgradeModel>> {
        vec![
            Property::always(DISJOINT_GENERATIONS, |_, state: &State| {
                state.generation_0_leaves & state.generation_1_leaves == 0
            }),
            Property::always(ONE_LAYOUT, |_, state: &State| state.enabled_starts.count_ones() <= 1),
            Property::sometimes("both generations spend every leaf", |_, state: &State| {
                (state.generation_0_leaves, state.generation_1_leaves) == (0b011, 0b100)
            }),
            Property::sometimes(
                "release 0.4.0 passes a start that is enabled later",
                |_, state: &State| {
                    let is_passed =
                        |it: &Ledger| it.is_start_enabled && it.start < Some(it.ceiling);
                    state.histories.iter().any(is_passed) && state.generation_1_leaves != 0
                },
            ),
        ]
    }
}

impl State {
    fn list_history_actions(
        &self,
        model: &UpgradeModel,
        history: usize,
        actions: &mut Vec<Action>,
    ) {
        let ledger = self.histories[history];
        if !ledger.is_upgraded {
            actions.push(Action::InstallRelease { history });
        } else if ledger.start.is_none() && !ledger.is_key_absent {
            let starts = ledger.ceiling.max(1)..CAPACITY;
            actions.extend(starts.map(|start| Action::LogStart { history, start }));
        }
        if ledger.is_key_absent {
            return;
        }
        let minorities = MINORITIES.into_iter().filter(|_| self.remaining.minority_writes > 0);
        for stores in MAJORITIES.into_iter().chain(minorities) {
            let is_owner = list_bits(stores).all(|store| self.records[store].owner <= history);
            if is_owner && (ledger.is_upgraded || self.has_old_format(model, stores)) {
                actions.push(Action::WriteRecords { history, stores, raises: false });
                if ledger.ceiling < ledger.start.unwrap_or(CAPACITY) {
                    actions.push(Action::WriteRecords { history, stores, raises: true });
                }
            }
        }
    }

    fn has_old_format(&self, model: &UpgradeModel, stores: u8) -> bool {
        list_bits(stores).all(|store| self.records[store].start.is_none())
            || model.has_mutant(Mutant::OldReleaseReadsNewFormat)
    }

    fn read_backup(&self, backup: Backup) -> Ledger {
        match backup {
            Backup::BeforeKey => Ledger { is_key_absent: true, ..Ledger::default() },
            Backup::BeforeUpgrade => Ledger::default(),
            Backup::OfHistory(history) => self.histories[history],
        }
    }

    fn write_records(&mut self, history: usize, stores: u8, raises: bool) {
        let ledger = self.histories[history];
        let ceiling = ledger.ceiling + u8::from(raises);
        for store in list_bits(stores) {
            let record = &mut self.records[store];
            (record.owner, record.ceiling) = (history, record.ceiling.max(ceiling));
            record.start = record.start.max(ledger.start.map(|start| (history, start)));
        }
        if !is_majority(list_bits(stores).count(), STORE_COUNT) {
            self.remaining.minority_writes -= 1;
            return;
        }
        self.generation_0_leaves |= (1 << ceiling) - (1 << ledger.ceiling);
        self.histories[history].ceiling = ceiling;
        self.enable_start(history);
    }

    fn enable_start(&mut self, history: usize) {
        let ledger = &mut self.histories[history];
        if let Some(start) = ledger.start {
            ledger.is_start_enabled = true;
            self.enabled_starts |= 1 << start;
        }
    }

    fn restore(&mut self, model: &UpgradeModel, mut ledger: Ledger, stores: u8) {
        let records = self.records;
        let starts = list_bits(stores).filter_map(|store| records[store].start);
        let recorded = match model.mutant {
            _ if !ledger.is_upgraded => None,
            Some(Mutant::RestoreIgnoresRecordedStart) => None,
            Some(Mutant::RestorePrefersLoggedStart) if ledger.start.is_some() => None,
            Some(Mutant::RestoreTakesLowestStart) => starts.min_by_key(|(_, start)| *start),
            Some(Mutant::RestoreTakesHighestStart) => starts.max_by_key(|(_, start)| *start),
            _ => starts.max(),
        };
        if !ledger.is_start_enabled {
            ledger.start = recorded.map(|(_, start)| start).or(ledger.start);
        }
        for store in list_bits(stores) {
            self.records[store].owner = self.histories.len();
            ledger.ceiling = ledger.ceiling.max(records[store].ceiling);
        }
        self.histories.push(ledger);
    }

    /// A key without an enabled start, in the data or in this generation's record, never signs.
    fn start_in_generation_1(&mut self, model: &UpgradeModel, ledger: Ledger) {
        let (stored_ceiling, stored_start) = self.later_record.get_or_insert_default();
        let fallback = match model.mutant {
            Some(Mutant::RecoveryTakesRecordedStart) => {
                self.records.iter().filter_map(|it| it.start).max().map(|(_, start)| start)
            }
            Some(Mutant::ChoosesStartInLaterGeneration) => Some(CAPACITY - 1),
            _ => None,
        };
        let start = ledger.start.filter(|_| ledger.is_start_enabled).or(*stored_start).or(fallback);
        let Some(start) = start.filter(|_| !ledger.is_key_absent) else { return };
        let ignores_ceiling = model.has_mutant(Mutant::RecoveryIgnoresCeiling);
        let bound = if ignores_ceiling { start } else { start.max(ledger.ceiling) };
        (*stored_ceiling, *stored_start) = (bound.max(*stored_ceiling), Some(start));
        self.generation_1_leaves |= (1 << CAPACITY) - (1 << *stored_ceiling);
        self.enabled_starts |= 1 << start;
    }
}
