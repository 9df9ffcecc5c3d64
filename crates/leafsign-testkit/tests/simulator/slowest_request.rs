//! The slowest signature of a live region during a fault, in simulated time, at 100 requests a second
//! per region. No request is retried. `--nocapture` prints central's, west's and europe's.

use leafsign_protocol::Slot;
use leafsign_testkit::simulator::{Cut, Fault, NodeId, Settings, Stop, StoreDegradation, World};
use rayon::prelude::*;

use crate::failover::{
    ALL_SIGNERS, assert_latency_with, create_regional_settings, is_leader_central,
    list_central_replicas, measure_latencies,
};
use crate::script::*;

const LIMITS_MS: [(u8, u64); 2] = [(3, 450), (5, 450)];

/// Returns settings with a key that can reserve seconds of this load.
fn create_signing_settings(replica_count: u8) -> Settings {
    Settings {
        key_params: "h10w1/h10w1",
        max_rate: 1000,
        ..create_regional_settings(replica_count)
    }
}

/// Signs until the leases, the trees and the reserve have their steady size, and returns the latencies then.
fn warm_up(world: &mut World) -> Outcome<Vec<u64>> {
    world.measure_max_sign_latencies(ALL_SIGNERS, 2000)?;
    world.measure_max_sign_latencies(ALL_SIGNERS, 300)
}

fn list_west_replicas(world: &World) -> Vec<NodeId> {
    world.list_slots().into_iter().filter(|slot| slot.0 % 3 == 1).map(NodeId::Replica).collect()
}

fn create_power_loss(nodes: Vec<NodeId>, downtime_ms: u64) -> Fault {
    Fault::Stop { nodes, how: Stop::PowerLoss, downtime_ms }
}

/// Starts the fault while requests are in flight.
fn measure_fault(world: &mut World, signers: &[usize], fault: Fault) -> Outcome<Vec<u64>> {
    warm_up(world)?;
    world.inject_fault_after(200, fault);
    world.measure_max_sign_latencies(signers, 1700)
}

#[test]
fn stays_below_the_limit_without_a_fault() {
    assert_latency_with(create_signing_settings, [(3, 150), (5, 150)], |world, _| warm_up(world));
}

/// Through its home alone, a request of central would cross 65 and 140 ms.
#[test]
fn region_without_a_replica_takes_the_shortcut() {
    assert_latency_with(create_signing_settings, [(3, 160), (5, 160)], |world, _| {
        kill(world, list_central_replicas(world), 60_000);
        warm_up(world)
    });
}

/// Without the shortcut for its resent batches, central would take 440 ms.
#[test]
fn stays_below_the_limit_when_the_leader_loses_power() {
    assert_latency_with(create_signing_settings, [(3, 400), (5, 400)], |world, leader| {
        measure_fault(world, ALL_SIGNERS, create_power_loss(vec![leader], 3000))
    });
}

/// Europe applies the last entries, which west lacks until it leads. If west reported that as a lag, its
/// signer would submit every waiting request again, and fetch its leaf hashes across 140 ms.
#[test]
fn signer_stays_with_a_successor_that_lacks_the_last_entries() {
    assert_latency_with(create_signing_settings, LIMITS_MS, |world, leader| {
        warm_up(world)?;
        let (senders, receivers) = (vec![leader], list_west_replicas(world));
        let cut = Fault::CutLinks { senders, receivers, cut: Cut::Drop, duration_ms: 3000 };
        world.inject_fault_after(185, cut);
        world.inject_fault_after(200, create_power_loss(vec![leader], 3000));
        let count_resends =
            |world: &World| world.get_signer_metrics(1).unwrap().resent_submission_count;
        let earlier_count = count_resends(world);
        let latencies_ms = world.measure_max_sign_latencies(ALL_SIGNERS, 1000)?;
        assert_eq!(count_resends(world), earlier_count, "west's signer has left its replica");
        Ok(latencies_ms)
    });
}

