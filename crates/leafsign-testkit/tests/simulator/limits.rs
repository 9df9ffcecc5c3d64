//! Each stated limit is real: its scenario breaks a promise, and the simulator counts an exemption.

use leafsign_testkit::simulator::{AlteredState, Cut, Fault, Settings};

use crate::rollbacks::sign_after_snapshot;
use crate::script::*;

#[test]
fn exempts_stores_that_were_rolled_back_with_everything_else_if_the_operator_denies_it() {
    assert_counted("exemption.UnreportedStoreRollback", &create_settings(), |world| {
        sign_after_snapshot(world)?;
        world.inject_fault(Fault::RestoreDisks { nodes: world.list_endpoints(), snapshot: 0 });
        wait_for_seal(world)?;
        world.recover_nothing_lost().map(drop)
    });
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
