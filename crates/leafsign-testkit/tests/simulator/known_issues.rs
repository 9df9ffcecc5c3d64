//! The README's known issues that the simulator can show. Each test is expected to fail.

use leafsign_testkit::simulator::{
    Cut, Fault, MAIN_KEY, NodeId, Settings, StoreDegradation, World, run_scenario,
};

use crate::script::*;
use crate::seals::create_tolerant_settings;

/// Outlasts every scenario.
pub const FAULT_DURATION_MS: u64 = 3_600_000;
const MAX_FAILOVER_MS: u64 = 3000;

/// Returns the result of `scenario`, which must violate none of the simulator's properties.
pub fn observe_scenario<T>(scenario: fn(&mut World) -> Outcome<T>) -> T {
    let mut result = None;
    let settings = Settings { has_regions: true, ..create_tolerant_settings(3) };
    let report = run_scenario(0, settings, |world| {
        keep_signing(world, 1000)?;
        scenario(world).map(|value| result = Some(value))
    });
    assert_eq!(report.violation, None);
    result.expect("the scenario ran to its end")
}

/// Sends new requests until one is signed, and returns whether that took at most `timeout_ms`.
fn try_sign_within(world: &mut World, timeout_ms: u64) -> Outcome<bool> {
    let deadline_ms = world.now_ms + timeout_ms;
    while world.now_ms < deadline_ms {
        if try_sign(world, 0, MAIN_KEY, deadline_ms - world.now_ms)? {
            return Ok(true);
        }
        world.run_for(50)?;
    }
    Ok(false)
}

/// Returns whether signing outlasts the leaves that are already reserved and built.
fn try_sign_beyond_reserve(world: &mut World) -> Outcome<bool> {
    (0..2500).try_fold(true, |is_signed, _| Ok(is_signed && try_sign_within(world, 10_000)?))
}

#[test]
#[should_panic(expected = "known issue: a leader that no signer reaches keeps leading")]
fn known_issue_signing_continues_when_no_signer_reaches_the_leader() {
    let is_signed = observe_scenario(|world| {
        let (replica, signer) = (rank_replicas(world)[0], NodeId::Signer(0));
        cut_links(world, vec![signer], vec![replica], Cut::Drop, FAULT_DURATION_MS);
        cut_links(world, vec![replica], vec![signer], Cut::Drop, FAULT_DURATION_MS);
        try_sign_beyond_reserve(world)
    });
    assert!(is_signed, "known issue: a leader that no signer reaches keeps leading");
}

#[test]
#[should_panic(expected = "known issue: a follower whose disk hangs is ready")]
fn known_issue_follower_with_a_hung_disk_is_not_ready() {
    let is_ready = observe_scenario(|world| {
        let follower = rank_slots(world)[2];
        world.set_disk_delay(follower, FAULT_DURATION_MS);
        keep_signing(world, 30_000)?;
        let is_ready = world.are_all_replicas_ready();
        kill(world, vec![NodeId::Replica(follower)], 0);
        Ok(is_ready)
    });
    assert!(!is_ready, "known issue: a follower whose disk hangs is ready");
}

#[test]
#[should_panic(expected = "known issue: slow stores make elections time out")]
fn known_issue_failover_with_slow_stores_adds_only_their_latency() {
    let is_signed = observe_scenario(|world| {
        const DELAY_MS: u64 = 700;
        let until_ms = world.now_ms + FAULT_DURATION_MS;
        let degradation = StoreDegradation { delay_ms: DELAY_MS, until_ms, ..Default::default() };
        world.inject_fault(Fault::DegradeStores { store_indexes: vec![0, 1, 2], degradation });
        keep_signing(world, 5000)?;
        kill(world, vec![rank_replicas(world)[0]], FAULT_DURATION_MS);
        // Two votes, the new leader's first entry, the record and the binding are written in turn.
        try_sign_within(world, MAX_FAILOVER_MS + 5 * DELAY_MS)
    });
    assert!(is_signed, "known issue: slow stores make elections time out");
}
