use leafsign_testkit::model::COMMITTED_ENTRIES;
use leafsign_testkit::model::regions::Mutant::*;
use leafsign_testkit::model::regions::{Config, RegionsModel};

use crate::define_model_tests;

const SIX_VOTERS: Config =
    Config { voter_count: 6, entry_count: 1, restart_count: 2, reverted_slot_count: None };
const FOUR_VOTERS: Config = Config { voter_count: 4, ..SIX_VOTERS };
const TWO_ENTRIES: Config = Config { entry_count: 2, ..FOUR_VOTERS };
const ONE_REVERT: Config = Config { restart_count: 1, reverted_slot_count: Some(1), ..SIX_VOTERS };

define_model_tests! {
    RegionsModel;
    safe: [(SIX_VOTERS), (Config { voter_count: 5, ..SIX_VOTERS }), (ONE_REVERT)]
    deep: [
        (Config { entry_count: 2, ..SIX_VOTERS }),
        (Config { restart_count: 2, ..ONE_REVERT }),
    ]
    counterexamples: [
        catches_any_even_majority_as_quorum: (FOUR_VOTERS, CountsAnyMajority) => COMMITTED_ENTRIES,
        catches_tie_broken_before_incarnation_entry:
            (FOUR_VOTERS, BreaksTieBeforeIncarnationEntry) => COMMITTED_ENTRIES,
        catches_tie_broken_with_unasked_votes:
            (FOUR_VOTERS, BreaksTieWithUnaskedVotes) => COMMITTED_ENTRIES,
        catches_tie_broken_by_later_incarnation:
            (FOUR_VOTERS, BreaksTieByLaterIncarnation) => COMMITTED_ENTRIES,
        catches_tie_broken_for_later_log: (TWO_ENTRIES, BreaksTieForLaterLog) => COMMITTED_ENTRIES,
        catches_tie_of_odd_count:
            (Config { voter_count: 5, restart_count: 1, ..SIX_VOTERS }, BreaksTieOfOddCount) => COMMITTED_ENTRIES,
        shows_limit_of_memory_reverted_with_odd_count:
            (Config { voter_count: 5, restart_count: 0, ..ONE_REVERT }) => COMMITTED_ENTRIES,
        shows_limit_of_two_memories_reverted_with_their_stores:
            (Config { restart_count: 0, reverted_slot_count: Some(2), ..SIX_VOTERS }) => COMMITTED_ENTRIES,
    ]
}
