//! An exemption covers no event but the one that it names. `tests/simulator/limits.rs` has more cases.

use leafsign_ledger::reservations::{Content, Head, ObjectName};
use leafsign_protocol::{ErrorCode, ReplicaId, Slot};

use super::{Cut, Fault, MAIN_KEY, NodeId, Settings, World};

fn create_world() -> World {
    let settings = Settings {
        replica_count: 3,
        store_count: 3,
        first_version: leafsign_ledger::state::CLUSTER_VERSION,
        ..Settings::generate(&mut fastrand::Rng::with_seed(0))
    };
    let mut world = World::new(0, settings);
    world.set_up_cluster().unwrap();
    world
}

#[test]
fn exempts_a_new_id_only_after_a_recent_failure_of_its_head_s_store() {
    let slot = Slot(1);
    for (cut_slot, store_index, delay_ms, expected) in
        [(1, 1, 2000, true), (1, 1, 8000, false), (1, 2, 2000, false), (2, 1, 2000, false)]
    {
        let mut world = create_world();
        world.inject_fault(Fault::CutLinks {
            senders: vec![NodeId::Replica(Slot(cut_slot))],
            receivers: vec![NodeId::Store(store_index)],
            cut: Cut::Drop,
            duration_ms: 2000,
        });
        let head = Head { id: ReplicaId { slot, nonce: 0 }, ..Head::default() };
        world
            .checker
            .check_store_write(
                world.now_ms + delay_ms,
                4,
                ObjectName::Head(head.id.slot.0),
                Content::Head(head),
            )
            .unwrap();
        assert_eq!(
            world.checker.stores.has_lost_head(slot),
            expected,
            "cut_slot {cut_slot}, store_index {store_index}, delay_ms {delay_ms}"
        );
    }
}

#[test]
fn rejects_a_recovery_with_a_key_that_no_entry_has_frozen() {
    let mut world = create_world();
    let leader = world.get_replica(NodeId::Replica(world.find_leader().unwrap()));
    let state = leader.process.as_mut().unwrap().memory.replica.get_speculative_state_mut();
    leafsign_ledger::state::SharedKey::make_mut(state.unwrap().keys.get_mut(0).unwrap())
        .is_frozen = true;
    let violation = world.wait_for_recovery().unwrap_err();
    assert!(violation.description.contains("KeyFrozen without a cause"), "{violation}");
}

#[test]
fn explains_an_exhausted_key_only_after_its_last_leaf() {
    let mut world = create_world();
    let request = super::Request::Admin(super::create_key_request("small", "h5w2", 40));
    world.call_signer(0, request, 10_000).unwrap();
    for _ in 0..32 {
        assert!(!world.checker.is_refusal_explained("small", ErrorCode::KeyExhausted));
        let request = world.create_sign_request("small");
        world.call_signer(0, request, 10_000).unwrap();
    }
    assert!(world.checker.is_refusal_explained("small", ErrorCode::KeyExhausted));
    assert!(!world.checker.is_refusal_explained(MAIN_KEY, ErrorCode::KeyExhausted));
}
