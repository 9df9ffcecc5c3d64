mod sectors {
    use leafsign_testkit::model::generations::DISJOINT_GENERATIONS;
    use leafsign_testkit::model::generations::sectors::Mutant::*;
    use leafsign_testkit::model::generations::sectors::{
        Bounds, Config, FULL_FIRST_SECTOR, Limit, SectorsModel,
    };
    use leafsign_testkit::model::{LOWER_LEAVES, TOP_LEAVES};

    const BOUNDS: Bounds = Bounds { backups: 1, restores: 1, recoveries: 2, store_copies: 0 };
    const CREATED: Config = Config {
        is_imported: false,
        bounds: BOUNDS,
        tolerates_reuse_within_generation: false,
        passed_limit: None,
    };
    const IMPORTED: Config = Config { is_imported: true, ..CREATED };
    const TWO_IMPORTS: Config = Config { bounds: Bounds { backups: 0, ..BOUNDS }, ..IMPORTED };
    const NO_RESTORE: Config = Config { bounds: Bounds { restores: 0, ..BOUNDS }, ..CREATED };
    const COPIED: Config =
        Config { bounds: Bounds { recoveries: 1, store_copies: 1, ..BOUNDS }, ..CREATED };
    const DEEP: Bounds = Bounds { backups: 2, restores: 2, ..BOUNDS };

    crate::define_model_tests! {
        SectorsModel;
        safe: [(CREATED), (IMPORTED), (TWO_IMPORTS), (Config { tolerates_reuse_within_generation: true, ..COPIED })]
        deep: [(Config { bounds: DEEP, ..CREATED }), (Config { bounds: DEEP, ..IMPORTED })]
        counterexamples: [
            shows_limit_of_a_repeated_number:
                (Config { passed_limit: Some(Limit::RepeatedGeneration), ..CREATED }) => LOWER_LEAVES,
            shows_limit_of_copied_stores_within_a_generation: (COPIED) => LOWER_LEAVES,
            shows_limit_of_a_false_first_leaf:
                (Config { passed_limit: Some(Limit::FalseFirstLeaf), ..IMPORTED }) => LOWER_LEAVES,
            catches_skip_to_highest_ceiling: (NO_RESTORE, SkipsToHighestCeiling) => DISJOINT_GENERATIONS,
            catches_raise_past_sector: (NO_RESTORE, RaisesPastSector) => DISJOINT_GENERATIONS,
            catches_split_lower_tree: (NO_RESTORE, SplitsLowerTree) => TOP_LEAVES,
            catches_certificate_above_ceiling: (NO_RESTORE, CertifiesAboveCeiling) => DISJOINT_GENERATIONS,
            catches_restore_without_sector_start: (CREATED, RestoreOmitsSectorStart) => DISJOINT_GENERATIONS,
            catches_restore_on_earlier_generation: (CREATED, RestoresOnEarlierGeneration) => LOWER_LEAVES,
            catches_later_key_without_first_sector: (CREATED, CreatesKeyInGeneration0) => FULL_FIRST_SECTOR,
            catches_import_into_first_sector: (TWO_IMPORTS, ImportsIntoFirstSector) => DISJOINT_GENERATIONS,
            catches_sectors_from_first_leaf: (TWO_IMPORTS, ShiftsSectorsByFirstLeaf) => DISJOINT_GENERATIONS,
            catches_second_import: (TWO_IMPORTS, AcceptsSecondImport) => LOWER_LEAVES,
        ]
    }
}

mod claims {
    use leafsign_testkit::model::LOWER_LEAVES;
    use leafsign_testkit::model::generations::claims::Mutant::*;
    use leafsign_testkit::model::generations::claims::{Action, Bounds, ClaimsModel, Config};

    const BOUNDS: Bounds = Bounds { cold_starts: 2, raises: 2, store_losses: 0 };
    const REPEATED: Config = Config { bounds: BOUNDS, repeats_generations: true };
    const STORES_LOST: Config =
        Config { bounds: Bounds { store_losses: 2, ..BOUNDS }, repeats_generations: false };
    const SIGN_IN_GENERATION_2: &[Action] = &[
        Action::BeginRecovery { generation: 2 },
        Action::Claim { history: 0, store: 0 },
        Action::Claim { history: 0, store: 1 },
        Action::FinishColdStart { history: 0 },
        Action::BeginRaise { history: 0 },
        Action::WriteRecord { history: 0, store: 0 },
        Action::WriteRecord { history: 0, store: 1 },
    ];

    fn add_cold_start(config: Config) -> Config {
        Config { bounds: Bounds { cold_starts: 3, ..config.bounds }, ..config }
    }

    crate::define_model_tests! {
        ClaimsModel;
        safe: [(REPEATED), (STORES_LOST), (add_cold_start(REPEATED); SIGN_IN_GENERATION_2)]
        deep: [(add_cold_start(REPEATED)), (add_cold_start(STORES_LOST))]
        counterexamples: [
            shows_limit_of_a_number_repeated_after_the_loss_of_a_store:
                (Config { bounds: Bounds { store_losses: 1, ..BOUNDS }, ..REPEATED }) => LOWER_LEAVES,
            catches_repeated_recovery_without_ceilings: (REPEATED, RecoveryIgnoresCeilings) => LOWER_LEAVES,
            catches_claim_that_lowers_a_ceiling:
                (add_cold_start(REPEATED), ClaimLowersCeiling; SIGN_IN_GENERATION_2) => LOWER_LEAVES,
            catches_replaced_later_generation:
                (add_cold_start(REPEATED), RecoveryReplacesLaterGeneration; SIGN_IN_GENERATION_2) => LOWER_LEAVES,
            catches_restore_that_counts_an_earlier_generation:
                (STORES_LOST, RestoreCountsEarlierGeneration) => LOWER_LEAVES,
            catches_raise_that_counts_an_earlier_generation:
                (STORES_LOST, RaiseCountsEarlierGeneration) => LOWER_LEAVES,
        ]
    }
}

