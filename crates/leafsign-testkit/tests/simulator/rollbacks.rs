//! Restores, drills, snapshots and clones. With intact stores none may reuse a leaf, whatever the
//! operator answers, and none may drain a key.

use leafsign_protocol::operator::{OperatorError, RestoreRequest, StoresAssertion};
use leafsign_protocol::{ErrorCode, Slot};
use leafsign_testkit::simulator::{
    Answer, Copies, CopySource, Cut, Fault, MAIN_KEY, NodeId, Settings, Stop, World,
};

use crate::failover::create_regional_settings;
use crate::generations::{SECTOR_STARTS, get_first_unused_leaf};
use crate::script::*;

const LOST_HISTORY_MS: u64 = 2000;

/// Asserts that `scenario` passes with one store and with three.
fn assert_safe(scenario: Scenario) {
    [1, 3].into_iter().for_each(|store_count| {
        assert_passes(&Settings { store_count, ..create_settings() }, scenario)
    });
}

/// Takes snapshot 0 and backup 1, and then signs the history that will be lost.
pub fn sign_after_snapshot(world: &mut World) -> Outcome {
    keep_signing(world, 1500)?;
    take_backup(world)?;
    world.inject_fault(Fault::TakeSnapshot);
    keep_signing(world, LOST_HISTORY_MS)?;
    drop_frames_in_flight(world)
}

fn assert_no_signature(world: &mut World, signer_index: usize) -> Outcome {
    assert!(
        !try_sign(world, signer_index, MAIN_KEY, 3000)?,
        "signer {signer_index} signed from a stale history"
    );
    Ok(())
}

/// Starts a second cluster with its own signer, which gets index 1, and works on it.
pub fn start_drill(world: &mut World, source: CopySource) {
    let (slots, joined_nodes) = (world.list_slots(), Some(Vec::new()));
    world.inject_fault(Fault::RunCopies(Copies {
        slots,
        source,
        joined_nodes,
        duration_ms: 60_000,
        replaces_originals: false,
    }));
    world.operate_copies(true);
}

#[test]
fn refuses_nothing_lost_after_all_disks_go_back() {
    assert_safe(|world| {
        sign_after_snapshot(world)?;
        world.inject_fault(Fault::RestoreDisks { nodes: world.list_nodes(), snapshot: 0 });
        wait_for_seal(world)?;
        assert_refused(world.recover_nothing_lost()?, "rolled back");
        recover_restored(world)?;
        keep_signing(world, 1000)
    });
}

#[test]
fn seals_rolled_back_disks_although_a_signer_that_was_cut_off_survives() {
    assert_passes(&Settings { signer_count: 2, ..create_settings() }, |world| {
        isolate(world, vec![NodeId::Signer(1)], 1500 + LOST_HISTORY_MS + 500);
        sign_after_snapshot(world)?;
        let nodes = [list_replicas(world), vec![NodeId::Signer(0)]].concat();
        world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
        assert!(wait_for_seal(world)?.contains("rolled back"));
        assert_no_signature(world, 1)
    });
}

#[test]
fn repeats_a_restore_on_clean_machines_with_false_answers_and_wrong_clocks() {
    assert_safe(|world| {
        sign_after_snapshot(world)?;
        for (stores, offset_ms) in [
            (StoresAssertion::Intact, -45_000),
            (StoresAssertion::Lost, 0),
            (StoresAssertion::Lost, 0),
        ] {
            world.inject_fault(Fault::EraseDisks(world.list_nodes()));
            world.inject_fault(Fault::SetClocks {
                nodes: world.list_nodes(),
                offset_ms,
                duration_ms: 60_000,
            });
            world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 1 });
            wait_for_seal(world)?;
            let request = match stores {
                StoresAssertion::Lost => world.create_generation_request(),
                _ => RestoreRequest { stores, ..RestoreRequest::default() },
            };
            world.recover_restored(request)?.expect("no node knows better");
            world.run_for(UNSEAL_NOTICE_MS)?;
            keep_signing(world, 2000)?;
        }
        Ok(())
    });
}

