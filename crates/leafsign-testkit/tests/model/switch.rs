use leafsign_testkit::model::switch::Mutant::*;
use leafsign_testkit::model::switch::{Bounds, PROTECTED_LEAVES, SwitchModel};

use crate::define_model_tests;

const CLONE: Bounds = Bounds { bindings: 2, clones: 1, reverts: 0 };
const REVERT: Bounds = Bounds { reverts: 1, ..CLONE };

define_model_tests! {
    SwitchModel;
    safe: [(REVERT)]
    deep: [(Bounds { bindings: 4, ..REVERT }), (Bounds { clones: 2, ..REVERT })]
    counterexamples: [
        catches_reads_stopped_at_membership: (CLONE, StopsReadsAtMembership) => PROTECTED_LEAVES,
        catches_format_raised_on_minority: (CLONE, RaisesFormatOnMinority) => PROTECTED_LEAVES,
        catches_raise_that_ignores_mark: (CLONE, RaiseIgnoresMark) => PROTECTED_LEAVES,
        catches_counted_acknowledgement_without_head:
            (REVERT, CountsAcknowledgementWithoutHead) => PROTECTED_LEAVES,
    ]
}