mod upgrade {
    use leafsign_testkit::model::generations::DISJOINT_GENERATIONS;
    use leafsign_testkit::model::generations::upgrade::Mutant::*;
    use leafsign_testkit::model::generations::upgrade::{Bounds, ONE_LAYOUT, UpgradeModel};

    const BOUNDS: Bounds = Bounds { restores: 2, minority_writes: 1, moves: 0, store_rollbacks: 0 };
    const MOVE: Bounds = Bounds { minority_writes: 0, moves: 1, ..BOUNDS };

    crate::define_model_tests! {
        UpgradeModel;
        safe: [(BOUNDS), (MOVE)]
        deep: [(Bounds { restores: 3, minority_writes: 2, ..MOVE })]
        counterexamples: [
            shows_limit_of_stores_from_before_the_upgrade:
                (Bounds { store_rollbacks: 1, ..BOUNDS }) => DISJOINT_GENERATIONS,
            catches_start_enabled_before_acceptance: (BOUNDS, EnablesBeforeAcceptance) => DISJOINT_GENERATIONS,
            catches_record_that_the_old_release_reads: (BOUNDS, OldReleaseReadsNewFormat) => DISJOINT_GENERATIONS,
            catches_ignored_recorded_start: (BOUNDS, RestoreIgnoresRecordedStart) => DISJOINT_GENERATIONS,
            catches_preference_for_a_logged_start: (BOUNDS, RestorePrefersLoggedStart) => DISJOINT_GENERATIONS,
            catches_lowest_start: (BOUNDS, RestoreTakesLowestStart) => ONE_LAYOUT,
            catches_highest_start: (BOUNDS, RestoreTakesHighestStart) => DISJOINT_GENERATIONS,
            catches_move_without_start_of_absent_key: (MOVE, MoveDropsStartOfAbsentKey) => DISJOINT_GENERATIONS,
            catches_recovery_below_ceiling: (BOUNDS, RecoveryIgnoresCeiling) => DISJOINT_GENERATIONS,
            catches_recovery_with_recorded_start: (BOUNDS, RecoveryTakesRecordedStart) => DISJOINT_GENERATIONS,
            catches_start_chosen_in_a_later_generation:
                (BOUNDS, ChoosesStartInLaterGeneration) => DISJOINT_GENERATIONS,
        ]
    }
}

mod seals {
    use leafsign_testkit::model::generations::seals::Mutant::*;
    use leafsign_testkit::model::generations::seals::{
        Bounds, CURRENT_CEILINGS, Config, LOST_MARK_SEALS, Limit, NO_FALSE_REFUSAL, NO_FALSE_SEAL,
        SEAL_ENDS_GENERATION, SUSPECT_KEYS, SealsModel,
    };

    const BOUNDS: Bounds = Bounds { entries: 3, backups: 1, rollbacks: 1, cold_starts: 2 };
    const CONFIG: Config = Config { bounds: BOUNDS, passed_limit: None };

    crate::define_model_tests! {
        SealsModel;
        safe: [(CONFIG)]
        deep: [(Config { bounds: Bounds { entries: 4, backups: 2, cold_starts: 3, ..BOUNDS }, ..CONFIG })]
        counterexamples: [
            shows_limit_of_a_restore_after_an_unnoticed_rollback:
                (Config { passed_limit: Some(Limit::RestoreCoversLostMark), ..CONFIG }) => LOST_MARK_SEALS,
            shows_limit_of_a_seal_that_nothing_holds:
                (Config { passed_limit: Some(Limit::SealIsLost), ..CONFIG }) => SUSPECT_KEYS,
            catches_seal_for_an_earlier_generation: (CONFIG, SealsOnEarlierGeneration) => NO_FALSE_SEAL,
            catches_ignored_covered_position: (CONFIG, IgnoresCoveredPosition) => NO_FALSE_SEAL,
            catches_no_coverage_without_a_head: (CONFIG, CoversNothingWithoutHead) => NO_FALSE_SEAL,
            catches_coverage_beyond_the_head: (CONFIG, CoversWholePast) => LOST_MARK_SEALS,
            catches_seal_that_no_record_holds: (CONFIG, OmitsRecordedSeal) => SEAL_ENDS_GENERATION,
            catches_cleared_seal: (CONFIG, RecoveryClearsSeal) => SUSPECT_KEYS,
            catches_seal_that_refuses_a_later_generation: (CONFIG, SealRefusesLaterGeneration) => NO_FALSE_REFUSAL,
            catches_ignored_accepted_ceiling: (CONFIG, IgnoresAcceptedCeiling) => CURRENT_CEILINGS,
            catches_comparison_across_generations: (CONFIG, ComparesCeilingsAcrossGenerations) => NO_FALSE_REFUSAL,
            catches_comparison_of_a_skipped_ceiling: (CONFIG, ComparesSkippedCeiling) => NO_FALSE_REFUSAL,
        ]
    }
}
