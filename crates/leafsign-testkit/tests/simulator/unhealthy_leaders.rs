//! A leader that cannot serve gives way, unless its peers have the same fault, and the status says so.

use leafsign_protocol::Slot;
use leafsign_protocol::operator::{OperatorReply, OperatorRequest, StalledStage};
use leafsign_protocol::signer::Readiness;
use leafsign_testkit::simulator::{
    Copies, CopySource, Cut, Fault, MAIN_KEY, NodeId, Settings, StalledWorkers, StoreDegradation,
    World, run_scenario,
};

use crate::liveness::{create_regional_settings, measure_max_latency};
use crate::script::*;
use crate::seals::create_tolerant_settings;

const MAX_FAILOVER_MS: u64 = 3000;
const ALL_WORKERS: [StalledWorkers; 3] =
    [StalledWorkers::Log, StalledWorkers::Applier, StalledWorkers::Both];

/// Runs `scenario` with one signer and `replica_count` replicas, after 1 s of signing.
fn run_settled(replica_count: u8, seed: u64, scenario: impl FnOnce(&mut World) -> Outcome) {
    let settings = Settings { signer_count: 1, ..create_regional_settings(replica_count) };
    let report = run_scenario(seed, settings, |world| {
        keep_signing(world, 1000)?;
        scenario(world)
    });
    assert_eq!(report.violation, None, "seed {seed}");
}

fn stall_workers(world: &mut World, slots: &[Slot], workers: StalledWorkers, duration_ms: u64) {
    world.inject_fault(Fault::StallWorkers { slots: slots.to_vec(), workers, duration_ms });
}

fn delay_stores(world: &mut World, store_indexes: Vec<usize>, delay_ms: u64) {
    let until_ms = world.now_ms + FAULT_DURATION_MS;
    let degradation = StoreDegradation { delay_ms, until_ms, ..Default::default() };
    world.inject_fault(Fault::DegradeStores { store_indexes, degradation });
}

fn get_term_number(world: &World) -> u64 {
    let positions = world.list_statuses().filter_map(|status| status.last_log);
    positions.map(|position| position.term.number).max().expect("a replica has a log")
}

/// Sends 20 requests a second for `duration_ms`, and returns by how much the term rises.
fn count_terms_under_load(world: &mut World, duration_ms: u64) -> Outcome<u64> {
    let first_number = get_term_number(world);
    for _ in 0..duration_ms / 50 {
        send_refused_requests(world, 1);
        world.run_for(50)?;
    }
    Ok(get_term_number(world) - first_number)
}

/// Asserts that signing outlasts the leaves that are already reserved and built, under one new leader.
fn sign_beyond_reserve(world: &mut World) -> Outcome {
    let first_number = get_term_number(world);
    for index in 0..2500 {
        assert!(try_sign_within(world, 10_000)?, "request {index} was not signed");
    }
    assert_eq!(get_term_number(world), first_number + 1);
    Ok(())
}

#[test]
fn signing_continues_when_the_leader_s_workers_stall() {
    for (replica_count, workers) in [3, 5].into_iter().flat_map(|n| ALL_WORKERS.map(|it| (n, it))) {
        run_settled(replica_count, 0, |world| {
            let leader = rank_slots(world)[0];
            stall_workers(world, &[leader], workers, FAULT_DURATION_MS);
            measure_max_latency(world, 8000)?;
            assert_ne!(rank_slots(world)[0], leader, "{workers:?}");
            Ok(())
        });
    }
}

#[test]
fn signing_continues_when_each_replica_stalls_once_as_the_leader() {
    run_settled(3, 0, |world| {
        for _ in 0..3 {
            stall_workers(world, &rank_slots(world)[..1], StalledWorkers::Applier, 8000);
            measure_max_latency(world, 6000)?;
        }
        Ok(())
    });
}

/// The successor then waits for the snapshot of its applied state.
#[test]
fn successor_whose_applier_has_just_stalled_hands_over() {
    for rank in 1..5 {
        run_settled(5, 0, |world| {
            let slots = rank_slots(world);
            stall_workers(world, &slots[rank..=rank], StalledWorkers::Applier, FAULT_DURATION_MS);
            kill(world, vec![NodeId::Replica(slots[0])], FAULT_DURATION_MS);
            measure_max_latency(world, 8000).map(drop)
        });
    }
}

