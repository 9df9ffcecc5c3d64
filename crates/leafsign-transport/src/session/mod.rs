//! The protocol of one connection, as a deterministic state machine without I/O or clocks.
//!
//! Each priority is a channel: a byte stream of frames, cut into numbered segments. A segment
//! travels either in a record on a TLS stream, or in a packet over UDP; [`route`] chooses.
//! The receiver orders the segments of all paths. Times count from the session's start.

mod congestion;
mod datagram_path;
mod erasure;
mod frames;
mod loss;
mod loss_tolerance;
mod receiver;
mod route;
mod sender;
mod share_floor;
mod stream_path;
#[cfg(test)]
mod tests;
mod timing;
mod trial;
mod wire;

use std::io;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::Priority;
use leafsign_protocol::links::{Measurements, Path};

use self::congestion::{Feedback, Sample};
use self::datagram_path::{DatagramPath, Probing, Urgency};
use self::receiver::Receiver;
use self::route::{Health, NEAR_ROUND_TRIP, Route};
use self::sender::Sender;
use self::stream_path::{MAX_RECORD_SEGMENT_LEN, StreamPath, StreamRole};
use self::timing::{ACK_SLACK, RoundTrips};
pub(crate) use self::timing::{ACK_TIMEOUT, IDLE_INTERVAL, KEEPALIVE_INTERVAL};
use self::wire::{
    Ack, Body, ChannelPosition, MAX_HEADER_LEN, MIN_PACKET_LEN, PacketHeader, Positions,
    RecordHeader, Segment, StreamAck, append_header, split_header,
};
pub(crate) use self::wire::{CHANNEL_COUNT, create_data_error};

pub(crate) const PRIORITIES: [Priority; CHANNEL_COUNT] =
    [Priority::Control, Priority::Log, Priority::Bulk];
const LOG: usize = Priority::Log as usize;

/// No frame can pass the bytes in a TCP connection's buffers, which take seconds to drain on a slow
/// path. So a link between replicas has a second stream for its control channel.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum StreamKind {
    Main,
    Control,
}

pub(crate) struct Session {
    senders: [Sender; CHANNEL_COUNT],
    receivers: [Receiver; CHANNEL_COUNT],
    route: Route,
    datagrams: DatagramPath,
    /// By [`StreamKind`]; the control stream may be absent.
    streams: Vec<StreamPath>,
}

impl Session {
    /// `max_frame_len` limits the peer's frames. Packets grow to `max_packet_len` if such pass.
    pub fn new(is_client: bool, max_frame_len: usize, max_packet_len: usize) -> Self {
        Self {
            senders: PRIORITIES.map(Sender::new),
            receivers: PRIORITIES
                .map(|priority| Receiver::new(max_frame_len, priority != Priority::Bulk)),
            route: Route::new(),
            datagrams: DatagramPath::new(is_client, max_packet_len),
            streams: vec![StreamPath::new(Duration::ZERO)],
        }
    }

    /// From now on, the records of the control channel take [`StreamKind::Control`].
    pub fn add_control_stream(&mut self, now: Duration) {
        self.streams.push(StreamPath::new(now));
    }

    pub fn push_frame(&mut self, frame: Bytes, priority: Priority) {
        self.senders[priority as usize].frames.push_frame(frame);
    }

    /// Returns the bytes of `priority` that have never been sent.
    pub fn get_queued_len(&self, priority: Priority) -> usize {
        self.senders[priority as usize].frames.get_queued_len()
    }

    pub fn get_path(&self) -> Path {
        self.route.get_path()
    }

    pub fn get_measurements(&self) -> Measurements {
        let stream_round_trips = self.streams.iter().map(|stream| &stream.round_trips);
        let stream_round_trip = stream_round_trips.map(RoundTrips::get_smoothed).max();
        Measurements {
            round_trip: stream_round_trip
                .filter(|round_trip| !self.uses_datagrams() && !round_trip.is_zero())
                .unwrap_or(self.datagrams.round_trips.get_smoothed()),
            loss: self.datagrams.loss.get_loss(),
            window_len: self.uses_datagrams().then(|| self.senders[LOG].get_window_len()),
            is_impaired: self.route.get_health() != Health::Good,
        }
    }

    /// Returns when the peer was last heard on any path.
    pub fn get_last_receive_time(&self) -> Duration {
        let stream_times = self.streams.iter().map(StreamPath::get_receive_time);
        stream_times.fold(self.datagrams.get_receive_time(), Duration::max)
    }

