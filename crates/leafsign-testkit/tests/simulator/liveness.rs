//! While a connected majority with working stores exists, no request fails and none waits for more
//! than 3 s, whatever happens to everything else and however long that lasts.

use fastrand::Rng;
use leafsign_testkit::simulator::{
    Cut, Fault, MAIN_KEY, NodeId, Settings, Stop, StoreDegradation, World, run_scenario,
};
use rayon::prelude::*;

use crate::returning_replica::{assert_waits_for, assert_waits_for_store_of};
use crate::script::*;
use crate::seals::create_tolerant_settings;

const MAX_LATENCY_MS: u64 = 3000;
const FAULT_DURATION_MS: u64 = 16_000;
/// `LIVENESS_SEED_COUNT` overrides it.
const SEED_COUNT: u64 = 150;

pub fn create_regional_settings(replica_count: u8) -> Settings {
    Settings { signer_count: 3, has_regions: true, ..create_tolerant_settings(replica_count) }
}

/// Sends ten requests per second through a retrying client, and returns the longest latency.
pub fn measure_max_latency(world: &mut World, duration_ms: u64) -> Outcome<u64> {
    let request_count = duration_ms / 100;
    for _ in 0..request_count {
        let request = world.create_sign_request(MAIN_KEY);
        world.send_with_retries(request);
        world.run_for(100)?;
    }
    world.run_for(MAX_LATENCY_MS)?;
    let latencies_ms = world.take_call_results().into_iter().filter_map(|call| call.latency_ms);
    let latencies_ms = Vec::from_iter(latencies_ms);
    assert_eq!(latencies_ms.len() as u64, request_count, "a request has no answer");
    let max_latency_ms = latencies_ms.into_iter().max().expect("requests were sent");
    assert!(max_latency_ms <= MAX_LATENCY_MS, "a request took {max_latency_ms} ms");
    Ok(max_latency_ms)
}

/// Returns a majority of the replicas, the stores of their heads, and one signer.
fn choose_healthy_nodes(world: &World, rng: &mut Rng) -> Vec<NodeId> {
    let mut nodes = rng.choose_multiple(list_replicas(world), world.settings.get_majority_count());
    nodes.extend(nodes.clone().into_iter().map(get_head_store));
    nodes.push(NodeId::Signer(rng.usize(..world.settings.signer_count)));
    nodes
}

fn generate_fault(world: &World, node: NodeId, rng: &mut Rng) -> Fault {
    let (nodes, duration_ms) = (vec![node], FAULT_DURATION_MS);
    let cut = [Cut::Drop, Cut::Hold, Cut::Reset][rng.usize(..3)];
    let endpoints = world.list_endpoints();
    let others = match rng.u8(..4) {
        0 => endpoints,
        1 => world.list_stores(),
        2 => list_replicas(world),
        _ => endpoints.into_iter().filter(|_| rng.bool()).collect(),
    };
    match (rng.u8(..6), node) {
        (0 | 1, NodeId::Store(index)) => {
            let degradation = StoreDegradation {
                record_transfer_ms: 0,
                delay_ms: [0, 400, 3000][rng.usize(..3)],
                refuses_writes: rng.bool(),
                refuses_record_writes: false,
                lost_reply_percent: [0, 50, 100][rng.usize(..3)],
                until_ms: world.now_ms + duration_ms,
            };
            Fault::DegradeStores { store_indexes: vec![index], degradation }
        }
        (0, _) => Fault::Stop { nodes, how: Stop::PowerLoss, downtime_ms: duration_ms },
        (1, _) => Fault::Freeze { nodes, duration_ms },
        (2 | 3, _) => Fault::CutLinks { senders: nodes, receivers: others, cut, duration_ms },
        _ => Fault::CutLinks { senders: others, receivers: nodes, cut, duration_ms },
    }
}

fn run_lasting_faults(seed: u64) -> Result<u64, String> {
    let (mut rng, mut max_latency_ms) = (Rng::with_seed(seed), 0);
    let settings = create_regional_settings(if rng.bool() { 3 } else { 5 });
    let report = run_scenario(seed, settings, |world| {
        measure_max_latency(world, 1000)?;
        let healthy_nodes = choose_healthy_nodes(world, &mut rng);
        for node in world.list_endpoints() {
            for _ in 0..if healthy_nodes.contains(&node) { 0 } else { rng.u8(..3) } {
                world.inject_fault(generate_fault(world, node, &mut rng));
            }
        }
        max_latency_ms = measure_max_latency(world, 12_000)?;
        Ok(())
    });
    report.violation.map_or(Ok(max_latency_ms), |violation| Err(format!("{seed}: {violation}")))
}

