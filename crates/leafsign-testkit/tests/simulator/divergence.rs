//! Disks and stores go back together, the operator denies it, and a signer then shows the lost history.
//!
//! After such a denial the simulator exempts a reuse within that generation, and none in the next.

use leafsign_ledger::reservations::ObjectName;
use leafsign_protocol::admin::{KeyState, KeyStatus};
use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};
use leafsign_protocol::operator::{OperatorError, RecoveryPlan, RestoreRequest, StoresAssertion};
use leafsign_testkit::simulator::{
    Cut, Fault, MAIN_KEY, NodeId, Property, Settings, World, create_refill_request, run_scenario,
};

use crate::generations::{SECTOR_STARTS, get_first_unused_leaf};
use crate::script::*;

const LOST_HISTORY_MS: u64 = 20_000;
/// The age of the epoch at the snapshot.
const SHARED_HISTORY_MS: u64 = 30_000;
const UNUSED_KEY: &str = "unused";
/// It signs only long before the snapshot.
const IDLE_KEY: &str = "idle";
/// The only node that remembers the lost history.
const WITNESS: NodeId = NodeId::Signer(1);

/// The backups that `roll_back` takes before and after the snapshot.
const SHARED_BACKUP: usize = 1;
const LOST_BACKUP: usize = 2;
/// The backup that `diverge_after_backup` takes.
const UNSEALED_BACKUP: usize = 3;

pub fn run_to_result<T>(scenario: impl FnOnce(&mut World) -> Outcome<T>) -> T {
    let settings = Settings { signer_count: 2, ..create_settings() };
    let mut result = None;
    let report = run_scenario(0, settings, |world| scenario(world).map(|it| result = Some(it)));
    assert_eq!(report.violation, None);
    result.unwrap_or_else(|| panic!("the scenario ended early: {report:?}"))
}

/// Rolls back all but `WITNESS`, which returns after `absence_ms`. Returns the time of the snapshot.
fn roll_back(world: &mut World, has_election: bool, absence_ms: u64) -> Outcome<u64> {
    create_key(world, UNUSED_KEY, "h10w2/h5w2")?;
    create_key(world, IDLE_KEY, "h10w2/h5w2")?;
    sign(world, IDLE_KEY)?;
    take_backup(world)?;
    world.run_for(SHARED_HISTORY_MS)?;
    let snapshot_ms = world.now_ms;
    world.inject_fault(Fault::TakeSnapshot);
    for _ in 0..if has_election { 5 } else { 0 } {
        kill(world, rank_replicas(world)[..1].to_vec(), 1000);
        world.run_for(3000)?;
    }
    world.run_for(snapshot_ms + LOST_HISTORY_MS - 1000 - world.now_ms)?;
    take_backup(world)?;
    world.run_for(snapshot_ms + LOST_HISTORY_MS - world.now_ms)?;
    kill(world, vec![WITNESS], absence_ms);
    drop_frames_in_flight(world)?;
    let nodes = [list_replicas(world), world.list_stores(), vec![NodeId::Signer(0)]].concat();
    world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
    wait_for_seal(world).map(|_| snapshot_ms)
}

/// Goes on from the snapshot, and signs with `MAIN_KEY`. Returns just before `WITNESS` does.
fn diverge(world: &mut World, has_election: bool) -> Outcome<u64> {
    let snapshot_ms = roll_back(world, has_election, 15_000)?;
    recover_nothing_lost(world)?;
    sign(world, MAIN_KEY)?;
    world.run_for(snapshot_ms + LOST_HISTORY_MS + 14_500 - world.now_ms).map(|()| snapshot_ms)
}

fn list_key_statuses(world: &mut World) -> Outcome<Vec<KeyStatus>> {
    [MAIN_KEY, IDLE_KEY, UNUSED_KEY].iter().map(|name| get_key_status(world, name)).collect()
}

fn list_suspect_names(statuses: &[KeyStatus]) -> Vec<&str> {
    statuses.iter().filter(|key| key.reuse_suspected).map(|key| key.name.as_str()).collect()
}

/// Starts a generation, and returns the names of the suspect keys.
fn recover_and_list_suspects(world: &mut World) -> Outcome<Vec<String>> {
    start_generation(world)?;
    assert!(SECTOR_STARTS.contains(&get_first_unused_leaf(world, UNUSED_KEY)?));
    let statuses = list_key_statuses(world)?;
    assert!(
        statuses.iter().all(|key| key.state == KeyState::Frozen || !key.reuse_suspected),
        "{statuses:?}"
    );
    Ok(list_suspect_names(&statuses).into_iter().map(String::from).collect())
}

