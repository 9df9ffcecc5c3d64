//! The checksummed framing of the archive and of its index files.

use bytes::Buf;

/// A CRC-32 of the rest of the frame, a 24-bit payload length and a tag.
pub const HEADER_LEN: usize = 8;
pub const ANCHORED_OVERHEAD_LEN: usize = HEADER_LEN + size_of::<HistoryHash>();
/// Set in the tag of a frame that ends with a [`HistoryHash`], and whose checksum covers its offset.
const ANCHORED_FLAG: u8 = 0x80;

/// The start of the chained hash of the entry that appended a record. So the record's checksum
/// identifies the whole archive before it.
pub type HistoryHash = [u8; 4];

/// What ties a frame to one position in one archive.
#[derive(Clone, Copy)]
pub struct Anchor {
    pub offset: u64,
    pub history_hash: HistoryHash,
}

pub struct Frame<'a> {
    pub tag: u8,
    pub payload: &'a [u8],
    /// Otherwise the frame is valid at any offset.
    pub is_anchored: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("is incomplete")]
    Incomplete,
    #[error("fails its checksum")]
    Checksum,
    #[error("has an unknown type or an invalid payload")]
    Payload,
}

impl<'a> Frame<'a> {
    /// Verifies and returns the frame at the start of `bytes`, which were read at `offset`.
    pub fn decode(bytes: &'a [u8], offset: u64) -> Result<Self, FrameError> {
        let frame = get_frame_len(bytes).and_then(|len| bytes.get(..len));
        let mut frame = frame.ok_or(FrameError::Incomplete)?;
        if frame.get_u32_le() != compute_checksum(frame, offset) {
            return Err(FrameError::Checksum);
        }
        let (tag, is_anchored) = (frame[3] & !ANCHORED_FLAG, frame[3] & ANCHORED_FLAG != 0);
        let payload = frame.get(4..frame.len() - get_trailer_len(is_anchored));
        Ok(Self { tag, payload: payload.ok_or(FrameError::Payload)?, is_anchored })
    }

    pub fn get_encoded_len(&self) -> usize {
        HEADER_LEN + self.payload.len() + get_trailer_len(self.is_anchored)
    }
}

/// Returns the unverified length of the frame whose header starts `bytes`.
pub fn get_frame_len(bytes: &[u8]) -> Option<usize> {
    let &[.., low, middle, high, _] = bytes.first_chunk::<HEADER_LEN>()?;
    Some(HEADER_LEN + u32::from_le_bytes([low, middle, high, 0]) as usize)
}

/// Returns the unverified tag of the frame whose header starts `bytes`.
pub fn get_frame_tag(bytes: &[u8]) -> Option<u8> {
    Some(bytes.get(HEADER_LEN - 1)? & !ANCHORED_FLAG)
}

/// Returns whether the unverified frame whose header starts `bytes` has an anchor.
pub fn is_anchored_frame(bytes: &[u8]) -> bool {
    bytes.get(HEADER_LEN - 1).is_some_and(|tag| tag & ANCHORED_FLAG != 0)
}

/// Returns the length of the complete frames at the start of `bytes`, without verifying them.
pub fn get_whole_records_len(bytes: &[u8]) -> usize {
    let mut len = 0;
    while let Some(frame_len) = get_frame_len(&bytes[len..])
        && len + frame_len <= bytes.len()
    {
        len += frame_len;
    }
    len
}

/// Appends to `output` a frame whose payload is what `write_payload` appends.
pub fn append_frame(
    output: &mut Vec<u8>,
    mut tag: u8,
    anchor: Option<Anchor>,
    write_payload: impl FnOnce(&mut Vec<u8>),
) {
    let start = output.len();
    output.extend_from_slice(&[0; HEADER_LEN]);
    write_payload(output);
    if let Some(anchor) = anchor {
        output.extend_from_slice(&anchor.history_hash);
        tag |= ANCHORED_FLAG;
    }
    let frame = &mut output[start..];
    let payload_len = frame.len() - HEADER_LEN;
    assert!(payload_len < 1 << 24, "payload_len {payload_len} exceeds 24 bits");
    frame[4..8].copy_from_slice(&(payload_len as u32 | u32::from(tag) << 24).to_le_bytes());
    let checksum = compute_checksum(&frame[4..], anchor.map_or(0, |anchor| anchor.offset));
    frame[..4].copy_from_slice(&checksum.to_le_bytes());
}

/// `body` is the frame at `offset` without its checksum.
fn compute_checksum(body: &[u8], offset: u64) -> u32 {
    let mask = (offset as u32) ^ ((offset >> 32) as u32).wrapping_mul(0x9e37_79b9);
    crc32fast::hash(body) ^ if body[3] & ANCHORED_FLAG != 0 { mask } else { 0 }
}

fn get_trailer_len(is_anchored: bool) -> usize {
    if is_anchored { size_of::<HistoryHash>() } else { 0 }
}
