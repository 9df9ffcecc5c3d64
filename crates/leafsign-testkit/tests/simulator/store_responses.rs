//! A reverted replica receives the responses to the store requests of its lost history.

use leafsign_protocol::mutants::Mutant;
use leafsign_testkit::simulator::{Cut, Fault, MAIN_KEY, NodeId, Property, World};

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
