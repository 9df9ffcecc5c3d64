//! Which stores a leader retires after any sequence of moves and restores (S9).
//!
//! One action writes all records of a set; the `records` model covers interruptions. A store is
//! unreachable for as long as no action retires it. The log, the backup and each record name a store by
//! a URL, which a change of its credentials outdates.

use stateright::Property;

use super::{Model, Protocol, list_bits};

pub const NAMED_STORES_RETIRE: &str = "S9: an idle leader has retired every store that was named";
pub const RESTORE_HAS_ACCESS: &str = "S9: the retirement after a restore needs no further URL";
pub const CURRENT_URLS_SURVIVE: &str = "S9: a leader finds each current URL that its records had";

/// Like every set of stores here, each is a bit set.
const STORE_SETS: [u8; 4] = [0b0001, 0b0010, 0b0100, 0b1001];
const STORE_COUNT: usize = 4;

pub type RetirementModel = Model<State>;

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub moves: u8,
    pub restores: u8,
    pub backups: u8,
    pub emptied_stores: u8,
    pub credential_changes: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// A write drops the names in the record that it replaces.
    DropsReplacedNames,
    /// Only the log has the unretired stores.
    OmitsLoggedNames,
    /// The leader ignores the names in the records of its own set.
    IgnoresOwnRecords,
    /// A record of at least the leader's generation counts as retired.
    KeepsLaterGeneration,
    /// A restore takes a store that denies access for lost.
    IgnoresDenials,
    /// A restore checks only the URLs in its log.
    ChecksOnlyLoggedUrls,
    /// The operator cannot replace a logged URL while the ledger serves.
    KeepsLoggedUrls,
    /// A write replaces an unretired store's recorded URLs with the logged ones.
    ReplacesRecordedUrls,
    /// The leader ignores the recorded URLs of a store that its log names.
    IgnoresOtherUrls,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    TakeBackup,
    Move {
        stores: u8,
        is_forced: bool,
    },
    /// With `--stores-lost`.
    Restore {
        stores: u8,
    },
    /// On the intact stores in use. It reads no other store.
    RestoreInPlace,
    EmptyStore {
        store: usize,
    },
    LogNames {
        store: usize,
    },
    RetireRecord {
        store: usize,
    },
    WriteRecords,
    /// Revokes every logged and recorded URL of `store`. The configured ones stay current.
    ChangeCredentials {
        store: usize,
    },
    /// The leader logs a configured URL, or that of `retire-store`.
    LogCurrentUrl {
        store: usize,
    },
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Record {
    /// Empty if the record is retired.
    stores: u8,
    generation: u8,
    named_stores: u8,
    /// Those of `named_stores` of which every URL is outdated.
    outdated_urls: u8,
    /// For the checker only: the unretired stores of which a writer has known a URL that is still current.
    known_urls: u8,
    /// For the checker only: every store that a writer of this record has known.
    known_stores: u8,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Log {
    stores: u8,
    generation: u8,
    unretired_stores: u8,
    /// Those of `stores` and `unretired_stores` of which every URL is outdated.
    outdated_urls: u8,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    records: [Option<Record>; STORE_COUNT],
    log: Log,
    backup: Log,
    /// What the leader has retired in its generation.
    retired_stores: u8,
    /// The wall clock, which exceeds every generation.
    time: u8,
    /// For the checker only: whether no move or change of credentials has followed the last restore.
    is_restored: bool,
    remaining: Bounds,
}

impl Protocol for State {
    type Config = Bounds;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &RetirementModel) -> Self {
        let log = Log { stores: STORE_SETS[0], ..Log::default() };
        let mut state = Self { log, backup: log, remaining: model.config, ..Self::default() };
        state.write_records(model);
        state
    }

    fn list_actions(&self, model: &RetirementModel, actions: &mut Vec<Action>) {
        actions.push(Action::WriteRecords);
        actions.extend(self.list_retirement_actions(model));
        actions.extend((self.remaining.backups > 0).then_some(Action::TakeBackup));
        // Without an outdated URL, it equals `Restore`.
        if self.remaining.restores > 0 && model.config.credential_changes > 0 {
            actions.push(Action::RestoreInPlace);
        }
        for stores in STORE_SETS {
            actions.extend((self.remaining.restores > 0).then_some(Action::Restore { stores }));
            if self.remaining.moves > 0
                && stores != self.log.stores
                && self.list_records(stores).all(|it| it.generation <= self.log.generation)
            {
                actions.extend([false, true].map(|is_forced| Action::Move { stores, is_forced }));
            }
        }
        if self.remaining.credential_changes > 0 {
            actions.extend((0..STORE_COUNT).map(|store| Action::ChangeCredentials { store }));
        }
        if self.remaining.emptied_stores > 0 {
            actions.extend((0..STORE_COUNT).map(|store| Action::EmptyStore { store }));
        }
    }

    fn apply_action(&mut self, model: &RetirementModel, action: Action) {
        match action {
            Action::TakeBackup => {
                self.remaining.backups -= 1;
                self.backup = self.log;
            }
            Action::Move { stores, is_forced } => {
                self.remaining.moves -= 1;
                self.is_restored = false;
                for store in list_bits(stores & !self.log.stores) {
                    self.write_record(model, store, 0);
                }
                if is_forced {
                    self.log.unretired_stores |= self.log.stores;
                }
                self.enter_stores(model, stores, self.log.generation + 1);
            }
            Action::Restore { stores } => self.restore_backup(model, stores, true),
            Action::RestoreInPlace => self.restore_backup(model, self.log.stores, false),
            Action::EmptyStore { store } => {
                self.remaining.emptied_stores -= 1;
                self.records[store] = None;
            }
            Action::LogNames { store } => {
                let stores = self.find_unlogged_stores(model, store);
                self.log.unretired_stores |= stores;
                self.log.outdated_urls &= !stores;
                self.log.outdated_urls |=
                    stores & self.records[store].unwrap_or_default().outdated_urls;
            }
            Action::RetireRecord { store } => {
                let is_later =
                    self.records[store].is_some_and(|it| it.generation >= self.log.generation);
                if !(is_later && model.has_mutant(Mutant::KeepsLaterGeneration)) {
                    self.write_record(model, store, 0);
                }
                self.log.unretired_stores &= !(1 << store);
                self.retired_stores |= 1 << store;
            }
            Action::WriteRecords => self.write_records(model),
            Action::ChangeCredentials { store } => {
                self.remaining.credential_changes -= 1;
                self.is_restored = false;
                for log in [&mut self.log, &mut self.backup] {
                    log.outdated_urls |= (log.stores | log.unretired_stores) & 1 << store;
                }
                for record in self.records.iter_mut().flatten() {
                    record.outdated_urls |= record.named_stores & 1 << store;
                    record.known_urls &= !(1 << store);
                }
            }
            Action::LogCurrentUrl { store } => self.log.outdated_urls &= !(1 << store),
        }
    }

    fn list_properties() -> Vec<Property<RetirementModel>> {
        vec![
            Property::always(NAMED_STORES_RETIRE, |model, state: &Self| {
                let left_stores = state.find_known_stores() & !state.log.stores;
                state.list_retirement_actions(model).next().is_some()
                    || state.list_records(left_stores).all(|record| record.stores == 0)
            }),
            Property::always(CURRENT_URLS_SURVIVE, |model, state: &Self| {
                let outdated_urls = state.log.outdated_urls & state.log.unretired_stores;
                list_bits(state.log.stores).all(|store| {
                    let known_urls = state.records[store].unwrap_or_default().known_urls;
                    outdated_urls & known_urls & !state.find_unlogged_stores(model, store) == 0
                })
            }),
            Property::always(RESTORE_HAS_ACCESS, |_, state: &Self| {
                !state.is_restored || state.log.outdated_urls == 0
            }),
        ]
    }
}

