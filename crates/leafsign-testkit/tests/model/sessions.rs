use leafsign_testkit::model::sessions::Mutant::*;
use leafsign_testkit::model::sessions::{
    Action, Bounds, COLD_START_AFTER_SHUTDOWN, Limit, Mutant, NO_REUSE_BY_ONE_PROCESS, P1, P2, P3,
    P4, P5, SessionsModel, Timing,
};
use leafsign_testkit::model::{Search, check_model};

use crate::{
    EXHAUSTIVE, assert_no_counterexample, assert_safe_and_reachable, define_counterexample_tests,
    get_random_search, is_deep_run,
};

const SIGNING: Bounds = Bounds {
    openings: 2,
    submissions: 2,
    expiries: 0,
    restarts: 0,
    shutdowns: 0,
    clones: 0,
    disk_copies: 0,
    cold_starts: 0,
    recoveries: 0,
};
const ROLLBACK: Bounds = Bounds { disk_copies: 1, cold_starts: 1, ..SIGNING };
const TWO_ROLLBACKS: Bounds = Bounds { submissions: 1, cold_starts: 2, ..ROLLBACK };
const TWO_COPIES: Bounds = Bounds { expiries: 1, disk_copies: 2, ..TWO_ROLLBACKS };
const COPY_BEFORE_AND_AFTER_EXPIRY: &[Action] = &[
    Action::OpenSession { signer: 0 },
    Action::OpenSession { signer: 1 },
    Action::CopyDisks { uncommitted: None },
    Action::Expire { session_id: 0, is_silent: true },
    Action::CopyDisks { uncommitted: None },
];

fn create_model(signer_count: u8, bounds: Bounds) -> SessionsModel {
    let timing = Timing::Ordered;
    SessionsModel {
        signer_count,
        bounds,
        has_uncommitted_entries: false,
        timing,
        passed_limit: None,
        prefix: &[],
        mutant: None,
    }
}

fn create_mutant(mutant: Mutant, signer_count: u8, bounds: Bounds) -> SessionsModel {
    SessionsModel { mutant: Some(mutant), ..create_model(signer_count, bounds) }
}

fn add_uncommitted_entries(model: SessionsModel) -> SessionsModel {
    SessionsModel { has_uncommitted_entries: true, ..model }
}

fn set_timing(timing: Timing, model: SessionsModel) -> SessionsModel {
    SessionsModel { timing, ..model }
}

fn pass_limit(limit: Limit, model: SessionsModel) -> SessionsModel {
    SessionsModel { passed_limit: Some(limit), ..model }
}

fn create_false_assertion(mutant: Option<Mutant>) -> SessionsModel {
    let bounds = Bounds { submissions: 3, disk_copies: 1, recoveries: 1, ..SIGNING };
    pass_limit(Limit::FalseAssertion, SessionsModel { mutant, ..create_model(1, bounds) })
}

#[test]
fn promises_hold_in_every_state() {
    let mut models = vec![
        create_model(2, Bounds { openings: 3, submissions: 3, expiries: 1, ..SIGNING }),
        add_uncommitted_entries(create_model(2, Bounds { expiries: 1, ..ROLLBACK })),
        create_model(2, Bounds { shutdowns: 1, ..ROLLBACK }),
        create_model(1, Bounds { clones: 1, ..ROLLBACK }),
        create_model(1, Bounds { restarts: 1, expiries: 1, ..ROLLBACK }),
        create_model(2, TWO_ROLLBACKS),
        SessionsModel { prefix: COPY_BEFORE_AND_AFTER_EXPIRY, ..create_model(2, TWO_COPIES) },
        set_timing(Timing::InvertedEpochs, create_model(1, Bounds { recoveries: 1, ..ROLLBACK })),
        set_timing(Timing::OldGroupOutlivesVouches, create_model(2, ROLLBACK)),
    ];
    if is_deep_run() {
        models.extend([
            create_model(2, Bounds { submissions: 1, clones: 1, expiries: 1, ..ROLLBACK }),
            create_model(
                2,
                Bounds { openings: 3, submissions: 1, restarts: 1, expiries: 1, ..ROLLBACK },
            ),
            set_timing(
                Timing::InvertedEpochs,
                create_model(2, Bounds { submissions: 1, expiries: 1, recoveries: 1, ..ROLLBACK }),
            ),
            create_model(3, Bounds { openings: 3, submissions: 1, expiries: 1, ..ROLLBACK }),
            create_model(2, TWO_COPIES),
        ]);
    }
    assert_safe_and_reachable(
        models.into_iter().map(|model| (model, check_model(model, EXHAUSTIVE))),
    );
}

#[test]
fn promises_hold_on_random_walks() {
    let bounds = Bounds {
        openings: 5,
        submissions: 4,
        expiries: 2,
        restarts: 1,
        shutdowns: 1,
        clones: 1,
        disk_copies: 3,
        cold_starts: 3,
        recoveries: 2,
    };
    for timing in [Timing::Ordered, Timing::InvertedEpochs] {
        let model = set_timing(timing, add_uncommitted_entries(create_model(3, bounds)));
        assert_no_counterexample(&model, &check_model(model, get_random_search()));
    }
}

