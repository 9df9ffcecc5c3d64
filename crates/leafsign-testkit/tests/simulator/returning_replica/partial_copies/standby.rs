//! A partial copy that votes, but reports that it is not ready because a full copy is.

use leafsign_protocol::operator::OperatorError;
use leafsign_testkit::simulator::Cut;

use super::*;

/// Signs the old requests, and turns each of `slots` into a partial copy that votes.
fn create_partial_copies(world: &mut World, slots: &[Slot]) -> Outcome {
    sign_old_requests(world)?;
    for &slot in slots {
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Replica(slot)]));
        world.run_for(100)?;
        assert!(world.run_until(TIMEOUT_MS, |world| is_partial_voter(world, slot))?);
    }
    keep_signing(world, 1000)
}

#[test]
fn partial_copies_serve_if_no_signer_reaches_the_full_copy() {
    assert_passes(&create_partial_settings(), |world| {
        create_partial_copies(world, &[Slot(1), Slot(2)])?;
        let (replica, signer) = (NodeId::Replica(Slot(0)), NodeId::Signer(0));
        cut_links(world, vec![signer], vec![replica], Cut::Drop, FAULT_DURATION_MS);
        cut_links(world, vec![replica], vec![signer], Cut::Drop, FAULT_DURATION_MS);
        let is_signed = try_sign_within(world, TIMEOUT_MS)?;
        assert!(is_partial_voter(world, Slot(1)) && is_partial_voter(world, Slot(2)));
        assert!(is_signed, "partial copies yield to an unreachable full copy");
        // Only a leader that a signer reaches gets new trees.
        assert!(
            world.run_until(TIMEOUT_MS, |world| world
                .find_leader()
                .is_some_and(|it| it != Slot(0)))?
        );
        keep_signing(world, 10_000)?;
        assert_ne!(world.find_leader(), Some(Slot(0)));
        finish_copy(world)
    });
}

#[test]
fn move_finishes_beside_a_partial_copy() {
    assert_passes(&create_partial_settings(), |world| {
        create_partial_copies(world, &[Slot(2)])?;
        world.inject_fault(Fault::MoveStores(2));
        let is_finished = world.run_until(TIMEOUT_MS, World::is_move_finished)?;
        assert!(world.run_until(5000, |world| is_partial_voter(world, Slot(2)))?);
        sign(world, MAIN_KEY)?;
        assert!(is_finished, "a partial copy blocks a move");
        finish_copy(world)
    });
}

/// A full copy must become ready before ledger-0 does, so the restart is repeated.
#[test]
fn partial_copy_reports_the_success_of_its_recovery() {
    assert_passes(&create_partial_settings(), |world| {
        create_partial_copies(world, &[Slot(0)])?;
        for _ in 0..5 {
            world.run_for(1000)?;
            kill(world, world.list_nodes(), 0);
            wait_for_seal(world)?;
            let reply = world.recover_nothing_lost()?;
            assert!(try_sign_within(world, TIMEOUT_MS)?, "no request is signed after {reply:?}");
            assert!(
                !matches!(&reply, Err(OperatorError::Refused(cause)) if cause.contains("did not serve")),
                "a partial copy reports a successful recovery as refused"
            );
            reply.expect("nothing shows a loss");
        }
        finish_copy(world)
    });
}
