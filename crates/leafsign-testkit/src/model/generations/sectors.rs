//! The sectors of one two-level key, across restores, recoveries and copies of the stores.
//!
//! A set of stores is one atomic record, as the `records` and `claims` models justify. Every
//! signature has another message, and every build of a lower tree another root.

use stateright::Property;

use super::DISJOINT_GENERATIONS;
use crate::model::{LOWER_LEAVES, Model, Protocol, TOP_LEAVES, insert_sorted};

pub const FULL_FIRST_SECTOR: &str = "a key that is created in any generation gets its first sector";

const TREE_LEAF_COUNT: u8 = 2;
const CAPACITY: u8 = 8;
const GENERATION_COUNT: usize = 3;
/// An imported key has signed with the leaves below this one.
const FIRST_UNUSED_LEAF: u8 = TREE_LEAF_COUNT;

pub type SectorsModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub is_imported: bool,
    pub bounds: Bounds,
    /// Whether only [`DISJOINT_GENERATIONS`] must hold.
    pub tolerates_reuse_within_generation: bool,
    /// The stated limit that traces may pass.
    pub passed_limit: Option<Limit>,
}

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub backups: u8,
    pub restores: u8,
    pub recoveries: u8,
    /// A copy that is used later is also a rollback of every store.
    pub store_copies: u8,
}

