//! Disks and stores go back together, the operator denies it, and a signer then shows the lost history.
//!
//! The simulator exempts a run after such a denial, so each test checks its result outside the run.

use leafsign_ledger::reservations::ObjectName;
use leafsign_protocol::admin::KeyStatus;
use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};
use leafsign_protocol::operator::{OperatorError, RecoveryPlan, RestoreRequest, StoresAssertion};
use leafsign_testkit::simulator::{
    Cut, Fault, MAIN_KEY, NodeId, Settings, StoreDegradation, World, run_scenario,
};

use crate::script::*;

const LOST_HISTORY_MS: u64 = 20_000;
/// The age of the epoch at the snapshot.
const SHARED_HISTORY_MS: u64 = 30_000;
const UNUSED_KEY: &str = "unused";
/// It signs only long before the snapshot.
const IDLE_KEY: &str = "idle";
const BURST: u64 = 1024;
const MAX_RATE: u64 = 40;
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

fn create_time_skip_request(world: &World) -> RestoreRequest {
    RestoreRequest { stores: StoresAssertion::Lost, ..world.create_restore_request() }
}

/// Returns the plan, and by how much the skipped time exceeds the time since `snapshot_ms`.
fn skip_by_time(
    world: &mut World,
    request: RestoreRequest,
    snapshot_ms: u64,
) -> Outcome<(RecoveryPlan, i64)> {
    let plan = world.recover_restored(request)?.expect("the skip by time is allowed");
    let loss = plan.losses.iter().find(|loss| loss.name == UNUSED_KEY).unwrap();
    let skipped_ms = (loss.skipped - BURST) * 1000 / MAX_RATE;
    let excess_ms = skipped_ms as i64 - (world.now_ms - snapshot_ms) as i64;
    world.run_for(UNSEAL_NOTICE_MS).map(|()| (plan, excess_ms))
}

fn list_key_statuses(world: &mut World) -> Outcome<Vec<KeyStatus>> {
    [MAIN_KEY, IDLE_KEY, UNUSED_KEY].iter().map(|name| get_key_status(world, name)).collect()
}

fn list_suspect_names(statuses: &[KeyStatus]) -> Vec<&str> {
    statuses.iter().filter(|key| key.reuse_suspected).map(|key| key.name.as_str()).collect()
}

#[track_caller]
fn assert_starts_at_snapshot(excess_ms: i64) {
    assert!((0..12_000).contains(&excess_ms), "the skip starts {excess_ms} ms before the snapshot");
}

/// Follows the runbook after `wait_for_witness`.
fn assert_runbook_covers_lost_history(wait_for_witness: Scenario) {
    let (excess_ms, statuses) = run_to_result(|world| {
        let snapshot_ms = diverge(world, false)?;
        wait_for_witness(world)?;
        wait_for_seal(world)?;
        let (_, excess_ms) = skip_by_time(world, create_time_skip_request(world), snapshot_ms)?;
        Ok((excess_ms, list_key_statuses(world)?))
    });
    assert_eq!(list_suspect_names(&statuses), [MAIN_KEY]);
    assert_starts_at_snapshot(excess_ms);
}

#[test]
fn skips_from_the_snapshot_after_a_seal() {
    assert_runbook_covers_lost_history(|_| Ok(()));
}

#[test]
fn keeps_the_suspect_mark_through_a_restart_of_the_sealed_replicas() {
    assert_runbook_covers_lost_history(|world| {
        wait_for_seal(world)?;
        world.run_for(500)?;
        kill(world, list_replicas(world), 100);
        world.run_for(200)
    });
}

#[test]
fn skips_from_the_snapshot_and_freezes_keys_without_a_leader_to_log_the_seal() {
    assert_runbook_covers_lost_history(|world| {
        kill(world, list_replicas(world), 1000);
        world.run_for(1100)
    });
}

