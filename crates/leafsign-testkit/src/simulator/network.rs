//! One-way links that delay, slow, lose, duplicate and reorder frames.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use fastrand::Rng;
use leafsign_protocol::{ConnectionId, Slot};

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum NodeId {
    Replica(Slot),
    /// An index into the simulation's signers, clones included.
    Signer(usize),
}

#[derive(Clone)]
pub struct Packet {
    pub from: NodeId,
    pub to: NodeId,
    /// The signer's connection; unused between replicas.
    pub connection: ConnectionId,
    pub frame: Bytes,
    /// Whether it travels on the second connection between replicas, which a bandwidth limit slows.
    pub is_bulk: bool,
}

/// What a partition does with the frames of a link.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Cut {
    Drop,
    /// Delivers them in order when the partition ends, as a TCP connection that survives it does.
    Hold,
    /// Drops them, and the sender sees that its connection is closed.
    Reset,
}

/// Faults that affect every link; all rates are percentages.
#[derive(Clone, Copy, Debug, Default)]
pub struct Noise {
    pub loss_rate: u8,
    pub duplication_rate: u8,
    pub reordering_rate: u8,
    pub max_reordering_delay_ms: u64,
    pub until_ms: u64,
}

/// The speed of every connection for bulk frames.
#[derive(Clone, Copy, Debug, Default)]
pub struct BandwidthLimit {
    pub bytes_per_ms: u64,
    pub until_ms: u64,
}

pub struct Network {
    pub noise: Noise,
    pub bandwidth_limit: BandwidthLimit,
    /// Bytes of all bulk frames sent.
    pub bulk_len: u64,
    rng: Rng,
    max_latency_ms: u64,
    links: BTreeMap<(NodeId, NodeId), Link>,
    /// By delivery time, then by sending order.
    packets: BTreeMap<(u64, u64), Packet>,
    sent_count: u64,
}

struct Link {
    latency_ms: u64,
    last_delivery_ms: u64,
    last_bulk_delivery_ms: u64,
    cut: Cut,
    cut_until_ms: u64,
    /// When the sender knows that the receiver's process has closed the connection.
    closed_ms: Range<u64>,
}

impl Network {
    pub fn new(rng: Rng, max_latency_ms: u64) -> Self {
        Self {
            noise: Noise::default(),
            bandwidth_limit: BandwidthLimit::default(),
            bulk_len: 0,
            rng,
            max_latency_ms,
            links: BTreeMap::new(),
            packets: BTreeMap::new(),
            sent_count: 0,
        }
    }

    pub fn send_packet(&mut self, now_ms: u64, packet: Packet) {
        let jitter_ms = self.rng.u64(..=self.max_latency_ms / 8);
        let (limit, len) = (self.bandwidth_limit, packet.frame.len() as u64);
        self.bulk_len += if packet.is_bulk { len } else { 0 };
        let link = self.get_link(packet.from, packet.to);
        if link.cut != Cut::Hold && now_ms < link.cut_until_ms {
            return;
        }
        let departure_ms =
            if link.cut == Cut::Hold { now_ms.max(link.cut_until_ms) } else { now_ms };
        let mut delivery_ms =
            (departure_ms + link.latency_ms + jitter_ms).max(link.last_delivery_ms);
        link.last_delivery_ms = delivery_ms;
        if packet.is_bulk {
            delivery_ms = delivery_ms.max(link.last_bulk_delivery_ms);
            if delivery_ms < limit.until_ms {
                delivery_ms = limit.until_ms.min(delivery_ms + len / limit.bytes_per_ms);
            }
            link.last_bulk_delivery_ms = delivery_ms;
        }

        let noise = self.noise;
        if now_ms >= noise.until_ms {
            return self.enqueue_packet(delivery_ms, packet);
        }
        let delayed_ms = delivery_ms + self.rng.u64(..=noise.max_reordering_delay_ms);
        if self.rng.u8(..100) < noise.duplication_rate {
            self.enqueue_packet(delayed_ms, packet.clone());
        }
        if self.rng.u8(..100) >= noise.loss_rate {
            let is_reordered = self.rng.u8(..100) < noise.reordering_rate;
            self.enqueue_packet(if is_reordered { delayed_ms } else { delivery_ms }, packet);
        }
    }

    pub fn take_due_packet(&mut self, now_ms: u64) -> Option<Packet> {
        Some(self.packets.first_entry().filter(|entry| entry.key().0 <= now_ms)?.remove())
    }

    pub fn cut_link(&mut self, from: NodeId, to: NodeId, cut: Cut, until_ms: u64) {
        let link = self.get_link(from, to);
        (link.cut, link.cut_until_ms) = (cut, until_ms);
    }

    pub fn set_latency(&mut self, from: NodeId, to: NodeId, latency_ms: u64) {
        self.get_link(from, to).latency_ms = latency_ms;
    }

    /// Shows `from` that `to` has no process during `downtime_ms`, after the link's latency.
    pub fn close_link(&mut self, from: NodeId, to: NodeId, downtime_ms: Range<u64>) {
        let link = self.get_link(from, to);
        link.closed_ms = downtime_ms.start + link.latency_ms..downtime_ms.end + link.latency_ms;
    }

    pub fn is_connected(&self, from: NodeId, to: NodeId, now_ms: u64) -> bool {
        !self.links.get(&(from, to)).is_some_and(|link| {
            link.closed_ms.contains(&now_ms)
                || (link.cut == Cut::Reset && now_ms < link.cut_until_ms)
        })
    }

    /// Ends all partitions, noise and limits. Frames that are already held arrive as scheduled.
    pub fn heal(&mut self) {
        self.noise = Noise::default();
        self.bandwidth_limit = BandwidthLimit::default();
        self.links.values_mut().for_each(|link| link.cut_until_ms = 0);
    }

    fn enqueue_packet(&mut self, delivery_ms: u64, packet: Packet) {
        self.sent_count += 1;
        self.packets.insert((delivery_ms, self.sent_count), packet);
    }

    fn get_link(&mut self, from: NodeId, to: NodeId) -> &mut Link {
        self.links.entry((from, to)).or_insert_with(|| Link {
            latency_ms: self.rng.u64(..=self.max_latency_ms),
            last_delivery_ms: 0,
            last_bulk_delivery_ms: 0,
            cut: Cut::Drop,
            cut_until_ms: 0,
            closed_ms: 0..0,
        })
    }
}
