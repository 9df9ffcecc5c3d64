use leafsign_testkit::model::witnesses::Mutant::*;
use leafsign_testkit::model::witnesses::{Config, NO_UNATTENDED_START, WitnessModel};

use crate::define_model_tests;

const CONFIG: Config = Config { gap_count: 2, max_queued_count: 2 };

define_model_tests! {
    WitnessModel;
    safe: [(CONFIG)]
    deep: [(Config { gap_count: 3, ..CONFIG })]
    counterexamples: [
        catches_queued_report_as_witness: (CONFIG, CountsQueuedReport) => NO_UNATTENDED_START,
        catches_challenge_kept_across_gap: (CONFIG, KeepsChallenge) => NO_UNATTENDED_START,
        catches_uptime_from_queued_commit: (CONFIG, StartsUptimeOnQueuedCommit) => NO_UNATTENDED_START,
    ]
}
