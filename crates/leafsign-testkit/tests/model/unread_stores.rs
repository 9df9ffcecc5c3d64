//! A seal in a store that returns makes the keys of its generation suspect, and no other key.

use leafsign_testkit::model::unread_stores::Mutant::*;
use leafsign_testkit::model::unread_stores::{
    Bounds, NO_FALSE_SUSPECT, SEAL_SUSPECTS_KEYS, UnreadStoresModel,
};

const BASE: Bounds = Bounds { keys: 3, restores: 2, false_declarations: 0 };

crate::define_model_tests! {
    UnreadStoresModel;
    safe: [(BASE)]
    counterexamples: [
        catches_ignored_unread_stores: (BASE, IgnoresUnreadStores) => SEAL_SUSPECTS_KEYS,
        catches_restore_that_omits_the_stores: (BASE, RestoreOmitsStores) => SEAL_SUSPECTS_KEYS,
        catches_dropped_inherited_stores: (BASE, DropsInheritedStores) => SEAL_SUSPECTS_KEYS,
        catches_finished_missing_record: (BASE, FinishesMissingRecord) => SEAL_SUSPECTS_KEYS,
        catches_ignored_recorded_stores: (BASE, IgnoresRecordedStores) => SEAL_SUSPECTS_KEYS,
        catches_shared_key_count: (BASE, SharesKeyCount) => NO_FALSE_SUSPECT,
        shows_limit_of_a_sealed_store_that_is_declared_destroyed:
            (Bounds { false_declarations: 1, ..BASE }) => SEAL_SUSPECTS_KEYS,
    ]
}
