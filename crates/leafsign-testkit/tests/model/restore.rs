use leafsign_testkit::model::restore::Mutant::*;
use leafsign_testkit::model::restore::{
    Action, Answer, Bounds, ColdStart, Config, Limit, RestoreModel,
};
use leafsign_testkit::model::{LOWER_LEAVES, TOP_LEAVES};

use crate::define_model_tests;

const ONE_RESTORE: Bounds = Bounds {
    time_units: 2,
    ticks: 2,
    stale_ticks: 0,
    leader_changes: 0,
    key_creations: 0,
    backups: 1,
    cold_starts: 1,
    store_losses: 1,
    upgrades: 0,
};
const LONG_RUN: Bounds = Bounds { time_units: 4, ticks: 3, ..ONE_RESTORE };
const TWO_RESTORES: Bounds = Bounds { cold_starts: 2, ..ONE_RESTORE };
const THREE_RESTORES: Bounds = Bounds { cold_starts: 3, store_losses: 2, ..ONE_RESTORE };
const TWO_KEYS: Bounds = Bounds { time_units: 1, ticks: 1, key_creations: 2, ..TWO_RESTORES };
const DROPPED_KEY: Bounds = Bounds { key_creations: 2, backups: 3, cold_starts: 4, ..ONE_RESTORE };
const UPGRADE: Bounds = Bounds { upgrades: 1, ..TWO_RESTORES };

/// Backup 0 lacks the key. The restore of backup 2 skips further than one of backup 1 would.
const RESTORE_AND_DROP_KEY: &[Action] = &[
    Action::CreateKey,
    Action::BackUp,
    Action::SpendLeaves,
    Action::BackUp,
    create_restore(2),
    Action::Tick { clock_offset: 0, pause: 1 },
    Action::SpendLeaves,
    create_restore(0),
];

const fn create_restore(backup: usize) -> Action {
    Action::ColdStart(ColdStart {
        backup,
        answer: Answer::StoresLost,
        restores_stores: false,
        clock_offset: 0,
        uses_stopped_at: false,
    })
}

fn create_config(bounds: Bounds) -> Config {
    Config { bounds, clock_error: 0, allows_stopped_at: false, passed_limit: None }
}

fn pass_limit(limit: Limit, bounds: Bounds) -> Config {
    Config { passed_limit: Some(limit), ..create_config(bounds) }
}

fn add_clock_error(config: Config) -> Config {
    Config { clock_error: 1, ..config }
}

fn allow_stopped_at(config: Config) -> Config {
    Config { allows_stopped_at: true, ..config }
}