/// Follows the runbook after `wait_for_witness`.
fn assert_runbook_covers_lost_history(has_election: bool, wait_for_witness: Scenario) {
    let suspect_names = run_to_result(|world| {
        diverge(world, has_election)?;
        wait_for_witness(world)?;
        wait_for_seal(world)?;
        recover_and_list_suspects(world)
    });
    assert_eq!(suspect_names, [MAIN_KEY, IDLE_KEY]);
}

#[test]
fn suspects_every_used_key_after_a_seal() {
    for has_election in [false, true] {
        assert_runbook_covers_lost_history(has_election, |_| Ok(()));
    }
}

#[test]
fn keeps_the_suspect_mark_through_a_restart_of_the_sealed_replicas() {
    assert_runbook_covers_lost_history(false, |world| {
        wait_for_seal(world)?;
        world.run_for(500)?;
        kill(world, list_replicas(world), 100);
        world.run_for(200)
    });
}

#[test]
fn freezes_keys_without_a_leader_to_log_the_seal() {
    assert_runbook_covers_lost_history(false, |world| {
        kill(world, list_replicas(world), 1000);
        world.run_for(1100)
    });
}

/// The lost mark has a higher term than the snapshot. It proves the fork only if the log has passed it.
#[test]
fn freezes_keys_without_a_leader_after_elections_in_the_lost_history() {
    for mutant in [Some(Mutant::RepeatsTerm), None] {
        ACTIVE_MUTANT.set(mutant);
        let suspect_names = run_to_result(|world| {
            diverge(world, true)?;
            kill(world, list_replicas(world), 1000);
            world.run_for(1100)?;
            wait_for_seal(world)?;
            recover_and_list_suspects(world)
        });
        assert_eq!(suspect_names.contains(&MAIN_KEY.into()), mutant.is_none(), "{mutant:?}");
    }
}

#[test]
fn refill_after_a_suspect_seal_advises_a_generation() {
    let reply = run_to_result(|world| {
        diverge(world, true)?;
        wait_for_seal(world)?;
        world.run_for(8000)?;
        Ok(world.call_coordinator(create_refill_request(true))?.1)
    });
    assert_refused(reply, "--restored --stores-lost");
}

#[test]
fn distrusts_the_stores_after_a_seal_although_its_witness_is_gone() {
    let (advice, reply) = run_to_result(|world| {
        diverge(world, true)?;
        wait_for_seal(world)?;
        world.run_for(500)?;
        world.inject_fault(Fault::EraseDisks(vec![WITNESS]));
        kill(world, list_replicas(world), 100);
        world.run_for(8000)?;
        let advice = wait_for_seal(world)?;
        let request = RestoreRequest { stores: StoresAssertion::Intact, ..Default::default() };
        Ok((advice, world.recover_restored(request)?))
    });
    assert!(advice.contains("--stores-lost"), "{advice}");
    assert_refused(reply, "--stores-lost");
}

/// Goes on from the snapshot, takes `UNSEALED_BACKUP`, and only then signs with `IDLE_KEY`.
/// Returns the time of the snapshot, just before `WITNESS` returns.
fn diverge_after_backup(world: &mut World) -> Outcome<u64> {
    let snapshot_ms = roll_back(world, false, 25_000)?;
    recover_nothing_lost(world)?;
    take_backup(world)?;
    sign(world, MAIN_KEY)?;
    sign(world, IDLE_KEY)?;
    world.run_for(snapshot_ms + LOST_HISTORY_MS + 24_500 - world.now_ms).map(|()| snapshot_ms)
}

fn replace_all_disks(world: &mut World, backup: usize) -> Outcome {
    world.inject_fault(Fault::EraseDisks(world.list_nodes()));
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup });
    world.run_for(8000)
}

/// Restores `UNSEALED_BACKUP` on empty disks, after `detect_rollback`.
fn restore_after_seal(world: &mut World, detect_rollback: Scenario) -> Outcome {
    diverge_after_backup(world)?;
    detect_rollback(world)?;
    replace_all_disks(world, UNSEALED_BACKUP)?;
    assert_refused(restore_on_intact_stores(world)?, "--generation");
    let suspect_names = recover_and_list_suspects(world)?;
    assert_eq!(suspect_names, [MAIN_KEY, IDLE_KEY, UNUSED_KEY]);
    Ok(())
}

