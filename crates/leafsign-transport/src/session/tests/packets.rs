//! The packets of a signer's link between regions. A host pays for each, whatever its length.

use super::*;

/// A signer sends at most one batch in this many milliseconds.
const BATCH_INTERVAL_MS: u32 = 4;
const HEARTBEAT_INTERVAL_MS: u32 = 100;
const REQUEST_LEN: usize = 110;
const DURATION_S: u32 = 20;

/// Returns the packets per second in both directions, and the p99 of the requests' extra delay. The
/// server answers each heartbeat at once, and each batch after a commit of 60 to 70 ms.
fn measure_packet_rate(request_rate: u32, loss: f64) -> (usize, Duration) {
    let mut harness = Harness::start(Conditions { loss, ..Conditions::new(80) }, 50);
    harness.ends.iter_mut().for_each(|end| end.packet_count = 0);
    let mut rng = fastrand::Rng::with_seed(50);
    let (mut request_count, mut batch_time_ms, mut replies) = (0, 0, Vec::new());
    for time_ms in 0..1000 * DURATION_S {
        request_count += (0..10).filter(|_| rng.u32(..10_000) < request_rate).count();
        if request_count > 0 && time_ms >= batch_time_ms {
            let len = REQUEST_LEN * std::mem::take(&mut request_count);
            harness.send_frame(0, Log, len);
            replies.push((time_ms + rng.u32(100..110), len));
            batch_time_ms = time_ms + BATCH_INTERVAL_MS;
        }
        for (_, len) in replies.extract_if(.., |(due_ms, _)| *due_ms == time_ms) {
            harness.send_frame(1, Log, len);
        }
        match time_ms % HEARTBEAT_INTERVAL_MS {
            0 => harness.send_frame(0, Control, 100),
            41 => harness.send_frame(1, Control, 100),
            _ => {}
        }
        harness.run_load(1, IDLE);
    }
    let packet_count: usize = harness.ends.iter().map(|end| end.packet_count).sum();
    let priority = if request_rate > 0 { Log } else { Control };
    (packet_count / DURATION_S as usize, harness.take_extra_delay(priority, 0.99))
}

#[test]
fn signer_link_sends_few_packets_beyond_its_frames() {
    for (request_rate, max_packet_rate) in [(0, 52), (200, 520), (4000, 1200)] {
        assert_at_most(measure_packet_rate(request_rate, 0.001).0, max_packet_rate);
    }
}

#[test]
fn signer_link_hides_one_percent_of_loss() {
    for request_rate in [0, 200, 4000] {
        assert_at_most(measure_packet_rate(request_rate, 0.01).1, 10 * MS);
    }
}
