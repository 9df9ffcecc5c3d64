use leafsign_testkit::model::LOWER_LEAVES;
use leafsign_testkit::model::store_changes::Mutant::*;
use leafsign_testkit::model::store_changes::{Config, StoreChangesModel};

use crate::define_model_tests;

const MOVE: Config =
    Config { first_stores: 0b0111, destinations: &[0b1000], restore_count: 1, has_loss: false };
const REFILL: Config = Config { destinations: &[0b0111], has_loss: true, ..MOVE };
const REPLACEMENT: Config = Config { destinations: &[0b1011], has_loss: true, ..MOVE };
const TWO_RESTORES: Config = Config { restore_count: 2, ..MOVE };

define_model_tests! {
    StoreChangesModel;
    safe: [(MOVE), (REFILL), (Config { destinations: &[0b1111], ..MOVE })]
    deep: [(REPLACEMENT), (TWO_RESTORES), (Config { destinations: &[0b1000, 0b0011], ..MOVE })]
    counterexamples: [
        catches_change_without_joint_membership: (MOVE, SkipsJointMembership) => LOWER_LEAVES,
        catches_change_before_acceptance: (MOVE, ChangesBeforeAcceptance) => LOWER_LEAVES,
        catches_trust_in_adopted_membership: (TWO_RESTORES, TrustsAdoptedMembership) => LOWER_LEAVES,
        catches_acknowledgements_of_earlier_membership: (MOVE, KeepsAcknowledgements) => LOWER_LEAVES,
        catches_restore_that_claims_only_old_stores: (MOVE, ClaimsOnlyOldStores) => LOWER_LEAVES,
        catches_restore_that_keeps_first_membership: (MOVE, KeepsFirstMembership) => LOWER_LEAVES,
        catches_write_to_claimed_store: (MOVE, IgnoresOwner) => LOWER_LEAVES,
        catches_store_id_without_nonce: (REFILL, OmitsNonceFromId) => LOWER_LEAVES,
        catches_store_id_without_url: (REFILL, OmitsUrlFromId) => LOWER_LEAVES,
    ]
}
