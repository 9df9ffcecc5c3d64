//! The operator's answers after a restart or a restore, for one two-level key in one generation.
//!
//! The `records` model justifies one record instead of three stores, and a history that reserves
//! nothing once the next one starts. Every history gives a lower tree a different root.

use stateright::Property;

use super::{LOWER_LEAVES, Model, Protocol, TOP_LEAVES};

const TREE_LEAF_COUNT: u8 = 2;
/// A restore can drop the key, and another one can then be created under its name.
const MAX_KEY_COUNT: usize = 2;

pub type ColdStartModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub bounds: Bounds,
    /// A limit: whether the operator may pass `--nothing-lost` or `--stores-intact` after a
    /// rollback of the stores.
    pub denies_rollback: bool,
}

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub spent_leaves: u8,
    /// With zero, the key exists in every backup.
    pub key_creations: u8,
    pub backups: u8,
    pub cold_starts: u8,
    /// With zero, the record exists from the start. Otherwise release 0.1.0 runs first.
    pub upgrades: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// S7: a cold start is automatic without a surviving process.
    StartsWithoutSurvivor,
    /// S7: a surviving process counts although the log lacks its mark.
    IgnoresMarkOfSurvivor,
    /// S7: `--nothing-lost` is accepted although the log lacks a committed entry.
    AcceptsNothingLostWithMissingMark,
    /// `--restored` trusts the stores without heads ahead of the log or a surviving process.
    AssumesIntactStores,
    /// A write drops the ceilings of the keys that the ledger lacks.
    DropsCeilingsOfAbsentKeys,
    /// H6: a skip is not rounded up to the end of a lower tree whose certificate the data lacks.
    OmitsRounding,
    /// S10: an upgrade replaces an existing record.
    UpgradeReplacesRecord,
    /// S10: the first ceiling does not cover the trees that are certified ahead of the frontier.
    UpgradeIgnoresCertifiedTrees,
    /// S10: a key from before the upgrade that has no ceiling counts as unused.
    TrustsAbsentCeiling,
}

/// How a cold start is authorized.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Answer {
    Automatic,
    NothingLost,
    Restored,
    StoresIntact,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct ColdStart {
    pub backup: usize,
    pub answer: Answer,
    /// Whether the stores go back to the time of the backup too.
    pub restores_stores: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    /// Reserves a leaf, certifies its tree if necessary, and spends it.
    SpendLeaf,
    CreateKey,
    BackUp,
    /// Release 0.1.0 goes back to `backup`, which lacks the key.
    DropKey {
        backup: usize,
    },
    /// Upgrades the running ledger, or the disks in `backup`.
    Upgrade {
        backup: Option<usize>,
    },
    ColdStart(ColdStart),
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Key {
    /// Stands for the public key.
    index: usize,
    frontier: u8,
    certified_tree_count: u8,
    is_from_version_1: bool,
}

/// The ceiling of each key.
type Record = [Option<u8>; MAX_KEY_COUNT];

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Backup {
    key: Option<Key>,
    record: Option<Record>,
    /// Whether the log passes the marks that the heads hold now.
    passes_heads: bool,
    /// Whether it contains the mark of a signer that has run since the backup.
    has_signer_mark: bool,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    key: Option<Key>,
    /// `None` before the upgrade.
    record: Option<Record>,
    backups: Vec<Backup>,
    key_count: usize,
    remaining: Bounds,

    // The remaining fields are for the checker only.
    used_leaves: [u32; MAX_KEY_COUNT],
    certified_trees: [u32; MAX_KEY_COUNT],
    has_lower_reuse: bool,
    has_top_reuse: bool,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &ColdStartModel) -> Self {
        let bounds = model.config.bounds;
        let record = (bounds.upgrades == 0).then(Record::default);
        let mut state = State { record, remaining: bounds, ..State::default() };
        if bounds.key_creations == 0 {
            state.create_key();
        }
        state.back_up();
        state
    }

    fn list_actions(&self, model: &ColdStartModel, actions: &mut Vec<Action>) {
        use Answer::*;
        let (remaining, is_upgraded) = (self.remaining, self.record.is_some());
        let replaces_record = model.has_mutant(Mutant::UpgradeReplacesRecord);
        let simple_actions = [
            (Action::SpendLeaf, remaining.spent_leaves > 0 && self.key.is_some()),
            (Action::CreateKey, remaining.key_creations > 0 && self.key.is_none()),
            (Action::BackUp, remaining.backups > 0),
            (Action::DropKey { backup: 0 }, !is_upgraded && self.backups[0].key.is_none()),
            (Action::Upgrade { backup: None }, !is_upgraded),
            (Action::Upgrade { backup: Some(0) }, is_upgraded && replaces_record),
        ];
        actions.extend(simple_actions.iter().filter(|pair| pair.1).map(|pair| pair.0));
        for backup in (0..self.backups.len()).filter(|_| remaining.cold_starts > 0 && is_upgraded) {
            for restores_stores in [false, true] {
                let starts = [Automatic, NothingLost, Restored, StoresIntact]
                    .map(|answer| ColdStart { backup, answer, restores_stores });
                let starts = starts.into_iter().filter(|start| self.is_authorized(model, *start));
                actions.extend(starts.map(Action::ColdStart));
            }
        }
    }

    fn apply_action(&mut self, model: &ColdStartModel, action: Action) {
        match action {
            Action::SpendLeaf => self.spend_leaf(model),
            Action::CreateKey => {
                self.remaining.key_creations -= 1;
                self.create_key();
            }
            Action::BackUp => {
                self.remaining.backups -= 1;
                return self.back_up();
            }
            Action::DropKey { backup } => self.key = self.backups[backup].key,
            Action::Upgrade { backup } => self.upgrade_ledger(model, backup),
            Action::ColdStart(cold_start) => self.start_epoch(model, cold_start),
        }
        self.backups.iter_mut().for_each(|backup| backup.passes_heads = false);
    }

    fn list_properties() -> Vec<Property<ColdStartModel>> {
        vec![
            Property::always(LOWER_LEAVES, |_, state: &State| !state.has_lower_reuse),
            Property::always(TOP_LEAVES, |_, state: &State| !state.has_top_reuse),
            Property::sometimes("a key signs after a skip", |_, state: &State| {
                !(state.used_leaves[0] + 1).is_power_of_two()
            }),
            Property::sometimes("a dropped key returns with a restore", |_, state: &State| {
                state.key_count == 2 && state.key.is_some_and(|key| key.index == 0)
            }),
            Property::sometimes(
                "a key from before the upgrade is restored",
                |model, state: &State| {
                    state.key.is_some_and(|key| key.is_from_version_1)
                        && state.remaining.cold_starts < model.config.bounds.cold_starts
                },
            ),
        ]
    }
}

