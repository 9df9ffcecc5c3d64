//! The sending half of one channel: segments, their retransmission and their recovery shards.

use std::collections::{BTreeMap, VecDeque};
use std::iter::repeat_n;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::Priority;

use super::congestion::{Controller, Feedback, Sample};
use super::erasure::{MAX_BLOCK_SEGMENT_COUNT, MAX_BLOCK_TIME, count_needed_shards, encode_block};
use super::frames::FrameWriter;
use super::timing::VERDICT_LIFETIME;
use super::wire::{Block, Body, Segment};

/// A packet is lost if one sent this much later arrives first: its recovery shards have failed.
const REORDERING_TIME: Duration = MAX_BLOCK_TIME.saturating_mul(2);
/// A segment that is lost this often, while later packets arrive, may be too long for the path.
const SUSPECT_LOSS_COUNT: u32 = 2;
/// A segment that is lost this often shows that the path does not deliver data.
const STUCK_LOSS_COUNT: u32 = 2 * SUSPECT_LOSS_COUNT;
/// Above this loss, a block's recovery shards often fail. Each further loss of a segment then stalls
/// its channel for a round trip, so a retransmission has [`DUPLICATE_COUNT`] duplicates.
const HEAVY_LOSS: f64 = 0.1;
const DUPLICATE_COUNT: usize = 2;
/// Bulk bytes that a near stream may have in flight whatever its window. On a busy host, scheduling
/// delays exceed such a path's round trip, and look like a queue.
const MIN_NEAR_WINDOW_LEN: usize = 512 << 10;

pub struct Sender {
    pub priority: Priority,
    pub frames: FrameWriter,
    /// All unacknowledged segments are on this path.
    uses_datagrams: bool,
    next_sequence: u64,
    /// Consecutive transmissions from `first_transmission` on; `None` once delivered or lost.
    in_flight: VecDeque<Option<Transmission>>,
    first_transmission: u64,
    in_flight_len: usize,
    /// Segments to send again, by sequence number, with their loss counts.
    lost: BTreeMap<u64, (Bytes, u32)>,
    /// The sequence number of a segment that has reached [`STUCK_LOSS_COUNT`], and since when.
    stuck: Option<(u64, Duration)>,
    /// The segments of the latest transmissions, which have no recovery shards yet.
    block: Vec<Segment>,
    block_end_time: Duration,
    repairs: VecDeque<(Body, Bytes)>,
    /// Segments that the stream carries, to be sent once as datagrams too.
    copies: VecDeque<Segment>,
    controller: Controller,
}

struct Transmission {
    segment: Segment,
    loss_count: u32,
    send_time: Duration,
}

/// What an acknowledgement of datagrams showed about one channel.
pub struct AckOutcome {
    pub delivered_len: usize,
    pub has_loss: bool,
    /// The length of the longest segment that was lost again and again, or 0.
    pub max_suspect_len: usize,
}

impl Sender {
    pub fn new(priority: Priority) -> Self {
        Self {
            priority,
            frames: FrameWriter::new(),
            uses_datagrams: false,
            next_sequence: 0,
            in_flight: VecDeque::new(),
            first_transmission: 0,
            in_flight_len: 0,
            lost: BTreeMap::new(),
            stuck: None,
            block: Vec::new(),
            block_end_time: Duration::ZERO,
            repairs: VecDeque::new(),
            copies: VecDeque::new(),
            controller: Controller::new(priority),
        }
    }

    pub fn uses_datagrams(&self) -> bool {
        self.uses_datagrams
    }

    pub fn has_packets_in_flight(&self) -> bool {
        !self.in_flight.is_empty()
    }

    pub fn has_backlog(&self) -> bool {
        !self.lost.is_empty() || self.frames.get_queued_len() > 0
    }

    /// Returns whether frames wait for a window that losses have reduced.
    pub fn is_limited_by_loss(&self) -> bool {
        self.controller.was_lossy_recently() && self.has_backlog()
    }

    /// Returns when packets were last lost, and whether most packets were queued then.
    pub fn get_last_loss(&self) -> Option<(Duration, bool)> {
        self.controller.get_last_loss()
    }

    /// Returns since when one segment is lost in every attempt.
    pub fn get_stuck_time(&self) -> Option<Duration> {
        self.stuck.map(|(_, time)| time)
    }

    pub fn get_window_len(&self) -> usize {
        self.controller.get_window_len()
    }

    pub fn get_next_transmission(&self) -> u64 {
        self.first_transmission + self.in_flight.len() as u64
    }

    /// Returns the lowest sequence number that is unsent, lost or in a packet in flight.
    pub fn find_unacknowledged_sequence(&self) -> u64 {
        let sequences = self.in_flight.iter().flatten().map(|sent| sent.segment.sequence);
        sequences.chain(self.lost.keys().next().copied()).fold(self.next_sequence, u64::min)
    }

