//! What a skip by time asks of the operator, and when it is needed.

use leafsign_ledger::reservations::ObjectName;
use leafsign_protocol::operator::{RestoreRequest, StoresAssertion};
use leafsign_testkit::simulator::{Build, Fault, NodeId, Settings, World, run_scenario};

use crate::divergence::run_to_result;
use crate::script::*;

fn get_wall_time_ms(world: &World) -> u64 {
    world.list_statuses().next().expect("a replica runs").wall_time_ms
}

/// Empties every store and `Signer(0)`, and puts `backup` on every replica.
fn lose_everything(world: &mut World, backup: usize) -> Outcome {
    drop_frames_in_flight(world)?;
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup });
    world.inject_fault(Fault::EraseDisks([world.list_stores(), vec![NodeId::Signer(0)]].concat()));
    wait_for_seal(world).map(drop)
}

#[test]
fn names_a_lost_key_that_only_the_receipt_lists() {
    assert_passes(&create_settings(), |world| {
        create_key(world, "second", "h10w2/h5w2")?;
        take_backup(world)?;
        world.run_for(5000)?;
        restore_backup(world, 1)?;
        lose_everything(world, 0)?;
        world.keep_all_keys(true);
        assert_refused(
            world.recover_restored(world.create_restore_request())?,
            "--accept-key-loss",
        );
        world.keep_all_keys(false);
        assert_eq!(recover_restored(world)?.missing_keys.0.len(), 1);

        // That loss is accepted once.
        world.wait_for_recovery()?;
        take_backup(world)?;
        lose_everything(world, 2)?;
        assert!(recover_restored(world)?.missing_keys.0.is_empty());
        Ok(())
    });
}

#[test]
fn accepts_a_stop_time_before_a_receipt_only_if_that_restore_never_ran() {
    assert_passes(&create_settings(), |world| {
        lose_everything(world, 0)?;
        let stopped_at_ms = Some(get_wall_time_ms(world));
        let create_request =
            |world: &World| RestoreRequest { stopped_at_ms, ..world.create_restore_request() };
        world.run_for(3000)?;
        world.prepare_restore(create_request(world))?.expect("the stop time is true");
        world.recover_restored(create_request(world))?.expect("the stop time is still true");
        world.run_for(UNSEAL_NOTICE_MS)?;
        keep_signing(world, 500)?;

        lose_everything(world, 0)?;
        assert_refused(world.recover_restored(create_request(world))?, "the receipt was written");
        Ok(())
    });
}

/// Skips by time with a `--stopped-at` that is 20 s early. Only `Signer(1)` knows better, and it is
/// down for the next 15 s. Returns whether the restore is accepted.
fn restore_with_false_stop_time(world: &mut World) -> Outcome<bool> {
    let stopped_at_ms = Some(get_wall_time_ms(world) + 500);
    world.run_for(20_000)?;
    kill(world, vec![NodeId::Signer(1)], 15_000);
    lose_everything(world, 0)?;
    let request = RestoreRequest { stopped_at_ms, ..world.create_restore_request() };
    Ok(world.recover_restored(request)?.is_ok())
}

#[test]
fn accepts_a_stop_time_after_two_interrupted_restores() {
    assert_passes(&create_settings(), |world| {
        lose_everything(world, 0)?;
        let stopped_at_ms = Some(get_wall_time_ms(world));
        world.run_for(3000)?;
        let first = RestoreRequest { stopped_at_ms, ..world.create_restore_request() };
        world.prepare_restore(first)?.expect("the stop time is true");
        // The second restore ends before its receipt is saved.
        let request = RestoreRequest { stopped_at_ms, ..world.create_restore_request() };
        world.prepare_restore(request.clone())?.expect("the stop time is still true");
        world.recover_restored(request)?.expect("no restore has taken effect");
        Ok(())
    });
}

