//! The records of the archive.

use std::borrow::Cow;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use leafsign_protocol::packing::{Unpacker, append_bytes, append_varint};
use leafsign_protocol::{MessageDigest, RequestId};
use serde::{Deserialize, Serialize};

use super::frame::{
    ANCHORED_OVERHEAD_LEN, Anchor, Frame, FrameError, HEADER_LEN, append_frame, get_frame_tag,
    is_anchored_frame,
};
use crate::{Result, StorageError};

pub const MAX_BLOB_LEN: usize = 2 << 20;
/// The maximum length of the records in one reply to a peer.
pub const MAX_COPY_LEN: usize = 4 << 20;
/// A limit of the format; the API's limit is lower.
pub const MAX_REQUEST_ID_LEN: usize = 4096;
pub const MAX_ATTRIBUTION_LEN: usize = 4096;
/// The kind of the blobs that searches return. Their postcard bytes start with a variant index
/// and the Unix time in milliseconds.
pub const EVENT_BLOB_KIND: u8 = 3;
/// Payload bytes of a binding before its request ID.
pub const BINDING_FIELDS_LEN: usize = 60;
/// Payload bytes of a compact binding before its varints.
const COMPACT_FIELDS_LEN: usize = 48;
/// With an attribution, whose credential ID and length take 10 bytes. Varints can add 5.
pub const MAX_BINDING_RECORD_LEN: usize =
    ANCHORED_OVERHEAD_LEN + BINDING_FIELDS_LEN + 15 + MAX_ATTRIBUTION_LEN + MAX_REQUEST_ID_LEN;
/// The bytes of a record before its blob: the frame's header and the blob's kind.
pub const BLOB_PREFIX_LEN: usize = HEADER_LEN + 1;
/// The bytes that a record adds to its blob, with and without an anchor.
pub const BLOB_OVERHEAD_LENS: [usize; 2] = [ANCHORED_OVERHEAD_LEN + 1, BLOB_PREFIX_LEN];

/// The length of a placeholder without a request.
pub const MIN_PLACEHOLDER_LEN: usize = ANCHORED_OVERHEAD_LEN + 1;

const BINDING_TAG: u8 = 1;
const BLOB_TAG: u8 = 2;
const ATTRIBUTED_BINDING_TAG: u8 = 3;
const PLACEHOLDER_TAG: u8 = 4;
/// Since cluster version 5. The request ID is the default one for the digest.
const DEFAULT_ID_BINDING_TAG: u8 = 5;
const CHOSEN_ID_BINDING_TAG: u8 = 6;

/// A leaf that was bound to a message, under a request ID.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct BindingRecord<Data = Bytes> {
    pub team_id: u32,
    pub key_id: u64,
    pub leaf_index: u64,
    pub wall_time_ms: u64,
    pub message_digest: [u8; 32],
    pub request_id: RequestId,
    pub attribution: Option<Attribution<Data>>,
}

/// The credential that requested a binding.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Attribution<Data = Bytes> {
    pub credential_id: u64,
    /// Opaque to storage; at most [`MAX_ATTRIBUTION_LEN`] bytes.
    pub data: Data,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum ArchiveRecord<'a> {
    Binding(BindingRecord),
    Blob {
        kind: u8,
        bytes: &'a [u8],
    },
    /// Takes the place of damaged records.
    Placeholder(LostRequests),
}

/// The requests of the bindings that a placeholder replaces.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum LostRequests {
    /// All its records are blobs.
    None,
    /// Its first record is a binding of this request, and the others are blobs.
    First(RequestHash),
    /// No index lists its records, so they can bind any requests. Release 0.4.0 cannot decode it.
    Unknown,
}

impl LostRequests {
    /// Returns the requests of a part of the placeholder that lacks its first record.
    pub fn skip_first(self) -> Self {
        match self {
            Self::None | Self::First(_) => Self::None,
            Self::Unknown => Self::Unknown,
        }
    }
}

/// What an index knows of a binding's request.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct RequestHash {
    pub hash_key: [u8; 16],
    pub hash: u64,
}

impl ArchiveRecord<'_> {
    /// Returns the Unix time in milliseconds of a binding or an event, and `None` for other blobs.
    pub(super) fn get_time_ms(&self) -> Option<u64> {
        match self {
            Self::Binding(binding) => Some(binding.wall_time_ms),
            Self::Blob { kind: EVENT_BLOB_KIND, bytes } => {
                Some(leafsign_protocol::decode::<(u32, u64)>(bytes).map_or(0, |prefix| prefix.1))
            }
            Self::Blob { .. } | Self::Placeholder(_) => None,
        }
    }
}

