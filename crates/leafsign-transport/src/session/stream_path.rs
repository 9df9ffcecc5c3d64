//! The state of one TLS stream: its acknowledgements, keepalives and pings.
//!
//! TCP does not tell a process whether its bytes arrive. So the peer acknowledges the data records,
//! and the sender keeps their segments until then, to send them as datagrams if the stream stalls.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::Priority;

use super::frames::{FrameReader, append_frame};
use super::timing::{
    ACK_SLACK, ACK_TIMEOUT, IDLE_INTERVAL, KEEPALIVE_INTERVAL, MAX_ACK_DELAY, RoundTrips,
};
use super::wire::{
    MAX_HEADER_LEN, Positions, RecordHeader, Segment, StreamAck, append_header, create_data_error,
};

/// The most that a record of a lower priority delays one of a higher priority.
pub const MAX_RECORD_SEGMENT_LEN: usize = 32 << 10;
/// An acknowledgement is sent at once for this many bytes, if the sender waits for it.
const MAX_WINDOWED_LEN: usize = 4 * MAX_RECORD_SEGMENT_LEN;
/// Otherwise it only lets the sender free its segments.
const MAX_UNACKNOWLEDGED_LEN: usize = 8 * MAX_WINDOWED_LEN;

/// What the session needs from a stream besides data.
#[derive(Clone, Copy)]
pub enum StreamRole {
    /// Keepalives, since data may take this stream.
    InUse,
    /// Pings with `padding_len` bytes, from `failure_time` of the datagrams on.
    Standby { failure_time: Duration, padding_len: usize },
}

pub struct StreamPath {
    pub round_trips: RoundTrips,
    reader: FrameReader,
    /// Of the latest bytes.
    receive_time: Duration,
    /// The count of the data records received, and the arrival time of the last.
    received_count: u64,
    record_receive_time: Duration,
    unacknowledged_len: usize,
    /// When the received records must be acknowledged.
    ack_time: Option<Duration>,
    /// Of the latest keepalive or acknowledgement.
    keepalive_send_time: Option<Duration>,
    /// The data records from number `acknowledged_count` on.
    sent_records: VecDeque<SentRecord>,
    acknowledged_count: u64,
    /// Since when the peer has received nothing, if its latest acknowledgement said so.
    peer_idle_time: Option<Duration>,
    /// Of the latest ping, and whether it awaits its pong.
    ping_time: Duration,
    awaits_pong: bool,
    owes_pong: bool,
}

struct SentRecord {
    priority: Priority,
    /// `None` once the segment has moved to the other path.
    segment: Option<Segment>,
    send_time: Duration,
}

impl StreamPath {
    pub fn new(now: Duration) -> Self {
        Self {
            round_trips: RoundTrips::default(),
            reader: FrameReader::new(MAX_HEADER_LEN + MAX_RECORD_SEGMENT_LEN, false),
            receive_time: now,
            received_count: 0,
            record_receive_time: now,
            unacknowledged_len: 0,
            ack_time: None,
            keepalive_send_time: None,
            sent_records: VecDeque::new(),
            acknowledged_count: 0,
            peer_idle_time: None,
            ping_time: Duration::ZERO,
            awaits_pong: false,
            owes_pong: false,
        }
    }

    pub fn get_receive_time(&self) -> Duration {
        self.receive_time
    }

    /// Returns since when the unacknowledged records have made no progress, if there are any.
    ///
    /// Any received byte counts as progress, since an acknowledgement may wait behind it, unless
    /// the peer reports that it receives nothing.
    pub fn get_progress_time(&self) -> Option<Duration> {
        let due_time = self.sent_records.front()?.send_time + self.round_trips.get_base();
        Some(due_time.max(self.peer_idle_time.unwrap_or(self.receive_time)))
    }

    /// Returns the records that `bytes` complete.
    pub fn read_records(&mut self, now: Duration, bytes: Bytes) -> io::Result<Vec<Bytes>> {
        self.receive_time = now;
        let mut records = Vec::new();
        self.reader.read_chunk(bytes, |record| records.push(record))?;
        Ok(records)
    }

    /// With `is_windowed`, the sender waits for the acknowledgement of the record's `len` bytes.
    pub fn record_received_data(&mut self, now: Duration, len: usize, is_windowed: bool) {
        (self.received_count, self.record_receive_time) = (self.received_count + 1, now);
        self.unacknowledged_len += len;
        let delay = match is_windowed {
            true if self.unacknowledged_len < MAX_WINDOWED_LEN => MAX_ACK_DELAY,
            false if self.unacknowledged_len < MAX_UNACKNOWLEDGED_LEN => KEEPALIVE_INTERVAL,
            _ => Duration::ZERO,
        };
        self.ack_time = Some(self.ack_time.unwrap_or(Duration::MAX).min(now + delay));
    }

