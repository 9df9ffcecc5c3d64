//! A key that requires approvals signs nothing without them, whatever fails.

use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};
use leafsign_testkit::simulator::{Property, SeedRunner, run_approval_seed};

const SEED_COUNT: u64 = 40;

#[test]
fn signs_only_approved_messages_under_random_faults() {
    let summary = SeedRunner::default().run_seeds(0..SEED_COUNT, run_approval_seed, |_, _| {});
    assert!(summary.violations.is_empty(), "{}", summary.describe_violations());
    for name in [
        "approved_signatures",
        "rejected_approvals",
        "refusal.ApprovalPending",
        "cold_start.restored",
    ] {
        assert!(summary.counters.contains_key(name), "no seed reached {name}: {summary:#?}");
    }
}

fn assert_caught(mutant: Mutant) {
    ACTIVE_MUTANT.set(Some(mutant));
    let violation = (0..10 * SEED_COUNT).find_map(|seed| run_approval_seed(seed).violation);
    let violation = violation.unwrap_or_else(|| panic!("no seed caught {mutant:?}"));
    assert_eq!(violation.property, Property::Approval, "{violation}");
}

#[test]
fn catches_one_person_who_counts_twice() {
    assert_caught(Mutant::CountsPersonTwice);
}

#[test]
fn catches_a_restore_that_undoes_the_requirement() {
    assert_caught(Mutant::RestoreIgnoresControls);
}