#[test]
fn leader_whose_entries_do_not_commit_hands_over() {
    run_settled(3, 0, |world| {
        let leader = rank_slots(world)[0];
        world.inject_fault(Fault::LimitBandwidth { bytes_per_ms: 1, duration_ms: 15_000 });
        send_refused_requests(world, 200);
        // The first batch can be short enough to commit, and the timeout counts from the last commit.
        let find_applied =
            |world: &World| world.list_statuses().filter_map(|status| status.applied).max();
        let has_new_leader = |world: &World| world.find_leader().is_some_and(|it| it != leader);
        let applied = find_applied(world);
        assert!(
            world
                .run_until(7000, |world| has_new_leader(world) || find_applied(world) > applied)?
        );
        assert!(world.run_until(7000, has_new_leader)?);
        Ok(())
    });
}

#[test]
fn signing_continues_when_no_signer_reaches_the_leader() {
    run_settled(3, 0, |world| {
        let (replica, signer) = (rank_replicas(world)[0], NodeId::Signer(0));
        cut_links(world, vec![signer], vec![replica], Cut::Drop, FAULT_DURATION_MS);
        cut_links(world, vec![replica], vec![signer], Cut::Drop, FAULT_DURATION_MS);
        sign_beyond_reserve(world)
    });
}

#[test]
fn signing_continues_when_the_leader_reaches_one_store_with_a_record() {
    run_settled(5, 0, |world| {
        let leader = rank_replicas(world)[0];
        let mut stores = world.list_stores();
        stores.retain(|store| *store != get_head_store(leader));
        // Of five replicas, only one has its head in the last store.
        world.inject_fault(Fault::EraseDisks(vec![stores[1]]));
        cut_links(world, vec![leader], vec![stores[0]], Cut::Drop, FAULT_DURATION_MS);
        sign_beyond_reserve(world)
    });
}

#[test]
fn signing_continues_beside_a_clone_of_the_leader_with_an_old_clock() {
    // Whose status reports have the higher counters depends on the phases of the two timers.
    for seed in 0..5 {
        run_settled(3, seed, |world| {
            keep_signing(world, 16_000)?;
            world.inject_fault(Fault::TakeSnapshot);
            keep_signing(world, 15_000)?;
            world.run_for(20 * seed)?;
            world.inject_fault(Fault::RunCopies(Copies {
                slots: rank_slots(world)[..1].to_vec(),
                source: CopySource::DiskWithOldClock(0),
                joined_nodes: None,
                duration_ms: 9000,
                replaces_originals: false,
            }));
            let max_latency_ms = measure_max_latency(world, 5000)?;
            assert!(max_latency_ms < 1000, "a request took {max_latency_ms} ms");
            Ok(())
        });
    }
}

#[test]
fn follower_with_a_stalled_worker_is_not_ready() {
    let stages = [StalledStage::Log, StalledStage::Applier, StalledStage::Log];
    for (workers, stage) in ALL_WORKERS.into_iter().zip(stages) {
        run_settled(3, 0, |world| {
            let follower = rank_slots(world)[2];
            stall_workers(world, &[follower], workers, 5000);
            keep_signing(world, 3000)?;
            for status in world.list_statuses() {
                let expected = (status.id.slot == follower).then_some(stage);
                assert_eq!(status.stall.0, expected);
                assert_eq!(status.readiness == Readiness::Ready, expected.is_none());
                assert!(!status.voting_replicas.contains(&follower), "{status:?}");
            }
            let reply = world.call_replica(follower, OperatorRequest::GetStatus)?;
            let Ok(OperatorReply::Status(status)) = reply else { panic!("no status: {reply:?}") };
            assert_eq!(status.stall.0, Some(stage));
            keep_signing(world, 3000)?;
            assert!(world.are_all_replicas_ready());
            Ok(())
        });
    }
}

/// The followers' repeated stalls of 6 s keep the leader from handing over for 12 s.
#[test]
fn no_node_is_ready_while_stalls_block_every_answer() {
    fn assert_unready_after_load(world: &mut World) -> Outcome {
        assert_eq!(count_terms_under_load(world, 5000)?, 0);
        assert!(world.list_statuses().all(|status| status.readiness == Readiness::NotReady));
        assert!(!world.get_signer_metrics(0).expect("the signer runs").is_ready);
        Ok(())
    }
    run_settled(3, 0, |world| {
        let slots = rank_slots(world);
        for _ in 0..2 {
            stall_workers(world, &slots[1..], StalledWorkers::Applier, 6000);
            assert_unready_after_load(world)?;
            count_terms_under_load(world, 3000)?;
            sign(world, MAIN_KEY)?;
        }
        stall_workers(world, &slots[..1], StalledWorkers::Applier, FAULT_DURATION_MS);
        assert_unready_after_load(world)?;
        assert!(try_sign_within(world, 20_000)?, "the leader never handed over");
        Ok(())
    });
}

