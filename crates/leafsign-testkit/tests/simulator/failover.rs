//! The round trips that a change of leader costs, in simulated time; see journal/failover.md.
//!
//! Slots 0 and 3 are in central, 1 and 4 in west, and 2 in europe. Each region has one signer.

use leafsign_protocol::{Slot, Term};
use leafsign_testkit::simulator::{Cut, Fault, NodeId, Settings, Stop, World, run_scenario};

use crate::script::*;

const SEED_COUNT: u64 = 4;
pub const ALL_SIGNERS: &[usize] = &[0, 1, 2];
const CENTRAL_SLOTS: [Slot; 2] = [Slot(0), Slot(3)];

type LatencyScenario = fn(&mut World, NodeId) -> Outcome<Vec<u64>>;

pub fn create_regional_settings(replica_count: u8) -> Settings {
    let mut settings = Settings {
        replica_count,
        signer_count: 3,
        has_regions: true,
        step_ms: 1,
        max_job_delay_ms: 1,
        ..create_settings()
    };
    settings.timing.max_clock_error_ms = 1000;
    settings
}

fn assert_latency(limits_ms: [(u8, u64); 2], scenario: LatencyScenario) {
    assert_latency_with(create_regional_settings, limits_ms, scenario);
}

/// Asserts that no latency that `scenario` returns exceeds the limit for its count of replicas.
pub fn assert_latency_with(
    create_settings: fn(u8) -> Settings,
    limits_ms: [(u8, u64); 2],
    scenario: LatencyScenario,
) {
    let mut failures = Vec::new();
    for (replica_count, limit_ms) in limits_ms {
        for seed in 0..SEED_COUNT {
            let latencies_ms = measure_latencies(create_settings(replica_count), seed, scenario);
            failures.extend(
                latencies_ms
                    .iter()
                    .any(|latency_ms| *latency_ms > limit_ms)
                    .then_some((replica_count, seed)),
            );
        }
    }
    assert!(
        failures.is_empty(),
        "these replica counts and seeds exceed {limits_ms:?} ms: {failures:?}"
    );
}

/// Runs `scenario` once central leads. `seed` also shifts its phase against the heartbeats.
pub fn measure_latencies(settings: Settings, seed: u64, scenario: LatencyScenario) -> Vec<u64> {
    let (replica_count, mut latencies_ms) = (settings.replica_count, Vec::new());
    let report = run_scenario(seed, settings, |world| {
        assert!(world.run_until(10_000, is_leader_central)?, "the leader is not central");
        world.measure_max_latencies(ALL_SIGNERS, 1000 + 23 * seed)?;
        latencies_ms = scenario(world, NodeId::Replica(rank_slots(world)[0]))?;
        Ok(())
    });
    assert_eq!(report.violation, None, "{replica_count} replicas, seed {seed}");
    println!("{replica_count} replicas, seed {seed}: {latencies_ms:?} ms");
    latencies_ms
}

pub fn is_leader_central(world: &World) -> bool {
    world.find_leader().is_some_and(|leader| CENTRAL_SLOTS.contains(&leader))
}

pub fn list_central_replicas(world: &World) -> Vec<NodeId> {
    let slots = world.list_slots().into_iter();
    slots.filter(|slot| CENTRAL_SLOTS.contains(slot)).map(NodeId::Replica).collect()
}

fn find_term(world: &World) -> Option<Term> {
    world.list_statuses().filter_map(|status| Some(status.last_log?.term)).max()
}

fn stop_leader(world: &mut World, leader: NodeId, how: Stop) -> Outcome<Vec<u64>> {
    world.inject_fault(Fault::Stop { nodes: vec![leader], how, downtime_ms: 3000 });
    world.measure_max_latencies(ALL_SIGNERS, 1500)
}

/// Cuts the links between the leader and europe, and asserts that the leader stays.
fn cut_follower(world: &mut World, leader: NodeId, cut: Cut) -> Outcome<Vec<u64>> {
    let (term, follower) = (find_term(world), NodeId::Replica(Slot(2)));
    let nodes = vec![leader, follower];
    world.inject_fault(Fault::CutLinks {
        senders: nodes.clone(),
        receivers: nodes,
        cut,
        duration_ms: 1200,
    });
    let latencies_ms = world.measure_max_latencies(&[0, 1], 2500)?;
    assert_eq!(find_term(world), term, "one follower's link caused an election");
    Ok(latencies_ms)
}

#[test]
fn power_loss_costs_the_timeout_and_two_round_trips() {
    assert_latency([(3, 670), (5, 510)], |world, leader| {
        stop_leader(world, leader, Stop::PowerLoss)
    });
}

#[test]
fn region_loss_costs_the_timeout_and_two_round_trips() {
    assert_latency([(3, 640), (5, 640)], |world, _| {
        isolate(world, list_central_replicas(world), 3000);
        world.measure_max_latencies(&[1, 2], 1500)
    });
}

#[test]
fn crash_of_the_leader_is_noticed_before_the_election_timeout() {
    assert_latency([(3, 430), (5, 300)], |world, leader| {
        kill(world, vec![leader], 3000);
        world.measure_max_latencies(&[1, 2], 1500)
    });
}