#[test]
fn seals_on_an_answer_after_the_stop_time_with_a_backup_of_version_4() {
    let settings = Settings { signer_count: 2, first_version: 4, ..create_settings() };
    for is_upgraded in [false, true] {
        let mut is_sealed = false;
        let report = run_scenario(0, settings.clone(), |world| {
            for slot in world.list_slots().into_iter().filter(|_| is_upgraded) {
                world.inject_fault(Fault::InstallBuild { slot, build: Build::default() });
                world.run_for(3000)?;
            }
            assert!(restore_with_false_stop_time(world)?);
            world.run_for(20_000)?;
            is_sealed = world.find_seal().is_some();
            Ok(())
        });
        assert!(report.violation.is_none() && is_sealed, "is_upgraded {is_upgraded}: {report:?}");
    }
}

#[test]
fn seals_when_a_returning_signer_contradicts_the_stop_time() {
    let advice = run_to_result(|world| {
        assert!(restore_with_false_stop_time(world)?);
        world.run_for(15_000)?;
        wait_for_seal(world)
    });
    assert!(advice.contains("--stores-lost"), "{advice}");
}

/// Every running node, disk and store is as it would be if the stop time were true.
#[test]
#[should_panic(expected = "known issue: a false --stopped-at is accepted")]
fn known_issue_refuses_a_false_stop_time() {
    let is_accepted = run_to_result(restore_with_false_stop_time);
    assert!(!is_accepted, "known issue: a false --stopped-at is accepted");
}

#[test]
fn refuses_a_stop_time_before_the_last_write_of_a_head() {
    assert_passes(&create_settings(), |world| {
        let stopped_at_ms = Some(get_wall_time_ms(world) + 500);
        world.run_for(10_000)?;
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
        world.inject_fault(Fault::EraseDisks(vec![
            NodeId::Store(0),
            NodeId::Store(1),
            NodeId::Signer(0),
        ]));
        wait_for_seal(world)?;
        let request = RestoreRequest { stopped_at_ms, ..world.create_restore_request() };
        assert_refused(world.recover_restored(request)?, "after the time of --stopped-at");
        Ok(())
    });
}

#[test]
fn refuses_a_stop_time_before_the_last_write_of_a_head_in_an_old_store() {
    assert_passes(&create_settings(), |world| {
        world.run_for(5000)?;
        let false_time_ms = Some(get_wall_time_ms(world) + 500);
        keep_signing(world, 2000)?;
        drop_frames_in_flight(world)?;
        world.configure_stores(2);
        world.inject_fault(Fault::EraseDisks(world.list_nodes()));
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
        wait_for_seal(world)?;
        let create_request = |world: &World, stopped_at_ms| RestoreRequest {
            stores: StoresAssertion::Lost,
            stopped_at_ms,
            ..world.create_restore_request()
        };
        let request = create_request(world, false_time_ms);
        assert_refused(world.recover_restored(request)?, "after the time of --stopped-at");
        let request = create_request(world, Some(get_wall_time_ms(world)));
        world.recover_restored(request)?.expect("the stop time is true");
        world.run_for(UNSEAL_NOTICE_MS)?;
        keep_signing(world, 2000)
    });
}

/// Erases every node, and starts the replicas on `store_set` with `backup`.
fn restore_backup_on(world: &mut World, store_set: usize, backup: usize) -> Outcome {
    drop_frames_in_flight(world)?;
    world.configure_stores(store_set);
    world.inject_fault(Fault::EraseDisks(world.list_nodes()));
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup });
    wait_for_seal(world).map(drop)
}

fn create_time_skip_request(world: &World) -> RestoreRequest {
    RestoreRequest { stores: StoresAssertion::Lost, ..world.create_restore_request() }
}

fn restore_and_sign(world: &mut World, request: RestoreRequest) -> Outcome {
    world.recover_restored(request)?.expect("the restore is accepted");
    world.run_for(UNSEAL_NOTICE_MS)?;
    keep_signing(world, 2000)
}

