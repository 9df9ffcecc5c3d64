//! All times are simulated, so no result depends on the machine.

mod harness;
mod network;
mod packets;
mod paths;
mod reverts;
mod shares;

use leafsign_protocol::Priority::{Bulk, Control, Log};

use self::harness::{Harness, Load};
use self::network::{Conditions, MS};
use super::*;

const RELEASE_DAY: Load = Load([20_000, 3_000_000, 0]);
const IDLE: Load = Load([0; 3]);

#[track_caller]
fn assert_at_most<T: PartialOrd + std::fmt::Debug>(actual: T, limit: T) {
    assert!(actual <= limit, "{actual:?} exceeds {limit:?}");
}

/// Returns the bulk bytes per second that arrive during `seconds` of `load`.
fn measure_bulk_rate(harness: &mut Harness, seconds: u32, load: Load) -> f64 {
    let count_before = harness.ends[1].received_counts[Bulk as usize];
    harness.run_load(1000 * seconds, load);
    let frame_count = harness.ends[1].received_counts[Bulk as usize] - count_before;
    frame_count as f64 * (load.0[Bulk as usize] / 1000) as f64 / f64::from(seconds)
}

#[test]
fn hides_one_percent_of_loss() {
    let mut harness = Harness::start(Conditions { loss: 0.01, ..Conditions::new(140) }, 1);
    harness.run_load(20_000, RELEASE_DAY);
    assert_at_most(harness.take_extra_delay(Log, 0.99), 10 * MS);
    assert_at_most(harness.take_extra_delay(Control, 0.99), 10 * MS);
    assert_at_most(harness.ends[0].packet_byte_count, 20 * 4_300_000);
}

#[test]
fn hides_rare_short_bursts_after_the_first() {
    let conditions = Conditions { loss: 0.001, burst_count: 3, ..Conditions::new(140) };
    let mut harness = Harness::start(conditions, 16);
    harness.run_load(40_000, RELEASE_DAY);
    assert_at_most(harness.take_extra_delay(Log, 0.99), 10 * MS);
}

#[test]
fn keeps_up_with_heavy_or_bursty_loss() {
    for (loss, burst_count) in [(0.05, 1), (0.01, 10), (0.05, 10)] {
        let conditions = Conditions { loss, burst_count, ..Conditions::new(140) };
        let mut harness = Harness::start(conditions, 2);
        harness.run_load(20_000, RELEASE_DAY);
        harness.drain_frames(1000);
        assert_at_most(harness.take_extra_delay(Log, 0.99), 500 * MS);
    }
}

#[test]
fn idle_link_takes_a_backlog_at_once() {
    let mut harness = Harness::start(Conditions { loss: 0.001, ..Conditions::new(140) }, 3);
    (0..400).for_each(|_| harness.send_frame(1, Log, 3000));
    harness.drain_frames(70 + 40);
}

#[test]
fn window_opens_again_after_congestion() {
    let mut harness = Harness::start(Conditions { bandwidth: 1e6, ..Conditions::new(140) }, 3);
    harness.run_load(2000, RELEASE_DAY);
    harness.conditions = Conditions::new(140);
    harness.run_load(15_000, IDLE);
    (0..400).for_each(|_| harness.send_frame(0, Log, 3000));
    harness.drain_frames(70 + 40);
}

#[test]
fn bulk_fills_an_idle_link_and_yields_to_the_log() {
    for round_trip_ms in [20, 65, 140] {
        let conditions =
            Conditions { bandwidth: 12e6, loss: 0.001, ..Conditions::new(round_trip_ms) };
        let mut harness = Harness::start(conditions, 4);
        let (alone, shared) = (Load([0, 0, 20_000_000]), Load([20_000, 3_000_000, 20_000_000]));
        harness.run_load(3000, alone);
        assert_at_most(10e6, measure_bulk_rate(&mut harness, 5, alone));
        harness.run_load(2000, shared);
        harness.take_extra_delay(Log, 1.0);
        assert_at_most(6e6, measure_bulk_rate(&mut harness, 20, shared));
        assert_at_most(harness.take_extra_delay(Log, 0.99), 30 * MS);
    }
}

