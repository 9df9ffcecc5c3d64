//! A recovery on other stores retires the earlier ones after a change of their credentials (S9).

use leafsign_protocol::operator::{OperatorRequest, RestoreRequest, StoresAssertion};
use leafsign_testkit::simulator::{Build, Fault, NodeId, World, run_scenario};

use crate::script::*;

const SECOND_QUERY: &str = "?credentials_file=/second";

/// Does a rolling restart with [`SECOND_QUERY`] in every store URL, and revokes the first credentials.
fn change_credentials(world: &mut World) -> Outcome {
    for slot in world.list_slots() {
        let build = Build { credentials_query: SECOND_QUERY, ..Build::default() };
        world.inject_fault(Fault::InstallBuild { slot, build });
        world.run_for(3000)?;
    }
    world.revoke_store_credentials(Build::default().credentials_query);
    keep_signing(world, 2000)
}

fn are_first_stores_retired(world: &World) -> bool {
    (0..3).all(|store_index| world.is_record_retired(store_index))
}

/// Changes the credentials between the backups 0 and 1, and restores `backup_index` on other stores.
/// Returns whether the first stores are then retired.
fn restore_after_credentials_change(backup_index: usize) -> bool {
    let mut is_retired = None;
    let report = run_scenario(0, create_settings(), |world| {
        change_credentials(world)?;
        take_backup(world)?;
        drop_frames_in_flight(world)?;
        world.configure_stores(2);
        world.inject_fault(Fault::EraseDisks(world.list_nodes()));
        world
            .inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: backup_index });
        world.run_for(8000)?;
        let request =
            RestoreRequest { stores: StoresAssertion::Lost, ..world.create_restore_request() };
        world.recover_restored(request)?.expect("the skip by time is allowed");
        world.run_for(8000)?;
        keep_signing(world, 2000)?;
        is_retired = Some(are_first_stores_retired(world));
        Ok(())
    });
    assert_eq!(report.violation, None);
    is_retired.expect("the scenario finishes")
}

#[test]
fn restore_retires_stores_whose_credentials_changed_before_the_backup() {
    assert!(restore_after_credentials_change(1), "a store is not retired");
}

#[test]
fn refill_retires_stores_whose_credentials_changed() {
    assert_passes(&create_settings(), |world| {
        change_credentials(world)?;
        isolate(world, (0..3).map(NodeId::Store).collect(), 60_000);
        world.configure_stores(2);
        kill(world, list_replicas(world), 0);
        world.run_for(8000)?;
        let request = OperatorRequest::RefillStores { are_stores_lost: true };
        world.call_coordinator(request)?.1.expect("the disks are intact");
        world.run_for(8000)?;
        world.end_faults();
        assert!(world.run_until(15_000, are_first_stores_retired)?, "a store is not retired");
        keep_signing(world, 2000)
    });
}

#[test]
#[should_panic(expected = "known issue: the backup has revoked credentials")]
fn known_issue_restore_retires_stores_whose_credentials_changed_after_the_backup() {
    assert!(restore_after_credentials_change(0), "known issue: the backup has revoked credentials");
}
