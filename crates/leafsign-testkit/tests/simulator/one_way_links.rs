//! A replica that sends, but receives nothing from its peers, counts as missing in an outage.

use leafsign_protocol::Slot;
use leafsign_testkit::simulator::{Cut, Fault, NodeId, World};

use crate::script::*;

fn cut_inbound_links(world: &mut World, slot: u8) {
    let receiver = NodeId::Replica(Slot(slot));
    let senders = list_replicas(world).into_iter().filter(|node| *node != receiver).collect();
    cut_links(world, senders, vec![receiver], Cut::Drop, 60_000);
}

#[test]
fn unseals_a_majority_beside_a_replica_that_receives_nothing() {
    for slot in 0..3 {
        assert_passes(&create_settings(), |world| {
            cut_inbound_links(world, slot);
            keep_signing(world, 3000)?;
            kill(world, world.list_nodes(), 100);
            world.run_for(200)?;
            wait_for_seal(world)?;
            world.recover_nothing_lost()?.expect("the majority is unsealed");
            world.run_for(UNSEAL_NOTICE_MS)?;
            keep_signing(world, 500)
        });
    }
}

#[test]
fn refuses_to_recover_without_the_higher_log_of_a_replica_that_receives_nothing() {
    assert_passes(&create_settings(), |world| {
        keep_signing(world, 500)?;
        world.inject_fault(Fault::TakeSnapshot);
        keep_signing(world, 2000)?;
        drop_frames_in_flight(world)?;
        cut_inbound_links(world, 2);
        let mut nodes = world.list_nodes();
        nodes.retain(|node| *node != NodeId::Replica(Slot(2)));
        world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
        world.run_for(6000)?;
        assert!(world.recover_nothing_lost()?.is_err(), "the rollback is accepted");
        world.keep_all_replicas(true);
        assert!(
            world.recover_restored(world.create_restore_request())?.is_err(),
            "the higher log is lost"
        );
        Ok(())
    });
}
