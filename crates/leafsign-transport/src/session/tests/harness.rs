//! Two sessions on a simulated path, in simulated time.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use leafsign_protocol::Priority;

use super::network::{Bottleneck, Conditions, MS, TcpFlow};
use crate::session::{CHANNEL_COUNT, Session, StreamKind};

const STEP: Duration = Duration::from_micros(250);
const STREAM_KINDS: [StreamKind; 2] = [StreamKind::Main, StreamKind::Control];

pub struct Harness {
    pub now: Duration,
    pub conditions: Conditions,
    /// The client, then the server.
    pub ends: [End; 2],
    /// Downloads from the client's side, which share the bottleneck.
    pub other_flows: Vec<TcpFlow>,
    pub other_flow_byte_count: usize,
    /// The first error of a session, after [`Self::revert_end`]. Before that, an error panics.
    pub failure: Option<io::Error>,
    is_reverted: bool,
}

pub struct End {
    pub session: Session,
    /// How far the session's clock is behind the harness's.
    clock_lag: Duration,
    /// For each priority, the time from sending to arrival of each frame that this end received.
    pub delays: [Vec<Duration>; CHANNEL_COUNT],
    pub sent_counts: [u64; CHANNEL_COUNT],
    pub received_counts: [u64; CHANNEL_COUNT],
    /// What this end sent.
    pub packet_count: usize,
    pub packet_byte_count: usize,
    /// On the main stream.
    pub stream_byte_count: usize,
    /// What travels to this end, by arrival time.
    packets: VecDeque<(Duration, u64, Bytes)>,
    /// What this end sends, by [`StreamKind`].
    streams: [TcpFlow; 2],
    bottleneck: Bottleneck,
}

/// Bytes per second of each priority.
#[derive(Clone, Copy)]
pub struct Load(pub [usize; CHANNEL_COUNT]);

impl Harness {
    /// Returns sessions that have been idle for 2 s.
    pub fn start(conditions: Conditions, seed: u64) -> Self {
        let mut ends = [true, false].map(|is_client| End {
            session: Session::new(is_client, 1 << 20, 1416),
            clock_lag: Duration::ZERO,
            delays: Default::default(),
            sent_counts: Default::default(),
            received_counts: Default::default(),
            packet_count: 0,
            packet_byte_count: 0,
            stream_byte_count: 0,
            packets: VecDeque::new(),
            streams: Default::default(),
            bottleneck: Bottleneck::new(2 * seed + u64::from(is_client)),
        });
        ends.iter_mut().for_each(|end| end.session.add_control_stream(Duration::ZERO));
        let mut harness = Self {
            now: Duration::ZERO,
            conditions,
            ends,
            other_flows: Vec::new(),
            other_flow_byte_count: 0,
            failure: None,
            is_reverted: false,
        };
        harness.run_load(2000, Load([0; 3]));
        harness
    }

    /// Gives end `index` the state and the clock that it has in `snapshot`, an earlier copy of this
    /// run. TCP does not survive that, so the streams deliver nothing more.
    pub fn revert_end(&mut self, index: usize, snapshot: Self) {
        let (end, old_end) = (&mut self.ends[index], snapshot.ends.into_iter().nth(index).unwrap());
        (end.session, end.clock_lag) = (old_end.session, self.now - snapshot.now);
        (end.sent_counts, end.received_counts) = (old_end.sent_counts, old_end.received_counts);
        self.ends.iter_mut().for_each(|end| end.streams = Default::default());
        (self.conditions.max_tcp_segment_len, self.is_reverted) = (0, true);
    }

    /// Sends a frame of at least 17 bytes, whose order and contents the other end checks.
    pub fn send_frame(&mut self, from: usize, priority: Priority, len: usize) {
        let count = &mut self.ends[from].sent_counts[priority as usize];
        let mut frame = vec![priority as u8];
        frame.put_u64(*count);
        frame.put_u64(self.now.as_micros() as u64);
        frame.resize(len.max(frame.len()), *count as u8);
        *count += 1;
        self.ends[from].session.push_frame(frame.into(), priority);
    }

    /// The client sends a frame per priority and millisecond, but keeps under 1 MB of bulk queued.
    pub fn run_load(&mut self, duration_ms: u32, Load(rates): Load) {
        for _ in 0..duration_ms {
            for (priority, rate) in crate::session::PRIORITIES.into_iter().zip(rates) {
                let queued_len = self.ends[0].session.get_queued_len(priority);
                if rate > 0 && (priority != Priority::Bulk || queued_len < 1_000_000) {
                    self.send_frame(0, priority, rate / 1000);
                }
            }
            for _ in 0..MS.as_micros() / STEP.as_micros() {
                self.now += STEP;
                if self.failure.is_none() {
                    self.failure = self.run_end(0).and_then(|()| self.run_end(1)).err();
                    assert!(self.is_reverted || self.failure.is_none(), "{:?}", self.failure);
                }
                self.run_other_flows();
            }
        }
    }