impl State {
    fn list_records(&self, stores: u8) -> impl Iterator<Item = Record> {
        list_bits(stores).filter_map(|store| self.records[store])
    }

    fn list_retirement_actions(&self, model: &RetirementModel) -> impl Iterator<Item = Action> {
        let Log { stores, unretired_stores, .. } = self.log;
        let own_stores = if model.has_mutant(Mutant::IgnoresOwnRecords) { 0 } else { stores };
        list_bits(own_stores | unretired_stores).filter_map(move |store| {
            self.records[store]?;
            if self.log.outdated_urls >> store & 1 == 1 {
                let can_replace =
                    stores >> store & 1 == 1 || !model.has_mutant(Mutant::KeepsLoggedUrls);
                return can_replace.then_some(Action::LogCurrentUrl { store });
            }
            match self.find_unlogged_stores(model, store) {
                0 => (stores >> store & 1 == 0).then_some(Action::RetireRecord { store }),
                _ => Some(Action::LogNames { store }),
            }
        })
    }

    fn restore_backup(&mut self, model: &RetirementModel, stores: u8, checks_denials: bool) {
        self.remaining.restores -= 1;
        self.log = self.backup;
        self.log.unretired_stores |= self.log.stores;
        self.is_restored = checks_denials;
        if checks_denials {
            self.replace_denied_urls(model, stores);
        }
        let valid_records = self.list_records(stores).filter(|it| it.stores == stores);
        let generation = valid_records.map(|it| it.generation).max();
        self.enter_stores(model, stores, generation.unwrap_or(self.time + 1));
    }

