use leafsign_testkit::model::cold_start::Mutant::*;
use leafsign_testkit::model::cold_start::{Bounds, ColdStartModel, Config};
use leafsign_testkit::model::{LOWER_LEAVES, TOP_LEAVES};

use crate::define_model_tests;

const ONE_KEY: Bounds =
    Bounds { spent_leaves: 4, key_creations: 0, backups: 2, cold_starts: 3, upgrades: 0 };
const TWO_KEYS: Bounds = Bounds { key_creations: 2, ..ONE_KEY };
const UPGRADE: Bounds = Bounds { upgrades: 1, ..ONE_KEY };
const UPGRADE_WITH_TWO_KEYS: Bounds = Bounds { upgrades: 1, ..TWO_KEYS };

fn create_config(bounds: Bounds) -> Config {
    Config { bounds, denies_rollback: false }
}

define_model_tests! {
    ColdStartModel;
    safe: [
        (create_config(ONE_KEY)),
        (create_config(TWO_KEYS)),
        (create_config(UPGRADE)),
        (create_config(UPGRADE_WITH_TWO_KEYS)),
    ]
    deep: [(create_config(Bounds { spent_leaves: 6, backups: 3, cold_starts: 4, ..UPGRADE_WITH_TWO_KEYS }))]
    counterexamples: [
        shows_limit_of_restored_stores: (Config { bounds: ONE_KEY, denies_rollback: true }) => LOWER_LEAVES,
        catches_automatic_start_without_survivor: (create_config(ONE_KEY), StartsWithoutSurvivor) => LOWER_LEAVES,
        catches_ignored_mark_of_survivor: (create_config(ONE_KEY), IgnoresMarkOfSurvivor) => LOWER_LEAVES,
        catches_nothing_lost_with_missing_mark:
            (create_config(ONE_KEY), AcceptsNothingLostWithMissingMark) => TOP_LEAVES,
        catches_stores_assumed_intact: (create_config(ONE_KEY), AssumesIntactStores) => LOWER_LEAVES,
        catches_record_without_absent_keys: (create_config(TWO_KEYS), DropsCeilingsOfAbsentKeys) => LOWER_LEAVES,
        catches_missing_rounding: (create_config(ONE_KEY), OmitsRounding) => TOP_LEAVES,
        catches_upgrade_that_replaces_record: (create_config(UPGRADE), UpgradeReplacesRecord) => LOWER_LEAVES,
        catches_upgrade_that_ignores_certified_trees:
            (create_config(UPGRADE), UpgradeIgnoresCertifiedTrees) => TOP_LEAVES,
        catches_trust_in_absent_ceiling:
            (create_config(UPGRADE_WITH_TWO_KEYS), TrustsAbsentCeiling) => LOWER_LEAVES,
    ]
}