/// Skips by time twice, so that the frontier is a burst above any skip from the first backup. The
/// second restore uses `store_set`. Returns their requests: one without a receipt, one with the first.
fn skip_by_time_twice(world: &mut World, store_set: usize) -> Outcome<[RestoreRequest; 2]> {
    restore_backup_on(world, 0, 0)?;
    let first = create_time_skip_request(world);
    restore_and_sign(world, first.clone())?;
    take_backup(world)?;
    restore_backup_on(world, store_set, 1)?;
    let second = create_time_skip_request(world);
    restore_and_sign(world, second.clone())?;
    Ok([first, second])
}

fn restore_without_the_latest_receipt(world: &mut World, request_index: usize) -> Outcome {
    let request = skip_by_time_twice(world, 0)?[request_index].clone();
    let omitted_receipt = world.create_restore_request().earlier_receipt.unwrap();
    restore_backup_on(world, 2, 0)?;
    world.prepare_restore(request.clone())?.expect("the old records bound the skip");
    restore_and_sign(world, request)?;
    let receipt = world.create_restore_request().earlier_receipt.unwrap();
    assert!(receipt.keys[0].ceiling > omitted_receipt.keys[0].ceiling, "{receipt:?}");
    Ok(())
}

#[test]
fn record_in_an_old_store_replaces_a_missing_receipt() {
    assert_passes(&create_settings(), |world| restore_without_the_latest_receipt(world, 0));
    assert_passes(&create_settings(), |world| restore_without_the_latest_receipt(world, 1));
}

#[test]
fn names_a_lost_key_that_only_an_old_store_lists() {
    assert_passes(&create_settings(), |world| {
        create_key(world, "second", "h10w2/h5w2")?;
        world.run_for(5000)?;
        restore_backup_on(world, 2, 0)?;
        let plan = world.recover_restored(create_time_skip_request(world))?.unwrap();
        assert_eq!(plan.missing_keys.0, ["second"]);
        Ok(())
    });
}

#[test]
fn refuses_a_denial_of_the_restore_that_retired_an_old_store() {
    assert_passes(&create_settings(), |world| {
        let stale_requests = skip_by_time_twice(world, 2)?;
        assert_refuses_stale_requests(world, stale_requests)
    });
}

/// Loses the stores 3 to 5, so that only the placeholders in the others disprove `stale_requests`.
fn assert_refuses_stale_requests(
    world: &mut World,
    stale_requests: impl IntoIterator<Item = RestoreRequest>,
) -> Outcome {
    assert!((0..3).all(|store_index| world.is_record_retired(store_index)));
    restore_backup_on(world, 2, 0)?;
    world.inject_fault(Fault::EraseDisks((3..6).map(NodeId::Store).collect()));
    restore_backup_on(world, 2, 0)?;
    for request in stale_requests {
        assert_refused(world.recover_restored(request)?, "a retired store shows");
    }
    restore_and_sign(world, create_time_skip_request(world))
}

#[test]
fn refuses_a_denial_of_a_restore_whose_old_stores_a_later_epoch_retired() {
    assert_passes(&create_settings(), |world| {
        refuse_writes(world, vec![0, 1, 2], FAULT_DURATION_MS);
        restore_backup_on(world, 2, 0)?;
        let stale_request = create_time_skip_request(world);
        restore_and_sign(world, stale_request.clone())?;
        take_backup(world)?;
        restore_backup_on(world, 2, 1)?;
        let request =
            RestoreRequest { stores: StoresAssertion::Intact, ..world.create_restore_request() };
        restore_and_sign(world, request)?;
        world.end_faults();
        world.run_for(12_000)?;
        assert_refuses_stale_requests(world, [stale_request])
    });
}

