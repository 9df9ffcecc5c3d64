//! Faults of one path, and bottlenecks that are shared with TCP.

use super::network::TcpFlow;
use super::*;

/// What a link between replicas carries at 1,500 requests per second.
const WEEKDAY: Load = Load([30_000, 400_000, 0]);

fn get_client_path(harness: &Harness) -> Path {
    harness.ends[0].session.get_path()
}

/// Runs `load`, and returns the longest extra delay of a log frame.
fn measure_longest_delay(harness: &mut Harness, duration_ms: u32, load: Load) -> Duration {
    harness.run_load(duration_ms, load);
    harness.drain_frames(3000);
    harness.take_extra_delay(Log, 1.0)
}

#[test]
fn continues_with_short_packets_when_both_paths_drop_long_ones() {
    for (round_trip_ms, load) in [(1, RELEASE_DAY), (65, RELEASE_DAY), (140, RELEASE_DAY)] {
        let mut harness = Harness::start(Conditions::new(round_trip_ms), 20);
        harness.run_load(2000, load);
        (harness.conditions.max_packet_len, harness.conditions.max_tcp_segment_len) = (1340, 1340);
        assert_at_most(measure_longest_delay(&mut harness, 20_000, load), 1000 * MS);
        assert_at_most(measure_longest_delay(&mut harness, 5000, load), 10 * MS);
        assert_eq!(get_client_path(&harness), Path::Datagrams);
    }
}

#[test]
fn reports_no_progress_when_only_short_messages_pass() {
    for (round_trip_ms, max_packet_len) in [(1, 0), (80, 0), (80, 500)] {
        let mut harness = Harness::start(Conditions::new(round_trip_ms), 21);
        harness.run_load(1000, WEEKDAY);
        harness.conditions =
            Conditions { max_packet_len, max_tcp_segment_len: 500, ..harness.conditions };
        harness.run_load(2500, RELEASE_DAY);
        let session = &harness.ends[0].session;
        assert_at_most(harness.now - session.get_last_receive_time(), 300 * MS);
        assert_at_most(1200 * MS, harness.now - session.get_progress_time());
    }
}

#[test]
fn takes_the_stream_while_datagrams_are_policed_or_often_lost() {
    let healthy = Conditions::new(80);
    let faults = [
        Conditions { policed_byte_rate: 250e3, ..healthy },
        Conditions { policed_byte_rate: 380e3, ..healthy },
        Conditions { policed_packet_rate: 1000.0, ..healthy },
        Conditions { loss: 0.4, ..healthy },
    ];
    for fault in faults {
        let mut harness = Harness::start(healthy.clone(), 22);
        harness.run_load(2000, WEEKDAY);
        harness.conditions = fault;
        assert_at_most(measure_longest_delay(&mut harness, 3000, WEEKDAY), 1500 * MS);
        assert_eq!(get_client_path(&harness), Path::FallbackStream);
        // The trials of the datagrams delay no frame.
        harness.take_extra_delay(Control, 1.0);
        assert_at_most(measure_longest_delay(&mut harness, 40_000, WEEKDAY), 10 * MS);
        assert_at_most(harness.take_extra_delay(Control, 1.0), 10 * MS);
        harness.conditions = healthy.clone();
        harness.run_load(5000, IDLE);
        assert_eq!(get_client_path(&harness), Path::Datagrams);
    }
}

#[test]
fn returns_to_datagrams_with_tolerable_loss_within_three_seconds() {
    for seed in 0..8 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let load = rng.choice([WEEKDAY, Load([0, 20_000, 0])]).unwrap();
        // Behind a proxy for TCP, the stream can seem near while datagrams are not.
        let tcp_delay = rng.choice([None, Some(Duration::ZERO)]).unwrap();
        let healthy = Conditions { tcp_delay, ..Conditions::new(rng.choice([8, 80]).unwrap()) };
        let mut harness = Harness::start(healthy.clone(), seed);
        for (failing_loss, tolerable_loss) in [(0.4, 0.05), (1.0, 0.1), (0.4, 0.1)] {
            harness.conditions.loss = failing_loss;
            harness.run_load(6000, load);
            assert_ne!(get_client_path(&harness), Path::Datagrams, "seed {seed}");
            harness.conditions.loss = tolerable_loss;
            harness.run_load(3000, load);
            for _ in 0..3 {
                assert_eq!(get_client_path(&harness), Path::Datagrams, "seed {seed}");
                harness.run_load(1000, load);
            }
        }
    }
}