define_model_tests! {
    RestoreModel;
    safe: [
        (create_config(Bounds { time_units: 3, leader_changes: 1, ..LONG_RUN })),
        (create_config(Bounds { stale_ticks: 1, ..TWO_RESTORES })),
        (create_config(Bounds { time_units: 3, backups: 0, ..THREE_RESTORES })),
        (allow_stopped_at(add_clock_error(create_config(Bounds { ticks: 3, ..ONE_RESTORE })))),
        (create_config(DROPPED_KEY); RESTORE_AND_DROP_KEY),
        (create_config(TWO_KEYS)),
        (create_config(UPGRADE)),
        (create_config(Bounds { upgrades: 1, ..TWO_KEYS })),
    ]
    deep: [
        (allow_stopped_at(add_clock_error(create_config(Bounds { ticks: 3, ..TWO_RESTORES })))),
        (create_config(Bounds { stale_ticks: 1, cold_starts: 2, ..LONG_RUN })),
        (allow_stopped_at(create_config(Bounds { backups: 2, ..THREE_RESTORES }))),
        (create_config(Bounds { backups: 2, cold_starts: 3, store_losses: 2, ..TWO_KEYS })),
        (create_config(Bounds { upgrades: 1, cold_starts: 3, ..TWO_KEYS })),
    ]
    counterexamples: [
        shows_limit_of_restored_stores:
            (pass_limit(Limit::RestoredStoresDenied, ONE_RESTORE)) => LOWER_LEAVES,
        shows_limit_of_older_receipt:
            (pass_limit(Limit::OlderReceipt, Bounds { backups: 0, time_units: 3, ..THREE_RESTORES })) => LOWER_LEAVES,
        shows_limit_of_false_stop_time:
            (allow_stopped_at(pass_limit(Limit::FalseStopTime, LONG_RUN))) => LOWER_LEAVES,
        catches_reservation_beyond_pacing:
            (create_config(ONE_RESTORE), ReservesBeyondPacing) => LOWER_LEAVES,
        catches_refilled_pacing_bucket:
            (create_config(TWO_RESTORES), RefillsPacingBucket) => LOWER_LEAVES,
        catches_automatic_start_without_survivor:
            (create_config(ONE_RESTORE), StartsWithoutSurvivor) => LOWER_LEAVES,
        catches_ignored_mark_of_survivor:
            (create_config(ONE_RESTORE), IgnoresMarkOfSurvivor) => LOWER_LEAVES,
        catches_nothing_lost_with_missing_mark:
            (create_config(ONE_RESTORE), AcceptsNothingLostWithMissingMark) => TOP_LEAVES,
        catches_stores_assumed_intact:
            (create_config(ONE_RESTORE), AssumesIntactStores) => LOWER_LEAVES,
        catches_trust_in_recreated_record:
            (create_config(ONE_RESTORE), TrustsRecreatedRecord) => LOWER_LEAVES,
        catches_restore_that_writes_no_receipt:
            (create_config(Bounds { time_units: 3, ticks: 3, backups: 0, ..TWO_RESTORES }), OmitsReceiptWithIntactStores) => LOWER_LEAVES,
        catches_ignored_receipt:
            (create_config(Bounds { backups: 0, time_units: 3, ..TWO_RESTORES }), IgnoresReceipt) => LOWER_LEAVES,
        catches_frozen_receipt_line:
            (create_config(TWO_RESTORES), FreezesReceiptLine) => LOWER_LEAVES,
        catches_receipt_with_key_names:
            (create_config(DROPPED_KEY), NamesKeysByName; RESTORE_AND_DROP_KEY) => LOWER_LEAVES,
        catches_receipt_without_absent_keys:
            (create_config(DROPPED_KEY), DropsLinesOfAbsentKeys; RESTORE_AND_DROP_KEY) => LOWER_LEAVES,
        catches_record_without_absent_keys:
            (create_config(TWO_KEYS), DropsCeilingsOfAbsentKeys) => LOWER_LEAVES,
        catches_missing_margin:
            (add_clock_error(create_config(Bounds { ticks: 3, ..ONE_RESTORE })), OmitsMargin) => LOWER_LEAVES,
        catches_missing_rounding: (create_config(ONE_RESTORE), OmitsRounding) => TOP_LEAVES,
        catches_bound_from_last_entry:
            (create_config(Bounds { stale_ticks: 1, ..ONE_RESTORE }), BoundsFromLastEntry) => LOWER_LEAVES,
        catches_time_from_before_term:
            (create_config(Bounds { leader_changes: 1, ..LONG_RUN }), CountsTimeBeforeTerm) => LOWER_LEAVES,
        catches_monotonic_time_read_first:
            (create_config(LONG_RUN), ReadsMonotonicTimeFirst) => LOWER_LEAVES,
        catches_upgrade_that_replaces_record:
            (create_config(UPGRADE), UpgradeReplacesRecord) => LOWER_LEAVES,
        catches_upgrade_that_ignores_certified_trees:
            (create_config(UPGRADE), UpgradeIgnoresCertifiedTrees) => TOP_LEAVES,
        catches_upgrade_that_stores_receipt_line:
            (create_config(Bounds { upgrades: 1, ..DROPPED_KEY }), UpgradeStoresReceiptLine; RESTORE_AND_DROP_KEY) => LOWER_LEAVES,
        catches_trust_in_absent_ceiling:
            (create_config(Bounds { upgrades: 1, ..TWO_KEYS }), TrustsAbsentCeiling) => LOWER_LEAVES,
    ]
}

