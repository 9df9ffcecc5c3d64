use leafsign_testkit::model::resumed_attempts::Kind::*;
use leafsign_testkit::model::resumed_attempts::Mutant::*;
use leafsign_testkit::model::resumed_attempts::{
    Config, Kind, NO_RECREATED_OBJECT, NO_STOPPED_LEDGER, ResumedAttemptModel,
};

use crate::define_model_tests;

const fn create_config(kind: Kind) -> Config {
    Config { kind, request_count: 2 }
}

define_model_tests! {
    ResumedAttemptModel;
    safe: [
        (create_config(Creation)),
        (create_config(Restore)),
        (create_config(RestoreWithoutHead)),
        (create_config(TakeOver)),
    ]
    counterexamples: [
        catches_claim_of_changed_head: (create_config(Restore), ClaimsChangedObjects) => NO_STOPPED_LEDGER,
        catches_claim_of_new_placeholder: (create_config(Creation), ClaimsChangedObjects) => NO_RECREATED_OBJECT,
        catches_creation_without_placeholder: (create_config(Creation), CreatesWithoutPlaceholder) => NO_RECREATED_OBJECT,
        catches_resumed_command_on_old_statuses: (create_config(Creation), ClaimsOnOldStatuses) => NO_RECREATED_OBJECT,
        catches_take_over_of_later_ballot: (create_config(TakeOver), TakesOverAnyBallot) => NO_STOPPED_LEDGER,
    ]
}
