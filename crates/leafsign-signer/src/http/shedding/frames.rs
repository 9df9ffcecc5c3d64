//! HTTP/2 frame headers (RFC 9113, section 4.1), and the frame boundaries in a stream of bytes.

use bytes::BufMut;

pub const HEADER_LEN: usize = 9;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub const END_STREAM: u8 = 1;
pub const ACK: u8 = 1;
pub const END_HEADERS: u8 = 4;
pub const PADDED: u8 = 8;

/// The largest stream ID and the largest window. The highest bit of their fields is reserved.
pub const MAX_VALUE: u32 = u32::MAX >> 1;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct FrameHeader {
    pub payload_len: usize,
    pub kind: u8,
    pub flags: u8,
    pub stream_id: u32,
}

/// Follows the frames that one side writes, in pieces of any length.
#[derive(Default)]
pub struct FrameTracker {
    header: [u8; HEADER_LEN],
    header_len: usize,
    remaining_payload_len: usize,
    expects_continuation: bool,
}

impl FrameHeader {
    pub fn decode(bytes: &[u8; HEADER_LEN]) -> Self {
        let [len_0, len_1, len_2, kind, flags, stream_id @ ..] = *bytes;
        let payload_len = u32::from_be_bytes([0, len_0, len_1, len_2]) as usize;
        Self { payload_len, kind, flags, stream_id: u32::from_be_bytes(stream_id) & MAX_VALUE }
    }

    /// Whether the next frame must be a CONTINUATION of the same stream.
    pub fn expects_continuation(&self) -> bool {
        matches!(self.kind, HEADERS | CONTINUATION) && self.flags & END_HEADERS == 0
    }
}

pub fn append_frame(output: &mut impl BufMut, kind: u8, flags: u8, stream_id: u32, payload: &[u8]) {
    output.put_uint(payload.len() as u64, 3);
    output.put_slice(&[kind, flags]);
    output.put_u32(stream_id);
    output.put_slice(payload);
}

impl FrameTracker {
    /// Whether another frame may be inserted after the bytes so far.
    pub fn is_at_boundary(&self) -> bool {
        self.header_len == 0 && self.remaining_payload_len == 0 && !self.expects_continuation
    }

    /// Calls `on_header` for each frame header that ends in `bytes`.
    pub fn advance(&mut self, mut bytes: &[u8], mut on_header: impl FnMut(FrameHeader)) {
        loop {
            let payload_len = self.remaining_payload_len.min(bytes.len());
            self.remaining_payload_len -= payload_len;
            bytes = &bytes[payload_len..];
            let (part, rest) = bytes.split_at((HEADER_LEN - self.header_len).min(bytes.len()));
            self.header[self.header_len..][..part.len()].copy_from_slice(part);
            (self.header_len, bytes) = (self.header_len + part.len(), rest);
            if self.header_len < HEADER_LEN {
                return;
            }
            let header = FrameHeader::decode(&self.header);
            (self.header_len, self.remaining_payload_len) = (0, header.payload_len);
            self.expects_continuation = header.expects_continuation();
            on_header(header);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_same_boundaries_in_pieces_of_any_length() {
        let mut bytes = Vec::new();
        append_frame(&mut bytes, SETTINGS, ACK, 0, &[]);
        append_frame(&mut bytes, HEADERS, 0, 1, &[1; 3]);
        append_frame(&mut bytes, CONTINUATION, END_HEADERS, 1, &[2; 2]);
        append_frame(&mut bytes, DATA, END_STREAM, 1, &[3; 20]);
        for piece_len in 1..=bytes.len() {
            let (mut tracker, mut kinds, mut offset) = (FrameTracker::default(), Vec::new(), 0);
            for piece in bytes.chunks(piece_len) {
                tracker.advance(piece, |header| kinds.push(header.kind));
                offset += piece.len();
                assert_eq!(tracker.is_at_boundary(), [9, 32, 61].contains(&offset), "{offset}");
            }
            assert_eq!(kinds, [SETTINGS, HEADERS, CONTINUATION, DATA]);
        }
    }
}