#[test]
fn accepts_no_earlier_restore_after_interrupted_restores_on_both_store_sets() {
    assert_passes(&create_settings(), |world| {
        restore_backup_on(world, 0, 0)?;
        let stopped_at_ms = Some(get_wall_time_ms(world));
        let request = RestoreRequest { stopped_at_ms, ..create_time_skip_request(world) };
        for store_set in [0, 0, 2] {
            restore_backup_on(world, store_set, 0)?;
            world.prepare_restore(request.clone())?.expect("no restore has taken effect");
        }
        restore_and_sign(world, request)
    });
}

#[test]
#[should_panic(expected = "known issue: a denial of the latest restore is accepted")]
fn known_issue_refuses_a_denial_of_the_latest_restore() {
    let is_accepted = run_to_result(|world| {
        let request =
            RestoreRequest { stores: StoresAssertion::Lost, ..world.create_restore_request() };
        world.run_for(5000)?;
        restore_backup(world, 0)?;
        kill(world, list_replicas(world), 1000);
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Signer(1)]));
        lose_everything(world, 0)?;
        Ok(world.prepare_restore(request)?.is_ok())
    });
    assert!(!is_accepted, "known issue: a denial of the latest restore is accepted");
}

#[test]
#[should_panic(expected = "known issue: a false --nothing-lost is accepted")]
fn known_issue_refuses_nothing_lost_after_everything_went_back() {
    let is_accepted = run_to_result(|world| {
        world.inject_fault(Fault::TakeSnapshot);
        world.run_for(5000)?;
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::RestoreDisks { nodes: world.list_endpoints(), snapshot: 0 });
        wait_for_seal(world)?;
        Ok(world.recover_nothing_lost()?.is_ok())
    });
    assert!(!is_accepted, "known issue: a false --nothing-lost is accepted");
}

#[test]
fn stale_receipt_does_not_replace_the_line_of_a_lost_key() {
    assert_passes(&create_settings(), |world| {
        let restore_receipt = |world: &mut World, backup, earlier_receipt| -> Outcome<_> {
            world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup });
            wait_for_seal(world)?;
            let request = RestoreRequest { earlier_receipt, ..world.create_restore_request() };
            let plan = world.recover_restored(request)?.expect("the stores are intact");
            world.wait_for_recovery()?;
            take_backup(world).map(|()| plan.receipt.unwrap())
        };
        create_key(world, "second", "h10w2/h5w2")?;
        take_backup(world)?;
        let first = restore_receipt(world, 1, None)?;
        let second = restore_receipt(world, 2, Some(first.clone()))?;
        restore_receipt(world, 0, Some(second.clone()))?;
        let latest = restore_receipt(world, 4, Some(first))?;
        for expected in second.keys {
            let line = latest.keys.iter().find(|line| line.public_key == expected.public_key);
            assert!(line.unwrap().wall_time_ms >= expected.wall_time_ms, "{line:?}");
        }
        Ok(())
    });
}

/// Only the head of the replica that was down is left, and it shows nothing of the last 8 s.
#[test]
fn restore_without_most_heads_covers_a_signer_that_returns() {
    let seal = run_to_result(|world| {
        let [leader, follower, stopped] = rank_replicas(world)[..] else { unreachable!() };
        kill(world, vec![stopped], 60_000);
        keep_signing(world, 8000)?;
        kill(world, vec![NodeId::Signer(1)], 20_000);
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::EraseDisks(
            [list_replicas(world), vec![NodeId::Signer(0)]].concat(),
        ));
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 0 });
        for replica in [leader, follower] {
            let name = ObjectName::Head(replica.get_slot().unwrap().0);
            world.delete_object(get_head_store(replica), name);
        }
        wait_for_seal(world)?;
        let request = RestoreRequest { stores: StoresAssertion::Intact, ..Default::default() };
        world.recover_restored(request)?.expect("the records are intact");
        world.run_for(25_000)?;
        Ok(world.find_seal().map(String::from))
    });
    assert_eq!(seal, None);
}