#[test]
fn distrusts_the_stores_after_a_seal_although_every_disk_is_gone() {
    let scenario = |world: &mut World| restore_after_seal(world, |it| wait_for_seal(it).map(drop));
    run_to_result(scenario);
    ACTIVE_MUTANT.set(Some(Mutant::IgnoresRecordedSeal));
    let report = run_scenario(0, Settings { signer_count: 2, ..create_settings() }, scenario);
    ACTIVE_MUTANT.set(None);
    assert_eq!(report.violation.map(|it| it.property), Some(Property::Stability));
}

/// Returns 1 s before the records accept writes again.
fn seal_without_record_writes(world: &mut World) -> Outcome {
    refuse_record_writes(world, 15_000);
    world.run_for(14_000)?;
    assert_eq!((count_suspect_seals(world), world.has_recorded_seal()), (1, false));
    Ok(())
}

#[test]
fn shows_limit_of_a_seal_that_the_records_refused() {
    let reply = run_to_result(|world| {
        diverge_after_backup(world)?;
        seal_without_record_writes(world)?;
        replace_all_disks(world, UNSEALED_BACKUP)?;
        restore_on_intact_stores(world)
    });
    reply.expect("no disk, node or store has the seal");
}

/// The suspect marks are lost like any other entry, and the next generation reuses nothing.
#[test]
fn shows_limit_of_a_seal_whose_records_were_lost() {
    let suspect_names = run_to_result(|world| {
        diverge_after_backup(world)?;
        wait_for_seal(world)?;
        assert!(world.run_until(5000, World::has_recorded_seal)?);
        assert_eq!(count_suspect_seals(world), 1);
        world.inject_fault(Fault::EraseDisks(world.list_stores()));
        replace_all_disks(world, UNSEALED_BACKUP)?;
        let suspect_names = recover_and_list_suspects(world)?;
        keep_signing(world, 2000).map(|()| suspect_names)
    });
    assert_eq!(suspect_names, [""; 0]);
}

#[test]
fn seals_while_the_records_refuse_writes_and_records_the_seal_afterwards() {
    run_to_result(|world| {
        restore_after_seal(world, |world| {
            seal_without_record_writes(world)?;
            world.run_for(10_000)
        })
    });
}

#[test]
fn second_restore_freezes_the_keys_of_a_seal_that_the_first_one_logged() {
    let statuses = run_to_result(|world| {
        diverge_after_backup(world)?;
        kill(world, list_replicas(world), 1000);
        world.run_for(1100)?;
        wait_for_seal(world)?;
        start_generation(world)?;
        replace_all_disks(world, UNSEALED_BACKUP)?;
        restore_on_intact_stores(world)?.expect("the stores of generation 1 are intact");
        world.run_for(UNSEAL_NOTICE_MS)?;
        list_key_statuses(world)
    });
    assert_eq!(list_suspect_names(&statuses)[..2], [MAIN_KEY, IDLE_KEY]);
}

#[test]
fn trusts_the_stores_with_a_backup_from_after_the_recovery_from_a_seal() {
    let statuses = run_to_result(|world| {
        diverge_after_backup(world)?;
        wait_for_seal(world)?;
        start_generation(world)?;
        create_key(world, "later", "h10w2/h5w2")?;
        sign(world, "later")?;
        take_backup(world)?;
        replace_all_disks(world, UNSEALED_BACKUP + 1)?;
        restore_on_intact_stores(world)?.expect("the backup has the generation");
        world.run_for(UNSEAL_NOTICE_MS)?;
        sign(world, "later")?;
        list_key_statuses(world)
    });
    assert_eq!(list_suspect_names(&statuses)[..2], [MAIN_KEY, IDLE_KEY]);
}

/// Returns the keys after the sealed stores have returned to a generation that started without them.
fn return_sealed_stores(world: &mut World, prepare_return: Scenario) -> Outcome<Vec<KeyStatus>> {
    diverge_after_backup(world)?;
    wait_for_seal(world)?;
    isolate(world, (0..3).map(NodeId::Store).collect(), 120_000);
    world.configure_stores(2);
    replace_all_disks(world, UNSEALED_BACKUP)?;
    assert_eq!(recover_and_list_suspects(world)?, [""; 0]);
    assert!(try_sign_with_key_within(world, MAIN_KEY, 1000)?, "generation 1 does not sign");
    prepare_return(world)?;
    world.end_faults();
    crate::seals::assert_no_seal(world, 15_000)?;
    list_key_statuses(world)
}