#[test]
fn keeps_signing_under_random_lasting_faults() {
    let seed_count = std::env::var("LIVENESS_SEED_COUNT")
        .map_or(SEED_COUNT, |count| count.parse().expect("LIVENESS_SEED_COUNT is a number"));
    let results: Vec<_> = (0..seed_count).into_par_iter().map(run_lasting_faults).collect();
    let failures = Vec::from_iter(results.iter().filter_map(|result| result.clone().err()));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    println!("the longest latency was {:?} ms", results.into_iter().flatten().max());
}

#[test]
fn hands_over_when_only_the_leader_loses_the_stores() {
    assert_passes(&create_regional_settings(3), |world| {
        let leader = rank_replicas(world)[0];
        cut_links(world, vec![leader], world.list_stores(), Cut::Drop, FAULT_DURATION_MS);
        measure_max_latency(world, 12_000).map(drop)
    });
}

#[test]
fn elects_a_leader_once_confirmed_although_the_highest_log_cannot_reach_the_stores() {
    assert_passes(&create_regional_settings(3), |world| {
        sign(world, MAIN_KEY)?;
        let nodes = rank_replicas(world);
        isolate(world, nodes[1..].to_vec(), 150);
        try_sign(world, 0, MAIN_KEY, 150)?;
        cut_links(world, vec![nodes[0]], world.list_stores(), Cut::Drop, 60_000);
        kill(world, nodes.clone(), 0);
        // Its head has a mark that the other logs lack, as it would after the rollback of one of them.
        assert_waits_for_store_of(world, nodes[0])?;
        recover_nothing_lost(world)?;
        measure_max_latency(world, 6000).map(drop)
    });
}

#[test]
fn elects_a_leader_although_one_replica_of_five_only_sends() {
    assert_passes(&create_regional_settings(5), |world| {
        sign(world, MAIN_KEY)?;
        let nodes = rank_replicas(world);
        cut_links(world, world.list_endpoints(), vec![nodes[0]], Cut::Drop, FAULT_DURATION_MS);
        kill(world, nodes, 0);
        measure_max_latency(world, 6000).map(drop)
    });
}

#[test]
fn needs_no_operator_when_the_replicas_restart_after_the_sessions_expired() {
    assert_passes(&create_regional_settings(3), |world| {
        sign(world, MAIN_KEY)?;
        isolate(world, (0..3).map(NodeId::Signer).collect(), 7500);
        world.run_for(7000)?;
        kill(world, list_replicas(world), 0);
        world.run_for(500)?;
        measure_max_latency(world, 3000).map(drop)
    });
}

/// The absent follower voted for the successor while it was cut off, so its head refuses a proxy
/// write in the leader's ballot (H3).
#[test]
fn signs_after_a_restart_beside_an_absent_head_with_a_higher_vote() {
    for absent_rank in [1, 2] {
        // The restart is shorter than the suspicion timeout, so the leader does not resign.
        let mut settings = create_tolerant_settings(3);
        settings.timing.election_timeout_ms = 1000;
        let report = run_scenario(0, settings, |world| {
            keep_signing(world, 1000)?;
            let absent = rank_replicas(world)[absent_rank];
            world.inject_fault(Fault::Partition {
                nodes: vec![absent],
                cut: Cut::Drop,
                duration_ms: 60_000,
            });
            keep_signing(world, 500)?;
            kill(world, vec![absent], 60_000);
            keep_signing(world, 2000)?;
            let follower = rank_replicas(world).into_iter().rfind(|it| *it != absent);
            kill(world, Vec::from_iter(follower), 0);
            assert!(try_sign_within(world, 10_000)?, "absent_rank {absent_rank}");
            Ok(())
        });
        assert_eq!(report.violation, None);
    }
}

/// A step of the wall clock is all that a resumed memory snapshot shows (H9).
#[test]
fn waits_for_an_absent_region_after_a_clock_step_and_then_needs_no_operator() {
    assert_passes(&create_regional_settings(3), |world| {
        sign(world, MAIN_KEY)?;
        let absent = rank_replicas(world)[2];
        isolate(world, vec![absent, get_head_store(absent)], 30_000);
        keep_signing(world, 2000)?;
        let nodes = vec![rank_replicas(world)[0]];
        world.inject_fault(Fault::SetClocks { nodes, offset_ms: 15_000, duration_ms: 1000 });
        world.run_for(1000)?;
        assert_waits_for(world, absent)?;
        assert!(try_sign_within(world, 30_000)?, "the region's return did not end the wait");
        Ok(())
    });
}

/// That follower still hears every commit. Seed 255 of the random faults found it.
#[test]
fn signer_leaves_a_home_whose_frames_do_not_reach_the_leader() {
    assert_passes(&Settings { signer_count: 1, ..create_tolerant_settings(3) }, |world| {
        choose_home(world, 1)?;
        let nodes = rank_replicas(world);
        cut_links(world, vec![nodes[1]], vec![nodes[0]], Cut::Drop, FAULT_DURATION_MS);
        measure_max_latency(world, 6000).map(drop)
    });
    run_lasting_faults(255).unwrap();
}