#[test]
fn restart_of_the_leader_is_noticed_before_the_election_timeout() {
    assert_latency([(3, 430), (5, 300)], |world, leader| {
        world.inject_fault(Fault::Stop {
            nodes: vec![leader],
            how: Stop::PowerLoss,
            downtime_ms: 0,
        });
        world.measure_max_latencies(&[1, 2], 1500)
    });
}

#[test]
fn handover_on_shutdown_costs_two_round_trips() {
    assert_latency([(3, 320), (5, 210)], |world, leader| {
        stop_leader(world, leader, Stop::Terminate)
    });
}

#[test]
fn handover_to_a_returning_central_replica_costs_two_round_trips() {
    assert_latency([(3, 310), (5, 310)], |world, _| {
        kill(world, list_central_replicas(world), 2000);
        world.run_for(2000)?;
        let latencies_ms = world.measure_max_latencies(ALL_SIGNERS, 9000)?;
        assert!(is_leader_central(world), "leadership did not return to central");
        Ok(latencies_ms)
    });
}

#[test]
fn stalled_link_of_one_follower_starts_no_election() {
    assert_latency([(3, 80), (5, 80)], |world, leader| cut_follower(world, leader, Cut::Hold));
}

#[test]
fn closed_connection_of_one_follower_starts_no_election() {
    assert_latency([(3, 80), (5, 80)], |world, leader| cut_follower(world, leader, Cut::Reset));
}

#[test]
fn voter_with_a_shorter_log_costs_no_extra_round_trip() {
    assert_latency([(3, 650), (5, 650)], |world, leader| {
        let (senders, receivers) = (vec![leader], vec![NodeId::Replica(Slot(2))]);
        world.inject_fault(Fault::CutLinks {
            senders,
            receivers,
            cut: Cut::Drop,
            duration_ms: 500,
        });
        world.run_for(120)?;
        isolate(world, list_central_replicas(world), 3000);
        world.measure_max_latencies(&[1, 2], 1500)
    });
}

#[test]
fn leader_whose_round_trips_exceed_the_election_timeout_costs_its_signers_one_of_them() {
    assert_latency([(3, 400), (5, 400)], |world, leader| {
        for follower in list_replicas(world) {
            world.set_latency(follower, leader, 350);
        }
        world.measure_max_latencies(&[0], 3000)
    });
}

#[test]
fn lagging_central_replica_gets_no_handover() {
    assert_latency([(3, 160), (5, 160)], |world, _| {
        kill(world, list_central_replicas(world), 2000);
        world.run_for(2000)?;
        assert!(world.run_until(5000, World::are_all_replicas_ready)?, "central did not rejoin");
        let leader = NodeId::Replica(rank_slots(world)[0]);
        for central in list_central_replicas(world) {
            world.set_latency(leader, central, 600);
        }
        let latencies_ms = world.measure_max_latencies(&[1, 2], 5000)?;
        assert!(!is_leader_central(world), "a lagging replica leads");
        // The final check needs every replica ready, and one that lags is not.
        world.place_in_regions();
        Ok(latencies_ms)
    });
}

/// The queue is too short for a lag, and longer than what central's position saves.
#[test]
fn central_replica_behind_a_queue_gets_no_handover_until_it_drains() {
    assert_latency([(3, 160), (5, 160)], |world, _| {
        kill(world, list_central_replicas(world), 2000);
        world.run_for(2000)?;
        assert!(world.run_until(5000, World::are_all_replicas_ready)?, "central did not rejoin");
        let central = list_central_replicas(world);
        for to in list_replicas(world).into_iter().filter(|node| !central.contains(node)) {
            central.iter().for_each(|from| world.set_latency(*from, to, 110));
        }
        let latencies_ms = world.measure_max_latencies(&[1, 2], 5000)?;
        assert!(!is_leader_central(world), "a replica behind a queue leads");
        world.place_in_regions();
        assert!(world.run_until(5000, is_leader_central)?, "leadership did not return to central");
        Ok(latencies_ms)
    });
}

#[test]
fn leader_that_a_failed_candidate_deposed_campaigns_at_once() {
    assert_latency([(3, 700), (5, 460)], |world, leader| {
        // The links recover after one follower has started a campaign, and before the others vote.
        let (senders, receivers) = (vec![leader], list_replicas(world));
        world.inject_fault(Fault::CutLinks {
            senders,
            receivers,
            cut: Cut::Hold,
            duration_ms: 330,
        });
        world.measure_max_latencies(ALL_SIGNERS, 1500)
    });
}

#[test]
fn leader_that_cannot_receive_stops_appending() {
    assert_latency([(3, 1100), (5, 950)], |world, leader| {
        let (senders, receivers) = (world.list_nodes(), vec![leader]);
        world.inject_fault(Fault::CutLinks {
            senders,
            receivers,
            cut: Cut::Drop,
            duration_ms: 3000,
        });
        world.measure_max_latencies(&[1, 2], 2000)
    });
}
