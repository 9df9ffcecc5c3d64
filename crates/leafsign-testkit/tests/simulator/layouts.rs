//! Every count of replicas, and above all six in three regions, each with its own store (H10).
//!
//! Slots and stores 0 and 3 are in central, 1 and 4 in west, and 2 and 5 in europe.

use leafsign_protocol::Slot;
use leafsign_protocol::mutants::Mutant;
use leafsign_testkit::simulator::{
    AlteredState, Cut, Fault, MAIN_KEY, NodeId, Property, SeedRunner, Settings, Stop, World,
    run_layout_seed,
};

use crate::failover::create_regional_settings;
use crate::script::*;

const LAYOUT_SEED_COUNT: u64 = 60;
const RESUME_TIMEOUT_MS: u64 = 3000;

fn create_six_settings() -> Settings {
    Settings { replica_count: 6, store_count: 6, ..create_settings() }
}

fn create_distant_settings() -> Settings {
    Settings { store_count: 6, ..create_regional_settings(6) }
}

fn get_own_store(replica: NodeId) -> NodeId {
    NodeId::Store(replica.get_slot().expect("it is a replica").0.into())
}

fn list_region(region: u8) -> Vec<NodeId> {
    [region, region + 3].map(|slot| NodeId::Replica(Slot(slot))).into()
}

fn stop_region(world: &mut World, region: u8) {
    let nodes = list_region(region);
    isolate(world, nodes.iter().copied().map(get_own_store).collect(), FAULT_DURATION_MS);
    world.inject_fault(Fault::Stop { nodes, how: Stop::PowerLoss, downtime_ms: FAULT_DURATION_MS });
}

fn assert_resumes(world: &mut World) -> Outcome {
    assert!(try_sign_within(world, RESUME_TIMEOUT_MS)?, "signing did not resume");
    Ok(())
}

#[test]
fn keeps_the_promises_with_every_count_of_replicas() {
    let summary = SeedRunner::default().run_seeds(0..LAYOUT_SEED_COUNT, run_layout_seed, |_, _| {});
    assert!(summary.violations.is_empty(), "{}", summary.describe_violations());
}

/// Applies `create_fault` to each running replica in turn. It lasts for `duration_ms`.
fn assert_resumes_beside_lost_region(
    duration_ms: u64,
    create_fault: fn(Vec<NodeId>, u64) -> Fault,
) {
    assert_passes(&create_distant_settings(), |world| {
        stop_region(world, 2);
        for node in [0, 1].into_iter().flat_map(list_region) {
            keep_signing(world, 1000)?;
            world.inject_fault(create_fault(vec![node], duration_ms));
            world.run_for(duration_ms + 10)?;
            assert_resumes(world)?;
        }
        Ok(())
    });
}

#[test]
fn resumes_after_each_restart_while_a_region_is_down() {
    assert_resumes_beside_lost_region(200, |nodes, downtime_ms| Fault::Stop {
        nodes,
        how: Stop::Kill,
        downtime_ms,
    });
}

#[test]
fn resumes_after_each_pause_while_a_region_is_down() {
    assert_resumes_beside_lost_region(3000, |nodes, duration_ms| Fault::Freeze {
        nodes,
        duration_ms,
    });
}

#[test]
fn resumes_after_each_clock_step_while_a_region_is_down() {
    assert_resumes_beside_lost_region(2000, |nodes, duration_ms| Fault::SetClocks {
        nodes,
        offset_ms: 30_000,
        duration_ms,
    });
}

#[test]
fn resumes_with_a_replica_that_returns_late_while_a_region_is_down() {
    assert_passes(&Settings { log_retention_len: 0, ..create_six_settings() }, |world| {
        let late = list_region(0)[0];
        kill(world, vec![late], 4000);
        keep_signing(world, 3000)?;
        stop_region(world, 2);
        world.run_for(1000)?;
        assert_resumes(world)
    });
}

#[test]
fn resumes_after_a_restart_of_all_replicas_beside_an_emptied_store() {
    assert_passes(&create_distant_settings(), |world| {
        keep_signing(world, 500)?;
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(0)]));
        kill(world, list_replicas(world), 100);
        world.run_for(110)?;
        assert_resumes(world)
    });
}

