//! A recovery on other stores retires the earlier ones after a change of their credentials (S9).

use std::ops::Range;

use leafsign_protocol::Appended;
use leafsign_protocol::operator::{
    OldStores, OperatorError, OperatorRequest, RecoveryPlan, RestoreRequest, StoresAssertion,
};
use leafsign_testkit::simulator::{Build, Fault, NodeId, World, run_scenario};

use crate::forced_moves::move_stores;
use crate::script::*;

const SECOND_QUERY: &str = "?credentials_file=/second";

/// Does a rolling restart with [`SECOND_QUERY`] in every store URL.
fn install_second_credentials(world: &mut World) -> Outcome {
    for slot in world.list_slots() {
        let build = Build { credentials_query: SECOND_QUERY, ..Build::default() };
        world.inject_fault(Fault::InstallBuild { slot, build });
        world.run_for(3000)?;
    }
    Ok(())
}

fn change_credentials(world: &mut World) -> Outcome {
    install_second_credentials(world)?;
    world.revoke_store_credentials(Build::default().credentials_query);
    keep_signing(world, 2000)
}

fn are_first_stores_retired(world: &World) -> bool {
    (0..3).all(|store_index| world.is_record_retired(store_index))
}

/// Loses every disk, and starts the replicas on `store_set` with the backup `backup_index`.
fn restore_backup(world: &mut World, store_set: usize, backup_index: usize) -> Outcome {
    drop_frames_in_flight(world)?;
    world.configure_stores(store_set);
    world.inject_fault(Fault::EraseDisks(world.list_nodes()));
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: backup_index });
    world.run_for(8000)
}

fn restore_after_credentials_change(world: &mut World) -> Outcome {
    change_credentials(world)?;
    restore_backup(world, 2, 0)
}

fn skip_by_time(
    world: &mut World,
    old_stores: OldStores,
) -> Outcome<Result<RecoveryPlan, OperatorError>> {
    let (stores, old_stores) = (StoresAssertion::Lost, Appended(old_stores).into());
    world.recover_restored(RestoreRequest { stores, old_stores, ..world.create_restore_request() })
}

fn list_urls(store_indexes: Range<usize>, query: &str) -> Vec<String> {
    store_indexes.map(|index| format!("s3://store-{index}{query}")).collect()
}

fn supply_urls(store_indexes: Range<usize>) -> OldStores {
    OldStores { current_urls: list_urls(store_indexes, SECOND_QUERY), ..OldStores::default() }
}

fn count_denied_stores(world: &World) -> usize {
    let stores = world.list_statuses().flat_map(|status| &status.unretired_stores.0);
    stores.filter(|store| store.is_denied).count()
}

fn assert_retired_by_restore(world: &mut World, old_stores: OldStores) -> Outcome {
    skip_by_time(world, old_stores)?.expect("no store denies access");
    world.run_for(8000)?;
    assert!(are_first_stores_retired(world), "a store is not retired");
    keep_signing(world, 2000)
}

#[test]
fn restore_retires_stores_whose_credentials_changed_before_the_backup() {
    assert_passes(&create_settings(), |world| {
        change_credentials(world)?;
        take_backup(world)?;
        restore_backup(world, 2, 1)?;
        assert_retired_by_restore(world, OldStores::default())
    });
}

fn refill_after_credentials_change(world: &mut World) -> Outcome {
    change_credentials(world)?;
    isolate(world, (0..3).map(NodeId::Store).collect(), 60_000);
    world.configure_stores(2);
    kill(world, list_replicas(world), 0);
    world.run_for(8000)?;
    let request =
        OperatorRequest::RefillStores { are_stores_lost: true, old_stores: Default::default() };
    world.call_coordinator(request)?.1.expect("the disks are intact");
    world.run_for(8000)
}

fn assert_returning_stores_are_retired(world: &mut World) -> Outcome {
    world.end_faults();
    assert!(world.run_until(15_000, are_first_stores_retired)?, "a store is not retired");
    keep_signing(world, 2000)
}

#[test]
fn refill_retires_stores_whose_credentials_changed() {
    assert_passes(&create_settings(), |world| {
        refill_after_credentials_change(world)?;
        assert_returning_stores_are_retired(world)
    });
}

#[test]
fn restore_of_an_older_backup_keeps_the_recorded_urls_of_unretired_stores() {
    assert_passes(&create_settings(), |world| {
        refill_after_credentials_change(world)?;
        restore_backup(world, 2, 0)?;
        isolate(world, (0..3).map(NodeId::Store).collect(), 60_000);
        recover_restored(world)?;
        keep_signing(world, 8000)?;
        for status in world.list_statuses() {
            assert_eq!(status.unretired_stores.0.len(), 3, "{:?}", status.unretired_stores);
        }
        assert_returning_stores_are_retired(world)?;
        assert!(world.list_statuses().all(|status| status.unretired_stores.0.is_empty()));
        Ok(())
    });
}

#[test]
fn restore_retires_stores_whose_credentials_changed_after_the_backup() {
    assert_passes(&create_settings(), |world| {
        restore_after_credentials_change(world)?;
        assert_refused(skip_by_time(world, OldStores::default())?, "--old-store URL");
        assert_refused(
            skip_by_time(world, supply_urls(0..2))?,
            "these: s3://store-2: the credentials",
        );
        assert_retired_by_restore(world, supply_urls(0..3))
    });
}

