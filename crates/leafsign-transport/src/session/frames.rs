//! Frames as a byte stream: each is its length and its CRC-32, as big-endian `u32`s, and its bytes.
//!
//! A sender that resumes from a memory snapshot reuses the numbers of its segments. The checksum
//! rejects a frame that is joined from the segments of two histories. A *chained* checksum continues
//! that of the previous frame, so it also rejects a whole frame of another history.

use std::collections::VecDeque;
use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};

use super::wire::{FrameEnd, create_data_error};

const HEADER_LEN: usize = 8;

/// Cuts queued frames into chunks.
pub struct FrameWriter {
    chain: Chain,
    frames: VecDeque<([u8; HEADER_LEN], Bytes)>,
    /// Bytes of the first frame, its header included, that earlier chunks took.
    offset: usize,
    queued_len: usize,
}

/// Joins chunks into frames.
pub struct FrameReader {
    chain: Chain,
    max_frame_len: usize,
    /// The incomplete frame so far, with its header.
    partial: BytesMut,
}

/// The complete frames of a stream so far.
#[derive(Default)]
struct Chain {
    is_chained: bool,
    end: FrameEnd,
}

impl Chain {
    fn new(is_chained: bool) -> Self {
        Self { is_chained, ..Self::default() }
    }

    /// Returns the header of `frame`.
    fn add_frame(&mut self, frame: &[u8]) -> [u8; HEADER_LEN] {
        let initial = if self.is_chained { self.end.checksum } else { 0 };
        let mut hasher = crc32fast::Hasher::new_with_initial(initial);
        hasher.update(frame);
        self.end.offset += (HEADER_LEN + frame.len()) as u64;
        self.end.checksum = hasher.finalize();
        ((frame.len() as u64) << 32 | u64::from(self.end.checksum)).to_be_bytes()
    }

    /// Returns the frame that follows the header in `bytes`.
    fn check_frame(&mut self, mut bytes: Bytes) -> io::Result<Bytes> {
        let frame = bytes.split_off(HEADER_LEN);
        match *bytes == self.add_frame(&frame) {
            true => Ok(frame),
            false => Err(create_data_error("a frame does not match its checksum")),
        }
    }
}

impl FrameWriter {
    pub fn new() -> Self {
        Self { chain: Chain::new(true), frames: VecDeque::new(), offset: 0, queued_len: 0 }
    }

    pub fn push_frame(&mut self, frame: Bytes) {
        self.queued_len += HEADER_LEN + frame.len();
        self.frames.push_back((self.chain.add_frame(&frame), frame));
    }

    /// Returns the end of the last frame that was pushed.
    pub fn get_frame_end(&self) -> FrameEnd {
        self.chain.end
    }

    pub fn get_queued_len(&self) -> usize {
        self.queued_len
    }

    /// Removes the next bytes, at most `max_len`. Those from the middle of a frame are not copied.
    pub fn take_chunk(&mut self, max_len: usize) -> Bytes {
        let chunk_len = max_len.min(self.queued_len);
        self.queued_len -= chunk_len;
        if let Some((_, frame)) = self.frames.front()
            && let Some(start) = self.offset.checked_sub(HEADER_LEN)
            && start + chunk_len < frame.len()
        {
            self.offset += chunk_len;
            return frame.slice(start..start + chunk_len);
        }
        let mut output = Vec::with_capacity(chunk_len).limit(chunk_len);
        while output.has_remaining_mut() {
            let (header, frame) = &self.frames[0];
            let mut rest = Buf::chain(&header[..], &frame[..]);
            rest.advance(self.offset);
            let len = rest.remaining().min(output.remaining_mut());
            output.put(rest.take(len));
            self.offset += len;
            if self.offset == HEADER_LEN + frame.len() {
                self.frames.pop_front();
                self.offset = 0;
            }
        }
        output.into_inner().into()
    }
}

impl FrameReader {
    pub fn new(max_frame_len: usize, is_chained: bool) -> Self {
        Self { chain: Chain::new(is_chained), max_frame_len, partial: BytesMut::new() }
    }

