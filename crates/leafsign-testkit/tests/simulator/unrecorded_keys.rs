//! A key's creation ends, and names the cause, while no majority of the stores can record the key.

use leafsign_ledger::reservations::ObjectName;
use leafsign_protocol::ErrorCode;
use leafsign_protocol::admin::AdminRequest;
use leafsign_testkit::simulator::{Answer, Fault, NodeId, Request, World, create_key_request};

use crate::script::*;

fn assert_creation_names_the_stores(world: &mut World) -> Outcome {
    let request = Request::Admin(create_key_request("new", "h5w2", 40));
    let answer = world.call_signer(0, request, 20_000)?;
    assert!(
        matches!(&answer, Some(Answer::Refusal(problem))
            if problem.code == ErrorCode::Unavailable && problem.detail.contains("reservation stores")),
        "{answer:?}"
    );
    Ok(())
}

#[test]
fn answers_a_key_creation_while_most_records_are_lost() {
    // The replicas notice the loss only after the first delay.
    for delay_ms in [0, 5000] {
        assert_passes(&create_settings(), |world| {
            (0..2).for_each(|index| world.delete_object(NodeId::Store(index), ObjectName::Record));
            world.run_for(delay_ms)?;
            assert_creation_names_the_stores(world)?;
            if delay_ms > 0 {
                let request = Request::Admin(AdminRequest::GetKey { name: "new".into() });
                let answer = world.call_signer(0, request, 5000)?;
                assert!(
                    matches!(&answer, Some(Answer::Refusal(it)) if it.code == ErrorCode::NotFound)
                );
            }
            world.inject_fault(Fault::EraseDisks(world.list_stores()));
            kill(world, world.list_nodes(), 100);
            wait_for_seal(world)?;
            start_generation(world).map(drop)
        });
    }
}

#[test]
fn answers_a_key_creation_while_most_records_refuse_writes() {
    assert_passes(&create_settings(), |world| {
        refuse_record_writes(world, 25_000);
        assert_creation_names_the_stores(world)?;
        world.run_for(25_000)?;
        assert!(try_sign_with_key_within(world, "new", 10_000)?, "the created key does not sign");
        Ok(())
    });
}