    /// Returns the `share` quantile of the client's frames since the last call, beyond the path's delay.
    pub fn take_extra_delay(&mut self, priority: Priority, share: f64) -> Duration {
        let mut delays = std::mem::take(&mut self.ends[1].delays[priority as usize]);
        delays.sort();
        delays[((delays.len() - 1) as f64 * share) as usize].saturating_sub(self.conditions.delay)
    }

    /// Runs without load until every frame has arrived.
    pub fn drain_frames(&mut self, timeout_ms: u32) {
        for _ in 0..timeout_ms {
            if (0..2).all(|end| self.ends[end].sent_counts == self.ends[1 - end].received_counts) {
                return;
            }
            self.run_load(1, Load([0; 3]));
        }
        panic!("frames are missing after {timeout_ms} ms");
    }

    /// Lets two harnesses share the client's bottleneck.
    pub fn swap_bottleneck(&mut self, other: &mut Self) {
        std::mem::swap(&mut self.ends[0].bottleneck, &mut other.ends[0].bottleneck);
    }

    fn run_end(&mut self, index: usize) -> io::Result<()> {
        let (now, conditions) = (self.now, &self.conditions);
        let [end, peer] = self.ends.get_disjoint_mut([index, 1 - index]).unwrap();
        let local_time = now - end.clock_lag;
        let mut on_frame = |mut frame: Bytes| {
            let channel = usize::from(frame.get_u8());
            assert_eq!(frame.get_u64(), end.received_counts[channel]);
            end.delays[channel].push(now - Duration::from_micros(frame.get_u64()));
            assert!(frame.iter().all(|byte| *byte == end.received_counts[channel] as u8));
            end.received_counts[channel] += 1;
        };
        while let Some((_, number, packet)) = end.packets.pop_front_if(|(time, ..)| *time <= now) {
            end.session.handle_packet(local_time, number, &packet, &mut on_frame)?;
        }
        for (kind, stream) in STREAM_KINDS.into_iter().zip(&mut peer.streams) {
            while let Some(bytes) = stream.read_segment(now) {
                end.session.handle_stream_bytes(local_time, kind, bytes, &mut on_frame)?;
            }
        }
        let is_due = end.session.get_packet_time().is_some_and(|deadline| deadline <= local_time);
        let mut output = Vec::new();
        while let Some(number) = end.session.poll_packet(local_time, &mut output) {
            assert!(is_due, "a packet was due before the deadline");
            let packet = Bytes::from(std::mem::take(&mut output));
            end.packet_count += 1;
            end.packet_byte_count += Bottleneck::count_wire_bytes(packet.len());
            for time in end.bottleneck.send_datagram(now, conditions, packet.len()) {
                let position = peer.packets.partition_point(|(other, ..)| *other <= time);
                peer.packets.insert(position, (time, number, packet.clone()));
            }
        }
        assert!(
            end.session.get_packet_time().is_none_or(|time| time > local_time),
            "the driver would spin"
        );
        for (kind, stream) in STREAM_KINDS.into_iter().zip(&mut end.streams) {
            let is_due = end.session.get_record_time(kind) <= local_time;
            while stream.is_writable() && end.session.poll_record(local_time, kind, &mut output) {
                assert!(is_due, "a record was due before the deadline");
                end.stream_byte_count += if kind == StreamKind::Main { output.len() } else { 0 };
                stream.write_bytes(&std::mem::take(&mut output));
            }
            let is_waiting =
                !stream.is_writable() || end.session.get_record_time(kind) > local_time;
            assert!(is_waiting, "the driver would spin on a stream");
            stream.send_segments(now, conditions, &mut end.bottleneck);
        }
        Ok(())
    }

    fn run_other_flows(&mut self) {
        for flow in &mut self.other_flows {
            if flow.is_writable() {
                flow.write_bytes(&[0; 16 << 10]);
            }
            flow.send_segments(self.now, &self.conditions, &mut self.ends[0].bottleneck);
            while let Some(bytes) = flow.read_segment(self.now) {
                self.other_flow_byte_count += bytes.len();
            }
        }
    }
}
