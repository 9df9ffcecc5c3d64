//! How many unused leaves a restore with intact stores skips.
//!
//! The real reservation of 1/65,536 to 1/256 of a key's capacity is scaled to 1/32 to 1/8 here.
//! Demand is arbitrary. Leaves are spent in order, which does not change how many are unspent.

use stateright::Property;

use super::{Model, Protocol};

/// The bound is the largest reservation, the most requests that have waited at once, and for a
/// restore of a two-level key the rest of a tree whose certificate the log lacks.
pub const BOUNDED_SKIP: &str = "a restore skips at most one reservation";
pub const BOUNDED_IDLE_SKIP: &str = "a key without requests loses at most the smallest reservation";
pub const FROZEN_KEY_KEEPS_LEAVES: &str = "a frozen key loses leaves in one restore only";

const MIN_RESERVATION_DIVISOR: u8 = 32;
const MAX_RESERVATION_DIVISOR: u8 = 8;
const MAX_WAITING_COUNT: u8 = 2;

pub type SkipCostModel = Model<State>;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub capacity: u8,
    /// Equals `capacity` for a one-level key.
    pub tree_leaf_count: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mutant {
    /// S2: the reservation is measured from the frontier, so unspent leases add to it.
    ReservesBeyondLeases,
    /// S2: the smallest reservation is rounded up.
    RoundsReservationUp,
    /// S2: a key without requests gets the largest reservation.
    IgnoresDemand,
    /// S2: a frozen key reserves too.
    ReservesForFrozenKey,
    /// H6: a restore skips to the end of a tree whose certificate the log has.
    SkipsCertifiedTree,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    ReceiveRequest,
    Reserve,
    LeaseLeaf,
    SpendLeaf,
    Freeze,
    Restore { has_certificate: bool },
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    /// Every leaf below it is spent or skipped.
    lowest_unspent_leaf: u8,
    frontier: u8,
    ceiling: u8,
    waiting_count: u8,
    has_demand: bool,
    is_frozen: bool,

    // The remaining fields are for the checker only.
    has_started_frozen: bool,
    violated_invariant: Option<&'static str>,
}

impl Protocol for State {
    type Config = Config;
    type Action = Action;
    type Mutant = Mutant;

    fn new(_: &SkipCostModel) -> Self {
        Self::default()
    }

    fn list_actions(&self, model: &SkipCostModel, actions: &mut Vec<Action>) {
        let is_active = !self.is_frozen;
        let all_actions = [
            (Action::ReceiveRequest, is_active && self.waiting_count < MAX_WAITING_COUNT),
            (Action::Reserve, is_active || model.has_mutant(Mutant::ReservesForFrozenKey)),
            (Action::LeaseLeaf, is_active && self.frontier < self.ceiling),
            (
                Action::SpendLeaf,
                is_active && self.waiting_count > 0 && self.lowest_unspent_leaf < self.frontier,
            ),
            (Action::Freeze, is_active),
            (Action::Restore { has_certificate: true }, true),
            // The entry that creates a key holds the certificate of its first tree.
            (
                Action::Restore { has_certificate: false },
                is_active && self.ceiling > model.config.tree_leaf_count,
            ),
        ];
        actions.extend(all_actions.iter().filter(|pair| pair.1).map(|pair| pair.0));
    }

    fn apply_action(&mut self, model: &SkipCostModel, action: Action) {
        match action {
            Action::ReceiveRequest => {
                (self.waiting_count, self.has_demand) = (self.waiting_count + 1, true)
            }
            Action::Reserve => self.ceiling = self.ceiling.max(model.get_target_ceiling(self)),
            Action::LeaseLeaf => self.frontier += 1,
            Action::SpendLeaf => {
                self.waiting_count -= 1;
                self.lowest_unspent_leaf += 1;
            }
            Action::Freeze => self.is_frozen = true,
            Action::Restore { has_certificate } => {
                *self = model.start_epoch(self, has_certificate);
            }
        }
    }

    fn list_properties() -> Vec<Property<SkipCostModel>> {
        vec![
            Property::always(BOUNDED_SKIP, |_, state: &State| {
                state.violated_invariant != Some(BOUNDED_SKIP)
            }),
            Property::always(BOUNDED_IDLE_SKIP, |_, state: &State| {
                state.violated_invariant != Some(BOUNDED_IDLE_SKIP)
            }),
            Property::always(FROZEN_KEY_KEEPS_LEAVES, |_, state: &State| {
                state.violated_invariant != Some(FROZEN_KEY_KEEPS_LEAVES)
            }),
            Property::sometimes(
                "a key too small to reserve ahead signs",
                |model, state: &State| {
                    model.config.capacity < MAX_RESERVATION_DIVISOR
                        && state.lowest_unspent_leaf > 0
                        && state.has_demand
                        && state.waiting_count == 0
                },
            ),
        ]
    }
}

impl SkipCostModel {
    fn get_target_ceiling(&self, state: &State) -> u8 {
        let leaf_count = match self.mutant {
            _ if state.has_demand => self.config.capacity / MAX_RESERVATION_DIVISOR,
            Some(Mutant::IgnoresDemand) => self.config.capacity / MAX_RESERVATION_DIVISOR,
            Some(Mutant::RoundsReservationUp) => {
                self.config.capacity.div_ceil(MIN_RESERVATION_DIVISOR)
            }
            _ => self.config.capacity / MIN_RESERVATION_DIVISOR,
        };
        let start = match self.mutant {
            Some(Mutant::ReservesBeyondLeases) => state.frontier,
            _ => state.lowest_unspent_leaf,
        };
        (start + leaf_count + state.waiting_count).min(self.config.capacity)
    }

    fn start_epoch(&self, state: &State, has_certificate: bool) -> State {
        let skips_tree = !has_certificate || self.has_mutant(Mutant::SkipsCertifiedTree);
        let unit = if skips_tree { self.config.tree_leaf_count } else { 1 };
        let skip_end = state.ceiling.next_multiple_of(unit);
        let (invariant, max_skipped_count) = if state.has_started_frozen {
            (FROZEN_KEY_KEEPS_LEAVES, 0)
        } else if state.has_demand {
            (BOUNDED_SKIP, self.config.capacity / MAX_RESERVATION_DIVISOR + MAX_WAITING_COUNT)
        } else {
            (BOUNDED_IDLE_SKIP, self.config.capacity / MIN_RESERVATION_DIVISOR)
        };
        let rest_of_tree = if has_certificate { 0 } else { self.config.tree_leaf_count - 1 };
        let is_violated = skip_end - state.lowest_unspent_leaf > max_skipped_count + rest_of_tree;
        State {
            lowest_unspent_leaf: skip_end,
            frontier: skip_end,
            ceiling: skip_end,
            is_frozen: state.is_frozen,
            has_started_frozen: state.is_frozen,
            violated_invariant: is_violated.then_some(invariant),
            ..State::default()
        }
    }
}
