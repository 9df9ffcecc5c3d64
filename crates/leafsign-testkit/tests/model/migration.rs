use leafsign_testkit::model::migration::Mutant::*;
use leafsign_testkit::model::migration::{ANSWERED_ENTRIES, Bounds, MigrationModel};

use crate::define_model_tests;

const BASE: Bounds = Bounds { entries: 2, crashes: 1, store_rollbacks: 1 };

define_model_tests! {
    MigrationModel;
    safe: [
        (BASE),
    ]
    counterexamples: [
        catches_ignored_former_mark: (BASE, IgnoresFormerMark) => ANSWERED_ENTRIES,
        catches_fence_of_a_majority: (BASE, FencesOnlyMajority) => ANSWERED_ENTRIES,
        catches_check_before_the_fence: (BASE, ChecksBeforeFence) => ANSWERED_ENTRIES,
        catches_fence_that_drops_marks: (BASE, DropsMarks) => ANSWERED_ENTRIES,
        shows_limit_of_a_store_that_nothing_names: (BASE, IgnoresFormerStore) => ANSWERED_ENTRIES,
        shows_limit_of_two_store_rollbacks: (Bounds { store_rollbacks: 2, ..BASE }) => ANSWERED_ENTRIES,
    ]
}
