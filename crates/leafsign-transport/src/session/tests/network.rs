//! One direction of a simulated path, and a model of a TCP flow on it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

pub const MS: Duration = Duration::from_millis(1);
/// Bytes of IP, UDP and encryption around each packet, and about as many around a TCP segment.
const PACKET_OVERHEAD_LEN: usize = 60;
const TCP_SEGMENT_LEN: usize = 1440;
/// What a socket accepts beyond its window.
const MAX_UNSENT_LEN: usize = 128 << 10;

/// Both directions have the same conditions, and a queue each.
#[derive(Clone)]
pub struct Conditions {
    pub delay: Duration,
    /// Bound of a random interval between deliveries of UDP packets, as to a busy host.
    pub max_stall: Duration,
    /// Of UDP packets.
    pub loss: f64,
    pub burst_count: u32,
    /// The share of packets that arrives 10 ms late, and the share that does so as a second copy.
    pub reordering: f64,
    pub bandwidth: f64,
    pub max_queue_time: Duration,
    /// Longer UDP packets are dropped.
    pub max_packet_len: usize,
    /// Bytes and packets per second above which UDP is dropped, without a queue.
    pub policed_byte_rate: f64,
    pub policed_packet_rate: f64,
    /// The size of the policer's bucket.
    pub policer_burst_time: Duration,
    pub tcp_loss: f64,
    /// Replaces `delay` for TCP.
    pub tcp_delay: Option<Duration>,
    /// Longer TCP segments are dropped.
    pub max_tcp_segment_len: usize,
    /// Drops everything.
    pub is_cut: bool,
}

pub struct Bottleneck {
    rng: fastrand::Rng,
    queue_end: Duration,
    policer_end: Duration,
    stall_end: Duration,
    burst_count: u32,
}

/// A paced CUBIC flow whose sender learns of each loss one round trip later.
#[derive(Default)]
pub struct TcpFlow {
    unsent: VecDeque<u8>,
    sent_count: u64,
    send_time: Duration,
    /// When the sender learns each segment's outcome: `None` if it arrived.
    in_flight: VecDeque<(Duration, Option<(u64, Bytes)>)>,
    lost: VecDeque<(u64, Bytes)>,
    /// By number, with their arrival times.
    arrivals: BTreeMap<u64, (Duration, Bytes)>,
    read_count: u64,
    acknowledged_count: u32,
    /// The time of the latest reduction, and the window before it in segments.
    reduction: Option<(Duration, f64)>,
}

impl Conditions {
    pub fn new(round_trip_ms: u32) -> Self {
        Self {
            delay: MS * round_trip_ms / 2,
            max_stall: Duration::ZERO,
            loss: 0.0,
            burst_count: 1,
            reordering: 0.0,
            bandwidth: 125e6,
            max_queue_time: 250 * MS,
            max_packet_len: 1440,
            policed_byte_rate: f64::INFINITY,
            policed_packet_rate: f64::INFINITY,
            policer_burst_time: 50 * MS,
            tcp_loss: 0.0,
            tcp_delay: None,
            max_tcp_segment_len: TCP_SEGMENT_LEN,
            is_cut: false,
        }
    }
}

impl Bottleneck {
    pub fn new(seed: u64) -> Self {
        let (queue_end, policer_end, stall_end) = Default::default();
        Self {
            rng: fastrand::Rng::with_seed(seed),
            queue_end,
            policer_end,
            stall_end,
            burst_count: 0,
        }
    }

