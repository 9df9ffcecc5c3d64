//! A backlog on slow links between replicas must cross them about once; see journal/ledger-congestion.md.

use leafsign_testkit::simulator::{Cut, Fault, MAIN_KEY, NodeId, Settings, World, run_scenario};

use crate::script::*;

const BYTES_PER_MS: u64 = 100;
const BACKLOG_REQUEST_COUNT: usize = 4000;

#[derive(Debug)]
struct Cost {
    /// Until a request that follows the backlog is signed.
    duration_ms: u64,
    bulk_len: u64,
}

/// Runs `setup`, then `scenario` on slow links, and asserts the limits for the next signature.
fn assert_cost(max_clock_error_ms: u64, limits: Cost, setup: Scenario, scenario: Scenario) {
    let mut settings = Settings { log_retention_len: 64 << 20, ..create_settings() };
    settings.timing.max_clock_error_ms = max_clock_error_ms;
    for seed in 0..4 {
        let report = run_scenario(seed, settings.clone(), |world| {
            setup(world)?;
            let (start_ms, start_len) = (world.now_ms, world.get_bulk_len());
            limit_bandwidth(world, BYTES_PER_MS);
            scenario(world)?;
            while !try_sign(world, 0, MAIN_KEY, 1000)? {
                world.run_for(50)?;
            }
            let cost = Cost {
                duration_ms: world.now_ms - start_ms,
                bulk_len: world.get_bulk_len() - start_len,
            };
            println!("seed {seed}: {cost:?}");
            assert!(
                cost.duration_ms <= limits.duration_ms && cost.bulk_len <= limits.bulk_len,
                "seed {seed}: {cost:?} exceeds {limits:?}"
            );
            Ok(())
        });
        assert_eq!(report.violation, None, "seed {seed}");
    }
}

fn limit_bandwidth(world: &mut World, bytes_per_ms: u64) {
    world.inject_fault(Fault::LimitBandwidth { bytes_per_ms, duration_ms: 30_000 });
}

fn send_backlog(world: &mut World) -> Outcome {
    send_refused_requests(world, BACKLOG_REQUEST_COUNT);
    world.run_for(100)
}

/// Sends one batch that needs about 3 s for a link.
fn send_slow_batch(world: &mut World) -> Outcome {
    limit_bandwidth(world, BYTES_PER_MS / 5);
    send_refused_requests(world, 700);
    world.run_for(2500)
}

#[test]
fn sends_no_copy_of_a_slow_append() {
    let limits = Cost { duration_ms: 5000, bulk_len: 190_000 };
    assert_cost(10_000, limits, |world| choose_home(world, 0), send_slow_batch);
}

#[test]
fn forwards_no_copy_of_a_slow_proposal() {
    let limits = Cost { duration_ms: 7500, bulk_len: 250_000 };
    assert_cost(10_000, limits, |world| choose_home(world, 1), send_slow_batch);
}

#[test]
fn queues_no_copies_on_a_stalled_link() {
    let limits = Cost { duration_ms: 6500, bulk_len: 170_000 };
    assert_cost(
        10_000,
        limits,
        |world| choose_home(world, 0),
        |world| {
            let slots = rank_slots(world);
            let (senders, receivers) =
                (vec![NodeId::Replica(slots[0])], vec![NodeId::Replica(slots[2])]);
            world.inject_fault(Fault::CutLinks {
                senders,
                receivers,
                cut: Cut::Hold,
                duration_ms: 6000,
            });
            send_refused_requests(world, 700);
            world.run_for(6000)
        },
    );
}

#[test]
fn appends_a_backlog_that_outlasts_the_clock_tolerance() {
    let limits = Cost { duration_ms: 7500, bulk_len: 1_400_000 };
    assert_cost(1000, limits, |world| choose_home(world, 0), send_backlog);
}

#[test]
fn forwards_a_backlog_that_outlasts_the_clock_tolerance() {
    let limits = Cost { duration_ms: 5800, bulk_len: 1_100_000 };
    assert_cost(1000, limits, |world| choose_home(world, 1), send_backlog);
}

#[test]
fn finds_the_end_of_a_restarted_replica_s_log_without_sending_entries() {
    let limits = Cost { duration_ms: 5000, bulk_len: 450_000 };
    let fill_log = |world: &mut World| (0..5).try_for_each(|_| send_backlog(world));
    assert_cost(10_000, limits, fill_log, |world| {
        kill(world, vec![NodeId::Replica(rank_slots(world)[2])], 0);
        world.run_for(500)?;
        assert!(world.run_until(20_000, World::are_all_replicas_ready)?, "it did not rejoin");
        Ok(())
    });
}

#[test]
fn logs_no_copy_of_the_proposals_that_a_new_leader_has() {
    let limits = Cost { duration_ms: 2500, bulk_len: 315_000 };
    assert_cost(
        10_000,
        limits,
        // Starts right after an entry, since the byte count depends on the phase of the timers.
        |world| choose_home(world, 1).and_then(|()| get_key_status(world, MAIN_KEY).map(drop)),
        |world| {
            let [leader, home, _] = rank_slots(world)[..] else { panic!("expected 3 replicas") };
            let (leader, home) = (NodeId::Replica(leader), NodeId::Replica(home));
            // Only the third replica gets the entries, so it wins the election.
            let (senders, receivers) = (vec![leader], vec![home]);
            world.inject_fault(Fault::CutLinks {
                senders,
                receivers,
                cut: Cut::Drop,
                duration_ms: 2000,
            });
            send_refused_requests(world, 500);
            world.run_for(950)?;
            kill(world, vec![leader], 60_000);
            Ok(())
        },
    );
}

/// Returns the leaves that the signer builds for a new key, if each result needs `delay_ms` for its link.
fn count_built_leaves(delay_ms: u64) -> u64 {
    let mut built_count = 0;
    let report = run_scenario(0, create_settings(), |world| {
        let get_count = |world: &World| world.get_signer_metrics(0).unwrap().built_leaf_count;
        world.run_for(5000)?;
        let first_count = get_count(world);
        for replica in list_replicas(world) {
            world.set_bulk_delay(NodeId::Signer(0), replica, delay_ms);
        }
        create_key(world, "built", "h5w2/h5w2")?;
        world.run_for(15_000)?;
        built_count = get_count(world) - first_count;
        Ok(())
    });
    assert_eq!(report.violation, None);
    built_count
}

/// The heartbeats overtake a result.
#[test]
fn builds_each_tree_once_behind_a_slow_bulk_channel() {
    let [needed_count, built_count] = [500, 3000].map(count_built_leaves);
    assert!(needed_count > 0);
    assert!(
        built_count <= needed_count,
        "{built_count} leaves were built, expected {needed_count}"
    );
}
