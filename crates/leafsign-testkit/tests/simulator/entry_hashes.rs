//! Old marks whose hashes are in a record that no running replica has intact.

use leafsign_protocol::Slot;
use leafsign_testkit::simulator::{MAIN_KEY, Settings, World};

use crate::script::*;

/// Logs entries until a checkpoint covers a record with their hashes, and returns its offset.
fn archive_entry_hashes(world: &mut World, slot: Slot) -> Outcome<u64> {
    let record_offset = world.get_archive_len(slot);
    while world.get_archive_len(slot) == record_offset {
        send_refused_requests(world, 1);
        world.run_for(5)?;
    }
    assert_eq!((world.get_archive_len(slot) - record_offset) / 4096, 8);
    world.run_for(12_000).map(|()| record_offset)
}

/// Stops one replica until the others have archived the hash of its last entry, and flips a bit in
/// the first `damaged_count` hashes of that record. It must then form a majority with a restarted peer.
fn return_with_an_old_mark(world: &mut World, damaged_count: u64) -> Outcome {
    sign(world, MAIN_KEY)?;
    world.run_for(3000)?;
    let (slots, nodes) = (rank_slots(world), rank_replicas(world));
    kill(world, vec![nodes[2]], FAULT_DURATION_MS);
    let record_offset = archive_entry_hashes(world, slots[1])?;
    for hash_index in 0..damaged_count {
        world.flip_archive_bit(&slots[1..2], record_offset + 12 + 8 * hash_index);
    }
    kill(world, vec![nodes[0]], FAULT_DURATION_MS);
    kill(world, vec![nodes[1], nodes[2]], 0);
    assert!(try_sign_within(world, 20_000)?, "{damaged_count} damaged hashes block the majority");
    Ok(())
}

fn create_short_log_settings() -> Settings {
    Settings { log_retention_len: 0, ..create_settings() }
}

#[test]
fn elects_and_catches_up_with_a_mark_in_a_damaged_record() {
    assert_passes(&create_short_log_settings(), |world| {
        return_with_an_old_mark(world, 1)?;
        kill(world, list_replicas(world), 0);
        world.wait_for_recovery()
    });
}

#[test]
fn elects_although_the_hash_of_a_node_s_mark_is_lost() {
    assert_passes(&create_short_log_settings(), |world| return_with_an_old_mark(world, 4096));
}

#[test]
fn backs_up_again_although_the_hash_of_the_last_backup_s_mark_is_lost() {
    assert_passes(&create_short_log_settings(), |world| {
        sign(world, MAIN_KEY)?;
        take_backup(world)?;
        world.run_for(3000)?;
        let slots = world.list_slots();
        let record_offset = archive_entry_hashes(world, slots[0])?;
        (0..4096).for_each(|index| world.flip_archive_bit(&slots, record_offset + 12 + 8 * index));
        let deadline_ms = world.now_ms + 20_000;
        while !world.take_backup()? {
            assert!(world.now_ms < deadline_ms, "no backup follows one whose mark is lost");
            world.run_for(1000)?;
        }
        restore_backup(world, 2)?;
        sign(world, MAIN_KEY)
    });
}