/// False statements of the operator.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Limit {
    RepeatedGeneration,
    FalseFirstLeaf,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// A recovery skips to the highest ceiling of any history, as a perfect skip by time would.
    SkipsToHighestCeiling,
    RaisesPastSector,
    /// A sector starts within a lower tree.
    SplitsLowerTree,
    /// H7: the next lower tree is certified before a ceiling reaches it.
    CertifiesAboveCeiling,
    /// A restore skips only to the record's ceiling, which a key that it lacks does not have.
    RestoreOmitsSectorStart,
    /// A restore accepts data of a later generation than the stores.
    RestoresOnEarlierGeneration,
    /// A created key counts its sectors from generation 0.
    CreatesKeyInGeneration0,
    /// An imported key counts its sectors from the generation of the import.
    ImportsIntoFirstSector,
    /// The sectors of an imported key start at its first leaf.
    ShiftsSectorsByFirstLeaf,
    /// An import is accepted although the record has the key.
    AcceptsSecondImport,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    CreateKey {
        history: usize,
    },
    ImportKey {
        history: usize,
        first_leaf: u8,
    },
    /// Raises the ceiling by one leaf, certifies its tree if necessary, and signs.
    SpendLeaf {
        history: usize,
    },
    BackUp {
        history: usize,
    },
    CopyStores {
        record: usize,
    },
    Restore {
        backup: usize,
        record: usize,
    },
    /// Starts `generation` on new stores.
    Recover {
        backup: usize,
        generation: u8,
    },
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Key {
    /// The generation that owns the first sector.
    first_generation: u8,
    /// Zero, except with [`Mutant::ShiftsSectorsByFirstLeaf`].
    sector_offset: u8,
    frontier: u8,
    certified_trees: u8,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Ledger {
    generation: u8,
    key: Option<Key>,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct History {
    ledger: Ledger,
    record: usize,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Record {
    generation: u8,
    owner: usize,
    ceiling: Option<u8>,
}

/// The leaves of one level that have signed, as a bit set per generation.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct SignedLeaves {
    by_generation: [u8; GENERATION_COUNT],
    has_reuse: bool,
}

impl SignedLeaves {
    fn insert(&mut self, generation: u8, leaf: u8) {
        self.has_reuse |= self.by_generation.iter().any(|leaves| leaves >> leaf & 1 != 0);
        self.by_generation[usize::from(generation)] |= 1 << leaf;
    }

    fn are_generations_disjoint(&self) -> bool {
        let [first, second, third] = self.by_generation;
        first & second == 0 && (first | second) & third == 0
    }
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    histories: Vec<History>,
    records: Vec<Record>,
    /// One of them precedes the key.
    backups: Vec<Ledger>,
    is_key_created: bool,
    remaining: Bounds,

    // The remaining fields are for the checker only.
    lower_leaves: SignedLeaves,
    top_leaves: SignedLeaves,
    has_short_first_sector: bool,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &SectorsModel) -> Self {
        let mut state = State {
            histories: vec![History::default()],
            records: vec![Record::default()],
            backups: vec![Ledger::default()],
            remaining: model.config.bounds,
            ..State::default()
        };
        if model.config.is_imported {
            (0..FIRST_UNUSED_LEAF).for_each(|leaf| state.lower_leaves.insert(0, leaf));
            state.top_leaves.insert(0, 0);
        }
        state
    }

    fn list_actions(&self, model: &SectorsModel, actions: &mut Vec<Action>) {
        for history in 0..self.histories.len() {
            self.list_history_actions(model, history, actions);
        }
        if self.remaining.store_copies > 0 {
            actions.extend((0..self.records.len()).map(|record| Action::CopyStores { record }));
        }
        for (backup, ledger) in self.backups.iter().enumerate() {
            for (record, stored) in self.records.iter().enumerate() {
                let is_accepted = ledger.generation <= stored.generation
                    || model.has_mutant(Mutant::RestoresOnEarlierGeneration);
                if self.remaining.restores > 0 && is_accepted {
                    actions.push(Action::Restore { backup, record });
                }
            }
            for generation in ledger.generation + 1..GENERATION_COUNT as u8 {
                let is_asserted = self.records.iter().all(|it| it.generation != generation)
                    || model.config.passed_limit == Some(Limit::RepeatedGeneration);
                if self.remaining.recoveries > 0 && is_asserted {
                    actions.push(Action::Recover { backup, generation });
                }
            }
        }
    }

    fn apply_action(&mut self, model: &SectorsModel, action: Action) {
        match action {
            Action::CreateKey { history } => {
                self.is_key_created = true;
                let counts_from_0 = model.has_mutant(Mutant::CreatesKeyInGeneration0);
                let key = self.add_key(model, history, !counts_from_0, 0);
                self.has_short_first_sector = key.frontier > 0;
            }
            Action::ImportKey { history, first_leaf } => {
                let counts_from_import = model.has_mutant(Mutant::ImportsIntoFirstSector);
                self.add_key(model, history, counts_from_import, first_leaf);
            }
            Action::SpendLeaf { history } => self.spend_leaf(model, history),
            Action::BackUp { history } => {
                self.remaining.backups -= 1;
                insert_sorted(&mut self.backups, self.histories[history].ledger);
            }
            Action::CopyStores { record } => {
                self.remaining.store_copies -= 1;
                self.records.push(self.records[record]);
            }
            Action::Restore { backup, record } => {
                self.remaining.restores -= 1;
                let skips_to_sector = !model.has_mutant(Mutant::RestoreOmitsSectorStart);
                self.start_history(model, self.backups[backup], record, skips_to_sector);
            }
            Action::Recover { backup, generation } => {
                self.remaining.recoveries -= 1;
                let skips_to_sector = !model.has_mutant(Mutant::SkipsToHighestCeiling);
                let ceilings = self.records.iter().filter_map(|record| record.ceiling);
                let ceiling = ceilings.max().filter(|_| !skips_to_sector);
                self.records.push(Record { generation, owner: 0, ceiling });
                let record = self.records.len() - 1;
                self.start_history(model, self.backups[backup], record, skips_to_sector);
            }
        }
        if self.remaining.restores + self.remaining.recoveries == 0 {
            (self.backups, self.remaining) = Default::default();
        }
    }

    fn list_properties() -> Vec<Property<SectorsModel>> {
        vec![
            Property::always(DISJOINT_GENERATIONS, |_, state: &State| {
                state.lower_leaves.are_generations_disjoint()
                    && state.top_leaves.are_generations_disjoint()
            }),
            Property::always(LOWER_LEAVES, |model, state: &State| {
                !state.lower_leaves.has_reuse || model.config.tolerates_reuse_within_generation
            }),
            Property::always(TOP_LEAVES, |model, state: &State| {
                !state.top_leaves.has_reuse || model.config.tolerates_reuse_within_generation
            }),
            Property::always(FULL_FIRST_SECTOR, |_, state: &State| !state.has_short_first_sector),
            Property::sometimes("three generations spend every leaf", |_, state: &State| {
                state.lower_leaves.by_generation == [0b1111, 0b11_0000, 0b1100_0000]
            }),
            Property::sometimes("a key of generation 1 is recovered", |_, state: &State| {
                state.lower_leaves.by_generation == [0, 0b1111, 0b11_0000]
            }),
            Property::sometimes("a second import signs", |model, state: &State| {
                model.config.is_imported
                    && model.config.bounds.backups == 0
                    && state.lower_leaves.by_generation[..2] == [0b1111, 0b11_0000]
            }),
        ]
    }
}

impl State {
    fn list_history_actions(
        &self,
        model: &SectorsModel,
        history: usize,
        actions: &mut Vec<Action>,
    ) {
        let History { ledger, record } = self.histories[history];
        if self.remaining.backups > 0 && !self.backups.contains(&ledger) {
            actions.push(Action::BackUp { history });
        }
        let record = self.records[record];
        match ledger.key {
            _ if record.owner != history => {}
            Some(key) => {
                let end = match model.has_mutant(Mutant::RaisesPastSector) {
                    true => CAPACITY,
                    false => model.get_sector_start(key, ledger.generation + 1),
                };
                actions.extend((key.frontier < end).then_some(Action::SpendLeaf { history }));
            }
            None if !model.config.is_imported => {
                actions.extend((!self.is_key_created).then_some(Action::CreateKey { history }));
            }
            None if record.ceiling.is_none() || model.has_mutant(Mutant::AcceptsSecondImport) => {
                let is_false = model.config.passed_limit == Some(Limit::FalseFirstLeaf);
                let lowest = if is_false { 0 } else { FIRST_UNUSED_LEAF };
                let first_leaves = [lowest, FIRST_UNUSED_LEAF + TREE_LEAF_COUNT];
                actions
                    .extend(first_leaves.map(|it| Action::ImportKey { history, first_leaf: it }));
            }
            None => {}
        }
    }

    fn add_key(
        &mut self,
        model: &SectorsModel,
        history: usize,
        counts_from_own_generation: bool,
        first_leaf: u8,
    ) -> Key {
        let ledger = &mut self.histories[history].ledger;
        let shifts_sectors = model.has_mutant(Mutant::ShiftsSectorsByFirstLeaf);
        let mut key = Key {
            first_generation: if counts_from_own_generation { ledger.generation } else { 0 },
            sector_offset: if shifts_sectors { first_leaf - FIRST_UNUSED_LEAF } else { 0 },
            ..Key::default()
        };
        key.frontier = first_leaf.max(model.get_sector_start(key, ledger.generation));
        *ledger.key.insert(key)
    }

    fn spend_leaf(&mut self, model: &SectorsModel, history: usize) {
        let History { ledger, record } = &mut self.histories[history];
        let key = ledger.key.as_mut().expect("SpendLeaf needs a key");
        let lookahead = u8::from(model.has_mutant(Mutant::CertifiesAboveCeiling));
        let first_tree = key.frontier / TREE_LEAF_COUNT;
        for tree in first_tree..=first_tree + lookahead {
            if key.certified_trees >> tree & 1 == 0 {
                key.certified_trees |= 1 << tree;
                self.top_leaves.insert(ledger.generation, tree);
            }
        }
        self.lower_leaves.insert(ledger.generation, key.frontier);
        key.frontier += 1;
        let ceiling = &mut self.records[*record].ceiling;
        *ceiling = (*ceiling).max(Some(key.frontier));
    }

    fn start_history(
        &mut self,
        model: &SectorsModel,
        mut ledger: Ledger,
        record: usize,
        skips_to_sector: bool,
    ) {
        let stored = &mut self.records[record];
        stored.owner = self.histories.len();
        ledger.generation = ledger.generation.max(stored.generation);
        if let Some(key) = &mut ledger.key {
            key.frontier = key.frontier.max(stored.ceiling.unwrap_or(0));
            if key.certified_trees >> (key.frontier / TREE_LEAF_COUNT) & 1 == 0 {
                key.frontier = key.frontier.next_multiple_of(TREE_LEAF_COUNT);
            }
            if skips_to_sector {
                key.frontier = key.frontier.max(model.get_sector_start(*key, ledger.generation));
            }
        }
        self.histories.push(History { ledger, record });
    }
}

impl SectorsModel {
    fn get_sector_start(&self, key: Key, generation: u8) -> u8 {
        let second_start = if self.has_mutant(Mutant::SplitsLowerTree) { 3 } else { 4 };
        let start = [0, second_start, 6, CAPACITY][usize::from(generation - key.first_generation)];
        (start + key.sector_offset).min(CAPACITY)
    }
}