    /// Repeats a restore on `stores` with an `--old-store` for each store that its refusal names.
    fn replace_denied_urls(&mut self, model: &RetirementModel, stores: u8) {
        if model.has_mutant(Mutant::IgnoresDenials) {
            return;
        }
        self.log.outdated_urls = 0;
        let mut read_stores = stores | self.log.unretired_stores;
        for _ in (0..STORE_COUNT).filter(|_| !model.has_mutant(Mutant::ChecksOnlyLoggedUrls)) {
            for record in Vec::from_iter(self.list_records(read_stores)) {
                self.log.unretired_stores |= record.outdated_urls;
                read_stores |= record.named_stores;
            }
        }
    }

    /// Returns the stores of which the record in `store` has a name, or a current URL, that the log lacks.
    fn find_unlogged_stores(&self, model: &RetirementModel, store: usize) -> u8 {
        let handled_stores = self.log.stores | self.log.unretired_stores | self.retired_stores;
        let outdated_urls = match model.has_mutant(Mutant::IgnoresOtherUrls) {
            true => 0,
            false => self.log.outdated_urls & self.log.unretired_stores,
        };
        let record = self.records[store].unwrap_or_default();
        record.named_stores & (!handled_stores | outdated_urls & !record.outdated_urls)
    }

    /// Returns the transitive closure of `known_stores`, from the stores in the log.
    fn find_known_stores(&self) -> u8 {
        let logged_stores = self.log.stores | self.log.unretired_stores | self.retired_stores;
        (0..STORE_COUNT).fold(logged_stores, |stores, _| {
            self.list_records(stores).fold(stores, |stores, record| stores | record.known_stores)
        })
    }

    fn enter_stores(&mut self, model: &RetirementModel, stores: u8, generation: u8) {
        let unretired_stores = self.log.unretired_stores & !stores;
        let outdated_urls = self.log.outdated_urls & unretired_stores;
        self.log = Log { stores, generation, unretired_stores, outdated_urls };
        self.retired_stores = 0;
        self.time += 1;
        self.write_records(model);
    }

    fn write_records(&mut self, model: &RetirementModel) {
        for store in list_bits(self.log.stores) {
            self.write_record(model, store, self.log.stores);
        }
    }

    fn write_record(&mut self, model: &RetirementModel, store: usize, stores: u8) {
        let (stored, log) = (self.records[store].unwrap_or_default(), self.log);
        // A placeholder keeps the names of retired stores too.
        let kept_stores = if stores == 0 { u8::MAX } else { !self.retired_stores };
        let omit_for = |mutant, names: u8| if model.has_mutant(mutant) { 0 } else { names };
        let named_stores = log.stores
            | omit_for(Mutant::OmitsLoggedNames, log.unretired_stores)
            | omit_for(Mutant::DropsReplacedNames, stored.named_stores & kept_stores);
        let known_stores = log.stores | log.unretired_stores | stored.known_stores & kept_stores;
        let generation = log.generation.max(stored.generation);
        let logged_urls = (log.stores | log.unretired_stores) & !log.outdated_urls;
        let merged_stores = !(log.stores | log.unretired_stores)
            | omit_for(Mutant::ReplacesRecordedUrls, log.unretired_stores);
        let recorded_urls = stored.named_stores & !stored.outdated_urls & merged_stores;
        let outdated_urls = named_stores & !(logged_urls | recorded_urls);
        let known_urls = (logged_urls | stored.known_urls & kept_stores) & !log.stores;
        self.records[store] = Some(Record {
            stores,
            generation,
            named_stores,
            outdated_urls,
            known_urls,
            known_stores,
        });
    }
}