mod kept_history {
    use leafsign_testkit::model::LOWER_LEAVES;
    use leafsign_testkit::model::restore::kept_history::Mutant::*;
    use leafsign_testkit::model::restore::kept_history::{
        Config, KEEPS_BINDINGS, KeptHistoryModel,
    };

    const ONE_BALLOT: Config =
        Config { entry_count: 3, election_count: 0, requires_overtaken_bindings: false };

    crate::define_model_tests! {
        KeptHistoryModel;
        safe: [(ONE_BALLOT), (Config { entry_count: 2, election_count: 1, ..ONE_BALLOT })]
        deep: [(Config { election_count: 1, ..ONE_BALLOT })]
        counterexamples: [
            shows_limit_of_overtaken_log:
                (Config { requires_overtaken_bindings: true, ..ONE_BALLOT }) => KEEPS_BINDINGS,
            catches_whole_log_kept: (ONE_BALLOT, KeepsWholeLog) => LOWER_LEAVES,
            catches_ignored_heads: (ONE_BALLOT, IgnoresHeads) => KEEPS_BINDINGS,
            catches_one_head_counted: (ONE_BALLOT, CountsOneHead) => LOWER_LEAVES,
            catches_mark_beyond_log: (ONE_BALLOT, CountsMarkBeyondLog) => LOWER_LEAVES,
        ]
    }
}

mod timeline {
    use leafsign_testkit::model::LOWER_LEAVES;
    use leafsign_testkit::model::restore::timeline::Mutant::*;
    use leafsign_testkit::model::restore::timeline::{Config, SEALS, SPARES, TimelineModel};

    const TWO_RESTORES: Config =
        Config { entry_count: 3, restore_count: 2, restores_below_lost_mark: false };
    const NO_RESTORE: Config = Config { entry_count: 5, restore_count: 0, ..TWO_RESTORES };

    crate::define_model_tests! {
        TimelineModel;
        safe: [(TWO_RESTORES), (NO_RESTORE)]
        counterexamples: [
            shows_limit_of_restore_below_a_lost_mark:
                (Config { restores_below_lost_mark: true, ..TWO_RESTORES }) => SEALS,
            catches_coverage_without_lower_end: (TWO_RESTORES, OmitsLowerEnd) => SEALS,
            catches_forgotten_coverage: (TWO_RESTORES, KeepsOnlyLatestCoverage) => SPARES,
            catches_skip_from_log_end: (NO_RESTORE, SkipsFromLogEnd) => LOWER_LEAVES,
            catches_branch_located_by_ballot: (NO_RESTORE, LocatesByBallotAlone) => LOWER_LEAVES,
        ]
    }
}

mod lineage {
    use leafsign_testkit::model::restore::lineage::Mutant::*;
    use leafsign_testkit::model::restore::lineage::{Config, LineageModel, TRUSTS};
    use leafsign_testkit::model::restore::timeline::{SEALS, SPARES};

    const TWO_RESTORES: Config = Config {
        entry_count: 3,
        election_count: 3,
        restore_count: 2,
        has_advancing_clock: false,
        includes_repeated_ballots: false,
    };

    crate::define_model_tests! {
        LineageModel;
        safe: [
            (TWO_RESTORES),
            (Config { has_advancing_clock: true, includes_repeated_ballots: true, ..TWO_RESTORES })
        ]
        counterexamples: [
            shows_limit_of_a_repeated_ballot:
                (Config { includes_repeated_ballots: true, ..TWO_RESTORES }) => SEALS,
            catches_order_taken_for_ancestry: (TWO_RESTORES, IgnoresRanges) => TRUSTS,
            catches_ballot_taken_for_ancestry: (TWO_RESTORES, IgnoresMarks) => TRUSTS,
            catches_coverage_of_skipped_positions: (TWO_RESTORES, CoversSkippedRanges) => SEALS,
            catches_forgotten_restore: (TWO_RESTORES, OmitsRangeOfRestore) => SEALS,
            catches_range_from_the_kept_entry: (TWO_RESTORES, StartsRangeAtKeptEntry) => SPARES,
        ]
    }
}
