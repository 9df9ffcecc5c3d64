//! A seal of generation 0 that only a store holds, and the generations that start without that store (R7).
//!
//! One store stands for each set of stores. Generation 0 can move once, and each later generation has a
//! new store. A recovery starts from the only backup, and reads no store of an earlier generation.

use stateright::Property;

use crate::model::{Model, Protocol};

pub const SEAL_SUSPECTS_KEYS: &str = "once the old stores answer and the leader has read them, the sealed history's keys are suspect";
pub const NO_FALSE_SUSPECT: &str = "only a key of a sealed generation is suspect";

/// Generation 0 has the stores 0 and 1, and generation `n` has the store `n + 1`.
const STORE_COUNT: usize = 4;
const OLD_STORE_COUNT: usize = 2;

pub type UnreadStoresModel = Model<State>;

/// How often each action can occur in one trace. At most two generations follow the first.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub keys: u8,
    pub restores: u8,
    /// The calls of `cluster declare-destroyed` for a store that can still return.
    pub false_declarations: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// A recovery lists no store.
    IgnoresUnreadStores,
    /// A plain restore lists no store, although its data is of an earlier generation.
    RestoreOmitsStores,
    /// A generation drops the stores that the previous one has not read.
    DropsInheritedStores,
    /// A read that finds no record ends the reads of its store.
    FinishesMissingRecord,
    /// The stores that a record names are not added.
    IgnoresRecordedStores,
    /// A generation gives its own count of keys to the stores that it inherits.
    SharesKeyCount,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub enum Access {
    #[default]
    Available,
    Unreachable,
    /// The store answers, but the disk with its record is not attached.
    RecordMissing,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    CreateKey,
    TakeBackup,
    MoveStores,
    /// The store records the seal of generation 0, and every disk is lost.
    Seal,
    SetAccess {
        store: usize,
        access: Access,
    },
    StartGeneration,
    /// A plain restore on the store of the latest generation.
    Restore,
    ReadStore {
        store: usize,
    },
    DeclareDestroyed {
        store: usize,
    },
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Key {
    /// The generation that has created it.
    generation: u8,
    is_suspect: bool,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct Ledger {
    generation: u8,
    store: usize,
    keys: Vec<Key>,
    /// By unread store, the count of the keys that its generation can have used.
    unread_key_counts: [Option<usize>; STORE_COUNT],
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    /// `None` between the seal and the next generation.
    ledger: Option<Ledger>,
    backup: Ledger,
    generation: u8,
    /// Whether the record in store 0 names store 1.
    has_moved: bool,
    sealed_store: Option<usize>,
    accesses: [Access; OLD_STORE_COUNT],
    remaining: Bounds,
}

impl Protocol for State {
    type Config = Bounds;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &UnreadStoresModel) -> Self {
        State { ledger: Some(Ledger::default()), remaining: model.config, ..State::default() }
    }

    fn list_actions(&self, _: &UnreadStoresModel, actions: &mut Vec<Action>) {
        let (is_running, remaining) = (self.ledger.is_some(), self.remaining);
        let mut candidates = vec![
            (Action::CreateKey, is_running && remaining.keys > 0),
            (Action::TakeBackup, is_running),
            (Action::MoveStores, is_running && self.generation == 0 && !self.has_moved),
            (Action::Seal, is_running && self.generation == 0),
            (Action::StartGeneration, usize::from(self.generation) + OLD_STORE_COUNT < STORE_COUNT),
            (Action::Restore, self.generation > 0 && remaining.restores > 0),
        ];
        for store in 0..OLD_STORE_COUNT {
            let accesses = [Access::Available, Access::Unreachable, Access::RecordMissing];
            candidates.extend(accesses.map(|access| (Action::SetAccess { store, access }, true)));
        }
        for store in self.list_unread_stores() {
            let can_read = self.get_access(store) != Access::Unreachable;
            candidates.push((Action::ReadStore { store }, can_read));
            candidates.push((Action::DeclareDestroyed { store }, remaining.false_declarations > 0));
        }
        actions.extend(candidates.iter().filter(|pair| pair.1).map(|pair| pair.0));
    }

    fn apply_action(&mut self, model: &UnreadStoresModel, action: Action) {
        match action {
            Action::CreateKey => {
                self.remaining.keys -= 1;
                let key = Key { generation: self.generation, is_suspect: false };
                self.get_ledger().keys.push(key);
            }
            Action::TakeBackup => self.backup = self.get_ledger().clone(),
            Action::MoveStores => (self.has_moved, self.get_ledger().store) = (true, 1),
            Action::Seal => self.sealed_store = self.ledger.take().map(|ledger| ledger.store),
            Action::SetAccess { store, access } => self.accesses[store] = access,
            Action::StartGeneration => {
                self.generation += 1;
                self.restore_backup(model, true);
            }
            Action::Restore => {
                self.remaining.restores -= 1;
                self.restore_backup(model, !model.has_mutant(Mutant::RestoreOmitsStores));
            }
            Action::ReadStore { store } => self.read_store(model, store),
            Action::DeclareDestroyed { store } => {
                self.remaining.false_declarations -= 1;
                self.get_ledger().unread_key_counts[store] = None;
            }
        }
    }

    fn list_properties() -> Vec<Property<UnreadStoresModel>> {
        vec![
            Property::always(SEAL_SUSPECTS_KEYS, |_, state: &State| {
                let has_read_all = state.accesses == [Access::Available; OLD_STORE_COUNT]
                    && state.list_unread_stores().next().is_none();
                !(has_read_all && state.sealed_store.is_some())
                    || state.list_keys().all(|key| key.generation > 0 || key.is_suspect)
            }),
            Property::always(NO_FALSE_SUSPECT, |_, state: &State| {
                let mut suspect_keys = state.list_keys().filter(|key| key.is_suspect);
                suspect_keys.all(|key| key.generation == 0 && state.sealed_store.is_some())
            }),
            Property::sometimes(
                "generation 2 has a suspect and a later key",
                |_, state: &State| {
                    state.generation == 2
                        && state.list_keys().any(|key| key.is_suspect)
                        && state.list_keys().any(|key| key.generation == 1)
                },
            ),
        ]
    }
}

impl State {
    fn get_ledger(&mut self) -> &mut Ledger {
        self.ledger.as_mut().expect("the action needs a ledger")
    }

    fn get_access(&self, store: usize) -> Access {
        self.accesses.get(store).copied().unwrap_or_default()
    }

    fn list_keys(&self) -> impl Iterator<Item = &Key> {
        self.ledger.iter().flat_map(|ledger| &ledger.keys)
    }

    fn list_unread_stores(&self) -> impl Iterator<Item = usize> {
        let counts = self.ledger.iter().flat_map(|ledger| ledger.unread_key_counts);
        counts.enumerate().filter_map(|(store, count)| count.map(|_| store))
    }

    fn restore_backup(&mut self, model: &UnreadStoresModel, lists_stores: bool) {
        let mut ledger = self.backup.clone();
        let (key_count, counts) = (ledger.keys.len(), &mut ledger.unread_key_counts);
        if ledger.generation < self.generation && lists_stores {
            match model.mutant {
                Some(Mutant::DropsInheritedStores) => counts.fill(None),
                Some(Mutant::SharesKeyCount) => {
                    counts.iter_mut().flatten().for_each(|count| *count = key_count)
                }
                _ => {}
            }
            counts[ledger.store] =
                (!model.has_mutant(Mutant::IgnoresUnreadStores)).then_some(key_count);
        }
        let (generation, store) = (self.generation, usize::from(self.generation) + 1);
        self.ledger = Some(Ledger { generation, store, ..ledger });
    }

    fn read_store(&mut self, model: &UnreadStoresModel, store: usize) {
        let has_record = self.get_access(store) == Access::Available;
        let names_successor =
            store == 0 && self.has_moved && !model.has_mutant(Mutant::IgnoresRecordedStores);
        let is_sealed = self.sealed_store == Some(store);
        let Ledger { keys, unread_key_counts, .. } = self.get_ledger();
        let is_finished = has_record || model.has_mutant(Mutant::FinishesMissingRecord);
        let key_count = unread_key_counts[store].take_if(|_| is_finished);
        let Some(key_count) = key_count.filter(|_| has_record) else { return };
        if names_successor {
            unread_key_counts[1] = unread_key_counts[1].max(Some(key_count));
        }
        keys[..key_count].iter_mut().for_each(|key| key.is_suspect |= is_sealed);
    }
}