    /// Returns when [`Self::poll_packet`] has a packet, unless an acknowledgement must come first.
    pub fn get_packet_time(&self) -> Option<Duration> {
        let block_end_time = (!self.block.is_empty()).then_some(self.block_end_time);
        let repair_time = (self.repairs.len() + self.copies.len() > 0).then_some(Duration::ZERO);
        let send_time = self.get_send_time().filter(|_| self.uses_datagrams);
        [block_end_time, repair_time, send_time].into_iter().flatten().min()
    }

    /// Returns the next packet that is due. `send_time` is `now` as the packet's number gives it, and
    /// `loss` is the share of the packets that the path drops.
    pub fn poll_packet(
        &mut self,
        now: Duration,
        send_time: Duration,
        max_segment_len: usize,
        loss: f64,
    ) -> Option<(Body, Bytes)> {
        if self.block.len() == MAX_BLOCK_SEGMENT_COUNT
            || !self.block.is_empty() && now >= self.block_end_time
        {
            self.end_block(now, loss);
        }
        if let Some(repair) = self.repairs.pop_front() {
            return Some(repair);
        }
        let (segment, loss_count) = match self.copies.pop_front() {
            Some(copy) => (copy, 0),
            None => {
                self.get_send_time().filter(|time| self.uses_datagrams && *time <= now)?;
                self.take_segment(now, max_segment_len)
            }
        };
        let body = Body::Data {
            channel: self.priority as u8,
            transmission: self.get_next_transmission(),
            pending_count: self.in_flight.len() as u32,
            sequence: segment.sequence,
        };
        if self.priority != Priority::Bulk {
            if self.block.is_empty() {
                self.block_end_time = now + MAX_BLOCK_TIME;
            }
            self.block.push(segment.clone());
            if loss_count > 0
                && loss > HEAVY_LOSS
                && !matches!(self.get_last_loss(), Some((_, true)))
                && !self.controller.is_path_full(self.in_flight_len)
            {
                self.repairs.extend(repeat_n((body, segment.payload.clone()), DUPLICATE_COUNT));
            }
        }
        let payload = segment.payload.clone();
        match self.uses_datagrams {
            true => self.in_flight.push_back(Some(Transmission { segment, loss_count, send_time })),
            false => self.first_transmission += 1,
        }
        Some((body, payload))
    }

    /// Queues a copy of `segment`, which the stream carries, for a trial of the datagrams. Bulk would
    /// only test the bandwidth.
    pub fn copy_segment(
        &mut self,
        Segment { sequence, payload }: &Segment,
        max_segment_len: usize,
    ) {
        if self.priority != Priority::Bulk {
            let parts = (*sequence..).step_by(max_segment_len).zip(payload.chunks(max_segment_len));
            let create_copy =
                |(sequence, part)| Segment { sequence, payload: payload.slice_ref(part) };
            self.copies.extend(parts.map(create_copy));
        }
    }

    /// Returns when [`Self::poll_record`] has a segment, unless an acknowledgement must come first.
    /// TCP limits the other priorities; only bulk must yield more than TCP does.
    pub fn get_record_time(&self, is_near: bool) -> Option<Duration> {
        let is_windowed = self.priority == Priority::Bulk
            && !(is_near && self.in_flight_len < MIN_NEAR_WINDOW_LEN);
        match is_windowed {
            _ if self.uses_datagrams => None,
            true => self.get_send_time(),
            false => self.has_backlog().then_some(Duration::ZERO),
        }
    }

    /// Returns the next segment that is due on the stream.
    pub fn poll_record(
        &mut self,
        now: Duration,
        is_near: bool,
        max_segment_len: usize,
    ) -> Option<Segment> {
        self.get_record_time(is_near).filter(|time| *time <= now)?;
        Some(self.take_segment(now, max_segment_len).0)
    }