/// Signs without `lagging`, and then stops the other replicas and erases the signer.
fn sign_and_stop_majority(world: &mut World, lagging: Vec<NodeId>) -> Outcome {
    keep_signing(world, 1000)?;
    world.inject_fault(Fault::TakeSnapshot);
    let mut majority = list_replicas(world);
    majority.retain(|node| !lagging.contains(node));
    let nodes = lagging;
    world.inject_fault(Fault::Isolate { nodes, cut: Cut::Drop, duration_ms: 2500 });
    let end_ms = world.now_ms + 2500;
    keep_signing(world, 1500)?;
    drop_frames_in_flight(world)?;
    kill(world, majority, FAULT_DURATION_MS);
    world.inject_fault(Fault::EraseDisks(vec![NodeId::Signer(0)]));
    world.run_for(end_ms - world.now_ms)
}

/// Requires that nothing is signed until the stopped replicas return, and that they skip no leaf.
fn assert_waits_for_majority(world: &mut World) -> Outcome {
    for _ in 0..10 {
        assert!(!try_sign(world, 0, MAIN_KEY, 400)?, "a log that lacks a commit signed");
        world.run_for(100)?;
    }
    world.end_faults();
    assert!(try_sign_within(world, 10_000)?, "signing did not resume");
    assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
    Ok(())
}

#[test]
fn waits_for_the_absent_region_after_the_rollback_of_another() {
    let mut settings = create_six_settings();
    settings.timing.session_timeout_ms = 60_000;
    assert_caught(Mutant::IgnoresRegions, Property::Stability, settings, |world| {
        sign_and_stop_majority(world, list_region(2))?;
        let mut nodes = list_region(1);
        nodes.extend(list_region(1).into_iter().map(get_own_store));
        world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
        assert_waits_for_majority(world)
    });
}

#[test]
fn advises_nothing_lost_after_the_rollback_of_a_region() {
    assert_passes(&create_six_settings(), |world| {
        sign_and_stop_majority(world, list_region(2))?;
        let mut nodes = list_region(1);
        nodes.extend(list_region(1).into_iter().map(get_own_store));
        world.inject_fault(Fault::RestoreDisks { nodes, snapshot: 0 });
        kill(world, list_replicas(world), 100);
        let advice = wait_for_seal(world)?;
        let (cheapest_remedy, _) = advice.split_once("--nothing-lost").expect(&advice);
        assert!(cheapest_remedy.contains("only those of one region"), "{advice}");
        recover_nothing_lost(world)?;
        assert_eq!(get_key_status(world, MAIN_KEY)?.skipped, 0);
        keep_signing(world, 500)
    });
}

#[test]
fn memory_revert_of_one_replica_with_its_store_forks_nothing() {
    let mut settings = create_six_settings();
    (settings.timing.max_pause_ms, settings.timing.max_clock_error_ms) = (10_000, 10_000);
    assert_passes(&settings, |world| {
        let nodes = rank_replicas(world);
        sign_and_stop_majority(world, nodes[4..].to_vec())?;
        world.inject_fault(Fault::RestoreDisks {
            nodes: vec![get_own_store(nodes[1])],
            snapshot: 0,
        });
        let reverted = vec![nodes[1]];
        world.inject_fault(Fault::RevertMemory {
            nodes: reverted,
            snapshot: 0,
            lag_duration_ms: 0,
        });
        assert!(!try_sign_within(world, 2000)?, "three of six replicas signed");
        // Any fourth voter has every commit.
        kill(world, vec![nodes[2]], 0);
        assert!(try_sign_within(world, 10_000)?, "signing did not resume");
        Ok(())
    });
}

#[test]
fn commit_waits_only_for_the_nearest_region() {
    let measure_latencies = |settings: Settings| {
        let mut latencies_ms = Vec::new();
        let report = leafsign_testkit::simulator::run_scenario(0, settings, |world| {
            world.run_for(8000)?;
            latencies_ms = world.measure_max_latencies(&[0, 1, 2], 1000)?;
            Ok(())
        });
        assert_eq!(report.violation, None);
        latencies_ms
    };
    let three_ms = measure_latencies(create_regional_settings(3));
    let six_ms = measure_latencies(create_distant_settings());
    println!("three replicas: {three_ms:?} ms, six: {six_ms:?} ms");
    // The farther region answers the leader 15 ms later.
    let is_near = |(three_ms, six_ms): (&u64, &u64)| *six_ms < three_ms + 10;
    assert!(std::iter::zip(&three_ms, &six_ms).all(is_near), "{six_ms:?} against {three_ms:?}");
}

