//! The share of a session's datagrams that the network drops, before any recovery.

use std::collections::VecDeque;
use std::time::Duration;

use super::timing::IDLE_INTERVAL;

/// Any sequence of packets may lose this share, and [`TOLERATED_BURST_COUNT`] more. At 5% loss in
/// bursts of 10, that is exceeded once in about 100,000 bursts; at 40%, within 250 packets.
const TOLERATED_LOSS: f64 = 0.2;
const TOLERATED_BURST_COUNT: f64 = 50.0;
/// The most that one acknowledgement adds to the excess, so that a partition is only one burst.
const MAX_EXCESS_STEP: f64 = TOLERATED_BURST_COUNT / 4.0;
const MAX_PENDING_COUNT: usize = 1 << 16;

#[derive(Clone, Copy, Default)]
pub struct PacketCounts {
    sent_count: f64,
    /// Negative if a reordered packet, which has counted as lost, has arrived.
    lost_count: f64,
}

impl PacketCounts {
    pub fn add_counts(&mut self, other: Self) {
        self.sent_count += other.sent_count;
        self.lost_count += other.lost_count;
    }

    /// Returns the packets lost beyond [`TOLERATED_LOSS`].
    pub fn get_excess(&self) -> f64 {
        self.lost_count - TOLERATED_LOSS * self.sent_count
    }

    /// Returns whether no single burst explains the excess.
    pub fn is_excessive(&self) -> bool {
        self.get_excess() > 2.0 * MAX_EXCESS_STEP
    }
}

#[derive(Default)]
pub struct LossMeter {
    /// The numbers of the packets after the highest acknowledged one.
    pending_numbers: VecDeque<u64>,
    /// Packets that have left `pending_numbers` since the latest acknowledgement.
    settled_count: u64,
    /// As the latest acknowledgement gave it.
    received_count: u64,
    /// Sums that decay exponentially from `update_time` on.
    recent_sent_count: f64,
    recent_lost_count: f64,
    update_time: Duration,
    /// Packets lost lately beyond [`TOLERATED_LOSS`].
    excess_count: f64,
}

impl LossMeter {
    pub fn record_packet(&mut self, number: u64) {
        if self.pending_numbers.len() == MAX_PENDING_COUNT {
            self.pending_numbers.pop_front();
            self.settled_count += 1;
        }
        self.pending_numbers.push_back(number);
    }

    /// Records that the peer had received `received_count` packets, the highest being `number`.
    /// Returns the packets that this settles.
    pub fn record_ack(&mut self, now: Duration, number: u64, received_count: u64) -> PacketCounts {
        while self.pending_numbers.pop_front_if(|pending| *pending <= number).is_some() {
            self.settled_count += 1;
        }
        let sent_count = std::mem::take(&mut self.settled_count) as f64;
        let lost_count = sent_count - received_count.saturating_sub(self.received_count) as f64;
        let decay = (-(now - self.update_time).div_duration_f64(IDLE_INTERVAL)).exp();
        (self.received_count, self.update_time) = (received_count, now);
        self.recent_sent_count = decay * self.recent_sent_count + sent_count;
        self.recent_lost_count = (decay * self.recent_lost_count + lost_count).max(0.0);
        let counts = PacketCounts { sent_count, lost_count };
        let step = counts.get_excess().min(MAX_EXCESS_STEP);
        self.excess_count = (self.excess_count + step).clamp(0.0, 2.0 * TOLERATED_BURST_COUNT);
        counts
    }

    /// Returns the lost share of the packets of about the last [`IDLE_INTERVAL`]. A few packets
    /// count as more, so that one loss is no large share.
    pub fn get_loss(&self) -> f64 {
        self.recent_lost_count / self.recent_sent_count.max(2.0 * TOLERATED_BURST_COUNT)
    }

    /// Returns whether more packets are lost than recovery shards can replace.
    pub fn is_excessive(&self) -> bool {
        self.excess_count > TOLERATED_BURST_COUNT
    }

    pub fn clear_excess(&mut self) {
        self.excess_count = 0.0;
    }
}