#[test]
fn stays_on_the_stream_when_a_policer_has_reduced_the_load() {
    let mut harness = Harness::start(Conditions::new(80), 31);
    harness.run_load(2000, WEEKDAY);
    harness.conditions.policed_byte_rate = 250e3;
    for _ in 0..3000 {
        let is_reduced = get_client_path(&harness) == Path::FallbackStream;
        harness.run_load(1, if is_reduced { IDLE } else { WEEKDAY });
    }
    for _ in 0..100 {
        assert_eq!(get_client_path(&harness), Path::FallbackStream);
        harness.run_load(100, IDLE);
    }
}

#[test]
fn trials_outlast_the_large_bucket_of_a_policer() {
    let mut harness = Harness::start(Conditions::new(80), 30);
    (harness.conditions.policed_byte_rate, harness.conditions.policer_burst_time) =
        (250e3, 3000 * MS);
    assert_at_most(measure_longest_delay(&mut harness, 30_000, WEEKDAY), 1500 * MS);
    assert_at_most(measure_longest_delay(&mut harness, 60_000, WEEKDAY), 10 * MS);
}

#[test]
fn takes_no_jitter_for_the_queue_of_a_bottleneck() {
    for max_stall in [5 * MS, 13 * MS, 30 * MS] {
        let busy = Conditions { max_stall, ..Conditions::new(80) };
        let faults =
            [Conditions { policed_byte_rate: 250e3, ..busy }, Conditions { loss: 0.4, ..busy }];
        for (seed, fault) in (0..8).zip(faults.iter().cycle()) {
            let mut harness = Harness::start(busy.clone(), seed);
            harness.run_load(2000, WEEKDAY);
            harness.conditions = fault.clone();
            assert_at_most(measure_longest_delay(&mut harness, 2500, WEEKDAY), 1500 * MS);
            assert_eq!(get_client_path(&harness), Path::FallbackStream);
        }
    }
}

#[test]
fn stays_on_datagrams_when_the_stream_is_no_better() {
    for (loss, burst_count) in [(0.05, 10), (0.1, 1), (0.3, 1)] {
        let conditions = Conditions { loss, tcp_loss: loss, burst_count, ..Conditions::new(80) };
        let mut harness = Harness::start(conditions, 23);
        let mut stream_count = 0;
        for _ in 0..300 {
            harness.run_load(100, WEEKDAY);
            stream_count += u32::from(get_client_path(&harness) != Path::Datagrams);
        }
        assert_at_most(stream_count, if loss < 0.2 { 0 } else { 60 });
    }
}

#[test]
fn log_keeps_up_with_heavy_loss_on_both_paths() {
    for (seed, (round_trip_ms, loss)) in (32..).zip([(140, 0.3), (70, 0.3), (140, 0.4), (70, 0.2)])
    {
        let mut harness = Harness::start(Conditions::new(round_trip_ms), seed);
        harness.run_load(2000, WEEKDAY);
        (harness.conditions.loss, harness.conditions.tcp_loss) = (loss, loss);
        harness.run_load(10_000, WEEKDAY);
        harness.conditions = Conditions::new(round_trip_ms);
        harness.drain_frames(30_000);
        assert_at_most(harness.take_extra_delay(Log, 1.0), 1500 * MS);
        assert_at_most(harness.take_extra_delay(Control, 1.0), 1000 * MS);
    }
}

#[test]
fn bulk_progresses_with_heavy_loss_on_both_paths() {
    let mut harness = Harness::start(Conditions::new(140), 36);
    (harness.conditions.loss, harness.conditions.tcp_loss) = (0.3, 0.3);
    let load = Load([30_000, 400_000, 1_000_000]);
    harness.run_load(10_000, load);
    assert_at_most(200e3, measure_bulk_rate(&mut harness, 10, load));
}

#[test]
fn leaves_the_stream_when_a_near_peer_becomes_far_and_returns() {
    let mut harness = Harness::start(Conditions::new(1), 24);
    for (round_trip_ms, expected) in [(80, Path::Datagrams), (1, Path::NearStream)] {
        harness.conditions = Conditions::new(round_trip_ms);
        harness.run_load(4000, WEEKDAY);
        assert_eq!(get_client_path(&harness), expected);
    }
}

