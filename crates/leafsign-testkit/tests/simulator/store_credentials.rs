//! A recovery on other stores retires the earlier ones after a change of their credentials (S9).

use leafsign_protocol::operator::{RestoreRequest, StoresAssertion};
use leafsign_testkit::simulator::{Build, Fault, World, run_scenario};

use crate::script::*;

const SECOND_QUERY: &str = "?credentials_file=/second";

/// Does a rolling restart with `credentials_query` in every store URL.
fn install_credentials(world: &mut World, credentials_query: &'static str) -> Outcome {
    for slot in world.list_slots() {
        let build = Build { credentials_query, ..Build::default() };
        world.inject_fault(Fault::InstallBuild { slot, build });
        world.run_for(3000)?;
    }
    Ok(())
}

/// Changes the credentials between the backups 0 and 1, and restores `backup_index` on other stores.
/// Returns whether the first stores are then retired.
fn restore_after_credentials_change(backup_index: usize) -> bool {
    let mut is_retired = None;
    let report = run_scenario(0, create_settings(), |world| {
        install_credentials(world, SECOND_QUERY)?;
        world.revoke_store_credentials(Build::default().credentials_query);
        keep_signing(world, 2000)?;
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
        is_retired = Some((0..3).all(|store_index| world.is_record_retired(store_index)));
        Ok(())
    });
    assert_eq!(report.violation, None);
    is_retired.expect("the scenario finishes")
}

#[test]
#[should_panic(expected = "known issue: the log has revoked credentials")]
fn known_issue_restore_retires_stores_whose_credentials_changed_before_the_backup() {
    assert!(restore_after_credentials_change(1), "known issue: the log has revoked credentials");
}

#[test]
#[should_panic(expected = "known issue: the backup has revoked credentials")]
fn known_issue_restore_retires_stores_whose_credentials_changed_after_the_backup() {
    assert!(restore_after_credentials_change(0), "known issue: the backup has revoked credentials");
}