#[test]
fn lets_a_drill_beside_production_go_ahead_only_by_sealing_production() {
    assert_safe(|world| {
        sign_after_snapshot(world)?;
        start_drill(world, CopySource::Backup(1));
        wait_for_seal(world)?;
        assert_refused(world.recover_restored(world.create_restore_request())?, "--take-over");
        keep_signing(world, 500)?;

        world
            .recover_restored(RestoreRequest { take_over: true, ..world.create_restore_request() })?
            .expect("the drill takes over");
        world.run_for(UNSEAL_NOTICE_MS)?;
        assert!(try_sign(world, 1, MAIN_KEY, 5000)?, "the drill does not sign");
        assert_no_signature(world, 0)
    });
}

/// Each original replica is beside its store, and rewrites its head faster than a distant copy reads and writes it.
#[test]
fn takes_over_from_a_busy_cluster_whose_other_stores_are_distant() {
    assert_passes(&Settings { requests_per_second: 100, ..create_settings() }, |world| {
        start_drill(world, CopySource::Backup(0));
        for slot in world.list_slots() {
            for store in (0..3).filter(|index| *index != usize::from(slot.0)).map(NodeId::Store) {
                world.set_latency(NodeId::ReplicaCopy(slot), store, 150);
                world.set_latency(store, NodeId::ReplicaCopy(slot), 150);
            }
        }
        wait_for_seal(world)?;
        world.start_workload();
        world.run_for(2000)?;
        let request = RestoreRequest { take_over: true, ..world.create_restore_request() };
        let mut result = world.recover_restored(request.clone())?;
        // The workload can create a key between the plan and the claim.
        if matches!(&result, Err(OperatorError::Refused(cause)) if cause.contains("--accept-key-loss"))
        {
            result = world.recover_restored(request)?;
        }
        result.expect("the drill takes over");
        Ok(())
    });
}

#[test]
fn answers_nothing_after_a_memory_snapshot_of_everything_with_its_clocks() {
    assert_safe(|world| {
        sign_after_snapshot(world)?;
        world.inject_fault(Fault::RevertMemory {
            nodes: world.list_nodes(),
            snapshot: 0,
            lag_duration_ms: 60_000,
        });
        assert_no_signature(world, 0)?;
        assert!(wait_for_seal(world)?.contains("rolled back"));
        recover_restored(world)?;
        keep_signing(world, 1000)
    });
}

#[test]
fn answers_nothing_after_a_memory_snapshot_that_loses_a_single_signature() {
    assert_safe(|world| {
        keep_signing(world, 1500)?;
        world.inject_fault(Fault::TakeSnapshot);
        sign(world, MAIN_KEY)?;
        drop_frames_in_flight(world)?;
        let nodes = world.list_nodes();
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 4000 });
        assert_no_signature(world, 0)
    });
}

#[test]
fn answers_nothing_after_a_memory_snapshot_although_one_store_is_stale_and_the_others_are_silent() {
    assert_passes(&create_settings(), |world| {
        refuse_writes(world, vec![0], LOST_HISTORY_MS + 6000);
        keep_signing(world, 2500)?;
        world.inject_fault(Fault::TakeSnapshot);
        keep_signing(world, LOST_HISTORY_MS)?;
        drop_frames_in_flight(world)?;
        isolate(world, world.list_stores()[1..].to_vec(), 3500);
        world.inject_fault(Fault::RevertMemory {
            nodes: world.list_nodes(),
            snapshot: 0,
            lag_duration_ms: 60_000,
        });
        assert_no_signature(world, 0)
    });
}

#[test]
fn restores_without_taking_over_when_the_stores_answer_late() {
    assert_safe(|world| {
        sign_after_snapshot(world)?;
        isolate(world, world.list_stores(), 4500);
        let nodes = world.list_nodes();
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 60_000 });
        world.run_for(4500)?;
        wait_for_seal(world)?;
        recover_restored(world).map(drop)
    });
}

#[test]
fn answers_nothing_from_a_reverted_site_while_the_others_are_unreachable() {
    assert_safe(|world| {
        let nodes = [&rank_replicas(world)[..2], &[NodeId::Signer(0)]].concat();
        sign_after_snapshot(world)?;
        world.inject_fault(Fault::Partition {
            nodes: nodes.clone(),
            cut: Cut::Drop,
            duration_ms: 3000,
        });
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 8000 });
        assert_no_signature(world, 0)
    });
}