#[test]
fn fault_of_every_replica_causes_no_repeated_handovers() {
    let faults: [fn(&mut World); 4] = [
        |world| world.list_slots().into_iter().for_each(|slot| world.set_disk_delay(slot, 2500)),
        |world| stall_workers(world, &world.list_slots(), StalledWorkers::Both, 30_000),
        |world| kill(world, vec![NodeId::Signer(0)], 30_000),
        |world| delay_stores(world, vec![0, 1, 2], 800),
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        run_settled(3, 0, |world| {
            inject_fault(world);
            // An idle follower notices its own stall only at the next leader's first entry.
            let term_count = count_terms_under_load(world, 40_000)?;
            assert!(term_count <= u64::from(index == 1), "fault {index}: {term_count} terms");
            world.list_slots().into_iter().for_each(|slot| world.set_disk_delay(slot, 0));
            Ok(())
        });
    }
}

#[test]
fn stall_that_follows_the_leadership_causes_few_handovers() {
    run_settled(3, 0, |world| {
        let mut term_count = 0;
        for _ in 0..20 {
            let slots = Vec::from_iter(world.find_leader());
            stall_workers(world, &slots, StalledWorkers::Applier, 2500);
            term_count += count_terms_under_load(world, 3000)?;
        }
        assert!((1..=6).contains(&term_count), "{term_count} handovers in 60 s");
        Ok(())
    });
}

#[test]
fn failover_with_slow_stores_adds_only_their_latency() {
    const DELAY_MS: u64 = 700;
    for (replica_count, store_indexes) in
        [(3, vec![0, 1, 2]), (3, vec![1]), (3, vec![2]), (5, vec![0, 1, 2]), (5, vec![1])]
    {
        run_settled(replica_count, 0, |world| {
            delay_stores(world, store_indexes.clone(), DELAY_MS);
            keep_signing(world, 5000)?;
            let first_number = get_term_number(world);
            kill(world, vec![rank_replicas(world)[0]], FAULT_DURATION_MS);
            // Two votes, the new leader's first entry, the record and the binding are written in turn.
            let is_signed = try_sign_within(world, MAX_FAILOVER_MS + 5 * DELAY_MS)?;
            let term_count = get_term_number(world) - first_number;
            assert!(is_signed && term_count <= 3, "{store_indexes:?}: {term_count} terms");
            Ok(())
        });
    }
}

/// The followers' heads commit an entry, and the records are written ahead, so no handover is needed.
#[test]
fn no_request_waits_for_the_leader_s_slow_links_to_all_stores() {
    const DELAY_MS: u64 = 900;
    run_settled(3, 0, |world| {
        let stores = Vec::from_iter(list_replicas(world).into_iter().map(get_head_store));
        let (leader, normal_latency_ms) =
            (rank_replicas(world)[0], measure_max_latency(world, 3000)?);
        for _ in 0..30 {
            cut_links(world, vec![leader], stores.clone(), Cut::Hold, DELAY_MS);
            let latency_ms = measure_max_latency(world, DELAY_MS)?;
            assert!(
                latency_ms < DELAY_MS / 2,
                "latency_ms rose from {normal_latency_ms} to {latency_ms}"
            );
        }
        Ok(())
    });
}

/// Nothing commits without the leader's acknowledgement, so no follower stays ready.
#[test]
fn stalled_leader_hands_over_beside_a_restarted_follower() {
    for (rank, workers) in [1, 2].into_iter().flat_map(|rank| ALL_WORKERS.map(|it| (rank, it))) {
        run_settled(3, 0, |world| {
            let slots = rank_slots(world);
            kill(world, vec![NodeId::Replica(slots[rank])], 1000);
            stall_workers(world, &slots[..1], workers, FAULT_DURATION_MS);
            assert!(try_sign_within(world, MAX_FAILOVER_MS + 1000)?, "rank {rank}, {workers:?}");
            measure_max_latency(world, 5000).map(drop)
        });
    }
}

