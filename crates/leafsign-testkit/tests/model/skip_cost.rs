use leafsign_testkit::model::skip_cost::Mutant::*;
use leafsign_testkit::model::skip_cost::{
    BOUNDED_IDLE_SKIP, BOUNDED_SKIP, Config, FROZEN_KEY_KEEPS_LEAVES, SkipCostModel,
};

use crate::define_model_tests;

const TINY_KEY: Config = Config { capacity: 4, tree_leaf_count: 4 };
const ONE_LEVEL_KEY: Config = Config { capacity: 16, tree_leaf_count: 16 };
const TWO_LEVEL_KEY: Config = Config { capacity: 64, tree_leaf_count: 8 };

define_model_tests! {
    SkipCostModel;
    safe: [
        (TINY_KEY),
        (ONE_LEVEL_KEY),
        (TWO_LEVEL_KEY),
    ]
    counterexamples: [
        catches_reservation_beyond_leases: (TWO_LEVEL_KEY, ReservesBeyondLeases) => BOUNDED_SKIP,
        catches_reservation_rounded_up: (ONE_LEVEL_KEY, RoundsReservationUp) => BOUNDED_IDLE_SKIP,
        catches_reservation_without_demand: (TWO_LEVEL_KEY, IgnoresDemand) => BOUNDED_IDLE_SKIP,
        catches_reservation_for_frozen_key:
            (TWO_LEVEL_KEY, ReservesForFrozenKey) => FROZEN_KEY_KEEPS_LEAVES,
        catches_skip_of_certified_tree: (ONE_LEVEL_KEY, SkipsCertifiedTree) => BOUNDED_SKIP,
    ]
}
