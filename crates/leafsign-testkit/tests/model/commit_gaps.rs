//! The gaps reveal a lost mark after any restores, and never seal an intact ledger.

use leafsign_testkit::model::commit_gaps::Mutant::*;
use leafsign_testkit::model::commit_gaps::{
    Bounds, CommitGapsModel, LOST_MARK_SEALS, NO_FALSE_SEAL,
};

const INTACT: Bounds = Bounds {
    commits: 1,
    restarts: 1,
    restores: 2,
    head_losses: 1,
    rollbacks: 0,
    old_writes: 0,
    expects_unrecorded_gap: false,
};
const LOST_HEADS: Bounds = Bounds { restarts: 0, restores: 3, head_losses: 2, ..INTACT };
const ROLLED_BACK: Bounds = Bounds { head_losses: 0, rollbacks: 1, ..INTACT };

crate::define_model_tests! {
    CommitGapsModel;
    safe: [(INTACT), (LOST_HEADS), (ROLLED_BACK), (Bounds { head_losses: 0, old_writes: 1, ..INTACT })]
    deep: [(Bounds { restarts: 1, ..LOST_HEADS }), (Bounds { restores: 3, ..ROLLED_BACK })]
    counterexamples: [
        catches_ignored_gaps: (ROLLED_BACK, IgnoresGaps) => LOST_MARK_SEALS,
        catches_gap_that_no_claim_holds: (ROLLED_BACK, OmitsGapFromClaim) => LOST_MARK_SEALS,
        catches_gap_from_before_the_claim: (INTACT, ReadsGapBeforeClaim) => NO_FALSE_SEAL,
        catches_gap_of_an_unfinished_claim: (LOST_HEADS, TrustsUnfinishedClaim) => NO_FALSE_SEAL,
        catches_new_head_beside_an_unreachable_one: (INTACT, CountsNewHead) => NO_FALSE_SEAL,
        catches_removed_gap: (ROLLED_BACK, RemovesEarlierGaps) => LOST_MARK_SEALS,
        catches_joined_gaps: (INTACT, JoinsGaps) => NO_FALSE_SEAL,
        shows_limit_of_a_gap_that_no_record_holds:
            (Bounds { expects_unrecorded_gap: true, ..ROLLED_BACK }) => LOST_MARK_SEALS,
        shows_limit_of_a_gap_that_an_old_release_drops:
            (Bounds { old_writes: 2, ..ROLLED_BACK }) => LOST_MARK_SEALS,
    ]
}
