use leafsign_testkit::model::LOWER_LEAVES;
use leafsign_testkit::model::records::Mutant::*;
use leafsign_testkit::model::records::{
    Action, Bounds, Config, MOVE_FINISHES, Purpose, RESTORABLE, RecordsModel,
};

use crate::define_model_tests;

const THREE_STORES: &[u8] = &[0b111];
const ALL_REPLACED: &[u8] = &[0b111, 0b111_000];
const ONE_REPLACED: &[u8] = &[0b0111, 0b1110];
const TWO_ADDED: &[u8] = &[0b001, 0b111];
const TWO_REMOVED: &[u8] = &[0b111, 0b001];
const MOVED_BACK: &[u8] = &[0b111, 0b1000, 0b111];
const TO_ONE_STORE: &[u8] = &[0b111, 0b1000];

const RESTORE: Bounds = Bounds { raises: 2, restores: 1, moves: 0, store_losses: 0 };
const REFILL: Bounds = Bounds { store_losses: 1, ..RESTORE };
const MOVE: Bounds = Bounds { moves: 1, ..RESTORE };
const MOVE_AND_LOSS: Bounds = Bounds { moves: 1, ..REFILL };

/// Moves from one store to three, two of which are then filled and claimed by a restore.
const RESTORE_DURING_FILL: &[Action] = &[
    Action::WriteStub { epoch: 0, store: 1 },
    Action::WriteStub { epoch: 0, store: 2 },
    Action::BeginWrite { epoch: 0, purpose: Purpose::Retire },
    Action::WriteRecord { write: 0, store: 0 },
    Action::FinishWrite { write: 0 },
    Action::WriteRecord { write: 1, store: 0 },
    Action::WriteRecord { write: 1, store: 1 },
    Action::BeginRestore { epoch: 1, set_number: 1 },
    Action::Claim { epoch: 1, store: 0 },
    Action::Claim { epoch: 1, store: 1 },
];
const FINISH_MOVE: &[Action] = &[
    Action::WriteStub { epoch: 0, store: 1 },
    Action::WriteStub { epoch: 0, store: 2 },
    Action::BeginWrite { epoch: 0, purpose: Purpose::Retire },
    Action::WriteRecord { write: 0, store: 0 },
    Action::FinishWrite { write: 0 },
    Action::WriteRecord { write: 1, store: 0 },
    Action::WriteRecord { write: 1, store: 1 },
    Action::WriteRecord { write: 1, store: 2 },
    Action::FinishWrite { write: 1 },
];
/// The third new store keeps its stub record.
const FILL_MAJORITY: &[Action] = &[
    Action::WriteStub { epoch: 0, store: 1 },
    Action::WriteStub { epoch: 0, store: 2 },
    Action::BeginWrite { epoch: 0, purpose: Purpose::Retire },
    Action::WriteRecord { write: 0, store: 0 },
    Action::FinishWrite { write: 0 },
    Action::WriteRecord { write: 1, store: 0 },
    Action::WriteRecord { write: 1, store: 1 },
    Action::FinishWrite { write: 1 },
];
const FILL_ONE_STORE: &[Action] = &[
    Action::WriteStub { epoch: 0, store: 3 },
    Action::BeginWrite { epoch: 0, purpose: Purpose::Retire },
    Action::WriteRecord { write: 0, store: 0 },
    Action::WriteRecord { write: 0, store: 1 },
    Action::FinishWrite { write: 0 },
    Action::WriteRecord { write: 1, store: 3 },
    Action::FinishWrite { write: 1 },
];
const RESTORE_SECOND_EPOCH: &[Action] = &[
    Action::BeginRestore { epoch: 1, set_number: 0 },
    Action::Claim { epoch: 1, store: 0 },
    Action::Claim { epoch: 1, store: 1 },
    Action::FinishRestore { epoch: 1 },
];

const fn create_config(store_lists: &'static [u8], bounds: Bounds) -> Config {
    Config { store_lists, bounds }
}