#[test]
fn suspects_the_keys_once_the_sealed_stores_return() {
    for mutant in [Some(Mutant::IgnoresUnreadStores), None] {
        ACTIVE_MUTANT.set(mutant);
        let statuses = run_to_result(|world| {
            let statuses = return_sealed_stores(world, |_| Ok(()))?;
            replace_disks(world, 0, UNSEALED_BACKUP)?;
            assert_refused(restore_on_intact_stores(world)?, "--generation");
            Ok(statuses)
        });
        let expected = if mutant.is_none() { &[MAIN_KEY, IDLE_KEY, UNUSED_KEY][..] } else { &[] };
        assert_eq!(list_suspect_names(&statuses), expected, "{mutant:?}");
    }
}

#[test]
fn reads_the_sealed_stores_after_a_restore_and_suspects_no_later_key() {
    let statuses = run_to_result(|world| {
        let statuses = return_sealed_stores(world, |world| {
            replace_all_disks(world, UNSEALED_BACKUP)?;
            restore_on_intact_stores(world)?.expect("the stores of generation 1 are intact");
            world.run_for(UNSEAL_NOTICE_MS)?;
            create_key(world, "later", "h10w2/h5w2")?;
            restart_replicas(world, 1)
        })?;
        sign(world, "later").map(|()| statuses)
    });
    assert_eq!(list_suspect_names(&statuses), [MAIN_KEY, IDLE_KEY, UNUSED_KEY]);
}

/// The returning stores stop neither the new generation, nor refuse a leaf to a key that it has created.
#[test]
fn keeps_signing_with_a_later_key_while_the_sealed_stores_return() {
    let statuses = run_to_result(|world| {
        return_sealed_stores(world, |world| {
            create_key(world, "later", "h10w2/h5w2")?;
            sign(world, "later")?;
            world.end_faults();
            let end_ms = world.now_ms + 15_000;
            while world.now_ms < end_ms {
                sign(world, "later")?;
                world.run_for(50)?;
            }
            assert!(get_key_status(world, MAIN_KEY)?.reuse_suspected, "no store has returned");
            Ok(())
        })
    });
    assert_eq!(list_suspect_names(&statuses), [MAIN_KEY, IDLE_KEY, UNUSED_KEY]);
}

/// No node has sealed the ledger, but the backup ends in the gap of the old stores' first election.
#[test]
fn suspects_the_keys_once_stores_return_that_have_jumped_over_the_data() {
    let statuses = run_to_result(|world| {
        roll_back(world, false, 600_000)?;
        recover_nothing_lost(world)?;
        keep_signing(world, 2000)?;
        isolate(world, (0..3).map(NodeId::Store).collect(), 120_000);
        world.configure_stores(2);
        replace_all_disks(world, LOST_BACKUP)?;
        assert_eq!(recover_and_list_suspects(world)?, [""; 0]);
        world.end_faults();
        crate::seals::assert_no_seal(world, 15_000)?;
        list_key_statuses(world)
    });
    assert_eq!(list_suspect_names(&statuses), [MAIN_KEY, IDLE_KEY, UNUSED_KEY]);
}

fn count_suspect_seals(world: &World) -> u64 {
    world.get_counters().get("seals_with_suspect_keys").copied().unwrap_or(0)
}

/// The lost history starts a generation before the rollback. Restores its backup after the seal.
fn restore_lost_generation(world: &mut World) -> Outcome<KeyStatus> {
    world.inject_fault(Fault::TakeSnapshot);
    world.run_for(LOST_HISTORY_MS)?;
    take_backup(world)?;
    kill(world, vec![WITNESS], 90_000);
    let return_ms = world.now_ms + 90_000;
    let restore_in_new_generation = |world: &mut World, backup| {
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup });
        wait_for_seal(world)?;
        start_generation(world).map(drop)
    };
    world.run_for(8000)?;
    restore_in_new_generation(world, 1)?;
    take_backup(world)?;
    drop_frames_in_flight(world)?;
    let nodes = [list_replicas(world), world.list_stores(), vec![NodeId::Signer(0)]].concat();
    world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
    wait_for_seal(world)?;
    recover_nothing_lost(world)?;
    sign(world, MAIN_KEY)?;
    world.run_for(return_ms + 5000 - world.now_ms)?;
    assert_eq!(count_suspect_seals(world), 1);
    world.inject_fault(Fault::EraseDisks(world.list_nodes()));
    restore_in_new_generation(world, LOST_BACKUP)?;
    get_key_status(world, MAIN_KEY)
}

