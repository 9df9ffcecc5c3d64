use leafsign_testkit::model::layout_changes::Mutant::*;
use leafsign_testkit::model::layout_changes::{Config, LayoutChangeModel, NO_MAJORITY};

use crate::define_model_tests;

const REPLACEMENTS: Config = Config {
    first_stores: &[0, 1, 2],
    regions: &[0, 1, 2, 0, 1, 2],
    store_count: 4,
    move_count: 0,
};
const ONE_MOVE: Config = Config { regions: &[0, 1, 2, 0, 1], move_count: 1, ..REPLACEMENTS };
const THREE_MOVES: Config = Config { regions: &[0, 1, 2], move_count: 3, ..REPLACEMENTS };

define_model_tests! {
    LayoutChangeModel;
    safe: [(REPLACEMENTS), (ONE_MOVE), (THREE_MOVES)]
    deep: [(Config { move_count: 2, ..ONE_MOVE })]
    counterexamples: [
        catches_a_sole_replica_between_two_steps: (REPLACEMENTS, AllowsSoleReplica) => NO_MAJORITY,
        catches_a_move_that_checks_only_its_destination: (ONE_MOVE, ChecksOnlyDestination) => NO_MAJORITY,
        catches_most_replicas_in_one_region: (REPLACEMENTS, IgnoresRegions) => NO_MAJORITY,
        catches_a_step_that_ignores_an_unfinished_move: (ONE_MOVE, IgnoresPendingMove) => NO_MAJORITY,
        catches_a_step_that_ignores_a_replaced_move: (THREE_MOVES, ForgetsReplacedMove) => NO_MAJORITY,
    ]
}
