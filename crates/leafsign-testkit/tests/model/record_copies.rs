use leafsign_testkit::model::record_copies::Mutant::*;
use leafsign_testkit::model::record_copies::{
    Config, KEEPS_RECORD, NO_FALSE_LOSS, RecordCopiesModel,
};

use crate::define_model_tests;

const CONFIG: Config = Config { replacement_count: 3 };

define_model_tests! {
    RecordCopiesModel;
    safe: [(CONFIG)]
    counterexamples: [
        catches_write_over_unreadable_block: (CONFIG, OverwritesUnreadable) => KEEPS_RECORD,
        catches_placeholder_counted_as_copy: (CONFIG, CountsPlaceholderAsCopy) => KEEPS_RECORD,
        catches_acceptance_of_the_leaders_loss: (CONFIG, AcceptsLeaderLoss) => NO_FALSE_LOSS,
        catches_acceptance_of_a_read_error: (CONFIG, AcceptsUnreadable) => NO_FALSE_LOSS,
    ]
}
