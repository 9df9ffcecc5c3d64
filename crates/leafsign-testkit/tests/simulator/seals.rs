//! When a replica reports `sealed`, and which cause it gives.

use leafsign_protocol::signer::Readiness;
use leafsign_testkit::simulator::{Fault, MAIN_KEY, NodeId, Noise, Settings, World, run_scenario};

use crate::script::*;

/// Returns the production tolerances, under which a heartbeat can be seconds late.
pub fn create_tolerant_settings(replica_count: u8) -> Settings {
    let mut settings = Settings { replica_count, ..create_settings() };
    (settings.timing.max_pause_ms, settings.timing.max_clock_error_ms) = (10_000, 10_000);
    settings
}

/// Unlike [`World::find_seal`], this also finds a seal beside a ready replica.
fn find_any_seal(world: &World) -> Option<String> {
    world.list_statuses().find_map(|status| match &status.readiness {
        Readiness::Sealed(cause) => Some(format!("{}: {cause}", status.id.slot)),
        _ => None,
    })
}

pub fn assert_no_seal(world: &mut World, duration_ms: u64) -> Outcome {
    world.run_until(duration_ms, |world| find_any_seal(world).is_some())?;
    assert_eq!(find_any_seal(world), None);
    Ok(())
}

fn wait_for_any_seal(world: &mut World, timeout_ms: u64) -> Outcome<String> {
    world.run_until(timeout_ms, |world| find_any_seal(world).is_some())?;
    Ok(find_any_seal(world).expect("a replica reports a seal within timeout_ms"))
}

/// Sets the one-way latency of every link between one of `nodes` and another replica.
fn delay_links(world: &mut World, nodes: &[NodeId], latency_ms: u64) {
    for node in nodes {
        for peer in list_replicas(world) {
            world.set_latency(*node, peer, latency_ms);
            world.set_latency(peer, *node, latency_ms);
        }
    }
}

/// Grows the queues of `nodes` by `step_ms` at a time to 14 s, above `max_clock_error_ms`, and
/// drains them. No replica may report a seal meanwhile.
fn congest_links(world: &mut World, nodes: &[NodeId], step_ms: u64) -> Outcome {
    for latency_ms in (step_ms..=14_000).step_by(step_ms as usize) {
        delay_links(world, nodes, latency_ms);
        assert_no_seal(world, step_ms)?;
    }
    assert_no_seal(world, 20_000)?;
    delay_links(world, nodes, 0);
    assert_no_seal(world, 20_000)
}

#[test]
fn reports_no_seal_while_all_links_are_slow() {
    for replica_count in [3, 5] {
        assert_passes(&create_tolerant_settings(replica_count), |world| {
            congest_links(world, &list_replicas(world), 2000)
        });
    }
}

#[test]
fn reports_no_seal_while_an_intact_voter_is_delayed_and_a_disk_is_empty() {
    for replica_count in [3, 5] {
        assert_passes(&create_tolerant_settings(replica_count), |world| {
            // The prompt replicas are a majority of the slots only together with the empty one.
            let nodes = rank_replicas(world);
            let delayed_nodes = &nodes[..nodes.len() / 2];
            world.inject_fault(Fault::EraseDisks(vec![nodes[nodes.len() - 1]]));
            congest_links(world, delayed_nodes, 7000)
        });
    }
}

#[test]
fn reports_no_seal_from_a_restarted_coordinator_that_has_not_heard_a_voter() {
    assert_passes(&create_tolerant_settings(3), |world| {
        // The old leader has the highest log, and its signer restarts too.
        let nodes = rank_replicas(world);
        isolate(world, nodes[1..].to_vec(), 200);
        world.run_for(200)?;
        kill(world, vec![nodes[0], NodeId::Signer(0)], 0);
        congest_links(world, &nodes[1..2], 7000)
    });
}

#[test]
fn reports_a_seal_once_the_needed_voter_is_silent_for_max_pause() {
    assert_passes(&create_tolerant_settings(3), |world| {
        let nodes = rank_replicas(world);
        kill(world, vec![nodes[0]], 15_000);
        world.inject_fault(Fault::EraseDisks(vec![nodes[1], get_head_store(nodes[1])]));
        assert_no_seal(world, 9500)?;
        let cause = wait_for_any_seal(world, 1500)?;
        assert!(cause.contains("Missing replicas") && !cause.contains("clock differs"), "{cause}");
        recover_restored(world).map(drop)
    });
}

