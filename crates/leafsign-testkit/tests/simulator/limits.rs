//! Each stated limit is real: its scenario breaks a promise, and the simulator counts an exemption.

use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};
use leafsign_testkit::simulator::{
    AlteredState, Cut, Fault, MAIN_KEY, Property, Settings, World, run_scenario,
};

use crate::rollbacks::sign_after_snapshot;
use crate::script::*;

fn deny_rollback_of_everything(world: &mut World) -> Outcome {
    sign_after_snapshot(world)?;
    world.inject_fault(Fault::RestoreDisks { nodes: world.list_endpoints(), snapshot: 0 });
    wait_for_seal(world)?;
    recover_nothing_lost(world)
}

#[test]
fn exempts_stores_that_were_rolled_back_with_everything_else_if_the_operator_denies_it() {
    let name = "exemption.UnreportedStoreRollback";
    assert_counted(name, &create_settings(), deny_rollback_of_everything);
}

#[test]
fn catches_an_unrelated_reuse_after_an_exempt_one() {
    let report = run_scenario(0, create_settings(), |world| {
        deny_rollback_of_everything(world)?;
        keep_signing(world, 500)?;
        assert!(world.get_counters().contains_key("exemption.UnreportedStoreRollback"));
        ACTIVE_MUTANT.set(Some(Mutant::MatchesBySequenceNumber));
        world.inject_fault(Fault::CloneSigner { index: 0, shares_connection: true });
        for signer_index in 0..2 {
            let request = world.create_sign_request(MAIN_KEY);
            world.send_request(signer_index, request);
        }
        world.run_for(1000)
    });
    ACTIVE_MUTANT.set(None);
    assert_eq!(report.violation.map(|it| it.property), Some(Property::LeafUniqueness));
}

#[test]
fn needs_no_exemption_for_a_catch_up_from_an_altered_leader() {
    assert_passes(&Settings { log_retention_len: 0, ..create_settings() }, |world| {
        keep_signing(world, 1500)?;
        let (slots, nodes) = (rank_slots(world), rank_replicas(world));
        world.inject_fault(Fault::AlterState { slot: slots[0], state: AlteredState::Applied });
        cut_links(world, vec![nodes[1]], vec![nodes[2]], Cut::Drop, 2000);
        world.inject_fault(Fault::EraseDisks(vec![nodes[2]]));
        world.run_for(12_000)
    });
}

#[test]
fn recovers_with_a_new_key_if_the_main_key_is_exhausted() {
    let settings = Settings { key_params: "h5w2", ..create_settings() };
    assert_counted("exemption.KeyExhausted", &settings, |world| {
        (0..32).try_for_each(|_| sign(world, MAIN_KEY))
    });
}