#[test]
fn freezes_the_keys_of_a_seal_although_the_backup_has_a_later_generation() {
    assert!(run_to_result(restore_lost_generation).reuse_suspected);
}

#[test]
fn next_leader_logs_a_seal_that_only_the_records_hold() {
    let seal_counts = run_to_result(|world| {
        diverge_after_backup(world)?;
        assert!(world.run_until(10_000, World::has_recorded_seal)?);
        world.inject_fault(Fault::EraseDisks(vec![WITNESS]));
        kill(world, list_replicas(world), 100);
        let earlier_count = count_suspect_seals(world);
        world.run_for(10_000)?;
        Ok([earlier_count, count_suspect_seals(world)])
    });
    assert_eq!(seal_counts, [0, 1]);
}

/// The mark that `WITNESS` shows afterwards is of the earlier generation.
#[test]
fn generation_just_after_the_lost_history_needs_no_seal() {
    run_to_result(|world| {
        roll_back(world, false, 25_000)?;
        recover_nothing_lost(world)?;
        take_backup(world)?;
        let (slots, backup) = (world.list_slots(), LOST_BACKUP + 1);
        world.inject_fault(Fault::RestoreBackup { slots, backup });
        world.run_for(8000)?;
        start_generation(world)?;
        keep_signing(world, 20_000)
    });
}

#[test]
fn seals_after_a_restore_whose_heads_were_below_the_lost_mark() {
    assert!(is_sealed_after_restore(|_| Ok(())));
}

/// The other two heads hold every commit of these stores.
#[test]
fn seals_after_a_restore_beside_an_emptied_store() {
    assert!(is_sealed_after_restore(|world| {
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(2)]));
        Ok(())
    }));
}

fn restore_with_intact_stores(
    world: &mut World,
    backup: usize,
) -> Outcome<Result<RecoveryPlan, OperatorError>> {
    drop_frames_in_flight(world)?;
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup });
    wait_for_seal(world)?;
    world.recover_restored(RestoreRequest { stores: StoresAssertion::Intact, ..Default::default() })
}

/// The stores' history has passed the lost one's positions and ceilings, but the data or `WITNESS` has a
/// mark in the gap of its first election.
#[test]
fn refuses_a_restore_with_a_mark_that_the_stores_have_jumped_over() {
    for (backup, has_election, absence_ms) in [
        (LOST_BACKUP, false, 600_000),
        (LOST_BACKUP, true, 600_000),
        (SHARED_BACKUP, false, 15_000),
    ] {
        run_to_result(|world| {
            let snapshot_ms = roll_back(world, has_election, absence_ms)?;
            recover_nothing_lost(world)?;
            keep_signing(world, 2000)?;
            kill(world, list_replicas(world), 8000);
            world.run_for(snapshot_ms + LOST_HISTORY_MS + 14_000 - world.now_ms)?;
            world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup });
            world.run_for(2000)?;
            assert_refused(restore_with_intact_stores(world, backup)?, "were rolled back");
            assert_eq!(recover_and_list_suspects(world)?, [MAIN_KEY, IDLE_KEY, UNUSED_KEY]);
            Ok(())
        });
    }
}

/// Returns whether `WITNESS` seals the ledger after `prepare_stores` and a restore that trusts them.
fn is_sealed_after_restore(prepare_stores: Scenario) -> bool {
    run_to_result(|world| {
        let snapshot_ms = roll_back(world, false, 40_000)?;
        prepare_stores(world)?;
        world.run_for(1000)?;
        restore_with_intact_stores(world, SHARED_BACKUP)?.expect("nothing shows the rollback");
        world.run_for(snapshot_ms + LOST_HISTORY_MS + 45_000 - world.now_ms)?;
        Ok(world.find_seal().is_some())
    })
}

