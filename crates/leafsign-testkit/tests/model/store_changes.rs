use leafsign_testkit::model::LOWER_LEAVES;
use leafsign_testkit::model::store_changes::Mutant::*;
use leafsign_testkit::model::store_changes::{Action, Config, StoreChangesModel};

use crate::define_model_tests;

const MOVE: Config =
    Config { first_stores: 0b0111, destinations: &[0b1000], restore_count: 1, has_loss: false };
const REFILL: Config = Config { destinations: &[0b0111], has_loss: true, ..MOVE };
const REPLACEMENT: Config = Config { destinations: &[0b1011], has_loss: true, ..MOVE };
const TWO_RESTORES: Config = Config { restore_count: 2, ..MOVE };
const REVOCATION: Config = Config { destinations: &[0b1000, 0b0111], ..MOVE };
const RETURN: Config =
    Config { first_stores: 0b0001, destinations: &[0b1110, 0b0001], ..TWO_RESTORES };

/// Only store 3 holds the final membership, and the restore does not read it.
const ADOPT_JOINT_MEMBERSHIP: &[Action] = &[
    Action::Enrol { epoch: 0, store: 1 },
    Action::Enrol { epoch: 0, store: 2 },
    Action::Enrol { epoch: 0, store: 3 },
    Action::StartChange { epoch: 0 },
    Action::Write { epoch: 0, store: 0 },
    Action::Write { epoch: 0, store: 1 },
    Action::Write { epoch: 0, store: 2 },
    Action::FinishChange { epoch: 0 },
    Action::Write { epoch: 0, store: 3 },
    Action::Read { store: 0 },
    Action::Claim { store: 0 },
    Action::Claim { store: 1 },
    Action::Claim { store: 2 },
];

define_model_tests! {
    StoreChangesModel;
    safe: [(MOVE), (REFILL), (REVOCATION), (RETURN; ADOPT_JOINT_MEMBERSHIP), (Config { destinations: &[0b1111], ..MOVE })]
    deep: [(REPLACEMENT), (TWO_RESTORES), (Config { destinations: &[0b1000, 0b0011], ..MOVE })]
    counterexamples: [
        catches_change_without_joint_membership: (MOVE, SkipsJointMembership) => LOWER_LEAVES,
        catches_change_before_acceptance: (MOVE, ChangesBeforeAcceptance) => LOWER_LEAVES,
        catches_trust_in_adopted_membership: (TWO_RESTORES, TrustsAdoptedMembership) => LOWER_LEAVES,
        catches_replaced_destination_of_adopted_change: (RETURN, ReplacesAdoptedDestination; ADOPT_JOINT_MEMBERSHIP) => LOWER_LEAVES,
        catches_acknowledgements_of_earlier_membership: (MOVE, KeepsAcknowledgements) => LOWER_LEAVES,
        catches_restore_that_claims_only_old_stores: (MOVE, ClaimsOnlyOldStores) => LOWER_LEAVES,
        catches_restore_that_keeps_first_membership: (MOVE, KeepsFirstMembership) => LOWER_LEAVES,
        catches_write_to_claimed_store: (MOVE, IgnoresOwner) => LOWER_LEAVES,
        catches_store_id_without_nonce: (REFILL, OmitsNonceFromId) => LOWER_LEAVES,
        catches_store_id_without_url: (REFILL, OmitsUrlFromId) => LOWER_LEAVES,
    ]
}
