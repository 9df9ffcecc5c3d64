//! One-way links. Each priority is ordered and reliable until a reset, unless there is [`Noise`].

use std::collections::BTreeMap;

use bytes::Bytes;
use fastrand::Rng;
use leafsign_ledger::reservations::{StoreRequest, StoreResponse};
use leafsign_protocol::{ConnectionId, Priority, Slot};

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum NodeId {
    Replica(Slot),
    /// A second machine with the slot's certificate: a clone, or part of a restore drill.
    ReplicaCopy(Slot),
    /// An index into the simulation's signers, clones included.
    Signer(usize),
    Store(usize),
}

#[derive(Clone)]
pub struct Packet {
    pub from: NodeId,
    pub to: NodeId,
    pub payload: Payload,
}

#[derive(Clone)]
pub enum Payload {
    /// `connection` is the signer's; it is unused between replicas.
    Frame {
        connection: ConnectionId,
        priority: Priority,
        frame: Bytes,
    },
    /// The receiver learns that its connection to the sender was closed or replaced.
    Reset,
    /// Only the process with `process_id` gets the response.
    StoreRequest {
        process_id: u64,
        request: StoreRequest,
    },
    StoreResponse {
        process_id: u64,
        response: StoreResponse,
    },
}

/// What a partition does with the frames of a link.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Cut {
    /// Drops them silently. The link resets when the partition ends.
    Drop,
    /// Delivers them in order when the partition ends, as a connection that survives it does.
    Hold,
    /// Drops them, and both ends see that the connection is closed.
    Reset,
}

/// Faults that affect every link; all rates are percentages.
///
/// A real link only retransmits. Safety must hold under the others too, and after a loss every
/// link resets at `until_ms`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Noise {
    /// A retransmitted frame is a round trip late, and delays the later ones of its priority.
    pub retransmission_rate: u8,
    pub loss_rate: u8,
    pub duplication_rate: u8,
    pub reordering_rate: u8,
    pub max_reordering_delay_ms: u64,
    pub until_ms: u64,
}

/// The speed of every link between replicas, for all priorities but `Control`.
#[derive(Clone, Copy, Debug, Default)]
pub struct BandwidthLimit {
    pub bytes_per_ms: u64,
    pub until_ms: u64,
}

pub struct Network {
    pub bandwidth_limit: BandwidthLimit,
    /// Bytes of all frames between replicas, except those of priority `Control`.
    pub data_len: u64,
    noise: Noise,
    rng: Rng,
    max_latency_ms: u64,
    links: BTreeMap<(NodeId, NodeId), Link>,
    /// By delivery time, then by sending order.
    packets: BTreeMap<(u64, u64), Packet>,
    sent_count: u64,
}

struct Link {
    latency_ms: u64,
    /// Added to the latency of the bulk channel.
    bulk_delay_ms: u64,
    /// By priority.
    last_delivery_us: [u64; 3],
    cut: Cut,
    cut_until_ms: u64,
    /// Its part of [`Network::data_len`].
    data_len: u64,
}

impl NodeId {
    pub fn get_slot(self) -> Option<Slot> {
        match self {
            Self::Replica(slot) | Self::ReplicaCopy(slot) => Some(slot),
            Self::Signer(_) | Self::Store(_) => None,
        }
    }
}

impl Network {
    pub fn new(rng: Rng, max_latency_ms: u64) -> Self {
        Self {
            noise: Noise::default(),
            bandwidth_limit: BandwidthLimit::default(),
            data_len: 0,
            rng,
            max_latency_ms,
            links: BTreeMap::new(),
            packets: BTreeMap::new(),
            sent_count: 0,
        }
    }