/// An election or a restore has jumped over the lost mark, and has noted that in the records.
#[test]
fn seals_for_a_mark_that_a_restore_or_an_election_has_jumped_over() {
    let scenarios: [Scenario; 6] = [
        recover_nothing_lost,
        restore_shared_backup,
        |world| restore_shared_backup(world).and_then(|()| restore_shared_backup(world)),
        |world| {
            recover_nothing_lost(world)?;
            run_without_record_writes(world, |_| Ok(())).map(|()| delete_heads(world))
        },
        |world| {
            recover_nothing_lost(world)?;
            world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(2)]));
            Ok(())
        },
        |world| {
            recover_nothing_lost(world)?;
            move_stores(world, 1)
        },
    ];
    let results = scenarios.map(is_sealed_after_restore);
    assert_eq!(results, [true; 6]);
    ACTIVE_MUTANT.set(Some(Mutant::IgnoresCommitGaps));
    let is_sealed = is_sealed_after_restore(restore_shared_backup);
    ACTIVE_MUTANT.set(None);
    assert!(!is_sealed, "the second restore covers the mark without its gap");
}

/// The gap with the lost mark is the earliest of 66.
#[test]
fn seals_for_a_mark_that_was_jumped_over_before_many_restarts() {
    run_to_result(|world| {
        let snapshot_ms = roll_back(world, false, 240_000)?;
        let return_ms = snapshot_ms + LOST_HISTORY_MS + 240_000;
        recover_nothing_lost(world)?;
        restart_replicas(world, 64)?;
        restore_shared_backup(world)?;
        assert!(world.now_ms < return_ms, "the witness returned before the restore");
        world.run_for(return_ms + 5000 - world.now_ms)?;
        assert!(world.find_seal().is_some(), "the restore covers the lost mark");
        Ok(())
    });
}

/// The second restore has dropped the only entries that show a signature of `MAIN_KEY` after the rollback.
#[test]
fn suspects_a_key_that_only_dropped_histories_have_used() {
    let suspect_names = run_to_result(|world| {
        let snapshot_ms = roll_back(world, false, 40_000)?;
        recover_nothing_lost(world)?;
        sign(world, MAIN_KEY)?;
        restore_shared_backup(world)?;
        world.run_for(snapshot_ms + LOST_HISTORY_MS + 45_000 - world.now_ms)?;
        wait_for_seal(world)?;
        recover_and_list_suspects(world)
    });
    assert_eq!(suspect_names, [MAIN_KEY, IDLE_KEY, UNUSED_KEY]);
}

/// The election that jumped over the lost mark has reached no record, and no disk has it any more. The
/// restore then has the same inputs as after a history that passed that mark.
#[test]
fn shows_limit_of_a_restore_that_covers_the_mark_of_an_unnoticed_rollback() {
    let scenarios: [Scenario; 3] = [
        |world| {
            run_without_record_writes(world, recover_nothing_lost).map(|()| delete_heads(world))
        },
        |world| run_without_record_writes(world, recover_nothing_lost),
        |world| {
            run_without_record_writes(world, recover_nothing_lost)?;
            restore_shared_backup(world)
        },
    ];
    for (index, prepare_stores) in scenarios.into_iter().enumerate() {
        assert!(!is_sealed_after_restore(prepare_stores), "scenario {index}");
    }
}

fn restore_shared_backup(world: &mut World) -> Outcome {
    restore_with_intact_stores(world, SHARED_BACKUP)?.expect("nothing shows a rollback");
    Ok(())
}

/// Runs `scenario` while no leader can write a record, and then puts `SHARED_BACKUP` on every replica.
fn run_without_record_writes(
    world: &mut World,
    scenario: impl FnOnce(&mut World) -> Outcome,
) -> Outcome {
    refuse_record_writes(world, 600_000);
    scenario(world)?;
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: SHARED_BACKUP });
    drop_frames_in_flight(world)?;
    refuse_record_writes(world, 500);
    world.run_for(1000)
}

#[test]
fn freezes_keys_when_only_a_replica_proves_the_lost_history() {
    let statuses = run_to_result(|world| {
        create_key(world, UNUSED_KEY, "h10w2/h5w2")?;
        create_key(world, IDLE_KEY, "h10w2/h5w2")?;
        let (snapshot_ms, mut others) = (world.now_ms, rank_replicas(world));
        let witness = others.pop().unwrap();
        world.inject_fault(Fault::TakeSnapshot);
        world.run_for(10_000)?;
        kill(world, vec![witness], 12_000);
        drop_frames_in_flight(world)?;
        let signers = vec![NodeId::Signer(0), NodeId::Signer(1)];
        let nodes = [others.clone(), world.list_stores(), signers].concat();
        world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
        wait_for_seal(world)?;
        recover_nothing_lost(world)?;
        sign(world, MAIN_KEY)?;
        // It hears the signers first, whose marks have a higher term than its own.
        let duration_ms = snapshot_ms + 25_000 - world.now_ms;
        cut_links(world, vec![witness], others, Cut::Drop, duration_ms);
        world.run_for(duration_ms)?;
        wait_for_seal(world)?;
        start_generation(world)?;
        list_key_statuses(world)
    });
    assert_eq!(list_suspect_names(&statuses)[..1], [MAIN_KEY]);
}

