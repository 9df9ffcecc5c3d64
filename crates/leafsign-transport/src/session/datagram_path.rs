//! The state of the UDP path: packet numbers, acknowledgements, probes and the packet length.

use std::ops::Range;
use std::time::Duration;

use super::loss::{LossMeter, PacketCounts};
use super::timing::{
    ACK_SLACK, ACK_TIMEOUT, IDLE_INTERVAL, KEEPALIVE_INTERVAL, MAX_ACK_DELAY, RoundTrips,
};
use super::wire::{Ack, AckExtension, CHANNEL_COUNT, MIN_PACKET_LEN, Positions};

/// An acknowledgement is sent at once for this many packets.
const MAX_UNACKNOWLEDGED_COUNT: u32 = 32;
/// While the stream works, the interval between probes is the time since the datagrams failed,
/// divided by this. So a short fault has a short aftermath, and a lasting one costs few packets.
const PROBE_INTERVAL_DIVISOR: u32 = 16;
const MIN_PROBE_INTERVAL: Duration = ACK_SLACK.saturating_mul(2);

/// How soon a packet must be acknowledged.
#[derive(Clone, Copy)]
pub enum Urgency {
    Immediate,
    /// The peer waits, to move its window or to retransmit.
    Prompt,
    /// The acknowledgement waits longer for data to travel with, but not until it is overdue.
    Lazy,
}

/// Why the session needs answers from this path.
#[derive(Clone, Copy)]
pub enum Probing {
    /// The path is in use. With `has_packets_in_flight`, a probe reveals a loss that no later
    /// packet follows.
    InUse { has_packets_in_flight: bool },
    /// The stream is in use, and fails from `failure_time` on unless it makes progress.
    Standby {
        failure_time: Option<Duration>,
        /// Since when this path has not worked, unless it has shown that the peer is near.
        fallback_time: Option<Duration>,
        /// The end of a trial's run, and the longest interval between its probes.
        trial_run: Option<(Duration, Duration)>,
    },
}

#[derive(Default)]
pub struct DatagramPath {
    pub round_trips: RoundTrips,
    pub loss: LossMeter,
    /// A server learns the peer's UDP address from its first packet.
    has_peer_address: bool,
    last_number: u64,
    /// Of a packet that the peer must acknowledge.
    last_send_time: Option<Duration>,
    /// Of the latest short probe.
    last_probe_time: Option<Duration>,
    highest_acknowledged_number: u64,
    last_ack_time: Duration,
    /// The length of the longest packet that is known to pass.
    packet_len: usize,
    max_packet_len: usize,
    long_probe_interval: Duration,
    long_probe_time: Duration,
    /// The number and arrival time of the highest packet received.
    highest_packet: Option<(u64, Duration)>,
    received_count: u64,
    /// Of the packets since the latest acknowledgement that was sent.
    max_received_len: usize,
    unacknowledged_count: u32,
    ack_time: Option<Duration>,
    /// When the next acknowledgement must carry the channels' positions.
    positions_time: Duration,
}

impl DatagramPath {
    pub fn new(has_peer_address: bool, max_packet_len: usize) -> Self {
        Self {
            has_peer_address,
            packet_len: MIN_PACKET_LEN,
            max_packet_len: max_packet_len.max(MIN_PACKET_LEN),
            long_probe_interval: KEEPALIVE_INTERVAL,
            ..Self::default()
        }
    }

    pub fn get_packet_len(&self) -> usize {
        self.packet_len
    }

    pub fn get_max_packet_len(&self) -> usize {
        self.max_packet_len
    }

    /// Sends only packets that every path carries, until a probe shows that longer ones pass.
    pub fn reduce_packet_len(&mut self, now: Duration) {
        if std::mem::replace(&mut self.packet_len, MIN_PACKET_LEN) > MIN_PACKET_LEN {
            (self.long_probe_interval, self.long_probe_time) = (KEEPALIVE_INTERVAL, now);
        }
    }

    pub fn get_receive_time(&self) -> Duration {
        self.highest_packet.map_or(Duration::ZERO, |(_, time)| time)
    }

    /// Returns since when the peer has acknowledged nothing, although the path is in use.
    pub fn get_progress_time(&self) -> Duration {
        self.last_ack_time
    }

    pub fn is_stalled(&self, now: Duration) -> bool {
        now >= self.last_ack_time + ACK_TIMEOUT
    }

    /// Returns whether packet `number`, of `len` bytes, is the highest so far.
    pub fn record_received_packet(&mut self, now: Duration, number: u64, len: usize) -> bool {
        self.received_count += 1;
        self.max_received_len = self.max_received_len.max(len);
        let is_highest = self.highest_packet.is_none_or(|(highest, _)| number > highest);
        if is_highest {
            (self.highest_packet, self.has_peer_address) = (Some((number, now)), true);
        }
        is_highest
    }

    pub fn schedule_ack(&mut self, now: Duration, urgency: Urgency) {
        self.unacknowledged_count += 1;
        let delay = match urgency {
            _ if self.unacknowledged_count >= MAX_UNACKNOWLEDGED_COUNT => Duration::ZERO,
            Urgency::Immediate => Duration::ZERO,
            Urgency::Prompt => MAX_ACK_DELAY,
            Urgency::Lazy => {
                (self.round_trips.get_base() / 4).clamp(MAX_ACK_DELAY, ACK_SLACK - MAX_ACK_DELAY)
            }
        };
        self.ack_time = Some(self.ack_time.unwrap_or(Duration::MAX).min(now + delay));
    }

