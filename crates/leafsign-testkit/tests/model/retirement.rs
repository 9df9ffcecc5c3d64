use leafsign_testkit::model::retirement::Mutant::*;
use leafsign_testkit::model::retirement::{
    Bounds, CURRENT_URLS_SURVIVE, NAMED_STORES_RETIRE, RESTORE_HAS_ACCESS, RetirementModel,
};

use crate::define_model_tests;

const BOUNDS: Bounds =
    Bounds { moves: 2, restores: 2, backups: 1, emptied_stores: 1, credential_changes: 0 };
const RESTORES: Bounds = Bounds { moves: 1, restores: 3, emptied_stores: 0, ..BOUNDS };
const CREDENTIALS: Bounds = Bounds { emptied_stores: 0, credential_changes: 1, ..BOUNDS };

define_model_tests! {
    RetirementModel;
    safe: [(BOUNDS), (RESTORES), (CREDENTIALS)]
    counterexamples: [
        catches_dropped_names: (BOUNDS, DropsReplacedNames) => NAMED_STORES_RETIRE,
        catches_omitted_logged_names: (BOUNDS, OmitsLoggedNames) => NAMED_STORES_RETIRE,
        catches_ignored_own_records: (BOUNDS, IgnoresOwnRecords) => NAMED_STORES_RETIRE,
        catches_kept_later_generation: (RESTORES, KeepsLaterGeneration) => NAMED_STORES_RETIRE,
        catches_ignored_denials: (CREDENTIALS, IgnoresDenials) => RESTORE_HAS_ACCESS,
        catches_unchecked_recorded_urls: (CREDENTIALS, ChecksOnlyLoggedUrls) => RESTORE_HAS_ACCESS,
        catches_kept_logged_urls: (CREDENTIALS, KeepsLoggedUrls) => NAMED_STORES_RETIRE,
        catches_replaced_recorded_urls: (CREDENTIALS, ReplacesRecordedUrls) => CURRENT_URLS_SURVIVE,
        catches_ignored_other_urls: (CREDENTIALS, IgnoresOtherUrls) => CURRENT_URLS_SURVIVE,
    ]
}
