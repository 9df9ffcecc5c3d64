use leafsign_testkit::model::restore::Mutant::*;
use leafsign_testkit::model::restore::{
    Action, Bounds, LOWER_LEAVES, Mutant, RestoreModel, TOP_LEAVES,
};
use leafsign_testkit::model::{Search, check_model};

use crate::{
    EXHAUSTIVE, assert_no_counterexample, assert_safe_and_reachable, define_counterexample_tests,
    is_deep_run,
};

const SMALL: Bounds = Bounds {
    time_units: 3,
    ticks: 2,
    stale_ticks: 0,
    leader_changes: 0,
    key_creations: 0,
    backups: 1,
    vouched_rollbacks: 0,
    restores: 1,
};

const BACK_UP_AND_RESTORE_KEY: &[Action] = &[
    Action::CreateKey,
    Action::BackUp,
    Action::AdvanceTime,
    Action::Restore { backup: 1, clock_offset: 0, uses_stopped_at: false },
    Action::Commit,
    Action::Tick { clock_offset: 0, pause: 1 },
    Action::Commit,
];
const VOUCHED_ROLLBACK: Bounds = Bounds {
    time_units: 2,
    leader_changes: 1,
    backups: 2,
    vouched_rollbacks: 1,
    ticks: 3,
    ..SMALL
};

fn create_model(bounds: Bounds) -> RestoreModel {
    RestoreModel { bounds, clock_error: 0, allows_stopped_at: false, prefix: &[], mutant: None }
}

fn create_mutant(mutant: Mutant, bounds: Bounds) -> RestoreModel {
    RestoreModel { mutant: Some(mutant), ..create_model(bounds) }
}

fn add_clock_error(model: RestoreModel) -> RestoreModel {
    RestoreModel { clock_error: 1, ..model }
}

fn allow_stopped_at(model: RestoreModel) -> RestoreModel {
    RestoreModel { allows_stopped_at: true, ..model }
}

#[test]
fn restores_reuse_no_leaf_in_any_state() {
    let mut models = vec![
        create_model(Bounds {
            time_units: 4,
            ticks: 3,
            stale_ticks: 1,
            leader_changes: 1,
            ..SMALL
        }),
        allow_stopped_at(create_model(Bounds { restores: 3, ..SMALL })),
        allow_stopped_at(add_clock_error(create_model(Bounds { restores: 2, ..SMALL }))),
        create_model(Bounds { time_units: 2, key_creations: 2, backups: 2, restores: 3, ..SMALL }),
        create_model(VOUCHED_ROLLBACK),
    ];
    if is_deep_run() {
        models.extend([
            create_model(Bounds { time_units: 3, stale_ticks: 1, ..VOUCHED_ROLLBACK }),
            allow_stopped_at(create_model(Bounds { restores: 2, ..VOUCHED_ROLLBACK })),
            allow_stopped_at(create_model(Bounds {
                time_units: 4,
                ticks: 3,
                stale_ticks: 1,
                leader_changes: 1,
                restores: 2,
                ..SMALL
            })),
            allow_stopped_at(add_clock_error(create_model(Bounds {
                backups: 2,
                restores: 3,
                ..SMALL
            }))),
            create_model(Bounds { key_creations: 2, backups: 2, restores: 4, ..SMALL }),
        ]);
    }
    assert_safe_and_reachable(
        models.into_iter().map(|model| (model, check_model(model, EXHAUSTIVE))),
    );
}

#[test]
fn certificate_below_uncommitted_ceiling_is_safe() {
    let model = create_mutant(
        CertifiesBelowUncommittedCeiling,
        Bounds { ticks: 3, leader_changes: 1, ..SMALL },
    );
    assert_no_counterexample(&model, &check_model(model, EXHAUSTIVE));
}

define_counterexample_tests! {
    catches_restore_without_receipt: create_mutant(IgnoresReceipt, Bounds { restores: 2, ..SMALL }) => LOWER_LEAVES;
    catches_older_receipt: create_mutant(AcceptsOlderReceipt, Bounds { restores: 3, backups: 0, ..SMALL }) => LOWER_LEAVES;
    catches_missing_margin: add_clock_error(create_mutant(OmitsMargin, Bounds { ticks: 3, ..SMALL })) => LOWER_LEAVES;
    catches_bound_from_ceiling_after_vouched_rollback: create_mutant(BoundsFromCeiling, VOUCHED_ROLLBACK) => LOWER_LEAVES;
    catches_missing_rounding: create_mutant(OmitsRounding, SMALL) => TOP_LEAVES;
    catches_frozen_receipt_line: create_mutant(FreezesReceiptLine, Bounds { restores: 2, ..SMALL }) => LOWER_LEAVES;
    shows_that_false_stop_time_reuses_leaf: allow_stopped_at(create_mutant(AcceptsFalseStopTime, SMALL)) => LOWER_LEAVES;
    catches_time_from_before_term:
        create_mutant(CountsTimeBeforeTerm, Bounds { ticks: 3, leader_changes: 1, ..SMALL }) => LOWER_LEAVES;
    catches_wall_time_without_ceiling: create_mutant(SplitsCeilingFromWallTime, SMALL) => LOWER_LEAVES;
    catches_monotonic_time_read_first: create_mutant(ReadsMonotonicTimeFirst, Bounds { ticks: 3, ..SMALL }) => LOWER_LEAVES;
    catches_bound_of_last_state_only: create_mutant(BoundsLastStateOnly, Bounds { stale_ticks: 1, ..SMALL }) => LOWER_LEAVES;
    catches_bound_of_committed_state_only:
        create_mutant(BoundsCommittedStateOnly, Bounds { restores: 2, ..SMALL }) => LOWER_LEAVES;
    catches_cold_start_that_raises_ceiling:
        create_mutant(ColdStartRaisesCeiling, Bounds { leader_changes: 1, ..SMALL }) => LOWER_LEAVES;
    catches_receipt_with_key_names:
        RestoreModel { prefix: BACK_UP_AND_RESTORE_KEY, ..create_mutant(NamesKeysByName, Bounds { key_creations: 2, backups: 2, restores: 4, ..SMALL }) } => LOWER_LEAVES;
    catches_receipt_without_absent_keys:
        create_mutant(DropsLinesOfAbsentKeys, Bounds { key_creations: 1, restores: 3, ..SMALL }) => LOWER_LEAVES;
    catches_certificate_above_ceiling: create_mutant(CertifiesAboveCeiling, SMALL) => TOP_LEAVES;
}
