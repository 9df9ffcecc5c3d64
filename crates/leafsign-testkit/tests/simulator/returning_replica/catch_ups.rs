//! A catch-up keeps what it has copied through a restart, and through the failure of every source.

use leafsign_protocol::Slot;
use leafsign_protocol::operator::CatchUpStatus;
use leafsign_testkit::simulator::{Fault, MAIN_KEY, NodeId, Settings, Stop, World};

use crate::script::*;

/// Three of the simulator's segments.
const MIN_COPIED_LEN: u64 = 192 << 10;

fn create_copying_settings() -> Settings {
    let mut settings = Settings {
        log_retention_len: 0,
        max_latency_ms: 40,
        max_rate: 1000,
        key_params: "h10w2/h10w2",
        ..create_settings()
    };
    settings.timing.checkpoint_interval_ms = 100;
    settings
}

fn get_catch_up(world: &World, slot: Slot) -> Option<CatchUpStatus> {
    world.list_statuses().find(|status| status.id.slot == slot)?.catch_up.0
}

fn count_full_copies(world: &World) -> Option<usize> {
    let leader = world.list_statuses().find(|status| status.leader == Some(status.id.slot))?;
    Some(leader.full_copies.0.as_ref()?.len())
}

/// Returns a replica that has copied a part of what it lacks, and the length of its archive.
fn start_copy(world: &mut World, is_empty: bool) -> Outcome<(Slot, u64)> {
    world.run_for(3000)?;
    assert_eq!(count_full_copies(world), Some(3));
    let slot = rank_slots(world)[2];
    let nodes = vec![NodeId::Replica(slot)];
    let status = world.list_statuses().find(|status| status.id.slot == slot).unwrap();
    let start = if is_empty { 0 } else { status.archive_len };
    isolate(world, nodes.clone(), 30_000);
    for _ in 0..12 {
        send_burst(world, 400)?;
    }
    world.inject_fault(Fault::LimitBandwidth { bytes_per_ms: 200, duration_ms: 60_000 });
    if is_empty {
        world.inject_fault(Fault::EraseDisks(nodes));
    }
    let has_copied = |world: &World| {
        get_catch_up(world, slot).is_some_and(|it| it.copied_len > start + MIN_COPIED_LEN)
    };
    assert!(world.run_until(40_000, has_copied)?, "the catch-up did not start");
    let CatchUpStatus { copied_len, total_len, .. } = get_catch_up(world, slot).unwrap();
    assert!(copied_len < total_len, "the catch-up has already ended");
    assert_eq!(count_full_copies(world), Some(2));
    Ok((slot, copied_len))
}

/// Returns the offset at which the next catch-up of `slot` starts.
fn finish_next_copy(world: &mut World, slot: Slot) -> Outcome<u64> {
    assert!(world.run_until(30_000, |world| get_catch_up(world, slot).is_none())?);
    assert!(world.run_until(40_000, |world| get_catch_up(world, slot).is_some())?);
    let offset = get_catch_up(world, slot).unwrap().copied_len;
    world.wait_for_recovery()?;
    assert!(world.run_until(5000, |world| count_full_copies(world) == Some(3))?);
    sign(world, MAIN_KEY).map(|()| offset)
}

#[test]
fn resumes_after_a_power_loss() {
    for is_empty in [true, false] {
        assert_passes(&create_copying_settings(), |world| {
            let (slot, copied_len) = start_copy(world, is_empty)?;
            let nodes = vec![NodeId::Replica(slot)];
            world.inject_fault(Fault::Stop { nodes, how: Stop::PowerLoss, downtime_ms: 500 });
            let offset = finish_next_copy(world, slot)?;
            assert!(
                offset + MIN_COPIED_LEN / 3 > copied_len,
                "{offset} of {copied_len} bytes are kept"
            );
            Ok(())
        });
    }
}

#[test]
fn resumes_after_every_source_has_failed() {
    assert_passes(&create_copying_settings(), |world| {
        let (slot, copied_len) = start_copy(world, true)?;
        isolate(world, vec![NodeId::Replica(slot)], 25_000);
        assert!(finish_next_copy(world, slot)? >= copied_len);
        Ok(())
    });
}