    /// Returns until when the session is known to have worked both ways: the peer was heard in a
    /// packet or on all streams, and the path in use delivered this end's data.
    pub fn get_progress_time(&self) -> Duration {
        let stream_time = self.streams.iter().map(StreamPath::get_receive_time).min();
        let receive_time = stream_time.unwrap_or_default().max(self.datagrams.get_receive_time());
        let delivery_times =
            self.senders.iter().filter_map(|sender| match sender.uses_datagrams() {
                true => sender.get_stuck_time().or(Some(self.datagrams.get_progress_time())),
                false => self.streams[self.get_stream_index(sender.priority)].get_progress_time(),
            });
        delivery_times.fold(receive_time, Duration::min)
    }

    /// Returns when [`Self::poll_packet`] is due, if nothing arrives and no frame is pushed.
    pub fn get_packet_time(&self) -> Option<Duration> {
        let times =
            [self.datagrams.get_ack_time(), self.datagrams.get_probe_time(self.get_probing())];
        self.senders.iter().map(Sender::get_packet_time).chain(times).flatten().min()
    }

    /// Returns when [`Self::poll_record`] is due, if nothing arrives and no frame is pushed.
    pub fn get_record_time(&self, kind: StreamKind) -> Duration {
        let signal_time = self.streams[kind as usize].get_signal_time(self.get_stream_role(kind));
        self.get_segment_time(kind).map_or(signal_time, |time| time.min(signal_time))
    }

    /// Takes the next bytes of the stream of `kind`.
    pub fn handle_stream_bytes(
        &mut self,
        now: Duration,
        kind: StreamKind,
        bytes: Bytes,
        on_frame: &mut impl FnMut(Bytes),
    ) -> io::Result<()> {
        for record in self.streams[kind as usize].read_records(now, bytes)? {
            let stream = &mut self.streams[kind as usize];
            match split_header(&record)? {
                (RecordHeader::Reserved, _) => {}
                (RecordHeader::Ack(ack), _) => self.handle_stream_ack(now, kind, &ack)?,
                (RecordHeader::Ping, _) => stream.record_ping(),
                (RecordHeader::Pong, _) => {
                    let round_trip = stream.record_pong(now);
                    self.handle_pong(now, round_trip);
                }
                (RecordHeader::Data { channel, sequence }, payload) => {
                    stream.record_received_data(
                        now,
                        payload.len(),
                        channel == Priority::Bulk as u8,
                    );
                    let segment = Segment { sequence, payload };
                    self.get_receiver(channel)?.handle_segment(segment, on_frame)?;
                }
            }
        }
        Ok(())
    }

    /// Takes an authenticated packet, and returns whether it is the highest so far. Only such a
    /// packet cannot be a replay.
    pub fn handle_packet(
        &mut self,
        now: Duration,
        number: u64,
        packet: &Bytes,
        on_frame: &mut impl FnMut(Bytes),
    ) -> io::Result<bool> {
        let (PacketHeader { body, ack }, payload) = split_header(packet)?;
        let is_highest = self.datagrams.record_received_packet(now, number, packet.len());
        if let Some(positions) = ack.as_ref().and_then(|ack| ack.extension.as_ref()?.positions) {
            self.check_positions(positions)?;
        }
        if let Some(ack) = ack.filter(|_| is_highest) {
            self.check_ack(&ack)?;
            self.handle_packet_ack(now, &ack);
        }
        let urgency = match body {
            Body::Empty => None,
            Body::Probe => is_highest.then_some(Urgency::Immediate),
            Body::Data { channel, transmission, pending_count, sequence } => {
                let receiver = self.get_receiver(channel)?;
                receiver.forget_transmissions(transmission.saturating_sub(pending_count.into()));
                let segment = Segment { sequence, payload };
                receiver.handle_transmission(transmission, segment, on_frame)?;
                let is_awaited = channel == Priority::Bulk as u8 || receiver.has_gap();
                Some(if is_awaited { Urgency::Prompt } else { Urgency::Lazy })
            }
            Body::Repair { channel, block, index } => {
                let receiver = self.get_receiver(channel)?;
                receiver.handle_repair(block, index, payload, on_frame)?.then_some(Urgency::Lazy)
            }
        };
        if let Some(urgency) = urgency {
            self.datagrams.schedule_ack(now, urgency);
        }
        Ok(is_highest)
    }

