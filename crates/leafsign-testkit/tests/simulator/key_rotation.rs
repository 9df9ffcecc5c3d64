//! A rotation of the key-encryption key finishes through faults, and leaves no old seed on a disk.

use bytes::Bytes;
use leafsign_protocol::Slot;
use leafsign_testkit::simulator::{
    Build, Fault, MAIN_KEY, NodeId, Request, Settings, Stop, World, create_key_request,
    run_scenario,
};

use crate::script::*;

fn install_keys(world: &mut World, slot: Slot, added_key_count: u8) {
    let build = Build { added_key_count, ..Build::default() };
    world.inject_fault(Fault::InstallBuild { slot, build });
}

/// A request for a backup causes a checkpoint, even if the simulated command cannot copy so large a state.
fn save_checkpoints(world: &mut World) -> Outcome {
    world.take_backup()?;
    world.run_for(500)
}

/// Restarts two replicas with the new key, and returns the seeds, which the old key still wraps.
fn prepare_rotation(world: &mut World, added_key_count: u8) -> Outcome<Vec<Bytes>> {
    save_checkpoints(world)?;
    let before = world.read_wrapped_seeds(Slot(0));
    for slot in [Slot(0), Slot(1)] {
        install_keys(world, slot, added_key_count);
        world.run_for(2500)?;
    }
    save_checkpoints(world)?;
    assert_eq!(world.read_wrapped_seeds(Slot(0)), before, "a replica lacks the new key");
    assert!(!world.search_disk(Slot(0), &before.0).is_empty());
    Ok(before.0)
}

fn assert_rotated(world: &mut World, key_number: u32, old_seeds: &[Bytes]) -> Outcome {
    let is_rotated = |world: &World, slot| {
        world.read_wrapped_seeds(slot).1 == Some(key_number)
            && world.search_disk(slot, old_seeds).is_empty()
    };
    for _ in 0..40 {
        world.run_for(500)?;
        if world.list_slots().into_iter().all(|slot| is_rotated(world, slot)) {
            assert!(try_sign_within(world, 10_000)?);
            return Ok(());
        }
    }
    let files = world.list_slots().into_iter().map(|slot| world.search_disk(slot, old_seeds));
    panic!("these files have old seeds: {:?}", Vec::from_iter(files));
}

#[test]
fn rotation_finishes_after_a_power_loss_at_each_step() {
    for (seed, delay_ms) in (0..).zip((300..1100).step_by(50)) {
        let settings = Settings { log_segment_len: 2 << 10, ..create_settings() };
        let report = run_scenario(seed, settings, |world| {
            create_key(world, "second", "h5w2")?;
            let old_seeds = prepare_rotation(world, 1)?;
            install_keys(world, Slot(2), 1);
            world.run_for(delay_ms)?;
            let nodes = vec![NodeId::Replica(world.find_leader().unwrap_or(Slot(0)))];
            world.inject_fault(Fault::Stop { nodes, how: Stop::PowerLoss, downtime_ms: 300 });
            assert_rotated(world, 2, &old_seeds)?;
            sign(world, "second")
        });
        assert_eq!(report.violation, None, "after {delay_ms} ms");
    }
}

#[test]
fn old_disks_and_restored_backups_are_rotated_again() {
    let report = run_scenario(0, create_settings(), |world| {
        let first_seeds = prepare_rotation(world, 1)?;
        world.inject_fault(Fault::TakeSnapshot);
        install_keys(world, Slot(2), 1);
        assert_rotated(world, 2, &first_seeds)?;

        let nodes = vec![NodeId::Replica(Slot(0))];
        world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
        assert_rotated(world, 2, &first_seeds)?;

        create_key(world, "late", "h5w2")?;
        let second_seeds = prepare_rotation(world, 2)?;
        install_keys(world, Slot(2), 2);
        let old_seeds = [first_seeds, second_seeds].concat();
        assert_rotated(world, 3, &old_seeds)?;
        sign(world, "late")?;

        // The setup takes one backup, and each preparation two.
        restore_backup(world, 3)?;
        assert_rotated(world, 3, &old_seeds)?;
        sign(world, MAIN_KEY)
    });
    assert_eq!(report.violation, None);
}

#[test]
fn next_leader_finishes_a_rotation_of_many_keys_while_keys_are_created() {
    let report = run_scenario(0, create_settings(), |world| {
        for index in 0..600 {
            create_key(world, &format!("key-{index}"), "h5w1")?;
        }
        let old_seeds = prepare_rotation(world, 1)?;
        assert_eq!(world.count_exposed_seeds(Slot(0)), old_seeds.len());
        install_keys(world, Slot(2), 1);
        let is_rotating = |world: &World| {
            let mut statuses = world.list_statuses().filter_map(|it| it.key_encryption.0);
            statuses.any(|status| status.wrapping_key_number.is_none())
        };
        assert!(world.run_until(5000, is_rotating)?, "no status shows the rotation");
        let nodes = vec![NodeId::Replica(world.find_leader().unwrap())];
        world.inject_fault(Fault::Stop { nodes, how: Stop::PowerLoss, downtime_ms: 1000 });
        world.send_request(0, Request::Admin(create_key_request("during", "h5w1", 40)));
        assert_rotated(world, 2, &[old_seeds[0].clone(), old_seeds[600].clone()])?;

        create_key(world, "after", "h5w1")?;
        save_checkpoints(world)?;
        for slot in world.list_slots() {
            assert_eq!(world.read_wrapped_seeds(slot).0.len(), old_seeds.len() + 2);
            assert_eq!(world.count_exposed_seeds(slot), 0);
        }
        ["key-0", "key-599", "during", "after"].into_iter().try_for_each(|name| sign(world, name))
    });
    assert_eq!(report.violation, None);
}