/// Continues one snapshot twice, and `WITNESS` sees only the first history. The second one is longer,
/// and a restore keeps it only if `keeps_second`. Returns whether `WITNESS` then seals the ledger.
fn is_sealed_after_two_histories(
    [start_first, start_second]: [Scenario; 2],
    keeps_second: bool,
) -> bool {
    run_to_result(|world| {
        world.inject_fault(Fault::TakeSnapshot);
        kill(world, vec![WITNESS], 500);
        start_first(world)?;
        append_entries(world, 20)?;
        kill(world, vec![WITNESS], 30_000);
        start_second(world)?;
        append_entries(world, 40)?;
        if keeps_second {
            take_backup(world)?;
            append_entries(world, 5)?;
        }
        restore_with_intact_stores(world, keeps_second.into())?
            .expect("nothing shows the rollback");
        world.run_for(25_000)?;
        Ok(world.find_seal().is_some())
    })
}

/// A signature would end the run at the first reused leaf.
fn append_entries(world: &mut World, entry_count: usize) -> Outcome {
    (0..entry_count).try_for_each(|_| {
        get_key_status(world, MAIN_KEY)?;
        world.run_for(100)
    })
}

fn restore_disks(world: &mut World) -> Outcome {
    drop_frames_in_flight(world)?;
    let nodes = [list_replicas(world), world.list_stores(), vec![NodeId::Signer(0)]].concat();
    world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
    wait_for_seal(world)?;
    recover_nothing_lost(world)
}

fn revert_memory(world: &mut World, lag_duration_ms: u64) -> Outcome {
    drop_frames_in_flight(world)?;
    let nodes = [list_replicas(world), world.list_stores(), vec![NodeId::Signer(0)]].concat();
    world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms });
    Ok(())
}

/// The reports in the snapshot are no witnesses after the gap, so the operator must confirm (S7).
fn revert_memory_with_clock_gap(world: &mut World) -> Outcome {
    revert_memory(world, 0)?;
    wait_for_seal(world)?;
    recover_nothing_lost(world)
}

/// The second history begins with a later term than the first one has had.
#[test]
fn seals_for_a_mark_in_a_term_that_the_stores_have_skipped() {
    // The first revert follows the snapshot too soon for a clock gap.
    let scenarios: [[Scenario; 2]; 2] =
        [[restore_disks; 2], [|world| revert_memory(world, 0), revert_memory_with_clock_gap]];
    let results = scenarios.map(|it| is_sealed_after_two_histories(it, false));
    assert_eq!(results, [true; 2]);
}

/// Both histories stay in the snapshot's term, so the second one has an entry at the lost mark's position.
#[test]
fn shows_limit_of_a_lost_mark_whose_position_the_stores_passed() {
    assert!(!is_sealed_after_two_histories([|world| revert_memory(world, 60_000); 2], false));
}

#[test]
fn seals_for_a_mark_at_whose_position_the_restored_data_has_another_entry() {
    assert!(is_sealed_after_two_histories([|world| revert_memory(world, 60_000); 2], true));
}

/// `WITNESS` has a mark after `SHARED_BACKUP`, and is down for `absence_ms`, during `scenario` and a
/// restore of that backup. No store goes back. Returns the seal after its return.
fn find_seal_after_absence(
    absence_ms: u64,
    scenario: impl FnOnce(&mut World) -> Outcome,
) -> Option<String> {
    run_to_result(|world| {
        take_backup(world)?;
        kill(world, vec![WITNESS], 100);
        keep_signing(world, 2000)?;
        let return_ms = world.now_ms + absence_ms;
        kill(world, vec![WITNESS], absence_ms);
        scenario(world)?;
        restore_with_intact_stores(world, SHARED_BACKUP)?.expect("no store went back");
        assert!(world.now_ms < return_ms, "absence_ms {absence_ms} ended before the restore");
        world.run_for(return_ms + 5000 - world.now_ms)?;
        Ok(world.find_seal().map(str::to_owned))
    })
}

