//! The `incarnations` model across changes of the voters. Store 0, and so slot 0, is rolled back.

use leafsign_testkit::model::LOWER_LEAVES;
use leafsign_testkit::model::incarnations::Mutant::*;
use leafsign_testkit::model::incarnations::{Action, Config, IncarnationsModel};

use crate::define_model_tests;

const fn create_config(voter_sets: &'static [u8]) -> Config {
    Config {
        head_stores: &[0, 1, 2, 3],
        voter_sets,
        max_ballot: 1,
        entry_count: 3,
        restart_count: 0,
        has_proxy_writes: false,
    }
}

const fn create_small_config(voter_sets: &'static [u8]) -> Config {
    Config { head_stores: &[0, 1, 2], ..create_config(voter_sets) }
}

const GROWTH: Config = create_config(&[0b0111, 0b1111]);
const SHRINKAGE: Config = create_config(&[0b1111, 0b0111]);
const ADDED_SLOT_ROLLBACK: Config = create_config(&[0b1110, 0b1111]);
const REMOVED_SLOT_ROLLBACK: Config = create_config(&[0b1111, 0b1110]);
const SHARED_STORE: Config = Config { head_stores: &[0, 1, 2, 0], ..GROWTH };
const TWO_TO_THREE: Config = create_small_config(&[0b011, 0b111]);
const THREE_TO_TWO: Config = create_small_config(&[0b111, 0b110]);
const REPLACEMENT: Config =
    Config { entry_count: 5, ..create_small_config(&[0b011, 0b111, 0b110]) };
const THREE_TO_ONE: Config =
    Config { entry_count: 5, ..create_small_config(&[0b111, 0b110, 0b100]) };
/// The rolled-back store holds the only head of the former voters.
const FORMER_SOLE_VOTER: Config = create_small_config(&[0b001, 0b011]);

const EARLY_SNAPSHOT: &[Action] = &[Action::TakeSnapshot];

define_model_tests! {
    IncarnationsModel;
    safe: [
        (TWO_TO_THREE),
        (THREE_TO_TWO),
        (GROWTH; EARLY_SNAPSHOT),
        (SHRINKAGE; EARLY_SNAPSHOT),
    ]
    deep: [
        (GROWTH),
        (SHRINKAGE),
        (ADDED_SLOT_ROLLBACK),
        (REMOVED_SLOT_ROLLBACK),
        (SHARED_STORE; EARLY_SNAPSHOT),
        (Config { has_proxy_writes: true, ..THREE_TO_TWO }; EARLY_SNAPSHOT),
        (Config { max_ballot: 2, ..THREE_TO_TWO }; EARLY_SNAPSHOT),
        (Config { restart_count: 1, ..TWO_TO_THREE }; EARLY_SNAPSHOT),
        (REPLACEMENT; EARLY_SNAPSHOT),
        (THREE_TO_ONE; EARLY_SNAPSHOT),
    ]
    counterexamples: [
        catches_change_without_old_voters: (GROWTH, IgnoresOldVoters; EARLY_SNAPSHOT) => LOWER_LEAVES,
        catches_change_without_new_voters: (GROWTH, IgnoresNewVoters; EARLY_SNAPSHOT) => LOWER_LEAVES,
        catches_unconfirmed_joint_voters:
            (SHRINKAGE, CountsUnconfirmedJointVoters; EARLY_SNAPSHOT) => LOWER_LEAVES,
        catches_change_before_commit: (GROWTH, ChangesBeforeCommit; EARLY_SNAPSHOT) => LOWER_LEAVES,
        catches_election_by_unconfirmed_former_voters:
            (GROWTH, CountsUnconfirmedVotes; EARLY_SNAPSHOT) => LOWER_LEAVES,
        shows_limit_of_a_former_sole_voter_that_goes_back: (FORMER_SOLE_VOTER) => LOWER_LEAVES,
    ]
}
