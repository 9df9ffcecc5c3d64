//! A restore names every key that it loses, and such a key never starts again at leaf 0.

use leafsign_protocol::operator::RestoreRequest;
use leafsign_testkit::simulator::{
    Cut, Fault, NodeId, Request, Settings, Violation, World, create_key_request, run_scenario,
};

use crate::script::*;
use crate::seals::create_tolerant_settings;

const KEY_NAME: &str = "firmware";

/// Runs `scenario` for each delay between the request for a key and the fault.
pub fn find_violation_at_any_delay(scenario: fn(&mut World, u64) -> Outcome) -> Option<Violation> {
    (0..200).step_by(10).find_map(|delay_ms| {
        let store_count = if delay_ms % 20 == 0 { 1 } else { 3 };
        let settings =
            Settings { store_count, max_job_delay_ms: 20, ..create_tolerant_settings(3) };
        run_scenario(0, settings, |world| scenario(world, delay_ms)).violation
    })
}

/// Makes a follower generate the key, and returns the leader, that follower and the other.
fn request_key(world: &mut World, delay_ms: u64) -> Outcome<Vec<NodeId>> {
    choose_home(world, 1)?;
    let nodes = rank_replicas(world);
    world.send_request(0, Request::Admin(create_key_request(KEY_NAME, "h10w2", 40)));
    world.run_for(delay_ms).map(|()| nodes)
}

/// Signs with the key whenever it exists.
fn try_signing(world: &mut World, duration_ms: u64) -> Outcome {
    let end_ms = world.now_ms + duration_ms;
    while world.now_ms < end_ms {
        try_sign(world, 0, KEY_NAME, 1000)?;
        world.run_for(200)?;
    }
    Ok(())
}

/// A follower forwards the key, misses its commit, and returns after the others were restored.
fn repeat_creation_after_restore(world: &mut World, delay_ms: u64) -> Outcome {
    let nodes = request_key(world, delay_ms)?;
    let others = vec![nodes[0], nodes[2]];
    let slots = others.iter().filter_map(|node| node.get_slot()).collect();
    cut_links(world, others, vec![nodes[1]], Cut::Drop, 600_000);
    world.run_for(60)?;
    isolate(world, vec![nodes[1]], 600_000);
    try_signing(world, 3000)?;
    world.inject_fault(Fault::RestoreBackup { slots, backup: 0 });
    world.run_for(10_000)?;
    wait_for_seal(world)?;
    recover_restored(world)?;
    world.end_faults();
    try_signing(world, 3000)
}

#[test]
fn reuses_no_leaf_of_a_key_whose_creation_is_pending_on_a_partitioned_replica() {
    assert_eq!(find_violation_at_any_delay(repeat_creation_after_restore), None);
}

#[test]
fn reuses_no_leaf_of_a_key_whose_creation_is_in_a_memory_snapshot() {
    let violation = find_violation_at_any_delay(|world, delay_ms| {
        let nodes = request_key(world, delay_ms)?;
        world.inject_fault(Fault::TakeSnapshot);
        try_signing(world, 3000)?;
        drop_frames_in_flight(world)?;
        let revert = |nodes| Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 0 };
        kill(world, vec![nodes[1]], 600_000);
        world.inject_fault(revert(vec![nodes[0], nodes[2], NodeId::Signer(0)]));
        world.run_for(10_000)?;
        wait_for_seal(world)?;
        recover_restored(world)?;
        world.inject_fault(revert(vec![nodes[1]]));
        try_signing(world, 3000)
    });
    assert_eq!(violation, None);
}

/// A follower resumes from a snapshot with the generated key, and sees no gap in its clocks.
pub fn resume_creation_after_restore(world: &mut World, delay_ms: u64) -> Outcome {
    let nodes = request_key(world, delay_ms)?;
    world.inject_fault(Fault::TakeSnapshot);
    try_signing(world, 500)?;
    drop_frames_in_flight(world)?;
    world.inject_fault(Fault::RestoreDisks { nodes: world.list_nodes(), snapshot: 0 });
    wait_for_seal(world)?;
    let request = RestoreRequest { take_over: true, ..world.create_restore_request() };
    world.recover_restored(request)?.expect("the restore is allowed");
    let nodes = vec![nodes[1]];
    world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 3000 });
    try_signing(world, 2000)
}

#[test]
fn reuses_no_leaf_of_a_key_whose_creation_resumes_unaware_of_the_restore() {
    assert_eq!(find_violation_at_any_delay(resume_creation_after_restore), None);
}

#[test]
fn names_a_key_that_the_restored_disks_lack() {
    assert_passes(&create_settings(), |world| {
        world.inject_fault(Fault::TakeSnapshot);
        create_key(world, KEY_NAME, "h10w2")?;
        drop_frames_in_flight(world)?;
        world.inject_fault(Fault::RestoreDisks { nodes: world.list_nodes(), snapshot: 0 });
        wait_for_seal(world)?;
        world.keep_all_keys(true);
        let reply = world.recover_restored(world.create_restore_request())?;
        assert_refused(reply, &format!("--accept-key-loss {KEY_NAME}"));
        world.keep_all_keys(false);
        assert_eq!(recover_restored(world)?.missing_keys.0, [KEY_NAME]);
        Ok(())
    });
}

#[test]
fn names_a_key_that_a_generation_would_exhaust() {
    assert_passes(&create_settings(), |world| {
        create_key(world, KEY_NAME, "h5w2")?;
        world.run_for(300)?;
        take_backup(world)?;
        world.inject_fault(Fault::EraseDisks(world.list_stores()));
        world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup: 1 });
        wait_for_seal(world)?;
        world.keep_all_keys(true);
        let reply = world.recover_restored(world.create_restore_request())?;
        assert_refused(reply, &format!("--accept-key-loss {KEY_NAME}"));
        world.keep_all_keys(false);
        Ok(())
    });
}
