//! A move to other stores is safe to interrupt at every step.

use leafsign_protocol::operator::{RestoreRequest, StoresAssertion};
use leafsign_testkit::simulator::{Fault, MAIN_KEY, Stop, World, run_scenario};

use crate::script::*;

/// Indexes of sets of stores: one that shares none with the first set, and one that shares two.
const DESTINATIONS: [usize; 2] = [2, 3];

/// Finishes the move, signs, and then tries to restore the first backup with the first configuration.
pub fn restore_with_old_stores(world: &mut World) -> Outcome {
    world.wait_for_recovery()?;
    assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
    keep_signing(world, 4000)?;
    drop_frames_in_flight(world)?;
    world.configure_stores(0);
    world.inject_fault(Fault::EraseDisks(world.list_nodes()));
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
    wait_for_seal(world)?;
    let request = RestoreRequest { stores: StoresAssertion::Intact, ..RestoreRequest::default() };
    assert_refused(world.recover_restored(request)?, "moved to other stores");
    Ok(())
}

/// Runs `interrupt` at each point of a move.
fn assert_move_survives(interrupt: fn(&mut World)) {
    for destination in DESTINATIONS {
        for delay_ms in [0, 15, 30, 45, 60, 75, 100, 150, 250, 400, 600] {
            let report = run_scenario(delay_ms, create_settings(), |world| {
                sign(world, MAIN_KEY)?;
                world.inject_fault(Fault::MoveStores(destination));
                world.run_for(delay_ms)?;
                interrupt(world);
                restore_with_old_stores(world)
            });
            assert_eq!(report.violation, None, "destination {destination}, delay_ms {delay_ms}");
        }
    }
}

#[test]
fn finishes_a_move_after_a_power_loss_of_all_replicas() {
    assert_move_survives(|world| {
        let nodes = list_replicas(world);
        world.inject_fault(Fault::Stop { nodes, how: Stop::PowerLoss, downtime_ms: 100 });
    });
}

#[test]
fn finishes_a_move_after_one_replica_restarts_with_the_new_configuration() {
    assert_move_survives(|world| kill(world, list_replicas(world)[..1].to_vec(), 0));
}

#[test]
fn finishes_a_move_after_two_old_stores_refuse_writes() {
    assert_move_survives(|world| refuse_writes(world, vec![0, 1], 3000));
}

#[test]
fn moves_back_to_stores_that_it_has_retired() {
    assert_passes(&create_settings(), |world| {
        for store_set in [2, 0, 1, 0] {
            world.inject_fault(Fault::MoveStores(store_set));
            keep_signing(world, 1000)?;
            world.wait_for_recovery()?;
        }
        assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
        Ok(())
    });
}
