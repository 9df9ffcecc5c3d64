//! A generation that has sealed this ledger, and one whose command was interrupted (G2, G5).

use leafsign_protocol::mutants::Mutant;
use leafsign_protocol::operator::{
    OperatorError, OperatorRequest, RestoreRequest, StoresAssertion,
};
use leafsign_protocol::{Appended, Slot};
use leafsign_testkit::simulator::{
    Cut, Fault, MAIN_KEY, NodeId, Property, SecondCluster, Settings, World, run_scenario,
};

use crate::generations::{SECTOR_STARTS, get_first_unused_leaf, lose_everything};
use crate::script::*;
use crate::seals::assert_no_seal;

const LATER_REPLICA: NodeId = NodeId::Replica(Slot(2));
/// The disks of generation 1, and those of generation 0 after it has gone on.
const LATER_SNAPSHOT: usize = 1;
const CONTINUED_SNAPSHOT: usize = 2;

fn create_generation_request(generation: u8) -> RestoreRequest {
    let (stores, generation) = (StoresAssertion::Lost, Appended(generation));
    RestoreRequest { stores, generation, ..RestoreRequest::default() }
}

fn create_take_over_request() -> RestoreRequest {
    RestoreRequest { stores: StoresAssertion::Intact, take_over: true, ..RestoreRequest::default() }
}

fn restore_disk(world: &mut World, node: NodeId, snapshot: usize) {
    world.inject_fault(Fault::RestoreDisks { nodes: vec![node], snapshot });
}

/// Generation 1 signs on other stores, and stops. Generation 0 goes on until one replica starts on a disk of
/// generation 1. That replica then returns to its own disk, so that only the seal shows generation 1.
fn seal_by_later_disk(world: &mut World) -> Outcome {
    world.inject_fault(Fault::TakeSnapshot);
    let signers = Vec::from_iter((0..world.settings.signer_count).map(NodeId::Signer));
    isolate(world, (0..3).map(NodeId::Store).collect(), 1000);
    replace_disks(world, 2, 0)?;
    start_generation(world)?;
    keep_signing(world, 2000)?;
    world.inject_fault(Fault::TakeSnapshot);
    drop_frames_in_flight(world)?;
    let nodes = [list_replicas(world), signers].concat();
    world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
    world.configure_stores(0);
    wait_for_seal(world)?;
    world.run_for(6000)?;
    restore_on_intact_stores(world)?.expect("nothing shows generation 1");
    world.run_for(UNSEAL_NOTICE_MS)?;
    keep_signing(world, 1000)?;
    world.inject_fault(Fault::TakeSnapshot);
    restore_disk(world, LATER_REPLICA, LATER_SNAPSHOT);
    world.run_for(3000)?;
    restore_disk(world, LATER_REPLICA, CONTINUED_SNAPSHOT);
    world.run_for(7000)?;
    wait_for_seal(world).map(drop)
}

fn abandon_generation_1(world: &mut World) -> Outcome {
    let plan = world.recover_restored(create_take_over_request())?.expect("the stores are intact");
    assert_eq!(plan.epoch.get_generation(), 0);
    world.run_for(UNSEAL_NOTICE_MS)?;
    keep_signing(world, 500)
}

/// Asks only for the plan, since the simulated operator passes no number on two sets of stores.
fn assert_generation_1_is_used(world: &mut World, source_name: &str) -> Outcome {
    let request = OperatorRequest::PlanRestore(create_generation_request(1));
    assert_refused(
        world.call_coordinator(request)?.1,
        &format!("{source_name} shows generation 1"),
    );
    Ok(())
}

#[test]
fn refuses_the_number_that_only_the_seal_shows() {
    assert_caught(
        Mutant::IgnoresGenerationOfSeal,
        Property::Stability,
        create_settings(),
        |world| {
            seal_by_later_disk(world)?;
            assert_generation_1_is_used(world, "the ledger's seal")?;
            let generations = world.list_statuses().filter_map(|status| status.generation.0);
            assert_eq!(generations.map(|it| (it.current, it.highest)).max(), Some((0, 1)));
            start_generation(world)?;
            assert_eq!(get_first_unused_leaf(world, MAIN_KEY)?, SECTOR_STARTS[1]);
            Ok(())
        },
    );
}