#[test]
fn restore_needs_the_current_url_of_a_store_that_only_a_record_names() {
    assert_passes(&create_settings(), |world| {
        move_stores(world, 4)?;
        change_credentials(world)?;
        restore_backup(world, 5, 0)?;
        assert_refused(
            skip_by_time(world, supply_urls(0..3))?,
            "these: s3://store-4: the credentials",
        );
        assert_retired_by_restore(world, supply_urls(0..5))?;
        assert!(world.is_record_retired(4));
        Ok(())
    });
}

#[test]
fn refill_of_a_serving_ledger_refuses_old_store_options() {
    assert_passes(&create_settings(), |world| {
        let abandoned = OldStores { abandoned_urls: list_urls(3..4, ""), ..OldStores::default() };
        for old_stores in [supply_urls(3..4), abandoned].map(Appended) {
            let request = OperatorRequest::RefillStores { are_stores_lost: true, old_stores };
            assert_refused(world.call_coordinator(request)?.1, "cluster retire-store");
        }
        Ok(())
    });
}

#[test]
fn operator_retires_the_stores_that_a_restore_could_not() {
    let scenarios: [Scenario; 2] = [
        |world| {
            restore_after_credentials_change(world)?;
            isolate(world, (0..3).map(NodeId::Store).collect(), 60_000);
            retire_after_restore(world, OldStores::default())
        },
        |world| {
            restore_after_credentials_change(world)?;
            retire_after_restore(
                world,
                OldStores { abandoned_urls: list_urls(0..3, ""), ..OldStores::default() },
            )
        },
    ];
    for scenario in scenarios {
        assert_passes(&create_settings(), scenario);
    }
}

/// Restores on other stores with a true `--abandon-store` for each old one, whose logged URL is denied.
fn abandon_emptied_stores(world: &mut World) -> Outcome {
    restore_after_credentials_change(world)?;
    world.inject_fault(Fault::EraseDisks((0..3).map(NodeId::Store).collect()));
    let old_stores = OldStores { abandoned_urls: list_urls(0..3, ""), ..OldStores::default() };
    skip_by_time(world, old_stores)?.expect("the old stores are abandoned");
    world.run_for(15_000)
}

#[test]
fn current_url_of_an_empty_store_ends_its_denial() {
    assert_passes(&create_settings(), |world| {
        abandon_emptied_stores(world)?;
        for url in list_urls(0..3, SECOND_QUERY) {
            world.call_coordinator(OperatorRequest::RetireStore { url })?.1.expect("it is listed");
        }
        world.run_for(8000)?;
        assert_eq!(count_denied_stores(world), 0);
        let stores = world.list_statuses().flat_map(|status| &status.unretired_stores.0);
        assert_eq!(stores.filter(|store| store.error.is_none()).count(), 9, "a record can return");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "known issue: the status warns of an abandoned store")]
fn known_issue_reports_no_denial_of_an_abandoned_store() {
    let mut denied_count = 0;
    let report = run_scenario(0, create_settings(), |world| {
        abandon_emptied_stores(world)?;
        denied_count = count_denied_stores(world);
        Ok(())
    });
    assert_eq!(report.violation, None);
    assert_eq!(denied_count, 0, "known issue: the status warns of an abandoned store");
}

fn retire_after_restore(world: &mut World, old_stores: OldStores) -> Outcome {
    world.run_for(1000)?;
    skip_by_time(world, old_stores)?.expect("the old stores are unreachable or abandoned");
    world.end_faults();
    assert!(world.run_until(20_000, |world| count_denied_stores(world) == 3)?);
    for (url, cause) in [
        ("s3://store-0".to_owned(), "the credentials are revoked"),
        (format!("s3://store-3{SECOND_QUERY}"), "the ledger uses the store"),
    ] {
        assert_refused(world.call_coordinator(OperatorRequest::RetireStore { url })?.1, cause);
    }
    for url in list_urls(0..3, SECOND_QUERY) {
        world
            .call_coordinator(OperatorRequest::RetireStore { url })?
            .1
            .expect("the URL is current");
    }
    let is_list_empty =
        |world: &World| world.list_statuses().all(|it| it.unretired_stores.0.is_empty());
    assert!(world.run_until(15_000, is_list_empty)? && are_first_stores_retired(world));
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: no node has the returning stores' credentials")]
fn known_issue_retires_stores_that_return_with_other_credentials() {
    let mut is_retired = false;
    let report = run_scenario(0, create_settings(), |world| {
        restore_after_credentials_change(world)?;
        isolate(world, (0..3).map(NodeId::Store).collect(), 60_000);
        world.run_for(1000)?;
        skip_by_time(world, OldStores::default())?.expect("the old stores are unreachable");
        world.end_faults();
        is_retired = world.run_until(20_000, are_first_stores_retired)?;
        Ok(())
    });
    assert_eq!(report.violation, None);
    assert!(is_retired, "known issue: no node has the returning stores' credentials");
}
