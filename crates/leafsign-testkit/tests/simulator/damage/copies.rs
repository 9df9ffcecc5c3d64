//! A replica that lacks records is no full copy, and their loss is not accepted while another has them.

use leafsign_protocol::operator::{OperatorReply, OperatorRequest, RangeState, ReplicaStatus};
use leafsign_testkit::simulator::{SeedRunner, run_archive_seed};

use super::*;

const FIRST_SEGMENT: &str = "archive-00000000";
/// More than an archive keeps as suspects.
const LOST_COUNT: usize = 150;

fn get_status(world: &World, slot: Slot) -> &ReplicaStatus {
    world.list_statuses().find(|status| status.id.slot == slot).expect("the replica runs")
}

fn list_full_copies(world: &World, slot: Slot) -> Vec<Slot> {
    get_status(world, slot).full_copies.0.clone().unwrap()
}

fn check_ranges(
    world: &mut World,
    slot: Slot,
    ranges: &[std::ops::Range<u64>],
) -> Outcome<RangeState> {
    match world.call_replica(slot, OperatorRequest::CheckRanges(ranges.into()))? {
        Ok(OperatorReply::RangeState(state)) => Ok(state),
        reply => panic!("{reply:?}"),
    }
}

/// Stops the replica that alone keeps `LOST_COUNT` separate records, until the others have placeholders
/// for them. Returns the slots, of which the last is the stopped one.
fn lose_records_beside_a_stopped_replica(world: &mut World) -> Outcome<[Slot; 3]> {
    let requests = sign_requests::<520>(world)?;
    let slots = <[Slot; 3]>::try_from(rank_slots(world)).unwrap();
    kill(world, vec![NodeId::Replica(slots[2])], FAULT_DURATION_MS);
    for request in requests.iter().rev().step_by(2).take(LOST_COUNT) {
        let Request::Sign(request, _) = request else { panic!("{request} has no request ID") };
        for slot in &slots[..2] {
            world.damage_last_text(*slot, "archive-0", &request.request_id).unwrap();
        }
    }
    let has_placeholders = |world: &World| {
        slots[..2]
            .iter()
            .all(|it| get_status(world, *it).placeholder_ranges.0.len() + 2 >= LOST_COUNT)
    };
    assert!(world.run_until(4 * OBSERVATION_MS, has_placeholders)?, "the damage is not found");
    world.run_for(3000).map(|()| slots)
}

#[test]
fn counts_no_full_copy_that_lacks_records_of_a_returned_replica() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let [leader, _, stopped] = lose_records_beside_a_stopped_replica(world)?;
        world.end_faults();
        let has_three_copies = |world: &World| list_full_copies(world, leader).len() == 3;
        assert!(world.run_until(10_000, has_three_copies)?, "the repairs take too long");
        for slot in world.list_slots() {
            assert!(world.has_all_records(slot), "{slot} lacks records that {stopped} has");
        }
        Ok(())
    });
}

/// The replica's reports arrive, but no record does.
#[test]
fn accepts_no_loss_of_records_that_a_returned_replica_has() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let [leader, _, stopped] = lose_records_beside_a_stopped_replica(world)?;
        let ranges = get_status(world, leader).placeholder_ranges.0.clone();
        world.end_faults();
        world.inject_fault(Fault::LimitBandwidth { bytes_per_ms: 3, duration_ms: 10_000 });
        let is_heard = |world: &World| get_status(world, leader).missing_replicas.is_empty();
        assert!(world.run_until(5000, is_heard)?);
        world.run_for(500)?;
        assert_eq!(get_status(world, leader).placeholder_ranges.0, []);
        assert!(!list_full_copies(world, leader).contains(&leader));
        assert_eq!(check_ranges(world, stopped, &ranges)?, RangeState::Present);
        let reply = world.call_replica(leader, OperatorRequest::AcceptLostRecords { ranges })?;
        assert!(reply.is_err_and(|error| error.to_string().contains("has not lost")));
        Ok(())
    });
}

/// Otherwise no machine could be replaced after the loss of one record.
#[test]
fn counts_full_copies_beside_a_dead_replica_if_they_lack_the_same_records() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let [leader, follower, _] = lose_records_beside_a_stopped_replica(world)?;
        assert_eq!(list_full_copies(world, leader), [leader.min(follower), leader.max(follower)]);
        let ranges = get_status(world, leader).placeholder_ranges.0.clone();
        assert_eq!(check_ranges(world, follower, &ranges)?, RangeState::Missing);
        Ok(())
    });
}

#[test]
fn reports_an_unreadable_range_as_unknown_and_keeps_its_records() {
    assert_passes(&create_checkpointing_settings(), |world| {
        let requests = sign_requests::<200>(world)?;
        let leader = rank_slots(world)[0];
        let position = world.get_archive_len(leader) / 4096 * 4096 - 8192;
        for position in [0, position] {
            world.fail_block_reads(&world.list_slots(), FIRST_SEGMENT, position);
        }
        let is_reported = |world: &World| get_status(world, leader).placeholder_ranges.0.len() == 2;
        assert!(world.run_until(OBSERVATION_MS, is_reported)?);
        sign(world, MAIN_KEY)?;
        let ranges = get_status(world, leader).placeholder_ranges.0.clone();
        for slot in world.list_slots() {
            assert_eq!(check_ranges(world, slot, &ranges)?, RangeState::Unknown);
        }
        world.end_read_errors();
        world.run_for(3000)?;
        assert!(world.list_slots().into_iter().all(|slot| world.has_all_records(slot)));
        requests.iter().try_for_each(|request| assert_signed(world, request))
    });
}

#[test]
fn keeps_every_record_under_random_read_errors_and_misdirected_blocks() {
    let summary = SeedRunner::default().run_seeds(0..30, run_archive_seed, |_, _| {});
    assert!(summary.violations.is_empty(), "{}", summary.describe_violations());
    for name in ["unreadable_blocks", "misdirected_blocks", "partial_voter_statuses"] {
        assert!(summary.counters.contains_key(name), "no seed reached {name}: {summary:#?}");
    }
}
