//! The receiving half of one channel: it orders segments, and records which packets arrived.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::{Buf, Bytes};

use super::erasure::Decoder;
use super::frames::FrameReader;
use super::wire::{Block, FrameEnd, Segment, create_data_error};

/// Ranges in an acknowledgement. Each range appears in many before it is displaced.
const MAX_RANGE_COUNT: usize = 24;
/// A packet that would take the reordering buffer past this is dropped, and so sent again.
const MAX_BUFFERED_LEN: usize = 64 << 20;
/// Bounds what a buffered segment takes beyond its payload: its share of a half-empty tree node,
/// and the allocator's header and rounding.
const ENTRY_OVERHEAD_LEN: usize = 96;

pub struct Receiver {
    next_sequence: u64,
    /// Segments after a gap, by sequence number.
    buffered: BTreeMap<u64, Box<[u8]>>,
    buffered_len: usize,
    reader: FrameReader,
    /// Transmissions that arrived, ascending and disjoint.
    ranges: Vec<Range<u64>>,
    decoder: Option<Decoder>,
}

impl Receiver {
    pub fn new(max_frame_len: usize, has_redundancy: bool) -> Self {
        Self {
            next_sequence: 0,
            buffered: BTreeMap::new(),
            buffered_len: 0,
            reader: FrameReader::new(max_frame_len, true),
            ranges: Vec::new(),
            decoder: has_redundancy.then(Decoder::default),
        }
    }

    pub fn get_ranges(&self) -> Vec<Range<u64>> {
        self.ranges.clone()
    }

    /// Returns whether segments wait for an earlier one.
    pub fn has_gap(&self) -> bool {
        !self.buffered.is_empty()
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub fn get_frame_end(&self) -> FrameEnd {
        self.reader.get_frame_end()
    }

    /// Stops acknowledging the transmissions before `first_pending`.
    pub fn forget_transmissions(&mut self, first_pending: u64) {
        self.ranges.retain(|range| range.end > first_pending);
    }

    pub fn handle_transmission(
        &mut self,
        transmission: u64,
        segment: Segment,
        on_frame: &mut impl FnMut(Bytes),
    ) -> io::Result<()> {
        if self.buffered_len > MAX_BUFFERED_LEN && segment.sequence > self.next_sequence {
            return Ok(());
        }
        self.record_transmission(transmission);
        if let Some(decoder) = &mut self.decoder {
            decoder.add_segment(transmission, segment.clone());
        }
        self.handle_segment(segment, on_frame)
    }

    /// Returns whether the shard recovered a segment.
    pub fn handle_repair(
        &mut self,
        block: Block,
        index: u8,
        shard: Bytes,
        on_frame: &mut impl FnMut(Bytes),
    ) -> io::Result<bool> {
        let Some(decoder) = &mut self.decoder else { return Ok(false) };
        let recovered = decoder.add_recovery_shard(block, index, shard)?;
        let has_recovered = !recovered.is_empty();
        for (transmission, segment) in recovered {
            self.handle_transmission(transmission, segment, on_frame)?;
        }
        Ok(has_recovered)
    }

    /// Calls `on_frame` for each frame that is now complete and in order.
    pub fn handle_segment(
        &mut self,
        segment: Segment,
        on_frame: &mut impl FnMut(Bytes),
    ) -> io::Result<()> {
        if segment.sequence > self.next_sequence {
            return self.buffer_segment(segment);
        }
        self.read_segment(segment.sequence, segment.payload, on_frame)?;
        while let Some(entry) =
            self.buffered.first_entry().filter(|entry| *entry.key() <= self.next_sequence)
        {
            let (sequence, payload) = entry.remove_entry();
            self.buffered_len -= ENTRY_OVERHEAD_LEN + payload.len();
            self.read_segment(sequence, payload.into(), on_frame)?;
        }
        Ok(())
    }

    /// Keeps a copy, since the payload shares the allocation of a datagram that may be much longer.
    fn buffer_segment(&mut self, Segment { sequence, payload }: Segment) -> io::Result<()> {
        let old_len = self.buffered.get(&sequence).map(|old| ENTRY_OVERHEAD_LEN + old.len());
        let new_len = ENTRY_OVERHEAD_LEN + payload.len();
        if old_len < Some(new_len) {
            self.buffered_len += new_len - old_len.unwrap_or(0);
            self.buffered.insert(sequence, payload[..].into());
        }
        if self.buffered_len > 2 * MAX_BUFFERED_LEN {
            let (len, missing) = (self.buffered_len, self.next_sequence);
            return Err(create_data_error(format!("{len} bytes await segment {missing}")));
        }
        Ok(())
    }

    /// Reads the part of a segment from `next_sequence` on, which is not below its `sequence`.
    fn read_segment(
        &mut self,
        sequence: u64,
        mut payload: Bytes,
        on_frame: &mut impl FnMut(Bytes),
    ) -> io::Result<()> {
        let end_sequence = sequence + payload.len() as u64;
        if end_sequence <= self.next_sequence {
            return Ok(());
        }
        payload.advance((self.next_sequence - sequence) as usize);
        self.next_sequence = end_sequence;
        self.reader.read_chunk(payload, on_frame)
    }

    fn record_transmission(&mut self, transmission: u64) {
        let mut merged = transmission..transmission.saturating_add(1);
        let first = self.ranges.partition_point(|range| range.end < merged.start);
        let end = self.ranges.partition_point(|range| range.start <= merged.end);
        for range in self.ranges.drain(first..end) {
            merged = merged.start.min(range.start)..merged.end.max(range.end);
        }
        self.ranges.insert(first, merged);
        if self.ranges.len() > MAX_RANGE_COUNT {
            self.ranges.remove(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffered_segment_releases_its_datagram_and_counts_its_overhead() {
        let (mut receiver, datagram) = (Receiver::new(100, false), vec![0; 60_000]);
        let datagram = Bytes::from(datagram);
        let mut add_segment = |sequence| {
            receiver.handle_segment(Segment { sequence, payload: datagram.slice(..1) }, &mut drop)
        };
        add_segment(1).unwrap();
        assert!(datagram.is_unique());
        let failed_sequence = (2..).find(|sequence| add_segment(*sequence).is_err()).unwrap();
        assert_eq!(failed_sequence as usize, 2 * MAX_BUFFERED_LEN / (ENTRY_OVERHEAD_LEN + 1) + 1);
    }
}