#[test]
fn elects_a_leader_without_waiting_for_a_silent_voter() {
    assert_passes(&create_tolerant_settings(3), |world| {
        let nodes = rank_replicas(world);
        kill(world, vec![nodes[0]], 15_000);
        kill(world, vec![nodes[1]], 0);
        world.run_for(5000)?;
        assert!(try_sign(world, 0, MAIN_KEY, 1000)?, "no election within 6 s");
        Ok(())
    });
}

#[test]
fn names_a_delay_and_not_the_clock_of_a_delayed_replica() {
    assert_passes(&create_tolerant_settings(3), |world| {
        let nodes = rank_replicas(world);
        delay_links(world, &nodes[..1], 11_000);
        assert_no_seal(world, 12_000)?;
        // Two restarts leave no quorum, whatever the delayed replica holds.
        kill(world, vec![nodes[1], nodes[2], NodeId::Signer(0)], 0);
        let cause = wait_for_any_seal(world, 4000)?;
        assert!(cause.contains("delayed") && !cause.contains("clock differs"), "{cause}");
        delay_links(world, &nodes[..1], 0);
        world.run_for(12_000)
    });
}

#[test]
fn names_the_clock_of_a_skewed_replica() {
    fn check_offset(world: &mut World, offset_ms: i64) -> Outcome {
        let nodes = rank_replicas(world);
        // Each step is below `max_pause_ms`, so the replica sees no gap.
        for offset_ms in [offset_ms / 2, offset_ms] {
            world.inject_fault(Fault::SetClocks {
                nodes: vec![nodes[0]],
                offset_ms,
                duration_ms: 20_000,
            });
            world.run_for(200)?;
        }
        world.inject_fault(Fault::EraseDisks(vec![nodes[1], get_head_store(nodes[1])]));
        let cause = wait_for_any_seal(world, 6000)?;
        assert!(cause.contains("clock differs") && !cause.contains("delayed"), "{cause}");
        Ok(())
    }
    assert_passes(&create_tolerant_settings(3), |world| check_offset(world, -12_000));
    assert_passes(&create_tolerant_settings(3), |world| check_offset(world, 12_000));
}

#[test]
fn reports_no_seal_under_random_delays_with_one_restart() {
    for seed in 0..12 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let settings = create_tolerant_settings(if rng.bool() { 3 } else { 5 });
        let report = run_scenario(seed, settings, |world| {
            let nodes = list_replicas(world);
            let restart_round = rng.usize(..12);
            let mut latencies_ms = vec![0u64; nodes.len().pow(2)];
            for round in 0..10 {
                for (index, latency_ms) in latencies_ms.iter_mut().enumerate() {
                    // A queue grows by less than `max_pause_ms` at a time.
                    *latency_ms =
                        if rng.bool() { *latency_ms + rng.u64(..4000) } else { *latency_ms / 4 };
                    let (from, to) = (nodes[index / nodes.len()], nodes[index % nodes.len()]);
                    world.set_latency(from, to, *latency_ms);
                }
                if round == restart_round {
                    // Tells the checker that voters may be unreachable, so a seal is legal.
                    let until_ms = world.now_ms + 100_000;
                    world.inject_fault(Fault::AddNoise(Noise { until_ms, ..Noise::default() }));
                    let node = nodes[rng.usize(..nodes.len())];
                    match rng.u8(..3) {
                        0 => world.inject_fault(Fault::EraseDisks(vec![node])),
                        1 => kill(world, vec![node, NodeId::Signer(0)], 0),
                        _ => kill(world, vec![node], 0),
                    }
                }
                assert_no_seal(world, 4000)?;
            }
            delay_links(world, &nodes, 0);
            assert_no_seal(world, 20_000)
        });
        assert_eq!(report.violation, None, "seed {seed}");
    }
}