/// A request waits for three writes in turn. The successor's own vote and the mark of its empty first
/// entry would each add one, which raises the mean by about 20 ms. One seed's result varies by as much,
/// with the phase of the fault against the heartbeats and the running write.
#[test]
fn failover_waits_for_no_avoidable_write_of_a_slow_store() {
    fn measure_failover(world: &mut World, leader: NodeId) -> Outcome<Vec<u64>> {
        let until_ms = world.now_ms + FAULT_DURATION_MS;
        let degradation = StoreDegradation { delay_ms: 20, until_ms, ..Default::default() };
        world.inject_fault(Fault::DegradeStores { store_indexes: vec![0, 1, 2], degradation });
        measure_fault(world, &[1, 2], create_power_loss(vec![leader], 3000))
    }
    for (replica_count, seed_count, mean_limit_ms, limit_ms) in
        [(3, 40, 452, 465), (5, 4, 390, 390)]
    {
        let measure_seed = |seed| {
            let settings = create_signing_settings(replica_count);
            measure_latencies(settings, seed, measure_failover).into_iter().max().unwrap()
        };
        let latencies_ms: Vec<_> = (0..seed_count).into_par_iter().map(measure_seed).collect();
        let mean_ms = latencies_ms.iter().sum::<u64>().div_ceil(seed_count);
        let max_ms = *latencies_ms.iter().max().unwrap();
        println!("{replica_count} replicas: mean {mean_ms} ms, maximum {max_ms} ms");
        assert!(
            mean_ms <= mean_limit_ms && max_ms <= limit_ms,
            "{replica_count} replicas have a mean of {mean_ms} ms and a maximum of {max_ms} ms, \
             expected at most {mean_limit_ms} and {limit_ms}: {latencies_ms:?}"
        );
    }
}

/// With the timeout that follows repeated false suspicions, it would take over 600 ms.
#[test]
fn earlier_stalls_of_the_hosts_do_not_delay_a_failover() {
    assert_latency_with(create_signing_settings, [(3, 400), (5, 400)], |world, leader| {
        for _ in 0..10 {
            for node in list_replicas(world) {
                let duration_ms = if node == leader { 60 } else { 150 };
                world.inject_fault(Fault::Freeze { nodes: vec![node], duration_ms });
                world.run_for(237)?;
            }
        }
        measure_fault(world, ALL_SIGNERS, create_power_loss(vec![leader], 3000))
    });
}

/// The limit includes 100 ms of downtime. A campaign after the election timeout would exceed it.
#[test]
fn signs_within_a_second_of_a_power_loss_of_all_replicas() {
    assert_latency_with(create_signing_settings, [(3, 1000), (5, 1000)], |world, _| {
        measure_fault(world, ALL_SIGNERS, create_power_loss(list_replicas(world), 100))
    });
}

#[test]
fn stays_below_the_limit_when_the_leader_s_region_goes_silent() {
    assert_latency_with(create_signing_settings, LIMITS_MS, |world, _| {
        let nodes =
            [list_central_replicas(world), vec![NodeId::Signer(0), NodeId::Store(0)]].concat();
        measure_fault(world, &[1, 2], Fault::Isolate { nodes, cut: Cut::Drop, duration_ms: 3000 })
    });
}

#[test]
fn stays_below_the_limit_when_the_leader_s_disk_is_slow() {
    assert_latency_with(create_signing_settings, LIMITS_MS, |world, leader| {
        warm_up(world)?;
        let slot = leader.get_slot().expect("the leader is a replica");
        world.set_disk_delay(slot, 1000);
        let latencies_ms = world.measure_max_sign_latencies(ALL_SIGNERS, 3000)?;
        world.set_disk_delay(slot, 0);
        Ok(latencies_ms)
    });
}

#[test]
fn stays_below_the_limit_when_one_link_of_the_leader_is_slow() {
    fn slow_link(world: &mut World, leader: NodeId, slot: Slot) -> Outcome<Vec<u64>> {
        warm_up(world)?;
        world.set_latency(leader, NodeId::Replica(slot), 600);
        world.set_latency(NodeId::Replica(slot), leader, 600);
        let latencies_ms = world.measure_max_sign_latencies(ALL_SIGNERS, 3000)?;
        world.place_in_regions();
        Ok(latencies_ms)
    }
    assert_latency_with(create_signing_settings, LIMITS_MS, |world, leader| {
        slow_link(world, leader, Slot(1))
    });
    assert_latency_with(create_signing_settings, LIMITS_MS, |world, leader| {
        slow_link(world, leader, Slot(2))
    });
}

#[test]
fn return_of_leadership_adds_under_100_ms() {
    assert_latency_with(create_signing_settings, [(3, 99), (5, 99)], |world, _| {
        kill(world, list_central_replicas(world), 2000);
        warm_up(world)?;
        assert!(world.run_until(5000, World::are_all_replicas_ready)?, "central did not rejoin");
        let before_ms = world.measure_max_sign_latencies(ALL_SIGNERS, 1000)?;
        assert!(!is_leader_central(world), "leadership returned before the measurement");
        let during_ms = world.measure_max_sign_latencies(ALL_SIGNERS, 3000)?;
        assert!(is_leader_central(world), "leadership did not return to central");
        println!("before: {before_ms:?} ms, during: {during_ms:?} ms");
        Ok(during_ms
            .iter()
            .zip(before_ms)
            .map(|(during_ms, before_ms)| during_ms.saturating_sub(before_ms))
            .collect())
    });
}
