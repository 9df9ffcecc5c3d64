//! Each write of the record takes seconds, as that of many keys does on a lossy link.

use leafsign_testkit::simulator::{Fault, MAIN_KEY, Settings, StoreDegradation, World};

use crate::script::*;

fn slow_down_records(world: &mut World, record_transfer_ms: u64) {
    let until_ms = world.now_ms + FAULT_DURATION_MS;
    let degradation = StoreDegradation { record_transfer_ms, until_ms, ..Default::default() };
    world.inject_fault(Fault::DegradeStores { store_indexes: vec![0, 1, 2], degradation });
}

#[test]
fn reserve_outlasts_slow_writes_of_the_record() {
    let settings = Settings { key_params: "h10w2/h10w2", ..create_settings() };
    assert_passes(&settings, |world| {
        slow_down_records(world, 5000);
        // The first writes show their duration.
        for _ in 0..160 {
            let request = world.create_sign_request(MAIN_KEY);
            world.send_request(0, request);
            world.run_for(100)?;
        }
        for _ in 0..300 {
            assert!(try_sign(world, 0, MAIN_KEY, 500)?, "a request has waited for the record");
            world.run_for(100)?;
        }
        slow_down_records(world, 0);
        Ok(())
    });
}

#[test]
fn restore_outlasts_slow_writes_of_the_record() {
    assert_passes(&create_settings(), |world| {
        sign(world, MAIN_KEY)?;
        slow_down_records(world, 8000);
        restore_backup(world, 0)?;
        slow_down_records(world, 0);
        assert!(try_sign_within(world, 20_000)?);
        Ok(())
    });
}

/// A bucket takes 100,000 keys whole, which lasts about this long at 1% packet loss.
#[test]
#[should_panic(
    expected = "known issue: a jump of the load waits for a whole transfer of the record"
)]
fn known_issue_signs_a_jump_of_the_load_during_a_slow_write_of_the_record() {
    assert_passes(&create_settings(), |world| {
        slow_down_records(world, 20_000);
        send_burst(world, 100)?;
        assert!(
            try_sign(world, 0, MAIN_KEY, 10_000)?,
            "known issue: a jump of the load waits for a whole transfer of the record"
        );
        Ok(())
    });
}