#[test]
fn refill_after_a_suspect_seal_advises_the_skip_by_time() {
    let reply = run_to_result(|world| {
        diverge(world, true)?;
        wait_for_seal(world)?;
        world.run_for(8000)?;
        let request = leafsign_protocol::operator::OperatorRequest::RefillStores {
            are_stores_lost: true,
            old_stores: Default::default(),
        };
        Ok(world.call_coordinator(request)?.1)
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
fn assert_stores_keep_the_seal(detect_rollback: Scenario) {
    let (excess_ms, statuses) = run_to_result(|world| {
        let snapshot_ms = diverge_after_backup(world)?;
        detect_rollback(world)?;
        replace_all_disks(world, UNSEALED_BACKUP)?;
        let request = RestoreRequest { stores: StoresAssertion::Intact, ..Default::default() };
        assert_refused(world.recover_restored(request)?, "--stores-lost");
        let (_, excess_ms) = skip_by_time(world, create_time_skip_request(world), snapshot_ms)?;
        Ok((excess_ms, list_key_statuses(world)?))
    });
    assert_eq!(list_suspect_names(&statuses), [MAIN_KEY, IDLE_KEY]);
    assert!(excess_ms >= 0, "the skip starts {} ms after the snapshot", -excess_ms);
}

#[test]
fn distrusts_the_stores_after_a_seal_although_every_disk_is_gone() {
    assert_stores_keep_the_seal(|world| wait_for_seal(world).map(drop));
}

/// Returns 1 s before the records accept writes again.
fn seal_without_record_writes(world: &mut World) -> Outcome {
    let until_ms = world.now_ms + 15_000;
    let degradation =
        StoreDegradation { refuses_record_writes: true, until_ms, ..Default::default() };
    world.inject_fault(Fault::DegradeStores { store_indexes: vec![0, 1, 2], degradation });
    world.run_for(14_000)?;
    let counts =
        ["seals_with_suspect_keys", "recorded_seals"].map(|it| world.get_counters().get(it));
    assert_eq!(counts, [Some(&1), None]);
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: no store has the seal")]
fn known_issue_keeps_a_seal_that_the_records_refused() {
    let reply = run_to_result(|world| {
        diverge_after_backup(world)?;
        seal_without_record_writes(world)?;
        replace_all_disks(world, UNSEALED_BACKUP)?;
        world.recover_restored(world.create_restore_request())
    });
    assert!(reply.is_err(), "known issue: no store has the seal");
}

#[test]
#[should_panic(expected = "known issue: the seal is lost with the records")]
fn known_issue_freezes_the_keys_of_a_seal_whose_records_were_lost() {
    let status = run_to_result(|world| {
        let snapshot_ms = diverge_after_backup(world)?;
        wait_for_seal(world)?;
        assert!(
            world.run_until(5000, |world| world.get_counters().contains_key("recorded_seals"))?
        );
        assert_eq!(count_suspect_seals(world), 1);
        world.inject_fault(Fault::EraseDisks(world.list_stores()));
        replace_all_disks(world, UNSEALED_BACKUP)?;
        skip_by_time(world, create_time_skip_request(world), snapshot_ms)?;
        get_key_status(world, MAIN_KEY)
    });
    assert!(status.reuse_suspected, "known issue: the seal is lost with the records");
}

#[test]
fn seals_while_the_records_refuse_writes_and_records_the_seal_afterwards() {
    assert_stores_keep_the_seal(|world| {
        seal_without_record_writes(world)?;
        world.run_for(10_000)
    });
}

#[test]
fn second_restore_freezes_the_keys_of_a_seal_that_the_first_one_logged() {
    assert_stores_keep_the_seal(|world| {
        kill(world, list_replicas(world), 1000);
        world.run_for(1100)?;
        wait_for_seal(world)?;
        world.recover_restored(create_time_skip_request(world))?.expect("the skip is allowed");
        world.run_for(UNSEAL_NOTICE_MS)
    });
}

#[test]
fn trusts_the_stores_with_a_backup_from_after_the_recovery_from_a_seal() {
    let statuses = run_to_result(|world| {
        let snapshot_ms = diverge_after_backup(world)?;
        wait_for_seal(world)?;
        skip_by_time(world, create_time_skip_request(world), snapshot_ms)?;
        sign(world, UNUSED_KEY)?;
        take_backup(world)?;
        replace_all_disks(world, UNSEALED_BACKUP + 1)?;
        let request = RestoreRequest { stores: StoresAssertion::Intact, ..Default::default() };
        world.recover_restored(request)?.expect("the backup has the skip by time");
        world.run_for(UNSEAL_NOTICE_MS)?;
        sign(world, UNUSED_KEY)?;
        list_key_statuses(world)
    });
    assert_eq!(list_suspect_names(&statuses), [MAIN_KEY, IDLE_KEY]);
}

/// Restores `UNSEALED_BACKUP` on new stores while the sealed ones are unreachable.
/// Returns the time of the snapshot.
fn restore_during_outage_of_sealed_stores(world: &mut World) -> Outcome<u64> {
    let snapshot_ms = diverge_after_backup(world)?;
    wait_for_seal(world)?;
    isolate(world, (0..3).map(NodeId::Store).collect(), 120_000);
    world.configure_stores(2);
    replace_all_disks(world, UNSEALED_BACKUP)?;
    skip_by_time(world, create_time_skip_request(world), snapshot_ms).map(|_| snapshot_ms)
}

#[test]
#[should_panic(expected = "known issue: no reachable store has the seal")]
fn known_issue_freezes_the_keys_of_a_seal_in_unreachable_stores() {
    let status = run_to_result(|world| {
        restore_during_outage_of_sealed_stores(world)?;
        get_key_status(world, MAIN_KEY)
    });
    assert!(status.reuse_suspected, "known issue: no reachable store has the seal");
}

fn count_suspect_seals(world: &World) -> u64 {
    world.get_counters().get("seals_with_suspect_keys").copied().unwrap_or(0)
}

#[test]
fn seals_when_an_old_store_returns_with_a_seal() {
    let (seal_count, excess_ms, statuses, is_retired) = run_to_result(|world| {
        let snapshot_ms = restore_during_outage_of_sealed_stores(world)?;
        world.end_faults();
        world.run_for(15_000)?;
        // The leader has copied the seal, so the next restore does not need the old stores.
        isolate(world, (0..3).map(NodeId::Store).collect(), 120_000);
        let (_, excess_ms) = skip_by_time(world, create_time_skip_request(world), snapshot_ms)?;
        world.end_faults();
        world.run_for(15_000)?;
        sign(world, UNUSED_KEY)?;
        let statuses = list_key_statuses(world)?;
        Ok((count_suspect_seals(world), excess_ms, statuses, world.is_record_retired(0)))
    });
    assert_eq!((seal_count, is_retired), (2, true));
    assert_eq!(list_suspect_names(&statuses)[..2], [MAIN_KEY, IDLE_KEY]);
    assert!(excess_ms >= 0, "the skip starts {} ms after the snapshot", -excess_ms);
}

/// The lost history skips by time before the rollback. Restores its backup after the seal.
fn restore_earlier_time_skip(world: &mut World) -> Outcome<KeyStatus> {
    world.inject_fault(Fault::TakeSnapshot);
    world.run_for(LOST_HISTORY_MS)?;
    take_backup(world)?;
    kill(world, vec![WITNESS], 90_000);
    let return_ms = world.now_ms + 90_000;
    let restore_with_time_skip = |world: &mut World, backup| {
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup });
        wait_for_seal(world)?;
        world.recover_restored(create_time_skip_request(world))?.expect("the skip is allowed");
        world.run_for(UNSEAL_NOTICE_MS)
    };
    world.run_for(8000)?;
    restore_with_time_skip(world, 1)?;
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
    restore_with_time_skip(world, LOST_BACKUP)?;
    get_key_status(world, MAIN_KEY)
}

#[test]
fn freezes_the_keys_of_a_seal_although_the_backup_has_an_earlier_time_skip() {
    assert!(run_to_result(restore_earlier_time_skip).reuse_suspected);
}

#[test]
fn next_leader_logs_a_seal_that_only_the_records_hold() {
    let seal_counts = run_to_result(|world| {
        let get_count = |world: &World, name| world.get_counters().get(name).copied().unwrap_or(0);
        diverge_after_backup(world)?;
        assert!(world.run_until(10_000, |world| get_count(world, "recorded_seals") > 0)?);
        world.inject_fault(Fault::EraseDisks(vec![WITNESS]));
        kill(world, list_replicas(world), 100);
        let earlier_count = get_count(world, "seals_with_suspect_keys");
        world.run_for(10_000)?;
        Ok([earlier_count, get_count(world, "seals_with_suspect_keys")])
    });
    assert_eq!(seal_counts, [0, 1]);
}

/// The clocks cannot show that the mark precedes the last kept entry, but its position does.
#[test]
fn seals_after_a_skip_by_time_that_started_just_after_the_lost_history() {
    let was_sealed = run_to_result(|world| {
        roll_back(world, false, 25_000)?;
        recover_nothing_lost(world)?;
        take_backup(world)?;
        let (slots, backup) = (world.list_slots(), LOST_BACKUP + 1);
        world.inject_fault(Fault::RestoreBackup { slots, backup });
        world.run_for(8000)?;
        world.recover_restored(create_time_skip_request(world))?.expect("no node shows the branch");
        world.run_for(20_000)?;
        if world.find_seal().is_none() {
            return Ok(false);
        }
        world.recover_restored(create_time_skip_request(world))?.expect("the skip is allowed");
        world.run_for(5000)?;
        sign(world, UNUSED_KEY).map(|()| true)
    });
    assert!(was_sealed, "the restore covers the mark of an earlier branch");
}

#[test]
fn seals_and_skips_from_the_snapshot_after_two_restores_that_trusted_the_stores() {
    let excess_ms = run_to_result(|world| {
        let snapshot_ms = roll_back(world, false, 30_000)?;
        let request = RestoreRequest { stores: StoresAssertion::Intact, ..Default::default() };
        world.recover_restored(request.clone())?.expect("nothing shows the rollback");
        world.run_for(1000)?;
        kill(world, [list_replicas(world), vec![NodeId::Signer(0)]].concat(), 100);
        wait_for_seal(world)?;
        world.recover_restored(request)?.expect("nothing shows the rollback");
        world.run_for(snapshot_ms + LOST_HISTORY_MS + 30_000 - world.now_ms)?;
        wait_for_seal(world)?;
        Ok(skip_by_time(world, create_time_skip_request(world), snapshot_ms)?.1)
    });
    assert_starts_at_snapshot(excess_ms);
}

/// A mark of a ballot that this history never had may be a clone's, which branched off at any time.
#[test]
fn suspects_the_whole_epoch_if_the_log_does_not_locate_the_branch() {
    let (excess_ms, statuses) = run_to_result(|world| {
        let snapshot_ms = diverge(world, true)?;
        wait_for_seal(world)?;
        let (_, excess_ms) = skip_by_time(world, create_time_skip_request(world), snapshot_ms)?;
        Ok((excess_ms, list_key_statuses(world)?))
    });
    assert_eq!(list_suspect_names(&statuses), [MAIN_KEY, IDLE_KEY]);
    assert!(excess_ms >= SHARED_HISTORY_MS as i64, "{excess_ms}");
}

#[test]
fn skips_from_the_asserted_time_if_the_log_does_not_locate_the_branch() {
    let (plan, excess_ms) = run_to_result(|world| {
        let snapshot_ms = diverge(world, true)?;
        wait_for_seal(world)?;
        let wall_time_ms = world.list_statuses().next().unwrap().wall_time_ms;
        let mut request = create_time_skip_request(world);
        request.diverged_at_ms.0 = Some(wall_time_ms - (world.now_ms - snapshot_ms));
        skip_by_time(world, request, snapshot_ms)
    });
    assert_eq!(plan.assumed_branch_time_ms.0, None);
    assert_starts_at_snapshot(excess_ms);
}

#[test]
fn refuses_an_asserted_time_after_the_histories_had_parted() {
    run_to_result(|world| {
        diverge(world, true)?;
        wait_for_seal(world)?;
        let wall_time_ms = world.list_statuses().next().unwrap().wall_time_ms;
        // The second time is within this log, but after the other history's last answer.
        for time_ms in [wall_time_ms + 3_600_000, wall_time_ms - 3000] {
            let mut request = create_time_skip_request(world);
            request.diverged_at_ms.0 = Some(time_ms);
            assert_refused(world.recover_restored(request)?, "had already parted");
        }
        Ok(())
    });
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

/// Asserts that a restore of `backup` after the rollback does not trust the stores, and suspects every key.
fn assert_records_prove_divergence(backup: usize, has_election: bool, witness_absence_ms: u64) {
    let (reply, statuses) = run_to_result(|world| {
        let snapshot_ms = roll_back(world, has_election, witness_absence_ms)?;
        recover_nothing_lost(world)?;
        keep_signing(world, 2000)?;
        kill(world, list_replicas(world), 8000);
        world.run_for(snapshot_ms + LOST_HISTORY_MS + 14_000 - world.now_ms)?;
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup });
        world.run_for(2000)?;
        let reply = restore_with_intact_stores(world, backup)?;
        if reply.is_err() {
            skip_by_time(world, create_time_skip_request(world), snapshot_ms)?;
        }
        Ok((reply, list_key_statuses(world)?))
    });
    assert_refused(reply, "--stores-lost");
    assert_eq!(list_suspect_names(&statuses), [MAIN_KEY, IDLE_KEY, UNUSED_KEY]);
}

#[test]
fn distrusts_stores_whose_history_skipped_the_kept_entries() {
    assert_records_prove_divergence(LOST_BACKUP, false, 600_000);
}

/// With the mutant, as with old clocks, the kept entries have the higher term, so only the hash in the
/// lineage shows the other history.
#[test]
fn suspects_keys_if_the_kept_entries_lack_a_mark_of_the_stores() {
    for mutant in [Some(Mutant::RepeatsTerm), None] {
        ACTIVE_MUTANT.set(mutant);
        assert_records_prove_divergence(LOST_BACKUP, true, 600_000);
    }
}

#[test]
fn distrusts_stores_whose_history_skipped_the_mark_of_a_node() {
    assert_records_prove_divergence(SHARED_BACKUP, false, 15_000);
}

/// Asserts that `WITNESS` seals the ledger after `prepare_stores` and a restore that trusts them.
fn assert_restore_does_not_cover_witness(prepare_stores: Scenario) {
    let is_sealed = is_sealed_after_restore(prepare_stores);
    assert!(is_sealed, "the restore covered a mark that the stores never passed");
}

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

fn delete_heads(world: &mut World) {
    for slot in world.list_slots() {
        world.delete_object(get_head_store(NodeId::Replica(slot)), ObjectName::Head(slot.0));
    }
}

#[test]
fn seals_after_a_restore_without_heads() {
    assert_restore_does_not_cover_witness(|world| {
        recover_nothing_lost(world)?;
        run_without_record_writes(world, |_| Ok(())).map(|()| delete_heads(world))
    });
}

#[test]
#[should_panic(expected = "known issue: neither a record nor a head shows the restart")]
fn known_issue_seals_on_a_lost_mark_after_an_unrecorded_restart_without_heads() {
    let is_sealed = is_sealed_after_restore(|world| {
        run_without_record_writes(world, recover_nothing_lost).map(|()| delete_heads(world))
    });
    assert!(is_sealed, "known issue: neither a record nor a head shows the restart");
}

#[test]
fn seals_after_two_restores_of_one_backup() {
    assert_restore_does_not_cover_witness(|world| {
        restore_with_intact_stores(world, SHARED_BACKUP)?.expect("nothing shows the rollback");
        Ok(())
    });
}

#[test]
fn seals_after_a_restore_that_discarded_the_denial() {
    assert_restore_does_not_cover_witness(recover_nothing_lost);
}

#[test]
fn seals_after_a_restore_with_an_emptied_store() {
    assert_restore_does_not_cover_witness(|world| {
        recover_nothing_lost(world)?;
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(2)]));
        Ok(())
    });
}