#[test]
fn one_process_reuses_no_leaf_after_false_assertion() {
    let report = check_model(
        create_false_assertion(None),
        Search::Counterexample { invariant: NO_REUSE_BY_ONE_PROCESS },
    );
    assert_eq!(report.counterexamples.get(NO_REUSE_BY_ONE_PROCESS), None);
    assert!(
        report.counterexamples.contains_key(P2),
        "the false assertion must lose a signature: {report:#?}"
    );
}

#[test]
fn session_left_open_by_shutdown_blocks_cold_start() {
    let bounds = Bounds { shutdowns: 1, cold_starts: 1, ..SIGNING };
    let is_reached =
        |model| check_model(model, EXHAUSTIVE).examples.contains_key(COLD_START_AFTER_SHUTDOWN);
    assert!(is_reached(create_model(2, bounds)));
    assert!(!is_reached(create_mutant(ShutdownLeavesSessionOpen, 2, bounds)));
}

define_counterexample_tests! {
    shows_limit_of_cut_off_fleet: pass_limit(Limit::CutOffFleet, create_model(2, Bounds { expiries: 1, ..ROLLBACK })) => P1;
    shows_limit_of_copied_voucher: pass_limit(Limit::CopiedVoucher, create_model(1, Bounds { clones: 1, ..ROLLBACK })) => P1;
    shows_limit_of_false_assertion: SessionsModel { signer_count: 2, ..create_false_assertion(None) } => P1;

    catches_missing_fencing_check: create_mutant(SkipsFencingCheck, 1, Bounds { expiries: 1, ..SIGNING }) => P5;
    catches_reuse_without_fencing_check: create_mutant(SkipsFencingCheck, 2, Bounds { expiries: 1, ..ROLLBACK }) => P1;
    catches_missing_request_lookup: create_mutant(SkipsRequestLookup, 1, SIGNING) => P3;
    catches_dropped_lease: create_mutant(DropsReturnedLease, 1, Bounds { expiries: 1, ..SIGNING }) => P4;
    catches_reply_matched_by_sequence: create_mutant(MatchesReplyBySequence, 1, Bounds { clones: 1, ..SIGNING }) => P1;
    catches_reply_before_commit: create_mutant(RepliesBeforeCommit, 1, SIGNING) => P2;
    catches_ignored_mark: create_false_assertion(Some(IgnoresMissingMark)) => NO_REUSE_BY_ONE_PROCESS;
    catches_adoption_of_unrelated_mark: create_false_assertion(Some(AdoptsUnrelatedMark)) => NO_REUSE_BY_ONE_PROCESS;
    catches_reply_below_own_mark: create_false_assertion(Some(AcceptsReplyBelowOwnMark)) => NO_REUSE_BY_ONE_PROCESS;
    catches_single_voucher: create_mutant(NeedsOneVoucher, 2, ROLLBACK) => P2;
    catches_cold_start_without_committed_voucher:
        add_uncommitted_entries(create_mutant(NeedsNoCommittedVoucher, 2, ROLLBACK)) => P1;

    catches_signature_before_mark: create_mutant(SignsBeforeRaisingMark, 1, ROLLBACK) => P1;
    catches_reused_vouch: create_mutant(ReusesVouch, 1, TWO_ROLLBACKS) => P2;
    catches_reply_kept_after_vouch:
        set_timing(Timing::InvertedEpochs, create_mutant(KeepsRepliesAfterVouch, 1, Bounds { recoveries: 1, ..ROLLBACK })) => P2;
    catches_lower_epoch_after_vouch:
        set_timing(Timing::OldGroupOutlivesVouches, create_mutant(AcceptsLowerEpochAfterVouch, 1, ROLLBACK)) => P2;
    catches_service_before_acknowledgement:
        SessionsModel { prefix: COPY_BEFORE_AND_AFTER_EXPIRY, ..create_mutant(ServesBeforeAcknowledgement, 2, TWO_COPIES) } => P2;

    catches_trust_in_uncommitted_expiry: add_uncommitted_entries(create_mutant(TrustsUncommittedExpiry, 2, ROLLBACK)) => P1;
    catches_session_named_by_signer: create_mutant(NamesSessionBySigner, 1, Bounds { restarts: 1, ..ROLLBACK }) => P1;
    catches_ignored_clock_gap: create_mutant(IgnoresClockGap, 1, Bounds { clones: 1, ..ROLLBACK }) => P1;
    catches_reply_kept_after_clock_gap: create_mutant(KeepsRepliesAfterClockGap, 1, Bounds { clones: 1, ..ROLLBACK }) => P1;
    catches_cold_start_that_closes_sessions: create_mutant(ColdStartClosesSessions, 2, TWO_ROLLBACKS) => P2;
    catches_binding_without_acknowledgement: create_mutant(BindsWithoutAcknowledgement, 2, ROLLBACK) => P1;
    catches_stale_session_timers: create_mutant(KeepsSessionTimers, 2, Bounds { expiries: 1, ..TWO_ROLLBACKS }) => P2;
}
