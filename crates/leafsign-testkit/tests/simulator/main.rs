//! The simulator's random seeds, its mutants, its stated limits, failovers, and the bugs that it has found.

mod approvals;
mod builds;
mod client;
mod damage;
mod delayed_copies;
mod divergence;
mod entry_hashes;
mod failover;
mod generations;
mod ignored_leader;
mod interrupted_moves;
mod kept_entries;
mod key_import;
mod key_rotation;
mod layouts;
mod limits;
mod liveness;
mod losses_during_moves;
mod lost_keys;
mod members;
mod moves;
mod mutants;
mod old_stores;
mod one_way_links;
mod plans;
mod prefix;
mod regressions;
mod resumed_commands;
mod resumed_signers;
mod returning_replica;
mod reverted_leader;
mod reviews;
mod revocations;
mod rollbacks;
mod script;
mod seals;
mod sectors_upgrade;
mod slow_disks;
mod slow_links;
mod slow_records;
mod slowest_request;
mod stalls;
mod store_responses;
mod team_limits;
mod unfinished_generations;
mod unhealthy_leaders;
mod unrecorded_keys;

use leafsign_testkit::simulator::{run_seed, run_seeds};

const SEED_COUNT: u64 = 460;

#[test]
fn keeps_the_promises_under_random_faults() {
    let summary = run_seeds(0..SEED_COUNT);
    assert!(summary.violations.is_empty(), "{}", summary.describe_violations());
    for name in [
        "accepted_key_losses",
        "catch_ups",
        "cold_start.generation",
        "cold_start.restored",
        "confirmed_updates",
        "created_heads",
        "durability_checks",
        "exemption.RetryChanged.LostInRestore",
        "fault.MoveStores",
        "fault.RevertConfiguration",
        "identical_retries",
        "interrupted_generations",
        "keys_without_sectors",
        "lost_records",
        "misplaced_prefix_records",
        "raised_versions",
        "refills",
        "refused_updates",
        "replayed_store_responses",
        "replica_stopped_by_disk_fault",
        "replica_stopped_by_divergence",
        "resumed_cold_starts",
        "revocations",
        "second_clusters",
        "signatures.recovered_key",
        "signatures.recovered_later_key",
        "signatures_withheld",
        "single_store_rollbacks",
        "stale_fencing_tokens",
        "status_reads_with_faulty_tree",
    ] {
        assert!(summary.counters.contains_key(name), "no seed reached {name}: {summary:#?}");
    }
}

#[test]
fn replays_a_seed_exactly() {
    for seed in 0..12 {
        assert_eq!(run_seed(seed), run_seed(seed), "seed {seed} gave two different runs");
    }
}
