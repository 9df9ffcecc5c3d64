//! A key of cluster version 4 gets its sectors in the upgrade, and keeps them through any restore.

use leafsign_protocol::mutants::Mutant;
use leafsign_testkit::simulator::{MAIN_KEY, Property, Settings, World};

use crate::generations::{SECTOR_STARTS, exhaust_key, get_first_unused_leaf, lose_everything};
use crate::script::*;

fn create_version_4_settings() -> Settings {
    Settings { first_version: 4, ..create_settings() }
}

fn upgrade_and_back_up(world: &mut World) -> Outcome {
    world.finish_upgrade();
    world.run_for(8000)?;
    take_backup(world)
}

/// Asserts that a generation on `backup` needs the operator's consent, and never signs with the key.
fn assert_key_is_lost(world: &mut World, backup: usize) -> Outcome {
    lose_everything(world, backup)?;
    world.keep_all_keys(true);
    let reply = world.recover_restored(world.create_generation_request())?;
    assert_refused(reply, &format!("--accept-key-loss {MAIN_KEY}"));
    world.keep_all_keys(false);
    start_generation(world)?;
    assert_eq!(exhaust_key(world, MAIN_KEY)?, 0);
    Ok(())
}

#[test]
fn backup_from_after_the_upgrade_starts_a_generation() {
    assert_passes(&create_version_4_settings(), |world| {
        keep_signing(world, 1000)?;
        upgrade_and_back_up(world)?;
        keep_signing(world, 1000)?;
        lose_everything(world, 1)?;
        start_generation(world)?;
        assert_eq!(get_first_unused_leaf(world, MAIN_KEY)?, SECTOR_STARTS[0]);
        keep_signing(world, 1000)
    });
}

#[test]
fn refuses_a_generation_while_a_replica_runs_the_previous_release() {
    assert_passes(&create_version_4_settings(), |world| {
        lose_everything(world, 0)?;
        assert_refused(world.recover_restored(world.create_generation_request())?, "release");
        Ok(())
    });
}

#[test]
fn backup_from_before_the_upgrade_answers_retries_but_signs_nothing_without_its_stores() {
    assert_passes(&create_version_4_settings(), |world| {
        let request = world.create_sign_request(MAIN_KEY);
        world.call_signer(0, request.clone(), 5000)?;
        world.run_for(300)?;
        take_backup(world)?;
        upgrade_and_back_up(world)?;
        assert_key_is_lost(world, 1)?;
        world.call_signer(0, request, 5000)?;
        assert!(world.get_counters().contains_key("identical_retries"));
        Ok(())
    });
}

#[test]
fn backup_from_before_the_upgrade_signs_on_the_stores_of_a_generation() {
    assert_passes(&create_version_4_settings(), |world| {
        upgrade_and_back_up(world)?;
        lose_everything(world, 1)?;
        start_generation(world)?;
        keep_signing(world, 1000)?;
        restore_backup(world, 0)?;
        keep_signing(world, 1000)
    });
}

#[test]
fn sectors_count_only_once_the_records_hold_them() {
    let (mutant, settings) = (Mutant::AcceptsSectorsBeforeWrite, create_version_4_settings());
    assert_caught(mutant, Property::Stability, settings, |world| {
        refuse_record_writes(world, 60_000);
        upgrade_and_back_up(world)?;
        refuse_record_writes(world, 0);
        assert_key_is_lost(world, 1)
    });
}

/// Beyond three quarters of the key, a second upgrade would choose a later `recovery_start`.
#[test]
fn restore_of_version_4_keeps_the_sectors_that_the_records_hold() {
    let settings = Settings { key_params: "h10w2", ..create_version_4_settings() };
    let mutant = Mutant::RestoreChoosesSectorsAgain;
    assert_caught(mutant, Property::LeafUniqueness, settings, |world| {
        upgrade_and_back_up(world)?;
        for _ in 0..800 {
            sign(world, MAIN_KEY)?;
            world.run_for(25)?;
        }
        replace_disks(world, 2, 1)?;
        start_generation(world)?;
        sign(world, MAIN_KEY)?;
        replace_disks(world, 0, 0)?;
        restore_on_intact_stores(world)?.expect("the stores of generation 0 are intact");
        world.run_for(3000)?;
        assert!(exhaust_key(world, MAIN_KEY)? > 0);
        Ok(())
    });
}