fn refuse_record_writes(world: &mut World, duration_ms: u64) {
    let degradation = StoreDegradation {
        refuses_record_writes: true,
        until_ms: world.now_ms + duration_ms,
        ..StoreDegradation::default()
    };
    world.inject_fault(Fault::DegradeStores { store_indexes: vec![0, 1, 2], degradation });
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
fn seals_after_a_restart_that_no_record_holds() {
    assert_restore_does_not_cover_witness(|world| {
        run_without_record_writes(world, recover_nothing_lost)
    });
}

#[test]
fn seals_after_two_restores_that_follow_an_unrecorded_restart() {
    assert_restore_does_not_cover_witness(|world| {
        run_without_record_writes(world, recover_nothing_lost)?;
        restore_with_intact_stores(world, SHARED_BACKUP)?.expect("nothing shows the rollback");
        Ok(())
    });
}

#[test]
fn seals_after_a_restore_that_followed_a_move() {
    assert_restore_does_not_cover_witness(|world| {
        recover_nothing_lost(world)?;
        world.inject_fault(Fault::MoveStores(1));
        world.run_for(10_000)
    });
}

#[test]
fn seals_after_restarts_have_evicted_the_range_of_the_rollback() {
    const ABSENCE_MS: u64 = 300_000;
    let is_sealed = run_to_result(|world| {
        let snapshot_ms = roll_back(world, false, ABSENCE_MS)?;
        recover_nothing_lost(world)?;
        for _ in 0..70 {
            kill(world, list_replicas(world), 100);
            world.run_for(3000)?;
        }
        restore_with_intact_stores(world, SHARED_BACKUP)?.expect("nothing shows the rollback");
        world.run_for(snapshot_ms + LOST_HISTORY_MS + ABSENCE_MS + 5000 - world.now_ms)?;
        Ok(world.find_seal().is_some())
    });
    assert!(is_sealed, "the restore covered a mark that the stores never passed");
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
        skip_by_time(world, create_time_skip_request(world), snapshot_ms)?;
        list_key_statuses(world)
    });
    assert_eq!(list_suspect_names(&statuses), [MAIN_KEY]);
}

