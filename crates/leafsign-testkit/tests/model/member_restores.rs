use leafsign_testkit::model::member_restores::Mutant::*;
use leafsign_testkit::model::member_restores::{Config, EARLIER_HISTORIES, MemberRestoresModel};

use crate::define_model_tests;

const ONE_RESTORE: Config = Config { first_slots: 0b111, change_count: 2, restore_count: 1 };
const TWO_RESTORES: Config = Config { first_slots: 0b11, change_count: 2, restore_count: 2 };

define_model_tests! {
    MemberRestoresModel;
    safe: [(ONE_RESTORE), (Config { change_count: 1, ..TWO_RESTORES })]
    deep: [
        (TWO_RESTORES),
        (Config { change_count: 4, ..ONE_RESTORE }),
        (Config { first_slots: 0b111, ..TWO_RESTORES }),
        (Config { first_slots: 0b1, change_count: 3, ..TWO_RESTORES }),
    ]
    counterexamples: [
        catches_restore_of_the_replicas_in_the_data:
            (ONE_RESTORE, RestoresReplicasOfData) => EARLIER_HISTORIES,
        catches_restore_without_a_second_read: (ONE_RESTORE, SkipsSecondRead) => EARLIER_HISTORIES,
        catches_change_before_the_record_write:
            (ONE_RESTORE, ChangesBeforeRecordWrite) => EARLIER_HISTORIES,
        catches_write_of_earlier_replicas: (ONE_RESTORE, LowersReplicasInWrite) => EARLIER_HISTORIES,
        catches_claim_of_earlier_replicas: (ONE_RESTORE, LowersReplicasInClaim) => EARLIER_HISTORIES,
        catches_replicas_of_an_earlier_epoch:
            (TWO_RESTORES, IgnoresEpochOfReplicas) => EARLIER_HISTORIES,
    ]
}
