//! Every replica refuses a decision that would let a generation leave its sector.

use leafsign_protocol::{Epoch, Sectors};

use super::fixture::*;
use crate::state::{Decision, EpochCause, EpochStart, KeyIndex, Restore, SectorState};

const SECTORS: Sectors = Sectors { first_generation: 0, recovery_start: 896 };

fn create_ledger(params: &str) -> Fixture {
    let mut fixture = Fixture::new(params, 1000);
    fixture.apply_valid([Decision::RaiseVersion { cluster_version: 5 }]);
    fixture
}

fn set_sectors(state: SectorState) -> [Decision; 1] {
    [Decision::SetSectors(vec![(KEY, state)])]
}

fn create_accepted_ledger(params: &str) -> Fixture {
    let mut fixture = create_ledger(params);
    fixture.apply_valid(set_sectors(SectorState::Placed(SECTORS)));
    fixture.apply_valid(set_sectors(SectorState::Accepted(SECTORS)));
    fixture
}

fn create_start(fixture: &Fixture, generation: u8, sectors: SectorState, bound: u64) -> EpochStart {
    let cause = EpochCause::Restored(Restore { sectors: vec![sectors], ..Restore::default() });
    let epoch = Epoch::from_generation(generation, fixture.wall_time_ms + 10);
    EpochStart { epoch, ..fixture.create_epoch_start(cause, vec![bound]) }
}

#[test]
fn refuses_a_ceiling_and_a_certificate_beyond_the_sector() {
    let mut fixture = create_accepted_ledger("h5w8/h5w8");
    fixture.assert_refused([fixture.create_acceptance(897)]);
    fixture.certify_trees(896);
    fixture.build_tree(28);
    fixture.assert_refused([create_certificate(28)]);
    let leaves = &fixture.get_key().leaves;
    assert_eq!((leaves.get_remaining(), leaves.recovery_leaves), (896, 128));
}

#[test]
fn refuses_sectors_that_split_a_tree_cover_a_reserved_leaf_or_change() {
    Fixture::new("h10w8", 1).assert_refused(set_sectors(SectorState::Placed(SECTORS)));
    let mut fixture = create_ledger("h5w8/h5w8");
    fixture.accept_ceiling(100);
    for recovery_start in [96, 897, 1056] {
        fixture.assert_refused(set_sectors(SectorState::Placed(Sectors {
            recovery_start,
            ..SECTORS
        })));
    }
    fixture.assert_refused(set_sectors(SectorState::Accepted(SECTORS)));
    fixture.apply_valid(set_sectors(SectorState::Placed(SECTORS)));
    let other = Sectors { recovery_start: 928, ..SECTORS };
    for state in [SectorState::Unplaced, SectorState::Placed(other), SectorState::Accepted(other)] {
        fixture.assert_refused(set_sectors(state));
    }
}

#[test]
fn refuses_an_epoch_that_stays_below_its_sector_or_returns_to_an_earlier_generation() {
    let (mut fixture, accepted) = (create_accepted_ledger("h10w8"), SectorState::Accepted(SECTORS));
    let moved = SectorState::Accepted(Sectors { recovery_start: 10, ..SECTORS });
    let unskipped =
        EpochStart { cause: EpochCause::NothingLost, ..create_start(&fixture, 1, accepted, 0) };
    for start in
        [create_start(&fixture, 1, accepted, 895), create_start(&fixture, 1, moved, 10), unskipped]
    {
        fixture.assert_refused([Decision::StartEpoch(Box::new(start))]);
    }
    fixture.start_epoch(create_start(&fixture, 1, accepted, 896));
    let earlier = create_start(&fixture, 0, accepted, 896);
    fixture.assert_refused([Decision::StartEpoch(Box::new(earlier))]);
}

#[test]
fn key_of_a_later_generation_leases_nothing_without_sectors_and_then_starts_at_leaf_0() {
    let mut fixture = create_accepted_ledger("h10w8");
    fixture.start_epoch(create_start(&fixture, 2, SectorState::Accepted(SECTORS), 960));
    fixture.apply_valid(create_key("without-sectors", 8, "h10w8", 1));
    assert_eq!(fixture.state.get_key(KeyIndex(1)).leaves.get_sector_end(), 0);

    let sectors = SectorState::Accepted(Sectors { first_generation: 2, ..SECTORS });
    let decision = Decision::SetSectors(vec![(KeyIndex(2), sectors)]);
    fixture.apply_valid(create_key("later", 9, "h10w8", 1).into_iter().chain([decision]));
    assert_eq!(fixture.state.get_key(KeyIndex(2)).leaves.get_remaining(), 896);
}

#[test]
fn faulty_subtree_that_crosses_the_end_of_the_sector_skips_only_its_own_part() {
    let mut fixture = create_ledger("h10w8");
    fixture
        .apply_valid(set_sectors(SectorState::Placed(Sectors { recovery_start: 40, ..SECTORS })));
    fixture.accept_ceiling(40);
    fixture.apply_valid([create_lease(0..33), create_faulty_skip(32..64)]);
    let leaves = &fixture.get_key().leaves;
    assert_eq!((leaves.get_skipped(), leaves.frontier, leaves.recovery_leaves), (8, 40, 984));
}