/// Runs `continue_snapshot` twice, and `WITNESS` sees only the first history. The second one is longer,
/// and a restore keeps neither. Returns whether `WITNESS` then seals the ledger.
fn is_sealed_after_two_histories(continue_snapshot: Scenario) -> bool {
    run_to_result(|world| {
        world.inject_fault(Fault::TakeSnapshot);
        kill(world, vec![WITNESS], 500);
        continue_snapshot(world)?;
        append_entries(world, 20)?;
        kill(world, vec![WITNESS], 30_000);
        continue_snapshot(world)?;
        append_entries(world, 40)?;
        restore_with_intact_stores(world, 0)?.expect("nothing shows the rollback");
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

#[test]
fn seals_on_a_lost_mark_whose_position_the_stores_repeated() {
    for mutant in [Some(Mutant::RepeatsTerm), None] {
        ACTIVE_MUTANT.set(mutant);
        assert_eq!(is_sealed_after_two_histories(restore_disks), mutant.is_none(), "{mutant:?}");
    }
}

fn revert_memory(world: &mut World, lag_duration_ms: u64) -> Outcome {
    drop_frames_in_flight(world)?;
    let nodes = [list_replicas(world), world.list_stores(), vec![NodeId::Signer(0)]].concat();
    world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms });
    Ok(())
}

#[test]
fn seals_on_a_lost_mark_after_a_revert_with_a_clock_gap() {
    assert!(is_sealed_after_two_histories(|world| revert_memory(world, 0)));
}

#[test]
#[should_panic(expected = "known issue: a restore covers a lost mark of a repeated ballot")]
fn known_issue_seals_on_a_lost_mark_after_a_revert_without_a_clock_gap() {
    let is_sealed = is_sealed_after_two_histories(|world| revert_memory(world, 60_000));
    assert!(is_sealed, "known issue: a restore covers a lost mark of a repeated ballot");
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
        let seal = world.find_seal().map(str::to_owned);
        // The simulated operator does not skip by time with intact stores.
        if seal.is_some() {
            world.recover_restored(create_time_skip_request(world))?.expect("the skip is allowed");
        }
        Ok(seal)
    })
}