    /// Returns the end of the last frame whose header was read.
    pub fn get_frame_end(&self) -> FrameEnd {
        let Some(header) = self.partial.first_chunk() else { return self.chain.end };
        let header = u64::from_be_bytes(*header);
        let offset = self.chain.end.offset + HEADER_LEN as u64 + (header >> 32);
        FrameEnd { offset, checksum: header as u32 }
    }

    /// Calls `on_frame` for each frame that `chunk` completes.
    pub fn read_chunk(
        &mut self,
        mut chunk: Bytes,
        mut on_frame: impl FnMut(Bytes),
    ) -> io::Result<()> {
        while !chunk.is_empty() {
            if self.partial.is_empty()
                && let Some(total_len) = self.parse_total_len(&chunk)?
                && total_len <= chunk.len()
            {
                on_frame(self.chain.check_frame(chunk.split_to(total_len))?);
                continue;
            }
            let missing_len =
                self.parse_total_len(&self.partial)?.unwrap_or(HEADER_LEN) - self.partial.len();
            self.partial.reserve(missing_len);
            self.partial.put((&mut chunk).take(missing_len));
            if self.parse_total_len(&self.partial)? == Some(self.partial.len()) {
                on_frame(self.chain.check_frame(std::mem::take(&mut self.partial).freeze())?);
            }
        }
        Ok(())
    }

    /// Returns the length, with its header, of the frame that starts at `bytes`.
    fn parse_total_len(&self, bytes: &[u8]) -> io::Result<Option<usize>> {
        let Some(header) = bytes.first_chunk() else { return Ok(None) };
        let (frame_len, max_frame_len) = (u32::from_be_bytes(*header) as usize, self.max_frame_len);
        if frame_len > max_frame_len {
            let message = format!("frame_len {frame_len} exceeds max_frame_len {max_frame_len}");
            return Err(create_data_error(message));
        }
        Ok(Some(HEADER_LEN + frame_len))
    }
}

/// Appends one frame, whose bytes `write_frame` appends to `output`.
pub fn append_frame(output: &mut Vec<u8>, write_frame: impl FnOnce(&mut Vec<u8>)) {
    output.put_bytes(0, HEADER_LEN);
    let start = output.len();
    write_frame(output);
    let header = create_header(&output[start..]);
    output[start - HEADER_LEN..start].copy_from_slice(&header);
}

fn create_header(frame: &[u8]) -> [u8; HEADER_LEN] {
    Chain::new(false).add_frame(frame)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_frames_from_chunks_of_every_length() {
        let sent = [0, 1, 0, 9, 3, 0].map(|len| (0..len).collect::<Bytes>());
        for chunk_len in 1..40 {
            let (mut writer, mut reader) = (FrameWriter::new(), FrameReader::new(9, true));
            sent.iter().for_each(|frame| writer.push_frame(frame.clone()));
            let mut received = Vec::new();
            while writer.get_queued_len() > 0 {
                let chunk = writer.take_chunk(chunk_len);
                assert!(chunk.len() <= chunk_len);
                reader.read_chunk(chunk, |frame| received.push(frame)).unwrap();
            }
            assert_eq!(received, sent, "chunk_len {chunk_len}");
        }
    }

    #[test]
    fn rejects_a_frame_that_is_joined_from_two_histories() {
        let [first, second] =
            [[1, 2], [3, 4]].map(|frame| [&create_header(&frame)[..], &frame].concat());
        let chunk = [&first[..HEADER_LEN + 1], &second[HEADER_LEN + 1..]].concat();
        let result =
            FrameReader::new(2, false).read_chunk(chunk.into(), |frame| panic!("got {frame:?}"));
        assert_eq!(result.unwrap_err().to_string(), "a frame does not match its checksum");
    }

    #[test]
    fn rejects_oversized_frame_from_its_header() {
        let chunk = Bytes::from([&create_header(&[7, 8])[..], &[7, 8, 0, 0, 0, 3]].concat());
        let mut frames = Vec::new();
        let error =
            FrameReader::new(2, false).read_chunk(chunk, |frame| frames.push(frame)).unwrap_err();
        assert_eq!(error.to_string(), "frame_len 3 exceeds max_frame_len 2");
        assert_eq!(frames, [&[7, 8][..]]);
    }
}