#[test]
fn writes_no_head_while_the_ledger_is_sealed() {
    assert_passes(&create_tolerant_settings(3), |world| {
        world.inject_fault(Fault::TakeSnapshot);
        keep_signing(world, 200)?;
        drop_frames_in_flight(world)?;
        // The reverted logs grow beyond the heads' marks, which they pass by position but not by hash.
        isolate(world, world.list_stores(), 3000);
        let nodes = world.list_nodes();
        world.inject_fault(Fault::RevertMemory { nodes, snapshot: 0, lag_duration_ms: 0 });
        for _ in 0..100 {
            send_refused_requests(world, 1);
            world.run_for(5)?;
        }
        world.run_for(3000)?;
        assert!(wait_for_seal(world)?.contains("rolled back"));
        world.run_for(1000)?;
        let write_count = world.get_counters()["head_writes"];
        world.run_for(8000)?;
        assert_eq!(world.get_counters()["head_writes"], write_count);
        Ok(())
    });
}

#[test]
fn names_the_clocks_after_they_step_on_every_node() {
    for (offset_ms, expected) in [(30_000, "stepped by +30 s"), (-30_000, "stepped by -30 s")] {
        assert_passes(&create_tolerant_settings(3), |world| {
            let (nodes, duration_ms) = (world.list_nodes(), FAULT_DURATION_MS);
            world.inject_fault(Fault::SetClocks { nodes, offset_ms, duration_ms });
            let advice = wait_for_seal(world)?;
            assert!(advice.contains(expected) && !advice.contains("restart"), "{advice}");
            recover_nothing_lost(world)?;
            sign(world, MAIN_KEY)?;
            kill(world, world.list_nodes(), 0);
            let advice = wait_for_seal(world)?;
            assert!(advice.contains("every node has restarted"), "{advice}");
            Ok(())
        });
    }
}

#[test]
fn advises_to_start_only_a_replica_that_does_not_run() {
    for (is_running, is_emptied, expected) in [
        (true, true, "ledger-0 runs, but its head in s3://store-0 was lost"),
        (true, false, "ledger-0 runs, but cannot use its head in s3://store-0"),
        (false, false, "Start or reconnect ledger-0"),
    ] {
        assert_passes(&create_settings(), |world| {
            let nodes = list_replicas(world);
            match is_emptied {
                true => world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(0)])),
                false => isolate(world, vec![NodeId::Store(0)], FAULT_DURATION_MS),
            }
            kill(world, nodes[1..].to_vec(), 0);
            kill(world, nodes[..1].to_vec(), if is_running { 0 } else { FAULT_DURATION_MS });
            let advice = wait_for_seal(world)?;
            assert!(advice.contains(expected), "{advice}");
            assert_eq!(advice.contains("Start"), !is_running, "{advice}");
            assert_eq!(advice.contains("resumes by itself"), !is_emptied, "{advice}");
            recover_nothing_lost(world)?;
            sign(world, MAIN_KEY)
        });
    }
}

#[test]
fn advises_no_generation_while_a_store_is_unreachable() {
    assert_passes(&create_settings(), |world| {
        isolate(world, vec![NodeId::Store(2)], 12_000);
        world.inject_fault(Fault::EraseDisks(vec![NodeId::Store(0), NodeId::Store(1)]));
        world.run_for(6000)?;
        let advice = wait_for_seal(world)?;
        assert!(advice.contains("unavailable: s3://store-2"), "{advice}");
        assert!(!advice.contains("--stores-lost"), "{advice}");
        world.run_for(12_000)?;
        let advice = wait_for_seal(world)?;
        assert!(advice.contains("--stores-lost --generation"), "{advice}");
        Ok(())
    });
}

#[test]
fn advises_no_deletion_of_a_signer_s_mark_after_the_loss_of_every_disk() {
    assert_passes(&create_settings(), |world| {
        keep_signing(world, 1000)?;
        world.inject_fault(Fault::EraseDisks(list_replicas(world)));
        world.run_for(5000)?;
        let advice = wait_for_seal(world)?;
        assert!(advice.contains("holds a history") && !advice.contains("signer.state"), "{advice}");
        Ok(())
    });
}