#[test]
fn replaced_ledger_goes_on_only_with_both_options() {
    assert_passes(&create_settings(), |world| {
        seal_by_later_disk(world)?;
        for request in [
            RestoreRequest { take_over: false, ..create_take_over_request() },
            RestoreRequest { stores: StoresAssertion::Unstated, ..create_take_over_request() },
        ] {
            assert_refused(world.recover_restored(request)?, "add --stores-intact --take-over");
        }
        abandon_generation_1(world)?;
        assert!(get_first_unused_leaf(world, MAIN_KEY)? < SECTOR_STARTS[0]);
        Ok(())
    });
}

/// The first backup is from before the seal, and the stores are lost in the end.
#[test]
fn abandoned_number_outlives_the_loss_of_the_disks_and_then_of_the_stores() {
    assert_passes(&create_settings(), |world| {
        seal_by_later_disk(world)?;
        abandon_generation_1(world)?;
        replace_disks(world, 0, 0)?;
        assert_generation_1_is_used(world, "an earlier restore")?;
        restore_on_intact_stores(world)?.expect("the records show the earlier decision");
        world.run_for(UNSEAL_NOTICE_MS)?;
        take_backup(world)?;
        lose_everything(world, 1)?;
        assert_generation_1_is_used(world, "an earlier restore")?;
        start_generation(world).map(drop)
    });
}

#[test]
fn disk_and_mark_of_an_abandoned_generation_stop_only_their_nodes() {
    assert_passes(&Settings { signer_count: 2, ..create_settings() }, |world| {
        seal_by_later_disk(world)?;
        abandon_generation_1(world)?;
        restore_disk(world, LATER_REPLICA, LATER_SNAPSHOT);
        restore_disk(world, NodeId::Signer(1), LATER_SNAPSHOT);
        keep_signing(world, 5000)?;
        assert!(!try_sign(world, 1, MAIN_KEY, 2000)?, "the signer of generation 1 signs");
        // An election must ignore them too.
        let leader = rank_replicas(world)[0];
        world.inject_fault(Fault::Freeze { nodes: vec![leader], duration_ms: 900 });
        world.run_for(3000)?;
        keep_signing(world, 1000)?;
        world.configure_stores(0);
        world.inject_fault(Fault::EraseDisks(vec![LATER_REPLICA, NodeId::Signer(1)]));
        world.run_for(200)?;
        assert_no_seal(world, 3000)
    });
}

#[test]
fn abandons_a_generation_once_no_signer_shows_its_mark() {
    assert_passes(&create_settings(), |world| {
        let cluster = SecondCluster {
            backup: 0,
            store_set: 2,
            duration_ms: 10_000,
            replaces_originals: false,
        };
        let end_ms = world.now_ms + cluster.duration_ms;
        world.inject_fault(Fault::RunSecondCluster(cluster));
        world.operate_copies(true);
        wait_for_seal(world)?;
        start_generation(world)?;
        assert!(try_sign(world, 1, MAIN_KEY, 3000)?, "the second cluster does not sign");
        world.run_for(end_ms + 5000 - world.now_ms)?;
        wait_for_seal(world)?;
        assert_refused(world.recover_restored(create_take_over_request())?, "`signer.state`");
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Signer(0), NodeId::Signer(1)]));
        world.run_for(1000)?;
        kill(world, list_replicas(world), 100);
        world.run_for(6000)?;
        abandon_generation_1(world)?;
        keep_signing(world, 5000)
    });
}

