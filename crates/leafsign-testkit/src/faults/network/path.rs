//! What one direction of a link does to each packet.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

pub(super) const MTU: usize = 1500;
/// A burst of losses ends after this long, so that it cannot take all of TCP's retransmissions.
const MAX_BURST_TIME: Duration = Duration::from_millis(100);
/// The extra delay of a reordered packet.
const REORDER_DELAY: Duration = Duration::from_millis(10);
/// A policer passes this much time's share at once.
const POLICER_BURST_TIME: Duration = Duration::from_millis(50);

/// The queue of a bottleneck that several links share. It holds when its packets will have been sent.
#[derive(Clone, Debug)]
pub struct SharedQueue(Arc<Mutex<Instant>>);

/// The state of one direction of a link.
#[derive(Clone, Debug)]
pub struct Conditions {
    pub delay: Duration,
    /// A random extra delay of up to this much, which keeps the packets in order.
    pub max_jitter: Duration,
    pub loss: Loss,
    /// Bytes per second, IP headers included.
    pub bandwidth: Option<u64>,
    /// A packet that would wait longer for its share of `bandwidth` is dropped.
    pub max_queue_time: Duration,
    /// Without it, this direction has `bandwidth` to itself.
    pub shared_queue: Option<SharedQueue>,
    /// Longer packets are dropped, without ICMP.
    pub mtu: usize,
    /// Whether new TCP connections learn `mtu`, as from a router that rewrites their MSS option.
    pub clamps_mss: bool,
    /// Drops every packet, and tells neither end.
    pub is_cut: bool,
    /// An increment drops all further packets of the open TCP connections, and tells neither end.
    pub firewall_restart_count: u32,
}

/// Packets that a path drops or reorders.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Loss {
    /// Share of the packets between regions that is lost, in each direction
    #[arg(long, default_value_t = 0.1)]
    pub loss_percent: f64,
    /// Each loss takes this many more packets with it, as far as they follow within 100 ms
    #[arg(long, default_value_t = 0)]
    pub extra_burst_packets: u32,
    /// Share of the packets between regions that arrives 10 ms late
    #[arg(long, default_value_t = 0.0)]
    pub reorder_percent: f64,
    /// Drop all UDP between regions, as a firewall that allows only TCP does
    #[arg(long)]
    pub block_udp: bool,
    /// Share of the UDP packets between regions that is lost in addition
    #[arg(long, default_value_t = 0.0)]
    pub udp_loss_percent: f64,
    /// Drop the UDP of each link between regions above this many bytes per second
    #[arg(long)]
    pub udp_byte_rate: Option<f64>,
    /// Drop the UDP of each link between regions above this many packets per second
    #[arg(long)]
    pub udp_packet_rate: Option<f64>,
}

pub(super) struct Path {
    pub sender: String,
    pub receiver: String,
    pub conditions: Conditions,
    pub packet_count: u64,
    pub byte_count: u64,
    /// Packets that the current burst still takes, until `burst_end`.
    burst_packet_count: u32,
    burst_end: Instant,
    own_queue: SharedQueue,
    /// When the policer has earned the tokens of all packets that it passed.
    policer_end: Instant,
    last_arrival_time: Instant,
    /// By its ports, the `firewall_restart_count` at each TCP connection's SYN.
    connections: HashMap<[u8; 4], u32>,
}

impl Default for SharedQueue {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            delay: Duration::ZERO,
            max_jitter: Duration::ZERO,
            loss: Loss::default(),
            bandwidth: None,
            max_queue_time: Duration::from_millis(250),
            shared_queue: None,
            mtu: MTU,
            clamps_mss: false,
            is_cut: false,
            firewall_restart_count: 0,
        }
    }
}

impl Path {
    pub fn new(sender: &str, receiver: &str, conditions: Conditions) -> Self {
        let now = Instant::now();
        Self {
            sender: sender.into(),
            receiver: receiver.into(),
            conditions,
            packet_count: 0,
            byte_count: 0,
            burst_packet_count: 0,
            burst_end: now,
            own_queue: SharedQueue(Arc::new(Mutex::new(now))),
            policer_end: now,
            last_arrival_time: now,
            connections: HashMap::new(),
        }
    }

    /// Returns whether the firewall knows the TCP connection with `ports`, which `is_syn` opens.
    pub fn track_connection(&mut self, ports: [u8; 4], is_syn: bool) -> bool {
        let restart_count = self.conditions.firewall_restart_count;
        if is_syn {
            self.connections.insert(ports, restart_count);
        }
        self.connections.get(&ports).is_none_or(|count| *count == restart_count)
    }

    /// Returns when a packet of `len` bytes that is sent at `now` arrives, or `None` if it is lost.
    pub fn schedule_packet(&mut self, now: Instant, len: usize, is_udp: bool) -> Option<Instant> {
        self.packet_count += 1;
        self.byte_count += len as u64;
        let is_blocked = self.conditions.is_cut || len > self.conditions.mtu;
        if is_blocked || self.draw_loss(now) || is_udp && self.filter_udp(now, len) {
            return None;
        }
        let Conditions { delay, max_jitter, loss, bandwidth, max_queue_time, .. } =
            &self.conditions;
        let queue_end =
            &mut *self.conditions.shared_queue.as_ref().unwrap_or(&self.own_queue).0.lock();
        *queue_end = now.max(*queue_end);
        if let Some(bandwidth) = bandwidth {
            if *queue_end > now + *max_queue_time {
                return None;
            }
            *queue_end += Duration::from_nanos(len as u64 * 1_000_000_000 / bandwidth);
        }
        let arrival_time = *queue_end + *delay + max_jitter.mul_f64(fastrand::f64());
        self.last_arrival_time = self.last_arrival_time.max(arrival_time);
        let is_reordered = fastrand::f64() * 100.0 < loss.reorder_percent;
        Some(self.last_arrival_time + REORDER_DELAY * u32::from(is_reordered))
    }

    /// Returns whether a UDP packet of `len` bytes is dropped.
    fn filter_udp(&mut self, now: Instant, len: usize) -> bool {
        let loss = &self.conditions.loss;
        if loss.block_udp
            || fastrand::f64() * 100.0 < loss.udp_loss_percent
            || self.policer_end > now + POLICER_BURST_TIME
        {
            return true;
        }
        let byte_cost = loss.udp_byte_rate.map_or(0.0, |rate| len as f64 / rate);
        let cost = byte_cost.max(loss.udp_packet_rate.map_or(0.0, f64::recip));
        self.policer_end = self.policer_end.max(now) + Duration::from_secs_f64(cost);
        false
    }

    fn draw_loss(&mut self, now: Instant) -> bool {
        if self.burst_packet_count > 0 && now < self.burst_end {
            self.burst_packet_count -= 1;
            return true;
        }
        let Loss { loss_percent, extra_burst_packets, .. } = self.conditions.loss;
        let is_lost = fastrand::f64() * 100.0 * f64::from(1 + extra_burst_packets) < loss_percent;
        if is_lost {
            (self.burst_packet_count, self.burst_end) = (extra_burst_packets, now + MAX_BURST_TIME);
        }
        is_lost
    }
}