#[test]
fn bulk_stays_below_the_rate_at_which_a_short_queue_overflows() {
    let conditions = Conditions { bandwidth: 15e6, max_queue_time: 5 * MS, ..Conditions::new(140) };
    let mut harness = Harness::start(conditions, 12);
    let load = Load([20_000, 3_000_000, 20_000_000]);
    harness.run_load(5000, load);
    harness.take_extra_delay(Log, 1.0);
    assert_at_most(4e6, measure_bulk_rate(&mut harness, 20, load));
    assert_at_most(harness.take_extra_delay(Log, 0.99), 20 * MS);
}

#[test]
fn bulk_progresses_beside_the_log_under_heavy_loss() {
    let mut harness = Harness::start(Conditions { loss: 0.05, ..Conditions::new(140) }, 13);
    assert_at_most(4e6, measure_bulk_rate(&mut harness, 20, Load([20_000, 3_000_000, 20_000_000])));
}

#[test]
fn log_backlog_fills_a_slow_link_and_lets_control_frames_pass() {
    for (bandwidth, queue_ms) in [(40e3, 1000), (1e6, 1000), (1e6, 5)] {
        let max_queue_time = queue_ms * MS;
        let conditions = Conditions { bandwidth, max_queue_time, ..Conditions::new(80) };
        let mut harness = Harness::start(conditions, 5);
        let load = Load([0, 2 * bandwidth as usize, 0]);
        harness.run_load(10_000, load);
        let count_before = harness.ends[1].received_counts[Log as usize];
        for _ in 0..200 {
            harness.send_frame(0, Control, 20);
            harness.run_load(100, load);
        }
        let count = harness.ends[1].received_counts[Log as usize] - count_before;
        assert_at_most(0.7, count as f64 / 10_000.0);
        assert_at_most(harness.take_extra_delay(Control, 0.9), 120 * MS);
    }
}

#[test]
fn adapts_to_a_longer_path() {
    let mut harness = Harness::start(Conditions::new(65), 6);
    harness.run_load(3000, RELEASE_DAY);
    harness.conditions = Conditions::new(140);
    harness.run_load(10_000, RELEASE_DAY);
    assert_at_most(harness.take_extra_delay(Log, 1.0), 1000 * MS);
    harness.run_load(1000, RELEASE_DAY);
    assert_at_most(harness.take_extra_delay(Log, 1.0), 5 * MS);
}

#[test]
fn heartbeat_takes_two_packets_and_one_acknowledgement() {
    let mut harness = Harness::start(Conditions::new(140), 14);
    harness.ends.iter_mut().for_each(|end| end.packet_count = 0);
    for _ in 0..100 {
        harness.send_frame(0, Control, 100);
        harness.run_load(100, IDLE);
    }
    // The server also sends a keepalive every 200 ms, which the client acknowledges.
    assert_at_most(harness.ends[0].packet_count, 200 + 50);
    assert_at_most(harness.ends[1].packet_count, 100 + 50);
}

#[test]
fn higher_priorities_pass_a_backlog() {
    for round_trip_ms in [1, 80] {
        let mut harness = Harness::start(Conditions::new(round_trip_ms), 15);
        for (priority, len) in [(Bulk, 100_000), (Log, 100_000), (Control, 100)] {
            harness.send_frame(0, priority, len);
        }
        harness.drain_frames(1000);
        let delays = PRIORITIES.map(|priority| harness.take_extra_delay(priority, 1.0));
        assert!(delays.is_sorted_by(|left, right| left < right), "{delays:?}");
    }
}