/// Signer 0 has a mark of generation 0 that the stores have lost. Signer 1 has one of generation 1.
/// `backup` is from before the abandonment if 0, and from after it if 1.
fn assert_lost_mark_is_not_hidden(world: &mut World, backup: usize) -> Outcome {
    const ABANDONED_SNAPSHOT: usize = 3;
    let (witness, later_signer) = (NodeId::Signer(0), NodeId::Signer(1));
    seal_by_later_disk(world)?;
    abandon_generation_1(world)?;
    take_backup(world)?;
    world.inject_fault(Fault::TakeSnapshot);
    keep_signing(world, 3000)?;
    kill(world, vec![witness], 300);
    drop_frames_in_flight(world)?;
    let nodes = world.list_stores();
    world.inject_fault(Fault::RestoreDisks { nodes, snapshot: ABANDONED_SNAPSHOT });
    world.inject_fault(Fault::EraseDisks(list_replicas(world)));
    world.inject_fault(Fault::RestoreBackup { slots: vec![Slot(0)], backup });
    restore_disk(world, later_signer, LATER_SNAPSHOT);
    // With the later backup, the coordinator ignores the mark of generation 1, and only its peers keep it.
    if backup == 1 {
        let coordinator = vec![NodeId::Replica(Slot(0))];
        cut_links(world, vec![witness], coordinator, Cut::Drop, 30_000);
    }
    world.run_for(7000)?;
    kill(world, vec![witness], 6000);
    world.run_for(5000)?;
    let request = OperatorRequest::PlanRestore(RestoreRequest {
        stores: StoresAssertion::Intact,
        ..RestoreRequest::default()
    });
    assert_refused(world.call_coordinator(request.clone())?.1, "has seen a mark of generation 1");

    world.inject_fault(Fault::EraseDisks(vec![later_signer]));
    kill(world, list_replicas(world), 100);
    world.run_for(8000)?;
    assert_refused(world.call_coordinator(request)?.1, "stores were rolled back");
    start_generation(world).map(drop)
}

#[test]
fn mark_of_an_abandoned_generation_hides_no_rollback_from_a_restore_of_older_data() {
    let settings = Settings { signer_count: 2, ..create_settings() };
    assert_caught(Mutant::IgnoresHiddenMarks, Property::Stability, settings, |world| {
        assert_lost_mark_is_not_hidden(world, 0)
    });
}

#[test]
fn mark_of_an_abandoned_generation_hides_no_rollback_that_only_the_peers_have_seen() {
    let settings = Settings { signer_count: 2, ..create_settings() };
    assert_caught(Mutant::IgnoresHiddenMarks, Property::Stability, settings, |world| {
        assert_lost_mark_is_not_hidden(world, 1)
    });
}

#[test]
fn abandons_a_named_generation_that_nothing_shows() {
    assert_passes(&create_settings(), |world| {
        keep_signing(world, 500)?;
        kill(world, world.list_nodes(), 5000);
        world.run_for(5000)?;
        wait_for_seal(world)?;
        let create_request =
            |number| RestoreRequest { generation: Appended(number), ..create_take_over_request() };
        let request = OperatorRequest::PlanRestore(create_request(u8::MAX));
        assert_refused(world.call_coordinator(request)?.1, "--abandon-generation must be");
        let plan = world.recover_restored(create_request(1))?.expect("the stores are intact");
        assert_eq!(plan.epoch.get_generation(), 0);
        world.run_for(UNSEAL_NOTICE_MS)?;
        keep_signing(world, 500)?;
        replace_disks(world, 0, 0)?;
        assert_generation_1_is_used(world, "an earlier restore")?;
        restore_on_intact_stores(world).map(drop)
    });
}

/// Such data ignores the marks of generation 1, so it could not detect a rollback of these stores.
#[test]
fn refuses_a_restore_on_the_stores_of_a_generation_that_the_data_has_abandoned() {
    assert_caught(Mutant::IgnoresHiddenMarks, Property::Stability, create_settings(), |world| {
        seal_by_later_disk(world)?;
        abandon_generation_1(world)?;
        take_backup(world)?;
        replace_disks(world, 2, 1)?;
        let request = OperatorRequest::PlanRestore(create_take_over_request());
        assert_refused(world.call_coordinator(request)?.1, "the data has abandoned generation 1");
        start_generation(world).map(drop)
    });
}