/// Returns the bytes of appends that each region gets from other regions during a burst of requests.
fn measure_crossing_lens(world: &mut World) -> Outcome<Vec<u64>> {
    let leader = NodeId::Replica(world.find_leader().expect("a replica leads"));
    let measure = |world: &World, node: &NodeId| world.get_link_bulk_len(leader, *node);
    let nodes = Vec::from_iter((0..3).flat_map(list_region));
    let before = Vec::from_iter(nodes.iter().map(|node| measure(world, node)));
    for _ in 0..20 {
        send_refused_requests(world, 50);
        world.run_for(50)?;
    }
    let lens = std::iter::zip(&nodes, before).map(|(node, before)| measure(world, node) - before);
    Ok(Vec::from_iter(lens).chunks(2).map(|pair| pair[0] + pair[1]).collect())
}

#[test]
fn sends_each_entry_once_to_each_region() {
    assert_passes(&create_distant_settings(), |world| {
        world.run_for(8000)?;
        // The leader's own region has a single follower.
        let lens = measure_crossing_lens(world)?;
        let (min_len, max_len) = (*lens.iter().min().unwrap(), *lens.iter().max().unwrap());
        assert!(min_len > 20_000 && max_len < min_len * 11 / 10, "{lens:?}");
        Ok(())
    });
}

#[test]
fn commits_through_a_region_whose_replicas_do_not_reach_each_other() {
    assert_passes(&create_distant_settings(), |world| {
        stop_region(world, 2);
        keep_signing(world, 5000)?;
        for nodes in [0, 1].map(list_region) {
            if !nodes.contains(&rank_replicas(world)[0]) {
                cut_links(world, nodes.clone(), nodes, Cut::Hold, FAULT_DURATION_MS);
            }
        }
        // The leader tries the forwarder again in this time.
        let max_latency_ms = world.measure_max_sign_latencies(&[0], 2000)?[0];
        assert!(max_latency_ms < 1500, "a request took {max_latency_ms} ms");
        keep_signing(world, 6000)
    });
}

/// No peer checks its decisions (D1), so it cannot tell its altered state from a correct one.
#[test]
fn shows_limit_of_a_memory_fault_in_the_only_replica() {
    let settings = Settings { replica_count: 1, store_count: 1, ..create_settings() };
    let mut violations = run_on_seeds(&settings, |world| {
        keep_signing(world, 500)?;
        world.inject_fault(Fault::AlterState { slot: Slot(0), state: AlteredState::Both });
        send_burst(world, 4)
    })
    .filter_map(|report| report.violation);
    assert!(violations.any(|violation| violation.property == Property::LeafUniqueness));
}

#[test]
fn leader_that_reaches_only_half_of_the_stores_hands_over() {
    assert_passes(&create_six_settings(), |world| {
        keep_signing(world, 1000)?;
        let leader = rank_replicas(world)[0];
        let stores = world.list_stores().into_iter().filter(|it| *it != get_own_store(leader));
        cut_links(world, vec![leader], stores.take(3).collect(), Cut::Drop, 60_000);
        let has_handed_over =
            |world: &World| world.find_leader().is_some_and(|slot| NodeId::Replica(slot) != leader);
        assert!(world.run_until(20_000, has_handed_over)?, "{leader:?} still leads");
        assert_resumes(world)
    });
}

#[test]
fn recovers_by_a_generation_after_the_loss_of_half_of_the_stores() {
    assert_passes(&create_six_settings(), |world| {
        keep_signing(world, 500)?;
        world.inject_fault(Fault::EraseDisks((0..3).map(NodeId::Store).collect()));
        world.run_for(3000)?;
        let advice = wait_for_seal(world)?;
        assert!(advice.contains("--generation"), "{advice}");
        start_generation(world)?;
        keep_signing(world, 300)
    });
}