impl State {
    /// With intact stores the operator may give any answer; answers about restored ones are true.
    fn is_authorized(&self, model: &ColdStartModel, start: ColdStart) -> bool {
        let backup = self.backups[start.backup];
        let Some(record) = (if start.restores_stores { backup.record } else { self.record }) else {
            return false;
        };
        let is_unbounded = |key: Key| key.is_from_version_1 && record[key.index].is_none();
        if backup.key.is_some_and(is_unbounded) && !model.has_mutant(Mutant::TrustsAbsentCeiling) {
            return false;
        }
        let is_mark_missing =
            backup.record.is_none() || !(start.restores_stores || backup.passes_heads);
        let has_survivor =
            backup.has_signer_mark || model.has_mutant(Mutant::IgnoresMarkOfSurvivor);
        let is_plausible = !start.restores_stores || model.config.denies_rollback;
        match start.answer {
            Answer::Automatic => {
                !is_mark_missing
                    && (has_survivor || model.has_mutant(Mutant::StartsWithoutSurvivor))
            }
            Answer::NothingLost => {
                is_plausible
                    && (!is_mark_missing
                        || model.has_mutant(Mutant::AcceptsNothingLostWithMissingMark))
            }
            Answer::Restored => {
                is_mark_missing || has_survivor || model.has_mutant(Mutant::AssumesIntactStores)
            }
            Answer::StoresIntact => is_plausible,
        }
    }

    fn create_key(&mut self) {
        let is_from_version_1 = self.record.is_none();
        self.key = Some(Key { index: self.key_count, is_from_version_1, ..Key::default() });
        self.key_count += 1;
    }

    fn back_up(&mut self) {
        let (key, record) = (self.key, self.record);
        self.backups.push(Backup { key, record, passes_heads: true, has_signer_mark: true });
    }

    fn spend_leaf(&mut self, model: &ColdStartModel) {
        self.remaining.spent_leaves -= 1;
        self.backups.iter_mut().for_each(|backup| backup.has_signer_mark = false);
        let key = self.key.as_mut().expect("SpendLeaf needs a key");
        if let Some(record) = &mut self.record {
            if model.has_mutant(Mutant::DropsCeilingsOfAbsentKeys) {
                record[1 - key.index] = None;
            }
            record[key.index] = record[key.index].max(Some(key.frontier + 1));
        }
        // Release 0.1.0 certifies one tree ahead.
        let tree = key.frontier / TREE_LEAF_COUNT;
        let tree_count = key.certified_tree_count.max(tree + 1 + u8::from(self.record.is_none()));
        let trees = (1 << tree_count) - (1 << key.certified_tree_count.max(tree));
        self.has_top_reuse |= self.certified_trees[key.index] & trees != 0;
        self.certified_trees[key.index] |= trees;
        self.has_lower_reuse |= self.used_leaves[key.index] >> key.frontier & 1 != 0;
        self.used_leaves[key.index] |= 1 << key.frontier;
        (key.frontier, key.certified_tree_count) = (key.frontier + 1, tree_count);
    }

    fn upgrade_ledger(&mut self, model: &ColdStartModel, backup: Option<usize>) {
        self.key = backup.map_or(self.key, |backup| self.backups[backup].key);
        let mut record = Record::default();
        if let Some(key) = self.key {
            let last_tree = key.certified_tree_count.checked_sub(1);
            let last_tree =
                last_tree.filter(|_| !model.has_mutant(Mutant::UpgradeIgnoresCertifiedTrees));
            let certified_end = last_tree.map_or(0, |tree| tree * TREE_LEAF_COUNT + 1);
            record[key.index] = Some(key.frontier.max(certified_end));
        }
        self.record = Some(record);
    }

    fn start_epoch(&mut self, model: &ColdStartModel, start: ColdStart) {
        self.remaining.cold_starts -= 1;
        let backup = self.backups[start.backup];
        self.key = backup.key;
        if start.restores_stores {
            self.record = backup.record;
        }
        if let Some(key) = &mut self.key
            && matches!(start.answer, Answer::Restored | Answer::StoresIntact)
        {
            let ceiling = self.record.and_then(|record| record[key.index]);
            key.frontier = key.frontier.max(ceiling.unwrap_or(0));
            let is_certified = key.frontier / TREE_LEAF_COUNT < key.certified_tree_count;
            if !is_certified && !model.has_mutant(Mutant::OmitsRounding) {
                key.frontier = key.frontier.next_multiple_of(TREE_LEAF_COUNT);
            }
        }
    }
}
