use leafsign_testkit::model::LOWER_LEAVES;
use leafsign_testkit::model::leases::Mutant::*;
use leafsign_testkit::model::leases::{
    BELOW_CEILING, BOUND_IN_LEDGER, Bounds, CONSISTENT_COUNTERS, CURRENT_FENCING_TOKEN,
    LeasesModel, SAME_LEAF_ON_RETRY,
};

use crate::define_model_tests;

const SIGNING: Bounds = Bounds { leases: 2, submissions: 2, expiries: 1, clones: 1 };

define_model_tests! {
    LeasesModel;
    safe: [
        (Bounds { leases: 3, submissions: 3, ..SIGNING }),
    ]
    deep: [
        (Bounds { leases: 3, submissions: 4, expiries: 2, clones: 2 }),
    ]
    counterexamples: [
        catches_missing_fencing_check: (SIGNING, OmitsFencingCheck) => CURRENT_FENCING_TOKEN,
        catches_missing_free_range_check: (SIGNING, OmitsFreeRangeCheck) => LOWER_LEAVES,
        catches_missing_ceiling_check: (SIGNING, OmitsCeilingCheck) => BELOW_CEILING,
        catches_missing_leaf_check: (SIGNING, OmitsLeafCheck) => LOWER_LEAVES,
        catches_missing_request_lookup: (SIGNING, OmitsRequestCheck) => SAME_LEAF_ON_RETRY,
        catches_uncounted_refused_leaves: (SIGNING, DropsRefusedLeaves) => CONSISTENT_COUNTERS,
        catches_dropped_lease: (SIGNING, DropsReturnedLease) => CONSISTENT_COUNTERS,
        catches_answer_to_refused_decision: (SIGNING, AnswersRefusedDecision) => BOUND_IN_LEDGER,
        catches_reply_matched_by_sequence: (SIGNING, MatchesReplyBySequence) => LOWER_LEAVES,
    ]
}
