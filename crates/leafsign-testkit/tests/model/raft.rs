use leafsign_testkit::model::raft::Mutant::*;
use leafsign_testkit::model::raft::{AGREEMENT, Action, Ballot, Bounds, Config, RaftModel};

use crate::define_model_tests;

const NONE: Bounds = Bounds {
    elections: 0,
    proposals: 0,
    restarts: 0,
    wipes: 0,
    rollbacks: 0,
    promotions: 0,
    cold_starts: 0,
    join_truncations: 0,
};

const WIPE_PROMISER: &[Action] = &[
    Action::ProposeEpoch { founder: 4, epoch: 1 },
    Action::Promise { founder: 4, promiser: 3 },
    Action::Wipe { machine: 3 },
];
const PROMISE_SECOND_EPOCH: &[Action] =
    &[Action::ProposeEpoch { founder: 1, epoch: 2 }, Action::Promise { founder: 1, promiser: 2 }];

const PROMISED_BALLOT: Ballot = Ballot { epoch: 2, term: 1, candidate: 0x20 };
const LEAD_IN_PROMISED_EPOCH: &[Action] = &[
    Action::ProposeEpoch { founder: 0, epoch: 2 },
    Action::Nominate { voter: 1, ballot: PROMISED_BALLOT },
    Action::Lead { candidate: 2, ballot: PROMISED_BALLOT },
];

const ELECTION: Bounds = Bounds { elections: 1, proposals: 1, ..NONE };
const PROMOTION: Bounds = Bounds { promotions: 1, ..ELECTION };
const TWO_COLD_STARTS: Bounds = Bounds { cold_starts: 2, ..NONE };

fn create_config(bounds: Bounds) -> Config {
    Config { machine_slots: &[0, 1, 2], splits_appends: false, bounds }
}

fn add_replacement_machine(config: Config) -> Config {
    Config { machine_slots: &[0, 1, 2, 2], ..config }
}

fn use_five_slots(config: Config) -> Config {
    Config { machine_slots: &[0, 1, 2, 3, 4], ..config }
}

fn split_appends(config: Config) -> Config {
    Config { splits_appends: true, ..config }
}

define_model_tests! {
    RaftModel;
    safe: [
        (split_appends(create_config(Bounds { elections: 3, ..ELECTION }))),
        (create_config(Bounds { rollbacks: 1, ..PROMOTION })),
        (split_appends(add_replacement_machine(create_config(PROMOTION)))),
        (create_config(Bounds { wipes: 1, cold_starts: 1, ..PROMOTION })),
        (create_config(Bounds { elections: 1, restarts: 1, ..TWO_COLD_STARTS })),
        (create_config(Bounds { elections: 2, restarts: 1, join_truncations: 1, ..PROMOTION })),
        (use_five_slots(create_config(ELECTION))),
    ]
    deep: [
        (create_config(Bounds { elections: 2, wipes: 1, ..TWO_COLD_STARTS })),
        (create_config(Bounds { elections: 2, restarts: 1, cold_starts: 1, ..PROMOTION })),
        (split_appends(add_replacement_machine(create_config(Bounds { elections: 2, ..PROMOTION })))),
        (use_five_slots(create_config(Bounds { restarts: 1, ..PROMOTION }))),
        (use_five_slots(create_config(Bounds { wipes: 1, cold_starts: 1, proposals: 0, ..PROMOTION })); WIPE_PROMISER),
    ]
    counterexamples: [
        catches_reused_raft_id:
            (create_config(Bounds { elections: 1, proposals: 1, wipes: 1, ..NONE }), ReusesRaftId) => AGREEMENT,
        catches_acknowledgement_before_fsync:
            (create_config(Bounds { elections: 1, proposals: 1, restarts: 1, cold_starts: 1, ..NONE }), AcknowledgesBeforeFsync) => AGREEMENT,
        catches_promotion_without_joint_membership:
            (add_replacement_machine(create_config(Bounds { elections: 1, promotions: 1, ..NONE })), SkipsJointMembership) => AGREEMENT,
        catches_end_of_uncommitted_change:
            (add_replacement_machine(create_config(Bounds { elections: 1, promotions: 1, ..NONE })), FinishesUncommittedChange) => AGREEMENT,
        catches_ignored_log_of_voter:
            (create_config(Bounds { elections: 1, proposals: 1, ..NONE }), IgnoresLogOfVoter) => AGREEMENT,
        catches_start_with_zero_vote:
            (create_config(Bounds { elections: 1, proposals: 1, restarts: 1, cold_starts: 1, ..NONE }), StartsWithZeroVote) => AGREEMENT,
        catches_campaign_in_promised_epoch:
            (create_config(Bounds { elections: 1, restarts: 2, cold_starts: 3, ..NONE }), CampaignsInPromisedEpoch; LEAD_IN_PROMISED_EPOCH) => AGREEMENT,
        catches_replacement_of_unread_owner:
            (create_config(Bounds { restarts: 1, cold_starts: 3, ..NONE }), ReplacesUnreadOwner; PROMISE_SECOND_EPOCH) => AGREEMENT,
        catches_disk_counted_at_uncommitted_promotion:
            (create_config(Bounds { elections: 1, wipes: 1, promotions: 1, cold_starts: 1, ..NONE }), CountsUncommittedPromotion) => AGREEMENT,
        catches_truncation_on_restart:
            (create_config(Bounds { elections: 1, proposals: 1, restarts: 1, cold_starts: 1, ..NONE }), TruncatesLogOnRestart) => AGREEMENT,
        catches_truncation_for_lower_log:
            (create_config(Bounds { elections: 1, proposals: 1, join_truncations: 1, ..NONE }), TruncatesForLowerLog) => AGREEMENT,
        catches_counted_empty_disk:
            (create_config(Bounds { elections: 1, proposals: 1, wipes: 1, cold_starts: 1, ..NONE }), CountsEmptyDisk) => AGREEMENT,
        catches_disk_counted_before_promotion:
            (create_config(Bounds { elections: 1, wipes: 1, cold_starts: 1, ..NONE }), CountsDiskBeforePromotion) => AGREEMENT,
        catches_initialization_of_empty_disk:
            (create_config(Bounds { elections: 1, wipes: 2, ..NONE }), InitializesEmptyDisk) => AGREEMENT,
        shows_that_rolled_back_disk_loses_entries:
            (create_config(Bounds { elections: 1, proposals: 1, rollbacks: 1, cold_starts: 1, ..NONE }), CountsRolledBackDisk) => AGREEMENT,
        catches_founder_that_ignores_higher_log:
            (create_config(Bounds { elections: 1, proposals: 1, cold_starts: 1, ..NONE }), FounderIgnoresHigherLog) => AGREEMENT,
        catches_follower_that_mixes_terms:
            (use_five_slots(create_config(Bounds { elections: 1, proposals: 1, ..NONE })), FollowerMixesTerms) => AGREEMENT,
        catches_follower_that_counts_inherited_entry:
            (split_appends(create_config(Bounds { elections: 3, proposals: 1, ..NONE })), FollowerCountsInheritedEntry) => AGREEMENT,
        catches_follower_that_ignores_later_membership:
            (add_replacement_machine(create_config(Bounds { elections: 1, proposals: 1, promotions: 1, ..NONE })), FollowerIgnoresLaterMembership) => AGREEMENT,
    ]
}