/// Only slot 0 has the backup, and the others need seconds to copy it.
fn commit_slow_generation(world: &mut World) -> Outcome {
    keep_signing(world, 3000)?;
    take_backup(world)?;
    drop_frames_in_flight(world)?;
    world.inject_fault(Fault::EraseDisks(world.list_endpoints()));
    world.inject_fault(Fault::RestoreBackup { slots: vec![Slot(0)], backup: 1 });
    wait_for_seal(world)?;
    let (slot, plan) = world.prepare_restore(create_generation_request(1))?.expect("it is unused");
    world.inject_fault(Fault::LimitBandwidth { bytes_per_ms: 3, duration_ms: 30_000 });
    world.send_to_replica(slot, OperatorRequest::CommitRestore { epoch: plan.epoch });
    world.run_for(4000)?;
    assert!(world.list_statuses().any(|status| status.catch_up.0.is_some()), "no replica copies");
    Ok(())
}

#[test]
fn starting_generation_makes_its_repetition_wait_and_refuses_the_next_number() {
    assert_passes(&create_settings(), |world| {
        commit_slow_generation(world)?;
        let mut plan = |generation| {
            let request = OperatorRequest::PlanRestore(create_generation_request(generation));
            world.call_replica(Slot(0), request)
        };
        let reply = plan(1)?;
        assert!(
            matches!(&reply, Err(OperatorError::Unavailable(cause)) if cause.contains("is starting")),
            "{reply:?}"
        );
        assert_refused(plan(2)?, "generation 1, which has used no leaf yet");
        assert!(world.run_until(40_000, World::are_all_replicas_ready)?);
        world.run_for(30_000)?;
        assert_eq!(get_first_unused_leaf(world, MAIN_KEY)?, SECTOR_STARTS[0]);
        Ok(())
    });
}

#[test]
fn restore_finishes_a_generation_whose_replicas_all_restarted_during_its_start() {
    assert_passes(&create_settings(), |world| {
        commit_slow_generation(world)?;
        kill(world, world.list_nodes(), 100);
        world.end_faults();
        wait_for_seal(world)?;
        for generation in [1, 2] {
            let request = OperatorRequest::PlanRestore(create_generation_request(generation));
            assert_refused(world.call_coordinator(request)?.1, "--stores-intact in place of");
        }
        restore_on_intact_stores(world)?.expect("the stores hold generation 1");
        world.run_for(UNSEAL_NOTICE_MS)?;
        assert_eq!(get_first_unused_leaf(world, MAIN_KEY)?, SECTOR_STARTS[0]);
        Ok(())
    });
}

/// Like `repeats_an_interrupted_recovery_with_its_number`, whose delays end before the placeholders do.
#[test]
fn repeats_a_recovery_that_is_interrupted_in_its_claims() {
    for delay_ms in (0..150).step_by(10).chain([3000]) {
        let report = run_scenario(delay_ms, create_settings(), |world| {
            keep_signing(world, 500)?;
            lose_everything(world, 0)?;
            for _ in 0..2 {
                let write_count = world.get_counters()["head_writes"];
                let has_claim = |world: &World| world.get_counters()["head_writes"] > write_count;
                world.start_restore_on_every_replica(create_generation_request(1));
                assert!(world.run_until(5000, has_claim)?, "no replica has claimed a head");
                world.run_for(delay_ms)?;
                kill(world, list_replicas(world), 100);
                wait_for_seal(world)?;
            }
            world.recover_restored(create_generation_request(1))?.expect("it has not started");
            world.run_for(UNSEAL_NOTICE_MS)?;
            assert_eq!(get_first_unused_leaf(world, MAIN_KEY)?, SECTOR_STARTS[0]);
            sign(world, MAIN_KEY)
        });
        assert_eq!(report.violation, None, "delay_ms {delay_ms}");
    }
}