    /// Appends the next record that is due on the stream of `kind`, and returns whether there was one.
    pub fn poll_record(&mut self, now: Duration, kind: StreamKind, output: &mut Vec<u8>) -> bool {
        let (role, is_near) = (self.get_stream_role(kind), self.get_path() == Path::NearStream);
        let has_data = self.get_segment_time(kind).is_some_and(|time| time <= now);
        if self.streams[kind as usize].is_keepalive_due(now, role, has_data) {
            let positions = self.list_positions();
            self.streams[kind as usize].write_keepalive(now, positions, output);
            return true;
        }
        if self.streams[kind as usize].poll_signal(now, role, output) {
            return true;
        }
        for priority in PRIORITIES {
            if self.get_stream_index(priority) == kind as usize
                && let Some(segment) = self.senders[priority as usize].poll_record(
                    now,
                    is_near,
                    MAX_RECORD_SEGMENT_LEN,
                )
            {
                if self.route.get_trial().get_run().is_some_and(|(end_time, _)| now < end_time) {
                    let max_segment_len = self.datagrams.get_packet_len() - MAX_HEADER_LEN;
                    self.senders[priority as usize].copy_segment(&segment, max_segment_len);
                }
                self.streams[kind as usize].write_data(now, priority, segment, output);
                return true;
            }
        }
        false
    }

    /// Appends the next packet that is due to `output`, and returns its number.
    pub fn poll_packet(&mut self, now: Duration, output: &mut Vec<u8>) -> Option<u64> {
        let (number, start) = (self.datagrams.get_next_number(now), output.len());
        let (send_time, packet_len) =
            (Duration::from_micros(number), self.datagrams.get_packet_len());
        let (ack_time, loss) = (self.datagrams.get_ack_time(), self.datagrams.loss.get_loss());
        let poll_data = |sender: &mut Sender| {
            sender.poll_packet(now, send_time, packet_len - MAX_HEADER_LEN, loss)
        };
        if let Some((body, payload)) = self.senders.iter_mut().find_map(poll_data) {
            let needs_ack = ack_time.is_some() || self.datagrams.are_positions_due(now);
            let header =
                PacketHeader { body, ack: needs_ack.then(|| self.create_ack(now)).flatten() };
            append_header(output, &header);
            if output.len() - start + payload.len() > packet_len {
                output.truncate(start);
                append_header(output, &PacketHeader { ack: None, ..header });
            } else if header.ack.is_some() {
                self.datagrams.record_sent_ack(now);
            }
            output.extend_from_slice(&payload);
            if !matches!(body, Body::Data { channel, .. } if channel == Priority::Bulk as u8) {
                self.route.record_load(now, output.len() - start);
            }
            // A copy may be short, so it does not replace a probe of full length.
            self.datagrams.record_sent_packet(now, self.uses_datagrams());
        } else {
            let probe_len = self.datagrams.poll_probe(now, self.get_probing());
            let is_ack_due = ack_time.is_some_and(|time| time <= now);
            let body = probe_len.map(|_| Body::Probe).or(is_ack_due.then_some(Body::Empty))?;
            append_header(output, &PacketHeader { body, ack: self.create_ack(now) });
            output.resize(output.len().max(start + probe_len.unwrap_or(0)), 0);
            self.datagrams.record_sent_ack(now);
            self.datagrams.record_sent_packet(now, probe_len.is_some());
        }
        Some(number)
    }

    fn uses_datagrams(&self) -> bool {
        self.route.get_path() == Path::Datagrams
    }

    fn get_stream_index(&self, priority: Priority) -> usize {
        if priority == Priority::Control { self.streams.len() - 1 } else { 0 }
    }

    /// Returns when a segment is due on the stream of `kind`.
    fn get_segment_time(&self, kind: StreamKind) -> Option<Duration> {
        let is_near = self.get_path() == Path::NearStream;
        let senders = self.senders.iter();
        senders
            .filter(|sender| self.get_stream_index(sender.priority) == kind as usize)
            .filter_map(|sender| sender.get_record_time(is_near))
            .min()
    }

    /// Returns when the streams count as stalled, unless they make progress.
    fn get_stream_stall_time(&self) -> Option<Duration> {
        Some(self.streams.iter().filter_map(StreamPath::get_progress_time).min()? + ACK_TIMEOUT)
    }

    fn get_probing(&self) -> Probing {
        if self.uses_datagrams() {
            let has_packets_in_flight = self.senders.iter().any(Sender::has_packets_in_flight);
            return Probing::InUse { has_packets_in_flight };
        }
        let failure_time = match self.route.get_health() {
            Health::Degraded => Some(Duration::ZERO),
            _ => self.get_stream_stall_time(),
        };
        let (fallback_time, trial_run) =
            (self.route.get_fallback_time(), self.route.get_trial().get_run());
        Probing::Standby { failure_time, fallback_time, trial_run }
    }

