//! Responses of the stores that belong to a lost history, or that never arrive.

use leafsign_ledger::reservations::ObjectName;
use leafsign_protocol::mutants::Mutant;
use leafsign_testkit::simulator::{
    Cut, Fault, MAIN_KEY, NodeId, Property, StoreDegradation, World,
};

use crate::script::*;

/// A follower acknowledges a binding and is reverted. Its next write is for a later entry.
fn acknowledge_after_revert(world: &mut World) -> Outcome {
    choose_home(world, 0)?;
    keep_signing(world, 1500)?;
    let slots = rank_slots(world);
    let partition = |world: &mut World, rank: usize, duration_ms| {
        let nodes = vec![NodeId::Replica(slots[rank])];
        world.inject_fault(Fault::Partition { nodes, cut: Cut::Drop, duration_ms });
    };
    world.inject_fault(Fault::TakeSnapshot);
    partition(world, 1, 3000);
    sign(world, MAIN_KEY)?;
    partition(world, 2, 50);
    let request = world.create_sign_request(MAIN_KEY);
    world.call_signer(0, request, 50)?;
    let (snapshot, lag_duration_ms) = (0, 0);
    world.inject_fault(Fault::ReplayStoreResponses {
        slots: vec![slots[2]],
        snapshot,
        lag_duration_ms,
    });
    sign(world, MAIN_KEY)
}

#[test]
fn sends_no_acknowledgement_on_the_response_to_another_write() {
    assert_caught(
        Mutant::AcceptsAnyWriteResponse,
        Property::Consensus,
        create_settings(),
        acknowledge_after_revert,
    );
}

/// A follower's write is applied without a reply, and its URL then leads to an empty server for a while.
/// The other follower is cut off, so a new incarnation could not be confirmed.
fn return_head_with_unanswered_write(world: &mut World) -> Outcome {
    choose_home(world, 0)?;
    keep_signing(world, 1500)?;
    let [_, follower, absent] = rank_replicas(world)[..] else { panic!("expected 3 replicas") };
    let head = ObjectName::Head(rank_slots(world)[1].0);
    let NodeId::Store(store_index) = get_head_store(follower) else { unreachable!() };
    isolate(world, vec![absent, get_head_store(absent)], 600_000);
    keep_signing(world, 1500)?;

    let format_head = |world: &World| format!("{:?}", world.read_object(store_index, head));
    let stored_head = format_head(world);
    let until_ms = world.now_ms + 100;
    let degradation = StoreDegradation { lost_reply_percent: 100, until_ms, ..Default::default() };
    world.inject_fault(Fault::DegradeStores { store_indexes: vec![store_index], degradation });
    let request = world.create_sign_request(MAIN_KEY);
    world.call_signer(0, request, 90)?;
    assert_ne!(format_head(world), stored_head, "no write was applied");
    world.hide_objects(store_index, 2000)?;
    assert!(try_sign_within(world, 10_000)?, "the seal is {:?}", world.find_seal());
    Ok(())
}

#[test]
fn resumes_once_a_missing_head_returns_with_an_unanswered_write() {
    assert_passes(&create_settings(), return_head_with_unanswered_write);
}
