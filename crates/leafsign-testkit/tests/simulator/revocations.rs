//! A revoked signer signs through no replica. The simulator has no TLS, so only the replicas refuse it.

use leafsign_testkit::simulator::{Fault, MAIN_KEY, NodeId};

use crate::script::*;

#[test]
fn leader_refuses_a_signer_whose_home_does_not_know_its_revocation() {
    assert_passes(&create_settings(), |world| {
        choose_home(world, 2)?;
        sign(world, MAIN_KEY)?;
        world.revoke_signer(0, rank_slots(world)[0]);
        assert!(!try_sign(world, 0, MAIN_KEY, 5000)?);
        world.renew_signer(0);
        Ok(())
    });
}

#[test]
fn revocation_outlasts_the_only_disk_that_had_it_in_a_file() {
    assert_passes(&create_settings(), |world| {
        choose_home(world, 2)?;
        world.inject_fault(Fault::TakeSnapshot);
        let (leader, home) = (rank_replicas(world)[0], rank_slots(world)[2]);
        world.revoke_signer(0, home);
        world.run_for(4000)?;
        world.inject_fault(Fault::RestoreDisks { nodes: vec![NodeId::Replica(home)], snapshot: 0 });
        world.run_for(5000)?;
        assert!(!try_sign(world, 0, MAIN_KEY, 10_000)?);
        kill(world, vec![leader], 1000);
        world.run_for(5000)?;
        assert!(!try_sign(world, 0, MAIN_KEY, 10_000)?);
        world.renew_signer(0);
        world.run_for(2000)?;
        sign(world, MAIN_KEY)
    });
}