define_model_tests! {
    RecordsModel;
    safe: [
        (create_config(THREE_STORES, Bounds { raises: 3, restores: 2, ..RESTORE })),
        (create_config(THREE_STORES, REFILL)),
        (create_config(ALL_REPLACED, MOVE)),
        (create_config(ONE_REPLACED, MOVE)),
        (create_config(TWO_ADDED, MOVE)),
        (create_config(TWO_REMOVED, MOVE)),
        (create_config(TWO_ADDED, MOVE_AND_LOSS); RESTORE_DURING_FILL),
        (create_config(TWO_ADDED, MOVE_AND_LOSS); FILL_MAJORITY),
    ]
    deep: [
        (create_config(MOVED_BACK, Bounds { moves: 2, ..MOVE })),
        (create_config(TWO_ADDED, MOVE_AND_LOSS)),
        (create_config(TO_ONE_STORE, Bounds { restores: 2, ..MOVE })),
        (create_config(ALL_REPLACED, MOVE_AND_LOSS)),
        (create_config(ONE_REPLACED, MOVE_AND_LOSS)),
        (create_config(THREE_STORES, Bounds { restores: 2, ..REFILL })),
    ]
    counterexamples: [
        catches_move_without_stubs:
            (create_config(ALL_REPLACED, MOVE), OmitsStubs) => RESTORABLE,
        catches_inheritance_without_retirement:
            (create_config(TO_ONE_STORE, MOVE), InheritsWithoutRetirement) => LOWER_LEAVES,
        catches_inheritance_into_empty_store:
            (create_config(TO_ONE_STORE, MOVE_AND_LOSS), InheritsIntoEmptyStore; FILL_ONE_STORE) => LOWER_LEAVES,
        catches_minority_write:
            (create_config(THREE_STORES, RESTORE), AcceptsMinorityWrite) => LOWER_LEAVES,
        catches_ignored_owner: (create_config(THREE_STORES, RESTORE), IgnoresOwner) => LOWER_LEAVES,
        catches_lower_owner_left_in_place:
            (create_config(TO_ONE_STORE, Bounds { restores: 2, ..MOVE }), KeepsLowerOwner; RESTORE_SECOND_EPOCH) => LOWER_LEAVES,
        catches_replaced_ceiling: (create_config(TWO_ADDED, MOVE), ReplacesCeiling) => LOWER_LEAVES,
        catches_minority_claim:
            (create_config(THREE_STORES, RESTORE), ClaimsMinority) => LOWER_LEAVES,
        catches_restore_without_claim:
            (create_config(THREE_STORES, RESTORE), OmitsClaim) => LOWER_LEAVES,
        catches_unconfirmed_claim:
            (create_config(THREE_STORES, REFILL), OmitsClaimConfirmation) => LOWER_LEAVES,
        catches_claim_of_absent_record:
            (create_config(THREE_STORES, REFILL), ClaimsAbsentRecord) => LOWER_LEAVES,
        catches_ignored_set_number:
            (create_config(TWO_ADDED, MOVE), IgnoresSetNumber) => LOWER_LEAVES,
        catches_refill_without_fresh_writes:
            (create_config(THREE_STORES, REFILL), RefillsWithoutFreshWrites) => LOWER_LEAVES,
        catches_raise_counted_across_refill:
            (create_config(THREE_STORES, REFILL), CountsWritesFromBeforeRefill) => LOWER_LEAVES,
        catches_retired_minority:
            (create_config(TO_ONE_STORE, MOVE), RetiresMinority) => LOWER_LEAVES,
        catches_claim_of_retired_record:
            (create_config(TO_ONE_STORE, MOVE), ClaimsRetiredRecord) => LOWER_LEAVES,
        catches_raise_of_old_set:
            (create_config(TO_ONE_STORE, MOVE), AcceptsRaiseOfOldSet) => LOWER_LEAVES,
        catches_fill_that_refuses_used_store:
            (create_config(ONE_REPLACED, MOVE), FillRefusesUsedStore) => MOVE_FINISHES,
        catches_fill_of_lost_record:
            (create_config(TWO_ADDED, MOVE_AND_LOSS), FillsLostRecord; RESTORE_DURING_FILL) => LOWER_LEAVES,
        catches_fill_from_snapshot:
            (create_config(TWO_ADDED, MOVE_AND_LOSS), FillsFromSnapshot; FINISH_MOVE) => LOWER_LEAVES,
    ]
}