/// Verifies the records in `bytes`, which start at `base_offset` of their archive, and yields each
/// with its range in `bytes`. Ends after the first error.
pub fn parse_records_at(
    bytes: &[u8],
    base_offset: u64,
) -> impl Iterator<Item = Result<(std::ops::Range<usize>, ArchiveRecord<'_>)>> {
    let mut position = 0;
    std::iter::from_fn(move || {
        let start = std::mem::replace(&mut position, bytes.len());
        (start < bytes.len()).then(|| {
            let offset = base_offset + start as u64;
            let describe = |error| describe_damage(offset, error);
            let frame = Frame::decode(&bytes[start..], offset).map_err(describe)?;
            let record = decode_record(&frame).ok_or(FrameError::Payload).map_err(describe)?;
            position = start + frame.get_encoded_len();
            Ok((start..position, record))
        })
    })
}

/// Fails with `InvalidArgument` unless `records` from another archive are valid at `offset`.
pub fn verify_received_records(records: &[u8], offset: u64) -> Result<()> {
    parse_records_at(records, offset).find_map(Result::err).map_or(Ok(()), |error| {
        Err(StorageError::InvalidArgument(format!("in the received bytes, {error}")))
    })
}

/// Returns whether the valid start of `records`, which were read at `offset`, has a placeholder.
pub fn has_placeholder(records: &[u8], offset: u64) -> bool {
    parse_records_at(records, offset)
        .any(|item| matches!(item, Ok((_, ArchiveRecord::Placeholder(_)))))
}

/// Returns the index in `records`, read at `offset`, of the first valid record without an anchor that
/// follows an appended one with an anchor. It is misplaced, since the cluster version never decreases.
pub fn find_missing_anchor(records: &[u8], offset: u64) -> Option<usize> {
    let starts = parse_records_at(records, offset).flatten().map(|(range, _)| range.start);
    let is_unanchored = |start: &usize| !is_anchored_frame(&records[*start..]);
    let appended_starts = starts.filter(|start| !is_placeholder_frame(&records[*start..]));
    appended_starts.skip_while(is_unanchored).find(is_unanchored)
}

/// Returns whether the valid record at the start of `records` is a placeholder.
pub fn is_placeholder_frame(records: &[u8]) -> bool {
    get_frame_tag(records) == Some(PLACEHOLDER_TAG)
}

/// Returns whether a valid record at `offset` starts `bytes`. For most other bytes it computes no
/// checksum, so a search can try every offset.
pub fn starts_with_record(bytes: &[u8], offset: u64) -> bool {
    let max_len = match get_frame_tag(bytes) {
        Some(BLOB_TAG | PLACEHOLDER_TAG) => ANCHORED_OVERHEAD_LEN + 1 + MAX_BLOB_LEN,
        _ => MAX_BINDING_RECORD_LEN,
    };
    parse_records_at(&bytes[..bytes.len().min(max_len)], offset).next().is_some_and(|it| it.is_ok())
}

/// Returns whether an appended record that is valid only at its offset starts in `starts`. `bytes` were
/// read at `starts.start`.
pub fn has_anchored_record(bytes: &[u8], starts: std::ops::Range<u64>) -> bool {
    starts.zip(0..).any(|(offset, index)| {
        let rest = &bytes[index..];
        is_anchored_frame(rest) && !is_placeholder_frame(rest) && starts_with_record(rest, offset)
    })
}

pub fn describe_damage(offset: u64, detail: impl ToString) -> StorageError {
    StorageError::DamagedRecord { offset, detail: detail.to_string() }
}

pub fn encode_binding(
    output: &mut Vec<u8>,
    anchor: Option<Anchor>,
    binding: &BindingRecord<impl AsRef<[u8]>>,
) {
    let tag = if binding.attribution.is_some() { ATTRIBUTED_BINDING_TAG } else { BINDING_TAG };
    append_frame(output, tag, anchor, |output| {
        output.extend_from_slice(&binding.team_id.to_le_bytes());
        for field in [binding.key_id, binding.leaf_index, binding.wall_time_ms] {
            output.extend_from_slice(&field.to_le_bytes());
        }
        output.extend_from_slice(&binding.message_digest);
        if let Some(attribution) = &binding.attribution {
            output.put_u64_le(attribution.credential_id);
            output.put_u16_le(attribution.data.as_ref().len() as u16);
            output.put_slice(attribution.data.as_ref());
        }
        output.extend_from_slice(binding.request_id.as_bytes());
    });
}

/// Like [`encode_binding`], in the format of cluster version 5. The record needs no other to decode.
pub fn encode_compact_binding(
    output: &mut Vec<u8>,
    anchor: Option<Anchor>,
    binding: &BindingRecord<impl AsRef<[u8]>>,
) {
    let Some(Attribution { credential_id, data }) = &binding.attribution else {
        return encode_binding(output, anchor, binding);
    };
    let is_default = binding.request_id.is_default_for(&MessageDigest(binding.message_digest));
    let tag = if is_default { DEFAULT_ID_BINDING_TAG } else { CHOSEN_ID_BINDING_TAG };
    append_frame(output, tag, anchor, |output| {
        output.extend_from_slice(&binding.key_id.to_le_bytes());
        output.extend_from_slice(&credential_id.to_le_bytes());
        output.extend_from_slice(&binding.message_digest);
        for field in [binding.team_id.into(), binding.leaf_index, binding.wall_time_ms] {
            append_varint(output, field);
        }
        if !is_default {
            append_bytes(output, binding.request_id.as_bytes());
        }
        output.extend_from_slice(data.as_ref());
    });
}

