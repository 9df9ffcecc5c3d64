use leafsign_testkit::model::head_transfer::Mutant::*;
use leafsign_testkit::model::head_transfer::{
    Bounds, Config, HeadTransferModel, MONOTONIC_HEAD, SINGLE_HEAD,
};

use crate::define_model_tests;

const BOUNDS: Bounds = Bounds { writes: 2, intents: 3, emptied_stores: 1, new_ids: 1 };
const BASE: Config = Config { store_count: 3, has_late_creation: false, bounds: BOUNDS };

define_model_tests! {
    HeadTransferModel;
    safe: [
        (BASE),
    ]
    deep: [
        (Config { bounds: Bounds { intents: 4, emptied_stores: 2, ..BOUNDS }, ..BASE }),
    ]
    counterexamples: [
        catches_copy_before_release: (BASE, CopiesBeforeRelease) => SINGLE_HEAD,
        catches_head_without_intent: (BASE, AcceptsWithoutIntent) => MONOTONIC_HEAD,
        catches_ignored_nonce: (BASE, IgnoresNonce) => MONOTONIC_HEAD,
        catches_repeated_nonce: (BASE, RepeatsNonce) => MONOTONIC_HEAD,
        shows_limit_of_late_creation: (Config { has_late_creation: true, ..BASE }) => MONOTONIC_HEAD,
    ]
}