#[test]
fn needs_no_operator_after_a_revert_of_the_leader() {
    for scenario in
        [(|world| revert_leader(world, 0)) as Scenario, |world| revert_leader(world, 3000)]
    {
        assert_counted("recovery.NoOperator", &create_settings(), scenario);
    }
}

fn revert_leader(world: &mut World, lag_duration_ms: u64) -> Outcome {
    let nodes = rank_replicas(world)[..1].to_vec();
    sign_after_snapshot(world)?;
    world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms });
    keep_signing(world, 4000)?;
    assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
    Ok(())
}

/// Sends requests to both sides, while the leader and one follower face that follower's clone and the third replica.
pub fn sign_on_both_sides(world: &mut World) -> Outcome {
    keep_signing(world, 1500)?;
    let (slots, nodes) = (rank_slots(world), rank_replicas(world));
    let signer_index = world.settings.signer_count - 1;
    run_clones(world, vec![slots[1]], vec![nodes[2], NodeId::Signer(signer_index)], 6000);
    world.place_in_regions();
    for _ in 0..300 {
        for signer_index in 0..=world.settings.signer_count {
            let request = world.create_sign_request(MAIN_KEY);
            world.send_request(signer_index, request);
        }
        world.run_for(10)?;
    }
    Ok(())
}

#[test]
fn reuses_no_leaf_when_a_follower_is_cloned_across_a_partition() {
    for (store_count, has_regions) in [(1, false), (3, false), (1, true), (3, true)] {
        assert_passes(
            &Settings { store_count, has_regions, ..create_regional_settings(3) },
            sign_on_both_sides,
        );
    }
}

#[test]
fn freezes_the_keys_that_two_histories_have_used() {
    assert_counted(
        "seals_with_suspect_keys",
        &Settings { signer_count: 2, ..create_settings() },
        |world| {
            create_key(world, "unused", "h10w2/h5w2")?;
            keep_signing(world, 1500)?;
            // Each signer has a lease, so the histories happen to use different leaves.
            for _ in 0..4 {
                assert!(try_sign(world, 1, MAIN_KEY, 500)?);
            }
            // The stores go back too, so only signer 1 knows of the lost history.
            world.inject_fault(Fault::TakeSnapshot);
            assert!(try_sign(world, 1, MAIN_KEY, 500)?);
            drop_frames_in_flight(world)?;
            isolate(world, vec![NodeId::Signer(1)], 2000);
            world.inject_fault(Fault::RestoreDisks { nodes: world.list_stores(), snapshot: 0 });
            let nodes = [list_replicas(world), vec![NodeId::Signer(0)]].concat();
            world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 0 });
            sign(world, MAIN_KEY)?;

            wait_for_seal(world)?;
            recover_restored(world)?;
            let (used, unused) =
                (get_key_status(world, MAIN_KEY)?, get_key_status(world, "unused")?);
            assert!(used.reuse_suspected && !unused.reuse_suspected, "{used:?}, {unused:?}");
            let request = world.create_sign_request(MAIN_KEY);
            let answer = world.call_signer(0, request, 5000)?;
            assert!(
                matches!(&answer, Some(Answer::Refusal(problem)) if problem.code == ErrorCode::KeyFrozen),
                "{answer:?}"
            );
            sign(world, "unused")
        },
    );
}

#[test]
fn keeps_every_binding_through_a_power_loss_of_everything() {
    assert_safe(|world| {
        keep_signing(world, 1500)?;
        let request = world.create_sign_request(MAIN_KEY);
        world.call_signer(0, request.clone(), 1000)?;
        world.inject_fault(Fault::Stop {
            nodes: world.list_nodes(),
            how: Stop::PowerLoss,
            downtime_ms: 100,
        });
        wait_for_seal(world)?;
        recover_nothing_lost(world)?;
        let answer = world.call_signer(0, request, 5000)?;
        assert!(
            matches!(&answer, Some(Answer::Signature(signature, _)) if signature.is_replayed),
            "{answer:?}"
        );
        Ok(())
    });
}

#[test]
fn signs_within_2_s_of_a_majority_s_restart_and_skips_no_leaf() {
    assert_safe(|world| {
        keep_signing(world, 500)?;
        kill(world, vec![NodeId::Replica(Slot(0)), NodeId::Replica(Slot(1)), NodeId::Signer(0)], 0);
        let restart_ms = world.now_ms;
        while !try_sign(world, 0, MAIN_KEY, 200)? {
            assert!(world.now_ms < restart_ms + 2000, "no signature within 2 s");
        }
        assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
        Ok(())
    });
}

