//! The bulk channel's share of a path whose delay has other causes.

use super::network::TcpFlow;
use super::*;

const CATCH_UP: Load = Load([20_000, 1_200_000, 20_000_000]);

/// Returns the rates of bulk and of all `flow_count` TCP flows, and the log's p99 beyond the path's delay.
fn run_beside_tcp_flows(conditions: Conditions, flow_count: usize) -> (f64, f64, Duration) {
    let mut harness = Harness::start(conditions, 40);
    harness.other_flows.resize_with(flow_count, TcpFlow::default);
    harness.run_load(8000, Load([20_000, 1_200_000, 0]));
    harness.run_load(10_000, CATCH_UP);
    harness.take_extra_delay(Log, 1.0);
    harness.other_flow_byte_count = 0;
    let bulk_rate = measure_bulk_rate(&mut harness, 15, CATCH_UP);
    (bulk_rate, harness.other_flow_byte_count as f64 / 15.0, harness.take_extra_delay(Log, 0.99))
}

#[test]
fn bulk_shares_a_long_queue_with_tcp_flows() {
    for (bandwidth, round_trip_ms, loss, flow_count) in
        [(10e6, 80, 0.0, 3), (10e6, 140, 0.0, 3), (5e6, 80, 0.001, 5)]
    {
        let (max_queue_time, idle) = (100 * MS, Conditions::new(round_trip_ms));
        let conditions = Conditions { bandwidth, max_queue_time, loss, tcp_loss: loss, ..idle };
        let (bulk_rate, tcp_rate, log_delay) = run_beside_tcp_flows(conditions, flow_count);
        assert_at_most(0.6 * tcp_rate / flow_count as f64, bulk_rate);
        assert_at_most(bulk_rate, 0.45 * bandwidth);
        // A packet that the full queue drops can cost a round trip.
        assert_at_most(log_delay, 2 * max_queue_time + round_trip_ms * MS);
    }
}

#[test]
fn bulk_progresses_between_busy_hosts() {
    let conditions = Conditions { max_stall: 60 * MS, loss: 0.001, ..Conditions::new(80) };
    let (bulk_rate, _, log_delay) = run_beside_tcp_flows(conditions, 0);
    assert_at_most(4e6, bulk_rate);
    assert_at_most(log_delay, 80 * MS);
}

/// Without a transfer, that delay is 90 ms.
#[test]
#[should_panic(expected = "known issue: bulk delays the log between stalling hosts")]
fn known_issue_bulk_does_not_delay_the_log_between_hosts_with_long_stalls() {
    let conditions = Conditions { max_stall: 100 * MS, loss: 0.001, ..Conditions::new(80) };
    let (_, _, log_delay) = run_beside_tcp_flows(conditions, 0);
    assert!(
        log_delay <= 150 * MS,
        "known issue: bulk delays the log between stalling hosts: {log_delay:?}"
    );
}

/// A leader has two such links to a region with two replicas.
#[test]
fn bulk_yields_to_the_log_of_another_link_and_builds_no_queue_with_its_bulk() {
    for other_load in [Load([0, 7_000_000, 0]), CATCH_UP] {
        let conditions = Conditions { bandwidth: 12e6, loss: 0.001, ..Conditions::new(80) };
        let [mut harness, mut other] =
            [41, 42].map(|seed| Harness::start(conditions.clone(), seed));
        for time_ms in 0..20_000 {
            harness.run_load(1, Load([0, 0, 20_000_000]));
            harness.swap_bottleneck(&mut other);
            other.run_load(1, if time_ms < 4000 { IDLE } else { other_load });
            harness.swap_bottleneck(&mut other);
        }
        assert_at_most(other.take_extra_delay(Log, 0.85), 30 * MS);
    }
}

#[test]
fn bulk_empties_the_queue_when_the_tcp_flows_end() {
    let mut harness = Harness::start(Conditions { bandwidth: 10e6, ..Conditions::new(80) }, 43);
    harness.other_flows.resize_with(3, TcpFlow::default);
    harness.run_load(20_000, CATCH_UP);
    harness.other_flows.clear();
    harness.run_load(5000, CATCH_UP);
    harness.take_extra_delay(Log, 1.0);
    assert_at_most(6e6, measure_bulk_rate(&mut harness, 5, CATCH_UP));
    assert_at_most(harness.take_extra_delay(Log, 0.99), 30 * MS);
}