#[test]
fn log_keeps_its_rate_beside_a_tcp_flow_that_fills_a_long_queue() {
    for (bandwidth, round_trip_ms) in [(2.5e6, 65), (2.5e6, 140), (6.25e6, 80)] {
        // The log starts before, during and after the flow's slow start.
        for (lead_ms, duration_ms) in [(0, 30_000), (1000, 0), (2000, 0), (6000, 0)] {
            let conditions =
                Conditions { bandwidth, loss: 0.001, ..Conditions::new(round_trip_ms) };
            let mut harness = Harness::start(conditions, lead_ms.into());
            harness.other_flows.push(TcpFlow::default());
            harness.run_load(lead_ms, IDLE);
            assert_at_most(measure_longest_delay(&mut harness, 8000, WEEKDAY), 1500 * MS);
            for _ in 0..duration_ms {
                harness.run_load(1, WEEKDAY);
                assert_at_most(harness.ends[0].session.get_queued_len(Log), 4000);
            }
        }
    }
}

#[test]
fn bulk_leaves_a_tcp_flow_its_share_of_a_short_queue() {
    for (bandwidth, round_trip_ms) in [(2.5e6, 65), (2.5e6, 140), (6.25e6, 80)] {
        let conditions =
            Conditions { bandwidth, max_queue_time: 5 * MS, ..Conditions::new(round_trip_ms) };
        let (mut harness, load) = (Harness::start(conditions, 26), Load([0, 0, 20_000_000]));
        harness.run_load(5000, load);
        harness.other_flows.push(TcpFlow::default());
        assert_at_most(0.1 * bandwidth, measure_bulk_rate(&mut harness, 40, load));
        assert_at_most(0.25 * bandwidth, harness.other_flow_byte_count as f64 / 40.0);
    }
}

#[test]
fn bulk_takes_no_random_loss_in_a_long_queue_for_an_overflow() {
    for (seed, loss) in (0..).zip([0.001, 0.001, 0.003, 0.01]) {
        let conditions = Conditions { bandwidth: 12e6, loss, ..Conditions::new(140) };
        let (mut harness, load) = (Harness::start(conditions, seed), Load([0, 0, 20_000_000]));
        harness.run_load(3000, load);
        assert_at_most(10e6, measure_bulk_rate(&mut harness, 5, load));
    }
}

#[test]
fn bulk_fills_the_stream_and_yields_to_the_log() {
    for (bandwidth, round_trip_ms) in [(5e6, 140), (50e6, 65), (100e6, 1)] {
        let conditions =
            Conditions { bandwidth, max_packet_len: 0, ..Conditions::new(round_trip_ms) };
        let (mut harness, load) =
            (Harness::start(conditions, 27), Load([30_000, 400_000, 200_000_000]));
        harness.run_load(6000, load);
        harness.take_extra_delay(Log, 1.0);
        assert_at_most(0.7 * bandwidth, measure_bulk_rate(&mut harness, 4, load));
        assert_at_most(harness.take_extra_delay(Log, 0.99), 60 * MS);
    }
}

#[test]
fn measures_the_round_trip_and_the_loss_before_recovery() {
    let mut harness = Harness::start(Conditions { loss: 0.03, ..Conditions::new(80) }, 28);
    harness.run_load(10_000, WEEKDAY);
    let Measurements { round_trip, loss, window_len, is_impaired } =
        harness.ends[0].session.get_measurements();
    assert_at_most(round_trip.abs_diff(80 * MS), 2 * MS);
    assert_at_most((loss - 0.03).abs(), 0.005);
    assert!(window_len > Some(32_000) && !is_impaired, "{window_len:?}");
}

#[test]
fn changes_paths_under_load() {
    let lossy = Conditions { loss: 0.05, ..Conditions::new(80) };
    let blocked = Conditions { max_packet_len: 0, ..Conditions::new(80) };
    let mut harness = Harness::start(lossy.clone(), 29);
    for (conditions, expected) in [(blocked, Path::FallbackStream), (lossy, Path::Datagrams)] {
        harness.run_load(1000, Load([30_000, 400_000, 400_000]));
        harness.conditions = conditions;
        assert_at_most(measure_longest_delay(&mut harness, 5000, WEEKDAY), 1500 * MS);
        assert_eq!(get_client_path(&harness), expected);
    }
}