    /// Applies an acknowledgement of `ranges`. The latest packet that the peer had received was sent
    /// at `send_time`. `feedback` describes the higher priorities.
    pub fn handle_packet_ack(
        &mut self,
        sample: Sample,
        send_time: Duration,
        ranges: &[Range<u64>],
        mut feedback: Feedback,
    ) -> AckOutcome {
        self.controller.record_wait(sample.now, self.in_flight_len);
        let mut max_suspect_len = 0;
        let mut ranges = ranges.iter().peekable();
        for (number, slot) in (self.first_transmission..).zip(&mut self.in_flight) {
            let Some(sent) = slot else { continue };
            if sent.send_time > send_time {
                break;
            }
            while ranges.next_if(|range| range.end <= number).is_some() {}
            let is_delivered = ranges.peek().is_some_and(|range| range.contains(&number));
            let is_lost = sent.send_time + REORDERING_TIME <= send_time;
            let Some(sent) = slot.take_if(|_| is_delivered || is_lost) else { continue };
            let (Segment { sequence, payload }, loss_count) = (sent.segment, sent.loss_count + 1);
            self.in_flight_len -= payload.len();
            if is_delivered {
                feedback.delivered_count += 1;
                feedback.delivered_len += payload.len();
                self.stuck.take_if(|(stuck_sequence, _)| *stuck_sequence == sequence);
                continue;
            }
            feedback.lost_count += 1;
            if loss_count >= STUCK_LOSS_COUNT {
                self.stuck.get_or_insert((sequence, sample.now));
            }
            if loss_count >= SUSPECT_LOSS_COUNT {
                max_suspect_len = max_suspect_len.max(payload.len());
            }
            self.lost.insert(sequence, (payload, loss_count));
        }
        while self.in_flight.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_transmission += 1;
        }
        if self.uses_datagrams || !self.controller.has_sample() {
            feedback.has_backlog = self.has_backlog();
            self.controller.record_ack(sample, &feedback);
        }
        let Feedback { delivered_len, lost_count, .. } = feedback;
        AckOutcome { delivered_len, has_loss: lost_count > 0, max_suspect_len }
    }

    /// Records that the stream has delivered `delivered_len` bytes.
    pub fn handle_stream_ack(
        &mut self,
        sample: Sample,
        delivered_len: usize,
        has_foreground_backlog: bool,
    ) {
        self.controller.record_wait(sample.now, self.in_flight_len);
        self.in_flight_len -= delivered_len;
        // Only bulk has a window on the stream.
        let has_backlog = self.priority == Priority::Bulk && self.has_backlog();
        let feedback = Feedback {
            delivered_count: 1,
            delivered_len,
            has_backlog,
            has_foreground_backlog,
            ..Feedback::default()
        };
        self.controller.record_ack(sample, &feedback);
    }

    /// Sends `unacknowledged`, the segments that the stream may never deliver, again as datagrams.
    pub fn move_to_datagrams(&mut self, unacknowledged: impl Iterator<Item = Segment>) {
        self.lost.extend(unacknowledged.map(|segment| (segment.sequence, (segment.payload, 0))));
        self.controller.forget_losses();
        self.copies.clear();
        (self.uses_datagrams, self.in_flight_len) = (true, 0);
    }

    /// Treats every packet in flight as lost, for the stream to carry.
    pub fn move_to_stream(&mut self) {
        self.first_transmission = self.get_next_transmission();
        for Transmission { segment, .. } in self.in_flight.drain(..).flatten() {
            self.lost.insert(segment.sequence, (segment.payload, 0));
        }
        (self.uses_datagrams, self.in_flight_len, self.stuck) = (false, 0, None);
        self.block.clear();
        self.repairs.clear();
    }

    fn get_send_time(&self) -> Option<Duration> {
        self.controller.get_send_time(self.in_flight_len).filter(|_| self.has_backlog())
    }

    /// Returns the first lost segment with its loss count, or else a new segment.
    fn take_segment(&mut self, now: Duration, max_len: usize) -> (Segment, u32) {
        let (segment, loss_count) = match self.lost.pop_first() {
            Some((sequence, (mut payload, loss_count))) => {
                if payload.len() > max_len {
                    let rest = payload.split_off(max_len);
                    self.lost.insert(sequence + max_len as u64, (rest, loss_count));
                }
                (Segment { sequence, payload }, loss_count)
            }
            None => {
                let payload = self.frames.take_chunk(max_len);
                let sequence = self.next_sequence;
                self.next_sequence += payload.len() as u64;
                (Segment { sequence, payload }, 0)
            }
        };
        self.in_flight_len += segment.payload.len();
        self.controller.record_send(now, segment.payload.len());
        (segment, loss_count)
    }

    fn end_block(&mut self, now: Duration, loss: f64) {
        // On a full path, redundancy would only take bandwidth from the data.
        if !self.controller.is_path_full(self.in_flight_len) {
            let block = Block {
                first_transmission: self.get_next_transmission() - self.block.len() as u64,
                segment_count: self.block.len() as u8,
            };
            // A failed block shows bursts, which an average hides.
            let has_failed =
                self.get_last_loss().is_some_and(|(time, _)| now < time + VERDICT_LIFETIME);
            let loss = if has_failed { 1.0 } else { loss };
            let shard_count = count_needed_shards(self.block.len(), loss) as u8;
            for (index, shard) in (0..shard_count).zip(encode_block(&self.block)) {
                let body = Body::Repair { channel: self.priority as u8, block, index };
                self.repairs.push_back((body, shard.into()));
            }
        }
        self.block.clear();
    }
}
