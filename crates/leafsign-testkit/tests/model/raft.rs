use leafsign_testkit::model::raft::Mutant::*;
use leafsign_testkit::model::raft::{AGREEMENT, Action, Bounds, Mutant, RaftModel};
use leafsign_testkit::model::{Search, check_model};

use crate::{
    EXHAUSTIVE, assert_no_counterexample, assert_safe_and_reachable, define_counterexample_tests,
    get_random_search, is_deep_run,
};

const NONE: Bounds = Bounds {
    elections: 0,
    proposals: 0,
    restarts: 0,
    wipes: 0,
    rollbacks: 0,
    learners: 0,
    cold_starts: 0,
    join_truncations: 0,
};

const LONG_WALK: Bounds = Bounds {
    elections: 6,
    proposals: 3,
    restarts: 1,
    wipes: 2,
    rollbacks: 1,
    learners: 3,
    cold_starts: 3,
    join_truncations: 2,
};
const WIPE_PROMISER: &[Action] = &[
    Action::ProposeEpoch { founder: 4, epoch: 1 },
    Action::Promise { founder: 4, promiser: 3 },
    Action::Wipe { machine: 3 },
];
const FOUND_SECOND_EPOCH: &[Action] = &[
    Action::ProposeEpoch { founder: 1, epoch: 2 },
    Action::Promise { founder: 1, promiser: 2 },
    Action::Found { founder: 1 },
];

fn create_model(bounds: Bounds) -> RaftModel {
    RaftModel {
        machine_slots: &[0, 1, 2],
        splits_appends: false,
        bounds,
        prefix: &[],
        mutant: None,
    }
}

fn create_mutant(mutant: Mutant, bounds: Bounds) -> RaftModel {
    RaftModel { mutant: Some(mutant), ..create_model(bounds) }
}

fn add_replacement_machine(model: RaftModel) -> RaftModel {
    RaftModel { machine_slots: &[0, 1, 2, 2], ..model }
}

fn use_five_slots(model: RaftModel) -> RaftModel {
    RaftModel { machine_slots: &[0, 1, 2, 3, 4], ..model }
}

fn split_appends(model: RaftModel) -> RaftModel {
    RaftModel { splits_appends: true, ..model }
}

#[test]
fn replicas_agree_in_every_state() {
    let mut models = vec![
        split_appends(create_model(Bounds { elections: 3, proposals: 1, ..NONE })),
        create_model(Bounds { elections: 1, proposals: 1, wipes: 1, learners: 1, ..NONE }),
        create_model(Bounds { elections: 1, proposals: 1, rollbacks: 1, learners: 1, ..NONE }),
        split_appends(add_replacement_machine(create_model(Bounds {
            elections: 1,
            proposals: 1,
            learners: 1,
            ..NONE
        }))),
        create_model(Bounds {
            elections: 1,
            proposals: 1,
            wipes: 1,
            learners: 1,
            cold_starts: 1,
            ..NONE
        }),
        create_model(Bounds { elections: 2, wipes: 1, cold_starts: 2, ..NONE }),
        split_appends(create_model(Bounds {
            elections: 3,
            proposals: 1,
            cold_starts: 1,
            join_truncations: 1,
            ..NONE
        })),
    ];
    if is_deep_run() {
        models.extend([
            create_model(Bounds {
                elections: 3,
                wipes: 1,
                cold_starts: 2,
                join_truncations: 1,
                ..NONE
            }),
            create_model(Bounds { elections: 2, wipes: 1, learners: 1, cold_starts: 2, ..NONE }),
            create_model(Bounds { elections: 2, rollbacks: 1, cold_starts: 2, ..NONE }),
            create_model(Bounds { elections: 3, proposals: 1, cold_starts: 2, ..NONE }),
            create_model(Bounds { elections: 2, restarts: 1, cold_starts: 3, ..NONE }),
            split_appends(add_replacement_machine(create_model(Bounds {
                elections: 2,
                proposals: 1,
                learners: 1,
                ..NONE
            }))),
            use_five_slots(create_model(Bounds {
                elections: 1,
                proposals: 1,
                restarts: 1,
                learners: 1,
                ..NONE
            })),
            RaftModel {
                prefix: WIPE_PROMISER,
                ..use_five_slots(create_model(Bounds {
                    elections: 2,
                    wipes: 1,
                    learners: 1,
                    cold_starts: 1,
                    ..NONE
                }))
            },
            split_appends(create_model(Bounds {
                elections: 3,
                proposals: 1,
                wipes: 1,
                restarts: 1,
                learners: 2,
                ..NONE
            })),
        ]);
    }
    assert_safe_and_reachable(
        models.into_iter().map(|model| (model, check_model(model, EXHAUSTIVE))),
    );
}