    fn get_stream_role(&self, kind: StreamKind) -> StreamRole {
        match self.route.get_health() {
            _ if kind == StreamKind::Control || !self.uses_datagrams() => StreamRole::InUse,
            // A path that drops long datagrams may drop long TCP segments too.
            Health::Degraded => StreamRole::Standby {
                failure_time: Duration::ZERO,
                padding_len: self.datagrams.get_max_packet_len() + MAX_HEADER_LEN,
            },
            _ => StreamRole::Standby {
                failure_time: self.datagrams.get_progress_time() + ACK_TIMEOUT,
                padding_len: 0,
            },
        }
    }

    fn get_receiver(&mut self, channel: u8) -> io::Result<&mut Receiver> {
        let receiver = self.receivers.get_mut(usize::from(channel));
        receiver.ok_or_else(|| create_data_error(format!("channel {channel} does not exist")))
    }

    fn create_ack(&self, now: Duration) -> Option<Ack> {
        let positions = self.datagrams.are_positions_due(now).then(|| self.list_positions());
        self.datagrams.create_ack(
            now,
            self.receivers.each_ref().map(Receiver::get_ranges),
            positions,
        )
    }

    fn list_positions(&self) -> Positions {
        PRIORITIES.map(|priority| {
            let sequence = self.senders[priority as usize].find_unacknowledged_sequence();
            let streams = self.streams.iter();
            ChannelPosition {
                acknowledged_sequence: streams
                    .filter_map(|stream| stream.find_unacknowledged_sequence(priority))
                    .fold(sequence, u64::min),
                received_end: self.receivers[priority as usize].get_frame_end(),
            }
        })
    }

    /// Fails if one end has lost a part of its history. Both would otherwise keep acknowledging
    /// packets, while a channel waits for bytes that nobody has.
    fn check_positions(&self, positions: Positions) -> io::Result<()> {
        for ((position, sender), receiver) in
            positions.iter().zip(&self.senders).zip(&self.receivers)
        {
            let ChannelPosition { acknowledged_sequence, received_end } = *position;
            let (next_sequence, sent_end) =
                (receiver.get_next_sequence(), sender.frames.get_frame_end());
            let problem = if acknowledged_sequence > next_sequence {
                format!(
                    "acknowledged_sequence {acknowledged_sequence} exceeds next_sequence {next_sequence}"
                )
            } else if received_end.offset >= sent_end.offset && received_end != sent_end {
                format!("the peer received {received_end:?}, but this end sent {sent_end:?}")
            } else {
                continue;
            };
            let channel = sender.priority;
            return Err(io::Error::other(format!(
                "an end resumed from a memory snapshot: on channel {channel:?}, {problem}"
            )));
        }
        Ok(())
    }

    /// The peer acknowledges what this side never sent if this side resumed from a memory snapshot.
    fn check_ack(&self, ack: &Ack) -> io::Result<()> {
        let mut channels = self.senders.iter().zip(&ack.transmissions);
        let is_sent = self.datagrams.is_sent(ack.packet_number)
            && channels.all(|(sender, ranges)| {
                ranges.iter().all(|range| range.end <= sender.get_next_transmission())
            });
        is_sent
            .then_some(())
            .ok_or_else(|| create_data_error("the peer acknowledges a packet that was never sent"))
    }

    fn handle_packet_ack(&mut self, now: Duration, ack: &Ack) {
        let Some((round_trip, counts)) = self.datagrams.handle_ack(now, ack) else { return };
        let sample = create_sample(now, round_trip, &self.datagrams.round_trips);
        let send_time = Duration::from_micros(ack.packet_number);
        let (mut delivered_len, mut has_foreground_loss) = (0, false);
        let has_foreground_backlog = self.senders[LOG].has_backlog();
        for (sender, ranges) in self.senders.iter_mut().zip(&ack.transmissions) {
            let feedback =
                Feedback { has_foreground_loss, has_foreground_backlog, ..Feedback::default() };
            let outcome = sender.handle_packet_ack(sample, send_time, ranges, feedback);
            delivered_len += outcome.delivered_len;
            has_foreground_loss |= outcome.has_loss;
            if outcome.max_suspect_len > ack.max_packet_len.max(MIN_PACKET_LEN - MAX_HEADER_LEN) {
                self.datagrams.reduce_packet_len(now);
            }
        }
        let used_datagrams = self.uses_datagrams();
        self.update_health(now, if used_datagrams { delivered_len } else { 0 });
        if round_trip < NEAR_ROUND_TRIP && !self.streams.iter().any(|path| path.is_stalled(now)) {
            self.route.record_near_answer(now);
        } else if !used_datagrams {
            let is_full_length = ack.max_packet_len >= MIN_PACKET_LEN;
            self.route.record_datagram_answer(now, send_time, counts, is_full_length);
        }
        self.follow_route(now);
    }