pub fn encode_blob(output: &mut Vec<u8>, anchor: Option<Anchor>, kind: u8, bytes: &[u8]) {
    append_frame(output, BLOB_TAG, anchor, |output| {
        output.put_u8(kind);
        output.put_slice(bytes);
    });
}

/// Returns a placeholder that fills `range` of the archive, unless that is too short.
pub fn encode_placeholder(range: std::ops::Range<u64>, requests: LostRequests) -> Option<Vec<u8>> {
    let (mut output, mut payload) = (Vec::new(), leafsign_protocol::encode(&requests).to_vec());
    let anchor = Anchor { offset: range.start, history_hash: Default::default() };
    let payload_len = range.count().checked_sub(ANCHORED_OVERHEAD_LEN);
    payload.resize(payload_len.filter(|len| *len >= payload.len())?, 0);
    append_frame(&mut output, PLACEHOLDER_TAG, Some(anchor), |output| output.put_slice(&payload));
    Some(output)
}

/// Returns the valid `records` at `offset` from `start` on, where a record of the archive starts.
/// A placeholder around `start` is shortened.
pub fn skip_records(records: &[u8], offset: u64, start: u64) -> Cow<'_, [u8]> {
    let index = (start - offset) as usize;
    let first = parse_records_at(records, offset).flatten().find(|(range, _)| range.end > index);
    if let Some((range, ArchiveRecord::Placeholder(requests))) = first
        && range.start < index
        && let Some(placeholder) =
            encode_placeholder(start..offset + range.end as u64, requests.skip_first())
    {
        return [&placeholder, &records[range.end..]].concat().into();
    }
    records[index..].into()
}

fn decode_record<'a>(frame: &Frame<'a>) -> Option<ArchiveRecord<'a>> {
    match frame.tag {
        BINDING_TAG | ATTRIBUTED_BINDING_TAG => {
            let (mut fields, mut request_id) =
                frame.payload.split_at_checked(BINDING_FIELDS_LEN)?;
            let attribution = match frame.tag {
                BINDING_TAG => None,
                _ => Some(take_attribution(&mut request_id)?),
            };
            if request_id.len() > MAX_REQUEST_ID_LEN {
                return None;
            }
            Some(ArchiveRecord::Binding(BindingRecord {
                team_id: fields.get_u32_le(),
                key_id: fields.get_u64_le(),
                leaf_index: fields.get_u64_le(),
                wall_time_ms: fields.get_u64_le(),
                message_digest: fields.try_into().ok()?,
                request_id: str::from_utf8(request_id).ok()?.into(),
                attribution,
            }))
        }
        DEFAULT_ID_BINDING_TAG | CHOSEN_ID_BINDING_TAG => {
            decode_compact_binding(frame).map(ArchiveRecord::Binding)
        }
        BLOB_TAG => {
            frame.payload.split_first().map(|(&kind, bytes)| ArchiveRecord::Blob { kind, bytes })
        }
        PLACEHOLDER_TAG => {
            leafsign_protocol::decode(frame.payload).ok().map(ArchiveRecord::Placeholder)
        }
        _ => None,
    }
}

fn decode_compact_binding(frame: &Frame<'_>) -> Option<BindingRecord> {
    let (mut fields, rest) = frame.payload.split_at_checked(COMPACT_FIELDS_LEN)?;
    let (key_id, credential_id) = (fields.get_u64_le(), fields.get_u64_le());
    let message_digest = fields.try_into().ok()?;
    let mut unpacker = Unpacker::new(rest);
    let (team_id, leaf_index, wall_time_ms) = unpacker.take_value()?;
    let request_id = match frame.tag {
        DEFAULT_ID_BINDING_TAG => RequestId::from_digest(&MessageDigest(message_digest)),
        _ => unpacker.take_value()?,
    };
    let attribution =
        Some(Attribution { credential_id, data: Bytes::copy_from_slice(unpacker.input) });
    (request_id.len() <= MAX_REQUEST_ID_LEN).then_some(BindingRecord {
        team_id,
        key_id,
        leaf_index,
        wall_time_ms,
        message_digest,
        request_id,
        attribution,
    })
}

fn take_attribution(bytes: &mut &[u8]) -> Option<Attribution> {
    let credential_id = bytes.try_get_u64_le().ok()?;
    let len = bytes.try_get_u16_le().ok()?;
    let data = Bytes::copy_from_slice(bytes.split_off(..usize::from(len))?);
    Some(Attribution { credential_id, data })
}

#[derive(Clone, Eq, PartialEq, Serialize, Deserialize)]
pub struct Placeholder {
    pub range: Range<u64>,
    pub requests: LostRequests,
}