#[test]
fn leader_that_cannot_acknowledge_hands_over_to_its_only_linked_follower() {
    for (rank, is_store_cut) in [(1, false), (2, false), (1, true), (2, true)] {
        let report = run_scenario(0, create_tolerant_settings(3), |world| {
            keep_signing(world, 1000)?;
            let (slots, nodes) = (rank_slots(world), rank_replicas(world));
            cut_links(world, vec![nodes[0]], vec![nodes[rank]], Cut::Drop, FAULT_DURATION_MS);
            cut_links(world, vec![nodes[rank]], vec![nodes[0]], Cut::Drop, FAULT_DURATION_MS);
            keep_signing(world, 4000)?;
            match is_store_cut {
                true => isolate(world, vec![get_head_store(nodes[0])], FAULT_DURATION_MS),
                false => stall_workers(world, &slots[..1], StalledWorkers::Log, FAULT_DURATION_MS),
            }
            measure_max_latency(world, 8000).map(drop)
        });
        assert_eq!(report.violation, None, "rank {rank}, is_store_cut {is_store_cut}");
    }
}

/// The restarted replica is unconfirmed, so the election needs the vote in the slow store (H10).
#[test]
fn restart_of_the_leader_beside_a_slow_store_adds_only_its_latency() {
    const DELAY_MS: u64 = 900;
    for (rank, downtime_ms) in [(1, 0), (2, 0), (1, 1000), (2, 1000)] {
        run_settled(3, 0, |world| {
            delay_stores(world, vec![rank_slots(world)[rank].0.into()], DELAY_MS);
            keep_signing(world, 5000)?;
            let first_count = world.get_counters()["terms"];
            kill(world, vec![rank_replicas(world)[0]], downtime_ms);
            let is_signed = try_sign_within(world, MAX_FAILOVER_MS + 2 * DELAY_MS)?;
            assert!(is_signed, "rank {rank}, downtime_ms {downtime_ms}");
            let term_count = world.get_counters()["terms"] - first_count;
            assert!(
                (1..=2).contains(&term_count),
                "rank {rank}, downtime_ms {downtime_ms}: {term_count} terms"
            );
            Ok(())
        });
    }
}

/// Lossy links, full queues and starved machines all delay frames by more than the suspicion timeout.
#[test]
fn repeated_delays_cause_no_repeated_elections() {
    let faults: [fn(&mut World, u64); 2] = [
        |world, duration_ms| {
            cut_links(world, list_replicas(world), list_replicas(world), Cut::Hold, duration_ms)
        },
        |world, duration_ms| {
            let nodes = Vec::from_iter(world.find_leader().map(NodeId::Replica));
            world.inject_fault(Fault::Freeze { nodes, duration_ms });
        },
    ];
    for (index, delay_frames) in faults.into_iter().enumerate() {
        for replica_count in [3, 5] {
            run_settled(replica_count, 0, |world| {
                let mut term_counts = Vec::new();
                for duration_ms in [200, 400, 300].repeat(15) {
                    delay_frames(world, duration_ms);
                    term_counts.push(count_terms_under_load(world, 1000)?);
                }
                // The first delays are unexpected, and the leadership then returns to the best replica.
                assert_eq!(term_counts[10..], [0; 35], "fault {index}: {term_counts:?}");
                kill(world, vec![rank_replicas(world)[0]], FAULT_DURATION_MS);
                measure_max_latency(world, 5000).map(drop)
            });
        }
    }
}

/// The survivors vote for the dead successor, and need the vote in a store that was slow earlier.
#[test]
fn past_store_latency_does_not_delay_the_election_without_a_successor() {
    for rank in 1..5 {
        run_settled(5, 0, |world| {
            let nodes = rank_replicas(world);
            let dead_stores = [nodes[0], nodes[rank]].map(get_head_store);
            let stores = world.list_stores();
            let index = stores.iter().position(|store| !dead_stores.contains(store)).unwrap();
            delay_stores(world, vec![index], 1200);
            keep_signing(world, 5000)?;
            world.end_faults();
            world.run_for(2000)?;
            let nodes = rank_replicas(world);
            kill(world, vec![nodes[0], nodes[rank]], FAULT_DURATION_MS);
            assert!(try_sign_within(world, 2000)?, "rank {rank}");
            Ok(())
        });
    }
}