    fn handle_stream_ack(
        &mut self,
        now: Duration,
        kind: StreamKind,
        ack: &StreamAck,
    ) -> io::Result<()> {
        self.check_positions(ack.positions)?;
        let (stream, mut lens) = (&mut self.streams[kind as usize], [0; CHANNEL_COUNT]);
        let on_delivery = |priority, len| lens[priority as usize] += len;
        let Some(round_trip) = stream.handle_ack(now, ack, on_delivery)? else { return Ok(()) };
        let sample = create_sample(now, round_trip, &stream.round_trips);
        let base_round_trip = stream.round_trips.get_base();
        let has_foreground_backlog = self.senders[LOG].has_backlog();
        for (sender, len) in self.senders.iter_mut().zip(lens).filter(|(_, len)| *len > 0) {
            sender.handle_stream_ack(sample, len, has_foreground_backlog);
        }
        if !self.uses_datagrams() {
            self.update_health(now, lens.iter().sum());
            // The control stream has no backlog, which would make a near peer seem far.
            if kind as usize == self.get_stream_index(Priority::Control) {
                self.route.record_stream_round_trip(now, base_round_trip);
            }
        }
        Ok(())
    }

    fn handle_pong(&mut self, now: Duration, round_trip: Duration) {
        if self.uses_datagrams() {
            self.update_health(now, 0);
            // TCP needs at least a second round trip to repair a loss.
            let max_round_trip = 2 * self.datagrams.round_trips.get_smoothed() + ACK_SLACK;
            let is_late = round_trip > max_round_trip.max(self.get_min_pong_timeout());
            self.route.record_stream_answer(now, is_late);
        }
        self.follow_route(now);
    }

    /// While datagrams are stalled, their round trip is outdated, and any steady stream is better.
    fn get_min_pong_timeout(&self) -> Duration {
        if self.route.get_health() == Health::Stalled { 2 * ACK_TIMEOUT } else { Duration::ZERO }
    }

    fn update_health(&mut self, now: Duration, delivered_len: usize) {
        let log = &self.senders[LOG];
        let last_loss = self.senders.iter().filter_map(Sender::get_last_loss).max();
        let (is_stalled, is_degraded) = match self.get_path() {
            // Losses at a queue come from a bottleneck that TCP would meet too. A policer has none.
            Path::Datagrams if matches!(last_loss, Some((_, true))) => {
                (self.datagrams.is_stalled(now), false)
            }
            Path::Datagrams => (
                self.datagrams.is_stalled(now),
                self.datagrams.loss.is_excessive()
                    || self.senders.iter().any(|sender| sender.get_stuck_time().is_some())
                    || log.is_limited_by_loss(),
            ),
            path => (
                self.get_stream_stall_time().is_some_and(|time| time <= now),
                path == Path::FallbackStream
                    && log.frames.get_queued_len() > MAX_RECORD_SEGMENT_LEN,
            ),
        };
        let health = match (is_stalled, is_degraded) {
            (true, _) => Health::Stalled,
            (_, true) => Health::Degraded,
            _ => Health::Good,
        };
        self.route.record_health(now, health, delivered_len);
    }

    /// Moves each channel, with its unacknowledged segments, to the path that the route gives it.
    fn follow_route(&mut self, now: Duration) {
        let uses_datagrams = self.uses_datagrams();
        if uses_datagrams != self.senders[LOG].uses_datagrams() {
            self.datagrams.reduce_packet_len(now);
            self.datagrams.loss.clear_excess();
        }
        for sender in &mut self.senders {
            let priority = sender.priority;
            if uses_datagrams && !sender.uses_datagrams() {
                let segments =
                    self.streams.iter_mut().flat_map(|path| path.take_segments(priority));
                sender.move_to_datagrams(segments);
            } else if !uses_datagrams && sender.uses_datagrams() {
                sender.move_to_stream();
            }
        }
    }
}

fn create_sample(now: Duration, round_trip: Duration, round_trips: &RoundTrips) -> Sample {
    Sample { now, round_trip, base_round_trip: round_trips.get_base().max(NEAR_ROUND_TRIP) }
}
