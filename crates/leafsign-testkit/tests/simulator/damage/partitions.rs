//! The partitions of the request index cost only time if they are damaged or unfinished.

use super::*;

const PARTITION_PREFIX: &str = "archive-index-partition-";

fn create_small_index_settings() -> Settings {
    Settings { has_small_index: true, ..create_checkpointing_settings() }
}

/// Fills some chunks of the archive with leaf hashes, so that the earlier records are in partitions.
fn age_records(world: &mut World, key_name: &str) -> Outcome {
    create_key(world, key_name, "h10w1/h10w1")?;
    world.run_for(3000)
}

/// Sends all retries at once, so that a replica defers them. The checker compares their signatures.
fn assert_retries_spend_no_leaf(world: &mut World, requests: &[Request]) -> Outcome {
    let spent = get_key_status(world, MAIN_KEY)?.spent;
    requests.iter().for_each(|request| _ = world.send_request(0, request.clone()));
    world.run_for(2000)?;
    requests.iter().try_for_each(|request| assert_signed(world, request))?;
    assert_eq!(get_key_status(world, MAIN_KEY)?.spent, spent);
    Ok(())
}

#[test]
fn answers_old_retries_while_every_partition_is_damaged() {
    assert_passes(&create_small_index_settings(), |world| {
        let requests = sign_requests::<80>(world)?;
        age_records(world, "filler")?;
        // This empties the caches of recent requests.
        kill(world, list_replicas(world), 100);
        assert!(try_sign_within(world, OBSERVATION_MS)?);
        for slot in world.list_slots() {
            // The last of these zeros is in the last page, or behind it.
            assert!(world.damage_last_text(slot, PARTITION_PREFIX, &"\0".repeat(64)).unwrap());
        }
        assert_retries_spend_no_leaf(world, &requests)?;
        assert_eq!(world.list_exit_errors(), []);
        Ok(())
    });
}

#[test]
fn answers_old_retries_after_a_crash_in_the_rebuild_of_the_partitions() {
    assert_passes(&create_small_index_settings(), |world| {
        let requests = sign_requests::<80>(world)?;
        age_records(world, "filler")?;
        // The first entries after a start rebuild them, so some of these counts end inside a merge.
        for operation_count in (0..45).step_by(3) {
            let slot = world.list_slots()[(operation_count / 3 % 3) as usize];
            assert!(world.damage_text(slot, PARTITION_PREFIX, "leafsign").unwrap());
            kill(world, vec![NodeId::Replica(slot)], 100);
            world.inject_fault_after(100, Fault::FailDiskOperation { slot, operation_count });
            world.run_for(3000)?;
            assert!(world.run_until(OBSERVATION_MS, World::are_all_replicas_ready)?);
        }
        let errors = world.list_exit_errors();
        assert!(errors.iter().any(|(_, error)| error.contains(PARTITION_PREFIX)), "{errors:?}");
        assert_retries_spend_no_leaf(world, &requests)
    });
}