    /// Returns the arrival times of the copies of a UDP packet of `len` bytes.
    pub fn send_datagram(&mut self, now: Duration, path: &Conditions, len: usize) -> Vec<Duration> {
        if self.burst_count == 0 && self.rng.f64() * f64::from(path.burst_count) < path.loss {
            self.burst_count = path.burst_count;
        }
        let is_lost = self.burst_count > 0 || self.policer_end > now + path.policer_burst_time;
        self.burst_count = self.burst_count.saturating_sub(1);
        if is_lost || len > path.max_packet_len {
            return Vec::new();
        }
        let byte_cost = (len + PACKET_OVERHEAD_LEN) as f64 / path.policed_byte_rate;
        let cost = Duration::from_secs_f64(byte_cost.max(1.0 / path.policed_packet_rate));
        self.policer_end = self.policer_end.max(now) + cost;
        let Some(time) = self.enqueue_packet(now, path, len) else { return Vec::new() };
        while !path.max_stall.is_zero() && self.stall_end < time {
            self.stall_end += path.max_stall.mul_f64(self.rng.f64());
        }
        let time = time.max(self.stall_end);
        let [is_late, has_copy] = [(); 2].map(|()| self.rng.f64() < path.reordering);
        let copies = [is_late].into_iter().chain(has_copy.then_some(true));
        copies.map(|is_late| time + 10 * MS * u32::from(is_late)).collect()
    }

    pub fn count_wire_bytes(len: usize) -> usize {
        len + PACKET_OVERHEAD_LEN
    }

    fn enqueue_packet(&mut self, now: Duration, path: &Conditions, len: usize) -> Option<Duration> {
        if path.is_cut || self.queue_end > now + path.max_queue_time {
            return None;
        }
        let duration = Duration::from_secs_f64(Self::count_wire_bytes(len) as f64 / path.bandwidth);
        self.queue_end = self.queue_end.max(now) + duration;
        Some(self.queue_end + path.delay)
    }
}

impl TcpFlow {
    pub fn is_writable(&self) -> bool {
        self.unsent.len() < MAX_UNSENT_LEN
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) {
        self.unsent.extend(bytes);
    }

    /// Returns the next segment that has arrived in order.
    pub fn read_segment(&mut self, now: Duration) -> Option<Bytes> {
        let entry = self.arrivals.first_entry()?;
        if *entry.key() != self.read_count || entry.get().0 > now {
            return None;
        }
        self.read_count += 1;
        Some(entry.remove().1)
    }

    pub fn send_segments(&mut self, now: Duration, path: &Conditions, bottleneck: &mut Bottleneck) {
        let path = &Conditions { delay: path.tcp_delay.unwrap_or(path.delay), ..*path };
        while let Some((_, lost)) = self.in_flight.pop_front_if(|(time, _)| *time <= now) {
            let is_new = self.reduction.is_none_or(|(time, _)| now > time + 4 * path.delay);
            if lost.is_some() && is_new {
                self.reduction = Some((now, self.get_window_count(now)));
            }
            self.acknowledged_count += u32::from(lost.is_none());
            self.lost.extend(lost);
        }
        let window_count = self.get_window_count(now);
        let gain = if self.reduction.is_some() { 1.2 } else { 2.0 };
        while (self.in_flight.len() as f64) < window_count && self.send_time <= now {
            let Some((number, bytes)) = self.lost.pop_front().or_else(|| self.cut_segment()) else {
                break;
            };
            let interval = (2 * path.delay).div_f64(gain * window_count);
            self.send_time = self.send_time.max(now.saturating_sub(MS)) + interval;
            let is_dropped =
                bytes.len() > path.max_tcp_segment_len || bottleneck.rng.f64() < path.tcp_loss;
            match (!is_dropped).then(|| bottleneck.enqueue_packet(now, path, bytes.len())) {
                Some(Some(time)) => {
                    self.arrivals.insert(number, (time, bytes));
                    self.in_flight.push_back((time + path.delay, None));
                }
                _ => self.in_flight.push_back((now + 3 * path.delay, Some((number, bytes)))),
            }
        }
    }

    fn cut_segment(&mut self) -> Option<(u64, Bytes)> {
        let len = Some(self.unsent.len().min(TCP_SEGMENT_LEN)).filter(|len| *len > 0)?;
        self.sent_count += 1;
        Some((self.sent_count - 1, self.unsent.drain(..len).collect()))
    }

    fn get_window_count(&self, now: Duration) -> f64 {
        let Some((time, count)) = self.reduction else {
            return f64::from(10 + self.acknowledged_count);
        };
        let offset = (now - time).as_secs_f64() - (0.3 * count / 0.4).cbrt();
        (count + 0.4 * offset.powi(3)).max(2.0)
    }
}