fn restart_replicas(world: &mut World, restart_count: usize) -> Outcome {
    (0..restart_count).try_for_each(|_| {
        kill(world, list_replicas(world), 100);
        world.run_for(3000)
    })
}

#[test]
fn restore_covers_a_mark_from_before_unrecorded_restarts() {
    for restart_count in [1, 4] {
        let seal = find_seal_after_absence(60_000, |world| {
            run_without_record_writes(world, |world| restart_replicas(world, restart_count))
        });
        assert_eq!(seal, None, "restart_count {restart_count}");
    }
}

#[test]
fn second_restore_covers_a_mark_from_before_an_unrecorded_restart() {
    let seal = find_seal_after_absence(60_000, |world| {
        run_without_record_writes(world, |world| restart_replicas(world, 1))?;
        world.delete_object(NodeId::Store(2), ObjectName::Head(2));
        restore_with_intact_stores(world, SHARED_BACKUP)?.expect("no store went back");
        world.run_for(5000)
    });
    assert_eq!(seal, None);
}

#[test]
fn restore_covers_a_mark_from_between_three_unrecorded_restarts() {
    let seal = find_seal_after_absence(60_000, |world| {
        world.end_faults();
        run_without_record_writes(world, |world| {
            restart_replicas(world, 1)?;
            kill(world, vec![WITNESS], 100);
            world.run_for(3000)?;
            kill(world, vec![WITNESS], 50_000);
            restart_replicas(world, 2)
        })
    });
    assert_eq!(seal, None);
}

#[test]
fn restore_covers_a_mark_from_before_64_restarts() {
    let seal = find_seal_after_absence(300_000, |world| restart_replicas(world, 70));
    assert_eq!(seal, None);
}

/// Empties every store, and starts a generation on the intact disks.
fn replace_stores(world: &mut World) -> Outcome {
    world.inject_fault(Fault::EraseDisks(world.list_stores()));
    world.run_for(8000)?;
    start_generation(world)?;
    world.run_for(3000)
}

#[test]
fn restore_covers_a_mark_from_before_one_or_two_generations() {
    for generation_count in [1, 2] {
        let seal = find_seal_after_absence(60_000, |world| {
            (0..generation_count).try_for_each(|_| replace_stores(world))?;
            restart_replicas(world, 1)
        });
        assert_eq!(seal, None, "generation_count {generation_count}");
    }
}

#[test]
fn restore_covers_a_mark_from_before_a_restore_and_a_generation() {
    let seal = find_seal_after_absence(60_000, |world| {
        restart_replicas(world, 1)?;
        restore_with_intact_stores(world, SHARED_BACKUP)?.expect("no store went back");
        world.run_for(1000)?;
        replace_stores(world)
    });
    assert_eq!(seal, None);
}

/// `WITNESS` has a mark of a restored history. Returns the seal that it causes after a second restore,
/// a generation, and `restore_count` more restores.
fn find_seal_after_restores_around_a_generation(restore_count: usize) -> Option<String> {
    find_seal_after_absence(120_000, |world| {
        world.end_faults();
        restore_with_intact_stores(world, SHARED_BACKUP)?.expect("no store went back");
        kill(world, vec![WITNESS], 100);
        world.run_for(UNSEAL_NOTICE_MS + 2000)?;
        kill(world, vec![WITNESS], 90_000);
        restore_with_intact_stores(world, SHARED_BACKUP)?.expect("no store went back");
        world.run_for(3000)?;
        replace_stores(world)?;
        for _ in 1..restore_count {
            restore_with_intact_stores(world, SHARED_BACKUP)?.expect("no store went back");
            world.run_for(3000)?;
        }
        Ok(())
    })
}

#[test]
fn restore_covers_a_restored_mark_from_before_a_restore_and_a_generation() {
    assert_eq!(find_seal_after_restores_around_a_generation(1), None);
}

#[test]
fn second_restore_covers_a_mark_from_before_a_restore_and_a_generation() {
    assert_eq!(find_seal_after_restores_around_a_generation(2), None);
}

#[test]
fn second_restore_covers_a_mark_from_before_a_generation() {
    let seal = find_seal_after_absence(60_000, |world| {
        replace_stores(world)?;
        restore_with_intact_stores(world, SHARED_BACKUP)?.expect("no store went back");
        world.run_for(5000)
    });
    assert_eq!(seal, None);
}
