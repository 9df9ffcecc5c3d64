//! The transfer of a head between stores (H8), by any number of processes and their snapshots.
//!
//! Each write is a compare-and-swap, so it acts on its target's present object. What it knows of
//! another store may be any object that this store has ever held. The invariants are what the
//! `heads` model assumes about a head.

use stateright::Property;

use super::{Model, Protocol, insert_sorted};

pub const SINGLE_HEAD: &str = "H8: an ID is in at most one store";
pub const MONOTONIC_HEAD: &str = "H3: a head never goes back";

pub type HeadTransferModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub store_count: usize,
    /// Whether a delayed write can create an object again after its store was emptied.
    pub has_late_creation: bool,
    pub bounds: Bounds,
}

/// How often each action can occur in one trace.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Bounds {
    pub writes: u8,
    pub intents: u8,
    pub emptied_stores: u8,
    pub new_ids: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// The head is copied to its intent, and stays in its source.
    CopiesBeforeRelease,
    /// A released head also replaces a missing object.
    AcceptsWithoutIntent,
    /// A released head replaces any intent for its source.
    IgnoresNonce,
    /// A resumed snapshot draws the nonce of an earlier intent.
    RepeatsNonce,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    WriteHead { store: usize },
    WriteIntent { source: usize, destination: usize },
    Release { source: usize, destination: usize, nonce: u8 },
    Accept { destination: usize, head: Head },
    CreateHead { store: usize },
    EmptyStore { store: usize },
    RepeatCreation { store: usize, object: Object },
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Head {
    id: usize,
    /// Stands for the vote and the mark.
    write_count: u8,
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum Object {
    Head(Head),
    Intent { source: usize, nonce: u8 },
    Release { destination: usize, nonce: u8, head: Head },
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct Store {
    object: Option<Object>,
    /// Every object that it has held. Sorted.
    history: Vec<Object>,
    /// The objects that replaced a missing one, with `has_late_creation`. Sorted.
    creations: Vec<Object>,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct State {
    stores: Vec<Store>,
    remaining: Bounds,

    // The remaining fields are for the checker only.
    /// The highest `write_count` of each ID.
    write_counts: Vec<u8>,
    has_regression: bool,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &HeadTransferModel) -> Self {
        let mut stores = vec![Store::default(); model.config.store_count];
        let object = Object::Head(Head::default());
        (stores[0].object, stores[0].history) = (Some(object), vec![object]);
        Self {
            stores,
            remaining: model.config.bounds,
            write_counts: vec![0],
            has_regression: false,
        }
    }

    fn list_actions(&self, model: &HeadTransferModel, actions: &mut Vec<Action>) {
        for (store, Store { object, creations, .. }) in self.stores.iter().enumerate() {
            if self.remaining.writes > 0 && matches!(object, Some(Object::Head(_))) {
                actions.push(Action::WriteHead { store });
            }
            if self.remaining.new_ids > 0 {
                actions.push(Action::CreateHead { store });
            }
            if object.is_none() {
                actions.extend(
                    creations.iter().map(|&object| Action::RepeatCreation { store, object }),
                );
            } else if self.remaining.emptied_stores > 0 {
                actions.push(Action::EmptyStore { store });
            }
            for source in (0..self.stores.len()).filter(|source| *source != store) {
                self.list_transfer_actions(model, source, store, actions);
            }
        }
    }

    fn apply_action(&mut self, model: &HeadTransferModel, action: Action) {
        let (store, object) = match action {
            Action::WriteHead { store } => {
                self.remaining.writes -= 1;
                let head = self.find_head(store).expect("the action is enabled");
                (store, Object::Head(Head { write_count: head.write_count + 1, ..head }))
            }
            Action::WriteIntent { source, destination } => {
                self.remaining.intents -= 1;
                let is_repeated = model.has_mutant(Mutant::RepeatsNonce);
                let nonce = if is_repeated { 0 } else { self.remaining.intents };
                (destination, Object::Intent { source, nonce })
            }
            Action::Release { source, destination, nonce } => {
                let head = self.find_head(source).expect("the action is enabled");
                (source, Object::Release { destination, nonce, head })
            }
            Action::Accept { destination, head } => (destination, Object::Head(head)),
            Action::CreateHead { store } => {
                self.remaining.new_ids -= 1;
                self.write_counts.push(0);
                (store, Object::Head(Head { id: self.write_counts.len() - 1, write_count: 0 }))
            }
            Action::EmptyStore { store } => {
                self.remaining.emptied_stores -= 1;
                self.stores[store].object = None;
                return;
            }
            Action::RepeatCreation { store, object } => (store, object),
        };
        if let Object::Head(Head { id, write_count }) = object {
            self.has_regression |= write_count < self.write_counts[id];
            self.write_counts[id] = self.write_counts[id].max(write_count);
        }
        let store = &mut self.stores[store];
        if store.object.replace(object).is_none() && model.config.has_late_creation {
            insert_sorted(&mut store.creations, object);
        }
        insert_sorted(&mut store.history, object);
    }

    fn list_properties() -> Vec<Property<HeadTransferModel>> {
        vec![
            Property::always(SINGLE_HEAD, |_, state: &State| {
                let list_heads =
                    || (0..state.stores.len()).filter_map(|store| state.find_head(store));
                list_heads()
                    .all(|head| list_heads().filter(|other| other.id == head.id).count() == 1)
            }),
            Property::always(MONOTONIC_HEAD, |_, state: &State| !state.has_regression),
            Property::sometimes("a head is written elsewhere, and returns", |_, state: &State| {
                let head = Head { id: 0, write_count: 1 };
                let is_release = |object: &Object| matches!(object, Object::Release { head, .. } if *head == Head::default());
                state.find_head(0) == Some(head) && state.stores[0].history.iter().any(is_release)
            }),
        ]
    }
}

impl State {
    fn find_head(&self, store: usize) -> Option<Head> {
        match self.stores[store].object? {
            Object::Head(head) => Some(head),
            _ => None,
        }
    }

    fn list_transfer_actions(
        &self,
        model: &HeadTransferModel,
        source: usize,
        destination: usize,
        actions: &mut Vec<Action>,
    ) {
        let source_history = &self.stores[source].history;
        let has_held_head = source_history.iter().any(|object| matches!(object, Object::Head(_)));
        if self.remaining.intents > 0 && has_held_head {
            actions.push(Action::WriteIntent { source, destination });
        }
        let find_nonce = |object: &Object| match *object {
            Object::Intent { source: other, nonce } if other == source => Some(nonce),
            _ => None,
        };
        let Store { object: present, history, .. } = &self.stores[destination];
        if self.find_head(source).is_some() {
            let nonces = history.iter().filter_map(find_nonce);
            actions.extend(nonces.map(|nonce| Action::Release { source, destination, nonce }));
        }
        let intent_nonce = present.as_ref().and_then(find_nonce);
        for object in source_history {
            let (head, is_accepted) = match (*object, model.mutant) {
                (Object::Head(head), Some(Mutant::CopiesBeforeRelease)) => {
                    (head, intent_nonce.is_some())
                }
                (Object::Release { destination: other, nonce, head }, mutant)
                    if other == destination =>
                {
                    let is_accepted = match mutant {
                        Some(Mutant::IgnoresNonce) => intent_nonce.is_some(),
                        Some(Mutant::AcceptsWithoutIntent) if present.is_none() => true,
                        _ => intent_nonce == Some(nonce),
                    };
                    (head, is_accepted)
                }
                _ => continue,
            };
            if is_accepted {
                actions.push(Action::Accept { destination, head });
            }
        }
    }
}