#[test]
fn near_peers_use_only_the_stream() {
    let mut harness = Harness::start(Conditions::new(1), 7);
    let byte_counts = harness.ends.each_ref().map(|end| end.packet_byte_count);
    harness.run_load(3000, RELEASE_DAY);
    harness.drain_frames(2);
    assert_eq!(harness.ends.each_ref().map(|end| end.packet_byte_count), byte_counts);
    assert_eq!(harness.ends[1].session.get_path(), Path::NearStream);
}

#[test]
fn uses_the_stream_only_while_packets_are_blocked() {
    let mut harness = Harness::start(Conditions { max_packet_len: 0, ..Conditions::new(80) }, 8);
    for _ in 0..2 {
        harness.conditions.max_packet_len = 0;
        harness.run_load(2000, RELEASE_DAY);
        harness.drain_frames(41);
        assert_eq!(harness.ends[0].session.get_path(), Path::FallbackStream);
        harness.conditions = Conditions::new(80);
        harness.run_load(2500, RELEASE_DAY);
        assert_eq!(harness.ends.each_ref().map(|end| end.session.get_path()), [Path::Datagrams; 2]);
    }
}

#[test]
fn survives_a_path_that_starts_to_drop_long_packets() {
    for max_packet_len in [1200, 500] {
        let mut harness = Harness::start(Conditions::new(80), 9);
        harness.run_load(1000, RELEASE_DAY);
        harness.conditions.max_packet_len = max_packet_len;
        harness.run_load(5000, RELEASE_DAY);
        harness.drain_frames(1000);
    }
}

#[test]
fn resumes_after_a_partition_without_the_stream() {
    let mut harness = Harness::start(Conditions::new(140), 10);
    harness.conditions.is_cut = true;
    harness.run_load(5000, Load([20_000, 100_000, 0]));
    harness.conditions.is_cut = false;
    harness.drain_frames(400);
    assert_at_most(harness.ends[0].stream_byte_count, 100);
}

#[test]
fn delivers_every_frame_in_order_under_random_conditions() {
    for seed in 0..30 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut harness = Harness::start(Conditions::new(rng.u32(6..200)), seed);
        for _ in 0..12 {
            harness.conditions = Conditions {
                loss: rng.choice([0.0, 0.01, 0.3]).unwrap(),
                burst_count: rng.u32(1..20),
                reordering: rng.choice([0.0, 0.2]).unwrap(),
                bandwidth: rng.choice([1e5, 1e6, 1e8]).unwrap(),
                max_packet_len: rng.choice([0, 1200, 1440, 1440, 1440]).unwrap(),
                policed_packet_rate: rng.choice([100.0, f64::INFINITY, f64::INFINITY]).unwrap(),
                max_tcp_segment_len: rng.choice([500, 1440, 1440]).unwrap(),
                is_cut: rng.u8(..6) == 0,
                ..Conditions::new(rng.u32(4..200))
            };
            for _ in 0..rng.u32(..150) {
                let max_len = rng.choice([100, 20_000]).unwrap();
                harness.send_frame(
                    rng.usize(..2),
                    PRIORITIES[rng.usize(..3)],
                    rng.usize(..max_len),
                );
                harness.run_load(rng.u32(..20), IDLE);
            }
        }
        harness.conditions = Conditions::new(80);
        harness.drain_frames(20_000);
    }
}

#[test]
fn never_panics_on_malformed_input() {
    let mut rng = fastrand::Rng::with_seed(11);
    let mut session = Session::new(true, 1000, 1416);
    let mut error_count = 0;
    for number in 1..100_000 {
        // Small values make valid enum tags and channels likely.
        let draw_byte = |_| if rng.u8(..8) == 0 { rng.u8(..) } else { rng.u8(..4) };
        let packet: Bytes = (0..number % 50).map(draw_byte).collect();
        let now = MS * number;
        if session.handle_packet(now, number.into(), &packet, &mut drop).is_err() {
            error_count += 1;
            session = Session::new(true, 1000, 1416);
        }
        while session.poll_packet(now, &mut Vec::new()).is_some() {}
    }
    assert!((1000..99_000).contains(&error_count), "{error_count} errors");
}
