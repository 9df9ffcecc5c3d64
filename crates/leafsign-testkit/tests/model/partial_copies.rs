use leafsign_testkit::model::partial_copies::Mutant::*;
use leafsign_testkit::model::partial_copies::{
    Config, KEEPS_HISTORY, NO_FALSE_LOSS, NO_SECOND_LEAF, PartialCopiesModel,
};

use crate::define_model_tests;

const CONFIG: Config = Config { replacement_count: 3 };

define_model_tests! {
    PartialCopiesModel;
    safe: [(CONFIG)]
    counterexamples: [
        catches_unfetched_part_as_unbound: (CONFIG, TreatsUnfetchedAsUnbound) => NO_SECOND_LEAF,
        catches_unfetched_part_as_damaged: (CONFIG, TreatsUnfetchedAsDamaged) => NO_FALSE_LOSS,
        catches_confirmation_without_a_check: (CONFIG, ConfirmsUncheckedBinding) => NO_SECOND_LEAF,
        catches_verdict_of_a_peer: (CONFIG, TrustsPeerVerdict) => NO_SECOND_LEAF,
        catches_voter_counted_as_copy: (CONFIG, CountsVoterAsCopy) => KEEPS_HISTORY,
    ]
}