    /// Calls `on_delivery` with each newly acknowledged segment's priority and length. Returns the
    /// round trip, if there was one.
    pub fn handle_ack(
        &mut self,
        now: Duration,
        ack: &StreamAck,
        mut on_delivery: impl FnMut(Priority, usize),
    ) -> io::Result<Option<Duration>> {
        let new_count = ack.record_count.wrapping_sub(self.acknowledged_count);
        if new_count > self.sent_records.len() as u64 {
            let message = format!("record_count {} was never sent", ack.record_count);
            return Err(create_data_error(message));
        }
        let idle_duration = Duration::from_micros(ack.idle_us);
        self.peer_idle_time =
            (idle_duration >= ACK_TIMEOUT).then(|| now.saturating_sub(idle_duration));
        self.acknowledged_count = ack.record_count;
        let mut round_trip = None;
        for record in self.sent_records.drain(..new_count as usize) {
            let duration = now - record.send_time;
            round_trip = Some(duration.saturating_sub(Duration::from_micros(ack.delay_us)));
            if let Some(segment) = record.segment {
                on_delivery(record.priority, segment.payload.len());
            }
        }
        if let Some(round_trip) = round_trip {
            self.round_trips.record_sample(now, round_trip);
        }
        Ok(round_trip)
    }

    pub fn record_ping(&mut self) {
        self.owes_pong = true;
    }

    /// Returns the round trip of the ping.
    pub fn record_pong(&mut self, now: Duration) -> Duration {
        self.awaits_pong = false;
        now - self.ping_time
    }

    /// Returns whether a ping or a record has been unanswered for too long.
    pub fn is_stalled(&self, now: Duration) -> bool {
        let ping_time = self.awaits_pong.then_some(self.ping_time);
        ping_time.into_iter().chain(self.get_progress_time()).any(|time| now >= time + ACK_TIMEOUT)
    }

    /// Returns the lowest sequence number of the unacknowledged segments of `priority`.
    pub fn find_unacknowledged_sequence(&self, priority: Priority) -> Option<u64> {
        let records = self.sent_records.iter().filter(|record| record.priority == priority);
        records.filter_map(|record| Some(record.segment.as_ref()?.sequence)).min()
    }

    /// Removes the unacknowledged segments of `priority`.
    pub fn take_segments(&mut self, priority: Priority) -> impl Iterator<Item = Segment> {
        let records = self.sent_records.iter_mut();
        records.filter_map(move |record| record.segment.take_if(|_| record.priority == priority))
    }

    pub fn write_data(
        &mut self,
        now: Duration,
        priority: Priority,
        segment: Segment,
        output: &mut Vec<u8>,
    ) {
        let header = RecordHeader::Data { channel: priority as u8, sequence: segment.sequence };
        append_record(output, &header, &segment.payload);
        self.sent_records.push_back(SentRecord {
            priority,
            segment: Some(segment),
            send_time: now,
        });
    }

    /// Returns when [`Self::is_keepalive_due`] holds, or [`Self::poll_signal`] has a record.
    pub fn get_signal_time(&self, role: StreamRole) -> Duration {
        match self.owes_pong {
            true => Duration::ZERO,
            false => self.get_keepalive_time(role).min(self.get_ping_time(role)),
        }
    }

    /// A keepalive that travels with data costs no packet, so with `has_data` it is due early.
    pub fn is_keepalive_due(&self, now: Duration, role: StreamRole, has_data: bool) -> bool {
        let is_half_due = |time| has_data && now >= time + KEEPALIVE_INTERVAL / 2;
        now >= self.get_keepalive_time(role) || self.keepalive_send_time.is_some_and(is_half_due)
    }

    /// Appends a ping or a pong if one is due, and returns whether it did.
    pub fn poll_signal(&mut self, now: Duration, role: StreamRole, output: &mut Vec<u8>) -> bool {
        if std::mem::take(&mut self.owes_pong) {
            append_record(output, &RecordHeader::Pong, &[]);
        } else if let StreamRole::Standby { padding_len, .. } = role
            && now >= self.get_ping_time(role)
        {
            (self.ping_time, self.awaits_pong) = (now, true);
            append_record(output, &RecordHeader::Ping, &vec![0; padding_len]);
        } else {
            return false;
        }
        true
    }

    fn get_keepalive_time(&self, role: StreamRole) -> Duration {
        let interval =
            if let StreamRole::InUse = role { KEEPALIVE_INTERVAL } else { IDLE_INTERVAL };
        let time = self.keepalive_send_time.map_or(Duration::ZERO, |time| time + interval);
        time.min(self.ack_time.unwrap_or(Duration::MAX))
    }

    fn get_ping_time(&self, role: StreamRole) -> Duration {
        match role {
            StreamRole::Standby { failure_time, .. } if !self.awaits_pong => {
                failure_time.max(self.ping_time + 4 * ACK_SLACK)
            }
            _ => Duration::MAX,
        }
    }

    pub fn write_keepalive(&mut self, now: Duration, positions: Positions, output: &mut Vec<u8>) {
        let header = RecordHeader::Ack(StreamAck {
            record_count: self.received_count,
            delay_us: (now - self.record_receive_time).as_micros() as u64,
            idle_us: (now - self.receive_time).as_micros() as u64,
            positions,
        });
        append_record(output, &header, &[]);
        (self.keepalive_send_time, self.ack_time, self.unacknowledged_len) = (Some(now), None, 0);
    }
}

fn append_record(output: &mut Vec<u8>, header: &RecordHeader, payload: &[u8]) {
    append_frame(output, |output| {
        append_header(output, header);
        output.extend_from_slice(payload);
    });
}
