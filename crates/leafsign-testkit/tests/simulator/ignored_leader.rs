//! A leader whose clock is within the tolerance of its peers, but too far behind for the signers.

use leafsign_testkit::simulator::{Fault, NodeId, World};

use crate::script::*;
use crate::seals::create_tolerant_settings;

fn set_clock_offset(world: &mut World, nodes: &[NodeId], offset_ms: i64) {
    let (nodes, duration_ms) = (nodes.to_vec(), FAULT_DURATION_MS);
    world.inject_fault(Fault::SetClocks { nodes, offset_ms, duration_ms });
}

#[test]
fn signing_continues_when_the_signers_ignore_the_leader() {
    assert_passes(&create_tolerant_settings(3), |world| {
        keep_signing(world, 1000)?;
        let replicas = rank_replicas(world);
        set_clock_offset(world, &replicas[1..], -3000);
        // Each step is below `max_pause_ms`, so the leader sees no gap.
        for offset_ms in [-3000, -6000, -9000, -11_000] {
            set_clock_offset(world, &replicas[..1], offset_ms);
            keep_signing(world, 500)?;
        }
        for index in 0..2500 {
            let is_signed = try_sign_within(world, 10_000)?;
            assert_eq!(world.find_seal(), None);
            assert!(is_signed || index > 0, "the signer does not use the followers");
            assert!(is_signed, "a leader that the signers ignore gets no trees");
        }
        Ok(())
    });
}