    pub fn get_ack_time(&self) -> Option<Duration> {
        self.ack_time
    }

    pub fn are_positions_due(&self, now: Duration) -> bool {
        now >= self.positions_time
    }

    pub fn create_ack(
        &self,
        now: Duration,
        transmissions: [Vec<Range<u64>>; CHANNEL_COUNT],
        positions: Option<Positions>,
    ) -> Option<Ack> {
        let (packet_number, arrival_time) = self.highest_packet?;
        Some(Ack {
            packet_number,
            delay_us: (now - arrival_time).as_micros() as u64,
            max_packet_len: self.max_received_len,
            transmissions,
            extension: Some(AckExtension { received_count: self.received_count, positions }),
        })
    }

    pub fn record_sent_ack(&mut self, now: Duration) {
        if self.are_positions_due(now) {
            self.positions_time = now + KEEPALIVE_INTERVAL;
        }
        (self.ack_time, self.unacknowledged_count, self.max_received_len) = (None, 0, 0);
    }

    /// Returns the round trip that `ack` measures and the packets that it settles, unless it repeats
    /// an earlier acknowledgement, as a peer does that no longer hears this side.
    pub fn handle_ack(&mut self, now: Duration, ack: &Ack) -> Option<(Duration, PacketCounts)> {
        if ack.packet_number <= self.highest_acknowledged_number {
            return None;
        }
        (self.highest_acknowledged_number, self.last_ack_time) = (ack.packet_number, now);
        let round_trip = now
            .saturating_sub(Duration::from_micros(ack.packet_number.saturating_add(ack.delay_us)));
        self.round_trips.record_sample(now, round_trip);
        self.packet_len = ack.max_packet_len.clamp(self.packet_len, self.max_packet_len);
        let counts = match &ack.extension {
            Some(extension) => {
                self.loss.record_ack(now, ack.packet_number, extension.received_count)
            }
            None => PacketCounts::default(),
        };
        Some((round_trip, counts))
    }

    /// Returns the number of the next packet, which is its send time in microseconds.
    pub fn get_next_number(&self, now: Duration) -> u64 {
        (now.as_micros() as u64).max(self.last_number + 1)
    }

    pub fn is_sent(&self, number: u64) -> bool {
        number <= self.last_number
    }

    pub fn record_sent_packet(&mut self, now: Duration, needs_ack: bool) {
        self.last_number = self.get_next_number(now);
        self.loss.record_packet(self.last_number);
        if needs_ack {
            self.last_send_time = Some(now);
        }
    }

    /// Returns when [`Self::poll_probe`] has a probe.
    pub fn get_probe_time(&self, probing: Probing) -> Option<Duration> {
        let times = [self.get_short_probe_time(probing), self.get_long_probe_time(probing)];
        times.into_iter().flatten().min()
    }

    /// Returns the length to which a probe that is due must be padded.
    pub fn poll_probe(&mut self, now: Duration, probing: Probing) -> Option<usize> {
        if self.get_long_probe_time(probing).is_some_and(|time| time <= now) {
            self.long_probe_time = now + self.long_probe_interval;
            self.long_probe_interval = IDLE_INTERVAL.min(2 * self.long_probe_interval);
            return Some(self.max_packet_len);
        }
        self.get_short_probe_time(probing).filter(|time| *time <= now)?;
        self.last_probe_time = Some(now);
        Some(if let Probing::InUse { .. } = probing { 0 } else { MIN_PACKET_LEN })
    }

    fn get_short_probe_time(&self, probing: Probing) -> Option<Duration> {
        let Some(last_time) = self.last_send_time else {
            return self.has_peer_address.then_some(Duration::ZERO);
        };
        let overdue_time =
            last_time + KEEPALIVE_INTERVAL.min(self.round_trips.get_base() + ACK_SLACK);
        match probing {
            // A lost probe must not cost another round trip.
            Probing::InUse { has_packets_in_flight: true }
                if self.last_probe_time == Some(last_time) =>
            {
                Some(overdue_time.min(last_time + MIN_PROBE_INTERVAL))
            }
            Probing::InUse { has_packets_in_flight: true } => Some(overdue_time),
            Probing::InUse { .. } => Some(last_time + KEEPALIVE_INTERVAL),
            Probing::Standby { failure_time, fallback_time, trial_run } => {
                let retry_time = fallback_time.map(|time| match trial_run {
                    Some((end_time, interval)) if last_time < end_time => last_time + interval,
                    _ => {
                        let interval = last_time.saturating_sub(time) / PROBE_INTERVAL_DIVISOR;
                        last_time + interval.clamp(MIN_PROBE_INTERVAL, IDLE_INTERVAL)
                    }
                });
                let test_time = failure_time.map(|time| time.max(last_time + KEEPALIVE_INTERVAL));
                retry_time.into_iter().chain(test_time).min()
            }
        }
    }

    fn get_long_probe_time(&self, probing: Probing) -> Option<Duration> {
        let is_in_use = matches!(probing, Probing::InUse { .. });
        (is_in_use && self.packet_len < self.max_packet_len).then_some(self.long_probe_time)
    }
}
