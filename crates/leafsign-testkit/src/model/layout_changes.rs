//! The layouts through which a change of the replicas and stores passes (C4).
//!
//! The model runs the product's checks and its planner. It adds where each head really is: a transfer
//! precedes its entry, and the heads move in any order. A command may request any step at any time, so
//! each state can be the last. [`incarnations`](super::incarnations) shows that the rollback of a
//! minority reuses no leaf, and that of a majority does.

use leafsign_ledger::consensus::Regions;
use leafsign_ledger::layout_change::{LayoutState, PlacementRule, Planner};
use leafsign_ledger::reservations::{StoreLayout, compute_store_id};
use leafsign_protocol::{Slot, SlotSet};
use stateright::Property;

use super::{Model, Protocol, is_majority, list_bits};

pub const NO_MAJORITY: &str = "C4: no replica, store or region holds most heads";

pub type LayoutChangeModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The store of each of the first slots' heads.
    pub first_stores: &'static [u8],
    /// By slot, also for those that can be added.
    pub regions: &'static [u8],
    pub store_count: u8,
    /// Moves that start in one trace. Each may replace the previous one.
    pub move_count: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// A removal may leave one replica, as in release 0.5.0.
    AllowsSoleReplica,
    /// A move needs only a safe destination, as in release 0.5.0.
    ChecksOnlyDestination,
    IgnoresRegions,
    /// A step counts each head only in its logged store, and not in the destination of an unfinished move.
    IgnoresPendingMove,
    /// The log does not keep the destination of a move that another one replaces.
    ForgetsReplacedMove,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    Add {
        store: u8,
    },
    Promote,
    Remove {
        slot: usize,
    },
    /// The digits of `code`, in base `store_count`, are the replicas' stores.
    Move {
        code: u32,
    },
    Transfer {
        slot: usize,
    },
    LogTransfer {
        slot: usize,
    },
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Head {
    logged_store: u8,
    actual_store: u8,
    destination_store: u8,
    /// One bit for each store in which a replaced move had it, until the last move ends.
    redirected_stores: u8,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct State {
    /// By slot, and `None` for a removed one.
    heads: Vec<Option<Head>>,
    joining_slot: Option<usize>,
    move_count: u8,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(model: &LayoutChangeModel) -> Self {
        let heads = model.config.first_stores.iter().map(|store| Some(Head::new(*store))).collect();
        Self { heads, joining_slot: None, move_count: 0 }
    }

    fn list_actions(&self, model: &LayoutChangeModel, actions: &mut Vec<Action>) {
        let (config, state) = (&model.config, self.create_layout_state(model));
        let regions =
            Some(config.get_regions()).filter(|_| !model.has_mutant(Mutant::IgnoresRegions));
        let rule = PlacementRule::new(None, regions.unwrap_or_default());
        let next_slot = Slot(self.heads.len() as u8);
        for store in (0..config.store_count).filter(|_| self.heads.len() < config.regions.len()) {
            let result = state.add_replica(next_slot, &format_url(store), &rule);
            actions.extend(result.ok().map(|_| Action::Add { store }));
        }
        actions.extend(self.joining_slot.map(|_| Action::Promote));
        let replica_count = self.list_heads().count() as u32;
        for (slot, head) in self.list_heads() {
            if state.remove_replica(Slot(slot as u8), &rule).is_ok()
                || (replica_count == 2 && model.has_mutant(Mutant::AllowsSoleReplica))
            {
                actions.push(Action::Remove { slot });
            }
            if head.actual_store != head.destination_store {
                actions.push(Action::Transfer { slot });
            } else if head.logged_store != head.destination_store {
                actions.push(Action::LogTransfer { slot });
            }
        }
        let can_move = self.move_count < config.move_count && self.joining_slot.is_none();
        for code in (0..u32::from(config.store_count).pow(replica_count)).filter(|_| can_move) {
            let mut next = self.clone();
            next.apply_action(model, Action::Move { code });
            let destination = next.create_layout(config, |head| head.destination_store);
            if destination.check_head_placement().is_ok()
                && (model.has_mutant(Mutant::ChecksOnlyDestination)
                    || state.move_stores(&destination).is_ok())
            {
                actions.push(Action::Move { code });
            }
        }
    }

    fn apply_action(&mut self, model: &LayoutChangeModel, action: Action) {
        match action {
            Action::Add { store } => {
                self.joining_slot = Some(self.heads.len());
                self.heads.push(Some(Head::new(store)));
            }
            Action::Promote => self.joining_slot = None,
            Action::Remove { slot } => (self.heads[slot], self.joining_slot) = (None, None),
            Action::Move { mut code } => {
                let base = u32::from(model.config.store_count);
                for head in self.heads.iter_mut().flatten() {
                    let stores = head.redirected_stores | 1 << head.destination_store;
                    (head.destination_store, code) = ((code % base) as u8, code / base);
                    head.redirected_stores =
                        stores & !(1 << head.logged_store | 1 << head.destination_store);
                }
                self.move_count += 1;
            }
            Action::Transfer { slot } => {
                self.heads[slot].iter_mut().for_each(|it| it.actual_store = it.destination_store)
            }
            Action::LogTransfer { slot } => {
                self.heads[slot].iter_mut().for_each(|it| it.logged_store = it.destination_store)
            }
        }
        if !self.is_moving() || model.has_mutant(Mutant::ForgetsReplacedMove) {
            self.heads.iter_mut().flatten().for_each(|head| head.redirected_stores = 0);
        }
    }

    fn list_properties() -> Vec<Property<LayoutChangeModel>> {
        vec![
            Property::always(NO_MAJORITY, |model, state: &Self| !state.has_majority(&model.config)),
            Property::sometimes("a replica leaves during a move", |_, state: &Self| {
                state.is_moving() && state.heads.contains(&None)
            }),
            Property::sometimes(
                "every first replica is replaced",
                |model: &LayoutChangeModel, state: &Self| {
                    state.heads[..model.config.first_stores.len()].iter().all(Option::is_none)
                },
            ),
            Property::sometimes(
                "the planner returns to the first stores",
                |model: &LayoutChangeModel, state: &Self| {
                    state.is_moving() && state.can_return(model)
                },
            ),
        ]
    }
}

impl Config {
    fn get_regions(&self) -> Regions {
        Regions::from_names(&Vec::from_iter(self.regions.iter().map(u8::to_string)))
    }
}

impl Head {
    fn new(store: u8) -> Self {
        Self {
            logged_store: store,
            actual_store: store,
            destination_store: store,
            redirected_stores: 0,
        }
    }
}

impl State {
    fn list_heads(&self) -> impl Iterator<Item = (usize, Head)> + Clone {
        self.heads.iter().enumerate().filter_map(|(slot, head)| Some((slot, (*head)?)))
    }

    fn is_moving(&self) -> bool {
        self.list_heads()
            .any(|(_, it)| [it.logged_store, it.actual_store] != [it.destination_store; 2])
    }

    /// Counts the voters' heads where they really are, without the product's rule.
    fn has_majority(&self, config: &Config) -> bool {
        let voters = self.list_heads().filter(|(slot, _)| Some(*slot) != self.joining_slot);
        voters.clone().any(|(slot, head)| {
            let in_store = voters.clone().filter(|(_, it)| it.actual_store == head.actual_store);
            let in_region =
                voters.clone().filter(|(it, _)| config.regions[*it] == config.regions[slot]);
            is_majority(in_store.count().max(in_region.count()), voters.clone().count())
        })
    }

    fn can_return(&self, model: &LayoutChangeModel) -> bool {
        let target = Self::new(model).create_layout(&model.config, |head| head.logged_store);
        let planner = Planner::new(target, model.config.get_regions());
        planner.plan_steps(&self.create_layout_state(model), SlotSet::default()).is_ok()
    }

    fn create_layout(&self, config: &Config, get_store: impl Fn(Head) -> u8) -> StoreLayout {
        let heads = self.heads.iter().map(|head| head.map(|it| format_url(get_store(it))));
        StoreLayout {
            record_urls: (0..config.store_count).map(format_url).collect(),
            head_urls: heads.map(Option::unwrap_or_default).collect(),
        }
    }

    /// Returns what the leader knows.
    fn create_layout_state(&self, model: &LayoutChangeModel) -> LayoutState {
        let mut state = LayoutState::new(self.create_layout(&model.config, |it| it.logged_store));
        state.joining_slot = self.joining_slot.map(|slot| Slot(slot as u8));
        for (slot, head) in self.list_heads() {
            let urls = list_bits(head.redirected_stores).map(|store| format_url(store as u8));
            state.unlogged_heads.extend(urls.map(|url| (Slot(slot as u8), compute_store_id(&url))));
        }
        if self.is_moving() && !model.has_mutant(Mutant::IgnoresPendingMove) {
            state.set_destination(
                self.create_layout(&model.config, |it| it.destination_store),
                true,
            );
        }
        state
    }
}

fn format_url(store: u8) -> String {
    format!("store-{store}")
}