#[test]
fn replicas_agree_on_random_walks() {
    let models = [
        create_model(LONG_WALK),
        use_five_slots(create_model(LONG_WALK)),
        add_replacement_machine(create_model(Bounds { cold_starts: 0, ..LONG_WALK })),
    ];
    assert_safe_and_reachable(
        models.map(split_appends).map(|model| (model, check_model(model, get_random_search()))),
    );
}

#[test]
fn promise_that_keeps_raft_id_is_safe() {
    let cold_starts = if is_deep_run() { 2 } else { 1 };
    let model = create_mutant(
        PromiseKeepsRaftId,
        Bounds { elections: 2, wipes: 1, learners: 1, cold_starts, ..NONE },
    );
    assert_no_counterexample(&model, &check_model(model, EXHAUSTIVE));
}

/// Shows that the random search can fail. It misses the mutants with the longest counterexamples.
#[test]
fn random_walks_catch_mutants_on_five_slots() {
    for mutant in [ReusesRaftId, FounderIgnoresHigherLog, FollowerMixesTerms] {
        let report = check_model(
            split_appends(use_five_slots(create_mutant(mutant, LONG_WALK))),
            get_random_search(),
        );
        assert!(
            report.counterexamples.contains_key(AGREEMENT),
            "no random walk catches {mutant:?}"
        );
    }
}

define_counterexample_tests! {
    catches_reused_raft_id:
        create_mutant(ReusesRaftId, Bounds { elections: 1, proposals: 1, wipes: 1, ..NONE }) => AGREEMENT;
    catches_acknowledgement_before_fsync:
        create_mutant(AcknowledgesBeforeFsync, Bounds { elections: 1, proposals: 1, restarts: 1, cold_starts: 1, ..NONE }) => AGREEMENT;
    catches_promotion_without_joint_membership:
        add_replacement_machine(create_mutant(SkipsJointMembership, Bounds { elections: 1, learners: 1, ..NONE })) => AGREEMENT;
    catches_promotion_of_uncommitted_learner:
        create_mutant(PromotesUncommittedLearner, Bounds { elections: 2, wipes: 1, learners: 1, cold_starts: 1, ..NONE }) => AGREEMENT;
    catches_forgotten_term:
        RaftModel { prefix: FOUND_SECOND_EPOCH, ..create_mutant(ForgetsTerm, Bounds { elections: 2, restarts: 1, cold_starts: 3, ..NONE }) } => AGREEMENT;
    catches_truncation_on_restart:
        create_mutant(TruncatesLogOnRestart, Bounds { elections: 1, proposals: 1, restarts: 1, cold_starts: 1, ..NONE }) => AGREEMENT;
    catches_truncation_for_lower_log:
        create_mutant(TruncatesForLowerLog, Bounds { elections: 1, proposals: 1, join_truncations: 1, ..NONE }) => AGREEMENT;
    catches_counted_empty_disk:
        create_mutant(CountsEmptyDisk, Bounds { elections: 1, proposals: 1, wipes: 1, cold_starts: 1, ..NONE }) => AGREEMENT;
    catches_disk_counted_before_promotion:
        create_mutant(CountsDiskBeforePromotion, Bounds { elections: 2, wipes: 1, learners: 1, cold_starts: 1, ..NONE }) => AGREEMENT;
    catches_initialization_of_empty_disk:
        create_mutant(InitializesEmptyDisk, Bounds { elections: 1, wipes: 2, ..NONE }) => AGREEMENT;
    shows_that_rolled_back_disk_needs_vouchers:
        create_mutant(CountsRolledBackDisk, Bounds { elections: 1, proposals: 1, rollbacks: 1, cold_starts: 1, ..NONE }) => AGREEMENT;
    catches_promise_for_equal_epoch:
        create_mutant(PromisesEqualEpoch, Bounds { elections: 3, proposals: 1, cold_starts: 2, ..NONE }) => AGREEMENT;
    catches_founder_that_ignores_higher_log:
        create_mutant(FounderIgnoresHigherLog, Bounds { elections: 1, proposals: 1, cold_starts: 1, ..NONE }) => AGREEMENT;
    catches_uncounted_promiser_as_voter:
        create_mutant(UncountedPromiserVotes, Bounds { elections: 2, wipes: 1, cold_starts: 2, ..NONE }) => AGREEMENT;
    catches_follower_that_mixes_terms:
        use_five_slots(create_mutant(FollowerMixesTerms, Bounds { elections: 1, proposals: 1, ..NONE })) => AGREEMENT;
    catches_follower_that_counts_inherited_entry:
        split_appends(create_mutant(FollowerCountsInheritedEntry, Bounds { elections: 3, proposals: 1, ..NONE })) => AGREEMENT;
    catches_follower_that_ignores_later_membership:
        add_replacement_machine(create_mutant(FollowerIgnoresLaterMembership, Bounds { elections: 1, proposals: 1, learners: 1, ..NONE })) => AGREEMENT;
}
