use leafsign_testkit::model::raft::Mutant::*;
use leafsign_testkit::model::raft::{AGREEMENT, Action, Bounds, Mutant, RaftModel};
use leafsign_testkit::model::{Report, Search, check_model};

use crate::{
    EXHAUSTIVE, assert_no_counterexample, assert_safe_and_reachable, define_counterexample_tests,
    is_deep_run,
};

const NONE: Bounds = Bounds {
    elections: 0,
    proposals: 0,
    restarts: 0,
    wipes: 0,
    rollbacks: 0,
    learners: 0,
    cold_starts: 0,
};

const THREE_SLOTS: &[u8] = &[0, 1, 2];
const FIVE_SLOTS: &[u8] = &[0, 1, 2, 3, 4];
const FOUND_SECOND_EPOCH: &[Action] = &[
    Action::ProposeEpoch { founder: 1, epoch: 2 },
    Action::Promise { founder: 1, promiser: 2 },
    Action::Found { founder: 1 },
];

fn create_model(bounds: Bounds) -> RaftModel {
    RaftModel {
        machine_slots: THREE_SLOTS,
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

fn split_appends(model: RaftModel) -> RaftModel {
    RaftModel { splits_appends: true, ..model }
}

#[test]
fn replicas_agree_in_every_state() {
    let mut models = vec![
        split_appends(create_model(Bounds { elections: 3, proposals: 1, ..NONE })),
        create_model(Bounds { elections: 1, proposals: 1, wipes: 1, learners: 1, ..NONE }),
        create_model(Bounds { elections: 1, proposals: 1, rollbacks: 1, learners: 1, ..NONE }),
        add_replacement_machine(create_model(Bounds {
            elections: 1,
            proposals: 1,
            learners: 1,
            ..NONE
        })),
        create_model(Bounds {
            elections: 1,
            proposals: 1,
            wipes: 1,
            learners: 1,
            cold_starts: 1,
            ..NONE
        }),
        create_model(Bounds { elections: 2, wipes: 1, cold_starts: 2, ..NONE }),
    ];
    if is_deep_run() {
        models.extend([
            split_appends(create_model(Bounds {
                elections: 3,
                proposals: 1,
                wipes: 1,
                restarts: 1,
                learners: 2,
                ..NONE
            })),
            split_appends(add_replacement_machine(create_model(Bounds {
                elections: 3,
                proposals: 1,
                learners: 1,
                ..NONE
            }))),
            create_model(Bounds { elections: 2, wipes: 1, learners: 1, cold_starts: 2, ..NONE }),
            create_model(Bounds {
                elections: 2,
                rollbacks: 1,
                learners: 1,
                cold_starts: 2,
                ..NONE
            }),
            create_model(Bounds {
                elections: 3,
                proposals: 1,
                restarts: 1,
                cold_starts: 2,
                ..NONE
            }),
            create_model(Bounds { elections: 2, wipes: 1, cold_starts: 3, ..NONE }),
            RaftModel {
                machine_slots: FIVE_SLOTS,
                ..create_model(Bounds {
                    elections: 1,
                    wipes: 1,
                    learners: 1,
                    cold_starts: 1,
                    ..NONE
                })
            },
        ]);
    }
    assert_safe_and_reachable(
        models.into_iter().map(|model| (model, check_model(model, EXHAUSTIVE))),
    );
}

fn search_randomly(machine_slots: &'static [u8], mutant: Option<Mutant>) -> (RaftModel, Report) {
    let bounds = Bounds {
        elections: 6,
        proposals: 3,
        restarts: 1,
        wipes: 2,
        rollbacks: 1,
        learners: 3,
        cold_starts: 3,
    };
    let model = RaftModel { machine_slots, mutant, ..split_appends(create_model(bounds)) };
    let (state_count, thread_count) = if is_deep_run() { (30_000_000, 4) } else { (300_000, 1) };
    (model, check_model(model, Search::Random { seed: 1, state_count, thread_count }))
}

#[test]
fn replicas_agree_on_random_walks() {
    assert_safe_and_reachable(
        [THREE_SLOTS, FIVE_SLOTS].map(|machine_slots| search_randomly(machine_slots, None)),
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

/// Shows that the random search is strong enough to matter.
#[test]
fn random_walks_catch_mutants_on_five_slots() {
    let mut mutants = vec![ReusesRaftId, FounderIgnoresHigherLog, FollowerMixesTerms];
    if is_deep_run() {
        mutants.extend([
            AcknowledgesBeforeFsync,
            PromotesUncommittedLearner,
            ForgetsTerm,
            TruncatesLogOnRestart,
            CountsEmptyDisk,
            CountsDiskBeforePromotion,
            CountsRolledBackDisk,
            PromisesEqualEpoch,
            UncountedPromiserVotes,
            FollowerCountsInheritedEntry,
        ]);
    }
    for mutant in mutants {
        let (_, report) = search_randomly(FIVE_SLOTS, Some(mutant));
        println!("{mutant:?}: {} states", report.state_count);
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
        RaftModel { machine_slots: FIVE_SLOTS, ..create_mutant(FollowerMixesTerms, Bounds { elections: 1, proposals: 1, ..NONE }) } => AGREEMENT;
    catches_follower_that_counts_inherited_entry:
        split_appends(create_mutant(FollowerCountsInheritedEntry, Bounds { elections: 3, proposals: 1, ..NONE })) => AGREEMENT;
    catches_follower_that_ignores_later_membership:
        add_replacement_machine(create_mutant(FollowerIgnoresLaterMembership, Bounds { elections: 1, proposals: 1, learners: 1, ..NONE })) => AGREEMENT;
}
