use leafsign_testkit::model::COMMITTED_ENTRIES;
use leafsign_testkit::model::liveness::Mutant::*;
use leafsign_testkit::model::liveness::{
    Bounds, CLUSTER_RESUMES, Config, LivenessModel, MAJORITY_RESUMES, PASSING_LOG_RESUMES,
};

use crate::define_model_tests;

const CRASH: Bounds =
    Bounds { campaigns: 2, proposals: 1, rollbacks: 0, reverts: 0, claims: 0, resumes: 0 };
const ROLLBACK: Bounds = Bounds { campaigns: 1, rollbacks: 1, ..CRASH };
const REVERT: Bounds = Bounds { campaigns: 0, proposals: 3, reverts: 1, ..CRASH };
const CLAIMS: Bounds = Bounds { campaigns: 0, proposals: 2, claims: 2, resumes: 1, ..CRASH };

const fn create_config(slot_count: usize, bounds: Bounds) -> Config {
    Config { slot_count, bounds }
}

define_model_tests! {
    LivenessModel;
    safe: [
        (create_config(3, CRASH)),
        (create_config(3, Bounds { proposals: 2, ..ROLLBACK })),
        (create_config(3, REVERT)),
        (create_config(3, CLAIMS)),
        (create_config(5, Bounds { proposals: 2, ..REVERT })),
        (create_config(3, Bounds { campaigns: 1, proposals: 2, ..REVERT })),
        (create_config(5, Bounds { campaigns: 1, proposals: 0, ..CRASH })),
        (create_config(5, Bounds { campaigns: 0, proposals: 2, ..CRASH })),
    ]
    deep: [
        (create_config(3, Bounds { campaigns: 3, ..CRASH })),
        (create_config(3, Bounds { campaigns: 2, proposals: 2, ..ROLLBACK })),
        (create_config(3, Bounds { campaigns: 1, proposals: 4, ..REVERT })),
        (create_config(3, Bounds { campaigns: 1, ..CLAIMS })),
        (create_config(5, ROLLBACK)),
        (create_config(5, REVERT)),
    ]
    counterexamples: [
        catches_marks_on_two_forks: (create_config(3, REVERT), MarksAnyFork) => CLUSTER_RESUMES,
        catches_counted_disk_of_leader:
            (create_config(3, REVERT), CountsDiskOfLeader) => CLUSTER_RESUMES,
        catches_head_written_beside_fsync:
            (create_config(3, CRASH), WritesHeadBesideFsync) => MAJORITY_RESUMES,
        catches_truncation_before_replacement:
            (create_config(3, CRASH), TruncatesBeforeReplacing) => MAJORITY_RESUMES,
        catches_replacement_by_partial_log:
            (create_config(3, CRASH), ReplacesWithPartialLog) => MAJORITY_RESUMES,
        catches_replaced_fork_of_same_ballot:
            (create_config(3, REVERT), ReplacesForkOfSameBallot) => CLUSTER_RESUMES,
        catches_withheld_vote_of_old_disk:
            (create_config(3, REVERT), WithholdsVoteOfOldDisk) => PASSING_LOG_RESUMES,
        catches_adopted_stranded_vote:
            (create_config(3, CLAIMS), AdoptsStrandedVote) => MAJORITY_RESUMES,
        catches_replacement_that_drops_mark:
            (create_config(3, CLAIMS), ReplacementDropsMark) => COMMITTED_ENTRIES,
        catches_comparison_of_log_ends:
            (create_config(3, REVERT), ComparesLogEnds) => PASSING_LOG_RESUMES,
    ]
}