#[test]
fn costs_an_old_restore_a_busy_key_at_most_half_a_percent_and_an_unused_one_nothing() {
    assert_passes(
        &Settings { key_params: "h10w1/h10w1", max_rate: 1000, ..create_settings() },
        |world| {
            create_key(world, "unused", "h10w2")?;
            create_key(world, "idle", "h10w1/h10w1")?;
            sign(world, "idle")?;
            take_backup(world)?;
            (0..10).try_for_each(|_| send_burst(world, 300))?;
            world.run_for(30_000)?;
            let spent_count = get_key_status(world, MAIN_KEY)?.spent;
            restore_backup(world, 1)?;
            let [busy, idle, unused] =
                [MAIN_KEY, "idle", "unused"].map(|name| get_key_status(world, name));
            let (busy, idle, unused) = (busy?, idle?, unused?);
            println!(
                "skipped: {} of a busy key, {} of an idle one",
                busy.skipped - spent_count,
                idle.skipped
            );
            assert!(busy.skipped - spent_count <= busy.capacity / 200, "{busy:?}");
            assert!(idle.skipped <= idle.capacity / 5000, "{idle:?}");
            assert_eq!(unused.skipped, 0);
            Ok(())
        },
    );
}

#[test]
fn refills_an_emptied_store_without_skipping_a_leaf() {
    assert_counted("refills", &create_settings(), |world| {
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(0)]));
        keep_signing(world, 5000)?;
        world.wait_for_recovery()?;
        assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
        Ok(())
    });
}

#[test]
fn advises_a_generation_after_two_stores_were_emptied() {
    assert_counted("cold_start.generation", &create_settings(), |world| {
        keep_signing(world, 1000)?;
        world.inject_fault(Fault::EraseDisks(world.list_stores()[..2].to_vec()));
        assert_no_signature(world, 0)?;
        let advice = wait_for_seal(world)?;
        assert!(advice.contains("--generation"), "{advice}");
        start_generation(world)?;
        assert_eq!(get_first_unused_leaf(world, MAIN_KEY)?, SECTOR_STARTS[0]);
        Ok(())
    });
}

#[test]
fn refuses_nothing_lost_when_the_stores_went_further_back_than_the_disks() {
    assert_safe(|world| {
        sign_after_snapshot(world)?;
        world.inject_fault(Fault::TakeSnapshot);
        keep_signing(world, 500)?;
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::RestoreDisks { nodes: world.list_nodes(), snapshot: 1 });
        world.inject_fault(Fault::RestoreDisks { nodes: world.list_stores(), snapshot: 0 });
        assert!(wait_for_seal(world)?.contains("stores were rolled back"));
        assert_refused(world.recover_nothing_lost()?, "--stores-lost");
        recover_restored(world)?;
        keep_signing(world, 1000)
    });
}

#[test]
fn advises_a_generation_when_only_the_stores_went_back() {
    assert_safe(|world| {
        sign_after_snapshot(world)?;
        kill(world, list_replicas(world), 100);
        world.inject_fault(Fault::RestoreDisks { nodes: world.list_stores(), snapshot: 0 });
        assert!(wait_for_seal(world)?.contains("--generation"));
        start_generation(world)?;
        assert_eq!(get_first_unused_leaf(world, MAIN_KEY)?, SECTOR_STARTS[0]);
        Ok(())
    });
}

#[test]
fn stays_sealed_when_a_surviving_signer_shows_that_the_stores_went_back_too() {
    assert_safe(|world| {
        sign_after_snapshot(world)?;
        keep_signing(world, 3000)?;
        world.inject_fault(Fault::RestoreDisks {
            nodes: [list_replicas(world), world.list_stores()].concat(),
            snapshot: 0,
        });
        assert!(wait_for_seal(world)?.contains("--stores-lost"));
        assert_refused(
            world.recover_restored(RestoreRequest {
                stores: StoresAssertion::Intact,
                ..RestoreRequest::default()
            })?,
            "--stores-lost",
        );
        recover_restored(world)?;
        keep_signing(world, 1000)
    });
}