    pub fn send_packet(&mut self, now_ms: u64, packet: Packet) {
        let noise = if now_ms < self.noise.until_ms { self.noise } else { Noise::default() };
        let Some(delivery_ms) = self.compute_delivery_ms(now_ms, &packet, noise) else { return };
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

    pub fn cut_link(&mut self, now_ms: u64, from: NodeId, to: NodeId, cut: Cut, until_ms: u64) {
        let link = self.get_link(from, to);
        let has_dropped = link.cut != Cut::Hold && now_ms < link.cut_until_ms;
        (link.cut, link.cut_until_ms) = (cut, until_ms);
        if cut == Cut::Reset {
            self.reset_link(now_ms, from, to);
        }
        if cut != Cut::Hold || has_dropped {
            self.reset_link(until_ms, from, to);
        }
    }

    pub fn set_noise(&mut self, now_ms: u64, noise: Noise) {
        let has_lost_frames = self.noise.loss_rate > 0 && now_ms < self.noise.until_ms;
        self.noise = noise;
        if noise.loss_rate > 0 || has_lost_frames {
            for (from, to) in Vec::from_iter(self.links.keys().copied()) {
                self.reset_link(noise.until_ms.max(now_ms), from, to);
            }
        }
    }

    pub fn set_latency(&mut self, from: NodeId, to: NodeId, latency_ms: u64) {
        self.get_link(from, to).latency_ms = latency_ms;
    }

    pub fn set_bulk_delay(&mut self, from: NodeId, to: NodeId, delay_ms: u64) {
        self.get_link(from, to).bulk_delay_ms = delay_ms;
    }

    /// Ends all partitions, noise and limits. Frames that are already held arrive as scheduled.
    pub fn heal(&mut self, now_ms: u64) {
        self.set_noise(now_ms, Noise::default());
        self.bandwidth_limit = BandwidthLimit::default();
        let cut_links = self.links.iter().filter(|(_, link)| now_ms < link.cut_until_ms);
        for (from, to) in Vec::from_iter(cut_links.map(|(nodes, _)| *nodes)) {
            self.cut_link(now_ms, from, to, Cut::Hold, now_ms);
        }
    }

    /// Returns `None` if a cut drops the packet.
    fn compute_delivery_ms(&mut self, now_ms: u64, packet: &Packet, noise: Noise) -> Option<u64> {
        let jitter_ms = self.rng.u64(..=self.max_latency_ms / 8);
        let is_retransmitted = self.rng.u8(..100) < noise.retransmission_rate;
        let (priority, len) = match &packet.payload {
            Payload::Frame { priority, frame, .. } => (Some(*priority), frame.len() as u64),
            Payload::Reset => (Some(Priority::Control), 0),
            // Each operation has its own connection.
            Payload::StoreRequest { .. } | Payload::StoreResponse { .. } => (None, 0),
        };
        let is_between_replicas = packet.from.get_slot().and(packet.to.get_slot()).is_some();
        let is_data = is_between_replicas && priority > Some(Priority::Control);
        self.data_len += if is_data { len } else { 0 };
        let (limit, link) = (self.bandwidth_limit, self.get_link(packet.from, packet.to));
        link.data_len += if is_data { len } else { 0 };
        if link.cut != Cut::Hold && now_ms < link.cut_until_ms {
            return None;
        }
        let latency_ms = link.latency_ms * if is_retransmitted { 3 } else { 1 };
        let queue_ms = if priority == Some(Priority::Bulk) { link.bulk_delay_ms } else { 0 };
        let delivery_ms = now_ms.max(link.cut_until_ms) + latency_ms + jitter_ms + queue_ms;
        let Some(index) = priority.map(|priority| priority as usize) else {
            return Some(delivery_ms);
        };
        let mut delivery_us = link.last_delivery_us[index].max(1000 * delivery_ms);
        if is_data && delivery_us < 1000 * limit.until_ms {
            let start_us = delivery_us.max(link.last_delivery_us[Priority::Log as usize]);
            delivery_us = (start_us + 1000 * len / limit.bytes_per_ms).min(1000 * limit.until_ms);
        }
        link.last_delivery_us[index] = delivery_us;
        Some(delivery_us / 1000)
    }

    fn reset_link(&mut self, at_ms: u64, first: NodeId, second: NodeId) {
        for (from, to) in [(first, second), (second, first)] {
            self.enqueue_packet(at_ms, Packet { from, to, payload: Payload::Reset });
        }
    }

    fn enqueue_packet(&mut self, delivery_ms: u64, packet: Packet) {
        self.sent_count += 1;
        self.packets.insert((delivery_ms, self.sent_count), packet);
    }

    pub fn get_link_data_len(&self, from: NodeId, to: NodeId) -> u64 {
        self.links.get(&(from, to)).map_or(0, |link| link.data_len)
    }

    fn get_link(&mut self, from: NodeId, to: NodeId) -> &mut Link {
        self.links.entry((from, to)).or_insert_with(|| Link {
            latency_ms: self.rng.u64(..=self.max_latency_ms),
            bulk_delay_ms: 0,
            last_delivery_us: [0; 3],
            cut: Cut::Drop,
            cut_until_ms: 0,
            data_len: 0,
        })
    }
}