fn restart_replicas(world: &mut World, restart_count: usize) -> Outcome {
    (0..restart_count).try_for_each(|_| {
        kill(world, list_replicas(world), 100);
        world.run_for(3000)
    })
}

fn refill_emptied_stores(world: &mut World) -> Outcome {
    world.inject_fault(Fault::EraseDisks(world.list_stores()));
    crate::refills_during_moves::refill_stores(world)?.expect("the disks are intact");
    world.run_for(3000)
}

fn find_seal_after_refills(refill_count: usize) -> Option<String> {
    find_seal_after_absence(60_000, |world| {
        (0..refill_count).try_for_each(|_| refill_emptied_stores(world))?;
        restart_replicas(world, 1)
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

/// Without one head, the first restore records no `passed_from`.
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
#[should_panic(expected = "known issue: a head has only two jumps")]
fn known_issue_restore_covers_a_mark_from_between_three_unrecorded_restarts() {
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
    assert!(seal.is_none(), "known issue: a head has only two jumps");
}

#[test]
#[should_panic(expected = "known issue: an evicted range seals the ledger")]
fn known_issue_restore_covers_a_mark_from_before_64_restarts() {
    let seal = find_seal_after_absence(300_000, |world| restart_replicas(world, 70));
    assert!(seal.is_none(), "known issue: an evicted range seals the ledger");
}

#[test]
fn restore_covers_a_mark_from_before_a_refill() {
    assert_eq!(find_seal_after_refills(1), None);
}

#[test]
fn restore_covers_a_mark_from_before_two_refills() {
    assert_eq!(find_seal_after_refills(2), None);
}

#[test]
fn restore_covers_a_mark_from_before_a_restore_and_a_refill() {
    let seal = find_seal_after_absence(60_000, |world| {
        restart_replicas(world, 1)?;
        restore_with_intact_stores(world, SHARED_BACKUP)?.expect("no store went back");
        world.run_for(1000)?;
        refill_emptied_stores(world)
    });
    assert_eq!(seal, None);
}

#[test]
fn seals_after_a_restore_that_followed_a_refill() {
    assert_restore_does_not_cover_witness(|world| {
        recover_nothing_lost(world)?;
        refill_emptied_stores(world)
    });
}

/// `WITNESS` has a mark of a restored history. Returns the seal that it causes after a second restore,
/// a refill of every store, and `restore_count` more restores.
fn find_seal_after_restores_around_a_refill(restore_count: usize) -> Option<String> {
    find_seal_after_absence(120_000, |world| {
        world.end_faults();
        restore_with_intact_stores(world, SHARED_BACKUP)?.expect("no store went back");
        kill(world, vec![WITNESS], 100);
        world.run_for(UNSEAL_NOTICE_MS + 2000)?;
        kill(world, vec![WITNESS], 90_000);
        restore_with_intact_stores(world, SHARED_BACKUP)?.expect("no store went back");
        world.run_for(3000)?;
        refill_emptied_stores(world)?;
        for _ in 1..restore_count {
            restore_with_intact_stores(world, SHARED_BACKUP)?.expect("no store went back");
            world.run_for(3000)?;
        }
        Ok(())
    })
}

#[test]
fn restore_covers_a_restored_mark_from_before_a_restore_and_a_refill() {
    assert_eq!(find_seal_after_restores_around_a_refill(1), None);
}

#[test]
fn second_restore_covers_a_mark_from_before_a_restore_and_a_refill() {
    assert_eq!(find_seal_after_restores_around_a_refill(2), None);
}

/// Each head is new, so its only jump has no previous position. The records have the refill's range.
#[test]
fn second_restore_covers_a_mark_from_before_a_refill() {
    let seal = find_seal_after_absence(60_000, |world| {
        refill_emptied_stores(world)?;
        restore_with_intact_stores(world, SHARED_BACKUP)?.expect("no store went back");
        world.run_for(5000)
    });
    assert_eq!(seal, None);
}
